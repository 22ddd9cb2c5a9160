//! The first frame in each direction, and the rule of who may open a link to whom.

use countersign_types::{Charter, ClusterId, ProcessId, PublicKey, Role, codec};
use serde::{Deserialize, Serialize};

use crate::{LinkError, frame};

/// Changes whenever the encoding of a frame or a message does.
pub const WIRE_VERSION: u16 = 2;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Greeting {
    /// From the end that dialled. `listens` says that it is the process at its charter address.
    Hello {
        cluster: ClusterId,
        listens: bool,
        stamp: Stamp,
    },
    Welcome {
        stamp: Stamp,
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
    #[error("the two ends run programs with different wire versions")]
    OtherVersion,
    #[error("the two ends belong to different clusters")]
    OtherCluster,
    #[error("the dialling key is not in the charter: it was never admitted, or was rotated or retired")]
    UnknownKey,
    #[error("a coordinator's key opens no link to a storage node")]
    Coordinator,
    #[error("too many connections use the dialling key")]
    TooManyGuests,
}

impl Greeting {
    /// The version stands before the rest, so that every later program can still read it.
    pub fn to_frame(&self) -> Vec<u8> {
        let mut payload = WIRE_VERSION.to_le_bytes().to_vec();
        codec::encode_into(self, &mut payload);
        let mut bytes = Vec::new();
        frame::put(&mut bytes, frame::GREETING, &payload);
        bytes
    }

    pub fn parse(payload: &[u8]) -> Result<Self, LinkError> {
        let (version, rest) = payload.split_first_chunk().ok_or(LinkError::Protocol("an empty greeting"))?;
        match u16::from_le_bytes(*version) {
            WIRE_VERSION => Ok(codec::decode(rest)?),
            other => Err(LinkError::Version(other)),
        }
    }
}

/// The member that `key` lets into a link with the listener `own`.
pub(crate) fn admit(charter: &Charter, own: ProcessId, key: &PublicKey) -> Result<ProcessId, Refusal> {
    let id = charter.by_key(key).ok_or(Refusal::UnknownKey)?;
    let to_node = charter.member(own).is_some_and(|member| member.role == Role::Node);
    if to_node && charter.role(id) == Some(Role::Coordinator) {
        return Err(Refusal::Coordinator);
    }
    Ok(id)
}

/// Whether `id` has an address to dial.
pub(crate) fn listens(charter: &Charter, id: ProcessId) -> bool {
    matches!(charter.role(id), Some(Role::Node | Role::Approver))
}
