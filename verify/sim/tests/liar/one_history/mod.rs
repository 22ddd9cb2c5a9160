//! Explores every state of one range under the rule that a copy backs no answer until it has accounted for the third
//! copy. It then takes out each guard in turn to show that a promise breaks, and shows what remains beyond the limit.
//!
//! | To read about | Open |
//! |---|---|
//! | The protocol | `rules` |
//! | What may happen beside a liar, in a move and a split too, and what must hold | `liar` |
//! | That honest copies are never stuck | `raft` |
//! | The bounds and the search | `world` |
//!
//! These are the rules and not the code, which `data/raft/tests/raft/liar` runs. It leaves out merges, five copies, images, trimmed logs, old disks, timers, seals and results. A meeting is one step,
//! a lease is a flag, and hashes are perfect.

mod liar;
mod logs;
mod raft;
mod rules;
mod world;

use Guard::*;
use logs::Entry::{Promote, Remove};
use world::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Guard {
    // For writes beside a liar.
    PassingNeedsTheThird,
    PassingNeedsOwnSync,
    PromisesNameTheHash,
    AppendsAreNoPromises,
    WhatPassedIsKept,
    DebtsStopPromises,
    DebtsStopPassing,
    NotesAreChecked,
    NotesGoOnlyForward,
    AloneOnOwnKnowledge,
    MeetingsRaiseDebts,
    MeetingsRestoreWhatPassed,
    WhatIsRestoredHasNotPassed,
    MeetingsVoidPromises,
    MeetingsEndAloneness,
    NothingBeforeAMeeting,
    NoDropBeforeAMeeting,
    // For reads.
    ReadsShowOnlyWhatPassed,
    ReadsRespectPromises,
    ReadsRespectNotes,
    ReadsRespectWhatIsRestored,
    ReadsWaitForAMeeting,
    ReadsNeedALease,
    LeasesCoverTheWholeRead,
    AloneOnlyAfterTheLease,
    // For going on once the liar is revoked.
    MeetingsLowerDebts,
    OnlyWhatCouldPassIsRestored,
    ALogThatContradictsADebtIsNoBetter,
    // For going on with no liar. Together they keep every debt to what Raft will never drop.
    FollowersBackOnlyWhatTheLeaderSynced,
    OnlyAcknowledgmentsPromiseTheLeader,
    NotesOnlyOfWhatTwoHold,
    // For moves.
    OldVotersAreAccountedFor,
    NewVotersAreAccountedFor,
    OnlyVotersConfirm,
    JoinersFollow,
    TheRemovedAnswerWithTheirRemoval,
    // For splits.
    NotesOutlastAChildsBirth,
    ChildrenOfPassedSplitsMeet,
    PeersMeetInEveryRange,
    SplitsCountAsWrites,
}

const LIAR: Bounds = Bounds {
    setting: Setting::Liar,
    terms: 1,
    writes: 2,
    has_reads: true,
    has_late_notes: true,
    has_lost_replies: true,
    has_late_syncs: true,
    failures: Failures::AtMost(1),
    without: None,
};
const PLAIN: Bounds =
    Bounds { writes: 1, has_reads: false, has_late_notes: false, has_lost_replies: false, ..LIAR };
const HONEST: Bounds = Bounds { setting: Setting::Honest, terms: 2, failures: Failures::AtMost(3), ..PLAIN };
const SPLIT: Bounds = Bounds { setting: Setting::Split, has_reads: true, ..PLAIN };
const MOVE: Bounds = Bounds {
    setting: Setting::Move(STAYER, &[Promote, Remove]),
    has_late_syncs: false,
    failures: Failures::OneSilent,
    ..PLAIN
};

fn holds(bounds: Bounds) {
    assert_eq!(breach(bounds, None), None, "{bounds:?}");
}

fn breaks(bounds: Bounds, promise: &'static str) {
    assert_eq!(breach(bounds, Some(promise)), Some(promise), "{bounds:?}");
}

fn needs(bounds: Bounds, promise: &'static str, guards: &[Guard]) {
    guards.iter().for_each(|&guard| breaks(Bounds { without: Some(guard), ..bounds }, promise));
}

#[test]
fn a_liar_and_one_failure_at_a_time_lose_no_write_and_make_no_read_old() {
    holds(Bounds { writes: 1, ..LIAR });
    holds(Bounds { writes: 0, terms: 3, ..PLAIN });
}

