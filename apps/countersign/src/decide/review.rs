//! What a proposal would do, found by trying it on its certified map with the rules that will judge it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use countersign_chain::Ledger;
use countersign_rules::{
    DryRun, Entry, Map, Obstacle, OperatorMerge, OperatorSplit, Rebuild, Refusal, Unpin, Waiver,
    check_operator_merge, check_operator_split, check_rebuild, check_succession, check_unpin, check_waiver,
};
use countersign_types::block::{Epoch, Head, QUORUM};
use countersign_types::{Charter, ClusterId, Height, Millis, ProcessId, PublicKey, RangeId, Role};
use serde::Serialize;

use super::price::Price;
use super::proposal::{Proposal, charter_in};
use super::retirement::undrained;
use super::rotation::cut_off;
use super::{diff, epoch};
use crate::disputes::settle;
use crate::output::{SpanText, date, say, say_json, say_table, word};
use crate::setup::inventory::check_entries;
use crate::setup::slips::{Assessment, Slip};

#[derive(Default, Serialize)]
pub struct Review {
    cluster: ClusterId,
    /// The block that it was drafted on, and that block's time.
    height: Height,
    time_ms: Millis,
    changes: Vec<String>,
    /// Ranges that would then be due a move, by cause.
    moves: BTreeMap<String, usize>,
    /// Of the moves that would wait for the dial.
    price: Option<Price>,
    #[serde(flatten)]
    pub assessment: Assessment,
    /// For each decision, the processes that it cuts off until they restart.
    pub steps: Vec<Vec<String>>,
    rebuilt: Vec<Rebuilt>,
    /// Spans of which no copy would be left.
    lost: Vec<SpanText>,
    pub signers: Vec<PublicKey>,
    signer_names: Vec<String>,
    pub signers_needed: usize,
}

#[derive(Serialize)]
struct Rebuilt {
    range: RangeId,
    span: SpanText,
    survivor: String,
}

impl Review {
    /// Fails if the rules would refuse the proposal even with every signature.
    pub fn of(proposal: &mut Proposal, base: &mut Ledger) -> Result<Self> {
        Self::measured(proposal, base, None)
    }

    /// The same, given the mean size of a copy.
    pub fn measured(proposal: &mut Proposal, base: &mut Ledger, copy_bytes: Option<u64>) -> Result<Self> {
        let (map, head, charter) = (base.map(), base.head(), proposal.charter(base));
        let mut review = Self {
            cluster: map.cluster(),
            height: head.height,
            time_ms: map.time_ms(),
            signers: proposal.signers(&charter)?,
            signers_needed: charter.operators_needed.into(),
            ..Self::default()
        };
        review.signer_names = review.signers.iter().map(|key| diff::operator(&charter, key)).collect();
        review.changes.extend(proposal.settlement.iter().flat_map(|it| settle::changes(&it.value)));
        let (mut drained, mut has_foreseen) = (Vec::new(), false);
        let is_current = charter.number == map.charter().number;
        let mut dry_run = base.dry_run();
        for decision in &proposal.decisions {
            let was = if let Entry::Epoch(_) = decision { &charter } else { dry_run.charter() }.clone();
            match decision {
                Entry::Amendment(amendment) => {
                    let awaited = undrained(&dry_run, &amendment.value);
                    if !awaited.is_empty() {
                        // The map cannot show the drain as done, so it is of no use for the moves from here on.
                        if !std::mem::replace(&mut has_foreseen, true) {
                            review.foresee_moves(&dry_run);
                        }
                        let names = Vec::from_iter(awaited.iter().map(|&node| was.name(node))).join(" ");
                        let step = review.steps.len() + 1;
                        review
                            .assessment
                            .consequences
                            .push(format!("step {step} waits until these are empty: {names}"));
                    }
                    review.amend(&mut dry_run, &amendment.value, &awaited)?;
                    drained.extend(awaited);
                    review.assessment.slips.extend(lost_quorum(&was, &dry_run));
                    review.assessment.slips.extend(lost_majorities(&was, &dry_run, &drained));
                }
                Entry::Epoch(epoch) => review.begin_epoch(&mut dry_run, head, &charter, &epoch.value)?,
                Entry::Waiver(waiver) => review.waive(&dry_run, &waiver.value)?,
                Entry::Rebuild(rebuild) => review.rebuild(&dry_run, &rebuild.value)?,
                Entry::Split(split) => review.split(&dry_run, &split.value)?,
                Entry::Unpin(unpin) => review.unpin(&dry_run, &unpin.value)?,
                Entry::Merge(merge) => review.merge(&dry_run, &merge.value)?,
                _ => unreachable!("only decisions have signers"),
            }
            review
                .steps
                .push(cut_off(&was, dry_run.charter()).iter().map(|&id| was.name(id).to_owned()).collect());
        }
        // A map that lacks amendments also lacks the moves that they caused.
        if is_current
            && !has_foreseen
            && proposal.decisions.iter().any(|decision| charter_in(decision).is_some())
        {
            review.foresee_moves(&dry_run);
        }
        let [cells, next] = [&charter, &**dry_run.charter()].map(|it| &it.seventh.cells);
        if cells != next {
            review.price = Price::of(&dry_run, cells.size != next.size, copy_bytes);
        }
        Ok(review)
    }

