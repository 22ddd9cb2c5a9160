//! The leader answers a long read in the log once a quorum has the same digest of its reply.

use std::sync::Arc;

use countersign_kv as kv;
use countersign_raft::{Environment, Index};
use countersign_types::command::Reply;
use countersign_types::seal::Confirmations;
use countersign_types::wire::client::Outcome;
use countersign_types::wire::replica::{Action as Entered, Digest, LongRead};
use countersign_types::{Hash, Millis, Peer, ProcessId};

use crate::action::{Action, Actions};
use crate::env::Env;
use crate::limits::*;
use crate::range::call::{Call, needs_room};
use crate::range::state::State;
use crate::range::{ahead, check};
use crate::work::scheduler::Duty;

/// It outlasts its answer, since a later digest may still differ.
struct Query {
    index: Index,
    subject: String,
    until: Millis,
    digests: Vec<(ProcessId, Digest)>,
    asked: Option<Asked>,
}

struct Asked {
    to: Peer,
    number: u64,
    reply_room: u32,
    passed_over: Option<ProcessId>,
    /// The leader's own, once it has one, with its hash and its size.
    reply: Option<(Reply, Hash, usize)>,
}

#[derive(Default)]
pub struct Results(Vec<Query>);

impl Results {
    /// Of the replies that it holds.
    pub fn bytes(&self) -> usize {
        self.0.iter().filter_map(|query| Some(query.asked.as_ref()?.reply.as_ref()?.2)).sum()
    }

    /// Logs a long read. Returns false if there is no room for it.
    pub fn ask(&mut self, copy: &mut State, call: &Call, env: &Env, out: &mut Actions) -> bool {
        let (to, number) = (call.from, call.ticket.number);
        // A follower with no room skips a read in silence. So once the leader has finished, a repeat is logged again.
        let is_running = |it: &Asked| (it.to, it.number) == (to, number) && it.reply.is_none();
        if self.0.iter().flat_map(|query| &query.asked).any(is_running) {
            return true;
        }
        self.0.retain(|query| query.asked.is_some());
        if self.0.len() >= OPEN_QUERIES {
            return false;
        }
        let command =
            Arc::new(LongRead { sender: to.id, ticket: call.ticket, command: call.command.clone() });
        let (index, _) = copy.propose(&Entered::Query(command.clone()), out);
        copy.ahead.push(copy.raft.term(), ahead::Outcome::Query(command));
        let (subject, until) = (check::command_subject(&call.command), env.now() + QUERY_MS);
        let (reply_room, passed_over) = (call.reply_room, call.passed_over());
        let asked = Some(Asked { to, number, reply_room, passed_over, reply: None });
        self.0.push(Query { index, subject, until, digests: Vec::new(), asked });
        out.need(Duty::TickLater);
        out.stats.reads += 1;
        true
    }

    /// The leader has finished the read at `index`, or with `None` cannot. Its digest follows.
    pub fn handle_reply(&mut self, index: Index, reply: Option<(Reply, Hash)>, env: &Env, out: &mut Actions) {
        let bytes = reply.as_ref().map_or(0, |(reply, _)| kv::reply_bytes(reply));
        let is_full = !env.may_hold(self.bytes(), bytes);
        let Some(query) = self.0.iter_mut().find(|query| query.index == index) else { return };
        let Some(asked) = &mut query.asked else { return };
        let Some((reply, hash)) = reply else { return query.end(Outcome::Overloaded, out) };
        match needs_room(&reply, asked.reply_room).or(is_full.then_some(Outcome::Overloaded)) {
            Some(refusal) => query.end(refusal, out),
            None => asked.reply = Some((reply, hash, bytes)),
        }
    }

    pub fn handle_digest(
        &mut self,
        copy: &State,
        from: ProcessId,
        digest: Digest,
        env: &Env,
        out: &mut Actions,
    ) {
        let is_new = |it: &&mut Query| it.index == digest.index && it.digests.iter().all(|it| it.0 != from);
        let Some(query) = self.0.iter_mut().find(is_new) else { return };
        if query.digests.iter().any(|(_, other)| other.hash != digest.hash) {
            check::differ(copy, &query.subject, out);
        }
        query.digests.push((from, digest));
        query.answer(copy, env, out);
    }

    pub fn tick(&mut self, copy: &State, env: &Env, out: &mut Actions) {
        for mut query in self.0.extract_if(.., |query| env.now() >= query.until) {
            query.end(Outcome::Interrupted, out);
        }
        // A learner may have become a voter meanwhile.
        self.0.iter_mut().for_each(|query| query.answer(copy, env, out));
        if !self.0.is_empty() {
            out.need(Duty::TickLater);
        }
    }

    pub fn interrupt_all(&mut self, out: &mut Actions) {
        self.0.iter_mut().for_each(|query| query.end(Outcome::Interrupted, out));
    }
}

impl Query {
    fn answer(&mut self, copy: &State, env: &Env, out: &mut Actions) {
        let Some(Asked { reply: Some((_, hash, _)), passed_over, .. }) = self.asked else { return };
        let me = copy.raft.me().node;
        let backers = self
            .digests
            .iter()
            .filter(|(node, it)| it.hash == hash && *node != me && Some(*node) != passed_over);
        let has_matched = |node| node == me || backers.clone().any(|(from, _)| *from == node);
        let is_declined = copy.is_declined(has_matched, env);
        let confirmations: Confirmations =
            backers.filter_map(|(node, it)| Some((*node, it.confirmation?))).collect();
        if copy.latest().is_quorum(|node| node == me || confirmations.iter().any(|(from, _)| *from == node))
            && let Some(Asked { to, number, reply: Some((reply, ..)), .. }) = self.asked.take()
        {
            out.push(Action::Respond(to, number, Outcome::Done(reply, confirmations)));
        } else if is_declined {
            self.end(Outcome::Interrupted, out);
        }
    }

    fn end(&mut self, outcome: Outcome, out: &mut Actions) {
        if let Some(Asked { to, number, .. }) = self.asked.take() {
            out.push(Action::Respond(to, number, outcome));
        }
    }
}
