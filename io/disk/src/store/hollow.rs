//! Cuts out the stretches in which every key has been deleted, as if each had been deleted as one span.
//!
//! A new run's samples of its tombstones say where to look. The stretch around each is read once, here, so that no
//! listing has to cross it, and its tables are freed without being rewritten.

use std::io;

use countersign_types::disk::Space;
use countersign_types::keys::successor;
use countersign_types::{Bytes, Span};

use super::merge::Merged;
use super::rest::Rest;
use super::run::Run;
use super::shared::Shared;
use super::table::Tables;
use crate::worker::Stop;

/// Crossing fewer takes under a millisecond, and each cut lengthens the manifest.
pub const LEAST_TOMBSTONES: u64 = 4096;
/// Scattered deletes cost one look for this many.
const TOMBSTONES_PER_LOOK: u64 = LEAST_TOMBSTONES / 4;

/// Looks around the tombstones of the runs from `first` on. Returns how many runs there were.
pub fn cut_hollows(
    shared: &Shared,
    uncached: &Tables,
    space: Space,
    first: usize,
    stop: &Stop,
) -> io::Result<usize> {
    let version = shared.version();
    let runs = &version.spaces[space as usize];
    let samples = runs[first..].iter().flat_map(Run::tables).map(|table| &table.tombstones);
    let mut keys: Vec<_> = samples
        .flat_map(|it| it.keys.iter().step_by(TOMBSTONES_PER_LOOK.div_ceil(it.stride()) as usize))
        .collect();
    keys.sort_unstable();

    let (mut hollows, mut seen_before) = (Vec::new(), Bytes::new());
    let (mut rest, mut read_bytes) = (Rest::new(), 0);
    let is_behind = || shared.version().spaces[space as usize].len() > runs.len() || shared.is_awaited(space);
    // The number of tombstones that a span begins with, and the farthest of them.
    let mut cross = |span: Span, reverse| {
        let (mut count, mut farthest) = (0, None);
        for entry in Merged::new(runs.iter().map(|run| run.scan(uncached, span.clone(), reverse)), reverse)? {
            let entry = entry?;
            if entry.value.is_some() || stop.is_raised() {
                break;
            }
            read_bytes += entry.bytes() as u64;
            rest.take_if_due(read_bytes, is_behind);
            (count, farthest) = (count + 1, Some(entry.key));
        }
        io::Result::Ok((count, farthest))
    };
    for key in keys {
        if *key < seen_before {
            continue;
        }
        let (above, Some(last)) = cross(Span { start: key.clone(), end: None }, false)? else { continue };
        let (below, first) = cross(Span { start: seen_before, end: Some(key.clone()) }, true)?;
        seen_before = successor(&last);
        if below + above >= LEAST_TOMBSTONES {
            let start = first.map_or_else(|| key.clone(), |first| Bytes::copy_from_slice(&first));
            hollows.push(Span { start, end: Some(seen_before.clone()) });
        }
    }

    let count = runs.len();
    drop(version);
    if !hollows.is_empty() {
        let _reshaping = shared.reshape();
        // Checkpoints may have added runs or cut these since. A run that is emptied keeps its place, since
        // unfinished merges count on that.
        shared.commit(stop, |version| {
            for run in &mut version.spaces[space as usize][..count] {
                hollows.iter().for_each(|hollow| run.replace(hollow, Vec::new()));
            }
        })?;
    }
    Ok(count)
}
