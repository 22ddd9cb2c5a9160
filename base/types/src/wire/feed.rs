//! Between feeders and nodes, and what nodes tell each other of the beat.

use serde::{Deserialize, Serialize};

use super::Packed;
use crate::block::Head;
use crate::feed::{Beat, Overruling, Pulse, Share, Stamp};
use crate::{Bytes, RangeId, Span, Version};

/// Every batch of notes has this. So a node has closed a beat before it acts on the word of one that has.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BeatNews {
    /// The sender's open beat, or 0 if it has seen none.
    pub beat: Beat,
    /// Left out once the receiver has named that beat.
    pub pulse: Option<Pulse>,
}

/// A node echoes each `nonce`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FeedMessage {
    Close(Box<Close>),
    /// The node has its `pulse` on disk.
    Closed {
        nonce: u64,
        head: Head,
        pulse: Pulse,
        copies: Packed<Standing>,
    },
    AskRows(Box<AskRows>),
    /// `rows` are all that were asked for through `last`, or all of them if there is no `last`. `tenure` changes when the
    /// node starts or drops records, which voids the `stretches` that it has named.
    Rows {
        #[serde(with = "crate::codec::fixed")]
        nonce: u64,
        #[serde(with = "crate::codec::fixed")]
        tenure: u64,
        stretches: Packed<Stretch>,
        rows: Packed<Row>,
        last: Option<Place>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Close {
    pub nonce: u64,
    pub pulse: Pulse,
    /// The node lists its copies of these keys. With none it does not answer.
    pub spans: Vec<Span>,
    /// The node may drop what it has filed through this beat.
    pub release: Beat,
    /// The archive has every record through this beat.
    pub archived: Beat,
}

/// How far a copy is, at some moment after its node has closed a beat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Standing {
    pub span: Span,
    pub applied: Stamp,
    /// As in its summary.
    pub overruled: Vec<Overruling>,
    /// `None` if it cannot tell what the range may have confirmed.
    pub due: Option<Due>,
}

/// No write that the copy has had a part in confirming lies beyond `stamp`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Due {
    pub range: RangeId,
    pub version: Version,
    pub stamp: Stamp,
}

/// An entry's stamp and home.
pub type Place = (Stamp, Bytes);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskRows {
    pub nonce: u64,
    pub share: Share,
    /// The feeder needs nothing that the node has filed through this beat.
    pub filed_after: Beat,
    pub after: Place,
    /// The last beat whose stamps it wants.
    pub through: Beat,
    pub page_bytes: u32,
    pub wants_stretches: bool,
}

/// The node has every record with a home in `span` and a stamp after `after`, through `through`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    pub span: Span,
    pub after: Stamp,
    pub through: Stamp,
}

/// The records of one entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Row<B = Bytes> {
    pub stamp: Stamp,
    pub home: B,
    /// A [`Tape`](crate::feed::Tape).
    pub tape: B,
}

#[test]
fn a_batch_of_notes_decodes_with_its_pulse_though_it_may_take_no_memory() {
    let begun = crate::feed::Begun { beat: 1, charter: 0, feeder: 0 };
    let pulse = Pulse { signer: Default::default(), value: begun, signature: crate::Signature([0; 64]) };
    let ((head, starts, notes), beat) = (Default::default(), BeatNews { beat: 1, pulse: Some(pulse) });
    let message = super::Message::from(super::replica::ReplicaMessage::Notes { head, starts, beat, notes });
    let bytes = crate::codec::encode(&message);
    crate::codec::decode_within::<super::Message>(&bytes, message.kind().max_memory_bytes()).unwrap();
}
