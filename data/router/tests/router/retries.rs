//! Numbers, the floor, and what a client is told about a write that did not get through.

use countersign_router::DEADLINE_MS;
use countersign_types::Failure;
use countersign_types::sessions::{last_floor, last_number};
use countersign_types::wire::client::Outcome;

use crate::rig::{OK, Rig, disclaimed, done, get, set};

/// Answers everything with `outcome` until the deadline has passed.
fn answer_until_deadline(rig: &mut Rig, outcome: &Outcome) {
    while rig.now.steady_ms < DEADLINE_MS {
        rig.sent().iter().for_each(|batch| rig.answer(batch, outcome));
        rig.wait(20);
    }
}

#[test]
fn a_lost_request_is_sent_again_with_its_number() {
    let mut rig = Rig::new();
    let tag = rig.submit(set("k"));
    let (first, number) = rig.only_request();
    rig.wait(500);
    let (second, again) = rig.only_request();
    assert_eq!(again, number);
    assert_ne!(second, first);

    // The first attempt was only slow after all.
    rig.respond(first, number, done(OK));
    assert_eq!(rig.results(), [(tag, Ok(OK))]);
}

#[test]
fn the_floor_waits_for_the_oldest_unsettled_request() {
    let mut rig = Rig::new();
    rig.submit(set("k"));
    let (node, oldest) = rig.only_request();
    rig.wait(440);
    rig.submit(set("k"));
    let second = rig.sent().pop().unwrap();
    assert_eq!(second.floor, oldest);

    rig.answer(&second, &done(OK));
    rig.respond(node, oldest, done(OK));
    rig.submit(set("k"));
    assert_eq!(rig.sent()[0].floor, oldest + 2);
}

#[test]
fn an_unsealed_write_that_every_node_refused_certainly_did_not_happen() {
    let mut rig = Rig::new();
    rig.is_idle = true;
    let tag = rig.submit(set("k"));
    answer_until_deadline(&mut rig, &Outcome::NotLeader(None));
    assert_eq!(rig.results(), [(tag, Err(Failure::Unavailable))]);
}

#[test]
fn one_unanswered_attempt_makes_any_failure_of_a_write_unknown() {
    let troubles: [fn(&mut Rig); 3] = [
        |rig| {
            rig.only_request();
            rig.wait(500);
        },
        |rig| {
            let (node, _) = rig.only_request();
            rig.disconnect(node);
        },
        |rig| {
            let (node, number) = rig.only_request();
            rig.respond(node, number, Outcome::Interrupted);
        },
    ];
    for trouble in troubles {
        for refusal in [Outcome::NotHere, Outcome::Overloaded, Outcome::DiskFull, Outcome::Forgotten(1 << 51)]
        {
            let mut rig = Rig::new();
            let tag = rig.submit(set("k"));
            trouble(&mut rig);
            answer_until_deadline(&mut rig, &refusal);
            assert_eq!(rig.results(), [(tag, Err(Failure::Unknown))], "{refusal:?}");
        }
    }
}

#[test]
fn a_write_in_doubt_is_not_given_up_early_for_a_full_disk() {
    let mut rig = Rig::new();
    rig.submit(set("k"));
    let (node, number) = rig.only_request();
    rig.respond(node, number, Outcome::Interrupted);
    rig.wait(40);
    let (next, _) = rig.only_request();
    rig.respond(next, number, Outcome::DiskFull);
    assert_eq!(rig.results(), []);
}

#[test]
fn a_read_is_never_unknown() {
    let mut rig = Rig::new();
    let tag = rig.submit(get("k"));
    rig.wait(DEADLINE_MS);
    assert_eq!(rig.results(), [(tag, Err(Failure::Unavailable))]);
}

#[test]
fn a_forgotten_write_that_was_never_in_doubt_takes_a_higher_number() {
    let mut rig = Rig::new();
    let tag = rig.submit(set("k"));
    let (node, number) = rig.only_request();
    rig.respond(node, number, disclaimed(number + 1_000));
    assert_eq!(rig.only_request(), (node, number + 1_001));
    rig.respond(node, number + 1_001, done(OK));
    assert_eq!(rig.results(), [(tag, Ok(OK))]);
}

