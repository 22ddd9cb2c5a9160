//! A key that writes keep changing between the copies' answers is read through the log, one request at a time.

use countersign_types::machine::TICK_MS;
use countersign_types::wire::client::{Basis, Wanted};

use crate::opinions::{BASIS, asked, claim, opine, reply};
use crate::rig::{Rig, done, get};

const CONTESTED_MS: u64 = 50;
const CONVOY_WAIT_MS: u64 = 100;
const LOGGED_KEY_MS: u64 = 1_000;

/// One read of `a` that misses so many times, each for a later write, and is then answered. Its first attempt takes
/// `first_ms`.
fn miss(rig: &mut Rig, times: u64, first_ms: u64) {
    rig.submit(get("a"));
    for attempt in 0..=times {
        let (number, second) = asked(rig);
        if attempt == 0 {
            rig.wait(first_ms);
        }
        let basis = Basis { index: 70 + 10 * attempt, ..*BASIS };
        let later =
            Basis { index: basis.index + 5, rests_on: basis.index + 5, owes: basis.index + 5, ..basis };
        claim(rig, number, basis);
        opine(rig, second, number, Some(if attempt < times { ("7", later) } else { ("100", basis) }));
    }
    assert!(matches!(&rig.results()[..], [(_, Ok(_))]));
}

fn sent(rig: &mut Rig) -> Vec<(u64, Wanted)> {
    rig.sent().iter().flat_map(|batch| &batch.requests).map(|it| (it.number, it.wanted)).collect()
}

fn contested() -> (Rig, u64) {
    let mut rig = Rig::new();
    miss(&mut rig, 2, CONTESTED_MS);
    rig.submit(get("a"));
    let [(first, Wanted::Agreed)] = sent(&mut rig)[..] else { panic!("it takes the log at once") };
    (rig, first)
}

#[test]
fn one_miss_begins_no_convoy() {
    let mut rig = Rig::new();
    miss(&mut rig, 1, CONTESTED_MS);
    miss(&mut rig, 0, 0);
}

#[test]
fn quick_misses_begin_no_convoy() {
    let mut rig = Rig::new();
    miss(&mut rig, 3, CONTESTED_MS - TICK_MS);
    miss(&mut rig, 0, 0);
}

#[test]
fn reads_that_come_meanwhile_share_the_next_request_and_never_the_one_under_way() {
    let (mut rig, first) = contested();
    let leader = rig.voters("a")[0];
    let tags = [(); 5].map(|()| {
        let tag = rig.submit(get("a"));
        assert_eq!(sent(&mut rig), []);
        tag
    });
    rig.respond(leader, first, done(reply("old")));
    assert_eq!(rig.results(), [(1, Ok(reply("old")))]);
    let [(next, Wanted::Agreed)] = sent(&mut rig)[..] else { panic!("one request follows") };
    rig.respond(leader, next, done(reply("new")));
    let mut results = rig.results();
    results.sort_by_key(|(tag, _)| *tag);
    assert_eq!(results, tags.map(|tag| (tag, Ok(reply("new")))));
}

#[test]
fn a_convoy_holds_up_no_other_key_and_its_own_only_briefly() {
    let (mut rig, first) = contested();
    rig.submit(get("a"));
    rig.submit(get("a1"));
    assert_eq!(sent(&mut rig), [(first + 2, Wanted::Claim)]);
    rig.wait(CONVOY_WAIT_MS);
    assert_eq!(sent(&mut rig), [(first + 1, Wanted::Agreed)]);
}

#[test]
fn a_key_that_has_calmed_down_leaves_the_log_though_it_is_never_left_alone() {
    let (mut rig, mut ahead) = contested();
    let leader = rig.voters("a")[0];
    for _ in 1..LOGGED_KEY_MS / 40 {
        rig.wait(40);
        rig.submit(get("a"));
        rig.respond(leader, ahead, done(reply("100")));
        let [(next, Wanted::Agreed)] = sent(&mut rig)[..] else { panic!("it is still logged") };
        ahead = next;
    }
    rig.wait(40);
    rig.submit(get("a"));
    rig.respond(leader, ahead, done(reply("100")));
    let (trial, second) = asked(&mut rig);
    rig.submit(get("a"));
    assert_eq!(sent(&mut rig), []);
    claim(&mut rig, trial, *BASIS);
    opine(&mut rig, second, trial, Some(("100", *BASIS)));
    asked(&mut rig);
    rig.submit(get("a"));
    asked(&mut rig);
}
