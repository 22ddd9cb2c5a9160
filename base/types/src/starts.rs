//! Which start of a node is its latest, as other processes have witnessed it.
//!
//! A disk that ends in a clean stop holds all that its start promised. It is current if no other start has come
//! between that one and this. Approvers and peers witness that: each remembers a node's last two starts.
//!
//! A witness keeps this in memory, and carries it only across a clean stop of its own, to the very next start. One that
//! is put back to such a stop is as wrong as one that lies. To be recorded, a start must name what the witness holds.
//! That is a random number, which no start that has ended can have learned, so a late message never makes an old start the latest.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ProcessId;

/// A random number that a process draws as it starts.
pub type StartId = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LastStarts {
    pub latest: StartId,
    pub before: StartId,
}

/// A node's request to be recorded as the start after `replaces`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NewStart {
    pub id: StartId,
    pub replaces: StartId,
}

/// What one process has seen of all nodes' starts.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Register {
    /// Its own start, which stands for those of a node that it has yet to hear from.
    own: StartId,
    nodes: Records,
    /// From before its clean stop, for the nodes that it has not heard since.
    carried: Records,
}

pub type Records = BTreeMap<ProcessId, LastStarts>;

impl Register {
    /// No later start may be given the same `carried` records.
    pub fn new(own: StartId, carried: Records) -> Self {
        Self { own, nodes: Records::new(), carried }
    }

    /// What to carry across a clean stop. Records that nothing has borne out since the last are left behind.
    pub fn into_records(self) -> Records {
        self.nodes
    }

    fn of(&self, node: ProcessId) -> LastStarts {
        let known = self.nodes.get(&node).or(self.carried.get(&node));
        known.copied().unwrap_or(LastStarts { latest: self.own, before: self.own })
    }

    /// What to tell a node that has given a sign of life, if its start is not the one on record.
    pub fn challenge(&mut self, node: ProcessId, id: StartId) -> Option<LastStarts> {
        let known = self.of(node);
        if known.latest == id {
            self.nodes.entry(node).or_insert(known);
        }
        Some(known).filter(|known| known.latest != id)
    }

    /// Returns the confirmation, if the start is now on record.
    pub fn record(&mut self, node: ProcessId, NewStart { id, replaces }: NewStart) -> Option<LastStarts> {
        let known = self.of(node);
        if known.latest == replaces && replaces != id {
            self.nodes.insert(node, LastStarts { latest: id, before: replaces });
        }
        Some(self.of(node)).filter(|known| known.latest == id)
    }
}

/// What witnesses have confirmed to one start of a node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Confirmations {
    id: StartId,
    /// The start whose clean stop the disk ended in.
    stopped: Option<StartId>,
    /// Those who have recorded this start, and whether as the very next after that one.
    witnesses: BTreeMap<ProcessId, bool>,
}

impl Confirmations {
    pub fn new(id: StartId, stopped: Option<StartId>) -> Self {
        Self { id, stopped, witnesses: BTreeMap::new() }
    }

    pub fn id(&self) -> StartId {
        self.id
    }

    /// Takes in a challenge or a confirmation, and returns the answer to a challenge.
    pub fn hear(
        &mut self,
        witness: ProcessId,
        LastStarts { latest, before }: LastStarts,
    ) -> Option<NewStart> {
        if latest != self.id {
            return Some(NewStart { id: self.id, replaces: latest });
        }
        *self.witnesses.entry(witness).or_default() |= Some(before) == self.stopped;
        None
    }

    /// What to send a witness that has been heard from, in case its confirmation was lost.
    pub fn reminder(&self, witness: ProcessId) -> Option<NewStart> {
        (!self.has_recorded(witness)).then_some(NewStart { id: self.id, replaces: self.id })
    }

    pub fn has_recorded(&self, witness: ProcessId) -> bool {
        self.witnesses.contains_key(&witness)
    }

    /// Whether it has seen no start between the disk's clean stop and this one.
    pub fn vouches(&self, witness: ProcessId) -> bool {
        self.witnesses.get(&witness) == Some(&true)
    }
}
