//! `health`, and the console's metrics, webhook and guards, on running clusters. `.ci/console` tests the page.

mod age;
mod charter_file;
mod console;
mod doubt;
mod liar;
mod locks;
mod lost_log;
mod old_log;
mod revoked;
mod rival_proposals;
mod search;
mod server;

use std::fs;
use std::time::Duration;

use countersign::inspect::Access;
use countersign_rules::Entry;
use countersign_testkit::{Cluster, Load, LoadSpec, PATIENCE, Spec, eventually};
use countersign_types::charter::Endorsed;
use countersign_types::report::Kind;
use countersign_types::wire::control::Question;
use countersign_types::{Charter, codec};
use serde_json::Value;

use self::console::Console;

const ALERTS_RUNBOOK: &str = include_str!("../../../../docs/operate/alerts.md");
const MONITORING_GUIDE: &str = include_str!("../../../../docs/operate/monitoring.md");

fn lists(problems: &Value, code: &str) -> bool {
    problems.as_array().unwrap().iter().any(|problem| problem["code"] == code)
}

/// Waits until `health` exits with this status and names these problems, each of which has a runbook entry.
#[track_caller]
fn wait_for_health(cluster: &Cluster, alerts_within: &str, status: i32, codes: &[&str]) -> Vec<Value> {
    let answer = eventually("health agrees", || {
        let output = cluster.run(&["health", "--json", "--alerts-within", alerts_within]);
        let answer: Value = serde_json::from_slice(&output.stdout).unwrap();
        let agrees =
            output.status.code() == Some(status) && codes.iter().all(|code| lists(&answer["problems"], code));
        if agrees { Ok(answer) } else { Err(answer.to_string()) }
    });
    for problem in answer["problems"].as_array().unwrap() {
        let row = format!("| `{}` |", problem["code"].as_str().unwrap());
        assert!(MONITORING_GUIDE.contains(&row) || ALERTS_RUNBOOK.contains(&row), "no runbook has {row}");
    }
    answer["problems"].as_array().unwrap().clone()
}

fn submit_unsigned_amendment(cluster: &Cluster) {
    let mut panel = Access { dir: cluster.dir().into(), charter: None, key: None }.connect().unwrap();
    let value = Charter { number: 1, ..(**panel.charter()).clone() };
    let entry = Entry::Amendment(Endorsed { value, signatures: Vec::new() });
    panel.ask_all(Question::Submit(codec::encode(&entry).into())).unwrap();
}

