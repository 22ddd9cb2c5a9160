//! Links that several loops of one process share.
//!
//! Each loop has a *seat*. A link's frames say which seat a message is from or for, and the other end takes each seat for a
//! guest of its own. So the loops' machines know nothing of each other, while their messages share packets.
//!
//! The links have no thread. A loop reads and writes them for all as part of its turn, and leaves the others' messages in their
//! mail. If another loop is at that work, it leaves word and goes on with its own. So no loop waits for a lock that is held
//! over a system call, and a loop that is alone hands nothing over. `journal/decisions/shared-links.md` has the figures.

use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU8, AtomicU64, fence};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use countersign_types::{Charter, Identity, Message, Millis, Peer, ProcessId, codec};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Waker};

use crate::limits::*;
use crate::links::{Input, Links, Timing, seat_of, without_seat};
use crate::network::{SHARED_LINKS, WAKER};
use crate::rounds::Rounds;
use crate::{LinkError, clock};

/// The work that a loop may ask for.
const READ: u8 = 1;
const WRITE: u8 = 2;

/// What the links have for one loop.
#[derive(Default)]
pub(crate) struct Mail {
    pub inputs: Vec<(Peer, Input)>,
    pub lost: Vec<(Peer, LinkError)>,
}

impl Mail {
    fn is_empty(&self) -> bool {
        self.inputs.is_empty() && self.lost.is_empty()
    }
}

/// What the other loops see of one.
struct Place {
    registry: Registry,
    waker: Arc<Waker>,
    mail: Mutex<Mail>,
}

/// What the loops have left for the links.
struct Tray {
    /// A receiver's `guest` is the sender's seat.
    messages: Vec<(Peer, Message)>,
    /// They wait no longer than this for company.
    due: Option<Instant>,
    /// When each loop that turns in rounds will flush again.
    next_flush: Vec<Option<Instant>>,
    charter: Arc<Charter>,
    /// The one probe at a time, and the seat that has asked for it.
    timing: (usize, Timing),
}

/// Only one loop's wait ends when a link is ready. While any loop waits for an answer, that is one which waits too.
#[derive(Default)]
struct Watch {
    keeper: usize,
    /// These have a bit for each seat.
    waiting: u16,
    expectant: u16,
}

struct Core {
    poll: Poll,
    events: Events,
    links: Links,
    next_sweep: Millis,
    /// For each seat, what is on its way to its mail.
    sorted: Vec<Mail>,
    /// For each seat, the senders and sizes of the messages in its mail, and then of those on their way.
    unclaimed: Vec<[Vec<(ProcessId, usize)>; 2]>,
    sending: Vec<(Peer, Message)>,
}

struct Shared {
    core: Mutex<Core>,
    /// That of the core's poller, which is ready whenever a link is.
    descriptor: RawFd,
    wanted: AtomicU8,
    /// When the first link's gap ends.
    due_ms: AtomicU64,
    places: Vec<Place>,
    tray: Mutex<Tray>,
    watch: Mutex<Watch>,
}

/// One loop's hold on the links.
pub(crate) struct Seat {
    number: usize,
    shared: Arc<Shared>,
    /// It has left work on the links that no event will announce.
    is_busy: bool,
    has_deferred: bool,
    expects_until_ms: Millis,
    /// What it will ask for, once no other seat's probe is out.
    to_time: Option<Duration>,
}

