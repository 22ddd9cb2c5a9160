//! One client's connection.
//!
//! A request passes through three queues, always in order of arrival:
//!
//! 1. `waiting`, usually for no time at all. It stays here while a request that runs alone is in the way.
//! 2. `lanes`, until it and every request before it have their replies.
//! 3. `output`, until the caller has written its reply.
//!
//! | File | Job |
//! |---|---|
//! | `input` | Parses requests, or refuses them unread |
//! | `start`, `rights` | Checks a request, and makes its first command |
//! | `parts` | Divides a request that runs in parts |
//! | `order` | Keeps later requests from overtaking a write that has failed |
//! | `logging` | Holds a write until the access log has its lines |
//! | `pace`, `room` | Decides how much to read, to send and to keep |
//! | `answer`, `output` | Gives the replies, in order and in time |
//! | `shown` | Keeps what operators can see up to date |
//! | `closed` | Takes the results that come after the connection has gone |

mod answer;
mod closed;
mod input;
mod logging;
mod order;
mod output;
mod pace;
mod parts;
mod rights;
pub(crate) mod room;
mod shown;
mod start;

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::net::SocketAddr;

use countersign_types::command::Command;
use countersign_types::encoded::EncodedCommand;
use countersign_types::snapshot::SnapshotId;
use countersign_types::spent::{Moment, Phase, Spent};
use countersign_types::{Failure, Millis, keys};
use smallvec::{SmallVec, smallvec};

use crate::access::{Awaited, Record, changes_write_once_key};
use crate::dependencies::{Cause, Tags};
use crate::frame::Frame;
use crate::job::{Job, Step, Task};
use crate::lanes::{Entry, Flight, Lanes, Outcome, State, Ticket};
use crate::limits::{ANSWER_WITHIN_MS, KEPT_REQUESTS, LARGE_REPLY_BYTES, MAX_QUEUED_MS, MAX_REQUESTS};
use crate::login::Login;
use crate::parser::Parser;
use crate::request::{CommandId, Request};
use crate::service::Service;
use crate::tags::named_keys;
use crate::transaction::Transaction;
pub use closed::Closed;
pub use input::Admission;
use input::Bracket;
use logging::Logging;
use order::Order;
use output::Output;
use pace::Pace;
use parts::{Parts, Scattering};
use shown::{Ending, Shown};
use start::Start;

/// Roughly what an entry costs with its buffer, beyond its keys and values.
const ENTRY_BYTES: usize = 2 * size_of::<Entry>();

#[derive(Debug)]
struct Waiting {
    command: Option<CommandId>,
    request: Request,
    admission: Admission,
    arrived_ms: Millis,
    seen: Moment,
    /// The session's, when it arrived.
    paced_ms: Millis,
    bytes: usize,
}

impl Waiting {
    /// When its time began, given the session's present `paced_ms`.
    fn began_ms(&self, paced_ms: Millis) -> Millis {
        self.arrived_ms + (paced_ms - self.paced_ms).saturating_sub(MAX_QUEUED_MS)
    }
}

/// The request that is being started.
#[derive(Debug, Default)]
struct Starting {
    command: Option<CommandId>,
    admission: Admission,
    /// Whether it had to wait for earlier requests.
    has_waited: bool,
    denial: Option<Box<Record>>,
    snapshot: Option<SnapshotId>,
    /// What it needs of the access log, unless its lines are written already.
    unlogged: Option<Awaited>,
    /// If it is a write that the access log has refused: its lanes, or none for a purge.
    unloggable: Option<Vec<u32>>,
}

/// The bytes held by requests that are unanswered, and by the started ones that write.
#[derive(Debug, Default)]
struct Held {
    pending_bytes: usize,
    writing_bytes: usize,
}

/// After input or a tick, drain [`Session::poll_command`] and write [`Session::output`].
#[derive(Debug)]
pub struct Session {
    parser: Parser,
    login: Login,
    transaction: Transaction,
    bracket: Bracket,
    waiting: VecDeque<Waiting>,
    starting: Starting,
    lanes: Lanes,
    parts: Parts,
    order: Order,
    logging: Logging,
    pace: Pace,
    held: Held,
    output: Output,
    shown: Shown,
    /// Set by `QUIT`, a protocol error or the end of its last transaction, after which input is ignored.
    ending: bool,
}