#[test]
fn a_node_cannot_use_up_the_numbers() {
    for lie in [disclaimed(u64::MAX), disclaimed(last_number(0)), Outcome::Forgotten(last_floor(0))] {
        let mut rig = Rig::new();
        rig.submit(set("k"));
        let (node, number) = rig.only_request();
        rig.respond(node, number, lie);
        rig.submit(set("a"));
        assert_eq!(rig.only_request().1, number + 1);
    }
}

#[test]
fn numbers_keep_up_with_the_date_and_pass_any_that_followers_name() {
    let mut rig = Rig::new();
    let write = |rig: &mut Rig| {
        rig.submit(set("k"));
        rig.only_request()
    };
    let (node, first) = write(&mut rig);
    rig.respond(node, first, done(OK));
    rig.wait(10_000);
    let (node, second) = write(&mut rig);
    assert!(second >= first + 9_000_000);

    rig.respond(node, second, disclaimed(last_number(0) - 2));
    assert_eq!(rig.only_request().1, last_number(0) - 1);
}

/// A leader that lies may have run the write, and waited until the range had to forget it.
#[test]
fn a_write_gets_a_new_number_only_if_a_follower_disclaims_it() {
    let is_renumbered = |disclaiming: &[usize], silent: &[usize]| {
        let mut rig = Rig::new();
        let (tag, voters) = (rig.submit(set("k")), rig.voters("k"));
        let (node, number) = rig.only_request();
        silent.iter().for_each(|&at| rig.disconnect(voters[at]));
        let tag_of = |at| match disclaiming.contains(&at) {
            true => rig.disclaimer(voters[at], number),
            false => rig.confirmation(voters[at], number, &OK),
        };
        rig.respond(node, number, Outcome::Disclaimed(number, (0..3).map(tag_of).collect()));
        let results = rig.results();
        assert!(results.is_empty() || results == [(tag, Err(Failure::Unknown))]);
        results.is_empty() && rig.only_request().1 > number
    };
    assert!(is_renumbered(&[1, 2], &[]) && is_renumbered(&[1], &[2]) && is_renumbered(&[2], &[]));
    assert!(
        !is_renumbered(&[], &[]) && !is_renumbered(&[0], &[]),
        "the leader's own word counts for nothing"
    );
    assert!(
        !is_renumbered(&[], &[1]) && !is_renumbered(&[], &[1, 2]),
        "a follower that is down excuses no other"
    );
}

/// The followers have restarted, and know only what they have run since.
#[test]
fn a_disclaimer_must_reach_back_to_before_the_write_was_made() {
    let is_renumbered = |is_in_doubt: bool, span_ms| {
        let mut rig = Rig::new();
        let (_, voters) = (rig.submit(set("k")), rig.voters("k"));
        let (mut node, number) = rig.only_request();
        rig.wait(200);
        if is_in_doubt {
            rig.respond(node, number, Outcome::Interrupted);
            rig.wait(40);
            node = rig.only_request().0;
        }
        let followers = voters.into_iter().filter(|&other| other != node);
        let tags = followers.map(|it| rig.disclaimer_for(span_ms, it, number)).collect();
        rig.respond(node, number, Outcome::Disclaimed(number, tags));
        rig.results().is_empty() && rig.only_request().1 > number
    };
    assert!(is_renumbered(false, 511) && !is_renumbered(false, 127));
    assert!(
        is_renumbered(true, u64::MAX) && !is_renumbered(true, 511),
        "no clock decides for an honest range"
    );
}

#[test]
fn a_write_keeps_its_number_on_its_leaders_word_and_the_next_gets_a_higher_one() {
    let mut rig = Rig::new();
    let tag = rig.submit(set("k"));
    let (node, number) = rig.only_request();
    rig.respond(node, number, Outcome::Forgotten(number + 1_000));
    assert!(rig.sent().is_empty(), "a write that has left keeps its number");
    assert_eq!(rig.results(), [(tag, Err(Failure::Unknown))]);
    rig.submit(set("k"));
    assert_eq!(rig.only_request().1, number + 1_001);
}
