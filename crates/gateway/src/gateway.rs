//! The loop, and the bounds on all connections together.
//!
//! A turn takes in what nodes and clients have sent, sends the nodes their batches, and only then writes
//! to clients, so that the nodes work meanwhile. A connection is read once and written once in a turn.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use countersign_net::{FOREIGN_TOKENS, Network};
use countersign_resp::{Service, Session, User};
use countersign_router::Router;
use countersign_types::{Millis, Now};
use mio::net::TcpStream;
use mio::{Interest, Token};
use rustls::{ServerConfig, ServerConnection};
use slab::Slab;

use crate::connection::Connection;
use crate::listener::Listener;
use crate::stats::Stats;
use crate::stream::Stream;
use crate::tag::{SLOT_BITS, Tag};
use crate::{Config, GatewayError, TlsFiles};

const MAX_CONNECTIONS: usize = 1 << SLOT_BITS;
/// Past this, the connection that holds the most is closed: a client that does not read its replies.
const MAX_BUFFERED_BYTES: usize = 512 << 20;
const READ_BYTES: usize = 64 << 10;

/// A turn stays short even in a flood, or answers and pongs from nodes would wait behind it.
const ACCEPTS_PER_TURN: usize = 64;
const VISITS_PER_TURN: usize = 512;
const INPUT_BYTES_PER_TURN: u64 = 1 << 20;

const SWEEP_EVERY_MS: Millis = 100;
/// Every command is answered within 4 s, so whatever is left after this is a client that does not read.
const STOP_WITHIN: Duration = Duration::from_secs(5);

const LISTENER: Token = Token(FOREIGN_TOKENS.start);
const FIRST_CLIENT_TOKEN: usize = FOREIGN_TOKENS.start + 1;

/// A slot outlives its connection until the last result is back, so none can reach another client.
#[derive(Default)]
struct Slot {
    connection: Option<Connection>,
    in_flight: usize,
    buffered_bytes: usize,
    /// Whether it is in [`Slots::to_visit`], or being visited.
    listed: bool,
}

#[derive(Default)]
struct Slots {
    all: Slab<Slot>,
    to_visit: VecDeque<usize>,
}

impl Slots {
    /// Strangers go first, or many of them, each holding a little, could have every busy client closed.
    fn next_to_evict(&self) -> Option<(usize, &Slot)> {
        let is_stranger =
            |slot: &Slot| slot.connection.as_ref().is_some_and(|c| !c.session.is_authenticated());
        let holders = self.all.iter().filter(|(_, slot)| slot.buffered_bytes > 0);
        holders.max_by_key(|(_, slot)| (is_stranger(slot), slot.buffered_bytes))
    }

    /// Lists a slot for a visit, and returns it.
    fn wake(&mut self, index: usize) -> Option<&mut Slot> {
        let slot = self.all.get_mut(index)?;
        if !std::mem::replace(&mut slot.listed, true) {
            self.to_visit.push_back(index);
        }
        Some(slot)
    }
}

pub struct Gateway {
    network: Network,
    router: Router,
    service: Service,
    /// `None` once stopping.
    listener: Option<Listener>,
    address: SocketAddr,
    tls: Option<Arc<ServerConfig>>,
    slots: Slots,
    buffer: Box<[u8]>,
    stats: Stats,
    started: Instant,
    next_sweep_ms: Millis,
}

