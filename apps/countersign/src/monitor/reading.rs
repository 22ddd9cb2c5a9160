//! All that the approvers said at one time, and the problems that it shows.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::Result;
use countersign_credentials::units::parse_time;
use countersign_gateway::users;
use countersign_types::block::QUORUM;
use countersign_types::report::Kind;
use countersign_types::status::{NodeState, NodeStatus};
use countersign_types::wire::waits::Waits;
use countersign_types::{Millis, Role, Standing};

use super::limits::{CERTIFICATE_WARNING, FEED_BEHIND_MS, OLD_KEY_QUIET, STANDBY_BEHIND_MS, STUCK_LOCK_MS};
use super::meanings::*;
use super::problem::{self, Meaning, Problem, listed};
use crate::inspect::alerts::{self, Checked};
use crate::inspect::{NotYetKnown, Overview, Panel};
use crate::output::date;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Recent {
    /// Alerts are never deleted, so each counts as a problem for this long after its last report, unless it is dealt with
    #[arg(long, value_name = "TIME", default_value = "15m", value_parser = parse_time)]
    alerts_within: Duration,
}

impl Recent {
    pub fn includes(self, alert: &Checked, now_ms: Millis) -> bool {
        // A process that runs with an old key keeps dialling, so this one has been dealt with once its reports stop.
        let within = if alert.kind == Kind::ReplacedKey {
            self.alerts_within.min(OLD_KEY_QUIET)
        } else {
            self.alerts_within
        };
        !alert.ended && Duration::from_millis(now_ms.saturating_sub(alert.last_seen_ms)) < within
    }
}

/// How approvers end the reason that they give for a hold.
const HELD_OFF: &str = "held off their death for maintenance";

pub struct Reading {
    /// When the status was asked for. No figure is older, however long the answers took.
    pub asked: Instant,
    pub time_ms: Millis,
    pub overview: Overview,
    pub alerts: Vec<Checked>,
    pub dead_after_ms: Millis,
    /// The silent nodes that may not be declared dead, since they are in maintenance, and until when.
    pub holds: BTreeMap<String, Millis>,
    /// The nodes whose drain has ended, whether or not they still run.
    pub drained: BTreeSet<String>,
    /// The approvers, racks and sites whose loss would stop failover.
    pub weak_points: Vec<String>,
    pub is_fenced: bool,
    /// By router.
    pub waits: BTreeMap<String, Waits>,
}

/// What to say in place of a reading that could not be taken.
pub fn no_answer(error: &anyhow::Error) -> Problem {
    if error.is::<NotYetKnown>() {
        return JUST_STARTED
            .found("The approvers have just started, so the cluster's state is not known yet.");
    }
    NO_ANSWER
        .found("The approvers do not answer, so the cluster's state is not known.")
        .with_detail(format!("{error:#}"))
}

/// Whether its figures are current. Those of any other node are from its last heartbeat, however old.
pub fn is_heard(node: &NodeStatus) -> bool {
    matches!(node.state, NodeState::Live | NodeState::Draining)
}

impl Reading {
    pub fn take(panel: &mut Panel) -> Result<Self> {
        let alerts = alerts::gather(panel)?;
        let alerts = alerts::check(panel, &alerts)?;
        let (asked, time_ms) = (Instant::now(), countersign_net::now().unix_ms);
        let overview = Overview::ask_now(panel)?;
        let waits = super::waits::ask(panel, &overview);
        let charter = panel.charter();
        let away = overview.nodes.iter().filter(|node| node.state == NodeState::Suspect);
        let holds = away
            .filter_map(|node| charter.member(charter.by_name(&node.name)?))
            .filter(|member| member.maintenance_until_ms > time_ms)
            .map(|member| (member.name.clone(), member.maintenance_until_ms))
            .collect();
        let empty = overview.nodes.iter().filter(|node| node.copies == 0);
        let drained = empty
            .filter_map(|node| charter.member(charter.by_name(&node.name)?))
            .filter(|member| member.standing == Standing::Draining)
            .map(|member| member.name.clone())
            .collect();
        let is_down = |name: &str| overview.others.iter().any(|it| it.name == name && !it.live);
        let weak_points = super::failover::weak_points(charter, is_down);
        let (dead_after_ms, is_fenced) = (charter.limits.dead_after_ms, charter.seventh.is_fenced);
        Ok(Self {
            asked,
            time_ms,
            overview,
            alerts,
            dead_after_ms,
            holds,
            drained,
            weak_points,
            is_fenced,
            waits,
        })
    }

