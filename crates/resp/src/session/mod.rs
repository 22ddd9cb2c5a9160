//! One client's connection.
//!
//! A request passes through three queues, always in order of arrival:
//!
//! 1. `waiting`, usually for no time at all. It stays here while a request that runs alone is in the way.
//! 2. `started`, until it and every request before it have their replies.
//! 3. `output`, until the caller has written its reply.

mod output;
mod start;

use std::collections::VecDeque;

use countersign_kv::{MAX_COMMAND_BYTES, reply_bytes};
use countersign_types::command::{Command, Reply};
use countersign_types::{Failure, Millis, Span, keys};

use crate::frame::{Frame, Protocol};
use crate::job::{Job, Step};
use crate::lanes::{Lanes, Owner, Ticket};
use crate::login::Login;
use crate::parser::{ParseError, Parser};
use crate::request::Request;
use crate::service::Service;
use crate::transaction::Transaction;
use output::Output;

/// A request is answered at the first tick this long after it arrived, whatever the cluster does. That keeps
/// within the promised 4 s, and ahead of the 5 s after which stock clients resend.
pub const ANSWER_WITHIN_MS: Millis = 3_750;
/// Reading stops with this many requests unanswered.
const MAX_REQUESTS: usize = 4096;
/// Reading and sending stop with this much held in requests and unwritten replies. It is generous because
/// some clients write a whole pipeline before they read any of it.
const MAX_HELD_BYTES: usize = 64 << 20;
/// All that a stranger can make the router hold for one request.
const MAX_UNAUTHENTICATED_BYTES: usize = 16 << 10;

#[derive(Debug)]
struct Waiting {
    request: Request,
    deadline_ms: Millis,
    bytes: usize,
}

#[derive(Debug)]
struct Started {
    job: Job,
    deadline_ms: Millis,
    bytes: usize,
    /// A later `HELLO` must not change how this reply is written.
    protocol: Protocol,
    writes: bool,
    /// Whether any of its commands has left, so that it may have taken effect.
    sent: bool,
}

/// After each call that takes a [`Service`], drain [`Session::poll_command`] and write [`Session::output`].
#[derive(Debug)]
pub struct Session {
    parser: Parser,
    login: Login,
    transaction: Transaction,
    lanes: Lanes,
    waiting: VecDeque<Waiting>,
    started: VecDeque<Started>,
    /// The number of the request at the front of `started`.
    oldest: u64,
    /// Whether the last request started must finish before another may.
    running_alone: bool,
    /// The bytes held by `waiting` and `started`.
    pending_bytes: usize,
    output: Output,
    /// Set by `QUIT` and by a protocol error, after which input is ignored.
    ending: bool,
    /// Kept between calls only to save allocating it.
    results: Vec<(Owner, Result<Reply, Failure>)>,
}

impl Session {
    pub fn new(service: &mut Service) -> Self {
        Self {
            parser: Parser::default(),
            login: Login::new(service.next_connection_id()),
            transaction: Transaction::default(),
            lanes: Lanes::new(service.hasher.clone()),
            waiting: VecDeque::new(),
            started: VecDeque::new(),
            oldest: 0,
            running_alone: false,
            pending_bytes: 0,
            output: Output::default(),
            ending: false,
            results: Vec::new(),
        }
    }

    /// Consumes all of `input`, which may end anywhere. Give it some tens of KiB at most, and only while
    /// [`Session::wants_bytes`].
    pub fn handle_bytes(&mut self, service: &mut Service, now_ms: Millis, mut input: &[u8]) {
        while !self.ending {
            let max_bytes =
                if self.is_authenticated() { MAX_COMMAND_BYTES } else { MAX_UNAUTHENTICATED_BYTES };
            let (request, bytes) = match self.parser.next(&mut input, max_bytes) {
                Ok(None) => break,
                Ok(Some(arguments)) => {
                    let bytes = arguments.size_bytes();
                    // Parsing can be costly, so a stranger gets none, unless an `AUTH` may be waiting its turn.
                    let is_refused = self.login.user.is_none()
                        && self.waiting.is_empty()
                        && Request::needs_login(&arguments);
                    let refusal = is_refused.then(|| self.login.user().err()).flatten();
                    (refusal.map_or_else(|| Request::parse(arguments), Request::Refused), bytes)
                }
                Err(error @ ParseError::TooLarge { .. }) => {
                    (Request::Refused(self.login.user().err().unwrap_or(Frame::error("ERR", error))), 0)
                }
                Err(error @ ParseError::Malformed(_)) => (Request::Fatal(Frame::error("ERR", error)), 0),
            };
            self.ending = matches!(request, Request::Quit | Request::Fatal(_));
            let bytes = bytes + request.extra_bytes();
            self.pending_bytes += bytes;
            self.waiting.push_back(Waiting { request, deadline_ms: now_ms + ANSWER_WITHIN_MS, bytes });
            self.advance(service);
        }
    }

