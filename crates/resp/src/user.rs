//! Who may connect, and which keys they may touch.

use std::fmt;

use countersign_types::command::Op;
use countersign_types::{Hash, Span};
use serde::{Deserialize, Serialize};

use crate::frame::Frame;

/// The user whom `AUTH password` names.
pub(crate) const DEFAULT_USER: &str = "default";

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct User {
    pub name: String,
    pub password: String,
    #[serde(default)]
    pub read_only: bool,
    /// The user may touch only keys that begin with one of these. An empty list allows every key.
    #[serde(default)]
    pub prefixes: Vec<String>,
}

impl User {
    /// The user named `default`, who may read and write every key.
    pub fn admin(password: impl Into<String>) -> Self {
        Self { name: DEFAULT_USER.into(), password: password.into(), read_only: false, prefixes: Vec::new() }
    }

    /// Compares hashes, so that the time taken says nothing about how much of a guess was right.
    pub(crate) fn has_password(&self, guess: &[u8]) -> bool {
        Hash::of("password", guess) == Hash::of("password", self.password.as_bytes())
    }

    pub(crate) fn check_op(&self, op: &Op) -> Result<(), Frame> {
        if self.read_only && op.writes() {
            return Err(Frame::error("NOPERM", format_args!("User {} may only read", self.name)));
        }
        op.keys().try_for_each(|key| self.check_key(key))
    }

    pub(crate) fn check_key(&self, key: &[u8]) -> Result<(), Frame> {
        if self.prefixes.is_empty() || self.prefixes.iter().any(|prefix| key.starts_with(prefix.as_bytes())) {
            return Ok(());
        }
        Err(Frame::error("NOPERM", "No permissions to access a key"))
    }

    pub(crate) fn check_span(&self, span: &Span) -> Result<(), Frame> {
        if self.spans().iter().any(|allowed| allowed.covers(span)) {
            return Ok(());
        }
        Err(Frame::error("NOPERM", "start and end must lie within one of this user's key prefixes"))
    }

    /// The user's keys, as disjoint spans in order.
    pub(crate) fn spans(&self) -> Vec<Span> {
        if self.prefixes.is_empty() {
            return vec![Span::default()];
        }
        let mut prefixes: Vec<&str> = self.prefixes.iter().map(String::as_str).collect();
        prefixes.sort_unstable();
        prefixes.dedup_by(|longer, shorter| longer.starts_with(*shorter));
        prefixes.into_iter().map(|prefix| Span::prefixed(prefix.as_bytes())).collect()
    }
}

/// Leaves the password out, so that it cannot reach a log.
impl fmt::Debug for User {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("User")
            .field("name", &self.name)
            .field("read_only", &self.read_only)
            .field("prefixes", &self.prefixes)
            .finish_non_exhaustive()
    }
}
