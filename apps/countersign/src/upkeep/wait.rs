//! `countersign wait`.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use countersign_chain::Ledger;
use countersign_credentials::units::parse_time;
use countersign_rules::{Backlog, Map};
use countersign_types::order::{Cause, Task};
use countersign_types::status::{DialStatus, NodeState, NodeStatus, Pause};
use countersign_types::{Height, ProcessId, Standing};
use serde::Serialize;

use super::selection::Selection;
use crate::inspect::{Access, Overview, Panel};
use crate::limits::*;
use crate::output::{note, plain, say, say_json};

const VOTERS_NAMED: usize = 10;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Wait instead until the nodes that are named have been declared dead
    #[arg(long)]
    dead: bool,
    #[command(flatten)]
    nodes: Selection,
    /// Fail after this long [default: never]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    within: Option<Duration>,
    /// Print JSON at the end
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    access: Access,
}

/// Balance moves are left out, since they need never end.
#[derive(Debug, Default, Serialize)]
struct Progress {
    done: bool,
    /// Ranges with a move or a split that is open or due.
    ranges_to_move: u64,
    dial: Option<DialStatus>,
    copies_to_drain: u64,
    under_replicated: u64,
    without_leader: u64,
    not_dead: usize,
    moves_per_minute: u64,
    blocked: Vec<String>,
    /// No move may be possible for these, so they are not waited for.
    short_of_racks: u64,
    short_of_sites: u64,
}

pub fn run(Args { dead, nodes, within, json, access }: Args) -> Result<()> {
    ensure!(
        dead || nodes.is_empty(),
        "nodes are named only with --dead; leave them out to wait for all moves"
    );
    let (mut panel, started) = (access.connect()?, Instant::now());
    let (mut ledger, mut backlog) = (panel.ledger()?, Backlog::default());
    let doomed = dead.then(|| nodes.nodes(ledger.map().charter())).transpose()?;
    let (mut reported, mut drained_at) = (started, None);
    let progress = loop {
        let progress =
            Progress::measure(&mut panel, &mut ledger, (&mut backlog, &mut drained_at), doomed.as_deref())?;
        if progress.done || within.is_some_and(|within| started.elapsed() >= within) {
            break progress;
        }
        if reported.elapsed() >= REPORT_EVERY {
            reported = Instant::now();
            note(progress.summary());
        }
        std::thread::sleep(WATCH_EVERY);
    };
    if json {
        say_json(&progress);
    } else if progress.done {
        say(format_args!("done after {}{}", seconds(started.elapsed().as_secs()), progress.shortfall()));
    }
    ensure!(progress.done, "not done in time: {}; {}", progress.summary(), progress.advice(dead));
    Ok(())
}

impl Progress {
    fn measure(
        panel: &mut Panel,
        ledger: &mut Ledger,
        (backlog, drained_at): (&mut Backlog, &mut Option<Height>),
        doomed: Option<&[ProcessId]>,
    ) -> Result<Self> {
        let overview = Overview::ask(panel)?;
        panel.catch_up(ledger)?.iter().for_each(|block| backlog.note(&block.applied.touched));
        let map = ledger.map();
        while !backlog.refresh(map) {}
        let open =
            map.orders().filter(|order| !matches!(order.task, Task::Move { cause: Cause::Balance, .. }));
        let mut progress = Self {
            done: false,
            ranges_to_move: (open.count() + backlog.due().len()) as u64,
            dial: map.dial(),
            copies_to_drain: copies_to_drain(map),
            under_replicated: overview.under_replicated,
            without_leader: overview.ranges.saturating_sub(overview.led()),
            not_dead: doomed.into_iter().flatten().filter(|&&node| !map.is_dead(node)).count(),
            moves_per_minute: overview.moves_per_minute,
            blocked: overview.blocked.clone(),
            short_of_racks: overview.short_of_racks,
            short_of_sites: overview.short_of_sites,
        };
        let is_current =
            overview.fresh && [overview.charter, map.charter().number] == [panel.charter().number; 2];
        // A drained node erases its disk at its retirement only if it has seen the end of its drain.
        *drained_at = (progress.copies_to_drain == 0).then(|| drained_at.unwrap_or(ledger.head().height));
        let is_unaware =
            |node: &&NodeStatus| node.state == NodeState::Draining && Some(node.log_height) < *drained_at;
        let unaware = overview.nodes.iter().find(is_unaware).filter(|_| doomed.is_none());
        progress
            .blocked
            .extend(unaware.map(|node| format!("{} has yet to see the end of its drain", node.name)));
        progress.blocked.extend(commonest_voters(map).filter(|_| progress.moves_per_minute == 0));
        progress.done = match doomed {
            Some(_) => progress.not_dead == 0,
            None => {
                is_current
                    && unaware.is_none()
                    && progress.dial.is_none()
                    && progress.work().iter().all(|&(count, _)| count == 0)
            }
        };
        Ok(progress)
    }

