//! A model check of the real voting rules, with three honest approvers and one liar.
//!
//! The liar has signed every possible vote, is every round's proposer, and runs the network: it may show an
//! honest approver any votes that exist, or none, in any order. Each step rebuilds the approver from nothing
//! but its own earlier votes, as a restart does, so crashes at every point are covered too.

use std::collections::BTreeSet;

use countersign_approver::consensus::{Ballot, Consensus, Seat};
use countersign_types::block::{Phase, QUORUM};
use stateright::{Checker, HasDiscoveries, Model, Property};

const HONEST: [Seat; 3] = [0, 1, 2];
const LIAR: Seat = 3;
const BLOCKS: [u8; 2] = [b'X', b'Y'];
const VALUES: [Option<u8>; 3] = [None, Some(BLOCKS[0]), Some(BLOCKS[1])];

/// The honest approvers' votes.
type Votes = BTreeSet<Ballot<u8>>;

struct OneLiar {
    rounds: u32,
    /// Without it, an approver forgets its precommit when the round ends.
    has_lock: bool,
}

impl OneLiar {
    /// The votes for one value that the liar can show.
    fn support(votes: &Votes, round: u32, phase: Phase, value: Option<u8>) -> Vec<Ballot<u8>> {
        let honest = HONEST.map(|seat| Ballot { round, phase, seat, value });
        honest
            .into_iter()
            .filter(|vote| votes.contains(vote))
            .chain([Ballot { round, phase, seat: LIAR, value }])
            .collect()
    }

    fn decided(&self, votes: &Votes) -> BTreeSet<(u32, u8)> {
        let candidates = (0..self.rounds).flat_map(|round| BLOCKS.map(|block| (round, block)));
        candidates
            .filter(|&(round, block)| {
                Self::support(votes, round, Phase::Precommit, Some(block)).len() >= QUORUM
            })
            .collect()
    }

    /// The approver after a restart, in `round` or in a later one that it had reached. It is led there by
    /// forged signs of progress, which is more than a real liar can do.
    fn restarted(&self, votes: &Votes, seat: Seat, round: u32) -> Consensus<u8> {
        let mut approver = Consensus::new(seat);
        let is_kept = |vote: &&Ballot<u8>| self.has_lock || vote.round >= round;
        votes.iter().filter(|vote| vote.seat == seat).filter(is_kept).for_each(|&vote| approver.record(vote));
        for seat in [(seat + 1) % HONEST.len(), LIAR] {
            approver.record(Ballot { round, phase: Phase::Precommit, seat, value: None });
        }
        approver
    }

    /// What the liar might show at once: the prevotes of one round for one value, or all honest ones and its own.
    fn showings(&self, votes: &Votes) -> Vec<Vec<Ballot<u8>>> {
        let mut showings = Vec::new();
        for round in 0..self.rounds {
            for value in VALUES {
                let support = Self::support(votes, round, Phase::Prevote, value);
                let honest = votes.iter().filter(|vote| (vote.round, vote.phase) == (round, Phase::Prevote));
                showings.push(honest.chain(&support).copied().collect());
                showings.push(support);
            }
        }
        showings
    }
}

impl Model for OneLiar {
    type State = Votes;
    type Action = Ballot<u8>;

    fn init_states(&self) -> Vec<Votes> {
        vec![Votes::new()]
    }

    fn actions(&self, votes: &Votes, actions: &mut Vec<Ballot<u8>>) {
        let (mut cast, showings) = (BTreeSet::new(), self.showings(votes));
        for (seat, round) in
            HONEST.into_iter().flat_map(|seat| (0..self.rounds).map(move |round| (seat, round)))
        {
            let restarted = self.restarted(votes, seat, round);
            if restarted.round() != round {
                continue;
            }
            for shown in &showings {
                let mut approver = restarted.clone();
                shown
                    .iter()
                    .filter(|vote| self.has_lock || vote.seat != seat || vote.round >= round)
                    .for_each(|&vote| approver.record(vote));
                cast.extend(BLOCKS.map(|block| approver.clone().handle_proposal(block, true)));
                cast.extend([approver.clone().handle_timeout(), approver.advance(|_| true)]);
            }
        }
        actions.extend(cast.into_iter().flatten());
    }

    fn next_state(&self, votes: &Votes, vote: Ballot<u8>) -> Option<Votes> {
        Some(votes.iter().copied().chain([vote]).collect())
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("agreement", |model: &Self, votes| {
                model.decided(votes).into_iter().map(|(_, block)| block).collect::<BTreeSet<_>>().len() <= 1
            }),
            Property::always("one vote for each step", |_, votes: &Votes| {
                votes.iter().map(|vote| (vote.round, vote.phase, vote.seat)).collect::<BTreeSet<_>>().len()
                    == votes.len()
            }),
            Property::sometimes("a lock on one block gives way to another", |model: &Self, votes: &Votes| {
                let was_locked =
                    |vote: &Ballot<u8>| vote.phase == Phase::Precommit && vote.value == Some(BLOCKS[0]);
                votes.iter().any(was_locked)
                    && model.decided(votes).iter().any(|&(_, block)| block == BLOCKS[1])
            }),
        ]
    }
}

fn check(rounds: u32) {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let checker = OneLiar { rounds, has_lock: true }.checker().threads(threads).spawn_dfs().join();
    checker.assert_properties();
    println!("{} states in {rounds} rounds", checker.unique_state_count());
}

#[test]
fn one_liar_cannot_have_two_blocks_decided_in_two_rounds() {
    check(2);
}

/// The third round is the first in which a lock can be released.
#[test]
#[ignore = "takes minutes"]
fn one_liar_cannot_have_two_blocks_decided_in_three_rounds() {
    check(3);
}

#[test]
fn without_the_lock_it_can() {
    let checker = OneLiar { rounds: 2, has_lock: false }.checker().finish_when(HasDiscoveries::AnyFailures);
    checker.spawn_bfs().join().assert_any_discovery("agreement");
}
