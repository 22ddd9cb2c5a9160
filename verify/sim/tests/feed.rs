//! Seeds with the change feed on, which is compared with what clients were told.

use countersign_sim::{Mode, Tally, run_feeding};
use rayon::prelude::*;

/// A seed with a gap is checked less, so most must have none.
fn run_all(mode: Mode, seeds: u64) -> Tally {
    let results = Vec::from_par_iter((0..seeds).into_par_iter().map(|seed| run_feeding(seed, mode, None)));
    let mut total = Tally::default();
    results.into_iter().for_each(|it| total.merge(&it.unwrap_or_else(|failure| panic!("{failure}"))));
    assert!(total.count("feed: seeds with no gap") > seeds / 2, "{total}");
    total
}

#[test]
fn the_feed_has_every_write_once_and_in_order_while_much_goes_wrong() {
    assert!(run_all(Mode::Promises, 12).count("feed: records") > 1_000);
}

#[test]
fn it_does_so_beside_a_node_that_lies_to_feeders_too() {
    let total = run_all(Mode::Liar, 8);
    for lie in ["lie: false stamp", "lie: false standing", "lie: false records"] {
        assert!(total.count(lie) > 0, "no seed had any {lie:?}:\n{total}");
    }
}
