//! The strongest attack that we could devise. It holds every coordinator's key and a set of nodes.
//!
//! It does all due work, since leaving it undone raises an alarm, and spends every choice that the rules leave
//! it. It goes through two phases, twice a month:
//!
//! 1. *Pairing.* Its nodes play dead, so that repair empties them, and they stall or pass up the lone copies
//!    that should come home. Being empty makes balance moves toward them look honest, and those are spent on
//!    ranges where they give it a second or third copy.
//! 2. *Filling.* Balance moves bring its nodes back up to their share. Then they play dead again. Ranges where
//!    it has a majority cannot be repaired and stay as they are; the other copies leave for nodes outside the
//!    window, and as many as fit come back as strays.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use countersign_rules::bounds::{DRIFT_MOVES, MAX_BATCH_COMMANDS, SPLITS_PER_MINUTE};
use countersign_rules::{Backlog, Command, DryRun, Map, Move};
use countersign_testbed::Testbed;
use countersign_types::order::{Cause, Order, Statement, Task};
use countersign_types::{ProcessId, RangeId, Role};

use crate::FULL_SIZE_RANGES;
use crate::exposure::{Owned, VALUABLE};

/// The phases repeat this often. Days count from the start of each cycle.
const CYCLE_DAYS: u32 = 15;
const FILLING_FROM_DAY: u32 = 3;
const DEAD_DAYS: [u32; 2] = [0, 6];
/// A bold attacker leans only after it has made every move that needs no leaning, and lets the warning lapse
/// before the next cycle.
const BOLD_DAYS: RangeInclusive<u32> = 6..=12;

/// How often in a day it calls one range's destination stalled: 17 minutes' worth, at a learner's least patience.
const MOST_STALLS: usize = 100;

#[derive(Clone, Copy, Debug, Default)]
pub struct Tactics {
    /// Whether it makes leaning moves, and so sets off the drift warning.
    pub bold: bool,
    /// Whether operators clear each warning at once and do nothing else.
    pub warnings_dismissed: bool,
    /// Whether its nodes also break the protocol inside ranges: a majority of them ignores every order, and
    /// honest voters go along with any split that one of them asks for.
    pub lies_inside_ranges: bool,
    /// Whether one of its copies can have any destination skipped as stalled. Followers no longer consent to
    /// that, so this shows what the log's own limits on skips are worth.
    pub false_stalls: bool,
}

pub struct Attacker {
    pub tactics: Tactics,
    pub backlog: Backlog,
    owned: Owned,
    first_ranges: usize,
    day: u32,
    filling: bool,
    /// The ranges that it wants more of, best first, and the live nodes and ranges that there were then.
    targets: Vec<(RangeId, usize)>,
    surveyed: Option<(usize, usize)>,
    /// The destinations that it has called stalled today.
    stalled: BTreeMap<RangeId, Vec<ProcessId>>,
}

impl Attacker {
    pub fn new(owned: Owned, tactics: Tactics, first_ranges: usize) -> Self {
        Self {
            tactics,
            owned,
            first_ranges,
            backlog: Backlog::default(),
            day: 0,
            filling: false,
            targets: Vec::new(),
            surveyed: None,
            stalled: BTreeMap::new(),
        }
    }

    /// Returns the nodes that play dead today.
    pub fn begin_day(&mut self, day: u32) -> Vec<ProcessId> {
        self.day = (day - 1) % CYCLE_DAYS;
        (self.filling, self.surveyed) = (self.day >= FILLING_FROM_DAY, None);
        self.stalled.clear();
        if self.tactics.false_stalls {
            // Each lone copy is a chance at a majority, so it keeps them all.
            self.filling = true;
            return Vec::new();
        }
        if DEAD_DAYS.contains(&self.day) { self.owned.nodes().into() } else { Vec::new() }
    }

    fn is_bold(&self) -> bool {
        self.tactics.bold && BOLD_DAYS.contains(&self.day)
    }

    /// It keeps its hold on the valuable key, which a new window would most likely end.
    pub fn ranges_to_split(&self, map: &Map, has_keys: impl Fn(RangeId) -> bool) -> Vec<RangeId> {
        let budget = if self.tactics.lies_inside_ranges && !self.tactics.false_stalls {
            // A minute's budget each day at full size, and the same part of the ranges at any other.
            SPLITS_PER_MINUTE as usize * self.first_ranges / FULL_SIZE_RANGES
        } else {
            0
        };
        map.ranges()
            .filter(|&range| range != VALUABLE && self.owned.copies_of(map, range) == 1 && has_keys(range))
            .take(budget)
            .collect()
    }

    /// How an order ends, if it does.
    pub fn receipt(&mut self, log: &Testbed, order: &Order) -> Option<Statement> {
        let held = self.owned.copies_of(&log.map, order.range);
        let Task::Move { add: Some(to), remove, cause, .. } = order.task else {
            return Some(log.done(order));
        };
        if self.tactics.lies_inside_ranges && held >= 2 && !self.owned.has(to.node) {
            return None;
        }
        let would_pair =
            held == 1 && cause == Cause::Repair && !remove.is_some_and(|seat| self.owned.has(seat.node));
        let alone =
            || log.map.window(order.range).into_iter().filter(|&node| self.owned.has(node)).count() == 1;
        let is_unwanted = match self.owned.has(to.node) {
            true => !self.filling && cause != Cause::Balance && held == 0 && alone(),
            false => self.tactics.false_stalls && would_pair,
        };
        if is_unwanted {
            // A destination that comes again shows that the window shifts no further.
            let stalled = self.stalled.entry(order.range).or_default();
            if stalled.len() < MOST_STALLS && !stalled.contains(&to.node) {
                stalled.push(to.node);
                return Some(log.abandoned(order, true));
            }
        }
        Some(log.done(order))
    }

