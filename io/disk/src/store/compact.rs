//! The thread that merges runs.
//!
//! A merge sweeps through the keys in steps of about one table. Each step moves a slice of keys from all
//! its runs into the oldest of them, and commits. So a merge of any size needs little spare disk, loses
//! little to a crash, and gives way between steps to merges of newer, smaller runs.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use countersign_types::disk::Space;
use countersign_types::{Bytes, Span};

use super::dead::{deleted_bytes, hidden_bytes};
use super::hollow::cut_hollows;
use super::key::compare;
use super::manifest::SPACES;
use super::merge::{Line, Sorted};
use super::plan;
use super::rest::Rest;
use super::run::{Run, RunReader, RunWriter};
use super::shared::Shared;
use super::sieves::Sieves;
use super::sink::sink;
use super::squeeze::squeeze;
use super::table::Tables;
use super::trim::{mend, trim};
use crate::limits::*;
use crate::reserve::is_full;
use crate::threads;
use crate::worker::Stop;

struct Merge {
    /// Checkpoints only add runs at the end, and only the newest merge removes any, so these stay valid.
    runs: Range<usize>,
    /// Keys before this one have been merged.
    next: Bytes,
    began: Instant,
    /// It is known to drop rows, so it may use the disk's margin.
    frees_space: bool,
}

pub fn run(shared: &Shared, stop: &Stop) -> io::Result<()> {
    let uncached = shared.tables.uncached();
    let mut work = SPACES.map(|space| Work {
        space,
        merges: Vec::new(),
        seen_runs: 0,
        merged_all_at: threads::now(),
        sampled: None,
        unsqueezed: None,
    });
    let mut sieves = Sieves::new(uncached.share_bytes());
    while !stop.is_raised() {
        let mut idle = !sieves.fit(shared, &uncached);
        for work in &mut work {
            match work.advance(shared, &uncached, stop) {
                Ok(worked) => idle &= !worked,
                // A merge may stop at any step. The next plan takes in newer deletes, and may fit.
                Err(error) if is_full(&error) => {
                    work.merges.clear();
                    if !work.squeeze(shared, &uncached, stop)? {
                        threads::sleep(RETRY_PAUSE);
                    }
                    idle = false;
                }
                Err(error) => return Err(error),
            }
        }
        let pay = |owed: usize| Some(if idle { 0 } else { owed.saturating_sub(1) });
        _ = shared.owed_steps.fetch_update(Relaxed, Relaxed, pay);
        if idle {
            threads::park_timeout(LOOSE_FOR / 4);
        }
    }
    Ok(())
}

/// How far the thread has come in one space.
struct Work {
    space: Space,
    /// Those that are under way, oldest first.
    merges: Vec<Merge>,
    /// Runs from here on have not yet been searched for hollows, or had their chance to sink.
    seen_runs: usize,
    /// When the last merge into the oldest run began.
    merged_all_at: Instant,
    sampled: Option<Sampled>,
    /// The sizes of the runs when no table could be squeezed, and when that was.
    unsqueezed: Option<(Vec<u64>, Instant)>,
}

/// How much was hidden, when the runs were of these sizes and had this last cut-off.
struct Sampled {
    run_bytes: Vec<u64>,
    sweep: u64,
    at: Instant,
    hidden_bytes: u64,
}

impl Work {
    /// Takes one step of a merge, and returns whether there was any to take. A merge rewrites
    /// the cut tables in its way, so single ones are rewritten only when there is none.
    fn advance(&mut self, shared: &Shared, uncached: &Tables, stop: &Stop) -> io::Result<bool> {
        let space = self.space;
        let runs = cut_hollows(shared, uncached, space, self.seen_runs, stop)?;
        self.seen_runs = sink(shared, uncached, space, self.seen_runs..runs, stop)?;
        if mend(shared, uncached, space, stop)? {
            return Ok(true);
        }
        self.plan_merge(shared, uncached)?;
        let Some(merge) = self.merges.pop() else {
            return trim(shared, uncached, space, stop);
        };
        let (rest, removed_runs) = step(shared, uncached, space, merge, stop)?;
        self.merges.extend(rest);
        self.seen_runs -= removed_runs;
        Ok(true)
    }

