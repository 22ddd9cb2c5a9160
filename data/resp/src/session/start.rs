//! Starts a request: checks that its user may make it, then answers it or hands its commands to the lanes.

use std::{iter, slice};

use countersign_types::command::{Command, Op};
use countersign_types::keys::group;
use countersign_types::{Bytes, Failure, Span};

use super::{Admission, Session};
use crate::access::Event;
use crate::frame::Frame;
use crate::glob::Glob;
use crate::job::{Job, Step};
use crate::key_count::KeyCount;
use crate::lanes::{Owner, QUEUED_BYTES};
use crate::limits::MAX_PARTS;
use crate::listing::{Range, Scan};
use crate::purge::Purge;
use crate::request::{CommandId, Request};
use crate::scatter::Scatter;
use crate::service::Service;
use crate::transaction::{Execution, cross_slot};

/// A job, and whether it writes.
type Start = (Job, bool);

fn done(frame: Frame) -> Start {
    (Job::Done(frame), false)
}

impl Session {
    pub(super) fn start(&mut self, service: &mut Service, request: Request) -> Start {
        self.check_login(service);
        self.try_start(service, request).unwrap_or_else(|error| done(self.refuse(service, error)))
    }

    /// Whatever a request is refused for, from its length to its user's rights, no guard may lapse with it.
    fn refuse(&mut self, service: &mut Service, error: Frame) -> Frame {
        let needs_login = self.login.user().err().is_some_and(|no_login| error == no_login);
        if needs_login {
            service.log(self.record(Event::NotLoggedIn, None));
        }
        match (self.starting.command.map(CommandId::name), error) {
            (Some("exec" | "discard"), error) if needs_login => {
                self.transaction.discard_queue();
                error
            }
            (Some("exec"), Frame::Error(error)) => {
                self.transaction.discard();
                let cause = error.trim_start_matches("ERR ");
                Frame::error("EXECABORT", format_args!("Transaction discarded because of: {cause}"))
            }
            (Some("watch"), error) if !self.transaction.is_open() => {
                self.transaction.refuse_watch();
                error
            }
            (_, error) => {
                self.transaction.doom();
                error
            }
        }
    }

    fn try_start(&mut self, service: &mut Service, request: Request) -> Result<Start, Frame> {
        match request {
            Request::Refused(error) | Request::Fatal(error) => Err(error),
            Request::Quit => Ok(done(Frame::OK)),
            Request::Reset => {
                self.login.reset();
                self.transaction.discard();
                Ok(done(Frame::Status("RESET")))
            }
            Request::Login(request) if !self.transaction.is_open() || !self.is_authenticated() => {
                self.login.handle(service, request).map(done)
            }
            Request::Login(_) => Err(not_in_transaction()),
            request if self.transaction.is_open() => self.start_in_transaction(service, request),
            Request::Op(op) => self.start_op(service, op),
            Request::Range { span, limit, reverse } => self.start_range(service, span, limit, reverse),
            Request::At(id, read) => {
                self.starting.snapshot = Some(id);
                self.try_start(service, *read)
            }
            Request::Snapshots(manage) => {
                let manage = self.allow(service, |user| user.authorize_snapshots(manage))?;
                self.send(0, Command::Snapshots(Box::new(manage)));
                Ok((Job::Snapshots { extra_ms: service.info.snapshot_extra_ms }, false))
            }
            Request::Purge(span) => self.start_purge(service, span),
            Request::CountKeys => self.start_count(service, None),
            Request::Scan { cursor, pattern, count } => self.start_scan(service, cursor, pattern, count),
            Request::Watch(keys) => self.start_watch(service, keys),
            Request::Constant(frame) => self.login.user().map(|_| done(frame)),
            Request::Info(sections) => self.start_count(service, Some(sections)),
            Request::Unwatch => {
                self.login.user()?;
                self.transaction.discard();
                Ok(done(Frame::OK))
            }
            Request::Multi => {
                self.login.user()?;
                self.transaction.begin();
                Ok(done(Frame::OK))
            }
            Request::Exec => self.login.user().map(|_| done(Frame::error("ERR", "EXEC without MULTI"))),
            Request::Discard => self.login.user().and(Err(Frame::error("ERR", "DISCARD without MULTI"))),
        }
    }

    fn start_in_transaction(&mut self, service: &mut Service, request: Request) -> Result<Start, Frame> {
        self.login.user()?;
        match request {
            Request::Op(op) => {
                let op = self.allow(service, |user| user.authorize(op))?;
                self.transaction.queue_op(op).map(done)
            }
            Request::Constant(frame) => self.transaction.queue_constant(frame).map(done),
            // `EXEC` has checked and dropped the watches by the time that this would run.
            Request::Unwatch => self.transaction.queue_constant(Frame::OK).map(done),
            Request::Discard => {
                self.transaction.discard();
                Ok(done(Frame::OK))
            }
            Request::Exec => Ok(match self.transaction.execute() {
                Execution::Reply(frame) => done(frame),
                Execution::Send { command, replies } => {
                    let writes = command.ops().iter().any(Op::writes);
                    self.note_writes(service, command.ops())?;
                    self.send(0, command);
                    (Job::Exec { replies }, writes)
                }
            }),
            _ => Err(not_in_transaction()),
        }
    }

