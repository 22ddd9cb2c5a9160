//! The thread that turns frozen buffers into runs. Between them it watches the free space.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::Ordering;

use countersign_types::Span;
use countersign_types::disk::Space;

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
    let write_space = |space| shared.persist(stop, || write_run(shared, frozen, space, sweep));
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
        for (runs, run) in version.spaces.iter_mut().zip(runs).filter(|(_, run)| !run.0.is_empty()) {
            runs.push(run);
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

/// A long stretch of copied rows gets tables of its own, so that they can [sink](super::sink).
fn write_run(shared: &Shared, frozen: &Frozen, space: Space, sweep: u64) -> io::Result<Run> {
    let stretches = {
        let (version, uncached) = (shared.version(), shared.tables.uncached());
        let runs = &version.spaces[space as usize];
        let is_vacant =
            |gap: Span| runs.iter().all(|run| run.scan(&uncached, gap.clone(), false).next().is_none());
        frozen.buffer.stretches(space, shared.least_table_bytes() as usize, is_vacant)
    };
    let mut cuts =
        stretches.iter().flat_map(|span| [Some(&span.start), span.end.as_ref()]).flatten().peekable();
    let mut writer = RunWriter::new(&shared.tables, space, shared.table_bytes);
    writer.sweep = sweep;
    let buffered_bytes = || shared.buffered_bytes.load(Ordering::Relaxed);
    let is_awaited = || 2 * buffered_bytes() > shared.table_bytes.max(frozen.buffer.bytes() as u64);
    let mut rest = Rest::new();
    let version = (space == Space::Past).then(|| shared.version());
    let owed = version.as_ref().map(|version| deferred::settle(&frozen.buffer, version, &shared.tables));
    for entry in Merged::new(
        owed.into_iter().chain([frozen.buffer.scan((space, &Span::default(), false), true)]),
        false,
    )? {
        let entry = entry?;
        while cuts.next_if(|cut| ***cut <= *entry.key()).is_some() {
            writer.end_table()?;
            writer.is_copied = !writer.is_copied;
        }
        if entry.value.is_none() && frozen.buffer.erased.hides(space, entry.key(), 0) {
            continue;
        }
        writer.add(entry.row())?;
        // Copied rows were paced as they came in. Others must be written before the next buffer is half full.
        let may_gain_bytes = writer.written_bytes / 2 + shared.table_bytes / 8;
        let is_urgent = || writer.is_copied || buffered_bytes() > may_gain_bytes || is_awaited();
        rest.take_if_due(writer.written_bytes, is_urgent);
    }
    writer.keep()
}
