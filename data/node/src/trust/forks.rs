//! What a node reports when the copies of a range are found to hold different histories.

use countersign_types::ProcessId;
use countersign_types::report::Kind;

use crate::action::Action;
use crate::env::Env;
use crate::range::state::State;

/// No copy can tell who has lied: the other copy, or a leader that gave the two different entries.
pub fn at_odds(copy: &State, other: ProcessId, env: &Env) -> Action {
    let charter = env.chain.charter();
    let leader = copy.raft.known_leader().map_or("no known leader", |seat| charter.name(seat.node));
    let detail =
        format!("its copy here and that on {} hold different histories, under {leader}", charter.name(other));
    Action::Report(copy.report(Kind::ForkedRange, None, detail).into())
}

pub fn dropped(copy: &State) -> Action {
    let detail =
        "it drops writes that it had confirmed, since two other voters have gone on without them".into();
    Action::Report(copy.report(Kind::WritesDropped, copy.raft.me().node, detail).into())
}
