//! What a copy has worked out from the entries that it has not applied yet.
//!
//! Each copy evaluates an entry as soon as it has it, so that its verdict can travel with its acknowledgement.
//! The entry may still be replaced, so its effects wait here, where later entries and reads can see them.

use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;

use countersign_kv::bulk::Bulk;
use countersign_kv::locks::rows::{lock_key, packed_key};
use countersign_raft::{Index, Position, Term};
use countersign_types::attempt::Marking;
use countersign_types::clock::Elapsed;
use countersign_types::command::{Command, Effect, Op, Reply};
use countersign_types::disk::{DiskError, Rows, Space, Visit, is_dated_before};
use countersign_types::dispute::DisputeStep;
use countersign_types::feed::{Stamp, Tape};
use countersign_types::marks::Marks;
use countersign_types::sessions::{self, Sessions, Ticket};
use countersign_types::transaction::{Name, Resolved, Told};
use countersign_types::wire::replica::{Inspection, Job, LongRead, Meaning, Summary, Written};
use countersign_types::{Bytes, Millis, Span, keys, prefetch};
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use smallvec::SmallVec;

use super::overlay::Changed;
use super::recent::Recent;
use super::stamps::{Fed, Taped};
use super::tags::WrittenTags;
use crate::work::budget::{Budgets, Class};

/// Going through this many unapplied keys costs about as much as one lookup.
const OVERLAY_PER_LISTED_KEY: usize = 16;
const PREFETCHED_EFFECTS: usize = 4;
const SEARCHED_PER_WORK: usize = 64;
/// A follower is seldom more of its leader's messages ahead of what it has applied.
const STOPS: usize = 6;
/// A copy with nothing under way keeps room for this many entries and rows, whatever it has needed before.
pub const KEPT_PLACES: usize = 16;
const KEPT_ROWS: usize = 64;

/// Some of the effects, each with its entry, oldest first.
pub type Changes<'a> = SmallVec<[(Index, &'a Effect); 4]>;

/// What applying an entry comes to.
pub enum Outcome {
    Nothing,
    Write(Written, Fed),
    /// With the keys.
    Watch(Vec<Bytes>),
    Step,
    Inspect(Arc<Inspection>),
    Query(Arc<LongRead>),
    Dispute(Arc<DisputeStep>),
    Doubt(Term),
    /// Deletes the range's `ONCE` ids from before this time.
    EndIds(Millis),
    Tick {
        elapsed: Elapsed,
        is_leap: bool,
    },
}

impl Outcome {
    /// For a read, a `WATCH` or a repeat, none of which changes a row.
    pub fn of_reply(job: &Job) -> Self {
        match job {
            Job::Read(Command::Watch { keys }, ..) => Self::Watch(keys.clone()),
            _ => Self::Nothing,
        }
    }

    /// Whether a snapshot that opens after it could differ from one that opens before. A purge and a merge do so too.
    #[inline]
    pub fn is_change(&self) -> bool {
        match self {
            Self::Write(Written { client, effects, .. }, fed) => {
                fed.may_change
                    || effects.iter().any(countersign_kv::snapshot::is_change)
                    || client
                        .as_ref()
                        .is_some_and(|(_, reply)| countersign_kv::restore::changed_by(reply).is_some())
            }
            // Copies whose rows have differed may also differ in which entry changed them last.
            Self::Dispute(_) => true,
            _ => false,
        }
    }

    #[inline]
    pub fn marking(&self) -> Option<Marking> {
        if let Self::Write(_, fed) = self { fed.marking } else { None }
    }

    /// A copy does this twice: to its newest marks as it works the entry out, and to its summary's as it applies it.
    #[inline]
    pub fn change_marks(&self, marks: &mut Marks) {
        match self {
            Self::Write(written, _) if let Some(bulk) = Bulk::among(&written.effects) => {
                marks.note_purge(&bulk.span)
            }
            Self::Write(written, _) => marks.note_effects(&written.effects),
            Self::Watch(keys) => marks.watch(keys),
            // A ruling writes a row. And copies whose rows have differed may differ in their marks too.
            Self::Dispute(_) => *marks = marks.cleared(),
            _ => {}
        }
    }
}

