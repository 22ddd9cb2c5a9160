//! A charter as its difference from the one before.
//!
//! The log holds whole charters, which at 450 nodes take 35 KB each, and whoever checks a certificate needs
//! all since the genesis. But most amendments change one rack or one limit. So that is what is kept and sent,
//! and the whole is put together again for as long as it takes to check the signatures.

use serde::{Deserialize, Serialize};

use crate::block::{Epoch, Head, Succession};
use crate::charter::{Endorsed, Limits};
use crate::{Charter, Hash, Member, Millis, PublicKey, Signature};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    /// The new charter, with only those members that are new.
    outline: Charter,
    /// How many of the earlier charter's members come before those.
    kept: usize,
    /// Those of them that differ, each with its position.
    changed: Vec<(usize, Member)>,
    /// An epoch's parent.
    parent: Option<Head>,
    signatures: Vec<(PublicKey, Signature)>,
}

impl Revision {
    /// Those of the new charter.
    pub fn limits(&self) -> &Limits {
        &self.outline.limits
    }

    pub fn between(earlier: &Charter, step: &Succession) -> Self {
        let (parent, signatures) = match step {
            Succession::Amendment(amendment) => (None, amendment.signatures.clone()),
            Succession::Epoch(epoch) => (Some(epoch.value.parent), epoch.signatures.clone()),
        };
        let mut outline = step.charter().clone();
        let members = &step.charter().members;
        let kept = earlier.members.len().min(members.len());
        let differs = |&position: &usize| members[position] != earlier.members[position];
        let changed =
            (0..kept).filter(differs).map(|position| (position, members[position].clone())).collect();
        outline.members = members[kept..].to_vec();
        Self { outline, kept, changed, parent, signatures }
    }

    pub fn number(&self) -> u32 {
        self.outline.number
    }

    /// The id of the [change](crate::charter::Change) that operators signed, unless they signed the charter whole.
    pub fn change_id(&self) -> Option<Hash> {
        self.outline.recent.last().filter(|_| !self.is_epoch()).map(|it| it.mark)
    }

    pub fn is_epoch(&self) -> bool {
        self.parent.is_some()
    }

    /// Whether it is an epoch that is too old to take effect on its signatures alone.
    pub fn has_lapsed(&self, date_ms: Millis) -> bool {
        self.is_epoch() && self.outline.has_lapsed(date_ms)
    }

    /// Turns the earlier charter into this one, at a cost in proportion to the difference. Applied to any other
    /// charter, it gives one that operators have not signed.
    pub fn apply(&self, charter: &mut Charter) {
        let mut members = std::mem::replace(charter, self.outline.clone()).members;
        members.truncate(self.kept);
        for (position, member) in &self.changed {
            if let Some(earlier) = members.get_mut(*position) {
                earlier.clone_from(member);
            }
        }
        members.append(&mut charter.members);
        charter.members = members;
    }

    /// What operators signed, given the charter that [`Self::apply`] made.
    pub fn succession(&self, charter: Charter) -> Succession {
        let signatures = self.signatures.clone();
        match self.parent {
            None => Succession::Amendment(Endorsed { value: charter, signatures }),
            Some(parent) => Succession::Epoch(Endorsed { value: Epoch { parent, charter }, signatures }),
        }
    }
}
