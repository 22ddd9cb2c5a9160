//! More payments than the nodes can take. Each node takes only so many of the routers' writes in a tick, and the rest queue for it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use countersign_types::command::{Mark, Route};
use countersign_types::machine::TICK_MS;
use countersign_types::{Bytes, RangeId};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;

use super::*;

const WRITES_PER_TICK: isize = 25;
/// What three nodes can serve of payments with two legs, each of which takes about four writes.
const PEAK_PER_TICK: usize = 18;

struct Link {
    /// With the time at which each arrives.
    queue: VecDeque<(Millis, Sent)>,
    writes_per_tick: isize,
    credit: isize,
}

struct Payment {
    ranges: Vec<RangeId>,
    /// Their leaders.
    nodes: Vec<ProcessId>,
    sent_ms: Millis,
    /// How long it took.
    result: Option<(Millis, Result<(), Failure>)>,
}

struct Crowd {
    cluster: Cluster,
    links: BTreeMap<ProcessId, Link>,
    delay_ms: Millis,
    legs: usize,
    /// How many legs in three are of the busy customers, and how many of those there are.
    busy: (u32, u32),
    /// Of each payment.
    watches: Vec<(Bytes, Mark)>,
    random: Random,
    payments: Vec<Payment>,
}

#[derive(Debug)]
struct Figures {
    served: usize,
    failed: usize,
    p99_ms: Millis,
    refusals_p99_ms: Millis,
}

fn writes_in(sent: &Sent) -> Option<isize> {
    let Message::Client(ClientMessage::Writes { writes, .. }) = &sent.message else { return None };
    Some(writes.iter().count() as isize)
}

impl Crowd {
    fn new(nodes: usize, seed: u64) -> Self {
        let mut cluster = Cluster::new(nodes, 4 * nodes);
        cluster.log_bytes = 64 << 20;
        cluster.lose(|sent| writes_in(sent).is_some());
        let link = || Link { queue: VecDeque::new(), writes_per_tick: WRITES_PER_TICK, credit: 0 };
        let links = cluster.with_role(Role::Node).into_iter().map(|node| (node, link())).collect();
        let random = Random::seed_from_u64(seed);
        Self {
            cluster,
            links,
            delay_ms: 0,
            legs: 2,
            busy: (0, 0),
            watches: Vec::new(),
            random,
            payments: Vec::new(),
        }
    }

    fn customer(&mut self) -> Bytes {
        let is_busy = self.random.random_ratio(self.busy.0, 3);
        let number = self.random.random_range(0..if is_busy { self.busy.1 } else { u32::MAX });
        bytes(&format!("k{:09}-{number}", number as usize % self.cluster.map().range_count()))
    }

    fn pay(&mut self) {
        let keys = Vec::from_iter((0..self.legs).map(|_| self.customer()));
        let (map, now, tag) = (self.cluster.map(), self.cluster.now, self.payments.len());
        let ranges = keys.iter().map(|key| map.route(Route::At(key))).collect();
        let nodes = keys.iter().filter_map(|key| self.cluster.router(tag % 2).likely_leader(key)).collect();
        let steps =
            keys.into_iter().map(|key| Step { key, kind: StepKind::Adjust { delta: 1, floor: Some(0) } });
        let mut command = atomic(Vec::from_iter(steps));
        if !self.watches.is_empty() {
            command = Command::Atomic { watches: self.watches.clone(), ops: command.ops().to_vec() };
        }
        self.payments.push(Payment { ranges, nodes, sent_ms: now.steady_ms, result: None });
        self.cluster.dispatcher(tag % 2).submit_across(now, tag as u64, command);
    }

