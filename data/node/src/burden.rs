//! What another node's entries may cost this one, in memory and in one turn, whatever they hold.

use std::collections::VecDeque;

use countersign_kv as kv;
use countersign_raft::{Index, Log};
use countersign_types::charter::RulesVersion;
use countersign_types::command::Effect;
use countersign_types::disk::{Space, Store};
use countersign_types::dispute::DisputeStep;
use countersign_types::keys::MAX_VALUE_BYTES;
use countersign_types::wire::MAX_ENTRY_MEMORY_BYTES;
use countersign_types::wire::replica::{Action, Job};
use countersign_types::{ProcessId, prefetch};

use crate::env::Env;
use crate::limits::*;
use crate::memory::{self, Room};
use crate::range::payload::{Payload, Work};
use crate::work::budget::SIGNATURE_WORK;

/// Before it is decoded. The logs of 0.2.0 may hold far larger entries than any command makes now.
pub fn max_memory_bytes(rules: RulesVersion) -> usize {
    if rules == RulesVersion::V1 { MAX_ENTRY_MEMORY_BYTES } else { ENTRY_MEMORY_BYTES }
}

pub fn is_oversized(entry: &Payload, rules: RulesVersion) -> bool {
    let is_too_long = |it: &Effect| {
        it.space == Space::Data && it.value.as_ref().is_some_and(|it| it.len() > MAX_VALUE_BYTES)
    };
    match (entry, entry.stated()) {
        (Payload::Other(_), _) if rules == RulesVersion::V1 => false,
        (_, Some(it)) => it.effects.len() > kv::MAX_EFFECTS || it.effects.iter().any(is_too_long),
        (Payload::Work(work), _) => work.claim.rows as usize > kv::MAX_EFFECTS,
        _ => false,
    }
}

/// What an entry holds until it is applied, and the work of taking it. `bytes` is the size of its encoding.
#[inline(always)]
pub fn weight_and_work(entry: &Payload, bytes: usize) -> (usize, usize) {
    let (rows, bytes, signatures) = match entry {
        Payload::Work(Work { claim, job, .. }) => {
            let signatures = if matches!(job, Job::ExpireBy(_) | Job::EndIds(_)) { 2 } else { 0 };
            (claim.rows as usize, bytes.max(claim.bytes as usize), signatures)
        }
        Payload::Other(action) => match &**action {
            Action::Write(written) => (written.effects.len(), bytes, 0),
            Action::Change(it) => (0, bytes, it.consents.len() + it.warrant.certificate.signatures.len()),
            Action::Dispute(step) if let DisputeStep::Settle(it) = &**step => (0, bytes, it.signatures.len()),
            Action::Tick(_) | Action::Leap(_) => (0, bytes, 2),
            _ => (0, bytes, 0),
        },
    };
    let is_purge = matches!(entry, Payload::Work(Work { job: Job::Purge(_), .. }));
    let weight = memory::entry_weight(bytes, rows) + usize::from(is_purge) * PENDING_PURGE_BYTES;
    (weight, 1 + rows / 2 + bytes / NOTE_BYTES_PER_WORK + signatures * SIGNATURE_WORK)
}

/// The entries that a copy has taken and not applied: each run of them, with its sender, last index and weight.
#[derive(Default)]
pub struct Hoard {
    runs: VecDeque<(ProcessId, Index, usize)>,
    weight: usize,
    /// What it has taken beyond its room since it last applied a run.
    overdraft: usize,
}

impl Hoard {
    #[inline]
    pub fn prefetch(&self) {
        prefetch::ends(&self.runs);
    }

    pub fn taken(&self) -> (ProcessId, usize) {
        self.runs.front().map_or_else(Default::default, |(leader, ..)| (*leader, self.weight))
    }

    pub fn is_overdrawn(&self) -> bool {
        self.overdraft > LEAST_RANGE_BYTES
    }

    /// For the next run, from a node that has committed through `commit`.
    ///
    /// Unless what the copy holds already `may_commit`, only the node's totals count against it. Those can be too small
    /// for a log that it must have whole before anything is freed. So one such copy at a time, for each sender, may go
    /// past them by as much as any leader logs.
    pub fn burden(
        &self,
        (from, commit): (ProcessId, Index),
        may_commit: bool,
        store: &dyn Store,
        env: &Env,
    ) -> Burden {
        let sender = self.runs.front().map_or(from, |(leader, ..)| *leader);
        let may_overdraw = !may_commit
            && !env.is_swamped(store)
            && (self.is_overdrawn() || !env.local.memory.is_overdrawn_by(sender));
        let credit = if may_overdraw { MOST_RANGE_BYTES.saturating_sub(self.weight) } else { 0 };
        // One large write can outweigh the room, and the message after it is the first to tell of its commit.
        let leaving =
            self.runs.front().filter(|(_, last, _)| *last <= commit).map_or(0, |(.., weight)| *weight);
        let held = if may_commit { self.weight - leaving } else { 0 };
        Burden {
            room: env.room(from, store),
            credit,
            held,
            overdraft: self.overdraft,
            weight: 0,
            work: 0,
            refused: None,
        }
    }

