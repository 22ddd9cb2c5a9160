//! What a range's copies have said to one read, and whether that is enough to answer it.
//!
//! The leader's claim and each opinion were all given after the read was submitted. So opinions of the leader's
//! term from a quorum show both that no other leader had taken over, and that the reply is not one copy's fault.

use countersign_types::ProcessId;
use countersign_types::command::Reply;
use countersign_types::wire::client::{Basis, Fingerprint};
use smallvec::SmallVec;

#[derive(Clone, Copy)]
enum Said {
    Nothing,
    Abstained,
    Opinion(Fingerprint, Basis),
}

#[derive(Default)]
pub struct Tally {
    claim: Option<(ProcessId, Reply, Basis)>,
    asked: SmallVec<[(ProcessId, Said); 1]>,
}

pub enum Count {
    /// With the leader that gave it.
    Agreed(ProcessId, Reply),
    Open,
    /// All have spoken, and it is not enough.
    Failed,
}

impl Tally {
    /// Returns false if the node has answered already.
    pub fn ask(&mut self, node: ProcessId) -> bool {
        let said = self.asked.iter().find(|(asked, _)| *asked == node).map(|(_, said)| *said);
        if said.is_none() {
            self.asked.push((node, Said::Nothing));
        }
        matches!(said, None | Some(Said::Nothing))
    }

    pub fn note_claim(&mut self, from: ProcessId, reply: Reply, basis: Basis) {
        self.claim = Some((from, reply, basis));
    }

    pub fn note_opinion(&mut self, from: ProcessId, opinion: Option<(Fingerprint, Basis)>) {
        if let Some((_, said)) = self.asked.iter_mut().find(|(asked, _)| *asked == from) {
            *said = opinion.map_or(Said::Abstained, |(fingerprint, basis)| Said::Opinion(fingerprint, basis));
        }
    }

    pub fn claimant(&self) -> Option<ProcessId> {
        self.claim.as_ref().map(|(from, ..)| *from)
    }

    /// Those who were asked for an opinion, and have not answered.
    pub fn silent(&self) -> impl Iterator<Item = ProcessId> {
        self.others().filter(|(_, said)| matches!(said, Said::Nothing)).map(|(node, _)| node)
    }

    /// One who has answered, but was in no position to judge the claim.
    pub fn unfit(&self) -> Option<ProcessId> {
        let (_, _, claim) = self.claim.as_ref()?;
        let is_unfit = |said: &Said| match said {
            Said::Nothing => false,
            Said::Abstained => true,
            Said::Opinion(_, basis) => !covers(basis, claim),
        };
        self.others().find(|(_, said)| is_unfit(said)).map(|(node, _)| node)
    }

    /// The map gives the range this many `voters`. `expected` is a follower's fingerprint of a reply.
    pub fn count(
        &mut self,
        voters: usize,
        mut expected: impl FnMut(ProcessId, &Reply) -> Option<Fingerprint>,
    ) -> Count {
        let Some((_, reply, claim)) = &self.claim else { return Count::Open };
        let (mut votes, mut followers) = (0_u8, 0);
        for (node, said) in self.others() {
            if let Said::Opinion(fingerprint, basis) = said
                && covers(&basis, claim)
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

    fn others(&self) -> impl Iterator<Item = (ProcessId, Said)> {
        self.asked.iter().copied().filter(|(node, _)| Some(*node) != self.claimant())
    }
}

/// How many followers must vouch for an answer. The range may be one step ahead of the map that has these voters.
pub fn least_followers(voters: usize) -> usize {
    (voters.max(3) - 1) / 2
}

/// Whether the opinion is of the same leader and members, and allows for all that the claim does. It must not
/// rest on a later write, which may never be committed, and could by chance give a wrong claim's value.
fn covers(opinion: &Basis, claim: &Basis) -> bool {
    (opinion.range, opinion.term, opinion.version) == (claim.range, claim.term, claim.version)
        && (opinion.rests_on..=opinion.index).contains(&claim.index)
}
