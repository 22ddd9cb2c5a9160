//! Every message between processes. No type here is recursive, so decoding needs no depth limit.

pub mod attempts;
pub mod chain;
pub mod client;
mod compressed;
pub mod control;
pub mod feed;
pub mod forward;
pub mod health;
pub mod history;
pub mod image;
mod logged_client;
mod packed;
pub mod policy;
mod protocol;
pub mod raft;
pub mod replica;
pub mod roll;
pub mod routers;
pub mod transactions;
pub mod usual;
pub mod waits;
pub mod write;

use serde::{Deserialize, Serialize};

pub use self::compressed::CompressedSlice;
pub use self::packed::Packed;
pub use self::protocol::Protocol;

/// The largest encoded message that a link carries. Most kinds have a far lower limit in [`policy`].
pub const MAX_MESSAGE_BYTES: usize = 32 << 20;
/// The most memory that the items of one batch take once decoded, apart from their strings. It bounds the time too, at
/// about a millisecond for each MiB. That is over 70,000 operations, or two pages of the smallest keys.
pub const MAX_BATCH_MEMORY_BYTES: usize = 24 << 20;
/// The same for one entry of a range's log, where 0.2.0 may have left a quarter of a million effects.
pub const MAX_ENTRY_MEMORY_BYTES: usize = 32 << 20;
/// The same for one request. A test in `kv` shows that the largest transaction fits.
pub const MAX_REQUEST_MEMORY_BYTES: usize = 4 << 20;
/// Each item of a batch takes half a microsecond however small it is, and one message is handled without a break.
/// A router has some 6,000 requests outstanding at a node, and every other sender ends its batch here.
pub const MAX_BATCH_ITEMS: usize = 1 << 13;
/// A run of a log has at most some 20,000 entries.
pub const MAX_PACKED_ITEMS: usize = 1 << 15;

/// A link sends queued messages of an earlier lane first. Each lane keeps its order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Liveness,
    Normal,
    Bulk,
}

macro_rules! messages {
    ($($variant:ident($inner:ty),)*) => {
        #[derive(Clone, Debug, Serialize, Deserialize)]
        pub enum Message {
            $($variant($inner),)*
        }

        $(impl From<$inner> for Message {
            fn from(inner: $inner) -> Self {
                Self::$variant(inner)
            }
        })*
    };
}

messages! {
    Client(client::ClientMessage),
    Replica(replica::ReplicaMessage),
    Health(health::HealthMessage),
    Chain(chain::ChainMessage),
    Control(control::ControlMessage),
    Transaction(transactions::TransactionMessage),
    Feed(feed::FeedMessage),
    Forward(forward::ForwardMessage),
}

impl Message {
    pub fn lane(&self) -> Lane {
        match self {
            Message::Health(_) => Lane::Liveness,
            Message::Replica(message) => message.lane(),
            Message::Chain(message) => message.lane(),
            Message::Feed(feed::FeedMessage::Rows { .. } | feed::FeedMessage::Sent { .. }) => Lane::Bulk,
            Message::Client(_)
            | Message::Control(_)
            | Message::Transaction(_)
            | Message::Feed(_)
            | Message::Forward(_) => Lane::Normal,
        }
    }
}
