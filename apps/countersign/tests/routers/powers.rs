//! What a router's key and a reader's may do in bulk, and the trace that it leaves.

use std::process::Command;
use std::time::{Duration, Instant};

use countersign_testkit::{Client, Cluster, Group, Reply, eventually, spread_key};
use serde_json::{Value, json};

use crate::{ROUTER, reload_and_log_in, small_cluster, user};

const SECRET: &str = "a value that no auditor may see";

fn purger(cluster: &Cluster) -> Client {
    let password = "correct horse battery staple";
    user(cluster, &["add", "purger", "--delete-spans", "--password-stdin"], password).unwrap();
    let mut client = reload_and_log_in(cluster, "purger", password);
    (0..4).for_each(|range| _ = client.insist(&["SET", &spread_key(range, 4, "row"), SECRET]));
    client
}

/// Waits until `count` lines of the audit have this action, each on the word of more than one node.
fn recorded(cluster: &Cluster, action: &str, count: usize) -> Vec<Value> {
    eventually("the audit shows it", || {
        let audit: Value = cluster.ask(&["audit", "--list"])?;
        assert!(!audit.to_string().contains(SECRET));
        let records = audit["records"].as_array().unwrap().iter().filter(|it| it["action"] == action);
        let records: Vec<_> = records.cloned().collect();
        let is_witnessed = |it: &Value| it["nodes"].as_array().unwrap().len() > 1;
        if records.len() == count && records.iter().all(is_witnessed) {
            Ok(records)
        } else {
            Err(format!("{records:?}"))
        }
    })
}

#[test]
fn nodes_take_a_purge_only_from_a_key_that_the_charter_allows() {
    let cluster = small_cluster();
    let (mut client, key) = (purger(&cluster), spread_key(0, 4, "row"));
    cluster.enact(&format!("purgers --remove {ROUTER}"));
    eventually("the purge is refused", || match client.insist(&["DELRANGE", "none", "none2"]) {
        Reply::Error(why) if why.contains("draft purgers --add router1") => Ok(()),
        reply => Err(format!("{reply:?}")),
    });
    assert_eq!(client.insist(&["DELRANGE", "a", "z"]).error_code(), Some("ERR"));
    assert_eq!(client.insist(&["GET", &key]), Reply::bulk(SECRET));

    cluster.enact(&format!("purgers --add {ROUTER}"));
    eventually("the purge is taken", || match client.insist(&["DELRANGE", "a", "z"]) {
        Reply::Error(why) => Err(why),
        _ => Ok(()),
    });
    assert_eq!(client.insist(&["GET", &key]), Reply::Nil);
}

