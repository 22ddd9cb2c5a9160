//! A copy's part in comparing copies: it gives digests of pieces and of long reads, and acts on the verdicts.

use std::sync::Arc;

use countersign_types::command::Effect;
use countersign_types::dispute::DisputeStep;
use countersign_types::order::Seat;
use countersign_types::wire::replica::{Body, Cursor, Digest, Inspection, LongRead};

use super::leader::Leader;
use super::turn::{Finished, Turn};
use crate::range::query::{self, Queried};
use crate::range::state::State;
use crate::range::{disputed, past};
use crate::scrub::digest::{Digests, Hashed};
use crate::work::budget::{Class, WRITE_WORK};
use crate::work::scheduler::Duty;

/// All of a copy that this may touch.
pub struct Scrubbing<'a> {
    pub copy: &'a mut State,
    pub digests: &'a mut Digests,
    pub leader: Option<&'a mut Leader>,
}

impl Scrubbing<'_> {
    pub fn handle(self, from: Seat, body: Body, turn: &mut Turn) {
        let (Self { copy, digests, leader }, env) = (self, turn.env);
        let is_from_leader = copy.leader(env) == Some(from);
        match (body, leader) {
            (Body::Digest(digest), Some(leader)) => {
                let answers = &leader.writes.answers;
                if let Some(digest) =
                    leader.results.handle_digest(copy, (from, *digest), answers, env, turn.out)
                {
                    leader.comparisons.handle_digest(
                        (copy, &mut leader.disputes),
                        (from, digest),
                        env,
                        turn.out,
                    );
                }
            }
            (Body::Disputed, leader) if is_from_leader => {
                digests.lists_rows = true;
                leader.into_iter().for_each(|leader| leader.comparisons.search(None, turn.out));
            }
            // A leader has seen the other copies' digests itself.
            (Body::Diverged { index }, Some(_)) if is_from_leader && index > copy.consistent_at => {
                copy.raft.discard_data(env, &mut turn.out.raft)
            }
            (Body::Diverged { index }, _) if is_from_leader => {
                copy.accused_at = copy.accused_at.max(index.min(copy.raft.log().last().index));
                turn.out.need(Duty::Tick);
            }
            // It was meant for a role that one of the two has since left.
            _ => {}
        }
    }

    /// Starts on the piece that the entry just applied names.
    pub fn hash(self, Inspection { from, .. }: &Inspection, turn: &mut Turn) {
        let (Self { copy, digests, leader }, env) = (self, turn.env);
        let (index, is_awaited) = (copy.applied(), copy.raft.following(env).is_some() || copy.serves());
        if env.local.is_replaying || index <= copy.consistent_at || !is_awaited {
            return;
        }
        let is_listing = digests.lists_rows;
        let Some(task) = digests.begin(copy, from.clone(), env) else { return };
        turn.spawn(Some(task), Finished::Hashed);
        if leader.is_some_and(|leader| leader.comparisons.open(index, from.clone(), is_listing)) {
            // Someone is waiting, so followers should not report only at the next write.
            copy.raft.announce_commit(env, &mut turn.out.raft);
        }
    }

    pub fn handle_hashed(mut self, hashed: Hashed, turn: &mut Turn) {
        self.digests.end(&hashed);
        if let Some(leader) = &mut self.leader {
            leader.comparisons.note_end(hashed.digest.index, hashed.next);
        }
        self.tell_leader(hashed.digest, turn);
    }

    /// Starts on the long read that the entry just applied holds. So does a learner, since it may be a voter by
    /// the time that the digests are counted.
    pub fn read(self, query: Arc<LongRead>, turn: &mut Turn) {
        let (Self { copy, leader, .. }, env) = (self, turn.env);
        let is_awaited = copy.summary.applied.term == copy.raft.term()
            && copy.latest().seat_of(env.me).is_some()
            && !env.local.is_replaying;
        let is_able = copy.applied() > copy.consistent_at;
        let task = (is_awaited && is_able).then(|| query::query_logged(copy, query, env)).flatten();
        match leader {
            Some(_) if task.is_some() => copy.raft.announce_commit(env, &mut turn.out.raft),
            Some(leader) => leader.results.handle_reply(copy.applied(), None, env, turn.out),
            None => {}
        }
        turn.spawn(task, Finished::Queried);
    }

    pub fn handle_read(mut self, (index, reply, hash, confirmation): Queried, turn: &mut Turn) {
        if let Some(leader) = &mut self.leader {
            leader.results.handle_reply(index, Some((reply, hash)), turn.env, turn.out);
        }
        self.tell_leader(
            Digest { index, hash, is_checked: index > self.copy.unchecked_through, rows: None, confirmation },
            turn,
        );
    }

    fn tell_leader(&self, digest: Digest, turn: &mut Turn) {
        if let Some(leader) = self.copy.leader(turn.env) {
            turn.out.send(leader, Body::Digest(Box::new(digest)));
        }
    }

    /// Carries out the entry just applied.
    pub fn follow_dispute(self, step: &DisputeStep, turn: &mut Turn) {
        let Self { copy, leader, .. } = self;
        let rulings = disputed::apply(step, &mut copy.summary);
        if let (DisputeStep::Settle(settlement), [_, ..]) = (step, &rulings[..]) {
            turn.out.acts.push(crate::acts::settled(settlement, copy.range(), turn.env));
        }
        // What each task finds is kept in one turn.
        for some in rulings.chunks(turn.env.budgets.step_rows()) {
            turn.spawn(Some(disputed::turned_down(some.to_vec())), Finished::TurnedDown);
        }
        turn.env.budgets.charge(Class::Apply, rulings.len() * WRITE_WORK);
        for (Cursor { space, key }, value) in rulings {
            past::settle(Effect { space, key, value }, &mut copy.summary, turn.store);
        }
        if let Some(leader) = leader {
            leader.sweeper.start_over();
            leader.comparisons.search_again(turn.out);
            leader.disputes.note_applied(copy, turn.env, turn.out);
            copy.raft.announce_commit(turn.env, &mut turn.out.raft);
        }
    }
}
