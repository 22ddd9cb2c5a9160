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

fn restricted_users() -> [User; 2] {
    let user = |name| users::create(name, b"sesame");
    [
        User { add_only: true, write_once: vec!["log".into()], ..user("default") },
        User { read_only: true, prefixes: vec!["report:".into()], ..user("reports") },
    ]
}

/// The file's text, without the lines that begin so.
fn text_without(saved: &[User], starts: &[&str]) -> String {
    let file = tempfile::NamedTempFile::new().unwrap();
    users::save(file.path(), saved).unwrap();
    let text = fs::read_to_string(&file).unwrap();
    text.split_inclusive('\n').filter(|line| !starts.iter().any(|it| line.starts_with(it))).collect()
}

fn load_text(text: &str) -> Option<Vec<User>> {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, text).unwrap();
    users::load(file.path()).ok()
}

#[test]
fn a_file_that_is_cut_short_or_has_lost_a_line_gives_no_user_other_rights() {
    let saved = restricted_users();
    let (whole, unmarked) = (text_without(&saved, &[]), text_without(&saved, &["#"]));
    for length in 0..whole.trim_end().len() {
        assert_eq!(load_text(&whole[..length]), None, "{}", &whole[..length]);
    }
    for length in 0..unmarked.len() {
        assert!(saved.starts_with(&load_text(&unmarked[..length]).unwrap_or_default()));
    }
    for right in ["read_only", "prefixes", "add_only", "write_once"] {
        assert_eq!(load_text(&text_without(&saved, &[right])), None, "{right}");
    }
}

#[test]
#[should_panic(expected = "it loads with fewer users")]
fn known_issue_an_earlier_releases_file_that_is_cut_between_two_users_is_refused() {
    let saved = restricted_users();
    let text = text_without(&saved, &["#"]);
    let is_short = |length| load_text(&text[..length]).is_some_and(|users| users == saved[..1]);
    assert!(!(0..text.len()).any(is_short), "it loads with fewer users");
}

#[test]
fn files_of_earlier_releases_load() {
    let saved = restricted_users();
    assert_eq!(load_text(&text_without(&saved, &["#"])).unwrap(), saved);

    let (saved, later) =
        ([users::create("default", b"sesame"), saved[1].clone()], ["#", "add_", "write_", "delete_"]);
    assert_eq!(load_text(&text_without(&saved, &later)).unwrap(), saved);
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, text_without(&saved[..1], &later)).unwrap();
    for (password, is_known) in [("another", false), ("sesame", true)] {
        users::renew_first(file.path(), password).unwrap();
        assert_eq!(users::load(file.path()).is_ok(), is_known);
    }
}
