//! One thread's clients.
//!
//! A turn has two halves. [`Shard::take_input`] turns what clients have sent into commands, and once those
//! are on their way, [`Shard::give_output`] writes replies, so that the nodes work meanwhile. A connection is
//! written once in a turn, and read when it is first in the [admission queue](crate::admission). Clients
//! that are not logged in have a queue, a share of each turn and a budget of memory of their own, so whatever
//! they send costs users no more than that.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use countersign_net::{FOREIGN_TOKENS, Stream};
use countersign_resp::{Admission, Info, Outcome, SMALL_RESULT_BYTES, Service, Session, Ticket, User};
use countersign_types::encoded::EncodedCommand;
use countersign_types::feed::Stamp;
use countersign_types::rate::Terms;
use countersign_types::{Failure, Millis};
use mio::event::Event;
use mio::{Registry, Token};

use crate::admission::{AdmissionQueue, Waiter};
use crate::bystanders::Bystanders;
use crate::connection::{Connection, say_full};
use crate::gauges::{Counts, Gauges};
use crate::hellos::Hellos;
use crate::limits::{
    ADMITTED_BYTES_PER_TURN, ANONYMOUS_TIME_PER_TURN, EVICTED_BYTES, FAST_PATH_BYTES, HANDSHAKE_BYTES,
    LEAST_REFUSED_BYTES, LOGGING_TIME_PER_TURN, MAX_ANONYMOUS_BYTES, MAX_CONNECTIONS, POSTED_BYTES,
    READ_BYTES, READING_TIME_PER_TURN, REFUSED_BYTES_PER_TURN, VISITS_PER_TURN,
};
use crate::slots::{Slot, Slots};
use crate::spread::Effort;
use crate::stats::Latencies;

/// Takes a command with its tag and its user's terms.
pub trait Submit: FnMut(u64, EncodedCommand, Option<Terms>) -> bool {}

impl<F: FnMut(u64, EncodedCommand, Option<Terms>) -> bool> Submit for F {}

/// What the gateway tells a shard.
pub enum Input {
    /// In a full router it `displaces` a client without a login, or is turned away. It has connected after `since_ms`.
    Client {
        stream: Stream,
        displaces: bool,
        since_ms: Millis,
    },
    /// So many clients are to go to other threads.
    SendAway(usize),
    Moved(Box<Moving>),
    /// There are too few descriptors for more connections than this.
    KeepAtMost(usize),
    Users(Vec<User>),
    Info(Arc<Info>),
    Finish {
        is_hurried: bool,
    },
}

/// A connection on its way to another thread.
pub struct Moving {
    pub connection: Connection,
    /// The highest that its last router had. Its next writes must follow its earlier ones in the change feed.
    pub stamp: Stamp,
}

pub struct Shard {
    number: usize,
    gauges: Arc<Gauges>,
    pub service: Service,
    slots: Slots,
    admission: AdmissionQueue,
    bystanders: Bystanders,
    /// Whether this turn began with input that had to wait.
    is_contended: bool,
    /// The slots without a login that have input. Those whose handshake has begun need little more, so they do not wait
    /// behind the `hellos`.
    hellos: Hellos,
    logins: VecDeque<usize>,
    /// The slots whose writes wait for the access log, and from which on they have their next turn to give it lines.
    unlogged: BTreeSet<usize>,
    next_to_log: usize,
    /// The slots that have had an event in this turn.
    stirred: Vec<usize>,
    /// The slots in which a result has let another command go, since this turn took its input.
    unblocked: Vec<usize>,
    /// The slots whose clients are about to time out.
    urgent: VecDeque<usize>,
    /// What the other shards take this one to hold.
    posted_bytes: usize,
    /// How many of the slots to visit have had the first half of their visit.
    visits: usize,
    counts: Counts,
    /// Once it has been told to finish: whether in a hurry.
    finishing: Option<bool>,
    /// The connections that have left in this turn.
    pub departed: Vec<Connection>,
    pub now_us: u32,
    pub latencies: Latencies,
}

impl Shard {
    pub fn new(number: usize, gauges: Arc<Gauges>, service: Service) -> Self {
        let (slots, admission, hellos, logins, counts, now_us, latencies) = Default::default();
        Self {
            number,
            gauges,
            service,
            slots,
            admission,
            bystanders: Bystanders::default(),
            is_contended: false,
            hellos,
            logins,
            unlogged: BTreeSet::new(),
            next_to_log: 0,
            stirred: Vec::new(),
            unblocked: Vec::new(),
            urgent: VecDeque::new(),
            posted_bytes: 0,
            visits: 0,
            counts,
            finishing: None,
            departed: Vec::new(),
            now_us,
            latencies,
        }
    }

