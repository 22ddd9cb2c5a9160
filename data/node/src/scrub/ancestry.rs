//! Data that came in a snapshot is compared with the other copies before it counts as a witness of its own.
//!
//! Until then the copy names its ancestors in every digest, and the verdict does not let it confirm them. It asks
//! the leader for one piece after another, so its pass outlasts any change of leader.
//!
//! A learner finishes the pass before it consents to its promotion, since a sound copy is about to be deleted.
//! A repair is not held up, and its copy is compared afterwards, at the node's rate for that.

use std::collections::VecDeque;

use countersign_raft::{Environment, Index};
use countersign_types::order::{Cause, Seat, Task};
use countersign_types::report::Kind;
use countersign_types::wire::replica::{Body, Cursor};
use countersign_types::{CopyId, Millis};

use crate::action::{Action, Actions};
use crate::env::Env;
use crate::limits::*;
use crate::range::state::State;
use crate::work::scheduler::Duty;

#[derive(Default)]
pub struct Ancestry {
    pass: Option<Box<Pass>>,
    /// The entry at which the last pass ended, and the ancestors until then. A wrong row may have been overwritten
    /// before it was compared, so what the copy worked out before that entry stays as doubtful as it was.
    former: Option<Box<(Index, Vec<CopyId>)>>,
}

/// A copy's pass over data that it has from others.
struct Pass {
    ancestors: Vec<CopyId>,
    /// All before this has agreed.
    from: Cursor,
    /// The entries that compared the piece at `from`, each with where the piece ended once it is hashed.
    compared: VecDeque<(Index, Option<Option<Cursor>>)>,
    ask_at: Millis,
    /// Requests since the last verdict.
    unanswered: u32,
    has_said_alone: bool,
}

impl Ancestry {
    /// The copies whose faults this one's data may share.
    pub fn ancestors(&self) -> &[CopyId] {
        self.pass.as_ref().map_or(&[], |pass| &pass.ancestors)
    }

    /// The same, for its result for the entry at `index`.
    pub fn as_of(&self, index: Index) -> &[CopyId] {
        self.former.as_deref().filter(|(end, _)| index <= *end).map_or(self.ancestors(), |(_, former)| former)
    }

    /// The last entry for which that may differ from its present ancestors.
    pub fn vetted_at(&self) -> Index {
        self.former.as_deref().map_or(0, |(end, _)| *end)
    }

    /// All the data has agreed, by the entry at `index`.
    pub fn end_pass(&mut self, index: Index) {
        // A reply from before an earlier pass may still be waiting for its witness.
        let earlier = self.former.take().map_or(Vec::new(), |former| former.1);
        if self.pass.is_some() {
            self.descend_from(&earlier);
        }
        self.former = self.pass.take().map(|pass| Box::new((index, pass.ancestors)));
    }

    /// Notes that some of the data came from these copies, and starts the pass again.
    pub fn descend_from(&mut self, sources: &[CopyId]) {
        let mut ancestors = self.pass.take().map_or(Vec::new(), |pass| pass.ancestors);
        for source in sources.iter().take(MAX_ANCESTORS) {
            if !ancestors.contains(source) && ancestors.len() < MAX_ANCESTORS {
                ancestors.push(*source);
            }
        }
        let pass = Pass {
            ancestors,
            from: Cursor::START,
            compared: VecDeque::new(),
            ask_at: 0,
            unanswered: 0,
            has_said_alone: false,
        };
        self.pass = (!pass.ancestors.is_empty()).then(|| Box::new(pass));
    }

    /// Tells Raft. A copy that has yet to take results on trust could come to be kin of any other.
    pub fn declare(&self, copy: &mut State) {
        if copy.ahead.through.index >= copy.consistent_at {
            return copy.raft.set_ancestors(self.ancestors());
        }
        let members: Vec<_> = copy.latest().members().map(|seat| seat.copy).collect();
        copy.raft.set_ancestors(&members);
    }

    /// Asks for the next piece to be compared, if that is due.
    pub fn ask(&mut self, copy: &State, env: &Env, out: &mut Actions) {
        let Some(pass) = &mut self.pass else { return };
        out.need(Duty::Recheck);
        if copy.raft.is_ready() && env.now() >= pass.ask_at {
            pass.ask_at = env.now() + env.peers.patience(RECHECK_MS);
            pass.unanswered = pass.unanswered.saturating_add(1);
            if let Some(leader) = copy.leader(env) {
                out.send(leader, Body::Compare { from: pass.from.clone() });
            }
            let me = copy.raft.me();
            let mut others = copy
                .latest()
                .voters
                .iter()
                .filter(|it| **it != me && !pass.ancestors.contains(&it.copy))
                .peekable();
            let is_alone = others.peek().is_some() && others.all(|seat| env.is_absent(seat.node));
            if is_alone
                && !pass.ancestors.contains(&me.copy)
                && !std::mem::replace(&mut pass.has_said_alone, true)
            {
                let detail =
                    "it has taken data from the only copy that is left, and keeps what it had before".into();
                out.report(copy.report(Kind::SingleSource, me.node, detail));
            }
        }
    }

