//! The leader polls the copies on a command's result: for every long read in the log, and for any other entry on
//! which a follower has dissented. The copy that the verdict goes against may be the leader's own.

use std::sync::Arc;

use countersign_kv as kv;
use countersign_raft::{Environment, Index};
use countersign_types::command::Reply;
use countersign_types::order::Seat;
use countersign_types::wire::client::Outcome;
use countersign_types::wire::replica::{Action as Entered, Body, Digest, LongRead};
use countersign_types::{Hash, Millis, Peer, ProcessId};

use super::poll::Poll;
use super::verdict::Verdict;
use crate::action::{Action, Actions};
use crate::env::Env;
use crate::limits::*;
use crate::range::answers::Answers;
use crate::range::call::{Call, needs_room};
use crate::range::payload::Payload;
use crate::range::state::State;
use crate::range::{ahead, check};
use crate::work::scheduler::Duty;

struct Case {
    poll: Poll,
    subject: String,
    until: Millis,
}

/// A long read that has yet to be answered.
struct Asked {
    to: Peer,
    number: u64,
    reply_room: u32,
    passed_over: Option<ProcessId>,
    /// The leader's own, once it has one.
    reply: Option<(Reply, Hash)>,
    reply_bytes: usize,
}

#[derive(Default)]
pub struct Results {
    queries: Vec<(Case, Option<Asked>)>,
    /// With the leader's own hash. One is enough to find the copy at fault, and a hot key brings thousands.
    dissent: Option<(Case, Hash)>,
}

impl Results {
    /// Of the replies that it holds.
    pub fn bytes(&self) -> usize {
        self.queries.iter().flat_map(|(_, asked)| asked).map(|asked| asked.reply_bytes).sum()
    }

    /// Logs a long read. Returns false if there is no room for it.
    pub fn ask(&mut self, copy: &mut State, call: &Call, env: &Env, out: &mut Actions) -> bool {
        let (to, number) = (call.from, call.ticket.number);
        // A follower with no room skips a read in silence. So once the leader has finished, a repeat is logged again.
        let is_running = |it: &Asked| (it.to, it.number) == (to, number) && it.reply.is_none();
        if self.queries.iter().flat_map(|(_, asked)| asked).any(is_running) {
            return true;
        }
        self.queries.retain(|(_, asked)| asked.is_some());
        if self.queries.len() >= OPEN_QUERIES {
            return false;
        }
        let command =
            Arc::new(LongRead { sender: to.id, ticket: call.ticket, command: call.command.clone() });
        let (index, _) = copy.propose(&Entered::Query(command.clone()), out);
        copy.ahead.push(copy.raft.term(), ahead::Outcome::Query(command));
        let (subject, until) = (check::command_subject(&call.command), env.now() + QUERY_MS);
        let asked = Asked {
            to,
            number,
            reply_room: call.reply_room,
            passed_over: call.passed_over(),
            reply: None,
            reply_bytes: 0,
        };
        self.queries.push((Case { poll: Poll::new(index), subject, until }, Some(asked)));
        out.need(Duty::TickLater);
        out.stats.reads += 1;
        true
    }

    /// The leader has finished the read at `index`, or with `None` cannot. Its digest follows.
    pub fn handle_reply(&mut self, index: Index, reply: Option<(Reply, Hash)>, env: &Env, out: &mut Actions) {
        let is_full = reply.as_ref().is_some_and(|it| !env.may_hold(self.bytes(), kv::reply_bytes(&it.0)));
        let Some((_, slot)) = self.queries.iter_mut().find(|(case, _)| case.poll.index == index) else {
            return;
        };
        let Some(asked) = slot else { return };
        let Some((reply, hash)) = reply else { return end(slot, Outcome::Overloaded, out) };
        if let Some(refusal) = needs_room(&reply, asked.reply_room).or(is_full.then_some(Outcome::Overloaded))
        {
            return end(slot, refusal, out);
        }
        (asked.reply_bytes, asked.reply) = (kv::reply_bytes(&reply), Some((reply, hash)));
    }