    /// Returns the numbers of the payments that it has offered.
    fn run(&mut self, duration_ms: Millis, per_tick: usize) -> Range<usize> {
        let first = self.payments.len();
        for _ in 0..duration_ms / TICK_MS {
            (0..per_tick).for_each(|_| self.pay());
            self.cluster.run(TICK_MS);
            self.links.values_mut().for_each(|link| link.credit = link.credit.min(0) + link.writes_per_tick);
            while self.deliver() {}
            self.cluster.history.clear();
            let now = self.cluster.now;
            for router in 0..2 {
                while let Some((tag, result)) = self.cluster.dispatcher(router).poll_done(now) {
                    let payment = &mut self.payments[tag as usize];
                    payment.result = Some((now.steady_ms - payment.sent_ms, result.map(drop)));
                }
            }
        }
        first..self.payments.len()
    }

    /// Returns whether any node has taken anything.
    fn deliver(&mut self) -> bool {
        let (now_ms, mut taken) = (self.cluster.now_ms(), Vec::new());
        for sent in self.cluster.lost.drain(..) {
            self.links.get_mut(&sent.to).unwrap().queue.push_back((now_ms + self.delay_ms, sent));
        }
        for Link { queue, credit, .. } in self.links.values_mut() {
            while let Some((_, sent)) = queue.pop_front_if(|(due_ms, _)| *due_ms <= now_ms && *credit > 0) {
                *credit -= writes_in(&sent).unwrap();
                taken.push(sent);
            }
        }
        self.cluster.deliver_again(&taken);
        self.cluster.deliver_all();
        !taken.is_empty()
    }

    fn figures(&self, numbers: Range<usize>, is_such: impl Fn(&Payment) -> bool) -> Figures {
        let results = self.payments[numbers].iter().filter(|it| is_such(it));
        let results = results.map(|it| it.result.clone().expect("it has had its time"));
        let (served, failed): (Vec<_>, Vec<_>) = results.partition(|(_, result)| result.is_ok());
        let p99_ms = |results: &[(Millis, _)]| {
            let mut times = Vec::from_iter(results.iter().map(|it| it.0));
            times.sort_unstable();
            times.get(times.len() * 99 / 100).copied().unwrap_or(0)
        };
        let (p99_ms, refusals_p99_ms) = (p99_ms(&served), p99_ms(&failed));
        let figures = Figures { served: served.len(), failed: failed.len(), p99_ms, refusals_p99_ms };
        println!("{figures:?}");
        figures
    }

    /// Offers three times the peak, and then 60% of it, at which all must be as before within 5 s. Returns the figures of the
    /// overload's second half, and what could have been served in that time.
    fn overload(&mut self, peak_per_tick: usize) -> (Figures, usize) {
        let usual = peak_per_tick * 3 / 5;
        self.run(1_000, usual);
        let before = self.run(1_000, usual);
        self.run(3_000, 3 * peak_per_tick);
        let during = self.run(3_000, 3 * peak_per_tick);
        self.run(5_000, usual);
        let after = self.run(1_000, usual);
        self.run(4_000, 0);
        let [before, during, after] = [before, during, after].map(|it| self.figures(it, |_| true));
        assert!(
            before.failed + after.failed == 0 && after.p99_ms <= 2 * before.p99_ms + TICK_MS,
            "{after:?}"
        );
        (during, peak_per_tick * (3_000 / TICK_MS as usize))
    }

    fn bears_overload(&mut self, peak_per_tick: usize) {
        let (during, most) = self.overload(peak_per_tick);
        assert!(5 * during.served >= 4 * most && during.refusals_p99_ms < 1_000, "{during:?}");
        let mut failures = self.payments.iter().filter_map(|it| it.result.clone()?.1.err());
        assert!(failures.all(|it| it == Failure::Overloaded));
    }
}

#[test]
fn at_three_times_the_peak_most_of_the_peak_is_served_and_the_rest_refused_soon() {
    Crowd::new(3, 1).bears_overload(PEAK_PER_TICK);
}

