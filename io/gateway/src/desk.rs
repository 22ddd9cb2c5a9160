//! One thread's clients.
//!
//! A turn has two halves. [`Desk::take_input`] turns what clients have sent into commands, and once those
//! are on their way, [`Desk::give_output`] writes replies, so that the nodes work meanwhile. A connection is
//! written once in a turn, and read when its place in the [line](crate::line) comes up.

use std::sync::Arc;

use countersign_net::FOREIGN_TOKENS;
use countersign_resp::{Admission, Service, Session};
use countersign_types::command::Reply;
use countersign_types::{Failure, Millis};
use mio::event::Event;
use mio::{Registry, Token};

use crate::board::{Board, Counts};
use crate::clerk::{Commands, Letter};
use crate::connection::Connection;
use crate::line::{Line, MAX_WAIT_MS, Place};
use crate::slots::{Slot, Slots};
use crate::stream::Stream;
use crate::tag::Origin;

/// Past this in all desks together, the connection that holds the most is closed: one that does not read.
const MAX_BUFFERED_BYTES: usize = 512 << 20;
const READ_BYTES: usize = 256 << 10;
/// Enough for a command or a small transaction, and too little to add up to a flood.
const GLANCE_BYTES: usize = 1 << 10;

/// A turn stays short even in a flood, or answers and pongs from nodes would wait behind it.
const VISITS_PER_TURN: usize = 512;
const ADMITTED_BYTES_PER_TURN: usize = 512 << 10;
/// Enough to keep up with ten times the load. Past that the excess stays in its sockets, and serving goes on.
const REFUSED_BYTES_PER_TURN: usize = 6 << 20;

pub const SWEEP_EVERY_MS: Millis = 100;

/// The token before this is for the thread's own use.
const FIRST_CLIENT_TOKEN: usize = FOREIGN_TOKENS.start + 1;

pub struct Desk {
    number: usize,
    board: Arc<Board>,
    service: Service,
    /// For the router. Each must come back through [`Desk::handle_result`].
    pub commands: Commands,
    slots: Slots,
    line: Line,
    /// How many of the slots to visit have had the first half of their visit.
    visits: usize,
    buffer: Box<[u8]>,
    counts: Counts,
    next_sweep_ms: Millis,
}

impl Desk {
    pub fn new(number: usize, board: Arc<Board>, service: Service) -> Self {
        let (commands, slots, line, counts) = Default::default();
        let buffer = vec![0; READ_BYTES].into();
        Self { number, board, service, commands, slots, line, visits: 0, buffer, counts, next_sweep_ms: 0 }
    }

    pub fn handle_letter(&mut self, letter: Letter, registry: &Registry, now_ms: Millis) {
        match letter {
            Letter::Client(stream) => self.open(stream, registry, now_ms),
            Letter::Results(results) => {
                results.into_iter().for_each(|(origin, result)| self.handle_result(origin, result));
            }
            Letter::Users(users) => self.service.set_users(users),
            Letter::Info(sections) => self.service.set_info(sections),
            Letter::Finish => self.finish(),
        }
    }

    fn open(&mut self, mut stream: Stream, registry: &Registry, now_ms: Millis) {
        let token = Token(FIRST_CLIENT_TOKEN + self.slots.all.vacant_key());
        match stream.register(registry, token) {
            Ok(()) => {
                let connection = Connection::new(stream, Session::new(&mut self.service), now_ms);
                self.slots.all.insert(Slot { connection: Some(connection), ..Slot::default() });
                self.counts.connected += 1;
            }
            Err(error) => {
                tracing::debug!(%error, "could not watch a client's socket");
                self.counts.freed += 1;
            }
        }
    }

    pub fn handle_event(&mut self, event: &Event) {
        if let Some(Slot { connection: Some(connection), .. }) =
            self.slots.wake(event.token().0 - FIRST_CLIENT_TOKEN)
        {
            connection.stream.note(event);
        }
    }

    pub fn handle_result(&mut self, origin: Origin, result: Result<Reply, Failure>) {
        let slot = self.slots.wake(origin.slot).expect("a slot is kept while it has commands in flight");
        slot.in_flight -= 1;
        if let Some(connection) = &mut slot.connection {
            connection.session.handle_result(&mut self.service, origin.ticket, result);
        }
    }

    /// Takes no more commands. Each connection closes once those already taken are answered.
    fn finish(&mut self) {
        for index in 0..self.slots.all.capacity() {
            if let Some(Slot { connection: Some(connection), .. }) = self.slots.wake(index) {
                connection.finish();
            }
        }
    }

    /// Whether a turn would achieve something without waiting for an event or a result.
    pub fn has_work(&self) -> bool {
        let line_moves =
            || !self.board.is_saturated() || self.line.is_overdue(countersign_net::now().steady_ms);
        !self.slots.to_visit.is_empty() || (!self.line.is_empty() && line_moves())
    }

    pub fn take_input(&mut self, now_ms: Millis) {
        if now_ms >= self.next_sweep_ms {
            self.next_sweep_ms = now_ms + SWEEP_EVERY_MS;
            self.sweep(now_ms);
        }
        let is_saturated = self.board.is_saturated();
        let is_contended = is_saturated || !self.line.is_empty();
        self.visits = self.slots.to_visit.len().min(VISITS_PER_TURN);
        for visit in 0..self.visits {
            self.greet(self.slots.to_visit[visit], is_contended, now_ms);
        }
        self.refuse_overdue(now_ms);
        if !is_saturated {
            self.admit_waiting(now_ms);
        }
    }