#[test]
fn health_metrics_and_the_webhook_follow_each_failure() {
    let mut cluster = Cluster::start(Spec { nodes: 4, racks: 4, ranges: 8, ..Spec::default() });
    let (console, calls) = Console::with_webhook(&cluster);
    let next_call = || calls.recv_timeout(PATIENCE).expect("the webhook is called");
    let wait_for_call = |change: &str, code: &str| loop {
        let call = next_call();
        if lists(&call[change], code) {
            break call;
        }
    };

    let load = Load::start(&cluster, LoadSpec::default());
    wait_for_health(&cluster, "0s", 0, &[]);
    console.wait_for_metric("node_writes_total", |writes| writes > 100.0);

    let stopped = [cluster.with_role("coordinator"), vec!["n1".to_owned()]].concat();
    cluster.kill(&stopped);
    wait_for_health(
        &cluster,
        "0s",
        1,
        &["coordinators-down", "nodes-down", "short-of-copies", "repair-blocked"],
    );
    console.wait_for_metric(r#"node_state{node="n1",rack="r1",state="live"}"#, |live| live == 0.0);
    console.wait_for_metric("ranges_under_replicated", |ranges| ranges > 0.0);
    wait_for_call("began", "short-of-copies");
    cluster.restart(&stopped);
    wait_for_call("ended", "short-of-copies");
    wait_for_health(&cluster, "0s", 0, &[]);
    load.finish();

    let call = eventually("the accusation is passed on", || {
        submit_unsigned_amendment(&cluster);
        calls.try_iter().find(|call| lists(&call["began"], "unendorsed")).ok_or(String::new())
    });
    assert_eq!(call["health"], "critical");
    for phrase in ["observer submitted a decision", "Effect: Refused", "Data: safe", "Next: If you sent it"] {
        assert!(call["text"].as_str().unwrap().contains(phrase), "{call}");
    }
    console.wait_for_metric(r#"alert_reports_total{accusation="true""#, |reports| reports >= 1.0);
    wait_for_health(&cluster, "1h", 2, &["unendorsed"]);
    wait_for_health(&cluster, "0s", 0, &[]);

    cluster.kill(&["n1", "n2", "n3"]);
    wait_for_health(&cluster, "0s", 2, &["no-majority"]);
    wait_for_call("began", "no-majority");
    cluster.kill(&["a1", "a2"]);
    wait_for_health(&cluster, "0s", 2, &["no-quorum", "approvers-down"]);
    cluster.kill(&["a3", "a4"]);
    wait_for_health(&cluster, "0s", 3, &["no-answer"]);
    console.wait_for_metric("up", |up| up == 0.0);
    assert!(!console.ask("GET /metrics", &console.password).contains("countersign_ranges"));
    assert!(lists(&wait_for_call("began", "no-answer")["problems"], "no-majority"), "silence ends nothing");
    cluster.restart(&cluster.with_role("approver"));
    wait_for_call("ended", "no-answer");

    let printed = fs::read_to_string(cluster.scratch().join("console.out")).unwrap();
    assert!(printed.contains("answered 503"), "{printed}");
    assert!(!printed.contains("secret-path") && !printed.contains(&console.password), "{printed}");
}

#[test]
fn live_failures_come_before_alerts_and_name_their_rack() {
    let cluster = Cluster::start(Spec { nodes: 8, racks: 4, ranges: 8, ..Spec::default() });
    let (console, calls) = Console::with_webhook(&cluster);
    cluster.kill(&[cluster.rack("r2"), cluster.with_role("router")].concat());
    wait_for_health(&cluster, "0s", 2, &["no-router"]);
    eventually("the accusation stands", || {
        submit_unsigned_amendment(&cluster);
        cluster.alerts().iter().any(|alert| alert.accusation).then_some(()).ok_or(String::new())
    });
    let problems = wait_for_health(&cluster, "1h", 2, &["no-router", "nodes-down", "unendorsed"]);
    let place = |code| problems.iter().position(|problem| problem["code"] == code).unwrap();
    assert!(place("no-router") == 0 && place("nodes-down") < place("unendorsed"), "{problems:#?}");
    assert_eq!(problems[0]["severity"], "critical");
    assert!(problems[place("unendorsed")]["effect"].as_str().unwrap().starts_with("Refused"));
    console.wait_for_metric(r#"node_state{node="n2",rack="r2",state="live"}"#, |live| live == 0.0);
    let of_n2 = |line: &&str| line.contains(r#"node="n2""#);
    for line in console.metrics().lines().filter(of_n2) {
        assert!(line.contains("node_state") || line.contains("node_copies{"), "an old figure: {line}");
    }

    // A second rack is news, although nodes were down already.
    eventually("the rack is named", || {
        let text = String::from_utf8(cluster.run(&["health"]).stdout).unwrap();
        text.contains("Rack r2 is down, with all its nodes (n2, n6)").then_some(()).ok_or(text)
    });
    cluster.kill(&cluster.rack("r3"));
    let is_news =
        |call: Value| call["began"].as_array().unwrap().iter().any(|problem| problem["rack"] == "r3");
    assert!(std::iter::from_fn(|| calls.recv_timeout(PATIENCE).ok()).any(is_news));
}

#[test]
fn sizes_versions_slow_nodes_and_failing_requests_reach_health_and_the_metrics() {
    let cluster =
        Cluster::start(Spec { nodes: 4, racks: 4, ranges: 8, dead_after: PATIENCE, ..Spec::default() });
    let console = Console::start(&cluster, &[]);
    let load = Load::start(&cluster, LoadSpec::default());
    console.wait_for_metric("node_stored_bytes", |bytes| bytes > 0.0);
    console.wait_for_metric("node_free_bytes", |bytes| bytes > 0.0);
    console.wait_for_metric("process_info", |members| members == cluster.members().len() as f64);

    eventually("the node that keeps pausing is called slow", || {
        cluster.pause(&["n1"]);
        std::thread::sleep(Duration::from_millis(400));
        cluster.resume(&["n1"]);
        let metrics = console.metrics();
        let is_named = metrics.contains(r#"countersign_node_slow{node="n1",rack="r1"} 1"#);
        (is_named && metrics.contains(r#"code="nodes-slow""#)).then_some(()).ok_or(metrics)
    });

    cluster.pause(&["n2", "n3"]);
    wait_for_health(&cluster, "0s", 2, &["requests-failing"]);
    console.wait_for_metric("ranges_failing", |ranges| ranges > 0.0);
    cluster.resume(&["n2", "n3"]);
    load.finish();
}

#[test]
fn every_kind_of_alert_has_a_runbook_entry_in_its_class() {
    let (accusations, notices) = ALERTS_RUNBOOK.split_once("## Notices").unwrap();
    let kinds: Vec<Kind> = (0..).map_while(|number: u8| codec::decode(&[number]).ok()).collect();
    assert!(kinds.contains(&Kind::PossibleDataLoss));
    let missing = kinds.into_iter().filter(|kind| {
        let section = if kind.is_accusation() { accusations } else { notices };
        !section.contains(&format!("\n| `{}` |", countersign::output::word(kind)))
    });
    assert_eq!(missing.collect::<Vec<_>>(), []);
}
