//! What the map knows about one range.

use countersign_types::order::{Order, Outline, Seat, Statement};
use countersign_types::{Hash, Height, Millis, ProcessId, RangeId, RulesVersion, Version};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::bounds::{DRAW_BURST, DRAW_INTERVAL_MS};
use crate::layout::{Layout, Nodes, seed_from};

/// A Unix time, in the coarser unit that keeps [`Range`] small.
pub(crate) type Seconds = u32;

pub(crate) fn seconds(time_ms: Millis) -> Seconds {
    Seconds::try_from(time_ms / 1_000).unwrap_or(Seconds::MAX)
}

fn mark_of(start: &[u8]) -> u64 {
    seed_from(Hash::of("first-key", start))
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Range {
    /// Its span ends where the next range's begins.
    pub start: Box<[u8]>,
    /// Sorted by node. Empty if the id is only reserved for a split, or the range was rebuilt or merged.
    pub voters: SmallVec<[Seat; 3]>,
    pub version: Version,
    pub seed: u64,
    /// The last block that changed anything that a command for this range is judged by.
    pub changed_at: Height,
    /// R8: no balance move before this.
    pub rests_until: Seconds,
    /// Set when the voters abandon a split, so that one lying voter cannot keep the range busy.
    pub whole_until: Seconds,
    /// When its lineage will have earned back all the seeds that it has drawn.
    pub draws_repaid: Seconds,
    /// Whether it may merge into the range below. It may not if operators chose its first key.
    pub is_loose: bool,
    /// Until then, some of its keys may have come back to it in a merge since they last drew a seed.
    pub merged_until: Seconds,
    /// The next range id when it drew its window. Ranges above it from that id on were split off since.
    pub heirs_from: RangeId,
    /// The lowest id among the ranges that it has taken in, if that is below its own. Otherwise 0.
    pub eldest_absorbed: RangeId,
    /// Until then operators have ordered it to merge into the range below.
    pub merge_ordered_until: Seconds,
    /// Absent for nearly every range, nearly all the time.
    pub activity: Option<Box<Activity>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Activity {
    pub order: Option<Order>,
    /// Why the open split was ordered.
    pub reason: SplitReason,
    /// Statements that wait for a majority.
    pub votes: Vec<Vote>,
    /// Stalled nodes, each left out of the window until a time. One that is a voter is due for repair.
    pub skips: Vec<(ProcessId, Millis)>,
    pub draw: Draw,
    pub tie: Tie,
}

/// What a range has to do with another. The first two are encoded like the `Option` of the first rules.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Tie {
    #[default]
    None,
    /// With the node whose copy it starts from.
    RebuiltFrom(RangeId, ProcessId),
    /// It is to merge into this range, whose nodes are its window meanwhile.
    Joining(RangeId, Nodes),
    Awaiting(RangeId),
    /// It begins no merge before this time.
    Apart(Millis),
    /// It has paid for the draw of this range below it, and so may merge into it although it is no heir.
    Guest(RangeId),
}

/// It decides what the voters must see before they consent, and whether the child draws a seed. The first two are
/// encoded like the `bool` of the first rules.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SplitReason {
    /// A voter asked, on grounds that the others cannot check exactly.
    #[default]
    Wish,
    Operators,
    /// A voter says that the lower half holds much data.
    Size,
}

/// Whether a split's child is owed a seed of its own. The first two are encoded like the `Option` of the first rules.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Draw {
    #[default]
    NotOwed,
    /// In the first round of the beacon at or above this height.
    Since(Height),
    /// Once its voters are all in the window that it has now.
    WhenHome,
    /// It has drawn while the dial was turning, and goes to its window without waiting for that.
    Fresh,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Vote {
    pub signer: ProcessId,
    pub statement: Statement,
    pub until_ms: Millis,
}

impl Range {
    pub fn exists(&self) -> bool {
        !self.voters.is_empty()
    }

    /// What [`Self::draws_repaid`] would be after one more draw, if the budget has one.
    pub fn repaid_after_draw(&self, time_ms: Millis) -> Option<Seconds> {
        let now = seconds(time_ms);
        let repaid = self.draws_repaid.max(now).saturating_add(seconds(DRAW_INTERVAL_MS));
        (repaid - now <= seconds(DRAW_BURST * DRAW_INTERVAL_MS)).then_some(repaid)
    }

    pub fn nodes(&self) -> impl Iterator<Item = ProcessId> {
        self.voters.iter().map(|seat| seat.node)
    }

    /// The voters that are neither dead, nor retired, nor attested to be stalled.
    pub fn healthy(&self, layout: &Layout) -> impl Iterator<Item = ProcessId> {
        self.nodes().filter(|&node| layout.is_live(node) && !self.skips(node))
    }

    pub fn seat_of(&self, node: ProcessId) -> Option<Seat> {
        self.voters.iter().copied().find(|seat| seat.node == node)
    }

    pub fn majority(&self) -> usize {
        self.voters.len() / 2 + 1
    }

    pub fn order(&self) -> Option<&Order> {
        self.activity.as_ref()?.order.as_ref()
    }

    /// The seats that the open order adds and removes.
    pub fn moving(&self) -> (&[Seat], &[Seat]) {
        self.order().map_or((&[], &[]), |order| (order.task.arriving(), order.task.leaving()))
    }

    /// Nodes that may hold a copy now: until the receipt, both ends of a move do.
    pub fn holders(&self) -> impl Iterator<Item = ProcessId> {
        self.nodes().chain(self.moving().0.iter().map(|seat| seat.node))
    }