impl Session {
    pub fn new(service: &mut Service) -> Self {
        let mut shown = Shown::default();
        shown.connected_ms = service.now_ms;
        Self {
            shown,
            parser: Parser::default(),
            login: Login::new(service.next_connection_id()),
            transaction: Transaction::default(),
            bracket: Bracket::default(),
            waiting: VecDeque::new(),
            starting: Starting::default(),
            lanes: Lanes::default(),
            parts: Parts::default(),
            order: Order::default(),
            logging: Logging::default(),
            pace: Pace::default(),
            held: Held::default(),
            output: Output::default(),
            ending: false,
        }
    }

    /// Names the client in the access log.
    pub fn set_address(&mut self, address: SocketAddr) {
        self.login.address = Some(address);
    }

    /// The next command to run. Each must come back through [`Session::handle_result`], however late: its
    /// group waits for it, so that a write reported as unknown is not overtaken while it is still being tried.
    #[inline]
    pub fn poll_command(&mut self, now_us: u32) -> Option<(Ticket, EncodedCommand)> {
        self.lanes.room_bytes = self.room_bytes();
        self.lanes.poll(self.reach(), now_us)
    }

    /// Whether [`Session::poll_command`] has anything to do.
    pub fn has_command(&self) -> bool {
        self.lanes.is_ready(|| self.reach())
    }

    /// Asks for the memory that this ticket's result will need, or else for that which input will.
    #[inline]
    pub fn prefetch(&self, ticket: Option<Ticket>) {
        self.lanes.prefetch(ticket);
    }

    /// Call [`Session::advance`] after the last of a turn.
    #[inline]
    pub fn handle_result(&mut self, service: &mut Service, ticket: Ticket, result: Outcome) -> Flight {
        let mut usual_bytes = self.lanes.usual_reply_bytes;
        if result.is_ok() {
            self.pace.note_success();
        }
        self.pace.room = service.room;
        if result == Err(Failure::Unknown) {
            self.note_doubt(ticket);
        }
        if self.lanes.place(ticket.0) < self.lanes.answered {
            service.note_unclaimed(&result);
        }
        let result = match self.must_shed_writes(ticket, &result, service.now_ms) {
            true => Err(Failure::Unknown),
            false => self.keep_if_room(ticket, result),
        };
        // Sizes are not known beforehand, so more large values may have been asked for than could come in their time.
        if self.is_flowing(service.now_ms)
            && result.as_ref().is_err_and(|failure| failure.is_transient() || *failure == Failure::Unknown)
            && let Some(flight) = self.lanes.read_again(ticket)
        {
            return flight;
        }
        let clock_ms = self.deadline_clock(service.now_ms);
        let mut failed = Vec::new();
        self.lanes.room_bytes = self.room_bytes();
        let spent = match (service.spent, self.lanes[self.lanes.place(ticket.0)].flight.is_later) {
            (Some(spent), is_later) => (spent, if is_later { Phase::Retries } else { Phase::Queue }),
            (None, _) => (Spent::default(), Phase::Other),
        };
        let flight = self.lanes.settle(ticket, result, &mut |number, entry, result| {
            let spent = if entry.has_left { spent } else { (Spent::default(), Phase::Queue) };
            let (ending, has_failed) = (Ending::of(service, &self.login, entry, spent), result.is_err());
            if let (Err(failure), true) = (&result, entry.writes()) {
                failed.extend(Cause::of(failure).map(|cause| (number, cause)));
            }
            // A count drops each page as it comes.
            let is_kept = !entry.job.as_ref().is_some_and(|job| matches!(job.task, Task::Count(_)));
            let bytes = result.as_ref().ok().filter(|_| is_kept).map_or(0, |reply| reply.weight());
            usual_bytes = (7 * usual_bytes + bytes) / 8;
            entry.is_advancing |= result.is_ok() && clock_ms > entry.arrived_ms + ANSWER_WITHIN_MS / 2;
            let before = entry.bytes;
            entry.bytes = before.saturating_add(bytes as u32);
            self.held.pending_bytes += (entry.bytes - before) as usize;
            absorb(service, entry, result, clock_ms);
            if let Some(ending) = ending.filter(|_| !entry.is_open()) {
                ending.note(service, &self.login, entry, has_failed);
            }
            if let State::Done(replies @ Frame::Array(_)) = &entry.state {
                failed.extend(replies.cause().map(|cause| (number, cause)));
            }
            // A listing's pages do not excuse its own lateness.
            if bytes >= LARGE_REPLY_BYTES && !entry.is_open() {
                self.pace.note_large_reply();
            }
        });
        self.lanes.usual_reply_bytes = usual_bytes;
        failed.into_iter().for_each(|(number, cause)| self.fail_with_dependents(number, cause));
        flight
    }

