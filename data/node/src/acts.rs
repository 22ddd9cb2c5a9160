//! Gathers the purges, readers' reads and settlements that this node takes part in, and has the log record them.
//!
//! They wait in a saved file until the map shows their record, so neither a restart nor an outage of the log loses them.

use countersign_chain::Saved;
use countersign_types::acts::{Act, ActKind, MAX_RANGES_LISTED, Record};
use countersign_types::charter::Endorsed;
use countersign_types::disk::Files;
use countersign_types::dispute::Settlement;
use countersign_types::rate::Bucket;
use countersign_types::wire::replica::Job;
use countersign_types::{Hash, Millis, RangeId, RulesVersion, codec};
use serde::{Deserialize, Serialize};

use crate::env::Env;
use crate::limits::*;
use crate::range::payload::Payload;
use crate::range::state::State;

#[derive(Default, Serialize, Deserialize)]
struct Unrecorded {
    /// It is sent again, unchanged, until the map shows it.
    offered: Option<Record>,
    waiting: Vec<Waiting>,
}

#[derive(Serialize, Deserialize)]
struct Waiting {
    act: Act,
    /// When its first and its latest part came. After a restart it is due at once.
    #[serde(skip)]
    seen: Option<(Millis, Millis)>,
}

pub struct Acts {
    unrecorded: Saved<Unrecorded>,
    /// Like the approvers' account of this node, it runs on the log's time and outlasts the node's restarts.
    log_space: Saved<Bucket>,
}

/// The purge that the copy has just applied.
pub fn last_purge(copy: &State) -> Option<Act> {
    let Payload::Work(work) = copy.payloads_after(copy.applied() - 1).next()?? else { return None };
    let (Job::Purge(purge), ticket) = (work.job, work.ticket?) else { return None };
    let (by, session, number) = (work.sender, ticket.session, ticket.number);
    Some(Act::new(ActKind::Purge { by, session, number, span: purge.span }, copy.range()))
}

/// It names only those whose signatures hold, since whoever brings a settlement can add others to it.
pub fn settled(settlement: &Endorsed<Settlement>, range: RangeId, env: &Env) -> Act {
    let lineage = env.chain.ledger().lineage();
    let mut signers = lineage.as_of(settlement.value.charter).operators;
    signers.retain(|operator| settlement.is_signed_by(&lineage.cluster(), operator));
    let (id, rows) =
        (Hash::of("settlement-id", &settlement.signatures), settlement.value.rulings.len() as u32);
    Act::new(ActKind::Settlement { id, signers, rows }, range)
}

impl Acts {
    pub fn open(files: &mut dyn Files) -> Self {
        Self { unrecorded: Saved::open(files, "acts"), log_space: Saved::open(files, "log-space") }
    }

    pub fn note(&mut self, mut act: Act, env: &Env) {
        let (now, waiting) = (env.clock.steady_ms, &mut self.unrecorded.change().waiting);
        // The earlier rules have no place for it.
        if env.chain.charter().rules < RulesVersion::V3 {
            return;
        }
        loop {
            if let Some(earlier) = waiting.iter_mut().rev().find_map(|it| it.act.absorb(&act).then_some(it)) {
                earlier.seen = earlier.seen.map(|(first, _)| (first, now));
                while earlier.act.ranges.len() > MAX_RANGES_LISTED {
                    earlier.act.ranges.pop_last();
                }
                return;
            }
            match act.kind {
                ActKind::Purge { by, .. } | ActKind::Read { by, .. } if waiting.len() >= MAX_WAITING_ACTS => {
                    act.kind = ActKind::Unlisted { by, count: 1 }
                }
                _ => return waiting.push(Waiting { act, seen: Some((now, now)) }),
            }
        }
    }

    pub fn save_if_due(&mut self, env: &mut Env) {
        self.unrecorded.save_if_due(env.clock.steady_ms, env.chain.files());
        self.log_space.save_if_due(env.clock.steady_ms, env.chain.files());
    }

    pub fn save(&mut self, env: &mut Env) {
        self.unrecorded.save(env.chain.files());
        self.log_space.save(env.chain.files());
    }

    /// The record that the log should take now, if there is a new one or it is time to `repeat` the last.
    pub fn offer(&mut self, repeat: bool, env: &Env) -> Option<Record> {
        let (now, last) = (env.clock.steady_ms, env.chain.map().last_record(env.me));
        match &self.unrecorded.offered {
            // An epoch has taken the log back to lower numbers.
            Some(record) if record.number > last + 1 && env.chain.is_fresh(env.clock) => {
                self.unrecorded.change().offered.iter_mut().for_each(|record| record.number = last + 1);
                return None;
            }
            Some(record) if record.number > last => return repeat.then(|| record.clone()),
            Some(_) => self.unrecorded.change().offered = None,
            None => {}
        }
        // The log has records that the account knows nothing of, so its file was lost. Approvers still count them.
        if last > 0 && self.log_space.available(0, RECORDS) == RECORDS.burst {
            let spent_bytes = RECORDS.burst - RECORD_BYTES_AFTER_LOSS;
            self.log_space.change().charge(env.chain.map().time_ms(), RECORDS, spent_bytes);
        }
        let is_due = |it: &Waiting| {
            it.seen.is_none_or(|(first, latest)| now >= (latest + ACT_ENDED_MS).min(first + LONG_ACT_MS))
        };
        // A number that came from an old map could be taken for logged.
        if !self.unrecorded.waiting.iter().any(is_due)
            || !env.chain.is_fresh(env.clock)
            || self.log_space.available(env.chain.map().time_ms(), RECORDS) == 0
        {
            return None;
        }
        let (Unrecorded { offered, waiting }, mut bytes) = (self.unrecorded.change(), 0);
        let is_taken = |it: &mut Waiting| {
            let is_taken = bytes < RECORD_BYTES && is_due(it);
            bytes += if is_taken { codec::size(&it.act) } else { 0 };
            is_taken
        };
        let acts = waiting.extract_if(.., is_taken).map(|it| it.act).collect();
        self.log_space.change().charge(
            env.chain.map().time_ms(),
            RECORDS,
            (bytes + RECORD_OVERHEAD_BYTES) as u64,
        );
        Some(offered.insert(Record { number: last + 1, acts }).clone())
    }
}
