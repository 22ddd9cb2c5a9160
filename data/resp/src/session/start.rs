//! Starts a request: checks that its user may make it, and then answers it or makes its first command.

use std::slice;

use countersign_types::command::{Command, Op};
use countersign_types::{Bytes, Span};

use super::Session;
use crate::access::{Event, Line};
use crate::frame::{Frame, TRY_AGAIN};
use crate::glob::Glob;
use crate::job::{Step, Task};
use crate::key_count::KeyCount;
use crate::listing::{Range, Scan};
use crate::login::no_caching;
use crate::purge::Purge;
use crate::request::{CommandId, Request};
use crate::scatter::Scatter;
use crate::service::Service;
use crate::tags::{check_counts, check_op_counts, named_keys};
use crate::transaction::{Execution, discarded_for};
use crate::user::Denial;

pub(super) enum Start {
    Done(Frame),
    /// With whether it writes.
    Send(Command, Task, bool),
    Scatter(Scatter),
}

impl Session {
    pub(super) fn start(&mut self, service: &mut Service, request: Request) -> Start {
        self.check_login(service);
        let would_cache = std::mem::take(&mut self.login.would_cache);
        let start = match request {
            Request::Op(_) | Request::At(..) if would_cache => Err(no_caching()),
            request => self.try_start(service, request),
        };
        if would_cache {
            self.transaction.doom();
        }
        start.unwrap_or_else(|error| Start::Done(self.refuse(service, error)))
    }

