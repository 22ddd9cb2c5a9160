//! Rewrites single tables: those of an earlier format or key, and those that a deleted span has cut into.
//!
//! Tables that lie wholly inside such a span go at once, and those at its edges only lose a part in the manifest.
//! Rewriting them each time would make a small deletion cost whole tables, so their dead parts gather first.
//! The pieces take memory too, so the tables that have the most are rewritten once all together take too much.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use countersign_types::disk::Space;

use super::manifest::Version;
use super::rest::Rest;
use super::run::{Run, RunWriter};
use super::shared::Shared;
use super::table::{Facts, Probe, Tables};
use super::unreadable;
use crate::worker::Stop;

/// Dead parts may add up to this part of their space's tables.
const GATHERED_PART: u64 = 32;
/// The pieces beyond each table's first two may take this part of a table's size in the manifest.
const PIECES_PART: u64 = 4;
/// What a piece takes there besides its own bounds and its table's.
const PIECE_BYTES: usize = 128;

/// The tables to rewrite, worst first, for the rest to be within their share.
fn too_cut<'a>(shared: &Shared, runs: &'a [Run]) -> Vec<&'a Facts> {
    let mut cut = BTreeMap::new();
    for piece in runs.iter().flat_map(|run| &run.0).filter(|piece| !piece.is_whole()) {
        let facts = &piece.table.facts;
        let (_, count, bytes) = cut.entry(facts.id).or_insert((facts, 0, 0));
        *count += 1;
        if *count > 2 {
            let keys = [&piece.start, &piece.end, &facts.first, &facts.last];
            *bytes += (PIECE_BYTES + keys.iter().map(|key| key.len()).sum::<usize>()) as u64;
        }
    }
    let mut cut: Vec<_> = cut.into_values().map(|(facts, _, bytes)| (facts, bytes)).collect();
    cut.sort_by_key(|&(_, bytes)| Reverse(bytes));
    let mut left_bytes: u64 = cut.iter().map(|(_, bytes)| bytes).sum();
    let is_over = |&(_, bytes): &(_, u64)| {
        left_bytes -= bytes;
        left_bytes + bytes > shared.table_bytes / PIECES_PART
    };
    cut.into_iter().take_while(is_over).map(|(facts, _)| facts).collect()
}

/// How many steps of [`mend`] are due.
pub fn tables_too_cut(shared: &Shared, space: Space) -> usize {
    too_cut(shared, &shared.version().spaces[space as usize]).len()
}

/// Rewrites a table that is in too many pieces, if there is one and the disk has the room, and returns whether it did.
pub fn mend(shared: &Shared, uncached: &Tables, space: Space, stop: &Stop) -> io::Result<bool> {
    let _reshaping = shared.reshape();
    let version = shared.version();
    let worst = too_cut(shared, &version.spaces[space as usize]).first().map(|it| (it.id, it.file_bytes));
    match worst {
        Some((id, bytes))
            if shared.reserve.room_for_merge(version.bytes, !shared.keeps_old_tables())? >= bytes =>
        {
            replace(shared, uncached, (space, id), (version, false), stop).map(|()| true)
        }
        _ => Ok(false),
    }
}

/// Rewrites one table, if one is due and the disk has the room, and returns whether it did.
pub fn trim(shared: &Shared, uncached: &Tables, space: Space, stop: &Stop) -> io::Result<bool> {
    let _reshaping = shared.reshape();
    let version = shared.version();
    let runs = &version.spaces[space as usize];
    // The newest are read the most.
    let mut outdated: Vec<_> = runs.iter().flat_map(Run::tables).collect();
    outdated.retain(|table| table.facts.is_outdated() || uncached.needs_converting(&table.facts));
    // Reading a bad sector ends the process, so that table waits until it can be read.
    let outdated =
        outdated.into_iter().rfind(|table| !unreadable::is_marked(&uncached.folder, table.facts.id));
    let (facts, live_part) = match (most_dead(shared, uncached, runs)?, outdated) {
        (Some(chosen), _) => chosen,
        (None, Some(table)) => (&table.facts, 1.0),
        (None, None) => return Ok(false),
    };
    let (id, needed_bytes) = (facts.id, (facts.file_bytes as f64 * live_part) as u64);
    if shared.reserve.room_for_merge(version.bytes, live_part < 1.0 && !shared.keeps_old_tables())?
        < needed_bytes
    {
        return Ok(false);
    }
    replace(shared, uncached, (space, id), (version, false), stop).map(|()| true)
}

/// Puts what lives of a table in its place. The caller must have been reshaping since it took `version`.
pub fn replace(
    shared: &Shared,
    uncached: &Tables,
    (space, id): (Space, u64),
    (version, drops_hidden): (Arc<Version>, bool),
    stop: &Stop,
) -> io::Result<()> {
    let runs = &version.spaces[space as usize];
    let at = runs
        .iter()
        .position(|run| run.tables().any(|table| table.facts.id == id))
        .expect("it was found there");
    let newer = if drops_hidden { &runs[at + 1..] } else { &[] };
    let run = rewrite(shared, uncached, space, (&runs[at], newer), id)?;
    drop(version);
    shared.commit(stop, |version| version.spaces[space as usize][at] = run)
}

/// The table that would free the most, and the part of it that lives, once all together would free enough.
fn most_dead<'a>(
    shared: &Shared,
    uncached: &Tables,
    runs: &'a [Run],
) -> io::Result<Option<(&'a Facts, f64)>> {
    let mut cut = BTreeMap::new();
    for piece in runs.iter().flat_map(|run| &run.0).filter(|piece| !piece.is_whole()) {
        let (_, live_part) = cut.entry(piece.table.facts.id).or_insert((&piece.table.facts, 0.0));
        *live_part += uncached.part_between(&piece.table, &piece.start, &piece.end)?;
    }
    let dead_bytes = |(facts, live_part): &(&Facts, f64)| (facts.bytes as f64 * (1.0 - live_part)) as u64;
    let most_bytes =
        shared.reserve.most_dead_bytes().min(runs.iter().map(Run::bytes).sum::<u64>() / GATHERED_PART);
    let is_due = cut.values().map(dead_bytes).sum::<u64>() > shared.floor_bytes().max(most_bytes);
    Ok(cut.into_values().max_by_key(dead_bytes).filter(|_| is_due))
}

/// Whether any of these runs has a row or a tombstone for the key.
pub fn is_hidden(uncached: &Tables, newer: &[Run], key: &[u8]) -> io::Result<bool> {
    let probe = Probe::new(key);
    Ok(newer.iter().find_map(|run| run.get(uncached, &probe, false).transpose()).transpose()?.is_some())
}

fn rewrite(
    shared: &Shared,
    uncached: &Tables,
    space: Space,
    (run, newer): (&Run, &[Run]),
    id: u64,
) -> io::Result<Run> {
    let (mut writer, mut rest) = (RunWriter::new(&shared.tables, space, u64::MAX), Rest::new());
    for piece in &run.0 {
        if piece.table.facts.id != id {
            writer.adopt(piece.clone())?;
            continue;
        }
        writer.sweep = piece.table.facts.sweep();
        for entry in uncached.scan(&piece.table, piece.span(), false) {
            let entry = entry?;
            if !is_hidden(uncached, newer, entry.key())? {
                writer.add(entry.row())?;
            }
            rest.take_if_due(writer.written_bytes, || shared.is_awaited(space));
        }
    }
    writer.keep()
}
