//! What each step does. The caller has found no [conflict](super::conflict), and has checked the step's watches.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use countersign_types::command::{Effect, Fault, Op, Reply, Value};
use countersign_types::disk::{DiskError, Rows, Space, Visit};
use countersign_types::transaction::{Ask, Decide, Finish, Lock, Mode, Name, Need, Share, TagStep, Told};
use countersign_types::{Bytes, Span, codec};
use serde::Serialize;

use super::bounds::{REMEMBERED_ROWS_BYTES, rows_bytes, told_bytes};
use super::conflict::{share, stops_decision};
use super::rows::{Held, Holder, Packed, holder_key, is_outcome, lock_key, outcome_key, packed_key};
use super::wants::{tag_of, wants};
use crate::draft::Draft;
use crate::execute::adjust;
use crate::limits::{MAX_COMMAND_BYTES, MAX_REPLY_BYTES};
use crate::once::{self, Kept};
use crate::snapshot::late::{self, Late};
use crate::{Clock, execute_all, parse_integer};

pub(crate) fn run(
    TagStep { tag, ask }: &TagStep,
    bounds: &Span,
    clock: Clock,
    source: &mut dyn Rows,
    effects: &mut Vec<Effect>,
) -> Result<Told, DiskError> {
    let (mut epoch, mut late) = (None, None);
    match ask {
        Ask::Decide(_) | Ask::DecideEach(_) => epoch = late::epoch_row(bounds, source)?,
        Ask::Finish(step) => late = Late::of(&step.changes, bounds, source)?,
        _ => {}
    }
    if let Ask::Decide(step) = ask {
        return decide((tag, &epoch), step, clock, source, effects);
    }
    let (mut draft, mut ruled) = (Draft::new(source, effects), Vec::new());
    let told = match ask {
        Ask::DecideEach(each) => decide_each((tag, &epoch), each, clock, &mut draft)?,
        Ask::Lock(step) => lock(tag, step, clock, &mut draft)?,
        Ask::Finish(step) => finish(tag, step, clock, &mut draft, (&mut ruled, &mut late))?,
        Ask::Find { name, home } if home == tag => {
            Told::Found(draft.get(Space::Locks, &outcome_key(home, *name))?.is_some())
        }
        Ask::Find { name, home } => Told::Found(holder(tag, *name, home, &mut draft)?.is_some()),
        Ask::Resolve(name) => resolve(tag, *name, &mut draft)?,
        Ask::Forget(names) => {
            names.iter().for_each(|name| draft.put(Space::Locks, outcome_key(tag, *name)[..].into(), None));
            Told::Done
        }
        Ask::Decide(_) => unreachable!("it has a draft of its own"),
    };
    let fault = if let Told::Refused(fault) = told { Some(fault) } else { None };
    if let Some(fault) = draft.finish(fault) {
        return Ok(Told::Refused(fault));
    }
    super::rulings::record_freed(ruled, effects, source)?;
    if let Some(late) = late.filter(|_| !effects.is_empty()) {
        late.join(effects, source)?;
    }
    Ok(told)
}

/// Whether the transaction holds any locks in the tag.
pub fn holds_any(tag: &[u8], Lock { name, home, .. }: &Lock, rows: &mut dyn Rows) -> Result<bool, DiskError> {
    Ok(holder(tag, *name, home, rows)?.is_some())
}

/// The name that a range must never decide after this reply. The range keeps those apart from its rows, since a name
/// that it drops leaves a trace for all its tags.
#[inline]
pub fn resolved_by(reply: &Reply) -> Option<Name> {
    match reply {
        Reply::Across(told) if let Told::Resolved { name, .. } = **told => Some(name),
        _ => None,
    }
}

/// The row of a transaction that has committed in a range with these `bounds`, and is not known to be finished elsewhere.
pub fn first_outcome(bounds: &Span, rows: &mut dyn Rows) -> Result<Option<Bytes>, DiskError> {
    let mut found = None;
    if rows.may_have_locks() {
        rows.scan(Space::Locks, &once::span(bounds), false, &mut |key, value| {
            found = (value.is_some() && is_outcome(key)).then(|| key.into());
            found.is_none()
        })?;
    }
    Ok(found)
}

fn stored(value: &impl Serialize) -> Bytes {
    codec::with_encoding(value, Bytes::copy_from_slice)
}

/// For a row under an add lock, which is absent or holds a number.
fn balance(value: Option<&Bytes>) -> i64 {
    value.and_then(|text| parse_integer(text)).unwrap_or(0)
}

