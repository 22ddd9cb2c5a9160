//! Opens a store, saving what can be saved of a damaged one.
//!
//! A damaged table is read forwards and backwards as far as it goes, and what lies between is lost. So are
//! rows with [altered keys](strays). A lost row may have hidden an older one, so the lost span is emptied in every run,
//! and reported. Nothing changes until one new manifest is written, so a crash during a salvage only repeats it.

use std::collections::BTreeSet;
use std::io;

use countersign_types::keys::successor;
use countersign_types::{Bytes, Span};

use super::manifest::{self, Listed, Manifest, SPACES, Version};
use super::merge::Source;
use super::run::RunWriter;
use super::strays;
use super::table::{Entry, Facts, Probe, Tables, file_name, suspect_mark};
use crate::aside;
use crate::folder::is_damage;
use crate::limits::*;

pub fn open(tables: &Tables) -> io::Result<Version> {
    let folder = &tables.folder;
    let mut manifest = match Manifest::read(folder) {
        Err(error) if is_damage(&error) => start_over(tables, &error)?,
        other => other?,
    };
    manifest.tables().for_each(|facts| tables.claim(facts.id));
    // A table that fails to open marks itself as suspect.
    let opened = unless_damaged(manifest.open(tables))?;
    let names: BTreeSet<_> = folder.names()?.into_iter().collect();
    let is_suspect = |id| names.contains(&suspect_mark(id));
    let version = match opened {
        Some(version) if !manifest.tables().any(|facts| is_suspect(facts.id)) => version,
        _ => {
            let uncached = tables.uncached();
            let damaged = find_damaged(&uncached, &manifest, is_suspect)?;
            salvage(&uncached, &mut manifest, &damaged)?;
            manifest.write(folder)?;
            // An open file would keep its space after it is deleted.
            tables.close_files();
            manifest.open(tables)?
        }
    };
    manifest.remove_orphans(folder)?;
    Ok(version)
}

fn unless_damaged<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if is_damage(&error) => Ok(None),
        other => other.map(Some),
    }
}

/// Without a manifest there is no telling which tables are current, so everything is lost.
fn start_over(tables: &Tables, error: &io::Error) -> io::Result<Manifest> {
    tracing::warn!(%error, "the whole store is lost");
    let folder = &tables.folder;
    for name in folder.names()?.iter().filter(|name| name.ends_with(".table") || *name == manifest::FILE) {
        aside::keep(folder, name)?;
    }
    let manifest =
        Manifest { lost: SPACES.map(|space| (space, Span::default())).into(), ..Manifest::default() };
    manifest.write(folder).map(|()| manifest)
}

fn find_damaged(
    tables: &Tables,
    manifest: &Manifest,
    is_suspect: impl Fn(u64) -> bool,
) -> io::Result<BTreeSet<u64>> {
    let mut damaged = BTreeSet::new();
    let mut verified_bytes = 0;
    for facts in manifest.tables().rev() {
        verified_bytes += facts.file_bytes;
        let verify = is_suspect(facts.id) || verified_bytes <= VERIFY_BYTES_MAX;
        let checked = if verify { tables.verify(facts) } else { tables.open(facts).map(drop) };
        let checked =
            checked.and_then(|()| if is_suspect(facts.id) { inspect(tables, facts) } else { Ok(()) });
        if unless_damaged(checked)?.is_none() {
            damaged.insert(facts.id);
        }
    }
    Ok(damaged)
}

fn inspect(tables: &Tables, facts: &Facts) -> io::Result<()> {
    tables.thorough().scan(&tables.open(facts)?, Span::default(), false).try_for_each(|row| row.map(drop))
}

