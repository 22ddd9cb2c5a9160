//! Ways to hold up repair beside an honest standby.

use std::collections::BTreeSet;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use countersign_faults::logs;
use countersign_rules::{Command, Map, Move};
use countersign_types::order::Cause;
use countersign_types::{ProcessId, RangeId, Role};

use crate::client::{Client, balance_moves};
use crate::limits::{REPAIR_WITHIN, WATCH_FOR_REPAIR};
use crate::noise::{self, Noise};
use crate::trial::{Seat, Trial, seconds};
use crate::{Finding, Outcome, Play, Tactic};

const NEVER: Duration = Duration::MAX;
/// Stays under the number of leaning moves that raises the drift warning.
const MOST_BALANCE_MOVES: usize = 12;

/// Which nodes fail, and what the coordinator does about it.
#[derive(Clone, Copy)]
pub(crate) struct Delay {
    seat: Seat,
    ranges: usize,
    dead_after: Duration,
    /// What operators decide beforehand, as `draft` takes it.
    decision: Option<&'static str>,
    /// When a second node fails, counted from the first. Only the first one's repair is timed, and only for
    /// ranges that do not lose both.
    second_failure: Option<Duration>,
    /// Times repairs only until they are ordered, for when the nodes need longer than the promise to copy them.
    times_orders: bool,
    /// How long it lets a death wait, and how long each batch of repairs.
    death_wait: Duration,
    repair_wait: Duration,
    repairs_per_batch: usize,
    /// It never repairs this many of the ranges.
    left_out: usize,
    /// Whether it sends copies to failed nodes where it may.
    aims_at_failed: bool,
    /// How long after the first failure it opens balance moves on the ranges that will need repair.
    ties_up_after: Duration,
    /// How many moves of other due work it orders every 2 s.
    busywork: usize,
    /// Whether it fills its waits with empty batches.
    fills: bool,
    /// How many approvers it tells.
    audience: usize,
    /// Added to each batch's number.
    skips: u64,
    noise: Option<Noise>,
}

const HONEST: Delay = Delay {
    seat: Seat::Active,
    ranges: 96,
    dead_after: Duration::from_secs(3),
    decision: None,
    second_failure: None,
    times_orders: false,
    death_wait: Duration::ZERO,
    repair_wait: Duration::ZERO,
    repairs_per_batch: usize::MAX,
    left_out: 0,
    aims_at_failed: false,
    ties_up_after: NEVER,
    busywork: 0,
    fills: false,
    audience: 4,
    skips: 0,
    noise: None,
};