/// How a row is locked, if a holder in this mode may have others beside it.
fn shared_lock(lock: &[u8], mode: Mode, draft: &mut Draft) -> Result<Option<Held>, DiskError> {
    let stored = if mode == Mode::Write { None } else { draft.get(Space::Locks, lock)? };
    Ok(stored.map(|held| Held::decode(&held)))
}

fn lock(
    tag: &[u8],
    Lock { name, since, home, wants, .. }: &Lock,
    clock: Clock,
    draft: &mut Draft,
) -> Result<Told, DiskError> {
    let (mut given, mut locks, mut balances) = (Vec::new(), Vec::with_capacity(wants.len()), Vec::new());
    let packed = packed_key(tag);
    let packs = clock.packs_locks && Packed::fits(wants) && draft.get(Space::Locks, &packed)?.is_none();
    for want in wants {
        let (space, key) = (want.space, &want.key);
        let mut mode = want.mode;
        if !packs {
            let lock = lock_key(space, key);
            let held = shared_lock(&lock, mode, draft)?;
            // Only a draft that has read too much can show a conflict that the caller did not see.
            let Some(held) = share(held, want, draft)? else { return Ok(Told::Refused(Fault::ReadsTooMuch)) };
            draft.put(Space::Locks, lock[..].into(), Some(stored(&held)));
            mode = if held == Held::Write { Mode::Write } else { mode };
        }
        locks.push((space, key.clone(), mode));
        let value = match want.need {
            Need::Nothing => None,
            Need::Presence => draft.get(space, key)?.map(|_| Bytes::new()),
            Need::Length => draft.get(space, key)?.map(|value| value.len().to_string().into()),
            Need::Value => draft.get(space, key)?,
        };
        balances.extend(matches!(mode, Mode::Add { .. }).then(|| balance(value.as_ref())));
        given.extend(value.is_some().then(|| Effect { space, key: key.clone(), value }));
    }
    let holder = Holder { since: *since, home: home.clone(), locks, balances };
    let (key, value) = match packs {
        true => (packed, stored(&Packed { name: *name, ruled: 0, holder })),
        false => (holder_key(tag, *name), stored(&holder)),
    };
    draft.put(Space::Locks, key[..].into(), Some(value));
    Ok(if rows_bytes(&given) > MAX_REPLY_BYTES {
        Told::Refused(Fault::ReplyTooLarge)
    } else {
        Told::Granted(given)
    })
}

/// Runs the command undivided, so it keeps its meaning and its errors. A shared `ADD` runs on the balance that its lock
/// saw, on which it is sure to pass.
fn decide(
    (home, epoch): (&[u8], &Option<Effect>),
    Decide { name, ops, given, only_repeats, .. }: &Decide,
    clock: Clock,
    own: &mut dyn Rows,
    effects: &mut Vec<Effect>,
) -> Result<Told, DiskError> {
    let mut rows = AllTags { home, own, given, read: BTreeMap::new() };
    let mut values = execute_all(ops, clock, &mut rows, effects)?;
    Given(given).correct_lengths(ops, &mut values);
    if *only_repeats && !effects.is_empty() {
        effects.clear();
        return Ok(Told::NoRepeat);
    }
    let mut elsewhere = Vec::from_iter(effects.extract_if(.., |it| *tag_of(it.space, &it.key) != *home));
    // Each tag's share must fit in a `Finish`, beside the names of that tag and of the home.
    let tags_bytes = elsewhere.iter().map(|it| crate::item_bytes(&tag_of(it.space, &it.key))).sum::<usize>();
    let epoch = epoch.as_ref().filter(|_| !elsewhere.is_empty());
    elsewhere.extend(epoch.cloned());
    if rows_bytes(&elsewhere) + tags_bytes + crate::item_bytes(home) > MAX_COMMAND_BYTES.min(MAX_REPLY_BYTES)
    {
        effects.clear();
        return Ok(Told::Refused(Fault::ReplyTooLarge));
    }
    // With nothing to change elsewhere, letting go of the locks is right whether it committed or not.
    if !elsewhere.is_empty() {
        let key = outcome_key(home, *name)[..].into();
        effects.push(Effect { space: Space::Locks, key, value: Some(stored(&elsewhere)) });
    }
    let read = rows.read.into_iter().map(|((space, key), value)| Effect { space, key, value: Some(value) });
    let read = Vec::from_iter(read.chain(epoch.cloned()));
    Ok(Told::Decided { values, read: (rows_bytes(&read) <= REMEMBERED_ROWS_BYTES).then_some(read) })
}

