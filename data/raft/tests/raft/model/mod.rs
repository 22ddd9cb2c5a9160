//! Explores every state that real copies can reach within small bounds.
//!
//! `group` has long histories, with the copies' accounts left out. `whole` has short ones, with nothing left out.
//! Each guard of the protocol is taken out in turn by `verify/mutations`, and a check here must then fail.

mod copies;
mod group;
mod whole;

use std::collections::VecDeque;
use std::hash::{BuildHasher, Hash};
use std::rc::Rc;

use foldhash::HashSet;
use foldhash::quality::FixedState;

use group::{Bounds, Group, Move, OUTLASTS_RACK};
use whole::{Events, Whole};

/// A table that grows needs three times its room for a moment, so the states are spread over many.
const TABLES: usize = 251;

trait Model {
    type State: Hash;

    fn successors(&mut self, state: &Self::State, next: &mut Vec<Self::State>);

    /// The first property that the state breaks.
    fn check(&mut self, state: &Self::State) -> Result<(), &'static str>;

    /// What no state has shown, once all have been checked. A search that stops short of its subject proves nothing.
    fn check_reach(&self) -> Result<(), &'static str> {
        Ok(())
    }

    fn describe(&self, state: &Self::State) -> String;
}

/// A state, and the way to it. It lasts only while a state that follows from it has yet to be explored.
struct Trail<S>(S, Option<Rc<Self>>);

/// Returns the number of states, or a broken property and a shortest way to break it.
///
/// A state that has been seen is known by a hash of 64 bits. Among a hundred million, two share one in 1 search of 3,700.
fn explore<M: Model>((mut group, first): (M, M::State)) -> Result<usize, String> {
    let mut seen = vec![HashSet::<u64>::default(); TABLES];
    let mut is_new = |state: &M::State| {
        let hash = FixedState::default().hash_one(state);
        seen[hash as usize % TABLES].insert(hash)
    };
    is_new(&first);
    let (mut count, mut next, mut queue) = (0, Vec::new(), VecDeque::from([Rc::new(Trail(first, None))]));
    while let Some(trail) = queue.pop_front() {
        if let Err(property) = group.check(&trail.0) {
            let path = std::iter::successors(Some(&trail), |trail| trail.1.as_ref());
            let mut steps: Vec<_> = path.map(|trail| group.describe(&trail.0)).collect();
            steps.reverse();
            return Err(format!("it is not true that {property}\n{}", steps.join("\n")));
        }
        group.successors(&trail.0, &mut next);
        queue
            .extend(next.drain(..).filter(&mut is_new).map(|next| Rc::new(Trail(next, Some(trail.clone())))));
        count += 1;
    }
    group.check_reach().map_err(|property| format!("it is not true that {property}, among {count}"))?;
    Ok(count)
}

fn check(bounds: Bounds) {
    println!(
        "{bounds:?}: {} states",
        explore(Group::new(bounds)).unwrap_or_else(|broken| panic!("{broken}"))
    );
}

fn check_whole(events: Events, sends_early: bool) {
    let states = explore(Whole::new(events, sends_early)).unwrap_or_else(|broken| panic!("{broken}"));
    println!("{events:?}: {states} states");
}

fn check_with_accounts(events: Events) {
    check_whole(events, false);
}

const NOTHING: Bounds = Bounds {
    terms: 2,
    puts: 0,
    restarts: 0,
    old_disk: false,
    late_messages: false,
    restored_stop: false,
    whole_stop: false,
    shut_out: false,
    moves: Move::None,
    outlasts_rack: false,
};
const RECOVERY: Bounds = Bounds { old_disk: true, late_messages: true, ..NOTHING };
const MOVE: Bounds = Bounds { moves: Move::Joint, outlasts_rack: true, ..NOTHING };
const PLAIN_MOVE: Bounds = Bounds { moves: Move::Plain, ..NOTHING };

#[test]
fn an_old_disk_costs_no_commit_and_elects_no_second_leader() {
    check(RECOVERY);
}

