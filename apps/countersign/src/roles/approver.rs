//! `countersign approver`. Its desk has the main thread and the sockets, and the rest has a thread of its own.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::Result;
use countersign_approver::{Approver, Desk, Errand, News, Office};
use countersign_disk::Wake;
use countersign_net::{Network, now};
use countersign_types::machine::TICK_MS;
use countersign_types::{Outbox, ProcessId, Role, codec};

use super::own_charter::OwnCharter;
use super::readiness::{Readiness, STOPPING};
use super::stop::StopWatcher;
use super::{ListenerArgs, open_files, review};

/// What one key's errands may take up while they wait. It loses any further message, as on a link that is full.
const WAITING_BYTES: usize = 8 << 20;
const ERRAND_BYTES: usize = 512;
/// One key's share of a turn.
const SHARE: Duration = Duration::from_millis(10);
/// How often the desk looks whether a sync has become slow.
const TIMING: Duration = Duration::from_millis(2);

/// An errand's part of its sender's [`WAITING_BYTES`], until it is dropped.
struct Ticket(Arc<AtomicUsize>, usize);

impl Drop for Ticket {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

type Errands = Vec<(Errand, Ticket)>;
type Turn = (Vec<News>, Outbox);

#[derive(Default)]
struct Tickets(BTreeMap<Option<ProcessId>, Arc<AtomicUsize>>);

impl Tickets {
    fn admit(&mut self, errand: Errand) -> Option<(Errand, Ticket)> {
        let waiting = self.0.entry(errand.sender()).or_default();
        let bytes = match &errand {
            Errand::Message(..) | Errand::Link(..) | Errand::LinkDown(_) | Errand::Refused(..)
                if waiting.load(Relaxed) >= WAITING_BYTES =>
            {
                return None;
            }
            Errand::Message(_, message) => ERRAND_BYTES + codec::size(message),
            _ => ERRAND_BYTES,
        };
        waiting.fetch_add(bytes, Relaxed);
        Some((errand, Ticket(waiting.clone(), bytes)))
    }
}

pub fn run(args: &ListenerArgs) -> Result<()> {
    let readiness = Readiness::start(&args.process.probes)?;
    let (stop, (start, disk)) = (args.process.watch_for_stop()?, args.process.start(Role::Approver)?);
    let network = args.network(&start, &stop)?;
    let own_charter = OwnCharter::keep(&args.process.folder, &start)?;
    let waker = network.waker();
    // If a wake-up is ever lost, the next tick does its work.
    let wake: Wake = Arc::new(move || drop(waker.wake()));
    let (files, wal) = (open_files(&disk, &stop)?, countersign_disk::open_log(&disk, wake.clone())?);
    let Office { desk, approver, .. } = Office::open(start, files, Box::new(wal), now())?;
    let ((to_approver, errands), (to_desk, turns)) = (mpsc::channel(), mpsc::channel());
    let send = move |turn| _ = to_desk.send(turn).map(|()| wake());
    let thread = std::thread::Builder::new().name("approver".into());
    let thread = thread.spawn(move || serve_log(approver, errands, send, readiness, own_charter))?;
    serve_desk(desk, network, stop, to_approver, &turns)?;
    thread.join().expect("a panic ends the process")
}

/// Ends when the process is told to stop, or the other loop has failed.
fn serve_desk(
    mut desk: Desk,
    mut network: Network,
    mut stop: StopWatcher,
    errands: mpsc::Sender<Errands>,
    turns: &mpsc::Receiver<Turn>,
) -> Result<()> {
    let mut tickets = Tickets::default();
    let mut pass = |all: Vec<Errand>| {
        if !all.is_empty() {
            _ = errands.send(all.into_iter().filter_map(|it| tickets.admit(it)).collect());
        }
    };
    while stop.requested().is_none() {
        let wait = if desk.is_timing_its_disk() { TIMING } else { Duration::MAX };
        let now = network.receive(&mut desk, wait, &mut |_, _| {});
        pass(std::mem::take(&mut desk.errands));
        loop {
            let (news, mut out) = match turns.try_recv() {
                Ok(turn) => turn,
                Err(mpsc::TryRecvError::Empty) => break,
                Err(mpsc::TryRecvError::Disconnected) => return Ok(()),
            };
            news.into_iter().for_each(|news| desk.take_news(now, news));
            network.outbox().messages.append(&mut out.messages);
        }
        network.flush(&mut desk)?;
    }
    pass(desk.close());
    Ok(())
}

/// Ends once the desk has. Keys take turns, so that one's backlog holds up no other's errands.
fn serve_log(
    mut approver: Approver,
    errands: mpsc::Receiver<Errands>,
    send: impl Fn(Turn),
    mut readiness: Readiness,
    mut own_charter: OwnCharter,
) -> Result<()> {
    let (mut waiting, mut tick_at) = (BTreeMap::<_, VecDeque<_>>::new(), Instant::now());
    loop {
        let until_tick = tick_at.saturating_duration_since(Instant::now());
        let first = errands.recv_timeout(if waiting.is_empty() { until_tick } else { Duration::ZERO });
        if matches!(first, Err(mpsc::RecvTimeoutError::Disconnected)) {
            break;
        }
        for errand in first.into_iter().chain(errands.try_iter()).flatten() {
            waiting.entry(errand.0.sender()).or_default().push_back(errand);
        }
        let (began, mut out) = (now(), Outbox::default());
        waiting.retain(|_, queue| {
            let deadline = Instant::now() + SHARE;
            while let Some((errand, _)) = queue.pop_front_if(|_| Instant::now() < deadline) {
                approver.run_errand(began, errand, &mut out);
            }
            !queue.is_empty()
        });
        if Instant::now() >= tick_at {
            tick_at = Instant::now() + Duration::from_millis(TICK_MS);
            approver.tick(began, &mut out);
        }
        approver.flush(now(), &mut out)?;
        approver.chain().charter().rules.check_known().map_err(countersign_types::disk::DiskError::from)?;
        review(approver.chain(), &mut readiness, &mut own_charter, &mut out);
        let news = approver.take_news();
        if !(news.is_empty() && out.messages.is_empty()) {
            send((news, out));
        }
    }
    readiness.set(STOPPING);
    for (errand, _) in waiting.into_values().flatten().filter(|it| !matches!(it.0, Errand::Message(..))) {
        approver.run_errand(now(), errand, &mut Outbox::default());
    }
    Ok(approver.save()?)
}
