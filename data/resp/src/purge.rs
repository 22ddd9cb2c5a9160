//! `DELRANGE`, which deletes from one range after another.

use countersign_types::command::{Command, Reply};
use countersign_types::{Bytes, Failure, Span};

use crate::frame::Frame;
use crate::job::Step;

#[derive(Debug)]
pub(crate) struct Purge {
    first: Bytes,
    /// What is still to be deleted.
    rest: Span,
}

impl Purge {
    pub(crate) fn new(span: Span) -> Self {
        Self { first: span.start.clone(), rest: span }
    }

    pub(crate) fn absorb(&mut self, result: Result<Reply, Failure>) -> Step {
        match result {
            Ok(Reply::Purged { rest: None }) => Step::Done(Frame::OK),
            // No reply may widen what the user was allowed.
            Ok(Reply::Purged { rest: Some(rest) }) if !rest.is_empty() && self.rest.covers(&rest) => {
                self.rest.start = rest.start;
                Step::Send(Command::Purge { span: self.rest.clone() })
            }
            Ok(_) => Step::Done(self.stopped(&Failure::Unknown)),
            Err(failure) => Step::Done(self.stopped(&failure)),
        }
    }

    /// The error ends with the key to go on from, quoted as `redis-cli` reads it.
    pub(crate) fn stopped(&self, failure: &Failure) -> Frame {
        let from = self.rest.start.escape_ascii();
        match failure {
            Failure::Unknown => Frame::error(
                "UNKNOWN",
                format_args!(
                    "DELRANGE did not finish, and one more range may be deleted; go on from \"{from}\""
                ),
            ),
            _ if self.rest.start == self.first => Frame::failure(failure, true),
            _ => Frame::error(
                "PARTIAL",
                format_args!("DELRANGE stopped at a range that could not take it; go on from \"{from}\""),
            ),
        }
    }
}
