//! Reads of several tags, which take no locks.

use countersign_types::command::{Glimpse, Look, Mark};
use countersign_types::sessions::session_of;
use countersign_types::wire::client::{Opinion, Outcome, Request, Wanted};
use countersign_types::{Peer, Span};

use super::*;
use crate::cluster::FIRST;

fn audit() -> Command {
    Command::One(Op::GetMany { keys: vec![bytes(ALICE), bytes(BANK)] })
}

fn shown(balances: [i64; 2]) -> Result<Reply, Failure> {
    Ok(Reply::One(Value::List(balances.map(|it| Some(bytes(&it.to_string()))).into())))
}

/// The entries of all logs together.
fn entries(cluster: &Cluster) -> u64 {
    let nodes = cluster.with_role(Role::Node).into_iter().filter_map(|node| cluster.node(node));
    nodes.flat_map(|node| node.copies()).map(|copy| copy.last.index).sum()
}

/// The second router reads both accounts, and `meanwhile` runs before each of its rounds.
fn audit_slowly(
    cluster: &mut Cluster,
    mut meanwhile: impl FnMut(&mut Cluster, usize),
) -> Result<Reply, Failure> {
    let reader = cluster.with_role(Role::Router)[1];
    let is_read = move |sent: &Sent| {
        sent.from.id == reader && matches!(sent.message, Message::Client(ClientMessage::Requests { .. }))
    };
    cluster.lost.clear();
    cluster.lose(is_read);
    cluster.submit_command(1, audit());
    for round in 0..100 {
        cluster.deliver_all();
        if let Some(result) = cluster.poll_result(1) {
            return result;
        }
        let held = std::mem::take(&mut cluster.lost);
        if !held.is_empty() {
            meanwhile(cluster, round);
        }
        cluster.deliver_again(&held);
    }
    panic!("the read starved");
}

fn glimpse(cluster: &mut Cluster, look: Command) -> Glimpse {
    let Ok(Reply::Glimpse(glimpse)) = cluster.ask(1, look) else { panic!("the range did not answer") };
    *glimpse
}

fn locked_reads(cluster: &mut Cluster) -> u64 {
    cluster.dispatcher(1).transactions().counters().locked_reads
}

#[test]
fn a_read_of_several_tags_logs_nothing_even_on_full_disks() {
    let mut cluster = two_ranges(3);
    cluster.with_role(Role::Node).into_iter().for_each(|node| cluster.disk(node).set_full(true));
    cluster.run(200);
    let before = entries(&cluster);
    assert_eq!(cluster.ask(1, audit()), shown([100, 100]));
    let ops = vec![Op::Length { key: bytes(ALICE) }, Op::Exists { keys: vec![bytes(BANK), bytes("none")] }];
    let reply = cluster.ask(1, Command::Atomic { watches: Vec::new(), ops });
    assert_eq!(reply, Ok(Reply::Each(vec![Value::Integer(3), Value::Integer(1)])));
    assert_eq!(entries(&cluster), before);
}

#[test]
fn a_read_of_several_tags_waits_for_a_payment_that_has_committed() {
    let mut cluster = unfinished();
    cluster.submit_command(1, audit());
    cluster.run(900);
    assert_eq!(cluster.poll_result(1), None);
    cluster.heal();
    assert_eq!((cluster.await_result(1), locked_reads(&mut cluster)), (shown([70, 130]), 0));
}

#[test]
fn a_read_needs_no_lock_beside_one_key_that_never_stops_changing() {
    for busy in [ALICE, BANK] {
        let (mut cluster, mut balance) = (two_ranges(3), 100);
        let read = audit_slowly(&mut cluster, |cluster, _| {
            // Other transactions in both ranges do not disturb it.
            cluster.ask(0, atomic([adjust("{bob}", 1), adjust("{yves}", 1)])).unwrap();
            cluster.ask(0, atomic([adjust(busy, 1)])).unwrap();
            balance += 1;
        });
        // The last change came after the moment.
        let expected = [ALICE, BANK].map(|account| if account == busy { balance - 1 } else { 100 });
        assert_eq!((read, locked_reads(&mut cluster)), (shown(expected), 0));
    }
}

