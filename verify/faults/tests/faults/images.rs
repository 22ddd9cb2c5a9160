//! A copy that came in an image is as good as any other at once, and a repair ends however busy its range is.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{fs, slice, thread};

use countersign_faults::{Fault, Rig};
use countersign_testkit::{Cluster, Lacking, LoadSpec, Reply, Spec, spread_key};

use crate::alterations::{KEY, SMALL_RANGES, alerts_of, await_alert, voters, voters_in, write_filler};
use crate::arguments;

const PROMISED: Duration = Duration::from_secs(2);
const VALUE_BYTES: usize = 16 << 10;
const BATCH: usize = 16;

/// Random, so that it takes its full size on disks and links.
fn noise() -> Vec<u8> {
    let mut value = vec![0; VALUE_BYTES];
    rand::fill(&mut value[..]);
    value
}

/// Keys that hold this many MiB, spread over all ranges or else in one tag, which no split divides.
#[derive(Clone, Copy)]
enum Bulk {
    Spread(usize),
    OneTag(usize),
}

impl Bulk {
    fn count(self) -> usize {
        let (Self::Spread(mebibytes) | Self::OneTag(mebibytes)) = self;
        (mebibytes << 20) / VALUE_BYTES
    }

    fn key(self, number: usize) -> String {
        match self {
            Self::Spread(_) => spread_key(number, self.count(), "bulk"),
            Self::OneTag(_) => format!("{{bulk}}{number}"),
        }
    }
}

fn fill(cluster: &Cluster, bulk: Bulk) {
    let fill_part = |part: usize| {
        let mut client = cluster.client();
        for number in (part..bulk.count()).step_by(BATCH) {
            assert_eq!(client.insist(&[b"SET", bulk.key(number).as_bytes(), &noise()]), Reply::ok());
        }
    };
    thread::scope(|scope| (0..BATCH).for_each(|part| _ = scope.spawn(move || fill_part(part))));
}

