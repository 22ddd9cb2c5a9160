//! Learning the charters that are newer than the charter file's.
//!
//! Operators' signatures do not show that an amendment is in force, since the log may have refused it. So one is
//! adopted only if two approvers show it, or a certified map holds it. An epoch needs only its signatures, until it
//! lapses.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use countersign_chain::{Lineage, SuccessionError};
use countersign_types::block::Head;
use countersign_types::charter::UnknownRules;
use countersign_types::report::Kind;
use countersign_types::wire::control::{Answer, Question};
use countersign_types::{ProcessId, Role};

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
            let lineages: Vec<_> = shown.iter().map(|(_, lineage)| lineage.clone()).collect();
            let backed = lineages.iter().map(|it| (in_force(it, known, &lineages).unwrap_or(0), it));
            if let Some((number, best)) = backed.max_by_key(|&(number, _)| number) {
                self.adopt(&best.through(number))?;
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

    /// Like [`Self::learn_charters`], but fails unless they are confirmed. An approver that is starting gets as long as
    /// one that is slow.
    pub fn confirm_charters(&mut self) -> Result<()> {
        let deadline = Instant::now() + ANSWER_WITHIN;
        while !self.learn_charters()? {
            ensure!(
                Instant::now() < deadline,
                "only one approver of charter {} answered, and it may be hiding a newer one; \
                 start another, or copy the charter file from a host that is up to date",
                self.charter().number
            );
            std::thread::sleep(ASK_EVERY);
        }
        Ok(())
    }

    /// The log's own charters, if the charter file has an amendment that the log did not take. If the log has
    /// nothing in its place, the approvers may have lost blocks, so it fails unless the nodes lack it too.
    pub fn mended_charters(&mut self) -> Result<Option<Lineage>> {
        let filed = self.charters().lineage.clone();
        let last_epoch = filed.epochs_after(0).last().map_or(0, |epoch| epoch.value.charter.number);
        let (mut agreed, newest) = (filed.through(last_epoch), filed.newest().number);
        while agreed.newest().number < newest {
            let known = agreed.newest().number;
            let answers = self.ask_these(&self.approvers(), Question::Charters { known }, STRAGGLER_GRACE)?;
            let read = |answer| {
                let (Answer::Charters(steps), mut lineage) = (answer, agreed.clone()) else { return None };
                lineage.admit_newer(&steps).ok().map(|()| lineage)
            };
            let shown: Vec<_> = answers.into_values().filter_map(read).collect();
            let backed = shown.iter().filter_map(|it| Some((in_force(it, known, &shown)?, it)));
            // In a fork, each branch may have two approvers.
            let best = backed.max_by_key(|(number, it)| (it.digest(newest) == filed.digest(newest), *number));
            let Some((number, best)) = best.filter(|&(number, _)| number > known) else {
                if shown.len() < ENOUGH_APPROVERS || shown.iter().any(|it| it.newest().number > known) {
                    return Ok(None);
                }
                ensure!(
                    shown.len() == self.approvers().len() && self.nodes_end_at(known),
                    "the charter file goes on to charter {newest}, but the approvers' log ends at charter {known}; \
                     unless they have lost blocks, the log never took it. Try again once every approver and node \
                     runs, or copy the file from another host"
                );
                break;
            };
            agreed = best.through(number);
            // An epoch may follow either branch, and is learnt as any newer charter is.
            if agreed.epochs_after(last_epoch).next().is_some() {
                return Ok(None);
            }
        }
        if agreed.includes(&filed) {
            return Ok(None);
        }
        filed.check_line(&agreed).context("the charter file is not the log's; copy it from another host")?;
        Ok(Some(agreed))
    }

    /// Whether most nodes have answered, and none knows a later charter than this.
    fn nodes_end_at(&mut self, charter: u32) -> bool {
        let (ledgers, answers) = self.nodes_ledgers(Head::default());
        2 * answers > self.charter().with_role(Role::Node).count()
            && ledgers.iter().all(|ledger| ledger.lineage().newest().number <= charter)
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

/// The number of its last charter that enough of the approvers have shown, or that is an epoch's and rests on no lapsed one
/// beyond those. Those up to `known` need no backing.
fn in_force(lineage: &Lineage, known: u32, shown: &[Lineage]) -> Option<u32> {
    let backers = |number| {
        shown.iter().filter(|it| it.knows(number) && it.digest(number) == lineage.digest(number)).count()
    };
    let (revisions, date_ms) = (lineage.revisions(), countersign_net::now().unix_ms);
    let is_backed = |number| number <= known || backers(number) >= ENOUGH_APPROVERS;
    let backed = revisions.iter().map(|it| it.number()).rfind(|&number| is_backed(number));
    let beyond = revisions.iter().filter(|it| Some(it.number()) > backed);
    beyond
        .take_while(|it| !it.has_lapsed(date_ms))
        .filter(|it| it.is_epoch())
        .last()
        .map(|it| it.number())
        .or(backed)
}
