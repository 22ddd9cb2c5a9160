//! The first frame in each direction, and the rule of who may open a link to whom.

use countersign_types::wire::{Protocol, policy};
use countersign_types::{Build, Charter, ClusterId, Hash, ProcessId, PublicKey, Role, codec};
use serde::{Deserialize, Serialize};

use crate::{LinkError, frame};

/// It is sent before the two ends have agreed on a protocol, so a release may only add bytes after it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Greeting {
    /// From the end that dialled. `listens` says that it is the process at its charter address, and `place`
    /// which address that was in the charter that it started with.
    Hello {
        cluster: ClusterId,
        listens: bool,
        stamp: Stamp,
        build: Build,
        place: Hash,
    },
    Welcome {
        stamp: Stamp,
        build: Build,
    },
    Refused(Refusal),
}

/// Orders the greetings of one process, which may arrive out of order on different connections.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Stamp {
    /// Drawn at random when the process starts.
    pub boot: u64,
    pub serial: u64,
}

impl Stamp {
    pub fn precedes(self, other: Self) -> bool {
        self.boot == other.boot && self.serial < other.serial
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the two ends have no protocol version in common")]
    OtherVersion,
    #[error("the two ends belong to different clusters")]
    OtherCluster,
    #[error("the dialling key is not in the charter: it was never admitted, or not yet")]
    UnknownKey,
    #[error("a coordinator's key opens no link to a storage node")]
    Coordinator,
    #[error("too many connections use the dialling key")]
    TooManyGuests,
    #[error("the dialling key is not in the charter: its owner was retired")]
    RetiredKey,
    #[error("the dialling key is not in the charter: it was rotated")]
    ReplacedKey,
    #[error("another process may be at this member's address in the charter; if so, stop this one")]
    Elsewhere,
}

impl Greeting {
    /// The newest and the oldest protocol that this program speaks stand before the rest.
    pub fn to_frame(&self) -> Vec<u8> {
        let mut payload =
            [Protocol::NEWEST, Protocol::OLDEST].map(|version| version.0.to_le_bytes()).concat();
        codec::encode_into(self, &mut payload);
        let mut bytes = Vec::new();
        frame::put(&mut bytes, frame::GREETING, &payload);
        bytes
    }

    /// Also returns the protocol for the link, which the other end works out alike.
    pub fn parse(payload: &[u8]) -> Result<(Self, Protocol), LinkError> {
        let malformed = || LinkError::Protocol("a malformed greeting");
        let (&[a, b, c, d], rest) = payload.split_first_chunk().ok_or_else(malformed)?;
        let [newest, oldest] = [[a, b], [c, d]].map(|bytes| Protocol(u16::from_le_bytes(bytes)));
        let protocol = Protocol::agree(oldest, newest).ok_or(LinkError::Version(newest))?;
        Ok((codec::decode_prefix(rest, 0).map_err(|_| malformed())?, protocol))
    }
}

/// The member that `key` lets into a link with a process of the role `own`.
pub(crate) fn admit(charter: &Charter, own: Role, key: &PublicKey) -> Result<(ProcessId, Role), Refusal> {
    let Some((id, member)) = charter.serving().find(|(_, member)| member.key == *key) else {
        return Err(former_owner(charter, key).map_or(Refusal::UnknownKey, |owner| {
            match charter.role(owner) {
                Some(_) => Refusal::ReplacedKey,
                None => Refusal::RetiredKey,
            }
        }));
    };
    if policy::may_link(member.role, own) { Ok((id, member.role)) } else { Err(Refusal::Coordinator) }
}

pub(crate) fn former_owner(charter: &Charter, key: &PublicKey) -> Option<ProcessId> {
    let mut members = (0..).map(ProcessId).zip(&charter.members);
    members.find(|(_, it)| it.key == *key || it.former_keys.contains(key)).map(|(id, _)| id)
}

/// Stands for a member's address.
pub(crate) fn place(charter: &Charter, id: ProcessId) -> Hash {
    Hash::of("address", &charter.member(id).map(|member| &member.address))
}

/// Whether a member in this role has an address that anyone may dial. Only routers dial a router, and it is a guest of those
/// that it dials.
pub(crate) fn listens(role: Role) -> bool {
    matches!(role, Role::Node | Role::Approver)
}
