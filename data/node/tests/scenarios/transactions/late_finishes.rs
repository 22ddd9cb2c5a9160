//! A payment commits before a snapshot's moment, and its `Finish` comes after the other range has opened the snapshot.

use countersign_kv::snapshot::List;
use countersign_types::attempt::{Moment, epoch_at};
use countersign_types::sessions::session_of;
use countersign_types::snapshot::{Phase, RangeStep, SnapshotId};
use countersign_types::wire::attempts::ToNode;
use countersign_types::wire::client::{Outcome, Request, Wanted};

use super::snapshots::balances_at;
use super::*;
use crate::attempts::{DRIVER, begin, drive, made};
use crate::cluster::FIRST;
use crate::rebuilds::rebuild;

fn snapshot(cluster: &mut Cluster) -> SnapshotId {
    begin(cluster);
    made(cluster)
}

/// The customer's lock is shared. Each has a home of its own.
fn credit(home: &str, delta: i64) -> Command {
    let add = |key, delta| Step { key: bytes(key), kind: StepKind::Add { delta, floor: None } };
    atomic([add(ALICE, delta), add(home, -delta)])
}

#[test]
fn a_snapshot_waits_for_a_late_finish_and_holds_it_and_an_earlier_one_does_not() {
    for has_earlier in [false, true] {
        let mut cluster = two_ranges(3);
        let earlier = has_earlier.then(|| snapshot(&mut cluster));
        let finish = stop_at(&mut cluster, pay("1", 30), is_finish);
        assert_eq!(cluster.await_result(0), balances([70, 130]));
        begin(&mut cluster);
        drive(&mut cluster, 600);
        cluster.heal();
        cluster.deliver_again(&[finish]);
        let id = made(&mut cluster);
        assert_eq!(cluster.ask(0, pay("2", 5)), balances([65, 135]));
        await_no_locks(&mut cluster);
        for is_replayed in [false, true] {
            assert_eq!(balances_at(&mut cluster, id), [70, 130], "{is_replayed}");
            earlier.into_iter().for_each(|it| assert_eq!(balances_at(&mut cluster, it), [100, 100]));
            cluster.voters().into_iter().for_each(|node| cluster.restart(node));
            cluster.run(3_000);
        }
    }
}

#[test]
fn a_late_addition_joins_the_old_value_that_a_later_one_has_kept() {
    let mut cluster = two_ranges(3);
    let is_first = |ask: &Ask| matches!(ask, Ask::Finish(it) if it.home == "{zenith}");
    let finish = stop_at(&mut cluster, credit(BANK, 30), is_first);
    cluster.await_result(0).unwrap();
    begin(&mut cluster);
    drive(&mut cluster, 300);
    cluster.submit_command(0, credit("{yves}", 5));
    drive(&mut cluster, 100);
    cluster.await_result(0).unwrap();
    cluster.heal();
    cluster.deliver_again(&[finish]);
    let id = made(&mut cluster);
    assert_eq!(balances_at(&mut cluster, id), [130, 70]);
    assert_balances(&mut cluster, [135, 70]);
}

#[test]
fn a_payment_that_commits_after_the_moment_stays_out_though_its_home_has_dropped_the_snapshot() {
    let mut cluster = two_ranges(3);
    stop_at(&mut cluster, pay("1", 30), is_decide);
    let id = snapshot(&mut cluster);
    let span = countersign_types::Span { start: bytes(BANK), end: None };
    cluster
        .ask(DRIVER, Command::Snapshot(RangeStep { span, snapshot: id, phase: Phase::Drop }.into()))
        .unwrap();
    cluster.heal();
    assert_eq!(cluster.await_result(0), balances([70, 130]));
    await_no_locks(&mut cluster);
    assert_eq!(cluster.ask(0, get(ALICE).at(Some(id))), found("100"));
}

/// Only the customer's range enters their epochs, so every payment's `Finish` is late there.
#[test]
fn lost_attempts_leave_an_earlier_snapshot_as_it_was_or_else_end_it() {
    for (lost, expected) in [(1, found("100")), (3, found("100")), (40, crate::cuts::GONE)] {
        let mut cluster = two_ranges(3);
        let (id, driver) = (snapshot(&mut cluster), cluster.client_id(DRIVER));
        for later in 1..=lost {
            let epoch = epoch_at(cluster.map().charter().number, cluster.now.unix_ms) + later;
            let moment = Moment { owner: Default::default(), driver, epoch, secret: Default::default() };
            for message in [ToNode::Passed(moment), ToNode::End] {
                for node in cluster.voters() {
                    cluster.router(DRIVER).send_attempt(node, moment.attempt(), message.clone());
                }
                cluster.run(20);
                cluster.set(if later == 1 { ALICE } else { "a" }, "500");
            }
        }
        assert_eq!(cluster.ask(0, pay("1", 30)), balances([470, 130]));
        await_no_locks(&mut cluster);
        assert_eq!(cluster.ask(0, get(ALICE).at(Some(id))), expected, "after {lost}");
    }
}

