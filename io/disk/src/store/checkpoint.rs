//! The thread that turns frozen buffers into runs. Between them it watches the free space.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::{io, mem};

use countersign_types::Span;
use countersign_types::disk::Space;

use super::batches::Batch;
use super::buffer::Buffer;
use super::deferred;
use super::manifest::SPACES;
use super::merge::Merged;
use super::rest::Rest;
use super::run::{Run, RunWriter};
use super::shared::{Commit, Frozen, Retired, Shared};
use super::trim;
use crate::limits::*;
use crate::threads::{self, Thread, lock};
use crate::worker::Stop;

pub fn run(shared: &Shared, compactor: &Thread, stop: &Stop) -> io::Result<()> {
    let retired_buffers = Retired::default();
    while !stop.is_raised() {
        let frozen = lock(&shared.view).frozen.clone();
        let frozen_bytes = frozen.as_ref().map_or(0, |frozen| frozen.buffer.unsaved_bytes() as u64);
        let unsaved_bytes = frozen_bytes + shared.buffered_bytes.load(Ordering::Relaxed);
        shared.reserve.refresh(shared.version().bytes, unsaved_bytes)?;

        // On a full disk it is compaction that waits, for the deletes in a checkpoint.
        if frozen.is_some() && shared.owed_steps.load(Ordering::Relaxed) > 0 && !shared.reserve.is_low() {
            threads::sleep(OWED_POLL);
            continue;
        }
        if let Some(frozen) = frozen {
            write(shared, &frozen, Commit::Checkpoint, stop)?;
            let runs = shared.version().spaces.iter().map(Vec::len).max().unwrap_or(0);
            let cuts = SPACES.map(|space| trim::tables_too_cut(shared, space));
            let owed_steps = runs.saturating_sub(RUNS_UNPACED) + cuts.into_iter().max().unwrap_or(0);
            shared.owed_steps.store(owed_steps, Ordering::Relaxed);
            lock(&shared.view).frozen = None;
            shared.checkpointed.store(frozen.number, Ordering::Release);
            (shared.wake)();
            compactor.unpark();
            retired_buffers.add(frozen);
        } else if shared.reserve.is_tight() {
            compactor.unpark();
        }
        drop(retired_buffers.take_unshared());
        shared.delete_retired_tables();
        shared.tables.age_windows();
        threads::park_timeout(WATCH_EVERY);
    }
    Ok(())
}

/// A crash before the commit leaves only orphans, and the store as it was at the checkpoint before.
pub fn write(shared: &Shared, frozen: &Frozen, kind: Commit, stop: &Stop) -> io::Result<()> {
    let sweep = shared.version().cutoffs.latest + u64::from(frozen.buffer.cutoffs.latest > 0);
    let write_space = |space| {
        let batches = shared.persist(stop, || write_batches(shared, &frozen.buffer, space, sweep))?;
        Ok([batches, shared.persist(stop, || write_run(shared, frozen, space, sweep))?])
    };
    let runs = SPACES.into_iter().map(write_space).collect::<io::Result<Vec<_>>>()?;
    let erased = SPACES.map(|space| frozen.buffer.erased.within(space, &Span::default()));
    let _reshaping = erased.iter().any(|spans| !spans.is_empty()).then(|| shared.reshape());
    let (linked, mut listed) = (&frozen.buffer.linked, BTreeSet::new());
    shared.commit_as(kind, stop, |version| {
        linked.add_to(version);
        // A run that is emptied keeps its place, since unfinished merges count on that.
        for (runs, spans) in version.spaces.iter_mut().zip(&erased) {
            runs.iter_mut().for_each(|run| spans.iter().for_each(|span| run.replace(span, Vec::new())));
        }
        for (runs, new) in version.spaces.iter_mut().zip(runs) {
            runs.extend(new.into_iter().filter(|run| !run.0.is_empty()));
        }
        version.cutoffs.absorb(&frozen.buffer.cutoffs, sweep, &erased[Space::Once as usize]);
        if frozen.settles_damage {
            version.lost.clear();
        }
        if !linked.is_empty() {
            listed.extend(version.tables().map(|table| table.facts.id));
        }
    })?;
    linked.retire_unlisted(shared, &listed);
    Ok(())
}

/// A long stretch of batches gets tables of its own, so that they can [sink](super::sink). A gap ends it only if a run has
/// a key there.
fn write_batches(shared: &Shared, buffer: &Buffer, space: Space, sweep: u64) -> io::Result<Run> {
    let (version, uncached) = (shared.version(), shared.tables.uncached());
    let adjoin = |lower: &&Arc<Batch>, upper: &&Arc<Batch>| {
        let gap = Span { start: lower.span().end.unwrap_or_default(), end: Some(upper.first_key().into()) };
        let is_vacant = |run: &Run| run.scan(&uncached, gap.clone(), false).next().is_none();
        gap.is_empty() || version.spaces[space as usize].iter().all(is_vacant)
    };
    let batches = buffer.batches.overlapping(space, &Span::default());
    let stretches = Vec::from_iter(batches.chunk_by(adjoin));
    // It would keep the tables that merges replace meanwhile.
    drop(version);
    let mut writer = RunWriter::new(&shared.tables, space, shared.table_bytes);
    writer.sweep = sweep;
    for stretch in stretches {
        let is_long = stretch.iter().map(|it| it.weight() as u64).sum::<u64>() >= shared.least_table_bytes();
        if mem::replace(&mut writer.is_copied, is_long) || is_long {
            writer.end_table()?;
        }
        for batch in stretch {
            for (key, value) in batch.rows().filter(|(key, _)| !buffer.erased.hides(space, key, batch.stamp))
            {
                let is_id = space == Space::Once;
                writer.add((
                    key,
                    if is_id { buffer.cutoffs.spare(key, batch.stamp, Some(value)) } else { Some(value) },
                ))?;
            }
        }
    }
    writer.keep()
}

fn write_run(shared: &Shared, frozen: &Frozen, space: Space, sweep: u64) -> io::Result<Run> {
    let mut writer = RunWriter::new(&shared.tables, space, shared.table_bytes);
    writer.sweep = sweep;
    let buffered_bytes = || shared.buffered_bytes.load(Ordering::Relaxed);
    let is_awaited = || 2 * buffered_bytes() > shared.table_bytes.max(frozen.buffer.bytes() as u64);
    let mut rest = Rest::new();
    let version = (space == Space::Past).then(|| shared.version());
    let owed = version.as_ref().map(|version| deferred::settle(&frozen.buffer, version, &shared.tables));
    for entry in Merged::new(
        owed.into_iter().chain([frozen.buffer.scan_log((space, &Span::default(), false), true)]),
        false,
    )? {
        let entry = entry?;
        // Older runs lose the spans that were deleted, but a batch may have come since.
        let is_batched = || frozen.buffer.batches.get(space, entry.key()).is_some();
        if entry.value.is_none() && frozen.buffer.erased.hides(space, entry.key(), 0) && !is_batched() {
            continue;
        }
        writer.add(entry.row())?;
        // They must be written before the next buffer is half full.
        let may_gain_bytes = writer.written_bytes / 2 + shared.table_bytes / 8;
        let is_urgent = || buffered_bytes() > may_gain_bytes || is_awaited();
        rest.take_if_due(writer.written_bytes, is_urgent);
    }
    writer.keep()
}
