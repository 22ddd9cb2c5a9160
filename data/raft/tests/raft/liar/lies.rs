//! What the liar says. Pure noise would get nowhere, so most of it is what some copy is waiting to hear.

use countersign_raft::{Environment, Link, RaftMessage, Slice, Status, Term, Verdict};
use countersign_types::order::{Seat, Shape};
use countersign_types::wire::history::{Answer, Ask, Claim, Promise};
use countersign_types::wire::raft::Appended;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::history::ROOT;
use super::range::Range;
use crate::member::{Envelope, change_payload, check};

impl Range {
    fn say(&mut self, to: Seat, term: Term, message: RaftMessage) {
        self.deliver(Envelope { from: self.liar, to, term, message });
    }

    /// Mostly the copy's own, and else another copy's, or the next.
    fn some_term(&mut self, at: usize) -> Term {
        let other = self.any_copy();
        match self.random.random_range(0..20) {
            0 => self.raft(at).term() + 1,
            1 | 2 => self.raft(other).term(),
            _ => self.raft(at).term(),
        }
    }

    /// Mostly at or near the end of the copy's log, and else of another's, or of any.
    fn some_link(&mut self, at: usize) -> Link {
        let other = self.any_copy();
        let end = match self.random.random_range(0..8) {
            0 => self.tree.links.choose(&mut self.random).copied().unwrap_or(ROOT),
            1 | 2 => self.raft(other).log().last_link(),
            _ => self.raft(at).log().last_link(),
        };
        let back = [0, 0, 0, 0, 1, 1, 2, 3][self.random.random_range(0..8)];
        self.tree.at(end, end.at.index.saturating_sub(back))
    }

    fn some_claim(&mut self, at: usize) -> Claim {
        if !self.is_bold() {
            let passed = self.tree.at(self.raft(at).log().last_link(), self.raft(at).commit().index);
            return Claim { passed, is_synced: true, ..Claim::default() };
        }
        let [passed, asked, doubt] = [(); 3].map(|()| self.some_link(at));
        Claim {
            passed,
            is_synced: true,
            asked: self.random.random::<bool>().then_some(asked),
            entrusted: self.random.random_ratio(1, 4).then_some(doubt),
            doubt: self.random.random_ratio(1, 4).then_some(doubt.at),
            has_forgotten: false,
        }
    }

    /// Whether to tell a lie that is more likely to stop the range than to fool it.
    fn is_bold(&mut self) -> bool {
        self.random.random_ratio(self.boldness, 100)
    }

    fn shape_at(&self, link: Link) -> Shape {
        self.tree.entries(0, link).iter().fold(self.first_shape.clone(), |shape, entry| {
            if let Verdict::Change(next) = check(&shape, &entry.payload) { next } else { shape }
        })
    }

    /// A part of some log, which it may first make longer.
    pub fn some_slice(&mut self, at: usize, term: Term) -> (Slice, Link) {
        let mut end = self.some_link(at);
        for _ in 0..[0, 1, 1, 2][self.random.random_range(0..4)] * usize::from(end.at.term <= term) {
            let step = self.next_step(&self.shape_at(end));
            let payload = match step {
                _ if end.at.term < term && !self.is_bold() => self.some_opening(end, term),
                Some(step) => change_payload(&self.order, step),
                None => self.new_write(),
            };
            end = self.tree.grow(end, term, &payload);
        }
        let held = self.raft(at).log().last_link();
        let shared = self.tree.back_from(end).find(|&it| self.tree.extends(held, it)).unwrap_or(ROOT);
        let after = if self.random.random_ratio(1, 8) { self.tree.at(end, held.at.index) } else { shared };
        let entries = self.tree.entries(after.at.index, end).into();
        let commit = [0, end.at.index, end.at.index.saturating_sub(1)][self.random.random_range(0..3)];
        (Slice { after: after.at, entries, commit, held: 0, oldest: false }, end)
    }

    pub fn lead(&mut self, at: usize) {
        let (to, term) = (self.raft(at).me(), self.some_term(at).max(1));
        let (slice, _) = self.some_slice(at, term);
        let is_early = self.copies[at].view.sends_early() && self.random.random_ratio(1, 3);
        let message = if is_early { RaftMessage::Early } else { RaftMessage::Append };
        self.say(to, term, message(slice.clone()));
        // The others mostly get the same, or nothing would ever pass.
        for other in (0..self.copies.len()).filter(|&other| other != at) {
            if self.random.random_ratio(self.fairness, 100) {
                self.say(self.raft(other).me(), term, message(slice.clone()));
            }
        }
    }

    pub fn speak_unasked(&mut self, at: usize) {
        use RaftMessage as M;
        let (to, term, link) = (self.raft(at).me(), self.some_term(at), self.some_link(at));
        let message = match self.random.random_range(0..14) {
            0..3 => M::Promise(Promise { link }),
            3 | 4 => M::Appended(Appended { index: link.at.index, hash: link.hash, commit: 0, ready: true }),
            5 | 6 => {
                let (claim, has_forgotten) = (self.some_claim(at), self.random.random());
                M::Ask(Box::new(Ask {
                    nonce: 0,
                    claim: Claim { has_forgotten, ..claim },
                    to_witness: link.at.index,
                    would_drop: self.random.random::<bool>().then_some(link),
                }))
            }
            7 => M::RequestVote { last: link.at, pre_vote: self.random.random() },
            8 => M::TimeoutNow,
            9 => M::Resign,
            10 => M::StaleTerm,
            11 if self.is_bold() => M::Gone,
            12 => return self.drive(at, |raft, env, out| raft.hear_commit(link.at, env, out)),
            _ => {
                let (slice, end) = self.some_slice(at, term);
                M::Fetched { slice, last: end.at }
            }
        };
        self.say(to, term, message);
    }

    /// Gives the answer that lets the asker go on.
    pub fn answer(&mut self, Envelope { from, term, message, .. }: Envelope) {
        use RaftMessage as M;
        let at = self.place_of(from).expect("an honest copy sent it");
        let end = self.raft(at).log().last_link();
        let answer = match message {
            M::RequestVote { pre_vote, .. } => M::Vote { pre_vote },
            M::Append(slice) => {
                let link = self.tree.at(end, slice.after.index + slice.entries.iter().count() as u64);
                M::Appended(Appended { index: link.at.index, hash: link.hash, commit: 0, ready: true })
            }
            M::Promise(promise) => M::Promise(promise),
            M::AskStatus { nonce } => {
                let shape = self.raft(at).members().committed().clone();
                let (last, leads) =
                    (if self.is_bold() { self.some_link(at) } else { ROOT }.at, self.random.random());
                let status =
                    Status { last, leads, whole: true, ..Status::of_members(shape.version, shape.voters) };
                M::Status { nonce, status: Box::new(status) }
            }
            M::Ask(ask) => {
                let owed = if self.random.random() { self.some_link(at) } else { ROOT }.at;
                let (claim, noted) = (self.some_claim(at), ask.claim.asked.unwrap_or(ask.claim.passed));
                let (witness, has_forgotten) = (self.some_link(at), self.random.random());
                M::Answer(Box::new(Answer {
                    nonce: ask.nonce,
                    claim: Claim { has_forgotten, ..claim },
                    noted,
                    claimed: noted.at.index,
                    owed,
                    waived: None,
                    promised: None,
                    witness,
                    overruled: ask.would_drop.filter(|_| self.random.random()),
                }))
            }
            _ => return,
        };
        self.say(from, term, answer);
    }
}
