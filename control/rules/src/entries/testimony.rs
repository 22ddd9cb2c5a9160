//! An approver's testimony, and the deaths and revivals that follow from it.

use countersign_types::{Millis, ProcessId, Role, Signed};

use super::merges;
use crate::edit::Edit;
use crate::refusal::{Refusal, require};
use crate::{Dismissal, Event, Map, Testimony};

pub fn admit(map: &Map, time_ms: Millis, signed: &Signed<Testimony>) -> Result<(), Refusal> {
    let testimony = &signed.value;
    require(testimony.holds_at(time_ms), Refusal::ExpiredTestimony)?;
    require(map.is_news(signed.signer, testimony), Refusal::NothingNew)?;
    // Twice the members, since the signer may have seen an amendment that this map has not.
    let named = testimony.silent.len() + testimony.heard.len();
    require(named <= 2 * map.charter.members.len(), Refusal::TestimonyTooLarge)?;
    map.check_signer(signed, Role::Approver)
}

/// Revivals and the dismissal of an idle coordinator follow at once: neither may wait for a coordinator.
pub fn hear(edit: &mut Edit<'_>, signed: &Signed<Testimony>) {
    let revived = edit.map.state.liveness.hear(signed.signer, signed.value.clone(), &edit.map.layout.dead);
    flip(edit, &revived, Event::Revived);
    if edit.map.state.liveness.is_attested(|testimony| testimony.idle == Some(edit.map.term())) {
        edit.dismiss_coordinator(Dismissal::Idle);
    }
}

pub fn declare_dead(edit: &mut Edit<'_>, node: ProcessId) {
    flip(edit, &[node], Event::Died);
    if edit.map.would_die_empty(node) {
        edit.map.state.liveness.waive(node);
    }
}

fn flip(edit: &mut Edit<'_>, nodes: &[ProcessId], event: fn(ProcessId) -> Event) {
    for &node in nodes {
        let state = &mut edit.map.state;
        state.history.note_death_or_revival(state.height, node);
        state.liveness.flip(node);
        edit.note(event(node));
    }
    if !nodes.is_empty() {
        edit.change_layout();
        merges::part_the_disturbed(edit);
    }
}
