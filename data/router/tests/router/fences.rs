//! A write whose outcome is unknown never lands after the next one, because that one's floor lies above it.

use countersign_router::{DEADLINE_MS, Failure};
use countersign_types::command::Command;

use crate::rig::{OK, Rig, disclaimed, done, set};

/// Sends a write, and has its leader give it a new number. Returns the first and the present one.
fn renumbered(rig: &mut Rig, key: &str) -> (u64, u64) {
    rig.submit(set(key));
    let (leader, first) = rig.only_request();
    rig.respond(leader, first, disclaimed(first));
    (first, rig.only_request().1)
}

/// The lowest floor with which the command is sent before its deadline.
fn lowest_floor(rig: &mut Rig, command: &Command, above: u64) -> u64 {
    rig.submit(command.clone());
    rig.wait(DEADLINE_MS - 100);
    let has_it = |number, sent: &Command| number > above && sent == command;
    let batches =
        rig.sent().into_iter().filter(|it| it.requests.iter().any(|it| has_it(it.number, &it.command)));
    batches.map(|batch| batch.floor).min().expect("it is sent in time")
}

#[test]
fn an_earlier_write_under_a_new_number_does_not_hold_the_next_writes_floor_down() {
    let mut rig = Rig::new();
    rig.submit(set("a"));
    let (leader, first) = rig.only_request();
    let tag = rig.submit(set("b"));
    let (_, unknown) = rig.only_request();
    rig.wait(100);
    rig.submit(set("c"));
    rig.respond(leader, first, disclaimed(first));
    rig.wait(DEADLINE_MS - 100);
    assert!(rig.results().contains(&(tag, Err(Failure::Unknown))));
    assert!(lowest_floor(&mut rig, &set("b"), unknown) > unknown);
}

#[test]
fn a_write_that_is_unknown_under_a_new_number_holds_up_only_the_next_write_to_its_range() {
    let mut rig = Rig::new();
    rig.submit(set("a"));
    let (leader, first) = rig.only_request();
    rig.wait(100);
    rig.submit(set("c"));
    rig.respond(leader, first, disclaimed(first));
    rig.wait(DEADLINE_MS - 100);
    assert_eq!(rig.results(), [(0, Err(Failure::Unknown))]);

    rig.sent();
    rig.submit(set("d"));
    rig.only_request();
    assert!(lowest_floor(&mut rig, &set("a"), first + 2) > first + 2);
}

#[test]
fn no_floor_lies_between_the_numbers_of_a_write_that_may_still_run() {
    let mut rig = Rig::new();
    rig.submit(set("a"));
    let (leader, first) = rig.only_request();
    rig.wait(100);
    rig.submit(set("b"));
    let (other, second) = rig.only_request();
    rig.respond(leader, first, disclaimed(first));
    rig.respond(other, second, disclaimed(second));
    rig.wait(DEADLINE_MS - 100);
    assert_eq!(rig.results(), [(0, Err(Failure::Unknown))]);

    rig.sent();
    rig.submit(set("d"));
    assert_eq!(rig.sent()[0].floor, first);
}

#[test]
fn a_write_that_has_run_under_its_new_number_frees_the_floor() {
    let mut rig = Rig::new();
    let (_, number) = renumbered(&mut rig, "a");
    rig.submit(set("b"));
    rig.sent();
    rig.respond(rig.voters("a")[0], number, done(OK));
    rig.submit(set("c"));
    assert_eq!(rig.sent()[0].floor, number + 1);
}
