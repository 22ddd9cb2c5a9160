//! A write that is refused has no effect, even if its leader lies. And honest ranges in trouble still give refusals.

use countersign_router::Failure;
use countersign_types::command::{Command, Op, Reply, Value};
use countersign_types::report::Kind;
use countersign_types::wire::client::{ClientMessage, Outcome, Response};
use countersign_types::{Message, ProcessId, Role};

use crate::cluster::{Cluster, Sent, bytes, found};

fn set() -> Op {
    Op::Set { key: bytes("k"), value: bytes("k") }
}

fn read(cluster: &mut Cluster) -> Result<Reply, Failure> {
    cluster.ask(1, Command::One(Op::Get { key: bytes("k") }))
}

/// The leader takes a sealed write, and tells the router this. Returns the write.
fn refuse(cluster: &mut Cluster, outcome: Outcome) -> Sent {
    let (write, answer) = intercept(cluster, outcome);
    cluster.deliver_again(&[answer]);
    write
}

/// Returns a sealed write and this answer to it, neither of which has arrived.
fn intercept(cluster: &mut Cluster, outcome: Outcome) -> (Sent, Sent) {
    cluster.write("a");
    cluster.lose(|sent| matches!(sent.message, Message::Client(ClientMessage::Writes { .. })));
    cluster.submit(0, set());
    cluster.heal();
    let write = cluster.lost.pop().unwrap();
    let Message::Client(ClientMessage::Writes { head, ref writes }) = write.message else { unreachable!() };
    let sealed = writes.iter().next().unwrap().write;
    assert!(!sealed.tags.is_empty());
    let responses = vec![Response { number: sealed.open().unwrap().number, outcome }].into();
    let message = ClientMessage::Responses { head, responses }.into();
    let answer = Sent { from: write.to.into(), to: write.from.id, message };
    (write, answer)
}

#[test]
fn a_write_that_its_leader_refuses_and_runs_at_once_is_reported_as_done() {
    let mut cluster = Cluster::new(3, 1);
    let write = refuse(&mut cluster, Outcome::DiskFull);
    cluster.deliver_again(&[write]);
    assert_eq!(cluster.await_result(0), Ok(Reply::One(Value::Ok)));
    assert_eq!(read(&mut cluster), found("k"));
    cluster.run_until("it was reported", |it| it.reported.contains(&Kind::FalseAnswer));
}

/// The router then sends the write again, and cannot tell which attempt the refusal is for.
#[test]
#[should_panic(expected = "it never happened that it was reported")]
fn known_issue_so_is_a_leader_reported_that_first_says_that_the_key_is_locked() {
    let mut cluster = Cluster::new(3, 1);
    let (write, locked) = intercept(&mut cluster, Outcome::Locked);
    let mut refusal = locked.clone();
    if let Message::Client(ClientMessage::Responses { responses, .. }) = &mut refusal.message {
        *responses = responses.iter().map(|it| Response { outcome: Outcome::DiskFull, ..it }).collect();
    }
    cluster.lose(|sent| matches!(sent.message, Message::Client(ClientMessage::Writes { .. })));
    cluster.run(60);
    cluster.deliver_again(&[locked, refusal, write]);
    cluster.heal();
    assert_eq!(cluster.await_result(0), Ok(Reply::One(Value::Ok)));
    assert_eq!(cluster.router(0).counters().cancellations, 1);
    cluster.run_until("it was reported", |it| it.reported.contains(&Kind::FalseAnswer));
}

/// The first attempt may have run, so its refusal of the second says nothing about that.
#[test]
fn a_leader_that_refuses_a_repeated_attempt_is_not_accused() {
    let mut cluster = Cluster::new(3, 1);
    let write = refuse(&mut cluster, Outcome::Interrupted);
    cluster.lose(|sent| match &sent.message {
        Message::Client(ClientMessage::Responses { responses, .. }) => {
            responses.iter().any(|it| matches!(it.outcome, Outcome::Done(..)))
        }
        _ => false,
    });
    cluster.deliver_again(&[write]);
    cluster.run(100);
    cluster.heal();
    let mut answer = cluster.lost.pop().unwrap();
    if let Message::Client(ClientMessage::Responses { responses, .. }) = &mut answer.message {
        *responses = responses.iter().map(|it| Response { outcome: Outcome::DiskFull, ..it }).collect();
    }
    cluster.deliver_again(&[answer]);
    assert_eq!(cluster.await_result(0), Ok(Reply::One(Value::Ok)));
    cluster.run(3_000);
    assert_eq!((cluster.router(0).counters().cancellations, cluster.reported.len()), (1, 0));
}

