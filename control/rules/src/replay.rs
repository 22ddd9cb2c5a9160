//! Replaying a block: entry by entry, and undone unless it is committed.
//!
//! Each entry is first *admitted*, which may refuse it and changes nothing, and then *enacted*, which cannot
//! fail. So a proposer can leave out a refused entry and go on.

use std::ops::Deref;

use countersign_types::order::{DatedStatements, Outline, Statement};
use countersign_types::{Charter, Hash, Height, Millis, ProcessId, RangeId, Signed};

use crate::blame;
use crate::edit::{Edit, UndoLog};
use crate::entries::{adoption, batches, merges, operators, splits, statements, testimony};
use crate::refusal::{Refusal, require};
use crate::{Applied, Batch, Entry, Incarnation, Map, Move, SplitReason, check_succession};

/// What the rules need from a block's header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockContext {
    pub height: Height,
    pub time_ms: Millis,
    pub parent: Hash,
}

/// A block under way. Dropping it returns the map to where it was.
pub struct PendingBlock<'a>(Edit<'a>);

/// The map as some commands would leave it. It cannot be committed: dropping it takes them all back.
///
/// A batch of the commands that it accepted, in that order, can at worst turn out stale.
pub struct DryRun<'a>(Edit<'a>);

impl Map {
    /// Replays one block. After an error the map is unchanged.
    pub fn apply(&mut self, block: BlockContext, entries: &[Entry]) -> Result<Applied, Refusal> {
        let mut pending = self.begin_block(block)?;
        entries.iter().try_for_each(|entry| pending.push(entry))?;
        Ok(pending.commit(None))
    }

    /// Moves the map to the block's height and time, and lets lapse what has had its time.
    pub fn begin_block(&mut self, block: BlockContext) -> Result<PendingBlock<'_>, Refusal> {
        let (BlockContext { height, time_ms, parent }, expected) = (block, self.state.height + 1);
        require(height == expected, Refusal::WrongHeight { expected })?;
        require(time_ms >= self.state.time_ms, Refusal::TimeRunsBack)?;
        let mut edit = Edit::new(self);
        let state = &mut edit.map.state;
        (state.height, state.time_ms) = (height, time_ms);
        state.history.begin_block(height, time_ms, parent);
        state.liveness.keep_testimony(|_, testimony| testimony.holds_at(time_ms));
        state.drift.expire(time_ms);
        let oldest = height - state.history.head_count() as Height;
        state.since_v3.stated.retain(|_, (named, _)| *named >= oldest);
        while let Some(&(_, id)) = edit.map.ranges.index().expiries.first().filter(|first| first.0 <= time_ms)
        {
            edit.change(id, |range| range.expire(time_ms));
        }
        Ok(PendingBlock(edit))
    }

    /// Whether a block with this time could hold the entry. A batch is admitted whatever its commands are,
    /// since its verdict belongs in the log.
    pub fn admit(&self, time_ms: Millis, entry: &Entry) -> Result<(), Refusal> {
        match entry {
            Entry::Batch(batch) => batches::admit(self, time_ms, batch),
            Entry::Statements(signed) => statements::admit(self, time_ms, signed),
            Entry::DatedStatements(signed) => statements::admit_dated(self, time_ms, signed),
            Entry::Testimony(signed) => testimony::admit(self, time_ms, signed),
            Entry::Draw { round, shares } => splits::beacon(self, *round, shares).map(drop),
            Entry::Amendment(amendment) => operators::admit_amendment(self, amendment),
            Entry::Epoch(epoch) => operators::admit_epoch(self, &epoch.value),
            Entry::Waiver(waiver) => operators::admit(self, waiver, operators::check_waiver),
            Entry::Rebuild(rebuild) => operators::admit_rebuild(self, rebuild),
            Entry::Split(split) => operators::admit(self, split, splits::check_operator_split),
            Entry::Unpin(unpin) => operators::admit(self, unpin, merges::check_unpin),
            Entry::Merge(merge) => operators::admit(self, merge, merges::check_operator_merge),
            Entry::Report(_) => Ok(()),
        }
    }

    /// Whether a node's statement would change anything, if it were logged now.
    pub fn would_count(&self, node: ProcessId, statement: &Statement) -> bool {
        statements::counts(self, self.time_ms(), node, statement)
    }

    /// Whether the map has yet to reach this state of a range, or to learn that the range has ended.
    pub fn is_behind(&self, outline: &Outline) -> bool {
        adoption::is_news(self, outline)
    }

    /// The ranges that are further on in a map of another branch, as they are there.
    pub fn lacks(&self, other: &Map) -> impl Iterator<Item = Outline> {
        other.ranges().filter_map(|id| other.shape(id)).map(Outline::from).filter(|it| self.is_behind(it))
    }

    /// The ranges that nodes have outlined and the map does not list, each after the range that has its first key.
    pub fn unlisted(&self) -> impl Iterator<Item = (RangeId, RangeId)> {
        adoption::unlisted(self)
    }

    /// The ranges that would merge into the one below them but for a limit that operators can lift, in the order of
    /// their keys. This scans all ranges.
    pub fn merges_hindered(&self) -> impl Iterator<Item = (RangeId, merges::Hindrance)> {
        self.ranges().filter_map(|id| Some((id, merges::hindrance(self, self.time_ms(), id)?)))
    }

    pub fn dry_run(&mut self) -> DryRun<'_> {
        DryRun(Edit::new(self))
    }
}

