//! The one file that says which tables make up the store. Replacing it is the only way that the durable
//! state changes, so a checkpoint is atomic however many tables and spaces it touches.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use byteview::ByteView;
use countersign_types::disk::Space;
use countersign_types::keys::successor;
use countersign_types::{Bytes, Span, codec};
use serde::{Deserialize, Serialize};

use super::cutoffs::Cutoffs;
use super::run::{Piece, Run};
use super::screens::Screens;
use super::table::{Facts, Probe, ReleasedFacts, Table, Tables, file_name};
use crate::folder::{DRAFT, Folder, damaged};
use crate::limits::*;

pub const FILE: &str = "manifest";
/// Begins a manifest of format 3. Earlier ones begin with a count of runs, which was never this large.
const FORMAT_3_MARK: &[u8] = b"\xff\xff3";
const MARK: &[u8] = b"\xff\xff6";
pub const SPACES: [Space; Space::COUNT] = Space::ALL;

/// A [`Piece`] whose table is not open.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Listed {
    pub facts: Facts,
    pub start: Bytes,
    pub end: Bytes,
}

/// A piece's bounds are stored only where they are not its table's.
#[derive(Serialize, Deserialize)]
struct Stored(Facts, Option<Bytes>, Option<Bytes>);

impl From<Listed> for Stored {
    fn from(Listed { facts, start, end }: Listed) -> Self {
        let start = Some(start).filter(|start| *start != facts.first);
        let end = Some(end).filter(|end| end.strip_suffix(&[0]) != Some(&facts.last));
        Self(facts, start, end)
    }
}

impl From<Stored> for Listed {
    fn from(Stored(facts, start, end): Stored) -> Self {
        let start = start.unwrap_or_else(|| facts.first.clone());
        Self { start, end: end.unwrap_or_else(|| successor(&facts.last)), facts }
    }
}

impl Listed {
    pub fn span(&self) -> Span {
        Span { start: self.start.clone(), end: Some(self.end.clone()) }
    }
}

impl From<&Piece> for Listed {
    fn from(piece: &Piece) -> Self {
        Self { facts: piece.table.facts.clone(), start: piece.start.clone(), end: piece.end.clone() }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// For each space its runs, oldest first.
    pub spaces: [Vec<Vec<Listed>>; Space::COUNT],
    /// Spans lost to damage, until the node has made its own record of them.
    pub lost: Vec<(Space, Span)>,
    pub cutoffs: Cutoffs,
}

impl Manifest {
    pub fn read(folder: &Folder) -> io::Result<Self> {
        let bytes = folder.read_checked(FILE)?.ok_or_else(|| damaged("the manifest is missing"))?;
        let decoded = match (bytes.strip_prefix(MARK), bytes.strip_prefix(FORMAT_3_MARK)) {
            (Some(rest), _) => codec::decode(rest),
            (_, Some(rest)) => Self::decode_format_3(rest),
            _ => Self::decode_format_2(&bytes),
        };
        decoded.map_err(|error| damaged(format!("the manifest: {error}")))
    }

    /// Formats 3 to 5 have no space for locks.
    fn decode_format_3(bytes: &[u8]) -> Result<Self, codec::DecodeError> {
        let ([data, once, meta, past, kept], lost): ([_; 5], _) = codec::decode(bytes)?;
        let list = |(facts, start, end)| Listed { facts, start, end };
        Ok(Self::of_earlier([data, once, meta, past, kept, Vec::new()], list, lost))
    }

    /// Formats 1 and 2 have three spaces, and their pieces all end with their tables.
    fn decode_format_2(bytes: &[u8]) -> Result<Self, codec::DecodeError> {
        type Runs = Vec<Vec<(ReleasedFacts, Bytes)>>;
        let ([data, once, meta], lost): ([Runs; 3], _) = codec::decode(bytes)?;
        let list = |(facts, start): (ReleasedFacts, _)| Stored(facts.into(), Some(start), None).into();
        Ok(Self::of_earlier([data, once, meta, Vec::new(), Vec::new(), Vec::new()], list, lost))
    }

    fn of_earlier<T>(
        spaces: [Vec<Vec<T>>; Space::COUNT],
        list: fn(T) -> Listed,
        lost: Vec<(Space, Span)>,
    ) -> Self {
        let list_run = |run: Vec<T>| run.into_iter().map(list).collect();
        Self { spaces: spaces.map(|runs| runs.into_iter().map(list_run).collect()), lost, ..Self::default() }
    }

    pub fn write(&self, folder: &Folder) -> io::Result<()> {
        let mut contents = Vec::with_capacity(MARK.len() + codec::size(self));
        contents.extend_from_slice(MARK);
        codec::encode_into(self, &mut contents);
        folder.replace_checked(FILE, &contents)
    }

    pub fn tables(&self) -> impl DoubleEndedIterator<Item = &Facts> {
        self.spaces.iter().flatten().flatten().map(|listed| &listed.facts)
    }

