//! One of a router's identical threads.
//!
//! It owns its clients' sockets, and a [`Router`] with its own session, and takes each request from its first byte to its
//! reply. All threads share one link to each node. It hears from the [gateway](crate::gateway) only of new clients and new settings.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::time::{Duration, Instant};

use countersign_dispatcher::Dispatcher;
use countersign_net::{Network, thread_time};
use countersign_resp::Service;
use countersign_router::Router;
use countersign_types::disk::DiskError;
use countersign_types::rate::Terms;
use countersign_types::{Millis, Now};
use mio::Waker;

use crate::gauges::Gauges;
use crate::limits::{DIVIDED_TURN_MS, MAX_CONNECTIONS, SWEEP_EVERY_MS, WRITES_IN_A_ROW};
use crate::shard::{Input, Moving, Shard, Submit};
use crate::spread::Effort;

/// While writes wait for the access log. That is about as long as a sync takes.
const ASK_LOG_EVERY: Duration = Duration::from_millis(1);

const PREFETCHED_RESULTS: usize = 8;
/// For the commands of no connection. It names a slot that cannot exist.
const UNOWNED_TAG: u64 = (MAX_CONNECTIONS as u64) << u32::BITS;

/// The way to another loop. A thread ends when the gateway's is dropped.
pub struct Handle<T = Input> {
    inputs: Sender<T>,
    waker: Arc<Waker>,
}

impl<T> Handle<T> {
    pub fn new(inputs: Sender<T>, network: &Network) -> Self {
        Self { inputs, waker: network.waker() }
    }

    pub fn send(&self, input: T) {
        // A thread ends early only for a cause that stops the gateway too, and it wakes at its next tick in any case.
        let _ = (self.inputs.send(input), self.waker.wake());
    }
}

pub struct Thread {
    number: usize,
    network: Network,
    dispatcher: Dispatcher,
    shard: Shard,
    gauges: Arc<Gauges>,
    gateway: Handle<Box<Moving>>,
    started: Instant,
    next_sweep_ms: Millis,
    /// The time of the last sweep, how long the thread had run by then, and its turns since.
    swept: (Instant, Duration),
    turns: u32,
}

impl Thread {
    pub fn spawn(
        number: usize,
        network: Network,
        router: Router,
        service: Service,
        gauges: Arc<Gauges>,
        gateway: Handle<Box<Moving>>,
    ) -> io::Result<Handle> {
        let (inputs, inbox) = mpsc::channel();
        let handle = Handle::new(inputs, &network);
        let mut thread = Self {
            number,
            network,
            dispatcher: Dispatcher::new(router, u64::from_le_bytes(countersign_credentials::random())),
            shard: Shard::new(number, gauges.clone(), service),
            gauges,
            gateway,
            swept: (Instant::now(), Duration::ZERO),
            turns: 0,
            started: Instant::now(),
            next_sweep_ms: countersign_net::now().steady_ms,
        };
        thread.dispatcher.is_on_call = number == 0;
        std::thread::Builder::new().name("clients".into()).spawn(move || while thread.turn(&inbox) {})?;
        Ok(handle)
    }

    /// Returns whether to go on.
    fn turn(&mut self, inbox: &Receiver<Input>) -> bool {
        let max_wait = match self.shard.has_work(self.dispatcher.router.is_saturated()) {
            true => self.network.rest_of_round().unwrap_or_default(),
            false if self.shard.awaits_log() => ASK_LOG_EVERY,
            false => Duration::MAX,
        };
        let now = self
            .network
            .receive(&mut self.dispatcher, max_wait, &mut |event, _| self.shard.handle_event(event));
        self.shard.note_time(now.steady_ms, self.network.events_since_ms());
        loop {
            match inbox.try_recv() {
                Ok(input) => {
                    if let Input::Moved(moving) = &input {
                        self.dispatcher.router.raise_stamp(moving.stamp);
                    }
                    self.shard.handle_input(input, self.network.registry(), now.steady_ms)
                }
                Err(TryRecvError::Empty) => break,
                Err(TryRecvError::Disconnected) => return false,
            }
        }
        self.turns += 1;
        if now.steady_ms >= self.next_sweep_ms {
            self.shard.service.lag_ms =
                (self.shard.service.lag_ms / 2).max(now.steady_ms - self.next_sweep_ms);
            self.next_sweep_ms = now.steady_ms + SWEEP_EVERY_MS;
            let effort = self.take_effort();
            self.shard.sweep(now.steady_ms, effort, |tag| self.dispatcher.is_in_doubt(now, tag));
            self.dispatcher.forsake(now, |tag| self.shard.has_hung_up(tag));
            self.dispatcher.router.share_among(self.gauges.threads_in_use.load(Relaxed));
            self.gauges.post_routing(self.number, &self.dispatcher, &mut self.shard.latencies);
        }
        self.shard.now_us = self.started.elapsed().as_micros() as u32;
        self.hand_out_results(now);
        let is_saturated = self.dispatcher.router.is_saturated();
        self.shard.take_input(now.steady_ms, is_saturated, &mut submitter(&mut self.dispatcher, now));
        self.finish_turn(now).is_ok()
    }

