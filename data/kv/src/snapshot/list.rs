//! The row that lists a range's snapshots.
//!
//! Its key is made from the range's first key, so a split must copy it to the upper half.

use std::borrow::Cow;

use countersign_types::attempt::{Attempt, Epoch, FIRST_EPOCH, LastChange};
use countersign_types::command::{Effect, Reply};
use countersign_types::disk::{DiskError, Rows, Space};
use countersign_types::snapshot::{
    LEASE_MS, Listed, MAX_LIFE_MS, MAX_OPEN, Phase, RangeReply, RangeStep, STOPPED_AFTER_MS, SnapshotId,
    UNKEPT_LIFE_MS,
};
use countersign_types::{Bytes, Millis, RulesVersion, Span, codec};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::late;
use crate::{Clock, locks, once};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct List {
    /// That of the last snapshot that the range has opened. The row is never deleted, so no epoch comes twice.
    epoch: u64,
    /// Oldest first.
    open: SmallVec<[Open; 2]>,
    /// The row ends with this, if it is not empty.
    #[serde(skip)]
    entered: Entered,
}

/// A late `Finish` looks for its rows' old values under each later epoch, so the list names those.
const REMEMBERED_EPOCHS: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Entered {
    /// The cluster's epochs in which the range has kept old values that a snapshot may need, oldest first.
    epochs: SmallVec<[Epoch; 2]>,
    /// The last that it has left out for lack of room.
    forgotten: Epoch,
}

impl Entered {
    fn add(&mut self, epochs: &[Epoch], horizon: Epoch) {
        self.epochs.extend_from_slice(epochs);
        self.epochs.retain(|epoch| *epoch >= horizon);
        self.epochs.sort_unstable();
        self.epochs.dedup();
        let excess = self.epochs.len().saturating_sub(REMEMBERED_EPOCHS);
        self.forgotten = self.epochs.drain(..excess).fold(self.forgotten, Epoch::max);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Open {
    id: SnapshotId,
    /// The epoch that it began.
    epoch: u64,
    since_ms: Millis,
    until_ms: Millis,
    /// The last unmarked change before it, until its driver has proved that. These follow [`Entered`] in the row.
    #[serde(skip)]
    unproved: Option<LastChange>,
}

/// It comes before every old value of the range. Most bounds need no escaping, and so no allocation.
pub fn list_key(bounds: &Span) -> Cow<'_, [u8]> {
    if bounds.start.contains(&0) {
        once::escaped(&bounds.start).collect()
    } else {
        Cow::Borrowed(&bounds.start)
    }
}

impl List {
    /// The snapshot that began its present epoch, if that is open.
    pub fn newest(&self) -> Option<SnapshotId> {
        self.open.last().filter(|it| it.epoch == self.epoch).map(|it| it.id)
    }

    /// A row that does not decode was altered, and comparing the copies will show that. Until then nothing is open.
    pub fn load(bounds: &Span, source: &mut dyn Rows) -> Result<Self, DiskError> {
        Ok(Self::decode(source.get(Space::Past, &list_key(bounds))?.as_deref()))
    }

    pub fn decode(stored: Option<&[u8]>) -> Self {
        let decode = |stored| {
            let (mut list, mut rest) =
                codec::decode_first::<Self>(stored, 2 * MAX_OPEN * size_of::<Open>()).ok()?;
            if !rest.is_empty() {
                (list.entered, rest) =
                    codec::decode_first(rest, 2 * REMEMBERED_EPOCHS * size_of::<Epoch>()).ok()?;
                for open in &mut list.open {
                    open.unproved = codec::take(&mut rest)?;
                }
            }
            rest.is_empty().then_some(list)
        };
        stored.and_then(decode).unwrap_or_default()
    }

    /// For a rebuilt range, whose transactions must count as later than every snapshot so far.
    pub fn after(epoch: Epoch) -> Self {
        Self { epoch, ..Self::default() }
    }

    /// The epoch under which changes keep old values, unless no snapshot needs them.
    pub fn keeping(&self) -> Option<u64> {
        self.has_open().then_some(self.epoch)
    }

