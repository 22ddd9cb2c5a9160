//! Real copies beside a liar that has no program, and so may say anything at any time.
//!
//! Each seed is a short random run of one range. Messages between honest copies are lost, late and repeated, and one
//! honest copy at a time restarts or is found silent. After every step, all that honest copies have backed must be one
//! history, which an honest disk holds. In the end the liar is revoked, and the range must commit again.
//!
//! `LIAR_SEEDS=FIRST..END` chooses other seeds. If that is just one, and it fails, the fewest events that fail alike are printed.

mod history;
mod lies;
mod range;

use std::ops::Range;

use range::*;

/// Three voters stay stopped in this many seeds with early entries, after both honest copies have restarted.
const STUCK_EARLY_SEEDS: usize = 2;

fn outcome(cast: Cast, seed: u64, events: &[(Event, u64)], is_traced: bool) -> Result<u64, String> {
    std::panic::catch_unwind(|| range::run(cast, seed, events, is_traced)).unwrap_or(Err("a panic".into()))
}

/// Leaves out events for as long as the run ends in the same way.
fn shrink(cast: Cast, seed: u64, mut events: Vec<(Event, u64)>) -> Vec<(Event, u64)> {
    let failure = outcome(cast, seed, &events, false);
    for length in [64, 16, 4, 2, 1, 8, 3, 2, 1, 2, 1, 1] {
        for first in (0..events.len()).rev() {
            let fewer =
                [events.get(..first), events.get(first + length..)].map(Option::unwrap_or_default).concat();
            if first < events.len() && outcome(cast, seed, &fewer, false) == failure {
                events = fewer;
            }
        }
    }
    events
}

/// Returns the seeds in which the range is [`STUCK`]. Any other failure fails the test.
fn run(cast: Cast, usual: Range<u64>) -> Vec<String> {
    run_adding(0, cast, usual)
}

/// The same seeds and events, on copies that behave as `added` says.
fn run_adding(added: u64, cast: Cast, usual: Range<u64>) -> Vec<String> {
    let chosen = std::env::var("LIAR_SEEDS").ok().map(|text| {
        let (first, end) = text.split_once("..").expect("FIRST..END");
        first.parse().expect("a number")..end.parse().expect("a number")
    });
    let seeds = chosen.unwrap_or(usual);
    let (is_traced, mut answered, mut failures) = (seeds.end - seeds.start == 1, 0, Vec::new());
    for seed in seeds.clone() {
        let events = range::plan(seed);
        match outcome(cast, added + seed, &events, false) {
            Ok(entries) => answered += entries,
            Err(violation) => failures.push(format!("seed {seed}: {violation}")),
        }
        if is_traced && !failures.is_empty() {
            _ = outcome(cast, added + seed, &shrink(cast, added + seed, events), true);
        }
    }
    println!("{cast:?}, seeds {seeds:?}: {answered} entries were answered while the liar was at large");
    let stuck = Vec::from_iter(failures.extract_if(.., |it| it.ends_with(STUCK)));
    let for_good = stuck.iter().filter(|it| it.contains(FOR_GOOD)).count();
    println!("{} stayed stopped, {for_good} of them after a vouch too", stuck.len());
    assert!(failures.is_empty(), "{} seeds failed:\n{}", failures.len(), failures.join("\n"));
    // Five voters that may all fail at once are seldom all there.
    let per_entry = if cast == Cast::Five && seeds.start & TOGETHER_SEEDS != 0 { 3 } else { 1 };
    assert!(is_traced || answered * per_entry > seeds.end - seeds.start, "the runs hardly get anywhere");
    stuck
}

#[test]
fn three_voters_keep_one_history_beside_a_liar_and_go_on_after_it() {
    let stuck = run(Cast::Three, 0..10_000);
    assert!(stuck.is_empty(), "{}", stuck.join("\n"));
}