    /// Whatever a request is refused for, from its length to its user's rights, no guard may lapse with it.
    fn refuse(&mut self, service: &mut Service, error: Frame) -> Frame {
        let needs_login = self.login.user().err().is_some_and(|no_login| error == no_login);
        if needs_login {
            service.log(self.record(Event::NotLoggedIn, None));
        }
        match (self.starting.command.map(CommandId::name), error) {
            (Some("exec" | "discard"), error) if needs_login => {
                self.transaction.lapse();
                error
            }
            // The access log has refused it, and it has ended its transaction already.
            (Some("exec"), error) if error.cause().is_some() => error,
            (Some("exec"), Frame::Error(error)) => {
                self.transaction.discard();
                discarded_for(error.trim_start_matches("ERR "))
            }
            (Some("watch"), error) if !self.transaction.is_open() => {
                self.transaction.lose_watches();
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
            Request::Quit => Ok(Start::Done(Frame::OK)),
            Request::Reset => {
                self.login.reset();
                self.drop_card();
                self.transaction.discard();
                Ok(Start::Done(Frame::Status("RESET")))
            }
            Request::Login(request) if !self.transaction.is_open() || !self.is_authenticated() => {
                let reply = self.login.handle(service, request);
                self.write_card(service);
                reply.map(Start::Done)
            }
            Request::Login(_) => Err(not_in_transaction()),
            request if self.transaction.is_open() => self.start_in_transaction(service, request),
            Request::Op(op) if self.starting.snapshot.is_none() || !Scatter::suits(&op) => {
                self.start_op(service, op)
            }
            Request::Op(op) => self.start_in_parts(service, op),
            Request::Range { span, limit, reverse } => self.start_range(service, span, limit, reverse),
            Request::At(id, read) => {
                self.starting.snapshot = Some(id);
                self.try_start(service, *read)
            }
            Request::Snapshots(manage) => {
                let manage = self.allow(service, |user| user.authorize_snapshots(manage))?;
                // A late reply could have the writes before it sent again.
                let follows_write = self.starting.has_waited || self.pace.has_just_written;
                let may_be_late = !(follows_write && self.resends_pipelines());
                let task = Task::Snapshots {
                    extra_ms: if may_be_late { service.info.snapshot_extra_ms } else { 0 },
                };
                Ok(Start::Send(Command::Snapshots(Box::new(manage)), task, false))
            }
            Request::Purge(span) => self.start_purge(service, span),
            Request::CountKeys => self.start_count(service, None),
            Request::Scan { cursor, pattern, count } => self.start_scan(service, cursor, pattern, count),
            Request::Watch(keys) => self.start_watch(service, keys),
            Request::Constant(_)
                if service.info.is_cut_off && self.starting.command.map(CommandId::name) == Some("ping") =>
            {
                self.login
                    .user()
                    .map(|_| Start::Done(Frame::error(TRY_AGAIN, "this router reaches no node; use another")))
            }
            Request::Constant(frame) => self.login.user().map(|_| Start::Done(frame)),
            Request::Info(sections) => self.start_count(service, Some(sections)),
            Request::Look(look) => self.show(service, look).map(Start::Done),
            Request::Unwatch => {
                self.login.user()?;
                self.transaction.discard();
                Ok(Start::Done(Frame::OK))
            }
            Request::Multi => {
                self.login.user()?;
                self.transaction.begin();
                Ok(Start::Done(Frame::OK))
            }
            Request::Exec => {
                self.login.user().map(|_| Start::Done(Frame::error("ERR", "EXEC without MULTI")))
            }
            Request::Discard => self.login.user().and(Err(Frame::error("ERR", "DISCARD without MULTI"))),
        }
    }

    fn start_in_transaction(&mut self, service: &mut Service, request: Request) -> Result<Start, Frame> {
        self.login.user()?;
        match request {
            Request::Op(op) => {
                let op = self.allow(service, |user| user.authorize(op))?;
                self.transaction.queue_op(op).map(Start::Done)
            }
            Request::Constant(frame) => self.transaction.queue_constant(frame).map(Start::Done),
            // `EXEC` has checked and dropped the watches by the time that this would run.
            Request::Unwatch => self.transaction.queue_constant(Frame::OK).map(Start::Done),
            Request::Discard => {
                self.transaction.discard();
                Ok(Start::Done(Frame::OK))
            }
            Request::Exec => self.start_exec(service),
            _ => Err(not_in_transaction()),
        }
    }

    fn start_exec(&mut self, service: &mut Service) -> Result<Start, Frame> {
        if let Some(Denial { reason, key }) = self.transaction.take_denial(self.login.user()?) {
            service.log(self.record(Event::Denied(reason), Some(key)));
        }
        Ok(match self.transaction.execute(self.lanes.next_number()) {
            Execution::Reply(frame) => Start::Done(frame),
            Execution::Send { command, replies } => {
                check_counts(countersign_kv::command_keys(&command), named_keys(&command))
                    .map_err(past_limit)?;
                let writes = command.ops().iter().any(Op::writes);
                self.note_writes(service, command.ops(), &replies)?;
                Start::Send(command, Task::Exec { replies }, writes)
            }
        })
    }

    fn start_op(&mut self, service: &mut Service, op: Op) -> Result<Start, Frame> {
        let op = self.allow(service, |user| user.authorize(op))?;
        check_op_counts(&op).map_err(past_limit)?;
        self.note_writes(service, slice::from_ref(&op), &[])?;
        let writes = op.writes();
        Ok(Start::Send(Command::One(op), Task::One, writes))
    }

    fn start_in_parts(&mut self, service: &mut Service, op: Op) -> Result<Start, Frame> {
        let op = self.allow(service, |user| user.authorize(op))?;
        Ok(Start::Scatter(Scatter::new(op)))
    }

    fn start_watch(&mut self, service: &mut Service, keys: Vec<Bytes>) -> Result<Start, Frame> {
        for key in &keys {
            self.allow(service, |user| user.check_key(key))?;
            check_limits(&Command::Watch { keys: vec![key.clone()] })?;
        }
        let keys = self.transaction.watch(keys)?;
        check_counts(keys.len(), keys.iter().map(|key| &key[..])).map_err(past_limit)?;
        Ok(if keys.is_empty() { Start::Done(Frame::OK) } else { Start::Scatter(Scatter::watch(keys)) })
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
        start_listing(range.step(), Task::Range(range))
    }

    fn start_purge(&mut self, service: &mut Service, span: Span) -> Result<Start, Frame> {
        self.allow(service, |user| user.check_purge(&span))?;
        if span.is_empty() {
            return Ok(Start::Done(Frame::OK));
        }
        let first = Command::Purge { span: span.clone() };
        check_limits(&first)?;
        let ends = [(Event::PurgeFrom, Some(span.start.clone())), (Event::PurgeUntil, span.end.clone())];
        let lines = |session: &mut Self, service: &Service| {
            let mut write = Some(session.expect_outcome(service, None, None));
            ends.map(|(event, key)| Line { event, key, write: write.take(), id: None }).into()
        };
        self.log_changes(service, lines).inspect_err(|_| self.starting.unloggable = Some(Vec::new()))?;
        self.note_purger(service, &span)?;
        Ok(Start::Send(first, Task::Purge(Box::new(Purge::new(span))), true))
    }

    fn start_scan(
        &mut self,
        service: &mut Service,
        cursor: u64,
        pattern: Option<Glob>,
        count: u64,
    ) -> Result<Start, Frame> {
        let user = self.login.user()?;
        let start = service.cursors.resume_at(&user.name, cursor).ok_or_else(|| {
            Frame::error(
                "ERR",
                "invalid cursor: it is too old, or from another router or user; scan again from 0",
            )
        })?;
        let mut scan = Box::new(Scan::new(start, user, pattern, count, service.next_secret()));
        let first = scan.step(&service.cursors);
        start_listing(first, Task::Scan(scan))
    }

    fn start_count(&mut self, service: &mut Service, sections: Option<Vec<Bytes>>) -> Result<Start, Frame> {
        let mut count = Box::new(KeyCount::new(self.login.user()?.keys(), service.info.clone(), sections));
        start_listing(count.step(), Task::Count(count))
    }
}

fn start_listing(first: Step, task: Task) -> Result<Start, Frame> {
    match first {
        Step::Done(frame) => Ok(Start::Done(frame)),
        Step::Send(page) => check_limits(&page).map(|()| Start::Send(page, task, false)),
    }
}

fn not_in_transaction() -> Frame {
    Frame::error("ERR", "Command not allowed inside a transaction")
}

fn check_limits(command: &Command) -> Result<(), Frame> {
    countersign_kv::check(command).map_err(past_limit)
}

fn past_limit(broken: String) -> Frame {
    Frame::error("ERR", broken)
}
