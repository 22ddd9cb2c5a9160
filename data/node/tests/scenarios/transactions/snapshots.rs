//! A snapshot holds all of a payment or none of it.

use countersign_types::machine::TICK_MS;
use countersign_types::snapshot::{CutReply, CutRequest, Manage, Managed, Owner, SnapshotId};

use super::*;
use crate::cluster::FIRST;
use crate::congestion::Queues;
use crate::cuts;

fn create() -> Command {
    Command::Snapshots(Manage::Create { life_ms: 60_000, owner: Owner::default() }.into())
}

fn created(result: Result<Reply, Failure>) -> Option<SnapshotId> {
    let Ok(Reply::Snapshots(managed)) = result else { panic!("{result:?}") };
    if let Managed::Created(id, _) = *managed { Some(id) } else { None }
}

pub fn balances_at(cluster: &mut Cluster, id: SnapshotId) -> [i64; 2] {
    [ALICE, BANK].map(|account| match cluster.ask(1, get(account).at(Some(id))) {
        Ok(Reply::One(Value::Bytes(text))) => countersign_kv::parse_integer(&text).unwrap(),
        other => panic!("{other:?}"),
    })
}

/// UNTIL-SIGNED: under the first, nodes drain and pause.
const RULES: [RulesVersion; 2] = [RulesVersion::SHARED, RulesVersion::NEWEST];

#[test]
fn no_snapshot_holds_half_of_a_payment() {
    RULES.map(|rules| two_ranges_under(rules, 3)).into_iter().for_each(assert_holds_no_half);
}

fn assert_holds_no_half(mut cluster: Cluster) {
    stop_at(&mut cluster, pay("1", 30), is_finish);
    assert_eq!(cluster.await_result(0), balances([70, 130]));
    assert_eq!(created(cluster.ask(1, create())), None);
    cluster.heal();
    await_no_locks(&mut cluster);

    // Locks alone are no obstacle, since their payment has not taken effect.
    cluster.run(2_000);
    stop_at(&mut cluster, pay("2", 5), is_decide);
    let id = created(cluster.ask(1, create())).unwrap();
    assert_eq!(balances_at(&mut cluster, id), [70, 130]);
    cluster.heal();
    assert_eq!(cluster.await_result(0), balances([65, 135]));
    await_no_locks(&mut cluster);
    assert_eq!(balances_at(&mut cluster, id), [70, 130]);
}

#[test]
fn a_home_opens_no_snapshot_for_a_payment_that_it_has_forgotten_since_the_moment() {
    let mut cluster = unfinished();
    let resumes = cuts::hold(&mut cluster);
    // The customer's range opens it with the old balance. The home's resume comes only after its pause has lapsed.
    cluster.heal();
    let [customers, homes] = [0, 1].map(|range| {
        let leads = |node: &ProcessId| cluster.copy(*node, countersign_types::RangeId(range)).unwrap().leads;
        cluster.voters().into_iter().find(leads).unwrap()
    });
    assert_ne!(customers, homes);
    cuts::ask(&mut cluster, &Vec::from_iter(resumes.iter().filter(|(node, _)| *node == customers).cloned()));
    await_no_locks(&mut cluster);
    cuts::ask(&mut cluster, &resumes);
    assert_eq!(cuts::get_then(&mut cluster, &resumes, ALICE), found("100"));
    assert_eq!(cuts::get_then(&mut cluster, &resumes, BANK), cuts::GONE);
}

#[test]
fn a_snapshot_is_made_while_payments_never_stop_and_fails_none_of_them() {
    RULES.map(|rules| two_ranges_under(rules, 3)).into_iter().for_each(assert_is_made_among_payments);
}

fn assert_is_made_among_payments(mut cluster: Cluster) {
    // Each step takes a tick, and a payment begins in each, so the home always has outcomes.
    cluster.lose(|sent| carries(sent, |_| true));
    let (mut result, mut payments) = (None, 0);
    while result.is_none() {
        let steps = std::mem::take(&mut cluster.lost);
        cluster.deliver_again(&steps);
        payments += 1;
        cluster.submit_command(0, atomic([adjust(&format!("{{a{payments}}}"), 1), adjust(BANK, 1)]));
        if payments == 20 {
            cluster.submit_command(1, create());
        }
        cluster.run(TICK_MS);
        result = cluster.poll_result(1);
    }
    let id = created(result.unwrap()).expect("the snapshot is made");
    cluster.heal();
    assert!((0..payments).all(|_| matches!(cluster.await_result(0), Ok(Reply::One(Value::Balances(_))))));
    let is_paid = |at| cluster.ask(1, get(&format!("{{a{at}}}")).at(Some(id))) == found("1");
    let paid = (1..=payments).map(is_paid).filter(|&is_paid| is_paid).count() as i64;
    assert_eq!(balances_at(&mut cluster, id), [100, 100 + paid]);
    assert!((10..payments).contains(&paid));
}

#[test]
fn a_drain_lets_payments_finish_and_pauses_commits_only_briefly() {
    let mut cluster = unfinished();
    let (finish, nodes) = (cluster.lost[0].clone(), cluster.with_role(Role::Node));
    let drains = Vec::from_iter(nodes.into_iter().map(|node| (node, CutRequest::Drain { is_long: false })));
    assert_eq!(cuts::ask(&mut cluster, &drains).len(), 2, "the home's leader has an outcome");
    cluster.submit_command(0, atomic([adjust("{bob}", 1), adjust(BANK, 1)]));
    cluster.heal();
    cluster.deliver_again(&[finish]);
    cluster.run(3 * TICK_MS);
    assert!(matches!(cuts::ask(&mut cluster, &[])[..], [(_, CutReply::Drained)]));
    assert_eq!(cluster.poll_result(0), None);
    assert_balances(&mut cluster, [70, 130]);

    // Its driver has died.
    cluster.run(200);
    assert_eq!(cluster.poll_result(0), Some(balances([1, 131])));
}