    /// The next command to run. Each must come back through [`Session::handle_result`], however late: its
    /// group waits for it, so that a write reported as unknown is not overtaken while it is still being tried.
    pub fn poll_command(&mut self) -> Option<(Ticket, Command)> {
        if self.output.unwritten().len() >= MAX_HELD_BYTES {
            return None;
        }
        // Replies that wait for the oldest request can be freed only by finishing it.
        let newest = if self.held_bytes() >= MAX_HELD_BYTES { self.oldest } else { u64::MAX };
        self.lanes.poll(self.oldest, newest, |owner| {
            self.started[(owner.request - self.oldest) as usize].sent = true;
        })
    }

    pub fn handle_result(&mut self, service: &mut Service, ticket: Ticket, result: Result<Reply, Failure>) {
        let mut results = std::mem::take(&mut self.results);
        self.lanes.land(ticket, result, &mut results);
        for (owner, result) in results.drain(..) {
            self.absorb(service, owner, result);
        }
        self.results = results;
        self.advance(service);
    }

    /// Answers the requests that are out of time. Call it at least every 100 ms unless the session is idle.
    pub fn handle_tick(&mut self, service: &mut Service, now_ms: Millis) {
        while let Some(late) = self.started.front_mut().filter(|started| started.deadline_ms <= now_ms) {
            let failure = if late.sent { Failure::Unknown } else { Failure::Unavailable };
            late.job = Job::Done(Frame::failure(&failure, late.writes));
            self.advance(service);
        }
    }

    /// The reply bytes that have yet to be written.
    pub fn output(&self) -> &[u8] {
        self.output.unwritten()
    }

    /// Notes that the first `written` bytes of [`Session::output`] have been written.
    pub fn advance_output(&mut self, service: &mut Service, written: usize) {
        self.output.advance(written);
        self.advance(service);
    }

    pub fn wants_bytes(&self) -> bool {
        let max_bytes = if self.is_authenticated() { MAX_HELD_BYTES } else { MAX_UNAUTHENTICATED_BYTES };
        !self.ending
            && self.waiting.len() + self.started.len() < MAX_REQUESTS
            && self.held_bytes() < max_bytes
    }

    /// Whether every request has been answered, and every answer written.
    pub fn is_idle(&self) -> bool {
        self.started.is_empty() && self.output.unwritten().is_empty()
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

    /// What will be freed without further input.
    fn held_bytes(&self) -> usize {
        self.pending_bytes + self.output.unwritten().len()
    }

    fn absorb(&mut self, service: &mut Service, owner: Owner, result: Result<Reply, Failure>) {
        let position = owner.request.checked_sub(self.oldest);
        let Some(started) = position.and_then(|position| self.started.get_mut(position as usize)) else {
            return;
        };
        let bytes = result.as_ref().map_or(0, reply_bytes);
        started.bytes += bytes;
        self.pending_bytes += bytes;
        match started.job.absorb(owner.part, result, &mut self.transaction, &mut service.cursors) {
            Ok(Step::Wait) => {}
            Ok(Step::Send(command)) => self.lanes.push(owner, command),
            Ok(Step::Done(frame)) => started.job = Job::Done(frame),
            Err(failure) => started.job = Job::Done(Frame::failure(&failure, started.writes)),
        }
    }

    /// Moves requests along the queues as far as they can go. Afterwards the oldest started request, if
    /// any, is unfinished, and none is waiting unless one has started.
    fn advance(&mut self, service: &mut Service) {
        loop {
            while let Some(Started { job: Job::Done(frame), protocol, bytes, .. }) = self.started.front() {
                self.output.push(frame, *protocol);
                self.pending_bytes -= bytes;
                self.started.pop_front();
                self.oldest += 1;
            }
            let may_start = |next: &mut Waiting| {
                self.started.is_empty() || !(self.running_alone || runs_alone(&next.request))
            };
            let Some(Waiting { request, deadline_ms, bytes }) = self.waiting.pop_front_if(may_start) else {
                return;
            };
            self.running_alone = runs_alone(&request);
            let others_bytes = self.pending_bytes - bytes;
            let (job, writes) = self.start(service, request);
            let bytes = self.pending_bytes - others_bytes;
            let protocol = self.login.protocol;
            self.started.push_back(Started { job, deadline_ms, bytes, protocol, writes, sent: false });
        }
    }
}

/// A listing over many groups has no one lane to keep it in order, and what follows a `WATCH` needs its marks.
fn runs_alone(request: &Request) -> bool {
    match request {
        Request::Range { span, .. } => !is_within_one_tag(span),
        Request::Scan { .. } | Request::Watch(_) => true,
        _ => false,
    }
}

fn is_within_one_tag(span: &Span) -> bool {
    let tag = keys::group(&span.start);
    matches!(tag, [b'{', .., b'}']) && Span::prefixed(tag).covers(span)
}
