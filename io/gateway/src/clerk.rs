//! A further thread with a desk of its own.
//!
//! Most of what a command costs a router is spent on its client's socket and session. Clerks take that over,
//! and trade with the router's thread in batches: one letter of commands a turn, and one of results. The
//! sessions' own limits bound what the channels hold.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::time::Duration;

use countersign_net::{FOREIGN_TOKENS, now};
use countersign_resp::User;
use countersign_types::Failure;
use countersign_types::command::{Command, Reply};
use countersign_types::machine::TICK_MS;
use mio::{Events, Poll, Token, Waker};

use crate::desk::Desk;
use crate::stream::Stream;
use crate::tag::Origin;

const WAKER: Token = Token(FOREIGN_TOKENS.start);
const EVENTS_PER_TURN: usize = 1024;

pub type Commands = Vec<(Origin, Command)>;
pub type Results = Vec<(Origin, Result<Reply, Failure>)>;

/// What the router's thread tells a desk.
pub enum Letter {
    Client(Stream),
    Results(Results),
    Users(Vec<User>),
    Info(String),
    Finish,
}

/// The router's hold on a clerk. The thread ends when this is dropped.
pub struct Clerk {
    letters: Sender<Letter>,
    waker: Waker,
}

impl Clerk {
    pub fn spawn(desk: Desk, commands: Sender<Commands>, router: Arc<Waker>) -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), WAKER)?;
        let (letters, inbox) = mpsc::channel();
        std::thread::Builder::new()
            .name("clerk".into())
            .spawn(move || serve(desk, poll, &inbox, &commands, &router))?;
        Ok(Self { letters, waker })
    }

    pub fn send(&self, letter: Letter) {
        self.letters.send(letter).expect("a clerk outlives its gateway");
        // If this fails, the thread still wakes at its next tick.
        let _ = self.waker.wake();
    }
}

fn serve(
    mut desk: Desk,
    mut poll: Poll,
    inbox: &Receiver<Letter>,
    commands: &Sender<Commands>,
    router: &Waker,
) {
    let mut events = Events::with_capacity(EVENTS_PER_TURN);
    loop {
        let max_wait = Duration::from_millis(if desk.has_work() { 0 } else { TICK_MS });
        if let Err(error) = poll.poll(&mut events, Some(max_wait)) {
            assert!(error.kind() == ErrorKind::Interrupted, "polling cannot fail: {error}");
        }
        let now_ms = now().steady_ms;
        events.iter().filter(|event| event.token() != WAKER).for_each(|event| desk.handle_event(event));
        loop {
            match inbox.try_recv() {
                Ok(letter) => desk.handle_letter(letter, poll.registry(), now_ms),
                Err(TryRecvError::Empty) => break,
                Err(TryRecvError::Disconnected) => return,
            }
        }
        desk.take_input(now_ms);
        if !desk.commands.is_empty() {
            let room = Vec::with_capacity(desk.commands.len());
            if commands.send(std::mem::replace(&mut desk.commands, room)).is_err() {
                return;
            }
            let _ = router.wake();
        }
        desk.give_output(now_ms);
    }
}