fn decide_each(
    (home, epoch): (&Bytes, &Option<Effect>),
    each: &[Decide],
    clock: Clock,
    draft: &mut Draft,
) -> Result<Told, DiskError> {
    let (mut replies, mut reply_bytes, mut effects) = (Vec::with_capacity(each.len()), 0, Vec::new());
    for step in each {
        let is_stopped = stops_decision(home, step, draft)?.is_some();
        let taped = draft.tape().map_or(0, |tape| tape.bytes().len());
        let told =
            if is_stopped { Told::Apart } else { decide((home, epoch), step, clock, draft, &mut effects)? };
        draft.tape().filter(|_| effects.is_empty()).into_iter().for_each(|tape| tape.rewind(taped));
        effects.drain(..).for_each(|Effect { space, key, value }| draft.put(space, key, value));
        reply_bytes += told_bytes(&told);
        if reply_bytes > MAX_REPLY_BYTES {
            return Ok(Told::Refused(Fault::ReplyTooLarge));
        }
        replies.push(told);
    }
    Ok(Told::Each(replies))
}

/// What a transaction that has committed changes outside its home. `rows` are all that it was given, and that its home read.
///
/// Its router works this out again, since that costs far less than for three copies to confirm and remember every record.
pub fn shares(home: &[u8], ops: &[Op], mut rows: Vec<Effect>) -> Vec<Share> {
    rows.sort_unstable_by(|one, other| (one.space, &one.key).cmp(&(other.space, &other.key)));
    // The time only dates ids, and `Finish` dates those again.
    let (clock, mut changes) =
        (Clock { now_ms: 0, once_ms: 0, slack_ms: 0, marks_steps: false, packs_locks: false }, Vec::new());
    execute_all(ops, clock, &mut Given(&rows), &mut changes).expect("the rows are in memory");
    changes.retain(|it| *tag_of(it.space, &it.key) != *home);
    changes.extend(rows.pop_if(|it| late::is_epoch(it)));
    by_tag(changes)
}

/// Each share ends with the home's epoch, if the `changes` do.
fn by_tag(mut changes: Vec<Effect>) -> Vec<Share> {
    let epoch = changes.pop_if(|it| late::is_epoch(it));
    let mut tags = BTreeMap::<Bytes, Vec<Effect>>::new();
    for change in changes {
        tags.entry(tag_of(change.space, &change.key)[..].into()).or_default().push(change);
    }
    tags.values_mut().for_each(|changes| changes.extend(epoch.clone()));
    tags.into_iter().map(|(tag, changes)| Share { tag, changes }).collect()
}

/// Rows that ranges have given a router, in order. Any other is absent.
pub struct Given<'a>(pub &'a [Effect]);

impl Given<'_> {
    /// Takes the `values` that `ops` gave on these rows, and puts in the lengths that were [given](Need::Length) as such.
    pub fn correct_lengths(&self, ops: &[Op], values: &mut [Value]) {
        let wants = LazyCell::new(|| wants(ops, &[]));
        for (op, value) in ops.iter().zip(values) {
            if let (Op::Length { key }, Value::Integer(length)) = (op, value)
                && let Some(row) = find(self.0, Space::Data, key)
                && let Ok(at) = wants.binary_search_by(|it| (it.space, &it.key).cmp(&(Space::Data, key)))
                && wants[at].need == Need::Length
            {
                *length = row.value.as_deref().and_then(parse_integer).unwrap_or(0);
            }
        }
    }
}

impl Rows for Given<'_> {
    fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        Ok(find(self.0, space, key).and_then(|row| row.value.clone()))
    }

    fn scan(&mut self, _: Space, _: &Span, _: bool, _: Visit<'_>) -> Result<(), DiskError> {
        unreachable!("an operation names its keys")
    }

    fn may_have_locks(&self) -> bool {
        false
    }
}

/// The home's own rows, with those that the other tags' locks have returned.
struct AllTags<'a> {
    home: &'a [u8],
    own: &'a mut dyn Rows,
    given: &'a [Effect],
    /// Those of its own that have been read, and exist.
    read: BTreeMap<(Space, Bytes), Bytes>,
}