    pub fn effect(&self, bounds: &Span) -> Effect {
        let key = Bytes::copy_from_slice(&list_key(bounds));
        let mut value = codec::encode(self);
        if self.has_open() && !self.entered.epochs.is_empty() {
            codec::encode_into(&self.entered, &mut value);
            self.open.iter().for_each(|open| codec::encode_into(&open.unproved, &mut value));
        }
        Effect { space: Space::Past, key, value: Some(value.into()) }
    }

    pub fn has_open(&self) -> bool {
        !self.open.is_empty()
    }

    /// The list with every snapshot dropped.
    pub fn closed(&self) -> Self {
        Self { epoch: self.epoch, ..Self::default() }
    }

    /// Whether the same snapshots are open, and number their old values alike.
    pub fn is_like(&self, other: &Self) -> bool {
        self.open.len() == other.open.len() && self.open.iter().all(|own| other.same_as(own).is_some())
    }

    fn same_as(&self, own: &Open) -> Option<&Open> {
        self.open
            .iter()
            .find(|open| (open.id, open.epoch, open.unproved) == (own.id, own.epoch, own.unproved))
    }

    /// The list of two ranges that merge. A snapshot that only one has, or that they number differently, ends.
    /// `rules` are those of the merge's order: a step that an earlier release logged must still give what it gave there.
    pub fn joined(&self, other: &Self, rules: RulesVersion) -> Self {
        let both = |own: &Open| {
            let theirs = other.same_as(own)?;
            // The ranges' clocks may have run differently, and a backup must keep the ids of both.
            let takes_earlier = own.id.is_backups() && rules >= RulesVersion::V4;
            let since_ms = if takes_earlier { own.since_ms.min(theirs.since_ms) } else { own.since_ms };
            Some(Open { since_ms, until_ms: own.until_ms.max(theirs.until_ms), ..own.clone() })
        };
        let (epoch, open) = (self.epoch.max(other.epoch), self.open.iter().filter_map(both).collect());
        let mut entered = self.entered.clone();
        entered.forgotten = entered.forgotten.max(other.entered.forgotten);
        entered.add(&other.entered.epochs, 0);
        Self { epoch, open, entered }
    }

    /// The same snapshots, with as long to live, by a clock that is this much earlier.
    pub fn set_back(mut self, by_ms: Millis) -> Self {
        for Open { since_ms, until_ms, .. } in &mut self.open {
            (*since_ms, *until_ms) = (since_ms.saturating_sub(by_ms), until_ms.saturating_sub(by_ms));
        }
        self
    }

    /// No snapshot, now or later, needs an old value of an epoch before this.
    pub fn horizon(&self) -> u64 {
        self.open.first().map_or(self.epoch.saturating_add(1), |oldest| oldest.epoch)
    }

