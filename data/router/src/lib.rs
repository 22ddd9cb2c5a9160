//! Takes each client command to the leader of its range, and brings back a reply or an honest failure.
//!
//! The [`Router`] does no I/O. Call [`Router::submit`] for each command, run the router as a
//! [`Machine`](countersign_types::Machine), and collect the results with [`Router::poll_done`].
//!
//! ```text
//!  submit ──> Queued ──flush──> Sent ──Done──> reply
//!               ^  ^─redirect────┤
//!               │                ├──Overloaded──> Resting ──> Queued
//!               │                ├──NeedsRoom──> Queued, with more room for its reply
//!               │                │
//!               └──── Parked <───┘ no leader, node down, or no answer
//! ```
//!
//! `paths` finds a request's node, and `reads` and `writes` judge the answer.
//!
//! Three ideas keep trouble cheap. Liveness is learnt once per node (`link`). A range without a leader
//! is searched by one request a tick while its others wait (`search`). And a request that is answered
//! promptly touches no timer and no hash table (`table`).
//!
//! Large requests and replies have a window of their own (`queue`), and `overload` refuses what would wait too long.
//! Trouble that lasts is told to the nodes and
//! approvers (`outages`, `report`).
//!
//! A retry keeps its number, by which nodes apply a write only once. Only a number that is `forgotten` is ever replaced.
//! No node's word shows that a write was not done. The router reports that only if it never sealed the write (`offers`),
//! or the range has confirmed that it is cancelled (`cancel`).

mod across;
mod approvers;
mod batches;
mod cuts;
mod enrolment;
mod limits;
mod log;
mod outages;
mod paths;
mod reads;
pub mod records;
mod report;
mod retry;
mod router;
mod table;
mod writes;

pub use countersign_forwarding::LEAST_FORWARDERS;
pub use countersign_types::Failure;
pub use limits::DEADLINE_MS;
pub use log::Log;
pub use reads::tally::{Agreement, Count, Tally};
pub use router::{Counters, Router, decode};
