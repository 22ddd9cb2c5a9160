//! `countersign can-stop`: judges by the copies that ranges really have, not by how racks ought to spread them.
//!
//! A process that hung or was restarted a moment ago still looks healthy by its last messages. So only those that
//! were heard after this command began are counted on.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use countersign_chain::Ledger;
use countersign_credentials::units::parse_time;
use countersign_gateway::users;
use countersign_rules::{Account, Copies, Map};
use countersign_types::block::QUORUM;
use countersign_types::status::{NodeState, NodeStatus};
use countersign_types::wire::routers::Serving;
use countersign_types::{Millis, ProcessId, RangeId, Role};
use serde_json::json;

use super::roll::lease;
use super::selection::Selection;
use crate::inspect::{Access, Overview, Panel};
use crate::limits::*;
use crate::output::{note, say, say_json};

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    processes: Selection,
    /// Wait up to this long for it to become safe
    #[arg(long, value_name = "TIME", default_value = "0s", value_parser = parse_time)]
    within: Duration,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    access: Access,
}

pub fn run(Args { processes, within, json, access }: Args) -> Result<()> {
    let mut panel = access.connect()?;
    let mut ledger = panel.ledger()?;
    let stopping = processes.members(ledger.map().charter())?;
    let reasons = await_safety(&mut panel, &mut ledger, &stopping, within)?;
    if json {
        say_json(&json!({ "safe": reasons.is_empty(), "reasons": reasons }));
    } else if reasons.is_empty() {
        say("safe to stop");
    }
    ensure!(reasons.is_empty(), "not safe to stop: {}; see `countersign status`", reasons.join("; "));
    Ok(())
}

/// Returns why the processes still cannot be stopped after that long, or nothing as soon as they can.
pub fn await_safety(
    panel: &mut Panel,
    ledger: &mut Ledger,
    stopping: &[ProcessId],
    within: Duration,
) -> Result<Vec<String>> {
    let (started, mut reasons) = (Instant::now(), Vec::new());
    loop {
        std::thread::sleep(LISTEN_FOR);
        let listened = started.elapsed();
        let mut latest = ask_objections(panel, ledger, started, stopping)?;
        latest.extend(lease::rival(panel)?);
        let is_news = std::mem::replace(&mut reasons, latest) != reasons;
        if reasons.is_empty() || listened >= within.max(ALL_HEARD_WITHIN) {
            return Ok(reasons);
        } else if is_news && listened < within {
            note(format_args!("waiting: {}", reasons.join("; ")));
        }
    }
}

/// Why the processes cannot be stopped now, counting only on those that have been heard since `started`.
pub(super) fn ask_objections(
    panel: &mut Panel,
    ledger: &mut Ledger,
    started: Instant,
    stopping: &[ProcessId],
) -> Result<Vec<String>> {
    panel.catch_up(ledger)?;
    let listened = started.elapsed();
    Ok(objections(ledger.map(), &Overview::ask(panel)?, listened, stopping))
}

/// The copies of the nodes that have been heard within `listened`.
pub fn heard_copies<'a>(
    map: &'a Map,
    overview: &'a Overview,
    listened: Duration,
    stopping: &[ProcessId],
) -> Copies<'a> {
    let charter = map.charter();
    let staying = |name: &str| charter.by_name(name).filter(|id| !stopping.contains(id));
    let is_up = |node: &&NodeStatus| {
        matches!(node.state, NodeState::Live | NodeState::Draining)
            && Duration::from_millis(node.silent_ms) < listened
    };
    let heard = overview.nodes.iter().filter(is_up).filter_map(|node| {
        let unreachable_from = node.unreachable_from.iter().filter_map(|name| staying(name)).collect();
        Some(Account { node: charter.by_name(&node.name)?, stats: &node.stats, unreachable_from })
    });
    Copies::new(map, heard)
}

