//! Regular expressions that know the letters of every script, and still find raw bytes.
//!
//! Events may be UTF-8, or anything else. An expression that has a `\x00`, or an escape such as `\xc8`, is about bytes,
//! and so is its `.`. Any other is about characters, and a *stray* byte, which is in no character,
//! counts as one that is no letter. The library cannot tell a stray byte from a part of a character. So it
//! is shown each as 0xff, which is in none.

use std::{borrow::Cow, convert::Infallible, fmt::Write, ops::Range};

use regex::bytes::{Regex, RegexBuilder};
use regex_syntax::ast::AssertionKind::{EndLine, EndText, StartLine, StartText};
use regex_syntax::ast::{self, Ast, ClassSetItem, Literal, RepetitionKind, Span};

const EXPRESSION_BYTES_MAX: usize = 1024;
/// For the compiled form of an expression. Each `\w` takes 50 KB of it.
const AUTOMATON_BYTES_MAX: usize = 16 << 20;
/// For each thread. With much less than the automaton takes, the library uses only its slowest engine.
pub(super) const CACHE_BYTES_MAX: usize = AUTOMATON_BYTES_MAX;
/// At worst each byte that is searched takes a step for each state of a user's own expression. Only one of
/// a class's states is active at a time, so this holds for the expression with tiny classes in place of its own.
const SKELETON_BYTES_MAX: usize = 128 << 10;

#[derive(Clone, Debug)]
pub struct Expression {
    pub(super) regex: Regex,
    pub(super) ignores_case: bool,
    is_about_bytes: bool,
    /// It has a `^` or a `$`, which mean the ends of an event, or a `.*`, which would run on into the next message.
    pub(super) is_within_event: bool,
}

/// The parts of an expression that match one character or the edge of a word, in order.
#[derive(Default)]
struct Atoms {
    all: Vec<(Span, Names)>,
    has_byte_escape: bool,
    is_within_event: bool,
    /// Each `^` and `$`, with whether it is a start.
    anchors: Vec<(Span, bool)>,
}

/// What an atom names beyond ASCII.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Names {
    Nothing,
    Characters,
    Bytes,
    /// It is `\b`, or one of its kin.
    Boundary,
}

/// Compiles what a user has typed.
pub fn regular_expression(written: &str, ignores_case: bool) -> Result<Expression, String> {
    if written.len() > EXPRESSION_BYTES_MAX {
        return Err(format!("a regular expression may have {EXPRESSION_BYTES_MAX} bytes"));
    }
    let syntax = ast::parse::Parser::new().parse(written).map_err(invalid)?;
    let Ok(atoms) = ast::visit(&syntax, Atoms::default());
    let skeleton = atoms.replace_in(written, |_, _| "[02]".into());
    compile_within(SKELETON_BYTES_MAX, &skeleton, ignores_case)?;
    let is_about_bytes = atoms.has_byte_escape;
    let rewritten = |atom: &str, names| match (names, is_about_bytes) {
        (Names::Bytes, _) => format!("(?-u:{atom})"),
        (Names::Boundary, true) => format!("(?:{atom}|(?-u:{atom}))"),
        (Names::Nothing, true) if takes_stray_bytes(atom) => format!("(?-u:{atom})"),
        (Names::Nothing | Names::Characters, false) if takes_stray_bytes(atom) => {
            format!(r"(?:{atom}|(?-u:\xff))")
        }
        _ => atom.into(),
    };
    let regex = compile(&atoms.replace_in(written, rewritten), ignores_case)?;
    Ok(Expression { regex, ignores_case, is_about_bytes, is_within_event: atoms.is_within_event })
}

pub(super) fn compile(written: &str, ignores_case: bool) -> Result<Regex, String> {
    compile_within(AUTOMATON_BYTES_MAX, written, ignores_case)
}

/// For an expression that is made from one which has passed the limits, and is only a few times as large.
pub(super) fn compile_derived(written: &str, ignores_case: bool) -> Regex {
    let mut builder = RegexBuilder::new(written);
    builder.case_insensitive(ignores_case).dfa_size_limit(CACHE_BYTES_MAX);
    builder.size_limit(usize::MAX).nest_limit(u32::MAX).build().expect("its parts are valid")
}