    /// Why repair cannot go on, apart from the holds that operators chose.
    pub fn obstacles(&self) -> Vec<&str> {
        let reasons = self.overview.blocked.iter().map(String::as_str);
        reasons.filter(|reason| self.holds.is_empty() || !reason.ends_with(HELD_OFF)).collect()
    }

    /// Whether its figures can be taken for the cluster's state. One approver alone may be lying or cut off.
    pub fn is_conclusive(&self) -> bool {
        self.overview.approvers.len() > 1
    }

    /// Alerts carry their own evidence, so they count even if the reading is not conclusive.
    pub fn problems(&self, recent: Recent) -> Vec<Problem> {
        let mut problems = Vec::from_iter(self.doubt());
        problems.extend(self.is_fenced.then(|| FENCED.found("Operators have fenced this cluster.")));
        if self.is_conclusive() {
            problems.extend(outages(&self.overview));
            let has_left = |node: &&NodeStatus| self.drained.contains(&node.name) && !is_heard(node);
            let (drained, in_use): (Vec<_>, _) = self.overview.nodes.iter().partition(has_left);
            problems.extend(nodes_down(&in_use, &self.holds));
            problems.extend(nodes_drained(&drained));
            problems.extend(nodes_held(&self.holds));
            problems.extend(conditions(&self.overview, &self.obstacles()));
            problems.extend(self.failover());
            problems.extend(router_faults(&self.overview, self.time_ms));
            problems.extend(super::waits::problems(&self.waits));
        }
        let sound = self.alerts.iter().filter(|alert| alert.evidence.is_some());
        let unsound = self.alerts.iter().find(|alert| alert.evidence.is_none());
        let alerts = sound.filter(|alert| recent.includes(alert, self.time_ms)).chain(unsound);
        problems.extend(alerts.map(Problem::from_alert));
        problem::sort(&mut problems);
        problems
    }

    /// Whether approvers are down, or so placed that one failure would leave too few.
    fn failover(&self) -> Option<Problem> {
        let down = self.overview.others.iter().filter(|it| it.role == Role::Approver && !it.live);
        let risk = listed(self.weak_points.iter())
            .map(|it| format!("Failover stops with the loss of any of: {it}."));
        match (listed(down.map(|it| &it.name)), risk) {
            (Some(down), Some(risk)) => {
                Some(APPROVERS_DOWN.found(format!("Approvers down: {down}.")).with_detail(risk))
            }
            (Some(down), None) => Some(APPROVERS_DOWN.found(format!("Approvers down: {down}."))),
            (None, risk) => risk.map(|risk| FAILOVER_AT_RISK.found(risk)),
        }
    }

    fn doubt(&self) -> Option<Problem> {
        let answering = &self.overview.approvers;
        if answering.len() < QUORUM {
            let names = listed(answering.iter().map(|approver| &approver.name))?;
            return Some(FEW_ANSWERS.found(format!("Of the approvers, only {names} answered.")));
        }
        hears_no_one(&self.overview).then(|| NOTHING_HEARD.found("The approvers hear no node and no router."))
    }
}

fn hears_router(overview: &Overview) -> bool {
    overview
        .others
        .iter()
        .any(|process| process.role == Role::Router && process.live && process.serving.is_some())
}

fn hears_no_one(overview: &Overview) -> bool {
    !hears_router(overview) && !overview.nodes.iter().any(is_heard)
}

/// The problems that mean that clients are not served.
fn outages(overview: &Overview) -> Vec<Problem> {
    let (ranges, stopped, failing) = (overview.ranges, overview.without_majority, overview.ranges_failing);
    // Approvers infer these two from silence, which proves nothing if they may be the ones cut off.
    let confirmed = failing > 0 || (overview.fresh && !hears_no_one(overview));
    let inferred = [
        (stopped > 0)
            .then(|| NO_MAJORITY.found(format!("{stopped} of {ranges} ranges have lost their majority."))),
        (!hears_router(overview)).then(|| NO_ROUTER.found("No router is running.")),
    ];
    let seen = (failing > 0).then(|| {
        let summary = format!("Routers report that requests fail in {failing} of {ranges} ranges.");
        REQUESTS_FAILING.found(summary).with_detail(overview.failures().join("\n"))
    });
    inferred.into_iter().flatten().map(|problem| Problem { confirmed, ..problem }).chain(seen).collect()
}

