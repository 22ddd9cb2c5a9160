//! A read is answered only once the voter that it did not ask is accounted for.

use countersign_types::wire::client::{Basis, Crew};
use countersign_types::wire::health::{LEASE_MS, Listing};
use countersign_types::{Millis, ProcessId};

use crate::opinions::{BASIS, assert_goes_through_the_log, claim, opine, read, reply};
use crate::rig::{NODES, OK, Rig, done};

const LONG_AGO_MS: Millis = 60_000;

fn rig() -> (Rig, [ProcessId; 3]) {
    let mut rig = Rig::new();
    rig.wait(LONG_AGO_MS / 10);
    let voters = rig.voters("a");
    (rig, voters)
}

/// Has the leader and a follower agree on a read.
fn agree(rig: &mut Rig) -> u64 {
    let (number, second) = read(rig);
    claim(rig, number, *BASIS);
    opine(rig, second, number, Some(("100", *BASIS)));
    number
}

fn is_answered(rig: &mut Rig) -> bool {
    matches!(&rig.results()[..], [(_, Ok(answer))] if *answer == reply("100"))
}

fn last_request_to(rig: &Rig, node: ProcessId) -> (ProcessId, u64, Millis) {
    *rig.lease_requests.iter().rfind(|(to, ..)| *to == node).unwrap()
}

#[test]
fn a_read_waits_for_the_third_voters_lease_which_then_serves_until_it_ends() {
    let (mut rig, [.., third]) = rig();
    rig.silent.push(third);
    agree(&mut rig);
    assert!(!is_answered(&mut rig));
    rig.wait(20);
    let first = last_request_to(&rig, third);
    rig.give_lease(first);
    assert!(is_answered(&mut rig));

    rig.wait(LEASE_MS - 30);
    agree(&mut rig);
    assert!(is_answered(&mut rig) && last_request_to(&rig, third) == first);

    // It runs from the request, however late the answer was.
    rig.wait(20);
    agree(&mut rig);
    rig.give_lease(first);
    let (_, session, asked_ms) = last_request_to(&rig, third);
    rig.give_lease((third, session + 1, asked_ms));
    assert!(!is_answered(&mut rig));
    rig.give_lease((third, session, asked_ms));
    assert!(is_answered(&mut rig));
}

#[test]
fn a_read_goes_through_the_log_if_the_third_voter_gives_no_lease() {
    let (mut rig, [.., third]) = rig();
    rig.silent.push(third);
    let number = agree(&mut rig);
    rig.wait(40);
    assert_goes_through_the_log(&mut rig, number);

    rig.disconnect(third);
    let number = agree(&mut rig);
    assert_goes_through_the_log(&mut rig, number);
}

#[test]
fn a_read_needs_no_lease_from_a_voter_that_both_answerers_have_left_out() {
    for (listings, is_enough) in [
        ([(Listing::Out, 1_000), (Listing::Out, 1_000)], true),
        ([(Listing::Out, 1_000), (Listing::Unsettled, 0)], false),
        ([(Listing::Told, 1_000), (Listing::Out, 1_000)], false),
    ] {
        let (mut rig, [leader, second, third]) = rig();
        rig.disconnect(third);
        rig.silent.push(third);
        for (node, (listing, for_ms)) in [leader, second].into_iter().zip(listings) {
            rig.listed.insert(node, vec![(third, listing, for_ms)]);
        }
        agree(&mut rig);
        assert_eq!(is_answered(&mut rig), is_enough);
    }
}

#[test]
fn no_read_is_answered_without_a_voter_that_has_backed_writes_without_those_who_left_it_out() {
    let (mut rig, [leader, second, third]) = rig();
    _ = [leader, second].map(|node| rig.listed.insert(node, vec![(third, Listing::Out, LONG_AGO_MS)]));
    rig.listed.insert(third, vec![(second, Listing::Behind, LONG_AGO_MS)]);
    let number = agree(&mut rig);
    assert!(!is_answered(&mut rig));
    rig.respond(leader, number, done(OK));
    assert!(rig.results().is_empty(), "it took their word through the log");
}

#[test]
fn the_third_voter_is_asked_too_if_it_has_gone_on_without_an_answerer() {
    for (listing, at) in [(Listing::Out, 0), (Listing::Out, 1), (Listing::Unsettled, 1)] {
        for (value, agrees) in [("100", true), ("newer", false)] {
            let (mut rig, voters @ [.., third]) = rig();
            rig.listed.insert(third, vec![(voters[at], listing, LONG_AGO_MS)]);
            let number = agree(&mut rig);
            rig.opined.push((third, number));
            assert!(rig.sent().is_empty() && !is_answered(&mut rig));
            assert_eq!(rig.consulted, [(third, number)]);
            opine(&mut rig, third, number, Some((value, *BASIS)));
            assert_eq!(is_answered(&mut rig), agrees);
        }
    }
}

#[test]
fn a_lease_does_not_cover_an_answer_that_may_be_from_before_the_two_met() {
    for (told_ago_ms, is_covered) in [(10, false), (40, true)] {
        let (mut rig, [_, second, third]) = rig();
        rig.silent.push(third);
        agree(&mut rig);
        rig.wait(20);
        rig.listed.insert(third, vec![(second, Listing::Told, told_ago_ms)]);
        rig.give_lease(last_request_to(&rig, third));
        assert_eq!(is_answered(&mut rig), is_covered);
    }
}

#[test]
fn a_voter_that_a_copy_names_is_accounted_for_though_the_map_lacks_it() {
    let (mut rig, voters) = rig();
    let joined = (0..NODES).map(ProcessId).find(|node| !voters.contains(node)).unwrap();
    let crew = Crew::new(voters[0], voters.into_iter().chain([joined])).unwrap();
    let (number, second) = read(&mut rig);
    claim(&mut rig, number, *BASIS);
    opine(&mut rig, second, number, Some(("100", Basis { crew, ..*BASIS })));
    assert!(!is_answered(&mut rig));
    assert!(rig.sent().is_empty() && is_answered(&mut rig));
    last_request_to(&rig, joined);
}

#[test]
fn a_voter_that_is_unhealthy_still_gives_the_leases_that_spare_reads_the_log() {
    let (mut rig, [.., third]) = rig();
    agree(&mut rig);
    assert!(is_answered(&mut rig));
    rig.silent.push(third);
    rig.pong(third, false);
    rig.wait(2 * LEASE_MS);
    agree(&mut rig);
    rig.give_lease(last_request_to(&rig, third));
    assert!(is_answered(&mut rig));
}

#[test]
fn a_read_stops_waiting_for_a_lease_as_soon_as_its_link_closes() {
    let (mut rig, [.., third]) = rig();
    agree(&mut rig);
    assert!(is_answered(&mut rig));
    rig.silent.push(third);
    rig.wait(2 * LEASE_MS);
    let number = agree(&mut rig);
    rig.disconnect(third);
    rig.wait(0);
    assert_goes_through_the_log(&mut rig, number);
}

/// The third voter may have gone on without that follower, on the router's word that it would ask.
#[test]
fn a_waived_lease_covers_no_answer_of_the_node_whose_link_closed() {
    let (mut rig, [_, second, third]) = rig();
    agree(&mut rig);
    assert!(is_answered(&mut rig));
    rig.disconnect(second);
    rig.pong(second, true);
    let number = agree(&mut rig);
    rig.opined.push((third, number));
    assert!(rig.sent().is_empty() && !is_answered(&mut rig));
    opine(&mut rig, third, number, Some(("100", *BASIS)));
    assert!(is_answered(&mut rig));
}