/// An expression for these very bytes.
pub(super) fn escaped(text: &[u8]) -> String {
    let mut expression = String::new();
    for chunk in text.utf8_chunks() {
        for character in chunk.valid().chars() {
            // The filters of words do not know that the Kelvin sign is a `k`.
            _ = match character.is_ascii() {
                true => write!(expression, "(?-u:\\x{:02x})", character as u8),
                false => expression.write_char(character),
            };
        }
        chunk.invalid().iter().for_each(|byte| _ = write!(expression, "(?-u:\\x{byte:02x})"));
    }
    expression
}

fn compile_within(bytes_max: usize, written: &str, ignores_case: bool) -> Result<Regex, String> {
    let mut builder = RegexBuilder::new(written);
    builder.case_insensitive(ignores_case).size_limit(bytes_max).dfa_size_limit(CACHE_BYTES_MAX);
    builder.build().map_err(invalid)
}

fn invalid(error: impl ToString) -> String {
    let message = error.to_string();
    let reason = message.lines().last().unwrap_or_default().trim_start_matches("error: ");
    format!("the regular expression is not valid: {reason}")
}

/// Text has other escapes too, such as `\x22` for a quote.
fn is_binary(literal: &Literal) -> bool {
    matches!(literal.byte(), Some(0 | 0x80..))
}

fn takes_stray_bytes(class: &str) -> bool {
    regex::Regex::new(class).is_ok_and(|class| class.is_match("\u{fffd}"))
}

impl Expression {
    /// The same expression, with these in place of each `^` and each `$`.
    pub(super) fn with_anchors(&self, [at_start, at_end]: [&str; 2]) -> Expression {
        let mut written = self.regex.as_str().to_owned();
        let syntax = ast::parse::Parser::new().parse(&written).expect("it has been compiled");
        let Ok(Atoms { anchors, .. }) = ast::visit(&syntax, Atoms::default());
        if anchors.is_empty() {
            return self.clone();
        }
        for &(Span { start, end }, is_start) in anchors.iter().rev() {
            let anchor = if is_start { at_start } else { at_end };
            written.replace_range(start.offset..end.offset, anchor);
        }
        Expression { regex: compile_derived(&written, self.ignores_case), ..*self }
    }

    /// Of each match, the first group that took part in it, or else all of it.
    pub fn values_in<'a>(&'a self, bytes: &'a [u8]) -> impl Iterator<Item = Range<usize>> + 'a {
        self.matches_with_values(bytes, 0).map(|(_, value)| value)
    }

    /// Each match that begins at `from` or later, and its value. They do not overlap.
    pub fn matches_with_values<'a>(
        &'a self,
        bytes: &'a [u8],
        from: usize,
    ) -> impl Iterator<Item = (Range<usize>, Range<usize>)> + 'a {
        self.matches_resuming(bytes, from, |found| found.end)
    }

    /// The same, with a match for each place at which one begins.
    pub fn overlapping_matches<'a>(
        &'a self,
        bytes: &'a [u8],
        from: usize,
    ) -> impl Iterator<Item = (Range<usize>, Range<usize>)> + 'a {
        self.matches_resuming(bytes, from, |found| found.start)
    }

    fn matches_resuming<'a>(
        &'a self,
        bytes: &'a [u8],
        mut from: usize,
        resume: fn(&Range<usize>) -> usize,
    ) -> impl Iterator<Item = (Range<usize>, Range<usize>)> + 'a {
        let (shown, mut groups) = (self.shown(bytes), self.regex.capture_locations());
        std::iter::from_fn(move || {
            let start = (from <= shown.len()).then_some(from)?;
            let whole = self.regex.captures_read_at(&mut groups, &shown, start)?.range();
            from = resume(&whole).max(whole.start + 1);
            let group = (1..groups.len()).find_map(|place| groups.get(place));
            Some((whole.clone(), group.map_or(whole, |(start, end)| start..end)))
        })
    }

    /// Those that begin at `from` or later, and do not overlap. They may be empty.
    pub(super) fn matches_in<'a>(
        &'a self,
        bytes: &'a [u8],
        mut from: usize,
    ) -> impl Iterator<Item = Range<usize>> + 'a {
        let shown = self.shown(bytes);
        std::iter::from_fn(move || {
            let found = self.regex.find_at(&shown, (from <= shown.len()).then_some(from)?)?.range();
            from = found.end.max(found.start + 1);
            Some(found)
        })
    }

    pub(super) fn is_in(&self, bytes: &[u8]) -> bool {
        self.regex.is_match(&self.shown(bytes))
    }

    pub(super) fn shown<'a>(&self, bytes: &'a [u8]) -> Cow<'a, [u8]> {
        if self.is_about_bytes || str::from_utf8(bytes).is_ok() {
            return bytes.into();
        }
        let mut shown = Vec::with_capacity(bytes.len());
        for chunk in bytes.utf8_chunks() {
            shown.extend(chunk.valid().as_bytes());
            shown.extend(chunk.invalid().iter().map(|_| 0xff));
        }
        shown.into()
    }
}

