//! Estimates how much of the older runs the newer ones have made dead.

use std::io;

use countersign_types::disk::Space;

use super::run::Run;
use super::table::{Probe, Tables};
use super::trim::is_hidden;
use crate::limits::*;

/// What they have deleted or replaced, however small their own rows are, and ids that are cut off.
/// It reads evenly spaced rows of all runs, so
/// that each is chosen by its size.
pub fn hidden_bytes(uncached: &Tables, runs: &[Run]) -> io::Result<u64> {
    let stride = runs.iter().map(Run::bytes).sum::<u64>().div_ceil(HIDDEN_SAMPLES);
    let (mut offset, mut hidden) = (stride / 2, 0);
    for (at, table) in
        runs.iter().enumerate().flat_map(|(at, run)| run.tables().map(move |table| (at, table)))
    {
        while offset < table.facts.bytes {
            let key = uncached.key_at(table, offset as f64 / table.facts.bytes as f64)?;
            if let Some(key) = key.filter(|key| runs[at].piece_around(key).is_some()) {
                let probe = Probe::new(&key);
                let is_cut_off = || Ok::<_, io::Error>(runs[at].get(uncached, &probe, false)? == Some(None));
                if is_hidden(uncached, &runs[at + 1..], &key)?
                    || table.facts.space == Space::Once && is_cut_off()?
                {
                    hidden += stride;
                }
            }
            offset += stride;
        }
        offset -= table.facts.bytes;
    }
    Ok(hidden)
}

/// What they have deleted of the oldest, from samples of their tombstones. It reads nothing.
pub fn deleted_bytes(oldest: &Run, newer: &[Run]) -> u64 {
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
    // A row that was deleted by a table with no sample is taken to be of average size.
    bytes.sum::<u64>() + unsampled * (oldest.bytes() / facts().map(|facts| facts.rows).sum::<u64>().max(1))
}
