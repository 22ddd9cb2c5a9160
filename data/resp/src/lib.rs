//! The RESP protocol and its commands, without I/O.
//!
//! A [`Session`] is one client's connection. Bytes go in and [`Command`]s come out; their results go in and
//! reply bytes come out, in the order of the requests.
//!
//! ```text
//! bytes -> parser -> request -> session -> lanes -> commands
//!                                  |
//! bytes <- frame <------------- job <------------- results
//! ```
//!
//! - `parser` cuts bytes into arguments, and `request` gives them meaning. Neither knows any state.
//! - `session` takes requests in order. `login` and `transaction` hold what a connection remembers.
//! - `lanes` decides which commands may be in flight together, and batches those that had to wait.
//! - `job` turns one or more results into a request's reply, and `listing` does so for `RANGE` and `SCAN`.
//!
//! [`Command`]: countersign_types::command::Command

mod cursors;
mod frame;
mod glob;
mod job;
mod lanes;
mod listing;
mod login;
mod parser;
mod request;
mod service;
mod session;
mod transaction;
mod user;

pub use lanes::Ticket;
pub use service::Service;
pub use session::{ANSWER_WITHIN_MS, Admission, Session};
pub use user::{DEFAULT_USER, User};