impl Atoms {
    fn replace_in(&self, written: &str, replacement: impl Fn(&str, Names) -> String) -> String {
        let mut text = written.to_owned();
        for &(Span { start, end }, names) in self.all.iter().rev() {
            let place = start.offset..end.offset;
            text.replace_range(place.clone(), &replacement(&written[place], names));
        }
        text
    }
}

impl ast::Visitor for Atoms {
    type Output = Atoms;
    type Err = Infallible;

    fn finish(self) -> Result<Atoms, Infallible> {
        Ok(self)
    }

    fn visit_pre(&mut self, part: &Ast) -> Result<(), Infallible> {
        if let Ast::Literal(literal) = part {
            self.has_byte_escape |= is_binary(literal);
        }
        let names = match part {
            Ast::Literal(literal) if Names::of(literal) == Names::Bytes => Names::Bytes,
            Ast::Dot(_) | Ast::ClassPerl(_) | Ast::ClassBracketed(_) => Names::Nothing,
            Ast::ClassUnicode(_) => Names::Characters,
            Ast::Assertion(it) if matches!(it.kind, StartLine | EndLine | StartText | EndText) => {
                self.is_within_event = true;
                self.anchors.push((it.span, matches!(it.kind, StartLine | StartText)));
                return Ok(());
            }
            Ast::Repetition(it) => {
                let is_endless =
                    matches!(it.op.kind, RepetitionKind::ZeroOrMore | RepetitionKind::OneOrMore);
                self.is_within_event |= is_endless && matches!(*it.ast, Ast::Dot(_));
                return Ok(());
            }
            Ast::Assertion(_) => Names::Boundary,
            _ => return Ok(()),
        };
        self.all.push((*part.span(), names));
        Ok(())
    }

    fn visit_class_set_item_pre(&mut self, item: &ClassSetItem) -> Result<(), Infallible> {
        self.has_byte_escape |= match item {
            ClassSetItem::Literal(literal) => is_binary(literal),
            ClassSetItem::Range(range) => is_binary(&range.start) || is_binary(&range.end),
            _ => false,
        };
        let (_, names) = self.all.last_mut().expect("its class came first");
        *names = (*names).max(match item {
            ClassSetItem::Literal(literal) => Names::of(literal),
            ClassSetItem::Range(range) => Names::of(&range.end),
            ClassSetItem::Unicode(_) => Names::Characters,
            _ => Names::Nothing,
        });
        Ok(())
    }
}

