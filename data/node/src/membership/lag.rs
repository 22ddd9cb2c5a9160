//! Finds this node's copies that hold up a move, because they apply their entries too late to consent.
//!
//! A leader could starve a copy of entries, so only those count that it has and knows to be committed.

use std::collections::BTreeMap;

use countersign_raft::{Environment, Index};
use countersign_types::wire::health::MAX_CUT_OFF;
use countersign_types::{Millis, RangeId};

use crate::env::Env;
use crate::range::state::State;

/// For each range that moves, an entry that its copy has yet to apply, and since when that has been committed.
#[derive(Default)]
pub struct Lags(BTreeMap<RangeId, (Index, Millis)>);

impl Lags {
    /// To be called regularly. Returns those that are `dead_after` behind.
    pub fn review<'a>(&mut self, copy_of: impl Fn(RangeId) -> Option<&'a State>, env: &Env) -> Vec<RangeId> {
        let map = env.chain.map();
        let is_moving = |copy: &&State| map.order(copy.range()).is_some_and(|it| it.task.cause().is_some());
        let lag = |copy: &State| {
            let earlier = self.0.get(&copy.range()).copied().filter(|&(index, _)| copy.applied() < index);
            let lag = earlier.unwrap_or((copy.raft.commit().index, env.now()));
            (copy.is_whole() && copy.applied() < lag.0).then_some((copy.range(), lag))
        };
        self.0 = map.ordered().filter_map(copy_of).filter(is_moving).filter_map(lag).collect();
        let is_long = |since: Millis| env.now() - since >= env.limits().dead_after_ms;
        let long = self.0.iter().filter(|&(_, &(_, since))| is_long(since));
        long.map(|(&range, _)| range).take(MAX_CUT_OFF).collect()
    }
}