    /// Nodes that will hold a copy once the open order is carried out.
    pub fn planned(&self) -> impl Iterator<Item = ProcessId> {
        self.holders().filter(|&node| self.moving().1.iter().all(|seat| seat.node != node))
    }

    pub fn skipped(&self) -> Nodes {
        let mut nodes = self.skip_entries();
        nodes.dedup();
        nodes
    }

    /// The skipped nodes that not even a repair with nowhere else to go may try yet.
    pub fn barred(&self) -> Nodes {
        let is_barred = |entries: &&[ProcessId]| entries.len() > 1 || self.seat_of(entries[0]).is_some();
        self.skip_entries().chunk_by(PartialEq::eq).filter(is_barred).map(|entries| entries[0]).collect()
    }

    fn skip_entries(&self) -> Nodes {
        self.activity.iter().flat_map(|activity| &activity.skips).map(|&(node, _)| node).collect()
    }

    pub fn window(&self, layout: &Layout) -> Nodes {
        match self.tie() {
            Tie::Joining(_, nodes) => nodes.clone(),
            _ => layout.window(self.seed, &self.skipped()),
        }
    }

    pub fn tie(&self) -> &Tie {
        self.activity.as_ref().map_or(&Tie::None, |activity| &activity.tie)
    }

    /// The other range of the merge that it is in.
    pub fn partner(&self) -> Option<RangeId> {
        if let Tie::Joining(partner, _) | Tie::Awaiting(partner) = self.tie() { Some(*partner) } else { None }
    }

    /// All that a merge leaves of a range. Since version 4 of the rules, its seed stands for the first key that it had.
    pub fn merged(changed_at: Height, start: &[u8], rules: RulesVersion) -> Self {
        let seed = if rules >= RulesVersion::V4 { mark_of(start) } else { 0 };
        Self { is_loose: true, changed_at, seed, ..Self::default() }
    }

    /// Whether the id is, or was, given to a range with another first key.
    pub fn began_elsewhere(&self, start: &[u8]) -> bool {
        if self.is_merged() {
            self.seed != 0 && self.seed != mark_of(start)
        } else {
            *self.start != *start && *self != Self::default()
        }
    }

    /// What nodes have said of the ranges that begin among its keys.
    pub fn outlines(&self) -> impl Iterator<Item = (ProcessId, &Outline)> + Clone {
        self.votes().iter().filter_map(|vote| match &vote.statement {
            Statement::Knows(outline) => Some((vote.signer, &**outline)),
            _ => None,
        })
    }

    pub fn is_merged(&self) -> bool {
        self.is_loose && self.start.is_empty()
    }

    /// Of the skipped nodes that are not voters, it keeps the `most` latest. An older one gets another try.
    /// A node has a second entry for as long as it is [barred](Self::barred).
    pub fn skip(&mut self, node: ProcessId, (barred_ms, until_ms): (Option<Millis>, Millis), most: usize) {
        self.activity_mut().skips.retain(|skip| skip.0 != node);
        self.activity_mut().skips.extend(barred_ms.into_iter().chain([until_ms]).map(|ms| (node, ms)));
        let learners = self.skipped().into_iter().filter(|&node| self.seat_of(node).is_none());
        let oldest: Nodes = learners.rev().skip(most).collect();
        self.activity_mut().skips.retain(|skip| !oldest.contains(&skip.0));
    }

    pub fn skips(&self, node: ProcessId) -> bool {
        self.activity.as_ref().is_some_and(|activity| activity.skips.iter().any(|skip| skip.0 == node))
    }

    pub fn votes(&self) -> &[Vote] {
        self.activity.as_ref().map_or(&[], |activity| &activity.votes)
    }

    pub fn unseeded_since(&self) -> Option<Height> {
        if let Draw::Since(height) = self.draw() { Some(height) } else { None }
    }

    pub fn draw(&self) -> Draw {
        self.activity.as_ref().map_or(Draw::NotOwed, |activity| activity.draw)
    }

    /// Whether every voter is in the window that the seed gives, whoever has stalled.
    pub fn is_home(&self, layout: &Layout) -> bool {
        let window = layout.window(self.seed, &[]);
        self.nodes().all(|node| window.contains(&node))
    }

    /// When its next vote, skip or rest from merging lapses.
    pub fn expiry_ms(&self) -> Option<Millis> {
        let activity = self.activity.as_ref()?;
        let rest = if let Tie::Apart(until_ms) = activity.tie { Some(until_ms) } else { None };
        let skips = activity.skips.iter().map(|skip| skip.1);
        activity.votes.iter().map(|vote| vote.until_ms).chain(skips).chain(rest).min()
    }

    pub fn expire(&mut self, time_ms: Millis) {
        self.activity_mut().votes.retain(|vote| vote.until_ms > time_ms);
        self.activity_mut().skips.retain(|&(_, until_ms)| until_ms > time_ms);
        if matches!(self.tie(), Tie::Apart(until_ms) if *until_ms <= time_ms) {
            self.activity_mut().tie = Tie::None;
        }
    }

    pub fn activity_mut(&mut self) -> &mut Activity {
        self.activity.get_or_insert_default()
    }

    /// Drops an activity with nothing in it, so that equal ranges have equal encodings.
    pub fn tidy(&mut self) {
        self.activity.take_if(|activity| **activity == Activity::default());
    }
}
