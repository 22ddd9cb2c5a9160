//! A copy's part in comparing copies: it gives digests of long reads, and acts on verdicts and settlements.

use std::sync::Arc;

use countersign_kv as kv;
use countersign_raft::Environment;
use countersign_types::command::Effect;
use countersign_types::dispute::DisputeStep;
use countersign_types::order::Seat;
use countersign_types::wire::raft::UNCHAINED;
use countersign_types::wire::replica::{Body, Cursor, Digest, LongRead};

use super::leader::Leader;
use super::turn::{Finished, Turn};
use crate::range::changes::{self, Change};
use crate::range::disputed;
use crate::range::query::{self, Queried};
use crate::range::shed::ShedWrites;
use crate::range::stamps::{self, Fed};
use crate::range::state::State;
use crate::scrub::comparison::Comparison;
use crate::work::budget::{Class, WRITE_WORK};
use crate::work::scheduler::Duty;

/// All of a copy that this may touch.
pub struct Scrubbing<'a> {
    pub copy: &'a mut State,
    pub comparison: &'a mut Comparison,
    pub leader: Option<&'a mut Leader>,
}

impl Scrubbing<'_> {
    pub fn handle(self, from: Seat, body: Body, turn: &mut Turn) {
        let (Self { copy, comparison, leader }, env) = (self, turn.env);
        let is_from_leader = copy.leader(env) == Some(from);
        match (body, leader) {
            (Body::Digest(digest), Some(leader)) => {
                leader.results.handle_digest(copy, from.node, *digest, turn.env, turn.out)
            }
            (Body::Listing(listing), Some(leader)) => {
                comparison.handle_listing((copy, &mut leader.disputes), (from, *listing), env, turn.out)
            }
            (Body::Diverged { index }, None) if is_from_leader => {
                copy.note_accused(index.min(copy.raft.log().last().index), turn.out)
            }
            // It was meant for a role that one of the two has since left.
            _ => {}
        }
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
        // A copy that is behind applies entries that it has yet to pass.
        let confirmation = confirmation.filter(|_| self.copy.raft.may_answer());
        if let Some(leader) = self.copy.leader(turn.env) {
            turn.out.send(leader, Body::Digest(Box::new(Digest { index, hash, confirmation })));
        }
    }

    /// Carries out the entry just applied.
    pub fn follow_dispute(self, step: &DisputeStep, turn: &mut Turn) {
        let Self { copy, comparison, leader } = self;
        let rulings = disputed::apply(step, &mut copy.summary, turn.out);
        if let DisputeStep::Forget(_) = step {
            copy.shed = ShedWrites::unknown(&copy.summary, turn.env.now());
        }
        if let (DisputeStep::Settle(settlement), [_, ..]) = (step, &rulings[..]) {
            turn.out.acts.push(crate::acts::settled(settlement, copy.range(), turn.env));
        }
        // What each task finds is kept in one turn.
        for some in rulings.chunks(turn.env.budgets.step_rows()) {
            turn.spawn(Some(disputed::turned_down(some.to_vec())), Finished::TurnedDown);
        }
        turn.env.budgets.charge(Class::Apply, rulings.len() * WRITE_WORK);
        let rows = Vec::from_iter(rulings.into_iter().map(|(Cursor { space, key }, value)| Effect {
            space,
            key,
            value,
        }));
        rows.iter()
            .for_each(|row| changes::store(Change::Ruling(row.clone()), &mut copy.summary, turn.store));
        let mut recorded = Vec::new();
        for row in &rows {
            let is_agreed = |lock: &Effect| {
                copy.summary.disputes.iter().all(|it| (it.row.space, &it.row.key) != (lock.space, &lock.key))
            };
            let lock = kv::locks::rulings::marked_lock(row, turn.store).expect("locks are in memory");
            match lock.filter(|it| copy.summary.meaning > kv::FIRST_MEANING && is_agreed(it)) {
                Some(lock) => changes::store(Change::Ruling(lock), &mut copy.summary, turn.store),
                None => recorded.push(row.clone()),
            }
        }
        // An earlier release may have applied it on another copy, and gave it no stamp.
        if !rows.is_empty() && copy.summary.chain != UNCHAINED {
            let (stamp, records) = (
                copy.summary.meaning.limit(copy.summary.stamp.after(Default::default())),
                stamps::rulings(&recorded, &copy.shape().span),
            );
            changes::note(
                Fed { stamp, records: Some(records), may_change: true, marking: None },
                &mut copy.summary,
                turn.store,
                turn.env,
            );
        }
        turn.out.need(Duty::Tick);
        if let Some(leader) = leader {
            leader.sweeper.start_over();
            // Commands that ran on disputed rows may have written others.
            comparison.suspect(turn.out);
            leader.disputes.note_applied(copy, turn.env, turn.out);
            copy.raft.announce_commit(turn.env, &mut turn.out.raft);
        }
    }
}