/// Nothing is left half done under these locks, and a panic ends the process.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Seat {
    /// One for each loop, of which it takes the poller's registry and waker.
    pub fn for_loops(
        identity: Identity,
        charter: Arc<Charter>,
        loops: Vec<(Registry, Arc<Waker>)>,
    ) -> io::Result<Vec<Self>> {
        assert!(loops.len() <= SEATS, "a link has only {SEATS} seats");
        let (poll, seats) = (Poll::new()?, 0..loops.len());
        let waker = Arc::new(Waker::new(poll.registry(), WAKER)?);
        let mut links = Links::new(identity, charter.clone(), false, poll.registry().try_clone()?, waker)?;
        links.share();
        let descriptor = poll.as_raw_fd();
        for (seat, (registry, _)) in loops.iter().enumerate() {
            registry.register(&mut SourceFd(&descriptor), SHARED_LINKS, interest(seat == 0))?;
        }
        let shared = Arc::new(Shared {
            core: Mutex::new(Core {
                poll,
                events: Events::with_capacity(EVENTS_PER_TURN),
                links,
                next_sweep: 0,
                sorted: seats.clone().map(|_| Mail::default()).collect(),
                unclaimed: vec![Default::default(); seats.len()],
                sending: Vec::new(),
            }),
            descriptor,
            wanted: AtomicU8::new(0),
            due_ms: AtomicU64::new(Millis::MAX),
            places: (loops.into_iter())
                .map(|(registry, waker)| Place { registry, waker, mail: Mutex::default() })
                .collect(),
            tray: Mutex::new(Tray {
                messages: Vec::new(),
                due: None,
                next_flush: vec![None; seats.len()],
                charter,
                timing: Default::default(),
            }),
            watch: Mutex::default(),
        });
        let seat = |number| Self {
            number,
            shared: shared.clone(),
            is_busy: false,
            has_deferred: false,
            expects_until_ms: 0,
            to_time: None,
        };
        Ok(seats.map(seat).collect())
    }

    /// Sends the messages, now or with those of a loop that will flush soon. They wait only in rounds, and for less than
    /// the network takes anyway.
    pub fn send(
        &mut self,
        messages: &mut Vec<(Peer, Message)>,
        charter: &Arc<Charter>,
        rounds: &Rounds,
        now_ms: Millis,
    ) {
        let (now, round, mut tray) = (Instant::now(), rounds.length(), lock(&self.shared.tray));
        // The loops learn of a charter at different moments.
        if charter.number > tray.charter.number {
            tray.charter = charter.clone();
        }
        if !messages.is_empty() {
            self.expects_until_ms = now_ms + EXPECTANT_MS;
            let due = now + round.unwrap_or_default().min(rounds.round_trip());
            tray.due = Some(tray.due.map_or(due, |earlier| earlier.min(due)));
            let seated = |(to, message): (Peer, _)| (Peer { guest: self.number as u32, ..to }, message);
            tray.messages.extend(messages.drain(..).filter(|(to, _)| to.guest == 0).map(seated));
        }
        tray.next_flush[self.number] = None;
        let is_in_time = |due| tray.next_flush.iter().flatten().any(|next| (now..due).contains(next));
        self.has_deferred = tray.due.is_some_and(is_in_time);
        let is_due = tray.due.is_some() && !self.has_deferred;
        tray.next_flush[self.number] = round.map(|length| now + length);
        drop(tray);
        if is_due {
            self.serve(WRITE);
        }
    }

    /// Reads the links into all seats' mail. It also sends what another loop has failed to take along.
    pub fn read(&mut self) {
        let is_late = std::mem::take(&mut self.has_deferred)
            && lock(&self.shared.tray).due.is_some_and(|due| due <= Instant::now());
        self.serve(if is_late { READ | WRITE } else { READ });
    }

    fn serve(&mut self, work: u8) {
        let shared = &*self.shared;
        shared.wanted.fetch_or(work, SeqCst);
        self.is_busy = false;
        for _ in 0..PASSES_IN_A_ROW {
            // Either this loop gets the lock, or its holder sees the word afterwards.
            fence(SeqCst);
            let Ok(mut core) = shared.core.try_lock() else { return };
            core.pass(shared, shared.wanted.swap(0, SeqCst));
            self.is_busy = core.links.is_busy();
            drop(core);
            fence(SeqCst);
            if shared.wanted.load(SeqCst) == 0 {
                return;
            }
        }
        // Its own clients have waited long enough. A loop that has nothing to do takes over, or else the next to turn.
        self.is_busy = true;
        let idle = lock(&shared.watch).waiting;
        shared.wake(idle & idle.wrapping_neg());
    }

    /// Exchanges the seat's mail for an empty one.
    pub fn collect(&self, mail: &mut Mail) {
        std::mem::swap(mail, &mut lock(&self.shared.places[self.number].mail));
    }

    pub fn is_busy(&self) -> bool {
        self.is_busy
    }

    pub fn due_ms(&self) -> Millis {
        self.shared.due_ms.load(Relaxed)
    }

    /// Whether the loop may wait that long. If so, its poller has an event once there is more for it, and it must then
    /// [`Self::rise`].
    pub fn may_wait(&self, wait: Duration, now_ms: Millis) -> bool {
        let (shared, own) = (&self.shared, 1 << self.number);
        let mut watch = lock(&shared.watch);
        // A loop that leaves mail later finds it waiting.
        let waits = !wait.is_zero() && !self.is_busy && lock(&shared.places[self.number].mail).is_empty();
        let expects = now_ms < self.expects_until_ms;
        // An idle keeper would wake for each packet, which the others' rounds are there to save.
        let is_keeper_idle = watch.waiting & !watch.expectant & 1 << watch.keeper != 0;
        if expects && (waits || is_keeper_idle) {
            shared.hand_over(&mut watch, self.number);
        }
        watch.waiting |= if waits { own } else { 0 };
        watch.expectant |= if waits && expects { own } else { 0 };
        waits
    }

    /// Ends a wait. The loop's turn may be long, so one that still waits for an answer watches the links meanwhile.
    pub fn rise(&mut self, are_links_ready: bool) {
        let own = 1 << self.number;
        let mut watch = lock(&self.shared.watch);
        (watch.waiting, watch.expectant) = (watch.waiting & !own, watch.expectant & !own);
        if are_links_ready {
            drop(watch);
            self.read();
            watch = lock(&self.shared.watch);
        }
        if watch.keeper == self.number && watch.expectant != 0 {
            let next = watch.expectant.trailing_zeros() as usize;
            self.shared.hand_over(&mut watch, next);
        }
    }

    /// As [`Timing::ask`].
    pub fn ask_timing(&mut self, within: Duration) {
        self.to_time = Some(within);
    }

    /// As [`Timing::due`], for this seat's own probe.
    pub fn timing_due(&self) -> Option<Instant> {
        let (owner, timing) = lock(&self.shared.tray).timing;
        timing.due().filter(|_| owner == self.number)
    }

    /// As [`Timing::take_verdict`].
    pub fn take_verdict(&mut self, began: Instant) -> Option<bool> {
        let (owner, timing) = &mut lock(&self.shared.tray).timing;
        if let Some(within) = self.to_time.take_if(|_| *timing == Timing::Idle) {
            (*owner, *timing) = (self.number, Timing::Wanted(within));
        }
        if *owner == self.number { timing.take_verdict(began) } else { None }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let mut core = lock(&self.shared.core);
        core.pass(&self.shared, WRITE);
        core.links.write_last();
    }
}

