//! Frees the space of a purged span, or of a range that has moved away, without merging the rest of the store.
//!
//! Samples of the newer runs' tombstones show which tables of the oldest run are mostly dead. All runs' rows
//! in those tables' span are merged into the oldest, so the work follows the purge and not the store's size.

use std::{io, mem};

use countersign_types::Span;
use countersign_types::disk::Space;

use super::merge::Merged;
use super::rest::Rest;
use super::run::{Piece, Run, RunWriter};
use super::shared::Shared;
use super::table::Tables;
use crate::limits::*;
use crate::worker::Stop;

/// A table that is half dead may soon be wholly so. Such tables gather until they are this part of the run.
const GATHERED_PART: u64 = 32;

/// An estimate of the bytes in the oldest run that newer runs have deleted.
pub struct Dead {
    in_each_piece: Vec<u64>,
    /// Deleted by tables that have no sample, and so taken to be of average size.
    elsewhere: u64,
}

impl Dead {
    pub fn estimate(oldest: &Run, newer: &[Run]) -> Self {
        let (mut rows, mut unsampled) = (vec![0; oldest.0.len()], 0);
        for piece in newer.iter().flat_map(|run| &run.0) {
            let sample = &piece.table.tombstones;
            unsampled += if sample.keys.is_empty() { piece.table.facts.deletes } else { 0 };
            for key in sample.keys.iter().filter(|key| piece.contains(key)) {
                let at = oldest.count_before(key);
                if oldest.0.get(at).is_some_and(|beneath| beneath.start <= *key) {
                    rows[at] += sample.stride();
                }
            }
        }
        let facts = || oldest.0.iter().map(|piece| &piece.table.facts);
        let bytes = facts().zip(rows).map(|(facts, rows)| facts.bytes * rows.min(facts.rows) / facts.rows);
        let row_bytes = oldest.bytes() / facts().map(|facts| facts.rows).sum::<u64>().max(1);
        Self { in_each_piece: bytes.collect(), elsewhere: unsampled * row_bytes }
    }

    pub fn bytes(&self) -> u64 {
        self.in_each_piece.iter().sum::<u64>() + self.elsewhere
    }

    /// The first few adjoining tables that are half dead, once such tables would free enough.
    fn span_to_purge(&self, oldest: &Run, floor_bytes: u64) -> Option<Span> {
        let pieces = || oldest.0.iter().zip(&self.in_each_piece);
        let is_half_dead = |(piece, dead): &(&Piece, &u64)| 2 * **dead >= piece.table.facts.bytes;
        let freed: u64 = pieces().filter(is_half_dead).map(|(_, dead)| dead).sum();
        if freed < floor_bytes.max(oldest.bytes() / GATHERED_PART) {
            return None;
        }
        let mut chosen =
            pieces().skip_while(|piece| !is_half_dead(piece)).take_while(is_half_dead).take(STEP_TABLES_MAX);
        let first = chosen.next()?;
        let last = chosen.last().unwrap_or(first);
        Some(Span { start: first.0.start.clone(), end: Some(last.0.end.clone()) })
    }
}

/// Purges one span, if one is due and the disk has the room, and returns whether it did.
/// Every run keeps its place even if it is emptied, since unfinished merges count on that.
pub fn purge(shared: &Shared, uncached: &Tables, space: Space, stop: &Stop) -> io::Result<bool> {
    let _reshaping = shared.reshape();
    let version = shared.version();
    let runs = &version.spaces[space as usize];
    let Some((oldest, newer)) = runs.split_first() else { return Ok(false) };
    let Some(span) = &Dead::estimate(oldest, newer).span_to_purge(oldest, shared.floor_bytes()) else {
        return Ok(false);
    };
    let input_bytes =
        runs.iter().flat_map(|run| run.pieces_in(span)).map(|piece| piece.table.facts.file_bytes);
    if shared.reserve.is_low() || shared.reserve.room_for_merge(version.bytes, false)? < input_bytes.sum() {
        return Ok(false);
    }
    let (mut writer, mut rest) = (RunWriter::new(&shared.tables, space, shared.table_bytes), Rest::new());
    for entry in Merged::new(runs.iter().map(|run| run.scan(uncached, span.clone(), false)), false)? {
        let entry = entry?;
        if entry.value.is_some() {
            writer.add(entry)?;
        }
        rest.take_if_due(writer.written_bytes, || shared.is_awaited(space));
    }
    let (mut merged, count) = (writer.keep()?.0, runs.len());
    drop(version);
    // Checkpoints may have added runs since. A crash before the commit leaves only orphans.
    shared.commit(stop, |version| {
        version.spaces[space as usize][..count]
            .iter_mut()
            .for_each(|run| run.replace(span, mem::take(&mut merged)));
    })?;
    Ok(true)
}
