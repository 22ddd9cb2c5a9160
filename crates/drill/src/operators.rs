//! What the operators do in a rehearsal. A test cluster's folder holds their keys too.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use countersign_rules::Entry;
use countersign_types::charter::Endorsed;
use countersign_types::wire::control::{Answer, Question};
use countersign_types::{Charter, Signable, codec};

use crate::rig::Rig;

const SUBMIT_EVERY: Duration = Duration::from_secs(1);

/// The charter with the next number, and whatever else `edit` changes.
pub fn next_charter(charter: &Charter, edit: impl FnOnce(&mut Charter)) -> Charter {
    let mut next = Charter { number: charter.number + 1, ..charter.clone() };
    edit(&mut next);
    next
}

impl Rig<'_> {
    fn endorse<T: Signable>(&self, value: T) -> Result<Endorsed<T>> {
        let (cluster, charter) = (self.map().cluster(), self.charter());
        let keys = (1..=charter.operators_needed).map(|number| self.folder.key(&format!("operator{number}")));
        let signatures = keys.map(|key| key.map(|key| (key.public(), key.sign(&cluster, &value))));
        let endorsed = Endorsed { signatures: signatures.collect::<Result<_>>()?, value };
        ensure!(
            endorsed.is_endorsed(&cluster, charter),
            "the folder's operator keys are no longer the charter's"
        );
        Ok(endorsed)
    }

    /// Puts the same charter in force under the next number. That also ends a drift warning.
    pub fn renew_charter(&mut self) -> Result<Endorsed<Charter>> {
        let amendment = self.endorse(next_charter(self.charter(), |_| {}))?;
        self.enact(&Entry::Amendment(amendment.clone()), amendment.value.number)?;
        Ok(amendment)
    }

    /// Submits a decision until the charter of this number is in force.
    fn enact(&mut self, decision: &Entry, number: u32) -> Result<()> {
        let question = Question::Submit(codec::encode(decision).into());
        self.until("the operators' decision is in the log", |rig| {
            let answers = rig.ask(&question)?;
            let is_refused = answers.values().all(|answer| matches!(answer, Answer::Refused(_)));
            if let Some(Answer::Refused(reason)) = answers.values().next().filter(|_| is_refused) {
                bail!("approvers refuse the operators' decision: {reason:?}");
            }
            rig.within(SUBMIT_EVERY, |rig| Ok((rig.charter().number >= number).then_some(())))
        })
    }
}
