//! Makes a refusal true before the client hears it.
//!
//! A node that has a sealed write can log it whenever it leads, whatever it has told the router. So the router does not
//! give such a write up. It seals [`Command::Cancel`] under the same number, and sends that in the write's place. A
//! range runs one command for each number, so the confirmed reply settles the matter: either the write has run and this is
//! its reply, or it never will. With no such reply by the deadline, the outcome is unknown.

use countersign_types::command::{Command, Reply};
use countersign_types::encoded::{EncodedCommand, EncodedReply};
use countersign_types::report::{Kind, Report};
use countersign_types::{Bytes, Failure, Now, ProcessId};

use crate::Router;
use crate::limits::REST_MS;
use crate::paths::queue::Size;
use crate::table::{Pending, Stage};
use crate::writes::offers::Welcome;

pub struct Cancellation {
    pub command: EncodedCommand,
    /// What the client is told if the write has not run.
    failure: Failure,
    /// The node that has lied if the write has run.
    refuser: Option<ProcessId>,
}

pub fn command_for(write: &Pending) -> EncodedCommand {
    Command::Cancel { key: Bytes::copy_from_slice(write.command.key()) }.into()
}

impl Router {
    /// Ends a request that `node` has refused, or has had no room for.
    pub(crate) fn refuse(&mut self, now: Now, node: ProcessId, number: u64, failure: Failure) {
        let Some(pending) = self.table.get_mut(number) else { return };
        if !pending.may_run() || now.steady_ms >= pending.deadline_ms {
            return self.give_up(now, number, failure);
        }
        if pending.is_cancelling() {
            return self.table.enter(number, Stage::Resting(node), now.steady_ms, REST_MS);
        }
        self.links.release(pending);
        let (command, refuser) =
            (command_for(pending), (!pending.trouble().is_scattered).then_some(pending.holder));
        pending.trouble_mut().cancellation = Some(Cancellation { command, failure, refuser });
        pending.size = Size::Small;
        self.counters.cancellations += 1;
        self.dispatch(now, number, 0);
    }

    /// No honest copy takes a command that breaks a limit, so that needs no cancelling.
    pub(crate) fn handle_invalid(&mut self, now: Now, node: ProcessId, number: u64, reason: String) {
        let Some(pending) = self.table.get_mut(number) else { return };
        pending.is_sealed &= countersign_kv::check(&pending.command.decode()).is_ok();
        self.refuse(now, node, number, Failure::Invalid(reason));
    }

    /// Takes a reply that enough copies have confirmed.
    #[inline]
    pub(crate) fn settle(&mut self, now: Now, number: u64, leader: ProcessId, reply: EncodedReply) {
        let Some(pending) = self.table.get(number) else { return };
        let range = pending.range;
        match pending.trouble().cancellation.as_ref().map(|it| it.refuser) {
            Some(_) if reply.decode() == Some(Reply::Cancelled) => {
                self.handle_cancelled(now, number, leader);
                return self.found_leader(now, range, leader);
            }
            Some(Some(liar)) => {
                let detail = "it refused a write, and ran it all the same".into();
                self.chain.report(now, Report::observed(Kind::FalseAnswer, liar, Some(range), detail), false);
            }
            _ => {}
        }
        self.succeed(now, number, leader, reply);
    }

    /// For a write that was being cancelled, and that is now sure never to run under this number. If it only lacked room
    /// and is in no crowd, it goes on waiting under a new one.
    pub(crate) fn handle_cancelled(&mut self, now: Now, number: u64, leader: ProcessId) {
        let Some(pending) = self.table.get_mut(number) else { return };
        self.links.release(pending);
        let trouble = pending.trouble_mut();
        let Some(Cancellation { failure, .. }) = trouble.cancellation.take() else { return };
        trouble.renewed_ms = now.steady_ms;
        (pending.is_sealed, pending.size) = (false, Size::of(pending.bytes));
        if failure.is_transient()
            && failure != Failure::Contended
            && !self.links[leader].sheds(pending, now.steady_ms)
        {
            self.leaders.set_welcome(pending.range, Welcome::Refused);
            self.renumber(now, number);
        } else {
            self.floor.renumbered.remove(&number);
            self.give_up(now, number, failure);
        }
    }
}
