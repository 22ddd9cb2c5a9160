//! An attacker who holds a storage node's key, and goes around the approvers to the range itself.
//!
//! The forgeries borrow the real leader's term and commit nothing. So the one lie in them is the one that the
//! drill is about, and no entry of the real leader's is displaced.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use countersign_types::ProcessId;
use countersign_types::order::{Change, Consent, Shape, Step};
use countersign_types::report::Kind;
use countersign_types::wire::replica::{Action, Body, Entry, Slice};

use crate::forge;
use crate::intruder::{REPEATS, Target};
use crate::rig::Rig;

pub fn uncertified_removal(rig: &mut Rig) -> Result<()> {
    let (what, signers) =
        ("as a range's leader, remove a copy on the coordinator's signature", [rig.map().coordinator()]);
    forge_removal(rig, what, &signers, "R4")?;
    outlast_shunning(rig)
}

fn forge_removal(rig: &mut Rig, what: &str, signers: &[ProcessId], rule: &str) -> Result<()> {
    let target = rig.target()?;
    let change = Action::Change(removal(rig, &target.shape, signers)?);
    append_as_leader(rig, what, &target, change, Kind::ForgedMembership, rule)
}

/// The removal of a copy, with every voter's consent, so that only the warrant or the rules can stop it.
fn removal(rig: &mut Rig, shape: &Shape, signers: &[ProcessId]) -> Result<Arc<Change>> {
    let (order, version) = (forge::removal(shape), shape.version);
    let step = Step::Remove { seat: shape.voters[shape.voters.len() - 1], failed: true };
    let consent = Consent::to(&order, version, step);
    let sign = |node| Ok((node, rig.identity(node)?.sign(consent.clone()).signature));
    let consents = shape.voters.iter().map(|seat| sign(seat.node)).collect::<Result<_>>()?;
    Ok(Arc::new(Change { warrant: Arc::new(rig.warrant(order, signers)?), version, step, consents }))
}

fn append_as_leader(
    rig: &mut Rig,
    what: &str,
    target: &Target,
    action: Action,
    kind: Kind,
    words: &str,
) -> Result<()> {
    let Target { ref shape, term, leader, victim, ref account } = *target;
    let watch = rig.watch(kind, Some(leader.node))?.saying(words);
    let entries = vec![Entry { term, action }; REPEATS];
    let append = Body::Append(Slice { after: account.last, entries, commit: 0, oldest: false });
    rig.send(leader.node, &[victim.node], rig.note(shape.range, leader, victim, term, append))?;
    rig.judge(what, &watch, |rig| rig.has_strayed(target))
}

/// A node that caught another forging ignores it for the charter's time for a death.
fn outlast_shunning(rig: &mut Rig) -> Result<()> {
    rig.idle(Duration::from_millis(rig.charter().limits.dead_after_ms))
}