    fn start_op(&mut self, service: &mut Service, op: Op) -> Result<Start, Frame> {
        let op = self.allow(service, |user| user.authorize(op))?;
        let writes = op.writes();
        let is_one_group = op.keys().skip(1).all(|key| group(key) == group(op.key()));
        if is_one_group {
            countersign_kv::check_key_count(op.keys().count())
                .map_err(|broken| Frame::error("ERR", broken))?;
        } else if !Scatter::suits(&op) {
            return Err(cross_slot());
        }
        self.note_writes(service, slice::from_ref(&op))?;
        if is_one_group {
            self.send(0, Command::One(op));
            return Ok((Job::One, writes));
        }
        let mut scatter = Box::new(Scatter::new(op));
        iter::from_fn(|| scatter.next_part())
            .take(MAX_PARTS)
            .for_each(|(part, command)| self.send(part, command));
        // Later requests must not get into a lane before its last parts do.
        self.running_alone |= scatter.has_unsent();
        Ok((Job::Scatter(scatter), writes))
    }

    fn start_watch(&mut self, service: &mut Service, keys: Vec<Bytes>) -> Result<Start, Frame> {
        for key in &keys {
            self.allow(service, |user| user.check_key(key))?;
            check_limits(&Command::Watch { key: key.clone() })?;
        }
        let Some(key) = self.transaction.watch(keys)? else { return Ok(done(Frame::OK)) };
        self.send(0, Command::Watch { key });
        Ok((Job::Watch, false))
    }

    fn start_range(
        &mut self,
        service: &mut Service,
        span: Span,
        limit: u64,
        reverse: bool,
    ) -> Result<Start, Frame> {
        self.allow(service, |user| user.check_span(&span))?;
        let mut range = Box::new(Range::new(span, limit, reverse));
        self.start_listing(range.step(), Job::Range(range))
    }

    fn start_purge(&mut self, service: &mut Service, span: Span) -> Result<Start, Frame> {
        self.allow(service, |user| user.check_purge(&span))?;
        if span.is_empty() {
            return Ok(done(Frame::OK));
        }
        let first = Command::Purge { span: span.clone() };
        check_limits(&first)?;
        let ends = [(Event::PurgeFrom, Some(span.start.clone())), (Event::PurgeUntil, span.end.clone())];
        self.log_changes(service, ends)?;
        self.send(0, first);
        Ok((Job::Purge(Box::new(Purge::new(span))), true))
    }

    fn start_scan(
        &mut self,
        service: &mut Service,
        cursor: u64,
        pattern: Option<Glob>,
        count: u64,
    ) -> Result<Start, Frame> {
        let allowed = self.login.user()?.keys();
        let start = service.cursors.resume_at(cursor).ok_or_else(|| {
            Frame::error("ERR", "invalid cursor: it is too old, or from another router; scan again from 0")
        })?;
        let mut scan = Box::new(Scan::new(start, allowed, pattern, count));
        let first = scan.step(&service.cursors);
        self.start_listing(first, Job::Scan(scan))
    }

    fn start_count(&mut self, service: &mut Service, sections: Option<Vec<Bytes>>) -> Result<Start, Frame> {
        let mut count = Box::new(KeyCount::new(self.login.user()?.keys(), service.info.clone(), sections));
        self.start_listing(count.step(), Job::Count(count))
    }

    fn start_listing(&mut self, first: Step, job: Job) -> Result<Start, Frame> {
        match first {
            Step::Done(frame) => return Ok(done(frame)),
            Step::Send(part, page) => check_limits(&page).map(|()| self.send(part, page))?,
            Step::Wait => {}
        }
        Ok((job, false))
    }

    /// Queues a command for the request that is being started, or fails it as the cluster would have.
    fn send(&mut self, part: usize, command: Command) {
        let owner = Owner { request: self.oldest + self.started.len() as u64, part };
        self.pending_bytes += QUEUED_BYTES;
        match self.starting.admission {
            Admission::Admit => {
                if command.writes() {
                    self.writing_bytes += countersign_kv::command_bytes(&command);
                }
                self.lanes.push(owner, command.at(self.starting.snapshot));
            }
            Admission::Refuse => self.results.push((owner, Err(Failure::Overloaded))),
        }
    }
}

fn not_in_transaction() -> Frame {
    Frame::error("ERR", "Command not allowed inside a transaction")
}

fn check_limits(command: &Command) -> Result<(), Frame> {
    countersign_kv::check(command).map_err(|broken| Frame::error("ERR", broken))
}