#[test]
fn each_guard_of_writes_is_needed() {
    let writes = Bounds { has_reads: false, ..LIAR };
    let against_forks = [
        PassingNeedsTheThird,
        PromisesNameTheHash,
        AppendsAreNoPromises,
        DebtsStopPromises,
        DebtsStopPassing,
        NotesAreChecked,
        AloneOnOwnKnowledge,
        MeetingsRaiseDebts,
        WhatIsRestoredHasNotPassed,
        MeetingsVoidPromises,
        MeetingsEndAloneness,
        NothingBeforeAMeeting,
    ];
    needs(writes, ONE_HISTORY, &against_forks);
    let against_loss = [
        PassingNeedsOwnSync,
        WhatPassedIsKept,
        NotesGoOnlyForward,
        MeetingsRestoreWhatPassed,
        NoDropBeforeAMeeting,
    ];
    needs(writes, NONE_LOST, &against_loss);
}

#[test]
fn each_guard_of_reads_is_needed() {
    let guards = [
        ReadsShowOnlyWhatPassed,
        ReadsRespectPromises,
        ReadsRespectNotes,
        ReadsRespectWhatIsRestored,
        ReadsWaitForAMeeting,
        ReadsNeedALease,
        LeasesCoverTheWholeRead,
        AloneOnlyAfterTheLease,
    ];
    needs(Bounds { writes: 1, ..LIAR }, NO_OLD_READ, &guards);
}

#[test]
fn each_guard_that_lets_two_copies_go_on_after_the_liar_is_needed() {
    let guards = [MeetingsLowerDebts, OnlyWhatCouldPassIsRestored, ALogThatContradictsADebtIsNoBetter];
    needs(Bounds { terms: 2, ..PLAIN }, PROGRESS, &guards);
}

#[test]
fn honest_copies_are_never_stuck_whatever_fails() {
    holds(Bounds { terms: 1, ..HONEST });
    let guards =
        [FollowersBackOnlyWhatTheLeaderSynced, OnlyAcknowledgmentsPromiseTheLeader, NotesOnlyOfWhatTwoHold];
    needs(HONEST, PROGRESS, &guards);
}

#[test]
fn a_split_keeps_to_one_history() {
    holds(SPLIT);
    needs(SPLIT, NONE_LOST, &[NotesOutlastAChildsBirth, PeersMeetInEveryRange]);
    needs(SPLIT, NO_OLD_READ, &[ChildrenOfPassedSplitsMeet, SplitsCountAsWrites]);
}

#[test]
fn a_move_needs_its_own_guards() {
    needs(MOVE, NONE_LOST, &[OnlyVotersConfirm]);
    needs(MOVE, ONE_HISTORY, &[OldVotersAreAccountedFor]);
    needs(Bounds { setting: Setting::Move(STAYER, &[Promote]), ..MOVE }, ONE_HISTORY, &[JoinersFollow]);
}

#[test]
fn a_liar_wins_if_both_honest_copies_fail_before_they_meet() {
    let small = Bounds { writes: 1, ..LIAR };
    breaks(Bounds { failures: Failures::Cut, ..small }, ONE_HISTORY);
    breaks(Bounds { failures: Failures::Cut, ..small }, NO_OLD_READ);
    breaks(Bounds { failures: Failures::Pauses, ..small }, ONE_HISTORY);
    breaks(Bounds { failures: Failures::Restarts, ..small }, NONE_LOST);
}

#[test]
#[ignore = "it takes minutes and gigabytes"]
fn larger_searches_of_three_voters() {
    holds(LIAR);
    holds(Bounds { terms: 2, ..PLAIN });
    holds(HONEST);
    holds(Bounds { writes: 2, ..SPLIT });
}

#[test]
#[ignore = "it takes minutes and gigabytes"]
fn larger_searches_of_a_move() {
    // With every guard in place, the search of both steps together is too large.
    needs(MOVE, ONE_HISTORY, &[NewVotersAreAccountedFor, TheRemovedAnswerWithTheirRemoval]);
    breaks(Bounds { failures: Failures::OneBesideTheRemoved, ..MOVE }, ONE_HISTORY);
    for steps in [&[Promote], &[Remove]] {
        for failures in [Failures::OneSilent, Failures::OneRestarts] {
            holds(Bounds { setting: Setting::Move(STAYER, steps), failures, ..MOVE });
        }
    }
    for liar in [LEAVER, JOINER] {
        holds(Bounds { setting: Setting::Move(liar, &[Promote]), failures: Failures::AtMost(1), ..MOVE });
    }
}