fn router_faults(overview: &Overview, now_ms: Millis) -> Vec<Problem> {
    let (mut problems, mut by_users) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for process in overview.others.iter().filter(|process| process.live) {
        let (name, Some(serving)) = (&process.name, &process.serving) else { continue };
        let mut add = |problem| problems.push(Problem { culprit: Some(name.clone()), ..problem });
        if !serving.reload_failures.is_empty() {
            let problem = RELOAD_FAILED.found(format!("{name} could not reload a file."));
            add(problem.with_detail(serving.reload_failures.join("\n")));
        }
        if let Some(cause) = &serving.log_failure {
            add(LOG_FAILING.found(format!("{name} cannot write its log.")).with_detail(cause));
        }
        if serving.users_digest == users::digest(&[]) {
            add(NO_USERS.found(format!("{name} has read a users file with no user in it.")));
        }
        by_users.entry(serving.users_digest).or_default().push(name);
        certificate_problem(name, serving.certificate_expires_unix_ms, now_ms).into_iter().for_each(&mut add);
        if serving.max_clients > 0 && serving.clients >= serving.max_clients {
            add(ROUTER_FULL
                .found(format!("{name} has all the {} clients that it can take.", serving.clients)));
        }
    }
    if by_users.len() > 1 {
        let mut groups: Vec<_> = by_users.into_values().collect();
        groups.sort_by_key(|names| (names.len(), names[0]));
        let groups: Vec<_> = groups.into_iter().filter_map(listed).collect();
        let summary = format!("Routers differ in their users: {}.", groups.join(" against "));
        problems.push(USERS_DIFFER.found(summary));
    }
    problems
}

pub fn certificate_problem(owner: &str, end_ms: Option<Millis>, now_ms: Millis) -> Option<Problem> {
    let (left, end) = (Duration::from_millis(end_ms?.saturating_sub(now_ms)), date(end_ms?));
    if left.is_zero() {
        return Some(CERTIFICATE_EXPIRED.found(format!("{owner}'s certificate expired at {end}.")));
    }
    (left < CERTIFICATE_WARNING)
        .then(|| CERTIFICATE_ENDING.found(format!("{owner}'s certificate expires at {end}.")))
}

/// One problem for each rack, since a rack's nodes usually fail for one cause.
fn nodes_down(nodes: &[&NodeStatus], holds: &BTreeMap<String, Millis>) -> Vec<Problem> {
    let is_down = |node: &&&NodeStatus| !is_heard(node) && !holds.contains_key(&node.name);
    let mut racks = BTreeMap::<_, Vec<_>>::new();
    // Ordering by length first puts r2 before r10.
    nodes.iter().for_each(|&node| racks.entry((node.rack.len(), &node.rack)).or_default().push(node));
    let describe = |((_, rack), members): ((_, &String), Vec<&NodeStatus>)| {
        let down: Vec<_> = members.iter().filter(is_down).map(|node| &node.name).collect();
        let (names, count, all) = (listed(down.iter().copied())?, down.len(), members.len());
        let summary = match count {
            _ if count == all => format!("Rack {rack} is down, with all its nodes ({names})."),
            1 => format!("Node {names} is down, in rack {rack}."),
            _ => format!("{count} of the {all} nodes in rack {rack} are down ({names})."),
        };
        let silent_s = members.iter().filter(is_down).map(|node| node.silent_ms / 1000).min()?;
        let since = format!(
            "{rack}: silent for at least {}",
            humantime::format_duration(Duration::from_secs(silent_s))
        );
        Some((
            count < all,
            Problem { rack: Some(rack.clone()), ..NODES_DOWN.found(summary).with_detail(since) },
        ))
    };
    let mut problems: Vec<_> = racks.into_iter().filter_map(describe).collect();
    problems.sort_by_key(|&(is_partial, _)| is_partial);
    problems.into_iter().map(|(_, problem)| problem).collect()
}

