//! What the runtime says about peers: which builds they run, and which of their messages it refused.

use std::collections::BTreeMap;

use countersign_types::charter::RulesVersion;
use countersign_types::report::{Kind, Report};
use countersign_types::wire::policy::Breach;
use countersign_types::{Build, LinkEvent, Now, Peer, ProcessId, Role};

use super::ChainClient;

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
}

impl ChainClient {
    pub fn handle_link_event(&mut self, now: Now, peer: Peer, event: LinkEvent) {
        let (kind, detail) = match event {
            LinkEvent::Opened(build) => {
                self.builds.linked.insert(peer, build);
                self.builds.latest.insert(peer.id, build);
                return;
            }
            LinkEvent::Refused(breach @ Breach::WrongRole { .. }) => {
                (Kind::WrongRole, format!("sent {breach}"))
            }
            LinkEvent::Refused(breach) => (Kind::Malformed, format!("sent {breach}")),
            LinkEvent::Flooded => {
                (Kind::Flood, "sent more than one key's share, and was made to wait".into())
            }
        };
        // No other role's bare word counts against a peer. Their runtimes only log it.
        if matches!(self.role, Role::Node | Role::Approver) {
            self.report(now, Report::observed(kind, peer.id, None, detail));
        }
    }

    /// The least build that is linked to this process under a member's key, or else the last that was. Every
    /// process that keeps a map has a link to each approver.
    pub fn build_of(&self, id: ProcessId) -> Option<Build> {
        if id == self.identity.id {
            return Some(Build::THIS);
        }
        let linked = self.builds.linked.range(Peer::from(id)..=Peer { id, guest: u32::MAX });
        linked.map(|(_, build)| build).min().or(self.builds.latest.get(&id)).copied()
    }

    /// The members that replay the log all the time, and have not told this process that they know these rules.
    pub fn members_without(&self, rules: RulesVersion) -> impl Iterator<Item = ProcessId> {
        let roles = [Role::Node, Role::Approver, Role::Coordinator, Role::Router].into_iter();
        let members = roles.flat_map(|role| self.charter.with_role(role));
        members.filter(move |&id| self.build_of(id).is_none_or(|build| build.rules < rules))
    }
}