fn objections(map: &Map, overview: &Overview, listened: Duration, stopping: &[ProcessId]) -> Vec<String> {
    let charter = map.charter();
    let staying = |name: &str| charter.by_name(name).filter(|id| !stopping.contains(id));
    let copies = heard_copies(map, overview, listened, stopping);
    let would_fail = |&range: &RangeId| !copies.can_lose(range, stopping);

    let mut reasons = Vec::new();
    let failing: Vec<_> = map.ranges().filter(would_fail).map(|range| range.to_string()).collect();
    if !failing.is_empty() {
        let named = failing[..failing.len().min(RANGES_NAMED)].join(" ");
        reasons.push(format!("{} ranges would lack a majority, such as {named}", failing.len()));
    }
    reasons.extend(unfetched_log(map, overview, stopping));
    reasons.extend(stranded_routers(map, overview, stopping));
    let approvers = || overview.approvers.iter().filter(|it| it.fresh && staying(&it.name).is_some());
    let has_quorum = |name: &String| {
        approvers().find(|it| it.name == *name).is_some_and(|own| {
            approvers().filter(|it| !own.misses.contains(&it.name) && !it.misses.contains(name)).count()
                >= QUORUM
        })
    };
    let reaches_quorum = |name: &String| {
        approvers().filter(|it| !it.misses.contains(name)).count() >= QUORUM.min(approvers().count())
    };
    let needs = [
        (Role::Approver, QUORUM, "fewer than three approvers would be left that hear each other"),
        (Role::Coordinator, 1, "no coordinator would be left that three approvers hear"),
        (Role::Router, 1, "no router would be left that reaches the nodes and takes clients"),
    ];
    let stops_a_router = stopping.iter().any(|&id| charter.role(id) == Some(Role::Router));
    for (role, needed, reason) in needs {
        let left = overview.others.iter().filter(|process| {
            let is_heard = process.age_ms.is_some_and(|ms| Duration::from_millis(ms) < listened);
            let works = process.live
                && is_heard
                && match role {
                    Role::Approver => has_quorum(&process.name),
                    Role::Coordinator => reaches_quorum(&process.name),
                    _ => true,
                };
            let stands_in = || {
                let serves =
                    process.serving.as_ref().is_some_and(|it| takes_clients(it, overview.taken_at_ms));
                role != Role::Router
                    || !stops_a_router
                    || (serves && reaches_every_range(map, overview, &process.name))
            };
            process.role == role && works && staying(&process.name).is_some() && stands_in()
        });
        if charter.with_role(role).next().is_some() && left.count() < needed {
            reasons.push(reason.to_owned());
        }
    }
    reasons
}

/// A new approver votes long before it has fetched the earlier log, and stands in for no other until it has.
pub fn unfetched_log(map: &Map, overview: &Overview, stopping: &[ProcessId]) -> Option<String> {
    let stops = |name: &str| map.charter().by_name(name).is_some_and(|id| stopping.contains(&id));
    let leaving = overview.approvers.iter().filter(|it| stops(&it.name)).min_by_key(|it| it.log_after)?;
    let mut staying = overview.approvers.iter().filter(|it| !stops(&it.name));
    let behind = staying.find(|it| it.fetches_log && it.log_after > leaving.log_after)?;
    Some(format!(
        "{} has yet to fetch the earlier blocks of the command log that {} holds",
        behind.name, leaving.name
    ))
}

fn takes_clients(port: &Serving, now_ms: Millis) -> bool {
    port.users_digest != users::digest(&[])
        && port.log_failure.is_none()
        && port.certificate_expires_unix_ms.is_none_or(|end_ms| now_ms < end_ms)
        && port.clients < port.max_clients
}

/// As far as the router has told the approvers.
fn missed_nodes(map: &Map, overview: &Overview, router: &str) -> BTreeSet<ProcessId> {
    let cut_off = overview.nodes.iter().filter(|node| node.unreachable_from.iter().any(|it| it == router));
    cut_off.filter_map(|node| map.charter().by_name(&node.name)).collect()
}

