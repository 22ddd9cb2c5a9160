//! Evens out the nodes' work when a few ranges carry much of it.
//!
//! Each node counts its work, and tells it in pongs. A leader whose heavy range lies on unevenly loaded nodes hands it to
//! the voter that would leave them most even. One that is too heavy for any choice to help splits first.

use countersign_raft::Environment;
use countersign_types::{Millis, ProcessId, RangeId};
use smallvec::SmallVec;

use crate::executor::Executor;
use crate::heat::{Cost, least_work};
use crate::limits::*;
use crate::work::scheduler::Duty;

#[derive(Default)]
pub struct Balancer {
    /// All the node's work when the period began.
    worked: u64,
    /// The periods in a row for which it has found an uneven load, and done nothing.
    uneven_periods: u32,
}

/// A heavy range that this node leads.
struct Heavy {
    range: RangeId,
    cost: Cost,
    /// Its voters with their work in a second, from this node on, in the order in which routers ask them.
    voters: SmallVec<[(ProcessId, u64); 6]>,
}

impl Heavy {
    fn loads(&self) -> impl Iterator<Item = u64> + Clone {
        self.voters.iter().map(|&(_, load)| load)
    }

    fn mean(&self) -> u64 {
        self.loads().sum::<u64>() / self.voters.len() as u64
    }

    fn is_uneven(&self, least: u64) -> bool {
        self.loads().any(|load| load > self.mean() + least.max(self.mean() / UNEVEN_ONE_IN))
    }

    /// The voters' loads, if the one at this position led.
    fn loads_under(&self, leader: usize) -> impl Iterator<Item = u64> {
        let count = self.voters.len();
        let share = move |voter: usize, leader: usize| match (voter + count - leader) % count {
            0 => self.cost.total(),
            rank if rank <= count / 2 => self.cost.reads,
            _ => 0,
        };
        let loads = self.loads().enumerate();
        loads.map(move |(voter, load)| load.saturating_sub(share(voter, 0)) + share(voter, leader))
    }

    /// The position of the voter that should lead instead, after what that gains. Squares count, and not only the
    /// busiest, since a leader and its second are often equally busy and it takes a change for each.
    fn relief(&self) -> Option<(u128, usize)> {
        let squares = |leader| self.loads_under(leader).map(|load| u128::from(load).pow(2)).sum::<u128>();
        let most = self.loads().max()?;
        let harmless =
            |&leader: &usize| self.loads_under(leader).all(|load| load <= most + most / UNEVEN_ONE_IN / 2);
        let gain = |leader| Some((squares(0).checked_sub(squares(leader))?, leader));
        let best = (1..self.voters.len()).filter(harmless).filter_map(gain).max();
        best.filter(|&(gain, _)| gain >= squares(0) / RELIEF_ONE_IN)
    }

    /// Takes in the loads that follow if another range changes its leader.
    fn follow(&mut self, other: &Self, leader: usize) {
        for (&(node, _), load) in other.voters.iter().zip(other.loads_under(leader)) {
            self.voters.iter_mut().filter(|voter| voter.0 == node).for_each(|voter| voter.1 = load);
        }
    }
}

impl Balancer {
    pub fn tick(&mut self, executor: &mut Executor) {
        let env = &mut executor.env;
        let (elapsed_ms, least) = (env.now() - env.local.weighed_at, least_work(env));
        if elapsed_ms < WEIGH_MS {
            return;
        }
        let worked = env.budgets.total() + REQUEST_WORK * env.local.requests.get();
        env.local.work_per_s = (worked - std::mem::replace(&mut self.worked, worked)) * 1000 / elapsed_ms;
        env.local.weighed_at = env.now();

        let mut uneven = weigh(executor, elapsed_ms);
        uneven.retain(|heavy| heavy.is_uneven(least));
        self.uneven_periods = if uneven.is_empty() { 0 } else { self.uneven_periods + 1 };
        uneven.retain(|heavy| {
            let is_huge = heavy.cost.total() >= heavy.mean() / HUGE_ONE_IN;
            executor.call(heavy.range, |replica, turn| replica.offer_relief(is_huge, turn)) == Some(true)
        });
        // The others' figures are a period old. So the busiest node acts first, and none before they show the last change.
        uneven.retain(|heavy| {
            let busier = heavy.loads().filter(|&load| load > heavy.voters[0].1).count() as u32;
            self.uneven_periods >= UNEVEN_PERIODS * (1 + busier)
        });
        while let Some(((_, leader), at)) =
            (0..uneven.len()).filter_map(|at| Some((uneven[at].relief()?, at))).max()
        {
            let chosen = uneven.swap_remove(at);
            executor.call(chosen.range, |replica, turn| replica.relieve(chosen.voters[leader].0, turn));
            uneven.iter_mut().for_each(|heavy| heavy.follow(&chosen, leader));
            uneven.retain(|heavy| heavy.is_uneven(least));
            self.uneven_periods = 0;
        }
    }
}

/// The heavy ranges whose voters have all told their loads lately. Those voters are asked again.
fn weigh(executor: &mut Executor, elapsed_ms: Millis) -> Vec<Heavy> {
    let hot: Vec<_> = std::iter::from_fn(|| executor.next(Duty::Weigh)).collect();
    let weigh = |range| {
        let cost = executor.ask(range, |replica, turn| replica.weigh(elapsed_ms, turn.env))??;
        let (env, shape) = (&mut executor.env, executor.replicas.state(range)?.latest());
        let mut nodes: SmallVec<[_; 6]> = shape.succession().collect();
        let own = nodes.iter().position(|&node| node == env.me)?;
        nodes.rotate_left(own);
        nodes[1..].iter().for_each(|&node| env.peers.probe(node));
        let load = |&node| match node == env.me {
            true => Some((node, env.local.work_per_s)),
            false => Some((node, env.peers.work_per_s(node, env.now())?)),
        };
        Some(Heavy { range, cost, voters: nodes.iter().map(load).collect::<Option<_>>()? })
    };
    hot.into_iter().filter_map(weigh).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn heavy(reads: u64, writes: u64, loads: &[u64]) -> Heavy {
        let voters = (0..).map(ProcessId).zip(loads.iter().copied()).collect();
        Heavy { range: RangeId(0), cost: Cost { reads, writes }, voters }
    }

    #[test]
    fn a_range_goes_to_the_voter_that_leaves_the_loads_most_even() {
        let leader = |loads: &[u64]| heavy(20, 5, loads).relief().map(|(_, leader)| leader);
        assert_eq!(leader(&[100, 70, 40]), Some(1));
        // Its reads are the second's burden too.
        assert_eq!(leader(&[70, 100, 40]), Some(2));
        assert_eq!(leader(&[100, 100, 40, 40, 40]), Some(2));
    }

    #[test]
    fn a_range_that_would_only_overload_another_node_stays() {
        let alone = heavy(80, 20, &[100, 80, 0]);
        assert!(alone.is_uneven(10) && alone.relief().is_none());
    }

    #[test]
    fn small_differences_are_not_uneven() {
        assert!(!heavy(20, 5, &[105, 100, 95]).is_uneven(1));
        assert!(!heavy(20, 5, &[100, 50, 0]).is_uneven(60));
    }
}
