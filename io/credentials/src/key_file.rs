//! A secret key on disk: a file that only its owner may read.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use countersign_types::{Hash, SecretKey};
use rustix::fs::{FsWord, Gid, StatVfsMountFlags, statfs, statvfs};
use rustix::process::{getegid, geteuid, getgroups};

use crate::FileError;
use crate::publish::{publish, write_private};

/// The label keeps a public key or a password from being mistaken for a secret key.
pub(crate) const LABEL: &str = "countersign-secret-key-1:";
/// A second line, if its member has a disk key.
const NEEDS_DISK_KEY: &str = "needs-disk-key";

pub fn generate_key() -> SecretKey {
    SecretKey::from_seed(crate::random())
}

/// Never replaces a file, since a lost key cannot be made again.
pub fn save_key(path: &Path, key: &SecretKey) -> Result<(), FileError> {
    let line = format!("{LABEL}{}\n", Hash(key.seed()));
    publish(path, line.as_bytes(), |draft, path| draft.persist_noclobber(path))
}

/// Notes in a member's key file that it has a disk key. Whoever copies the file copies the note, so a process that
/// was given only that file does not take itself for one from before there were disk keys.
pub fn require_disk_key(path: &Path) -> Result<(), FileError> {
    let (key, is_required) = load(path)?;
    let text = format!("{LABEL}{}\n{NEEDS_DISK_KEY}\n", Hash(key.seed()));
    if is_required { Ok(()) } else { write_private(path, text.as_bytes()) }
}

pub fn load_key(path: &Path) -> Result<SecretKey, FileError> {
    load(path).map(|(key, _)| key)
}

/// Also returns whether its member [has a disk key](require_disk_key).
pub(crate) fn load(path: &Path) -> Result<(SecretKey, bool), FileError> {
    let whole = crate::read_text(path)?;
    let noted = whole.trim_end().strip_suffix(NEEDS_DISK_KEY);
    let text = noted.map_or(&whole[..], str::trim_end);
    if text.trim_start().starts_with(crate::disk_key_file::LABEL) {
        return Err(FileError::new(
            path,
            "it is a disk key, which belongs with --disk-key, and not a secret key",
        ));
    }
    let seed: Option<Hash> = text.trim_start().strip_prefix(LABEL).and_then(|digits| digits.parse().ok());
    let seed = seed.ok_or_else(|| FileError::new(path, "it is not a Countersign secret key file"))?;
    check_private(path)?;
    Ok((SecretKey::from_seed(seed.0), noted.is_some()))
}

/// Refuses a file with a secret key of any kind, if anyone but its owner has access to it. A secret that was handed to
/// this process may be more widely readable, in the two ways that containers and service managers use.
pub fn check_private(path: &Path) -> Result<(), FileError> {
    let metadata = fs::metadata(path).map_err(|error| FileError::new(path, error))?;
    let mode = metadata.mode();
    let is_lent_to_group = || {
        let group = Gid::from_raw(metadata.gid());
        let may_write = metadata.uid() == geteuid().as_raw() && mode & 0o200 != 0;
        mode & 0o037 == 0
            && !may_write
            && (group == getegid() || getgroups().is_ok_and(|it| it.contains(&group)))
    };
    if metadata.is_file() && mode & 0o077 != 0 && !is_lent_to_group() && !is_mounted_secret(path) {
        return Err(FileError::new(
            path,
            "other users have access to this secret key; run `chmod 600` on it",
        ));
    }
    Ok(())
}

/// Kubernetes and Docker Swarm put secrets on a read-only file system in memory, which only their container sees.
fn is_mounted_secret(path: &Path) -> bool {
    const TMPFS_MAGIC: FsWord = 0x0102_1994;
    statfs(path).is_ok_and(|it| it.f_type == TMPFS_MAGIC)
        && statvfs(path).is_ok_and(|it| it.f_flag.contains(StatVfsMountFlags::RDONLY))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_key_is_kept_private_and_never_replaced() {
        let (folder, key) = (tempfile::tempdir().unwrap(), generate_key());
        let path = folder.path().join("n1.key");
        save_key(&path, &key).unwrap();
        save_key(&path, &generate_key()).unwrap_err();
        assert_eq!(load_key(&path).unwrap().public(), key.public());
        fs::write(&path, format!("\u{feff}{LABEL}{}\r\n", Hash(key.seed()))).unwrap();
        assert_eq!(load_key(&path).unwrap().public(), key.public());

        for (mode, is_private) in [(0o440, true), (0o444, false), (0o460, false)] {
            fs::set_permissions(&path, fs::Permissions::from_mode(mode)).unwrap();
            assert_eq!(load_key(&path).is_ok(), is_private, "{mode:o}");
        }
        fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
        assert!(load_key(&path).unwrap_err().reason.contains("chmod 600"));
        fs::write(&path, key.public().to_string()).unwrap();
        assert!(load_key(&path).unwrap_err().reason.contains("not a Countersign secret key"));
    }
}