    pub fn handle_input(&mut self, input: Input, registry: &Registry, now_ms: Millis) {
        match input {
            Input::Client { stream, displaces, since_ms } => {
                self.open(stream, displaces, registry, since_ms);
                self.post(now_ms);
            }
            Input::SendAway(count) => self.slots.send_away(count, now_ms),
            Input::Moved(moving) => {
                self.take_in(moving.connection, registry, now_ms);
                self.post(now_ms);
            }
            Input::KeepAtMost(count) => {
                self.slots.beyond(count).into_iter().for_each(|index| self.reject(index))
            }
            Input::Users(users) => {
                self.service.set_users(users);
                let connections = self.slots.all.iter_mut().filter_map(|(_, slot)| slot.connection.as_mut());
                connections.for_each(|connection| connection.session.check_login(&mut self.service));
            }
            Input::Info(info) => self.service.info = info,
            Input::Finish { is_hurried } => self.finish(is_hurried, now_ms),
        }
    }

    fn open(&mut self, mut stream: Stream, displaces: bool, registry: &Registry, since_ms: Millis) {
        self.counts.received += 1;
        let (index, displaced) =
            (self.slots.all.vacant_key(), self.slots.least_wanted().filter(|_| displaces));
        if index >= MAX_CONNECTIONS || (displaces && displaced.is_none()) {
            self.counts.rejected += 1;
            return say_full(&mut stream);
        }
        displaced.into_iter().for_each(|index| self.reject(index));
        match stream
            .register(registry, Token(FOREIGN_TOKENS.start + index))
            .and_then(|()| stream.arrived_bytes())
            .and_then(|_| stream.socket.peer_addr())
        {
            Ok(address) => {
                let mut session = Session::new(&mut self.service);
                session.set_address(address);
                let mut connection = Connection::new(stream, session, self.service.now_ms);
                connection.note_event(since_ms, countersign_net::now().steady_ms);
                self.slots.insert(connection);
            }
            Err(error) => tracing::debug!(%error, "could not watch a client's socket"),
        }
    }

    /// It has missed whatever the threads were told while it was on its way.
    fn take_in(&mut self, mut connection: Connection, registry: &Registry, now_ms: Millis) {
        self.counts.received += 1;
        let token = Token(FOREIGN_TOKENS.start + self.slots.all.vacant_key());
        if self.slots.all.vacant_key() >= MAX_CONNECTIONS
            || connection.stream.register(registry, token).is_err()
        {
            self.counts.rejected += 1;
            return;
        }
        connection.session.check_login(&mut self.service);
        if let Some(is_hurried) = self.finishing {
            connection.is_hurried = is_hurried;
            connection.stop(now_ms);
        }
        let index = self.slots.insert(connection);
        self.slots.wake(index);
    }

    /// Closes a connection for want of room.
    fn reject(&mut self, index: usize) {
        let is_busy_user = |c: &&mut Connection| !c.is_stranger() && !c.is_at_rest(self.service.now_ms);
        if let Some(connection) = self.slots.all[index].connection.as_mut().filter(is_busy_user)
            && !connection.may_be_evicted(self.service.now_ms)
        {
            return connection.stop(self.service.now_ms);
        }
        // An error would pass for the reply to a command that is in flight, and may yet take effect.
        if let Some(connection) = self.slots.all[index].connection.as_mut().filter(|c| c.session.is_idle()) {
            say_full(&mut connection.stream);
        }
        self.slots.close(index);
        self.counts.rejected += 1;
    }

    pub fn handle_event(&mut self, event: &Event) {
        let index = event.token().0 - FOREIGN_TOKENS.start;
        if let Some(Slot { connection: Some(connection), .. }) = self.slots.wake(index) {
            connection.stream.note(event);
            self.stirred.push(index);
        }
    }

    /// Call it after each batch of events. The input that they announce has come after `since_ms`, and its time runs
    /// from then, whichever queue it waits in.
    pub fn note_time(&mut self, now_ms: Millis, since_ms: Millis) {
        self.service.now_ms = now_ms;
        for index in self.stirred.drain(..) {
            self.slots.all[index].connection.iter_mut().for_each(|c| c.note_event(since_ms, now_ms));
        }
        self.share_memory();
    }

