//! Measures what a message and a deposit cost an approver's desk, on real sockets and a real log.
//!
//! `cargo run --release -p countersign-approver --example deposits [cells]`
//!
//! 300 nodes have lost a site of 150. Each sends its next message when it has the receipts for the last, so the desk is as busy
//! as six threads can keep it. The log is in `TMPDIR`.
//!
//! Without cells a node shares ranges with all 150, and each deposit has a parcel to itself. In cells it shares them with ten.

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use countersign_approver::Office;
use countersign_chain::Start;
use countersign_disk::{DirFiles, Disk};
use countersign_net::{Network, now};
use countersign_testbed::{self as testbed, Testbed};
use countersign_types::wire::health::{DiskMark, HealthMessage};
use countersign_types::wire::history::{Deposit, PARCEL_DEPOSITS, Parcel};
use countersign_types::wire::raft::{Link, Position};
use countersign_types::{
    Charter, CopyId, Hash, Identity, Machine, Message, Now, Outbox, Peer, ProcessId, RangeId, Signed,
};

const NODES: u16 = 450;
const SURVIVORS: u16 = 300;
const COPIES: u64 = 1_200;
const APPROVER: ProcessId = ProcessId(NODES);
const LOAD_THREADS: usize = 6;
const TRIAL: Duration = Duration::from_secs(3);

/// For each message, or 0 to end.
static DEPOSITS: AtomicUsize = AtomicUsize::new(1);
static PEERS: AtomicUsize = AtomicUsize::new(0);
static MESSAGES: AtomicU64 = AtomicU64::new(0);

struct Depositor {
    charter: Arc<Charter>,
    /// Approvers check no signature, so one does for all.
    parcel: Signed<Parcel>,
    mark: Signed<DiskMark>,
    awaited: usize,
    sent_ms: u64,
}

impl Depositor {
    fn new(identity: &Identity, charter: Arc<Charter>) -> Self {
        let parcel = identity.sign(Parcel { peer: identity.id, id: (u64::MAX, 0), deposits: Vec::new() });
        Self { charter, parcel, mark: identity.sign(DiskMark::default()), awaited: 0, sent_ms: 0 }
    }

    fn add_deposit(&mut self, parcels: &mut Vec<Signed<Parcel>>) {
        self.parcel.value.id.1 += 1;
        let (index, peers) = (self.parcel.value.id.1, PEERS.load(Relaxed));
        let number = (index.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) % COPIES;
        let range = RangeId((u64::from(self.parcel.signer.0) / 2 * COPIES + number) as _);
        let link = Link { at: Position { term: 1, index }, hash: Hash([7; 32]) };
        let (from, to) = (CopyId::default(), CopyId::default());
        let peer = ProcessId(SURVIVORS + number as u16 % peers as u16);
        let has_room = |it: &Parcel| peers <= 10 && it.peer == peer && it.deposits.len() < PARCEL_DEPOSITS;
        let parcel = match parcels.iter().position(|it| has_room(&it.value)) {
            Some(place) => &mut parcels[place],
            None => parcels.push_mut(self.parcel.clone()),
        };
        parcel.value.peer = peer;
        parcel.value.deposits.push(Deposit { range, from, to, term: 1, passed: link, link });
    }
}

impl Machine for Depositor {
    fn handle_message(&mut self, now: Now, _: Peer, message: Message, out: &mut Outbox) {
        if let Message::Health(HealthMessage::Deposited(ids)) = message {
            self.awaited = self.awaited.saturating_sub(ids.len());
            MESSAGES.fetch_add(u64::from(self.awaited == 0), Relaxed);
            self.handle_tick(now, out);
        }
    }

    fn handle_tick(&mut self, now: Now, out: &mut Outbox) {
        if self.awaited == 0 || now.steady_ms > self.sent_ms + 2_000 {
            let mut parcels = Vec::new();
            (0..DEPOSITS.load(Relaxed)).for_each(|_| self.add_deposit(&mut parcels));
            (self.awaited, self.sent_ms) = (parcels.len(), now.steady_ms);
            self.mark.value.synced += 1;
            out.send(APPROVER, HealthMessage::Deposit(parcels, Some(self.mark.clone().into())));
        }
    }

