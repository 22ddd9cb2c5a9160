//! One client's connection.
//!
//! A request passes through three queues, always in order of arrival:
//!
//! 1. `waiting`, usually for no time at all. It stays here while a request that runs alone is in the way.
//! 2. `started`, until it and every request before it have their replies.
//! 3. `output`, until the caller has written its reply.

mod input;
mod output;
mod rights;
mod start;

use std::collections::VecDeque;
use std::net::SocketAddr;

use countersign_kv::reply_bytes;
use countersign_types::command::{Command, Fault, Reply, Value};
use countersign_types::snapshot::SnapshotId;
use countersign_types::{Failure, Millis, Span, keys};

use crate::access::Record;
use crate::frame::{Frame, Protocol};
use crate::info::Info;
use crate::job::{Job, Step};
use crate::lanes::{Lanes, Owner, Results, Ticket, rewind};
use crate::limits::{ANSWER_WITHIN_MS, KEPT_REQUESTS, LARGE_REPLY_BYTES, MAX_HELD_BYTES};
use crate::login::Login;
use crate::parser::Parser;
use crate::request::{CommandId, Request};
use crate::service::Service;
use crate::transaction::Transaction;
pub use input::Admission;
use output::Output;

#[derive(Debug)]
struct Waiting {
    command: Option<CommandId>,
    request: Request,
    admission: Admission,
    arrived_ms: Millis,
    bytes: usize,
}

#[derive(Debug, Default)]
struct Started {
    job: Job,
    command: Option<CommandId>,
    /// What the access log gets if it turns out to change a write-once key.
    denial: Option<Box<Record>>,
    /// What its commands read, unless it is the present.
    snapshot: Option<Box<SnapshotId>>,
    arrived_ms: Millis,
    bytes: usize,
    /// A later `HELLO` must not change how this reply is written.
    protocol: Protocol,
    writes: bool,
    writing_bytes: usize,
    /// Whether any of its commands has left, so that it may have taken effect.
    sent: bool,
    /// Whether any was answered in the second half of its time, which shows that no one range has used that up.
    is_advancing: bool,
    /// Whether its reply has waited long enough to be given memory of its own.
    is_kept: bool,
}

/// The request that is being started.
#[derive(Debug, Default)]
struct Starting {
    command: Option<CommandId>,
    admission: Admission,
    denial: Option<Box<Record>>,
    snapshot: Option<SnapshotId>,
}

/// After each call that takes a [`Service`], drain [`Session::poll_command`] and write [`Session::output`].
#[derive(Debug)]
pub struct Session {
    parser: Parser,
    /// A moving average of the size of its requests.
    usual_bytes: usize,
    /// Whether a large result has come since the last tick, and until when the latest excuses late reads.
    had_large_reply: bool,
    flowing_until_ms: Millis,
    login: Login,
    transaction: Transaction,
    lanes: Lanes,
    waiting: VecDeque<Waiting>,
    started: VecDeque<Started>,
    /// The number of the request at the front of `started`.
    oldest: u64,
    /// Whether the last request started must finish before another may.
    running_alone: bool,
    starting: Starting,
    /// The bytes held by `waiting` and `started`.
    pending_bytes: usize,
    /// The size of the commands in `started` that write.
    writing_bytes: usize,
    output: Output,
    /// Set by `QUIT` and by a protocol error, after which input is ignored.
    ending: bool,
    /// Results on their way to their requests. Kept between calls only to save allocating it.
    results: Results,
}

impl Session {
    pub fn new(service: &mut Service) -> Self {
        Self {
            parser: Parser::default(),
            usual_bytes: 0,
            had_large_reply: false,
            flowing_until_ms: 0,
            login: Login::new(service.next_connection_id()),
            transaction: Transaction::default(),
            lanes: Lanes::new(service.hasher.clone()),
            waiting: VecDeque::new(),
            started: VecDeque::new(),
            oldest: 0,
            running_alone: false,
            starting: Starting::default(),
            pending_bytes: 0,
            writing_bytes: 0,
            output: Output::default(),
            ending: false,
            results: Vec::new(),
        }
    }

    /// Names the client in the access log.
    pub fn set_address(&mut self, address: SocketAddr) {
        self.login.address = Some(address);
    }

    /// The next command to run. Each must come back through [`Session::handle_result`], however late: its
    /// group waits for it, so that a write reported as unknown is not overtaken while it is still being tried.
    pub fn poll_command(&mut self) -> Option<(Ticket, Command)> {
        let newest = self.newest()?;
        self.lanes.poll(self.oldest, newest, |owner| {
            self.started[(owner.request - self.oldest) as usize].sent = true;
        })
    }

