//! Replaying a block: entry by entry, and undone unless it is committed.
//!
//! Each entry is first *admitted*, which may refuse it and changes nothing, and then *enacted*, which cannot
//! fail. So a proposer can leave out a refused entry and go on, and nobody needs a copy of the map.

use std::sync::Arc;

use countersign_types::{
    Charter, Hash, Height, Millis, ProcessId, RangeId, Role, RulesVersion, Signable, Signed,
};

use crate::bounds::{HEAD_LIFETIME_MS, MAX_RECENT_HEADS, MAX_SKIPS, REST_FACTOR};
use crate::map::range::Range;
use crate::map::state::State;
use crate::moves::require;
use crate::{Applied, Entry, Map, Nodes, Refusal};

/// What the rules need from a block's header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockContext {
    pub height: Height,
    pub time_ms: Millis,
    pub parent: Hash,
}

/// A block under way. Dropping it returns the map to where it was.
pub struct Stage<'a> {
    pub(crate) map: &'a mut Map,
    pub(crate) applied: Applied,
    /// `None` once the block is committed.
    undo: Option<Undo>,
    wounded_outdated: bool,
    finished: bool,
}

/// What a block overwrote.
#[derive(Clone)]
pub(crate) struct Undo {
    charter: Arc<Charter>,
    state: State,
    next_range_id: RangeId,
    /// Each changed range's earlier value, oldest first.
    ranges: Vec<(RangeId, Range)>,
    layout_changed: bool,
}

impl Undo {
    /// Swaps what this holds with what the map has, apart from the digest. So a second call takes the first back.
    pub fn exchange(&mut self, map: &mut Map) {
        let next_range_id = map.next_range_id();
        map.set_next_range_id(next_range_id.max(self.next_range_id));
        map.index.resize(map.charter.members.len().max(self.charter.members.len()));
        self.ranges.reverse();
        for (id, range) in &mut self.ranges {
            *range = map.replace(*id, std::mem::take(range));
        }
        map.set_next_range_id(std::mem::replace(&mut self.next_range_id, next_range_id));
        std::mem::swap(&mut map.charter, &mut self.charter);
        std::mem::swap(&mut map.state, &mut self.state);
        if self.layout_changed {
            map.follow_layout();
            map.find_wounded();
        }
    }

    pub fn rehash(&self, map: &mut Map) {
        map.rehash(self.ranges.iter().map(|&(id, _)| id));
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    /// The work of an exchange, counted in ranges changed. A scan of all ranges is worth a hundredth of them.
    pub fn size(&self) -> usize {
        self.ranges.len() + usize::from(self.layout_changed) * self.next_range_id.0 as usize / 100
    }
}

impl Map {
    /// Replays one block. After an error the map is unchanged.
    pub fn apply(&mut self, block: BlockContext, entries: &[Entry]) -> Result<Applied, Refusal> {
        let mut stage = self.stage(block)?;
        entries.iter().try_for_each(|entry| stage.push(entry))?;
        Ok(stage.commit())
    }

    pub fn stage(&mut self, block: BlockContext) -> Result<Stage<'_>, Refusal> {
        let expected = self.state.height + 1;
        if block.height != expected {
            return Err(Refusal::WrongHeight { expected });
        }
        if block.time_ms < self.state.time_ms {
            return Err(Refusal::TimeRunsBack);
        }
        let mut stage = Stage::new(self);
        stage.advance(block);
        Ok(stage)
    }

    /// Whether a block with this time could hold the entry. A batch is admitted whatever its commands are,
    /// since its verdict belongs in the log.
    pub fn admit(&self, time_ms: Millis, entry: &Entry) -> Result<(), Refusal> {
        match entry {
            Entry::Batch(batch) => self.admit_batch(time_ms, batch),
            Entry::Statements(statements) => self.admit_statements(time_ms, statements),
            Entry::Testimony(testimony) => self.admit_testimony(time_ms, testimony),
            Entry::Draw { round, shares } => self.beacon(*round, shares).map(drop),
            Entry::Amendment(amendment) => self.admit_amendment(amendment),
            Entry::Epoch(epoch) => self.admit_epoch(epoch),
            Entry::Waiver(waiver) => self.admit_waiver(waiver),
            Entry::Rebuild(rebuild) => self.admit_rebuild(rebuild),
            Entry::Split(split) => self.admit_operator_split(split),
            Entry::Report(_) => Ok(()),
        }
    }

