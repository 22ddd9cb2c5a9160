//! The votes of heights that are decided. They no longer count, but on a busy log a liar's second vote often
//! arrives after the block, and it proves as much then as before.

use std::collections::BTreeMap;

use countersign_chain::Lineage;
use countersign_types::block::Vote;
use countersign_types::{Height, Role, Signed};

use crate::limits::{HEIGHTS_KEPT, MAX_LATE_VOTES};

#[derive(Default)]
pub struct PastVotes(BTreeMap<Height, Vec<Signed<Vote>>>);

fn is_recent(height: Height, open: Height) -> bool {
    (open.saturating_sub(HEIGHTS_KEPT)..open).contains(&height)
}

impl PastVotes {
    /// Takes over a closed ballot box's votes, which are authentic.
    pub fn keep(&mut self, height: Height, votes: Vec<Signed<Vote>>) {
        self.0.retain(|&kept, _| is_recent(kept, height));
        self.0.insert(height, votes);
    }

    pub fn holds(&self, vote: &Signed<Vote>) -> bool {
        self.0.get(&vote.value.height).is_some_and(|votes| votes.contains(vote))
    }

    /// Keeps an authentic vote for a height shortly before the `open` one. If its signer has also signed
    /// another for the same step, returns the two.
    pub fn add(&mut self, lineage: &Lineage, open: Height, late: Signed<Vote>) -> Option<[Signed<Vote>; 2]> {
        if !is_recent(late.value.height, open) {
            return None;
        }
        let votes = self.0.entry(late.value.height).or_default();
        let by_signer = || votes.iter().filter(|vote| vote.signer == late.signer);
        if by_signer().any(|vote| vote.value == late.value)
            || lineage.newest().role(late.signer) != Some(Role::Approver)
            || !lineage.was_signed_since(late.value.charter, &late)
        {
            return None;
        }
        let earlier = by_signer().find(|vote| Vote { block: late.value.block, ..vote.value } == late.value);
        let double = earlier.map(|earlier| [earlier.clone(), late.clone()]);
        if by_signer().count() < MAX_LATE_VOTES {
            votes.push(late);
        }
        double
    }
}