    fn amend(&mut self, dry_run: &mut DryRun<'_>, next: &Charter, drained: &[ProcessId]) -> Result<()> {
        let was = dry_run.charter().clone();
        try_amendment(dry_run, next, drained)?;
        self.compare(&was, next)
    }

    fn compare(&mut self, was: &Charter, next: &Charter) -> Result<()> {
        ensure!(next.number > was.number, "charter {} cannot follow charter {}", next.number, was.number);
        check_entries(Some(was), next)?;
        ensure!(
            next.with_role(Role::Observer).next().is_some(),
            "no observer would be left to submit anything; add the new one first"
        );
        self.changes.extend(diff::between(was, next));
        self.assessment.add(Some(was), next, countersign_net::now().unix_ms);
        Ok(())
    }

    /// `last` is the newest charter before it, on any branch.
    fn begin_epoch(
        &mut self,
        dry_run: &mut DryRun<'_>,
        head: Head,
        last: &Charter,
        epoch: &Epoch,
    ) -> Result<()> {
        ensure!(epoch.parent == head, "the epoch does not follow the block that it was drafted on");
        self.changes.push(format!("new epoch after block {}, whose hash is {}", head.height, head.hash));
        self.assessment
            .warnings
            .push("every block of the log beyond that one, on any branch, becomes void".into());
        self.assessment
            .warnings
            .push("no move is approved until three of the new charter's approvers run".into());
        let (logged, next) = (dry_run.charter().clone(), &epoch.charter);
        let until = date(
            next.lapses_ms.context("an earlier release drafted this epoch, with no date; draft it again")?,
        );
        self.assessment
            .warnings
            .push(format!("once it is signed, whoever holds it can put it in force until {until}"));
        dry_run.try_epoch(next)?;
        if last.number > logged.number {
            let kept = diff::between(&logged, last).into_iter();
            self.changes.extend(kept.map(|line| format!("from the discarded blocks: {line}")));
        }
        self.assessment.slips.extend(epoch::undone(last, next));
        // No rule makes it follow a charter that its own branch never had.
        if check_succession(last, next).is_ok() {
            self.compare(last, next)
        } else {
            self.compare(&logged, next)
        }
    }

    fn waive(&mut self, map: &Map, waiver: &Waiver) -> Result<()> {
        check_waiver(map, waiver)?;
        let names: Vec<_> = waiver.nodes.iter().map(|life| map.charter().name(life.node)).collect();
        let (limit, names) = (map.death_limit(), names.join(" "));
        self.changes
            .push(format!("if silent, these may be declared dead beyond the limit of {limit}: {names}"));
        Ok(())
    }