    /// Whether [`Session::poll_command`] has anything to do.
    pub fn has_command(&self) -> bool {
        self.lanes.is_ready(|| self.newest())
    }

    /// The last request whose commands may leave.
    fn newest(&self) -> Option<u64> {
        // Replies that wait for the oldest request can be freed only by finishing it.
        // And those that are on their way must fit too, so a pipeline runs less far ahead when they are large.
        let room = if self.held_bytes() >= MAX_HELD_BYTES { 0 } else { MAX_HELD_BYTES };
        let ahead = room / (1 + self.lanes.usual_reply_bytes);
        (self.output.len() < MAX_HELD_BYTES).then_some(self.oldest + ahead as u64)
    }

    pub fn handle_result(&mut self, service: &mut Service, ticket: Ticket, result: Result<Reply, Failure>) {
        if let Some(owner) = self.lanes.complete(ticket) {
            self.absorb(service, owner, result);
            if owner.request != self.oldest {
                return;
            }
        } else {
            self.lanes.settle(ticket, result, &mut self.results);
            self.absorb_results(service);
        }
        self.advance(service);
    }

    /// Answers the requests that are out of time. Call it at least every 100 ms.
    pub fn handle_tick(&mut self, service: &mut Service, now_ms: Millis) {
        self.check_login(service);
        // A value may be a slice of a node's whole message, which no bound would count.
        for started in self.started.iter_mut().filter(|it| !it.is_kept) {
            if let Job::Done(frame) = &mut started.job {
                started.is_kept = true;
                frame.keep();
            }
        }
        if std::mem::take(&mut self.had_large_reply) {
            self.flowing_until_ms = now_ms + ANSWER_WITHIN_MS;
        }
        while self.must_give_up(now_ms)
            && let Some(late) = self.started.front_mut()
        {
            let too_long = late.is_advancing.then(|| late.job.when_too_long(late.writes, &service.cursors));
            let frame = too_long.flatten().unwrap_or_else(|| late.job.when_stuck(late.sent, late.writes));
            late.job = Job::Done(frame);
            self.advance(service);
        }
    }

    /// The reply bytes to write next. More may follow once they are written.
    pub fn output(&self) -> &[u8] {
        self.output.next()
    }

    /// Notes that the first `written` bytes of [`Session::output`] have been written.
    pub fn advance_output(&mut self, service: &mut Service, written: usize) {
        self.output.advance(written, &mut service.spare_buffers);
    }

    /// Whether every request has been answered, and every answer written.
    pub fn is_idle(&self) -> bool {
        self.started.is_empty() && self.output.len() == 0
    }

