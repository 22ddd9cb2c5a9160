//! Frees the dead parts of tables that a deleted span has cut into.
//!
//! Tables that lie wholly inside the span go at once, and those at its edges only lose a part in the manifest.
//! Rewriting them each time would make a small deletion cost whole tables, so their dead parts gather first.

use std::collections::BTreeMap;
use std::io;

use countersign_types::Span;
use countersign_types::disk::Space;

use super::rest::Rest;
use super::run::{Piece, Run, RunWriter};
use super::sample::Sample;
use super::shared::Shared;
use super::table::Tables;
use crate::worker::Stop;

/// Dead parts may add up to this part of their space's tables.
const GATHERED_PART: u64 = 32;

/// How the bytes of each table that has been cut are spread over its keys.
#[derive(Default)]
pub struct Trimmer(BTreeMap<u64, Sample>);

impl Trimmer {
    /// Reads or rewrites one table, and returns whether there was any to do.
    pub fn advance(
        &mut self,
        shared: &Shared,
        uncached: &Tables,
        space: Space,
        stop: &Stop,
    ) -> io::Result<bool> {
        let _reshaping = shared.reshape();
        let version = shared.version();
        let runs = &version.spaces[space as usize];
        let mut cut = BTreeMap::<u64, (usize, Vec<&Piece>)>::new();
        for (at, run) in runs.iter().enumerate() {
            for piece in run.0.iter().filter(|piece| !piece.is_whole()) {
                cut.entry(piece.table.facts.id).or_insert((at, Vec::new())).1.push(piece);
            }
        }
        self.0.retain(|id, _| cut.contains_key(id));
        let facts = |id: u64| &cut[&id].1[0].table.facts;
        let gathered_bytes = if shared.reserve.is_low() { 0 } else { runs.iter().map(Run::bytes).sum() };
        let worth_bytes = shared.floor_bytes().max(gathered_bytes / GATHERED_PART);
        if cut.keys().map(|&id| facts(id).bytes).sum::<u64>() < worth_bytes {
            return Ok(false);
        }
        if let Some(&id) = cut.keys().find(|id| !self.0.contains_key(id)) {
            let mut sample = Sample::default();
            for entry in uncached.scan(&uncached.open(facts(id))?, &Span::default(), false) {
                entry.map(|entry| sample.add(entry.key(), entry.bytes() as u64))?;
            }
            self.0.insert(id, sample);
            return Ok(true);
        }

        let dead_bytes = |id: u64| {
            let (keys, pieces) = (&self.0[&id].keys, &cut[&id].1);
            let dead = keys.iter().filter(|key| !pieces.iter().any(|piece| piece.contains(key))).count();
            facts(id).bytes * dead as u64 / keys.len() as u64
        };
        let dead: Vec<_> = cut.keys().map(|&id| (dead_bytes(id), id)).collect();
        let Some(&(_, id)) = dead.iter().max() else { return Ok(false) };
        if dead.iter().map(|(bytes, _)| bytes).sum::<u64>() < worth_bytes
            || shared.reserve.room_for_merge(version.bytes, true)? < facts(id).bytes - dead_bytes(id)
        {
            return Ok(false);
        }
        let at = cut[&id].0;
        let run = rewrite(shared, uncached, space, &runs[at], id)?;
        drop(version);
        shared.commit(stop, |version| version.spaces[space as usize][at] = run)?;
        Ok(true)
    }
}

fn rewrite(shared: &Shared, uncached: &Tables, space: Space, run: &Run, id: u64) -> io::Result<Run> {
    let (mut writer, mut rest) = (RunWriter::new(&shared.tables, space, shared.table_bytes), Rest::new());
    for piece in &run.0 {
        if piece.table.facts.id != id {
            writer.adopt(piece.clone())?;
            continue;
        }
        for entry in run.scan_afresh(uncached, piece.span()) {
            writer.add(entry?)?;
            rest.take_if_due(writer.written_bytes, || shared.is_awaited(space));
        }
    }
    writer.keep()
}
