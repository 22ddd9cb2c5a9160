//! What is asked of a server, and what comes back, in the terms of no particular protocol.

use smallvec::SmallVec;

use crate::Micros;
use crate::transfers::Transfer;
use crate::values::Stamp;

/// The most records that [`Kind::List`] asks for.
pub(crate) const LISTED: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Get,
    /// Reads several keys, and is answered with [`Answer::Many`].
    GetMany,
    Set,
    /// Stores a value if the key holds the expected one. Either way the answer is what it held.
    SetIfEqual,
    /// Adds 1 to a counter, and is answered with the new count.
    Increment,
    /// The same, at most once, and in one step with storing a new record.
    Post,
    /// A posting whose record must be absent. It is answered with a list of the one new count.
    Hold,
    /// Lists some of a counter's records, and is answered with their keys and values in turn.
    List,
    /// Moves money between accounts, and is answered with a list of their balances. It may take several commands.
    Transfer,
    /// Reads the balance of such an account.
    Audit,
}

impl Kind {
    pub fn writes(self) -> bool {
        !matches!(self, Self::Get | Self::GetMany | Self::List | Self::Audit)
    }
}

/// An operation, from [`Session::start`](crate::Session::start) until it is completed.
#[derive(Debug)]
pub struct Op {
    pub kind: Kind,
    /// Each key, with its floor when this was sent. Only `GetMany` has more than one.
    pub(crate) keys: SmallVec<[(u64, u32); 1]>,
    /// Latency counts from here, so time spent waiting behind a stall is not left out.
    pub(crate) intended_us: Micros,
    pub(crate) sent_ms: u32,
    /// The floor that a stored value will establish.
    pub(crate) next_floor: u32,
    /// The value that `SetIfEqual` expects.
    pub(crate) expected: Stamp,
    /// For a `Transfer` or an `Audit`.
    pub(crate) transfer: Option<Box<Transfer>>,
}

impl Op {
    pub(crate) fn key(&self) -> u64 {
        self.keys[0].0
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Answer<'a> {
    Stored,
    Value(&'a [u8]),
    Missing,
    Number(i64),
    /// One answer for each key, in order.
    Many(&'a [Answer<'a>]),
    /// An error or no answer. A write may or may not have happened.
    Failed(&'a str),
    /// Something that the command never returns.
    Nonsense,
}