    /// Moves requests along the queues as far as they can go. Afterwards the oldest unanswered entry, if
    /// any, is in a lane, and no request is waiting unless there is one.
    pub fn advance(&mut self, service: &mut Service) {
        self.pace.room = service.room;
        loop {
            self.answer_settled(service);
            self.scatter(service);
            self.release_logged(service);
            if self.order.dependencies.has_failures() && self.parts.scattering.is_none() {
                self.order.dependencies.forget_known(service.now_ms);
            }
            if !self.waiting.front().is_some_and(|next| self.may_start(self.waits_for_all(&next.request))) {
                return;
            }
            let next = self.waiting.pop_front().expect("it is there");
            self.begin(service, next, true);
        }
    }

    /// The reply bytes to write next. More may follow once they are written.
    pub fn output(&self) -> &[u8] {
        self.output.next()
    }

    /// Whether [`Session::output`] is all that the client is owed.
    pub fn is_output_last(&self) -> bool {
        self.is_answered() && self.output.len() == self.output.next().len()
    }

    /// Notes that the first `written` bytes of [`Session::output`] have been written.
    pub fn advance_output(&mut self, service: &mut Service, written: usize) {
        self.output.advance(written, &mut service.spare_buffers);
        if written > 0 {
            self.pace.note_written(service.now_ms);
        }
        self.pace.unwritten_ms.take_if(|_| self.output.len() == 0);
    }

    /// Whether every request has been answered, and every answer written.
    pub fn is_idle(&self) -> bool {
        self.is_answered() && self.output.len() == 0
    }

    #[inline]
    fn is_answered(&self) -> bool {
        self.lanes.unanswered().len() == 0 && self.waiting.is_empty()
    }

    /// Gives back the room that a deep pipeline left once it is answered, which no bound on buffered bytes counts.
    pub fn shrink(&mut self) {
        if self.is_answered() && self.lanes.capacity().max(self.waiting.capacity()) > KEPT_REQUESTS {
            self.waiting = VecDeque::new();
            self.logging.shrink();
            self.lanes.shrink();
        }
    }

    /// Whether the connection is over, and its socket should be closed.
    pub fn is_closed(&self) -> bool {
        self.ending && self.is_idle()
    }

    pub fn is_authenticated(&self) -> bool {
        self.login.user.is_some()
    }

    /// When it last had a login. It is `None` once its client has paused without one, and so can be owed no reply.
    pub fn trusted_ms(&self) -> Option<Millis> {
        self.login.trusted_ms
    }

    /// Roughly the memory that the connection holds.
    pub fn buffered_bytes(&self) -> usize {
        let for_failures = self.order.dependencies.bytes();
        let input = self.parser.buffered_bytes() + self.transaction.buffered_bytes();
        self.held_bytes() + self.output.spent_bytes() + input + for_failures + self.logging.bytes()
    }

    /// What will be freed without further input.
    #[inline]
    fn held_bytes(&self) -> usize {
        self.held.pending_bytes + self.parts.joined.text.len() + self.output.len()
    }

    /// Whether it starts only when all earlier requests have their replies. An error among them aborts a watched `EXEC`.
    /// And all that are under way belong to one login, whose rights they [follow](Session::check_login).
    fn waits_for_all(&self, request: &Request) -> bool {
        request.runs_alone()
            || (matches!(request, Request::Exec) && self.transaction.is_watching())
            || (request.may_change_user() && self.is_authenticated())
    }

    #[inline]
    fn may_start(&self, waits_for_all: bool) -> bool {
        let unanswered = self.lanes.unanswered().len();
        let is_held_up = self.order.running_alone || waits_for_all || unanswered >= 2 * MAX_REQUESTS;
        self.parts.scattering.is_none() && !self.logging.has_lots() && (unanswered == 0 || !is_held_up)
    }

