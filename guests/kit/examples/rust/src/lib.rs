//! Reads lines, and prints the three commonest words with the lines on which each appears.
#![no_std]

extern crate alloc;

mod runtime;

use alloc::{collections::BTreeMap, format, string::String, vec::Vec};
use core::cmp::Reverse;

#[unsafe(no_mangle)]
extern "C" fn main() -> i32 {
    let input = runtime::read_standard_input();
    let text = String::from_utf8_lossy(&input);
    let mut places: BTreeMap<&str, Vec<usize>> = BTreeMap::new();
    for (number, line) in (1..).zip(text.lines()) {
        for word in line.split_whitespace() {
            places.entry(word).or_default().push(number);
        }
    }

    let mut ranking: Vec<_> = places.into_iter().collect();
    ranking.sort_by_key(|(_, lines)| Reverse(lines.len()));
    for (word, mut lines) in ranking.into_iter().take(3) {
        let count = lines.len();
        lines.dedup();
        let lines: String = lines.iter().map(|number| format!(" {number}")).collect();
        runtime::print(&format!("{word} x{count}:{lines}\n"));
    }
    0
}
