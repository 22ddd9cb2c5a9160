//! A leader that lies to the router, and a follower that lies through it.

use countersign_types::codec;
use countersign_types::command::{Command, Op, Reply, Value, Write};
use countersign_types::feed::Stamp;
use countersign_types::sessions::Ticket;
use countersign_types::wire::client::{Outcome, Response, Wanted};
use countersign_types::wire::write::Sealed;
use countersign_types::{Failure, ProcessId};

use crate::rig::{NODES, OK, Rig, disclaimed, done, get, set};

const ONE: Reply = Reply::One(Value::Integer(1));

fn delete() -> Command {
    Command::One(Op::Write(Box::new(Write::Delete { keys: vec!["a".into()] })))
}

fn stranger(rig: &Rig) -> ProcessId {
    (0..NODES).map(ProcessId).find(|node| !rig.voters("a").contains(node)).unwrap()
}

/// Whether the router takes `ONE` for the reply to a delete, given these followers' confirmations for these replies.
fn believes(confirmations: impl Fn(&Rig) -> Vec<(ProcessId, Reply)>) -> bool {
    let mut rig = Rig::new();
    rig.submit(delete());
    let (leader, number) = rig.only_request();
    let confirmations =
        confirmations(&rig).into_iter().map(|(node, reply)| rig.confirmation(node, number, &reply));
    let outcome = Outcome::Done(ONE, confirmations.collect());
    rig.respond_bare(leader, vec![Response { number, outcome }]);
    rig.results() == [(0, Ok(ONE))]
}

#[test]
fn a_reply_counts_only_with_another_voters_confirmation_for_it() {
    let voter = |rig: &Rig, at: usize| rig.voters("a")[at];
    assert!(believes(|rig| vec![(voter(rig, 2), ONE)]));
    assert!(believes(|rig| vec![(voter(rig, 1), OK), (voter(rig, 2), ONE)]));
    assert!(!believes(|_| vec![]));
    assert!(!believes(|rig| vec![(voter(rig, 1), OK)]));
    assert!(!believes(|rig| vec![(voter(rig, 0), ONE)]));
    assert!(!believes(|rig| vec![(stranger(rig), ONE)]));
}

/// A leader can guess a read's number and key. It could then keep an honest follower's confirmation until the value is old.
#[test]
fn a_read_takes_no_confirmation_from_before_it_was_sent() {
    let mut rig = Rig::new();
    rig.submit(get("a"));
    let ([leader, second, _], (_, first)) = (rig.voters("a"), rig.only_request());
    let foreseen = Ticket { number: first + 1, ..rig.asked[&first].0 };
    let old = rig.keys[usize::from(second.0)].confirmation(foreseen, Some(&get("a")), &ONE);
    rig.respond(leader, first, done(ONE));
    assert_eq!(rig.results(), [(0, Ok(ONE))]);

    rig.submit(get("a"));
    assert_eq!(rig.only_request(), (leader, foreseen.number));
    rig.respond(leader, foreseen.number, Outcome::Done(ONE, [(second, old)][..].into()));
    assert_eq!(rig.results(), []);
}

/// The leader logs the read, and refuses its retries while the range has no quorum.
#[test]
fn a_follower_is_not_left_out_for_confirming_an_attempt_that_the_router_has_forgotten() {
    let mut rig = Rig::new();
    rig.submit(Command::Watch { keys: vec!["a".into()] });
    let ([leader, second, _], (_, number)) = (rig.voters("a"), rig.only_request());
    let first = Outcome::Done(ONE, [rig.confirmation(second, number, &ONE)][..].into());
    let mut wanted = Vec::new();
    for tick in 0..120 {
        if tick == 100 {
            assert!(wanted.len() > 32, "it has made only {} attempts", wanted.len());
            rig.respond(leader, number, first.clone());
            wanted.clear();
        }
        rig.wait(20);
        for batch in rig.sent() {
            wanted.extend(batch.requests.iter().map(|request| request.wanted));
            rig.respond(batch.to, number, Outcome::NotLeader((batch.to != leader).then_some(leader)));
        }
    }
    assert!(!wanted.is_empty() && wanted.iter().all(|it| *it == Wanted::Agreed), "{wanted:?}");
}

#[test]
fn a_follower_whose_confirmation_does_not_fit_is_left_out_of_the_next_attempt() {
    let mut rig = Rig::new();
    rig.submit(delete());
    let ([leader, second, _], (_, number)) = (rig.voters("a"), rig.only_request());
    let spoiled = rig.confirmation(second, number, &OK);
    rig.respond(leader, number, Outcome::Done(ONE, [spoiled][..].into()));
    let [batch] = &rig.sent()[..] else { panic!("it asks again") };
    assert_eq!((batch.to, batch.requests[0].wanted), (leader, Wanted::AgreedWithout(second)));
    rig.wait(4_000);
    assert_eq!(rig.results(), [(0, Err(Failure::Unknown))]);
}

#[test]
fn a_write_is_sealed_for_every_voter_and_for_a_copy_that_the_map_lacks() {
    let mut rig = Rig::new();
    rig.submit(set("a"));
    let (leader, number) = rig.only_request();
    rig.respond(leader, number, Outcome::NeedsTag(stranger(&rig)));
    let [batch] = &rig.sent()[..] else { panic!("it asks again") };
    let ticket = Ticket { session: batch.session, number, floor: batch.floor };
    let bytes = codec::encode(&(Sealed::new(ticket, None, set("a")), Stamp::default()));
    assert_eq!(batch.writes[0].bytes, bytes);
    for node in rig.voters("a").into_iter().chain([stranger(&rig)]) {
        let tag = rig.keys[usize::from(node.0)].seal(&bytes);
        assert_eq!(batch.writes[0].tag_for(node), Some(tag));
    }
}

#[test]
fn a_write_under_a_new_number_names_the_old_ones_and_holds_the_floor_below_them() {
    let mut rig = Rig::new();
    rig.submit(set("a"));
    let (leader, first) = rig.only_request();
    rig.respond(leader, first, disclaimed(first + 9));
    rig.sent();
    rig.respond(leader, first + 10, disclaimed(first + 19));
    let [batch] = &rig.sent()[..] else { panic!("it asks again") };
    assert_eq!((batch.floor, batch.writes[0].open().unwrap().former), (first, Some((first, first + 10))));
    rig.answer(batch, &done(OK));
    rig.submit(set("a"));
    assert_eq!(rig.sent()[0].floor, first + 21);
}
