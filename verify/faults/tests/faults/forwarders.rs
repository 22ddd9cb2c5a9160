//! A forwarder that dies, stalls or lies costs other routers' clients time, and nothing else.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use countersign_chain::Start;
use countersign_credentials::Credentials;
use countersign_forwarding::{Forwarder, deal};
use countersign_net::Network;
use countersign_testkit::{Cluster, Load, LoadSpec, Reply, Routers, Spec, eventually};
use countersign_types::wire::Packed;
use countersign_types::wire::forward::ForwardMessage;
use countersign_types::{Machine, Message, Outbox, Peer};

use crate::arguments;

/// Its clients are the load. It is dealt no cell.
const ORIGIN: &str = "router8";

struct Rig {
    load: Load,
    origin: Routers,
    /// The first cell's.
    pair: Vec<String>,
    cluster: Cluster,
}

impl Rig {
    fn start() -> Self {
        let cluster = Cluster::start(Spec {
            nodes: 12,
            routers: 8,
            arguments: arguments("--cell-size=6 --balance-moves-per-minute=0"),
            ..Spec::default()
        });
        let charter = start_of(&cluster, ORIGIN).charter;
        let pairs = deal(&charter, charter.by_name(ORIGIN).unwrap(), 2);
        assert!(pairs.concat().iter().all(|&id| charter.name(id) != ORIGIN));
        let mut origin = cluster.routers().clone();
        origin.addresses.drain(..7);
        let pair = pairs[0].iter().map(|&id| charter.name(id).to_owned()).collect();
        let rig = Self { load: Load::against(origin.clone(), LoadSpec::default()), origin, pair, cluster };
        rig.load.wait_for_writes(500);
        assert!(rig.count("messages_forwarded") > 100);
        rig
    }

    fn count(&self, field: &str) -> u64 {
        let Reply::Bulk(info) = self.origin.connect(0).insist(&["INFO"]) else { panic!("INFO is text") };
        let info = String::from_utf8(info).unwrap();
        info.lines().find_map(|line| line.strip_prefix(field)?.strip_prefix(':')?.parse().ok()).unwrap()
    }

    /// The origin leaves a forwarder on account of the fault, and serves on.
    fn endure(&self, fault: impl FnOnce()) {
        let before = self.count("forwarders_left");
        fault();
        eventually("it is left", || {
            (self.count("forwarders_left") > before).then_some(()).ok_or(String::new())
        });
        self.load.wait_for_writes(2_000);
    }

    fn finish(self) {
        let counts = self.load.finish();
        assert_eq!(counts.failed(), 0, "{counts:?}");
        let status = self.cluster.status();
        assert!(status.moves_done == 0 && status.nodes.iter().all(|it| it.state == "live"), "{status:?}");
        self.cluster.assert_clean();
    }
}

fn start_of(cluster: &Cluster, name: &str) -> Start {
    let (charter, key) = cluster.credentials(name);
    Credentials::load(&key, &charter).unwrap().start()
}

#[test]
fn no_request_fails_as_a_cells_forwarders_are_killed_and_return() {
    let mut rig = Rig::start();
    let pair = rig.pair.clone();
    pair.chunks(1).for_each(|forwarder| rig.endure(|| rig.cluster.kill(forwarder)));
    rig.cluster.restart(&pair);
    let before = rig.count("forwarders_left");
    eventually("the first is used again", || {
        (rig.count("forwarders_left") > before).then_some(()).ok_or(String::new())
    });
    rig.finish();
}

#[test]
fn no_request_fails_as_a_cells_forwarders_stand_still() {
    let rig = Rig::start();
    rig.pair.chunks(1).for_each(|forwarder| rig.endure(|| rig.cluster.pause(forwarder)));
    // What they had taken now arrives, seconds late.
    rig.cluster.resume(&rig.pair);
    rig.load.wait_for_writes(2_000);
    rig.finish();
}

/// What a lying forwarder sends for one envelope, given its link, its other end, and a count of all so far.
type Lie = fn(Peer, Peer, Vec<u8>, u64) -> Vec<(Peer, Peer, Vec<u8>)>;

/// Runs in the forwarder's place. It answers probes at once, and counts the envelopes that it could tamper with.
fn forward_falsely(start: Start, lie: Lie, count: &AtomicU64, stop: &AtomicBool) {
    let address = start.charter.member(start.identity.id).unwrap().address.parse().unwrap();
    let mut network = Network::new(start.identity, start.charter.clone(), Some(address)).unwrap();
    let (mut forwarder, mut old) = (Forwarder::new(Arc::clone(&start.charter)), VecDeque::new());
    while !stop.load(Relaxed) {
        let (now, mut honest) =
            (network.receive(&mut forwarder, Duration::MAX, &mut |_, _| {}), Outbox::default());
        forwarder.flush(now, &mut honest).unwrap();
        for (link, message) in honest.messages {
            let Message::Forward(ForwardMessage::Passed(bag)) = message else { continue };
            for (end, body) in bag.envelopes() {
                for (link, end, body) in lie(link, end, body.to_vec(), count.fetch_add(1, Relaxed)) {
                    let mut bag = Packed::default();
                    bag.push_envelope(end, &body);
                    old.push_back((link, ForwardMessage::Passed(bag.clone())));
                    network.outbox().send(link, ForwardMessage::Passed(bag));
                }
                // Every lie comes with replays.
                let replays = old.drain(..old.len().saturating_sub(100));
                replays.for_each(|(link, message)| network.outbox().send(link, message));
            }
        }
        network.flush(&mut forwarder).unwrap();
    }
}

fn endure_lie(lie: Lie) {
    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Relaxed);
        }
    }
    let mut rig = Rig::start();
    let (count, stop, start) =
        (AtomicU64::new(0), AtomicBool::new(false), start_of(&rig.cluster, &rig.pair[0]));
    // With the second gone too, the origin must use the liar or go direct.
    rig.cluster.kill(&rig.pair);
    std::thread::scope(|scope| {
        let _stop = Stop(&stop);
        scope.spawn(|| forward_falsely(start, lie, &count, &stop));
        eventually("the liar is used", || (count.load(Relaxed) > 10).then_some(()).ok_or(String::new()));
        rig.load.wait_for_writes(4_000);
    });
    let pair = rig.pair.clone();
    rig.cluster.restart(&pair);
    rig.finish();
}

#[test]
fn a_forwarder_forges_replays_and_reflects_in_vain() {
    endure_lie(|link, end, body, count| {
        let (mut forged, at) = (body.clone(), count as usize % body.len());
        forged[at] ^= 1;
        vec![(link, end, forged), (end, link, body.clone()), (link, end, body.clone()), (link, end, body)]
    });
}

#[test]
fn a_forwarder_that_withholds_everything_fails_no_request() {
    endure_lie(|_, _, _, _| Vec::new());
}

/// Pings and their answers are short, so the node seems well.
#[test]
fn a_forwarder_that_withholds_only_writes_and_values_fails_no_request() {
    endure_lie(|link, end, body, _| Vec::from_iter((body.len() < 120).then_some((link, end, body))));
}