fn nodes_drained(drained: &[&NodeStatus]) -> Option<Problem> {
    let names = listed(drained.iter().map(|node| &node.name))?;
    Some(NODES_DRAINED.found(format!("Drained and stopped, but not retired: {names}.")))
}

/// The nodes' counts are of different moments, so a range that a move hands over can be in neither's. Its copies know
/// better: if it stays without a leader, they report that they are behind, and it is no longer whole.
fn leaderless(overview: &Overview) -> u64 {
    let is_moving = overview.moves_open > 0 || overview.moves_per_minute > 0;
    if is_moving && overview.under_replicated == 0 {
        return 0;
    }
    overview.ranges.saturating_sub(overview.led()).saturating_sub(overview.without_majority)
}

fn nodes_held(holds: &BTreeMap<String, Millis>) -> Option<Problem> {
    let (names, end) = (listed(holds.keys())?, date(*holds.values().min()?));
    Some(NODES_HELD.found(format!("Away for maintenance, under a hold until {end}: {names}.")))
}

fn conditions(overview: &Overview, obstacles: &[&str]) -> Vec<Problem> {
    let when = |applies: bool, meaning: Meaning, summary: &str| applies.then(|| meaning.found(summary));
    let ranges = |count: u64, meaning: Meaning, what: &str| {
        when(count > 0, meaning, &format!("{what}: {count} of {}.", overview.ranges))
    };
    let named = |names: Option<String>, meaning: Meaning, what: &str| {
        Some(meaning.found(format!("{what}: {}.", names?)))
    };
    let nodes = |wanted: &dyn Fn(&NodeStatus) -> bool| {
        listed(overview.nodes.iter().filter(|node| wanted(node)).map(|node| &node.name))
    };
    let silent = |role| listed(overview.others.iter().filter(|p| p.role == role && !p.live).map(|p| &p.name));

    let found = [
        when(overview.forked, LOG_FORKED, "The command log has forked."),
        when(!overview.fresh, NO_QUORUM, "The approvers lack a quorum."),
        named(nodes(&|node| is_heard(node) && node.stats.disk_full), NODES_FULL, "Nodes with a full disk"),
        Some(overview.locks()).filter(|locks| locks.oldest_ms >= STUCK_LOCK_MS).map(|locks| {
            KEYS_LOCKED.found("A transaction across tags cannot end.").with_detail(locks.to_string())
        }),
        ranges(overview.restoring(), RESTORE_UNFINISHED, "Ranges with an unfinished restore"),
        named(
            listed(overview.unproved().map(|(name, ..)| name)),
            RESTART_UNPROVED,
            "Nodes whose copies wait after a restart",
        ),
        named(
            listed(overview.owing().map(|(name, ..)| name)),
            WRITES_MISSING,
            "Nodes whose copies lack writes that no voter gives them",
        ),
        named(
            listed(overview.single_sources().map(|(name, ..)| name)),
            ONE_SOURCE_LEFT,
            "Nodes whose copies can get their data from only one other",
        ),
        named(
            nodes(&|node| is_heard(node) && node.stats.lacks_page),
            NO_PAGE,
            "Nodes that cannot keep their page",
        ),
        named(
            nodes(&|node| is_heard(node) && node.stats.lacks_memory),
            MEMORY_SHORT,
            "Nodes with too little memory for their data",
        ),
        when(!obstacles.is_empty(), REPAIR_BLOCKED, "Repair is blocked.")
            .map(|problem| problem.with_detail(obstacles.join("\n"))),
        overview.feed_lag_ms().filter(|&ms| ms >= FEED_BEHIND_MS).map(|ms| {
            FEED_BEHIND
                .found("The change feed is behind.")
                .with_detail(format!("last archived {} s ago", ms / 1_000))
        }),
        overview
            .followed_ms()
            .filter(|&ms| ms < countersign_net::now().unix_ms.saturating_sub(STANDBY_BEHIND_MS))
            .map(|ms| {
                STANDBY_BEHIND
                    .found("This standby is behind.")
                    .with_detail(format!("it is at {}", crate::output::date(ms)))
            }),
        Some(overview.left_snapshots()).filter(|left| !left.is_empty()).map(|left| {
            SNAPSHOTS_LEFT
                .found(format!("Snapshots that were left open: {}.", left.len()))
                .with_detail(left.join("\n"))
        }),
        ranges(overview.under_replicated, SHORT_OF_COPIES, "Ranges short of healthy copies"),
        ranges(overview.short_of_racks, SHORT_OF_RACKS, "Ranges with two copies in one rack"),
        ranges(overview.short_of_sites, SHORT_OF_SITES, "Ranges with half their copies or more in one site"),
        named(
            nodes(&|node| !node.unreachable_from.is_empty()),
            NODES_UNREACHABLE,
            "Nodes that run, but that some routers or nodes cannot reach",
        ),
        super::room::problem(&overview.nodes),
        overview.dial.map(|dial| {
            CELLS_CHANGING.found("Ranges are following a change of cells.").with_detail(dial.to_string())
        }),
        named(nodes(&|node| node.slow), NODES_SLOW, "Slow nodes"),
        ranges(leaderless(overview), NO_LEADER, "Ranges between leaders"),
        named(silent(Role::Coordinator), COORDINATORS_DOWN, "Coordinators down"),
        named(silent(Role::Router), ROUTERS_DOWN, "Routers down"),
        named(nodes(&|node| overview.drift.contains(&node.name)), DRIFTING, "Copies were steered toward"),
        overview.old_rules().map(|_| {
            OLD_RULES.found(format!("The cluster still follows version {} of the rules.", overview.rules))
        }),
    ];
    found.into_iter().flatten().collect()
}

