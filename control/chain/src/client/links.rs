//! What the runtime says about peers: which builds they run, and which of their messages it refused.

use std::collections::BTreeMap;

use countersign_types::report::Kind;
use countersign_types::wire::policy::Breach;
use countersign_types::{Build, LinkEvent, Peer, ProcessId};

use crate::{Denial, Handled};

#[derive(Default)]
pub(super) struct Builds {
    /// By open link, since clients that share a key may run different builds.
    linked: BTreeMap<Peer, Build>,
    latest: BTreeMap<ProcessId, Build>,
}

impl Builds {
    pub fn forget(&mut self, peer: Peer) {
        self.linked.remove(&peer);
    }

    pub fn note(&mut self, peer: Peer, event: LinkEvent) -> Handled {
        let (kind, detail) = match event {
            LinkEvent::Opened(build) => {
                self.linked.insert(peer, build);
                self.latest.insert(peer.id, build);
                return Ok(());
            }
            LinkEvent::Refused(breach @ Breach::WrongRole { .. }) => {
                (Kind::WrongRole, format!("sent {breach}"))
            }
            LinkEvent::Refused(breach) => (Kind::Malformed, format!("sent {breach}")),
            LinkEvent::KeyShared([one, other]) => {
                (Kind::KeyShared, format!("two processes use its key at once, from {one} and from {other}"))
            }
            LinkEvent::ReplacedKey => {
                (Kind::ReplacedKey, "asked for a link with a key that is no longer in force".into())
            }
            LinkEvent::Demanding | LinkEvent::Upgraded => return Ok(()),
            LinkEvent::Flooded => {
                (Kind::Flood, "sent more than one key's share, and was made to wait".into())
            }
        };
        Err(Denial::of(kind, peer.id, detail))
    }

    pub fn of(&self, id: ProcessId) -> Option<Build> {
        let linked = self.linked.range(Peer::from(id)..=Peer { id, guest: u32::MAX });
        linked.map(|(_, build)| build).min().or(self.latest.get(&id)).copied()
    }
}
