//! How a copy gets an *image* of its range: all of the range's state at one committed index.

use serde::{Deserialize, Serialize};

use super::raft::{Index, Position};
use super::replica::{Cursor, Summary};
use crate::disk::Space;
use crate::dispute::History;
use crate::order::Seat;
use crate::sessions::Floors;
use crate::{Hash, RangeId, codec};

/// Between the copy that asks and the voters that hold. A nonce names one round of asking.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ImageNote {
    /// The asker repeats this until it has the image, and each voter answers with an offer.
    Hold(Hold),
    /// The leader has chosen the index for this asker. It goes ahead of any commit past that index.
    HoldFor(Seat, Hold),
    Offer {
        nonce: u64,
        commit: Position,
        offer: Offer,
    },
    Pull {
        nonce: u64,
        number: u32,
    },
    /// The asker has no more use for the image. It still needs the entries after `replayed`, if it names an index.
    Release {
        nonce: u64,
        replayed: Option<Index>,
    },
    /// Tells the leader that copies have had different manifests or results.
    Differ,
    /// The holder hashes only the pieces before this one, until the asker names another or falls silent. One that `sends`
    /// also sends each as it hashes it, and so [unlinked](Piece::is_unlinked). It may come before the round has an index.
    Stream {
        nonce: u64,
        before: u32,
        sends: bool,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Hold {
    pub nonce: u64,
    /// `None` leaves the choice to the leader.
    pub at: Option<Index>,
    pub piece_bytes: u32,
    /// The highest commit that the asker has heard of, which the voter may have missed.
    pub committed: Position,
    pub pulled_bytes: u64,
    /// The asker only compares its own data with the voters', and so needs no entries kept.
    pub is_check: bool,
    /// It has a cause for that, so the holders also look each row up, as commands do.
    pub is_thorough: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Offer {
    /// It has yet to reach the index, or to learn which it is.
    Waiting,
    Hashing,
    Manifest(Manifest),
    /// It is past the index, or holds as many images as it can.
    Refused,
    /// It has data, but cannot reach the index without an image of its own.
    Behind,
    NoData,
    /// It has none, because the holders differed.
    OnlyLog,
    /// It has none, and has never had a part in the range, which is a rebuilt one.
    Unborn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The holders of one round need not have been told the same index.
    pub at: Index,
    /// The [link](Piece::link) of the first piece, which stands for the whole image.
    pub hash: Hash,
    /// What its rows come to, which a node whose disk is full must know beforehand.
    pub bytes: u64,
    /// Whether its holder is known to share no other copy's fault.
    pub is_checked: bool,
}

/// Part of an image. The pieces form a hash chain, so each can be checked as it arrives.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Piece {
    pub range: RangeId,
    pub nonce: u64,
    pub number: u32,
    /// Only in the first piece, and without the replies that its sessions remember.
    pub summary: Option<Summary>,
    /// Encoded [`Item`]s in order. Packed, because allocating each would cost more than sending it.
    #[serde(with = "serde_bytes")]
    pub items: Vec<u8>,
    /// They follow the last row, at cursors of [`Space::Kept`].
    pub replies: crate::sessions::Replies,
    pub next: Option<Cursor>,
    /// The link of the next piece.
    pub rest: Hash,
    /// Only [`Self::hash_ahead`] sets it.
    #[serde(skip)]
    pub known_hash: Option<Hash>,
}

impl Piece {
    /// For a thread that has received it, so that the node's loop is spared that.
    pub fn hash_ahead(&mut self) {
        self.known_hash = Some(self.hash_contents());
    }

    /// Covers all on which sound copies agree.
    pub fn contents_hash(&self) -> Hash {
        self.known_hash.unwrap_or_else(|| self.hash_contents())
    }

    fn hash_contents(&self) -> Hash {
        let summary = self.summary.as_ref().map(|summary| Summary {
            surveyed_bytes: 0,
            written_bytes: 0,
            // Copies that came from formats 1 and 2 began to record these at different entries.
            history: History { starts: Vec::new(), ..summary.history.clone() },
            absorbed: Vec::new(),
            // A copy with an altered row may have stored a value where the others stored none.
            has_transacted: false,
            // It repeats a row, which may be in dispute.
            keeping: summary
                .keeping
                .filter(|_| summary.disputes.iter().all(|it| it.row.space != Space::Past)),
            ..summary.clone()
        });
        let head = codec::encode(&(summary, &self.replies, &self.next));
        Hash(blake3::Hasher::new().update(&head).update(&self.items).finalize().into())
    }

    /// Whether it was sent before the pieces after it had been hashed.
    pub fn is_unlinked(&self) -> bool {
        self.next.is_some() && self.rest == Hash::default()
    }

    /// Stands for a piece with these contents, and for all the pieces after it.
    pub fn link(contents: Hash, rest: Hash) -> Hash {
        Hash::of("image", &(contents, rest))
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Item<'a> {
    pub space: Space,
    #[serde(with = "serde_bytes")]
    pub key: &'a [u8],
    #[serde(with = "serde_bytes")]
    pub value: &'a [u8],
}

/// What a piece of an image holds, to show where copies differ.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing {
    pub nonce: u64,
    pub from: Cursor,
    /// Each row, with a hash of its value.
    pub rows: Vec<(Cursor, Hash)>,
    pub next: Option<Cursor>,
    /// From the image's summary, in the first piece only.
    pub ceilings: Floors,
    pub resolved_below: u64,
    pub keeping: Option<u64>,
}

#[test]
fn pieces_that_differ_only_in_a_remembered_reply_have_different_hashes() {
    use crate::command::{Reply, Value};

    let [one, other] = [1, 2].map(|count| {
        let replies = vec![(Default::default(), Reply::One(Value::Integer(count)))];
        Piece { replies, ..Piece::default() }.contents_hash()
    });
    assert_ne!(one, other);
}