#[test]
fn a_restart_that_loses_an_unsynced_entry_costs_no_commit() {
    check(Bounds { restarts: 1, old_disk: false, ..RECOVERY });
}

#[test]
fn a_stop_that_is_restored_after_a_later_start_never_passes_for_current() {
    check(Bounds { restored_stop: true, puts: 1, ..NOTHING });
}

#[test]
fn a_clean_restart_of_the_whole_range_costs_no_commit_whichever_voter_is_silent() {
    check(Bounds { whole_stop: true, puts: 1, ..NOTHING });
}

#[test]
fn a_disk_that_had_shut_a_voter_out_costs_no_commit_although_the_leader_dies_before_its_own_sync() {
    check(Bounds { shut_out: true, puts: 1, restarts: 1, ..NOTHING });
}

#[test]
fn a_move_loses_nothing_and_can_always_elect() {
    check(MOVE);
}

#[test]
fn a_plain_promotion_is_as_safe_but_needs_the_rack_of_its_two_ends() {
    check(PLAIN_MOVE);
    let broken = explore(Group::new(Bounds { outlasts_rack: true, ..PLAIN_MOVE }));
    assert!(broken.is_err_and(|broken| broken.contains(OUTLASTS_RACK)));
}

#[test]
fn accounts_hold_while_writes_overlap() {
    check_with_accounts(Events { puts: 3, restarts: 0, troubles: 0 });
}

#[test]
fn accounts_hold_through_a_restart_at_any_moment_of_a_write() {
    check_with_accounts(Events { puts: 1, restarts: 1, troubles: 0 });
}

#[test]
fn accounts_hold_through_a_cut_or_a_slow_link_at_any_moment_of_two_writes() {
    check_with_accounts(Events { puts: 2, restarts: 0, troubles: 1 });
}

#[test]
fn accounts_hold_through_a_restart_beside_a_cut_or_a_slow_link() {
    check_with_accounts(Events { puts: 0, restarts: 1, troubles: 1 });
}

#[test]
fn early_entries_keep_the_accounts_and_stop_no_range() {
    for (puts, restarts, troubles) in [(2, 0, 0), (1, 1, 0), (1, 0, 1)] {
        check_whole(Events { puts, restarts, troubles }, true);
    }
}

/// Each of these takes minutes and gigabytes.
mod larger {
    use super::*;

    #[test]
    #[ignore]
    fn accounts_with_a_write_a_restart_and_a_cut() {
        check_with_accounts(Events { puts: 1, restarts: 1, troubles: 1 });
    }

    #[test]
    #[ignore]
    fn an_old_disk_and_a_restart() {
        check(Bounds { restarts: 1, ..RECOVERY });
    }

    #[test]
    #[ignore]
    fn an_old_disk_and_a_write() {
        check(Bounds { puts: 1, ..RECOVERY });
    }

    #[test]
    #[ignore]
    fn a_restored_stop_and_late_messages() {
        check(Bounds { restored_stop: true, late_messages: true, ..NOTHING });
    }

    #[test]
    #[ignore]
    fn a_whole_stop_and_a_restored_one() {
        check(Bounds { whole_stop: true, restored_stop: true, ..NOTHING });
    }

    #[test]
    #[ignore]
    fn a_move_and_a_restored_stop() {
        check(Bounds { restored_stop: true, ..MOVE });
    }

    #[test]
    #[ignore]
    fn a_move_and_a_lost_disk() {
        check(Bounds { old_disk: true, ..MOVE });
    }

    #[test]
    #[ignore]
    fn a_plain_promotion_and_a_lost_disk() {
        check(Bounds { old_disk: true, ..PLAIN_MOVE });
    }

    #[test]
    #[ignore]
    fn a_move_and_a_restart() {
        check(Bounds { restarts: 1, ..MOVE });
    }

    #[test]
    #[ignore]
    fn a_move_and_late_messages() {
        check(Bounds { late_messages: true, ..MOVE });
    }

    #[test]
    #[ignore]
    fn a_move_through_three_terms() {
        check(Bounds { terms: 3, ..MOVE });
    }
}