    fn charter(&self) -> &Arc<Charter> {
        &self.charter
    }
}

/// The microseconds for which the threads of this name have run.
fn cpu_us(name: &str) -> f64 {
    let read =
        |task: &std::fs::DirEntry, file| std::fs::read_to_string(task.path().join(file)).unwrap_or_default();
    let tasks = std::fs::read_dir("/proc/self/task").expect("Linux").flatten();
    let named = tasks.filter(|task| read(task, "comm").starts_with(name));
    named.filter_map(|task| read(&task, "schedstat").split(' ').next()?.parse::<f64>().ok()).sum::<f64>()
        / 1e3
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    PEERS.store(if std::env::args().any(|it| it == "cells") { 10 } else { 150 }, Relaxed);
    let mut genesis = testbed::genesis(NODES.into(), 30, 1);
    let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?;
    // Only the approver is dialled, but any other member's name would be looked up.
    for (id, member) in (0u16..).zip(&mut genesis.charter.members) {
        let unused = SocketAddr::from(([127, 1, (id >> 8) as u8, id as u8], address.port()));
        member.address = if id == APPROVER.0 { address } else { unused }.to_string();
    }
    let (keys, folder) = (Testbed::from_genesis(&genesis), tempfile::tempdir()?);
    let (start, disk) =
        (Start::at_genesis(keys.identity(APPROVER), &Arc::new(genesis), 0), Disk::from(&folder));
    let charter = start.charter.clone();
    let mut network = Network::new(start.identity.clone(), charter.clone(), Some(address))?;
    let waker = network.waker();
    let wal = countersign_disk::open_log(&disk, Arc::new(move || drop(waker.wake())))?;
    let Office { mut desk, mut approver, .. } =
        Office::open(start, Box::new(DirFiles::open(&disk)?), Box::new(wal), now())?;
    for first in 0..LOAD_THREADS as u16 {
        let mut nodes = Vec::new();
        for identity in (first..SURVIVORS).step_by(LOAD_THREADS).map(|id| keys.identity(ProcessId(id))) {
            nodes.push((
                Depositor::new(&identity, charter.clone()),
                Network::new(identity, charter.clone(), None)?,
            ));
        }
        std::thread::Builder::new().name("load".into()).spawn(move || {
            while DEPOSITS.load(Relaxed) > 0 {
                nodes
                    .iter_mut()
                    .for_each(|(node, network)| _ = network.turn(node, Duration::ZERO, &mut |_, _| {}));
            }
        })?;
    }
    println!(
        "deposits in each | messages/s | deposits/s | µs a message: desk, log | desk busy | longest turn, ms"
    );
    // The first fills the depot.
    for deposits in [64, 1, 4, 16, 32, 64] {
        DEPOSITS.store(deposits, Relaxed);
        let (began, before) = (Instant::now(), (MESSAGES.load(Relaxed), cpu_us("deposits"), cpu_us("wal")));
        let mut longest_ms = 0;
        while began.elapsed() < TRIAL {
            let woke = network.receive(&mut desk, Duration::MAX, &mut |_, _| {});
            network.flush(&mut desk)?;
            longest_ms = longest_ms.max(now().steady_ms - woke.steady_ms);
            desk.errands.drain(..).for_each(|it| approver.run_errand(woke, it, &mut Outbox::default()));
            approver.take_news().into_iter().for_each(|news| desk.take_news(woke, news));
        }
        let (messages, seconds) = ((MESSAGES.load(Relaxed) - before.0) as f64, began.elapsed().as_secs_f64());
        let (desk_us, log_us, rate) =
            (cpu_us("deposits") - before.1, cpu_us("wal") - before.2, messages / seconds);
        println!(
            "{deposits} | {rate:.0} | {:.0} | {:.1}, {:.1} | {:.0}% | {longest_ms}",
            rate * deposits as f64,
            desk_us / messages,
            log_us / messages,
            desk_us / seconds / 1e4
        );
    }
    DEPOSITS.store(0, Relaxed);
    Ok(())
}
