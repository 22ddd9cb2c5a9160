//! The bounds that the tests on real processes hold, on a clock that no machine can stall.

use countersign_types::command::{Command, Op, Write};
use countersign_types::machine::TICK_MS;
use countersign_types::{Bytes, Millis, ProcessId, RangeId, Role};

use crate::cluster::{Cluster, FIRST};

const PROMISED_MS: Millis = 2_000;
const PATIENCE_MS: Millis = 60_000;

/// Reads, payments and writes on some ranges. None may fail, or wait as long as [`PROMISED_MS`].
struct Traffic {
    keys: Vec<Bytes>,
    sent: usize,
    served: usize,
}

impl Traffic {
    fn on(cluster: &Cluster, ranges: impl IntoIterator<Item = RangeId>) -> Self {
        Self { keys: ranges.into_iter().map(|range| key_in(cluster, range)).collect(), sent: 0, served: 0 }
    }

    fn everywhere(cluster: &Cluster) -> Self {
        Self::on(cluster, cluster.map().ranges())
    }

    fn tick(&mut self, cluster: &mut Cluster) {
        let key = self.keys[self.sent / 3 % self.keys.len()].clone();
        let payment = Write::Adjust { key: key.clone(), delta: 1, floor: None, records: Vec::new() };
        let once = Op::Once { id: self.sent.to_string().into(), write: payment.into() };
        for op in [Op::Get { key: key.clone() }, once, Op::Set { key, value: "1".into() }] {
            cluster.submit_tagged(0, cluster.now_ms(), Command::One(op));
            self.sent += 1;
        }
        self.collect(cluster);
    }

    fn collect(&mut self, cluster: &mut Cluster) {
        cluster.run(TICK_MS);
        let now = cluster.now;
        while let Some((sent_ms, result)) = cluster.dispatcher(0).poll_done(now) {
            let waited_ms = now.steady_ms - sent_ms;
            assert!(result.is_ok() && waited_ms < PROMISED_MS, "{result:?} after {waited_ms} ms");
            self.served += 1;
        }
    }

    fn run(&mut self, cluster: &mut Cluster, duration_ms: Millis) {
        (0..duration_ms / TICK_MS).for_each(|_| self.tick(cluster));
    }

    #[track_caller]
    fn run_until(&mut self, cluster: &mut Cluster, is_so: impl Fn(&Cluster) -> bool) {
        let deadline_ms = cluster.now_ms() + PATIENCE_MS;
        while !is_so(cluster) {
            assert!(cluster.now_ms() < deadline_ms, "it never happened:\n{}", cluster.describe());
            self.tick(cluster);
        }
    }

    fn finish(mut self, cluster: &mut Cluster) {
        self.run(cluster, PROMISED_MS);
        (0..PROMISED_MS / TICK_MS).for_each(|_| self.collect(cluster));
        assert_eq!(self.served, self.sent);
    }
}

fn key_in(cluster: &Cluster, range: RangeId) -> Bytes {
    [&cluster.map().shape(range).unwrap().span.start[..], b"k"].concat().into()
}

/// No order is open, and every voter runs and has applied nearly all that any other has.
fn is_whole(cluster: &Cluster) -> bool {
    let map = cluster.map();
    let is_level = |range| {
        let voters = map.shape(range).unwrap().voters;
        let copies = voters.iter().map(|seat| cluster.copy(seat.node, range).filter(|copy| copy.ready));
        let applied: Option<Vec<_>> = copies.map(|copy| Some(copy?.applied.index)).collect();
        applied.is_some_and(|all| all.iter().max().unwrap() - all.iter().min().unwrap() <= 3)
    };
    map.orders().len() == 0 && map.ranges().all(is_level)
}

/// Its links close, as those of a process that ends do.
fn stop_gracefully(cluster: &mut Cluster, traffic: &mut Traffic, id: ProcessId) {
    if cluster.node(id).is_some() {
        cluster.begin_shutdown(id);
        traffic.run_until(cluster, |it| it.node(id).unwrap().can_stop());
    }
    cluster.stop(id);
    let peers = [Role::Node, Role::Router].map(|role| cluster.with_role(role)).concat();
    peers.into_iter().for_each(|peer| cluster.close_link(peer, id));
}

#[test]
fn a_rolling_restart_and_a_racks_maintenance_fail_no_request() {
    let mut cluster = Cluster::storing_missed(4, 8, 1 << 20);
    cluster.amend(|charter| charter.limits.dead_after_ms = 600_000);
    let mut traffic = Traffic::everywhere(&cluster);
    let all = [Role::Approver, Role::Node].map(|role| cluster.with_role(role)).concat();
    let maintained = (cluster.voters()[0], 10_000);
    for (id, away_ms) in all.into_iter().map(|id| (id, 200)).chain([maintained]) {
        stop_gracefully(&mut cluster, &mut traffic, id);
        traffic.run(&mut cluster, away_ms);
        cluster.start(id);
        traffic.run_until(&mut cluster, is_whole);
    }
    traffic.finish(&mut cluster);
}

#[test]
fn either_old_voter_can_stop_or_fall_silent_the_moment_that_a_repair_ends() {
    for (next, is_graceful) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut cluster = Cluster::new(4, 3);
        let (voters @ [.., lost], mut traffic) = (cluster.voters(), Traffic::everywhere(&cluster));
        traffic.run(&mut cluster, 1_000);
        cluster.crash(lost);
        traffic.run_until(&mut cluster, is_whole);
        assert!(!cluster.map().shape(FIRST).unwrap().has_voter(lost));
        match is_graceful {
            true => stop_gracefully(&mut cluster, &mut traffic, voters[next]),
            false => cluster.crash(voters[next]),
        }
        traffic.finish(&mut cluster);
    }
}

#[test]
fn either_other_voter_can_be_lost_the_moment_that_a_paused_one_has_caught_up() {
    for lost in 0..2 {
        let mut cluster = Cluster::storing_missed(3, 3, 1 << 20);
        cluster.amend(|charter| charter.limits.dead_after_ms = 600_000);
        let (voters @ [.., paused], mut traffic) = (cluster.voters(), Traffic::everywhere(&cluster));
        cluster.stall(&[paused], 0, |cluster| traffic.run(cluster, 6_000));
        traffic.run_until(&mut cluster, is_whole);
        cluster.crash(voters[lost]);
        traffic.finish(&mut cluster);
    }
}

/// Two nodes lose power, and one returns. It may not vote in the ranges that it shares with the other.
#[test]
fn ranges_that_cannot_commit_hold_up_no_other_range() {
    let mut cluster = Cluster::new(4, 20);
    let down = [0, 1].map(|at| cluster.with_role(Role::Node)[at]);
    let has_both =
        |&range: &RangeId| down.iter().all(|&it| cluster.map().shape(range).unwrap().has_voter(it));
    let (stuck, healthy): (Vec<_>, Vec<_>) = cluster.map().ranges().partition(has_both);
    assert!(stuck.len() >= 5 && healthy.len() >= 5);
    let (stuck, mut traffic) = (Traffic::on(&cluster, stuck).keys, Traffic::on(&cluster, healthy));
    down.into_iter().for_each(|node| cluster.lose_power(node));
    cluster.start(down[0]);
    cluster.run(PROMISED_MS);
    let value = Bytes::from(vec![0; 32 << 10]);
    for key in stuck.iter().cycle().take(500) {
        cluster.submit(1, Op::Set { key: key.clone(), value: value.clone() });
        traffic.tick(&mut cluster);
        assert!(cluster.poll_result(1).is_none_or(|result| result.is_err()));
    }
    traffic.finish(&mut cluster);
}