impl Gateway {
    pub fn bind(config: Config, network: Network, router: Router) -> Result<Self, GatewayError> {
        let Config { listen, users, tls } = config;
        if tls.is_none() && !listen.ip().to_canonical().is_loopback() {
            return Err(GatewayError::NeedsTls(listen));
        }
        if users.is_empty() {
            return Err(GatewayError::NoUsers);
        }
        let tls = tls.as_ref().map(TlsFiles::load).transpose()?;
        let (listener, address) = Listener::bind(listen, network.registry(), LISTENER)
            .map_err(|error| GatewayError::Listen(listen, error))?;
        let seed = u64::from_le_bytes(countersign_credentials::random());
        Ok(Self {
            network,
            router,
            service: Service::new(users, seed),
            listener: Some(listener),
            address,
            tls,
            slots: Slots::default(),
            buffer: vec![0; READ_BYTES].into(),
            stats: Stats::new(),
            started: Instant::now(),
            next_sweep_ms: 0,
        })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn router(&self) -> &Router {
        &self.router
    }

    /// Connections of a user who was removed or changed lose their login.
    pub fn set_users(&mut self, users: Vec<User>) {
        self.service.set_users(users);
    }

    /// Reads the certificate and key again, for connections from now on.
    pub fn set_tls(&mut self, files: &TlsFiles) -> Result<(), GatewayError> {
        self.tls = Some(files.load()?);
        Ok(())
    }

    /// Serves until `stop` is set, and then [stops](Self::stop).
    pub fn run(mut self, stop: &AtomicBool) -> Result<(), GatewayError> {
        while !stop.load(Ordering::Relaxed) {
            self.turn()?;
        }
        self.stop()
    }

    /// Takes no more clients or commands, and returns once the commands already taken are answered.
    pub fn stop(mut self) -> Result<(), GatewayError> {
        self.listener = None;
        for index in 0..self.slots.all.capacity() {
            if let Some(Slot { connection: Some(connection), .. }) = self.slots.wake(index) {
                connection.finish();
            }
        }
        let deadline = Instant::now() + STOP_WITHIN;
        while !self.slots.all.is_empty() && Instant::now() < deadline {
            self.turn()?;
        }
        self.router.save();
        Ok(())
    }

    /// Does what can be done, after waiting at most one tick for something to do.
    pub fn turn(&mut self) -> Result<(), GatewayError> {
        let now = self.receive();
        self.accept(now);
        if now.steady_ms >= self.next_sweep_ms {
            self.next_sweep_ms = now.steady_ms + SWEEP_EVERY_MS;
            self.sweep(now);
        }
        let now_us = self.started.elapsed().as_micros() as u64;
        self.collect_results(now_us);

        let input_limit = self.stats.input_bytes + INPUT_BYTES_PER_TURN;
        let mut visits = 0;
        while visits < self.slots.to_visit.len().min(VISITS_PER_TURN) && self.stats.input_bytes < input_limit
        {
            self.read(self.slots.to_visit[visits], now, now_us);
            visits += 1;
        }
        self.network.flush(&mut self.router)?;
        self.collect_results(now_us);
        for _ in 0..visits {
            if let Some(index) = self.slots.to_visit.pop_front() {
                self.write(index, now, now_us);
            }
        }
        self.evict();
        Ok(())
    }

    fn receive(&mut self) -> Now {
        let busy = !self.slots.to_visit.is_empty() || self.listener.as_ref().is_some_and(|l| l.ready);
        let max_wait = if busy { Duration::ZERO } else { Duration::MAX };
        self.network.receive(&mut self.router, max_wait, &mut |event, _| {
            if event.token() == LISTENER {
                self.listener.iter_mut().for_each(|listener| listener.ready = true);
            } else if let Some(Slot { connection: Some(connection), .. }) =
                self.slots.wake(event.token().0 - FIRST_CLIENT_TOKEN)
            {
                connection.stream.note(event);
            }
        })
    }

    fn accept(&mut self, now: Now) {
        for _ in 0..ACCEPTS_PER_TURN {
            let Some(socket) = self.listener.as_mut().and_then(Listener::accept) else { return };
            self.stats.accepted += 1;
            if let Err(error) = self.admit(socket, now) {
                self.stats.rejected += 1;
                tracing::debug!(%error, "turned a client away");
            }
        }
    }

    fn admit(&mut self, mut socket: TcpStream, now: Now) -> io::Result<()> {
        if self.slots.all.len() >= MAX_CONNECTIONS {
            if self.tls.is_none() {
                socket.write_all(b"-ERR max number of clients reached\r\n")?;
            }
            return Err(io::Error::other("too many clients"));
        }
        let tls = self.tls.clone().map(ServerConnection::new).transpose().map_err(io::Error::other)?;
        let token = Token(FIRST_CLIENT_TOKEN + self.slots.all.vacant_key());
        self.network.registry().register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        let connection =
            Connection::new(Stream::new(socket, tls), Session::new(&mut self.service), now.steady_ms);
        self.slots.all.insert(Slot { connection: Some(connection), ..Slot::default() });
        self.stats.connected += 1;
        Ok(())
    }

    fn sweep(&mut self, now: Now) {
        for (index, slot) in &mut self.slots.all {
            let due = slot.connection.as_mut().is_some_and(|c| c.tick(&mut self.service, now.steady_ms));
            if due && !std::mem::replace(&mut slot.listed, true) {
                self.slots.to_visit.push_back(index);
            }
        }
        self.listener.iter_mut().for_each(Listener::retry);
        self.service.set_info(self.stats.render(&self.router, now));
    }

    fn collect_results(&mut self, now_us: u64) {
        while let Some((tag, result)) = self.router.poll_done() {
            let tag = Tag(tag);
            self.stats.record(tag.writes(), tag.age_us(now_us));
            let slot = self.slots.wake(tag.slot()).expect("a slot is kept while it has commands in flight");
            slot.in_flight -= 1;
            if let Some(connection) = &mut slot.connection {
                connection.session.handle_result(&mut self.service, tag.ticket(), result);
            }
        }
    }

    fn read(&mut self, index: usize, now: Now, now_us: u64) {
        if let Some(connection) = self.slots.all[index].connection.as_mut().filter(|c| c.can_read()) {
            connection.read(&mut self.service, &mut self.stats, now.steady_ms, &mut self.buffer);
        }
        self.submit(index, now, now_us);
    }

    /// Returns whether the session had any commands ready.
    fn submit(&mut self, index: usize, now: Now, now_us: u64) -> bool {
        let slot = &mut self.slots.all[index];
        let before = slot.in_flight;
        while let Some((ticket, command)) = slot.connection.as_mut().and_then(|c| c.session.poll_command()) {
            slot.in_flight += 1;
            self.router.submit(now, Tag::new(index, ticket, command.writes(), now_us).0, command);
        }
        slot.in_flight > before
    }

    /// Ends a visit.
    fn write(&mut self, index: usize, now: Now, now_us: u64) {
        let slot = &mut self.slots.all[index];
        if let Some(connection) = &mut slot.connection {
            connection.write(&mut self.service, &mut self.stats, now.steady_ms);
        }
        if slot.connection.as_ref().is_some_and(Connection::is_closed) {
            self.close(index);
        }
        // Writing may have made room for more commands, and these need another turn to leave.
        let submitted = self.submit(index, now, now_us);
        self.recount(index);
        let slot = &mut self.slots.all[index];
        slot.listed = submitted || slot.connection.as_ref().is_some_and(Connection::has_work);
        if slot.listed {
            self.slots.to_visit.push_back(index);
        } else if slot.connection.is_none() && slot.in_flight == 0 {
            self.slots.all.remove(index);
        }
    }

    fn recount(&mut self, index: usize) {
        let slot = &mut self.slots.all[index];
        let bytes = slot.connection.as_ref().map_or(0, |connection| connection.session.buffered_bytes());
        self.stats.buffered_bytes += bytes;
        self.stats.buffered_bytes -= std::mem::replace(&mut slot.buffered_bytes, bytes);
    }

    fn close(&mut self, index: usize) {
        self.stats.connected -= usize::from(self.slots.all[index].connection.take().is_some());
        self.recount(index);
    }

    fn evict(&mut self) {
        while self.stats.buffered_bytes > MAX_BUFFERED_BYTES
            && let Some((index, slot)) = self.slots.next_to_evict()
        {
            tracing::warn!(bytes = slot.buffered_bytes, "closing the client that holds the most memory");
            self.stats.evicted += 1;
            self.close(index);
            self.slots.wake(index);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stranger_that_holds_memory_is_closed_before_any_user() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut service = Service::new(vec![crate::users::create("default", b"sesame")], 0);
        let mut slots = Slots::default();
        for (input, buffered_bytes) in [("AUTH sesame\r\n", 1 << 20), ("", 1), ("", 0)] {
            let mut session = Session::new(&mut service);
            session.handle_bytes(&mut service, 0, input.as_bytes());
            let stream = Stream::new(TcpStream::connect(listener.local_addr().unwrap()).unwrap(), None);
            let connection = Some(Connection::new(stream, session, 0));
            slots.all.insert(Slot { connection, buffered_bytes, ..Slot::default() });
        }
        for expected in [1, 0] {
            assert_eq!(slots.next_to_evict().unwrap().0, expected);
            slots.all.remove(expected);
        }
    }
}