fn salvage(tables: &Tables, manifest: &mut Manifest, damaged: &BTreeSet<u64>) -> io::Result<()> {
    for (space, runs) in SPACES.into_iter().zip(&mut manifest.spaces) {
        let mut lost = Vec::new();
        let nothing = Span { start: Bytes::new(), end: Some(Bytes::new()) };
        for run in runs.iter_mut() {
            rewrite(tables, run, |listed| damaged.contains(&listed.facts.id), &nothing, &mut lost)?;
        }
        // Emptying one span reads other tables, and may find more that are lost.
        while let Some(span) = lost.pop() {
            // The span's bounds are clients' keys, which do not belong in a log.
            tracing::warn!(?space, "a span of the store is lost");
            for run in runs.iter_mut() {
                run.retain(|listed| !span.covers(&listed.span()));
                rewrite(tables, run, |listed| span.overlaps(&listed.span()), &span, &mut lost)?;
            }
            manifest.lost.push((space, span));
        }
    }
    damaged.iter().try_for_each(|&id| aside::keep(&tables.folder, &file_name(id)))
}

/// Replaces the chosen tables of a run with what can be read of them, less the span `without`.
fn rewrite(
    tables: &Tables,
    run: &mut Vec<Listed>,
    chosen: impl Fn(&Listed) -> bool,
    without: &Span,
    lost: &mut Vec<Span>,
) -> io::Result<()> {
    for listed in std::mem::take(run) {
        if !chosen(&listed) {
            run.push(listed);
            continue;
        }
        let (entries, gap) = read_around_damage(tables, &listed)?;
        // Its filters have the keys that its writer was given.
        let table = unless_damaged(tables.open(&listed.facts))?;
        let screen = table.and_then(|table| {
            table.hold(tables.read_sieve(&table, 1).ok());
            table.screen()
        });
        let (entries, gaps) = strays::sort_out(entries, |key| {
            let probe = Probe::new(key);
            screen.as_ref().is_none_or(|it| it.passes(it.line(&probe), &probe))
        });
        if gap.is_some() || !gaps.is_empty() {
            aside::keep(&tables.folder, &file_name(listed.facts.id))?;
            let gaps = gaps.iter().map(|gap| gap.intersection(&listed.span())).chain(gap);
            lost.extend(gaps.filter(|gap| !gap.is_empty()));
        }
        let mut writer = RunWriter::new(tables, listed.facts.space, u64::MAX);
        writer.sweep = listed.facts.sweep();
        let span = listed.span();
        for entry in entries {
            if span.contains(entry.key()) && !without.contains(entry.key()) {
                writer.add(entry.row())?;
            }
        }
        run.extend(writer.keep()?.0.iter().map(Listed::from));
    }
    Ok(())
}

/// Returns the readable entries of a table in order, and the span between those before and after the damage.
fn read_around_damage(tables: &Tables, listed: &Listed) -> io::Result<(Vec<Entry>, Option<Span>)> {
    let (mut front, whole) = read_until_damage(tables.scan_blocks(&listed.facts))?;
    if whole {
        return Ok((front, None));
    }
    let mut gap = listed.span();
    if let Some(last) = front.last() {
        gap.start = gap.start.max(successor(last.key()));
    }
    if let Some(table) = unless_damaged(tables.open(&listed.facts))?.filter(|_| !gap.is_empty()) {
        let (back, whole) = read_until_damage(tables.scan(&table, gap.clone(), true))?;
        if whole {
            // The damage lies before this piece.
            gap.end = Some(gap.start.clone());
        } else if let Some(first) = back.last() {
            gap.end = Some(Bytes::copy_from_slice(first.key()));
        }
        front.extend(back.into_iter().rev());
    }
    Ok((front, Some(gap)))
}

/// Also returns whether the source was read to its end.
fn read_until_damage(source: Source<'_>) -> io::Result<(Vec<Entry>, bool)> {
    let mut entries = Vec::new();
    for entry in source {
        match unless_damaged(entry)? {
            Some(entry) => entries.push(entry),
            None => return Ok((entries, false)),
        }
    }
    Ok((entries, true))
}