/// Where a row's newest write is among the outcomes.
#[derive(Clone, Copy)]
struct Place {
    hash: u64,
    index: Index,
    effect: u32,
}

impl Place {
    fn is_of(&self, hash: u64, space: Space, key: &[u8], effects: &[Effect]) -> bool {
        self.hash == hash
            && effects.get(self.effect as usize).is_some_and(|it| it.space == space && it.key == key)
    }
}

/// The effects of the entry at `index`, among outcomes that end at `last`. One that has been applied has none, so a
/// [`Place`] may outlast its entry.
fn effects_at(outcomes: &VecDeque<(Term, Outcome)>, last: Index, index: Index) -> &[Effect] {
    match outcomes.iter().nth_back((last - index) as usize) {
        Some((_, Outcome::Write(written, _))) => &written.effects,
        _ => &[],
    }
}

#[derive(Default)]
pub struct Ahead {
    /// The last entry that has been evaluated.
    pub through: Position,
    /// The last entry that has changed the data, or 0 if the summary knows it.
    pub changed_at: Index,
    /// None has since the node's last [hold](crate::cuts).
    pub is_still: bool,
    /// The snapshots that entries have lately opened or declined, oldest first.
    pub opened: Vec<(countersign_types::snapshot::SnapshotId, Index)>,
    /// The last `Finish` that changes what a snapshot holds.
    pub late_at: Index,
    /// Nothing more is worked out until this entry is applied. A tick, an entry about a dispute, and one that closes or
    /// opens keys have their effects only then.
    pub barrier: Index,
    /// The last stamp among them, unless the summary has a higher one.
    pub stamp: Stamp,
    /// As they will be once these are applied.
    pub marks: Marks,
    /// By which the last job was judged.
    pub meaning: Meaning,
    /// The entries that raise it, oldest first.
    raises: Vec<(Index, Meaning)>,
    outcomes: VecDeque<(Term, Outcome)>,
    newest: HashTable<Place>,
    /// How many of those may be of entries that have been applied.
    stale_places: usize,
    hasher: RandomState,
    /// A bit for each hash that has been among those since it was last empty. It spares most reads a wait for the table.
    hashes: u64,
    /// Whether an effect on a lock has been among them since then.
    has_locks: bool,
    /// The transactions that entries resolve, oldest first.
    resolved: Vec<(Index, Name)>,
    /// Each effect that came while an earlier one on its row was among these, with that one. They ascend.
    overwrites: VecDeque<[(Index, u32); 2]>,
    /// The spans of clients' keys that entries delete, oldest first.
    purges: Vec<(Index, Span)>,
    /// The times before which entries delete ids, oldest first.
    cutoffs: Vec<(Index, Millis)>,
    /// The highest number and floor of each session among the writes.
    sessions: SmallVec<[Ticket; 2]>,
    /// What it will take to remember their replies.
    reply_bytes: usize,
    stops: [Index; STOPS],
    /// The writes that have left it lately, once it has been asked about those.
    recent: Option<Box<Recent>>,
    tags: RefCell<Option<Box<WrittenTags>>>,
}

impl Ahead {
    pub fn after(summary: &Summary) -> Self {
        Self {
            through: summary.applied,
            marks: summary.marks.clone(),
            meaning: summary.meaning,
            ..Self::default()
        }
    }

    /// By which the next entry is judged, if it states this one. So no leader can bring back a fault of an earlier release.
    #[inline]
    pub fn meaning_for(&self, stated: Meaning) -> Meaning {
        self.meaning.max(stated)
    }

    /// Notes by which meaning the last entry was judged.
    #[inline]
    pub fn push_meaning(&mut self, meaning: Meaning) {
        if meaning > self.meaning {
            self.meaning = meaning;
            self.raises.push((self.through.index, meaning));
        }
    }

