//! A [`DataFolder`] on a file system.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use countersign_types::disk::{DiskError, Lsn};
use countersign_types::folder::{DataFolder, Owner, Part, Stamp};
use countersign_types::{Bytes, ProcessId};

use crate::file_system::File;
use crate::folder::{Folder, disk_error};
use crate::{Disk, files, store, wal};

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
    disk: Disk,
    parts: BTreeMap<Part, Arc<Folder>>,
    /// Two processes must not both find the directory empty.
    _whole: File,
}

impl DataDir {
    /// Makes the directory if it is missing, and changes nothing in it.
    pub fn lock(disk: impl Into<Disk>) -> Result<Self, DiskError> {
        let disk = disk.into();
        let whole = disk.lock(&disk.dir).map_err(|error| disk_error(&disk.dir, &error))?;
        let mut parts = BTreeMap::new();
        for part in [Part::Wal, Part::Store, Part::Files] {
            if disk.fs.metadata(&disk.dir.join(name(part))).is_ok() {
                parts.insert(part, Arc::new(Folder::lock(&disk, name(part))?));
            }
        }
        Ok(Self { disk, parts, _whole: whole })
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
            let holds_data =
                |name: &String| folder.metadata(name).is_ok_and(|file| file.is_file && file.bytes > 0);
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
            self.parts.insert(part, Arc::new(Folder::lock(&self.disk, name(part))?));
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
        self.peek(Part::Wal, |folder| wal::peek(folder, from, visit));
    }
}
