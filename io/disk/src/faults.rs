//! Faults that this crate's unit tests inject, by creating files in a data directory. No other build has them.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io, thread};

/// The next sync fails and removes this file, so that a retry would succeed.
pub const FAIL_SYNC: &str = "fail-sync";
/// Syncs wait while this file exists.
pub const HANG_SYNC: &str = "hang-sync";
/// Renames wait while this file exists, and say so in it.
pub const HANG_RENAME: &str = "hang-rename";
/// The disk counts as nearly full while this file exists.
pub const NEARLY_FULL: &str = "nearly-full";
/// No file can be created while this file exists.
pub const NO_SPACE: &str = "no-space";
/// The disk seems to have as many bytes as this file says, and to hold only the data directory. No table grows
/// beyond that.
pub const CAPACITY: &str = "capacity";

/// The size of such a disk, and how much of it is used.
pub fn small_disk(dir: &Path) -> Option<(u64, u64)> {
    let capacity = is_set(dir, CAPACITY).then(|| fs::read_to_string(dir.join(CAPACITY)))?;
    Some((capacity.ok()?.parse().ok()?, used_bytes(dir)))
}

fn used_bytes(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| used_bytes(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |file| file.len()),
    }
}

pub fn is_set(dir: &Path, fault: &str) -> bool {
    cfg!(test) && dir.join(fault).exists()
}

pub fn before_sync(dir: &Path) -> io::Result<()> {
    while is_set(dir, HANG_SYNC) {
        thread::sleep(Duration::from_millis(5));
    }
    if cfg!(test) && fs::remove_file(dir.join(FAIL_SYNC)).is_ok() {
        return Err(io::Error::other("injected sync failure"));
    }
    Ok(())
}

pub fn before_rename(dir: &Path) {
    if is_set(dir, HANG_RENAME) {
        fs::write(dir.join(HANG_RENAME), "waiting").ok();
    }
    while is_set(dir, HANG_RENAME) {
        thread::sleep(Duration::from_millis(5));
    }
}

pub fn before_create(dir: &Path) -> io::Result<()> {
    if is_set(dir, NO_SPACE) { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
}

pub fn before_growth(dir: &Path, bytes: usize) -> io::Result<()> {
    let is_full = small_disk(dir).is_some_and(|(capacity, used)| used + bytes as u64 > capacity);
    if is_full { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
}

/// A table cannot be read while the store's folder has a file `ID.unreadable`. With `ID.bad-sector`, only its first
/// block cannot.
pub fn before_read(path: impl Fn(&str) -> PathBuf, table: u64, offset: u64) -> io::Result<()> {
    let has = |fault| cfg!(test) && path(&format!("{table}.{fault}")).exists();
    let is_unreadable = has("unreadable") || (offset == 0 && has("bad-sector"));
    if is_unreadable { Err(rustix::io::Errno::IO.into()) } else { Ok(()) }
}
