//! The loop, and the bounds on all connections together.
//!
//! A turn takes in what nodes and clients have sent, sends the nodes their batches, and only then writes
//! to clients, so that the nodes work meanwhile. A connection is written once in a turn, and read when
//! its place in the [line](crate::line) comes up.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use countersign_net::{FOREIGN_TOKENS, Network};
use countersign_resp::{Admission, Service, Session, User};
use countersign_router::Router;
use countersign_types::{Millis, Now};
use mio::net::TcpStream;
use mio::{Interest, Token};
use rustls::{ServerConfig, ServerConnection};

use crate::connection::Connection;
use crate::line::{Line, MAX_WAIT_MS, Place};
use crate::listener::Listener;
use crate::slots::{Slot, Slots};
use crate::stats::Stats;
use crate::stream::Stream;
use crate::tag::{SLOT_BITS, Tag};
use crate::{Config, GatewayError, TlsFiles};

const MAX_CONNECTIONS: usize = 1 << SLOT_BITS;
/// Past this, the connection that holds the most is closed: a client that does not read its replies.
const MAX_BUFFERED_BYTES: usize = 512 << 20;
const READ_BYTES: usize = 256 << 10;
/// Enough for a command or a small transaction, and too little to add up to a flood.
const GLANCE_BYTES: usize = 1 << 10;

/// A turn stays short even in a flood, or answers and pongs from nodes would wait behind it.
const ACCEPTS_PER_TURN: usize = 64;
const VISITS_PER_TURN: usize = 512;
const ADMITTED_BYTES_PER_TURN: usize = 512 << 10;
/// Enough to keep up with ten times the load. Past that the excess stays in its sockets, and serving goes on.
const REFUSED_BYTES_PER_TURN: usize = 6 << 20;

const SWEEP_EVERY_MS: Millis = 100;
/// Every command is answered within 4 s, so whatever is left after this is a client that does not read.
const STOP_WITHIN: Duration = Duration::from_secs(5);

const LISTENER: Token = Token(FOREIGN_TOKENS.start);
const FIRST_CLIENT_TOKEN: usize = FOREIGN_TOKENS.start + 1;

pub struct Gateway {
    network: Network,
    router: Router,
    service: Service,
    /// `None` once stopping.
    listener: Option<Listener>,
    address: SocketAddr,
    tls: Option<Arc<ServerConfig>>,
    slots: Slots,
    line: Line,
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
            line: Line::default(),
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

        let is_contended = !self.line.is_empty() || self.router.is_saturated();
        let visits = self.slots.to_visit.len().min(VISITS_PER_TURN);
        for visit in 0..visits {
            self.greet(self.slots.to_visit[visit], is_contended, now, now_us);
        }
        self.refuse_overdue(now, now_us);
        self.admit_waiting(now, now_us);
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
        let line_moves = !self.line.is_empty()
            && (!self.router.is_saturated() || self.line.is_overdue(countersign_net::now().steady_ms));
        let busy =
            line_moves || !self.slots.to_visit.is_empty() || self.listener.as_ref().is_some_and(|l| l.ready);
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
            if let Err(error) = self.open(socket, now) {
                self.stats.rejected += 1;
                tracing::debug!(%error, "turned a client away");
            }
        }
    }

    fn open(&mut self, mut socket: TcpStream, now: Now) -> io::Result<()> {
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
        self.line.tick(now.steady_ms);
        self.service.set_info(self.stats.render(&self.router, &self.line, self.service.refused(), now));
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

    /// Begins a visit. A connection with input joins the line, but one that is owed nothing first gets a
    /// glance, so that a lone command, a login or a health check does not wait behind other clients' floods.
    fn greet(&mut self, index: usize, is_contended: bool, now: Now, now_us: u64) {
        let slot = &self.slots.all[index];
        if is_contended && !slot.in_line && slot.connection.as_ref().is_some_and(|c| c.session.is_idle()) {
            self.read(index, Admission::Admit, now.steady_ms, GLANCE_BYTES);
        }
        let slot = &mut self.slots.all[index];
        if !slot.in_line && slot.connection.as_ref().is_some_and(Connection::can_read) {
            slot.in_line = true;
            self.line.join(index, now.steady_ms);
        }
        self.submit(index, now, now_us);
    }

    /// All that a connection has sent is refused together, so that no pipeline runs with a gap in it.
    fn refuse_overdue(&mut self, now: Now, now_us: u64) {
        let mut bytes = 0;
        for _ in 0..VISITS_PER_TURN {
            if bytes >= REFUSED_BYTES_PER_TURN || !self.line.is_overdue(now.steady_ms) {
                return;
            }
            let Some(Place { slot, .. }) = self.leave_line() else { return };
            let end = bytes + REFUSED_BYTES_PER_TURN;
            while bytes < end
                && let count @ 1.. = self.read(slot, Admission::Refuse, now.steady_ms, READ_BYTES)
            {
                bytes += count;
            }
            self.submit(slot, now, now_us);
        }
    }

    fn admit_waiting(&mut self, now: Now, now_us: u64) {
        if self.router.is_saturated() {
            return;
        }
        let mut bytes = 0;
        for _ in 0..VISITS_PER_TURN {
            if bytes >= ADMITTED_BYTES_PER_TURN {
                return;
            }
            let Some(Place { slot, since_ms }) = self.leave_line() else { return };
            // The wait counts toward a command's deadline, but must leave it time to run.
            let sent_ms = since_ms.max(now.steady_ms.saturating_sub(MAX_WAIT_MS));
            bytes += self.read(slot, Admission::Admit, sent_ms, READ_BYTES);
            self.submit(slot, now, now_us);
        }
    }

    fn leave_line(&mut self) -> Option<Place> {
        let place = self.line.pop()?;
        self.slots.wake(place.slot).expect("a slot is kept while it is in line").in_line = false;
        Some(place)
    }

    /// Reads a connection once if it can be read, and returns how many bytes came.
    fn read(&mut self, index: usize, admission: Admission, sent_ms: Millis, max_bytes: usize) -> usize {
        let Some(connection) = self.slots.all[index].connection.as_mut().filter(|c| c.can_read()) else {
            return 0;
        };
        let bytes = connection.read(&mut self.service, admission, sent_ms, &mut self.buffer[..max_bytes]);
        self.line.note(admission, bytes);
        self.stats.socket_reads += 1;
        self.stats.input_bytes += bytes as u64;
        bytes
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
        slot.listed = submitted || slot.has_work();
        if slot.listed {
            self.slots.to_visit.push_back(index);
        } else if slot.is_spent() {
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
mod tests;
