//! Which roles may send which kinds of message to which, and how large each may be.
//!
//! A message travels behind its kind and its length, so a runtime applies this table before it keeps or decodes
//! any of the rest. The simulator applies the same one.

use super::chain::ChainMessage as Chain;
use super::client::ClientMessage as Client;
use super::control::ControlMessage as Control;
use super::feed::FeedMessage as Feed;
use super::forward::ForwardMessage as Forward;
use super::health::HealthMessage as Health;
use super::replica::ReplicaMessage as Replica;
use super::transactions::TransactionMessage as Transaction;
use super::{MAX_MESSAGE_BYTES, Message, Protocol};
use crate::Role::{self, *};
use crate::codec::{self, DecodeError};

const NODE: &[Role] = &[Node];
const APPROVER: &[Role] = &[Approver];
const COORDINATOR: &[Role] = &[Coordinator];
const LISTENERS: &[Role] = &[Node, Approver];
/// Those that send nodes commands.
const CLIENTS: &[Role] = &[Router, Reader];
const DATA_PATH: &[Role] = &[Node, Router];
/// Those that have the log record their acts or their users.
const RECORDERS: &[Role] = &[Node, Router, Reader];
/// Those that ask approvers questions.
const OBSERVERS: &[Role] = &[Observer, Reader];
/// Those that read the old log.
const AUDITORS: &[Role] = &[Approver, Observer, Reader];
/// Those that keep a map.
const FOLLOWERS: &[Role] = &[Node, Approver, Coordinator, Router, Reader];
const ANYONE: &[Role] = &[Node, Approver, Coordinator, Router, Reader, Observer];

/// Bounds on a message's encoding, and on what its lists take once decoded, which bounds the time for that too.
#[derive(Clone, Copy)]
struct Size {
    bytes: usize,
    memory_bytes: usize,
}

/// Numbers, heads and a signature or two, or a list of every member.
const SMALL: Size = Size { bytes: 16 << 10, memory_bytes: 64 << 10 };
/// A coordinator's batch, or a list of a node's ranges.
const MEDIUM: Size = Size { bytes: 256 << 10, memory_bytes: 256 << 10 };
/// The largest block, with the small ones that may precede it. Entries are strings here.
const BLOCK: Size = Size { bytes: 1152 << 10, memory_bytes: 256 << 10 };
/// A part of a map's snapshot, every charter, or a list of reports or statements.
const LONG: Size = Size { bytes: 4224 << 10, memory_bytes: 8 << 20 };
/// A full batch, which ends in the largest command or reply. Its items are decoded one at a time, later.
const BATCH: Size = Size { bytes: 20 << 20, memory_bytes: 0 };
/// Envelopes, which end in one with a full batch.
const ENVELOPES: Size = Size { bytes: BATCH.bytes + (1 << 20), ..BATCH };
/// A page of the feed, which ends in the largest entry's records, with a list of the node's ranges. Its last key is decoded at once.
const PAGE: Size = Size { bytes: MAX_MESSAGE_BYTES, ..SMALL };
/// The largest settlement.
const RULINGS: Size =
    Size { bytes: crate::dispute::MAX_SETTLEMENT_BYTES + SMALL.bytes, memory_bytes: 256 << 10 };
/// A range's kept replies with a piece of its data, or the status of the largest cluster.
const LARGEST: Size = Size { bytes: MAX_MESSAGE_BYTES, memory_bytes: 40 << 20 };

/// No byte of an encoding becomes more than this in memory.
const MAX_SWELLING: usize = 256;

struct Rule {
    from: &'static [Role],
    to: &'static [Role],
    size: Size,
}

macro_rules! kinds {
    ($($group:ident::$kind:ident: $from:expr => $to:expr, $size:expr;)*) => {
        /// A kind travels as its place in the table, so a release adds rows only at the end.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum MessageKind {
            $($kind,)*
        }

        impl MessageKind {
            pub const ALL: &[Self] = &[$(Self::$kind,)*];

            fn rule(self) -> Rule {
                match self {
                    $(Self::$kind => Rule { from: $from, to: $to, size: $size },)*
                }
            }
        }

        impl Message {
            pub fn kind(&self) -> MessageKind {
                match self {
                    $(Self::$group($group::$kind { .. }) => MessageKind::$kind,)*
                }
            }
        }
    };
}

