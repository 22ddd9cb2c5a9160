//! Seeds whose clients also move money between ranges, in transactions across tags.

use countersign_sim::{Mode, Tally, run_paying};
use rayon::prelude::*;

fn run_all(mode: Mode, seeds: u64) {
    let mut total = Tally::default();
    for result in
        (0..seeds).into_par_iter().map(|seed| run_paying(seed, mode, true, None)).collect::<Vec<_>>()
    {
        total.merge(&result.unwrap_or_else(|failure| panic!("{failure}")));
    }
    for what in ["payments across tags", "audits across tags", "snapshots of payments read"] {
        assert!(total.count(what) >= seeds, "the seeds had few {what}:\n{total}");
    }
}

#[test]
fn payments_stay_whole_and_in_one_order_while_much_goes_wrong() {
    run_all(Mode::Promises, 24);
}

#[test]
fn they_do_so_beside_a_lying_node() {
    run_all(Mode::Liar, 12);
}
