//! Keeps the copies' logs within their budget of memory.

use countersign_raft::Index;
use countersign_types::{RangeId, prefetch};
use smallvec::SmallVec;

use super::{Executor, Services, recount, retain};
use crate::limits::*;
use crate::replica::copy::Replica;
use crate::work::budget::Class;

impl Executor {
    /// Stores the copy's entries through `wanted` that another copy lacks. Returns false if the turn has no room for
    /// all of them, unless it `insists`.
    pub fn keep_missed(&mut self, range: RangeId, wanted: Index, insists: bool) -> bool {
        let Self { env, replicas, services: Services { missed, store, .. }, .. } = self;
        let Some(replica) = replicas.get(range) else { return true };
        let (copy, held) = (&replica.state, replica.unwanted_through());
        if held >= wanted {
            return true;
        }
        // A voter that has withdrawn holds entries, but can give neither those nor an image to the third voter.
        let is_sole = copy.is_sole_holder(env) || copy.raft.commits_alone();
        let indexes = (held, wanted, copy.applied());
        while insists || env.budgets.allows(Class::Upkeep) {
            if !missed.keep((range, copy.raft.log()), indexes, (replica.pin(), is_sole), &mut **store, env) {
                return true;
            }
        }
        false
    }

    /// Drops old applied entries while the logs are over their budget. One visit to a copy frees many, but none that came
    /// after it joined the line.
    pub fn trim_logs(&mut self) {
        const MOST_HELD_BACK: usize = 16;
        let (budget, mut held_back) = (self.env.options.log_bytes, 0);
        for visited in 0.. {
            if self.env.local.memory.log <= budget || held_back >= MOST_HELD_BACK {
                break;
            }
            if visited % PREFETCHED_ITEMS == 0 {
                let next = self
                    .retained
                    .iter()
                    .take(PREFETCHED_ITEMS)
                    .filter_map(|&(range, _)| self.replicas.get(range));
                let next: SmallVec<[_; PREFETCHED_ITEMS]> = next.collect();
                next.iter().for_each(|replica| prefetch::value(*replica));
                next.iter().for_each(|replica| replica.state.raft.log().prefetch_oldest());
            }
            let Some(&(range, joined_at)) = self.retained.front() else { break };
            let index = self.replicas.get(range).map_or(0, Replica::older_entries).min(joined_at);
            let is_overfull = self.env.local.memory.log > PINNED_LOG_FACTOR * budget;
            if !self.keep_missed(range, index, is_overfull) {
                break;
            }
            self.retained.pop_front();
            let Some(replica) = self.replicas.get_mut(range) else { continue };
            // A voter that lacks only a few entries must not need an image because the store cannot take them.
            let (held, log) = (replica.unwanted_through(), replica.state.raft.log());
            let is_spared = (log.base().index..index).contains(&held)
                && !is_overfull
                && log.weight() <= budget
                && !self.services.missed.takes(range, &self.env);
            held_back += usize::from(!replica.trim(if is_spared { held } else { index }) || is_spared);
            replica.books.is_retained = false;
            retain(&mut self.retained, replica);
            recount(&mut self.env, replica);
        }
    }
}
