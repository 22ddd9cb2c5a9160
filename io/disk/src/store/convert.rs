//! Says when the store is wholly under the newest key. It is compaction that [rewrites](super::trim) the tables.

use std::io;
use std::sync::Arc;

use super::manifest;
use super::shared::Shared;
use super::table::file_name;
use crate::encryption::conversion;
use crate::encryption::envelope::{FILE_KEY_AT, is_under};
use crate::file_system::Access;
use crate::worker::Worker;

/// Call this before any table can leave the store.
pub fn spawn(shared: &Arc<Shared>) -> io::Result<Option<Worker>> {
    let (shared, version) = (shared.clone(), shared.version());
    let outdated = version.tables().filter(|table| shared.tables.needs_converting(&table.facts));
    let mut left: Vec<_> = outdated.map(|table| file_name(table.facts.id)).collect();
    conversion::spawn(shared.tables.folder.clone(), move |stop| {
        let folder = &shared.tables.folder;
        // A table's file outlasts its place in the manifest for as long as a reader holds it.
        while let Some(name) = left.last() {
            if folder.has(name)? {
                return Ok(false);
            }
            left.pop();
        }
        let key = folder.disk.keys.newest_id().expect("it has a key");
        let is_converted = || is_under(key, &folder.open_file(manifest::FILE, Access::Read)?, FILE_KEY_AT);
        if !is_converted()? {
            // After a spill, this leaves the manifest to the next checkpoint.
            shared.commit(stop, |_| ())?;
        }
        is_converted()
    })
}