#[test]
fn copies_that_get_entries_early_keep_one_history_beside_a_liar() {
    let stuck = run(Cast::Three, EARLY_SEEDS..EARLY_SEEDS + 10_000);
    assert!(stuck.len() <= STUCK_EARLY_SEEDS, "{}", stuck.join("\n"));
    run(Cast::Move, EARLY_SEEDS..EARLY_SEEDS + 2_000);
}

#[test]
fn copies_that_sync_only_now_and_then_go_on_after_a_liar() {
    for (first, known) in [(LAZY_SEEDS, 0), (LAZY_SEEDS + EARLY_SEEDS, 1)] {
        let stuck = run(Cast::Three, first..first + 5_000);
        assert!(stuck.len() <= known, "{}", stuck.join("\n"));
    }
}

#[test]
fn a_range_that_operators_have_vouched_for_keeps_one_history_beside_a_liar() {
    let stuck = run(Cast::Three, VOUCHED_SEEDS..VOUCHED_SEEDS + 3_000);
    assert!(stuck.len() <= 1, "{}", stuck.join("\n"));
    let first = VOUCHED_SEEDS + TOGETHER_SEEDS;
    for (cast, count) in [(Cast::Three, 5_000), (Cast::Five, 1_000), (Cast::Move, 2_000)] {
        assert!(run(cast, first..first + count).len() as u64 <= count / 100);
    }
}

#[test]
fn five_voters_keep_one_history_beside_a_liar_and_go_on_after_it() {
    let stuck = run(Cast::Five, 0..2_000);
    assert!(stuck.is_empty(), "{}", stuck.join("\n"));
}

#[test]
fn three_voters_keep_one_history_however_many_fail_beside_the_liar() {
    let stuck = run(Cast::Three, TOGETHER_SEEDS..TOGETHER_SEEDS + 10_000);
    assert!(stuck.len() <= 72, "more ranges stay stopped than were known to: {stuck:#?}");
}

#[test]
fn so_they_do_if_deposits_leave_as_soon_as_their_entries_are_synced() {
    let first = EAGER_SEEDS + TOGETHER_SEEDS;
    for (cast, count) in [(Cast::Three, 5_000), (Cast::Five, 1_000), (Cast::Move, 2_000)] {
        assert!(run(cast, first..first + count).len() as u64 <= count / 100);
    }
}

/// Nodes deposit in that way, so it is held to the seeds and the ceilings of the other tests.
fn assert_no_worse_if_eager(cast: Cast, first: u64, count: u64, known: usize) {
    let stuck = run_adding(EAGER_SEEDS, cast, first..first + count);
    assert!(stuck.len() <= known, "more ranges stay stopped than were known to: {stuck:#?}");
}

#[test]
#[should_panic(expected = "more ranges stay stopped than were known to")]
fn known_issue_eager_deposits_stop_no_more_ranges_of_three_voters_that_fail_together() {
    assert_no_worse_if_eager(Cast::Three, TOGETHER_SEEDS, 10_000, 72);
}

#[test]
fn eager_deposits_stop_no_more_ranges_of_five_voters() {
    assert_no_worse_if_eager(Cast::Five, TOGETHER_SEEDS, 2_000, 7);
}

#[test]
fn eager_deposits_stop_no_more_moves() {
    assert_no_worse_if_eager(Cast::Move, TOGETHER_SEEDS, 3_000, 25);
}

#[test]
fn eager_deposits_stop_no_range_whose_copies_fail_one_at_a_time() {
    assert_no_worse_if_eager(Cast::Three, 0, 10_000, 0);
}

#[test]
fn eager_deposits_stop_no_more_ranges_that_operators_have_vouched_for() {
    assert_no_worse_if_eager(Cast::Three, VOUCHED_SEEDS, 3_000, 1);
}

#[test]
fn eager_deposits_back_no_other_history_after_a_disk_is_lost() {
    run_adding(EAGER_SEEDS, Cast::Three, EMPTIED_SEEDS..EMPTIED_SEEDS + 10_000);
}