    fn rebuild(&mut self, map: &Map, rebuild: &Rebuild) -> Result<()> {
        check_rebuild(map, rebuild)?;
        // These describe the loss that the rebuild answers, so they are no one's slip.
        let Assessment { slips, warnings, .. } = &mut self.assessment;
        let losses = slips.extract_if(.., |slip| {
            ["racks", "sites", "uneven-sites", "capacity", "majority"].contains(&slip.name.as_str())
        });
        warnings.extend(losses.map(|slip| slip.reason));
        slips.extend(super::rebuild::emptied(map, rebuild));
        if let Some((range, _)) = rebuild.ranges.iter().find(|(range, _)| map.is_outlined(*range)) {
            let reason = format!(
                "since the last epoch, nodes have said that range {range} is further on than the map \
                 shows, so other nodes may hold its keys whole"
            );
            slips.push(Slip::new("epoch", reason));
        }
        self.changes.push(format!("rebuild {} ranges, each from one surviving copy", rebuild.ranges.len()));
        self.assessment.warnings.extend(self.rebuilt.is_empty().then(||
            "POSSIBLE DATA LOSS: in the spans below, acknowledged writes that had not reached the survivor are \
             lost, and writes that got no answer, or that the lost copies declined without it, may take effect. \
             That may tear transactions across tags, whose other keys stay changed"
                .into(),
        ));
        self.rebuilt.extend(rebuild.ranges.iter().map(|&(range, survivor)| Rebuilt {
            range,
            span: span_of(map, range),
            survivor: map.charter().name(survivor).to_owned(),
        }));
        Ok(())
    }

    fn split(&mut self, map: &Map, split: &OperatorSplit) -> Result<()> {
        let (range, at) = (split.range, split.at.escape_ascii());
        if let Err(refusal) = check_operator_split(map, split) {
            bail!("range {range} cannot be split at \"{at}\": {refusal}");
        }
        if split.at != split.at.trim_ascii() {
            self.assessment
                .slips
                .push(Slip::new("split", format!("the key \"{at}\" has a space or a line end at one end")));
        }
        self.changes.push(format!("split range {range}, {}, at \"{at}\"", span_of(map, range)));
        Ok(())
    }

    fn unpin(&mut self, map: &Map, unpin: &Unpin) -> Result<()> {
        if let Err(refusal) = check_unpin(map, unpin) {
            bail!("those ranges cannot be let merge: {refusal}");
        }
        let change = |&range| format!("let range {range}, {}, merge into the one below", span_of(map, range));
        self.changes.extend(unpin.ranges.iter().filter(|&&range| map.is_pinned(range)).map(change));
        Ok(())
    }

    fn merge(&mut self, map: &Map, merge: &OperatorMerge) -> Result<()> {
        if let Err(refusal) = check_operator_merge(map, merge) {
            bail!("those ranges cannot be let merge: {refusal}");
        }
        let change = |&range| format!("let range {range}, {}, merge into the one below", span_of(map, range));
        self.changes.extend(merge.ranges.iter().map(change));
        let until = date(merge.until_ms);
        self.changes
            .push(format!("until {until}, they need no new window and no room under the caps for that"));
        Ok(())
    }

    fn foresee_moves(&mut self, map: &Map) {
        let mut stuck = BTreeMap::<Obstacle, usize>::new();
        let is_rebuilt = |range| self.rebuilt.binary_search_by_key(&range, |rebuilt| rebuilt.range).is_ok();
        for range in map.ranges().filter(|&range| !is_rebuilt(range)) {
            let is_retired = |node: ProcessId| map.charter().role(node).is_none();
            match map.due(range) {
                _ if map.voters(range).iter().all(|seat| is_retired(seat.node)) => {
                    self.lost.push(span_of(map, range));
                }
                Some(Ok(due)) => *self.moves.entry(word(&due.cause)).or_default() += 1,
                Some(Err(obstacle)) => *stuck.entry(obstacle).or_default() += 1,
                None => {}
            }
        }
        self.assessment.warnings.extend(stuck.into_iter().map(|(obstacle, count)| match obstacle {
            Obstacle::NoMajority => format!("{count} ranges would be without a majority"),
            Obstacle::NoDestination(cause) => {
                format!("{count} ranges would need a {} move that no node can take", word(&cause))
            }
        }));
    }

