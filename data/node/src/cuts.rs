//! UNTIL-SIGNED: the snapshots whose moments are being fixed, and the node's pause of writes for them.
//!
//! No snapshot's exactness rests on the pause: a write that gets through only keeps its range from opening the
//! snapshot. So the node is free to end a pause, and that is what bounds a driver that is slow, dead or hostile.
//!
//! The order of reads does rest on a hold, which keeps copies from [answering outside their logs](crate::range::opening).
//! A node that gives a hold up therefore refuses its resume.

use std::cell::Cell;

use countersign_types::Millis;
use countersign_types::moment::{Digest, MAX_PATH, Proof, Tree};
use countersign_types::snapshot::{
    CutReply, CutRequest, MAX_OPEN, SnapshotId, UNKEPT_LIFE_MS, extra_ms, pause_factor, slow_pause_factor,
};

use crate::limits::{LOGGED_READS_PER_PAUSE, MAX_HOLD_MS, MAX_PAUSE_MS, REST_PER_PAUSE};

struct Cut {
    id: SnapshotId,
    /// Over the copies' last changes at the hold.
    tree: Tree,
    since_ms: Millis,
    /// How long it waits for its resume.
    hold_ms: Millis,
    /// How much longer than usual its driver may take to ask every range.
    extra_ms: Millis,
    resumed: Option<Resumed>,
}

struct Resumed {
    event: u64,
    /// It leads from the tree's root to the snapshot's id.
    proof: Proof,
    snapshot: SnapshotId,
}

impl Cut {
    fn is_alive(&self, now_ms: Millis) -> bool {
        let life_ms = if self.resumed.is_some() { UNKEPT_LIFE_MS + self.extra_ms } else { self.hold_ms };
        now_ms < self.since_ms + life_ms
    }
}

#[derive(Default)]
pub struct Cuts {
    /// Oldest first.
    cuts: Vec<Cut>,
    /// Resumes are numbered in the order in which they came.
    events: u64,
    /// The latest pause. Holds that join it do not prolong it.
    pause: Pause,
    /// The reads that have come to be logged since the latest hold.
    reads: Cell<u32>,
    /// How many ranges and members the cluster has.
    pub ranges: usize,
    pub members: u64,
    /// Drivers have such a node hold before the others, so it pauses for longer.
    pub is_on_probation: bool,
}

/// A short pause that a driver has asked for, and the longer rest that follows it.
#[derive(Default)]
pub struct Pause {
    since_ms: Millis,
    until_ms: Millis,
}

impl Pause {
    pub fn is_on(&self, now_ms: Millis) -> bool {
        now_ms < self.until_ms
    }

    /// How long it is until another may begin. One that is on can be joined at once.
    pub fn rest_ms(&self, now_ms: Millis) -> Millis {
        let rested_ms = self.until_ms + REST_PER_PAUSE * (self.until_ms - self.since_ms);
        if self.is_on(now_ms) { 0 } else { rested_ms.saturating_sub(now_ms) }
    }

    pub fn begin(&mut self, factor: u64, now_ms: Millis) {
        if !self.is_on(now_ms) {
            (self.since_ms, self.until_ms) = (now_ms, now_ms + MAX_PAUSE_MS * factor);
        }
    }

    pub fn end(&mut self, now_ms: Millis) {
        self.until_ms = self.until_ms.min(now_ms);
    }
}

impl Cuts {
    pub fn is_pausing(&self, now_ms: Millis) -> bool {
        self.pause.is_on(now_ms)
    }

    /// When the latest pause began.
    pub fn paused_ms(&self) -> Millis {
        self.pause.since_ms
    }

    /// Counts a read that would be logged, and returns whether it should wait for the end of the pause instead.
    pub fn puts_off_read(&self, now_ms: Millis) -> bool {
        self.is_pausing(now_ms) && self.reads.replace(self.reads.get() + 1) >= LOGGED_READS_PER_PAUSE
    }

    pub fn last_event(&self) -> u64 {
        self.events
    }

    /// For each snapshot whose moment has passed since that event, and that a range with this last change may open:
    /// what opens it.
    pub fn proofs_after(
        &self,
        event: u64,
        last_change: Digest,
        now_ms: Millis,
    ) -> impl Iterator<Item = Proof> {
        self.alive(now_ms).filter_map(move |cut| {
            cut.resumed.as_ref().filter(|it| it.event > event)?.proof.through(&cut.tree, last_change)
        })
    }

    /// The snapshots that are being made. One has no id until its resume.
    #[inline]
    pub fn under_way(&self, now_ms: Millis) -> impl Iterator<Item = Option<SnapshotId>> {
        self.alive(now_ms).map(|cut| cut.resumed.as_ref().map(|it| it.snapshot))
    }

    #[inline]
    fn alive(&self, now_ms: Millis) -> impl Iterator<Item = &Cut> {
        self.cuts.iter().filter(move |cut| cut.is_alive(now_ms))
    }

    /// Whether a driver is still asking the ranges of a large cluster. Leaders then let their ranges' clocks stand, or a
    /// snapshot that a write has opened early would end before the driver came to keep it.
    pub fn holds_clocks(&self, now_ms: Millis) -> bool {
        self.cuts.iter().filter(|cut| cut.resumed.is_some()).any(|cut| {
            let from_ms = cut.since_ms + UNKEPT_LIFE_MS / 2;
            (from_ms..from_ms + cut.extra_ms).contains(&now_ms)
        })
    }

