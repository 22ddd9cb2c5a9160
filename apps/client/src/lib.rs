//! The embeddable Countersign client: a router inside your process, one network hop from the data.
//!
//! ```no_run
//! use countersign_client::{Client, Options, Steps, Writer};
//!
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::connect(Options::new("charter", "ledger.key", "ledger-state"))?;
//! client.set("{alice}balance", "100").wait()?;
//! let payment = Steps::new().adjust("{alice}balance", -30, Some(0)).add("{bob}balance", 30, None);
//! assert_eq!(client.once("tx:17").atomic(payment.set("{alice}tx:17", "coffee")).wait()?, [70]);
//! # Ok(()) }
//! ```
//!
//! Each method sends its command at once and returns a [`Call`], to [`wait`](Call::wait) for or to `.await`
//! on any executor. Calls that are in flight together may take effect in any order.
//!
//! The client retries through elections, moves and lost messages, and the cluster applies a retried write
//! only once. [`Client::once`] extends that to retries by your own program, after a crash or an
//! [unknown outcome](Failure::Unknown).

mod call;
mod calls;
mod client;
mod error;
mod purge;
mod reads;
mod snapshots;
mod worker;
mod writes;

pub use call::{Call, CallFuture};
pub use client::{Client, Options};
pub use countersign_types::command::{
    Answer, Command, Condition, Fault, Op, Reply, Step, StepFailed, StepKind, Value, Write,
};
pub use countersign_types::snapshot::{Listed, Refusal, SnapshotId};
pub use countersign_types::{Bytes, Failure, Span};
pub use error::{ConnectError, Error};
pub use purge::Unfinished;
pub use reads::{Order, Page, Scan, Snapshot, Watch};
pub use writes::{Once, Posting, Steps, Writer};
