//! Locks that share a row, and steps that share an entry.

use countersign_types::wire::transactions::TransactionMessage;

use super::*;

const BOB: &str = "{bob}balance";

fn bob_pays(amount: i64) -> Command {
    atomic([adjust(BOB, -amount), adjust(BANK, amount)])
}

fn is_shared(ask: &Ask) -> bool {
    matches!(ask, Ask::Each(_))
}

/// Alice and Bob each pay 30, in one turn of the first router. The entry with both their locks is lost, and returned.
fn both_pay(cluster: &mut Cluster) -> Sent {
    cluster.set(BOB, "100");
    cluster.lose(|sent| carries(sent, is_shared));
    let now = cluster.now;
    for (tag, command) in (0..).zip([pay("1", 30), bob_pays(30)]) {
        cluster.dispatcher(0).submit_across(now, tag, command);
    }
    cluster.run_until("they shared an entry", |cluster| !cluster.lost.is_empty());
    cluster.heal();
    cluster.lost[0].clone()
}

#[track_caller]
fn assert_both_paid(cluster: &mut Cluster, expected: [i64; 3]) {
    assert!([(); 2].map(|()| cluster.await_result(0)).iter().all(Result::is_ok));
    await_no_locks(cluster);
    assert_eq!(
        [ALICE, BOB, BANK].map(|it| cluster.ask(1, get(it))),
        expected.map(|it| found(&it.to_string()))
    );
    assert!(cluster.reported.is_empty(), "{:?}", cluster.details);
}

#[test]
fn steps_that_share_an_entry_outlast_a_split_between_their_tags() {
    let mut cluster = two_ranges(3);
    let entry = both_pay(&mut cluster);
    cluster.paused.insert(first_router(&cluster));
    cluster.split("{b}");
    cluster.deliver_again(&[entry]);
    cluster.paused.clear();
    assert_both_paid(&mut cluster, [70, 70, 160]);
}

#[test]
fn a_lock_that_shares_an_entry_passes_no_older_command() {
    let mut cluster = two_ranges(3);
    let entry = both_pay(&mut cluster);
    // The read waits for this key, and for Alice's balance, which is free.
    let other = atomic([adjust("{alice}other", 1), adjust("{zoe}balance", 1)]);
    cluster.lose(|sent| carries(sent, is_decide));
    cluster.submit_command(1, other);
    cluster.deliver_all();
    cluster.submit_command(1, Command::One(Op::GetMany { keys: vec![bytes(ALICE), bytes("{alice}other")] }));
    cluster.run(30);
    let decision = cluster.lost.last().unwrap().clone();
    cluster.heal();
    cluster.deliver_again(&[entry]);
    cluster.deliver_all();
    cluster.deliver_again(&[decision]);
    let read = Ok(Reply::One(Value::List(vec![Some(bytes("100")), Some(bytes("1"))])));
    assert!([(); 2].map(|()| cluster.await_result(1)).contains(&read));
    assert_both_paid(&mut cluster, [70, 70, 160]);
}

#[test]
fn a_packed_holder_stops_only_its_own_keys_and_wakes_all_who_wait_for_them() {
    let (mut cluster, keys) = (two_ranges(3), [ALICE, "{alice}savings"]);
    let finish =
        stop_at(&mut cluster, atomic([adjust(keys[0], 1), adjust(keys[1], 2), adjust(BANK, 3)]), is_finish);
    assert_eq!(cluster.await_result(0), balances([101, 2, 103]));
    assert_eq!(cluster.ask(1, atomic([adjust("{alice}other", 4)])), balances([4]));
    keys.into_iter().for_each(|key| cluster.submit_command(1, get(key)));
    cluster.run(50);
    assert_eq!(cluster.poll_result(1), None);
    cluster.deliver_again(&[finish]);
    cluster.run(20);
    let read = [(); 2].map(|()| cluster.poll_result(1));
    assert!(["101", "2"].iter().all(|it| read.contains(&Some(found(it)))), "{read:?}");
}

/// Each has its locks in the same row.
#[test]
fn brief_holders_that_follow_each_other_are_not_taken_for_an_old_one() {
    let mut cluster = two_ranges(3);
    let is_hint = |sent: &Sent| matches!(sent.message, Message::Transaction(TransactionMessage::Old(_)));
    for _ in 0..50 {
        let decision = stop_at(&mut cluster, atomic([adjust(ALICE, 1), adjust(BANK, 1)]), is_decide);
        cluster.lose(is_hint);
        cluster.run(30);
        cluster.deliver_again(&[decision]);
        cluster.deliver_all();
        assert!(cluster.poll_result(0).is_some() && !cluster.lost.iter().any(is_hint));
    }
}
