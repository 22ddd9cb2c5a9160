//! Takes in a client's bytes, to serve its requests or to refuse them.
//!
//! A refused request goes the usual way, and its commands fail as if the cluster had refused them. So a refused
//! `WATCH` aborts its transaction, a refused `EXEC` ends its own, and what needs no cluster is still answered.
//! But plain reads and writes are nearly all of a flood. Of those only the name is read, and a run of them is only a
//! count. So the tag of a refused write is not known, and [all tags fail with it](crate::dependencies).

use countersign_kv::locks::MAX_TAGS;
use countersign_kv::{MAX_COMMAND_BYTES, are_one_group};
use countersign_types::Millis;
use countersign_types::encoded::EncodedCommand;
use countersign_types::keys::MAX_KEY_BYTES;
use countersign_types::spent::Moment;

use super::{Session, Waiting, lanes_of};
use crate::dependencies::{Cause, Tags};
use crate::frame::{Frame, OVERLOADED};
use crate::lanes::{Entry, State};
use crate::limits::MAX_UNAUTHENTICATED_BYTES;
use crate::parser::{Arguments, ParseError};
use crate::request::{CommandId, Request};
use crate::scatter::Part;
use crate::service::Service;

/// Whether requests may go to the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Admission {
    #[default]
    Admit,
    /// They get `TRYAGAINLATER`, in their place among the replies.
    Refuse,
}

/// Where its client stands in a transaction, by the requests that have been read. Some may have yet to start.
#[derive(Debug, Default)]
pub(super) struct Bracket {
    is_queuing: bool,
    is_watching: bool,
    /// Whether input ends with this transaction.
    is_last: bool,
}

impl Bracket {
    fn is_open(&self) -> bool {
        self.is_queuing || self.is_watching
    }

    fn note(&mut self, command: Option<CommandId>) {
        match command.map(CommandId::name) {
            Some("multi") => self.is_queuing = true,
            Some("watch") => self.is_watching = true,
            Some("unwatch") => self.is_watching = false,
            Some("exec" | "discard") if !self.is_queuing => {}
            Some("exec" | "discard" | "reset") => (self.is_queuing, self.is_watching) = (false, false),
            _ => {}
        }
    }
}