    /// Takes the meaning to which the entry at `index` raises the range's, if it does.
    #[inline]
    pub fn pop_meaning(&mut self, index: Index) -> Option<Meaning> {
        self.raises.first().is_some_and(|(at, _)| *at == index).then(|| self.raises.remove(0).1)
    }

    /// Asks for the place of the next outcome.
    #[inline]
    pub fn prefetch_next(&self) {
        prefetch::ends(&self.outcomes);
    }

    /// A small table is loaded by any search of it.
    #[inline]
    pub fn load_table(&self) {
        std::hint::black_box(self.newest.find(0, |_| false));
    }

    /// Asks for the outcome that is applied after this many others: at `depth` 0 its place, then its effects, and then
    /// their values.
    #[inline]
    pub fn prefetch_outcome(&self, places: usize, depth: usize) {
        match self.outcomes.get(places) {
            Some(outcome) if depth == 0 => prefetch::value(outcome),
            Some((_, Outcome::Write(Written { effects, .. }, _))) if depth == 1 => {
                prefetch::value(&effects[..])
            }
            Some((_, Outcome::Write(Written { effects, .. }, _))) => effects
                .iter()
                .take(PREFETCHED_EFFECTS)
                .flat_map(|it| it.value.as_deref())
                .for_each(prefetch::value),
            _ => {}
        }
    }

    fn effect(&self, place: &Place) -> Option<&Effect> {
        effects_at(&self.outcomes, self.through.index, place.index).get(place.effect as usize)
    }

    fn find(&self, space: Space, key: &[u8]) -> Option<&Place> {
        let hash = (!self.newest.is_empty()).then(|| self.hasher.hash_one(key));
        let hash = hash.filter(|hash| self.hashes >> (hash % 64) & 1 == 1)?;
        let effects = |index| effects_at(&self.outcomes, self.through.index, index);
        self.newest.find(hash, |place| place.is_of(hash, space, key, effects(place.index)))
    }

    fn get(&self, space: Space, key: &[u8]) -> Option<&Option<Bytes>> {
        let place = self.find(space, key);
        let mut later = self.purges.iter().filter(|(at, _)| place.is_none_or(|place| place.index <= *at));
        if space == Space::Data && later.any(|(_, span)| span.contains(key)) {
            return Some(&None);
        }
        Some(&self.effect(place?)?.value)
    }

    /// Whether an entry deletes this id, which is the newest under its key.
    fn ends_id(&self, key: &[u8], value: &[u8]) -> bool {
        let is_later = |index| self.find(Space::Once, key).is_none_or(|place| place.index < index);
        self.cutoffs.iter().any(|&(index, before_ms)| is_dated_before(value, before_ms) && is_later(index))
    }

    /// What it has worked out for this entry, if that is a write and is among these.
    pub fn written(&self, Position { term, index }: Position) -> Option<&Written> {
        match self.outcomes.iter().rev().nth(self.through.index.checked_sub(index)? as usize)? {
            (own, Outcome::Write(written, _)) if *own == term => Some(written),
            _ => None,
        }
    }

    /// Those of these entries that change the data and lack this marking, newest first.
    pub fn unmarked(&self, marking: Marking) -> impl Iterator<Item = Index> {
        let entries = (0..=self.through.index).rev().zip(self.outcomes.iter().rev());
        entries
            .filter(move |(_, (_, it))| it.is_change() && it.marking() != Some(marking))
            .map(|(index, _)| index)
    }

    /// Notes that the last entry also deletes a span.
    pub fn push_purge(&mut self, span: Span) {
        (self.changed_at, self.is_still) = (self.through.index, false);
        self.marks.note_purge(&span);
        self.purges.push((self.through.index, span));
    }

    /// Takes the span that the entry at `index` deletes, if it deletes one.
    pub fn pop_purge(&mut self, index: Index) -> Option<Span> {
        self.purges
            .first()
            .is_some_and(|(at, _)| *at == index)
            .then(|| self.purges.remove(0).1)
            .inspect(|_| self.recent = None)
    }