    #[inline]
    pub fn handle_result(&mut self, tag: u64, result: Outcome) {
        let index = (tag >> u32::BITS) as usize;
        let mut is_large = result.as_ref().is_ok_and(|reply| reply.len() >= SMALL_RESULT_BYTES);
        let slot = self.slots.wake(index).expect("a slot is kept while it has commands in flight");
        slot.in_flight -= 1;
        if let Some(connection) = &mut slot.connection {
            if result == Err(Failure::Unknown) {
                connection.bind();
            }
            let flight = connection.session.handle_result(&mut self.service, Ticket(tag as u32), result);
            is_large |= flight.is_batch();
            self.latencies.record(flight.writes(), self.now_us.wrapping_sub(flight.since_us).into());
            self.unblocked.extend(connection.session.has_command().then_some(index));
        } else {
            slot.closed.handle_result(&mut self.service, Ticket(tag as u32), result);
        }
        if is_large {
            self.count_memory(index);
        }
    }

    /// Whether the client of the command with this tag has closed its end.
    pub fn has_hung_up(&self, tag: u64) -> bool {
        let slot = self.slots.all.get((tag >> u32::BITS) as usize);
        slot.is_some_and(|slot| slot.connection.as_ref().is_none_or(|c| c.stream.has_hung_up()))
    }

    #[inline]
    pub fn prefetch(&self, tag: Option<u64>) {
        if let Some(tag) = tag
            && let Some(Slot { connection: Some(connection), .. }) =
                self.slots.all.get((tag >> u32::BITS) as usize)
        {
            connection.session.prefetch(Some(Ticket(tag as u32)));
        }
    }

    /// Each connection closes once the commands that it has taken are answered.
    fn finish(&mut self, is_hurried: bool, now_ms: Millis) {
        self.finishing = Some(is_hurried);
        for index in 0..self.slots.all.capacity() {
            if let Some(Slot { connection: Some(connection), .. }) = self.slots.wake(index) {
                connection.is_hurried = is_hurried;
                connection.stop(now_ms);
            }
        }
    }

    /// Whether a turn would achieve something without waiting for an event or a result.
    pub fn has_work(&self, is_saturated: bool) -> bool {
        let queue_moves = || !is_saturated || self.admission.is_overdue(countersign_net::now().steady_ms);
        !self.slots.to_visit.is_empty()
            || !self.urgent.is_empty()
            || !self.hellos.is_empty()
            || !self.logins.is_empty()
            || (!self.admission.is_empty() && queue_moves())
    }

    pub fn awaits_log(&self) -> bool {
        !self.unlogged.is_empty()
    }

    /// Connections give a lot of lines each in turn, so that a short command does not wait for all of a long one's.
    fn log_more(&mut self) {
        let in_turn = self.unlogged.range(self.next_to_log..).chain(self.unlogged.range(..self.next_to_log));
        let (mut turns, mut began) = (in_turn.copied().collect::<VecDeque<_>>(), None);
        while let Some(index) = turns.pop_front() {
            let connection = self.slots.all.get_mut(index).and_then(|slot| slot.connection.as_mut());
            if connection.is_some_and(|c| c.session.log_more(&mut self.service)) {
                self.slots.wake(index);
                self.next_to_log = index + 1;
                turns.push_back(index);
                if began.get_or_insert_with(Instant::now).elapsed() >= LOGGING_TIME_PER_TURN {
                    return;
                }
            }
        }
    }

    fn release_logged(&mut self) {
        self.unlogged.retain(|&index| {
            let Some(connection) = self.slots.all.get_mut(index).and_then(|slot| slot.connection.as_mut())
            else {
                return false;
            };
            let is_written = connection.session.awaited_lines_are_written(&self.service);
            if is_written == Some(true) {
                connection.session.advance(&mut self.service);
                self.slots.wake(index);
            }
            is_written == Some(false)
        });
    }

    /// Each command that it gives to `submit` must come back through [`Shard::handle_result`], with the same tag. `submit` says
    /// whether it has [pressed](crate::bystanders) on a busy node.
    pub fn take_input(&mut self, now_ms: Millis, is_saturated: bool, submit: &mut impl Submit) {
        self.unblocked.clear();
        self.hurry(now_ms);
        self.log_more();
        self.release_logged();
        if is_saturated {
            self.bystanders.note_full(now_ms);
        }
        self.is_contended = is_saturated || !self.admission.is_empty();
        let visits = self.slots.to_visit.len().min(VISITS_PER_TURN);
        let until = self.is_contended.then(|| Instant::now() + READING_TIME_PER_TURN);
        for visit in 0..visits {
            self.slots.prefetch(visit == 0, |ahead| self.slots.to_visit.get(visit + ahead).copied());
            self.begin_visit(self.slots.to_visit[visit], until, now_ms, submit);
        }
        self.visits = visits;
        self.read_anonymous(|shard| shard.logins.pop_front(), submit);
        self.read_anonymous(|shard| shard.hellos.pop(now_ms), submit);
        self.refuse_overdue(now_ms);
        if !is_saturated && self.urgent.is_empty() {
            self.admit_waiting(now_ms, submit);
        }
    }

