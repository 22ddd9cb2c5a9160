//! Deleting a span of keys.

use countersign_types::Span;
use countersign_types::command::{Command, Reply};

use crate::{Call, Client, Error};

/// Why [`Client::delete_span`] stopped, and how far it had come.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the keys from \"{}\" on are not known to be deleted: {error}", rest.start.escape_ascii())]
pub struct Unfinished {
    /// All before this is deleted. If the error [may have applied](Error::may_have_applied), one more range may be.
    pub rest: Span,
    pub error: Error,
}

impl Client {
    /// Deletes every key of the span, a range at a time, and blocks this thread until that is done. It leaves `ONCE`
    /// ids and what open snapshots hold.
    pub fn delete_span(&self, span: Span) -> Result<(), Box<Unfinished>> {
        let mut unfinished = Some(span);
        while let Some(rest) = unfinished {
            unfinished = self
                .delete_span_step(rest.clone())
                .wait()
                .map_err(|error| Box::new(Unfinished { rest, error }))?;
        }
        Ok(())
    }

    /// One step of [`delete_span`](Self::delete_span). It gives what to pass to the next, until nothing is left.
    pub fn delete_span_step(&self, span: Span) -> Call<Option<Span>> {
        self.call(Command::Purge { span }, |reply| match reply {
            Reply::Purged { rest } => Ok(rest.map(|rest| *rest)),
            _ => Err(Error::Unintelligible),
        })
    }
}
