//! A model of snapshots that pause routers and no node. `journal/decisions/snapshots-by-epochs.md` has the design, and says
//! where the product differs.
//!
//! A range is one agreed log, since other tests check that. Messages are delayed and repeated at will. Leaders change, copies
//! move, ranges split, merge and end snapshots, routers and drivers die, and a node lies or nodes restart.

mod attempt;
mod check;
mod range;
mod routers;
mod world;

use std::collections::BTreeMap;

use world::{Faults, World};

/// A rule that is left out, to show that it is needed and that the check would notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flaw {
    RoutersDoNotPause,
    LapsedRouterStaysMarked,
    RouterEnrolsTwice,
    NewReadsDoNotOpen,
    NodesAnswerUnmarkedReads,
    OnlyLeadersRefuseReads,
    RestartsGoUncounted,
    KeepNeedsNoProof,
    ChangesCanBeForeseen,
    MergeIsNoChange,
    MergeKeepsUnproven,
    FinishCorrectsNothing,
    FinishSkipsOldValues,
    FinishCorrectsEarlierSnapshots,
    KeepIgnoresOutcomes,
    EpochEndsWithItsSnapshot,
}

fn seeds() -> u64 {
    std::env::var("EPOCH_SEEDS").map_or(5_000, |it| it.parse().expect("a number of seeds"))
}

#[test]
fn every_snapshot_is_one_moment() {
    for faults in [Faults::Starvation, Faults::Liar, Faults::Restarts] {
        let mut ends = BTreeMap::<_, u64>::new();
        for seed in 0..seeds() {
            let world = World::run(seed, faults, None);
            assert_eq!(check::history(&world), Ok(()), "seed {seed} with {faults:?}");
            world.attempts.iter().for_each(|it| *ends.entry(it.end).or_default() += 1);
        }
        println!("{faults:?}: {ends:?}");
        assert!(ends[&Some(attempt::End::Made)] > seeds() / 2, "few snapshots were made: {ends:?}");
    }
}

/// With no fault but slow nodes, nothing may cost an attempt.
#[test]
fn starved_nodes_spoil_no_attempt() {
    for seed in 0..seeds() / 10 {
        let ends =
            Vec::from_iter(World::run(seed, Faults::Starvation, None).attempts.iter().map(|it| it.end));
        assert_eq!(ends, [Some(attempt::End::Made)], "seed {seed}");
    }
}

/// Each seed is the first that shows its flaw. The search goes on from there, should a change to the model shift it.
#[test]
fn every_rule_is_needed() {
    use Faults::{Liar, Restarts};
    use Flaw::*;
    let trials = [
        (RoutersDoNotPause, Restarts, 431),
        (LapsedRouterStaysMarked, Restarts, 1_317),
        (RouterEnrolsTwice, Restarts, 193),
        (NewReadsDoNotOpen, Restarts, 1_009),
        (NodesAnswerUnmarkedReads, Restarts, 3_038),
        (OnlyLeadersRefuseReads, Liar, 236_226),
        (RestartsGoUncounted, Restarts, 110_506),
        (KeepNeedsNoProof, Liar, 35),
        (ChangesCanBeForeseen, Liar, 35),
        (MergeIsNoChange, Liar, 300_555),
        (MergeKeepsUnproven, Liar, 4_912),
        (FinishCorrectsNothing, Restarts, 0),
        (FinishSkipsOldValues, Restarts, 0),
        (FinishCorrectsEarlierSnapshots, Restarts, 502),
        (KeepIgnoresOutcomes, Restarts, 26),
        (EpochEndsWithItsSnapshot, Restarts, 37),
    ];
    for (flaw, faults, first) in trials {
        let shows = |&seed: &u64| check::history(&World::run(seed, faults, Some(flaw))).is_err();
        let seed = (first..first + seeds()).find(shows).unwrap_or_else(|| panic!("no seed shows {flaw:?}"));
        assert_eq!(
            check::history(&World::run(seed, faults, None)),
            Ok(()),
            "seed {seed} fails without {flaw:?}"
        );
    }
}