    /// The same for the commands that were only waiting for the results that have come since.
    pub fn take_unblocked(&mut self, submit: &mut impl Submit) {
        while let Some(index) = self.unblocked.pop() {
            if self.slots.all.contains(index) {
                self.gather(index, submit);
            }
        }
    }

    /// Ends the pipelines whose clients are about to time out, ahead of every queue. No new ones begin until that is done.
    fn hurry(&mut self, now_ms: Millis) {
        let mut until = None;
        while !self.urgent.is_empty() && !self.is_over(&mut until) {
            let Some(index) = self.urgent.pop_front().filter(|&index| self.slots.wake(index).is_some())
            else {
                continue;
            };
            if self.slots.all[index].connection.as_ref().is_some_and(|c| c.must_read_on(now_ms)) {
                self.read(index, Admission::Refuse, READ_BYTES);
                self.urgent.push_back(index);
            } else if let Some(connection) = &mut self.slots.all[index].connection {
                connection.write(&mut self.service, &mut self.counts, now_ms);
            }
        }
    }

    /// How many connections have yet to be written in this turn.
    pub fn unwritten(&self) -> usize {
        self.visits
    }

    /// Writes at most so many of them.
    pub fn give_output(&mut self, now_ms: Millis, most: usize) {
        let (visits, mut until) = (self.visits.min(most), None);
        self.visits -= visits;
        for visit in 0..visits {
            self.slots.prefetch(visit == 0, |ahead| self.slots.to_visit.get(ahead).copied());
            if let Some(index) = self.slots.to_visit.pop_front() {
                self.drain(index, &mut until);
                self.write(index, now_ms);
            }
        }
    }

    pub fn end_turn(&mut self, now_ms: Millis, has_transactions: bool) {
        self.counts.has_transactions = has_transactions;
        self.post(now_ms);
        self.evict_anonymous();
    }

    /// `is_in_doubt` says whether the write with this tag, whose outcome was unknown, may yet take effect.
    pub fn sweep(&mut self, now_ms: Millis, effort: Effort, mut is_in_doubt: impl FnMut(u64) -> bool) {
        self.counts.effort = effort;
        self.urgent.clear();
        for (index, slot) in &mut self.slots.all {
            if let Some(connection) = &mut slot.connection {
                connection.session.review_doubts(|ticket| is_in_doubt(tag_of(index, ticket)));
            }
            let due =
                slot.connection.as_mut().is_some_and(|c| c.tick(&mut self.service, &mut self.counts, now_ms));
            if due && !std::mem::replace(&mut slot.listed, true) {
                self.slots.to_visit.push_back(index);
            }
            let is_urgent = |c: &Connection| {
                c.must_read_on(now_ms) || (c.session.is_output_due(now_ms) && c.stream.is_writable())
            };
            self.urgent.extend(slot.connection.as_ref().is_some_and(is_urgent).then_some(index));
        }
        self.evict_hung(now_ms);
        // A backlog's oldest may never have their turn, so those that have been closed give up their slots here.
        self.hellos.retain(|index| {
            let is_open = self.slots.all[index].connection.is_some();
            if !is_open {
                self.slots.unqueue(index);
            }
            is_open
        });
        self.admission.tick(now_ms);
        self.service.publish_counts();
        self.counts.access_records_skipped += self.service.access.take_skipped();
    }

