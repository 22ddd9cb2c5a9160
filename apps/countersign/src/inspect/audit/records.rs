//! The log as an operator reads it: what was asked, by whom, who countersigned, and what came of it.

use std::time::SystemTime;

use anyhow::{Context, Result};
use countersign_chain::{Auditor, Lineage, Replayed};
use countersign_credentials::units;
use countersign_rules::{Applied, Command, Entry, Event, Move, Rebuild, Verdict};
use countersign_types::acts::Act;
use countersign_types::charter::Endorsed;
use countersign_types::order::{Ending, Seat, Task};
use countersign_types::{
    Charter, ClusterId, Height, Member, Millis, ProcessId, PublicKey, RangeId, Signable, Version,
};
use serde::Serialize;

use super::acts;
use crate::decide::diff;
use crate::output::{date, say, say_table, word};

pub const OPERATOR: &str = "operator:";
pub const USER: &str = "user:";

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Listing (each of these implies --list)")]
pub struct Filter {
    /// List every command and event, with who proposed it and who signed it
    #[arg(long)]
    list: bool,
    /// Only what concerns this range
    #[arg(long, value_name = "NUMBER")]
    range: Option<u32>,
    /// Only what concerns this process, operator or user:NAME, and what they proposed or signed
    #[arg(long, value_name = "NAME")]
    node: Option<String>,
    /// Only what this coordinator or operator proposed, or this key or user:NAME purged or read
    #[arg(long, value_name = "NAME")]
    proposer: Option<String>,
    /// Only from this time on: a UTC time such as 2027-01-05T12:00:00Z, or an age such as 2h. The replay begins at the last checkpoint before it
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    pub since: Option<Millis>,
    /// Only before this time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<Millis>,
}

pub(super) fn parse_time(text: &str) -> Result<Millis> {
    let ago = units::parse_time(text).ok().and_then(|age| SystemTime::now().checked_sub(age));
    let time = ago.or(humantime::parse_rfc3339_weak(text).ok());
    let time = time.context("give a UTC time such as 2027-01-05T12:00:00Z, or an age such as 2h")?;
    Ok(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as Millis)
}

