//! A further thread with a shard of its own.
//!
//! Most of what a command costs a router is spent on its client's socket and session. Workers take that over,
//! and trade with the router's thread in batches: one message of commands a turn, and one of results. The
//! sessions' own limits bound what the channels hold.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::time::Duration;

use countersign_net::{FOREIGN_TOKENS, now};
use countersign_resp::{Info, User};
use countersign_types::Failure;
use countersign_types::command::{Command, Reply};
use countersign_types::machine::TICK_MS;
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
        std::thread::Builder::new()
            .name("worker".into())
            .spawn(move || serve(shard, poll, &inbox, &commands, &router))?;
        Ok(Self { inputs, waker })
    }

    pub fn send(&self, input: Input) {
        self.inputs.send(input).expect("a worker outlives its gateway");
        // If this fails, the thread still wakes at its next tick.
        let _ = self.waker.wake();
    }
}

fn serve(
    mut shard: Shard,
    mut poll: Poll,
    inbox: &Receiver<Input>,
    commands: &Sender<Commands>,
    router: &Waker,
) {
    let mut events = Events::with_capacity(EVENTS_PER_TURN);
    loop {
        let max_wait = Duration::from_millis(if shard.has_work() { 0 } else { TICK_MS });
        if let Err(error) = poll.poll(&mut events, Some(max_wait)) {
            assert!(error.kind() == ErrorKind::Interrupted, "polling cannot fail: {error}");
        }
        let now_ms = now().steady_ms;
        events.iter().filter(|event| event.token() != WAKER).for_each(|event| shard.handle_event(event));
        loop {
            match inbox.try_recv() {
                Ok(input) => shard.handle_input(input, poll.registry(), now_ms),
                Err(TryRecvError::Empty) => break,
                Err(TryRecvError::Disconnected) => return,
            }
        }
        shard.take_input(now_ms);
        if !shard.commands.is_empty() {
            let room = Vec::with_capacity(shard.commands.len());
            if commands.send(std::mem::replace(&mut shard.commands, room)).is_err() {
                return;
            }
            let _ = router.wake();
        }
        shard.give_output(now_ms);
    }
}
