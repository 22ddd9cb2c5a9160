//! Decides which runs to merge.
//!
//! Runs are tiered: one is merged once those newer than it weigh three times as much, so a row is rewritten
//! about once each time the data around it grows fourfold. That costs less CPU than keeping levels, and the
//! row cache and Bloom filters hide the extra runs from most reads. The oldest run is merged sooner, as
//! that is what frees the space of overwritten and deleted rows.

use std::time::Duration;

use crate::limits::*;

/// Whether to merge every run into the oldest. Any newer byte may replace an old one, and `deleted_bytes` of
/// the oldest lie under tombstones. Less than `floor_bytes` is not worth a merge.
///
/// A ledger's new records replace nothing. So the tight bound holds only for what samples have shown to be hidden.
pub fn should_merge_all(
    run_bytes: &[u64],
    (deleted_bytes, hidden_bytes): (u64, u64),
    floor_bytes: u64,
    since_last: Duration,
) -> bool {
    let Some((oldest, newer)) = run_bytes.split_first() else { return false };
    let is_tight = since_last >= LOOSE_FOR && deleted_bytes.max(hidden_bytes) >= oldest / SHOWN_PART;
    let loose_part = if since_last < LOOSE_FOR { LATELY_PART } else { LOOSE_PART };
    let part = if is_tight { TIGHT_PART } else { loose_part };
    newer.iter().sum::<u64>() + deleted_bytes >= (oldest / part).max(floor_bytes)
}

/// Whether a merge into the oldest run should stop resting, since the store may be past its target.
pub fn is_overdue(run_bytes: &[u64], deleted_bytes: u64, since_start: Duration) -> bool {
    since_start >= RESTS_FOR
        && run_bytes[1..].iter().sum::<u64>() + deleted_bytes > run_bytes[0] / OVERDUE_PART
}

/// Returns the oldest run to merge with all that are newer. Runs before `free` are in a merge already. Runs
/// lighter than `floor_bytes` count as equal.
pub fn choose_tier(run_bytes: &[u64], free: usize, floor_bytes: u64) -> Option<usize> {
    let ratio = if run_bytes.len() > RUNS_CROWDED { 1 } else { TIER_RATIO };
    let weight = |bytes: &u64| floor_bytes.max(*bytes);
    (free..run_bytes.len())
        .find(|&at| run_bytes[at + 1..].iter().map(weight).sum::<u64>() >= weight(&run_bytes[at]) * ratio)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn four_like_runs_merge_and_three_do_not() {
        assert_eq!(choose_tier(&[9000, 100, 100, 100], 0, 1), None);
        assert_eq!(choose_tier(&[9000, 100, 100, 100, 100], 0, 1), Some(1));
        assert_eq!(choose_tier(&[9000, 100, 100, 100, 100], 2, 1), None);
    }

    #[test]
    fn dead_rows_wait_only_while_they_are_few_or_the_last_merge_is_recent() {
        for (newer, deleted) in [(2000, 0), (200, 1600)] {
            assert!(should_merge_all(&[9000, newer], (deleted, newer), 1, LOOSE_FOR));
            assert!(!should_merge_all(&[9000, newer], (0, 0), 1, LOOSE_FOR));
            assert!(!should_merge_all(&[9000, newer], (deleted, newer), 1, Duration::ZERO));
            assert!(!should_merge_all(&[9000, newer / 2], (deleted / 2, newer / 2), 1, LOOSE_FOR));
            assert!(should_merge_all(&[9000, newer * 5], (deleted * 5, 0), 1, Duration::ZERO));
        }
    }

    #[test]
    fn runs_that_shrink_slowly_do_not_escape_merging() {
        let bytes: Vec<_> = (0..RUNS_UNPACED as i32).rev().map(|age| 1.4_f64.powi(age) as u64).collect();
        assert!(choose_tier(&bytes, 1, 1).is_some());
    }
}
