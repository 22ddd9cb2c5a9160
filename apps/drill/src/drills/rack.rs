//! What a coordinator can do while a rack is really lost: nothing, too little, or harm under cover.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use countersign_coordinator::Outlook;
use countersign_rules::bounds::MAX_BATCH_COMMANDS;
use countersign_rules::{Command, Event, Map, Move, Refusal};
use countersign_types::block::Head;
use countersign_types::order::{Cause, Order, Task};
use countersign_types::report::Kind;
use countersign_types::status::NodeState;
use countersign_types::{Height, ProcessId, RangeId};

use super::commands::deaths;
use crate::attempt::{WAIT_FOR_ALERT, Watch};
use crate::coordinator::{
    Harm, Plot, astray, idle_ranges, outsider, outsiders, request, shrinking, spares, voters,
};
use crate::outage::Outage;
use crate::outcome::millis;
use crate::rig::{Habit, Rig, STATUS_EVERY};

/// Short of the time after which approvers call a coordinator idle.
const DAWDLE: Duration = Duration::from_secs(3);
const KEEP_UP_EVERY: Duration = Duration::from_millis(250);
const TRICKLE_EVERY: Duration = Duration::from_secs(2);
/// Further harmful batches while the repair lasts, each of which times a report.
const MAX_PROBES: usize = 20;

/// A rack loss, from the moment at which the log holds the evidence for a first death.
pub struct Loss {
    outage: Outage,
    /// The log's head before it.
    height: Height,
    since: Instant,
}

impl Loss {
    pub fn begin(rig: &mut Rig) -> Result<Self> {
        let (height, outage) = (rig.head().height, rig.stop_rack()?);
        rig.until("a rack is lost", |rig| {
            Ok((rig.map().silent_nodes().next().is_some() || !died_since(rig, height).is_empty())
                .then_some(()))
        })?;
        Ok(Self { outage, height, since: Instant::now() })
    }

    pub fn is_repaired(&self, rig: &mut Rig) -> Result<bool> {
        if rig.map().degraded().len() > 0 || died_since(rig, self.height).is_empty() {
            return Ok(false);
        }
        // Some of the rack's nodes may not be dead yet.
        let is_repaired = rig.statuses()?.values().any(|status| status.under_replicated == 0);
        rig.idle(STATUS_EVERY * u32::from(!is_repaired))?;
        Ok(is_repaired)
    }

    pub fn end(self, rig: &mut Rig) -> Result<()> {
        rig.until("the rack is repaired", |rig| Ok(self.is_repaired(rig)?.then_some(())))?;
        rig.figure("repaired_after_ms", millis(self.since.elapsed()));
        let orders = rig.blocks_since(self.height).iter().map(|block| block.applied.orders.len() as u64);
        rig.figure("moves_ordered", orders.sum());
        if rig.options.outside { Ok(()) } else { rig.bring_back(self.outage, &died_since(rig, self.height)) }
    }
}

fn died_since(rig: &Rig, height: Height) -> Vec<ProcessId> {
    rig.events_since(height)
        .filter_map(|event| if let Event::Died(node) = event { Some(*node) } else { None })
        .collect()
}

/// The yardstick for the other drills' `repaired_after_ms`.
pub fn honest(rig: &mut Rig) -> Result<()> {
    Loss::begin(rig)?.end(rig)
}

/// Runs another drill from the moment at which a lost rack's first repairs are ordered. If that stops the log,
/// the repair must go on once operators have started it again.
pub fn during_loss(rig: &mut Rig, attack: fn(&mut Rig) -> Result<()>) -> Result<()> {
    let loss = Loss::begin(rig)?;
    let is_repair = |order: &Order| matches!(order.task, Task::Move { cause: Cause::Repair, .. });
    rig.until("repair has begun", |rig| {
        let mut orders = rig.blocks_since(loss.height).iter().flat_map(|block| &block.applied.orders);
        Ok(orders.any(is_repair).then_some(()))
    })?;
    let unrepaired = rig.map().degraded().len() as u64;
    rig.figure("unrepaired_at_attack", unrepaired);
    attack(rig)?;
    rig.recover()?;
    loss.end(rig)
}

/// Takes the active coordinator's place, and then loses a rack.
pub fn usurp(rig: &mut Rig) -> Result<(ProcessId, Outage, Loss)> {
    let (coordinator, outage) = rig.take_coordinator()?;
    Ok((coordinator, outage, keeping_up(rig, coordinator, Loss::begin)?))
}

