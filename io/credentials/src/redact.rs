//! Keeps secrets out of errors, which go to logs, to observers and to webhooks.

use std::path::Path;

use crate::key_file::LABEL;

/// No password is this short, and no field's name is longer.
const MAX_NAME_BYTES: usize = 15;

/// A parser's complaint, without the value that it found. That may be a secret that was put there by mistake.
pub(crate) fn complaint(message: &str) -> String {
    let (found, expected) = message.split_at(message.rfind(", expected ").unwrap_or(message.len()));
    let is_about_value = ["invalid type", "invalid value", "unknown "].iter().any(|it| found.starts_with(it));
    let Some((what, value)) = found.split_once(['`', '"']).filter(|_| is_about_value) else {
        return message.to_owned();
    };
    let is_name = what.starts_with("unknown ") && value.trim_end_matches('`').len() <= MAX_NAME_BYTES;
    if is_name { message.to_owned() } else { format!("{}{expected}", what.trim_end()) }
}

/// An option that takes a key's file may have been given the key.
pub(crate) fn path(path: &Path) -> &Path {
    let text = path.to_string_lossy();
    let is_key = [LABEL, "PRIVATE KEY-----", "AGE-SECRET-KEY-"].iter().any(|mark| text.contains(mark));
    if is_key { Path::new("a secret key as the name of a file") } else { path }
}
