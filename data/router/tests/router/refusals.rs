//! A client is told that nothing was written only if the write was never sealed, or its range has cancelled it.

use countersign_router::DEADLINE_MS;
use countersign_types::command::{Command, Op, Reply};
use countersign_types::wire::client::{Outcome, Response};
use countersign_types::{Failure, ProcessId};

use crate::rig::{OK, Rig, disclaimed, done, get, set};

/// The only write that was sent since the last call: its node, number and command, and whether it is sealed.
#[track_caller]
fn only_write(rig: &mut Rig) -> (ProcessId, u64, Command, bool) {
    let [batch] = &rig.sent()[..] else { panic!("one node is asked") };
    let [request] = &batch.requests[..] else { panic!("it is asked one thing") };
    (batch.to, request.number, request.command.clone(), batch.has_sealed(request.number))
}

fn refusals() -> [(Outcome, Failure); 6] {
    [
        (Outcome::DiskFull, Failure::DiskFull),
        (Outcome::TagFull, Failure::TagFull),
        (Outcome::Restoring, Failure::Restoring),
        (Outcome::Fenced, Failure::Fenced),
        (Outcome::Disputed("k".into()), Failure::Disputed("k".into())),
        (Outcome::Invalid("no".into()), Failure::Invalid("no".into())),
    ]
}

/// Has a sealed write refused, and returns its leader and its number once the cancellation has been sent.
fn cancelling(rig: &mut Rig, refusal: Outcome) -> (ProcessId, u64) {
    rig.submit(set("k"));
    let (leader, number) = rig.only_request();
    rig.respond(leader, number, refusal);
    assert_eq!(only_write(rig), (leader, number, Command::Cancel { key: "k".into() }, true));
    assert_eq!(rig.results(), []);
    (leader, number)
}

#[test]
fn a_sealed_write_is_refused_once_its_cancellation_is_confirmed() {
    for (refusal, failure) in refusals() {
        let mut rig = Rig::new();
        let (leader, number) = cancelling(&mut rig, refusal);
        rig.respond_bare(leader, vec![Response { number, outcome: done(Reply::Cancelled) }]);
        assert_eq!(rig.results(), [], "the leader's word is not enough");
        rig.respond(leader, number, done(Reply::Cancelled));
        assert_eq!(rig.results(), [(0, Err(failure))]);
    }
}

#[test]
fn a_refused_write_that_has_run_all_the_same_gets_its_reply() {
    let mut rig = Rig::new();
    let (leader, number) = cancelling(&mut rig, Outcome::DiskFull);
    rig.respond(leader, number, done(OK));
    assert_eq!(rig.results(), [(0, Ok(OK))]);
}

#[test]
fn a_refused_write_that_is_forgotten_and_disclaimed_needs_no_cancelling() {
    let mut rig = Rig::new();
    let (leader, number) = cancelling(&mut rig, Outcome::DiskFull);
    rig.respond(leader, number, disclaimed(number));
    assert_eq!(rig.results(), [(0, Err(Failure::DiskFull))]);
}

#[test]
fn no_refusal_of_a_sealed_write_is_believed_however_often_it_comes() {
    let others = [
        Outcome::Overloaded,
        Outcome::NotHere,
        Outcome::NotLeader(None),
        Outcome::Unproved,
        Outcome::NeedsSeal,
    ];
    for refusal in refusals().map(|(refusal, _)| refusal).into_iter().chain(others) {
        let mut rig = Rig::new();
        rig.submit(set("k"));
        while rig.now.steady_ms < DEADLINE_MS {
            rig.sent().iter().for_each(|batch| rig.answer(batch, &refusal));
            rig.wait(20);
        }
        assert_eq!(rig.results(), [(0, Err(Failure::Unknown))], "{refusal:?}");
    }
}

#[test]
fn a_write_that_stays_refused_for_overload_is_cancelled_and_goes_on_unsealed_under_a_new_number() {
    let mut rig = Rig::new();
    rig.submit(set("k"));
    let (leader, first) = rig.only_request();
    rig.respond(leader, first, Outcome::Overloaded);
    for _ in 0..100 {
        rig.sent().iter().for_each(|batch| rig.refuse(batch, &Outcome::Overloaded));
        rig.wait(20);
    }
    rig.wait(40);
    let (_, number, command, is_sealed) = only_write(&mut rig);
    assert_eq!((number > first, command, is_sealed), (true, set("k"), false));
    rig.respond(leader, number, Outcome::NeedsSeal);
    assert!(only_write(&mut rig).3);
    rig.respond(leader, number, done(OK));
    assert_eq!((rig.results(), rig.router.counters().cancellations), (vec![(0, Ok(OK))], 1));
}