impl Filter {
    pub fn is_wanted(&self) -> bool {
        self.list
            || self.range.is_some()
            || self.names().next().is_some()
            || self.since.or(self.until).is_some()
    }

    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.node.iter().chain(&self.proposer)
    }

    /// How the member that is asked about was first listed, if that was in the genesis, which is no block.
    pub fn founding(&self, first: &Charter) -> Option<Record> {
        let id = first.by_name(self.node.as_ref()?)?;
        let member @ Member { name, .. } = first.member(id)?;
        let deed = Deed {
            action: "enrolled",
            ranges: Vec::new(),
            nodes: vec![name.clone()],
            detail: diff::newcomer(member, first.site(id)),
        };
        let (proposed_by, signed_by) = Default::default();
        let record = Record {
            height: 0,
            time_ms: 0,
            deed,
            outcome: Outcome::Happened,
            reason: None,
            proposed_by,
            signed_by,
            act: None,
        };
        Some(record).filter(|record| self.admits(record))
    }

    pub fn admits(&self, record: &Record) -> bool {
        let Record { deed, proposed_by, signed_by, .. } = record;
        let has = |names: &[String], wanted: &str| {
            names.iter().any(|name| name.strip_prefix(OPERATOR).unwrap_or(name) == wanted)
        };
        self.range.is_none_or(|range| deed.ranges.contains(&RangeId(range)))
            && self
                .node
                .as_ref()
                .is_none_or(|node| [&deed.nodes, proposed_by, signed_by].iter().any(|names| has(names, node)))
            && self.proposer.as_ref().is_none_or(|proposer| has(proposed_by, proposer))
            && (self.since.unwrap_or(0)..self.until.unwrap_or(Millis::MAX)).contains(&record.time_ms)
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Record {
    pub height: Height,
    pub time_ms: Millis,
    #[serde(flatten)]
    pub deed: Deed,
    pub outcome: Outcome,
    /// Why the rules refused it. The log keeps the reasons for the first few in each batch.
    pub reason: Option<String>,
    /// A coordinator, operators, or the key that purged or read. Empty for what follows from nodes' and approvers' own evidence.
    pub proposed_by: Vec<String>,
    /// The approvers who certified its block.
    pub signed_by: Vec<String>,
    #[serde(skip)]
    pub act: Option<Act>,
}

impl Record {
    /// What was asked and what came of it, such as `move approved`, or else what happened.
    pub fn headline(&self) -> String {
        match self.outcome {
            Outcome::Happened => self.deed.action.to_owned(),
            outcome => format!("{} {}", self.deed.action, word(&outcome)),
        }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Deed {
    pub action: &'static str,
    pub ranges: Vec<RangeId>,
    pub nodes: Vec<String>,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Outcome {
    Approved,
    Refused,
    /// Refused, and illegal already at the head on which it was planned.
    Illegal,
    /// Not a request, but something that the log records.
    Happened,
}

pub fn of(auditor: &Auditor, Replayed { block, entries, applied }: &Replayed) -> Vec<Record> {
    let (header, lineage) = (&block.certified.header, auditor.ledger().lineage());
    let (names, signed_by) = (Names(lineage.newest()), auditor.signers(block));
    let mut records = Vec::new();
    let mut add = |deed, (outcome, reason), proposed_by| {
        let (height, time_ms, signed_by) = (header.height, header.time_ms, signed_by.clone());
        records.push(Record { height, time_ms, deed, outcome, reason, proposed_by, signed_by, act: None });
    };

    let mut verdicts = applied.verdicts.iter();
    for entry in entries {
        if let Entry::Batch(batch) = entry
            && let Some(verdict) = verdicts.next()
        {
            for (position, command) in (0..).zip(&batch.value.commands) {
                add(
                    names.command(command),
                    judge(command, position, verdict, applied),
                    names.all([batch.signer]),
                );
            }
        } else if let Some((deed, operators)) = names.decision(entry, lineage, header.charter) {
            add(deed, (Outcome::Approved, None), operators);
        }
    }
    for order in &applied.orders {
        if let Task::Split { at, child } = &order.task {
            let detail = format!("keys from \"{}\" on become range {child}", at.escape_ascii());
            add(
                names.deed("split", [order.range, *child], [], detail),
                (Outcome::Approved, None),
                Vec::new(),
            );
        }
        if let Task::Absorb { upper, .. } = &order.task {
            let detail = format!("range {} takes over the keys of range {}", order.range, upper.range);
            add(
                names.deed("merge", [order.range, upper.range], [], detail),
                (Outcome::Approved, None),
                Vec::new(),
            );
        }
    }
    for event in &applied.events {
        add(names.event(event), (Outcome::Happened, None), Vec::new());
    }
    for entry in entries {
        let Entry::DatedStatements(signed) = entry else { continue };
        for act in signed.value.record.iter().flat_map(|record| &record.acts) {
            let (deed, proposed_by) = acts::describe(act, signed.signer, lineage);
            let (height, time_ms, signed_by) = (header.height, header.time_ms, signed_by.clone());
            let (outcome, act) = (Outcome::Happened, Some(act.clone()));
            records.push(Record {
                height,
                time_ms,
                deed,
                outcome,
                reason: None,
                proposed_by,
                signed_by,
                act,
            });
        }
    }
    records
}

fn judge(
    command: &Command,
    position: u32,
    verdict: &Verdict,
    applied: &Applied,
) -> (Outcome, Option<String>) {
    if let Some(refused) = verdict.refused.iter().find(|refused| refused.position == position) {
        let outcome = if refused.guilty { Outcome::Illegal } else { Outcome::Refused };
        return (outcome, Some(refused.refusal.to_string()));
    }
    // A verdict lists only some of its refusals. If it left any out, the block's results tell which.
    let all_listed = verdict.refused.len() as u32 == verdict.stale + verdict.guilty;
    let approved = all_listed
        || match command {
            Command::Move(wanted) => {
                applied.orders.iter().any(|o| grants(wanted, o.range, o.version, &o.task))
            }
            Command::DeclareDead(life) => applied.events.contains(&Event::Died(life.node)),
            Command::Amend(charter) => applied.events.contains(&Event::Amended(charter.value.number)),
            Command::DeleteRange(_) | Command::CreateRange { .. } => false,
        };
    (if approved { Outcome::Approved } else { Outcome::Refused }, None)
}

fn grants(wanted: &Move, range: RangeId, version: Version, task: &Task) -> bool {
    // The second copy of a pair is the rules' choice.
    let same = |seats: &[Seat], nodes: &[ProcessId]| seats.iter().take(1).map(|seat| &seat.node).eq(nodes);
    (range, version, task.cause()) == (wanted.range, wanted.version, Some(wanted.cause))
        && same(task.arriving(), &wanted.add)
        && same(task.leaving(), &wanted.remove)
}

/// Only those whose signatures hold, since whoever submits a decision can add others to it.
fn operators<T: Signable>(decision: &Endorsed<T>, cluster: &ClusterId, charter: &Charter) -> Vec<String> {
    let signers = charter.operators.iter().filter(|key| decision.is_signed_by(cluster, key));
    signers.map(|key| operator_name(key, charter)).collect()
}

/// The same for a waiver, split or merge. An amendment may come before it in the same block.
fn deciders<T: Signable>(decision: &Endorsed<T>, lineage: &Lineage, number: u32) -> Vec<String> {
    let mut charters = [number, number.saturating_add(1)].into_iter().map(|number| lineage.as_of(number));
    let signers =
        |of: Charter| Some(operators(decision, &decision.decision_scope(lineage.cluster(), &of)?, &of));
    charters.find_map(signers).unwrap_or_default()
}

pub fn operator_name(key: &PublicKey, charter: &Charter) -> String {
    format!("{OPERATOR}{}", charter.operator_names.get(key).cloned().unwrap_or_else(|| format!("{key:?}")))
}

/// Puts the log's numbers into words.
struct Names<'a>(&'a Charter);

impl Names<'_> {
    fn all(&self, ids: impl IntoIterator<Item = ProcessId>) -> Vec<String> {
        ids.into_iter().map(|id| self.0.name(id).to_owned()).collect()
    }

    fn deed(
        &self,
        action: &'static str,
        ranges: impl IntoIterator<Item = RangeId>,
        nodes: impl IntoIterator<Item = ProcessId>,
        detail: impl Into<String>,
    ) -> Deed {
        Deed { action, ranges: ranges.into_iter().collect(), nodes: self.all(nodes), detail: detail.into() }
    }

    fn command(&self, command: &Command) -> Deed {
        match command {
            Command::Move(Move { range, version, add, remove, cause }) => {
                let [to, from] = [add, remove].map(|nodes| self.all(nodes.clone()).join(" "));
                let detail = format!("{}: add [{to}], remove [{from}], at version {version}", word(cause));
                self.deed("move", [*range], remove.iter().chain(add).copied(), detail)
            }
            Command::DeclareDead(life) => self.deed("declare-dead", [], [life.node], ""),
            Command::DeleteRange(range) => self.deed("delete-range", [*range], [], ""),
            Command::CreateRange { start, voters } => {
                self.deed("create-range", [], voters.clone(), format!("from \"{}\"", start.escape_ascii()))
            }
            Command::Amend(charter) => {
                self.deed("amend", [], [], format!("charter {}", charter.value.number))
            }
        }
    }

    /// An operators' decision in a block of the charter `number`, and who signed it.
    fn decision(&self, entry: &Entry, lineage: &Lineage, number: u32) -> Option<(Deed, Vec<String>)> {
        let cluster = lineage.cluster();
        let amendment = |action, next: &Charter| {
            let was = lineage.as_of(next.number.saturating_sub(1));
            let mut deed =
                self.deed(action, [], diff::members(&was, next), diff::between(&was, next).join("; "));
            for (of, other) in [(&was, next), (next, &was)] {
                let is_changed = |key: &&PublicKey| {
                    !other.operators.contains(key)
                        || of.operator_names.get(key) != other.operator_names.get(key)
                };
                deed.nodes.extend(of.operators.iter().filter(is_changed).map(|key| operator_name(key, of)));
            }
            (deed, was)
        };
        Some(match entry {
            Entry::Amendment(it) => {
                let (deed, was) = amendment("amend", &it.value);
                match it.change(&was) {
                    Some(change) => (deed, operators(&change, &cluster, &was)),
                    None => (deed, operators(it, &cluster, &was)),
                }
            }
            Entry::Epoch(it) => {
                let (deed, was) = amendment("epoch", &it.value.charter);
                (deed, operators(it, &cluster, &was))
            }
            Entry::Waiver(it) => {
                let deed = self.deed("waive", [], it.value.nodes.iter().map(|life| life.node), "");
                (deed, deciders(it, lineage, number))
            }
            Entry::Rebuild(it) => {
                let (ranges, survivors): (Vec<_>, Vec<_>) = it.value.ranges.iter().copied().unzip();
                // An amendment may come before it in the same block.
                let charters = [number, number.saturating_add(1)].map(|number| lineage.as_of(number));
                let signers = charters.iter().map(|of| operators(it, &Rebuild::scope(cluster, of), of));
                (self.deed("rebuild", ranges, survivors, ""), signers.rev().max_by_key(Vec::len)?)
            }
            Entry::Split(it) => {
                let deed = self.deed(
                    "ask-split",
                    [it.value.range],
                    [],
                    format!("at \"{}\"", it.value.at.escape_ascii()),
                );
                (deed, deciders(it, lineage, number))
            }
            Entry::Unpin(it) => {
                let deed = self.deed("allow-merge", it.value.ranges.iter().copied(), [], "");
                (deed, deciders(it, lineage, number))
            }
            Entry::Merge(it) => {
                let detail = format!("ordered until {}", date(it.value.until_ms));
                let deed = self.deed("allow-merge", it.value.ranges.iter().copied(), [], detail);
                (deed, deciders(it, lineage, number))
            }
            Entry::Batch(_)
            | Entry::Statements(_)
            | Entry::DatedStatements(_)
            | Entry::Testimony(_)
            | Entry::Draw { .. }
            | Entry::Report(_) => {
                return None;
            }
        })
    }

    fn event(&self, event: &Event) -> Deed {
        match *event {
            Event::Died(node) => self.deed("died", [], [node], ""),
            Event::Revived(node) => self.deed("revived", [], [node], ""),
            Event::Amended(number) => self.deed("amended", [], [], format!("charter {number} is in force")),
            Event::Finished { range, ending: Ending::Moved, removed, added } => {
                let [to, from] = [added, removed].map(|node| self.all(node).concat());
                let detail = format!("added [{to}], removed [{from}]");
                self.deed("moved", [range], removed.into_iter().chain(added), detail)
            }
            Event::Finished { range, ending: Ending::Split { child, .. }, .. } => {
                self.deed("divided", [range, child], [], "")
            }
            Event::Finished { range, ending: Ending::Merged { upper }, .. } => {
                self.deed("merged", [range, upper], [], "")
            }
            Event::Finished { range, ending: Ending::Abandoned { .. }, .. } => {
                self.deed("abandoned", [range], [], "")
            }
            Event::Stalled { range, node } => self.deed("stalled", [range], [node], ""),
            Event::Adopted(range) => {
                self.deed("adopted", [range], [], "membership from the other branch of a fork")
            }
            Event::Rebuilt { old, new, survivor } => {
                self.deed("rebuilt", [old, new], [survivor], "possible data loss")
            }
            Event::Turned { from, to, why } => self.deed(
                "turned",
                [],
                [from, to],
                format!("the first ({}) lost its turn to the second", word(&why)),
            ),
            Event::Drift { coordinator, ref nodes } => {
                self.deed("drift", [], nodes.clone(), format!("steered by {}", self.0.name(coordinator)))
            }
        }
    }
}

pub fn show(records: &[Record]) {
    let rows = records.iter().map(
        |Record { height, time_ms, deed, outcome, reason, proposed_by, signed_by, .. }| {
            [
                height.to_string(),
                if *height == 0 { String::new() } else { date(*time_ms) },
                deed.action.to_owned(),
                deed.ranges.iter().map(RangeId::to_string).collect::<Vec<_>>().join(" "),
                deed.nodes.join(" "),
                word(outcome),
                proposed_by.join(" "),
                signed_by.join(" "),
                reason.as_ref().map_or(deed.detail.clone(), |reason| format!("{} ({reason})", deed.detail)),
            ]
        },
    );
    say_table(
        [
            "BLOCK",
            "TIME",
            "ACTION",
            "RANGES",
            "NODES",
            "OUTCOME",
            "PROPOSED BY",
            "SIGNED BY AT LEAST",
            "DETAIL",
        ],
        rows,
    );
    say("");
}

#[cfg(test)]
mod tests {
    use countersign_testbed::Testbed;
    use countersign_types::order::{Cause, Order};

    use super::*;

    #[test]
    fn the_end_of_a_move_names_the_dead_voter_that_went_in_place_of_its_source() {
        let mut log = Testbed::new(8, 8, 400);
        let map = &log.map;
        let moves_of = |range| {
            let (remove, cause) = (map.voters(range)[0].node, Cause::Balance);
            let to = move |node| Move {
                range,
                version: 0,
                add: vec![node].into(),
                remove: vec![remove].into(),
                cause,
            };
            map.window(range).into_iter().map(to)
        };
        let wanted = map.ranges().flat_map(moves_of).find(|it| map.check_move(it).is_ok()).unwrap();
        let (dead, destination) = (map.voters(wanted.range)[1], wanted.add[0]);
        let mut order = log.propose(vec![Command::Move(wanted)]).orders.remove(0);
        log.kill(&[dead.node]);
        let Order { task: Task::Move { remove, .. }, .. } = &mut order else { panic!() };
        *remove = Some(dead);

        let events = log.close([log.done(&order)]).events;
        let names = Names(log.map.charter());
        let deed = names.event(&events[0]);
        assert_eq!((deed.action, deed.nodes), ("moved", names.all([dead.node, destination])));
    }
}
