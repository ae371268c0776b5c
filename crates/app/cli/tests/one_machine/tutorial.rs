//! Runs the commands in the `console` blocks of the tutorials, and compares what they print.

use crate::{harness::Folder, programs::ROOT};

/// A line of `...` in `shown` stands for any lines, and `...` within a line for any text.
fn fits(shown: &[&str], printed: &[&str]) -> bool {
    match shown {
        [] => printed.is_empty(),
        ["...", rest @ ..] => (0..=printed.len()).any(|skipped| fits(rest, &printed[skipped..])),
        [line, rest @ ..] => {
            printed.first().is_some_and(|first| fits_line(line, first)) && fits(rest, &printed[1..])
        }
    }
}

fn fits_line(shown: &str, printed: &str) -> bool {
    let Some((start, rest)) = shown.split_once("...") else { return shown == printed };
    let Some(printed) = printed.strip_prefix(start) else { return false };
    (0..=printed.len()).any(|skipped| printed.get(skipped..).is_some_and(|it| fits_line(rest, it)))
}

#[test]
fn every_command_prints_what_the_tutorial_shows() {
    check(include_str!("../../../../../docs/users/tutorial.md"));
}

#[test]
fn each_of_sqlites_incidents_is_solved_as_the_second_tutorial_shows() {
    check(include_str!("../../../../../docs/users/tutorial-sqlite.md"));
}

#[test]
fn a_wrong_quote_is_traced_through_three_services_as_the_third_tutorial_shows() {
    check(include_str!("../../../../../docs/users/tutorial-services.md"));
}

#[test]
fn a_leak_is_mended_as_its_guide_shows() {
    check(include_str!("../../../../../docs/users/leaks.md"));
}

/// `make test-runtimes` runs it, and `make test` does not, since it builds CPython and Rust's `std`.
#[test]
fn a_wrong_quote_is_traced_through_python_and_rust_as_the_fourth_tutorial_shows() {
    check(include_str!("../../../../../docs/users/tutorial-runtimes.md"));
}

fn check(tutorial: &str) {
    let mut exports = format!(r#"export KIT='{ROOT}/guests/kit' PATH="${{PROGRAM%/*}}:$PATH"; "#);
    let folder = Folder::new();
    let blocks = tutorial.split("```console").skip(1).map(|rest| rest.split("```").next().unwrap());
    let commands: Vec<&str> = blocks.flat_map(|block| block.split("\n$ ").skip(1)).collect();
    assert_eq!(commands.len(), tutorial.matches("\n$ ").count());
    for command in commands {
        let [line, shown @ ..] = &command.lines().collect::<Vec<_>>()[..] else { unreachable!() };
        let printed = folder.ok(&format!("{exports}{line}"));
        assert!(fits(shown, &printed.lines().collect::<Vec<_>>()), "$ {line}\n{printed}");
        if line.starts_with("export ") {
            exports += &format!("{line}; ");
        }
    }
}
