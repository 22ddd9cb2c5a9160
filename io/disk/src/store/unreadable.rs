//! Tells a bad sector from an I/O error that passes.
//!
//! A read that gets such an error marks its table, and ends the process. The next one reads that table again. It gives up
//! no data either way, since the error may have struck every copy of a range.

use std::fs::File;
use std::io;

use rustix::io::Errno;

use super::manifest::Version;
use super::table::Tables;
use crate::folder::Folder;

const MARK: &str = ".failed";

fn is_io_error(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}

/// If the mark is lost, the error is merely met again.
pub fn note(folder: &Folder, table: u64, error: &io::Error) {
    if is_io_error(error) {
        File::create(folder.path(&format!("{table}{MARK}"))).ok();
    }
}

/// The marked tables that still cannot be read. The others lose their marks.
pub fn find(tables: &Tables, version: &Version) -> io::Result<Vec<u64>> {
    let mut unreadable = Vec::new();
    for name in tables.folder.names()? {
        let Some(id) = name.strip_suffix(MARK).and_then(|id| id.parse().ok()) else { continue };
        let table = version.tables().find(|table| table.facts.id == id);
        if table.is_some_and(|it| tables.uncached().verify(&it.facts).is_err_and(|error| is_io_error(&error)))
        {
            unreadable.push(id);
        } else {
            tables.folder.remove(&name)?;
        }
    }
    Ok(unreadable)
}
