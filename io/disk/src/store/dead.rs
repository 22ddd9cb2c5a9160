//! Estimates how much of the oldest run the newer ones have deleted, from samples of their tombstones.

use super::run::Run;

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
