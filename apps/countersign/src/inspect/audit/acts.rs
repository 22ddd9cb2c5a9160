//! Purges, readers' reads and settlements, as the nodes that took part have recorded them, and what routers record of their users.

use countersign_chain::Lineage;
use countersign_types::acts::{Act, ActKind};
use countersign_types::{Millis, ProcessId, PublicKey};

use super::records::{Deed, Record, USER, operator_name};
use crate::output::SpanText;

/// The nodes that take part in one act record it within this time of one another, unless one of them is down.
const SAME_ACT_MS: Millis = 120_000;

/// One node's word for an act, and who did it.
pub fn describe(act: &Act, witness: ProcessId, lineage: &Lineage) -> (Deed, Vec<String>) {
    let charter = lineage.newest();
    let name = |id: &ProcessId| vec![charter.name(*id).to_owned()];
    let (action, doers) = match &act.kind {
        ActKind::Purge { by, .. } => ("purge", name(by)),
        ActKind::Read { by, .. } => ("read", name(by)),
        ActKind::Unlisted { by, .. } => ("unlisted", name(by)),
        ActKind::Settlement { signers, .. } => {
            ("settle", signers.iter().map(|key| signer(key, lineage)).collect())
        }
        ActKind::Users { .. } => ("list-users", name(&witness)),
        ActKind::User { rights: None, .. } => ("remove-user", name(&witness)),
        ActKind::User { is_new: true, .. } => ("add-user", name(&witness)),
        ActKind::User { .. } => ("change-user", name(&witness)),
        ActKind::AskedPurge { user, .. } | ActKind::AskedPurges { user, .. } => {
            ("ask-purge", [vec![user_name(user)], name(&witness)].concat())
        }
    };
    let mut deed = Deed { action, ranges: Vec::new(), nodes: name(&witness), detail: String::new() };
    if let ActKind::User { name, .. } = &act.kind {
        deed.nodes.push(user_name(name));
    }
    fill_in(&mut deed, act);
    (deed, doers)
}

fn user_name(name: &str) -> String {
    format!("{USER}{name}")
}

/// The operator may have left since.
fn signer(key: &PublicKey, lineage: &Lineage) -> String {
    let knows = |charter: &countersign_types::Charter| charter.operators.contains(key);
    if knows(lineage.newest()) {
        return operator_name(key, lineage.newest());
    }
    let last = lineage.successions().filter(|step| knows(step.charter())).last();
    operator_name(key, last.as_ref().map_or(lineage.first(), |step| step.charter()))
}

fn fill_in(deed: &mut Deed, act: &Act) {
    deed.ranges = act.ranges.iter().copied().collect();
    deed.detail = match &act.kind {
        ActKind::Purge { span, .. } => format!("deleted the keys {}", SpanText::from(span)),
        ActKind::Read { .. } => "read with a reader's key, as a backup does".to_owned(),
        ActKind::Settlement { rows, .. } => format!("decided what disputed rows hold: {rows}"),
        ActKind::Unlisted { count, .. } => {
            format!("copies took {count} more purges or reads than they could list")
        }
        ActKind::Users { count } => {
            format!("its data folder is new, so it lists all its users, and has no others: {count}")
        }
        ActKind::User { name, rights: None, .. } => name.clone(),
        ActKind::User { name, rights: Some(rights), has_new_password, .. } => {
            let password = if *has_new_password { "; new password" } else { "" };
            format!("{name}: {rights}{password}")
        }
        ActKind::AskedPurge { user, span } => {
            format!("{user} asked to delete the keys {}", SpanText::from(span))
        }
        ActKind::AskedPurges { user, count } => {
            format!("{user} asked for {count} more purges than the router could list")
        }
    };
}

/// Adds a record to a listing, in which each act has one line with all the nodes that recorded it.
pub fn list(records: &mut Vec<Record>, record: Record) {
    let recent =
        records.iter_mut().rev().take_while(|earlier| record.time_ms - earlier.time_ms <= SAME_ACT_MS);
    for earlier in record.act.is_some().then_some(recent).into_iter().flatten() {
        if let Some((whole, part)) = earlier.act.as_mut().zip(record.act.as_ref())
            && (earlier.deed.action != "ask-purge" || earlier.proposed_by == record.proposed_by)
            && whole.absorb(part)
        {
            fill_in(&mut earlier.deed, whole);
            earlier.deed.nodes.extend(record.deed.nodes);
            earlier.deed.nodes.sort();
            return earlier.deed.nodes.dedup();
        }
    }
    records.push(record);
}