    fn work(&self) -> [(u64, &'static str); 5] {
        [
            (self.not_dead as u64, "nodes not declared dead"),
            (self.ranges_to_move, "ranges to move"),
            (self.copies_to_drain, "copies on draining nodes"),
            (self.under_replicated, "ranges short of healthy copies"),
            (self.without_leader, "ranges without a leader"),
        ]
    }

    fn shortfall(&self) -> String {
        let short = [
            (self.short_of_racks, "two copies in one rack"),
            (self.short_of_sites, "half their copies or more in one site"),
        ];
        let describe = |(count, what)| format!("; {count} ranges still have {what}");
        short.into_iter().filter(|&(count, _)| count > 0).map(describe).collect()
    }

    fn advice(&self, awaits_deaths: bool) -> &'static str {
        match self.dial.and_then(|dial| dial.pause) {
            Some(Pause::Held) if !awaits_deaths => "sign `draft cells --resume`, and `wait` again",
            _ => "the work goes on, so `wait` again",
        }
    }

    fn summary(&self) -> String {
        let left = self.work().into_iter().filter(|&(count, _)| count > 0);
        let mut parts: Vec<_> = left.map(|(count, what)| format!("{count} {what}")).collect();
        if let Some(dial) = self.dial {
            parts.push(dial.to_string());
        } else if let Some(left_s) =
            (60 * self.ranges_to_move).checked_div(self.moves_per_minute).filter(|&s| s > 0)
        {
            parts.push(format!("about {} left at {} moves a minute", seconds(left_s), self.moves_per_minute));
        }
        parts.extend(self.blocked.iter().map(|reason| format!("blocked: {}", plain(reason))));
        if parts.is_empty() {
            "the approvers have yet to confirm the newest charter".into()
        } else {
            parts.join(", ")
        }
    }
}

/// A majority that keeps its range against an order shows in no other way.
fn commonest_voters(map: &Map) -> Option<String> {
    let mut counts = BTreeMap::<ProcessId, usize>::new();
    let voters = map.orders().flat_map(|order| map.voters(order.range));
    voters.for_each(|seat| *counts.entry(seat.node).or_default() += 1);
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|&(_, count)| Reverse(count));
    let describe = |(node, count): &(ProcessId, usize)| format!("{} in {count}", map.charter().name(*node));
    let named = Vec::from_iter(counts.iter().take(VOTERS_NAMED).map(describe)).join(", ");
    let open = map.orders().len();
    (open > 0).then(|| {
        format!("{open} orders are open and none has ended lately; their commonest voters are {named}")
    })
}

fn copies_to_drain(map: &Map) -> u64 {
    let draining = map.charter().serving().filter(|(_, member)| member.standing == Standing::Draining);
    draining.map(|(node, _)| u64::from(map.load(node).held)).sum()
}

fn seconds(count: u64) -> humantime::FormattedDuration {
    humantime::format_duration(Duration::from_secs(count))
}

#[test]
fn an_end_of_the_moves_is_not_passed_off_as_safety() {
    assert_eq!(Progress::default().shortfall(), "");
    let crowded = Progress { short_of_racks: 4, ..Progress::default() };
    assert_eq!(crowded.shortfall(), "; 4 ranges still have two copies in one rack");
}

#[test]
fn a_held_dial_is_not_said_to_go_on() {
    let paused = |pause| Progress { dial: Some(DialStatus { per_mille: 5, pause }), ..Progress::default() };
    assert!(paused(Some(Pause::Held)).advice(false).contains("--resume"));
    assert!(paused(Some(Pause::Repair)).advice(false).contains("goes on"));
}

#[test]
fn the_voters_of_orders_that_stay_open_are_named() {
    let mut bed = countersign_testbed::Testbed::new(12, 12, 120);
    assert_eq!(commonest_voters(&bed.map), None);
    bed.amend(|charter| charter.members[5].standing = Standing::Draining);
    let held = bed.map.ranges_on(ProcessId(5));
    for &range in &held {
        let due = bed.map.due(range).unwrap().unwrap();
        bed.propose(vec![countersign_rules::Command::Move(
            due.command(range, due.destinations.first().copied()),
        )]);
    }
    assert!(commonest_voters(&bed.map).unwrap().contains(&format!("are n5 in {}, ", held.len())));
}
