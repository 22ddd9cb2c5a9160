//! Decides which runs to merge.
//!
//! Runs are tiered: one is merged once those newer than it weigh three times as much, so a row is rewritten
//! about once each time the data around it grows fourfold. That costs less CPU than keeping levels, and the
//! row cache and Bloom filters hide the extra runs from most reads. The oldest run is merged sooner, as
//! that is what frees the space of overwritten and deleted rows.

use super::run::Run;

/// Checkpoints wait while a space has this many runs.
pub const RUNS_MAX: usize = 48;
/// Past this many runs, one is merged as soon as the newer ones equal it. Weights must then double from run
/// to run to escape a merge, so there is always one to do before [`RUNS_MAX`].
pub const RUNS_CROWDED: usize = 16;
const TIER_RATIO: u64 = 3;

#[derive(Clone, Copy, Default)]
pub struct Size {
    bytes: u64,
    rows: u64,
    deletes: u64,
}

impl From<&Run> for Size {
    fn from(run: &Run) -> Self {
        run.0.iter().map(|piece| &piece.table.facts).fold(Self::default(), |size, facts| Self {
            bytes: size.bytes + facts.bytes,
            rows: size.rows + facts.rows,
            deletes: size.deletes + facts.deletes,
        })
    }
}

/// Returns the oldest run to merge with all that are newer. Runs before `free` are in a merge already. Runs
/// lighter than `floor_bytes` count as equal.
pub fn choose(runs: &[Size], free: usize, floor_bytes: u64, nearly_full: bool) -> Option<usize> {
    let (oldest, newer) = runs.split_first()?;
    if free == 0 && !newer.is_empty() {
        // A delete is small, but it frees a whole row.
        let row_bytes = oldest.bytes / oldest.rows.max(1);
        let replaced: u64 = newer.iter().map(|run| run.bytes + run.deletes * row_bytes).sum();
        let has_deletes = newer.iter().any(|run| run.deletes > 0);
        if replaced >= (oldest.bytes / 2).max(floor_bytes) || nearly_full && has_deletes {
            return Some(0);
        }
    }
    let ratio = if runs.len() > RUNS_CROWDED { 1 } else { TIER_RATIO };
    let weight = |run: &Size| run.bytes.max(floor_bytes);
    (free..runs.len()).find(|&at| runs[at + 1..].iter().map(weight).sum::<u64>() >= weight(&runs[at]) * ratio)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sizes(bytes: &[u64]) -> Vec<Size> {
        bytes.iter().map(|&bytes| Size { bytes, rows: bytes / 10, deletes: 0 }).collect()
    }

    #[test]
    fn four_like_runs_merge_and_three_do_not() {
        assert_eq!(choose(&sizes(&[9000, 100, 100, 100]), 0, 1, false), None);
        assert_eq!(choose(&sizes(&[9000, 100, 100, 100, 100]), 0, 1, false), Some(1));
        assert_eq!(choose(&sizes(&[9000, 100, 100, 100, 100]), 2, 1, false), None);
    }

    #[test]
    fn deletes_weigh_as_much_as_the_rows_they_free() {
        let runs = |deletes| [sizes(&[9000])[0], Size { bytes: deletes, rows: deletes, deletes }];
        assert_eq!(choose(&runs(100), 0, 1, false), None);
        assert_eq!(choose(&runs(500), 0, 1, false), Some(0));
        assert_eq!(choose(&runs(1), 0, 1, true), Some(0));
    }

    #[test]
    fn runs_that_shrink_slowly_cannot_reach_the_limit() {
        let bytes: Vec<_> = (0..RUNS_MAX as i32).rev().map(|age| 1.4_f64.powi(age) as u64).collect();
        assert!(choose(&sizes(&bytes), 1, 1, false).is_some());
    }
}