/// A poller is never writable.
fn interest(is_keeper: bool) -> Interest {
    if is_keeper { Interest::READABLE } else { Interest::WRITABLE }
}

impl Shared {
    /// If a link is ready already, the next keeper's wait ends at once.
    fn hand_over(&self, watch: &mut Watch, next: usize) {
        let last = std::mem::replace(&mut watch.keeper, next);
        for seat in [last, next].into_iter().filter(|_| last != next) {
            let (registry, source) = (&self.places[seat].registry, &mut SourceFd(&self.descriptor));
            // If this ever fails, each loop still reads the links at its next tick.
            _ = registry.reregister(source, SHARED_LINKS, interest(seat == next));
        }
    }

    /// Ends the waits of those among these seats that wait.
    fn wake(&self, seats: u16) {
        if seats == 0 {
            return;
        }
        let mut watch = lock(&self.watch);
        let woken = watch.waiting & seats;
        (watch.waiting, watch.expectant) = (watch.waiting & !woken, watch.expectant & !woken);
        drop(watch);
        for (_, place) in self.places.iter().enumerate().filter(|(seat, _)| woken & 1 << seat != 0) {
            _ = place.waker.wake();
        }
    }
}

impl Core {
    fn pass(&mut self, shared: &Shared, work: u8) {
        let now_ms = clock::steady_ms();
        let mut tray = lock(&shared.tray);
        let (charter, timing) = (tray.charter.clone(), tray.timing);
        if work & WRITE != 0 {
            tray.due = None;
            std::mem::swap(&mut tray.messages, &mut self.sending);
        }
        drop(tray);
        self.links.timing = timing.1;
        self.post(shared);
        self.links.end_turn(now_ms);
        self.links.advance(now_ms);
        self.links.adopt(&charter);
        self.sending.drain(..).for_each(|(to, message)| self.links.send(to, message));
        self.links.write();
        if work & READ != 0 || self.links.is_busy() {
            self.read(now_ms);
            self.links.write();
        }
        if self.links.timing != timing.1
            && let tray = &mut lock(&shared.tray)
            && tray.timing == timing
        {
            tray.timing.1 = self.links.timing;
        }
        shared.due_ms.store(self.links.spacing.next_due_ms(), Relaxed);
        for (peer, error) in self.links.lost.drain(..) {
            if let Some(mail) = self.sorted.get_mut(seat_of(peer)) {
                mail.lost.push((without_seat(peer), error));
            }
        }
        self.post(shared);
    }

    fn read(&mut self, now_ms: Millis) {
        loop {
            // It does not wait, so no signal interrupts it.
            self.poll.poll(&mut self.events, Some(Duration::ZERO)).expect("polling cannot fail");
            self.events.iter().filter(|it| it.token() != WAKER).for_each(|it| self.links.handle_event(it));
            if self.events.iter().count() < self.events.capacity() {
                break;
            }
        }
        self.links.connect_resolved();
        self.links.read(&mut |from, input| {
            let Some(mail) = self.sorted.get_mut(seat_of(from)) else { return };
            let bytes = if let Input::Message(message) = &input { codec::size(message) } else { 0 };
            self.unclaimed[seat_of(from)][1].push((from.id, size_of::<(Peer, Input)>() + bytes));
            mail.inputs.push((without_seat(from), input));
        });
        if now_ms >= self.next_sweep {
            self.next_sweep = now_ms + SWEEP_EVERY_MS;
            self.links.sweep();
        }
    }

    /// Fills the seats' mail. What lies there counts against its sender, who so cannot outrun a slow loop.
    fn post(&mut self, shared: &Shared) {
        let mut posted = 0;
        for (seat, (sorted, [earlier, new])) in self.sorted.iter_mut().zip(&mut self.unclaimed).enumerate() {
            if sorted.is_empty() && earlier.is_empty() {
                continue;
            }
            posted |= u16::from(!sorted.is_empty()) << seat;
            let mut mail = lock(&shared.places[seat].mail);
            let was_collected = mail.inputs.is_empty();
            mail.inputs.append(&mut sorted.inputs);
            mail.lost.append(&mut sorted.lost);
            drop(mail);
            if was_collected {
                earlier.drain(..).for_each(|(id, bytes)| *self.links.unclaimed_bytes(id) -= bytes);
            }
            new.iter().for_each(|&(id, bytes)| *self.links.unclaimed_bytes(id) += bytes);
            earlier.append(new);
        }
        shared.wake(posted);
    }
}