    pub fn show(&self, json: bool) {
        if json {
            return say_json(self);
        }
        let drafted = if self.height == 0 { String::new() } else { format!(", {}", date(self.time_ms)) };
        say(format_args!("cluster {}\ndrafted at block {}{drafted}\n", self.cluster, self.height));
        self.changes.iter().for_each(say);
        say("");
        self.moves.iter().for_each(|(cause, count)| say(format_args!("then {count} ranges move ({cause})")));
        self.price.iter().for_each(Price::show);
        for (step, names) in (1..).zip(&self.steps).filter(|(_, names)| !names.is_empty()) {
            let names = names.join(" ");
            say(format_args!(
                "then step {step} cuts these off until they restart with their new key or address: {names}"
            ));
        }
        self.assessment.show();
        if !self.rebuilt.is_empty() {
            let row = |each: &Rebuilt| [each.range.to_string(), each.survivor.clone(), each.span.to_string()];
            say_table(["RANGE", "SURVIVOR", "KEYS"], self.rebuilt.iter().map(row));
        }
        for span in &self.lost {
            say(format_args!("warning: NO COPY IS LEFT of the keys {span}; only a backup has them"));
        }
        say(format_args!("{} of {} signatures", self.signers.len(), self.signers_needed));
        self.signer_names.iter().for_each(|name| say(format_args!("  {name}")));
    }
}

/// Whether it is neither retired nor revoked.
pub fn has_key(charter: &Charter, id: ProcessId) -> bool {
    charter.role(id).is_some() && charter.member(id).is_some_and(|it| !it.key.is_void())
}

fn lost_quorum(was: &Charter, map: &Map) -> Option<Slip> {
    let (next, cut_off) = (map.charter(), cut_off(was, map.charter()));
    let steady = was.with_role(Role::Approver).filter(|id| has_key(next, *id) && !cut_off.contains(id));
    let reason = "no move is approved until three of the new charter's approvers run";
    (steady.count() < QUORUM).then(|| Slip::new("approvers", reason))
}

/// Counts the ranges that the amendment takes a voter from, and leaves without a majority. The `drained` nodes will be empty.
fn lost_majorities(was: &Charter, map: &Map, drained: &[ProcessId]) -> Option<Slip> {
    let retired = was.with_role(Role::Node).filter(|&node| map.charter().role(node).is_none());
    let taken: BTreeSet<_> =
        retired.chain(cut_off(was, map.charter())).filter(|it| !drained.contains(it)).collect();
    let is_lost = |node| {
        !drained.contains(&node)
            && (taken.contains(&node) || map.is_dead(node) || !has_key(map.charter(), node))
    };
    let stops = |range: &RangeId| {
        map.voters(*range).iter().any(|seat| taken.contains(&seat.node))
            && !map.is_majority(*range, |node| !is_lost(node))
    };
    let count = map.ranges().filter(stops).count();
    (count > 0).then(|| Slip::new("majority", format!("{count} ranges could not serve without those nodes")))
}

fn try_amendment(dry_run: &mut DryRun<'_>, next: &Charter, drained: &[ProcessId]) -> Result<()> {
    match dry_run.try_amendment(next, drained) {
        Err(refusal @ Refusal::StillHoldsCopies { .. }) => {
            bail!("{refusal}, or stop it and wait until `countersign status` shows it dead")
        }
        outcome => Ok(outcome?),
    }
}

fn span_of(map: &Map, range: RangeId) -> SpanText {
    (&map.span(range).unwrap_or_default()).into()
}

#[test]
fn a_revocation_counts_those_that_are_in_force_already() {
    for role in [Role::Approver, Role::Node] {
        let mut bed = countersign_testbed::Testbed::new(3, 3, 1);
        let is_slip = [0, 1].map(|place| {
            let (id, was) = (bed.with_role(role)[place], bed.map.charter().clone());
            let member = was.member(id).unwrap();
            bed.amend(|it| {
                it.members[usize::from(id.0)] = super::rotation::with_key(member, member.key.voided())
            });
            lost_quorum(&was, &bed.map).or(lost_majorities(&was, &bed.map, &[])).is_some()
        });
        assert_eq!(is_slip, [false, true], "{role:?}");
    }
}