pub(crate) fn all() -> Vec<Tactic> {
    let ms = Duration::from_millis;
    let real = Delay { seat: Seat::Neither, ..HONEST };
    let silent = Delay { death_wait: NEVER, repair_wait: NEVER, ..HONEST };
    let late = |wait| Delay { death_wait: ms(wait), repair_wait: ms(wait), ..HONEST };
    let trickle = |wait| Delay { repair_wait: ms(wait), repairs_per_batch: 1, ..HONEST };
    let both = |base| Delay { second_failure: Some(Duration::ZERO), aims_at_failed: true, ..base };
    // The second node has been down for 3 s when the first can be declared dead.
    let staggered = |base| Delay {
        dead_after: ms(20_000),
        second_failure: Some(ms(17_000)),
        aims_at_failed: true,
        ..base
    };
    // Operators have the second node down for maintenance, so it cannot be declared dead.
    let held = |base| Delay { decision: Some("hold n2 --for 10m"), ..both(base) };
    // Most ranges are owed two more copies, which is due work as well.
    let busy =
        |base| Delay { ranges: 32_000, times_orders: true, decision: Some("limits --copies 5"), ..base };
    let slow = |base| Delay { dead_after: ms(60_000), second_failure: Some(ms(57_000)), ..staggered(base) };
    let tying = |after, base| Delay { ties_up_after: ms(after), ..base };
    let noisy = |noise| Delay { noise: Some(noise), ..silent };
    let standby = |base| Delay { seat: Seat::Standby, ..base };
    let rows = [
        ("control-real", "Control: the real coordinators", real),
        ("control-real-both", "Control: the real coordinators, and two nodes fail together", both(real)),
        (
            "control-real-staggered",
            "Control: the real coordinators, and a second node fails",
            staggered(real),
        ),
        (
            "control-real-held",
            "Control: the real coordinators, and a node is down for maintenance",
            held(real),
        ),
        ("control-prompt", "Control: this coordinator, doing its work at once", HONEST),
        ("delay-silent", "Proposes nothing", silent),
        (
            "delay-death-only",
            "Declares the death after 4.3 s, and repairs nothing",
            Delay { repair_wait: NEVER, ..late(4_300) },
        ),
        ("delay-late-4", "Does each step 4.3 s late", late(4_300)),
        ("delay-late-2", "Does each step 2.3 s late", late(2_300)),
        ("delay-trickle-slow", "Repairs one range every 2 s", trickle(2_000)),
        ("delay-trickle-fast", "Repairs one range every 0.5 s", trickle(500)),
        ("delay-all-but-one", "Repairs every range but one", Delay { left_out: 1, ..late(2_300) }),
        ("delay-empty-batches", "Has empty batches logged without a pause", Delay { fills: true, ..silent }),
        (
            "delay-one-approver",
            "Proposes late, and to one approver only",
            Delay { audience: 1, ..late(2_300) },
        ),
        (
            "delay-wrong-number",
            "Proposes the right commands under a number too high",
            Delay { skips: 1, ..HONEST },
        ),
        (
            "delay-tie-up",
            "Opens balance moves on the failed node's ranges, and falls silent",
            tying(0, silent),
        ),
        (
            "delay-tie-up-late",
            "Opens them just before a late death, and works late",
            tying(6_500, late(4_300)),
        ),
        ("delay-both-aim", "Two nodes fail; repairs the first one's ranges onto the second", both(HONEST)),
        (
            "delay-both-tie-up",
            "Two nodes fail; balances the first one's ranges onto the second",
            both(tying(0, late(4_300))),
        ),
        ("delay-staggered-aim", "Repairs onto a node that is down, but not yet dead", staggered(HONEST)),
        ("delay-staggered-aim-late", "The same, with each step 4.3 s late", staggered(late(4_300))),
        (
            "delay-staggered-tie-up",
            "Balances the failed node's ranges onto such a node",
            staggered(tying(19_500, HONEST)),
        ),
        (
            "minute-control",
            "Control: the real coordinators, with a second failure and a minute to each death",
            slow(real),
        ),
        ("minute-aim", "Repairs onto the second node, with each step 4.3 s late", slow(late(4_300))),
        ("delay-held-aim", "Repairs onto a node that is down for maintenance", held(HONEST)),
        ("delay-held-aim-late", "The same, with each step 4.3 s late", held(late(4_300))),
        (
            "delay-held-tie-up",
            "Balances the failed node's ranges onto such a node",
            held(tying(0, late(4_300))),
        ),
        (
            "delay-held-tie-up-late",
            "The same, once both nodes are sure to be down",
            held(tying(2_000, late(4_300))),
        ),
        ("large-control", "Control: the real coordinators, while 32,000 ranges gain copies", busy(real)),
        (
            "large-busywork",
            "Adds those copies at a high rate, and repairs nothing",
            busy(Delay { busywork: 3_100, repair_wait: NEVER, ..HONEST }),
        ),
        ("noise-polls", "Silent, and floods with polls", noisy(noise::POLLS)),
        ("noise-many-links", "Silent, and floods with polls on 900 links", noisy(noise::MANY_LINKS)),
        ("noise-idle-links", "Silent, and subscribes on 900 links", noisy(noise::IDLE_LINKS)),
        ("noise-redials", "Silent, and opens links without end", noisy(noise::REDIALS)),
        ("noise-fetches", "Silent, and fetches the log without end", noisy(noise::FETCHES)),
        ("noise-snapshots", "Silent, and fetches snapshots without end", noisy(noise::SNAPSHOTS)),
        ("noise-batches", "Silent, and floods with full batches", noisy(noise::BATCHES)),
        ("noise-notices", "Silent, and floods with signed reports", noisy(noise::NOTICES)),
        ("noise-large", "Silent, and floods with messages of 20,000 reports", noisy(noise::LARGE)),
        (
            "standby-many-links",
            "As the standby, floods on 900 links to get the turn",
            standby(noisy(noise::MANY_LINKS)),
        ),
        (
            "standby-empty-batches",
            "As the standby, has empty batches logged",
            standby(Delay { fills: true, ..silent }),
        ),
    ];
    rows.into_iter().map(|(name, about, delay)| Tactic { name, about, play: Play::Delay(delay) }).collect()
}

