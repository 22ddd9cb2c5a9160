//! Files that people write, in whichever editor.

use std::fs;
use std::path::Path;

use serde::de::DeserializeOwned;

use crate::{FileError, redact};

/// What comes along from a web page or a word processor, and looks like the character that it replaces.
const PASTED: [(&[char], &str); 2] = [
    (&['\u{a0}', '\u{200b}', '\u{202f}', '\u{feff}'], "a no-break or invisible space"),
    (&['\u{2018}', '\u{2019}', '\u{201c}', '\u{201d}'], "a curly quotation mark"),
];

/// UTF-8, or what a byte order mark says. `None` if it is neither.
pub fn decode_text(bytes: &[u8]) -> Option<String> {
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(bytes);
    (!is_malformed).then(|| text.into_owned())
}

pub fn read_text(path: &Path) -> Result<String, FileError> {
    let bytes = fs::read(path).map_err(|error| FileError::new(path, error))?;
    decode_text(&bytes).ok_or_else(|| FileError::new(path, "it is not UTF-8 text; save it as that"))
}

/// A password as every command reads it. Spaces at its ends come from pasting, and no one would type them.
pub fn password_in(text: &str) -> Result<String, &'static str> {
    match text.trim() {
        lines if lines.contains(['\r', '\n']) => Err("it has several lines; leave only the password"),
        password => Ok(password.to_owned()),
    }
}

pub fn read_password(path: &Path) -> Result<String, FileError> {
    // A name that leads nowhere may be the password itself.
    fs::metadata(path).map_err(|error| FileError::new(Path::new("the password file"), error))?;
    password_in(&read_text(path)?).map_err(|reason| FileError::new(path, reason))
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    parse_toml(path, &read_text(path)?)
}

/// For the `text` of the file at `path`.
pub fn parse_toml<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T, FileError> {
    toml::from_str(text).map_err(|error| {
        // The error's own display quotes the line, which may hold a secret that was put there by mistake.
        let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
        let number = before.split('\n').count();
        let line = text.lines().nth(number - 1).unwrap_or_default();
        let pasted = PASTED.iter().find(|(letters, _)| line.contains(*letters));
        let hint =
            pasted.map(|(_, what)| format!("; the line has {what}, so type it again")).unwrap_or_default();
        FileError::new(path, format!("line {number}: {}{hint}", redact::complaint(error.message())))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_password_that_is_given_in_place_of_its_file_is_not_quoted() {
        for password in ["correct horse battery", "dGhp/cyBp+cyBpdA=="] {
            let said = read_password(password.as_ref()).unwrap_err().to_string();
            assert!(said.contains("password file") && !said.contains(password), "{said}");
        }
    }

    #[test]
    fn a_password_is_one_line_however_it_was_saved() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for saved in [&b"a b"[..], b"\n a b \r\n\r\n", b"\xef\xbb\xbfa b\r", b"\xff\xfea\0 \0b\0\n\0"] {
            fs::write(&file, saved).unwrap();
            assert_eq!(read_password(file.path()).unwrap(), "a b");
        }
        assert!(password_in("# the password\na b").is_err());
    }

    #[test]
    fn no_error_repeats_a_value() {
        #[derive(Debug, serde::Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Settings {
            _flag: Option<bool>,
            _role: Option<countersign_types::Role>,
            _hash: Option<countersign_types::Hash>,
            _key: Option<countersign_types::PublicKey>,
        }
        const SECRET: &str = "7215830946172839";
        let file = tempfile::NamedTempFile::new().unwrap();
        let values = ["S", "'S'", "'a, expected S'", "'a`S'", "['S']"];
        let fields =
            ["_flag", "_role", "_hash", "_key"].map(|name| values.map(|it| format!("{name} = {it}")));
        for line in fields.concat().into_iter().chain(["S", "S = 1", "[S]", "[S]\n[S]"].map(String::from)) {
            fs::write(&file, line.replace('S', SECRET)).unwrap();
            let reason = read_toml::<Settings>(file.path()).unwrap_err().reason;
            assert!(reason.starts_with("line ") && !reason.contains(SECRET), "{reason}");
        }
        let error = read_text(Path::new(&format!("AGE-SECRET-KEY-{SECRET}"))).unwrap_err();
        assert!(!error.to_string().contains(SECRET), "{error}");
    }

    #[test]
    fn a_character_that_only_looks_right_is_named() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for (line, cause) in [("rack\u{a0}= \"r1\"", "space"), ("rack = \u{201c}r1\u{201d}", "curly")] {
            fs::write(&file, format!("name = \"n1\"\n{line}")).unwrap();
            let reason = read_toml::<toml::Table>(file.path()).unwrap_err().reason;
            assert!(reason.starts_with("line 2") && reason.contains(cause), "{reason}");
        }
    }
}
