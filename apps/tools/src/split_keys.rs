//! The file of keys at which a new cluster's ranges start: one to a line, in ascending order.
//!
//! Keys that are not plain text need a heading, after which every line is hexadecimal.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use countersign_credentials::read_text;
use countersign_rules::is_boundary;
use countersign_types::Bytes;
use countersign_types::keys::MAX_KEY_BYTES;

use crate::export_file::ExportFile;

const HEX_HEADING: &str = "countersign split keys in hexadecimal";
const BYTE_ORDER_MARK: char = '\u{feff}';

/// Empty lines are skipped.
pub fn read(path: &Path) -> Result<Vec<Bytes>> {
    let text = read_text(path)?;
    let mut lines = (1..).zip(text.lines()).filter(|(_, line)| !line.trim().is_empty()).peekable();
    let is_hex = lines.next_if(|(_, line)| line.trim() == HEX_HEADING).is_some();
    let mut keys: Vec<Bytes> = Vec::new();
    for (number, line) in lines {
        // The line is not quoted, since the file may be a secret one that was named by mistake.
        let place = format!("{}: line {number}: split key {}", path.display(), keys.len() + 1);
        ensure!(
            is_bare(line),
            "{place} has a control character or a space at an end; write one bare key to a line"
        );
        let key = if is_hex { hex::decode(line) } else { Ok(line.into()) };
        let key = key.with_context(|| format!("{place} is not hexadecimal, as the heading says"))?;
        ensure!(
            is_boundary(&key),
            "{place} lies inside a {{tag}} or exceeds {MAX_KEY_BYTES} bytes; shorten it to the tag"
        );
        let ascends = keys.last().is_none_or(|last| *last < key);
        ensure!(ascends, "{place} does not come after the one before it; use `LC_ALL=C sort -u`");
        keys.push(key.into());
    }
    ensure!(is_hex || !keys.is_empty(), "{} holds no split key; write one to a line", path.display());
    Ok(keys)
}

/// Writes plain text if [`read`] would get the same keys from it.
pub fn write(path: &Path, keys: &[Bytes]) -> Result<()> {
    let is_plain = |line: &&str| is_bare(line) && !line.starts_with(BYTE_ORDER_MARK) && *line != HEX_HEADING;
    let plain = keys.iter().map(|key| str::from_utf8(key).ok().filter(is_plain).map(str::to_owned));
    let lines = (plain.collect::<Option<Vec<_>>>().filter(|lines| !lines.is_empty())).unwrap_or_else(|| {
        [HEX_HEADING.to_owned()].into_iter().chain(keys.iter().map(hex::encode)).collect()
    });
    ExportFile::write(path, (lines.join("\n") + "\n").as_bytes())
}

fn is_bare(line: &str) -> bool {
    line == line.trim() && !line.contains(char::is_control)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn split_keys(text: &[u8]) -> Result<Vec<Bytes>> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        read(file.path())
    }

    #[test]
    fn split_keys_mean_the_same_however_they_were_saved() {
        for text in [&b"a\n{b}\n"[..], b"\xef\xbb\xbfa\r\n\r\n{b}", b"\xff\xfea\0\n\0{\0b\0}\0"] {
            assert_eq!(split_keys(text).unwrap(), ["a", "{b}"]);
        }
    }

    #[test]
    fn a_doubtful_split_key_is_refused_by_its_line() {
        for text in ["a\n\nb \n", "a\n\nb\rc", "b\n\na", "a\n\na", "a\n\n{b}c"] {
            assert!(split_keys(text.as_bytes()).unwrap_err().to_string().contains("line 3"), "{text:?}");
        }
    }

    #[test]
    fn whatever_is_written_is_read_back() {
        let awkward = [&b"plain"[..], b"\xff", b"a\nb", b"a ", b"\xef\xbb\xbfa", HEX_HEADING.as_bytes()];
        for keys in awkward.map(|key| vec![Bytes::from(key)]).into_iter().chain([Vec::new()]) {
            let file = tempfile::NamedTempFile::new().unwrap();
            write(file.path(), &keys).unwrap();
            assert_eq!(read(file.path()).unwrap(), keys);
        }
    }
}
