//! Operators' decisions, brought by an observer.

use countersign_chain::{Claim, Denial};
use countersign_rules::Entry;
use countersign_testbed::dated_epoch;
use countersign_testbed::member;
use countersign_types::report::{Kind, Report};
use countersign_types::wire::control::{Answer, Question};
use countersign_types::{ProcessId, Role, Standing, codec};

use crate::harness::{Cluster, Process};
use crate::script::N0;

fn submission(entry: &Entry) -> Question {
    Question::Submit(codec::encode(entry).into())
}

#[test]
fn a_decision_given_to_one_approver_is_logged_once() {
    let mut cluster = Cluster::running(1);
    let amendment = Entry::Amendment(cluster.keys.amendment(|charter| charter.limits.once_ms = 5));
    assert!(matches!(cluster.ask(cluster.approvers[1], submission(&amendment)), Answer::Pending));
    cluster.within(3_000, "amendment", |cluster| cluster.map().charter().limits.once_ms == 5);
    let height = cluster.map().height();
    assert!(
        matches!(cluster.ask(cluster.approvers[2], submission(&amendment)), Answer::Logged(at) if at == height)
    );
    assert_eq!(cluster.alerts(), []);
}

#[test]
fn a_decision_that_comes_late_accuses_no_one() {
    let mut cluster = Cluster::running(1);
    let [first, late] =
        [5, 6].map(|once_ms| cluster.keys.amendment(|charter| charter.limits.once_ms = once_ms));
    cluster.ask(cluster.approvers[1], submission(&Entry::Amendment(first)));
    cluster.within(3_000, "amendment", |cluster| cluster.map().charter().limits.once_ms == 5);
    assert!(matches!(
        cluster.ask(cluster.approvers[2], submission(&Entry::Amendment(late))),
        Answer::Refused(_)
    ));
    cluster.expect_alert(Kind::LateDecision, "w");
    assert!(cluster.alerts().len() == 1 && !Kind::LateDecision.is_accusation());
}

#[test]
fn one_operator_can_neither_amend_nor_declare_an_epoch() {
    let mut cluster = Cluster::running(1);
    let mut amendment = cluster.keys.amendment(|_| {});
    let mut epoch = cluster.keys.endorse(dated_epoch(cluster.ledger().head(), amendment.value.clone()));
    amendment.signatures.pop();
    epoch.signatures.pop();
    for entry in [Entry::Amendment(amendment), Entry::Epoch(epoch)] {
        let answer = cluster.ask(cluster.approvers[0], submission(&entry));
        assert!(matches!(answer, Answer::Refused(why) if why.contains("operators")));
    }
    cluster.expect_alert(Kind::Unendorsed, "w");
    assert_eq!(cluster.chain(cluster.approvers[0]).charter().number, 0);
}

#[test]
fn a_node_that_missed_an_amendment_accuses_no_one_who_has_it() {
    let mut cluster = Cluster::running(1);
    cluster.start(N0);
    cluster.run(1_000);
    cluster.separate(&[N0], &cluster.approvers.clone());
    cluster.submit(&Entry::Amendment(cluster.keys.amendment(|_| {})));
    cluster.within(500, "amendment", |cluster| cluster.map().charter().number == 1);
    let now = cluster.now(N0);
    let Some(Process::ChainClient(node)) = cluster.processes.get_mut(&N0) else { unreachable!() };
    for (sender, charter) in [(ProcessId(1), 1), (ProcessId(2), 2)] {
        let report = Report::observed(Kind::ForgedMembership, sender, None, String::new());
        node.refuse(now, sender, Denial::unless(Claim::Charter(charter), report));
    }
    cluster.run(8_000);
    cluster.cut.clear();
    cluster.run(2_000);
    cluster.expect_alert(Kind::ForgedMembership, "n2");
    assert_eq!(cluster.alert(Kind::ForgedMembership, Some("n1")), None);
}

#[test]
fn a_new_approver_replays_the_log_and_votes() {
    let mut cluster = Cluster::running(1);
    let (old, other) = (cluster.approvers[0], cluster.approvers[1]);
    let amendment = Entry::Amendment(cluster.keys.amendment(|charter| {
        charter.members[usize::from(old.0)].standing = Standing::Retired;
        charter.members.push(member("a4".into(), Role::Approver, String::new()));
    }));
    cluster.submit(&amendment);
    cluster.keys.block(&[amendment]).unwrap();
    cluster.within(2_000, "amendment", |cluster| cluster.map().charter().number == 1);
    cluster.approvers = cluster.keys.with_role(Role::Approver);
    cluster.start(cluster.approvers[3]);
    cluster.crash(old);
    cluster.crash(other);

    cluster.lose_node(N0);
    cluster.within(10_000, "repair", |cluster| cluster.is_repaired(N0));
    cluster.assert_no_accusation();
}

#[test]
fn a_decision_on_a_charter_that_is_not_here_yet_is_reported_only_if_that_never_comes() {
    for comes in [true, false] {
        let mut cluster = Cluster::running(1);
        let (amendment, ranges) = (cluster.keys.amendment(|_| {}), Vec::from_iter(cluster.map().ranges()));
        cluster.submit(&Entry::Unpin(
            cluster.keys.decision(&amendment.value, countersign_rules::Unpin { ranges }),
        ));
        if comes {
            cluster.submit(&Entry::Amendment(amendment));
            cluster.run(10_000);
            assert_eq!(cluster.alerts(), []);
        } else {
            cluster.within(10_000, "alert", |it| it.alert(Kind::Unendorsed, Some("w")).is_some());
        }
    }
}
