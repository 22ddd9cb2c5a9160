//! Keeps secrets out of errors, which go to logs, to observers and to webhooks.

use std::path::Path;

use crate::{disk_key_file, key_file};

/// No password is this short, and no field's name is longer.
const MAX_NAME_BYTES: usize = 15;
const PEM_LINE_BYTES: usize = 64;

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

/// An option that takes a secret's file may have been given the secret. A webhook's is its URL.
pub(crate) fn path(path: &Path) -> &Path {
    let text = path.to_string_lossy();
    let is_secret = holds_secret_key(&text) || text.starts_with("https://") || text.starts_with("http://");
    if is_secret { Path::new("a secret as the name of a file") } else { path }
}

/// Whether this argument is a secret key, or an option whose value is one.
pub fn holds_secret_key(argument: &str) -> bool {
    let value = argument.strip_prefix("--").and_then(|it| it.split_once('=')).map_or(argument, |it| it.1);
    // What lies between a PEM key's BEGIN and END is DER, which begins in one of a few ways.
    let is_base64 = |byte: u8| byte.is_ascii_alphanumeric() || b"+/= \r\n".contains(&byte);
    let is_pem_body = ["MC4CAQ", "MHcCAQ", "MIG", "MII"].iter().any(|start| value.starts_with(start))
        && value.len() >= PEM_LINE_BYTES
        && value.bytes().all(is_base64);
    is_pem_body
        || [key_file::LABEL, disk_key_file::LABEL, "PRIVATE KEY-----", "AGE-SECRET-KEY-"]
            .iter()
            .any(|mark| argument.contains(mark))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_secrets_are_left_out_as_names_of_files() {
        let long = format!("Main/{}", "folder/".repeat(20));
        for name in ["MII.pem", "keys/n1.key", &long] {
            assert_eq!(path(name.as_ref()), Path::new(name));
        }
        for secret in ["https://hooks.example/token", &format!("MIIE{}", "v".repeat(60))] {
            assert_ne!(path(secret.as_ref()), Path::new(secret));
        }
    }
}