#[test]
fn no_snapshot_opens_while_an_outcome_is_in_dispute() {
    let mut cluster = Cluster::new(3, 1);
    let outcome = countersign_kv::locks::rows::outcome_key(b"{zenith}", Default::default());
    let [leader, ..] = cluster.voters();
    crate::disputes::dispute(&mut cluster, Space::Locks, outcome.to_vec().leak());
    cluster.node_mut(leader).store_mut().put(Space::Locks, outcome[..].into(), None);
    assert_eq!(created(cluster.ask(1, create())), None);
    assert!(cluster.voters().iter().all(|&node| cluster.disk(node).contents(Space::Past).is_empty()));
}

/// It has an outcome that the others lack, which no comparison has found yet.
#[test]
fn a_copy_that_does_not_open_a_snapshot_keeps_the_same_clock_as_those_that_do() {
    RULES.map(|rules| Cluster::under(rules, 3, 1)).into_iter().for_each(assert_keeps_the_same_clock);
}

fn assert_keeps_the_same_clock(mut cluster: Cluster) {
    let [leader, altered, _] = cluster.voters();
    cluster.lose(move |sent| crate::altered::has_manifest(sent, leader));
    cluster.run(20_000);
    let outcome = countersign_kv::locks::rows::outcome_key(b"{zenith}", Default::default());
    cluster.node_mut(altered).store_mut().put(Space::Locks, outcome[..].into(), Some(bytes("")));
    created(cluster.ask(1, create())).unwrap();
    let clock = |cluster: &Cluster, node| cluster.node(node).unwrap().summary(FIRST).unwrap().clock;
    cluster
        .run_until("the clock ticked", |it| [leader, altered].iter().all(|&node| clock(it, node).ms() > 0));
    assert_eq!(clock(&cluster, altered), clock(&cluster, leader));
}

/// Makes a payment in every other tick. Returns the first snapshot that four commands give, and fails if a payment does.
fn snapshot_among_payments(
    is_slow: impl Fn(&Cluster, ProcessId) -> bool,
    (rules, each_way_ms): (RulesVersion, u64),
) -> Option<SnapshotId> {
    let mut cluster = two_ranges_under(rules, 3);
    let all = [Role::Node, Role::Router].map(|role| cluster.with_role(role)).concat();
    let slow = Vec::from_iter(all.into_iter().filter(|&it| is_slow(&cluster, it)));
    let (mut queues, mut commands) = (Queues::around_all(&slow), 0..4);
    cluster.lose(move |sent| slow.iter().any(|&it| sent.touches(it)));
    for tick in 0.. {
        if tick % 2 == 0 {
            let legs = ["a", "z"].map(|side| adjust(&format!("{{{side}{tick}}}"), 1));
            cluster.submit_command(0, atomic(legs));
        }
        cluster.run(TICK_MS);
        queues.pass_on(&mut cluster, |_, _, _| each_way_ms - TICK_MS);
        std::iter::from_fn(|| cluster.poll_result(0)).for_each(|paid| _ = paid.unwrap());
        match cluster.poll_result(1).map(created) {
            Some(made @ Some(_)) => return made,
            None if tick != 100 => {}
            _ => commands.next().map(|_| cluster.submit_command(1, create()))?,
        }
    }
    None
}

#[test]
fn a_snapshot_is_made_among_payments_between_distant_sites() {
    for case in RULES.into_iter().flat_map(|rules| [(rules, 40), (rules, 80)]) {
        let is_node = |cluster: &Cluster, it| cluster.with_role(Role::Node).contains(&it);
        assert!(snapshot_among_payments(is_node, case).is_some(), "{case:?}");
    }
}

#[test]
fn a_snapshot_is_made_among_the_payments_of_another_router_that_is_far_away() {
    for rules in RULES {
        assert!(snapshot_among_payments(|cluster, it| it == first_router(cluster), (rules, 100)).is_some());
    }
}

#[test]
fn one_late_reply_or_one_slow_drain_earns_no_long_pause_of_commits() {
    let is_reply = |sent: &Sent| matches!(sent.message, Message::Client(ClientMessage::CutReply(..)));
    assert_drains_are_short(22..24, is_reply);
    (24..=40).step_by(4).for_each(|end| assert_drains_are_short(20..end, |sent| carries(sent, is_forget)));
}

/// Such messages are lost in these ticks, and a snapshot begins in the 22nd.
fn assert_drains_are_short(ticks: std::ops::Range<u32>, is_lost: fn(&Sent) -> bool) {
    let mut cluster = two_ranges_under(RulesVersion::SHARED, 3);
    for tick in 0..400 {
        let is_faulty = ticks.contains(&tick);
        cluster.lose(move |sent| {
            let long = CutRequest::Drain { is_long: true };
            assert!(
                !matches!(&sent.message, Message::Client(ClientMessage::CutRequest(_, it)) if *it == long)
            );
            is_faulty && is_lost(sent)
        });
        if tick < 22 {
            cluster.submit_command(0, pay(&tick.to_string(), 1));
        } else if tick == 22 {
            cluster.submit_command(1, create());
        }
        cluster.run(TICK_MS);
        while cluster.poll_result(0).is_some() {}
        if let Some(result) = cluster.poll_result(1) {
            return assert!(created(result).is_some());
        }
    }
    panic!("the snapshot got no answer");
}
