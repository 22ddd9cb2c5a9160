//! Writes a small file so that a crash leaves the old contents or the new.

use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;

use crate::FileError;

/// Writes a file atomically and durably. A new one is for its owner only. A replacement is as accessible as
/// the file was, so that an edit by root does not lock a service out.
pub fn write_private(path: &Path, contents: &[u8]) -> Result<(), FileError> {
    publish(path, contents, |draft, path| draft.persist(path))
}

type Persist = fn(tempfile::NamedTempFile, &Path) -> Result<File, tempfile::PersistError>;

/// Writes a draft beside `path`, and has `persist` give it that name. Drafts are made with mode 0600.
pub(crate) fn publish(path: &Path, contents: &[u8], persist: Persist) -> Result<(), FileError> {
    let write = || -> io::Result<()> {
        // A rename would replace a symbolic link, and leave the file that others read as it was.
        let path = fs::canonicalize(path).or_else(|_| std::path::absolute(path))?;
        let folder = path.parent().unwrap_or(&path);
        let mut draft = tempfile::NamedTempFile::new_in(folder)?;
        draft.write_all(contents)?;
        if let Ok(old) = fs::metadata(&path) {
            inherit_access(draft.as_file(), &old)?;
        }
        draft.as_file().sync_all()?;
        persist(draft, &path)?;
        File::open(folder)?.sync_all()
    };
    write().map_err(|error| FileError::new(path, error))
}

/// Only root may give a file away. If even the group cannot be kept, the old mode would admit other people.
fn inherit_access(draft: &File, old: &Metadata) -> io::Result<()> {
    let given =
        fchown(draft, Some(old.uid()), Some(old.gid())).or_else(|_| fchown(draft, None, Some(old.gid())));
    given.map_or(Ok(()), |()| draft.set_permissions(old.permissions()))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{PermissionsExt, chown, symlink};

    use super::*;

    fn access(path: &Path) -> (u32, u32, u32) {
        let metadata = fs::metadata(path).unwrap();
        (metadata.uid(), metadata.gid(), metadata.mode() & 0o777)
    }

    #[test]
    fn whoever_could_read_a_file_can_read_its_replacement() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("charter");
        write_private(&path, b"old").unwrap();
        assert_eq!(access(&path).2, 0o600);

        // Only root can give a file away. For anyone else, the mode is what is tested.
        chown(&path, Some(4242), Some(4243)).ok();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
        let before = access(&path);
        write_private(&path, b"new").unwrap();
        assert_eq!((access(&path), fs::read(&path).unwrap()), (before, b"new".to_vec()));
    }

    #[test]
    fn a_link_is_written_through() {
        let folder = tempfile::tempdir().unwrap();
        let [target, link] = ["users.toml", "link"].map(|name| folder.path().join(name));
        write_private(&target, b"old").unwrap();
        symlink(&target, &link).unwrap();
        write_private(&link, b"new").unwrap();
        assert_eq!(fs::read(&target).unwrap(), b"new");
    }
}
