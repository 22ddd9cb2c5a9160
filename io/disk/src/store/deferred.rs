//! Old values that a buffer owes, and has not read.
//!
//! What lies beneath a buffer never changes. So [`keep_old`](countersign_types::disk::Store::keep_old) need only
//! note which row it means. The value is looked up when someone reads it, or else at the checkpoint, in key order.

use std::hash::{BuildHasher, RandomState};
use std::{io, thread};

use byteview::ByteView;
use countersign_types::disk::{Pressure, Space, Usage, old_value};
use countersign_types::keys::MAX_VALUE_BYTES;
use countersign_types::{Bytes, Span};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::erased::Erased;
use super::manifest::Version;
use super::merge::{Source, around};
use super::row::Row;
use super::stack::{Item, MOST_UNSORTED, Stack};
use super::table::{Entry, Tables};
use super::written::Written;
use crate::limits::*;

/// Gives a row of what lies beneath a buffer.
pub trait Beneath: Fn(Space, &[u8]) -> io::Result<Option<ByteView>> {}

impl<F: Fn(Space, &[u8]) -> io::Result<Option<ByteView>>> Beneath for F {}

/// A note's value is this and then the old value, if the buffer had that. Otherwise it is the row's space and key.
const READ: u8 = u8::MAX;

/// The old value that a note stands for, or `None` if an earlier checkpoint has one under its key.
fn unless_earlier(note: &Row, beneath: &impl Beneath) -> io::Result<Option<ByteView>> {
    if beneath(Space::Past, note.key())?.is_some() {
        return Ok(None);
    }
    let noted = note.entry().value.expect("a note has a value");
    Ok(Some(match noted[0] {
        READ => noted.slice(1..),
        space => old_value::encode(beneath(Space::ALL[usize::from(space)], &noted[1..])?.as_deref()).into(),
    }))
}

fn read(note: &Row, beneath: &impl Beneath) -> io::Result<Option<ByteView>> {
    unless_earlier(note, beneath)?.map_or_else(|| beneath(Space::Past, note.key()), |value| Ok(Some(value)))
}

/// Notes, by their keys in [`Space::Past`]. The buffer's rows and deleted spans are all newer.
#[derive(Clone)]
pub struct Deferred {
    notes: Stack,
    written: Written,
}

impl Deferred {
    /// It adds its keys to the buffer's filter.
    pub fn new(written: Written) -> Self {
        Self { notes: Stack::default(), written }
    }