#[test]
fn a_read_of_two_keys_that_never_stop_changing_takes_locks_and_is_whole() {
    let (mut cluster, mut paid) = (two_ranges(3), 0);
    let read = audit_slowly(&mut cluster, |cluster, round| {
        cluster.ask(0, pay(&round.to_string(), 1)).unwrap();
        cluster.deliver_all();
        paid += 1;
    });
    assert_eq!((read, locked_reads(&mut cluster)), (shown([100 - paid, 100 + paid]), 1));
}

#[test]
fn a_read_whose_tries_are_slow_takes_locks_in_time() {
    let (mut cluster, mut paid) = (two_ranges(3), 0);
    let read = audit_slowly(&mut cluster, |cluster, round| {
        cluster.ask(0, pay(&round.to_string(), 1)).unwrap();
        cluster.run(250);
        paid += 1;
    });
    assert_eq!((read, locked_reads(&mut cluster)), (shown([100 - paid, 100 + paid]), 1));
}

/// What a follower would vouch for, whatever its leader claimed.
fn opinion(cluster: &mut Cluster, follower: ProcessId, command: Command) -> Opinion {
    let (id, head) = (cluster.with_role(Role::Router)[1], cluster.router(1).chain().head());
    let request =
        Request { wanted: Wanted::Opinion, number: 7, range: FIRST, reply_room: 1 << 10, after: 0, command };
    let message = ClientMessage::Requests {
        head,
        session: session_of(id, 1),
        challenge: 0,
        requests: vec![request].into(),
    }
    .into();
    cluster.lost.clear();
    cluster.lose(|_| true);
    cluster.deliver_again(&[Sent { from: Peer { id, guest: 1 }, to: follower, message }]);
    let said = cluster.lost.iter().find_map(|sent| match &sent.message {
        Message::Client(ClientMessage::Responses { responses, .. }) => responses.iter().next(),
        _ => None,
    });
    let Some(Outcome::Opinion(versions)) = said.map(|it| it.outcome) else { panic!("it gave no opinion") };
    cluster.heal();
    versions
}

#[test]
fn no_follower_helps_a_leader_to_hide_a_balance_that_changed_and_came_back() {
    let mut cluster = two_ranges(3);
    let [_, follower, _] = cluster.voters();
    let Ok(Reply::Mark(point)) = cluster.ask(1, Command::Point { keys: vec![bytes(ALICE)] }) else {
        panic!()
    };
    let vouches = |cluster: &mut Cluster, since: Mark| {
        let look = Command::Look(Look { since: Some(since), ops: get(ALICE).ops().to_vec() }.into());
        opinion(cluster, follower, look)
            .iter()
            .any(|(_, basis)| basis.owes <= basis.index && !basis.has_changed)
    };
    assert!(vouches(&mut cluster, point));
    assert_eq!(cluster.ask(0, atomic([adjust(ALICE, 5), adjust(ALICE, -5)])), balances([105, 100]));
    let has_applied_all =
        |cluster: &Cluster| cluster.copy(follower, FIRST).is_some_and(|it| it.applied == it.last);
    assert!(!has_applied_all(&cluster) && !vouches(&mut cluster, point));
    cluster.run_until("the follower applied the write", has_applied_all);
    assert!(!vouches(&mut cluster, point));
}

#[test]
fn no_follower_backs_a_point_that_may_never_be_committed() {
    let mut cluster = two_ranges(3);
    let [leader, follower, other] = cluster.voters();
    let committed = cluster.copy(leader, FIRST).unwrap().last.index;
    cluster.lose(move |sent| sent.touches(other));
    cluster.submit_command(0, atomic([adjust(ALICE, 5)]));
    cluster.deliver_all();
    assert_eq!(cluster.copy(follower, FIRST).unwrap().last.index, committed + 1);
    let versions = opinion(&mut cluster, follower, Command::Point { keys: vec![bytes(ALICE)] });
    assert_eq!(Vec::from_iter(versions.iter().map(|(_, basis)| basis.point)), [committed]);
}