    /// Whether this is a learner that must finish its pass before it may be promoted.
    pub fn holds_promotion(&self, copy: &State, env: &Env) -> bool {
        let (shape, order) = (copy.shape(), env.chain.map().order(copy.range()));
        let is_repair =
            order.is_some_and(|order| matches!(order.task, Task::Move { cause: Cause::Repair, .. }));
        // A full disk applies nothing, and the other voters may be kin. Moving off it is the remedy. A source that stays may be lying.
        let is_leaving = |seat: &Seat| {
            order.is_some_and(|it| matches!(it.task, Task::Move { remove, .. } if remove == Some(*seat)))
        };
        let is_hopeless = |pass: &Pass| {
            pass.unanswered > PATIENT_ASKS
                && shape.voters.iter().any(|seat| {
                    env.is_full(seat.node) && (is_leaving(seat) || !pass.ancestors.contains(&seat.copy))
                })
        };
        self.pass.as_ref().is_some_and(|pass| !is_hopeless(pass))
            && shape.learner.is_some_and(|seat| seat.copy == copy.raft.me().copy)
            && !is_repair
            // Any move whose range has a dead voter ends by removing that one.
            && !shape.voters.iter().any(|seat| env.is_dead(seat.node))
    }

    /// The entry at `index` compares the piece that begins at `from`.
    pub fn note_comparing(&mut self, index: Index, from: &Cursor) {
        if let Some(pass) = self.pass.as_mut().filter(|pass| pass.from == *from) {
            pass.compared.truncate(REMEMBERED_COMPARISONS - 1);
            pass.compared.push_front((index, None));
        }
    }

    pub fn note_hashed(&mut self, index: Index, next: Option<&Cursor>) {
        if let Some((_, end)) =
            self.pass.iter_mut().flat_map(|pass| &mut pass.compared).find(|(at, _)| *at == index)
        {
            *end = Some(next.cloned());
        }
    }

    pub fn handle_agreed(&mut self, copy: &State, index: Index, env: &Env, out: &mut Actions) {
        let Some(pass) = &mut self.pass else { return };
        let Some((_, Some(next))) = pass.compared.iter().find(|(at, _)| *at == index).cloned() else {
            return;
        };
        let Some(next) = next else {
            // A disputed row is left out of comparisons, so the copy may still share a fault there.
            if !copy.summary.disputes.is_empty() {
                (pass.ask_at, pass.unanswered) = (env.now() + DISPUTED_RECHECK_MS, 0);
                return;
            }
            tracing::info!(range = copy.range().0, "snapshot compared");
            self.end_pass(index);
            out.need(Duty::Save);
            return out.push(Action::LogChecked);
        };
        pass.compared.clear();
        (pass.from, pass.ask_at, pass.unanswered) = (next, env.now() + RECHECK_MS, 0);
        if self.holds_promotion(copy, env) {
            self.ask_next(copy, env, out)
        } else if !(env.local.is_taking_snapshots && copy.shape().has_voter(env.me)) {
            // Comparing reads each byte on three nodes, so a voter goes slowly while other ranges lack a copy here.
            out.need(Duty::CheckNext)
        }
    }

    pub fn ask_next(&mut self, copy: &State, env: &Env, out: &mut Actions) {
        self.pass.iter_mut().for_each(|pass| pass.ask_at = 0);
        self.ask(copy, env, out);
    }

    pub fn handle_disputed(&mut self) {
        if let Some(pass) = &mut self.pass {
            pass.unanswered = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_pass_makes_no_result_from_before_the_first_independent() {
        let mut ancestry = Ancestry::default();
        for (source, index) in [(1, 10), (2, 12)] {
            ancestry.descend_from(&[CopyId(source)]);
            ancestry.end_pass(index);
        }
        assert!(ancestry.as_of(9).contains(&CopyId(1)) && ancestry.as_of(12).contains(&CopyId(2)));
        assert!(ancestry.as_of(13).is_empty());
    }
}