/// The second attempt has the tag, so the repeated message is no answer to it.
#[test]
fn a_leader_whose_request_for_a_tag_arrives_twice_is_not_accused() {
    let mut cluster = Cluster::new(4, 1);
    let outcome = Outcome::NeedsTag(cluster.spare());
    let (_, answer) = intercept(&mut cluster, outcome);
    cluster.lose(|sent| matches!(sent.message, Message::Client(ClientMessage::Responses { .. })));
    for _ in 0..30 {
        cluster.deliver_again(std::slice::from_ref(&answer));
        cluster.run(50);
    }
    cluster.heal();
    assert_eq!(cluster.await_result(0), Ok(Reply::One(Value::Ok)));
    cluster.run(3_000);
    assert!(!cluster.reported.contains(&Kind::FalseAnswer));
}

#[test]
fn a_refused_write_never_runs_whatever_befalls_its_range_before_the_liar_logs_it() {
    let meanwhile: [fn(&mut Cluster); 4] = [
        |_| {},
        |cluster| cluster.voters().into_iter().for_each(|node| cluster.restart(node)),
        |cluster| _ = cluster.split("j"),
        |cluster| cluster.move_off(cluster.voters()[2]),
    ];
    for befall in meanwhile {
        let mut cluster = Cluster::new(4, 1);
        let write = refuse(&mut cluster, Outcome::TagFull);
        assert_eq!(cluster.await_result(0), Err(Failure::TagFull));
        befall(&mut cluster);
        cluster.settle();
        for to in cluster.with_role(Role::Node) {
            cluster.deliver_again(&[Sent { to, ..write.clone() }]);
        }
        cluster.run(1_000);
        assert_eq!(read(&mut cluster), Ok(Reply::One(Value::Nil)), "a refused write has taken effect");
    }
}

#[test]
fn a_range_with_full_disks_refuses_the_first_sealed_write_and_logs_nothing_for_the_rest() {
    for down in [0, 1] {
        let mut cluster = Cluster::new(3, 1);
        cluster.write("a");
        cluster.voters().into_iter().rev().take(down).for_each(|node| cluster.crash(node));
        cluster.voters().into_iter().for_each(|node| cluster.disk(node).set_full(true));
        cluster.run(2_000);
        for _ in 0..20 {
            cluster.wake(0);
            assert_eq!(cluster.ask(0, Command::One(set())), Err(Failure::DiskFull));
        }
        assert_eq!(cluster.router(0).counters().cancellations, 1);
    }
}

#[test]
fn a_range_that_is_down_refuses_writes() {
    let troubles: [fn(&mut Cluster, [ProcessId; 3]); 4] = [
        |cluster, [_, followers @ ..]| cluster.paused.extend(followers),
        |cluster, [first @ .., _]| first.into_iter().for_each(|node| cluster.crash(node)),
        |cluster, all| cluster.paused.extend(all),
        |cluster, all| cluster.lose(move |sent| all.contains(&sent.from.id) && all.contains(&sent.to)),
    ];
    for trouble in troubles {
        let mut cluster = Cluster::new(3, 1);
        cluster.write("a");
        let voters = cluster.voters();
        trouble(&mut cluster, voters);
        cluster.run(1_000);
        for _ in 0..3 {
            assert_eq!(cluster.ask(0, Command::One(set())), Err(Failure::Unavailable));
        }
    }
}

/// A refusal does not say which attempt it is for, so this looks just like a leader that refuses the second and runs it.
#[test]
#[should_panic(expected = "an honest leader is not accused")]
fn known_issue_a_leader_whose_refusal_arrives_twice_is_not_accused() {
    let mut cluster = Cluster::new(3, 1);
    let (_, answer) = intercept(&mut cluster, Outcome::Overloaded);
    cluster.lose(|sent| matches!(sent.message, Message::Client(ClientMessage::Responses { .. })));
    for _ in 0..60 {
        cluster.deliver_again(std::slice::from_ref(&answer));
        cluster.run(20);
    }
    cluster.heal();
    assert_eq!(cluster.await_result(0), Ok(Reply::One(Value::Ok)));
    cluster.run(3_000);
    assert!(!cluster.reported.contains(&Kind::FalseAnswer), "an honest leader is not accused");
}
