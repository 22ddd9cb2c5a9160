//! What a link costs: memory while idle, and CPU time for a message that travels alone.
//!
//! `cargo run --release -p countersign-net --example link_cost`
//!
//! One hub pings 450 listeners in turn, and each replies. All run on one thread, so the time of a round is
//! the work of both ends, without any waiting.

use std::net::TcpListener;
use std::sync::Arc;
use std::time::{Duration, Instant};

use countersign_net::Network;
use countersign_types::wire::health::HealthMessage;
use countersign_types::{
    Charter, Hash, Identity, Machine, Member, Message, Now, Outbox, Peer, ProcessId, Role, SecretKey,
};

const PEERS: u16 = 450;
const HUB: ProcessId = ProcessId(PEERS);
const ROUNDS: u32 = 400;

struct Echo {
    charter: Arc<Charter>,
    heard: u32,
}

impl Machine for Echo {
    fn handle_message(&mut self, _: Now, from: Peer, message: Message, out: &mut Outbox) {
        self.heard += 1;
        if from.id == HUB {
            out.send(from, message);
        }
    }

    fn handle_tick(&mut self, _: Now, _: &mut Outbox) {}

    fn charter(&self) -> &Arc<Charter> {
        &self.charter
    }
}

type Process = (Network, Echo);

fn identity(id: u16) -> Identity {
    Identity {
        cluster: Hash::default(),
        id: ProcessId(id),
        key: SecretKey::from_seed(Hash::of("key", &id).0),
    }
}

fn turn((network, echo): &mut Process) {
    network.turn(echo, Duration::ZERO, &mut |_, _| {}).expect("an echo has no disk");
}

/// Pings every peer once, and returns when all have replied.
fn round(hub: &mut Process, peers: &mut [Process]) {
    let expected = hub.1.heard + u32::from(PEERS);
    for id in 0..PEERS {
        hub.0
            .outbox()
            .send(ProcessId(id), HealthMessage::Ping { nonce: 0, sent_ms: None, head: Default::default() });
    }
    turn(hub);
    while hub.1.heard < expected {
        peers.iter_mut().for_each(turn);
        turn(hub);
    }
}

fn resident_kib() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").expect("this runs on Linux");
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).expect("the kernel reports it");
    line.trim_end_matches("kB").trim().parse().expect("it is a number")
}

fn main() -> std::io::Result<()> {
    let ports = (0..=PEERS).map(|_| TcpListener::bind("127.0.0.1:0")).collect::<Result<Vec<_>, _>>()?;
    let addresses = ports.into_iter().map(|port| port.local_addr()).collect::<Result<Vec<_>, _>>()?;
    let members = (0..).zip(&addresses).map(|(id, address)| Member {
        address: address.to_string(),
        ..Member::new(format!("n{id}"), Role::Node, identity(id).key.public())
    });
    let (members, limits) = (members.collect(), Default::default());
    let charter = Arc::new(Charter::new(Vec::new(), 1, members, limits));
    let start = |(id, address)| {
        let network = Network::new(identity(id), charter.clone(), Some(address))?;
        Ok((network, Echo { charter: charter.clone(), heard: 0 }))
    };
    let mut peers: Vec<Process> = (0..).zip(addresses).map(start).collect::<std::io::Result<_>>()?;
    let mut hub = peers.pop().expect("the hub is last");

    let (before, started) = (resident_kib(), Instant::now());
    round(&mut hub, &mut peers);
    println!("opening {PEERS} links: {:.0?}", started.elapsed());
    println!(
        "memory for each end of a link: at most {:.1} KiB",
        (resident_kib() - before) / f64::from(2 * PEERS)
    );

    let started = Instant::now();
    (0..ROUNDS).for_each(|_| round(&mut hub, &mut peers));
    println!("one message, sent and received: {:.1?}", started.elapsed() / (2 * ROUNDS * u32::from(PEERS)));
    Ok(())
}
