//! A process's data folder before it is opened, when the only question is whose it is.

use crate::disk::{DiskError, Lsn};
use crate::{Bytes, ClusterId, ProcessId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Owner {
    pub cluster: ClusterId,
    pub member: ProcessId,
}

/// Each bears its own stamp, since each may be copied, restored or mounted alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    Wal,
    Store,
    Files,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stamp {
    /// The part is missing, or holds nothing.
    Unused,
    /// It holds something, and was written before there were stamps.
    Missing,
    Of(Owner),
}

/// Only [`DataFolder::stamp`] changes anything. What is damaged reads as absent.
pub trait DataFolder {
    fn stamp_on(&self, part: Part) -> Result<Stamp, DiskError>;

    /// Makes the part if need be, and waits until its stamp is durable.
    fn stamp(&mut self, part: Part, owner: Owner) -> Result<(), DiskError>;

    fn file(&self, name: &str) -> Option<Vec<u8>>;

    fn first_record(&self, list: &str) -> Option<Vec<u8>>;

    /// The values in [`Space::Meta`](crate::disk::Space::Meta) at the last checkpoint, by key.
    fn meta(&self) -> Vec<(Bytes, Bytes)>;

    fn visit_wal(&self, from: Lsn, visit: &mut dyn FnMut(&[u8]));
}
