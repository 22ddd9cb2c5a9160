//! A run: tables in key order that do not overlap. Each checkpoint adds one, and compaction merges them.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use byteview::ByteView;
use countersign_types::disk::Space;
use countersign_types::keys::successor;
use countersign_types::{Bytes, Span};

use super::cutoffs::Cutoffs;
use super::key::compare;
use super::merge::{Sorted, Source};
use super::table::{Builder, Lent, Probe, Row, Table, Tables, row_bytes};

/// The part of a table that counts. A merge commits as it goes, so it may have used up the front of a table, and
/// a deleted span may have cut out any part. A piece may hold no row. All pieces of a table are in one run.
#[derive(Clone)]
pub struct Piece {
    pub table: Arc<Table>,
    pub start: Bytes,
    pub end: Bytes,
    /// Its version's, if it holds ids.
    pub cutoffs: Cutoffs,
}

impl Piece {
    pub fn whole(table: Table) -> Self {
        Self {
            start: table.facts.first.clone(),
            end: successor(&table.facts.last),
            table: Arc::new(table),
            cutoffs: Cutoffs::default(),
        }
    }

    pub fn is_whole(&self) -> bool {
        self.start == self.table.facts.first && self.end > self.table.facts.last
    }

    pub fn span(&self) -> Span {
        Span { start: self.start.clone(), end: Some(self.end.clone()) }
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        *self.start <= *key && *key < *self.end
    }

    /// The part of a span that lies within this piece.
    fn clip(&self, span: &Span) -> Span {
        self.span().intersection(span)
    }
}

#[derive(Clone, Default)]
pub struct Run(pub Vec<Piece>);

impl Run {
    /// The number of pieces that end before `key`.
    pub fn count_before(&self, key: &[u8]) -> usize {
        self.0.partition_point(|piece| compare(&piece.end, key).is_le())
    }

    /// What is left of the run from `key` on.
    pub fn from(&self, key: &Bytes) -> impl Iterator<Item = Piece> {
        let rest = self.0[self.count_before(key)..].iter();
        rest.map(move |piece| Piece { start: (&piece.start).max(key).clone(), ..piece.clone() })
    }

    /// Puts `pieces`, which lie within `span`, in the place of all that the run has there. This reads nothing.
    pub fn replace(&mut self, span: &Span, pieces: Vec<Piece>) {
        let (first, inside) = (self.count_before(&span.start), self.pieces_in(span));
        let front = inside.first().filter(|piece| piece.start < span.start);
        let front = front.map(|piece| Piece { end: span.start.clone(), ..piece.clone() });
        let back = inside.last().zip(span.end.clone()).filter(|(piece, end)| *end < piece.end);
        let back = back.map(|(piece, start)| Piece { start, ..piece.clone() });
        self.0.splice(first..first + inside.len(), front.into_iter().chain(pieces).chain(back));
    }

    /// Each of its tables once.
    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        let mut cut = BTreeSet::new();
        let pieces = self.0.iter().filter(move |piece| piece.is_whole() || cut.insert(piece.table.facts.id));
        pieces.map(|piece| &piece.table)
    }

    pub fn piece_around(&self, key: &[u8]) -> Option<&Piece> {
        self.0.get(self.count_before(key)).filter(|piece| compare(&piece.start, key).is_le())
    }

    pub fn start_around(&self, key: &[u8]) -> Option<Bytes> {
        self.piece_around(key).map(|piece| piece.start.clone())
    }

    pub fn bytes(&self) -> u64 {
        self.tables().map(|table| table.facts.bytes).sum()
    }

    /// Where the key is `likely` to be, a filter that has to come from the disk would only add a read.
    pub fn get(&self, tables: &Tables, probe: &Probe, likely: bool) -> io::Result<Option<Option<ByteView>>> {
        let Some(piece) = self.piece_around(probe.key) else {
            return Ok(None);
        };
        let about_rows = self.0.len() as u64 * piece.table.facts.rows;
        let found = tables.get(&piece.table, probe, !likely || tables.can_cache_filters(about_rows))?;
        Ok(found.map(|value| piece.cutoffs.spare(probe.key, piece.table.facts.sweep(), value)))
    }

    pub fn pieces_in(&self, span: &Span) -> &[Piece] {
        let rest = &self.0[self.count_before(&span.start)..];
        &rest[..rest.partition_point(|piece| span.ends_after(&piece.start))]
    }

    /// The pieces that overlap those of the spans which are in its space. None may be empty.
    pub fn within(&self, space: Space, spans: &[(Space, Span)]) -> Self {
        let spans = spans.iter().filter(|(of, _)| *of == space);
        let mut pieces: Vec<_> = spans.flat_map(|(_, span)| self.pieces_in(span)).cloned().collect();
        pieces.sort_by(|lower, upper| lower.start.cmp(&upper.start));
        pieces.dedup_by(|upper, lower| upper.start == lower.start);
        Self(pieces)
    }

    /// The span must not be empty.
    pub fn ask_for_first_block(&self, tables: &Tables, span: &Span, reverse: bool) {
        let pieces = self.pieces_in(span);
        if let Some(piece) = if reverse { pieces.last() } else { pieces.first() } {
            tables.ask_for_first_block(&piece.table, piece.clip(span), reverse);
        }
    }

    pub fn scan<'a>(&'a self, tables: &'a Tables, span: Span, reverse: bool) -> Source<'a> {
        let pieces = if span.is_empty() { &[] } else { self.pieces_in(&span) }.iter();
        let scan = move |piece: &'a Piece| {
            piece
                .cutoffs
                .sift(tables.scan(&piece.table, piece.clip(&span), reverse), piece.table.facts.sweep())
        };
        if reverse { Box::new(pieces.rev().flat_map(scan)) } else { Box::new(pieces.flat_map(scan)) }
    }
}

