//! Linearizable reads without a clock.
//!
//! A leader evaluates a read when it arrives, and holds the reply. It then asks enough voters to make a
//! majority whether they have seen a later term. If none has, no other leader can have committed anything
//! before the read was evaluated. One turn's reads form a round, which costs one message per witness node
//! however many ranges it covers. Each question has a nonce of its own, so an old answer confirms nothing.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use countersign_raft::{Environment, Term};
use countersign_types::order::{Joint, half_votes};
use countersign_types::wire::client::Outcome;
use countersign_types::wire::replica::{Claim, ReplicaMessage};
use countersign_types::{Millis, Peer, ProcessId, RangeId};
use smallvec::SmallVec;

use crate::env::Env;
use crate::limits::*;
use crate::outgoing::Outgoing;
use crate::replica::copy::Replica;
use crate::replicas::Replicas;

struct Held {
    /// Its position in the round's groups.
    group: u32,
    to: Peer,
    number: u64,
    /// Where it lies in the round's responses.
    response: Range<usize>,
}

/// A round's reads of one range.
struct Group {
    range: RangeId,
    term: Term,
    /// The [`half_votes`] still needed from witnesses.
    missing: usize,
    joint: Option<Joint>,
    /// The voters that have not been asked.
    spare: SmallVec<[(ProcessId, Claim); 2]>,
}

struct Question {
    nonce: u64,
    witness: ProcessId,
    groups: Vec<u32>,
}

#[derive(Default)]
struct Round {
    started: Millis,
    bytes: usize,
    held: Vec<Held>,
    /// Encoded while their values were still in the processor's cache.
    responses: Vec<u8>,
    groups: Vec<Group>,
    questions: Vec<Question>,
}

impl Round {
    /// A question whose groups are all confirmed can change nothing, and its witness may be dead.
    fn awaits_answers(&self) -> bool {
        let mut asked_about = self.questions.iter().flat_map(|question| &question.groups);
        asked_about.any(|&group| self.groups[group as usize].missing > 0)
    }
}

#[derive(Default)]
pub struct Reads {
    /// The round that is forming, and its number.
    open: Round,
    number: u64,
    asked: BTreeMap<u64, Round>,
    /// The round that each unanswered question belongs to.
    rounds_by_nonce: HashMap<u64, u64, foldhash::fast::FixedState>,
    bytes: usize,
    spare: Vec<Round>,
}

impl Reads {
    pub fn is_full(&self, env: &Env) -> bool {
        self.bytes >= env.options.held_bytes()
    }

    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    /// `encode` appends the response.
    pub fn hold(&mut self, replica: &mut Replica, to: Peer, number: u64, encode: impl FnOnce(&mut Vec<u8>)) {
        let groups = &mut self.open.groups;
        let (range, term) = (replica.state.range(), replica.state.raft.term());
        // The copy remembers its group, which is still right if that group is this range's and term's.
        if groups.get(replica.books.read_group as usize).is_none_or(|g| (g.range, g.term) != (range, term)) {
            replica.books.read_group = groups.len() as u32;
            groups.push(Group { range, term, missing: usize::MAX, joint: None, spare: SmallVec::new() });
        }
        let responses = &mut self.open.responses;
        let start = responses.len();
        encode(responses);
        let response = start..responses.len();
        let bytes = size_of::<Held>() + response.len();
        self.open.bytes += bytes;
        self.bytes += bytes;
        self.open.held.push(Held { group: replica.books.read_group, to, number, response });
    }

    /// Asks more voters for each group that lacks witnesses: all of them, or just enough.
    fn ask(&mut self, env: &Env, outgoing: &mut Outgoing, number: u64, everyone: bool) {
        let Some(round) = self.asked.get_mut(&number) else { return };
        let mut batches: Vec<(ProcessId, Vec<Claim>, Vec<u32>)> = Vec::new();
        for (at, group) in (0..).zip(&mut round.groups).filter(|(_, group)| group.missing > 0) {
            let enough = if everyone || group.joint.is_some() { usize::MAX } else { group.missing / 2 };
            let wanted = enough.min(group.spare.len());
            // A witness that gets a message in this turn anyway costs almost nothing.
            group.spare.sort_by_key(|&(node, _)| {
                let asked_anyway = batches.iter().any(|(witness, ..)| *witness == node);
                (!env.hears(node), !asked_anyway, !outgoing.is_writing_to(node))
            });
            for (node, claim) in group.spare.drain(..wanted) {
                match batches.iter_mut().find(|(witness, ..)| *witness == node) {
                    Some((_, claims, groups)) => _ = (claims.push(claim), groups.push(at)),
                    None => batches.push((node, vec![claim], vec![at])),
                }
            }
        }
        for (witness, claims, groups) in batches {
            let nonce = env.random();
            outgoing.out.send(witness, ReplicaMessage::Confirm { nonce, claims });
            round.questions.push(Question { nonce, witness, groups });
            self.rounds_by_nonce.insert(nonce, number);
        }
    }

