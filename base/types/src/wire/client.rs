//! Between routers and nodes.

use serde::{Deserialize, Serialize};

use super::Packed;
use crate::block::Head;
use crate::command::{Command, Reply};
use crate::{ProcessId, RangeId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ClientMessage {
    Requests {
        head: Head,
        /// Drawn at random when a router starts.
        session: u64,
        /// Every request of the session below this number is settled, and will not be sent again.
        floor: u64,
        requests: Packed<Request>,
    },
    Responses {
        head: Head,
        responses: Packed<Response>,
    },
    /// The router gets no answer from this node. The receiver probes it, and holds elections if it agrees.
    Unreachable(ProcessId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request<C = Command> {
    /// Grows within a session, from the Unix time in microseconds at its start. A retry keeps its number.
    pub number: u64,
    /// Where the router's map puts the command. The node goes by the key if that is out of date.
    pub range: RangeId,
    /// The largest reply that the router has room for. A larger one gives [`Outcome::NeedsRoom`].
    pub reply_room: u32,
    pub command: C,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Response {
    pub number: u64,
    pub outcome: Outcome,
}

/// Apart from `Done`, `Interrupted` and `Forgotten`, an outcome says that this one attempt had no effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Done(Reply),
    NotLeader(Option<ProcessId>),
    /// The node has no copy that holds the key.
    NotHere,
    Overloaded,
    DiskFull,
    TagFull,
    /// The command breaks a limit or spans groups.
    Invalid(String),
    /// The leader lost its place after logging the write, which may yet apply. A retry is safe.
    Interrupted,
    /// The range no longer knows whether it applied numbers up to this one, so the outcome stays unknown.
    /// The session's later requests must have higher numbers.
    Forgotten(u64),
    /// The reply would have been this large.
    NeedsRoom(u32),
}
