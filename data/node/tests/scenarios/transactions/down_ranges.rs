//! A range that does not answer holds up only the commands that need it.

use countersign_types::command::{Answer, Condition};

use super::*;

fn is_lock(ask: &Ask) -> bool {
    matches!(ask, Ask::Lock(_))
}

/// The unanswered step keeps its router from telling any range that later writes are settled. So the bank's range gathers
/// their replies until it has no more room.
#[test]
fn a_busy_range_still_answers_retries_while_another_keeps_their_router_waiting() {
    let mut cluster = two_ranges(3);
    let router = first_router(&cluster);
    let value = |round: u8| countersign_types::Bytes::from(vec![round; 256 << 10]);
    let swap = |round| {
        let (key, condition, answer) = (bytes("{zenith}file"), Condition::Always, Answer::Previous);
        Command::One(Write::Set { key, value: value(round), condition, answer }.into())
    };
    cluster.ask(0, swap(0)).unwrap();
    stop_at(&mut cluster, pay("1", 30), is_lock);
    for round in 1..100 {
        cluster.lost.clear();
        cluster.lose(move |sent| sent.touches(router));
        cluster.submit_command(0, swap(round));
        let write = std::mem::take(&mut cluster.lost);
        cluster.deliver_again(&write);
        cluster.deliver_all();
        cluster.lose(|sent| carries(sent, is_lock));
        cluster.deliver_again(&write);
        cluster.deliver_all();
        let is_right = |reply| reply == Reply::One(Value::Bytes(value(round - 1)));
        assert_eq!(cluster.await_result(0).map(is_right), Ok(true), "in round {round}");
    }
}

#[test]
#[should_panic(expected = "a sound range has the reply")]
fn known_issue_a_retry_gets_its_reply_after_many_large_ones_while_another_range_keeps_its_router_waiting() {
    let mut cluster = two_ranges(3);
    let router = first_router(&cluster);
    let swap = |key, round| {
        let value = vec![round; 256 << 10].into();
        let (key, condition, answer) = (bytes(key), Condition::Always, Answer::Previous);
        Command::One(Write::Set { key, value, condition, answer }.into())
    };
    cluster.ask(0, swap("{zenith}file", 0)).unwrap();
    stop_at(&mut cluster, pay("1", 30), is_lock);
    cluster.lost.clear();
    cluster.lose(move |sent| sent.touches(router));
    cluster.submit_command(0, swap("{zenith}first", 0));
    let first = std::mem::take(&mut cluster.lost);
    cluster.deliver_again(&first);
    cluster.deliver_all();
    cluster.lose(|sent| carries(sent, is_lock));
    for round in 1..100 {
        cluster.submit_command(0, swap("{zenith}file", round));
        cluster.deliver_all();
        cluster.poll_result(0).unwrap().unwrap();
    }
    cluster.deliver_again(&first);
    cluster.deliver_all();
    assert_eq!(cluster.await_result(0), Ok(Reply::One(Value::Nil)), "a sound range has the reply");
}