#[test]
fn a_liar_that_shows_any_affidavit_again_parts_no_history() {
    for (cast, added) in [(Cast::Three, 0), (Cast::Three, EMPTIED_SEEDS), (Cast::Five, 0), (Cast::Move, 0)] {
        let first = AFFIDAVIT_SEEDS + EAGER_SEEDS + TOGETHER_SEEDS + added;
        assert!(run(cast, first..first + 3_000).len() <= 30);
    }
}

#[test]
fn five_voters_keep_one_history_however_many_fail_beside_the_liar() {
    let stuck = run(Cast::Five, TOGETHER_SEEDS..TOGETHER_SEEDS + 2_000);
    assert!(stuck.len() <= 7, "more ranges stay stopped than were known to: {stuck:#?}");
}

#[test]
fn a_move_keeps_one_history_however_many_fail_beside_the_liar() {
    let stuck = run(Cast::Move, TOGETHER_SEEDS..TOGETHER_SEEDS + 3_000);
    assert!(stuck.len() <= 25, "more ranges stay stopped than were known to: {stuck:#?}");
}

#[test]
fn three_voters_back_no_other_history_after_one_has_lost_its_disk_beside_a_liar() {
    run(Cast::Three, EMPTIED_SEEDS..EMPTIED_SEEDS + 10_000);
}

#[test]
fn a_late_word_that_an_entry_is_overruled_releases_nothing_that_was_passed_since() {
    for seed in [38_541, 135_403] {
        assert_eq!(outcome(Cast::Three, seed, &range::plan(seed), false).map(drop), Ok(()));
    }
}

/// Each range may stay stopped, since a restarted copy cannot tell which of two histories was answered.
#[test]
fn a_copy_that_restarts_gives_up_nothing_that_it_or_its_peer_has_passed() {
    let other_history = [103_038, 8_589_994_928, 8_590_014_905, 8_590_031_519];
    let [early_word, unsynced_credit, same_position] = [8_589_958_347, 8_589_993_527, 8_590_009_212];
    for seed in other_history.into_iter().chain([early_word, unsynced_credit, same_position]) {
        let outcome = outcome(Cast::Three, seed, &range::plan(seed), false);
        assert!(outcome.as_ref().err().is_none_or(|it| it.ends_with(STUCK)), "seed {seed}: {outcome:?}");
    }
}

/// One had answered in a term that its crash then took, and the other had asked for a note of such an entry.
#[test]
fn what_a_copy_says_before_its_sync_hides_none_of_its_next_starts_deposits() {
    for seed in [8_721_037_392, 8_721_179_522] {
        let outcome = outcome(Cast::Three, seed, &range::plan(seed), false);
        assert!(outcome.as_ref().err().is_none_or(|it| it.ends_with(STUCK)), "seed {seed}: {outcome:?}");
    }
}

#[test]
fn a_voter_that_has_left_still_claims_what_it_passed_once_the_liar_is_revoked() {
    let outcome = outcome(Cast::Move, 8_589_946_866, &range::plan(8_589_946_866), false);
    assert!(outcome.as_ref().err().is_none_or(|it| it.ends_with(STUCK)), "{outcome:?}");
}

/// Its disk then shows no more than that it is no voter, as a learner's does.
#[test]
fn so_it_does_after_a_restart() {
    let seed = 8_589_946_866;
    for details in 0..32 {
        let ending = [Event::Sync, Event::Restart].map(|event| (event, details));
        let outcome = outcome(Cast::Move, seed, &[&range::plan(seed)[..], &ending].concat(), false);
        assert!(outcome.as_ref().err().is_none_or(|it| it.ends_with(STUCK)), "{details}: {outcome:?}");
    }
}

#[test]
fn a_learner_that_has_left_a_voter_out_takes_no_history_that_could_replace_that_voters() {
    for seed in [5_919, 15_007] {
        let outcome = outcome(Cast::Move, seed, &range::plan(seed), false);
        assert!(outcome.as_ref().err().is_none_or(|it| it == STUCK), "seed {seed}: {outcome:?}");
    }
}