/// Overwrites those keys as fast as the cluster takes them.
fn flat_out<T>(cluster: &Cluster, bulk: Bulk, meanwhile: impl FnOnce() -> T) -> T {
    let is_over = AtomicBool::new(false);
    let write = || {
        let mut client = cluster.client();
        while !is_over.load(Relaxed) {
            let key = || bulk.key(rand::random_range(..bulk.count()));
            (0..BATCH).for_each(|_| client.queue(&[b"SET", key().as_bytes(), &noise()]));
            (0..BATCH).for_each(|_| drop(client.receive().expect("the router answers")));
        }
    };
    thread::scope(|scope| {
        (0..4).for_each(|_| _ = scope.spawn(write));
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(meanwhile));
        is_over.store(true, Relaxed);
        result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

/// Just after a failure, every part of the keys takes a payment, a write and a read at the first attempt and in time.
#[track_caller]
fn assert_serves(cluster: &Cluster, name: &str) {
    const PARTS: usize = 16;
    let probe = |part: usize| {
        let (key, mut client) = (spread_key(part, PARTS, name), cluster.client());
        let (balance, began) = (format!("{key}:balance"), Instant::now());
        client.queue(&["GET", &key]);
        client.queue(&["ONCE", name, "ADJUST", &balance, "7"]);
        client.queue(&["SET", &key, name]);
        client.queue(&["GET", &balance]);
        let replies = [(); 4].map(|()| client.receive().expect("the router answers"));
        assert_eq!(replies, [Reply::Nil, Reply::Integer(7), Reply::ok(), Reply::bulk("7")], "at {key}");
        Lacking::Cores.ran_since(began)
    };
    let slowest = thread::scope(|scope| {
        let probes = Vec::from_iter((0..PARTS).map(|part| scope.spawn(move || probe(part))));
        probes.into_iter().map(|it| it.join().expect("it was served")).max()
    });
    println!("the slowest probe took {slowest:?}");
    assert!(slowest < Some(PROMISED), "it took {slowest:?}");
}

/// Five racks hold four ranges. One is lost, and another node as soon as `status` shows every range whole.
fn lose_a_node_after_a_repair(range_mebibytes: usize) {
    let arguments = arguments("--range-bytes=1GiB --range-ops-per-s=10000000");
    let spec = Spec { nodes: 5, racks: 5, ranges: 4, arguments, ..Spec::default() };
    let mut rig = Rig::start(spec, LoadSpec { excused: Lacking::Cores, ..LoadSpec::default() }, 1);
    fill(&rig.cluster, Bulk::Spread(4 * range_mebibytes));
    rig.wait_until_healthy();
    // The two that stay were the sources of the new copy.
    let [next, _, lost] = voters(&rig);
    let (before, began) = (rig.load.counts(), Instant::now());
    rig.inject(Fault::Kill, slice::from_ref(&lost));
    rig.cluster.wait_until_repaired();
    println!("every range was whole {:.1?} after the loss", began.elapsed());
    rig.inject(Fault::Pause, slice::from_ref(&next));
    assert_serves(&rig.cluster, "probe");
    let after = rig.load.counts();
    assert_eq!(after.failed(), before.failed(), "{after:?}");
    assert!(after.slowest < PROMISED.max(before.slowest + Duration::from_millis(1)), "{after:?}");
    rig.heal(Fault::Pause, &[next]);
    rig.heal(Fault::Kill, &[lost]);
    rig.finish();
}

#[test]
fn a_node_can_be_lost_as_soon_as_a_repair_shows_as_done() {
    lose_a_node_after_a_repair(50);
}

#[test]
#[ignore = "it writes gigabytes"]
fn a_node_can_be_lost_as_soon_as_a_repair_of_large_ranges_shows_as_done() {
    lose_a_node_after_a_repair(200);
}

#[test]
fn a_node_can_be_lost_as_soon_as_one_that_was_paused_under_full_load_shows_as_whole() {
    let (dead_after, arguments) =
        (Duration::from_secs(600), arguments("--memory=128MiB --range-bytes=16MiB"));
    let cluster =
        Cluster::start(Spec { nodes: 3, racks: 3, ranges: 2, dead_after, arguments, ..Spec::default() });
    let [leader, _, paused] = voters_in(&cluster);
    fill(&cluster, Bulk::Spread(16));
    flat_out(&cluster, Bulk::Spread(16), || {
        cluster.pause(&[&paused]);
        thread::sleep(Duration::from_secs(6));
        cluster.resume(&[&paused]);
        cluster.wait_until_repaired();
        cluster.kill(&[&leader]);
        assert_serves(&cluster, "probe");
    });
    // Writes go on for as long as the node is away, however many they are.
    fill(&cluster, Bulk::Spread(32));
    assert_serves(&cluster, "later");
    cluster.assert_clean();
}

#[test]
fn a_voter_that_was_given_up_while_the_other_copied_the_leader_comes_back_by_itself() {
    let spec = Spec { nodes: 3, racks: 3, ranges: 1, arguments: arguments(SMALL_RANGES), ..Spec::default() };
    let mut rig = Rig::start(spec, LoadSpec { keys: 200, clients: 2, ..LoadSpec::default() }, 1);
    let [leader, heir, third] = voters(&rig);
    rig.cluster.pause(&[&heir]);
    write_filler(&rig);
    // A voter that the approvers hear is not given up.
    let (others, third) =
        ([vec![leader.clone(), heir.clone()], rig.cluster.with_role("approver")].concat(), [third]);
    rig.cut(&others, &third);
    rig.cut(&third, &others);
    rig.cluster.resume(&[&heir]);
    rig.cluster.vouch_for(&[&heir]);
    await_alert(&rig.cluster, "single-source");
    write_filler(&rig);
    assert_serves(&rig.cluster, "alone");

    rig.heal(Fault::CutOneLink, &[]);
    rig.wait_until_healthy();
    rig.inject(Fault::Kill, slice::from_ref(&leader));
    assert_serves(&rig.cluster, "probe");
    rig.heal(Fault::Kill, &[leader]);
    assert!(alerts_of(&rig.cluster, "leader-doubted").is_empty());
    rig.finish();
}

#[test]
fn a_range_that_is_overwritten_flat_out_is_repaired_with_one_transfer() {
    let arguments = arguments("--memory=256MiB --range-bytes=40MiB --range-ops-per-s=10000000");
    let cluster = Cluster::start(Spec { nodes: 4, racks: 4, ranges: 1, arguments, ..Spec::default() });
    let voters = voters_in(&cluster);
    fill(&cluster, Bulk::OneTag(150));
    flat_out(&cluster, Bulk::OneTag(150), || {
        cluster.kill(&[&voters[2]]);
        let began = Instant::now();
        cluster.wait_until_repaired();
        println!("the range was whole {:.1?} after the loss", began.elapsed());
    });
    let new = cluster.locate(KEY).voters.into_iter().find(|node| !voters.contains(node)).expect("one is new");
    let log = fs::read_to_string(&cluster.member(&new).log).expect("it has a log");
    assert_eq!(log.matches(" begun").count(), 1, "{log}");
    cluster.assert_clean();
}
