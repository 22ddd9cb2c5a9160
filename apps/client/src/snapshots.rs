//! Snapshots: one moment of the whole cluster.

use std::time::Duration;

use countersign_types::Millis;
use countersign_types::command::{Command, Reply};
use countersign_types::snapshot::{Listed, Manage, Managed, Owner, SnapshotId};

use crate::{Call, Client, Error, Snapshot};

impl Client {
    /// Makes a snapshot that lasts for `life`, or a day if that is less. Read it with [`at`](Self::at).
    pub fn create_snapshot(&self, life: Duration) -> Call<SnapshotId> {
        let life_ms = life.as_millis().try_into().unwrap_or(Millis::MAX);
        let create = Manage::Create { life_ms, owner: Owner::default() };
        self.call(Command::Snapshots(Box::new(create)), |reply| match managed(reply)? {
            Managed::Created(id, _) => Ok(id),
            _ => Err(Error::Unintelligible),
        })
    }

    /// The open snapshots, oldest first.
    pub fn snapshots(&self) -> Call<Vec<Listed>> {
        self.call(Command::Snapshots(Box::new(Manage::List)), |reply| match managed(reply)? {
            Managed::Listed(listed) => Ok(listed),
            _ => Err(Error::Unintelligible),
        })
    }

    /// Gives whether the snapshot was open.
    pub fn drop_snapshot(&self, id: SnapshotId) -> Call<bool> {
        self.call(Command::Snapshots(Box::new(Manage::Drop(id))), |reply| match managed(reply)? {
            Managed::Dropped(was_open) => Ok(was_open),
            _ => Err(Error::Unintelligible),
        })
    }

    /// Reads a snapshot, whichever client or router made it.
    pub fn at(&self, id: SnapshotId) -> Snapshot<'_> {
        Snapshot::new(self, Some(id))
    }
}

fn managed(reply: Reply) -> Result<Managed, Error> {
    match reply {
        Reply::Snapshots(managed) => match *managed {
            Managed::Refused(refusal) => Err(refusal.into()),
            managed => Ok(managed),
        },
        _ => Err(Error::Unintelligible),
    }
}
