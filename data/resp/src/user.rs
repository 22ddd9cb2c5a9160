//! Who may connect, and which keys they may touch.

use countersign_types::command::Op;
use countersign_types::{Hash, Span};
use serde::{Deserialize, Serialize};

use crate::frame::Frame;

/// The user whom `AUTH password` names.
pub const DEFAULT_USER: &str = "default";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct User {
    pub name: String,
    pub salt: Hash,
    pub password_hash: Hash,
    #[serde(default)]
    pub read_only: bool,
    /// The user may touch only keys that begin with one of these. An empty list allows every key.
    #[serde(default)]
    pub prefixes: Vec<String>,
}

impl User {
    /// A user who may read and write every key. `salt` should be random. The hash is a fast one, because a
    /// router checks it on the thread that serves every client, so passwords must be long and random too.
    pub fn new(name: impl Into<String>, password: &[u8], salt: Hash) -> Self {
        let password_hash = hash_password(salt, password);
        Self { name: name.into(), salt, password_hash, read_only: false, prefixes: Vec::new() }
    }

    pub(crate) fn has_password(&self, guess: &[u8]) -> bool {
        hash_password(self.salt, guess) == self.password_hash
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

fn hash_password(salt: Hash, password: &[u8]) -> Hash {
    Hash::of("password", &(salt, password))
}
