//! Answers operators about disputes and about what has been kept, and takes their settlements.
//!
//! Any key that may read the data may ask, or bring a settlement: that counts only for its signatures.

use countersign_types::charter::Endorsed;
use countersign_types::disk::Queue;
use countersign_types::dispute::{Disclosure, Inquiry, Settlement};
use countersign_types::wire::client::ClientMessage;
use countersign_types::wire::replica::Cursor;
use countersign_types::{Peer, RangeId};

use crate::executor::Executor;
use crate::limits::*;
use crate::range::disputed;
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
    let copies = executor.replicas.all().map(|replica| &replica.state);
    let able = copies.filter(|copy| copy.is_whole() && copy.applied() >= copy.consistent_at);
    let disputes = able.flat_map(|copy| {
        copy.summary.disputes.iter().map(move |it| (it.clone(), copy.range(), copy.consistent_at))
    });
    let mut disputes: Vec<_> = disputes.filter(|(dispute, ..)| dispute.row >= *from).collect();
    disputes.sort_unstable();
    Task::new(Queue::Walk, move |rows| {
        let (mut versions, mut bytes) = (Vec::new(), 0);
        for (dispute, range, imaged_at) in disputes {
            if bytes >= WALK_BYTES {
                return Ok(Disclosure::Versions { versions, next: Some(dispute.row) });
            }
            let value = rows.get(dispute.row.space, &dispute.row.key)?;
            bytes += walk::item_bytes(&dispute.row.key, value.as_deref().unwrap_or_default());
            // An image leaves disputed rows out, so a copy that came in one may have no version.
            if value.is_some() || imaged_at < dispute.since.index {
                versions.push((range, dispute, value));
            }
        }
        Ok(Disclosure::Versions { versions, next: None })
    })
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
    let copies = executor.replicas.all().map(|replica| &replica.state);
    let ranges: Vec<RangeId> =
        copies.filter(|it| !it.summary.disputes.is_empty()).map(|it| it.range()).collect();
    for range in ranges {
        executor.call(range, |replica, turn| replica.settle_disputes(settlement, turn));
    }
    Ok(())
}