kinds! {
    Client::Requests:     CLIENTS     => NODE,        BATCH;
    Client::Writes:       CLIENTS     => NODE,        BATCH;
    Client::Responses:    NODE        => CLIENTS,     BATCH;
    Client::Unreachable:  CLIENTS     => NODE,        SMALL;
    Client::CutRequest:   CLIENTS     => NODE,        SMALL;
    Client::CutReply:     NODE        => CLIENTS,     SMALL;

    Replica::Notes:       NODE        => NODE,        BATCH;
    Replica::Piece:       NODE        => NODE,        LARGEST;

    Health::Ping:         ANYONE      => NODE,        SMALL;
    Health::Pong:         NODE        => ANYONE,      SMALL;
    Health::Heartbeat:    NODE        => APPROVER,    MEDIUM;
    Health::HeartbeatAck: APPROVER    => NODE,        SMALL;
    Health::Unreached:    DATA_PATH   => NODE,        SMALL;
    Health::RouterReport: CLIENTS     => APPROVER,    SMALL;
    Health::KeyCount:     APPROVER    => CLIENTS,     SMALL;
    Health::Witnessed:    LISTENERS   => NODE,        SMALL;
    Health::NewStart:     NODE        => LISTENERS,   SMALL;

    Chain::Poll:          FOLLOWERS   => APPROVER,    SMALL;
    Chain::Fresh:         APPROVER    => FOLLOWERS,   SMALL;
    Chain::Fetch:         ANYONE      => ANYONE,      SMALL;
    Chain::Blocks:        FOLLOWERS   => ANYONE,      BLOCK;
    Chain::FetchMap: ANYONE      => ANYONE,      SMALL;
    Chain::MapPart:      FOLLOWERS   => ANYONE,      LONG;
    Chain::Compare:       FOLLOWERS   => ANYONE,      SMALL;
    Chain::Fork:          FOLLOWERS   => ANYONE,      SMALL;
    Chain::Charters:      ANYONE      => ANYONE,      LONG;
    Chain::Notices:       ANYONE      => LISTENERS,   LONG;
    Chain::Noted:         APPROVER    => ANYONE,      SMALL;
    Chain::FetchCheckpoint: AUDITORS  => APPROVER,    SMALL;
    Chain::Checkpoint:    APPROVER    => AUDITORS,    BLOCK;

    Control::Statements:  NODE        => APPROVER,    LONG;
    Control::Batch:       COORDINATOR => APPROVER,    MEDIUM;
    Control::WantHints:   COORDINATOR => APPROVER,    SMALL;
    Control::Hints:       APPROVER    => COORDINATOR, SMALL;
    Control::Query:       OBSERVERS   => APPROVER,    BLOCK;
    Control::Answer:      APPROVER    => OBSERVERS,   LARGEST;
    Control::Proposal:    APPROVER    => APPROVER,    BLOCK;
    Control::Votes:       APPROVER    => APPROVER,    SMALL;
    Control::Testimony:   APPROVER    => APPROVER,    MEDIUM;
    Control::Share:       APPROVER    => APPROVER,    SMALL;

    Client::Inquiry:      CLIENTS     => NODE,        RULINGS;
    Client::Disclosure:   NODE        => CLIENTS,     LARGEST;

    Chain::Confirm:       ANYONE      => LISTENERS,   SMALL;
    Chain::Confirmed:     LISTENERS   => ANYONE,      SMALL;
    Control::DatedStatements: RECORDERS => APPROVER,   LONG;

    Health::AskHoldings:  OBSERVERS   => NODE,        MEDIUM;
    Health::Holdings:     NODE        => OBSERVERS,   LONG;
    Health::AskOrigin:    NODE        => NODE,        SMALL;
    Health::Origin:       NODE        => NODE,        LONG;
    Health::AskDispute:   NODE        => NODE,        LONG;
    Health::DisputeEnded: NODE        => NODE,        LONG;
    Health::AskStarts:    APPROVER    => APPROVER,    SMALL;
    Health::Starts:       APPROVER    => APPROVER,    MEDIUM;
    Control::AskAlerts:   APPROVER    => APPROVER,    SMALL;
    Control::HeldAlerts:  APPROVER    => APPROVER,    LARGEST;
    Health::NewWord:      NODE        => NODE,        SMALL;
    Health::AskLease:     CLIENTS     => NODE,        SMALL;
    Health::Lease:        NODE        => CLIENTS,     MEDIUM;
    Health::AskTransacted: OBSERVERS  => NODE,        SMALL;
    Health::Transacted:   NODE        => OBSERVERS,   SMALL;
    Health::Running:      FOLLOWERS   => APPROVER,    SMALL;

    Transaction::Old:     NODE        => &[Router],   LONG;
    Transaction::InTheWay: NODE       => &[Router],   LONG;
    Transaction::Alive:   &[Router]   => NODE,        SMALL;
    Transaction::AskDate: &[Router]   => NODE,        SMALL;
    Transaction::Date:    NODE        => &[Router],   SMALL;

    Feed::Close:          &[Reader]   => NODE,        LONG;
    Feed::Closed:         NODE        => &[Reader],   BATCH;
    Feed::AskRows:        &[Reader]   => NODE,        SMALL;
    Feed::Rows:           NODE        => &[Reader],   PAGE;
    Feed::Sent:           NODE        => &[Reader],   SMALL;

    Health::Claims:       NODE        => APPROVER,    SMALL;
    Health::Rivals:       APPROVER    => NODE,        SMALL;
    Health::AskRivals:    NODE        => APPROVER,    SMALL;
    Health::Deposit:      NODE        => APPROVER,    MEDIUM;
    Health::Deposited:    APPROVER    => NODE,        SMALL;
    Health::Parcels:      APPROVER    => NODE,        MEDIUM;
    Health::Collected:    NODE        => APPROVER,    SMALL;
    Health::AskUncollected: NODE      => APPROVER,    SMALL;
    Health::Uncollected:  APPROVER    => NODE,        SMALL;
    Health::AskKeyCount:  &[Router]   => APPROVER,    SMALL;
    Health::Unanswering:  &[Router]   => NODE,        SMALL;
    Health::Held:         APPROVER    => NODE,        SMALL;

    Forward::Pass:        DATA_PATH   => &[Router],   ENVELOPES;
    Forward::Passed:      &[Router]   => DATA_PATH,   ENVELOPES;
    Forward::Hangup:      &[Router]   => DATA_PATH,   SMALL;
    Forward::Probe:       &[Router]   => &[Router],   SMALL;
    Forward::Echo:        &[Router]   => &[Router],   SMALL;

    Health::Waits:        CLIENTS     => APPROVER,    SMALL;
    Client::AttemptToNode: CLIENTS    => NODE,        MEDIUM;
    Client::AttemptToDriver: NODE     => CLIENTS,     LONG;
    Client::AttemptToSession: NODE    => CLIENTS,     SMALL;
    Transaction::Wanted:  NODE        => &[Router],   SMALL;
}

