//! Regular expressions that know the letters of every script, and still find raw bytes.
//!
//! Events may be UTF-8, or anything else. The library's Unicode mode would take `\xc8` for a letter,
//! and `.` would stop at a byte that is in no character. So those parts of an expression are rewritten.

use std::{convert::Infallible, fmt::Write};

use regex::bytes::{Regex, RegexBuilder};
use regex_syntax::ast::{self, Ast, ClassSetItem, Literal, Span};

const EXPRESSION_BYTES_MAX: usize = 1024;
/// For the compiled form of an expression. Each `\w` takes 50 KB of it.
const AUTOMATON_BYTES_MAX: usize = 16 << 20;
/// For each thread.
const CACHE_BYTES_MAX: usize = 2 << 20;
/// At worst each byte that is searched takes a step for each state of a user's own expression. Only one of
/// a class's states is active at a time, so this holds for the expression with tiny classes in place of its own.
const SKELETON_BYTES_MAX: usize = 128 << 10;

/// The parts of an expression that match one character or the edge of a word, in order.
#[derive(Default)]
struct Atoms(Vec<(Span, Names)>);

/// What an atom names beyond ASCII.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Names {
    Nothing,
    Characters,
    Bytes,
    /// It is `\b`.
    Boundary,
}

/// Compiles what a user has typed. `\xc8` is a byte. `.`, and any class that leaves out only some of
/// ASCII, takes a character or else any byte beyond ASCII.
pub fn regular_expression(written: &str, ignores_case: bool) -> Result<Regex, String> {
    if written.len() > EXPRESSION_BYTES_MAX {
        return Err(format!("a regular expression may have {EXPRESSION_BYTES_MAX} bytes"));
    }
    let syntax = ast::parse::Parser::new().parse(written).map_err(invalid)?;
    let Ok(atoms) = ast::visit(&syntax, Atoms::default());
    let skeleton = atoms.replace_in(written, |_, _| "[02]".into());
    compile_within(SKELETON_BYTES_MAX, &skeleton, ignores_case)?;
    let with_bytes = |atom: &str, names| match names {
        // The library's Unicode `\b` takes a stray byte from 0x80 to 0xbf for a part of the letter before it.
        Names::Boundary => format!("(?:{atom}|(?-u:{atom}))"),
        Names::Bytes => format!("(?-u:{atom})"),
        Names::Nothing if takes_letters_and_signs(atom) => format!(r"(?:{atom}|(?-u:[\x80-\xff]))"),
        _ => atom.into(),
    };
    compile(&atoms.replace_in(written, with_bytes), ignores_case)
}

pub(super) fn compile(written: &str, ignores_case: bool) -> Result<Regex, String> {
    compile_within(AUTOMATON_BYTES_MAX, written, ignores_case)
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

fn takes_letters_and_signs(atom: &str) -> bool {
    regex::Regex::new(atom).is_ok_and(|class| class.is_match("ü") && class.is_match("€"))
}

impl Atoms {
    fn replace_in(&self, written: &str, replacement: impl Fn(&str, Names) -> String) -> String {
        let mut text = written.to_owned();
        for &(Span { start, end }, names) in self.0.iter().rev() {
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
        let names = match part {
            Ast::Literal(literal) if Names::of(literal) == Names::Bytes => Names::Bytes,
            Ast::Dot(_) | Ast::ClassPerl(_) | Ast::ClassBracketed(_) => Names::Nothing,
            Ast::ClassUnicode(_) => Names::Characters,
            Ast::Assertion(it) if it.kind == ast::AssertionKind::WordBoundary => Names::Boundary,
            _ => return Ok(()),
        };
        self.0.push((*part.span(), names));
        Ok(())
    }

    fn visit_class_set_item_pre(&mut self, item: &ClassSetItem) -> Result<(), Infallible> {
        let (_, names) = self.0.last_mut().expect("its class came first");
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
            let found = regular_expression(written, true).unwrap().find(event);
            assert_eq!(found.map(|it| it.as_bytes()), Some(expected), "{written}");
        }
        assert!(regular_expression(".{9999}", false).is_err());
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
