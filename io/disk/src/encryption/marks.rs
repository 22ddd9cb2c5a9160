//! The empty files `key-ID`, which say what keys a folder needs, and `key-none`, which says that it has plain files.
//!
//! A key's mark is durable before anything is written under it, and goes only after the last such file. So a wrong key
//! shows before any data is read, and operators can see when a conversion has ended. Like the format and the owner, a
//! mark is a name, which no flipped bit in a file can change.

use std::collections::BTreeSet;
use std::io;

use countersign_types::encryption::DiskKeyId;

use crate::file_system::{Access, if_found};
use crate::folder::Folder;
use crate::{Disk, aside};

/// `None` stands for plain files.
pub type KeysInUse = BTreeSet<Option<DiskKeyId>>;

pub fn name(key: Option<DiskKeyId>) -> String {
    key.map_or("key-none".into(), |id| format!("key-{id}"))
}

pub fn parse(name: &str) -> Option<Option<DiskKeyId>> {
    match name.strip_prefix("key-")? {
        "none" => Some(None),
        id => id.parse().ok().map(Some),
    }
}

/// Of one folder, which may be in use. It has no marks until it is first opened with a key.
fn read(disk: &Disk, folder: &str) -> io::Result<KeysInUse> {
    let path = disk.dir.join(folder);
    let names = if_found(disk.fs.names(&path))?.unwrap_or_default();
    let marks: KeysInUse = names.iter().filter_map(|name| parse(name)).collect();
    let holds_data =
        |name: &String| disk.fs.metadata(&path.join(name)).is_ok_and(|it| it.is_file && it.bytes > 0);
    Ok(if marks.is_empty() && names.iter().any(holds_data) { [None].into() } else { marks })
}

/// Fails if the folder needs a key that the disk was not given.
pub fn check(disk: &Disk, folder: &str) -> io::Result<()> {
    read(disk, folder)?
        .into_iter()
        .flatten()
        .try_for_each(|id| disk.keys.find(id).map(drop).map_err(io::Error::other))
}

/// Marks a folder with the newest key. Returns whether it also has files that are not under that.
pub fn add_newest(folder: &Folder) -> io::Result<bool> {
    let Some(newest) = folder.disk.keys.newest_id() else { return Ok(false) };
    let mut others = read(&folder.disk, folder.name)?;
    others.remove(&Some(newest));
    // If the key's mark came first, a crash could leave it alone on a plain folder.
    for key in others.iter().copied().chain([Some(newest)]) {
        if !folder.has(&name(key))? {
            folder.open_file(&name(key), Access::Create)?;
            folder.sync_names()?;
        }
    }
    Ok(!others.is_empty())
}

/// Every file of the folder must be under the newest key by now.
pub fn remove_older(folder: &Folder) -> io::Result<()> {
    // The last of the older files must not come back after a power cut.
    folder.sync_names()?;
    let mut others = read(&folder.disk, folder.name)?;
    others.remove(&folder.disk.keys.newest_id());
    others.into_iter().try_for_each(|key| folder.remove(&name(key)))?;
    folder.sync_names()
}

/// The keys that any file of a data directory may be under. It needs no key, and the directory may be in use.
pub fn keys_in_use(disk: impl Into<Disk>) -> io::Result<KeysInUse> {
    let disk = disk.into();
    let mut keys = KeysInUse::new();
    for folder in crate::PARTS {
        keys.extend(read(&disk, folder)?);
        keys.extend(aside::list(&disk, folder)?.iter().map(|name| aside::key_of(name)));
    }
    Ok(keys)
}
