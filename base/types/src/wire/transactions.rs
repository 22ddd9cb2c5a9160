//! Between nodes and the routers that drive [transactions across tags](crate::transaction).
//!
//! A hint is one node's word, so the router first has the tag's range confirm it. Otherwise a liar could have any range
//! resolve made-up names, until that stopped the real ones too.

use serde::{Deserialize, Serialize};

use crate::transaction::{Name, Since};
use crate::{Bytes, Millis};

/// The most hints in one message. With the longest keys they take 2 MiB.
pub const MAX_HINTS: usize = 256;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TransactionMessage {
    /// These have lasted long. The router resolves each, unless it is still driving it, and answers with `Alive`.
    Old(Vec<Hint>),
    /// These keep an older transaction waiting, and may be waiting for it. The router resolves them all.
    InTheWay(Vec<Hint>),
    /// The router is there to take hints.
    Alive,
    /// Asks for the node's date, by which the router ages its transactions. It gives the time by its own steady clock.
    AskDate(Millis),
    Date {
        asked_ms: Millis,
        unix_ms: Millis,
    },
    /// To the router of a background transaction: a command waits for its lock. A false one costs that a few steps.
    Wanted {
        name: Name,
        tag: Bytes,
        /// The waiter's, with its [manner](crate::transaction::Manner). A command of one tag has none.
        since: Option<Since>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Hint {
    pub name: Name,
    pub home: Bytes,
    /// Where it holds locks. `None` stands for its outcome in the home.
    pub tag: Option<Bytes>,
}
