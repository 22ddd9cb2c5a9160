//! Reads a table for a merge or a scan, which need each row only until the next. So going forwards, no row is copied or
//! allocated.

use std::io;

use countersign_types::Span;

use super::super::key::compare;
use super::super::merge::{Peeked, Sorted};
use super::block::Cursor;
use super::reading::Scan;
use super::{Reader, Table, Tables};

pub enum Lent<'a> {
    Blocks {
        scan: Box<Scan<'a>>,
        cursor: Cursor,
        is_cut_short: bool,
    },
    /// For going backwards, and for tables of the earliest formats.
    Copied(Peeked<'a>),
    Ended,
}

impl<'a> Lent<'a> {
    /// The span must not be empty.
    pub fn new(tables: &'a Tables, table: &'a Table, span: Span, reverse: bool) -> io::Result<Self> {
        let (Reader::Current(sections), false) = (&table.reader, reverse) else {
            return Peeked::new(tables.scan(table, span, reverse)).map(Self::Copied);
        };
        let (start, is_cut_short) = (span.start.clone(), !span.ends_after(&table.facts.last));
        let scan = Box::new(tables.reading(table).blocks((sections, &table.smalls), span, false));
        let mut rows = Self::Blocks { scan, cursor: Cursor::new(Default::default()), is_cut_short };
        rows.advance()?;
        while rows.key().is_some_and(|key| *key < *start) {
            rows.advance()?;
        }
        Ok(rows)
    }

    #[inline]
    pub fn value(&self) -> Option<&[u8]> {
        match self {
            Self::Blocks { cursor, .. } => cursor.lent_value(),
            Self::Copied(entries) => entries.1.as_ref()?.value.as_deref(),
            Self::Ended => None,
        }
    }
}

impl Sorted for Lent<'_> {
    #[inline]
    fn key(&self) -> Option<&[u8]> {
        match self {
            Self::Blocks { cursor, .. } => Some(cursor.key()),
            Self::Copied(entries) => entries.key(),
            Self::Ended => None,
        }
    }

    #[inline]
    fn advance(&mut self) -> io::Result<()> {
        match self {
            Self::Blocks { scan, cursor, is_cut_short } => {
                let has_row = scan.step(cursor)?;
                let end = scan.span.end.as_ref().filter(|_| *is_cut_short);
                if !has_row || end.is_some_and(|end| compare(cursor.key(), end).is_ge()) {
                    *self = Self::Ended;
                }
                Ok(())
            }
            Self::Copied(entries) => entries.advance(),
            Self::Ended => Ok(()),
        }
    }
}