/// Beside a leader that lies, it would show half of the payment.
#[test]
fn a_follower_that_has_not_applied_a_late_finish_gives_no_opinion_of_a_snapshot() {
    let mut cluster = unfinished();
    let (finish, router) = (cluster.lost[0].clone(), first_router(&cluster));
    let leader = cluster.voters().into_iter().find(|&it| cluster.copy(it, FIRST).unwrap().leads).unwrap();
    let follower = cluster.voters().into_iter().find(|&it| it != leader).unwrap();
    begin(&mut cluster);
    drive(&mut cluster, 300);
    let has_opinion = |cluster: &mut Cluster| {
        let (command, head) = (get(ALICE).at(Some(SnapshotId(1))), cluster.router(0).chain().head());
        let request =
            Request { wanted: Wanted::Opinion, number: 1, range: FIRST, reply_room: 99, after: 0, command };
        let (session, requests) = (session_of(router, 1), vec![request].into());
        let message = ClientMessage::Requests { head, session, challenge: 0, requests }.into();
        cluster.deliver(Sent { from: router.into(), to: follower, message });
        cluster.lost.drain(..).any(|sent| {
            matches!(sent.message, Message::Client(ClientMessage::Responses { responses, .. })
                if responses.iter().any(|it| matches!(it.outcome, Outcome::Opinion(versions) if !versions.is_empty())))
        })
    };
    cluster.lose(move |sent| sent.to == router || sent.to == leader);
    assert!(has_opinion(&mut cluster));
    cluster.deliver_again(&[Sent { to: leader, ..finish }]);
    cluster.deliver_all();
    assert!(!has_opinion(&mut cluster));
}

/// Otherwise its payments would join the snapshots that other ranges still have.
#[test]
fn a_range_that_is_rebuilt_from_a_copy_which_missed_a_snapshot_is_past_its_epoch() {
    let mut cluster = Cluster::new(5, 1);
    let [lost @ .., survivor] = cluster.voters();
    let epoch = |cluster: &Cluster, node| {
        List::decode(cluster.disk(node).contents(Space::Past).values().next().map(|it| &it[..])).epoch()
    };
    cluster.lose(move |sent| sent.touches(survivor));
    snapshot(&mut cluster);
    let made_in = epoch(&cluster, lost[0]);
    assert!(epoch(&cluster, survivor) < made_in);
    rebuild(&mut cluster, &lost, survivor);
    cluster.settle();
    assert!(epoch(&cluster, survivor) >= made_in);
}

/// The home commits before the upgrade is signed, so its outcome has no epoch.
#[test]
fn a_payment_from_before_the_signing_joins_a_new_snapshot_and_not_an_old_one() {
    let mut cluster = two_ranges_under(RulesVersion::SHARED, 3);
    let old = snapshot(&mut cluster);
    let finish = stop_at(&mut cluster, pay("1", 30), is_finish);
    assert_eq!(cluster.await_result(0), balances([70, 130]));
    cluster.amend(|charter| charter.rules = RulesVersion::NEWEST);
    cluster.run(1_000);
    begin(&mut cluster);
    drive(&mut cluster, 600);
    cluster.heal();
    cluster.deliver_again(&[finish]);
    let new = made(&mut cluster);
    assert_eq!(cluster.ask(0, pay("2", 5)), balances([65, 135]));
    await_no_locks(&mut cluster);
    assert_eq!([old, new].map(|id| balances_at(&mut cluster, id)), [[100, 100], [70, 130]]);
    assert_copies_alike(&mut cluster);
}

#[test]
fn a_late_finish_outlasts_a_split_a_restart_or_a_move_after_the_opening() {
    let events: [fn(&mut Cluster); 4] = [
        |cluster| _ = cluster.split("{a}"),
        |cluster| _ = cluster.split("{y}"),
        |cluster| cluster.restart(cluster.voters()[0]),
        |cluster| cluster.move_off(cluster.voters()[0]),
    ];
    for (number, event) in events.into_iter().enumerate() {
        let mut cluster = two_ranges(4);
        let earlier = snapshot(&mut cluster);
        stop_at(&mut cluster, credit(BANK, 30), is_finish);
        cluster.await_result(0).unwrap();
        begin(&mut cluster);
        drive(&mut cluster, 300);
        event(&mut cluster);
        cluster.heal();
        let id = made(&mut cluster);
        assert_eq!(cluster.ask(0, pay("2", 5)), balances([125, 75]));
        await_no_locks(&mut cluster);
        let held = [earlier, id].map(|id| balances_at(&mut cluster, id));
        assert_eq!(held, [[100, 100], [130, 70]], "{number}");
        assert_copies_alike(&mut cluster);
    }
}

fn assert_copies_alike(cluster: &mut Cluster) {
    cluster.settle();
    let voters = cluster.voters();
    voters.into_iter().for_each(|node| checkpoint(cluster, node));
    let [one, two, three] = voters.map(|node| {
        let rows = cluster.disk(node).contents(Space::Past).into_iter();
        Vec::from_iter(rows.filter(|(key, _)| key.starts_with(b"{alice}")))
    });
    assert!(!one.is_empty() && one == two && one == three);
    assert!(cluster.reported.is_empty(), "{:?}", cluster.details);
}
