//! Splits, and the seeds that their children draw.
//!
//! A child starts with its parent's seed, and so in its parent's window. Only once the split's receipt is in
//! the log do approvers reveal their random outputs for a later round, from which the child's own seed
//! comes. Nobody who asks for a split can know where the child will go.

use countersign_types::beacon::Share;
use countersign_types::block::QUORUM;
use countersign_types::charter::Endorsed;
use countersign_types::order::{Order, Task};
use countersign_types::{Bytes, Hash, Height, Millis, RangeId, Role, Version};

use crate::bounds::{DRAW_BURST, DRAW_INTERVAL_MS, SPLITS_PER_MINUTE};
use crate::map::range::{Range, seconds};
use crate::{Map, OperatorSplit, Refusal, Stage, is_boundary};

pub(crate) fn seed_from(hash: Hash) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|i| hash.0[i]))
}

impl Map {
    pub(crate) fn is_inner_boundary(&self, id: RangeId, at: &[u8]) -> bool {
        is_boundary(at) && self.span(id).is_some_and(|span| span.contains(at) && span.start != at)
    }

    /// A split excludes a move, so it must not take the place of a repair.
    fn check_split(&self, id: RangeId, version: Version, at: &[u8]) -> Result<&Range, Refusal> {
        let range = self.idle_range(id, version)?;
        if !self.is_inner_boundary(id, at) {
            return Err(Refusal::BadBoundary);
        }
        match self.due(id) {
            Some(Err(crate::Obstacle::NoMajority)) => Err(Refusal::NoMajority),
            Some(Ok(_)) if self.index.wounded.contains(&id) => Err(Refusal::OtherCopyDown),
            _ => Ok(range),
        }
    }

    /// Whether a range's own wish to split can be granted.
    pub(crate) fn may_split(&self, time_ms: Millis, id: RangeId, version: Version, at: &[u8]) -> bool {
        self.state.splits.left(time_ms, SPLITS_PER_MINUTE) > 0
            && self.check_split(id, version, at).is_ok_and(|range| range.whole_until <= seconds(time_ms))
    }

    pub(crate) fn admit_operator_split(&self, split: &Endorsed<OperatorSplit>) -> Result<(), Refusal> {
        self.check_endorsed(split)?;
        self.check_operator_split(&split.value)
    }

    /// Whether a split would be accepted, once it is signed.
    pub fn check_operator_split(&self, split: &OperatorSplit) -> Result<(), Refusal> {
        self.check_split(split.range, split.version, &split.at).map(drop)
    }

    /// The random value that these shares give, if they settle the open round.
    pub(crate) fn beacon(&self, round: u64, shares: &[Share]) -> Result<Hash, Refusal> {
        if self.state.draw != Some(round) {
            return Err(Refusal::NothingNew);
        }
        // Exactly three, in one order, so that a proposer has as few outcomes as possible to choose among.
        let mut shares: Vec<&Share> = shares.iter().collect();
        shares.sort_unstable_by_key(|share| share.signer);
        if shares.len() != QUORUM || !shares.is_sorted_by(|a, b| a.signer < b.signer) {
            return Err(Refusal::BadDraw);
        }
        let output = |share: &&Share| {
            self.charter.role(share.signer).filter(|&role| role == Role::Approver)?;
            share.output(&self.state.cluster, &self.charter, round)
        };
        let outputs: Option<Vec<Hash>> = shares.iter().map(output).collect();
        outputs.map(|outputs| Hash::of("beacon", &outputs)).ok_or(Refusal::BadDraw)
    }
}

impl Stage<'_> {
    pub(crate) fn order_split(&mut self, id: RangeId, at: &[u8], endorsed: bool) {
        if !endorsed {
            let state = &mut self.map.state;
            state.splits.spend(state.time_ms, SPLITS_PER_MINUTE);
        }
        // The key is copied so that the map does not keep the whole message that it came in.
        let task = Task::Split { at: Bytes::copy_from_slice(at), child: self.reserve_range_id() };
        let order = Order { range: id, version: self.map.version(id).unwrap_or_default(), task };
        self.change(id, |range| {
            let activity = range.activity_mut();
            (activity.order, activity.endorsed) = (Some(order.clone()), endorsed);
        });
        self.applied.orders.push(order);
    }

    /// Only the child's keys get a new window, so only the child's lineage pays for the draw.
    pub(crate) fn create_child(&mut self, parent: RangeId, at: &[u8], child: RangeId, endorsed: bool) {
        let Some(parent) = self.map.range(parent).cloned() else { return };
        while self.map.next_range_id() <= child {
            self.reserve_range_id();
        }
        let (height, now) = (self.map.state.height, seconds(self.map.state.time_ms));
        let repaid = parent.draws_repaid.max(now).saturating_add(seconds(DRAW_INTERVAL_MS));
        let affordable = repaid - now <= seconds(DRAW_BURST * DRAW_INTERVAL_MS);
        self.change(child, |range| {
            *range = Range { start: at.into(), whole_until: 0, ..parent };
            if affordable && !endorsed {
                range.draws_repaid = repaid;
            }
            if affordable || endorsed {
                range.activity_mut().unseeded_since = Some(height);
            }
        });
    }

    pub(crate) fn open_draw(&mut self) {
        if self.map.state.draw.is_none() && !self.map.index.unseeded.is_empty() {
            self.map.state.draw = Some(self.map.state.height);
        }
    }

    pub(crate) fn seed_children(&mut self, round: Height, beacon: Hash) {
        let is_covered = |id: &RangeId| self.map.range(*id).and_then(Range::unseeded_since) <= Some(round);
        let children: Vec<RangeId> = self.map.index.unseeded.iter().copied().filter(is_covered).collect();
        for child in children {
            self.change(child, |range| {
                range.seed = seed_from(Hash::of("child-seed", &(beacon, child)));
                range.activity_mut().unseeded_since = None;
            });
        }
        self.map.state.draw = None;
    }
}