    fn begin(&mut self, service: &mut Service, next: Waiting, has_waited: bool) {
        let arrived_ms = next.began_ms(self.pace.paced_ms);
        let Waiting { command: name, request, admission, bytes, seen, .. } = next;
        let admission = self.admission(admission);
        self.order.dependencies.count_start();
        self.order.running_alone = request.runs_alone();
        self.starting = Starting { command: name, admission, has_waited, ..Starting::default() };
        let start = self.start(service, request);
        let (denial, snapshot) = (self.starting.denial.take(), self.starting.snapshot);
        let entry = Entry { name, arrived_ms, seen, protocol: self.login.protocol, ..Entry::default() };
        let is_refused = admission == Admission::Refuse && !matches!(start, Start::Done(_));
        service.refused += u64::from(is_refused);
        self.held.pending_bytes -= bytes;
        match start {
            // It found no room, so its tags were not even read.
            Start::Done(frame @ Frame::Overloaded) => {
                self.push_done(service, entry, frame);
                if name.is_some_and(CommandId::writes) || self.transaction.is_open() {
                    self.fail_at_start(Admission::Refuse, Tags::All, Cause::Other);
                }
            }
            Start::Done(frame) => {
                self.push_done(service, entry, frame);
                if let Some(lanes) = self.starting.unloggable.take() {
                    let tags = if lanes.is_empty() { Tags::All } else { Tags::Lanes(&lanes) };
                    self.fail_at_start(admission, tags, Cause::Other);
                }
            }
            Start::Scatter(scatter) => {
                let scattering =
                    Scattering { scatter, name, arrived_ms, seen, snapshot, bytes, is_revoked: false };
                self.begin_scattering(service, entry, scattering);
            }
            Start::Send(command, task, writes) => {
                let entry = Entry { bytes: task.bytes(bytes) as u32, ..entry };
                self.begin_command(service, entry, command, Job { task, denial, snapshot }, writes);
            }
        }
    }

    fn begin_command(
        &mut self,
        service: &mut Service,
        mut entry: Entry,
        command: Command,
        job: Job,
        writes: bool,
    ) {
        let mut lanes = lanes_across(service, &command);
        let (lane, mut command) = encode(service, command, job.snapshot);
        match lanes.is_empty() {
            true => lanes.push(lane),
            false => command = command.across(),
        }
        let admission = self.starting.admission;
        let stopped = self.stops(&job.task, &lanes, writes);
        if !matches!(job.task, Task::One) || job.denial.is_some() {
            entry.job = Some(Box::new(job));
        }
        match (admission, stopped) {
            (Admission::Admit, None) => return self.push_in_lanes(entry, &lanes, command, writes),
            (Admission::Admit, Some(cause)) => entry.state = State::Done(Frame::stopped(cause)),
            (Admission::Refuse, _) => absorb(service, &mut entry, Err(Failure::Overloaded), 0),
        }
        let tags = if entry.is_purge() { Tags::All } else { Tags::Lanes(&lanes) };
        self.push(entry, 0);
        if writes {
            self.fail_at_start(admission, tags, stopped.unwrap_or(Cause::Other).among(lanes.len()));
        }
    }

    #[inline(always)]
    fn push_command(&mut self, service: &Service, entry: Entry, command: EncodedCommand, writes: bool) {
        self.push_in_lane(Entry { lane: lane_of(service, command.key()), ..entry }, command, writes);
    }

    fn push_in_lanes(&mut self, entry: Entry, lanes: &[u32], command: EncodedCommand, writes: bool) {
        let (lane, seats) = (lanes[0], lanes.len() as u16 - 1);
        let bytes = entry.bytes + u32::from(seats) * ENTRY_BYTES as u32;
        let entry = Entry { lane, seats, holds: seats, bytes, ..entry };
        match writes {
            true => self.push_write(entry, command, self.starting.unlogged),
            false => self.push_in_lane(entry, command, false),
        }
        if seats > 0 {
            self.lanes.push_seats(&lanes[1..]);
        }
    }

    /// It is held for its lines if they are `unlogged`.
    fn push_write(&mut self, entry: Entry, command: EncodedCommand, unlogged: Option<Awaited>) {
        self.logging.hold(self.lanes.next_number(), unlogged);
        self.push_in_lane(
            Entry { holds: entry.holds + u16::from(unlogged.is_some()), ..entry },
            command,
            true,
        );
    }

