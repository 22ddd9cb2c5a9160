//! The access log at any level, and whatever happens to its file.

use std::fs;
use std::os::unix::fs::symlink;

use countersign_testkit::{Cluster, eventually};

use crate::{ROUTER, reload_and_log_in, replies, router_log, small_cluster, user, wait_for_health};

/// Without outcomes, which may reach the log after their replies have left.
fn messages_of(cluster: &Cluster, name: &str) -> Vec<String> {
    let lines =
        router_log(cluster).into_iter().filter(|line| line["user"] == name && line["message"] != "ends");
    let mut messages: Vec<_> = lines.map(|line| line["message"].as_str().unwrap().to_owned()).collect();
    messages.dedup();
    messages
}

#[test]
fn the_level_hides_no_login_refusal_or_purge() {
    let mut cluster = small_cluster();
    let password = user(&cluster, &["add", "ann", "--delete-spans", "--prefix", "a"], "").unwrap();
    cluster.restart_with(ROUTER, &["--log-level", "error"]);
    let mut ann = reload_and_log_in(&cluster, "ann", &password);
    assert_eq!(replies(&mut ann, "GET b; DELRANGE a1 a2"), "-NOPERM +OK");
    assert_eq!(messages_of(&cluster, "ann")[..4], ["logged in", "refused", "deletes from", "deletes up to"]);
}

#[test]
fn nothing_takes_effect_unlogged_and_logins_are_logged_once_the_file_is_mended() {
    let mut cluster = small_cluster();
    let password = user(&cluster, &["add", "ann", "--delete-spans"], "").unwrap();
    assert_eq!(replies(&mut cluster.client(), "SET a old"), "+OK");
    let path = cluster.member(ROUTER).log.clone();
    fs::remove_file(&path).unwrap();
    symlink("/dev/full", &path).unwrap();
    cluster.restart_with(ROUTER, &["--log-writes"]);

    let mut ann = reload_and_log_in(&cluster, "ann", &password);
    assert_eq!(
        replies(&mut ann, "SET a new; DEL a b; DELRANGE a b; MULTI; DEL a; EXEC; GET a"),
        r#"-NOLOG -NOLOG -NOLOG +OK +QUEUED -NOLOG "old""#
    );
    wait_for_health(&cluster, "the log", |health| {
        health.contains("log-failing") && health.contains("No space")
    });

    fs::remove_file(&path).unwrap();
    cluster.reload(&[ROUTER]);
    wait_for_health(&cluster, "no failure", |health| !health.contains("log-failing"));
    assert_eq!(replies(&mut ann, "SET a new"), "+OK");
    assert_eq!(messages_of(&cluster, "ann"), ["logged in", "sets"]);
}

#[test]
fn a_log_that_was_renamed_or_deleted_is_made_again() {
    let mut cluster = small_cluster();
    let path = cluster.member(ROUTER).log.clone();
    fs::rename(&path, path.with_extension("1")).unwrap();
    cluster.reload(&[ROUTER]);
    eventually("there is a new file", || fs::metadata(&path).map_err(|error| error.to_string()));
    let logins = messages_of(&cluster, "default").len();
    drop(cluster.client());
    assert_eq!((logins, messages_of(&cluster, "default")), (0, vec!["logged in".into()]));

    cluster.restart_with(ROUTER, &["--log-writes"]);
    let mut client = cluster.client();
    fs::remove_file(&path).unwrap();
    assert_eq!(replies(&mut client, "DEL a"), ":0");
    assert_eq!(messages_of(&cluster, "default"), ["deletes"]);
}
