//! Commands whose result cannot be written.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Stdio};

fn succeeds(folder: &Path, words: &str, output: Stdio) -> bool {
    let mut command = Command::new(env!("CARGO_BIN_EXE_countersign"));
    command.current_dir(folder).args(words.split(' ')).stdout(output).status().unwrap().success()
}

fn full_disk() -> Stdio {
    File::options().write(true).open("/dev/full").unwrap().into()
}

fn closed_pipe() -> Stdio {
    std::io::pipe().unwrap().1.into()
}

#[test]
fn a_full_disk_fails_a_command_and_a_closed_pipe_does_not() {
    let folder = tempfile::tempdir().unwrap();
    assert!(succeeds(folder.path(), "testbed --dir . --hosts 127.0.0.1", Stdio::null()));
    for words in ["charter --dir .", "charter --dir . --json", "user --users users.toml list"] {
        assert!(!succeeds(folder.path(), words, full_disk()), "{words}");
        assert!(succeeds(folder.path(), words, closed_pipe()), "{words}");
    }
}

#[test]
fn a_password_that_no_one_saw_changes_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let user = |words, output| succeeds(folder.path(), &format!("user --users users {words}"), output);
    assert!(user("add ann", Stdio::null()));
    let before = fs::read(folder.path().join("users")).unwrap();
    for words in ["password ann", "password ann --json", "add bob"] {
        assert!(!user(words, full_disk()) && !user(words, closed_pipe()), "{words}");
        assert_eq!(fs::read(folder.path().join("users")).unwrap(), before, "{words}");
    }
}
