//! A payment has committed at the bank, and the customer's range still holds the old balance.

use countersign_kv::locks::rows::{lock_key, packed_key};
use countersign_types::charter::RulesVersion;
use countersign_types::disk::Store;
use countersign_types::report::Kind;
use countersign_types::restore::{Restore, RestoreStep, Stage};
use countersign_types::sessions::session_of;
use countersign_types::wire::client::{Outcome, Request, Wanted};
use countersign_types::{Peer, Span};

use super::*;
use crate::cluster::FIRST;

/// Returns what the command gives once the payment is finished, and checks that it gives nothing before.
#[track_caller]
fn after_waiting(cluster: &mut Cluster, command: Command) -> Result<Reply, Failure> {
    cluster.submit_command(1, command);
    cluster.run(900);
    assert_eq!(cluster.poll_result(1), None);
    cluster.heal();
    cluster.await_result(1)
}

fn page(start: &str) -> Command {
    Command::Page { span: Span { start: bytes(start), end: None }, reverse: false, limit: 9, values: true }
}

#[test]
fn reads_and_writes_of_a_locked_key_wait_and_then_see_the_payment() {
    assert_eq!(after_waiting(&mut unfinished(), get(ALICE)), found("70"));
    assert_eq!(after_waiting(&mut unfinished(), atomic([adjust(ALICE, 1)])), balances([71]));
    let many = Command::One(Op::Exists { keys: vec![bytes(ALICE); 4_000] });
    assert_eq!(after_waiting(&mut unfinished(), many), Ok(Reply::One(Value::Integer(4_000))));

    let mut cluster = unfinished();
    let set = Command::One(Op::Set { key: bytes(ALICE), value: bytes("5") });
    assert_eq!(after_waiting(&mut cluster, set), Ok(Reply::One(Value::Ok)));
    assert_balances(&mut cluster, [5, 130]);
}

#[test]
fn other_keys_of_its_tag_do_not_wait() {
    let mut cluster = unfinished();
    let began_ms = cluster.now_ms();
    cluster.write("{alice}name");
    cluster.assert_holds("{alice}name");
    assert_eq!(cluster.ask(1, get(BANK)), found("130"));
    assert!(cluster.now_ms() - began_ms <= 100);
}

#[test]
fn a_listing_ends_before_a_tag_with_a_locked_key_and_then_waits_for_it() {
    let mut cluster = unfinished();
    cluster.write("a");
    let Ok(Reply::Page { pairs, rest: Some(rest) }) = cluster.ask(1, page("")) else { panic!() };
    assert_eq!((pairs, rest.start), (vec![(bytes("a"), bytes("a"))], bytes("{alice}")));
    let Ok(Reply::Page { pairs, .. }) = after_waiting(&mut cluster, page("{alice}")) else { panic!() };
    assert_eq!(pairs, [(bytes(ALICE), bytes("70"))]);
}

#[test]
fn a_purge_and_a_restore_wait_for_the_locks_in_their_spans() {
    let (mut cluster, span) = (unfinished(), Span::prefixed(b"{a"));
    cluster.submit_command(0, Command::Purge { span: span.clone() });
    cluster.run(900);
    cluster.heal();
    assert_eq!(cluster.await_result(0), Ok(Reply::Purged { rest: None }));
    await_no_locks(&mut cluster);
    assert_eq!(cluster.ask(1, get(ALICE)), Ok(Reply::One(Value::Nil)));

    let (restore, to) = (Restore::default().into(), Some(Stage::Checking));
    let close = Command::Restore(RestoreStep::Advance { restore, span, from: vec![None], to }.into());
    assert!(matches!(after_waiting(&mut unfinished(), close), Ok(Reply::Restore(it)) if it.has_changed));
}

/// Whether the node gives a router a version of the customer's balance that it does not itself call too old.
pub fn vouches(cluster: &mut Cluster, node: ProcessId, wanted: Wanted) -> bool {
    let (id, head) = (cluster.with_role(Role::Router)[1], cluster.router(1).chain().head());
    let request =
        Request { wanted, number: 7, range: FIRST, reply_room: 1 << 10, after: 0, command: get(ALICE) };
    let message = ClientMessage::Requests {
        head,
        session: session_of(id, 1),
        challenge: 0,
        requests: vec![request].into(),
    }
    .into();
    cluster.lost.clear();
    cluster.lose(|_| true);
    cluster.deliver_again(&[Sent { from: Peer { id, guest: 1 }, to: node, message }]);
    cluster.lost.iter().any(|sent| match &sent.message {
        Message::Client(ClientMessage::Responses { responses, .. }) => {
            responses.iter().any(|it| match it.outcome {
                Outcome::Opinion(versions) => versions.iter().any(|(_, basis)| basis.owes <= basis.index),
                other => matches!(other, Outcome::Claim(..)),
            })
        }
        _ => false,
    })
}

