//! The keys of a process's data folder, a line each and the newest last, in a file that only its owner may read.

use std::fs;
use std::path::{Path, PathBuf};

use countersign_types::Hash;
use countersign_types::encryption::{DiskKey, DiskKeyId, DiskKeys};

use crate::publish::publish;
use crate::{FileError, check_private, key_file, read_text, write_private};

pub(crate) const LABEL: &str = "countersign-disk-key-1:";

/// Where a member's disk key is unless an option names it. It is not named after the member's key file, which a
/// rotation of that key may replace by another.
pub fn usual_disk_key(key_path: &Path, member: &str) -> PathBuf {
    key_path.with_file_name(format!("{member}.disk-key"))
}

fn line(key: &DiskKey) -> String {
    format!("{LABEL}{}\n", Hash(*key.secret()))
}

/// Never replaces a file, since the data is lost with its key.
pub fn create_disk_key(path: &Path) -> Result<DiskKeyId, FileError> {
    let key = DiskKey::new(crate::random());
    publish(path, line(&key).as_bytes(), |draft, path| draft.persist_noclobber(path)).map(|()| key.id())
}

/// Adds a new key after those that the file has.
pub fn add_disk_key(path: &Path) -> Result<DiskKeyId, FileError> {
    let (mut keys, key) = (load_disk_keys(path)?.keys, DiskKey::new(crate::random()));
    keys.push(key.clone());
    replace_disk_keys(path, &keys).map(|()| key.id())
}

pub fn replace_disk_keys(path: &Path, keys: &[DiskKey]) -> Result<(), FileError> {
    write_private(path, keys.iter().map(line).collect::<String>().as_bytes())
}

/// There is at least one.
pub fn load_disk_keys(path: &Path) -> Result<DiskKeys, FileError> {
    if path.try_exists().is_ok_and(|exists| !exists) {
        return Err(FileError::new(path, "this disk key file is missing"));
    }
    let text = read_text(path)?;
    let lines =
        text.lines().flat_map(|line| line.split_terminator('\r').chain(line.is_empty().then_some("")));
    let lines =
        (1..).zip(lines.map(str::trim)).filter(|(_, line)| !line.is_empty() && !line.starts_with('#'));
    let parse =
        |(number, line)| parse(line).map_err(|why| FileError::new(path, format!("line {number} {why}")));
    let keys: Vec<_> = lines.map(parse).collect::<Result<_, _>>()?;
    if keys.is_empty() {
        return Err(FileError::new(path, "it holds no disk key"));
    }
    check_private(path)?;
    Ok(DiskKeys { keys, source: path.display().to_string() })
}

/// The error never repeats any of the line.
fn parse(line: &str) -> Result<DiskKey, String> {
    if line.starts_with(key_file::LABEL) {
        return Err("is a process's secret key, which belongs with --key, and not a disk key".into());
    }
    let digits =
        line.strip_prefix(LABEL).ok_or_else(|| format!("is no disk key, which begins with {LABEL:?}"))?;
    let secret = digits.parse::<Hash>().map_err(|_| match digits.trim().chars().count() {
        64 => "has a character in its disk key that is not a hexadecimal digit".to_owned(),
        count => format!("has {count} characters in its disk key, in place of 64 hexadecimal digits"),
    })?;
    Ok(DiskKey::new(secret.0))
}

/// The keys in the file that was `given`, which must exist, or else in the [usual](usual_disk_key) one. A member
/// from before there were disk keys has neither, and its key file does not [ask for one](crate::require_disk_key).
pub fn find_disk_keys(key_path: &Path, member: &str, given: Option<&Path>) -> Result<DiskKeys, FileError> {
    let usual = usual_disk_key(key_path, member);
    // A link that leads nowhere is a key that is missing, and not one that was never made.
    let is_absent =
        fs::symlink_metadata(&usual).is_err_and(|error| error.kind() == std::io::ErrorKind::NotFound);
    match given {
        None if is_absent && !crate::key_file::load(key_path)?.1 => {
            Ok(DiskKeys { keys: Vec::new(), source: usual.display().to_string() })
        }
        given => load_disk_keys(given.unwrap_or(&usual)),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{PermissionsExt, symlink};

    use super::*;

    fn ids(path: &Path) -> Result<Vec<DiskKeyId>, String> {
        Ok(load_disk_keys(path).map_err(|error| error.reason)?.keys.iter().map(DiskKey::id).collect())
    }

    #[test]
    fn a_file_is_read_however_it_was_saved_and_is_never_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("n1.disk-key");
        let made = vec![create_disk_key(&path).unwrap(), add_disk_key(&path).unwrap()];
        create_disk_key(&path).unwrap_err();
        let text = fs::read_to_string(&path).unwrap();
        let wide = format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect();
        let saved = [
            text.trim().to_owned(),
            format!("\u{feff}{}", text.replace('\n', " \r\n\r\n")),
            format!("# n1, made in May\n\n  {}", text.replace('\n', "\r")),
            text.replace(':', ": "),
        ];
        for saved in saved.map(String::into_bytes).into_iter().chain([wide]) {
            fs::write(&path, saved).unwrap();
            assert_eq!(ids(&path), Ok(made.clone()));
        }
    }

    #[test]
    fn a_bad_file_is_refused_with_its_cause_and_without_its_secret() {
        let folder = tempfile::tempdir().unwrap();
        let (path, digits) = (folder.path().join("n1.disk-key"), "5e".repeat(32));
        assert!(ids(&path).unwrap_err().contains("missing"));
        create_disk_key(&path).unwrap();
        for (text, cause) in [
            ("\n".to_owned(), "holds no disk key"),
            (digits.clone(), "line 1 is no disk key"),
            (format!("{}{digits}", key_file::LABEL), "belongs with --key"),
            (format!("{LABEL}{digits}\r\n\r\n{LABEL}{}", &digits[1..]), "line 3 has 63 characters"),
            (format!("{LABEL}O{}", &digits[1..]), "not a hexadecimal digit"),
        ] {
            fs::write(&path, text).unwrap();
            let reason = ids(&path).unwrap_err();
            assert!(reason.contains(cause) && !reason.contains("5e5e"), "{reason}");
        }
        fs::write(&path, format!("{LABEL}{digits}")).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
        assert!(ids(&path).unwrap_err().contains("chmod 600"));
        let as_name = load_disk_keys(format!("{LABEL}{digits}").as_ref()).unwrap_err().to_string();
        assert!(!as_name.contains("5e5e"), "{as_name}");
    }

    #[test]
    fn only_a_member_that_never_had_a_disk_key_goes_without() {
        let folder = tempfile::tempdir().unwrap();
        let key = folder.path().join("key");
        let enrolled = folder.path().join("enrolled");
        for path in [&key, &enrolled] {
            crate::save_key(path, &crate::generate_key()).unwrap();
        }
        let public = crate::load_key(&enrolled).unwrap().public();
        crate::require_disk_key(&enrolled).unwrap();
        assert_eq!(crate::load_key(&enrolled).unwrap().public(), public);
        assert!(find_disk_keys(&enrolled, "n1", None).unwrap_err().reason.contains("missing"));
        assert!(find_disk_keys(&key, "n1", None).unwrap().keys.is_empty());
        assert!(find_disk_keys(&key, "n1", Some(&usual_disk_key(&key, "n1"))).is_err());
        symlink("unmounted", usual_disk_key(&key, "n1")).unwrap();
        assert!(find_disk_keys(&key, "n1", None).is_err());
    }
}
