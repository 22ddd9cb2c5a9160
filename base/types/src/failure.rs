//! Why a command got no reply.

/// Every failure but [`Failure::Unknown`] means that the command certainly had no effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error("the key's range has no reachable leader with a majority of its copies; nothing was written")]
    Unavailable,
    #[error(
        "a copy of the key's range has restarted, and waits for a silent node or for operators to vouch for its \
         disk; nothing was written"
    )]
    Unproved,
    #[error("the cluster is overloaded; nothing was written")]
    Overloaded,
    #[error(
        "the write may or may not have happened; repeat it only if it was under ONCE, and otherwise read the key"
    )]
    Unknown,
    #[error("the disk that holds this key is nearly full; only reads and deletes are accepted")]
    DiskFull,
    #[error("this tag holds more than a range may; delete some of its keys, or use more tags")]
    TagFull,
    /// It names the row.
    #[error("the copies differ at {0}, so nothing was done; operators must settle that")]
    Disputed(String),
    #[error(
        "these keys are being restored, and are refused until that has ended or been given up; nothing was done"
    )]
    Restoring,
    #[error("other transactions kept one of its keys locked until its time ran out; nothing was written")]
    Contended,
    #[error("operators have fenced this cluster, so that another can take its place; nothing was written")]
    Fenced,
    /// The command breaks a limit.
    #[error("{0}")]
    Invalid(String),
}

impl Failure {
    /// Whether it is both safe and useful to send the same command again soon.
    pub fn is_transient(&self) -> bool {
        matches!(self, Failure::Unavailable | Failure::Unproved | Failure::Overloaded | Failure::Contended)
    }
}
