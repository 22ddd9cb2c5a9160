//! How many of a router's threads serve clients.
//!
//! Fewer threads send the nodes larger batches and wake less often, so there are only as many as the load calls for. A thread's
//! share of a core does not tell that, since it fills its core with short turns at any high rate. The length of its turns does:
//! requests wait for those. `journal/decisions/threads-by-load.md` has the figures.
//!
//! In a cluster with forwarders, each thread keeps leases from hundreds of nodes, and hardly a message carries two requests. So a
//! further one must also save a wait that counts beside the network's.

use std::time::Duration;

use crate::config::Threads;
use crate::limits::*;

/// What a thread did between its last two sweeps.
#[derive(Clone, Copy, Default)]
pub struct Effort {
    /// Of a core. A thread that gets none is not busy, since more threads would not help it.
    pub busy_percent: usize,
    /// The mean work of a turn.
    pub turn: Duration,
    /// To its forwarders, if it has any. It includes about a turn.
    pub round_trip: Duration,
}

/// One thread's connections and work, as the gateway last saw them.
#[derive(Clone, Copy, Default)]
pub struct Load {
    /// Those that are arriving included.
    pub clients: usize,
    pub anonymous: usize,
    /// Assigned to it, but not yet in its counts.
    pub arriving: usize,
    pub effort: Effort,
}

pub struct Spread {
    threads: Threads,
    /// The first so many are given clients.
    in_use: usize,
    /// For how many sweeps in a row they have been too few, and too many.
    full_sweeps: u32,
    calm_sweeps: u32,
}

impl Spread {
    pub fn new(threads: Threads) -> Self {
        Self { threads, in_use: threads.least, full_sweeps: 0, calm_sweeps: 0 }
    }

    pub fn in_use(&self) -> usize {
        self.in_use
    }

    /// The thread for a client that is new or has left another.
    pub fn choose(&mut self, loads: &[Load]) -> usize {
        self.in_use = self.in_use.max(self.ready_for(clients(loads) + 1));
        (0..self.in_use).min_by_key(|&thread| loads[thread].clients).expect("there is a thread")
    }

    /// A pool of connections may become busy at any moment, so it has threads before it does.
    fn ready_for(&self, clients: usize) -> usize {
        clients.div_ceil(CLIENTS_OF_FIRST_THREADS).clamp(self.threads.least, self.threads.ready)
    }

    /// Call it with each sweep. If clients should move, it returns how many are to leave each thread.
    pub fn review(&mut self, loads: &[Load], idle_percent: impl FnOnce() -> usize) -> Option<Vec<usize>> {
        let busy_percent = loads.iter().map(|load| load.effort.busy_percent).sum::<usize>();
        // A quiet router is spared the asking.
        let idle_percent = if busy_percent < CALM_PERCENT { usize::MAX } else { idle_percent() };
        let round_trip = loads[0].effort.round_trip;
        let long = match idle_percent {
            _ if self.in_use < self.threads.ready => LONG_TURN,
            ..CROWDED_IDLE_PERCENT => Duration::MAX,
            CROWDED_IDLE_PERCENT..ROOMY_IDLE_PERCENT => CROWDED_LONG_TURN.max(round_trip),
            _ => LONG_TURN.max(round_trip / 2),
        };
        let short = match idle_percent {
            _ if self.in_use <= self.threads.ready => SHORT_TURN,
            ..CROWDED_IDLE_PERCENT => CROWDED_SHORT_TURN.max(round_trip / 4),
            _ => SHORT_TURN.max(round_trip / 8),
        };
        let is_full = |Load { clients, effort, .. }: &Load| {
            *clients > 1 && effort.busy_percent >= FULL_PERCENT && effort.turn >= long
        };
        let is_calm = busy_percent < CALM_PERCENT * (self.in_use - 1).max(1)
            || loads.iter().all(|load| load.clients == 0 || load.effort.turn < short);
        let is_full = loads[..self.in_use].iter().any(is_full) && self.in_use < self.threads.most;
        self.full_sweeps = if is_full { self.full_sweeps + 1 } else { 0 };
        self.calm_sweeps = if is_calm && !is_full { self.calm_sweeps + 1 } else { 0 };
        let wanted = match (self.full_sweeps, self.calm_sweeps) {
            (FULL_SWEEPS.., _) => self.in_use + 1,
            (_, CALM_SWEEPS..) => (self.in_use - 1).max(self.ready_for(clients(loads))),
            _ => return None,
        };
        (self.full_sweeps, self.calm_sweeps) = (0, 0);
        let has_grown = wanted > std::mem::replace(&mut self.in_use, wanted);
        let share = if has_grown { clients(loads).div_ceil(wanted) } else { usize::MAX };
        let kept = |thread| if thread < wanted { share } else { 0 };
        Some(
            loads
                .iter()
                .enumerate()
                .map(|(thread, load)| load.clients.saturating_sub(kept(thread)))
                .collect(),
        )
    }
}

