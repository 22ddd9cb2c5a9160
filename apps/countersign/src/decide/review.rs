//! What a proposal would do, found by trying it on its certified map with the rules that will judge it.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use countersign_chain::Ledger;
use countersign_rules::{Entry, Map, Obstacle, OperatorSplit, Rebuild, Refusal, Sketch, Waiver};
use countersign_types::block::{Epoch, Head, QUORUM};
use countersign_types::{Charter, ClusterId, Height, Millis, ProcessId, PublicKey, RangeId, Role};
use serde::Serialize;

use super::diff;
use super::proposal::{Proposal, charter_in};
use crate::output::{SpanText, date, say, say_json, say_table, word};
use crate::setup::ceremony::weaknesses;
use crate::setup::inventory::check_keys;

#[derive(Default, Serialize)]
pub struct Review {
    cluster: ClusterId,
    /// The block that it was drafted on, and that block's time.
    height: Height,
    time_ms: Millis,
    changes: Vec<String>,
    /// Ranges that would then be due a move, by cause.
    moves: BTreeMap<String, usize>,
    warnings: Vec<String>,
    rebuilt: Vec<Rebuilt>,
    /// Spans of which no copy would be left.
    lost: Vec<SpanText>,
    pub signers: Vec<PublicKey>,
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
        let (map, head) = (base.map(), base.head());
        let mut review = Self {
            cluster: map.cluster(),
            height: head.height,
            time_ms: map.time_ms(),
            signers: proposal.signers(map.charter())?,
            signers_needed: map.charter().operators_needed.into(),
            ..Self::default()
        };
        let mut sketch = base.sketch();
        for decision in &proposal.decisions {
            match decision {
                Entry::Amendment(amendment) => review.amend(&mut sketch, &amendment.value)?,
                Entry::Epoch(epoch) => review.begin_epoch(&mut sketch, head, &epoch.value)?,
                Entry::Waiver(waiver) => review.waive(&sketch, &waiver.value)?,
                Entry::Rebuild(rebuild) => review.rebuild(&sketch, &rebuild.value)?,
                Entry::Split(split) => review.split(&sketch, &split.value)?,
                _ => unreachable!("only decisions have signers"),
            }
        }
        if proposal.decisions.iter().any(|decision| charter_in(decision).is_some()) {
            review.foresee_moves(&sketch);
        }
        Ok(review)
    }

    fn amend(&mut self, sketch: &mut Sketch<'_>, next: &Charter) -> Result<()> {
        let was = sketch.charter().clone();
        ensure!(next.number > was.number, "charter {} cannot follow charter {}", next.number, was.number);
        check_keys(next, Some(&was))?;
        suppose_amended(sketch, next)?;
        ensure!(
            next.with_role(Role::Observer).next().is_some(),
            "no observer would be left to submit anything; add the new one first"
        );
        self.changes.extend(diff::between(&was, next));

        let pairs = was.serving().filter_map(|(id, member)| Some((id, member, next.member(id)?)));
        let mut steady_approvers = 0;
        for (id, before, after) in pairs.filter(|(id, ..)| next.role(*id).is_some()) {
            if (before.key, &before.address) != (after.key, &after.address) {
                let name = &after.name;
                self.warnings
                    .push(format!("{name} is cut off until it restarts with its new key or address"));
            } else if next.role(id) == Some(Role::Approver) {
                steady_approvers += 1;
            }
        }
        if steady_approvers < QUORUM {
            self.warnings.push("no move is approved until three of the new charter's approvers run".into());
        }
        let known = weaknesses(&was);
        self.warnings
            .extend(weaknesses(next).into_iter().filter(|new| !known.contains(new)).map(String::from));
        Ok(())
    }

    fn begin_epoch(&mut self, sketch: &mut Sketch<'_>, head: Head, epoch: &Epoch) -> Result<()> {
        ensure!(epoch.parent == head, "the epoch does not follow the block that it was drafted on");
        self.changes.push(format!("new epoch after block {}, whose hash is {}", head.height, head.hash));
        self.warnings.push("every block of the log beyond that one, on any branch, becomes void".into());
        self.amend(sketch, &epoch.charter)
    }

    fn waive(&mut self, map: &Map, waiver: &Waiver) -> Result<()> {
        map.check_waiver(waiver)?;
        let names: Vec<_> = waiver.nodes.iter().map(|life| map.charter().name(life.node)).collect();
        let (limit, names) = (map.death_limit(), names.join(" "));
        self.changes
            .push(format!("if silent, these may be declared dead beyond the limit of {limit}: {names}"));
        Ok(())
    }

    fn rebuild(&mut self, map: &Map, rebuild: &Rebuild) -> Result<()> {
        map.check_rebuild(rebuild)?;
        self.changes.push(format!("rebuild {} ranges, each from one surviving copy", rebuild.ranges.len()));
        self.warnings.push(
            "POSSIBLE DATA LOSS: in the spans below, acknowledged writes that had not reached the survivor are \
             lost, and writes that got no answer may take effect"
                .into(),
        );
        self.rebuilt.extend(rebuild.ranges.iter().map(|&(range, survivor)| Rebuilt {
            range,
            span: span_of(map, range),
            survivor: map.charter().name(survivor).to_owned(),
        }));
        Ok(())
    }

    fn split(&mut self, map: &Map, split: &OperatorSplit) -> Result<()> {
        let (range, at) = (split.range, split.at.escape_ascii());
        if let Err(refusal) = map.check_operator_split(split) {
            bail!("range {range} cannot be split at \"{at}\": {refusal}");
        }
        self.changes.push(format!("split range {range}, {}, at \"{at}\"", span_of(map, range)));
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
        self.warnings.extend(stuck.into_iter().map(|(obstacle, count)| match obstacle {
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
        self.warnings.iter().for_each(|warning| say(format_args!("warning: {warning}")));
        if !self.rebuilt.is_empty() {
            let row = |each: &Rebuilt| [each.range.to_string(), each.survivor.clone(), each.span.to_string()];
            say_table(["RANGE", "SURVIVOR", "KEYS"], self.rebuilt.iter().map(row));
        }
        for span in &self.lost {
            say(format_args!("warning: NO COPY IS LEFT of the keys {span}; only a backup has them"));
        }
        say(format_args!("{} of {} signatures", self.signers.len(), self.signers_needed));
        self.signers.iter().for_each(|key| say(format_args!("  {key}")));
    }
}

fn suppose_amended(sketch: &mut Sketch<'_>, next: &Charter) -> Result<()> {
    match sketch.suppose_amended(next) {
        Err(refusal @ Refusal::StillHoldsCopies { .. }) => {
            bail!("{refusal}, or if it is down, wait until `countersign status` shows it dead")
        }
        outcome => Ok(outcome?),
    }
}

fn span_of(map: &Map, range: RangeId) -> SpanText {
    (&map.span(range).unwrap_or_default()).into()
}