    /// Whether it is sure that no entry which has been applied since this one has written any of the keys.
    pub fn is_unwritten_since<'k>(&mut self, since: Index, keys: impl Iterator<Item = &'k [u8]>) -> bool {
        self.list_writes();
        let hashes = keys.map(|key| self.hasher.hash_one(key));
        self.recent.as_mut().is_some_and(|recent| recent.has_none_since(since, hashes))
    }

    pub fn list_writes(&mut self) {
        let applied = self.through.index - self.outcomes.len() as Index;
        self.recent.get_or_insert_with(|| Recent::after(applied).into());
    }

    /// The entry that is being applied has resolved a transaction.
    pub fn pop_resolved(&mut self, index: Index) {
        self.resolved.retain(|(at, _)| *at > index);
    }

    /// The reply to a `Decide` of this name, if it has been resolved by an applied entry or by one of these.
    pub fn too_late(&self, name: Name, applied: &Resolved) -> Option<Told> {
        let mut resolved = Cow::Borrowed(applied);
        self.resolved.iter().for_each(|(_, name)| resolved.to_mut().insert(*name));
        resolved.refusal(name)
    }

    fn changes_lock(&self, key: &[u8]) -> bool {
        let is_changed = |lock: &[u8]| self.find(Space::Locks, lock).is_some();
        self.has_locks
            && (is_changed(&lock_key(Space::Data, key)) || is_changed(&packed_key(keys::group(key))))
    }

    /// Adds the outcome of the next entry, which is of `term`.
    #[inline]
    pub fn push(&mut self, term: Term, outcome: Outcome) {
        let index = self.through.index + 1;
        self.through = Position { term, index };
        outcome.change_marks(&mut self.marks);
        if outcome.is_change() {
            (self.changed_at, self.is_still) = (index, false);
        }
        if let Outcome::Write(written, fed) = &outcome {
            self.stamp = self.stamp.max(fed.stamp);
            if countersign_kv::snapshot::late::is_late(&written.effects) {
                self.late_at = index;
            }
        }
        if let Outcome::EndIds(before_ms) = outcome {
            self.cutoffs.push((index, before_ms));
        }
        if matches!(outcome, Outcome::Dispute(_) | Outcome::Tick { .. }) {
            self.barrier = index;
        }
        if let Outcome::Write(Written { client: Some((ticket, reply)), .. }, _) = &outcome {
            self.reply_bytes += sessions::cost(reply);
            if let Some(name) = countersign_kv::locks::resolved_by(reply) {
                self.resolved.push((index, name));
            }
            if countersign_kv::restore::changed_by(reply).is_some() {
                self.barrier = index;
            }
            match self.sessions.iter_mut().find(|seen| seen.session == ticket.session) {
                Some(seen) => {
                    (seen.number, seen.floor) = (seen.number.max(ticket.number), seen.floor.max(ticket.floor))
                }
                None => self.sessions.push(*ticket),
            }
        }
        self.outcomes.push_back((term, outcome));
        let Self { outcomes, newest, hasher, hashes, has_locks, overwrites, .. } = self;
        for (effect, Effect { space, key, .. }) in effects_at(outcomes, index, index).iter().enumerate() {
            let place = Place { hash: hasher.hash_one(key), index, effect: effect as u32 };
            *hashes |= 1 << (place.hash % 64);
            *has_locks |= *space == Space::Locks;
            let is_same = |older: &Place| {
                older.is_of(place.hash, *space, key, effects_at(outcomes, index, older.index))
            };
            let entry = newest.entry(place.hash, is_same, |place| place.hash);
            let overwrite = |older: &mut Place| {
                overwrites.push_back([place, std::mem::replace(older, place)].map(|it| (it.index, it.effect)))
            };
            entry.and_modify(overwrite).or_insert(place);
        }
    }

    /// Takes the oldest outcome, which the caller must apply.
    #[inline]
    pub fn pop(&mut self) -> Option<(Position, Outcome)> {
        let (term, outcome) = self.outcomes.pop_front()?;
        let index = self.through.index - self.outcomes.len() as Index;
        if self.outcomes.is_empty() {
            // The queue starts from its first place again, which is likelier to be cached.
            self.outcomes.clear();
            self.outcomes.shrink_to(KEPT_PLACES);
            self.sessions.clear();
            (self.hashes, self.has_locks) = (0, false);
        }
        if matches!(outcome, Outcome::EndIds(_)) {
            self.cutoffs.remove(0);
        }
        while self.overwrites.pop_front_if(|[(newer, _), _]| *newer <= index).is_some() {}
        if self.overwrites.is_empty() {
            self.overwrites.shrink_to(KEPT_PLACES);
        }
        if let Outcome::Write(written, _) = &outcome {
            self.reply_bytes -= written.client.as_ref().map_or(0, |(_, reply)| sessions::cost(reply));
            self.stale_places += written.effects.len();
            for Effect { space, key, .. } in &written.effects {
                // Only an effect in bulk is of that space.
                self.recent.take_if(|it| {
                    *space == Space::Meta
                        || (*space == Space::Data && !it.note(index, self.hasher.hash_one(key)))
                });
            }
        } else if matches!(outcome, Outcome::Step | Outcome::Dispute(_)) {
            // A merge and a ruling change rows without effects, and so does a purge.
            self.recent = None;
        }
        if self.outcomes.is_empty() {
            self.newest.clear();
            if self.newest.capacity() > KEPT_ROWS {
                self.newest = HashTable::new();
            }
            self.stale_places = 0;
        } else if 4 * self.stale_places > self.newest.capacity() {
            // One pass over the table costs less than finding each again.
            self.newest.retain(|place| place.index > index);
            self.stale_places = 0;
        }
        Some((Position { term, index }, outcome))
    }

    /// Whether applying these writes may drop a session. Until then, copies could differ on what is forgotten.
    pub fn may_shed(&self, sessions: &Sessions) -> bool {
        sessions.may_shed(&self.sessions, self.reply_bytes)
    }

    /// The floor that these writes have told of for the ticket's session.
    pub fn floor(&self, ticket: Ticket) -> u64 {
        self.sessions.iter().find(|seen| seen.session == ticket.session).map_or(0, |seen| seen.floor)
    }

    /// The reply to the ticket's write, if that is among these.
    pub fn recall(&self, ticket: Ticket) -> Option<&Reply> {
        self.sessions.iter().find(|seen| seen.session == ticket.session && seen.number >= ticket.number)?;
        self.outcomes.iter().find_map(|(_, outcome)| match outcome {
            Outcome::Write(Written { client: Some((first, reply)), .. }, _) if first.is_same(ticket) => {
                Some(reply)
            }
            _ => None,
        })
    }

    /// The work of going through its lists for an entry of this ticket. Few entries meet long ones.
    pub fn search_work(&self, ticket: Ticket) -> usize {
        let is_recalled = |seen: &Ticket| seen.session == ticket.session && seen.number >= ticket.number;
        let outcomes = if self.sessions.iter().any(is_recalled) { self.outcomes.len() } else { 0 };
        (self.sessions.len() + outcomes + self.purges.len()) / SEARCHED_PER_WORK
    }

    /// Notes that a leader's message ended with the last entry. A leader commits up to such ends.
    pub fn note_stop(&mut self) {
        if !self.outcomes.is_empty() && self.stops[0] != self.through.index {
            self.stops.copy_within(..STOPS - 1, 1);
            self.stops[0] = self.through.index;
        }
    }

    /// The latest of those, newest first.
    pub fn stops(&self) -> impl Iterator<Item = Index> {
        self.stops.into_iter()
    }

    /// The effects on these keys, oldest first, unless they are more than `most`, or a span is being deleted, or the
    /// lock on one of the keys changes.
    #[inline]
    pub fn writes_to<'k>(&self, keys: impl Iterator<Item = &'k [u8]>, most: usize) -> Option<Changes<'_>> {
        let (applied, mut changes) = (self.through.index - self.outcomes.len() as Index, Changes::new());
        for key in keys {
            if self.changes_lock(key) {
                return None;
            }
            let mut next = self.find(Space::Data, key).map(|place| (place.index, place.effect));
            while let Some((index, effect)) = next.filter(|(index, _)| *index > applied) {
                let effects = effects_at(&self.outcomes, self.through.index, index);
                (changes.len() < most).then(|| changes.insert(0, (index, &effects[effect as usize])))?;
                let at = self.overwrites.binary_search_by_key(&(index, effect), |[newer, _]| *newer);
                next = at.ok().map(|at| self.overwrites[at][1]);
            }
        }
        changes.sort_by_key(|(index, _)| *index);
        self.purges.is_empty().then_some(changes)
    }

    /// The effects on which a read depends, oldest first, and the entry through which there are no others. The search
    /// ends before a purge, and once it has done `work_max`.
    pub fn changes(&self, read: &Command, work_max: usize, budgets: &Budgets) -> (Changes<'_>, Index) {
        let (mut through, mut changes) = (self.through.index - self.outcomes.len() as Index, Changes::new());
        let last = self.purges.first().map_or(self.through.index, |(index, _)| index - 1);
        let (keys, mut searched) = (countersign_kv::command_keys(read).max(1), 0);
        let named = read.ops().iter().flat_map(Op::keys).map(|key| &key[..]);
        let is_small = !read.ops().is_empty() && keys <= work_max;
        if let Some(changes) = is_small.then(|| self.writes_to(named, work_max)).flatten() {
            return (changes, last);
        }
        let mut tags = self.tags.borrow_mut();
        let listed = if let Command::Page { span, .. } = read { span.only_tag() } else { None };
        let mut known = listed.map(|tag| tags.get_or_insert_default().search(tag, through + 1));
        while through < last {
            if known.as_ref().is_some_and(|(tags, wanted)| tags.rule_out(through + 1, *wanted)) {
                through += 1;
                continue;
            }
            let effects = effects_at(&self.outcomes, self.through.index, through + 1);
            searched += 1 + keys * effects.len();
            if searched > work_max * SEARCHED_PER_WORK {
                break;
            }
            through += 1;
            known.iter_mut().for_each(|(tags, _)| tags.note(through, effects));
            let found = effects.iter().filter(|it| countersign_kv::depends_on(read, it.space, &it.key));
            changes.extend(found.map(|effect| (through, effect)));
        }
        budgets.charge(Class::Light, work_max.min(searched / SEARCHED_PER_WORK));
        (changes, through)
    }

    /// A purge's listing shows only applied entries, so none will do until those that open a snapshot or keep a piece are.
    pub fn await_snapshots(&mut self) {
        let is_such = |it: &Effect| it.space == Space::Past && it.value.is_some();
        let places = self.newest.iter().filter(|place| self.effect(place).is_some_and(is_such));
        self.barrier = places.map(|place| place.index).fold(self.barrier, Index::max);
    }

    /// Whether any of these sets or deletes this key of a client's.
    pub fn writes(&self, key: &[u8]) -> bool {
        self.get(Space::Data, key).is_some()
    }

    /// Whether any of these writes may change the reply to a read.
    pub fn touches(&self, command: &Command) -> bool {
        let is_written = |key: &Bytes| self.writes(key) || self.changes_lock(key);
        match command {
            _ if self.newest.is_empty() && self.purges.is_empty() => false,
            Command::One(_) | Command::Atomic { .. } => {
                command.ops().iter().any(|op| op.keys().any(is_written))
            }
            Command::At(_) => false,
            _ if !self.purges.is_empty() || self.has_locks => true,
            Command::Page { span, .. } if span.only_tag().is_none() => {
                let mut effects = self.newest.iter().filter_map(|place| self.effect(place));
                effects.any(|effect| effect.space == Space::Data && span.contains(&effect.key))
            }
            _ => true,
        }
    }
}