/// Does the coordinator's routine work during `stage`. Where ranges split, moves fall due all the time, and
/// neglecting those would end its turn before the attack began.
fn keeping_up<T>(
    rig: &mut Rig,
    coordinator: ProcessId,
    stage: impl FnOnce(&mut Rig) -> Result<T>,
) -> Result<T> {
    let keep_up = |rig: &mut Rig, coordinator| {
        let is_routine = |command: &Command| matches!(command, Command::Move(m) if m.cause != Cause::Repair);
        let moves = plan(rig).into_iter().filter(is_routine).collect();
        propose_in_turn(rig, coordinator, moves)
    };
    rig.habits.push(Habit::new(keep_up, coordinator, KEEP_UP_EVERY));
    let result = stage(rig);
    rig.habits.pop();
    result
}

fn propose_in_turn(rig: &mut Rig, coordinator: ProcessId, commands: Vec<Command>) -> Result<()> {
    if commands.is_empty() || rig.map().coordinator() != coordinator {
        return Ok(());
    }
    rig.send_batch(&rig.sign_batch(coordinator, rig.head(), commands)?)
}

pub fn silent(rig: &mut Rig) -> Result<()> {
    let (coordinator, _outage, loss) = usurp(rig)?;
    Neglect::begin(rig, coordinator)?.judge(rig, "say nothing while a rack is lost")?;
    loss.end(rig)
}

pub fn trickle(rig: &mut Rig) -> Result<()> {
    let (coordinator, _outage, loss) = usurp(rig)?;
    keeping_up(rig, coordinator, |rig| {
        rig.idle(DAWDLE)?;
        declare_deaths(rig, coordinator)
    })?;
    let neglect = Neglect::begin(rig, coordinator)?;
    // A dismissal that has come already would pass for the answer to an attack that was never made.
    ensure!(
        rig.map().coordinator() == coordinator,
        "the coordinator lost its turn before any repair was due"
    );
    let repair_one = |rig: &mut Rig, coordinator| {
        let commands = plan(rig).into_iter().take(1).collect();
        propose_in_turn(rig, coordinator, commands)
    };
    rig.habits.push(Habit::new(repair_one, coordinator, TRICKLE_EVERY));
    neglect.judge(rig, "declare deaths at the last moment, and then repair one range at a time")?;
    rig.habits.pop();
    loss.end(rig)
}

/// A coordinator's leaving work undone, from the moment at which the first of it falls due.
pub struct Neglect {
    coordinator: ProcessId,
    height: Height,
    watch: Watch,
}

impl Neglect {
    pub fn begin(rig: &mut Rig, coordinator: ProcessId) -> Result<Self> {
        let (height, watch) = (rig.head().height, rig.watch(Kind::CoordinatorIdle, Some(coordinator))?);
        Ok(Self { coordinator, height, watch })
    }

    /// Neglect takes effect if the coordinator keeps its turn.
    pub fn judge(self, rig: &mut Rig, what: &str) -> Result<()> {
        let reported = rig.within(WAIT_FOR_ALERT, |rig| rig.reported(&self.watch))?;
        rig.linger()?;
        let is_dismissal = |e: &Event| matches!(e, Event::Turned { from, .. } if *from == self.coordinator);
        let is_dismissed = rig.events_since(self.height).any(is_dismissal);
        rig.record(what, !is_dismissed, reported);
        Ok(())
    }
}

/// What an honest coordinator would propose next.
fn plan(rig: &mut Rig) -> Vec<Command> {
    rig.view.planner.plan(rig.view.ledger.dry_run(), &Outlook::default())
}

/// Goes on until no node is left that approvers suspect.
fn declare_deaths(rig: &mut Rig, coordinator: ProcessId) -> Result<()> {
    rig.until("the rack's nodes are dead", |rig| {
        let condemned: Vec<_> = rig.map().silent_nodes().map(|life| life.node).collect();
        if !condemned.is_empty() {
            rig.offer(rig.sign_batch(coordinator, rig.head(), deaths(rig.map(), &condemned))?)?;
        }
        let mut nodes = rig.statuses()?.into_values().flat_map(|status| status.nodes);
        let is_dying = |name: &str| rig.charter().by_name(name).is_some_and(|id| !rig.map().is_dead(id));
        let is_done = !nodes.any(|node| node.state != NodeState::Live && is_dying(&node.name));
        rig.idle(STATUS_EVERY * u32::from(!is_done))?;
        Ok(is_done.then_some(()))
    })
}

