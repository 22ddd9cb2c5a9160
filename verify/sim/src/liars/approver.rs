//! The lying approver. It votes both ways, proposes two blocks, bears false witness, serves blocks that no
//! quorum signed, and forgets how far nodes' disks once were. It goes on after the storms have ended.

use std::sync::Arc;

use countersign_rules::Testimony;
use countersign_types::block::{Block, Certificate, CertifiedBlock, CertifiedHeader, Head, Phase, Vote};
use countersign_types::report::Kind;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::wire::control::ControlMessage;
use countersign_types::wire::health::HealthMessage;
use countersign_types::{Hash, Message, Peer, ProcessId, Role, codec};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::Verdict;
use crate::scenario::pick;
use crate::world::World;

/// How many old batches and proposals the liars keep.
const REMEMBERED: usize = 8;

fn remember<T: PartialEq + Clone>(memory: &mut Vec<T>, item: &T) {
    if !memory.contains(item) {
        memory.truncate(REMEMBERED - 1);
        memory.insert(0, item.clone());
    }
}

impl World<'_> {
    pub(super) fn overhear(&mut self, message: &Message) {
        match message {
            Message::Control(ControlMessage::Batch { batch, .. }) => remember(&mut self.lies.batches, batch),
            Message::Control(ControlMessage::Proposal { block, .. }) => {
                remember(&mut self.lies.proposals, block)
            }
            _ => {}
        }
    }

    pub(super) fn twist_as_approver(
        &mut self,
        liar: ProcessId,
        to: Peer,
        mut message: Message,
    ) -> Option<Message> {
        match self.random.random_range(0..10) {
            0 => return None,
            1..5 => {}
            _ => return Some(message),
        }
        let nodes = self.scenario.with_role(Role::Node);
        match &mut message {
            Message::Control(ControlMessage::Votes(votes)) => {
                for vote in votes.iter_mut().filter(|vote| vote.signer == liar) {
                    let rivals =
                        self.lies.proposals.iter().filter(|block| block.header.height == vote.value.height);
                    let choices: Vec<_> =
                        rivals.map(|block| Some(block.header.hash())).chain([None]).collect();
                    let block = *choices.choose(&mut self.random)?;
                    *vote = self.scenario.identity(liar).sign(Vote { block, ..vote.value });
                    self.tally.add("lie: vote", 1);
                }
            }
            Message::Control(ControlMessage::Proposal { block, .. }) => {
                let height = block.header.height;
                let rival =
                    self.lies.proposals.iter().find(|rival| rival.header.height == height && rival != &block);
                *block = rival.cloned().unwrap_or_else(|| {
                    let mut twin = Block::clone(block);
                    twin.header.time_ms += 1;
                    twin.into()
                });

                remember(&mut self.lies.proposals, block);
                self.tally.add("lie: proposal", 1);
            }
            Message::Control(ControlMessage::Hints(hints)) => {
                hints.suspects = nodes;
            }
            Message::Health(HealthMessage::HeartbeatAck { your_mark, suspects, .. }) => {
                (*your_mark, *suspects) = (None, nodes);
            }
            Message::Chain(ChainMessage::Fresh { head, .. }) => {
                *head = Head { height: head.height + self.random.random_range(0..3), hash: Hash::default() };
                match self.process(to.id).role {
                    Role::Approver => self.bear_false_witness(liar, to),
                    _ => self.serve_uncertified_block(liar, to),
                }
            }
            _ => {}
        }
        Some(message)
    }

    pub(super) fn expect_a_stray_proposal_reported(&mut self) -> Verdict {
        let Some((liar, block)) = self.scenario.lying_approver.zip(self.lies.proposals.first()) else {
            return Ok(());
        };
        let mut block = Block::clone(block);
        let height = self.log.map.height() + pick(&mut self.random, &[1, 2, 1_000]);
        (block.header.height, block.header.parent) = (height, Hash::default());
        let proposal = ControlMessage::Proposal { round: 0, block: Arc::new(block) };
        for to in self.scenario.with_role(Role::Approver).into_iter().filter(|&to| to != liar) {
            self.send(liar.into(), to.into(), proposal.clone().into());
        }
        self.expect_report("a proposal on an unknown parent", liar, |report| {
            report.kind == Kind::LateProposal && report.detail.contains(&format!("block {height},"))
        })
    }

    fn bear_false_witness(&mut self, liar: ProcessId, to: Peer) {
        if !self.harm.storming {
            return;
        }
        let map = &self.log.map;
        let lives = map.charter().with_role(Role::Node).map(|node| map.incarnation(node));
        let (heard, silent) = lives.partition(|life| map.is_dead(life.node));
        let time_ms = self.process(liar).now(self.time).unix_ms;
        let signed =
            self.scenario.identity(liar).sign(Testimony { time_ms, silent, heard, idle: Some(map.term()) });

        self.tally.add("lie: testimony", 1);
        self.send(liar.into(), to, ControlMessage::Testimony(codec::encode(&signed).into()).into());
    }

    /// Offers a proposal as if it had been decided, under the liar's signature three times over.
    fn serve_uncertified_block(&mut self, liar: ProcessId, to: Peer) {
        let Some(Block { header, entries }) = self.lies.proposals.first().map(|block| Block::clone(block))
        else {
            return;
        };
        let (charter, height, head) = (header.charter, header.height, header.head());
        let vote = Vote { charter, height, round: 0, phase: Phase::Precommit, block: Some(head.hash) };
        let signatures = vec![(liar, self.scenario.identity(liar).sign(vote).signature); 3];
        let block = CertifiedBlock {
            certified: CertifiedHeader { header, certificate: Certificate { round: 0, signatures } },
            entries,
        };
        self.tally.add("lie: block", 1);
        self.send(liar.into(), to, ChainMessage::Blocks { blocks: vec![Arc::new(block)], head }.into());
    }
}
