//! `audit`, when the approvers that answer cannot show that they have the whole log.

use std::fs;

use countersign_testkit::{Cluster, Spec, eventually};

fn small() -> Cluster {
    Cluster::start(Spec { nodes: 3, racks: 3, ranges: 4, ..Spec::default() })
}

#[track_caller]
fn assert_audit_fails(cluster: &Cluster, reason: &str) {
    eventually("audit fails", || {
        let output = cluster.run(&["audit"]);
        let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        assert!(!output.status.success(), "{said}");
        said.contains(reason).then_some(()).ok_or(said)
    });
}

#[test]
fn audit_fails_on_a_log_that_ends_before_the_charter_file() {
    let mut cluster = small();
    cluster.enact("hold n1 --for 1h");
    // Nodes and routers hold the log's recent blocks too.
    cluster.kill(&cluster.names(|member| ["node", "approver", "router"].contains(&&*member.role)));
    let emptied = ["a2", "a3", "a4"];
    emptied.iter().for_each(|name| fs::remove_dir_all(cluster.dir().join("data").join(name)).unwrap());
    cluster.restart(&emptied);
    assert_audit_fails(&cluster, "the log ends at block 0 under charter 0, though charter 1 is in force");

    cluster.restart(&["a1"]);
    eventually("they have the log again", || cluster.ask::<serde_json::Value>(&["audit"]));
}

#[test]
fn audit_does_not_pass_a_log_on_one_approvers_word() {
    let cluster = small();
    cluster.kill(&["a2", "a3", "a4"]);
    assert_audit_fails(&cluster, "only one approver answered");
}
