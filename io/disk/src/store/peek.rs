//! Reads a store that is not open, with no salvage and no threads.

use std::io;
use std::sync::Arc;

use countersign_types::disk::Space;
use countersign_types::{Bytes, Span};

use super::manifest::Manifest;
use super::merge::Merged;
use super::table::Tables;
use crate::folder::Folder;

pub fn meta(folder: &Arc<Folder>) -> io::Result<Vec<(Bytes, Bytes)>> {
    let tables = Tables::new(folder.clone(), 0)?;
    let mut manifest = Manifest::read(folder)?;
    for space in Space::ALL.into_iter().filter(|&space| space != Space::Meta) {
        manifest.spaces[space as usize].clear();
    }
    let version = manifest.open(&tables)?;
    let runs =
        version.spaces[Space::Meta as usize].iter().map(|run| run.scan(&tables, Span::default(), false));
    let mut rows = Vec::new();
    for entry in Merged::new(runs, false)? {
        let entry = entry?;
        if let Some(value) = &entry.value {
            rows.push((Bytes::copy_from_slice(entry.key()), Bytes::copy_from_slice(value)));
        }
    }
    Ok(rows)
}