#[test]
fn a_move_keeps_one_history_beside_a_liar() {
    run(Cast::Move, 0..5_000);
}

/// In each, the learner had applied what no voter had passed, and then stood as a witness or gave an image.
#[test]
fn a_liar_and_a_learner_replace_no_step_of_a_move_that_a_restarted_voter_has_passed() {
    for seed in [284_368_722_971, 284_368_622_779, 9_499_940_115, 9_499_963_677, 9_499_965_920] {
        let outcome = outcome(Cast::Move, seed, &range::plan(seed), false);
        assert!(outcome.as_ref().err().is_none_or(|it| it.ends_with(STUCK)), "seed {seed}: {outcome:?}");
    }
}

#[test]
fn a_voter_that_was_removed_while_it_was_out_gives_no_old_value() {
    for seed in [284_467_876_071, 284_467_919_987] {
        let outcome = outcome(Cast::Move, seed, &range::plan(seed), false);
        assert!(outcome.as_ref().err().is_none_or(|it| it.ends_with(STUCK)), "seed {seed}: {outcome:?}");
    }
}

/// The liar is the learner. A voter that was left out is asked to overrule an entry before it has collected the deposit.
#[test]
fn a_revoked_learner_and_a_voter_that_was_out_release_no_passed_entry() {
    let outcome = outcome(Cast::Move, 284_467_935_953, &range::plan(284_467_935_953), false);
    assert!(outcome.as_ref().err().is_none_or(|it| it.ends_with(STUCK)), "{outcome:?}");
}

#[test]
#[should_panic(expected = "the range commits nothing once the liar is revoked")]
fn known_issue_a_move_goes_on_once_the_liar_is_revoked() {
    outcome(Cast::Move, 8_589_934_978, &range::plan(8_589_934_978), false).unwrap();
}

#[test]
#[should_panic(expected = "the range commits nothing once the liar is revoked")]
fn known_issue_three_voters_go_on_once_the_liar_is_revoked() {
    let stuck = run(Cast::Three, TOGETHER_SEEDS..TOGETHER_SEEDS + 1_000);
    assert!(stuck.is_empty(), "{}", stuck.join("\n"));
}

#[test]
fn a_liar_and_a_learner_replace_no_history_of_a_voter_that_approvers_have_lost() {
    for seed in [5_919, 8_589_935_595] {
        let outcome = outcome(Cast::Move, STRICT_SEEDS + seed, &range::plan(seed), false);
        assert!(outcome.as_ref().err().is_none_or(|it| it == STUCK), "{seed}: {outcome:?}");
    }
}

#[test]
#[should_panic(expected = "applies another history")]
fn known_issue_a_liar_spoils_no_follower_that_its_deposed_leader_has_left_out() {
    let seed = 8_589_943_988;
    outcome(Cast::Three, STRICT_SEEDS + seed, &range::plan(seed), false).unwrap();
}

#[test]
fn three_voters_back_no_other_history_after_a_lost_disk_and_a_restart_beside_a_liar() {
    let first = EMPTIED_SEEDS + TOGETHER_SEEDS;
    run(Cast::Three, first..first + 5_000);
}

#[test]
fn an_emptied_copy_of_five_keeps_what_the_others_have_promised_it() {
    assert_eq!(lose_the_only_disk_that_has_passed(), None);
}

#[test]
fn five_voters_back_no_other_history_after_a_lost_disk_beside_a_liar() {
    for first in [EMPTIED_SEEDS, EMPTIED_SEEDS + TOGETHER_SEEDS] {
        run(Cast::Five, first..first + 2_000);
    }
}

#[test]
fn a_vouch_ends_a_stalemate_between_two_restarted_voters_once_the_liar_is_revoked() {
    for seed in [8_589_934_991, 8_589_935_049] {
        let outcome = outcome(Cast::Three, seed, &range::plan(seed), false);
        assert!(outcome.as_ref().err().is_none_or(|it| it == STUCK), "seed {seed}: {outcome:?}");
    }
}
