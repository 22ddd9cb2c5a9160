//! What can go wrong.

use std::io;

use countersign_chain::OpenError;
use countersign_chain::ownership::ClaimError;
use countersign_credentials::FileError;
use countersign_types::Failure;
use countersign_types::command::{Fault, StepFailed};
use countersign_types::disk::DiskError;
use countersign_types::snapshot::Refusal;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The command was not carried out, or it is not known whether it was.
    #[error(transparent)]
    Failed(#[from] Failure),
    /// The command ran and changed nothing, as when a balance is too low.
    #[error(transparent)]
    Declined(#[from] Fault),
    /// A step of [`atomic`](crate::Writer::atomic) failed, so none took effect.
    #[error(transparent)]
    Step(StepFailed),
    /// A snapshot could not be made, or the snapshots listed, or one dropped everywhere.
    #[error(transparent)]
    Snapshot(#[from] Refusal),
    #[error("a node's reply does not fit the command, which may or may not have taken effect")]
    Unintelligible,
}

impl Error {
    /// Whether a write may have taken effect in spite of the error.
    pub fn may_have_applied(&self) -> bool {
        matches!(self, Error::Failed(Failure::Unknown) | Error::Unintelligible)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    #[error(transparent)]
    Credentials(#[from] FileError),
    #[error("the key belongs to {0:?}, whose role in the charter is not router or reader")]
    NotRouter(String),
    #[error(transparent)]
    State(#[from] DiskError),
    #[error("the state folder is not this client's, so give it an empty one: {0}")]
    ForeignState(ClaimError),
    #[error(transparent)]
    Log(#[from] OpenError),
    #[error("cannot start the client's thread: {0}")]
    Io(#[from] io::Error),
}

impl From<ClaimError> for ConnectError {
    fn from(error: ClaimError) -> Self {
        match error {
            ClaimError::Disk(error) => Self::State(error),
            foreign => Self::ForeignState(foreign),
        }
    }
}