    /// Sends the commands, and writes the replies. Writing to many clients takes several times as long as a node needs to
    /// answer, so the nodes are served in between. `journal/decisions/nodes-between-clients.md` has what that gains.
    /// In rounds the nodes' answers wait for the next, like all else.
    fn finish_turn(&mut self, mut now: Now) -> Result<(), DiskError> {
        let is_long = self.shard.unwritten() > WRITES_IN_A_ROW && self.network.rest_of_round().is_none();
        let until_ms = now.steady_ms + DIVIDED_TURN_MS;
        loop {
            let is_divided = is_long && countersign_net::now().steady_ms < until_ms;
            if is_divided {
                now = self.hear_nodes();
            }
            self.network.flush(&mut self.dispatcher)?;
            self.hand_out_results(now);
            self.shard.give_output(now.steady_ms, if is_divided { WRITES_IN_A_ROW } else { usize::MAX });
            if self.shard.unwritten() == 0 {
                self.see_off();
                self.shard.end_turn(now.steady_ms, self.dispatcher.has_transactions());
                return Ok(());
            }
        }
    }

    fn take_effort(&mut self) -> Effort {
        let (then, before) = std::mem::replace(&mut self.swept, (Instant::now(), thread_time()));
        let work = self.swept.1.saturating_sub(before);
        let busy_percent = (100.0 * work.div_duration_f32(self.swept.0 - then)) as usize;
        let round_trip = Duration::from_millis(self.dispatcher.router.forwarders_round_trip_ms());
        Effort { busy_percent, turn: work / std::mem::take(&mut self.turns), round_trip }
    }

    /// They go by way of the gateway, so that they reach no thread ahead of its news of the users. They are there before this
    /// thread's counts miss them.
    fn see_off(&mut self) {
        for mut connection in self.shard.departed.drain(..) {
            if self.network.registry().deregister(&mut connection.stream.socket).is_ok() {
                self.gateway.send(Box::new(Moving { connection, stamp: self.dispatcher.router.stamp() }));
            }
        }
    }

    /// Clients' new input is only noted, and waits for the next turn.
    fn hear_nodes(&mut self) -> Now {
        let now =
            self.network.receive_more(&mut self.dispatcher, &mut |event, _| self.shard.handle_event(event));
        self.shard.note_time(now.steady_ms, self.network.events_since_ms());
        self.shard.now_us = self.started.elapsed().as_micros() as u32;
        self.hand_out_results(now);
        self.shard.take_unblocked(&mut submitter(&mut self.dispatcher, now));
        now
    }

    /// Their connections' entries have mostly left the processor's caches, so each is fetched some results ahead.
    fn hand_out_results(&mut self, now: Now) {
        (0..PREFETCHED_RESULTS)
            .for_each(|ahead| self.shard.prefetch(self.dispatcher.router.peek_done(ahead)));
        while let Some((tag, result)) = self.dispatcher.poll_encoded(now) {
            self.shard.prefetch(self.dispatcher.router.peek_done(PREFETCHED_RESULTS));
            if tag != UNOWNED_TAG {
                self.shard.service.spent = self.dispatcher.spent();
                self.shard.handle_result(tag, result);
            }
        }
        while let Some(command) = self.shard.service.poll_command() {
            self.dispatcher.submit(now, UNOWNED_TAG, command);
        }
    }
}

/// What a shard gives its commands to. It says whether each has pressed on a busy node.
#[inline]
fn submitter(dispatcher: &mut Dispatcher, now: Now) -> impl Submit {
    move |tag, command, terms: Option<Terms>| {
        let before = dispatcher.router.counters().pressing;
        match terms {
            None => dispatcher.submit(now, tag, command),
            Some(terms) => dispatcher.submit_on(terms, now, tag, command),
        }
        dispatcher.router.counters().pressing != before
    }
}