    pub(crate) fn check_signer<T: Signable>(&self, signed: &Signed<T>, role: Role) -> Result<(), Refusal> {
        if self.charter.role(signed.signer) != Some(role) {
            return Err(Refusal::WrongSigner);
        }
        require(signed.is_authentic(&self.state.cluster, &self.charter), Refusal::BadSignature)
    }

    /// When a range that moves now may make a balance move, or use a node that stalls now.
    pub(crate) fn rested_ms(&self) -> Millis {
        self.state.time_ms.saturating_add(REST_FACTOR * self.charter.limits.dead_after_ms)
    }
}

impl<'a> Stage<'a> {
    pub(crate) fn new(map: &'a mut Map) -> Self {
        let undo = Undo {
            charter: map.charter.clone(),
            state: map.state.clone(),
            next_range_id: map.next_range_id(),
            ranges: Vec::new(),
            layout_changed: false,
        };
        Self { map, applied: Applied::default(), undo: Some(undo), wounded_outdated: false, finished: false }
    }

    /// The map as the entries so far have left it. Its digest is not up to date until [`Stage::finish`].
    pub fn map(&self) -> &Map {
        self.map
    }

    /// Adds an entry to the block. After an error the block is as it was.
    pub fn push(&mut self, entry: &Entry) -> Result<(), Refusal> {
        assert!(!self.finished, "an entry was added to a finished block");
        if let Entry::Draw { round, shares } = entry {
            // Admitting a draw is computing its outcome, which is too slow to do twice.
            let beacon = self.map.beacon(*round, shares)?;
            self.seed_children(*round, beacon);
            return Ok(());
        }
        self.map.admit(self.map.state.time_ms, entry)?;
        match entry {
            Entry::Batch(batch) if batch.value.head.height == self.map.state.height => {
                return Err(Refusal::UnknownHead);
            }
            Entry::Batch(batch) => self.judge(batch),
            Entry::Statements(statements) => self.tally(statements),
            Entry::Testimony(testimony) => self.hear(testimony),
            Entry::Amendment(amendment) => self.amend(&amendment.value),
            Entry::Epoch(epoch) => self.begin_epoch(&epoch.value),
            Entry::Waiver(waiver) => self.waive(&waiver.value),
            Entry::Rebuild(rebuild) => self.rebuild(&rebuild.value),
            Entry::Split(split) => self.order_split(split.value.range, &split.value.at, true),
            Entry::Draw { .. } | Entry::Report(_) => {}
        }
        self.find_wounded();
        Ok(())
    }

    /// Ends the block, so that its outcome can be compared with a header before it is committed.
    pub fn finish(&mut self) -> &Applied {
        if !std::mem::replace(&mut self.finished, true) {
            self.note_condemned();
            self.open_draw();
            self.undo.iter().for_each(|undo| undo.rehash(self.map));
            self.applied.touched.sort_unstable();
            self.applied.touched.dedup();
            self.applied.digest = self.map.digest();
        }
        &self.applied
    }

    pub fn commit(self) -> Applied {
        self.commit_with_undo().0
    }

    pub(crate) fn commit_with_undo(mut self) -> (Applied, Option<Undo>) {
        self.finish();
        (std::mem::take(&mut self.applied), self.undo.take())
    }

