//! The one file that says which tables make up the store. Replacing it is the only way that the durable
//! state changes, so a checkpoint is atomic however many tables and spaces it touches.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use countersign_types::disk::Space;
use countersign_types::{Bytes, Span, codec};
use serde::{Deserialize, Serialize};

use super::gaps::Gaps;
use super::run::{Piece, Run};
use super::table::{Entry, Facts, Probe, Tables, file_name};
use crate::folder::{Folder, damaged};

pub const FILE: &str = "manifest";
pub const SPACES: [Space; Space::COUNT] = Space::ALL;

/// A [`Piece`] whose table is not open.
#[derive(Clone, Serialize, Deserialize)]
pub struct Listed {
    pub facts: Facts,
    pub start: Bytes,
}

impl From<&Piece> for Listed {
    fn from(piece: &Piece) -> Self {
        Self { facts: piece.table.facts.clone(), start: piece.start.clone() }
    }
}

#[derive(Clone, Default)]
pub struct Manifest {
    /// For each space its runs, oldest first.
    pub spaces: [Vec<Vec<Listed>>; Space::COUNT],
    /// Spans lost to damage, until the node has made its own record of them.
    pub lost: Vec<(Space, Span)>,
}

impl Manifest {
    pub fn read(folder: &Folder) -> io::Result<Self> {
        let bytes = folder.read_checked(FILE)?.ok_or_else(|| damaged("the manifest is missing"))?;
        // The last space comes at the end of the file, and versions before 0.3.0 have none.
        let decoded = codec::decode(&bytes)
            .or_else(|_| codec::decode(&bytes).map(|(first, lost)| (first, lost, Vec::new())));
        let ([data, once, meta], lost, past): ([_; 3], _, _) =
            decoded.map_err(|error| damaged(format!("the manifest: {error}")))?;
        Ok(Self { spaces: [data, once, meta, past], lost })
    }

    pub fn write(&self, folder: &Folder) -> io::Result<()> {
        let [data, once, meta, past] = &self.spaces;
        folder.replace_checked(FILE, &codec::encode(&([data, once, meta], &self.lost, past)))
    }

    pub fn tables(&self) -> impl DoubleEndedIterator<Item = &Facts> {
        self.spaces.iter().flatten().flatten().map(|listed| &listed.facts)
    }

    /// Deletes what a crash, a merge or a salvage left behind.
    pub fn remove_orphans(&self, folder: &Folder) -> io::Result<()> {
        let listed: BTreeSet<_> = self.tables().map(|facts| file_name(facts.id)).collect();
        let is_orphan = |name: &&String| {
            name.ends_with(".suspect") || name.ends_with(".table") && !listed.contains(*name)
        };
        folder.names()?.iter().filter(is_orphan).try_for_each(|name| folder.remove(name))
    }

    pub fn open(&self, tables: &Tables) -> io::Result<Version> {
        let open = |listed: &Listed| {
            Ok(Piece { table: Arc::new(tables.open(&listed.facts)?), start: listed.start.clone() })
        };
        let mut version = Version { lost: self.lost.clone(), ..Version::default() };
        for (runs, listed) in version.spaces.iter_mut().zip(&self.spaces) {
            for run in listed.iter().filter(|run| !run.is_empty()) {
                runs.push(Run(run.iter().map(open).collect::<io::Result<_>>()?));
            }
        }
        Ok(version)
    }
}

/// A manifest with its tables open.
#[derive(Clone, Default)]
pub struct Version {
    pub spaces: [Vec<Run>; Space::COUNT],
    pub lost: Vec<(Space, Span)>,
    pub gaps: [Gaps; Space::COUNT],
}

impl Version {
    pub fn manifest(&self) -> Manifest {
        let list =
            |runs: &Vec<Run>| runs.iter().map(|run| run.0.iter().map(Listed::from).collect()).collect();
        Manifest { spaces: self.spaces.each_ref().map(list), lost: self.lost.clone() }
    }

    /// The newest entry of a key.
    pub fn get(&self, tables: &Tables, space: Space, key: &[u8]) -> io::Result<Option<Entry>> {
        let probe = Probe::new(space, key);
        // Clients mostly read keys that exist, but nearly every `ONCE` id is new.
        let get = |(at, run): (usize, &Run)| run.get(tables, key, &probe, at == 0 && space == Space::Data);
        self.spaces[space as usize].iter().enumerate().rev().find_map(|run| get(run).transpose()).transpose()
    }

    pub fn pieces(&self) -> impl Iterator<Item = &Piece> {
        self.spaces.iter().flatten().flat_map(|run| &run.0)
    }

    pub fn bytes(&self) -> u64 {
        self.pieces().map(|piece| piece.table.facts.bytes).sum()
    }
}