    pub fn give_output(&mut self, now_ms: Millis) {
        for _ in 0..std::mem::take(&mut self.visits) {
            if let Some(index) = self.slots.to_visit.pop_front() {
                self.write(index, now_ms);
            }
        }
        self.post(now_ms);
        self.evict(now_ms);
    }

    fn sweep(&mut self, now_ms: Millis) {
        for (index, slot) in &mut self.slots.all {
            let due = slot.connection.as_mut().is_some_and(|c| c.tick(&mut self.service, now_ms));
            if due && !std::mem::replace(&mut slot.listed, true) {
                self.slots.to_visit.push_back(index);
            }
        }
        self.line.tick(now_ms);
    }

    /// Begins a visit. A connection with input joins the line, but one that is owed nothing first gets a
    /// glance, so that a lone command, a login or a health check does not wait behind other clients' floods.
    fn greet(&mut self, index: usize, is_contended: bool, now_ms: Millis) {
        let slot = &self.slots.all[index];
        if is_contended && !slot.in_line && slot.connection.as_ref().is_some_and(|c| c.session.is_idle()) {
            self.read(index, Admission::Admit, now_ms, GLANCE_BYTES);
        }
        let slot = &mut self.slots.all[index];
        if !slot.in_line && slot.connection.as_ref().is_some_and(Connection::can_read) {
            slot.in_line = true;
            self.line.join(index, now_ms);
        }
        self.gather(index);
    }

    /// All that a connection has sent is refused together, so that no pipeline runs with a gap in it.
    fn refuse_overdue(&mut self, now_ms: Millis) {
        let mut bytes = 0;
        for _ in 0..VISITS_PER_TURN {
            if bytes >= REFUSED_BYTES_PER_TURN || !self.line.is_overdue(now_ms) {
                return;
            }
            let Some(Place { slot, .. }) = self.leave_line() else { return };
            let end = bytes + REFUSED_BYTES_PER_TURN;
            while bytes < end
                && let count @ 1.. = self.read(slot, Admission::Refuse, now_ms, READ_BYTES)
            {
                bytes += count;
            }
            self.gather(slot);
        }
    }

    fn admit_waiting(&mut self, now_ms: Millis) {
        let mut bytes = 0;
        for _ in 0..VISITS_PER_TURN {
            if bytes >= ADMITTED_BYTES_PER_TURN {
                return;
            }
            let Some(Place { slot, since_ms }) = self.leave_line() else { return };
            // The wait counts toward a command's deadline, but must leave it time to run.
            let sent_ms = since_ms.max(now_ms.saturating_sub(MAX_WAIT_MS));
            bytes += self.read(slot, Admission::Admit, sent_ms, READ_BYTES);
            self.gather(slot);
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
        self.counts.socket_reads += 1;
        self.counts.input_bytes += bytes as u64;
        bytes
    }

    /// Returns whether the session had any commands ready.
    fn gather(&mut self, index: usize) -> bool {
        let slot = &mut self.slots.all[index];
        let before = slot.in_flight;
        while let Some((ticket, command)) = slot.connection.as_mut().and_then(|c| c.session.poll_command()) {
            slot.in_flight += 1;
            self.commands.push((Origin { desk: self.number, slot: index, ticket }, command));
        }
        slot.in_flight > before
    }

    /// Ends a visit.
    fn write(&mut self, index: usize, now_ms: Millis) {
        let slot = &mut self.slots.all[index];
        if let Some(connection) = &mut slot.connection {
            connection.write(&mut self.service, &mut self.counts, now_ms);
        }
        if slot.connection.as_ref().is_some_and(Connection::is_closed) {
            self.close(index);
        }
        // Writing may have made room for more commands, and these need another turn to leave.
        let submitted = self.gather(index);
        self.recount(index);
        let slot = &mut self.slots.all[index];
        slot.listed = submitted || slot.has_work();
        if slot.listed {
            self.slots.to_visit.push_back(index);
        } else if slot.is_spent() {
            self.slots.all.remove(index);
            self.counts.freed += 1;
        }
    }

    fn recount(&mut self, index: usize) {
        let slot = &mut self.slots.all[index];
        let bytes = slot.connection.as_ref().map_or(0, |connection| connection.session.buffered_bytes());
        self.counts.buffered_bytes += bytes;
        self.counts.buffered_bytes -= std::mem::replace(&mut slot.buffered_bytes, bytes);
    }

    fn close(&mut self, index: usize) {
        self.counts.connected -= usize::from(self.slots.all[index].connection.take().is_some());
        self.recount(index);
    }

    fn post(&self, now_ms: Millis) {
        let (in_line, line_wait_ms) = (self.line.len(), self.line.wait_ms(now_ms));
        self.board.post(
            self.number,
            Counts { in_line, line_wait_ms, refused: self.service.refused(), ..self.counts },
        );
    }

    /// Only a desk that holds more than its share gives up a client, and while the total is too much, one does.
    fn evict(&mut self, now_ms: Millis) {
        while self.counts.buffered_bytes > MAX_BUFFERED_BYTES / self.board.desks()
            && self.board.total().buffered_bytes > MAX_BUFFERED_BYTES
            && let Some((index, slot)) = self.slots.next_to_evict()
        {
            tracing::warn!(bytes = slot.buffered_bytes, "closing the client that holds the most memory");
            self.counts.evicted += 1;
            self.close(index);
            self.slots.wake(index);
            self.post(now_ms);
        }
    }
}