    /// Takes a digest that is about a result. Gives back any other.
    pub fn handle_digest(
        &mut self,
        copy: &State,
        (from, digest): (Seat, Digest),
        answers: &Answers,
        env: &Env,
        out: &mut Actions,
    ) -> Option<Digest> {
        let index = digest.index;
        if let Some((case, asked)) = self.queries.iter_mut().find(|(case, _)| case.poll.index == index) {
            case.poll.add(from, Digest { rows: None, ..digest });
            conclude(case, asked, copy, env, out);
            return None;
        }
        let log = copy.raft.log();
        let is_own = index > log.base().index && log.term_at(index) == Some(copy.raft.term());
        let entry = is_own.then(|| log.entries_after(index - 1).next()).flatten();
        let Some(Ok(Payload::Work(work))) = entry.map(|entry| check::decode(copy, index, &entry)) else {
            return Some(digest);
        };
        let (case, _) = self.dissent.get_or_insert_with(|| {
            let (hash, mut poll) = (check::hash(work.claim), Poll::new(index));
            poll.add(
                copy.raft.me(),
                Digest {
                    index,
                    hash,
                    is_checked: index > copy.unchecked_through,
                    rows: None,
                    confirmation: None,
                },
            );
            (Case { poll, subject: check::subject(&work), until: env.now() + AGREEMENT_MS }, hash)
        });
        if case.poll.index == index {
            case.poll.add(from, Digest { rows: None, ..digest });
            self.handle_matches(copy, answers, env, out);
        }
        out.need(Duty::TickLater);
        None
    }

    /// Counts the followers that got the leader's result for the entry in dispute, if there is one.
    #[inline]
    pub fn handle_matches(&mut self, copy: &State, answers: &Answers, env: &Env, out: &mut Actions) {
        let Some((case, hash)) = &mut self.dissent else { return };
        let index = case.poll.index;
        for it in answers.matching(index) {
            case.poll.add(
                it.seat,
                Digest {
                    index,
                    hash: *hash,
                    is_checked: index > it.unchecked_through,
                    rows: None,
                    confirmation: None,
                },
            );
        }
        conclude(case, &mut None, copy, env, out);
    }

    pub fn tick(&mut self, copy: &State, env: &Env, out: &mut Actions) {
        self.dissent.take_if(|(case, _)| env.now() >= case.until);
        self.queries.retain_mut(|(case, asked)| {
            // A voter may have been given up meanwhile.
            conclude(case, asked, copy, env, out);
            if env.now() >= case.until {
                end(asked, Outcome::Interrupted, out);
            }
            env.now() < case.until
        });
        if self.dissent.is_some() || !self.queries.is_empty() {
            out.need(Duty::TickLater);
        }
    }

    pub fn interrupt_all(&mut self, out: &mut Actions) {
        self.queries.iter_mut().for_each(|(_, asked)| end(asked, Outcome::Interrupted, out));
    }
}

fn conclude(case: &mut Case, asked: &mut Option<Asked>, copy: &State, env: &Env, out: &mut Actions) {
    match case.poll.judge(copy, &case.subject, |_| false, env, out) {
        Verdict::Agreed(hash) | Verdict::Unopposed(hash) => {
            let passed_over = asked.as_ref().and_then(|asked| asked.passed_over);
            let confirmations =
                case.poll.confirmations(hash, |node| node != env.me && Some(node) != passed_over);
            let agrees = |node| node == env.me || confirmations.iter().any(|(from, _)| *from == node);
            let is_own = |asked: &mut Asked| {
                asked.reply.as_ref().is_some_and(|(_, own)| *own == hash) && copy.latest().is_quorum(agrees)
            };
            if let Some(Asked { to, number, reply: Some((reply, _)), .. }) = asked.take_if(is_own) {
                out.push(Action::Respond(to, number, Outcome::Done(reply, confirmations)));
            }
        }
        // Comparing the copies will name the rows.
        Verdict::Disputed => out.send(copy.raft.me(), Body::Disputed),
        Verdict::Open => {}
    }
    if case.poll.digests.windows(2).any(|pair| pair[0].1.hash != pair[1].1.hash) {
        out.report(check::difference(copy, &case.subject));
    }
}

fn end(asked: &mut Option<Asked>, outcome: Outcome, out: &mut Actions) {
    if let Some(Asked { to, number, .. }) = asked.take() {
        out.push(Action::Respond(to, number, outcome));
    }
}