    /// Gives back the room that a deep pipeline or a large value left in an idle session, which no bound on
    /// buffered bytes counts.
    pub fn shrink(&mut self) {
        if !self.is_idle() {
            return;
        }
        self.parser.shrink();
        if self.started.capacity().max(self.waiting.capacity()) > KEPT_REQUESTS {
            (self.waiting, self.started, self.results) = Default::default();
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

    /// Roughly the memory that the connection holds.
    pub fn buffered_bytes(&self) -> usize {
        self.held_bytes() + self.parser.buffered_bytes() + self.transaction.buffered_bytes()
    }

    /// Whether the oldest request is out of time. A read may outlast its own while large replies keep coming, since
    /// it then waits only for its turn. A write must not run after its client may have given up, so its time
    /// also ends that of the reads before it.
    fn must_give_up(&self, now_ms: Millis) -> bool {
        let is_late = |started: &Started| started.arrived_ms + started.job.patience_ms() <= now_ms;
        self.started.front().is_some_and(is_late)
            && (now_ms >= self.flowing_until_ms
                || self.started.iter().any(|started| started.writes && is_late(started))
                || self
                    .waiting
                    .front()
                    .is_some_and(|waiting| waiting.arrived_ms + ANSWER_WITHIN_MS <= now_ms))
    }

    /// What will be freed without further input.
    fn held_bytes(&self) -> usize {
        self.pending_bytes + self.output.len()
    }

    fn absorb_results(&mut self, service: &mut Service) {
        let mut results = std::mem::take(&mut self.results);
        for (owner, result) in results.drain(..) {
            self.absorb(service, owner, result);
        }
        self.results = results;
    }

    fn absorb(&mut self, service: &mut Service, owner: Owner, result: Result<Reply, Failure>) {
        let position = owner.request.checked_sub(self.oldest);
        let Some(started) = position.and_then(|position| self.started.get_mut(position as usize)) else {
            return;
        };
        if let Some(denial) = started.denial.take_if(|_| result.as_ref().is_ok_and(breaks_write_once)) {
            service.log(*denial);
        }
        let bytes = result.as_ref().map_or(0, reply_bytes);
        self.lanes.usual_reply_bytes = (7 * self.lanes.usual_reply_bytes + bytes) / 8;
        self.had_large_reply |= bytes >= LARGE_REPLY_BYTES;
        started.bytes += bytes;
        self.pending_bytes += bytes;
        if let (Job::One, Ok(Reply::One(_))) = (&started.job, &result) {
            let Ok(Reply::One(value)) = result else { return };
            return started.job = Job::Done(value.into());
        }
        let age_ms = service.now_ms.saturating_sub(started.arrived_ms);
        started.is_advancing |= result.is_ok() && age_ms > ANSWER_WITHIN_MS / 2;
        match started.job.absorb(owner.part, result, age_ms, &mut self.transaction, &service.cursors) {
            Ok(Step::Wait) => {}
            Ok(Step::Send(part, command)) => {
                self.lanes.push(Owner { part, ..owner }, command.at(started.snapshot.as_deref().copied()))
            }
            Ok(Step::Done(frame)) => started.job = Job::Done(frame),
            Err(failure) => started.job = Job::Done(Frame::failure(&failure, started.writes)),
        }
    }

    /// Moves requests along the queues as far as they can go. Afterwards the oldest started request, if
    /// any, is unfinished, and none is waiting unless one has started.
    fn advance(&mut self, service: &mut Service) {
        loop {
            while let Some(done) = self.started.front_mut()
                && let Job::Done(frame) = &mut done.job
            {
                service.counts.record(done.command, frame, service.now_ms.saturating_sub(done.arrived_ms));
                self.output.push(frame, done.protocol, &mut service.spare_buffers);
                self.pending_bytes -= done.bytes;
                self.writing_bytes -= done.writing_bytes;
                self.started.pop_front();
                self.oldest += 1;
            }
            rewind(&mut self.started);
            if !self.waiting.front().is_some_and(|next| self.may_start(next)) {
                return;
            }
            let next = self.waiting.pop_front().expect("it is there");
            self.begin(service, next);
        }
    }

    fn may_start(&self, next: &Waiting) -> bool {
        self.started.is_empty() || !(self.running_alone || runs_alone(&next.request))
    }

    fn begin(&mut self, service: &mut Service, next: Waiting) {
        let Waiting { command, request, admission, arrived_ms, bytes } = next;
        self.running_alone = runs_alone(&request);
        self.starting = Starting { command, admission, denial: None, snapshot: None };
        let (others_bytes, others_writing) = (self.pending_bytes - bytes, self.writing_bytes);
        let (job, writes) = self.start(service, request);
        let bytes = self.pending_bytes - others_bytes;
        let (protocol, denial) = (self.login.protocol, self.starting.denial.take());
        self.started.push_back(Started {
            job,
            command,
            denial,
            snapshot: self.starting.snapshot.map(Box::new),
            arrived_ms,
            bytes,
            protocol,
            writes,
            writing_bytes: self.writing_bytes - others_writing,
            ..Started::default()
        });
        if !self.results.is_empty() {
            service.refused += 1;
            self.absorb_results(service);
        }
    }
}

/// A listing over many groups has no one lane to keep it in order, and what follows a `WATCH` needs its marks.
/// A snapshot holds all that was sent before it, and nothing that was sent after.
fn runs_alone(request: &Request) -> bool {
    match request {
        Request::Range { span, .. } => !is_within_one_tag(span),
        Request::Info(sections) => Info::asks_for_keys(sections),
        Request::Purge(_) => true,
        Request::Scan { .. } | Request::CountKeys | Request::Watch(_) | Request::Snapshots(_) => true,
        _ => false,
    }
}

fn breaks_write_once(reply: &Reply) -> bool {
    crate::batch::values(reply).first() == Some(&Value::Fault(Fault::WriteOnce))
}

fn is_within_one_tag(span: &Span) -> bool {
    let tag = keys::group(&span.start);
    matches!(tag, [b'{', .., b'}']) && Span::prefixed(tag).covers(span)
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
        let (ticket, _) = session.poll_command().unwrap();
        session.handle_result(&mut service, ticket, Err(Failure::Overloaded));
        session.shrink();
        assert_eq!(session.output().iter().filter(|&&byte| byte == b'-').count(), 1_000);

        session.advance_output(&mut service, session.output().len());
        session.shrink();
        assert_eq!(session.started.capacity(), 0);
    }
}