impl Rows for AllTags<'_> {
    fn tape(&mut self) -> Option<&mut countersign_types::feed::Tape> {
        self.own.tape()
    }

    fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        if *tag_of(space, key) != *self.home {
            return Given(self.given).get(space, key);
        }
        Ok(self
            .own
            .get(space, key)?
            .inspect(|value| _ = self.read.insert((space, key.into()), value.clone())))
    }

    fn scan(&mut self, _: Space, _: &Span, _: bool, _: Visit<'_>) -> Result<(), DiskError> {
        unreachable!("an operation names its keys")
    }
}

fn find<'a>(sorted: &'a [Effect], space: Space, key: &[u8]) -> Option<&'a Effect> {
    sorted.binary_search_by(|row| (row.space, &row.key[..]).cmp(&(space, key))).ok().map(|at| &sorted[at])
}

/// With the marks of its [ruled](Packed::ruled) locks, if it is packed.
///
/// Any other range would say that the transaction has not committed, so only its own home's word counts.
fn holder(
    tag: &[u8],
    name: Name,
    home: &[u8],
    rows: &mut dyn Rows,
) -> Result<Option<(Holder, Option<u32>)>, DiskError> {
    let found = match rows.get(Space::Locks, &packed_key(tag))?.and_then(|it| Packed::decode(&it)) {
        Some(packed) if packed.name == name => Some((packed.holder, Some(packed.ruled))),
        _ => rows
            .get(Space::Locks, &holder_key(tag, name))?
            .and_then(|it| Some((codec::decode(&it).ok()?, None))),
    };
    Ok(found.filter(|(holder, _)| *holder.home == *home))
}

/// Without the locks it writes nothing, so any number of routers may send it, however late. The rows that it frees join `ruled`
/// if operators have ruled on them.
fn finish(
    tag: &[u8],
    Finish { name, home, changes }: &Finish,
    clock: Clock,
    draft: &mut Draft,
    (ruled, late): (&mut Vec<(Space, Bytes)>, &mut Option<Late>),
) -> Result<Told, DiskError> {
    let Some((Holder { locks, balances, .. }, packed)) = holder(tag, *name, home, draft)? else {
        return Ok(Told::Done);
    };
    let row = if packed.is_some() { packed_key(tag) } else { holder_key(tag, *name) };
    draft.put(Space::Locks, row[..].into(), None);
    let mut balances = balances.into_iter();
    for (at, (space, key, mode)) in locks.into_iter().enumerate() {
        let given = matches!(mode, Mode::Add { .. }).then(|| balances.next()).flatten().unwrap_or(0);
        let ends_ruled = match packed {
            Some(marks) => marks >> at & 1 == 1,
            None => unlock(&lock_key(space, &key), mode, draft)?,
        };
        ruled.extend(ends_ruled.then(|| (space, key.clone())));
        match (mode, find(changes, space, &key).map(|change| change.value.clone())) {
            (Mode::Read, _) | (_, None) => {}
            // Others may have changed the balance since the home saw it. The lock has made sure that this passes.
            (Mode::Add { .. }, Some(value)) => {
                let delta = balance(value.as_ref()).wrapping_sub(given);
                late.iter_mut().for_each(|late| late.note_addition(&key, delta));
                _ = adjust(&key, delta, None, draft)?
            }
            // The home's clock means nothing here.
            (Mode::Write, Some(value)) if space == Space::Once => {
                let kept = value.as_deref().and_then(Kept::decode);
                draft.put(space, key, kept.map(|kept| Kept { since_ms: clock.now_ms, ..kept }.encode()))
            }
            (Mode::Write, Some(value)) => draft.put(space, key, value),
        }
    }
    Ok(Told::Done)
}

/// Returns whether that has ended a lock which was [`Held::Ruled`].
fn unlock(lock: &[u8], mode: Mode, draft: &mut Draft) -> Result<bool, DiskError> {
    let held = draft.get(Space::Locks, lock)?.map(|held| Held::decode(&held));
    let left = held.filter(|_| mode != Mode::Write).and_then(|held| held.without(mode));
    draft.put(Space::Locks, lock.into(), left.as_ref().map(stored));
    Ok(left.is_none() && matches!(held, Some(Held::Ruled { .. })))
}

fn resolve(home: &[u8], name: Name, draft: &mut Draft) -> Result<Told, DiskError> {
    let outcome = draft.get(Space::Locks, &outcome_key(home, name))?;
    // An outcome that does not decode was altered. It must not pass for a transaction that never committed.
    let shares = outcome.map_or(Ok(Vec::new()), |stored| codec::decode(&stored).map(by_tag));
    Ok(shares.map_or(Told::Refused(Fault::Differs), |shares| Told::Resolved { name, shares }))
}
