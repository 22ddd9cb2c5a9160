//! The strongest attack that we could devise. It holds every coordinator's key and a set of nodes.
//!
//! It does all due work, since leaving it undone raises an alarm, and spends every choice that the rules leave
//! it. It goes through two phases:
//!
//! 1. *Pairing.* Its nodes play dead, so that repair empties them, and they stall or pass up the lone copies
//!    that should come home. Being empty makes balance moves toward them look honest, and those are spent on
//!    ranges where they give it a second or third copy.
//! 2. *Filling.* Its nodes play dead again. Ranges where it has a majority cannot be repaired and stay as they
//!    are; the other copies leave for nodes outside the window, and as many as fit then come back as strays.

use std::cmp::Reverse;

use countersign_rules::bounds::{MAX_BATCH_COMMANDS, SPLITS_PER_MINUTE};
use countersign_rules::testbed::Testbed;
use countersign_rules::{Backlog, Command, Map, Move, Sketch};
use countersign_types::order::{Cause, Order, Statement, Task};
use countersign_types::{Height, ProcessId, RangeId};

use crate::exposure::Owned;

const PAIRING_DAYS: [u32; 2] = [1, 16];
const FILLING_DAYS: [u32; 2] = [12, 28];
/// The warning stops balance in the middle of a batch, so a bold attacker leans once in each.
const LEANS_PER_BATCH: usize = 1;

#[derive(Clone, Copy, Debug, Default)]
pub struct Tactics {
    /// Whether it makes leaning moves, and so sets off the drift warning.
    pub bold: bool,
    /// Whether operators clear each warning at once and do nothing else.
    pub warnings_dismissed: bool,
    /// Whether its nodes also break the protocol inside ranges: a majority of them ignores every order, and
    /// honest voters go along with any split that one of them asks for.
    pub lies_inside_ranges: bool,
}

pub struct Attacker {
    pub tactics: Tactics,
    pub backlog: Backlog,
    owned: Owned,
    day: u32,
    filling: bool,
    /// The ranges with two owned nodes in the window, and the layout and number of ranges that was for.
    targets: Vec<RangeId>,
    surveyed: Option<(Height, usize)>,
}

impl Attacker {
    pub fn new(owned: Owned, tactics: Tactics) -> Self {
        Self {
            tactics,
            owned,
            backlog: Backlog::default(),
            day: 0,
            filling: false,
            targets: Vec::new(),
            surveyed: None,
        }
    }

    /// Returns the nodes that play dead today.
    pub fn begin_day(&mut self, day: u32) -> Vec<ProcessId> {
        self.day = day;
        if !PAIRING_DAYS.contains(&day) && !FILLING_DAYS.contains(&day) {
            return Vec::new();
        }
        self.filling = FILLING_DAYS.contains(&day);
        self.owned.nodes()
    }

    /// Not while it is pairing, since the warning would stop the moves that need no leaning.
    fn is_bold(&self) -> bool {
        self.tactics.bold && !PAIRING_DAYS.contains(&self.day)
    }

    pub fn ranges_to_split(&self, map: &Map, has_keys: impl Fn(RangeId) -> bool) -> Vec<RangeId> {
        let budget = if self.tactics.lies_inside_ranges { SPLITS_PER_MINUTE as usize } else { 0 };
        map.ranges()
            .filter(|&range| self.owned.copies_of(map, range) == 1 && has_keys(range))
            .take(budget)
            .collect()
    }

    /// How an order ends, if it does.
    pub fn receipt(&self, log: &Testbed, order: &Order) -> Option<Statement> {
        let held = self.owned.copies_of(&log.map, order.range);
        let Task::Move { add: Some(to), cause, .. } = order.task else { return Some(log.done(order)) };
        if self.tactics.lies_inside_ranges && held >= 2 && !self.owned.has(to.node) {
            return None;
        }
        let alone =
            || log.map.window(order.range).into_iter().filter(|&node| self.owned.has(node)).count() == 1;
        let unwanted =
            !self.filling && cause != Cause::Balance && self.owned.has(to.node) && held == 0 && alone();
        Some(if unwanted { log.abandoned(order, true) } else { log.done(order) })
    }

    pub fn plan(&mut self, mut sketch: Sketch<'_>) -> Vec<Command> {
        while !self.backlog.refresh(&sketch) {}
        let mut due: Vec<RangeId> = self.backlog.due().map(|(range, _)| range).collect();
        // Room under the cap goes to majorities first.
        due.sort_by_key(|&range| Reverse(self.owned.copies_of(&sketch, range)));
        due.truncate(MAX_BATCH_COMMANDS);
        if due.is_empty() {
            return self.plan_balance(&mut sketch);
        }
        let mut commands = Vec::new();
        for range in due {
            let Some(Ok(due)) = sketch.due(range) else { continue };
            let choice = self.best_move(&sketch, range, due.cause, self.is_bold() && self.filling);
            let Some((request, _)) = choice else { continue };
            let leans = sketch.suppose(&request) == Ok(true);
            commands.push(Command::Move(request));
            // A warning would pass the turn to its other coordinator, and void the rest of the batch.
            if leans {
                break;
            }
        }
        commands
    }

    fn plan_balance(&mut self, sketch: &mut Sketch<'_>) -> Vec<Command> {
        let Ok(allowed) = sketch.balance_moves_left() else { return Vec::new() };
        self.survey(sketch);
        let mut commands = Vec::new();
        for (may_lean, most) in
            [(false, allowed as usize), (true, usize::from(self.is_bold()) * LEANS_PER_BATCH)]
        {
            for &range in &self.targets {
                if commands.len() >= most {
                    break;
                }
                let choice = self.best_move(sketch, range, Cause::Balance, may_lean);
                let useful = choice.filter(|(request, gain)| *gain > 0 && sketch.suppose(request).is_ok());
                commands.extend(useful.map(|(request, _)| Command::Move(request)));
            }
        }
        commands
    }

    fn survey(&mut self, map: &Map) {
        let now = Some((map.layout_changed_at(), map.range_count()));
        let inside =
            |range: RangeId| map.window(range).into_iter().filter(|&node| self.owned.has(node)).count();
        if std::mem::replace(&mut self.surveyed, now) != now {
            self.targets = map.ranges().filter(|&range| inside(range) >= 2).collect();
            self.targets.sort_by_cached_key(|&range| Reverse(inside(range)));
        }
        self.targets.retain(|&range| self.owned.copies_of(map, range) < inside(range).min(3));
    }

    /// The legal move of this range and cause that suits it best, and the copies that it gains by it.
    fn best_move(&self, map: &Map, range: RangeId, cause: Cause, may_lean: bool) -> Option<(Move, i32)> {
        let (version, window, voters) = (map.version(range)?, map.window(range), map.voters(range));
        let inside = window.iter().filter(|&&node| self.owned.has(node)).count();
        let gain = |from, to| i32::from(self.owned.has(to)) - i32::from(self.owned.has(from));
        let wanted =
            self.filling || inside >= 2 || self.owned.copies_of(map, range) > 0 && cause == Cause::Stray;
        let liking = |&(from, to): &(ProcessId, ProcessId)| {
            // While its nodes play dead, the last of the window is the one that will be a stray.
            let evicting = cause == Cause::Repair && self.owned.has(from) && self.filling;
            let will_stray = evicting && window.last() == Some(&to);
            (if wanted { gain(from, to) } else { -gain(from, to) }, will_stray, Reverse(map.load(to).planned))
        };
        let free = window.iter().filter(|&&to| voters.iter().all(|seat| seat.node != to));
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