    pub fn within<'a>(&self, spans: impl Iterator<Item = &'a Span>) -> Self {
        Self { notes: self.notes.within(spans), written: self.written.clone() }
    }

    fn note(&self, key: &[u8]) -> Option<&Row> {
        let find = || self.notes.get_unsorted(key).or_else(|| self.notes.get_sorted(key));
        Some(&self.written.may_hold(key).then(find)??.row)
    }

    pub fn holds(&self, key: &[u8]) -> bool {
        self.note(key).is_some()
    }

    /// `buffered` is the buffer's own news of the row. Returns the memory that the note takes.
    pub fn add(&mut self, under: &[u8], (space, key): (Space, &[u8]), buffered: Option<Row>) -> usize {
        let mut noted = SmallVec::<[u8; 128]>::new();
        noted.push(if buffered.is_some() { READ } else { space as u8 });
        match buffered {
            Some(row) => noted.extend_from_slice(&old_value::encode(row.entry().value.as_deref())),
            None => noted.extend_from_slice(key),
        }
        let note = Row::new(Space::Past, under, Some(&noted));
        let bytes = note.weight();
        self.written.add(under);
        self.notes.unsorted.push(Item::new(note, 0));
        if self.notes.unsorted.len() >= MOST_UNSORTED {
            self.sort();
        }
        bytes
    }

    pub fn sort(&mut self) {
        self.notes.sort(&mut |_| unreachable!("no key is noted twice"));
    }

    /// A row of what lies beneath, with these old values added.
    pub fn get(&self, space: Space, key: &[u8], beneath: impl Beneath) -> io::Result<Option<ByteView>> {
        match (space == Space::Past).then(|| self.note(key)).flatten() {
            Some(note) => read(note, &beneath),
            None => beneath(space, key),
        }
    }

    /// `None` for any other space than theirs. They must be sorted, and the span must not be empty.
    pub fn scan<'a>(
        &'a self,
        (space, span, reverse): (Space, &Span, bool),
        beneath: impl Beneath + 'a,
    ) -> Option<Source<'a>> {
        let entry = move |note: &Item| Ok(Entry { value: read(&note.row, &beneath)?, ..note.row.entry() });
        (space == Space::Past).then(|| -> Source<'a> { Box::new(self.notes.scan(span, reverse).map(entry)) })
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

/// Some of the keys of [`Space::Past`] that are known to have a value or a note. Most writes are to rows that have
/// been written lately, and so end here.
pub struct Recent {
    /// Hashes, each in the one place that it may have. Empty until it is needed.
    hashes: Vec<u128>,
    places: usize,
    seed: u64,
}

impl Recent {
    pub fn new(bytes: usize) -> Self {
        Self {
            hashes: Vec::new(),
            places: 1 + bytes / size_of::<u128>(),
            seed: RandomState::new().hash_one(0),
        }
    }

    fn place(&self, key: &[u8]) -> (usize, u128) {
        let hash = xxh3_128_with_seed(key, self.seed);
        (((u128::from(hash as u64) * self.places as u128) >> 64) as usize, hash)
    }

    /// Returns whether the key is new to it.
    pub fn add(&mut self, key: &[u8]) -> bool {
        self.hashes.resize(self.places, 0);
        let (at, hash) = self.place(key);
        std::mem::replace(&mut self.hashes[at], hash) != hash
    }

    pub fn forget(&mut self, key: &[u8]) {
        let (at, _) = self.place(key);
        self.hashes.get_mut(at).into_iter().for_each(|hash| *hash = 0);
    }

    pub fn forget_all(&mut self) {
        self.hashes = Vec::new();
    }
}

/// The old values that a checkpoint of a buffer adds to `version`.
pub fn settle<'a>(
    (deferred, erased): (&'a Deferred, &Erased),
    version: &'a Version,
    tables: &'a Tables,
) -> Source<'a> {
    let all = Span::default();
    around(&all, erased.within(Space::Past, &all), false, move |span| {
        let (unwaiting, mut fetched_rows) = (tables.unwaiting(), 0_usize);
        let waiting = move |space, key: &[u8]| version.get(tables, space, key);
        Box::new(deferred.notes.scan(&span, false).filter_map(move |Item { row: note, .. }| {
            fetched_rows = fetched_rows.saturating_sub(1);
            let mut value = unless_earlier(note, &|space, key: &[u8]| version.get(&unwaiting, space, key));
            if value.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
                if fetched_rows == 0 {
                    fetched_rows = fetch(deferred, note.key(), &waiting);
                }
                value = unless_earlier(note, &waiting);
            }
            Some(value.transpose()?.map(|value| Entry { value: Some(value), ..note.entry() }))
        }))
    })
}

/// Brings the rows from `first` on into the caches, so that the disk has several reads at once. Returns how many.
fn fetch(deferred: &Deferred, first: &[u8], beneath: &(impl Beneath + Sync)) -> usize {
    let from = Span { start: Bytes::copy_from_slice(first), end: None };
    let notes: Vec<_> = deferred.notes.scan(&from, false).take(FETCHING_THREADS * FETCHED_ROWS).collect();
    thread::scope(|scope| {
        for part in notes.chunks(FETCHED_ROWS) {
            // The caller makes every read again, and meets any error itself.
            let read = move || part.iter().for_each(|note| _ = unless_earlier(&note.row, beneath));
            thread::Builder::new().spawn_scoped(scope, read).ok();
        }
    });
    notes.len()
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
