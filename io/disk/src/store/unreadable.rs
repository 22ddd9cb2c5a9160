//! Tells a bad sector from an I/O error that passes.
//!
//! A read that gets such an error marks its table, and ends the process. The next one reads that table again. It gives up
//! no data either way, since the error may have struck every copy of a range. It goes on trying that table, since the
//! error may still pass.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rustix::io::Errno;

use super::manifest::Version;
use super::shared::Shared;
use super::table::Tables;
use crate::file_system::Access;
use crate::folder::Folder;
use crate::threads::{self, lock};
use crate::worker::Worker;

const MARK: &str = ".failed";
/// The rest between two tries doubles, since a read of a bad sector can hold up the whole disk.
const FIRST_REST: Duration = Duration::from_secs(1);
const LONGEST_REST: Duration = Duration::from_secs(300);

fn is_io_error(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}

/// If the mark is lost, the error is merely met again.
pub fn note(folder: &Folder, table: u64, error: &io::Error) {
    if is_io_error(error) {
        folder.open_file(&format!("{table}{MARK}"), Access::Create).ok();
    }
}

pub fn is_marked(folder: &Folder, table: u64) -> bool {
    folder.has(&format!("{table}{MARK}")).unwrap_or(false)
}

/// The marked tables that still cannot be read whole: a disk may give zeros for a sector that it has given up. The others
/// lose their marks.
pub fn find(tables: &Tables, version: &Version) -> io::Result<Vec<u64>> {
    let mut unreadable = Vec::new();
    for name in tables.folder.names()? {
        let Some(id) = name.strip_suffix(MARK).and_then(|id| id.parse().ok()) else { continue };
        let table = version.tables().find(|table| table.facts.id == id);
        // Reads may never meet the damage, as in a filter. Its mark has the next start salvage the table.
        let verified =
            table.map(|it| tables.uncached().verify(&it.facts).map_err(|error| tables.suspect(id, error)));
        if verified.is_some_and(|it| it.is_err()) {
            unreadable.push(id);
        } else {
            tables.folder.remove(&name)?;
        }
    }
    Ok(unreadable)
}

/// The tables that could not be read at the start, and have not been since.
pub struct Watch {
    tables: Arc<Mutex<Vec<u64>>>,
    _reader: Option<Worker>,
}

impl Watch {
    pub fn begin(shared: &Arc<Shared>, unreadable: Vec<u64>) -> io::Result<Self> {
        let (is_any, tables) = (!unreadable.is_empty(), Arc::new(Mutex::new(unreadable)));
        let (shared, left) = (shared.clone(), tables.clone());
        let reader = is_any.then(|| {
            Worker::spawn("reread", move |stop| {
                let mut rest = FIRST_REST;
                while !lock(&left).is_empty() {
                    threads::park_timeout(rest);
                    if stop.is_raised() {
                        return;
                    }
                    // If it cannot tell, they stay.
                    if let Ok(found) = find(&shared.tables, &shared.version()) {
                        *lock(&left) = found;
                    }
                    rest = (2 * rest).min(LONGEST_REST);
                }
            })
        });
        Ok(Self { tables, _reader: reader.transpose()? })
    }

    pub fn is_any_used(&self, shared: &Shared) -> bool {
        lock(&self.tables).iter().any(|&id| shared.version().tables().any(|table| table.facts.id == id))
    }
}
