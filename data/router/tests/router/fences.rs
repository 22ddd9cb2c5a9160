//! A write whose outcome is unknown never lands after the next one, because that one's floor lies above it.

use countersign_router::{DEADLINE_MS, Failure};
use countersign_types::command::Command;
use countersign_types::wire::client::Outcome;

use crate::rig::{OK, Rig, done, set};

/// The lowest floor with which the command is sent before its deadline.
fn lowest_floor(rig: &mut Rig, command: &Command, above: u64) -> u64 {
    rig.submit(command.clone());
    rig.wait(DEADLINE_MS - 100);
    let has_it = |number, sent: &Command| number > above && sent == command;
    let batches =
        rig.sent().into_iter().filter(|it| it.requests.iter().any(|it| has_it(it.number, &it.command)));
    batches.map(|batch| batch.floor).min().expect("it is sent in time")
}

/// A write to `c` is still open when a later one to `a` ends as unknown. Returns the numbers of both.
fn unknown_above_an_open_write(rig: &mut Rig) -> (u64, u64) {
    rig.submit(set("c"));
    let (_, open) = rig.only_request();
    rig.wait(200);
    let tag = rig.submit(set("a"));
    let (leader, unknown) = rig.only_request();
    rig.respond(leader, unknown, Outcome::Forgotten(unknown));
    assert_eq!(rig.results(), [(tag, Err(Failure::Unknown))]);
    (open, unknown)
}

#[test]
fn an_earlier_open_write_does_not_hold_the_next_writes_floor_down() {
    let mut rig = Rig::new();
    let (_, unknown) = unknown_above_an_open_write(&mut rig);
    assert!(lowest_floor(&mut rig, &set("a"), unknown) > unknown);
}

#[test]
fn a_write_that_is_unknown_early_holds_up_only_the_next_write_to_its_range() {
    let mut rig = Rig::new();
    let (open, unknown) = unknown_above_an_open_write(&mut rig);
    rig.submit(set("a"));
    assert!(rig.sent().is_empty());
    rig.submit(set("d"));
    rig.only_request();
    rig.respond(rig.voters("c")[0], open, done(OK));
    assert!(rig.sent()[0].floor > unknown);
}

#[test]
fn a_write_that_runs_out_of_time_lies_below_the_next_writes_floor() {
    let mut rig = Rig::new();
    let tag = rig.submit(set("a"));
    let (_, unknown) = rig.only_request();
    rig.wait(100);
    rig.submit(set("c"));
    rig.wait(DEADLINE_MS - 100);
    assert_eq!(rig.results(), [(tag, Err(Failure::Unknown))]);
    assert!(lowest_floor(&mut rig, &set("a"), unknown) > unknown);
}
