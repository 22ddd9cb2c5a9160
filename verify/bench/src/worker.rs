//! The RESP driver: one thread's event loop over its connections.

use std::collections::{HashMap, VecDeque};
use std::io::{self, ErrorKind};
use std::sync::Mutex;

use anyhow::{Result, bail};
use mio::{Events, Poll, Token};
use rustix::event::{PollFd, PollFlags};

use crate::connection::Connection;
use crate::stream::Stream;
use crate::target::Target;
use crate::{Micros, Session};

/// A server that owes a reply and stays silent for this long is given up on.
const MAX_SILENCE_US: Micros = 10_000_000;
/// How often broken connections are made again and silent ones are looked for.
const UPKEEP_EVERY_US: Micros = 100_000;

struct Slot {
    connection: Option<Connection>,
    /// Counts up after each failure, so that load leaves a dead server.
    server: usize,
    /// Until a first greeting succeeds, a failure means a wrong address or password, and ends the run.
    has_worked: bool,
    is_in_line: bool,
}

/// One thread's connections.
struct Pool {
    poll: Poll,
    slots: Vec<Slot>,
    /// Connections that may have room, in the order in which they get operations.
    line: VecDeque<usize>,
}

/// The pools that have been made for the next measurement, by their first connections' numbers.
#[derive(Default)]
pub struct Connected(Mutex<HashMap<usize, Pool>>);

struct Worker<'a, 's> {
    target: &'a Target,
    session: &'a mut Session<'s>,
    pool: Pool,
    value: Vec<u8>,
}

pub fn drive(target: &Target, connected: &Connected, session: &mut Session<'_>) -> Result<()> {
    let slot = |server| Slot { connection: None, server, has_worked: false, is_in_line: false };
    let (first, pools) = (session.connections().start, || connected.0.lock().expect("no holder panics"));
    let pool = match pools().remove(&first) {
        Some(pool) => pool,
        None => Pool {
            poll: Poll::new()?,
            slots: session.connections().map(slot).collect(),
            line: VecDeque::new(),
        },
    };
    let mut worker = Worker { target, session, pool, value: Vec::new() };
    worker.run()?;
    if worker.session.only_connects() {
        pools().insert(first, worker.pool);
    }
    Ok(())
}

impl Worker<'_, '_> {
    fn is_done(&self) -> bool {
        let mut slots = self.pool.slots.iter();
        match self.session.is_over() {
            true => !slots.flat_map(|slot| &slot.connection).any(Connection::is_busy),
            false => self.session.only_connects() && slots.all(|slot| slot.has_worked),
        }
    }

    fn run(&mut self) -> Result<()> {
        let mut events = Events::with_capacity(1024);
        let mut next_upkeep = 0;
        while !self.is_done() {
            let now = self.session.tick()?;
            if now >= next_upkeep {
                next_upkeep = now + UPKEEP_EVERY_US;
                self.upkeep(now)?;
            }
            self.send(now)?;
            match self.wait(&mut events) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                outcome => outcome?,
            }
            for event in &events {
                let now = self.session.tick()?;
                self.with(event.token().0, |connection, session, _| {
                    if event.is_readable() || event.is_error() {
                        connection.receive(session, event.is_read_closed(), now)?;
                    }
                    connection.flush()
                })?;
                self.send(now)?;
            }
        }
        Ok(())
    }

    fn wait(&mut self, events: &mut Events) -> io::Result<()> {
        let mut sleep = self.session.sleep(!self.pool.line.is_empty());
        // Epoll rounds a timeout up to a millisecond, in which operations would gather. `ppoll` does not.
        if self.session.args().one_by_one && !sleep.is_zero() {
            let timeout = std::mem::take(&mut sleep).try_into().map_err(io::Error::other)?;
            rustix::event::poll(
                &mut [PollFd::new(self.pool.poll.registry(), PollFlags::IN)],
                Some(&timeout),
            )?;
        }
        self.pool.poll.poll(events, Some(sleep))
    }

    /// Unless they go one by one, the operations due at one moment go to one connection if they fit, as from a
    /// client that pipelines.
    fn send(&mut self, now: Micros) -> Result<()> {
        while self.session.has_due()
            && let Some(index) = self.pool.line.pop_front()
        {
            self.pool.slots[index].is_in_line = false;
            self.with(index, |connection, session, value| connection.fill(session, value, now))?;
        }
        Ok(())
    }

    fn upkeep(&mut self, now: Micros) -> Result<()> {
        for index in 0..self.pool.slots.len() {
            let slot = &mut self.pool.slots[index];
            match &slot.connection {
                Some(connection) if connection.silence(now) < MAX_SILENCE_US => {}
                Some(_) => self.fail(index, &io::Error::other("no reply for 10 s"))?,
                None => {
                    let server = &self.target.servers[slot.server % self.target.servers.len()];
                    match Stream::dial(server, self.pool.poll.registry(), Token(index)) {
                        Ok(stream) => {
                            slot.connection = Some(Connection::new(stream, &self.target.greeting, now))
                        }
                        Err(error) => self.fail(index, &error)?,
                    }
                }
            }
        }
        Ok(())
    }

    /// Acts on a connection, and then closes it or puts it in line, as the outcome requires.
    fn with(
        &mut self,
        index: usize,
        act: impl FnOnce(&mut Connection, &mut Session<'_>, &mut Vec<u8>) -> io::Result<()>,
    ) -> Result<()> {
        let slot = &mut self.pool.slots[index];
        let Some(connection) = &mut slot.connection else { return Ok(()) };
        if let Err(error) = act(connection, self.session, &mut self.value) {
            return self.fail(index, &error);
        }
        slot.has_worked |= connection.is_greeted();
        if connection.has_room(self.session) && !slot.is_in_line {
            slot.is_in_line = true;
            self.pool.line.push_back(index);
        }
        Ok(())
    }

    fn fail(&mut self, index: usize, error: &io::Error) -> Result<()> {
        let slot = &mut self.pool.slots[index];
        let text =
            format!("{}: {error}", self.target.servers[slot.server % self.target.servers.len()].address);
        if !slot.has_worked || error.kind() == ErrorKind::InvalidData {
            bail!("cannot use the server at {text}");
        }
        slot.server += 1;
        if let Some(connection) = slot.connection.take() {
            connection.close(self.session, &text);
        }
        Ok(())
    }
}