#[test]
fn a_range_that_has_refused_a_write_is_offered_the_next_until_it_asks_for_a_seal() {
    let mut rig = Rig::new();
    let (leader, number) = cancelling(&mut rig, Outcome::DiskFull);
    rig.respond(leader, number, done(Reply::Cancelled));
    rig.submit(set("k"));
    assert_eq!(only_write(&mut rig), (leader, number + 1, set("k"), false));
    rig.respond(leader, number + 1, Outcome::DiskFull);
    assert_eq!(rig.results(), [(0, Err(Failure::DiskFull)), (1, Err(Failure::DiskFull))]);

    rig.submit(set("k"));
    rig.sent();
    rig.respond(leader, number + 2, Outcome::NeedsSeal);
    assert_eq!(only_write(&mut rig), (leader, number + 2, set("k"), true));
    rig.submit(set("k"));
    assert_eq!(only_write(&mut rig), (leader, number + 3, set("k"), true));
}

#[test]
fn an_idle_router_offers_a_write_and_a_steady_writer_does_not() {
    let mut rig = Rig::new();
    rig.is_idle = true;
    for _ in 0..20 {
        rig.submit(set("k"));
        let (leader, number, _, is_sealed) = only_write(&mut rig);
        if !is_sealed {
            rig.respond(leader, number, Outcome::NeedsSeal);
            rig.sent();
        }
        rig.respond(leader, number, done(OK));
        rig.wait(200);
    }
    assert_eq!((rig.results().len(), rig.router.counters().offers), (20, 1));
}

#[test]
fn an_offer_that_is_never_answered_has_no_effect() {
    let mut rig = Rig::new();
    rig.is_idle = true;
    rig.submit(set("k"));
    rig.wait(DEADLINE_MS);
    assert!(rig.sent().iter().all(|batch| batch.writes.iter().all(|write| write.tags.is_empty())));
    assert_eq!(rig.results(), [(0, Err(Failure::Unavailable))]);
}

#[test]
fn a_large_write_is_not_sent_twice_just_because_its_router_was_idle() {
    let mut rig = Rig::new();
    rig.is_idle = true;
    let large = Command::One(Op::Set { key: "k".into(), value: vec![0; 1 << 20].into() });
    rig.submit(large.clone());
    let (leader, number, offered, is_sealed) = only_write(&mut rig);
    assert_eq!((offered, is_sealed), (Command::Cancel { key: "k".into() }, false));
    rig.respond(leader, number, Outcome::NeedsSeal);
    assert!(only_write(&mut rig) == (leader, number, large, true));
}

#[test]
fn one_range_that_is_down_makes_the_router_offer_writes_to_its_nodes_other_ranges() {
    let mut rig = Rig::new();
    let keys = rig.keys_led_by(|node| node == ProcessId(0));
    rig.submit(get(&keys[0]));
    let (node, number) = rig.only_request();
    rig.respond(node, number, Outcome::Unproved);
    rig.submit(set(&keys[1]));
    assert!(!only_write(&mut rig).3);
}

#[test]
fn a_write_is_not_sealed_when_its_node_is_too_slow_to_settle_it_in_time() {
    let outcome_after = |reply_ms| {
        let mut rig = Rig::new();
        rig.is_idle = true;
        rig.submit(set("k"));
        // Each offer is refused, until half a second is left.
        while rig.now.steady_ms < DEADLINE_MS - 500 - reply_ms {
            rig.sent().iter().for_each(|batch| rig.answer(batch, &Outcome::Overloaded));
            rig.wait(20);
        }
        rig.wait(40);
        let (leader, number, ..) = only_write(&mut rig);
        rig.submit(get("k"));
        let (_, read) = rig.only_request();
        rig.wait(reply_ms);
        rig.respond(leader, read, done(OK));
        rig.respond(leader, number, Outcome::NeedsSeal);
        (
            rig.sent().iter().any(|batch| batch.has_sealed(number)),
            rig.results().into_iter().find(|it| it.0 == 0),
        )
    };
    assert_eq!(outcome_after(20), (true, None));
    assert_eq!(outcome_after(400), (false, Some((0, Err(Failure::Overloaded)))));
}
