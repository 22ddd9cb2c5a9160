//! The operator gives processes, and itself, new keys.
//!
//! A link needs each end to find the other's key in its own charter, so a process that has changed keys is cut off
//! from every other until that one has the amendment.

use std::sync::Arc;

use countersign_types::{Charter, ProcessId, PublicKey, Role, SecretKey};
use rand::RngExt;

use crate::Verdict;
use crate::scenario::pick;
use crate::world::World;

/// A key that its process takes once the log has it.
pub struct Rotation {
    pub id: ProcessId,
    key: SecretKey,
    /// The old host is gone, so nothing starts until then.
    pub replaces_host: bool,
}

/// The key that a sender proves, and the one that it expects of the receiver.
pub type Handshake = [Option<PublicKey>; 2];

impl World<'_> {
    pub fn rotate_any_key(&mut self) {
        use Role::*;
        let role = pick(&mut self.random, &[Node, Node, Node, Approver, Coordinator, Router, Observer]);
        let id = pick(&mut self.random, &self.scenario.with_role(role));
        if role == Observer {
            let (key, mut charter) = (SecretKey::from_seed(self.random.random()), self.next_charter());
            charter.operators = vec![key.public()];
            self.operator.later_keys.push(key);
            self.note("new key: operator", format_args!(""));
            self.submit_charter(charter);
        } else if !self.harm.lost.contains(&id) && (role != Node || self.may_restart(id)) {
            self.rotate_key(id, false);
        }
    }

    /// Beside a liar, a node's restart is one more failure.
    fn may_restart(&self, node: ProcessId) -> bool {
        self.scenario.lying_node.is_none_or(|liar| self.mode.parts() && node != liar)
    }

    pub fn rotate_key(&mut self, id: ProcessId, replaces_host: bool) {
        let (key, mut charter) = (SecretKey::from_seed(self.random.random()), self.next_charter());
        let member = &mut charter.members[usize::from(id.0)];
        member.former_keys.push(std::mem::replace(&mut member.key, key.public()));
        self.trace(format_args!("* operator: a new key for {}", id.0));
        self.operator.rotation = Some(Rotation { id, key, replaces_host });
        self.submit_charter(charter);
    }

    pub fn is_key_due(&self) -> bool {
        let in_force = |id| self.log.map.charter().member(id).map(|member| member.key);
        self.operator.rotation.as_ref().is_some_and(|it| in_force(it.id) == Some(it.key.public()))
    }

    /// Restarts the process with its new key. One that a fault has stopped stays down.
    pub fn switch_key(&mut self) -> Verdict {
        let is_due = self.is_key_due();
        let Some(Rotation { id, key, replaces_host }) = self.operator.rotation.take_if(|_| is_due) else {
            return Ok(());
        };
        let what = match self.process(id).role {
            Role::Node if replaces_host => "new key: replaced host",
            Role::Node => "new key: node",
            Role::Approver => "new key: approver",
            Role::Coordinator => "new key: coordinator",
            _ => "new key: router",
        };
        self.note(what, format_args!("{}", id.0));
        let was_up = self.process(id).program.is_some();
        if self.random.random() {
            self.stop_cleanly(id)?
        } else {
            self.stop(id, true)?
        }
        self.scenario.identities[usize::from(id.0)].key = key;
        if was_up || replaces_host { self.start(id) } else { Ok(()) }
    }

    /// Operators copy a newer charter file to a host only when its process could not start without: when its own key
    /// is new, or it would know too few of the approvers.
    pub fn charter_file(&mut self, id: ProcessId) -> Arc<Charter> {
        let (newest, own) = (self.log.map.charter(), self.scenario.identity(id).key.public());
        let process = &mut self.processes[usize::from(id.0)];
        let file =
            process.charter_file.get_or_insert_with(|| Arc::new(self.scenario.genesis.charter.clone()));
        let key = |charter: &Charter, id| charter.member(id).map(|member| member.key);
        let changed = newest.with_role(Role::Approver).filter(|&it| key(file, it) != key(newest, it)).count();
        if (key(file, id) != Some(own) || changed > 1) && key(newest, id) == Some(own) {
            *file = Arc::new(Charter::clone(newest));
        }
        file.clone()
    }

    /// The keys of `from` and `to` as `viewer` has them: its own in hand, and the other's in its charter.
    pub fn handshake(&self, viewer: ProcessId, from: ProcessId, to: ProcessId) -> Handshake {
        let program = self.process(viewer).program.as_ref();
        let charter: &Charter = program.map_or(self.log.map.charter(), |it| it.chain().charter());
        [from, to].map(|id| match id == viewer {
            true => Some(self.scenario.identity(id).key.public()),
            false => charter.member(id).map(|member| member.key),
        })
    }
}
