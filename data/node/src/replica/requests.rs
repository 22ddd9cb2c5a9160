//! A copy's part in the requests of routers: it serves them, keeps them until it can, or names its leader.

use countersign_raft::Index;
use countersign_types::Millis;
use countersign_types::command::Route;
use countersign_types::disk::{DiskError, Store};
use countersign_types::wire::client::{Basis, Outcome, Wanted};

use super::copy::Replica;
use super::leader::Served;
use super::readers::Readers;
use super::turn::Turn;
use crate::action::{Action, Actions};
use crate::env::Env;
use crate::limits::PREFETCHED_KEYS;
use crate::range::call::Call;
use crate::range::gate::{self, Service};
use crate::range::owed;
use crate::range::query::{self, Query, Read};
use crate::transfer::pace;
use crate::work::scheduler::Duty;

impl Replica {
    pub fn serve(&mut self, call: &mut Call, turn: &mut Turn) -> Served {
        let raft = &mut self.state.raft;
        let worked = turn.env.budgets.total();
        let served = match &mut self.leader {
            Some(leader) => leader.serve(&mut self.state, call, turn).inspect(|served| {
                if matches!(served, Served::Write(_)) && !std::mem::replace(&mut call.is_counted, true) {
                    leader.splits.count_request(
                        call.command.route(),
                        turn.env.budgets.total() - worked,
                        turn.out,
                    );
                }
            }),
            None if raft.is_candidate() => Ok(Served::Wait),
            None => {
                raft.check_leader(turn.env, &mut turn.out.raft);
                Ok(Served::Refused(Outcome::NotLeader(raft.likely_leader(turn.env))))
            }
        };
        served.unwrap_or_else(|error| {
            // The node stops without sending anything.
            turn.out.push(Action::Halt(error));
            Served::Refused(Outcome::NotHere)
        })
    }

    /// Gives a claim or an opinion, if the copy is in a position to. Nothing that it does needs settling.
    pub fn read(
        &mut self,
        read: &Read,
        store: &mut dyn Store,
        env: &Env,
        out: &mut Actions,
    ) -> Result<Query, DiskError> {
        let copy = &self.state;
        match (read.wanted, &mut self.leader) {
            _ if !read.command.is_comparable() => Ok(Query::Unfit),
            (Wanted::Claim, Some(leader)) => leader.claim(copy, read, store, env, out),
            (Wanted::Opinion, None)
                if copy.may_serve(Service::Opinion, env)
                    && gate::refusal(copy, None, read.command).is_none() =>
            {
                self.consents.note_request(env);
                query::opinion(copy, read, store, env)
            }
            _ => Ok(Query::Unfit),
        }
    }

    /// The basis on which it answers a read of these keys of one group, if nothing stands in the way.
    #[inline(always)]
    pub fn read_plainly(
        &mut self,
        (wanted, after): (Wanted, Index),
        keys: &[&[u8]],
        work: usize,
        env: &Env,
        out: &mut Actions,
    ) -> Option<Basis> {
        let (copy, route) = (&self.state, Route::At(keys[0]));
        if !copy.holds(route) || !gate::refuses_nothing(copy, self.leader.as_ref().map(|it| &it.disputes)) {
            return None;
        }
        match (wanted, &mut self.leader) {
            _ if after > 0 && owed::is_awaited(copy, after) => None,
            (Wanted::Claim, Some(leader)) if copy.may_serve(Service::Claim, env) => {
                leader.splits.count_request(route, work as u64, out);
                let keys = || keys.iter().copied();
                let unapplied =
                    || Some((copy.ahead.writes_to(keys(), PREFETCHED_KEYS)?, copy.ahead.through.index));
                query::claim_basis(copy, (leader.writes.changed_at(copy, keys()), after), unapplied, env)
            }
            (Wanted::Opinion, None) if copy.may_serve(Service::Opinion, env) => {
                self.consents.note_request(env);
                query::basis(copy, copy.ahead.through.index, env)
            }
            _ => None,
        }
    }

    /// Keeps a read until the copy has reached the entry that it waits for.
    pub fn hold_read(&mut self, call: Call, turn: &mut Turn) {
        Readers::add(&mut self.readers, call, &self.state, turn);
    }

    /// Keeps a request until the copy can serve it, or knows who does.
    pub fn hold(&mut self, call: Call, Turn { env, out, .. }: &mut Turn) {
        if !env.may_hold(self.waiting_bytes, call.weight()) {
            return out.push(Action::Respond(call.from, call.ticket.number, Outcome::Overloaded));
        }
        self.waiting_bytes += call.weight();
        self.waiting.push(call.kept());
    }

    #[cold]
    pub(super) fn review_waiting(&mut self, turn: &mut Turn) {
        let (env, copy) = (turn.env, &self.state);
        let is_paused =
            || copy.raft.leads() && !copy.may_serve(Service::Entry, env) && copy.raft.expects_majority(env);
        if self.leader.is_some() && gate::holds_changes(copy, env) {
            turn.out.need(Duty::Tick);
        } else if !copy.raft.is_candidate() && !is_paused() {
            if copy.pace.is_some() {
                pace::refuse_abandoned(&mut self.waiting, turn.out);
            }
            self.release_waiting(turn);
        }
    }

    pub(super) fn release_waiting(&mut self, turn: &mut Turn) {
        self.waiting_bytes = 0;
        turn.spawned.released.extend(std::mem::take(&mut self.waiting));
    }

    /// Ends a period of counting, and returns its requests a second.
    pub fn count_load(&mut self, elapsed_ms: Millis, Turn { env, out, .. }: &mut Turn) -> u32 {
        self.leader.as_mut().map_or(0, |leader| leader.splits.count_load(&self.state, elapsed_ms, env, out))
    }
}
