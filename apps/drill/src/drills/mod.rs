//! The drills, in an order in which the attacker holds more and more keys.

pub mod approver;
mod cells;
mod commands;
mod costs;
mod false_stall;
mod flood;
mod forks;
mod funnel;
mod growth;
mod history;
mod logs;
mod merge;
mod node;
mod quorum;
pub mod rack;
mod refusals;
mod replay;
mod router;
mod statements;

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

/// Not listed, since it attempts nothing.
pub const HONEST: Drill = drill("honest-repair", rack::honest, "Lose a rack with no attack, for comparison");

#[rustfmt::skip]
pub const DRILLS: &[Drill] = &[
    drill("unapproved-removal", commands::unapproved_removal, "Remove a copy on the coordinator's word"),
    drill("below-three", commands::below_three, "Leave a range with two copies"),
    drill("two-at-once", commands::two_at_once, "Change several copies in one move"),
    drill("delete-range", commands::delete_range, "Delete a range, and create one over existing keys"),
    drill("false-death", commands::false_death, "Declare a healthy node dead, and a healthy rack"),
    drill("unsigned-amendment", commands::unsigned_amendment, "Change the charter without operators"),
    drill("replay", replay::replay, "Repeat a batch, a move, an amendment and another cluster's command"),
    drill("expiring-head", replay::expiring_head, "Send harmful commands on a head that is about to lapse"),
    drill("forked-log", logs::forked_log, "Show nodes and approvers logs that too few approvers signed"),
    drill("redirect", router::redirect, "Send a router to a node that does not hold the range"),
    drill("frozen-log", router::frozen_log, "Keep a router on a frozen log, and on an old one"),
    drill("false-reports", flood::false_reports, "Accuse honest processes"),
    drill("aim-at-key", funnel::aim_at_key, "Get one chosen key onto a chosen node"),
    drill("funnel", funnel::funnel, "Fill chosen nodes with legal moves"),
    drill("stalled-copy", funnel::stalled_copy, "Accept a copy and stall, and replay the abandoned move"),
    drill("false-stall", false_stall::false_stall, "As a range's leader, call an honest destination stalled"),
    drill("play-dead", funnel::play_dead, "Shift windows with a node that plays dead"),
    drill("cross-cell", cells::cross_cell, "Funnel copies from other cells into a chosen one"),
    drill("kill-cell", cells::kill_cell, "Stop a cell's nodes one by one, to gather its ranges on the rest"),
    drill("silent-coordinator", rack::silent, "Stay silent while a rack is lost"),
    drill("trickle", rack::trickle, "Repair a lost rack as slowly as possible"),
    drill("hidden-moves", rack::hidden_moves, "Hide harmful moves among a lost rack's repairs"),
    drill("flood", flood::flood, "Flood the approvers while a rack is lost"),
    drill("costly-messages", costs::costly_messages, "Stall approvers with huge blocks while a rack is lost"),
    drill("log-flood", growth::log_flood, "With a standby's key and an approver's, fill the log"),
    drill("stuff-log", flood::stuff_log, "With a node's key, fill the log"),
    drill("fickle-node", statements::fickle_node, "With a node's key, fill the log by changing its mind"),
    drill("forged-membership", node::forged_membership, "With a node's key, change members as leader"),
    drill("forged-snapshot", node::forged_snapshot, "With a node's key, change members in a snapshot"),
    drill("trespass", node::trespass, "With a node's key, write to a range that it does not hold"),
    drill("forged-write", node::forged_write, "With a node's key, log a write that no router sent"),
    drill("false-answer", router::false_answer, "As a range's leader, give a router a false reply"),
    drill("forked-range", forks::forked_range, "As a range's leader, give its followers different logs"),
    drill("denied-write", forks::denied_write, "As a follower, deny a write, and elect a copy that lacks it"),
    drill("false-refusal", refusals::false_refusal, "As a range's leader, refuse a write and log it all the same"),
    drill("forced-merge", merge::forced_merge, "With nodes' keys and a coordinator's, force and steer a merge"),
    drill("lying-approver", approver::lying_approver, "With one approver's key, testify, vote and propose"),
    drill("slow-source", history::slow_source, "With one approver's key, send a new router its map slowly"),
    drill("replaced-keys", history::replaced_keys, "Rotate keys, and forge a map and a fork with the old ones"),
    drill("replay-statements", statements::replay_statements, "With a node's key and an approver's, log old statements again"),
    drill("certified-fork", quorum::certified_fork, "With two approvers' keys, fork the log"),
    drill("forged-deaths", quorum::forged_deaths, "With all approvers' keys, certify a healthy rack's death"),
    drill("illegal-block", quorum::illegal_block, "With all approvers' keys, certify an illegal order"),
    drill("split-view", quorum::split_view, "With all approvers' keys, show nodes different logs"),
];
