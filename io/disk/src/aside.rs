//! `DIR/damaged`: the files that failed a checksum, kept for the operator.
//!
//! A name ends in `.key-ID` if the file holds nothing that is plain or under another key. A conversion wraps each other
//! file, as it stands, in an [envelope](Envelope) under the newest key, and adds `.wrapped` before that ending. The
//! older keys go in with it, so that it can be read after operators have removed those.

use std::io;

use countersign_types::codec;
use countersign_types::encryption::{DiskKey, DiskKeyId, DiskKeys};

use crate::encryption::envelope::Envelope;
use crate::encryption::marks;
use crate::file_system::if_found;
use crate::folder::{Folder, damaged};
use crate::reserve::Reserve;
use crate::worker::Stop;
use crate::{Disk, store, wal};

pub const FOLDER: &str = "damaged";
const WRAPPED: &str = ".wrapped";

/// Gives a damaged file a second name, which outlives the first and takes no new space.
pub fn keep(folder: &Folder, name: &str) -> io::Result<()> {
    let Some(metadata) = if_found(folder.metadata(name))? else { return Ok(()) };
    let (fs, aside) = (&folder.disk.fs, folder.disk.dir.join(FOLDER));
    fs.create_dir(&aside)?;
    let key = folder.disk.keys.newest_id().filter(|_| !folder.is_converting());
    let ending = key.map_or(String::new(), |_| format!(".{}", marks::name(key)));
    // Names come round again, but an inode that is kept here cannot.
    let kept = aside.join(format!("{}-{name}-{}{ending}", folder.name, metadata.inode));
    if !fs.exists(&kept)? {
        fs.link(&folder.path(name), &kept)?;
        tracing::warn!(file = %kept.display(), "kept a damaged file aside");
    }
    fs.sync_directory(&aside)
}

/// The files that one folder has set aside.
pub fn list(disk: &Disk, folder: &str) -> io::Result<Vec<String>> {
    let mut names = if_found(disk.fs.names(&disk.dir.join(FOLDER)))?.unwrap_or_default();
    names.retain(|name| name.split_once('-').is_some_and(|(from, _)| from == folder));
    Ok(names)
}

pub fn key_of(name: &str) -> Option<DiskKeyId> {
    marks::parse(name.rsplit_once('.')?.1)?
}

/// The name that a wrapped file had before.
fn unwrapped_name(name: &str) -> Option<&str> {
    key_of(name).and(name.rsplit_once('.')?.0.strip_suffix(WRAPPED))
}

/// What is in the envelope: the secrets of the keys that the file may be under, and then the file.
fn wrapping(keys: &DiskKeys, file: &[u8]) -> Vec<u8> {
    let secrets: Vec<_> = keys.keys.iter().map(DiskKey::secret).collect();
    [&codec::encode(&secrets), file].concat()
}

/// Returns whether it came to the end. The folder must no longer need anything that it has set aside.
pub fn convert(folder: &Folder, stop: &Stop) -> io::Result<bool> {
    let Disk { fs, dir, keys, .. } = &folder.disk;
    let (aside, newest) = (dir.join(FOLDER), keys.newest_id());
    let draft = aside.join(format!("draft-{}", folder.name));
    if_found(fs.remove(&draft))?;
    for name in list(&folder.disk, folder.name)?.into_iter().filter(|name| key_of(name) != newest) {
        if stop.is_raised() {
            return Ok(false);
        }
        let named = |error: io::Error| io::Error::new(error.kind(), format!("{FOLDER}/{name}: {error}"));
        let bytes = fs.read(&aside.join(&name)).map_err(named)?;
        Reserve::new(&folder.disk).check_room_to_convert(bytes.len() as u64)?;
        // A wrapping that cannot be opened is itself wrapped, so that nothing is lost.
        let opened = |inner| Some((inner, Envelope::in_file(&bytes).open(keys, &[]).ok()??));
        let (inner, contents) =
            unwrapped_name(&name).and_then(opened).unwrap_or_else(|| (&name, wrapping(keys, &bytes)));
        folder.write_envelope(&draft, &Envelope::new(keys, &[], &contents))?;
        fs.rename(&draft, &aside.join(format!("{inner}{WRAPPED}.{}", marks::name(newest))))?;
        fs.sync_directory(&aside)?;
        if_found(fs.remove(&aside.join(&name)))?;
    }
    // An earlier process may have been killed between removing the last of them and this sync.
    if_found(fs.sync_directory(&aside)).map(|_| true)
}

/// What is sound in a file that was set aside, decrypted, for an operator to search. A plain file is given as it is.
pub fn read_set_aside(keys: &DiskKeys, name: &str, bytes: Vec<u8>) -> io::Result<Vec<u8>> {
    key_of(name).map(|key| keys.find(key)).transpose().map_err(io::Error::other)?;
    let opened = || Envelope::in_file(&bytes).open(keys, &[]);
    if let Some(inner) = unwrapped_name(name) {
        let contents = opened()?.ok_or_else(|| damaged("its wrapping is damaged too"))?;
        let (secrets, file): (Vec<_>, _) = postcard::take_from_bytes(&contents).map_err(io::Error::other)?;
        let keys = secrets.into_iter().map(DiskKey::new).chain(keys.keys.clone()).collect();
        return read_set_aside(&DiskKeys { keys, source: "its wrapping".into() }, inner, file.into());
    }
    if let Some((segment, _)) = name.trim_start_matches("wal-").split_once(".log") {
        return wal::sound_records(keys, &format!("{segment}.log"), bytes);
    }
    if name.contains(".table") {
        return store::sound_blocks(keys, key_of(name), bytes);
    }
    Ok(opened()?.unwrap_or(bytes))
}