#[cfg(test)]
mod tests {
    use countersign_types::RulesVersion;
    use countersign_types::status::{ProcessStatus, Status};
    use countersign_types::wire::routers::Serving;

    use super::*;
    use crate::inspect::ApproverView;
    use crate::inspect::advice::Advice;
    use crate::monitor::problem::Health::{self, Critical, Unknown, Warning};
    use countersign_types::report::{Alert, Kind};

    const NOW_MS: Millis = 1_800_000_000_000;

    fn healthy() -> Overview {
        let node =
            NodeStatus { name: "n1".into(), state: NodeState::Live, leaders: 1, ..NodeStatus::default() };
        let router = |name: &str| ProcessStatus {
            name: name.into(),
            role: Role::Router,
            live: true,
            age_ms: Some(0),
            log_height: 0,
            version: None,
            serving: Some(Serving { max_clients: 9, ..Serving::default() }),
        };
        let (nodes, others) = (vec![node], vec![router("router1"), router("router2")]);
        let rules = RulesVersion::NEWEST.0;
        let approver = ApproverView {
            heard_of_standby: None,
            misses: Vec::new(),
            name: "a".into(),
            fresh: true,
            log_height: 0,
            log_after: 0,
            fetches_log: false,
            under_replicated: 0,
            alone_says: Vec::new(),
        };
        Overview {
            merged: Status { fresh: true, rules, ranges: 1, nodes, others, ..Status::default() },
            taken_at_ms: NOW_MS,
            approvers: vec![approver; 4],
        }
    }

    fn problems_after(change: fn(&mut Overview)) -> Vec<(String, Health)> {
        problems_beside(&[], change)
    }

    fn problems_beside(drained: &[&str], change: fn(&mut Overview)) -> Vec<(String, Health)> {
        let mut overview = healthy();
        change(&mut overview);
        let reading = Reading {
            asked: Instant::now(),
            time_ms: NOW_MS,
            overview,
            alerts: Vec::new(),
            dead_after_ms: 1,
            holds: BTreeMap::new(),
            drained: drained.iter().map(|&name| name.into()).collect(),
            weak_points: Vec::new(),
            is_fenced: false,
            waits: BTreeMap::new(),
        };
        let problems = reading.problems(Recent { alerts_within: Duration::ZERO });
        problems.into_iter().filter(|it| it.confirmed).map(|it| (it.code, it.severity)).collect()
    }

    fn serving(overview: &mut Overview) -> &mut Serving {
        overview.merged.others[0].serving.as_mut().unwrap()
    }

