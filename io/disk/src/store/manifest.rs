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
pub const SPACES: [Space; 3] = [Space::Data, Space::Once, Space::Meta];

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

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// For each space its runs, oldest first.
    pub spaces: [Vec<Vec<Listed>>; 3],
    /// Spans lost to damage, until the node has made its own record of them.
    pub lost: Vec<(Space, Span)>,
}

impl Manifest {
    pub fn read(folder: &Folder) -> io::Result<Self> {
        let bytes = folder.read_checked(FILE)?.ok_or_else(|| damaged("the manifest is missing"))?;
        codec::decode(&bytes).map_err(|error| damaged(format!("the manifest: {error}")))
    }

    pub fn write(&self, folder: &Folder) -> io::Result<()> {
        folder.replace_checked(FILE, &codec::encode(self))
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
    pub spaces: [Vec<Run>; 3],
    pub lost: Vec<(Space, Span)>,
    pub gaps: [Gaps; 3],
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
        self.spaces[space as usize]
            .iter()
            .rev()
            .find_map(|run| run.get(tables, key, &probe).transpose())
            .transpose()
    }

    pub fn pieces(&self) -> impl Iterator<Item = &Piece> {
        self.spaces.iter().flatten().flat_map(|run| &run.0)
    }

    pub fn bytes(&self) -> u64 {
        self.pieces().map(|piece| piece.table.facts.bytes).sum()
    }
}
