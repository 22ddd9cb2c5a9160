//! What nodes and approvers are told of trouble that lasts.

use countersign_types::command::Command;
use countersign_types::machine::TICK_MS;
use countersign_types::wire::client::Outcome;
use countersign_types::wire::routers::{Cause, MAX_SENTENCE_BYTES, Serving};
use countersign_types::{Millis, ProcessId};

use crate::rig::{NODES, OK, Rig, done, get, set};

/// One client sends its commands in turn, each when the last has its result.
fn run(
    rig: &mut Rig,
    duration: Millis,
    commands: &[Command],
    answer: impl Fn(ProcessId, &Command) -> Option<Outcome>,
) {
    let mut commands = commands.iter().cycle();
    for _ in 0..duration / TICK_MS {
        rig.results();
        if rig.router.unsettled() == 0 {
            rig.submit(commands.next().unwrap().clone());
        }
        for batch in rig.sent() {
            for request in batch.requests.iter() {
                if let Some(outcome) = answer(batch.to, &request.command) {
                    rig.respond(batch.to, request.number, outcome);
                }
            }
        }
        rig.wait(TICK_MS);
    }
}

fn causes(rig: &Rig) -> Vec<(Cause, Option<ProcessId>, u32)> {
    rig.report.outages.iter().map(|outage| (outage.cause, outage.node, outage.count)).collect()
}

#[test]
fn a_range_that_fails_is_reported_with_the_reason_within_ten_seconds_until_it_serves() {
    let [first, second, _] = Rig::new().voters("k");
    let cases = [
        (vec![first], Some(Outcome::NotLeader(Some(first))), Cause::LeaderUnreachable, Some(first)),
        (vec![first, second], Some(Outcome::NotLeader(None)), Cause::VotersUnreachable, None),
        (vec![], Some(Outcome::NotLeader(None)), Cause::NoLeader, None),
        (vec![], Some(Outcome::Overloaded), Cause::Overloaded, Some(first)),
        (vec![], Some(Outcome::DiskFull), Cause::DiskFull, Some(first)),
        (vec![], Some(Outcome::TagFull), Cause::TagFull, None),
    ];
    for (silent, refusal, cause, node) in cases {
        let mut rig = Rig::new();
        rig.silent = silent.clone();
        let answer = |to, _: &Command| refusal.clone().filter(|_| !silent.contains(&to));
        run(&mut rig, 6_000, &[set("k")], answer);
        assert_eq!(causes(&rig), []);
        run(&mut rig, 3_000, &[set("k")], answer);
        assert_eq!(causes(&rig), [(cause, node, 1)]);
        rig.silent.clear();
        run(&mut rig, 6_000, &[set("k")], |_, _| Some(done(OK)));
        assert_eq!(causes(&rig), []);
    }
}

#[test]
fn reads_that_succeed_do_not_hide_writes_that_get_no_answer() {
    let mut rig = Rig::new();
    let [leader, ..] = rig.voters("k");
    run(&mut rig, 9_000, &[set("k"), get("k")], |to, command| match to == leader {
        true => (!command.writes()).then_some(done(OK)),
        false => Some(Outcome::NotLeader(Some(leader))),
    });
    assert_eq!(causes(&rig), [(Cause::NoAnswer, Some(leader), 1)]);
}

#[test]
fn failures_that_never_strike_one_range_twice_are_reported_too() {
    let mut rig = Rig::new();
    run(&mut rig, 9_000, &["a", "b", "c"].map(get), |_, _| Some(Outcome::NotLeader(None)));
    assert_eq!(causes(&rig), [(Cause::NoLeader, None, 2)]);
}

#[test]
fn a_clients_own_mistakes_are_no_outage() {
    let mut rig = Rig::new();
    run(&mut rig, 12_000, &[set(&"k".repeat(5_000))], |_, _| Some(Outcome::Invalid("too long".into())));
    assert_eq!(causes(&rig), []);
}

#[test]
fn a_node_hears_through_every_other_that_it_is_unreachable_but_not_after_a_brief_break() {
    let mut rig = Rig::new();
    let [node, ..] = rig.voters("k");
    rig.silent.push(node);
    rig.disconnect(node);
    rig.wait(900);
    assert_eq!(rig.complaints, []);

    rig.wait(10_000);
    let mut told = std::mem::take(&mut rig.complaints);
    told.sort_unstable();
    told.dedup();
    let others = (0..NODES).map(ProcessId).filter(|&other| other != node);
    assert_eq!(told, others.map(|other| (other, node)).collect::<Vec<_>>());

    rig.pong(node, true);
    rig.wait(10_000);
    assert_eq!(rig.complaints, []);
}

#[test]
fn no_error_is_too_long_for_the_report() {
    let (mut rig, long) = (Rig::new(), "é".repeat(20_000));
    let serving =
        Serving { reload_failures: vec![long.clone()], log_failure: Some(long), ..Serving::default() };
    rig.router.set_serving(serving);
    run(&mut rig, 3_000, &[get("k")], |_, _| None);
    let Serving { reload_failures, log_failure, .. } = rig.report.serving.unwrap();
    assert_eq!([reload_failures[0].len(), log_failure.unwrap().len()], [MAX_SENTENCE_BYTES; 2]);
}