    #[inline(always)]
    fn push_in_lane(&mut self, entry: Entry, command: EncodedCommand, writes: bool) {
        let bytes = command.weight();
        let writing_bytes = if writes { bytes as u32 } else { 0 };
        self.held.writing_bytes += writing_bytes as usize;
        self.push(Entry { state: State::Command(command), writing_bytes, ..entry }, bytes);
    }

    fn push_done(&mut self, service: &mut Service, entry: Entry, frame: Frame) {
        let bytes = frame.bytes();
        self.push(Entry { state: State::Done(frame), ..entry }, bytes);
        self.answer_settled(service);
    }

    /// It holds `bytes` more than it says so far.
    #[inline(always)]
    fn push(&mut self, entry: Entry, bytes: usize) {
        let bytes = ENTRY_BYTES + entry.bytes as usize + bytes;
        self.held.pending_bytes += bytes;
        self.lanes.push(Entry { bytes: bytes as u32, ..entry });
    }
}

#[inline]
fn absorb(service: &mut Service, entry: &mut Entry, result: Outcome, now_ms: Millis) {
    let writes = entry.writes();
    let Some(job) = &mut entry.job else { return entry.state = State::Settled(result) };
    if let Some(denial) = job.denial.take_if(|_| changes_write_once_key(&result)) {
        service.log(*denial);
    }
    let age_ms = now_ms.saturating_sub(entry.arrived_ms);
    entry.state = match job.task.absorb(result, age_ms, &service.cursors) {
        Ok(Step::Send(command)) => {
            let (lane, command) = encode(service, command, job.snapshot);
            entry.lane = lane;
            State::Command(command)
        }
        Ok(Step::Done(frame)) => State::Done(frame),
        Err(failure) => State::Done(Frame::failure(&failure, writes)),
    };
}

/// With its lane. A listing in reverse is routed by its end, which may lie beyond its tag.
fn encode(service: &Service, command: Command, snapshot: Option<SnapshotId>) -> (u32, EncodedCommand) {
    let listed =
        if let Command::Page { span, .. } = &command { Some(lane_of(service, &span.start)) } else { None };
    let command = EncodedCommand::from(command.at(snapshot));
    (listed.unwrap_or_else(|| lane_of(service, command.key())), command)
}

/// The lanes of a command across tags, each once, and none for any other command.
fn lanes_across(service: &Service, command: &Command) -> SmallVec<[u32; 16]> {
    if named_keys(command).nth(1).is_none() || countersign_kv::are_one_group(named_keys(command)) {
        return smallvec![];
    }
    lanes_of(service, named_keys(command))
}

#[inline]
fn lanes_of<'a>(service: &Service, keys: impl Iterator<Item = &'a [u8]>) -> SmallVec<[u32; 16]> {
    let mut lanes = SmallVec::from_iter(keys.map(|key| lane_of(service, key)));
    lanes.sort_unstable();
    lanes.dedup();
    lanes
}

#[inline]
fn lane_of(service: &Service, key: &[u8]) -> u32 {
    service.hasher.hash_one(keys::group(key)) as u32
}

#[cfg(test)]
mod tests {
    use countersign_types::Hash;

    use super::*;
    use crate::{DEFAULT_USER, User};

    #[test]
    fn the_room_for_a_deep_pipeline_is_given_back_once_it_is_answered() {
        let mut service = Service::new(vec![User::new(DEFAULT_USER, b"secret", Hash::default())], 1);
        let mut session = Session::new(&mut service);
        let input = format!("AUTH secret\r\n{}", "GET a\r\n".repeat(1_000));
        session.handle_bytes(&mut service, Admission::Admit, 0, input.as_bytes());
        session.shrink();
        let (ticket, _) = session.poll_command(0).unwrap();
        session.handle_result(&mut service, ticket, Err(Failure::Overloaded));
        session.advance(&mut service);
        session.shrink();
        assert_eq!(session.output().iter().filter(|&&byte| byte == b'-').count(), 1_000);

        session.advance_output(&mut service, session.output().len());
        session.shrink();
        assert_eq!(session.lanes.capacity(), 0);
    }
}