impl MessageKind {
    pub fn max_bytes(self) -> usize {
        self.rule().size.bytes
    }

    pub fn max_memory_bytes(self) -> usize {
        self.rule().size.memory_bytes
    }
}

/// Why a message was refused. No process that keeps to the protocol causes any of these.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Breach {
    #[error("a {kind:?} message, which no {from:?} may send to any {to:?}")]
    WrongRole { kind: MessageKind, from: Role, to: Role },
    #[error("a {kind:?} message of {bytes} bytes, where {} is the limit", kind.max_bytes())]
    TooLarge { kind: MessageKind, bytes: usize },
    #[error("a message of the unknown kind {0}")]
    UnknownKind(u8),
    #[error("a {0:?} message with {1}")]
    Undecodable(MessageKind, DecodeError),
    #[error("another message in the guise of a {0:?}")]
    Mislabelled(MessageKind),
}

/// One direction of a link.
#[derive(Clone, Copy, Debug)]
pub struct Channel {
    pub from: Role,
    pub to: Role,
    pub protocol: Protocol,
}

/// Leave to receive and decode one message.
#[derive(Clone, Copy, Debug)]
pub struct Admitted(MessageKind, Protocol);

/// Whether two roles may have a link at all. A coordinator that cannot reach a node cannot tire or mislead it.
pub fn may_link(one: Role, other: Role) -> bool {
    !matches!((one, other), (Coordinator, Node) | (Node, Coordinator))
}

impl Channel {
    /// Judges a message by the kind and the length that precede it.
    pub fn admit(self, kind: u8, bytes: usize) -> Result<Admitted, Breach> {
        let known = MessageKind::ALL.get(usize::from(kind)).filter(|&&it| self.protocol.knows(it));
        let kind = *known.ok_or(Breach::UnknownKind(kind))?;
        let (Self { from, to, protocol }, rule) = (self, kind.rule());
        if !(rule.from.contains(&from) && rule.to.contains(&to) && may_link(from, to)) {
            return Err(Breach::WrongRole { kind, from, to });
        }
        if bytes > rule.size.bytes {
            return Err(Breach::TooLarge { kind, bytes });
        }
        Ok(Admitted(kind, protocol))
    }

    /// The same verdict as a link's, for a runtime that carries messages without encoding them.
    pub fn check(self, message: &Message) -> Result<(), Breach> {
        let (kind, spelled) = (message.kind(), self.protocol.spell(message));
        let bytes = codec::size(&spelled);
        let admitted = self.admit(kind as u8, bytes)?;
        // Most messages are too short to need decoding, and a batch has no lists of its own.
        if (1..bytes * MAX_SWELLING).contains(&kind.max_memory_bytes()) {
            admitted.decode(&codec::encode(&spelled))?;
        }
        Ok(())
    }
}

impl Admitted {
    /// A batch's lists stay where they are in `bytes`. Parts of other messages may be kept for long, so they are copied.
    pub fn decode_in_place(self, bytes: &crate::Bytes) -> Result<Message, Breach> {
        let is_batch = self.0.max_memory_bytes() == BATCH.memory_bytes;
        if is_batch { super::packed::in_place(bytes, |bytes| self.decode(bytes)) } else { self.decode(bytes) }
    }

    pub fn decode(self, bytes: &[u8]) -> Result<Message, Breach> {
        let Self(kind, protocol) = self;
        match protocol.decode(bytes, kind.max_memory_bytes()) {
            Ok(message) if message.kind() == kind => Ok(message),
            Ok(_) => Err(Breach::Mislabelled(kind)),
            Err(error) => Err(Breach::Undecodable(kind, error)),
        }
    }
}
