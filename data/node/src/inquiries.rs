//! Answers operators about disputes and about what has been kept, and takes their settlements.
//!
//! Any key that may read the data may ask, or bring a settlement: that counts only for its signatures.

use std::collections::BTreeMap;

use countersign_types::charter::Endorsed;
use countersign_types::disk::Queue;
use countersign_types::dispute::{Disclosure, Dispute, Inquiry, MAX_DISPUTES, Settlement, Shown, WITHDRAWN};
use countersign_types::wire::client::ClientMessage;
use countersign_types::wire::replica::Cursor;
use countersign_types::{Peer, RangeId, order};

use crate::executor::Executor;
use crate::limits::*;
use crate::range::disputed;
use crate::range::state::State;
use crate::replica::turn::Done;
use crate::storage::kept::Keep;
use crate::storage::walk;
use crate::work::background::Task;

pub fn handle(executor: &mut Executor, from: Peer, id: u64, inquiry: Inquiry) {
    let task = match inquiry {
        Inquiry::Settle(settlement) => {
            let taken = settle(executor, &settlement);
            return disclose(
                executor,
                from,
                id,
                taken.map_or_else(|why| Disclosure::Refused(why.into()), |()| Disclosure::Taken),
            );
        }
        Inquiry::Ended(mut disputes) => {
            disputes.truncate(MAX_DISPUTES);
            retain_ended(executor, &mut disputes);
            return disclose(executor, from, id, Disclosure::Ended(disputes));
        }
        _ if !executor.env.has_room_to_read(Queue::Walk) => {
            return disclose(executor, from, id, Disclosure::Refused("it is too busy; ask again".into()));
        }
        Inquiry::Versions { from } => versions(executor, &from),
        Inquiry::Kept { series, from } => Keep::list(series, from),
    };
    executor.spawn(task.map(move |disclosure| Done::Disclosed(from, id, disclosure)));
}

pub fn disclose(executor: &mut Executor, to: Peer, id: u64, disclosure: Disclosure) {
    executor
        .services
        .outgoing
        .out
        .send(to, ClientMessage::Disclosure { id, disclosure: Box::new(disclosure) });
}

fn versions(executor: &Executor, from: &Cursor) -> Task<Disclosure> {
    let marked = &executor.env.local.versions;
    let mut known = BTreeMap::from_iter(marked.all().map(|dispute| (dispute, None)));
    for copy in executor.replicas.all().map(|replica| &replica.state).filter(|copy| copy.is_whole()) {
        known.extend(copy.summary.disputes.iter().map(|dispute| (dispute, Some(copy.range()))));
    }
    let known = known.into_iter().filter(|(dispute, _)| dispute.row >= *from);
    let known = Vec::from_iter(known.map(|(dispute, range)| (dispute.clone(), range, marked.has(dispute))));
    Task::new(Queue::Walk, move |rows| {
        let (mut versions, mut bytes) = (Vec::new(), 0);
        for (dispute, range, is_marked) in known {
            if bytes >= WALK_BYTES {
                return Ok(Disclosure::Versions { versions, next: Some(dispute.row) });
            }
            let version = is_marked.then(|| rows.get(dispute.row.space, &dispute.row.key)).transpose()?;
            let value = version.as_ref().and_then(Option::as_deref);
            bytes += walk::item_bytes(&dispute.row.key, value.unwrap_or_default());
            versions.push(Shown { dispute, range, version });
        }
        Ok(Disclosure::Versions { versions, next: None })
    })
}

/// A copy that lacks a dispute may only be behind. So it must have reached the version that a fresh map gives a range
/// whose keys are not changing. A dispute that began in another range's log then began before that version.
fn retain_ended(Executor { env, replicas, .. }: &Executor, disputes: &mut Vec<Dispute>) {
    let map = env.chain.map();
    let is_current = |copy: &&State| {
        env.chain.is_fresh(env.clock)
            && copy.is_whole()
            && map.version(copy.range()).is_some_and(|version| version <= copy.shape().version)
            && map.order(copy.range()).is_none_or(|it| matches!(it.task, order::Task::Move { .. }))
    };
    let copies = Vec::from_iter(replicas.all().map(|replica| &replica.state).filter(is_current));
    disputes.retain(|dispute| {
        copies.iter().any(|copy| {
            disputed::is_within(&copy.shape().span, &dispute.row)
                && dispute.since.is_applied(copy.range(), copy.applied())
                && !copy.summary.disputes.contains(dispute)
        })
    });
}

fn settle(executor: &mut Executor, settlement: &Endorsed<Settlement>) -> Result<(), &'static str> {
    let lineage = executor.env.chain.ledger().lineage();
    if !lineage.knows(settlement.value.charter) {
        return Err("it does not know the settlement's charter yet");
    }
    disputed::check(settlement, &executor.env)?;
    if !settlement.is_endorsed(&lineage.cluster(), lineage.newest()) {
        return Err("the settlement's signers are no longer enough; draft it again");
    }
    if executor.env.chain.charter().voids_drafts_on(settlement.value.charter) {
        return Err(WITHDRAWN);
    }
    let copies = executor.replicas.all().map(|replica| &replica.state);
    let ranges: Vec<RangeId> =
        copies.filter(|it| !it.summary.disputes.is_empty()).map(|it| it.range()).collect();
    for range in ranges {
        executor.call(range, |replica, turn| replica.settle_disputes(settlement, turn));
    }
    Ok(())
}
