//! What a copy has said that its disk does not back yet, as lines for the [notebook](super::notebook).

use countersign_raft::Raft;
use countersign_types::Feature;

use crate::env::Env;
use crate::range::state::Verified;
use crate::storage::record::Line;

pub fn unsaved(raft: &Raft<Verified>, env: &Env) -> Vec<Line> {
    let mut lines = Vec::new();
    // UNTIL-SIGNED: the release before would keep a line for its own node for ever.
    let is_known = |peer| peer != env.me || env.chain.map().charter().has(Feature::KeptWords);
    raft.unsaved(|peer, bond, deposit| lines.extend(is_known(peer).then_some((peer, bond, deposit))));
    lines
}

/// For a copy that is about to give its word.
pub fn jot(raft: &Raft<Verified>, env: &mut Env) {
    unsaved(raft, env).into_iter().for_each(|line| env.local.notebook.jot(line));
}