#[test]
fn no_copy_vouches_for_a_locked_key_even_if_it_has_not_applied_the_lock() {
    assert_no_copy_vouches(RulesVersion::NEWEST);
}

/// Under the newest rules such rows serve additions, reads and a tag's later holders.
#[test]
fn nor_for_a_key_whose_lock_has_a_row_of_its_own() {
    assert_no_copy_vouches(RulesVersion::V6);
}

fn assert_no_copy_vouches(rules: RulesVersion) {
    let mut cluster = two_ranges_under(rules, 3);
    let [leader, one, other] = cluster.voters();
    let asked = [(leader, Wanted::Claim), (one, Wanted::Opinion), (other, Wanted::Opinion)];
    assert_eq!(asked.map(|(node, wanted)| vouches(&mut cluster, node, wanted)), [true; 3]);

    stop_at(&mut cluster, pay("1", 30), is_finish);
    let has_applied_all =
        |cluster: &Cluster| cluster.copy(one, FIRST).is_some_and(|it| it.applied == it.last);
    assert!(!has_applied_all(&cluster));
    assert_eq!(asked.map(|(node, wanted)| vouches(&mut cluster, node, wanted)), [false; 3]);

    cluster.lose(|sent| carries(sent, is_finish));
    cluster.run_until("the follower applied the lock", has_applied_all);
    assert!(!vouches(&mut cluster, one, Wanted::Opinion));
}

#[test]
fn a_copy_that_has_lost_a_lock_gets_it_back_from_a_comparison() {
    lose_a_lock(RulesVersion::NEWEST, &packed_key(b"{alice}"));
    lose_a_lock(RulesVersion::V6, &lock_key(Space::Data, ALICE.as_bytes()));
}

fn lose_a_lock(rules: RulesVersion, row: &[u8]) {
    let mut cluster = unfinished_under(rules);
    let [leader, ..] = cluster.voters();
    checkpoint(&mut cluster, leader);
    let mut store = cluster.disk(leader).store();
    store.write(Space::Locks, row, None);
    store.checkpoint();
    cluster.disk(leader).complete_all();
    cluster.restart(leader);
    cluster.run_until("its fault was found", |cluster| cluster.reported.contains(&Kind::CopyDiverged));
    cluster.run_until("it led again", |cluster| {
        cluster.copy(leader, FIRST).is_some_and(|it| it.leads && it.ready)
    });
    assert_eq!(after_waiting(&mut cluster, atomic([adjust(ALICE, -1)])), balances([69]));
    assert!(!cluster.reported.contains(&Kind::AnswersDiffer));
}

#[test]
fn commands_that_wait_in_vain_are_refused_with_nothing_written() {
    for command in [get(ALICE), atomic([adjust(ALICE, 1)]), pay("2", 5)] {
        let mut cluster = unfinished();
        assert_eq!(cluster.ask(1, command), Err(Failure::Contended));
        cluster.heal();
        await_no_locks(&mut cluster);
        assert_balances(&mut cluster, [70, 130]);
    }
}

#[test]
fn a_write_that_waits_in_vain_neither_slows_its_range_nor_is_left_in_doubt_by_it() {
    let mut cluster = unfinished();
    let set = || Command::One(Op::Set { key: bytes("{bob}"), value: bytes("1") });
    cluster.ask(1, set()).unwrap();
    let offers = cluster.router(1).counters().offers;
    cluster.submit_command(1, atomic([adjust(ALICE, 1)]));
    let mut results = std::iter::repeat_with(|| {
        cluster.run(20);
        cluster.ask(1, set())
    });
    assert_eq!(results.find(|it| *it != Ok(Reply::One(Value::Ok))), Some(Err(Failure::Contended)));
    assert_eq!(cluster.router(1).counters().offers, offers);
}