    /// Deletes what a crash, a merge or a salvage left behind.
    pub fn remove_orphans(&self, folder: &Folder) -> io::Result<()> {
        let listed: BTreeSet<_> = self.tables().map(|facts| file_name(facts.id)).collect();
        let is_orphan = |name: &&String| {
            name.ends_with(".suspect")
                || name.ends_with(DRAFT)
                || name.ends_with(".table") && !listed.contains(*name)
        };
        folder.names()?.iter().filter(is_orphan).try_for_each(|name| folder.remove(name))
    }

    pub fn open(&self, tables: &Tables) -> io::Result<Version> {
        let opened = super::opening::open_all(tables, self.tables())?;
        let piece = |Listed { facts, start, end }: &Listed| Piece {
            table: opened[&facts.id].clone(),
            start: start.clone(),
            end: end.clone(),
            cutoffs: Cutoffs::default(),
        };
        let mut version =
            Version { lost: self.lost.clone(), cutoffs: self.cutoffs.clone(), ..Version::default() };
        for (runs, listed) in version.spaces.iter_mut().zip(&self.spaces) {
            for run in listed.iter().filter(|run| !run.is_empty()) {
                runs.push(Run(run.iter().map(piece).collect()));
            }
        }
        version.add_up(tables);
        Ok(version)
    }
}

/// A manifest with its tables open.
#[derive(Clone, Default)]
pub struct Version {
    pub spaces: [Vec<Run>; Space::COUNT],
    pub screens: Arc<[Screens; Space::COUNT]>,
    pub lost: Vec<(Space, Span)>,
    pub cutoffs: Cutoffs,
    /// Of all its files.
    pub bytes: u64,
    /// Of the entries outside [`Space::Kept`], before compression.
    pub row_bytes: u64,
    /// The rows of [`Space::Data`] that have a value, in any run.
    pub keys: u64,
    /// Of the files that are plain or under an older key.
    pub bytes_to_convert: u64,
    /// The filters of its `ONCE` ids outgrow their share even at half their size.
    pub lacks_memory: bool,
}

impl Version {
    pub fn manifest(&self) -> Manifest {
        let list =
            |runs: &Vec<Run>| runs.iter().map(|run| run.0.iter().map(Listed::from).collect()).collect();
        Manifest {
            spaces: self.spaces.each_ref().map(list),
            lost: self.lost.clone(),
            cutoffs: self.cutoffs.clone(),
        }
    }

    pub fn get(&self, tables: &Tables, space: Space, key: &[u8]) -> io::Result<Option<ByteView>> {
        let (probe, is_data) = (Probe::new(key), space == Space::Data);
        let runs = &self.spaces[space as usize];
        // Clients mostly read keys that exist, and mostly send `ONCE` ids that are new.
        let get = |&at: &usize| runs[at].get(tables, &probe, at == 0 && is_data).transpose();
        let found =
            self.screens[space as usize].pass(runs, &probe, None).iter().rev().find_map(get).transpose()?;
        is_data.then(|| tables.absences.note(found.is_none()));
        Ok(found.flatten())
    }

    /// The runs that may have a row in the span, oldest first.
    pub fn runs_with(&self, space: Space, span: &Span) -> impl ExactSizeIterator<Item = &Run> + use<'_> {
        let runs = &self.spaces[space as usize];
        let places = match Probe::of_tag(span).filter(|_| space == Space::Data) {
            Some(tag) => self.screens[space as usize].pass(runs, &tag, span.end.as_deref()),
            None => (0..runs.len()).collect(),
        };
        places.into_iter().map(|at| &runs[at])
    }

    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.spaces.iter().flatten().flat_map(Run::tables)
    }

    /// Brings the screens, the totals and the pieces' cut-offs up to date.
    pub fn add_up(&mut self, tables: &Tables) {
        self.screens = Arc::new(self.spaces.each_ref().map(|runs| Screens::new(runs)));
        let pieces = self.spaces[Space::Once as usize].iter_mut().flat_map(|run| &mut run.0);
        pieces.for_each(|piece| piece.cutoffs = self.cutoffs.clone());
        let ids = self.spaces[Space::Once as usize].iter().flat_map(Run::tables).map(|it| it.filter_bytes);
        self.lacks_memory = ids.sum::<usize>() / 2 > USUAL_SIEVES_SHARE * tables.share_bytes();
        let facts = || self.tables().map(|table| &table.facts);
        tables.note_stored(facts());
        let keys = facts().filter(|facts| facts.space == Space::Data).map(|facts| facts.rows - facts.deletes);
        let row_bytes = facts().filter(|facts| facts.space != Space::Kept).map(|facts| facts.bytes).sum();
        let to_convert = facts().filter(|facts| tables.needs_converting(facts)).map(|facts| facts.file_bytes);
        (self.bytes, self.row_bytes, self.keys, self.bytes_to_convert) =
            (facts().map(|facts| facts.file_bytes).sum(), row_bytes, keys.sum(), to_convert.sum());
    }
}