/// Without the lines for jammed keys, hundreds of payments wait for each other's locks, and go on doing so after the overload.
#[test]
fn half_of_the_peak_is_served_though_most_payments_need_some_of_a_few_customers() {
    let mut crowd = Crowd { legs: 4, busy: (1, 50), ..Crowd::new(3, 2) };
    let (during, most) = crowd.overload(PEAK_PER_TICK / 2);
    assert!(2 * during.served >= most, "{during:?}");
}

/// Each payment locks one of them and waits for the other, so they too form chains unless they run together.
#[test]
fn a_few_customers_who_pay_each_other_are_served_beyond_the_peak_of_single_payments() {
    let mut crowd = Crowd { busy: (3, 50), ..Crowd::new(3, 7) };
    let (during, most) = crowd.overload(PEAK_PER_TICK);
    assert!(during.served >= most, "{during:?}");
}

#[test]
fn overload_is_borne_when_payments_of_busy_customers_have_watches_and_cannot_run_together() {
    let mut crowd = Crowd { legs: 2, busy: (3, 20), ..Crowd::new(3, 6) };
    let key = bytes("never written");
    let Ok(Reply::Mark(mark)) = crowd.cluster.ask(0, Command::Watch { keys: vec![key.clone()] }) else {
        panic!()
    };
    crowd.watches = vec![(key, mark)];
    crowd.bears_overload(PEAK_PER_TICK / 3);
}

/// Each node must have 400 writes on their way to be kept busy.
#[test]
fn overload_is_borne_over_long_links_too() {
    let mut crowd = Crowd { delay_ms: 160, ..Crowd::new(3, 3) };
    crowd.links.values_mut().for_each(|link| link.writes_per_tick *= 2);
    crowd.bears_overload(2 * PEAK_PER_TICK);
}

#[test]
fn a_starved_node_holds_up_only_the_payments_that_need_it() {
    let mut crowd = Crowd::new(6, 4);
    let before = crowd.run(2_000, PEAK_PER_TICK);
    let starved = *crowd.links.keys().next().unwrap();
    crowd.links.get_mut(&starved).unwrap().writes_per_tick = 4;
    let during = crowd.run(6_000, PEAK_PER_TICK);
    crowd.run(4_000, 0);
    let late = (during.start + during.end) / 2..during.end;
    let own = crowd.figures(late, |it| it.nodes.contains(&starved));
    let [before, others] = [before, during].map(|it| crowd.figures(it, |it| !it.nodes.contains(&starved)));
    assert!(others.failed == 0 && others.p99_ms <= 2 * before.p99_ms, "{others:?}");
    assert!(own.served >= 3_000 / TICK_MS as usize && own.failed > own.served, "{own:?}");
}

#[test]
fn ranges_that_are_down_hold_up_no_others_and_their_backlog_does_not_outlast_them() {
    let mut crowd = Crowd::new(6, 5);
    let before = crowd.run(2_000, PEAK_PER_TICK);
    let down = Vec::from_iter(crowd.cluster.voters().into_iter().take(2));
    let map = crowd.cluster.map();
    let is_down = |&range: &_| map.voters(range).iter().filter(|it| down.contains(&it.node)).count() == 2;
    let stopped = Vec::from_iter(map.ranges().filter(is_down));
    crowd.cluster.paused.extend(&down);
    crowd.run(2_000, PEAK_PER_TICK);
    let during = crowd.run(800, PEAK_PER_TICK);
    crowd.cluster.paused.clear();
    crowd.run(5_000, PEAK_PER_TICK);
    let after = crowd.run(1_000, PEAK_PER_TICK);
    crowd.run(4_000, 0);
    let is_spared = |it: &Payment| !it.ranges.iter().any(|range| stopped.contains(range));
    let during = crowd.figures(during, is_spared);
    let [before, after] = [before, after].map(|it| crowd.figures(it, |_| true));
    assert!(during.served > 100 && during.failed == 0 && during.p99_ms <= 200, "{during:?}");
    assert!(after.failed == 0 && after.p99_ms <= 2 * before.p99_ms + TICK_MS, "{after:?}");
}
