//! Matching an expression against a stream that arrives in pieces, as if it were one text.
//!
//! A reader must keep the end of each piece if later bytes could complete or lengthen a match that begins there.
//! The library cannot say where that end begins. So a second expression is derived, which matches every
//! beginning of a match. It also matches some other texts, which only makes the reader keep more.

use std::sync::OnceLock;

use regex::bytes::Regex;
use regex_automata::{Input, hybrid::dfa::DFA, util::syntax};
use regex_syntax::hir::{Class, Hir, HirKind, Literal, Look, Repetition};

use super::expressions::{CACHE_BYTES_MAX, Expression, compile_derived};

#[derive(Clone, Debug)]
pub struct StreamExpression {
    pub expression: Expression,
    /// Whether the expression as it was written has a `$` that does not mean the end of a line.
    pub names_the_end: bool,
    /// If it names the start or the end of a message, this matches wherever one could begin and end.
    pub unanchored: Option<Expression>,
    unfinished_match: Regex,
    /// Only long unfinished matches need it.
    automaton: OnceLock<Option<DFA>>,
}

impl StreamExpression {
    /// For a stream that does not show where its messages begin. There `^` and `$` are the ends of any line.
    pub fn new(written: &Expression) -> StreamExpression {
        let (syntax, lines) = (parse(written), ["(?m:^)", "(?:(?m-R:$)|(?mR:$))"]);
        let looks = syntax.properties().look_set();
        StreamExpression {
            expression: written.with_anchors(lines),
            unanchored: looks.contains_anchor_haystack().then(|| written.with_anchors(["(?:)"; 2])),
            ..StreamExpression::of_one_message(written)
        }
    }

    pub fn of_one_message(written: &Expression) -> StreamExpression {
        let syntax = parse(written);
        // A `\b` or a `$` looks at the next character, which may be incomplete.
        let unfinished = format!(r"(?s-u){}[\r\x80-\xff]{{0,3}}\z", beginnings(&syntax));
        StreamExpression {
            expression: written.clone(),
            names_the_end: syntax.properties().look_set().contains(Look::End),
            unanchored: None,
            unfinished_match: compile_derived(&unfinished, false),
            automaton: OnceLock::new(),
        }
    }

    /// No bytes that follow `text` can change which matches begin before this offset. It is at least `from`.
    pub fn settled_until(&self, text: &[u8], from: usize) -> usize {
        self.unfinished_match.find(&text[from..]).map_or(text.len(), |it| from + it.start())
    }

    /// Like `settled_until`, but slower. It also sees that a match with a `.*?` is over, though a longer text would fit too.
    pub fn ended_until(&self, text: &[u8], mut from: usize) -> usize {
        let Some(automaton) = self.automaton.get_or_init(|| self.build_automaton()) else {
            return from;
        };
        // The last character may be incomplete.
        let shown = &self.expression.shown(text)[..text.len().saturating_sub(3).max(from)];
        let mut cache = automaton.create_cache();
        for (found, _) in self.expression.matches_with_values(text, from) {
            let input = Input::new(shown).span(from.min(shown.len())..shown.len());
            let mut state = automaton.start_state_forward(&mut cache, &input).ok();
            let has_ended = shown[input.start()..].iter().any(|&byte| {
                let going = state.filter(|it| !it.is_quit());
                state = going.and_then(|it| automaton.next_state(&mut cache, it, byte).ok());
                state.is_some_and(|it| it.is_dead())
            });
            if !has_ended {
                break;
            }
            from = found.end.max(found.start + 1);
        }
        from
    }

    fn build_automaton(&self) -> Option<DFA> {
        let syntax = syntax::Config::new().utf8(false);
        DFA::builder()
            .configure(DFA::config().cache_capacity(CACHE_BYTES_MAX).unicode_word_boundary(true))
            .syntax(syntax.case_insensitive(self.expression.ignores_case))
            .thompson(regex_automata::nfa::thompson::Config::new().utf8(false))
            .build(self.expression.regex.as_str())
            .ok()
    }
}

fn parse(written: &Expression) -> Hir {
    let mut parser = regex_syntax::ParserBuilder::new();
    parser.utf8(false).case_insensitive(written.ignores_case);
    parser.build().parse(written.regex.as_str()).expect("it has been compiled")
}

/// An expression over bytes that matches at least every beginning of a match, from none of it to all of it.
fn beginnings(syntax: &Hir) -> String {
    match syntax.kind() {
        HirKind::Literal(Literal(bytes)) => {
            let rest = String::from_iter(bytes[1..].iter().map(|&it| like(it) + "?"));
            format!("(?:{}{rest})?", like(bytes[0]))
        }
        HirKind::Concat(parts) => {
            let rest = String::from_iter(parts[1..].iter().map(beginnings));
            format!("(?:{}|{}{rest})", beginnings(&parts[0]), wholes(&parts[0]))
        }
        HirKind::Class(_) => format!("{}?", wholes(syntax)),
        _ => around(syntax, beginnings),
    }
}

/// An expression over bytes that matches at least every match. It takes all characters beyond ASCII for alike.
fn wholes(syntax: &Hir) -> String {
    match syntax.kind() {
        HirKind::Literal(Literal(bytes)) => bytes.iter().copied().map(like).collect(),
        HirKind::Concat(parts) => String::from_iter(parts.iter().map(wholes)),
        HirKind::Class(class) => {
            let ranges: Vec<(u32, u32)> = match class {
                Class::Unicode(it) => {
                    it.iter().map(|it| (it.start().into(), it.end().into())).collect()
                }
                Class::Bytes(it) => {
                    it.iter().map(|it| (it.start().into(), it.end().into())).collect()
                }
            };
            let ascii = ranges.iter().filter(|(first, _)| *first < 0x80);
            let mut choices = Vec::from_iter(
                ascii.map(|&(first, last)| format!(r"[\x{first:02x}-\x{:02x}]", last.min(0x7f))),
            );
            if ranges.last().is_some_and(|&(_, last)| last >= 0x80) {
                choices.push(r"[\x80-\xff]{1,4}".into());
            }
            format!("(?:{})", choices.join("|"))
        }
        _ => around(syntax, wholes),
    }
}

/// Rebuilds a group, an alternation or a repetition around its derived parts. Any assertion is taken to hold.
fn around(syntax: &Hir, derived: fn(&Hir) -> String) -> String {
    let parts =
        format!("(?:{})", Vec::from_iter(syntax.kind().subs().iter().map(derived)).join("|"));
    match syntax.kind() {
        HirKind::Repetition(Repetition { min, max, .. }) => {
            format!("{parts}{{{min},{}}}", max.map(|it| it.to_string()).unwrap_or_default())
        }
        _ => parts,
    }
}

/// All bytes beyond ASCII are alike, since an expression sees any stray byte as 0xff.
fn like(byte: u8) -> String {
    if byte.is_ascii() { format!(r"\x{byte:02x}") } else { r"[\x80-\xff]".into() }
}