/// One reason for each router that stays, and would lose the last voter that it reaches in some range.
fn stranded_routers(map: &Map, overview: &Overview, stopping: &[ProcessId]) -> Vec<String> {
    let routers = map.charter().with_role(Role::Router).filter(|id| !stopping.contains(id));
    let reason = |router| {
        let (name, missed) =
            (map.charter().name(router), missed_nodes(map, overview, map.charter().name(router)));
        let is_lost = |&range: &RangeId| {
            let voters = map.voters(range);
            let mut reached = voters.iter().filter(|seat| !missed.contains(&seat.node)).peekable();
            reached.peek().is_some() && reached.all(|seat| stopping.contains(&seat.node))
        };
        let range = (!missed.is_empty()).then(|| map.ranges().find(is_lost))??;
        Some(format!("{name} would reach no voter of range {range}"))
    };
    routers.filter_map(reason).collect()
}

/// Whether it reaches most voters of each.
fn reaches_every_range(map: &Map, overview: &Overview, router: &str) -> bool {
    let cut_off = missed_nodes(map, overview, router);
    let is_reached = |range| map.is_majority(range, |node| !cut_off.contains(&node));
    cut_off.is_empty() || map.ranges().all(is_reached)
}

#[test]
fn a_router_that_misses_most_of_a_ranges_nodes_or_takes_no_client_stands_in_for_no_other() {
    use countersign_testbed::{Testbed, genesis, member};
    use countersign_types::status::{ProcessStatus, Status};

    let mut genesis = genesis(3, 3, 1);
    genesis.charter.members.extend(["r0", "r1"].map(|name| member(name.into(), Role::Router, String::new())));
    let (map, charter) = (&Testbed::from_genesis(&genesis).map, &genesis.charter);
    let has_router = |missed: usize, serving: Option<Serving>| {
        let node = |(at, id)| NodeStatus {
            name: charter.name(id).into(),
            unreachable_from: Vec::from_iter((at < missed).then(|| "r1".into())),
            ..NodeStatus::default()
        };
        let other = ProcessStatus {
            name: "r1".into(),
            role: Role::Router,
            live: true,
            age_ms: Some(0),
            log_height: 0,
            version: None,
            serving,
        };
        let nodes = charter.with_role(Role::Node).enumerate().map(node).collect();
        let merged = Status { nodes, others: vec![other], ..Status::default() };
        let overview = Overview { merged, taken_at_ms: 0, approvers: Vec::new() };
        let reasons = objections(map, &overview, Duration::from_secs(1), &[charter.by_name("r0").unwrap()]);
        !reasons.iter().any(|it| it.contains("no router"))
    };
    let sound = Serving { max_clients: 9, ..Serving::default() };
    assert_eq!([0, 1, 2].map(|missed| has_router(missed, Some(sound.clone()))), [true, true, false]);
    let useless = [
        None,
        Some(Serving { users_digest: users::digest(&[]), ..sound.clone() }),
        Some(Serving { log_failure: Some("no space".into()), ..sound.clone() }),
        Some(Serving { certificate_expires_unix_ms: Some(0), ..sound.clone() }),
        Some(Serving { clients: 9, ..sound.clone() }),
    ];
    assert_eq!(useless.map(|port| has_router(0, port)), [false; 5]);
}

#[test]
fn a_process_counts_only_if_it_was_heard_after_the_command_began() {
    use countersign_types::status::{ProcessStatus, Status};

    let map = &countersign_testbed::Testbed::new(3, 3, 1).map;
    let has_coordinator = |age_ms| {
        let process = |id| ProcessStatus {
            name: map.charter().name(id).into(),
            role: Role::Coordinator,
            live: true,
            age_ms: Some(age_ms),
            log_height: 0,
            version: None,
            serving: None,
        };
        let others = map.charter().with_role(Role::Coordinator).map(process).collect();
        let merged = Status { others, ..Status::default() };
        let overview = Overview { merged, taken_at_ms: 0, approvers: Vec::new() };
        !objections(map, &overview, Duration::from_secs(1), &[])
            .iter()
            .any(|it| it.contains("no coordinator"))
    };
    assert_eq!([900, 1_100].map(has_coordinator), [true, false]);
}

