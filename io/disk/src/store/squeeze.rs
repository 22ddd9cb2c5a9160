//! Frees space when a merge has no room to go on.
//!
//! A merge holds on to a table of each run until it has passed all of it, so it can need many tables' room before it frees
//! any. Rewriting one table without its dead rows needs room only for the others, and frees more than that at once.

use std::io;
use std::sync::Arc;

use countersign_types::disk::Space;

use super::run::Run;
use super::shared::Shared;
use super::table::{Table, Tables};
use super::trim::{is_hidden, replace};
use super::unreadable;
use crate::limits::*;
use crate::reserve::is_full;
use crate::worker::Stop;

/// Goes through the tables, oldest first, until a merge has all the room that it can need. Returns whether it rewrote any.
pub fn squeeze(shared: &Shared, uncached: &Tables, space: Space, stop: &Stop) -> io::Result<bool> {
    let ids = Vec::from_iter(
        shared.version().spaces[space as usize].iter().flat_map(Run::tables).map(|table| table.facts.id),
    );
    let mut has_freed = false;
    for id in ids.into_iter().take_while(|_| !stop.is_raised()) {
        let _reshaping = shared.reshape();
        let version = shared.version();
        let runs = &version.spaces[space as usize];
        let room_bytes = shared.reserve.room_for_merge(version.bytes, true)?;
        if room_bytes > (runs.len() as u64 + 1 + ROOM_PER_STEP) * shared.table_bytes {
            break;
        }
        let find = |(at, run): (usize, &Run)| Some((at, run.tables().find(|it| it.facts.id == id)?.clone()));
        let Some((at, table)) = runs.iter().enumerate().find_map(find) else { continue };
        // Beyond its pieces and this, it is a reader's, and would stay.
        let pieces = runs[at].0.iter().filter(|it| Arc::ptr_eq(&it.table, &table)).count();
        if Arc::strong_count(&table) > pieces + 1 || unreadable::is_marked(&uncached.folder, id) {
            continue;
        }
        let live = live_samples(uncached, &table, &runs[at..])?;
        if live == SQUEEZE_SAMPLES || table.facts.file_bytes * live / SQUEEZE_SAMPLES > room_bytes {
            continue;
        }
        drop(table);
        match replace(shared, uncached, (space, id), (version, true), stop) {
            Err(error) if is_full(&error) => {}
            Err(error) => return Err(error),
            Ok(()) => has_freed = true,
        }
    }
    Ok(has_freed)
}

/// How many of some evenly spaced rows still count. The table is in the first of the runs.
fn live_samples(uncached: &Tables, table: &Table, runs: &[Run]) -> io::Result<u64> {
    let mut live = SQUEEZE_SAMPLES;
    for sample in 0..SQUEEZE_SAMPLES {
        if let Some(key) = uncached.key_at(table, (sample as f64 + 0.5) / SQUEEZE_SAMPLES as f64)? {
            let is_cut = runs[0].piece_around(&key).is_none_or(|it| it.table.facts.id != table.facts.id);
            live -= u64::from(is_cut || is_hidden(uncached, &runs[1..], &key)?);
        }
    }
    Ok(live)
}