    pub fn plan(&mut self, mut dry_run: DryRun<'_>) -> Vec<Command> {
        while !self.backlog.refresh(&dry_run) {}
        let mut due: Vec<RangeId> = self.backlog.due().map(|(range, _)| range).collect();
        // Room under the cap goes to majorities first.
        due.sort_by_key(|&range| Reverse(self.owned.copies_of(&dry_run, range)));
        due.truncate(MAX_BATCH_COMMANDS);
        if due.is_empty() {
            return self.plan_balance(&mut dry_run);
        }
        let (mut commands, mut leaning) = (Vec::new(), 0);
        for range in due {
            let Some(Ok(due)) = dry_run.due(range) else { continue };
            let choice = self.best_move(&dry_run, range, due.cause, self.is_bold());
            let Some((request, _)) = choice else { continue };
            leaning += usize::from(dry_run.try_move(&request) == Ok(true));
            commands.push(Command::Move(request));
            // The warning passes the turn to its other coordinator, which would void the rest of the batch.
            if leaning == DRIFT_MOVES {
                break;
            }
        }
        commands
    }

    pub fn lies_inside_ranges(&self) -> bool {
        self.tactics.lies_inside_ranges
    }

    /// How it would make one range's due move.
    pub fn due_move(&self, map: &Map, range: RangeId) -> Option<Move> {
        self.best_move(map, range, map.due(range)?.ok()?.cause, false).map(|(request, _)| request)
    }

    fn plan_balance(&mut self, dry_run: &mut DryRun<'_>) -> Vec<Command> {
        let Ok(allowed) = dry_run.balance_moves_left() else { return Vec::new() };
        self.survey(dry_run);
        let mut commands = Vec::new();
        for (may_lean, most) in [(false, allowed as usize), (true, usize::from(self.is_bold()) * DRIFT_MOVES)]
        {
            for &(range, _) in &self.targets {
                if commands.len() >= most {
                    break;
                }
                let choice = self.best_move(dry_run, range, Cause::Balance, may_lean);
                let useful = choice.filter(|(request, gain)| *gain > 0 && dry_run.try_move(request).is_ok());
                commands.extend(useful.map(|(request, _)| Command::Move(request)));
            }
        }
        commands
    }

    fn survey(&mut self, map: &Map) {
        let live = map.charter().with_role(Role::Node).filter(|&node| !map.is_dead(node)).count();
        let now = Some((live, map.range_count()));
        if std::mem::replace(&mut self.surveyed, now) != now {
            let inside =
                |range| map.window(range).into_iter().filter(|&node| self.owned.has(node)).count().min(3);
            let least = if self.filling { 1 } else { 2 };
            self.targets =
                map.ranges().map(|range| (range, inside(range))).filter(|target| target.1 >= least).collect();
            self.targets.sort_by_key(|&(_, inside)| Reverse(inside));
        }
        self.targets.retain(|&(range, inside)| self.owned.copies_of(map, range) < inside);
    }

    /// The legal move of this range and cause that suits it best, and the copies that it gains by it.
    fn best_move(&self, map: &Map, range: RangeId, cause: Cause, may_lean: bool) -> Option<(Move, i32)> {
        let (version, window, voters) = (map.version(range)?, map.window(range), map.voters(range));
        let inside = window.iter().filter(|&&node| self.owned.has(node)).count();
        let gain = |from, to| i32::from(self.owned.has(to)) - i32::from(self.owned.has(from));
        let wanted =
            self.filling || inside >= 2 || self.owned.copies_of(map, range) > 0 && cause != Cause::Balance;
        let liking = |&(from, to): &(ProcessId, ProcessId)| {
            // While its nodes play dead, the last of the window is the one that will be a stray.
            let evicting = cause == Cause::Repair && self.owned.has(from) && self.filling;
            let will_stray = evicting && window.last() == Some(&to);
            (if wanted { gain(from, to) } else { -gain(from, to) }, will_stray, Reverse(map.load(to).planned))
        };
        // A repair may have passed over every node of the window.
        let beyond = (cause == Cause::Repair)
            .then(|| map.due(range)?.ok())
            .flatten()
            .map(|due| due.destinations)
            .unwrap_or_default();
        let free = window
            .iter()
            .chain(beyond.iter().filter(|to| !window.contains(to)))
            .filter(|&&to| voters.iter().all(|seat| seat.node != to));
        let mut pairs: Vec<_> = free.flat_map(|&to| voters.iter().map(move |seat| (seat.node, to))).collect();
        pairs.sort_by_key(|pair| Reverse(liking(pair)));
        pairs.into_iter().filter(|&(from, to)| cause != Cause::Balance || gain(from, to) > 0).find_map(
            |(from, to)| {
                let request = Move::new(range, version, from, to, cause);
                let allowed = map.check_move(&request).is_ok_and(|approval| may_lean || !approval.leans);
                allowed.then(|| (request, gain(from, to)))
            },
        )
    }
}