/// A run's rows within a span, each [lent](Lent) until the next.
pub struct RunReader<'a> {
    tables: &'a Tables,
    span: &'a Span,
    reverse: bool,
    piece: Option<&'a Piece>,
    rows: Lent<'a>,
    /// Those that have not been begun.
    pieces: &'a [Piece],
}

impl<'a> RunReader<'a> {
    /// The span must not be empty.
    pub fn new(tables: &'a Tables, run: &'a Run, span: &'a Span, reverse: bool) -> io::Result<Self> {
        let mut reader =
            Self { tables, span, reverse, piece: None, rows: Lent::Ended, pieces: run.pieces_in(span) };
        reader.end_piece().map(|()| reader)
    }

    /// Goes on to the next piece that has a row in the span.
    pub fn end_piece(&mut self) -> io::Result<()> {
        self.rows = Lent::Ended;
        while self.rows.key().is_none() {
            self.piece =
                if self.reverse { self.pieces.split_off_last() } else { self.pieces.split_off_first() };
            let Some(piece) = self.piece else { break };
            self.rows = Lent::new(self.tables, &piece.table, piece.clip(self.span), self.reverse)?;
        }
        Ok(())
    }

    /// The row at which it stands, and its piece. It must not have ended.
    #[inline]
    pub fn row(&self) -> (Row<'_>, &'a Piece) {
        let (key, piece) = self.rows.key().zip(self.piece).expect("it has not ended");
        ((key, piece.cutoffs.spare(key, piece.table.facts.sweep(), self.rows.value())), piece)
    }
}

impl Sorted for RunReader<'_> {
    #[inline]
    fn key(&self) -> Option<&[u8]> {
        self.rows.key()
    }

    #[inline]
    fn advance(&mut self) -> io::Result<()> {
        self.rows.advance()?;
        if self.rows.key().is_none() { self.end_piece() } else { Ok(()) }
    }
}

/// Writes the tables of a new run. Unless it is [kept](Self::keep), dropping it deletes them, which matters
/// when the disk is full.
pub struct RunWriter {
    tables: Tables,
    space: Space,
    table_bytes: u64,
    building: Option<Builder>,
    created: Vec<u64>,
    run: Run,
    pub written_bytes: u64,
    /// Whether the rows that it is given now were copied from another node.
    pub is_copied: bool,
    /// The [cut-offs](super::cutoffs) through this one have been applied to those rows.
    pub sweep: u64,
}

impl RunWriter {
    pub fn new(tables: &Tables, space: Space, table_bytes: u64) -> Self {
        Self {
            tables: tables.clone(),
            space,
            table_bytes,
            building: None,
            created: Vec::new(),
            run: Run::default(),
            written_bytes: 0,
            is_copied: false,
            sweep: 0,
        }
    }

    /// Keys must ascend. One that was altered in memory may not, and no later write could mend a table that took it.
    pub fn add(&mut self, row: Row) -> io::Result<()> {
        let built =
            self.run.0.last().map(|it| &it.table.facts).filter(|it| self.created.last() == Some(&it.id));
        let last = self.building.as_ref().map(Builder::last_key).or(built.map(|it| &it.last[..]));
        if last.is_some_and(|last| compare(last, row.0).is_ge()) {
            return Err(io::Error::other("rows are out of order, so the machine's memory may be faulty"));
        }
        let builder = match &mut self.building {
            Some(builder) => builder,
            none => {
                let builder = none.insert(self.tables.create(self.space, self.is_copied)?);
                self.created.push(builder.facts.id);
                builder
            }
        };
        builder.add(row)?;
        self.written_bytes += row_bytes(row) as u64;
        if builder.facts.bytes >= self.table_bytes { self.end_table() } else { Ok(()) }
    }

    /// Adds a table that exists already.
    pub fn adopt(&mut self, piece: Piece) -> io::Result<()> {
        self.end_table()?;
        self.run.0.push(piece);
        Ok(())
    }

    pub fn end_table(&mut self) -> io::Result<()> {
        if let Some(builder) = self.building.take() {
            self.run.0.push(Piece::whole(builder.finish(self.sweep)?));
        }
        Ok(())
    }

    /// Makes the run durable.
    pub fn keep(mut self) -> io::Result<Run> {
        self.end_table()?;
        if !self.created.is_empty() {
            self.tables.folder.sync_names()?;
        }
        Ok(self.disown().0)
    }

    /// Gives the tables that have been ended, and the ids of all its files. It no longer deletes those.
    pub fn disown(&mut self) -> (Run, Vec<u64>) {
        self.building = None;
        (std::mem::take(&mut self.run), std::mem::take(&mut self.created))
    }
}

impl Drop for RunWriter {
    fn drop(&mut self) {
        for &id in &self.created {
            self.tables.remove_file(id);
        }
    }
}

#[test]
fn no_table_or_run_is_written_out_of_order() {
    let dir = tempfile::tempdir().unwrap();
    let folder = crate::folder::Folder::open(&dir.path().into(), "store", |_| Ok(())).unwrap();
    let tables = Tables::new(folder.into(), 0).unwrap();
    for table_bytes in [1, u64::MAX] {
        let mut writer = RunWriter::new(&tables, Space::Data, table_bytes);
        let taken = ["", "b", "a", "b"].map(|key| writer.add((key.as_bytes(), None)).is_ok());
        assert_eq!(taken, [true, true, false, false]);
    }
}