fn clients(loads: &[Load]) -> usize {
    loads.iter().map(|load| load.clients).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With its threads, and the percent of a core that is idle.
    struct Router(Spread, Vec<Load>, usize);

    impl Router {
        fn new(threads: Threads, clients: usize) -> Self {
            let mut router = Self(Spread::new(threads), vec![Load::default(); threads.most], 1_000);
            router.connect(clients);
            router
        }

        fn connect(&mut self, clients: usize) {
            for _ in 0..clients {
                let thread = self.0.choose(&self.1);
                self.1[thread].clients += 1;
            }
        }

        /// A minute passes, in which each client keeps so much of a core busy and adds so much to each turn.
        fn run(&mut self, percent: f32, turn_us: u64) -> Vec<usize> {
            for _ in 0..60_000 / SWEEP_EVERY_MS {
                for Load { clients, effort, .. } in &mut self.1 {
                    effort.turn = Duration::from_micros(turn_us * *clients as u64);
                    effort.busy_percent = 100.min((percent * *clients as f32) as usize);
                }
                let leaving = self.0.review(&self.1, || self.2).unwrap_or_default();
                self.1.iter_mut().zip(&leaving).for_each(|(load, count)| load.clients -= count);
                self.connect(leaving.iter().sum());
            }
            self.1.iter().map(|load| load.clients).filter(|&clients| clients > 0).collect()
        }
    }

    #[test]
    fn threads_come_with_the_load_and_go_with_it() {
        let mut router = Router::new(Threads::for_cores(32), 12);
        assert_eq!(router.run(50.0, 10), [12], "a busy thread with short turns");
        assert_eq!(router.run(1.0, 500), [12], "long turns on a crowded machine");
        assert_eq!(router.run(25.0, 500), [3; 4]);
        assert_eq!(router.run(200.0, 5_000), [1; 12]);
        assert_eq!(router.run(0.0, 0), [12]);
    }

    #[test]
    fn a_pool_has_threads_before_it_is_busy_and_no_more_than_the_cores_allow() {
        let threads = |cores| {
            let mut router = Router::new(Threads::for_cores(cores), 2_048);
            [router.run(0.0, 0).len(), router.run(1.0, 20).len()]
        };
        assert_eq!([1, 2, 6, 12, 32].map(threads), [[1, 1], [1, 2], [2, 4], [4, 8], [4, 16]]);
    }

    #[test]
    fn on_crowded_cores_only_very_long_turns_are_worth_a_thread() {
        let mut router = Router::new(Threads::for_cores(6), 120);
        assert_eq!(router.run(3.0, 25), [30; 4]);
        router.2 = 50;
        assert_eq!(router.run(3.0, 20), [60; 2]);
        assert_eq!(router.run(3.0, 80), [60; 2], "no core is free");
        router.2 = 150;
        assert_eq!([router.run(3.0, 25), router.run(3.0, 80)], [vec![60; 2], vec![40; 3]]);
    }

    #[test]
    fn on_a_slow_network_only_turns_that_count_beside_it_are_worth_a_thread() {
        let mut router = Router::new(Threads::for_cores(6), 1_200);
        assert_eq!(router.run(1.0, 10), [300; 4]);
        router.1.iter_mut().for_each(|load| load.effort.round_trip = Duration::from_millis(40));
        assert_eq!([router.run(1.0, 10), router.run(1.0, 40)], [vec![600; 2], vec![400; 3]]);
    }

    #[test]
    fn a_number_that_was_asked_for_stays() {
        let mut router = Router::new(Threads::exactly(3), 6);
        assert_eq!([router.run(0.0, 0), router.run(200.0, 5_000)], [[2; 3]; 2]);
    }
}
