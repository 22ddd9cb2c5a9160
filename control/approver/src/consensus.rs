//! How four approvers agree on one block although one of them lies: Tendermint's rules for one height, with
//! no signatures, clocks or messages. `ballot_box` supplies those, and the model check drives this file.
//!
//! Each round has one proposer and two votes:
//!
//! ```text
//! proposal ──> prevote ──(3 prevotes for a block: lock it)──> precommit ──(3 precommits)──> decided
//! ```
//!
//! A block that is decided has two honest approvers locked on it. A locked approver prevotes another block
//! only if three prevoted that one in a round since its lock, which without those two cannot happen. So no
//! later round decides anything else. Where a vote fails, approvers vote for nothing and try the next round.

use std::collections::BTreeSet;

use countersign_rules::bounds::APPROVERS;
use countersign_types::block::{Phase, QUORUM};

/// An approver's position among the four, in the charter's order.
pub type Seat = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ballot<V> {
    pub round: u32,
    pub phase: Phase,
    pub seat: Seat,
    /// `None` is a vote for nothing.
    pub value: Option<V>,
}

#[derive(Clone, Debug)]
pub struct Consensus<V> {
    me: Seat,
    round: u32,
    /// This approver's latest vote in the round.
    voted: Option<Phase>,
    locked: Option<(u32, V)>,
    ballots: BTreeSet<Ballot<V>>,
    /// The highest round in which each seat has voted.
    reached: [u32; APPROVERS],
}

impl<V: Copy + Ord> Consensus<V> {
    pub fn new(me: Seat) -> Self {
        Self { me, round: 0, voted: None, locked: None, ballots: BTreeSet::new(), reached: [0; APPROVERS] }
    }

    pub fn round(&self) -> u32 {
        self.round
    }

    pub fn voted(&self) -> Option<Phase> {
        self.voted
    }

    pub fn locked(&self) -> Option<(u32, V)> {
        self.locked
    }

    pub fn holds(&self, ballot: &Ballot<V>) -> bool {
        self.ballots.contains(ballot)
    }

    /// Counts an authentic vote. One of this approver's own, saved or echoed back after a restart, binds it
    /// as if it had just been cast.
    pub fn record(&mut self, ballot: Ballot<V>) {
        let Ballot { round, phase, seat, value } = ballot;
        self.reached[seat] = self.reached[seat].max(round);
        if seat == self.me {
            self.enter(round);
            if round == self.round {
                self.voted = self.voted.max(Some(phase));
            }
            if phase == Phase::Precommit {
                self.locked = self.locked.max(value.map(|value| (round, value)));
            }
        }
        // A round that two seats have reached holds an honest approver.
        let mut reached = self.reached;
        reached.sort_unstable();
        self.enter(reached[QUORUM - 1]);

        // A liar's second vote must count, or a quorum that one approver saw could never be shown to another.
        // It is kept only if it joins someone else's, which bounds what a liar can make us store.
        let is_wanted = self.cast_in(round, phase).all(|other| other.seat != seat)
            || self.cast_in(round, phase).any(|other| other.value == value);
        if is_wanted && round <= self.round.saturating_add(1) {
            self.ballots.insert(ballot);
        }
    }

    /// Considers the round's proposal, which must be a valid block. `is_timely` says whether its time is
    /// right and this approver has no other objection, which no longer matters once a quorum has prevoted it.
    pub fn handle_proposal(&mut self, value: V, is_timely: bool) -> Option<Ballot<V>> {
        let backed_in =
            self.backed().filter(|&(round, backed)| backed == value && round <= self.round).last();
        let is_safe = match self.locked {
            Some((since, locked)) => locked == value || backed_in.is_some_and(|(round, _)| round > since),
            None => is_timely || backed_in.is_some(),
        };
        (self.voted.is_none() && is_safe).then(|| self.cast(Phase::Prevote, Some(value)))
    }

    /// Takes the next step that the votes so far allow. Call it until it returns nothing.
    pub fn advance(&mut self, has_block: impl Fn(V) -> bool) -> Option<Ballot<V>> {
        if self.quorum(self.round, Phase::Precommit) == Some(None) {
            self.enter(self.round.saturating_add(1));
        }
        let value = self.quorum(self.round, Phase::Prevote).filter(|value| value.is_none_or(&has_block))?;
        (self.voted == Some(Phase::Prevote)).then(|| self.cast(Phase::Precommit, value))
    }

    /// Whether waiting longer might be in vain. Without a quorum of votes of some kind, there is nothing to
    /// do but wait.
    pub fn may_time_out(&self) -> bool {
        self.voted.is_none_or(|phase| count_seats(self.cast_in(self.round, phase)) >= QUORUM)
    }

    /// Gives up on the present step.
    pub fn handle_timeout(&mut self) -> Option<Ballot<V>> {
        match self.voted {
            _ if !self.may_time_out() => None,
            None => Some(self.cast(Phase::Prevote, None)),
            Some(Phase::Prevote) => Some(self.cast(Phase::Precommit, None)),
            Some(Phase::Precommit) => {
                self.enter(self.round.saturating_add(1));
                None
            }
        }
    }

    /// The blocks that a quorum has prevoted, by round. A proposer must propose the last one that it has.
    pub fn backed(&self) -> impl Iterator<Item = (u32, V)> {
        self.winners(Phase::Prevote)
    }

    pub fn decision(&self) -> Option<(u32, V)> {
        self.winners(Phase::Precommit).next()
    }

    fn winners(&self, phase: Phase) -> impl Iterator<Item = (u32, V)> {
        let rounds: BTreeSet<u32> = self.ballots.iter().map(|ballot| ballot.round).collect();
        rounds.into_iter().filter_map(move |round| Some((round, self.quorum(round, phase)??)))
    }

    fn cast_in(&self, round: u32, phase: Phase) -> impl Iterator<Item = &Ballot<V>> {
        let first = Ballot { round, phase, seat: 0, value: None };
        self.ballots.range(first..Ballot { seat: APPROVERS, ..first })
    }

    fn quorum(&self, round: u32, phase: Phase) -> Option<Option<V>> {
        let support = |value| count_seats(self.cast_in(round, phase).filter(|ballot| ballot.value == value));
        self.cast_in(round, phase).map(|ballot| ballot.value).find(|&value| support(value) >= QUORUM)
    }

    fn cast(&mut self, phase: Phase, value: Option<V>) -> Ballot<V> {
        let ballot = Ballot { round: self.round, phase, seat: self.me, value };
        self.record(ballot);
        ballot
    }

    /// Moves on to a later round. It keeps the votes that let others follow, those behind the lock, and those
    /// behind the latest block that had a quorum.
    fn enter(&mut self, round: u32) {
        if round > self.round {
            (self.round, self.voted) = (round, None);
            let kept =
                [self.locked, self.backed().last(), self.decision()].map(|kept| kept.map(|(round, _)| round));
            self.ballots.retain(|ballot| ballot.round >= round - 1 || kept.contains(&Some(ballot.round)));
        }
    }
}

fn count_seats<'a, V: 'a>(ballots: impl Iterator<Item = &'a Ballot<V>>) -> usize {
    ballots.fold(0_u8, |seats, ballot| seats | 1 << ballot.seat).count_ones() as usize
}