/// The store as it will be once these are applied, which is what writes build on.
pub struct Newest<'a>(pub &'a Ahead, pub &'a mut dyn Rows, pub Option<Box<Taped>>);

impl Newest<'_> {
    /// Has `work` note its changes in `records`.
    #[inline]
    pub fn taping<T>(&mut self, records: &mut Option<Box<Taped>>, work: impl FnOnce(&mut Self) -> T) -> T {
        self.2 = records.take();
        let result = work(self);
        *records = self.2.take();
        result
    }
}

impl Rows for Newest<'_> {
    fn tape(&mut self) -> Option<&mut Tape> {
        self.2.as_mut().map(|it| &mut it.tape)
    }

    fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        let value = match self.0.get(space, key) {
            Some(value) => value.clone(),
            None => self.1.get(space, key)?,
        };
        Ok(value.filter(|value| space != Space::Once || !self.0.ends_id(key, value)))
    }

    fn scan(&mut self, space: Space, span: &Span, reverse: bool, visit: Visit<'_>) -> Result<(), DiskError> {
        assert_eq!(space, Space::Locks, "only commands that name their keys are evaluated ahead");
        let effects = self.0.newest.iter().filter_map(|place| Some((place.index, self.0.effect(place)?)));
        let changes: Changes = effects.filter(|(_, effect)| effect.space == space).collect();
        Changed(&changes, &mut *self.1).scan(space, span, reverse, visit)
    }

    fn may_have_locks(&self) -> bool {
        self.0.has_locks || self.1.may_have_locks()
    }

    fn keys_at_hand(
        &mut self,
        space: Space,
        span: &Span,
        most: usize,
    ) -> Result<Option<Vec<Bytes>>, DiskError> {
        if self.0.newest.len().saturating_sub(self.0.stale_places) > OVERLAY_PER_LISTED_KEY * most {
            return Ok(None);
        }
        let effects = self.0.newest.iter().filter_map(|place| self.0.effect(place));
        let ahead = effects.filter(|it| it.space == space && span.contains(&it.key)).map(|it| it.key.clone());
        Ok(self.1.keys_at_hand(space, span, most)?.map(|stored| stored.into_iter().chain(ahead).collect()))
    }
}