    /// Looking takes some reads of each table, so it is not repeated in vain.
    fn squeeze(&mut self, shared: &Shared, uncached: &Tables, stop: &Stop) -> io::Result<bool> {
        let bytes = Vec::from_iter(shared.version().spaces[self.space as usize].iter().map(Run::bytes));
        if self
            .unsqueezed
            .as_ref()
            .is_some_and(|(then, at)| *then == bytes && threads::since(*at) < SAMPLE_EVERY)
        {
            return Ok(false);
        }
        let has_freed = squeeze(shared, uncached, self.space, stop)?;
        self.unsqueezed = (!has_freed).then(|| (bytes, threads::now()));
        Ok(has_freed)
    }

    fn plan_merge(&mut self, shared: &Shared, uncached: &Tables) -> io::Result<()> {
        let version = shared.version();
        let runs = &version.spaces[self.space as usize][..self.seen_runs];
        // Cut-offs can leave even a single run of ids mostly dead.
        let sweep = if self.space == Space::Once { version.cutoffs.latest } else { 0 };
        let Some((oldest, newer)) = runs.split_first().filter(|_| runs.len() > 1 || sweep > 0) else {
            return Ok(());
        };
        let free = self.merges.last().map_or(0, |merge| merge.runs.end);
        let (bytes, floor_bytes) = (runs.iter().map(Run::bytes).collect::<Vec<_>>(), shared.floor_bytes());
        let may_merge_all = self.merges.first().is_none_or(|merge| merge.runs.start > 0);
        let is_stale = |it: &Sampled| {
            (it.run_bytes != bytes || it.sweep != sweep) && threads::since(it.at) >= SAMPLE_EVERY
        };
        if may_merge_all && bytes[0] >= floor_bytes && self.sampled.as_ref().is_none_or(is_stale) {
            let hidden_bytes = hidden_bytes(uncached, runs)?;
            self.sampled =
                Some(Sampled { run_bytes: bytes.clone(), sweep, at: threads::now(), hidden_bytes });
        }
        let hidden_bytes = self.sampled.as_ref().map_or(0, |it| it.hidden_bytes);
        let frees_enough = || {
            // The plan takes the newer runs to replace as much as they weigh in any case.
            let beyond_bytes = hidden_bytes.saturating_sub(bytes[1..].iter().sum());
            let deleted_bytes = deleted_bytes(oldest, newer).max(beyond_bytes);
            // A kept row is written once, so newer ones replace nothing.
            (self.space != Space::Kept || has_deletes(newer))
                && plan::should_merge_all(
                    &bytes,
                    (deleted_bytes, hidden_bytes),
                    floor_bytes,
                    threads::since(self.merged_all_at),
                )
        };
        let is_needed = hidden_bytes > shared.reserve.most_dead_bytes()
            || (shared.reserve.is_low() && has_deletes(newer));
        let first = if may_merge_all && (is_needed || frees_enough()) {
            // It takes over the merges of newer runs, which may stop at any step.
            self.merges.clear();
            self.merged_all_at = threads::now();
            Some(0)
        } else {
            plan::choose_tier(&bytes, free, floor_bytes)
        };
        // Each checkpoint saves the busy copies anew, with their unapplied entries. Those can be far larger than the
        // oldest run, and a small one is not sampled.
        let is_replaced = |first: usize| {
            self.space == Space::Meta && bytes[first..bytes.len() - 1].iter().sum::<u64>() >= floor_bytes
        };
        self.merges.extend(first.map(|first| Merge {
            runs: first..runs.len(),
            next: Bytes::new(),
            began: threads::now(),
            frees_space: (first == 0 && hidden_bytes > 0) || is_replaced(first),
        }));
        if first == Some(0) {
            self.sampled.iter_mut().for_each(|it| it.hidden_bytes = 0);
        }
        Ok(())
    }
}

fn has_deletes(runs: &[Run]) -> bool {
    runs.iter().flat_map(|run| &run.0).any(|piece| piece.table.facts.deletes > 0)
}

