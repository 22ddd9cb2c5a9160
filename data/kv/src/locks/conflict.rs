//! Whether a lock stands in a command's way.
//!
//! A transaction takes effect at its home, and its other keys hold their old values until it is finished there. So no
//! command may read or change a locked key, unless the result is the same however the holder ends.

use countersign_types::command::{Command, Mark, Op};
use countersign_types::disk::{DiskError, Rows, Space};
use countersign_types::restore::RestoreStep;
use countersign_types::transaction::{Ask, Decide, Mode, Want};
use countersign_types::{Bytes, Span, keys};

use super::rows::{Additions, Held, Packed, Subject, lock_key, packed_key, subject};
use super::wants::{tag_of, wanted_at_home, wanted_by};
use crate::{once, parse_integer};

/// The key of a lock that the command must wait for, in a range with these `bounds`. A packed lock has the key that its row would.
#[inline]
pub fn conflict(command: &Command, bounds: &Span, rows: &mut dyn Rows) -> Result<Option<Bytes>, DiskError> {
    if rows.may_have_locks() { find(command, bounds, rows) } else { Ok(None) }
}

fn find(command: &Command, bounds: &Span, rows: &mut dyn Rows) -> Result<Option<Bytes>, DiskError> {
    if let Command::Page { span, reverse, .. } = command {
        let listable = listable(span, *reverse, bounds, rows)?;
        return Ok(if let Listable::Locked(lock) = listable { Some(lock) } else { None });
    }
    if let Some(span) = awaited_span(command, bounds) {
        return Ok(
            first_lock(&span, false, |_, _| true, rows)?.map(|(space, key)| lock_key(space, &key)[..].into())
        );
    }
    match command {
        Command::Across(step) if let Ask::Decide(decide) = &step.ask => {
            stops_decision(&step.tag, decide, rows)
        }
        Command::Across(step) if let Ask::Lock(lock) = &step.ask => first_in_the_way(&lock.wants, rows),
        // `DecideEach` checks each of its transactions as it comes to that, and the rest never wait.
        Command::Across(_) => Ok(None),
        Command::One(_) | Command::Atomic { .. }
            if !names_a_locked_row((command.ops(), command.watches()), None, rows)? =>
        {
            Ok(None)
        }
        _ => first_in_the_way(&wanted_by(command), rows),
    }
}

pub(super) fn stops_decision(
    home: &Bytes,
    decide: &Decide,
    rows: &mut dyn Rows,
) -> Result<Option<Bytes>, DiskError> {
    match names_a_locked_row((&decide.ops, &decide.watches), Some(home), rows)? {
        true => first_in_the_way(&wanted_at_home(home, decide), rows),
        false => Ok(None),
    }
}

fn first_in_the_way(wants: &[Want], rows: &mut dyn Rows) -> Result<Option<Bytes>, DiskError> {
    let (mut last_tag, mut packed) = (None, None);
    for want in wants {
        let tag = tag_of(want.space, &want.key);
        if last_tag.as_ref() != Some(&tag) {
            packed = rows.get(Space::Locks, &packed_key(&tag))?.map(|it| Packed::decode(&it));
            last_tag = Some(tag);
        }
        // One that does not decode was altered, and admits no one.
        if packed
            .as_ref()
            .is_some_and(|it| it.as_ref().is_none_or(|it| it.place(want.space, &want.key).is_some()))
        {
            return Ok(Some(lock_key(want.space, &want.key)[..].into()));
        }
        let lock = lock_key(want.space, &want.key);
        if let Some(held) = rows.get(Space::Locks, &lock)?
            && share(Some(Held::decode(&held)), want, rows)?.is_none()
        {
            return Ok(Some(lock[..].into()));
        }
    }
    Ok(None)
}