    /// When the oldest of the backups' snapshots was opened.
    pub fn backed_up_at(&self) -> Option<Millis> {
        self.open.iter().filter(|open| open.id.is_backups()).map(|open| open.since_ms).min()
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The last of its own that is no later than this one, and those that are.
    pub(super) fn epochs_around(&self, epoch: Epoch) -> (Epoch, &[Epoch]) {
        let Entered { epochs, forgotten } = &self.entered;
        let (earlier, later) = epochs.split_at(epochs.partition_point(|&it| it <= epoch));
        (earlier.iter().copied().fold(*forgotten, Epoch::max).max(FIRST_EPOCH - 1), later)
    }

    /// The list without the snapshots whose old values a change as of this epoch could not find.
    pub(super) fn fit_for(&self, epoch: Epoch) -> Self {
        let (mut list, forgotten) = (self.clone(), self.entered.forgotten);
        list.open.retain(|open| epoch > forgotten || open.epoch > forgotten);
        list
    }

    pub(super) fn has_opened_after(&self, epoch: Epoch) -> bool {
        self.open.last().is_some_and(|newest| newest.epoch > epoch)
    }

    /// A read takes no notice of the time. A snapshot stays exact for as long as it is listed.
    pub(super) fn epoch_of(&self, id: SnapshotId) -> Option<u64> {
        self.open.iter().find(|open| open.id == id && open.unproved.is_none()).map(|open| open.epoch)
    }

    /// The list without the snapshots whose time is up.
    pub fn unexpired(&self, clock: Clock) -> Self {
        let now_ms = clock.now_ms.saturating_sub(clock.slack_ms);
        let mut list = self.clone();
        list.open.retain(|open| open.until_ms > now_ms);
        list
    }

    /// What is left when disks run short: only the snapshots of backups that are running.
    pub fn relieved(&self, clock: Clock) -> Self {
        let mut list = self.unexpired(clock);
        list.open.retain(|open| open.id.is_backups() && !open.listed(clock).is_abandoned());
        list
    }

    pub fn listed(&self, clock: Clock) -> Vec<Listed> {
        self.open.iter().map(|open| open.listed(clock)).collect()
    }

    /// Whether opening this snapshot would end that of a backup which has renewed it within `quiet_ms`.
    pub fn would_end_running(&self, id: SnapshotId, quiet_ms: Millis, clock: Clock) -> bool {
        let is_running =
            |open: &Open| open.listed(clock).left_ms + quiet_ms.min(STOPPED_AFTER_MS) >= LEASE_MS;
        id.is_backups() && self.is_full(id) && self.rivals(id).all(is_running)
    }

    /// Backups and clients each have their own room, so that neither can keep the other out.
    fn rivals(&self, id: SnapshotId) -> impl Iterator<Item = &Open> {
        self.open.iter().filter(move |open| open.id.is_backups() == id.is_backups())
    }

    fn is_full(&self, id: SnapshotId) -> bool {
        self.rivals(id).count() >= MAX_OPEN
    }

    fn has_room(&self, id: SnapshotId) -> bool {
        id.is_backups() || !self.is_full(id)
    }

    /// Opens a snapshot in its present epoch.
    fn add(&mut self, id: SnapshotId, unproved: Option<LastChange>, clock: Clock) {
        // Backups that were killed must not keep the next one out, so the one that was renewed longest ago gives way.
        if self.is_full(id) {
            let stalest = self.rivals(id).min_by_key(|open| open.until_ms).map(|open| open.id);
            self.open.retain(|open| Some(open.id) != stalest);
        }
        let until_ms = clock.now_ms.saturating_add(UNKEPT_LIFE_MS);
        self.open.push(Open { id, epoch: self.epoch, since_ms: clock.now_ms, until_ms, unproved });
    }
}

impl Open {
    fn listed(&self, Clock { now_ms, .. }: Clock) -> Listed {
        let (age_ms, left_ms) = (now_ms.saturating_sub(self.since_ms), self.until_ms.saturating_sub(now_ms));
        Listed { id: self.id, age_ms, left_ms, is_whole: self.unproved.is_none() }
    }

