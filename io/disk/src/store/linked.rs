//! Tables that are written outside a checkpoint, for rows that arrive sorted and in bulk.
//!
//! They are *staged* first. Nothing reads them then, and no manifest lists them, so the next start deletes them as orphans.
//! Once they are *linked*, they belong to the buffer and lie just beneath it. So they become durable with the buffer's
//! checkpoint, as if their rows had been written to it.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::{io, mem};

use byteview::ByteView;
use countersign_types::Span;
use countersign_types::disk::{DiskError, Space, Staged};

use super::key::{KEY_MAX_BYTES, Key};
use super::manifest::{SPACES, Version};
use super::merge::{Source, merged};
use super::run::{Run, RunWriter};
use super::shared::Shared;
use super::table::{Probe, Table, Tables};
use crate::courtesy::Courtesy;
use crate::reserve::is_full;
use crate::threads::lock;

/// The ids of staged tables that have been given up. Deleting takes too long for the event loop.
pub type Abandoned = Arc<Mutex<Vec<u64>>>;

pub struct StagedTables {
    writers: [RunWriter; Space::COUNT],
    tables: Tables,
    abandoned: Abandoned,
    is_sealed: bool,
    courtesy: Courtesy,
}

impl StagedTables {
    pub fn new(shared: &Shared) -> Self {
        let sweep = shared.version().cutoffs.latest;
        let writers = SPACES.map(|space| {
            let mut writer = RunWriter::new(&shared.tables, space, shared.table_bytes);
            (writer.is_copied, writer.sweep) = (true, sweep);
            writer
        });
        Self {
            writers,
            tables: shared.tables.clone(),
            abandoned: shared.abandoned.clone(),
            is_sealed: false,
            courtesy: Courtesy::default(),
        }
    }

    fn has_room(&self, written: io::Result<()>) -> Result<bool, DiskError> {
        match written {
            Err(error) if is_full(&error) => Ok(false),
            other => other.map(|()| true).map_err(|error| self.tables.folder.error(&error)),
        }
    }
}

impl Staged for StagedTables {
    #[inline]
    fn add(&mut self, space: Space, key: &[u8], value: &[u8]) -> Result<bool, DiskError> {
        assert!(key.len() <= KEY_MAX_BYTES && !self.is_sealed, "this row cannot be staged");
        self.courtesy.note_work(key.len() + value.len());
        let added = self.writers[space as usize].add((key, Some(value)));
        self.has_room(added)
    }

    fn seal(&mut self) -> Result<bool, DiskError> {
        let ended = self.writers.iter_mut().try_for_each(RunWriter::end_table);
        self.is_sealed = self.has_room(ended.and_then(|()| self.tables.folder.sync_names()))?;
        Ok(self.is_sealed)
    }
}

impl Drop for StagedTables {
    fn drop(&mut self) {
        lock(&self.abandoned).extend(self.writers.iter_mut().flat_map(|writer| writer.disown().1));
    }
}

/// What has been linked since the last checkpoint. Nothing beneath it has a row in its spans. A clone takes constant time.
#[derive(Clone, Default)]
pub struct Linked(Option<Arc<Parts>>);

#[derive(Clone, Default)]
struct Parts {
    runs: [Run; Space::COUNT],
    spans: Vec<(Space, Span)>,
    /// With any that a later link has taken the place of.
    tables: Vec<Arc<Table>>,
}

impl Linked {
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub fn add(&mut self, mut staged: StagedTables, spans: &[(Space, Span)]) {
        assert!(staged.is_sealed, "only sealed tables can be linked");
        let parts = Arc::make_mut(self.0.get_or_insert_default());
        for (space, span) in spans {
            let (run, _) = staged.writers[*space as usize].disown();
            let is_within = |it: &Arc<Table>| span.contains(&it.facts.first) && span.contains(&it.facts.last);
            assert!(run.tables().all(is_within), "a staged row lies outside its span");
            parts.tables.extend(run.tables().cloned());
            parts.runs[*space as usize].replace(span, run.0);
        }
        parts.spans.extend_from_slice(spans);
    }

    pub fn covers(&self, key: Key<'_>) -> bool {
        self.0.as_ref().is_some_and(|it| it.runs[key.space as usize].piece_around(key.bytes).is_some())
    }

    pub fn tables(&self) -> &[Arc<Table>] {
        self.0.as_ref().map_or(&[], |parts| &parts.tables)
    }

    /// For a view, which must not keep other ranges' tables alive.
    pub fn within(&self, spans: &[(Space, Span)]) -> Self {
        let Some(parts) = &self.0 else { return Self(None) };
        let runs = SPACES.map(|space| parts.runs[space as usize].within(space, spans));
        Self(Some(Arc::new(Parts { runs, ..Parts::default() })))
    }

    /// A row of these tables, or else of what lies beneath them.
    #[inline]
    pub fn get(
        &self,
        tables: &Tables,
        key: Key<'_>,
        beneath: impl Fn(Key<'_>) -> io::Result<Option<ByteView>>,
    ) -> io::Result<Option<ByteView>> {
        let Some(parts) = &self.0 else { return beneath(key) };
        let found = parts.runs[key.space as usize].get(tables, &Probe::new(key.bytes), false)?;
        found.map_or_else(|| beneath(key), Ok)
    }

    /// The same for a span's rows.
    pub fn scan<'a>(
        &'a self,
        tables: &'a Tables,
        (space, span, reverse): (Space, &Span, bool),
        beneath: Source<'a>,
    ) -> Source<'a> {
        match self.0.as_ref().map(|parts| &parts.runs[space as usize]) {
            Some(run) if !run.pieces_in(span).is_empty() => {
                merged([beneath, run.scan(tables, span.clone(), reverse)], reverse)
            }
            _ => beneath,
        }
    }

    /// Makes them the newest runs.
    pub fn add_to(&self, version: &mut Version) {
        let Some(parts) = &self.0 else { return };
        for (runs, run) in version.spaces.iter_mut().zip(&parts.runs).filter(|(_, run)| !run.0.is_empty()) {
            runs.push(run.clone());
        }
        version.cutoffs.lift(&parts.spans);
    }

    /// To follow their checkpoint. A table that was deleted before that is in no version, so no merge would drop it.
    pub fn retire_unlisted(&self, shared: &Shared, listed: &BTreeSet<u64>) {
        let unlisted = self.tables().iter().filter(|table| !listed.contains(&table.facts.id));
        unlisted.for_each(|table| shared.retired_tables.add(table.clone()));
    }
}

pub fn delete_abandoned(shared: &Shared) {
    let ids = mem::take(&mut *lock(&shared.abandoned));
    ids.into_iter().for_each(|id| shared.tables.remove_file(id));
}
