//! A model check of the real voting rules, with three honest approvers and one liar.
//!
//! The liar has signed every possible vote, is every round's proposer, and runs the network: it may show an
//! honest approver any votes that exist, or none, in any order. Each step rebuilds the approver from nothing
//! but its own earlier votes, as a restart does, so crashes at every point are covered too.
//!
//! Three things keep the states few. No vote depends on a later round's, so rounds are played in order. Votes
//! for nothing matter only in their own round, so they are then dropped. And states that differ only in the
//! naming of honest seats or of blocks count as one.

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

    /// The approver after a restart, in `round`. It is led there by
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
        let rounds = votes.last().map_or(0, |vote| vote.round)..self.rounds;
        for (round, seat) in rounds.flat_map(|round| HONEST.map(|seat| (round, seat))) {
            let restarted = self.restarted(votes, seat, round);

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
        let kept = votes.iter().filter(|old| old.round == vote.round || old.value.is_some()).chain([&vote]);
        let renamed = |seats: [Seat; 3], blocks: [u8; 2]| {
            let rename = |block| blocks[usize::from(block == BLOCKS[1])];
            kept.clone()
                .map(|old| Ballot { seat: seats[old.seat], value: old.value.map(rename), ..*old })
                .collect()
        };
        let namings = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
        namings
            .into_iter()
            .flat_map(|seats| [BLOCKS, [BLOCKS[1], BLOCKS[0]]].map(|blocks| renamed(seats, blocks)))
            .min()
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
                let mut locks =
                    votes.iter().filter(|vote| vote.phase == Phase::Precommit).filter_map(|vote| vote.value);
                let decided = model.decided(votes);
                locks.any(|locked| decided.iter().any(|&(_, block)| block != locked))
            }),
        ]
    }
}

/// The third round is the first in which a lock can be released.
#[test]
fn one_liar_cannot_have_two_blocks_decided() {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let checker = OneLiar { rounds: 3, has_lock: true }.checker().threads(threads).spawn_dfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
fn without_the_lock_it_can() {
    let checker = OneLiar { rounds: 2, has_lock: false }.checker().finish_when(HasDiscoveries::AnyFailures);
    checker.spawn_bfs().join().assert_any_discovery("agreement");
}
