//! Learning the charters that are newer than the charter file's.
//!
//! Operators' signatures do not show that an amendment is in force, since the log may have refused it. So one is
//! adopted only if two approvers show it, or a certified map holds it. An epoch needs only its signatures.

use std::time::{Duration, Instant};

use anyhow::Result;
use countersign_chain::{Lineage, SuccessionError};
use countersign_types::ProcessId;
use countersign_types::charter::UnknownRules;
use countersign_types::report::Kind;
use countersign_types::wire::control::{Answer, Question};

use super::Panel;
use super::sources::Wanted;
use crate::limits::*;
use crate::output::note;

impl Panel {
    /// Adopts newer charters, which may name other approvers, until no approver shows another. Returns whether enough
    /// of them said so for one to be honest.
    pub fn learn_charters(&mut self) -> Result<bool> {
        loop {
            let known = self.charter().number;
            let answers = self.ask_these(&self.approvers(), Question::Charters { known }, Duration::ZERO)?;
            let (is_confirmed, is_checked_by_others) =
                (answers.len() >= ENOUGH_APPROVERS, answers.len() > ENOUGH_APPROVERS);
            let shown: Vec<_> =
                answers.into_iter().filter_map(|(id, answer)| self.read_charters(id, answer)).collect();
            let in_force = |lineage: &Lineage| {
                let backers = |&number: &u32| {
                    shown
                        .iter()
                        .filter(|(_, it)| it.knows(number) && it.digest(number) == lineage.digest(number))
                        .count()
                };
                let numbers = lineage.revisions().into_iter().rev();
                let proven = numbers
                    .map(|it| (it.number(), it.is_epoch()))
                    .find(|(number, is_epoch)| *is_epoch || backers(number) >= ENOUGH_APPROVERS);
                proven.map_or(0, |(number, _)| number)
            };
            if let Some((_, best)) = shown.iter().max_by_key(|(_, lineage)| in_force(lineage)) {
                self.adopt(&best.through(in_force(best)))?;
            }
            for (approver, lineage) in &shown {
                if self.charter().number == known {
                    self.examine(
                        *approver,
                        lineage,
                        if is_checked_by_others { CONFIRM_WITHIN } else { MAP_WITHIN },
                    )?;
                }
            }
            if self.charter().number == known {
                return Ok(is_confirmed);
            }
        }
    }

    /// `None` unless it has newer charters that operators signed.
    fn read_charters(&mut self, approver: ProcessId, answer: Answer) -> Option<(ProcessId, Lineage)> {
        let Answer::Charters(steps) = answer else { return None };
        let mut lineage = self.charters().lineage.clone();
        if let Err(error @ SuccessionError::Unendorsed(_)) = lineage.admit_newer(&steps) {
            self.report(Kind::UncertifiedChain, approver, format!("showed newer charters, but {error}"));
        }
        (lineage.newest().number > self.charter().number).then_some((approver, lineage))
    }

    /// Has an approver prove by its map a charter that no other has shown. It gets one chance for each.
    fn examine(&mut self, approver: ProcessId, lineage: &Lineage, within: Duration) -> Result<()> {
        let number = lineage.newest().number;
        if !self.examined.insert((approver, lineage.digest(number))) {
            return Ok(());
        }
        match self.first_map_by(vec![(approver, Wanted::Newest(0))], Instant::now() + within) {
            Ok(ledger) if ledger.lineage().holds(lineage.newest()) => return self.adopt(ledger.lineage()),
            Ok(_) => self.report(
                Kind::UncertifiedChain,
                approver,
                format!("showed a charter {number} that its own map does not hold"),
            ),
            Err(error) if error.is::<UnknownRules>() => return Err(error),
            Err(error) => {
                let name = self.charter().name(approver);
                note(format_args!("charter {number} is not used: only {name} shows it, and {error:#}"));
                self.report(
                    Kind::RivalHead,
                    approver,
                    format!("showed a charter {number}, and no certificate for it"),
                );
            }
        }
        Ok(())
    }
}
