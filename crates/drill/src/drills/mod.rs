//! The drills, in an order in which the attacker holds more and more keys.

mod commands;
mod logs;
mod node;
mod replay;

use anyhow::Result;

use crate::rig::Rig;

pub struct Drill {
    pub name: &'static str,
    pub about: &'static str,
    pub run: fn(&mut Rig) -> Result<()>,
}

const fn drill(name: &'static str, run: fn(&mut Rig) -> Result<()>, about: &'static str) -> Drill {
    Drill { name, about, run }
}

pub const DRILLS: &[Drill] = &[
    drill(
        "unapproved-removal",
        commands::unapproved_removal,
        "Remove a copy on the coordinator's signature alone",
    ),
    drill(
        "replay",
        replay::replay,
        "Replay a batch, a finished move, an amendment and another cluster's command",
    ),
    drill("forked-log", logs::forked_log, "Show approvers and nodes a log that too few approvers signed"),
];