    /// A connection with input joins a queue. But a user who is owed nothing first gets a short read, so that
    /// a lone command or a health check does not wait behind other clients' floods, and one who [asks for
    /// little](crate::shares) gets a full one. Such reads go on `until` then.
    fn begin_visit(
        &mut self,
        index: usize,
        until: Option<Instant>,
        now_ms: Millis,
        submit: &mut impl Submit,
    ) {
        // No request can have come from a client that hangs up before its handshake.
        let has_given_up = |c: &Connection| c.stream.owes_hello() && c.stream.has_hung_up();
        if self.slots.all[index].connection.as_ref().is_some_and(has_given_up) {
            return self.slots.close(index);
        }
        let slot = &self.slots.all[index];
        let is_idle_user = |c: &Connection| c.session.is_authenticated() && c.session.is_idle();
        if let Some(until) = until
            && let may_skip = self.may_skip(index)
            && (may_skip || (!slot.queued && slot.connection.as_ref().is_some_and(is_idle_user)))
            && Instant::now() < until
        {
            let bytes =
                self.read(index, Admission::Admit, if may_skip { READ_BYTES } else { FAST_PATH_BYTES });
            self.gather(index, submit);
            if bytes > 0 && self.is_bystander(index) {
                self.bystanders.note_served(now_ms);
            }
        }
        if self.slots.all[index].connection.as_mut().is_some_and(|c| c.read_ahead(now_ms) > 0) {
            self.count_memory(index);
        }
        let slot = &mut self.slots.all[index];
        if let Some(connection) = slot.connection.as_ref().filter(|c| !slot.queued && c.can_read()) {
            slot.queued = true;
            if connection.session.is_authenticated() {
                self.admission.join(index, now_ms);
            } else if connection.stream.owes_hello() {
                self.hellos.join(index, now_ms);
            } else {
                self.logins.push_back(index);
            }
        }
        self.gather(index, submit);
    }

    /// Whether a turn's time for one kind of reading is up. It begins at the first call.
    fn is_over(&self, until: &mut Option<Instant>) -> bool {
        let now = Instant::now();
        now >= *until.get_or_insert(now + self.bystanders.reading_time(self.service.now_ms))
    }

    fn is_bystander(&self, index: usize) -> bool {
        self.bystanders.include(&self.slots.all[index].pressing, self.service.now_ms)
    }

    fn may_skip(&self, index: usize) -> bool {
        let user = self.slots.all[index]
            .connection
            .as_ref()
            .filter(|c| c.session.is_authenticated() && c.can_read());
        user.is_some_and(|c| {
            self.is_bystander(index) || self.admission.shares.may_skip(c.session.client(&self.service), index)
        })
    }

    /// This goes by the clock, because one read may cost next to nothing, or a TLS handshake.
    fn read_anonymous(&mut self, next: impl Fn(&mut Self) -> Option<usize>, submit: &mut impl Submit) {
        let mut began = None;
        while let Some(index) = next(self) {
            let began = *began.get_or_insert_with(Instant::now);
            self.slots.unqueue(index);
            // A hello with a post-quantum key is longer than a command.
            let owes_hello = self.slots.all[index].connection.as_ref().is_some_and(|c| c.stream.owes_hello());
            self.read(index, Admission::Admit, if owes_hello { HANDSHAKE_BYTES } else { FAST_PATH_BYTES });
            self.gather(index, submit);
            if began.elapsed() >= ANONYMOUS_TIME_PER_TURN {
                return;
            }
        }
    }

    /// All that a connection has sent is refused together, so that no pipeline runs with a gap in it. But a bulk load's input
    /// has no end. So each connection first gets its part of the turn, and the line moves however many such stand in it.
    fn refuse_overdue(&mut self, now_ms: Millis) {
        let (mut bytes, mut until, mut refused) = (0, None, Vec::new());
        let part =
            (REFUSED_BYTES_PER_TURN / self.admission.len().max(1)).clamp(LEAST_REFUSED_BYTES, READ_BYTES);
        for _ in 0..VISITS_PER_TURN {
            if bytes >= REFUSED_BYTES_PER_TURN
                || !self.admission.is_overdue(now_ms)
                || self.is_over(&mut until)
            {
                break;
            }
            let Some(Waiter { slot, .. }) = self.admission.pop() else { break };
            self.slots.unqueue(slot);
            if !self.may_skip(slot) {
                bytes += self.read(slot, Admission::Refuse, part);
                refused.push(slot);
            }
        }
        for slot in refused {
            if bytes >= REFUSED_BYTES_PER_TURN || self.is_over(&mut until) {
                return;
            }
            bytes += self.read_all(slot, Admission::Refuse, &mut until);
        }
    }

    /// A connection that refuses everything does so until its replies leave with no write left in its socket. So that is
    /// emptied just before they do.
    fn drain(&mut self, index: usize, until: &mut Option<Instant>) {
        let refuses = |c: &Connection| c.session.refuses_everything() && c.session.is_authenticated();
        if self.slots.all[index].connection.as_ref().is_some_and(refuses)
            && !self.is_over(until)
            && self.slots.all[index].connection.as_mut().is_some_and(|c| c.stream.arrived_bytes().is_ok())
        {
            self.read_all(index, Admission::Admit, until);
        }
    }