    /// Moves the map to the block's height and time, and lets lapse what has had its time.
    fn advance(&mut self, block: BlockContext) {
        let state = &mut self.map.state;
        (state.height, state.time_ms) = (block.height, block.time_ms);
        state.recent_heads.push_back((block.parent, block.time_ms));
        while state.recent_heads.len() > MAX_RECENT_HEADS
            || state.recent_heads.front().is_some_and(|head| block.time_ms - head.1 > HEAD_LIFETIME_MS)
        {
            state.recent_heads.pop_front();
        }
        let oldest_head = block.height - state.recent_heads.len() as Height;
        state.recent_turns.retain(|&(height, _)| height > oldest_head);
        state.testimony.retain(|_, testimony| testimony.holds_at(block.time_ms));
        if state.drifting_until_ms <= block.time_ms {
            state.drifting.clear();
        }
        while let Some(&(_, id)) = self.map.index.expiries.first().filter(|first| first.0 <= block.time_ms) {
            self.change(id, |range| {
                range.activity_mut().votes.retain(|vote| vote.until_ms > block.time_ms);
                range.activity_mut().skips.retain(|&(_, until_ms)| until_ms > block.time_ms);
            });
        }
    }

    /// Changes a range in a way that a command may be judged by.
    pub(crate) fn change(&mut self, id: RangeId, change: impl FnOnce(&mut Range)) {
        let height = self.map.state.height;
        self.map.state.changed_at = height;
        self.applied.touched.push(id);
        self.annotate(id, |range| {
            range.changed_at = height;
            change(range);
        });
    }

    /// Changes a range in a way that no command depends on.
    pub(crate) fn annotate(&mut self, id: RangeId, change: impl FnOnce(&mut Range)) {
        let mut range = self.map.slot(id).expect("only ids that the map has given out change").clone();
        change(&mut range);
        range.tidy();
        let old = self.map.replace(id, range);
        if let Some(undo) = &mut self.undo {
            undo.ranges.push((id, old));
        }
    }

    /// Growing by doubling would have every process touch fresh memory of each size on the way.
    pub(crate) fn expect_orders(&mut self, count: usize) {
        self.applied.orders.reserve(count);
        self.applied.touched.reserve(count);
        self.undo.iter_mut().for_each(|undo| undo.ranges.reserve(count));
    }

    pub(crate) fn reserve_range_id(&mut self) -> RangeId {
        let id = self.map.next_range_id();
        self.map.set_next_range_id(RangeId(id.0 + 1));
        // The digest covers reserved ids too.
        self.annotate(id, |_| {});
        id
    }

    /// Must follow any change to the charter or to who is dead.
    pub(crate) fn change_layout(&mut self) {
        let state = &mut self.map.state;
        (state.layout_changed_at, state.changed_at) = (state.height, state.height);
        self.map.follow_layout();
        self.wounded_outdated = true;
        self.undo.iter_mut().for_each(|undo| undo.layout_changed = true);
    }

    /// Scans the ranges after a change of layout: once for a rack's deaths, not once for each.
    pub(crate) fn find_wounded(&mut self) {
        if std::mem::take(&mut self.wounded_outdated) {
            self.map.find_wounded();
        }
    }

    pub(crate) fn skip(&mut self, id: RangeId, node: ProcessId) {
        let (until_ms, is_limited) = (self.map.rested_ms(), self.map.charter.rules >= RulesVersion::V2);
        self.change(id, |range| {
            range.activity_mut().skips.retain(|skip| skip.0 != node);
            range.activity_mut().skips.push((node, until_ms));
            // The destination that stalled longest ago gets another try.
            let learners = range.skipped().into_iter().filter(|&node| range.seat_of(node).is_none());
            let oldest: Nodes = learners.rev().skip(MAX_SKIPS).filter(|_| is_limited).collect();
            range.activity_mut().skips.retain(|skip| !oldest.contains(&skip.0));
        });
        self.applied.events.push(crate::Event::Stalled { range: id, node });
    }
}

impl Drop for Stage<'_> {
    fn drop(&mut self) {
        let Some(mut undo) = self.undo.take() else { return };
        undo.exchange(self.map);
        if self.finished {
            undo.rehash(self.map);
        }
    }
}
