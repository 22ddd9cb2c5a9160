//! Rewrites small files and lists under the newest key, while their owner goes on using them.
//!
//! Each is copied to a draft, and the owner waits only while the draft takes its place. A list has two files, so
//! renaming the draft of its records commits it: the next opening then puts the draft of its index in place too.

use std::io;
use std::sync::MutexGuard;

use countersign_types::encryption::DiskKeyId;

use super::list::{INDEX, List, RECORDS};
use super::{FILE, LATER, Lists, Shared, file_name};
use crate::encryption::envelope::{Envelope, FILE_KEY_AT, is_under};
use crate::file_system::{Access, if_found};
use crate::folder::{DRAFT, Folder};
use crate::limits::*;
use crate::threads::{self, lock};
use crate::worker::Stop;

const CONVERTED: &str = "converted";
const NEW_RECORDS: &str = "new-records";
const NEW_INDEX: &str = "new-index";

/// The names, as the owner knows them, of the files that have this suffix.
fn named<'a>(names: &'a [String], suffix: &'a str) -> impl Iterator<Item = &'a str> {
    names.iter().filter_map(move |name| name.strip_suffix(suffix)?.strip_suffix('.'))
}

/// Finishes or undoes what a crash cut short. Drafts that nothing will read may hold plain bytes, so they go too.
pub fn recover(folder: &Folder) -> io::Result<()> {
    let names = folder.names()?;
    for suffix in [DRAFT, LATER, CONVERTED] {
        named(&names, suffix).try_for_each(|name| folder.remove(&format!("{name}.{suffix}")))?;
    }
    named(&names, NEW_RECORDS).try_for_each(|list| discard(folder, list))?;
    named(&folder.names()?, NEW_INDEX).try_for_each(|list| put_in_place(folder, list, NEW_INDEX, INDEX))
}

/// The index goes first, since alone it would pass for committed.
fn discard(folder: &Folder, list: &str) -> io::Result<()> {
    folder.remove(&file_name(list, NEW_INDEX)?)?;
    folder.sync_names()?;
    folder.remove(&file_name(list, NEW_RECORDS)?)
}

fn put_in_place(folder: &Folder, name: &str, draft: &str, suffix: &str) -> io::Result<()> {
    folder.rename(&file_name(name, draft)?, &file_name(name, suffix)?)?;
    folder.sync_names()
}

impl Shared {
    /// Returns whether all is converted. If not, the owner has changed something that was being copied.
    pub(super) fn convert(&self, stop: &Stop) -> io::Result<bool> {
        let (key, names) = (self.folder.disk.keys.newest_id().expect("it has a key"), self.folder.names()?);
        let mut is_done = true;
        for name in named(&names, FILE) {
            is_done &= !stop.is_raised() && self.convert_file(key, name)?;
        }
        for list in named(&names, RECORDS) {
            is_done &= !stop.is_raised() && self.convert_list(key, list, stop)?;
        }
        Ok(is_done)
    }

    /// The owner holds this while it waits for space, which a draft may be taking. So the draft gives way.
    fn pause_owner(&self) -> Option<MutexGuard<'_, Lists>> {
        let deadline = threads::now() + DRAFT_WAITS;
        loop {
            match self.lists.try_lock() {
                Ok(lists) => return Some(lists),
                Err(_) if threads::now() >= deadline => return None,
                Err(_) => threads::sleep(DRAFT_WAITS / 1000),
            }
        }
    }

    fn convert_file(&self, key: DiskKeyId, name: &str) -> io::Result<bool> {
        let (folder, file, draft) = (&*self.folder, file_name(name, FILE)?, file_name(name, CONVERTED)?);
        let is_converted = || is_under(key, &folder.open_file(&file, Access::Read)?, FILE_KEY_AT);
        if is_converted()? {
            return Ok(true);
        }
        let old = folder.disk.fs.read(&folder.path(&file))?;
        self.reserve.check_room_to_convert(old.len() as u64)?;
        folder.write_envelope(
            &folder.path(&draft),
            &Envelope::in_file(&old).converted(&folder.disk.keys, &[])?,
        )?;
        let Some(_owner) = self.pause_owner() else { return folder.remove(&draft).map(|()| false) };
        // The owner's event loop takes this lock for calls that must not wait, so no sync is made under it.
        let background = lock(&self.later);
        // Whatever the owner has written meanwhile is newer, and under this key.
        if is_converted()? { folder.remove(&draft) } else { folder.rename(&draft, &file) }?;
        drop(background);
        folder.sync_names().map(|()| true)
    }

    fn convert_list(&self, key: DiskKeyId, list: &str, stop: &Stop) -> io::Result<bool> {
        let (folder, name) = (&*self.folder, file_name(list, RECORDS)?);
        let Some(records) = if_found(folder.open_file(&name, Access::Read))? else { return Ok(true) };
        // A list only grows at its end. In a folder that has had no other key since, its first record speaks for all.
        if records.length()? == 0 || (!folder.is_converting() && is_under(key, &records, 0)?) {
            return Ok(true);
        }
        let old = {
            let Some(mut lists) = self.pause_owner() else { return Ok(false) };
            if !folder.has(&name)? {
                return Ok(true);
            }
            lists.only_grown = Some(list.into());
            List::open(folder, list)?
        };
        // A read fails if the owner has cut the list short meanwhile.
        let unless_changed =
            |error| if lock(&self.lists).only_grown.is_some() { Err(error) } else { Ok(false) };
        if old.is_wholly_under(key).or_else(unless_changed)? {
            return Ok(true);
        }
        self.reserve.check_room_to_convert(old.converted_bytes())?;
        let copied = self.replace_list(list, &old, stop);
        if folder.has(&file_name(list, NEW_RECORDS)?)? {
            discard(folder, list)?;
        }
        copied.or_else(unless_changed)
    }

    fn replace_list(&self, list: &str, old: &List, stop: &Stop) -> io::Result<bool> {
        let folder = &*self.folder;
        folder.create(&file_name(list, NEW_RECORDS)?)?;
        folder.sync_names()?;
        let mut new = List::open_as(folder, list, [NEW_RECORDS, NEW_INDEX])?;
        while new.count() < old.count() {
            if stop.is_raised() {
                return Ok(false);
            }
            new.convert_more_of(folder, old)?;
        }
        let Some(mut lists) = self.pause_owner().filter(|lists| lists.only_grown.is_some()) else {
            return Ok(false);
        };
        lists.close(list);
        let grown = List::open(folder, list)?;
        while new.count() < grown.count() {
            new.convert_more_of(folder, &grown)?;
        }
        folder.rename(&file_name(list, NEW_RECORDS)?, &file_name(list, RECORDS)?)?;
        // Until the index follows, the two files do not belong together.
        let committed = folder.sync_names().and_then(|()| put_in_place(folder, list, NEW_INDEX, INDEX));
        committed.inspect_err(|_| folder.refuse_further_syncs()).map(|()| true)
    }
}