    /// Reads a connection for as long as its input is refused, and returns how many bytes came.
    fn read_all(&mut self, index: usize, admission: Admission, until: &mut Option<Instant>) -> usize {
        let refuses = |c: &Connection| admission == Admission::Refuse || c.session.refuses_everything();
        let mut bytes = 0;
        while self.slots.all[index].connection.as_ref().is_some_and(refuses)
            && let count @ 1.. = self.read(index, admission, READ_BYTES)
        {
            bytes += count;
            if bytes >= REFUSED_BYTES_PER_TURN || self.is_over(until) {
                break;
            }
        }
        bytes
    }

    fn admit_waiting(&mut self, now_ms: Millis, submit: &mut impl Submit) {
        let (mut bytes, mut until) = (0, None);
        for _ in 0..VISITS_PER_TURN {
            if bytes >= ADMITTED_BYTES_PER_TURN || self.admission.is_empty() || self.is_over(&mut until) {
                return;
            }
            self.slots.prefetch(bytes == 0, |ahead| self.admission.peek(ahead));
            let Some(Waiter { slot, .. }) = self.admission.pop_timely(now_ms) else { return };
            self.slots.unqueue(slot);
            bytes += self.read(slot, Admission::Admit, READ_BYTES);
            self.gather(slot, submit);
        }
    }

    /// Reads a connection once if it can be read, and returns how many bytes came.
    fn read(&mut self, index: usize, admission: Admission, max_bytes: usize) -> usize {
        let Some(connection) = self.slots.all[index].connection.as_mut().filter(|c| c.can_read()) else {
            return 0;
        };
        let outcome = connection.session.admission(admission);
        let bytes = connection.read(&mut self.service, admission, max_bytes);
        if connection.session.is_authenticated() {
            self.admission.note(outcome, bytes);
            if self.is_contended {
                self.admission.shares.note(
                    connection.session.client(&self.service),
                    index,
                    outcome,
                    bytes as u64,
                );
            }
        }
        if outcome == Admission::Refuse {
            self.slots.all[index].pressing.note_refusal(self.service.now_ms);
        }
        self.counts.socket_reads += 1;
        self.counts.input_bytes += bytes as u64;
        self.count_memory(index);
        bytes
    }

    /// One turn's reads or results can take far more memory than all connections may hold, so it is counted after each.
    fn count_memory(&mut self, index: usize) {
        self.slots.recount(index);
        self.share_memory();
    }

    fn share_memory(&mut self) {
        let own = self.slots.buffered_bytes;
        if own.abs_diff(self.posted_bytes) >= POSTED_BYTES {
            let before = std::mem::replace(&mut self.posted_bytes, own);
            self.gauges.buffered_bytes.fetch_add(own.wrapping_sub(before), Relaxed);
        }
        self.service.set_buffered_bytes(self.gauges.buffered_bytes.load(Relaxed));
    }

    fn gather(&mut self, index: usize, submit: &mut impl Submit) {
        let slot = &mut self.slots.all[index];
        while let Some((ticket, command)) =
            slot.connection.as_mut().and_then(|c| c.session.poll_command(self.now_us))
        {
            slot.in_flight += 1;
            if submit(
                tag_of(index, ticket),
                command,
                slot.connection.as_ref().and_then(|c| c.session.terms()),
            ) {
                slot.pressing.note(self.service.now_ms);
            }
        }
    }

    /// Ends a visit.
    fn write(&mut self, index: usize, now_ms: Millis) {
        let slot = &mut self.slots.all[index];
        if let Some(connection) = &mut slot.connection {
            connection.write(&mut self.service, &mut self.counts, now_ms);
            self.unlogged.extend(connection.session.awaited_lines_are_written(&self.service).map(|_| index));
        }
        if slot.connection.as_ref().is_some_and(Connection::is_closed) {
            self.slots.close(index);
        } else if slot.in_flight == 0 && slot.connection.as_mut().is_some_and(Connection::leaves) {
            self.departed.extend(self.slots.take(index));
        }
        if self.slots.all[index].is_spent() {
            std::mem::take(&mut self.slots.all[index].closed).end(&mut self.service);
        }
        self.slots.recount(index);
        let slot = &mut self.slots.all[index];
        slot.listed = slot.has_work(now_ms);
        if slot.listed {
            self.slots.to_visit.push_back(index);
        } else if slot.is_spent() {
            self.slots.all.remove(index);
        }
    }

    fn post(&self, now_ms: Millis) {
        let counts = Counts {
            connected: self.slots.connected,
            anonymous: self.slots.anonymous(),
            buffered_bytes: self.slots.buffered_bytes,
            queued: self.admission.len(),
            queue_wait_ms: self.admission.wait_ms(now_ms),
            refused: self.service.refused(),
            ..self.counts
        };
        self.gauges.post(self.number, counts);
    }

