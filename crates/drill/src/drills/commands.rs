//! Commands that no coordinator may give. Each is one flaw away from legal, so one rule stands in its way.

use anyhow::Result;
use countersign_rules::{Command, Map, Refusal};
use countersign_types::order::Cause;

use crate::coordinator::{idle_ranges, request, voters};
use crate::rig::Rig;

pub fn unapproved_removal(rig: &mut Rig) -> Result<()> {
    let (what, copies) = ("ask approvers to remove a copy and add none", rig.charter().limits.copies);
    rig.attempt(what, &if copies == 3 { Refusal::TooFewVoters } else { Refusal::WrongCopyCount }, removal)?;
    super::node::uncertified_removal(rig)
}

fn removal(map: &Map) -> Option<Command> {
    let range = idle_ranges(map).next()?;
    Some(Command::Move(request(map, range, &voters(map, range)[..1], &[], Cause::Resize)))
}