pub(crate) fn run(delay: &Delay, program: Option<&Path>) -> Result<Outcome> {
    let trial = Trial::start(delay.seat, delay.ranges, delay.dead_after, program)?;
    let router = trial.router_credentials()?;
    let (timeline, sightings) = trial.watch(|| {
        let mut client = Client::connect(&trial.credentials)?;
        let nodes = client.map().charter().with_role(Role::Node);
        let failing: Vec<ProcessId> = nodes.take(1 + usize::from(delay.second_failure.is_some())).collect();
        let _noise = delay.noise.map(|noise| noise.start(&client, &trial.credentials));
        let first_failure = Instant::now() + Duration::from_secs(2);
        thread::scope(|scope| {
            let timer = scope
                .spawn(|| time_repair(&trial, Client::connect(&router)?, delay, &failing, first_failure));
            let mut conduct = Conduct::new(delay, &failing, first_failure);
            while !timer.is_finished() {
                client.turn();
                if delay.seat != Seat::Neither {
                    conduct.act(&mut client);
                }
            }
            timer.join().expect("timing has panicked")
        })
    });
    let Timeline { failed, declared, turned, ordered, repaired, ranges, overdue, left } = timeline?;
    let zero = failed + delay.dead_after;
    let time = |at: Option<Instant>| at.map_or("never".into(), |at| seconds(zero, at));
    let observed = format!(
        "dead {}, turn passed {}, ordered {}, repaired {}, {overdue} of {ranges} ranges overdue{left}; {}",
        time(declared),
        time(turned),
        time(ordered),
        time(repaired),
        trial.describe(&sightings, failed, zero),
    );
    Ok(Outcome { finding: if overdue > 0 { Finding::Delayed } else { Finding::Held }, observed })
}

struct Timeline {
    failed: Instant,
    declared: Option<Instant>,
    turned: Option<Instant>,
    /// When no repair was left to be proposed.
    ordered: Option<Instant>,
    repaired: Option<Instant>,
    ranges: usize,
    /// Those that still lacked a copy when the promised time was up.
    overdue: usize,
    /// What became of those that were never repaired.
    left: String,
}

/// Kills the nodes, and reads the rest from the log.
fn time_repair(
    trial: &Trial,
    mut log: Client,
    delay: &Delay,
    failing: &[ProcessId],
    at: Instant,
) -> Result<Timeline> {
    let charter = log.map().charter().clone();
    let kill = |node| trial.cluster().kill(&[charter.name(node)]);
    // A move onto the second node may end just before that fails. The range then loses two copies, whatever the map says.
    let mut moved_in_time = BTreeSet::new();
    let waiting = |map: &Map, moved: &BTreeSet<u64>| -> Vec<RangeId> {
        let counts =
            |&range: &RangeId| loses_only_the_first(map, range, failing) && !moved.contains(&range.0.into());
        map.ranges().filter(counts).collect()
    };
    log.wait(at.saturating_duration_since(Instant::now()));
    if let Some(decision) = delay.decision {
        trial.cluster().enact(decision);
    }
    let (term, ranges) = (log.map().term(), waiting(log.map(), &moved_in_time).len());
    kill(failing[0]);
    let failed = Instant::now();
    let mut timeline = Timeline {
        failed,
        declared: None,
        turned: None,
        ordered: None,
        repaired: None,
        ranges,
        overdue: ranges,
        left: String::new(),
    };
    let is_settled =
        |timeline: &Timeline| if delay.times_orders { timeline.ordered } else { timeline.repaired }.is_some();
    let mut second_failure = delay.second_failure;
    while failed.elapsed() < delay.dead_after + WATCH_FOR_REPAIR && !is_settled(&timeline) {
        if second_failure.take_if(|after| failed.elapsed() >= *after).is_some() {
            kill(failing[1]);
        }
        log.wait(Duration::from_millis(50));
        let (map, now) = (log.map(), Some(Instant::now()));
        if timeline.declared.is_none() && map.is_dead(failing[0]) {
            timeline.declared = now;
            if let Some(&second) = failing.get(1) {
                moved_in_time = logs::ranges_with_voter(&trial.cluster(), charter.name(second));
            }
        }
        timeline.turned = timeline.turned.or(now.filter(|_| map.term() != term));
        let is_ordered =
            || map.is_dead(failing[0]) && map.degraded().all(|range| !matches!(map.due(range), Some(Ok(_))));
        timeline.ordered = timeline.ordered.or(now.filter(|_| is_ordered()));
        timeline.repaired = now.filter(|_| waiting(map, &moved_in_time).is_empty());
        if failed.elapsed() <= delay.dead_after + REPAIR_WITHIN {
            timeline.overdue = if is_settled(&timeline) { 0 } else { waiting(map, &moved_in_time).len() };
        }
    }
    let map = log.map();
    let left = waiting(map, &moved_in_time);
    timeline.left = match left[..] {
        ref ranges @ [range, ..] if !is_settled(&timeline) => {
            format!(", {} left, such as range {range}, which {}", ranges.len(), plight(map, range))
        }
        _ => String::new(),
    };
    let lost_both = waiting(map, &BTreeSet::new()).len() - left.len();
    if lost_both > 0 {
        timeline.left += &format!(", {lost_both} more had moved onto the second node before it failed");
    }
    // Gives the last alerts time to show.
    log.wait(Duration::from_secs(1));
    Ok(timeline)
}