#[test]
fn a_range_reads_several_tags_at_once_only_if_it_holds_them_all() {
    let mut cluster = two_ranges(3);
    let read = |keys: [&str; 2]| {
        Command::Look(Look { since: None, ops: keys.map(|key| Op::Get { key: bytes(key) }).into() }.into())
    };
    assert_eq!(
        glimpse(&mut cluster, read([ALICE, "{bob}"])).values,
        [Value::Bytes(bytes("100")), Value::Nil]
    );
    assert_eq!(cluster.ask(1, read([ALICE, BANK])), Ok(Reply::Aborted));
}

#[test]
fn every_kind_of_change_is_found_whether_or_not_the_copy_was_listing_its_writes() {
    let changes = [atomic([adjust(ALICE, 0)]), pay("1", 0), Command::Purge { span: Span::prefixed(b"{a") }];
    for (change, is_listing) in changes.into_iter().flat_map(|it| [(it.clone(), false), (it, true)]) {
        let mut cluster = two_ranges(3);
        let point =
            Mark { range: FIRST, index: cluster.copy(cluster.voters()[0], FIRST).unwrap().last.index };
        let read = Command::Look(Look { since: Some(point), ops: get(ALICE).ops().to_vec() }.into());
        assert!(!is_listing || !glimpse(&mut cluster, read.clone()).has_changed);
        cluster.ask(0, change).unwrap();
        cluster.run(1_000);
        assert!(glimpse(&mut cluster, read).has_changed);
        let (watches, ops) = (vec![(bytes(ALICE), point)], atomic([adjust(ALICE, 1)]).ops().to_vec());
        assert_eq!(cluster.ask(1, Command::Atomic { watches, ops }), Ok(Reply::Aborted));
    }
}

#[test]
fn lengths_of_several_tags_do_not_count_their_values_toward_any_limit() {
    let mut cluster = two_ranges(3);
    let keys = || (0..10).map(|at| bytes(&format!("{{{}{at}}}", ["a", "y"][at % 2])));
    for key in keys() {
        cluster.ask(0, Command::One(Op::Set { key, value: vec![0; 1 << 20].into() })).unwrap();
    }
    let mut ops = Vec::from_iter(keys().chain([bytes("none")]).map(|key| Op::Length { key }));
    let mut values = [vec![Value::Integer(1 << 20); 10], vec![Value::Integer(0)]].concat();
    for more in [(get(ALICE).ops()[0].clone(), Value::Bytes(bytes("100")))].into_iter().chain([
        (Op::Length { key: bytes(ALICE) }, Value::Integer(3)),
        (Op::Length { key: bytes("{b}") }, Value::Integer(0)),
        (Op::Set { key: bytes(BANK), value: bytes("1") }, Value::Ok),
        (Op::Set { key: bytes("{c}"), value: bytes("12") }, Value::Ok),
        (Op::Length { key: bytes("{c}") }, Value::Integer(2)),
    ]) {
        ops.push(more.0);
        values.push(more.1);
        let reply = cluster.ask(1, Command::Atomic { watches: Vec::new(), ops: ops.clone() });
        assert_eq!(reply, Ok(Reply::Each(values.clone())));
    }
}

#[test]
fn the_limit_on_what_a_read_may_pass_holds_for_each_tag_and_not_for_their_range() {
    let mut cluster = two_ranges(3);
    for (name, expected) in [("{a#}", Value::Integer(18)), ("{b}#", Value::Fault(Fault::ReadsTooMuch))] {
        let mut keys = Vec::from_iter((0..17).map(|at| bytes(&name.replace('#', &at.to_string()))));
        for key in keys.clone() {
            cluster.ask(0, Command::One(Op::Set { key, value: vec![0; 1 << 20].into() })).unwrap();
        }
        keys.push(bytes(BANK));
        assert_eq!(cluster.ask(1, Command::One(Op::Exists { keys })), Ok(Reply::One(expected)));
    }
}
