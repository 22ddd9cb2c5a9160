//! Which programs may open a folder. Its format is the name of an empty file, where no flipped bit in a file's contents can
//! change it.

use std::io;

use crate::file_system::Access;
use crate::{Disk, faults, files, store, wal};

pub const PREFIX: &str = "format-";
/// What the release before writes. A folder keeps this mark until the cluster has signed the upgrade, so that its process
/// can go back.
pub const SHARED: &str = "format-7";
pub const NEWEST: &str = "format-8";
/// Their contents are read as they are. They are marked anew, since their programs would not heed an owner's
/// stamp, and could not read what is added.
pub const EARLIER: [&str; 6] = ["format-1", "format-2", "format-3", "format-4", "format-5", "format-6"];

/// The format among a folder's names, if it has one. Fails for one that this program does not know.
pub fn among(names: Vec<String>) -> io::Result<Option<String>> {
    match names.into_iter().filter(|name| name.starts_with(PREFIX)).max() {
        Some(format) if ![SHARED, NEWEST].iter().chain(&EARLIER).any(|known| *known == format) => {
            Err(io::Error::other(format!(
                "written in {format}, but this program reads none after {NEWEST}; run the version that wrote it"
            )))
        }
        known => Ok(known),
    }
}

/// Marks every folder that the caller has opened, since each may be copied or mounted alone, and waits until that is durable.
/// It needs no space. A program refuses the whole directory for one folder, so a crash on the way does no harm.
pub fn mark_newest(disk: &Disk) -> io::Result<()> {
    for folder in [files::FOLDER, wal::FOLDER, store::FOLDER].map(|name| disk.dir.join(name)) {
        if disk.fs.exists(&folder.join(SHARED))? {
            faults::before_rename(&disk.dir);
            disk.fs.rename(&folder.join(SHARED), &folder.join(NEWEST))?;
            faults::before_sync(&disk.dir).and_then(|()| disk.fs.open(&folder, Access::Directory)?.sync())?;
        }
    }
    Ok(())
}
