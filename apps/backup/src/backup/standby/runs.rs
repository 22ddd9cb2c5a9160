//! Decides who may work on which ranges. It does no I/O.
//!
//! Runs that do not agree on where to end must not work side by side, or the keys would open at different beats. So each stage
//! names its *run*, which has a rank and a label. A process first takes its ranges over from lower ranks, whose steps then
//! fail. The label says which share follows the range. Machines' maps differ, but they all see the same labels, and both halves
//! of a split keep theirs.

use anyhow::{Result, ensure};

use crate::backup::limits::MAX_STANDBY_SHARES;
use crate::backup::share::Share;

/// Every promotion's rank is at least this, so a follower that is started again cannot get in its way.
pub const PROMOTING: u64 = 1 << 63;

const LABEL_SHIFT: u32 = 55;
const LABELS: u64 = (MAX_STANDBY_SHARES * MAX_STANDBY_SHARES) as u64;
const _: () = assert!(LABELS << LABEL_SHIFT == PROMOTING);

#[derive(Debug, thiserror::Error)]
#[error("this standby has been promoted or given up")]
pub struct Promoted;

#[derive(Debug, thiserror::Error)]
#[error("another `countersign standby` has taken this one's ranges over")]
pub struct Displaced;

/// 0 if no process holds the range.
pub fn rank(run: u64) -> u64 {
    run - label(run)
}

/// That of the share 1/1 is 0, as in the runs of earlier releases.
pub fn label(run: u64) -> u64 {
    run & ((LABELS - 1) << LABEL_SHIFT)
}

pub fn label_of(Share { index, count }: Share) -> u64 {
    (((count - 1) * MAX_STANDBY_SHARES + index - 1) as u64) << LABEL_SHIFT
}

fn count(run: u64) -> usize {
    (label(run) >> LABEL_SHIFT) as usize / MAX_STANDBY_SHARES + 1
}

/// Above all these, and no lower than `least`. Two that are chosen at once differ by `random`.
pub fn rank_above(runs: &[u64], least: u64, random: u32) -> u64 {
    let highest = runs.iter().map(|&it| rank(it)).fold(least, u64::max);
    (highest | u64::from(u32::MAX)).saturating_add(1 + u64::from(random))
}

/// What a process does with the ranges before it works on them. Each has an entry, which is `None` if it is left alone.
#[derive(Debug, PartialEq)]
pub enum Claim {
    /// It gives them these runs, and works on them.
    Take(Vec<Option<u64>>),
    /// It gives them these runs, which have no rank, and looks again. No share begins until every range has a label.
    Label(Vec<Option<u64>>),
}

/// It leaves the labels, so that the shares go on as before if it fails.
pub fn claim_for_promotion(runs: &[u64], own: u64) -> Result<Claim> {
    ensure!(runs.iter().all(|&it| rank(it) <= own), Displaced);
    Ok(Claim::Take(runs.iter().map(|&it| Some(own + label(it))).collect()))
}

/// `runs` are those of all the ranges, in the order of their keys.
pub fn claim_for_share(runs: &[u64], share: Share, own: u64, has_followed: bool) -> Result<Claim> {
    ensure!(runs.iter().all(|&it| it < PROMOTING), Promoted);
    let (own_label, is_stray) = (label_of(share), |run| count(run) != share.count);
    let is_newer = |&run: &u64| match is_stray(run) {
        // Labels without a rank show that another number of shares is beginning.
        true => rank(run) > own || (has_followed && rank(run) == 0 && run > 0),
        false => rank(run) > own && label(run) == own_label,
    };
    ensure!(!runs.iter().any(is_newer), Displaced);
    let is_own = |run| label(run) == own_label || is_stray(run);
    // A share that has begun would never hear of a range that was labelled for it now.
    let have_others_begun = runs.iter().any(|&it| !is_own(it) && rank(it) > 0);
    if share.count > 1 && !have_others_begun && runs.iter().any(|&it| is_stray(it)) {
        // Neighbours go to different shares, since busy keys are often neighbours.
        let dealt = |place: usize| label_of(Share { index: place % share.count + 1, ..share });
        let labels = runs.iter().enumerate().map(|(place, &it)| is_stray(it).then(|| dealt(place)));
        return Ok(Claim::Label(labels.collect()));
    }
    ensure!(
        runs.iter().any(|&it| is_own(it)),
        "no range is left for the share {share}; give all the followers a smaller number of shares"
    );
    Ok(Claim::Take(runs.iter().map(|&it| is_own(it).then_some(own + own_label)).collect()))
}
