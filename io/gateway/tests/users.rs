//! The users file.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use countersign_gateway::{User, users};

#[test]
fn a_saved_file_is_private_holds_no_password_and_loads_again() {
    let folder = tempfile::tempdir().unwrap();
    let (path, password) = (folder.path().join("users.toml"), users::random_password());
    let auditor = users::create("auditor \"one\"", password.as_bytes());
    let saved = [
        users::create("default", password.as_bytes()),
        User { read_only: true, prefixes: vec!["{acct".into()], ..auditor },
    ];
    users::save(&path, &saved).unwrap();

    assert_eq!(users::load(&path).unwrap(), saved);
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    assert!(!fs::read_to_string(&path).unwrap().contains(&password));
    assert_ne!(saved[0].password_hash, saved[1].password_hash);
}

#[test]
fn mistakes_are_named_without_quoting_secrets() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("users.toml");
    let complaint = || users::load(&path).unwrap_err().to_string();
    assert!(complaint().contains("users.toml"));

    fs::write(&path, "[[user]]\nname = \"ann\"\npassword = \"hunter2\"\n").unwrap();
    assert!(complaint().contains("line 3: unknown field `password`"), "{}", complaint());
    assert!(!complaint().contains("hunter2"));

    users::save(&path, &[users::create("ann", b"1"), users::create("ann", b"2")]).unwrap();
    assert!(complaint().contains("\"ann\" is defined twice"));
}

#[test]
fn a_file_that_was_edited_by_hand_is_held_to_the_rules_of_the_command() {
    let (file, ann) = (tempfile::NamedTempFile::new().unwrap(), users::create("ann", b"sesame"));
    for (user, cause) in [
        (User { write_once: vec!["*:record:".into()], ..ann.clone() }, "no pattern"),
        (User { prefixes: vec!["acct:*".into()], ..ann.clone() }, "no pattern"),
        (User { prefixes: vec![String::new()], ..ann.clone() }, "empty prefix"),
        (User { name: "ann ".into(), ..ann }, "a space at one end"),
    ] {
        users::save(file.path(), &[user]).unwrap();
        assert!(users::load(file.path()).unwrap_err().reason.contains(cause));
    }
}
