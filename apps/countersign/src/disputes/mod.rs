//! Rows on which copies differ, and what copies have given up. Only nodes hold these, and they are data, so these
//! commands ask the nodes themselves, with a reader's key.

pub mod kept;
pub mod settle;
pub mod versions;

use countersign_kv::once::Kept;
use countersign_types::disk::Space;
use countersign_types::wire::replica::Cursor;

use crate::limits::*;

fn describe(row: &Cursor) -> String {
    countersign_kv::describe_row(row.space, &row.key)
}

/// A stored value as text, with `\xNN` for bytes that are not printable ASCII.
fn spell(space: Space, value: &[u8]) -> String {
    match Kept::decode(value).filter(|_| space == Space::Once) {
        Some(Kept { since_ms, fingerprint, result }) => {
            format!("result {result:?}, of write {fingerprint:032x}, at {since_ms} ms")
        }
        None => value.escape_ascii().to_string(),
    }
}

fn abridge(spelled: Option<&str>) -> String {
    match spelled {
        None => "(absent)".into(),
        Some(text) if text.chars().count() <= SHOWN_CHARS => format!("\"{text}\""),
        Some(text) => format!("\"{}\"...", text.chars().take(SHOWN_CHARS).collect::<String>()),
    }
}