    /// Whether the next entry from this node would be taken.
    pub fn has_room_for(&self, weight: usize, from: ProcessId, store: &dyn Store, env: &Env) -> bool {
        env.room(from, store).fits(self.weight, weight)
    }

    pub fn add(&mut self, leader: ProcessId, log: &Log, burden: &Burden) {
        if burden.weight > 0 {
            self.runs.push_back((leader, log.last().index, burden.weight));
            (self.weight, self.overdraft) = (self.weight + burden.weight, burden.overdraft);
        }
    }

    /// Forgets the runs that end by `applied`. Those that were replaced go once the whole log is applied.
    pub fn release(&mut self, applied: Index, log: &Log) {
        let is_done = |(_, last, _): &mut _| applied >= log.last().index.min(*last);
        while let Some((.., weight)) = self.runs.pop_front_if(is_done) {
            (self.weight, self.overdraft) = (self.weight - weight, 0);
        }
    }
}

/// What one message's entries have cost so far. Those beyond its room are dropped, and asked for again.
pub struct Burden {
    room: Room,
    /// Entries are taken whatever the room, until they weigh this much.
    credit: usize,
    held: usize,
    overdraft: usize,
    weight: usize,
    pub work: usize,
    /// The weight of the entry that it has turned away.
    pub refused: Option<usize>,
}

impl Burden {
    /// `bytes` is the size of its encoding.
    pub fn admits(&mut self, entry: &Payload, bytes: usize) -> bool {
        let (weight, work) = weight_and_work(entry, bytes);
        let fits = self.room.fits(self.held + self.weight, weight);
        let overdraft = self.overdraft + if fits { 0 } else { weight };
        let has_room =
            self.work < NOTES_WORK && (overdraft <= LEAST_RANGE_BYTES || self.weight < self.credit);
        self.work += work;
        if has_room {
            (self.weight, self.overdraft) = (self.weight + weight, overdraft);
        } else {
            self.refused = Some(weight);
        }
        has_room
    }
}

#[cfg(test)]
mod tests {
    use countersign_memory::MemoryDisk;
    use countersign_types::command::{AddOnly, Command, Op, Step, StepKind, Write};
    use countersign_types::sessions::Ticket;
    use countersign_types::wire::replica::{Run, Written};

    use super::*;

    #[test]
    fn the_entry_of_the_largest_transaction_is_within_the_bounds() {
        let op = |number: usize| {
            let steps = vec![Step { key: format!("{{t}}{number}").into(), kind: StepKind::Set("v".into()) }];
            let (id, write) = (Some(number.to_string().into()), Write::Steps { steps });
            Op::AddOnly(Box::new(AddOnly { write_once: vec![true], id, write }))
        };
        let command =
            Command::Atomic { watches: Vec::new(), ops: (0..kv::MAX_COMMAND_KEYS).map(op).collect() };
        let (clock, mut effects) = (
            kv::Clock { now_ms: 0, once_ms: 1, slack_ms: 0, marks_steps: false, packs_locks: false },
            Vec::new(),
        );
        let mut store = MemoryDisk::default().store();
        let reply = kv::write(&command, &Default::default(), clock, &mut store, &mut effects);
        assert_eq!((kv::check(&command), effects.len()), (Ok(()), 2 * kv::MAX_COMMAND_KEYS));

        let client = Some((Ticket { session: 0, number: 0, floor: 0 }, reply.unwrap()));
        let (authors, seal) = Default::default();
        let run = Run { authors, meaning: kv::MEANING, once_ms: 1, job: Job::Write(command), seal };
        let payload = Action::Run(Written { client, clock_ms: 0, effects }, run).to_payload();
        // A third is to spare.
        let (entry, _) = Payload::read(&payload, max_memory_bytes(RulesVersion::NEWEST) * 2 / 3).unwrap();
        assert!(!is_oversized(&entry, RulesVersion::NEWEST));
    }
}
