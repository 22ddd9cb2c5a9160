//! Old values that a buffer owes, and has not read.
//!
//! What lies beneath a buffer never changes. So [`keep_old`](countersign_types::disk::Store::keep_old) need only
//! note which row it means. The value is looked up when someone reads it, or else at the checkpoint, in key order.

use std::{io, iter};

use byteview::ByteView;
use countersign_types::Span;
use countersign_types::disk::{Pressure, Space, Usage, old_value};
use countersign_types::keys::MAX_VALUE_BYTES;
use smallvec::SmallVec;

use super::buffer::Buffer;
use super::key::Key;
use super::log::Log;
use super::manifest::Version;
use super::merge::{Source, around, or_failed};
use super::table::{Entry, Tables};
use crate::limits::*;

/// Gives a row of what lies beneath a buffer.
pub trait Beneath: Fn(Key<'_>) -> io::Result<Option<ByteView>> {}

impl<F: Fn(Key<'_>) -> io::Result<Option<ByteView>>> Beneath for F {}

/// A note's value is this and then the old value, if the buffer had that. Otherwise it is the row's space and key.
const READ: u8 = u8::MAX;

/// The old value that a note stands for, or `None` if an earlier checkpoint has one under its key.
fn unless_earlier(note: &Entry, beneath: &impl Beneath) -> io::Result<Option<ByteView>> {
    if beneath(Key::new(Space::Past, note.key()))?.is_some() {
        return Ok(None);
    }
    let noted = note.value.as_ref().expect("a note has a value");
    Ok(Some(match noted[0] {
        READ => noted.slice(1..),
        space => {
            old_value::encode(beneath(Key::new(Space::ALL[usize::from(space)], &noted[1..]))?.as_deref())
                .into()
        }
    }))
}

fn read(note: Entry, beneath: &impl Beneath) -> io::Result<Entry> {
    let value = match unless_earlier(&note, beneath)? {
        None => beneath(Key::new(Space::Past, note.key()))?,
        noted => noted,
    };
    Ok(Entry { value, ..note })
}

/// Notes, by their keys in [`Space::Past`]. The buffer's rows and deleted spans are all newer.
#[derive(Clone, Default)]
pub struct Deferred {
    pub notes: Log,
}

impl Deferred {
    pub fn holds(&self, key: Key<'_>) -> bool {
        key.space == Space::Past && self.notes.get(key).is_some()
    }

    /// `buffered` is the buffer's own news of the row.
    pub fn add(&mut self, under: Key<'_>, key: Key<'_>, buffered: Option<Option<ByteView>>) {
        let mut noted = SmallVec::<[u8; 128]>::new();
        noted.push(if buffered.is_some() { READ } else { key.space as u8 });
        match buffered {
            Some(value) => noted.extend_from_slice(&old_value::encode(value.as_deref())),
            None => noted.extend_from_slice(key.bytes),
        }
        self.notes.put(under, Some(&noted), 0);
    }

    /// A row of what lies beneath, with these old values added.
    #[inline]
    pub fn get(&self, key: Key<'_>, beneath: impl Beneath) -> io::Result<Option<ByteView>> {
        match (key.space == Space::Past).then(|| self.notes.get(key)).flatten() {
            Some(place) => Ok(read(self.notes.entry(place).0, &beneath)?.value),
            None => beneath(key),
        }
    }

    fn notes_in<'a>(
        &'a self,
        span: &Span,
        reverse: bool,
        may_wait: bool,
    ) -> io::Result<impl Iterator<Item = Entry> + use<'a>> {
        Ok(self.notes.scan((Space::Past, span, reverse), may_wait)?.map(|place| self.notes.entry(place).0))
    }

    /// `None` for any other space than theirs. The span must not be empty.
    pub fn scan<'a>(
        &'a self,
        (space, span, reverse): (Space, &Span, bool),
        may_wait: bool,
        beneath: impl Beneath + 'a,
    ) -> Option<Source<'a>> {
        let notes = (space == Space::Past).then(|| self.notes_in(span, reverse, may_wait))?;
        Some(or_failed(notes.map(|notes| notes.map(move |note| read(note, &beneath)))))
    }
}

/// Any note may stand for the largest value, and a checkpoint that the disk has no room for could never end.
pub fn pressure(notes: u64, Usage { stored_bytes, free_bytes, .. }: Usage) -> Pressure {
    match notes * MAX_VALUE_BYTES as u64 {
        _ if stored_bytes <= free_bytes => Pressure::Low,
        owed_bytes if owed_bytes >= free_bytes / 2 => Pressure::Stalled,
        owed_bytes if owed_bytes >= free_bytes / 4 => Pressure::WantsCheckpoint,
        _ => Pressure::Low,
    }
}

/// The old values that a checkpoint of a buffer adds to `version`.
pub fn settle<'a>(
    Buffer { deferred, erased, linked, .. }: &'a Buffer,
    version: &'a Version,
    tables: &'a Tables,
) -> Source<'a> {
    let all = Span::default();
    around(&all, erased.within(Space::Past, &all), false, move |span| {
        let mut notes = deferred.notes_in(&span, false, true).expect("it may wait");
        let next_few = move || {
            let waiting = tables.ignoring_warmth();
            let read = |note: &Entry, tables| {
                let in_runs = |key: Key<'_>| version.get(tables, key.space, key.bytes);
                unless_earlier(note, &|key: Key<'_>| linked.get(tables, key, in_runs))
            };
            // Each try that fails has started the disk, which so has many reads at once.
            let unwaiting = waiting.unwaiting();
            let tried: Vec<_> =
                notes.by_ref().take(SETTLED_TOGETHER).map(|note| (read(&note, &unwaiting), note)).collect();
            let is_last = tried.is_empty();
            let settled = tried.into_iter().filter_map(|(value, note)| {
                let value = value.or_else(|_| read(&note, &waiting)).transpose()?;
                Some(value.map(|value| Entry { value: Some(value), ..note }))
            });
            (!is_last).then(|| settled.collect::<Vec<_>>())
        };
        Box::new(iter::from_fn(next_few).flatten())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn notes_are_settled_while_the_disk_has_room_for_the_most_that_they_could_owe() {
        let with = |notes, stored_mib: u64| {
            pressure(
                notes,
                Usage { stored_bytes: stored_mib << 20, free_bytes: 1_000 << 20, ..Usage::default() },
            )
        };
        assert_eq!(
            [249, 250, 500].map(|notes| with(notes, 1_001)),
            [Pressure::Low, Pressure::WantsCheckpoint, Pressure::Stalled]
        );
        assert_eq!(with(1_000_000, 1_000), Pressure::Low);
    }
}
