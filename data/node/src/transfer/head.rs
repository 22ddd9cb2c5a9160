//! The first pieces of what one holder says is the image. A stream gathers them, and the receiver proves them.

use countersign_types::Hash;
use countersign_types::sessions::Replies;
use countersign_types::wire::image::Piece;
use countersign_types::wire::replica::{Cursor, Summary};

use super::sink::Sink;

pub struct Head {
    pub summary: Summary,
    pub replies: Replies,
    /// Where the next piece begins.
    pub next: Option<Cursor>,
    pub sink: Sink,
    pub(super) hashes: Vec<Hash>,
    pub(super) bytes: u64,
}

impl Head {
    pub fn pieces(&self) -> u32 {
        self.hashes.len() as u32
    }

    /// The hash of the image that goes on with this link.
    pub fn hash_before(&self, rest: Hash) -> Hash {
        self.hashes.iter().rfold(rest, |rest, &contents| Piece::link(contents, rest))
    }
}
