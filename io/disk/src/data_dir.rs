//! A [`DataFolder`] on a real file system.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use countersign_types::disk::{DiskError, Lsn};
use countersign_types::folder::{DataFolder, Owner, Part, Stamp};
use countersign_types::{Bytes, ProcessId};

use crate::folder::{Folder, create_dir, disk_error, lock};
use crate::{files, store, wal};

/// A stamp is the name of an empty file, like the format: it needs no space, and has no contents to be damaged.
const STAMP_PREFIX: &str = "owner-";

fn name(part: Part) -> &'static str {
    match part {
        Part::Wal => wal::FOLDER,
        Part::Store => store::FOLDER,
        Part::Files => files::FOLDER,
    }
}

fn parse_stamp(stamp: &str) -> Option<Owner> {
    let (cluster, member) = stamp.split_once('-')?;
    Some(Owner { cluster: cluster.parse().ok()?, member: ProcessId(member.parse().ok()?) })
}

/// Keeps every other process out of the directory while it lives. Drop it before opening the parts.
pub struct DataDir {
    path: PathBuf,
    parts: BTreeMap<Part, Arc<Folder>>,
    /// Two processes must not both find the directory empty.
    whole: File,
}

impl DataDir {
    /// Makes the directory if it is missing, and changes nothing in it.
    pub fn lock(path: &Path) -> Result<Self, DiskError> {
        let lock_whole = || {
            create_dir(&std::path::absolute(path)?)?;
            File::open(path).and_then(|whole| lock(&whole).map(|()| whole))
        };
        let whole = lock_whole().map_err(|error| disk_error(path, &error))?;
        let mut parts = BTreeMap::new();
        for part in [Part::Wal, Part::Store, Part::Files] {
            if path.join(name(part)).exists() {
                parts.insert(part, Arc::new(Folder::lock(path, name(part))?));
            }
        }
        Ok(Self { path: path.to_owned(), parts, whole })
    }

    fn peek<T: Default>(&self, part: Part, read: impl FnOnce(&Arc<Folder>) -> io::Result<T>) -> T {
        let Some(folder) = self.parts.get(&part) else { return T::default() };
        let warn =
            |error: &io::Error| tracing::warn!(error = %folder.error(error), "cannot tell whose it is");
        read(folder).inspect_err(warn).unwrap_or_default()
    }
}

fn read_stamp(folder: &Folder) -> io::Result<Stamp> {
    let names = folder.names()?;
    match names.iter().filter_map(|name| name.strip_prefix(STAMP_PREFIX)).collect::<Vec<_>>()[..] {
        [] => {
            let holds_data = |name: &String| {
                fs::metadata(folder.path(name)).is_ok_and(|file| file.is_file() && file.len() > 0)
            };
            Ok(if names.iter().any(holds_data) { Stamp::Missing } else { Stamp::Unused })
        }
        [stamp] => parse_stamp(stamp)
            .map(Stamp::Of)
            .ok_or_else(|| io::Error::other(format!("{STAMP_PREFIX}{stamp} names no owner"))),
        _ => Err(io::Error::other("it has more than one owner, so one folder was copied over another")),
    }
}

impl DataFolder for DataDir {
    fn stamp_on(&self, part: Part) -> Result<Stamp, DiskError> {
        let read = |folder: &Arc<Folder>| read_stamp(folder).map_err(|error| folder.error(&error));
        self.parts.get(&part).map_or(Ok(Stamp::Unused), read)
    }

    fn stamp(&mut self, part: Part, Owner { cluster, member }: Owner) -> Result<(), DiskError> {
        if !self.parts.contains_key(&part) {
            self.parts.insert(part, Arc::new(Folder::lock(&self.path, name(part))?));
        }
        let folder = &self.parts[&part];
        let stamped = folder.create(&format!("{STAMP_PREFIX}{cluster}-{}", member.0));
        stamped.and_then(|_| folder.sync_names()).map_err(|error| folder.error(&error))
    }

    fn file(&self, name: &str) -> Option<Vec<u8>> {
        self.peek(Part::Files, |folder| files::peek(folder, name))
    }

    fn first_record(&self, list: &str) -> Option<Vec<u8>> {
        self.peek(Part::Files, |folder| files::peek_first(folder, list))
    }

    fn meta(&self) -> Vec<(Bytes, Bytes)> {
        self.peek(Part::Store, store::peek::meta)
    }

    fn visit_wal(&self, from: Lsn, visit: &mut dyn FnMut(&[u8])) {
        self.peek(Part::Wal, |folder| wal::peek(&self.path, folder, from, visit));
    }
}

impl Drop for DataDir {
    fn drop(&mut self) {
        self.parts.clear();
        // Closing would not unlock while a child that is being spawned shares the descriptor.
        self.whole.unlock().ok();
    }
}