    #[test]
    fn each_fault_alone_gives_its_problem_and_no_other() {
        assert_eq!(problems_after(|_| {}), []);
        type Case = (&'static str, Health, fn(&mut Overview));
        let cases: [Case; _] = [
            ("few-answers", Unknown, |it| it.approvers.truncate(2)),
            ("log-forked", Critical, |it| it.merged.forked = true),
            ("keys-locked", Critical, |it| it.merged.nodes[0].stats.oldest_lock_ms = STUCK_LOCK_MS),
            ("nodes-full", Critical, |it| it.merged.nodes[0].stats.disk_full = true),
            ("certificate-expired", Critical, |it| serving(it).certificate_expires_unix_ms = Some(NOW_MS)),
            ("restart-unproved", Critical, |it| it.merged.nodes[0].stats.unproved = Some((1, 1))),
            ("writes-missing", Critical, |it| it.merged.nodes[0].stats.owing = Some((1, 1))),
            ("one-source-left", Critical, |it| it.merged.nodes[0].stats.single_source = Some((1, 1))),
            ("no-page", Warning, |it| it.merged.nodes[0].stats.lacks_page = true),
            ("memory-short", Warning, |it| it.merged.nodes[0].stats.lacks_memory = true),
            ("router-full", Warning, |it| serving(it).clients = 9),
            ("routers-down", Warning, |it| it.merged.others[0].live = false),
            ("short-of-racks", Warning, |it| it.merged.short_of_racks = 1),
            ("short-of-sites", Warning, |it| it.merged.short_of_sites = 1),
            ("no-leader", Warning, |it| it.merged.nodes[0].leaders = 0),
            ("drifting", Warning, |it| it.merged.drift = vec!["n1".into()]),
        ];
        for (code, severity, change) in cases {
            assert_eq!(problems_after(change), [(code.to_owned(), severity)]);
        }
    }

    #[test]
    fn a_handover_in_a_move_is_no_problem_unless_the_range_stays_without_a_leader() {
        fn hand_over(it: &mut Overview) {
            (it.merged.moves_open, it.merged.nodes[0].leaders) = (1, 0);
        }
        assert_eq!(problems_after(hand_over), []);
        let lasting = problems_after(|it| {
            hand_over(it);
            it.merged.under_replicated = 1;
        });
        assert!(lasting.contains(&("no-leader".to_owned(), Warning)), "{lasting:?}");
    }

    #[test]
    fn a_drained_node_that_is_stopped_is_to_be_retired_and_not_restarted() {
        let stop = |it: &mut Overview| {
            it.merged.nodes.push(NodeStatus {
                name: "n2".into(),
                state: NodeState::Dead,
                ..Default::default()
            })
        };
        assert_eq!(problems_beside(&["n2"], stop), [("nodes-drained".to_owned(), Warning)]);
        assert_eq!(problems_after(stop), [("nodes-down".to_owned(), Warning)]);
    }

    #[test]
    fn approvers_that_hear_no_one_confirm_no_outage() {
        let problems = problems_after(|it| {
            it.merged.nodes[0].state = NodeState::Dead;
            it.merged.without_majority = 1;
            it.merged.others.iter_mut().for_each(|router| router.live = false);
        });
        assert!(problems.contains(&("nothing-heard".to_owned(), Unknown)), "{problems:?}");
        assert!(problems.iter().all(|&(_, severity)| severity != Critical), "{problems:?}");
    }

    #[test]
    fn an_alert_whose_evidence_does_not_hold_accuses_no_one() {
        let alert = Alert {
            kind: Kind::IllegalCommand,
            accusation: true,
            culprit: Some("c1".into()),
            count: 1,
            first_seen_ms: NOW_MS,
            last_seen_ms: NOW_MS,
            detail: String::new(),
            reporters: Vec::new(),
            evidence: None,
        };
        let advice = Advice::for_alert(alert.kind, None);
        let checked = Checked {
            alert,
            member: None,
            range: None,
            witness: "a1".into(),
            signers: Vec::new(),
            ended: false,
            advice,
        };
        let problem = Problem::from_alert(&checked);
        assert_eq!((&problem.code[..], problem.severity, problem.culprit), ("false-evidence", Warning, None));
    }
}
