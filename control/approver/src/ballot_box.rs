//! One height's signed votes and proposed blocks, around the rules of `consensus`.

use std::collections::BTreeMap;
use std::sync::Arc;

use countersign_rules::bounds::APPROVERS;
use countersign_types::block::{Block, Certificate, CertifiedBlock, CertifiedHeader, Phase, QUORUM, Vote};
use countersign_types::report::Kind;
use countersign_types::{Charter, Hash, Height, Identity, ProcessId, PublicKey, Role, Signed};
use serde::{Deserialize, Serialize};

use crate::consensus::{Ballot, Consensus, Seat};

/// What must be on disk before a vote leaves. With it, a restarted approver neither contradicts itself nor
/// loses what others need from it to finish the height.
#[derive(Default, Serialize, Deserialize)]
pub struct Saved {
    pub votes: Vec<Signed<Vote>>,
    pub locked: Option<Arc<Block>>,
}

/// The kind and the text of a report against a proposer.
pub type Objection = (Kind, &'static str);

/// A block that replays correctly.
#[derive(Clone)]
pub struct Proposal {
    pub block: Arc<Block>,
    /// Why this approver will not be the first to prevote it, valid though it is.
    pub objection: Option<Objection>,
}

/// A vote for this height that no seated approver signed.
pub struct Forged;

pub struct BallotBox {
    pub consensus: Consensus<Hash>,
    identity: Identity,
    pub charter: u32,
    pub height: Height,
    panel: Vec<(ProcessId, PublicKey)>,
    votes: BTreeMap<Ballot<Hash>, Signed<Vote>>,
    /// The first proposal of each round, and any objection to it. `None` if it was not valid.
    proposals: BTreeMap<u32, Option<(Hash, Option<Objection>)>>,
    /// Blocks that replay correctly.
    blocks: BTreeMap<Hash, Arc<Block>>,
}

impl BallotBox {
    /// `None` if this process, with its key, is not one of the charter's approvers.
    pub fn new(identity: &Identity, charter: &Charter, height: Height) -> Option<Self> {
        let approvers = charter.serving().filter(|(_, member)| member.role == Role::Approver);
        let panel: Vec<_> = approvers.map(|(id, member)| (id, member.key)).take(APPROVERS).collect();
        let me = panel.iter().position(|&seated| seated == (identity.id, identity.key.public()))?;
        Some(Self {
            consensus: Consensus::new(me),
            identity: identity.clone(),
            charter: charter.number,
            height,
            panel,
            votes: BTreeMap::new(),
            proposals: BTreeMap::new(),
            blocks: BTreeMap::new(),
        })
    }

    pub fn restore(&mut self, saved: Saved) {
        // Own votes first, since they say which rounds are of interest.
        let (own, others): (Vec<_>, _) = saved.votes.into_iter().partition(|v| v.signer == self.identity.id);
        for vote in own.into_iter().chain(others) {
            _ = self.add_vote(vote);
        }
        let locked = saved.locked.map(|block| (block.header.hash(), block));
        self.blocks
            .extend(locked.filter(|(hash, _)| self.consensus.locked().is_some_and(|lock| lock.1 == *hash)));
    }

    pub fn to_save(&self) -> Saved {
        let locked = self.consensus.locked().and_then(|(_, hash)| self.blocks.get(&hash).cloned());
        Saved { votes: self.votes(), locked }
    }

    pub fn others(&self) -> impl Iterator<Item = ProcessId> {
        self.panel.iter().map(|&(id, _)| id).filter(|&id| id != self.identity.id)
    }

    pub fn proposer(&self, round: u32) -> ProcessId {
        self.proposer_at(self.height, round)
    }

    pub fn proposer_at(&self, height: Height, round: u32) -> ProcessId {
        self.panel[((height + u64::from(round)) % self.panel.len() as u64) as usize].0
    }

    pub fn is_empty(&self) -> bool {
        self.votes.is_empty() && self.proposals.is_empty()
    }

    /// Whether there is a proposal for this approver to vote on, or it has begun to vote.
    pub fn is_under_way(&self) -> bool {
        self.step() != (0, None) || self.proposal().is_some()
    }

    /// The round, and this approver's latest vote in it.
    pub fn step(&self) -> (u32, Option<Phase>) {
        (self.consensus.round(), self.consensus.voted())
    }

    pub fn is_for(&self, vote: &Vote) -> bool {
        (vote.charter, vote.height) == (self.charter, self.height)
    }

    pub fn votes(&self) -> Vec<Signed<Vote>> {
        self.votes.values().cloned().collect()
    }

    fn seat(&self, id: ProcessId) -> Option<Seat> {
        self.panel.iter().position(|&(seated, _)| seated == id)
    }

    /// Counts a vote if it is for this height. If its signer has also signed another for the same step, returns
    /// the two.
    pub fn add_vote(&mut self, signed: Signed<Vote>) -> Result<Option<[Signed<Vote>; 2]>, Forged> {
        let Vote { round, phase, block, .. } = signed.value;
        if !self.is_for(&signed.value) {
            return Ok(None);
        }
        let ballot = Ballot { round, phase, seat: self.seat(signed.signer).ok_or(Forged)?, value: block };
        if self.votes.get(&ballot) == Some(&signed) {
            return Ok(None);
        }
        if !self.panel[ballot.seat].1.verifies(&self.identity.cluster, &signed.value, &signed.signature) {
            return Err(Forged);
        }
        if self.votes.contains_key(&ballot) {
            // A signer can make many signatures of one vote.
            return Ok(None);
        }
        let earlier = self.votes.iter().find(|(other, _)| Ballot { value: block, ..**other } == ballot);
        let double = earlier.map(|(_, earlier)| [earlier.clone(), signed.clone()]);
        self.consensus.record(ballot);
        self.votes.insert(ballot, signed);
        self.tidy();
        Ok(double)
    }

    pub fn sign(&mut self, ballot: Ballot<Hash>) -> Signed<Vote> {
        let Ballot { round, phase, value, .. } = ballot;
        let signed = self.identity.sign(Vote {
            charter: self.charter,
            height: self.height,
            round,
            phase,
            block: value,
        });
        self.votes.insert(ballot, signed.clone());
        self.tidy();
        signed
    }

    /// Drops what the consensus has no more use for.
    fn tidy(&mut self) {
        let consensus = &self.consensus;
        self.votes.retain(|ballot, _| consensus.holds(ballot));
        self.proposals.retain(|&round, _| round >= consensus.round().saturating_sub(1));
        let wanted = consensus.backed().chain(consensus.locked()).chain(consensus.decision());
        let wanted: Vec<_> = wanted
            .map(|(_, hash)| hash)
            .chain(self.proposals.values().flatten().map(|&(hash, _)| hash))
            .collect();
        self.blocks.retain(|hash, _| wanted.contains(hash));
    }

    /// Whether a proposal from this sender for this round is worth checking.
    pub fn awaits(&self, from: ProcessId, round: u32) -> bool {
        from == self.proposer(round)
            && round.abs_diff(self.consensus.round()) <= 1
            && !self.proposals.contains_key(&round)
    }

    /// Whether this block has been proposed, and replays correctly.
    pub fn holds(&self, hash: Hash) -> bool {
        self.blocks.contains_key(&hash)
    }

    /// `None` records that the round's proposal was not valid.
    pub fn add_proposal(&mut self, round: u32, proposal: Option<Proposal>) {
        self.proposals.insert(round, proposal.as_ref().map(|p| (p.block.header.hash(), p.objection)));
        self.blocks.extend(proposal.map(|Proposal { block, .. }| (block.header.hash(), block)));
    }

    /// The present round's proposal, if one has come, and its block if that was valid.
    pub fn proposal(&self) -> Option<Option<Proposal>> {
        let held = |(hash, objection)| Some(Proposal { block: self.blocks.get(&hash)?.clone(), objection });
        Some(self.proposals.get(&self.consensus.round())?.and_then(held))
    }

    /// The block that a proposer must offer again, since it may have been decided.
    pub fn favourite(&self) -> Option<Arc<Block>> {
        let candidates = self.consensus.backed().chain(self.consensus.locked());
        let (_, hash) = candidates.filter(|(_, hash)| self.blocks.contains_key(hash)).max()?;
        self.blocks.get(&hash).cloned()
    }

    pub fn advance(&mut self) -> Option<Ballot<Hash>> {
        self.consensus.advance(|hash| self.blocks.contains_key(&hash))
    }

    /// The decided block, if it is held, and the votes that certify it.
    pub fn decided(&self) -> Option<(CertifiedBlock, Vec<Signed<Vote>>)> {
        let (round, hash) = self.consensus.decision()?;
        let Block { header, entries } = Block::clone(self.blocks.get(&hash)?);
        let certifies = |ballot: &Ballot<Hash>| {
            (ballot.round, ballot.phase, ballot.value) == (round, Phase::Precommit, Some(hash))
        };
        let votes = self.votes.iter().filter(|(ballot, _)| certifies(ballot)).map(|(_, vote)| vote.clone());
        let votes: Vec<_> = votes.take(QUORUM).collect();
        let signatures = votes.iter().map(|vote| (vote.signer, vote.signature)).collect();
        Some((
            CertifiedBlock {
                certified: CertifiedHeader { header, certificate: Certificate { round, signatures } },
                entries,
            },
            votes,
        ))
    }
}
