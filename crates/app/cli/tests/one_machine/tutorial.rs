//! Runs the `console` blocks of `docs/users/tutorial.md`, and compares what they print.

use crate::harness::Folder;

const TUTORIAL: &str = include_str!("../../../../../docs/users/tutorial.md");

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
    let (folder, mut exports) = (Folder::new(), String::new());
    let blocks = TUTORIAL.split("```console").skip(1).map(|rest| rest.split("```").next().unwrap());
    let commands: Vec<&str> = blocks.flat_map(|block| block.split("\n$ ").skip(1)).collect();
    assert_eq!(commands.len(), TUTORIAL.matches("\n$ ").count());
    for command in commands {
        let [line, shown @ ..] = &command.lines().collect::<Vec<_>>()[..] else { unreachable!() };
        let printed = folder.ok(&format!("{exports}{line}"));
        assert!(fits(shown, &printed.lines().collect::<Vec<_>>()), "$ {line}\n{printed}");
        if line.starts_with("export ") {
            exports += &format!("{line}; ");
        }
    }
}
