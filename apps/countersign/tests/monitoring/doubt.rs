//! Nothing old is shown as current, and no outage is reported that has only not been ruled out.

use std::thread::sleep;
use std::time::{Duration, Instant};

use countersign::inspect::Access;
use countersign_testkit::{Cluster, Load, LoadSpec, PATIENCE, Spec};
use rustix::process::Signal;

use crate::console::Console;
use crate::{lists, wait_for_health};

/// Just over the 5 s for which the console may show a reading. The clock ends that, so a busy machine cannot.
const READING_EXPIRES: Duration = Duration::from_millis(5_500);

#[test]
fn a_reading_expires_while_approvers_hang() {
    let cluster = Cluster::start(Spec { nodes: 3, racks: 3, ranges: 4, ..Spec::default() });
    let console = Console::start(&cluster, &["--alerts-within=0s"]);
    console.wait_for_metric("health", |health| health == 0.0);

    cluster.pause(&["a1", "a2"]);
    sleep(READING_EXPIRES);
    assert!(!console.metrics().contains("\ncountersign_health 0\n"));
    assert_ne!(console.json("/view.json")["health"], "ok");
    assert_ne!(cluster.run(&["health", "--alerts-within=0s"]).status.code(), Some(0));
    // The two that answer are still heard.
    console.wait_for_metric(r#"problem{code="approvers-down""#, |open| open == 1.0);

    // A console that is itself held up must not serve what it had, before its next reading.
    console.signal(Signal::STOP);
    cluster.pause(&["a3", "a4"]);
    sleep(READING_EXPIRES);
    console.signal(Signal::CONT);
    let (metrics, view) = (console.metrics(), console.json("/view.json"));
    assert!(metrics.contains("countersign_up 0") && !metrics.contains("countersign_ranges"), "{metrics}");
    assert!(metrics.contains(r#"countersign_problem_unconfirmed{code="approvers-down""#), "{metrics}");
    assert!(view["health"] == "unknown" && view["current"] == false, "{view}");
}

#[test]
fn approvers_that_return_raise_no_false_alarm() {
    let mut cluster = Cluster::start(Spec { ranges: 600, dead_after: PATIENCE, ..Spec::default() });
    let load = Load::start(&cluster, LoadSpec::default());
    let (console, calls) = Console::with_webhook(&cluster);
    let approvers = cluster.with_role("approver");
    for is_restart in [true, false, true] {
        wait_for_health(&cluster, "0s", 0, &[]);
        if is_restart {
            cluster.kill(&approvers)
        } else {
            cluster.pause(&approvers)
        }
        console.wait_for_metric("up", |up| up == 0.0);
        sleep(Duration::from_secs(4));
        if is_restart {
            cluster.restart(&approvers)
        } else {
            cluster.resume(&approvers)
        }
        // Asked without a pause, so that a false figure is seen however briefly it stands.
        let deadline = Instant::now() + PATIENCE;
        loop {
            assert!(Instant::now() < deadline, "health does not recover");
            let output = cluster.run(&["health", "--json", "--alerts-within=0s"]);
            assert_ne!(output.status.code(), Some(2), "{}", String::from_utf8_lossy(&output.stdout));
            if output.status.success() {
                break;
            }
        }
        console.wait_for_metric("up", |up| up == 1.0);
    }
    load.finish();
    let calls: Vec<_> = calls.try_iter().collect();
    assert!(calls.iter().any(|call| lists(&call["began"], "no-answer")));
    assert!(calls.iter().all(|call| call["health"] != "critical"), "{calls:#?}");
}

#[test]
fn hung_approvers_are_waited_for_only_once() {
    let cluster = Cluster::start(Spec { nodes: 3, racks: 3, ranges: 4, ..Spec::default() });
    let access = Access { dir: cluster.dir().into(), charter: None, key: None };
    let mut panel = access.connect().unwrap().with_patience(PATIENCE);
    cluster.pause(&["a1", "a2"]);
    // Their links time out long before the question does, and each later question dials them again.
    let mut ask = || {
        let began = Instant::now();
        panel.learn_charters().unwrap();
        began.elapsed()
    };
    let first = ask();
    let quickest = (0..5).map(|_| ask()).min().unwrap();
    assert!(
        quickest < first / 2,
        "the first question took {first:?}, and the quickest after it {quickest:?}"
    );
}