#[test]
fn the_audit_shows_each_backup_and_each_purge_though_the_log_was_down_and_the_nodes_restarted() {
    let mut cluster = small_cluster();
    let mut client = purger(&cluster);
    let place = cluster.scratch().join("backup").display().to_string();
    cluster.ask::<Value>(&["backup", "create", "--to", &place]).unwrap();
    let read = recorded(&cluster, "read", 1).remove(0);
    assert_eq!((&read["proposed_by"], &read["ranges"]), (&json!(["backup"]), &json!([0, 1, 2, 3])));

    let (approvers, nodes) = (cluster.with_role("approver"), cluster.with_role("node"));
    cluster.terminate(&approvers);
    for end in ["z", "z", "y"] {
        assert_eq!(client.insist(&["DELRANGE", "a", end]), Reply::ok());
    }
    cluster.terminate(&nodes);
    cluster.restart(&[approvers, nodes].concat());
    let purges = recorded(&cluster, "purge", 3);
    let ends = purges
        .iter()
        .map(|it| it["detail"].as_str().unwrap().strip_prefix("deleted the keys from \"a\" to "));
    assert_eq!(ends.flatten().collect::<String>(), r#""z""z""y""#);
    assert!(purges.iter().all(|it| it["proposed_by"] == json!([ROUTER])));
}

/// Waits until the audit's last line about users is this, and returns them all.
fn users_until(cluster: &Cluster, last: &str) -> Vec<String> {
    eventually("the audit shows it", || {
        let audit: Value = cluster.ask(&["audit", "--proposer", ROUTER])?;
        let records = audit["records"].as_array().unwrap().iter().filter(|it| it["action"] != "purge");
        let lines = Vec::from_iter(
            records
                .map(|it| format!("{} {}", it["action"].as_str().unwrap(), it["detail"].as_str().unwrap())),
        );
        if lines.last().is_some_and(|it| it == last) { Ok(lines) } else { Err(format!("{lines:#?}")) }
    })
}

#[test]
fn the_audit_shows_each_change_to_the_users_and_who_purged_though_the_log_was_down_and_the_router_killed() {
    let mut cluster = small_cluster();
    users_until(&cluster, "add-user default: may read and write every key");
    let approvers = cluster.with_role("approver");
    cluster.terminate(&approvers);
    assert_eq!(purger(&cluster).insist(&["DELRANGE", "a", "z"]), Reply::ok());
    cluster.kill(&[ROUTER]);

    // The file changes while no router runs.
    let hashes = std::fs::read_to_string(cluster.dir().join("users.toml")).unwrap();
    user(&cluster, &["remove", "purger"], "").unwrap();
    user(&cluster, &["add", "intern", "--read-only", "--prefix", "key:"], "").unwrap();
    cluster.restart(&[&approvers[..], &[ROUTER.to_owned()]].concat());
    users_until(&cluster, r#"add-user intern: may read the keys under ["key:"]"#);
    user(&cluster, &["remove", "intern"], "").unwrap();
    user(&cluster, &["add", "intern", "--write-once", "log:"], "").unwrap();
    cluster.reload(&[ROUTER]);
    let last = r#"change-user intern: may read and write every key, only add under ["log:"]; new password"#;
    let between = [
        "add-user purger: may read and write every key, and delete spans",
        r#"ask-purge purger asked to delete the keys from "a" to "z""#,
        "remove-user purger",
        r#"add-user intern: may read the keys under ["key:"]"#,
        last,
    ];
    assert_eq!(users_until(&cluster, last)[2..], between);

    let by_user: Value = cluster.ask(&["audit", "--proposer", "user:purger"]).unwrap();
    assert_eq!(by_user["records"][0]["proposed_by"], json!(["user:purger", ROUTER]));
    let audit = cluster.ask::<Value>(&["audit", "--list"]).unwrap().to_string();
    let secrets = Vec::from_iter(hashes.split('"').filter(|it| it.len() == 64));
    assert!(secrets.len() == 4 && secrets.iter().all(|it| !audit.contains(it)));
}

#[test]
fn a_second_router_with_the_same_key_is_reported_within_ten_seconds_and_a_restart_is_not() {
    let mut cluster = small_cluster();
    let is_reported = |cluster: &Cluster| {
        cluster.alerts().iter().any(|it| it.kind == "key-shared" && it.culprit.as_deref() == Some(ROUTER))
    };
    cluster.kill(&[ROUTER, "c1", "n1"]);
    cluster.restart(&[ROUTER, "c1", "n1"]);
    cluster.wait_until_repaired();
    assert!(cluster.alerts().iter().all(|alert| alert.kind != "key-shared"));

    let mut argv = cluster.member(ROUTER).argv.clone();
    for (option, value) in [
        ("--listen", "127.0.0.1:0".into()),
        ("--data-dir", cluster.scratch().join("second").display().to_string()),
    ] {
        let position = argv.iter().position(|it| it == option).unwrap();
        argv[position + 1] = value;
    }
    let (mut group, started) = (Group::default(), Instant::now());
    group.start(Command::new(&argv[0]).args(&argv[1..]));
    eventually("it is reported", || is_reported(&cluster).then_some(()).ok_or(String::new()));
    assert!(started.elapsed() < Duration::from_secs(10));
}

#[test]
fn purges_that_wait_for_room_in_the_log_are_reported_with_their_user() {
    let cluster = small_cluster();
    let mut client = purger(&cluster);
    for number in 0..50 {
        let [start, end] = ["a", "b"].map(|letter| format!("x{number}{}", letter.repeat(4_000)));
        assert_eq!(client.insist(&["DELRANGE", &start, &end]), Reply::ok());
    }
    eventually("the router and a node report their backlogs", || {
        let alerts: Vec<Value> = cluster.ask(&["alerts"])?;
        let delays = || alerts.iter().filter(|it| it["kind"] == "records-delayed");
        let names_user = delays().any(|it| it["detail"].as_str().unwrap().ends_with("are by purger"));
        if names_user && delays().any(|it| it["culprit"] != ROUTER) {
            Ok(())
        } else {
            Err(format!("{alerts:?}"))
        }
    });
}
