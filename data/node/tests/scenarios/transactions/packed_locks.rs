//! Locks that share a row.

use countersign_types::wire::transactions::TransactionMessage;

use super::*;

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