/// Most commands meet no lock, and this spares them working out what they want. An id in another tag needs no look here: a
/// [repeat in another order](crate::reordered) that has locked it has locked the same keys too.
fn names_a_locked_row(
    (ops, watches): (&[Op], &[(Bytes, Mark)]),
    home: Option<&Bytes>,
    rows: &mut dyn Rows,
) -> Result<bool, DiskError> {
    let is_own = |key: &[u8]| home.is_none_or(|home| keys::group(key) == home);
    let named = ops.iter().flat_map(Op::keys).chain(watches.iter().map(|(key, _)| key));
    let ids = ops
        .iter()
        .filter(|op| is_own(once::keeper(op)))
        .filter_map(once::key_of)
        .map(|id| lock_key(Space::Once, &id));
    let (named, mut last_tag) = (named.filter(|key| is_own(key)), None);
    let locks = named.flat_map(|key| {
        let tag = keys::group(key);
        let packed = (last_tag.replace(tag) != Some(tag)).then(|| packed_key(tag));
        packed.into_iter().chain([lock_key(Space::Data, key)])
    });
    for lock in locks.chain(ids) {
        if rows.get(Space::Locks, &lock)?.is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// How a row would be locked with one more holder, unless that one cannot share it.
pub(super) fn share(held: Option<Held>, want: &Want, rows: &mut dyn Rows) -> Result<Option<Held>, DiskError> {
    let mut add = |open: Additions, sums, floor| {
        let balance = rows.get(want.space, &want.key)?.map_or(Some(0), |text| parse_integer(&text));
        Ok::<_, DiskError>(balance.and_then(|balance| open.admit(sums, floor, balance)).map(Held::Add))
    };
    Ok(match (held, want.mode) {
        (None, Mode::Read) => Some(Held::Read { holders: 1 }),
        (Some(Held::Read { holders }), Mode::Read) => {
            holders.checked_add(1).map(|holders| Held::Read { holders })
        }
        // Alone, an addition that may fail runs as an `ADJUST`. So its refusal is never a guess.
        (None, Mode::Add { debits, credits, floor }) => {
            add(Additions::default(), (debits, credits), floor)?.or(Some(Held::Write))
        }
        (Some(Held::Add(open)), Mode::Add { debits, credits, floor }) => add(open, (debits, credits), floor)?,
        (None, Mode::Write) => Some(Held::Write),
        _ => None,
    })
}

/// The keys that must all be free before a command runs, if it is one that names no single keys.
pub fn awaited_span(command: &Command, bounds: &Span) -> Option<Span> {
    let span = match command {
        Command::Purge { span } => span.clone(),
        Command::Import { .. } => bounds.clone(),
        // `None` stands for keys that are open to clients, which this step closes.
        Command::Restore(step)
            if let RestoreStep::Advance { span, from, to: Some(_), .. }
            | RestoreStep::ReleasedAdvance { span, from, to: Some(_), .. } = &**step
                && from.contains(&None) =>
        {
            span.clone()
        }
        _ => return None,
    };
    Some(span.intersection(bounds))
}

/// How much of a range a listing may read.
pub(crate) enum Listable {
    All,
    /// It ends before a tag with a locked key, as if the range had these bounds. A later page waits for that tag.
    Within(Span),
    /// The tag that it begins with has this lock.
    Locked(Bytes),
}

pub(crate) fn listable(
    span: &Span,
    reverse: bool,
    bounds: &Span,
    rows: &mut dyn Rows,
) -> Result<Listable, DiskError> {
    let here = span.intersection(bounds);
    let may_change = |space, held| space == Space::Data && !matches!(held, Held::Read { .. });
    let Some((space, key)) = first_lock(&here, reverse, may_change, rows)? else { return Ok(Listable::All) };
    let tag = keys::span_of_group(keys::group(&key));
    let before = match reverse {
        false => Span { start: bounds.start.clone(), end: Some(tag.start) },
        true => Span { start: tag.end.expect("a group ends"), end: bounds.end.clone() },
    };
    let has_progress = before.overlaps(&here);
    Ok(if has_progress {
        Listable::Within(before)
    } else {
        Listable::Locked(lock_key(space, &key)[..].into())
    })
}

/// A row in `span` whose lock `counts`, of the first tag that has any.
fn first_lock(
    span: &Span,
    reverse: bool,
    counts: impl Fn(Space, Held) -> bool,
    rows: &mut dyn Rows,
) -> Result<Option<(Space, Bytes)>, DiskError> {
    if !rows.may_have_locks() || span.is_empty() {
        return Ok(None);
    }
    let stored = once::span(span);
    let lock_in = |key: &[u8], value: &[u8]| match subject(key)? {
        Subject::Lock(space, row) => counts(space, Held::decode(value)).then_some((space, row)),
        Subject::Packed(tag) => {
            let Some(packed) = Packed::decode(value) else { return Some((Space::Data, tag)) };
            let mut locks = packed.holder.locks.into_iter().map(|(space, row, _)| (space, row));
            locks.find(|(space, row)| counts(*space, Held::Write) && stored.contains(&lock_key(*space, row)))
        }
        _ => None,
    };
    // A span that begins within a tag leaves out that tag's packed holder.
    let before = packed_key(keys::group(&span.start));
    let mut found = rows.get(Space::Locks, &before)?.and_then(|value| lock_in(&before, &value));
    if reverse || found.is_none() {
        rows.scan(Space::Locks, &stored, reverse, &mut |key, value| {
            value.and_then(|value| lock_in(key, value)).map(|lock| found = Some(lock)).is_none()
        })?;
    }
    Ok(found)
}
