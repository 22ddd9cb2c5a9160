//! A read is answered only when a follower agrees with its leader.

use std::sync::LazyLock;

use countersign_types::command::{Command, Glimpse, Look, Mark, Reply, Value};
use countersign_types::starts::Pairs;
use countersign_types::wire::client::{Basis, Crew, Outcome, Wanted};
use countersign_types::{ProcessId, RangeId};

use crate::rig::{Rig, done, get};

/// For the range of the key `a`, under its first leader.
pub static BASIS: LazyLock<Basis> = LazyLock::new(|| {
    let voters = Rig::new().voters("a");
    let crew = Crew::new(voters[0], voters.into_iter()).unwrap();
    Basis {
        range: RangeId(0),
        term: 4,
        version: 2,
        index: 70,
        rests_on: 0,
        owes: 0,
        point: 0,
        has_changed: false,
        crew,
        votes: 2,
        pairs: Pairs(0b101),
    }
});

pub fn reply(value: &'static str) -> Reply {
    Reply::One(Value::Bytes(value.into()))
}

pub fn opine(
    rig: &mut Rig,
    node: ProcessId,
    number: u64,
    opinion: impl IntoIterator<Item = (&'static str, Basis)>,
) {
    let key = rig.keys[usize::from(node.0)];
    let opinion = opinion.into_iter().map(|(value, basis)| (key.fingerprint(&reply(value)), basis));
    rig.respond(node, number, Outcome::Opinion(opinion.collect()));
}

/// Submits a read, and returns its number and the follower that is asked.
pub fn read(rig: &mut Rig) -> (u64, ProcessId) {
    rig.submit(get("a"));
    asked(rig)
}

pub fn asked(rig: &mut Rig) -> (u64, ProcessId) {
    let (to, number) = rig.only_request();
    assert_eq!(to, rig.voters("a")[0]);
    let [(second, asked)] = std::mem::take(&mut rig.consulted)[..] else { panic!("one follower is asked") };
    assert_eq!(asked, number);
    (number, second)
}

pub fn claim(rig: &mut Rig, number: u64, basis: Basis) {
    rig.respond(rig.voters("a")[0], number, Outcome::Claim(reply("100"), basis));
}

#[track_caller]
pub fn assert_goes_through_the_log(rig: &mut Rig, number: u64) {
    assert_eq!(rig.results(), []);
    let [batch] = &rig.sent()[..] else { panic!("one node is asked again") };
    let wanted: Vec<_> = batch.requests.iter().map(|request| (request.number, request.wanted)).collect();
    assert_eq!((batch.to, wanted), (rig.voters("a")[0], vec![(number, Wanted::Agreed)]));
    rig.answer(batch, &done(reply("7")));
    assert!(matches!(&rig.results()[..], [(_, Ok(answer))] if *answer == reply("7")));
}

#[test]
fn a_claim_and_an_equal_opinion_answer_a_read_in_either_order() {
    let mut rig = Rig::new();
    let (number, second) = read(&mut rig);
    assert_eq!(second, rig.voters("a")[1]);
    claim(&mut rig, number, *BASIS);
    assert_eq!(rig.results(), []);
    opine(&mut rig, second, number, Some(("100", *BASIS)));
    assert_eq!(rig.results(), [(0, Ok(reply("100")))]);

    let (number, second) = read(&mut rig);
    opine(&mut rig, second, number, Some(("100", Basis { index: 71, ..*BASIS })));
    claim(&mut rig, number, *BASIS);
    assert_eq!(rig.results(), [(1, Ok(reply("100")))]);
}

#[test]
fn any_other_opinion_has_the_copies_asked_again_and_at_last_through_the_log() {
    for other in [
        Some(("7", *BASIS)),
        Some(("100", Basis { term: 5, ..*BASIS })),
        Some(("100", Basis { index: 71, rests_on: 71, ..*BASIS })),
        Some(("100", Basis { version: 3, ..*BASIS })),
        Some(("100", Basis { range: RangeId(1), ..*BASIS })),
        Some(("100", Basis { votes: 1, ..*BASIS })),
        Some(("100", Basis { pairs: Pairs(0b111), ..*BASIS })),
        Some(("100", Basis { pairs: Pairs(0), ..*BASIS })),
        Some(("100", Basis { crew: Crew::of(Rig::new().voters("a")[2]), ..*BASIS })),
        Some(("100", Basis { owes: 71, ..*BASIS })),
        None,
    ] {
        let mut rig = Rig::new();
        rig.submit(get("a"));
        let numbers = [(); 4].map(|()| {
            let (number, second) = asked(&mut rig);
            claim(&mut rig, number, *BASIS);
            opine(&mut rig, second, number, other);
            number
        });
        assert_goes_through_the_log(&mut rig, numbers[0]);
        assert_eq!(
            (rig.router.counters().reads_asked_again, rig.router.counters().reads_through_log),
            (3, 1)
        );
    }
}

#[test]
fn a_follower_that_spoke_too_soon_is_asked_again_by_itself_and_only_once() {
    let early = Some(("100", Basis { index: 69, ..*BASIS }));
    for is_lagging in [false, true] {
        let mut rig = Rig::new();
        let (number, second) = read(&mut rig);
        opine(&mut rig, second, number, early);
        claim(&mut rig, number, *BASIS);
        assert!(rig.sent().is_empty() && rig.results().is_empty());
        assert_eq!(std::mem::take(&mut rig.consulted), [(second, number)]);
        if is_lagging {
            opine(&mut rig, second, number, early);
            assert_eq!((rig.results(), asked(&mut rig)), (vec![], (number, rig.voters("a")[2])));
        } else {
            opine(&mut rig, second, number, Some(("100", *BASIS)));
            assert_eq!(rig.results(), [(0, Ok(reply("100")))]);
        }
    }
}

#[test]
fn only_the_version_at_the_leaders_entry_confirms_a_claim() {
    let versions = |values: [_; 3]| {
        let bases =
            [(72, 80), (65, 71), (0, 64)].map(|(rests_on, index)| Basis { rests_on, index, ..*BASIS });
        values.into_iter().zip(bases)
    };
    let mut rig = Rig::new();
    let (number, second) = read(&mut rig);
    claim(&mut rig, number, *BASIS);
    opine(&mut rig, second, number, versions(["100", "7", "100"]));
    assert_eq!((rig.results(), asked(&mut rig)), (vec![], (number, second)));
    claim(&mut rig, number, *BASIS);
    opine(&mut rig, second, number, versions(["7", "100", "7"]));
    assert_eq!(rig.results(), [(0, Ok(reply("100")))]);
}

#[test]
fn neither_the_leader_nor_a_stranger_can_give_the_second_opinion() {
    let mut rig = Rig::new();
    let (number, _) = read(&mut rig);
    claim(&mut rig, number, Basis { votes: 0, ..*BASIS });
    let [leader, _, third] = rig.voters("a");
    [leader, third].into_iter().for_each(|node| opine(&mut rig, node, number, Some(("100", *BASIS))));
    assert_eq!(rig.results(), []);
}

#[test]
fn a_silent_follower_delays_one_read_and_is_passed_over_until_it_is_heard() {
    let mut rig = Rig::new();
    let (number, second) = read(&mut rig);
    rig.silent.push(second);
    claim(&mut rig, number, *BASIS);
    rig.wait(40);
    assert_goes_through_the_log(&mut rig, number);
    assert_eq!(read(&mut rig).1, rig.voters("a")[2]);
    rig.pong(second, true);
    assert_eq!(read(&mut rig).1, second);
}

#[test]
fn a_read_that_is_sent_again_waits_for_no_follower_of_its_first_attempt() {
    let mut rig = Rig::new();
    let (number, second) = read(&mut rig);
    let [first, _, third] = rig.voters("a");
    rig.disconnect(second);
    rig.respond(first, number, Outcome::NotLeader(Some(third)));
    assert_eq!(
        (rig.only_request(), std::mem::take(&mut rig.consulted)),
        ((third, number), vec![(first, number)])
    );
    opine(&mut rig, first, number, Some(("100", *BASIS)));
    rig.respond(third, number, Outcome::Claim(reply("100"), Basis { term: 5, ..*BASIS }));
    assert_eq!(rig.only_request(), (third, number));
}

#[test]
fn a_follower_that_abstains_is_passed_over_for_a_while() {
    let mut rig = Rig::new();
    let (number, second) = read(&mut rig);
    opine(&mut rig, second, number, None);
    claim(&mut rig, number, *BASIS);
    let (number, third) = asked(&mut rig);
    assert_eq!(third, rig.voters("a")[2]);
    opine(&mut rig, third, number, Some(("100", *BASIS)));
    claim(&mut rig, number, *BASIS);
    rig.wait(2_000);
    assert_eq!(read(&mut rig).1, second);
}

#[test]
fn reads_of_one_key_share_a_request_only_until_it_first_leaves() {
    let mut rig = Rig::new();
    let early = [rig.submit(get("a")), rig.submit(get("a"))];
    let (leader, number) = rig.only_request();
    // A refusal puts the request back in a queue, but a late answer to its first attempt would still count.
    rig.respond(leader, number, Outcome::NotLeader(Some(rig.voters("a")[1])));
    let late = rig.submit(get("a"));
    let [batch] = &rig.sent()[..] else { panic!("one node is asked") };
    let [first, second] = &batch.requests[..] else { panic!("the late read has a request of its own") };

    rig.respond(batch.to, first.number, done(reply("old")));
    rig.respond(batch.to, second.number, done(reply("new")));
    let mut results = rig.results();
    results.sort_by_key(|(tag, _)| *tag);
    assert_eq!(
        results,
        [(early[0], Ok(reply("old"))), (early[1], Ok(reply("old"))), (late, Ok(reply("new")))]
    );
    assert_eq!(rig.router.unsettled(), 0);
}

#[test]
fn a_claim_cannot_borrow_the_opinion_that_a_follower_gives_for_another_leader() {
    let mut rig = Rig::new();
    let (number, second) = read(&mut rig);
    let basis = Basis { crew: Crew::of(rig.voters("a")[2]), ..*BASIS };
    claim(&mut rig, number, basis);
    opine(&mut rig, second, number, Some(("100", basis)));
    assert_eq!(rig.results(), []);
}

#[test]
fn a_read_waits_for_the_write_that_either_copy_first_owed_and_for_no_later_one() {
    let at = |index, owes| Basis { index, owes, ..*BASIS };
    for (claimed, opined) in [(at(70, 72), at(80, 0)), (at(70, 0), at(71, 72))] {
        let mut rig = Rig::new();
        let (number, second) = read(&mut rig);
        claim(&mut rig, number, claimed);
        opine(&mut rig, second, number, Some(("100", opined)));
        assert_eq!((rig.results(), asked(&mut rig), rig.awaited), (vec![], (number, second), 72));
        claim(&mut rig, number, at(72, 75));
        opine(&mut rig, second, number, Some(("100", at(74, 75))));
        assert_eq!(rig.results(), [(0, Ok(reply("100")))]);
    }
}

#[test]
fn what_a_copy_owed_in_an_earlier_term_excuses_nothing() {
    let mut rig = Rig::new();
    let (number, second) = read(&mut rig);
    claim(&mut rig, number, *BASIS);
    opine(&mut rig, second, number, Some(("7", *BASIS)));
    asked(&mut rig);
    claim(&mut rig, number, Basis { term: 5, ..*BASIS });
    opine(&mut rig, second, number, Some(("100", Basis { term: 5, owes: 71, ..*BASIS })));
    assert_eq!(rig.results(), []);
}

#[test]
fn a_look_takes_the_earlier_point_and_either_copys_word_for_a_change() {
    for said in [[(80, false), (75, true)], [(75, true), (80, false)]] {
        let [leaders, followers] = said.map(|(point, has_changed)| Basis { point, has_changed, ..*BASIS });
        let (mut rig, values) = (Rig::new(), vec![Value::Nil]);
        rig.submit(Command::Look(Look { since: None, ops: get("a").ops().to_vec() }.into()));
        let (number, second) = asked(&mut rig);
        let fingerprint = rig.keys[usize::from(second.0)].fingerprint(&Reply::Each(values.clone()));
        rig.respond(rig.voters("a")[0], number, Outcome::Claim(Reply::Each(values.clone()), leaders));
        rig.respond(second, number, Outcome::Opinion([(fingerprint, followers)].into()));
        let glimpse = Glimpse { values, point: Mark { range: BASIS.range, index: 75 }, has_changed: true };
        assert_eq!(rig.results(), [(0, Ok(Reply::Glimpse(glimpse.into())))]);
    }
}
