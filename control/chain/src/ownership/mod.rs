//! Binds a data folder to one member of one cluster. A runtime calls [`claim`] before it opens any part.
//!
//! Raft takes a longer log for a better one, so a node on someone else's folder would overwrite healthy copies.

mod unstamped;

use countersign_types::disk::DiskError;
use countersign_types::folder::{DataFolder, Owner, Part, Stamp};
use countersign_types::{ClusterId, Role};

pub use self::unstamped::{Histories, histories, vouch_for_each_other};
use crate::Start;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClaimError {
    #[error("it belongs to {}, and this process to cluster {own}", found.map_or("another cluster".into(), |id| format!("cluster {id}")))]
    OtherCluster { found: Option<ClusterId>, own: ClusterId },
    #[error("it belongs to {found}, and this process is {own}")]
    OtherMember { found: String, own: String },
    #[error("it is from release 0.2.0 or earlier, and {0}")]
    Unproven(&'static str),
    #[error(transparent)]
    Disk(#[from] DiskError),
}

/// Stamps a folder that is new, or whose contents show that it is this process's. Any other is left as it is.
pub fn claim(folder: &mut dyn DataFolder, start: &Start) -> Result<(), ClaimError> {
    check(folder, start)?;
    stamp(folder, start)
}

/// The same on an operator's word, which makes up for a lack of evidence but overrules none.
pub fn adopt(folder: &mut dyn DataFolder, start: &Start) -> Result<(), ClaimError> {
    match check(folder, start) {
        Ok(()) | Err(ClaimError::Unproven(_)) => stamp(folder, start),
        refusal => refusal,
    }
}

/// The verdict of [`claim`], with nothing changed.
pub fn check(folder: &dyn DataFolder, start: &Start) -> Result<(), ClaimError> {
    let own = start.owner();
    let mut unstamped = Vec::new();
    for part in [Part::Files, Part::Store, Part::Wal] {
        match folder.stamp_on(part)? {
            Stamp::Of(Owner { cluster, .. }) if cluster != own.cluster => {
                return Err(ClaimError::OtherCluster { found: Some(cluster), own: own.cluster });
            }
            Stamp::Of(Owner { member, .. }) if member != own.member => {
                return Err(start.other_member(start.charter.name(member)));
            }
            Stamp::Missing => unstamped.push(part),
            Stamp::Of(_) | Stamp::Unused => {}
        }
    }
    if unstamped.is_empty() { Ok(()) } else { unstamped::examine(folder, start, &unstamped) }
}

/// The files hold the evidence and are stamped last, so after a crash here the next start decides alike.
fn stamp(folder: &mut dyn DataFolder, start: &Start) -> Result<(), ClaimError> {
    let parts: &[Part] = match start.role() {
        Some(Role::Node) => &[Part::Wal, Part::Store, Part::Files],
        Some(Role::Approver) => &[Part::Wal, Part::Files],
        _ => &[Part::Files],
    };
    for &part in parts {
        if folder.stamp_on(part)? != Stamp::Of(start.owner()) {
            folder.stamp(part, start.owner())?;
        }
    }
    Ok(())
}

impl Start {
    fn owner(&self) -> Owner {
        Owner { cluster: self.identity.cluster, member: self.identity.id }
    }

    fn role(&self) -> Option<Role> {
        self.charter.member(self.identity.id).map(|member| member.role)
    }

    fn other_member(&self, found: &str) -> ClaimError {
        ClaimError::OtherMember { found: found.into(), own: self.charter.name(self.identity.id).into() }
    }
}