#[test]
fn a_copy_keeps_little_memory_once_its_large_entries_are_applied() {
    let mut ahead = Ahead::default();
    for _ in 0..100 {
        let effect =
            |number: usize| Effect { space: Space::Data, key: number.to_string().into(), value: None };
        ahead.push(
            1,
            Outcome::Write(
                Written { client: None, clock_ms: 0, effects: (0..500).map(effect).collect() },
                Fed::default(),
            ),
        );
    }
    while ahead.pop().is_some() {}
    let capacities = [ahead.outcomes.capacity(), ahead.newest.capacity(), ahead.overwrites.capacity()];
    assert!(capacities.iter().all(|&places| places <= KEPT_ROWS), "{capacities:?}");
}

#[test]
fn a_key_that_is_altered_in_memory_leaves_nothing_behind_its_entry() {
    let write = |key: &'static str| {
        let effects = [Effect { space: Space::Data, key: key.into(), value: None }].into_iter().collect();
        Outcome::Write(Written { client: None, clock_ms: 0, effects }, Fed::default())
    };
    let mut ahead = Ahead::default();
    ["a", "b"].into_iter().for_each(|key| ahead.push(1, write(key)));
    ahead.outcomes[0].1 = write("c");
    ahead.pop();
    assert_eq!([b"a", b"b"].map(|key| ahead.get(Space::Data, key).is_some()), [false, true]);
    ahead.push(1, write("a"));
    while ahead.pop().is_some() {}
    assert!(ahead.newest.is_empty());
}