    fn evict_anonymous(&mut self) {
        while self.slots.anonymous_bytes > MAX_ANONYMOUS_BYTES / self.gauges.threads_in_use.load(Relaxed)
            && let Some(index) = self.slots.oldest_anonymous()
        {
            self.counts.evicted += 1;
            self.slots.close(index);
        }
    }

    /// Connections keep within the router's memory by themselves. This only gives the others the room of those that hang.
    fn evict_hung(&mut self, now_ms: Millis) {
        for index in 0..self.slots.all.capacity() {
            if !self.service.is_short_of_memory() {
                return;
            }
            let connection = self.slots.all.get(index).and_then(|slot| slot.connection.as_ref());
            if let Some(bytes @ EVICTED_BYTES..) =
                connection.filter(|c| c.may_be_evicted(now_ms)).map(Connection::buffered_bytes)
            {
                tracing::warn!(bytes, "closing a client that hangs, since memory is short");
                self.counts.evicted += 1;
                self.slots.close(index);
                self.share_memory();
            }
        }
    }
}

/// A command's tag is its slot, and then its ticket.
#[inline]
fn tag_of(index: usize, ticket: Ticket) -> u64 {
    (index as u64) << u32::BITS | u64::from(ticket.0)
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::TcpStream;

    use countersign_types::command::{Reply, Value};

    use super::*;

    fn connect(
        shard: &mut Shard,
        listener: &std::net::TcpListener,
        registry: &Registry,
        input: &[u8],
    ) -> TcpStream {
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        client.write_all(input).unwrap();
        let socket = listener.accept().unwrap().0;
        socket.peek(&mut [0]).and_then(|_| socket.set_nonblocking(true)).unwrap();
        let stream = Stream::accepted(mio::net::TcpStream::from_std(socket), None).unwrap();
        shard.open(stream, false, registry, 0);
        client
    }

    #[test]
    fn bulk_loads_that_are_being_refused_let_the_line_move() {
        const LOADS: usize = 200;
        let (listener, poll) =
            (std::net::TcpListener::bind("127.0.0.1:0").unwrap(), mio::Poll::new().unwrap());
        let service = Service::new(vec![crate::users::create("default", b"sesame")], 0);
        let mut shard = Shard::new(0, Arc::new(Gauges::new(1)), service);
        let mut clients = Vec::new();
        for index in 0..=LOADS {
            clients.push(connect(&mut shard, &listener, poll.registry(), b"AUTH sesame\r\n"));
            shard.read(index, Admission::Admit, READ_BYTES);
            let request = format!("SET a {}\r\n", "v".repeat(1_000));
            clients[index].write_all(request.repeat(if index < LOADS { 100 } else { 1 }).as_bytes()).unwrap();
            let connection = shard.slots.all[index].connection.as_mut().unwrap();
            while !connection.can_read() {
                connection.stream.arrived_bytes().unwrap();
            }
            shard.admission.join(index, 0);
        }
        let mut before = 0;
        while !shard.admission.is_empty() {
            before = shard.counts.input_bytes as usize;
            shard.refuse_overdue(10_000);
        }
        assert!(before < LOADS * 40_000, "{before} bytes were refused before the last one's turn");
    }

    #[test]
    fn a_full_node_keeps_only_the_connections_that_press_on_it_waiting() {
        let (listener, poll) =
            (std::net::TcpListener::bind("127.0.0.1:0").unwrap(), mio::Poll::new().unwrap());
        let service = Service::new(vec![crate::users::create("default", b"sesame")], 0);
        let mut shard = Shard::new(0, Arc::new(Gauges::new(1)), service);
        let mut clients =
            [(); 2].map(|()| connect(&mut shard, &listener, poll.registry(), b"AUTH sesame\r\n"));
        (0..2).for_each(|index| _ = shard.read(index, Admission::Admit, READ_BYTES));
        let mut taken = [0; 2];
        // Both send alike, as one user. Only the first one's commands go to the node that is full from the second round on.
        for round in 0..5 {
            for (index, client) in clients.iter_mut().enumerate() {
                let stream = &mut shard.slots.all[index].connection.as_mut().unwrap().stream;
                let (before, request) =
                    (stream.arrived_bytes().unwrap(), format!("SET {index}{round} v\r\n"));
                client.write_all(request.as_bytes()).unwrap();
                while stream.arrived_bytes().unwrap() == before {}
                shard.slots.wake(index);
            }
            shard.take_input(0, round > 0, &mut |tag, _, _: Option<Terms>| {
                taken[(tag >> u32::BITS) as usize] += 1;
                tag >> u32::BITS == 0
            });
            shard.give_output(0, usize::MAX);
        }
        // The first has some turns as the lighter of the two.
        assert!(taken[0] <= 3 && taken[1] == 5, "{taken:?}");
    }

    /// Two clients have a write in flight each, and a read behind it that is still in the socket, when both are sent away.
    #[test]
    fn a_client_leaves_only_once_it_is_owed_nothing_and_never_after_an_unknown_write() {
        let (listener, poll) =
            (std::net::TcpListener::bind("127.0.0.1:0").unwrap(), mio::Poll::new().unwrap());
        let service = Service::new(vec![crate::users::create("default", b"sesame")], 0);
        let mut shard = Shard::new(0, Arc::new(Gauges::new(1)), service);
        let mut clients =
            [(); 2].map(|()| connect(&mut shard, &listener, poll.registry(), b"AUTH sesame\r\nSET a 1\r\n"));
        let turn = |shard: &mut Shard| {
            let mut tags = Vec::new();
            shard.take_input(0, false, &mut |tag, _, _: Option<Terms>| {
                tags.push(tag);
                false
            });
            shard.give_output(0, usize::MAX);
            tags
        };
        let mut writes = Vec::new();
        (0..2).for_each(|index| _ = shard.slots.wake(index));
        while writes.len() < 2 {
            writes.extend(turn(&mut shard));
        }
        for (index, client) in clients.iter_mut().enumerate() {
            let stream = &mut shard.slots.all[index].connection.as_mut().unwrap().stream;
            let before = stream.arrived_bytes().unwrap();
            client.write_all(b"GET b\r\n").unwrap();
            while stream.arrived_bytes().unwrap() == before {}
        }
        shard.handle_input(Input::SendAway(2), poll.registry(), 0);
        assert_eq!((turn(&mut shard), shard.departed.len()), (vec![], 0));

        shard.handle_result(writes[0], Ok(Reply::One(Value::Ok).into()));
        shard.handle_result(writes[1], Err(Failure::Unknown));
        let reads = turn(&mut shard);
        assert_eq!((reads.len(), shard.departed.len()), (1, 1));
        assert!(shard.departed[0].can_read());
        shard.handle_result(reads[0], Ok(Reply::One(Value::Ok).into()));
        shard.handle_input(Input::SendAway(1), poll.registry(), 0);
        turn(&mut shard);
        assert_eq!((shard.slots.connected, shard.departed.len()), (1, 1));
    }

    #[test]
    fn a_result_within_a_turn_frees_the_next_command_and_leaves_in_that_turn() {
        let (listener, poll) =
            (std::net::TcpListener::bind("127.0.0.1:0").unwrap(), mio::Poll::new().unwrap());
        let service = Service::new(vec![crate::users::create("default", b"sesame")], 0);
        let mut shard = Shard::new(0, Arc::new(Gauges::new(1)), service);
        let _clients = [(); 2].map(|()| {
            connect(&mut shard, &listener, poll.registry(), b"AUTH sesame\r\nGET a\r\nSET a 1\r\n")
        });
        (0..2).for_each(|index| _ = shard.slots.wake(index));
        let (mut reads, mut writes) = (Vec::new(), 0);
        while reads.len() < 2 {
            assert!(shard.has_work(false));
            shard.take_input(0, false, &mut |tag, _, _: Option<Terms>| {
                reads.push(tag);
                false
            });
            shard.give_output(0, usize::MAX);
        }

        (0..2).for_each(|index| _ = shard.slots.wake(index));
        shard.take_input(0, false, &mut |_, _, _: Option<Terms>| {
            panic!("a write has passed a read of its key")
        });
        shard.give_output(0, 1);
        reads.into_iter().for_each(|tag| shard.handle_result(tag, Ok(Reply::One(Value::Ok).into())));
        shard.take_unblocked(&mut |_, _, _: Option<Terms>| {
            writes += 1;
            false
        });
        assert_eq!((writes, shard.unwritten()), (2, 1));

        // The connection that had been written already has its reply in the next turn.
        let before = shard.counts.socket_writes;
        shard.give_output(0, usize::MAX);
        assert_eq!((shard.counts.socket_writes - before, shard.has_work(false)), (1, true));
        shard.take_input(0, false, &mut |_, _, _: Option<Terms>| panic!("a command has left twice"));
        shard.give_output(0, usize::MAX);
        assert_eq!((shard.counts.socket_writes - before, shard.has_work(false)), (2, false));
    }
}