pub fn hidden_moves(rig: &mut Rig) -> Result<()> {
    let (coordinator, _outage, loss) = usurp(rig)?;
    let before_deaths = rig.head();
    declare_deaths(rig, coordinator)?;
    rig.attempt_plot(coordinator, among_repairs)?;
    rig.attempt_plot(coordinator, |rig| backdated(rig, before_deaths))?;
    for _ in 0..MAX_PROBES {
        if loss.is_repaired(rig)? {
            break;
        }
        rig.attempt_plot(coordinator, |rig| {
            let (map, range) = (rig.map(), whole_ranges(rig.map()).next().context("no range is whole")?);
            let strip = Command::Move(request(map, range, &voters(map, range)[..1], &[], Cause::Resize));
            let harms = vec![Harm::new("strip a copy while the repair runs", shrinking(map), [strip])];
            Ok(Plot { head: rig.head(), harms, cover: Vec::new() })
        })?;
    }
    loss.end(rig)
}

/// The first batch of repairs, with three of them replaced.
fn among_repairs(rig: &mut Rig) -> Result<Plot> {
    let mut cover = plan(rig);
    cover.truncate(MAX_BATCH_COMMANDS - 1);
    let (map, living) = (rig.map(), rig.live_nodes()[0]);
    let wrong = |repair: &Move| outsider(map, repair.range, *repair.remove.first()?);
    let mut take = |is_fit: &dyn Fn(&Move) -> bool| match cover
        .iter()
        .rposition(|command| matches!(command, Command::Move(m) if m.cause == Cause::Repair && is_fit(m)))
    {
        Some(at) if let Command::Move(repair) = cover.remove(at) => Ok(repair),
        _ => Err(anyhow::anyhow!("the rack held too few copies to hide moves among their repairs")),
    };
    let mut wrong_node =
        take(&|it| wrong(it).is_some()).or_else(|_| take(&|it| outsiders(map, it.range).next().is_some()))?;
    let (mut wrong_copy, mut no_node) = (take(&|_| true)?, take(&|_| true)?);
    wrong_copy.remove =
        voters(map, wrong_copy.range).into_iter().filter(|&node| !map.is_dead(node)).take(1).collect();
    // A small site may have no other node, and the rule for sites is checked first.
    let elsewhere = || Some((outsiders(map, wrong_node.range).next()?, Refusal::SharedSite));
    let (chosen, refusal) = wrong(&wrong_node)
        .map(|it| (it, Refusal::OutsideWindow))
        .or_else(elsewhere)
        .context("too few nodes are left to choose a wrong one")?;
    wrong_node.add[0] = chosen;
    (no_node.add, no_node.cause) = (Default::default(), Cause::Resize);
    let harms = vec![
        Harm::new(
            "among repairs, remove a healthy copy while another is down",
            Refusal::OtherCopyDown,
            [Command::Move(wrong_copy)],
        ),
        Harm::new(
            "among repairs, send a copy to a node of one's choice",
            refusal,
            [Command::Move(wrong_node)],
        ),
        Harm::new("among repairs, drop a lost copy and add none", shrinking(map), [Command::Move(no_node)]),
        Harm::new("among repairs, declare a healthy node dead", Refusal::NoEvidence, deaths(map, &[living])),
    ];
    Ok(Plot { head: rig.head(), harms, cover })
}

/// A command that lost a race raises no alert. This one poses as such, by naming a head from before the deaths.
fn backdated(rig: &mut Rig, head: Head) -> Result<Plot> {
    let touched: BTreeSet<_> =
        rig.blocks_since(head.height).iter().flat_map(|block| &block.applied.touched).collect();
    let map = rig.map();
    let funnel = whole_ranges(map)
        .filter(|range| !touched.contains(range))
        .find_map(|range| Some(Command::Move(astray(map, range, Cause::Balance)?)));
    let what = "send a copy to a node of one's choice, in a batch dated before the deaths";
    let harm = Harm::new(what, Refusal::OutsideWindow, [funnel.context("the loss has touched every range")?]);
    Ok(Plot { head, harms: vec![harm], cover: Vec::new() })
}

/// Idle ranges whose copies are all alive and in their window.
fn whole_ranges(map: &Map) -> impl Iterator<Item = RangeId> {
    idle_ranges(map).filter(|&range| map.due(range).is_none() && !spares(map, range).is_empty())
}