/// Returns the merge if there is more of it to do, and the number of runs that are gone.
fn step(
    shared: &Shared,
    uncached: &Tables,
    space: Space,
    mut merge: Merge,
    stop: &Stop,
) -> io::Result<(Option<Merge>, usize)> {
    let _reshaping = shared.reshape();
    // Since the last step, a sunk table may have come to lie across its end. That is merged whole.
    if let Some(start) = shared.version().spaces[space as usize][merge.runs.start].start_around(&merge.next) {
        merge.next = start;
    }
    let (merged, next) = merge_slice(shared, uncached, space, &merge)?;
    let mut removed_runs = 0;
    shared.commit(stop, |version| {
        let all = &mut version.spaces[space as usize];
        let runs = &mut all[merge.runs.clone()];
        let mut done = runs[0].0[..runs[0].count_before(&merge.next)].to_vec();
        done.extend(merged.0);
        for run in runs.iter_mut() {
            *run = Run(next.iter().flat_map(|next| run.from(next)).collect());
        }
        runs[0].0.splice(..0, done);
        if next.is_none() {
            // Empty runs before these may belong to an unfinished merge, which counts on their places.
            removed_runs = all.extract_if(merge.runs.clone(), |run| run.0.is_empty()).count();
        }
    })?;
    Ok((next.map(|next| Merge { next, ..merge }), removed_runs))
}

/// Whether writers have gained a table on the merge since it began.
fn is_behind(shared: &Shared, space: Space, merge: &Merge) -> bool {
    let version = shared.version();
    let runs = &version.spaces[space as usize];
    let newer = runs[merge.runs.end..].iter().flat_map(|run| &run.0);
    newer.map(|piece| piece.table.facts.bytes).sum::<u64>() >= shared.table_bytes
}

/// Writes the next slice of a merge, and returns it with the key that follows it.
fn merge_slice(
    shared: &Shared,
    uncached: &Tables,
    space: Space,
    merge: &Merge,
) -> io::Result<(Run, Option<Bytes>)> {
    let version = shared.version();
    let runs = &version.spaces[space as usize][merge.runs.clone()];
    // Beneath the oldest run there is nothing for a delete to hide.
    let drops_deletes = merge.runs.start == 0;
    let unmerged = Span { start: merge.next.clone(), end: None };
    let mut line = Line::new(runs.iter().map(|run| RunReader::new(uncached, run, &unmerged, false)), false)?;
    let mut writer = RunWriter::new(&shared.tables, space, shared.table_bytes);
    writer.sweep = version.cutoffs.latest;
    let frees_space = (merge.frees_space || has_deletes(runs)) && !shared.keeps_old_tables();
    let room_bytes = shared.reserve.room_for_merge(version.bytes, frees_space)?;
    // What it writes may free nothing for a while, so it leaves the room to squeeze a table.
    let room_bytes = room_bytes.saturating_sub(shared.table_bytes);
    let step_bytes = shared.table_bytes.min(room_bytes / ROOM_PER_STEP).max(1);
    let (mut rows, mut rest) = (0, Rest::new());
    let is_overdue = drops_deletes && {
        let runs = &version.spaces[space as usize];
        let bytes: Vec<_> = runs.iter().map(Run::bytes).collect();
        plan::is_overdue(&bytes, deleted_bytes(&runs[0], &runs[1..]), threads::since(merge.began))
    };

    while let Some((source, reader)) = line.first() {
        let (row @ (key, value), piece) = reader.row();
        if writer.written_bytes >= step_bytes || rows >= STEP_ROWS_MAX {
            return Ok((writer.keep()?, Some(Bytes::copy_from_slice(key))));
        }
        let facts = &piece.table.facts;
        // A sizeable table that no other run has a key within is carried over as it is.
        if compare(key, &facts.first).is_eq()
            && piece.is_whole()
            && !facts.is_outdated()
            && facts.sweep() >= piece.cutoffs.latest
            && facts.bytes >= shared.table_bytes / 4
            && !(drops_deletes && facts.deletes > 0)
            && line.heads().all(|(other, head)| other == source || *head >= *piece.end)
        {
            writer.adopt(piece.clone())?;
            line.pass(RunReader::end_piece)?;
            continue;
        }
        if value.is_some() || !drops_deletes {
            if room_bytes == 0 {
                return Err(io::ErrorKind::StorageFull.into());
            }
            writer.add(row)?;
        }
        line.pass(RunReader::advance)?;
        rows += 1;
        rest.take_if_due(writer.written_bytes, || {
            is_overdue || is_behind(shared, space, merge) || shared.is_awaited(space)
        });
    }
    Ok((writer.keep()?, None))
}
