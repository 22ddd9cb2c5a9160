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
        custody: Custody,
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
        custody: Custody,
        stretches: Packed<Offer>,
        rows: Packed<Row>,
        last: Option<Place>,
    },
    /// Answers a repeat of an `AskRows` whose page has left. It travels behind that page, so a feeder that still waits has lost it.
    Sent {
        nonce: u64,
    },
}

/// What a node knows of the feed's past.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Custody {
    /// It has dropped what it filed through this beat, on a feeder's word that an archive has that. `None` if no archive has
    /// begun since the feed was turned on.
    pub taken: Option<Beat>,
    /// Whether its disk knows that it listed its copies for the beat in question: [`Close::last`], or [`AskRows::through`].
    pub remembers: bool,
    /// How long ago it heard of the open beat, up to a minute. It is 0 if that was before it started.
    pub pulse_age_ms: u16,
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
    /// The beat of the cut before.
    pub last: Beat,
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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub stretch: Stretch,
    /// The copy is still there, and adds to the stretch as it applies entries.
    pub may_grow: bool,
    /// As in that copy's summary.
    pub overruled: Vec<Overruling>,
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
