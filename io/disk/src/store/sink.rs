//! Moves new tables straight into the oldest run, where no merge has to carry them.
//!
//! The order of runs matters only among rows of the same key. So a table may go to the bottom if no older run
//! has a key within it, as is so for a range that was copied here, and for keys that only ever grow. Such
//! data is then written once, and not again at every tier.

use std::io;
use std::ops::Range;

use countersign_types::disk::Space;

use super::run::{Piece, Run};
use super::shared::Shared;
use super::table::Tables;
use crate::worker::Stop;

/// Sinks what it can of the `new` runs, which must be in no merge. Returns where they then end.
pub fn sink(
    shared: &Shared,
    uncached: &Tables,
    space: Space,
    new: Range<usize>,
    stop: &Stop,
) -> io::Result<usize> {
    let (mut at, mut end, mut passed) = (new.start.max(1), new.end, 0);
    loop {
        let _reshaping = shared.reshape();
        let version = shared.version();
        let runs = &version.spaces[space as usize];
        let Some(run) = runs[..end].get(at) else { return Ok(end) };
        let Some(piece) = run.0.get(passed) else {
            (at, passed) = (at + 1, 0);
            continue;
        };
        if !may_sink(shared, uncached, piece, &runs[..at])? {
            passed += 1;
            continue;
        }
        shared.commit(stop, |version| {
            let runs = &mut version.spaces[space as usize];
            runs[0].replace(&piece.span(), vec![piece.clone()]);
            runs[at].0.remove(passed);
            if runs[at].0.is_empty() {
                runs.remove(at);
                end -= 1;
            }
        })?;
    }
}

fn may_sink(shared: &Shared, uncached: &Tables, piece: &Piece, older: &[Run]) -> io::Result<bool> {
    let facts = &piece.table.facts;
    // At the bottom, nothing would ever drop the deletes.
    if facts.bytes < shared.least_table_bytes()
        || facts.deletes > 0
        || !piece.is_whole()
        || shared.reserve.is_low()
    {
        return Ok(false);
    }
    for run in older {
        if run.scan(uncached, piece.span(), false).next().transpose()?.is_some() {
            return Ok(false);
        }
    }
    Ok(true)
}