impl PendingBlock<'_> {
    /// The map as the entries so far have left it. Its digest is not up to date until [`Self::finish`].
    pub fn map(&self) -> &Map {
        self.0.map
    }

    /// Adds an entry to the block. After an error the block is as it was.
    pub fn push(&mut self, entry: &Entry) -> Result<(), Refusal> {
        let edit = &mut self.0;
        assert!(!edit.is_hashed(), "an entry was added to a finished block");
        // Admitting a draw is computing its outcome, which is too slow to do twice.
        if !matches!(entry, Entry::Draw { .. }) {
            edit.map.admit(edit.map.time_ms(), entry)?;
        }
        match entry {
            Entry::Batch(Signed { value: Batch { head, .. }, .. })
            | Entry::DatedStatements(Signed { value: DatedStatements { head, .. }, .. })
                if head.height == edit.map.height() =>
            {
                return Err(Refusal::UnknownHead);
            }
            Entry::Batch(batch) => blame::judge(edit, batch),
            Entry::Statements(signed) => statements::tally(edit, signed.signer, &signed.value.0),
            Entry::DatedStatements(signed) => statements::tally_dated(edit, signed),
            Entry::Testimony(signed) => testimony::hear(edit, signed),
            Entry::Draw { round, shares } => splits::draw(edit, *round, shares)?,
            Entry::Amendment(amendment) => operators::amend(edit, &amendment.value),
            Entry::Epoch(epoch) => operators::begin_epoch(edit, &epoch.value),
            Entry::Waiver(waiver) => operators::waive(edit, &waiver.value),
            Entry::Rebuild(rebuild) => operators::rebuild(edit, &rebuild.value),
            Entry::Split(split) => {
                splits::order(edit, split.value.range, &split.value.at, SplitReason::Operators)
            }
            Entry::Unpin(unpin) => merges::unpin(edit, &unpin.value.ranges),
            Entry::Merge(merge) => merges::order(edit, &merge.value),
            Entry::Report(_) => {}
        }
        edit.find_degraded();
        Ok(())
    }

    /// Ends the block, so that its outcome can be compared with a header before it is committed.
    pub fn finish(&mut self) -> &Applied {
        if !self.0.is_hashed() {
            adoption::catch_up(&mut self.0);
            let Map { state, charter, ranges, .. } = self.0.map;
            state.liveness.end_block(charter, state.height);
            if !ranges.index().unseeded.is_empty() {
                state.draw.get_or_insert(state.height);
            }
            self.0.find_degraded();
            self.0.map.turn_dial();
            self.0.hash();
        }
        &self.0.applied
    }

    /// Keeps the block, and the way back from it in `log` if there is one.
    pub fn commit(mut self, log: Option<&mut UndoLog>) -> Applied {
        self.finish();
        self.0.keep(log)
    }
}

/// After an error, each of these leaves the map as it was.
impl DryRun<'_> {
    /// Returns whether the move leans.
    pub fn try_move(&mut self, request: &Move) -> Result<bool, Refusal> {
        self.0.find_degraded();
        let approval = self.check_move(request)?;
        batches::order_move(&mut self.0, approval.order);
        Ok(approval.leans)
    }

    pub fn try_death(&mut self, named: Incarnation) -> Result<(), Refusal> {
        self.check_death(named).map(|()| testimony::declare_dead(&mut self.0, named.node))
    }

    /// Puts a charter in force that operators have yet to sign, as if the `drained` nodes were empty.
    pub fn try_amendment(&mut self, next: &Charter, drained: &[ProcessId]) -> Result<(), Refusal> {
        operators::check_amendment(self, next, drained)?;
        self.try_epoch(next)
    }

    /// The same for an epoch's charter. That may retire nodes which have lost their copies on the discarded branch.
    pub fn try_epoch(&mut self, next: &Charter) -> Result<(), Refusal> {
        check_succession(self.charter(), next).map_err(Refusal::BadCharter)?;
        operators::amend(&mut self.0, next);
        self.0.find_degraded();
        Ok(())
    }
}

impl Deref for DryRun<'_> {
    type Target = Map;

    fn deref(&self) -> &Map {
        self.0.map
    }
}