impl Names {
    fn of(literal: &Literal) -> Names {
        match literal.byte() {
            _ if literal.c.is_ascii() => Names::Nothing,
            Some(_) => Names::Bytes,
            None => Names::Characters,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Needle;

    /// Without its lazy DFA, the library takes ten times as long.
    #[test]
    fn the_cache_has_room_for_the_lazy_automaton_of_an_expression_with_many_classes() {
        use regex_automata::{hybrid::dfa::DFA, util::syntax};

        let expression = regular_expression(r"[\w.]{1,64}@[\w.]{1,255}", false).unwrap();
        let fits_in = |bytes| {
            let mut builder = DFA::builder();
            builder.configure(DFA::config().cache_capacity(bytes));
            builder
                .syntax(syntax::Config::new().utf8(false))
                .build(expression.regex.as_str())
                .is_ok()
        };
        assert!(fits_in(CACHE_BYTES_MAX) && !fits_in(DFA::config().get_cache_capacity()));
    }

    #[test]
    fn an_expression_knows_all_letters_and_still_finds_raw_bytes() {
        for (written, event, expected) in [
            (r"=\w+", "=Müller;".as_bytes(), "=Müller".as_bytes()),
            (r"=\w{1,200}", "=Łukasz;".as_bytes(), "=Łukasz".as_bytes()),
            (r"\bköln\b", "Kölner KÖLN".as_bytes(), "KÖLN".as_bytes()),
            (r"M.ller|[äö]", "Müller".as_bytes(), "Müller".as_bytes()),
            (r"\W+", "ü, ö".as_bytes(), b", "),
            (r"[^ü]+", "üöü".as_bytes(), "ö".as_bytes()),
            (r"\xc8+", b"\xc3\x88\xc8\xc8", b"\xc8\xc8"),
            (r"[\x00-\xc9]+", b"\xff\x01\xc8", b"\x01\xc8"),
            (r"a.*z", b"a\xff\xc8z", b"a\xff\xc8z"),
            (r"=[^;]+;\S+", b"=M\xfcller;\xe9 ", b"=M\xfcller;\xe9"),
            (r"\balice\b", b"\xa8customer\xa5alice\xa2id", b"alice"),
            (r"(?-u)^.", "ü".as_bytes(), b"\xc3"),
        ] {
            let expression = regular_expression(written, true).unwrap();
            assert_eq!(
                expression.values_in(event).next().map(|it| &event[it]),
                Some(expected),
                "{written}"
            );
        }
        assert!(regular_expression(".{9999}", false).is_err());
    }

    #[test]
    fn an_expression_counts_either_characters_or_bytes_and_knows_where_words_end() {
        for (written, event, is_found) in [
            ("to=[^;]{4};", "to=Köln;".as_bytes(), true),
            ("to=[^;]{5};", "to=Köln;".as_bytes(), false),
            ("to=.{4};", b"to=K\xf6ln;", true),
            (r"^\x00.{3}alice", b"\0\0\xc3\xa9alice", true),
            (r"^\x00.{2}alice", b"\0\0\xc3\xa9alice", false),
            (r"\x22M.ller\x22", "\"Müller\"".as_bytes(), true),
            (r"\bŁódź\b\x00", "Łódź\0".as_bytes(), true),
            (r"\bller", "Müller".as_bytes(), false),
            (r"\bÖl\b", b"\xa4ware\xa3\xc3\x96l\xa2id", true),
            (r"ware\W", b"ware\xa3", true),
        ] {
            let expression = regular_expression(written, false).unwrap();
            assert_eq!(expression.is_in(event), is_found, "{written}");
        }
    }

    #[test]
    fn whole_words_have_the_letters_of_every_script() {
        for (text, event, is_found) in [
            ("köln", "in KÖLN.".as_bytes(), true),
            ("москва", "г. Москва".as_bytes(), true),
            ("москва", "Москвах".as_bytes(), false),
            ("ller", "Müller".as_bytes(), false),
            ("alice", b"\xa8customer\xa5alice\xa2id", true),
            ("köln", b"\xa4city\xa5k\xc3\xb6ln\xa2id", true),
            ("a-a", b"ba-a-a", true),
            ("id-7", b"\xffID-7\xc8", true),
        ] {
            let needle = Needle::whole_words(text.as_bytes(), true).unwrap();
            assert_eq!(needle.is_in(event), is_found, "{text}");
        }
    }
}