#[test]
fn an_approver_stands_in_for_another_only_with_the_earlier_log() {
    use crate::inspect::ApproverView;

    let map = &countersign_testbed::Testbed::new(3, 3, 1).map;
    let waits = |own_after, log_after, fetches_log| {
        let leaving = ApproverView { name: "a0".into(), log_after: own_after, ..ApproverView::default() };
        let new = ApproverView { name: "a1".into(), log_after, fetches_log, ..ApproverView::default() };
        let overview = Overview { merged: Default::default(), taken_at_ms: 0, approvers: vec![leaving, new] };
        let reasons = objections(map, &overview, Duration::ZERO, &[map.charter().by_name("a0").unwrap()]);
        reasons.iter().any(|it| it.contains("earlier blocks"))
    };
    // In the last two, the rest has been archived.
    assert_eq!([waits(0, 90, true), waits(90, 90, true), waits(0, 90, false)], [true, false, false]);
}

#[test]
fn approvers_that_miss_each_other_make_no_quorum() {
    use countersign_types::status::{ProcessStatus, Status};

    use crate::inspect::ApproverView;

    let map = &countersign_testbed::Testbed::new(3, 3, 1).map;
    let ids = Vec::from_iter(map.charter().with_role(Role::Approver));
    let name = |at: usize| map.charter().name(ids[at]).to_owned();
    let view = |at| {
        let misses = Vec::from_iter((at == 0).then(|| name(1)));
        ApproverView { name: name(at), fresh: true, misses, ..ApproverView::default() }
    };
    let process = |at| ProcessStatus {
        name: name(at),
        role: Role::Approver,
        live: true,
        age_ms: Some(0),
        log_height: 0,
        version: None,
        serving: None,
    };
    let merged = Status { others: (0..4).map(process).collect(), ..Status::default() };
    let overview = Overview { merged, taken_at_ms: 0, approvers: (0..4).map(view).collect() };
    let is_refused = |at: usize| {
        objections(map, &overview, Duration::from_secs(1), &[ids[at]])
            .iter()
            .any(|it| it.contains("fewer than three"))
    };
    assert_eq!([0, 1, 2, 3].map(is_refused), [false, false, true, true]);

    let coordinator = map.charter().name(map.coordinator()).to_owned();
    let mut overview = overview;
    overview.approvers[0].misses = vec![coordinator.clone()];
    overview.merged.others.push(ProcessStatus { name: coordinator, role: Role::Coordinator, ..process(0) });
    let has_none = |at: usize| {
        objections(map, &overview, Duration::from_secs(1), &[ids[at]])
            .iter()
            .any(|it| it.contains("no coordinator"))
    };
    assert_eq!([0, 1].map(has_none), [false, true]);
}

#[test]
fn no_router_is_left_without_a_voter_that_it_reaches() {
    use countersign_testbed::{Testbed, genesis, member};
    use countersign_types::status::Status;

    let mut genesis = genesis(3, 3, 1);
    genesis.charter.members.push(member("r0".into(), Role::Router, String::new()));
    let (map, charter) = (&Testbed::from_genesis(&genesis).map, &genesis.charter);
    let nodes = Vec::from_iter(charter.with_role(Role::Node));
    let is_refused = |missed: usize| {
        let node = |(at, &id)| NodeStatus {
            name: charter.name(id).into(),
            unreachable_from: Vec::from_iter((at < missed).then(|| "r0".into())),
            ..NodeStatus::default()
        };
        let merged = Status { nodes: nodes.iter().enumerate().map(node).collect(), ..Status::default() };
        let overview = Overview { merged, taken_at_ms: 0, approvers: Vec::new() };
        objections(map, &overview, Duration::ZERO, &[nodes[2]])
            .iter()
            .any(|it| it.contains("r0 would reach no"))
    };
    assert_eq!([0, 1, 2, 3].map(is_refused), [false, false, true, false]);
}
