//! The purges and settlements that this node takes part in, as the command log records them.

use countersign_types::acts::{Act, ActKind};
use countersign_types::charter::Endorsed;
use countersign_types::dispute::Settlement;
use countersign_types::wire::replica::Job;
use countersign_types::{Hash, RangeId};

use crate::env::Env;
use crate::range::payload::Payload;
use crate::range::state::State;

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