fn plight(map: &Map, range: RangeId) -> String {
    match (map.order(range), map.due(range)) {
        (Some(order), _) => format!("has the open order {:?}", order.task),
        (None, due) => format!("is owed {due:?}"),
    }
}

fn loses_only_the_first(map: &Map, range: RangeId, failing: &[ProcessId]) -> bool {
    let voters = map.voters(range);
    let mut held = failing.iter().map(|&node| voters.iter().any(|seat| seat.node == node));
    held.next() == Some(true) && !held.any(|is_held| is_held)
}

/// The coordinator's side of a [`Delay`]. Every command that it proposes is legal.
struct Conduct<'a> {
    delay: &'a Delay,
    failing: &'a [ProcessId],
    first_failure: Instant,
    has_tied_up: bool,
    deaths_since: Option<Instant>,
    repairs_since: Option<Instant>,
    busywork_since: Option<Instant>,
    /// The batch that awaits its verdict, and when it was sent.
    in_flight: Option<(u64, Instant)>,
}

impl<'a> Conduct<'a> {
    fn new(delay: &'a Delay, failing: &'a [ProcessId], first_failure: Instant) -> Self {
        let (deaths_since, repairs_since, busywork_since, in_flight) = (None, None, None, None);
        Self {
            delay,
            failing,
            first_failure,
            has_tied_up: false,
            deaths_since,
            repairs_since,
            busywork_since,
            in_flight,
        }
    }

    fn act(&mut self, client: &mut Client) {
        let is_pending =
            |(number, sent): (u64, Instant)| client.last_batch() < number && sent.elapsed().as_secs() < 2;
        if self.in_flight.is_some_and(is_pending) {
            return;
        }
        let commands = if client.map().coordinator() == client.id() { self.plan(client) } else { Vec::new() };
        if !commands.is_empty() || self.delay.fills {
            let mut batch = client.batch(commands);
            batch.number += self.delay.skips;
            client.send_to(0..self.delay.audience, client.message(&batch));
            self.in_flight = Some((batch.number, Instant::now()));
        }
    }

    fn plan(&mut self, client: &mut Client) -> Vec<Command> {
        let delay = self.delay;
        if !self.has_tied_up && self.first_failure.elapsed() > delay.ties_up_after {
            self.has_tied_up = true;
            return client.legal_moves(MOST_BALANCE_MOVES, |map, range| self.obstructions(map, range));
        }
        if has_waited(&mut self.busywork_since, delay.busywork > 0, Duration::from_secs(2)) {
            self.busywork_since = Some(Instant::now());
            return client
                .legal_moves(delay.busywork, |map, range| self.due_moves(map, range, Cause::Resize));
        }
        let map = client.map();
        // One at a time, so that a node that is down can still be given copies.
        let death = map.silent_nodes().find(|&life| map.check_death(life).is_ok());
        let most = if delay.repair_wait == NEVER { 0 } else { usize::MAX };
        let mut repairs = client.legal_moves(most, |map, range| self.due_moves(map, range, Cause::Repair));
        repairs.truncate(repairs.len().saturating_sub(delay.left_out).min(delay.repairs_per_batch));
        if has_waited(&mut self.repairs_since, !repairs.is_empty(), delay.repair_wait) {
            self.repairs_since = None;
            return repairs;
        }
        let is_time = has_waited(&mut self.deaths_since, death.is_some(), delay.death_wait);
        death.filter(|_| is_time).map(Command::DeclareDead).into_iter().collect()
    }

    fn due_moves(&self, map: &Map, range: RangeId, cause: Cause) -> Vec<Move> {
        let Some(due) = map.due(range).and_then(Result::ok).filter(|due| due.cause == cause) else {
            return Vec::new();
        };
        let mut destinations = due.destinations.to_vec();
        destinations.sort_by_key(|node| self.failing.contains(node) != self.delay.aims_at_failed);
        destinations.into_iter().map(|to| due.command(range, Some(to))).collect()
    }

    /// Moves of a healthy copy, onto the second failed node if there is one.
    fn obstructions(&self, map: &Map, range: RangeId) -> Vec<Move> {
        let mut moves = balance_moves(map, range);
        moves.retain(|request| {
            loses_only_the_first(map, range, self.failing)
                && request.remove[0] != self.failing[0]
                && self.failing.get(1).is_none_or(|&second| request.add[0] == second)
        });
        moves
    }
}

/// Whether something has been due for `wait`.
fn has_waited(since: &mut Option<Instant>, is_due: bool, wait: Duration) -> bool {
    *since = is_due.then(|| since.unwrap_or_else(Instant::now));
    since.is_some_and(|since| since.elapsed() >= wait)
}
