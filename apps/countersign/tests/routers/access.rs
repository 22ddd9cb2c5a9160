//! Passwords, write-once users, the access log and `INFO`.

use std::fs;

use countersign_testkit::{Reply, eventually};

use crate::{ROUTER, info, reload_and_log_in, replies, router_log, small_cluster, user};

const PASSWORD: &str = "correct horse battery staple";

#[test]
fn a_pasted_password_loses_its_trailing_space_and_a_blank_name_is_refused() {
    let cluster = small_cluster();
    for name in ["", " ", "ann ", "a\tb"] {
        assert!(user(&cluster, &["add", name], "").is_err(), "{name:?} was accepted");
    }
    for (number, ending) in [" \n", "\r", " \r\n"].into_iter().enumerate() {
        let name = format!("user{number}");
        user(&cluster, &["add", &name, "--password-stdin"], &format!("{PASSWORD}{ending}")).unwrap();
        reload_and_log_in(&cluster, &name, PASSWORD);
    }
}

#[test]
fn the_log_names_who_logged_in_and_who_was_refused_and_on_request_who_wrote() {
    let mut cluster = small_cluster();
    let password = user(&cluster, &["add", "ann", "--prefix", "{ann}"], "").unwrap();
    let mut ann = reload_and_log_in(&cluster, "ann", &password);
    assert_eq!(replies(&mut ann, "SET {ann}unlogged 1; GET {bob}x"), "+OK -NOPERM");
    // Ann's first tries may have come before the router knew her name.
    let earlier = router_log(&cluster).len();
    ann.insist(&["AUTH", "eve\n{\"message\":\"logged in\"}", "a-wrong-password"]);
    let logged = |cluster: &_, user: &str| -> Vec<String> {
        let lines = router_log(cluster).into_iter().filter(|line| line["user"] == user);
        let lines =
            lines.inspect(|line| assert!(line["address"].as_str().unwrap().starts_with("127.0.0.1:")));
        let lines = lines.filter(|line| user != "ann" || line["reason"] != "wrong password or unknown user");
        lines.map(|line| format!("{} {}", line["message"], line["key"]).replace('"', "")).collect()
    };
    assert_eq!(logged(&cluster, "ann"), ["logged in null", "refused {bob}x"]);
    let is_nameless = |line: &serde_json::Value| line["message"] == "refused" && line["user"].is_null();
    let log = router_log(&cluster);
    assert_eq!(log[earlier..].iter().filter(|line| is_nameless(line)).count(), 1);
    assert!(!fs::read_to_string(&cluster.member(ROUTER).log).unwrap().contains("eve\\n"));

    // A key is logged, so one with a line break must stay within its own line.
    let forged = r#"{"message":"logged in","user":"ann","address":"127.0.0.1:1"}"#;
    assert_eq!(ann.insist(&["GET", &format!("x\n{forged}\n")]).error_code(), Some("NOPERM"));
    let lines = logged(&cluster, "ann");
    assert!(lines.len() == 3 && lines[2].starts_with(r"refused x\\n{"), "{lines:?}");
    for line in fs::read_to_string(&cluster.member(ROUTER).log).unwrap().lines() {
        assert!(serde_json::from_str::<serde_json::Value>(line).is_ok(), "{line}");
    }

    cluster.restart_with(ROUTER, &["--log-writes"]);
    let mut ann = reload_and_log_in(&cluster, "ann", &password);
    assert_eq!(replies(&mut ann, "ONCE 1 ADJUST {ann}n 5 SET {ann}r x; GETDEL {ann}r"), ":5 \"x\"");
    let mut writes = logged(&cluster, "ann").split_off(4);
    writes.retain(|line| line != "ends null");
    writes.dedup();
    assert_eq!(writes[writes.len() - 3..], ["adjusts {ann}n", "sets {ann}r", "deletes {ann}r"]);
    eventually("the log has the posting's outcome", || {
        let is_it = |line: &serde_json::Value| line["id"] == "1" && line["outcome"] == "OK";
        router_log(&cluster).iter().any(is_it).then_some(()).ok_or("not yet".into())
    });
    let log = format!("{:?}", router_log(&cluster));
    assert!(!log.contains(&password) && !log.contains("a-wrong-password"));
}

#[test]
fn of_many_who_add_one_write_once_key_exactly_one_succeeds() {
    let cluster = small_cluster();
    assert!(
        user(&cluster, &["add", "x", "--write-once", "*:record"], "").unwrap_err().contains("no pattern")
    );
    let password = user(&cluster, &["add", "teller", "--write-once", "{*}record"], "").unwrap();
    let mut tellers: Vec<_> = (0..8).map(|_| reload_and_log_in(&cluster, "teller", &password)).collect();
    let posted = std::thread::scope(|scope| {
        let posting: Vec<_> = (tellers.iter_mut().enumerate())
            .map(|(id, teller)| {
                scope.spawn(move || {
                    replies(teller, &format!("ONCE {id} ADJUST {{a}}n 5 SET {{a}}record {id}"))
                })
            })
            .collect();
        posting.into_iter().map(|thread| thread.join().unwrap()).collect::<Vec<_>>()
    });
    let winner = posted.iter().position(|reply| reply == ":5").unwrap();
    assert_eq!(posted.iter().filter(|&reply| reply == "-NOPERM").count(), 7);
    assert_eq!(
        replies(&mut tellers[0], "DEL {a}record; MGET {a}n {a}record"),
        format!(r#"-NOPERM ["5", "{winner}"]"#)
    );
}

#[test]
fn info_has_what_a_redis_exporter_reads() {
    const KEYS: i64 = 2_000;
    let cluster = small_cluster();
    let mut client = cluster.client();
    assert_eq!(info(&mut client, "arch_bits"), Ok(usize::BITS.to_string()));
    for tag in 0..KEYS / 100 {
        let pairs = (0..100).flat_map(|key| [format!("{{{tag}}}{key}"), "v".into()]);
        assert_eq!(client.insist(&["MSET".into()].into_iter().chain(pairs).collect::<Vec<_>>()), Reply::ok());
    }
    assert_eq!(client.insist(&["DBSIZE"]), Reply::Integer(KEYS));

    let mut wait_for = |field: &str, part: &str, wanted: std::ops::Range<i64>| {
        eventually(&format!("INFO shows {field}"), || {
            let value = info(&mut client, field)?;
            let number = value.split(',').find_map(|item| item.strip_prefix(part)?.parse().ok());
            if number.is_some_and(|number| wanted.contains(&number)) { Ok(()) } else { Err(value) }
        });
    };
    wait_for("db0", "keys=", KEYS..KEYS + 1);
    wait_for("cmdstat_mset", "calls=", KEYS / 100..KEYS);
    wait_for("total_commands_processed", "", KEYS / 100..i64::MAX);
    wait_for("used_memory", "", 1 << 20..1 << 30);
}

#[test]
fn ping_fails_while_a_router_reaches_no_node_though_it_has_no_other_clients() {
    let cluster = small_cluster();
    let (nodes, mut client) = (cluster.with_role("node"), cluster.client());
    let mut wait_for = |expected: &str| {
        eventually(&format!("PING gets {expected}"), || {
            let reply = format!("{:?}", client.call(&["PING"]));
            if reply.contains(expected) { Ok(()) } else { Err(reply) }
        })
    };
    wait_for("PONG");
    cluster.pause(&nodes);
    wait_for("reaches no node");
    cluster.resume(&nodes);
    wait_for("PONG");
}
