//! Takes in a client's bytes, to serve its requests or to refuse them.
//!
//! A refused request goes the usual way, and its commands fail as if the cluster had refused them. So a refused
//! `WATCH` aborts its transaction, a refused `EXEC` ends its own, and what needs no cluster is still answered.
//! But plain reads and writes are nearly all of a flood, and refusing them leaves no trace on a connection.
//! Of those only the name is read, and a run of them is only a count.

use countersign_kv::MAX_COMMAND_BYTES;
use countersign_types::command::{Command, Op};
use countersign_types::{Bytes, Millis};

use super::{Session, Started, Waiting};
use crate::frame::{Frame, OVERLOADED};
use crate::job::Job;
use crate::lanes::{Owner, QUEUED_BYTES};
use crate::limits::{
    LEAST_REQUEST_BYTES, MAX_HELD_BYTES, MAX_REQUESTS, MAX_UNAUTHENTICATED_BYTES, MAX_WRITING_BYTES,
    SHARE_REQUESTS,
};
use crate::parser::ParseError;
use crate::request::{CommandId, Request};
use crate::service::Service;

/// Whether requests may go to the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Admission {
    #[default]
    Admit,
    /// They get `TRYAGAIN`, in their place among the replies.
    Refuse,
}

impl Session {
    /// Consumes all of `input`, which may end anywhere, and which the client had begun to send at `arrived_ms`. Give
    /// it no more than [`Session::wanted_bytes`].
    pub fn handle_bytes(
        &mut self,
        service: &mut Service,
        admission: Admission,
        arrived_ms: Millis,
        mut input: &[u8],
    ) {
        while !self.ending {
            let is_authenticated = self.is_authenticated();
            let max_bytes = if is_authenticated { MAX_COMMAND_BYTES } else { MAX_UNAUTHENTICATED_BYTES };
            // A waiting request may yet log in, or open a transaction.
            let is_settled = self.waiting.is_empty() && !self.transaction.is_open();
            let (command, request, bytes) = match self.parser.next(&mut input, max_bytes) {
                Ok(None) => break,
                Ok(Some(arguments)) => {
                    let command = arguments.command();
                    let is_plain = is_settled && is_authenticated && command.is_some_and(CommandId::is_data);
                    if is_plain && admission == Admission::Refuse {
                        self.refuse_unread(service, command, arrived_ms);
                        continue;
                    }
                    self.usual_bytes = (7 * self.usual_bytes + arguments.sent_bytes()) / 8;
                    let bytes = arguments.size_bytes();
                    if is_plain
                        && !self.running_alone
                        && let Some((key, value)) = arguments.get_or_set(command)
                        && self.login.allows_as_it_is(service, key, value.is_some())
                    {
                        let (key, value) = (key.into(), value.map(Bytes::from));
                        self.begin_get_or_set(command, key, value, bytes, arrived_ms);
                        continue;
                    }
                    // Parsing can be costly, so a client without a login gets none.
                    let is_refused =
                        is_settled && !is_authenticated && command.is_some_and(CommandId::needs_login);
                    let refusal = is_refused.then(|| self.login.user().err()).flatten();
                    (
                        command,
                        refusal.map_or_else(|| Request::parse(command, arguments), Request::Refused),
                        bytes,
                    )
                }
                Err(ref error @ ParseError::TooLarge { ref command, .. }) => {
                    let refusal = self.login.user().err().unwrap_or(Frame::error("ERR", error));
                    (CommandId::find(command), Request::Refused(refusal), 0)
                }
                Err(error @ ParseError::Malformed(_)) => {
                    (None, Request::Fatal(Frame::error("ERR", error)), 0)
                }
            };
            self.ending = matches!(request, Request::Quit | Request::Fatal(_));
            let bytes = bytes + request.extra_bytes();
            self.pending_bytes += bytes;
            let request = Waiting { command, request, admission, arrived_ms, bytes };
            if self.waiting.is_empty() && self.may_start(&request) {
                self.begin(service, request);
            } else {
                self.waiting.push_back(request);
            }
            self.advance(service);
        }
    }

    /// How much to read next: none while the session is full, or else the connection's fair share.
    pub fn wanted_bytes(&self) -> usize {
        let max_bytes = if self.is_authenticated() { MAX_HELD_BYTES } else { MAX_UNAUTHENTICATED_BYTES };
        if self.ending
            || self.waiting.len() + self.started.len() >= MAX_REQUESTS
            || self.held_bytes() >= max_bytes
            || self.writing_bytes >= MAX_WRITING_BYTES
        {
            return 0;
        }
        max_bytes.min(SHARE_REQUESTS * self.usual_bytes.max(LEAST_REQUEST_BYTES))
    }

    /// The short way for the commonest requests, when nothing stands in their way.
    #[inline]
    fn begin_get_or_set(
        &mut self,
        command: Option<CommandId>,
        key: Bytes,
        value: Option<Bytes>,
        bytes: usize,
        arrived_ms: Millis,
    ) {
        let owner = Owner { request: self.oldest + self.started.len() as u64, part: 0 };
        let (writes, protocol) = (value.is_some(), self.login.protocol);
        let (writing_bytes, bytes) = (if writes { bytes } else { 0 }, bytes + QUEUED_BYTES);
        self.pending_bytes += bytes;
        self.writing_bytes += writing_bytes;
        self.started.push_back(Started {
            command,
            arrived_ms,
            bytes,
            protocol,
            writes,
            writing_bytes,
            ..Started::default()
        });
        let op = match value {
            Some(value) => Op::Set { key, value },
            None => Op::Get { key },
        };
        self.lanes.push(owner, Command::One(op));
    }

    fn refuse_unread(&mut self, service: &mut Service, command: Option<CommandId>, arrived_ms: Millis) {
        let (mut frame, protocol, bytes) = (Frame::Overloaded(1), self.login.protocol, OVERLOADED.len());
        service.refused += 1;
        service.counts.record(command, &frame, 0);
        match self.started.back_mut() {
            None => return self.output.push(&mut frame, protocol, &mut service.spare_buffers),
            Some(Started { job: Job::Done(Frame::Overloaded(count)), bytes: run_bytes, .. }) => {
                *count += 1;
                *run_bytes += bytes;
            }
            Some(_) => {
                let job = Job::Done(frame);
                self.started.push_back(Started { job, arrived_ms, bytes, protocol, ..Started::default() });
            }
        }
        self.pending_bytes += bytes;
    }
}
