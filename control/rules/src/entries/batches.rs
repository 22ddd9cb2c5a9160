//! A coordinator's batch, and its commands one by one.

use countersign_types::order::{Cause, Order, Task};
use countersign_types::{Millis, ProcessId, Role, Signed, codec};

use super::{operators, testimony};
use crate::bounds::{MAX_BATCH_BYTES, MAX_BATCH_COMMANDS};
use crate::edit::Edit;
use crate::refusal::{Refusal, require};
use crate::{Batch, Command, Dismissal, Event, Map};

pub fn admit(map: &Map, time_ms: Millis, signed: &Signed<Batch>) -> Result<(), Refusal> {
    let batch = &signed.value;
    require(batch.cluster == map.cluster(), Refusal::OtherCluster)?;
    if batch.commands.len() > MAX_BATCH_COMMANDS || codec::size(batch) > MAX_BATCH_BYTES {
        return Err(Refusal::BatchTooLarge);
    }
    map.check_signer(signed, Role::Coordinator)?;

    // The map learns a block's hash only from the next block, so the hash of its own head is checked
    // when the batch is pushed.
    let depth = map.height().checked_sub(batch.head.height).ok_or(Refusal::UnknownHead)?;
    let (named, last) = (map.state.history.head(depth as usize), map.last_batch(signed.signer));
    let is_recent = map.state.history.is_recent(depth as usize, time_ms);
    require(is_recent && batch.number >= last, Refusal::ReplayedBatch)?;
    require(batch.number != last, Refusal::AlreadyLogged)?;
    require(batch.number <= last + 1, Refusal::WrongBatchNumber { expected: last + 1 })?;
    require(named.is_none_or(|(hash, _)| hash == batch.head.hash), Refusal::UnknownHead)?;
    require(!map.state.coordinators.is_over_quota(signed.signer, time_ms), Refusal::OverQuota)
}

/// A standby's commands are checked too, so that a harmful one is on record as such. `as_planned` says that the map
/// is the very one that the command was planned on.
pub fn carry_out(
    edit: &mut Edit<'_>,
    signer: ProcessId,
    command: &Command,
    as_planned: bool,
) -> Result<(), Refusal> {
    let is_active = if signer == edit.map.coordinator() { Ok(()) } else { Err(Refusal::NotActive) };
    match command {
        Command::Move(request) => {
            edit.find_degraded();
            let approval = edit.map.check_move(request)?;
            is_active?;
            // An honest choice can come to lean when the map changes under it. It is planned again rather than
            // counted, which keeps the warning free of false alarms.
            require(as_planned || !approval.leans, Refusal::Leaning)?;
            let state = &mut edit.map.state;
            if approval.leans && state.drift.note_leaning(&request.add, state.time_ms) {
                edit.note(Event::Drift { coordinator: signer, nodes: edit.map.drifting().into() });
                edit.dismiss_coordinator(Dismissal::Drift);
            }
            order_move(edit, approval.order);
        }
        Command::DeclareDead(named) => {
            edit.map.check_death(*named)?;
            is_active?;
            testimony::declare_dead(edit, named.node);
        }
        Command::DeleteRange(_) => return Err(Refusal::DeletesRange),
        Command::CreateRange { .. } => return Err(Refusal::CreatesRange),
        Command::Amend(amendment) => {
            operators::admit_amendment(edit.map, amendment)?;
            return Err(Refusal::RelayedAmendment);
        }
    }
    Ok(())
}

pub fn order_move(edit: &mut Edit<'_>, order: Order) {
    if let Task::Move { cause: Cause::Balance, .. } = order.task {
        let state = &mut edit.map.state;
        state.balance.spend(state.time_ms, edit.map.charter.limits.balance_moves_per_minute);
    }
    edit.order(order);
}