    /// It asks for the copies' `last_changes` only at a new hold.
    pub fn handle(
        &mut self,
        id: SnapshotId,
        request: CutRequest,
        last_changes: impl FnOnce() -> Tree,
        now_ms: Millis,
    ) -> Option<CutReply> {
        let reply = match request {
            CutRequest::Prepare => Some(CutReply::Prepared {
                rest_ms: self.pause.rest_ms(now_ms),
                has_transactions: false,
                drains_slowly: false,
            }),
            CutRequest::Drain { .. } => None,
            CutRequest::Hold => Some(self.hold(id, last_changes, now_ms)),
            CutRequest::Resume { root, proof } => Some(self.resume(id, root, proof, now_ms)),
            CutRequest::Forget => {
                self.cuts.retain(|cut| cut.id != id);
                None
            }
        };
        if !self.cuts.iter().any(|cut| cut.resumed.is_none() && cut.since_ms >= self.pause.since_ms) {
            self.pause.end(now_ms);
        }
        reply
    }

    fn resume(&mut self, id: SnapshotId, root: Digest, proof: Proof, now_ms: Millis) -> CutReply {
        let is_its = |cut: &&mut Cut| (cut.id, cut.tree.root()) == (id, root) && cut.is_alive(now_ms);
        // Followers would refuse an entry with too long a path, and blame this node.
        let Some(cut) = self.cuts.iter_mut().find(is_its).filter(|_| proof.path.len() <= MAX_PATH / 2) else {
            return CutReply::Lapsed;
        };
        cut.resumed.get_or_insert_with(|| {
            self.events += 1;
            Resumed { event: self.events, snapshot: proof.id(root), proof }
        });
        CutReply::Resumed
    }

    fn hold(&mut self, id: SnapshotId, last_changes: impl FnOnce() -> Tree, now_ms: Millis) -> CutReply {
        if let Some(cut) = self.cuts.iter().find(|cut| cut.id == id) {
            return CutReply::Held { root: cut.tree.root() };
        }
        if self.pause.rest_ms(now_ms) > 0 {
            return CutReply::TooSoon;
        }
        let factor =
            if self.is_on_probation { slow_pause_factor(self.members) } else { pause_factor(self.members) };
        self.pause.begin(factor, now_ms);
        // Those that drivers have left behind give way.
        self.cuts.drain(..self.cuts.len().saturating_sub(MAX_OPEN - 1));
        self.reads.set(0);
        let tree = last_changes();
        let root = tree.root();
        let (hold_ms, extra_ms) =
            (MAX_HOLD_MS.max(MAX_PAUSE_MS * factor), extra_ms(self.ranges, self.members));
        self.cuts.push(Cut { id, tree, since_ms: now_ms, hold_ms, extra_ms, resumed: None });
        CutReply::Held { root }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn resume() -> CutRequest {
        CutRequest::Resume { root: Digest::default(), proof: Proof::default() }
    }

    fn ask(cuts: &mut Cuts, id: u64, request: CutRequest, now_ms: Millis) {
        cuts.handle(SnapshotId(id.into()), request, || Tree::from_iter([Digest::default()]), now_ms);
    }

    #[test]
    fn a_driver_that_holds_without_end_gets_short_pauses_and_a_fifth_of_the_time() {
        for resume_every_ms in [7, 100, 229, Millis::MAX] {
            let (mut cuts, mut paused_ms, mut run_ms) = (Cuts::default(), 0, 0);
            for now_ms in 1..=60_000 {
                if now_ms % resume_every_ms == 0 {
                    (now_ms - resume_every_ms..now_ms).for_each(|id| ask(&mut cuts, id, resume(), now_ms));
                }
                ask(&mut cuts, now_ms, CutRequest::Hold, now_ms);
                run_ms = if cuts.is_pausing(now_ms) { run_ms + 1 } else { 0 };
                paused_ms += u64::from(cuts.is_pausing(now_ms));
                assert!(run_ms <= 250, "writes waited {run_ms} ms with a resume every {resume_every_ms}");
            }
            assert!(
                (1..=12_250).contains(&paused_ms),
                "{paused_ms} ms with a resume every {resume_every_ms}"
            );
        }
    }

    #[test]
    fn a_node_waits_for_as_long_as_a_driver_may_take_to_ask_a_million_ranges() {
        let mut cuts = Cuts { ranges: 1_000_000, ..Cuts::default() };
        ask(&mut cuts, 1, CutRequest::Hold, 0);
        ask(&mut cuts, 1, resume(), 1);
        let state =
            |now_ms| (cuts.proofs_after(0, Digest::default(), now_ms).count(), cuts.holds_clocks(now_ms));
        assert_eq!(
            [9_000, 11_000, 87_000, 104_000].map(state),
            [(1, false), (1, true), (1, true), (0, false)]
        );
        ask(&mut cuts, 1, CutRequest::Forget, 30_000);
        assert!(!cuts.holds_clocks(30_000));
    }

    #[test]
    fn a_pause_ends_with_the_last_of_its_holds() {
        let mut cuts = Cuts::default();
        [1, 2].into_iter().for_each(|id| ask(&mut cuts, id, CutRequest::Hold, 10));
        ask(&mut cuts, 1, resume(), 11);
        assert!(cuts.is_pausing(11));
        ask(&mut cuts, 2, CutRequest::Forget, 12);
        assert!(!cuts.is_pausing(12));
        assert_eq!(cuts.proofs_after(0, Digest::default(), 12).count(), 1);
    }

    #[test]
    fn a_hold_that_comes_again_after_a_restart_is_not_the_one_that_the_driver_resumes() {
        let (mut restarted, later) = (Cuts::default(), Digest::from(countersign_types::Hash([1; 32])));
        restarted.handle(SnapshotId(1), CutRequest::Hold, || Tree::from_iter([later]), 10);
        ask(&mut restarted, 1, resume(), 11);
        assert_eq!(restarted.proofs_after(0, later, 11).count(), 0);
    }
}
