//! Why a link closed.

use std::io;

use countersign_types::wire::Protocol;

use crate::Refusal;

#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error("{0}")]
    Io(#[from] io::Error),
    #[error("the other end closed the connection")]
    Closed,
    #[error("it did not answer in time")]
    Silent,
    #[error("a newer connection took its place")]
    Replaced,
    #[error("it held too much of this process's memory")]
    Crowded,
    #[error("TLS failed: {0}")]
    Tls(#[from] rustls::Error),
    #[error("its key is not the one in the charter")]
    WrongKey,
    #[error(
        "it speaks protocol {0} and this program speaks {new}, with no version in common; follow the changelog's steps for an upgrade",
        new = Protocol::NEWEST
    )]
    Version(Protocol),
    #[error("the link was refused: {0}")]
    Refused(Refusal),
    #[error("it broke the link protocol: {0}")]
    Protocol(&'static str),
}

impl LinkError {
    /// Whether crashes, restarts and partitions explain it. Anything else needs an operator.
    pub(crate) fn is_routine(&self) -> bool {
        matches!(self, Self::Io(_) | Self::Closed | Self::Silent | Self::Replaced)
    }
}
