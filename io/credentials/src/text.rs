//! Files that people write, in whichever editor.

use std::fs;
use std::path::Path;

use serde::de::DeserializeOwned;

use crate::FileError;

/// UTF-8, or what a byte order mark says. `None` if it is neither.
pub fn decode_text(bytes: &[u8]) -> Option<String> {
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(bytes);
    (!is_malformed).then(|| text.into_owned())
}

pub fn read_text(path: &Path) -> Result<String, FileError> {
    let bytes = fs::read(path).map_err(|error| FileError::new(path, error))?;
    decode_text(&bytes).ok_or_else(|| FileError::new(path, "it is not UTF-8 text; save it as that"))
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    let text = read_text(path)?;
    toml::from_str(&text).map_err(|error| {
        // The error's own display quotes the line, which may hold a secret that was put there by mistake.
        let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
        FileError::new(path, format!("line {}: {}", before.split('\n').count(), error.message()))
    })
}
