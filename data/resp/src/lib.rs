//! The RESP protocol and its commands, without I/O.
//!
//! A [`Session`] is one client's connection. Bytes go in and encoded [`Command`]s come out; their results go in and
//! reply bytes come out, in the order of the requests.
//!
//! - `parser` cuts bytes into arguments, and `request` gives them meaning. Neither knows any state.
//! - `session` takes requests in order. `login` and `transaction` hold what a connection remembers, and
//!   `library` what its client would resend.
//! - `lanes` has an entry for each request, and decides which commands may be in flight together. `batch` joins those
//!   that had to wait. `dependencies` keeps later requests from overtaking a write that has failed.
//! - `tags` bounds what one command may name, and `scatter` divides a request that runs in parts.
//!   `job` makes a reply that is more than a command's result, and
//!   `listing`, `key_count` and `purge` do so for requests that go from range to range.
//! - [`feed`] is the connection of a client that reads the change feed.
//! - `insight` shows operators who is connected, what is busy and why requests are slow.
//! - `user` says what a user may do, and [`access`] records who did what, with its `outcomes`.
//!
//! [`Command`]: countersign_types::command::Command

pub mod access;
mod batch;
mod counts;
mod cursors;
mod dependencies;
pub mod feed;
mod frame;
mod glob;
mod info;
mod insight;
mod job;
mod key_count;
mod lanes;
mod library;
mod limits;
mod listing;
mod login;
mod outcomes;
mod parser;
mod purge;
mod purgers;
mod request;
mod scatter;
mod service;
mod session;
mod tags;
mod transaction;
mod turns;
mod user;

pub use counts::CommandCount;
pub use dependencies::Replied;
pub use info::Info;
pub use insight::{Phases, Tally};
pub use lanes::{Flight, Outcome, Ticket};
pub use limits::{ANSWER_WITHIN_MS, HUNG_CLIENT_MS, ONE_PIECE_BYTES, SMALL_RESULT_BYTES};
pub use purgers::Purgers;
pub use service::Service;
pub use session::{Admission, Closed, Session};
pub use user::{ANY_TAG, DEFAULT_USER, User};
