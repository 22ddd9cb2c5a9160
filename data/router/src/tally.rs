//! What a range's copies have said to one read, and whether that is enough to answer it.
//!
//! The leader's claim and each opinion were all given after the read was submitted. So opinions of the leader's
//! term from a quorum show both that no other leader had taken over, and that the reply is not one copy's fault.

use countersign_types::ProcessId;
use countersign_types::encoded::EncodedReply;
use countersign_types::wire::client::{Basis, Fingerprint, Opinion};
use smallvec::SmallVec;

use crate::limits::MAX_VERSIONS;

#[derive(Default)]
pub struct Tally {
    claim: Option<(ProcessId, EncodedReply, Basis)>,
    asked: SmallVec<[(ProcessId, Option<Opinion>); 1]>,
    /// How many times the copies have all spoken without agreeing.
    misses: u8,
    /// Those who spoke too soon for the claim have been asked again.
    has_waited: bool,
}

pub enum Count {
    /// With the leader that gave it.
    Agreed(ProcessId, EncodedReply),
    Open,
    /// All have spoken, and it is not enough.
    Failed,
}

impl Tally {
    /// Returns false if the node has answered already.
    pub fn ask(&mut self, node: ProcessId) -> bool {
        if self.asked.iter().all(|(asked, _)| *asked != node) {
            self.asked.push((node, None));
        }
        self.asked.iter().any(|(asked, said)| *asked == node && said.is_none())
    }

    /// For a new attempt, which must not wait for those whom only an earlier one asked.
    #[inline]
    pub fn forget_silent(&mut self) {
        self.asked.retain(|(_, said)| said.is_some());
    }

    /// Forgets what was said, and returns how many times it has now done so.
    pub fn start_over(&mut self) -> u8 {
        *self = Self { misses: self.misses.saturating_add(1), ..Self::default() };
        self.misses
    }

    pub fn note_claim(&mut self, from: ProcessId, reply: EncodedReply, basis: Basis) {
        self.claim = Some((from, reply, basis));
    }

    pub fn note_opinion(&mut self, from: ProcessId, opinion: Opinion) {
        if let Some((_, said)) = self.asked.iter_mut().find(|(asked, _)| *asked == from) {
            *said = Some(if opinion.len() > MAX_VERSIONS { Opinion::new() } else { opinion });
        }
    }

    pub fn claimed(&self) -> Option<&EncodedReply> {
        self.claim.as_ref().map(|(_, reply, _)| reply)
    }

    pub fn claimant(&self) -> Option<ProcessId> {
        self.claim.as_ref().map(|(from, ..)| *from)
    }

    /// Those who were asked for an opinion, and have not answered.
    pub fn silent(&self) -> impl Iterator<Item = ProcessId> {
        self.others().filter(|(_, said)| said.is_none()).map(|(node, _)| node)
    }

    /// Forgets the opinions that were given before their copies had the claim's entry, once, and returns whose they were.
    pub fn take_early(&mut self) -> SmallVec<[ProcessId; 2]> {
        let Some((_, _, claim)) = self.claim.as_ref().filter(|_| !self.has_waited) else {
            return SmallVec::new();
        };
        let is_early = |opinion: &mut Opinion| {
            !opinion.is_empty()
                && opinion.iter().all(|(_, it)| is_in_step(it, claim) && it.index < claim.index)
        };
        self.has_waited = true;
        self.asked.iter_mut().filter_map(|(node, said)| said.take_if(is_early).map(|_| *node)).collect()
    }

    /// One who has answered, but was in no position to judge the claim.
    pub fn unfit(&self) -> Option<ProcessId> {
        let (_, _, claim) = self.claim.as_ref()?;
        let is_fit = |(_, basis): &(_, Basis)| is_in_step(basis, claim) && basis.index >= claim.index;
        self.others().find(|(_, said)| said.is_some_and(|it| !it.iter().any(is_fit))).map(|(node, _)| node)
    }

    /// The map gives the range this many `voters`. `expected` is a follower's fingerprint of a reply.
    pub fn count(
        &mut self,
        voters: usize,
        mut expected: impl FnMut(ProcessId, &EncodedReply) -> Option<Fingerprint>,
    ) -> Count {
        let Some((_, reply, claim)) = &self.claim else { return Count::Open };
        let (mut votes, mut followers) = (0_u8, 0);
        for (node, said) in self.others() {
            if let Some(&(fingerprint, basis)) = said.and_then(|it| it.iter().find(|it| covers(&it.1, claim)))
                && Some(fingerprint) == expected(node, reply)
            {
                (votes, followers) = (votes.saturating_add(basis.votes), followers + 1);
            }
        }
        // Any of them may lie about its votes.
        let is_enough = votes >= claim.votes.max(1) && followers >= least_followers(voters);
        match self.claim.take_if(|_| is_enough) {
            Some((leader, reply, _)) => Count::Agreed(leader, reply),
            None if self.silent().next().is_some() => Count::Open,
            None => Count::Failed,
        }
    }

    fn others(&self) -> impl Iterator<Item = (ProcessId, Option<&Opinion>)> {
        let others = self.asked.iter().filter(|(node, _)| Some(*node) != self.claimant());
        others.map(|(node, said)| (*node, said.as_ref()))
    }
}

/// How many followers must vouch for an answer. The range may be one step ahead of the map that has these voters.
pub fn least_followers(voters: usize) -> usize {
    (voters.max(3) - 1) / 2
}

/// Whether the opinion is of the same leader and members, and neither process has lost its place to another.
fn is_in_step(opinion: &Basis, claim: &Basis) -> bool {
    (opinion.range, opinion.term, opinion.version) == (claim.range, claim.term, claim.version)
        && claim.pairs.includes(opinion.pairs)
}

/// Whether this version allows for all that the claim does. It must not rest on a later write, which may never be
/// committed, and could by chance give a wrong claim's value.
fn covers(opinion: &Basis, claim: &Basis) -> bool {
    is_in_step(opinion, claim) && (opinion.rests_on..=opinion.index).contains(&claim.index)
}
