//! A further thread with a shard of its own.
//!
//! Most of what a command costs a router is spent on its client's socket and session. Workers take that over,
//! and trade with the router's thread in batches: one message of commands a turn, and one of results. The
//! sessions' own limits bound what the channels hold.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::time::{Duration, Instant};

use countersign_net::{FOREIGN_TOKENS, now};
use countersign_resp::{Info, User};
use countersign_types::command::{Command, Reply};
use countersign_types::machine::TICK_MS;
use countersign_types::{Failure, Millis};
use mio::{Events, Poll, Token, Waker};

use crate::shard::Shard;
use crate::stream::Stream;
use crate::tag::Origin;

const WAKER: Token = Token(FOREIGN_TOKENS.start);
const EVENTS_PER_TURN: usize = 1024;

pub type Commands = Vec<(Origin, Command)>;
pub type Results = Vec<(Origin, Result<Reply, Failure>)>;

/// What the router's thread tells a shard.
pub enum Input {
    /// In a full router it `displaces` the client that has gone longest without a login, or is turned away.
    Client {
        stream: Stream,
        displaces: bool,
    },
    /// There are too few descriptors for more connections than this.
    KeepAtMost(usize),
    Results(Results),
    Users(Vec<User>),
    Info(Arc<Info>),
    Finish,
}

/// The router's handle to a worker. The thread ends when this is dropped.
pub struct Worker {
    inputs: Sender<Input>,
    waker: Waker,
}

impl Worker {
    pub fn spawn(shard: Shard, commands: Sender<Commands>, router: Arc<Waker>) -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), WAKER)?;
        let (inputs, inbox) = mpsc::channel();
        let mut thread = Thread { shard, poll, inbox, commands, router };
        std::thread::Builder::new().name("worker".into()).spawn(move || thread.serve())?;
        Ok(Self { inputs, waker })
    }

    pub fn send(&self, input: Input) {
        self.inputs.send(input).expect("a worker outlives its gateway");
        // If this fails, the thread still wakes at its next tick.
        let _ = self.waker.wake();
    }
}

/// The worker's own end.
struct Thread {
    shard: Shard,
    poll: Poll,
    inbox: Receiver<Input>,
    commands: Sender<Commands>,
    router: Arc<Waker>,
}

/// Each method returns `None` once the gateway is gone.
impl Thread {
    fn serve(&mut self) -> Option<()> {
        let mut events = Events::with_capacity(EVENTS_PER_TURN);
        loop {
            if !self.shard.has_work() {
                self.await_round()?;
            }
            let max_wait = Duration::from_millis(if self.shard.has_work() { 0 } else { TICK_MS });
            if let Err(error) = self.poll.poll(&mut events, Some(max_wait)) {
                assert!(error.kind() == ErrorKind::Interrupted, "polling cannot fail: {error}");
            }
            let now_ms = now().steady_ms;
            for event in events.iter().filter(|event| event.token() != WAKER) {
                self.shard.handle_event(event);
            }
            if events.iter().any(|event| event.token() != WAKER) {
                self.shard.rounds.begin(Instant::now());
            }
            self.empty_inbox(now_ms)?;
            self.shard.take_input(now_ms);
            self.send_commands()?;
            self.shard.give_output(now_ms);
        }
    }

    /// Clients cannot wake it meanwhile, but the router can.
    fn await_round(&mut self) -> Option<()> {
        while let Some(left) = self.shard.rounds.time_left(Instant::now()) {
            let Ok(input) = self.inbox.recv_timeout(left) else { break };
            let now_ms = now().steady_ms;
            self.shard.handle_input(input, self.poll.registry(), now_ms);
            self.empty_inbox(now_ms)?;
            self.shard.follow_results(now_ms);
            self.send_commands()?;
        }
        Some(())
    }

    fn empty_inbox(&mut self, now_ms: Millis) -> Option<()> {
        loop {
            match self.inbox.try_recv() {
                Ok(input) => self.shard.handle_input(input, self.poll.registry(), now_ms),
                Err(TryRecvError::Empty) => return Some(()),
                Err(TryRecvError::Disconnected) => return None,
            }
        }
    }

    fn send_commands(&mut self) -> Option<()> {
        if !self.shard.commands.is_empty() {
            let room = Vec::with_capacity(self.shard.commands.len());
            self.commands.send(std::mem::replace(&mut self.shard.commands, room)).ok()?;
            let _ = self.router.wake();
        }
        Some(())
    }
}
