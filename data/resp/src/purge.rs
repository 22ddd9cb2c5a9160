//! `DELRANGE`, which deletes from one range after another.

use countersign_types::command::{Command, Reply};
use countersign_types::{Bytes, Failure, Millis, Span};

use crate::frame::Frame;
use crate::job::Step;
use crate::limits::PURGE_WITHIN_MS;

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

    pub(crate) fn absorb(&mut self, result: Result<Reply, Failure>, age_ms: Millis) -> Step {
        match result {
            Ok(Reply::Purged { rest: None }) => Step::Done(Frame::OK),
            // No reply may widen what the user was allowed.
            Ok(Reply::Purged { rest: Some(rest) }) if !rest.is_empty() && self.rest.covers(&rest) => {
                self.rest.start = rest.start;
                if age_ms >= PURGE_WITHIN_MS {
                    return Step::Done(Frame::unfinished(
                        "PARTIAL",
                        "DELRANGE ran out of time",
                        &self.rest.start,
                    ));
                }
                Step::Send(Command::Purge { span: self.rest.clone() })
            }
            Ok(_) => Step::Done(self.stopped(&Failure::Unknown)),
            Err(failure) => Step::Done(self.stopped(&failure)),
        }
    }

    pub(crate) fn stopped(&self, failure: &Failure) -> Frame {
        let from = &self.rest.start;
        match failure {
            Failure::Unknown => Frame::unfinished(
                "UNKNOWN",
                "DELRANGE did not finish, and one more range may be deleted",
                from,
            ),
            _ if *from == self.first => Frame::failure(failure, true),
            _ => Frame::unfinished("PARTIAL", format_args!("DELRANGE stopped at a range ({failure})"), from),
        }
    }
}