impl Session {
    /// Consumes `input`, which may end anywhere, and which the client had begun to send at `arrived_ms`. Give it no
    /// more than [`Session::wanted_bytes`]. A few bytes can ask for a long reply, or many round trips, so it stops if the session fills up,
    /// and returns what is left. That is the next input.
    pub fn handle_bytes<'a>(
        &mut self,
        service: &mut Service,
        admission: Admission,
        arrived_ms: Millis,
        mut input: &'a [u8],
    ) -> &'a [u8] {
        let arrived_ms = self.input_began_ms(arrived_ms);
        let seen = Moment::of(self.shown.seen_ms.unwrap_or(service.now_ms));
        self.note_input(service, input.len());
        let mut parser = std::mem::take(&mut self.parser);
        while !self.ending {
            let (is_authenticated, mut admission) = (self.is_authenticated(), admission);
            let max_bytes =
                if is_authenticated { service.room.request_bytes() } else { MAX_UNAUTHENTICATED_BYTES };
            // A waiting request may yet log in, or open a transaction.
            let is_settled =
                self.waiting.is_empty() && self.parts.scattering.is_none() && !self.transaction.is_open();
            if !parser.is_midway() && !input.is_empty() {
                self.pace.newest_ms = arrived_ms;
            }
            let (command, request, bytes) = match parser.next(&mut input, max_bytes) {
                Ok(None) => break,
                Ok(Some(arguments)) => {
                    self.pace.unfinished_ms.take_if(|_| self.transaction.buffered_bytes() == 0);
                    let command = arguments.command();
                    self.shown.command = command;
                    if self.is_late_to_write(command, arrived_ms, service.now_ms) {
                        admission = Admission::Refuse;
                    }
                    let is_plain = is_settled
                        && is_authenticated
                        && !self.login.would_cache
                        && command.is_some_and(CommandId::is_data);
                    if is_plain && self.admission(admission) == Admission::Refuse {
                        self.refuse_unread(service, command, (arrived_ms, seen));
                        continue;
                    }
                    self.pace.note_request(arguments.sent_bytes());
                    if is_plain
                        && self.may_start(false)
                        && !self.order.dependencies.has_failures()
                        && self.order.dependencies.doubts.is_empty()
                        && self.begin_plain(service, command, arguments.clone(), (arrived_ms, seen))
                    {
                        if self.is_paced() {
                            break;
                        }
                        continue;
                    }
                    let bytes = arguments.size_bytes();
                    if !is_authenticated {
                        self.login.guess_library(arguments.clone());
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
                Err(ParseError::TooLarge { max_bytes: passed, ref command, .. })
                    if is_authenticated && passed == max_bytes && passed < MAX_COMMAND_BYTES =>
                {
                    (CommandId::find(command), Request::Refused(Frame::Overloaded), 0)
                }
                Err(ref error @ ParseError::TooLarge { ref command, .. }) => {
                    let refusal = self.login.user().err().unwrap_or(Frame::error("ERR", error));
                    (CommandId::find(command), Request::Refused(refusal), 0)
                }
                Err(error @ ParseError::Malformed(_)) => {
                    (None, Request::Fatal(Frame::error("ERR", error)), 0)
                }
            };
            let request = match request {
                Request::Op(_) | Request::Constant(_) | Request::Watch(_)
                    if self.transaction.buffered_bytes() > service.room.request_bytes() =>
                {
                    Request::Refused(Frame::Overloaded)
                }
                request => request,
            };
            self.bracket.note(command);
            self.ending = matches!(request, Request::Quit | Request::Fatal(_))
                || (self.bracket.is_last && !self.bracket.is_open());
            let bytes = size_of::<Waiting>() + bytes + request.extra_bytes();
            self.held.pending_bytes += bytes;
            let admission = if self.pace.is_overdue() { Admission::Refuse } else { admission };
            let request = Waiting {
                command,
                request,
                admission,
                arrived_ms,
                seen,
                paced_ms: self.pace.paced_ms,
                bytes,
            };
            if self.waiting.is_empty() && self.may_start(self.waits_for_all(&request.request)) {
                self.begin(service, request, false);
            } else {
                self.waiting.push_back(request);
                self.pace.was_deep = self.is_deep() || (self.pace.was_deep && self.waiting.len() > 1);
            }
            self.advance(service);
            if self.held_bytes() >= self.most_held_bytes() || self.is_paced() {
                break;
            }
        }
        self.parser = parser;
        if self.admission(admission) == Admission::Refuse {
            self.answer_settled(service);
        }
        if self.ending { &[] } else { input }
    }

    /// Refuses the requests that have been read, but have yet to start.
    pub fn refuse_waiting(&mut self) {
        self.waiting.iter_mut().for_each(|request| request.admission = Admission::Refuse);
    }

    /// If its client is within a transaction or has watches, takes no input beyond their end. Returns whether that is so.
    pub fn end_after_transaction(&mut self) -> bool {
        self.bracket.is_last = self.bracket.is_open();
        self.bracket.is_last
    }

    /// Whether it takes no more input, after `QUIT`, a protocol error or its last transaction.
    pub fn is_ending(&self) -> bool {
        self.ending
    }

    /// Starts a `GET`, a `SET` without options or an `MGET` straight from its words, unless it needs a closer look.
    #[inline]
    fn begin_plain(
        &mut self,
        service: &Service,
        name: Option<CommandId>,
        mut words: Arguments,
        (arrived_ms, seen): (Millis, Moment),
    ) -> bool {
        let allows = |key: &[u8], writes| {
            key.len() <= MAX_KEY_BYTES && self.login.allows_as_it_is(service, key, writes)
        };
        let protocol = self.login.protocol;
        let entry = |part| Entry { name, part, arrived_ms, seen, protocol, ..Entry::default() };
        match (name, words.next().map(|_| words.len())) {
            (Some(CommandId::GET), Some(1)) | (Some(CommandId::SET), Some(2))
                if let (Some(key), value) = (words.next(), words.next())
                    && allows(key, value.is_some()) =>
            {
                self.push_command(service, entry(None), EncodedCommand::plain(key, value), value.is_some());
            }
            (Some(CommandId::MGET), Some(count @ 1..=MAX_TAGS))
                if words.clone().all(|key| allows(key, false)) =>
            {
                let command = match words.clone().next() {
                    Some(key) if count == 1 => EncodedCommand::plain(key, None),
                    _ => EncodedCommand::get_many(words.clone()),
                };
                // As the only part of its request, it has its values written out without being decoded.
                let entry = entry(Some(Part { values: count as u16, is_last: true }));
                match are_one_group(words.clone()) {
                    true => self.push_command(service, entry, command, false),
                    false => self.push_in_lanes(entry, &lanes_of(service, words), command.across(), false),
                }
            }
            _ => return false,
        }
        self.order.running_alone = false;
        true
    }

    fn refuse_unread(
        &mut self,
        service: &mut Service,
        command: Option<CommandId>,
        (arrived_ms, seen): (Millis, Moment),
    ) {
        service.refused += 1;
        service.counts.record(command, Some(&Frame::Overloaded), 0);
        if let Some(Entry { state: State::Unread(count), bytes, .. }) = self.lanes.last_unanswered() {
            (*count, *bytes) = (*count + 1, *bytes + OVERLOADED.len() as u32);
            self.held.pending_bytes += OVERLOADED.len();
        } else {
            self.push(Entry { state: State::Unread(1), arrived_ms, seen, ..Entry::default() }, 0);
        }
        if command.is_some_and(CommandId::writes) {
            self.fail_at_start(Admission::Refuse, Tags::All, Cause::Other);
        }
        self.order.dependencies.count_start();
        self.order.dependencies.forget_known(service.now_ms);
    }
}
