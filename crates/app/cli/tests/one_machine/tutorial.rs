//! Runs the commands in the `console` blocks of the tutorials, and compares what they print.

use crate::harness::Folder;

/// A line of `...` in `shown` stands for any lines.
fn fits(shown: &[&str], printed: &[&str]) -> bool {
    match shown {
        [] => printed.is_empty(),
        ["...", rest @ ..] => (0..=printed.len()).any(|skipped| fits(rest, &printed[skipped..])),
        [line, rest @ ..] => printed.first() == Some(line) && fits(rest, &printed[1..]),
    }
}

#[test]
fn every_command_prints_what_the_tutorial_shows() {
    check(include_str!("../../../../../docs/users/tutorial.md"));
}

#[test]
fn each_of_sqlites_incidents_is_solved_as_the_second_tutorial_shows() {
    check(include_str!("../../../../../docs/users/tutorial-sqlite.md"));
}

fn check(tutorial: &str) {
    let (folder, mut exports) = (Folder::new(), String::new());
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