    fn keep(&mut self, life_ms: Millis, clock: Clock) {
        self.until_ms = clock.now_ms.saturating_add(life_ms).min(self.since_ms.saturating_add(MAX_LIFE_MS));
    }
}

/// The effects of opening a snapshot that nodes have paused for. There are none if it is open, or there is no room, or the
/// range has begun to go by the cluster's epochs.
///
/// Nor are there any while the range has a transaction's outcome. An outcome lasts from the commit until every other tag
/// has its share. So if no range has one at the moment, each transaction is in the snapshot whole or not at all.
pub fn open(
    id: SnapshotId,
    bounds: &Span,
    clock: Clock,
    source: &mut dyn Rows,
) -> Result<Vec<Effect>, DiskError> {
    let mut list = List::load(bounds, source)?.unexpired(clock);
    if list.epoch >= FIRST_EPOCH
        || list.epoch_of(id).is_some()
        || !list.has_room(id)
        || locks::first_outcome(bounds, source)?.is_some()
    {
        return Ok(Vec::new());
    }
    list.epoch = list.epoch.saturating_add(1);
    list.add(id, None, clock);
    Ok(vec![list.effect(bounds)])
}

/// The effects of opening an attempt's snapshot, whose last unmarked change is `after`. A range that has no room for it still
/// enters its epoch, and so can never open it later.
pub fn open_at(
    Attempt { snapshot, epoch, .. }: Attempt,
    after: LastChange,
    (bounds, clock): (&Span, Clock),
    source: &mut dyn Rows,
) -> Result<Vec<Effect>, DiskError> {
    let mut list = List::load(bounds, source)?.unexpired(clock);
    if list.epoch >= epoch {
        return Ok(Vec::new());
    }
    list.epoch = epoch;
    if list.has_room(snapshot) {
        list.add(snapshot, Some(after), clock);
    }
    list.entered.add(&[epoch], list.horizon());
    Ok(vec![list.effect(bounds)])
}

pub(crate) fn step(
    RangeStep { span, snapshot, phase }: &RangeStep,
    bounds: &Span,
    clock: Clock,
    source: &mut dyn Rows,
    effects: &mut Vec<Effect>,
) -> Result<Reply, DiskError> {
    let before = List::load(bounds, source)?;
    let mut list = before.unexpired(clock);
    let position = list.open.iter().position(|open| open.id == *snapshot);
    match (*phase, position) {
        (Phase::Keep { life_ms }, Some(position)) => list.open[position].keep(life_ms, clock),
        (Phase::Prove { life_ms, after, .. }, Some(position)) => {
            let open = &mut list.open[position];
            if let Some(own) = open.unproved.take()
                && (own != after || late::has_outcome_before(open.epoch, bounds, source)?)
            {
                return Ok(Reply::Unproved(own));
            }
            open.keep(life_ms, clock)
        }
        (Phase::Renew, Some(position)) => list.open[position].keep(LEASE_MS, clock),
        (Phase::Drop, Some(position)) => _ = list.open.remove(position),
        (Phase::Release, Some(position)) if span.covers(bounds) => _ = list.open.remove(position),
        _ => {}
    }
    if list != before {
        effects.push(list.effect(bounds));
    }
    let open = if *phase == Phase::List { list.listed(clock) } else { Vec::new() };
    let (end, holds, is_full) = (bounds.end.clone(), position.is_some(), list.is_full(*snapshot));
    Ok(Reply::Snapshot(RangeReply { end, holds, is_full, open }.into()))
}

#[cfg(test)]
mod tests {
    use countersign_types::snapshot::Owner;

    use super::*;

    fn backed_up_at(since_ms: Millis) -> List {
        let id = SnapshotId::new(Owner::BACKUP, 0);
        List {
            epoch: 1,
            open: vec![Open { id, epoch: 1, since_ms, until_ms: 99, unproved: None }].into(),
            entered: Entered::default(),
        }
    }

    #[test]
    fn merged_ranges_keep_the_ids_that_either_had_at_a_backups_moment() {
        let ([early, late], rules) = ([10, 50].map(backed_up_at), RulesVersion::NEWEST);
        assert_eq!(
            [late.joined(&early, rules), early.joined(&late, rules)].map(|it| it.backed_up_at()),
            [Some(10); 2]
        );
    }

    #[test]
    fn a_merge_proves_nothing() {
        let (proved, mut unproved) = (backed_up_at(10), backed_up_at(10));
        unproved.open[0].unproved = Some(LastChange::default());
        unproved.entered.add(&[1], 0);
        assert_eq!(List::decode(unproved.effect(&Span::default()).value.as_deref()), unproved);
        assert!(!proved.joined(&unproved, RulesVersion::NEWEST).has_open());
    }

    #[test]
    fn a_merge_under_earlier_rules_gives_the_list_that_it_gave_in_earlier_releases() {
        let [early, late] = [10, 50].map(backed_up_at);
        for rules in [RulesVersion::V2, RulesVersion::V3] {
            assert_eq!(late.joined(&early, rules), late);
            assert_eq!(early.joined(&late, rules), early);
        }
    }
}