    /// Ends a round, and keeps its memory for a later one.
    fn recycle(&mut self, number: u64) {
        let Some(mut round) = self.asked.remove(&number) else { return };
        if self.spare.len() < SPARE_ROUNDS && round.responses.capacity() <= SPARE_ROUND_BYTES {
            round.bytes = 0;
            round.held.clear();
            round.responses.clear();
            round.groups.clear();
            round.questions.clear();
            self.spare.push(round);
        }
    }

    /// Sends the confirmed replies. Ends the round if it is complete, hopeless or `expired`.
    fn release(&mut self, outgoing: &mut Outgoing, number: u64, expired: bool) {
        let Some(round) = self.asked.get_mut(&number) else { return };
        for held in round.held.extract_if(.., |held| round.groups[held.group as usize].missing == 0) {
            outgoing.respond_encoded(held.to, &round.responses[held.response]);
        }
        if round.held.is_empty() || !round.awaits_answers() || expired {
            for held in &round.held {
                outgoing.respond(held.to, held.number, Outcome::NotLeader(None));
            }
            round.questions.iter().for_each(|question| _ = self.rounds_by_nonce.remove(&question.nonce));
            self.bytes -= round.bytes;
            self.recycle(number);
        }
    }

    /// Closes the open round, and sends its questions.
    pub fn ask_witnesses(&mut self, replicas: &Replicas, env: &Env, outgoing: &mut Outgoing) {
        if self.open.held.is_empty() {
            return;
        }
        let next = self.spare.pop().unwrap_or_default();
        let mut round = Round { started: env.now(), ..std::mem::replace(&mut self.open, next) };
        for group in &mut round.groups {
            let Some(replica) = replicas.state(group.range).filter(|copy| copy.leads_in(group.term)) else {
                continue;
            };
            let shape = replica.latest();
            let others = shape.voters.iter().filter(|seat| seat.node != env.me);
            let claim = |copy| Claim { range: group.range, copy, term: group.term };
            group.spare = others.map(|seat| (seat.node, claim(seat.copy))).collect();
            let own = if shape.has_voter(env.me) { half_votes(shape.joint, env.me) } else { 0 };
            (group.missing, group.joint) = (shape.quorum() - own, shape.joint);
        }
        self.number += 1;
        self.asked.insert(self.number, round);
        self.ask(env, outgoing, self.number, false);
        if self.asked[&self.number].questions.is_empty() {
            self.release(outgoing, self.number, false);
        }
    }

    pub fn handle_confirmed(
        &mut self,
        witness: ProcessId,
        nonce: u64,
        refused: &[u32],
        env: &mut Env,
        outgoing: &mut Outgoing,
    ) {
        let Some(&number) = self.rounds_by_nonce.get(&nonce) else { return };
        let Some(round) = self.asked.get_mut(&number) else { return };
        let asked = |question: &Question| question.nonce == nonce && question.witness == witness;
        let Some(at) = round.questions.iter().position(asked) else { return };
        self.rounds_by_nonce.remove(&nonce);
        env.peers.note_round_trip(env.clock.steady_ms - round.started);
        for (at, group) in (0..).zip(round.questions.swap_remove(at).groups) {
            if refused.binary_search(&at).is_err() {
                let group = &mut round.groups[group as usize];
                group.missing = group.missing.saturating_sub(half_votes(group.joint, witness));
            }
        }
        if !refused.is_empty() {
            self.ask(env, outgoing, number, true);
        }
        self.release(outgoing, number, false);
    }

    pub fn tick(&mut self, env: &mut Env, outgoing: &mut Outgoing) {
        let now = env.now();
        let (patience, limit) = (env.peers.patience(WIDEN_AFTER_MS), env.peers.patience(READ_GIVE_UP_MS));
        let ages = self.asked.iter().map(|(&number, round)| (number, now - round.started));
        for (number, age) in ages.take_while(|(_, age)| *age >= patience).collect::<Vec<_>>() {
            self.asked[&number].questions.iter().for_each(|question| env.peers.probe(question.witness));
            self.ask(env, outgoing, number, true);
            self.release(outgoing, number, age >= limit);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_of_a_range_that_was_handed_over_do_not_wait_for_another_ranges_dead_voter() {
        let group = |range, missing| Group {
            range: RangeId(range),
            term: 1,
            missing,
            joint: None,
            spare: SmallVec::new(),
        };
        let (refused, unconfirmed) = (group(0, 1), group(1, 1));
        let questions = vec![Question { nonce: 0, witness: ProcessId(2), groups: vec![1] }];
        let mut round = Round { groups: vec![refused, unconfirmed], questions, ..Round::default() };
        assert!(round.awaits_answers());
        round.groups[1].missing = 0;
        assert!(!round.awaits_answers());
    }
}
