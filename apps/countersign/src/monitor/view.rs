//! What the page is sent each second. Every list is cut short, so its size depends only on the number of nodes.
//! `page/view.d.ts` has the same shapes.

use std::cmp::Reverse;
use std::collections::VecDeque;

use countersign_types::status::{NodeState, NodeStatus, ProcessStatus, RangeAtRisk};
use countersign_types::{ClusterId, Height, Millis, RangeId};
use serde::Serialize;

use super::limits::{ALERTS_SHOWN, HOT_RANGES_SHOWN, NAMES_LISTED, RANGES_AT_RISK_SHOWN};
use super::log::Log;
use super::problem::{Health, Problem};
use super::reading::{Reading, Recent, is_heard};
use super::repair::Repair;
use super::trend::{Point, Rates, Trend};
use crate::inspect::alerts::Checked;
use crate::inspect::locks::Locks;
use crate::output::SpanText;

#[derive(Serialize)]
pub struct View<'a> {
    cluster: ClusterId,
    health: Health,
    /// Whether `state` is the cluster's present state, or only the last that was known.
    current: bool,
    /// The live ones. Alerts are in `state`, with their evidence.
    problems: Vec<&'a Problem>,
    state: Option<State<'a>>,
    log: Log,
}

#[derive(Serialize)]
pub struct State<'a> {
    time_ms: Millis,
    ranges: u64,
    under_replicated: u64,
    short_of_racks: u64,
    log_height: Height,
    coordinator: Option<&'a str>,
    repair: Repair,
    history: &'a VecDeque<Point>,
    nodes: Vec<Node<'a>>,
    others: &'a [ProcessStatus],
    at_risk: &'a [RangeAtRisk<SpanText>],
    hot: Vec<HotRange<'a>>,
    locks: Locks,
    feed_lag_ms: Option<u64>,
    alert_count: usize,
    alerts: Vec<Alert<'a>>,
}

#[derive(Serialize)]
struct Node<'a> {
    name: &'a str,
    rack: &'a str,
    state: NodeState,
    copies: u32,
    drifting: bool,
    held: bool,
    drained: bool,
    silent_ms: Millis,
    heard: Option<Heard<'a>>,
    rates: Option<Rates>,
}

/// What is known of a node only while it is heard.
#[derive(Serialize)]
struct Heard<'a> {
    leaders: u32,
    unready: usize,
    disk_full: bool,
    stored_bytes: u64,
    free_bytes: u64,
    slow: bool,
    sync_ms: Millis,
    paused_percent: u8,
    unreachable_from: &'a [String],
    version: Option<&'a str>,
}

impl<'a> Heard<'a> {
    fn new(node: &'a NodeStatus) -> Option<Self> {
        is_heard(node).then(|| Self {
            leaders: node.leaders,
            unready: node.stats.unready.len(),
            disk_full: node.stats.disk_full,
            stored_bytes: node.stats.stored_bytes,
            free_bytes: node.stats.free_bytes,
            slow: node.slow,
            sync_ms: node.stats.sync_ms,
            paused_percent: node.stats.paused_percent,
            unreachable_from: first(&node.unreachable_from, NAMES_LISTED),
            version: node.version.as_deref(),
        })
    }
}

#[derive(Serialize)]
struct HotRange<'a> {
    range: RangeId,
    leader: &'a str,
    per_second: u32,
}

#[derive(Serialize)]
struct Alert<'a> {
    recent: bool,
    #[serde(flatten)]
    checked: &'a Checked,
}

fn first<T>(list: &[T], most: usize) -> &[T] {
    &list[..list.len().min(most)]
}

impl<'a> View<'a> {
    pub fn new(
        cluster: ClusterId,
        current: bool,
        problems: &'a [Problem],
        state: Option<State<'a>>,
        log: Log,
    ) -> Self {
        let live = problems.iter().filter(|problem| problem.live).collect();
        Self { cluster, health: Health::of(problems), current, problems: live, state, log }
    }
}

impl<'a> State<'a> {
    pub fn new(
        Reading { time_ms, overview, alerts, holds, drained, .. }: &'a Reading,
        trend: &'a Trend,
        recent: Recent,
    ) -> Self {
        let node = |node: &'a NodeStatus| Node {
            name: &node.name,
            rack: &node.rack,
            state: node.state,
            copies: node.copies,
            drifting: overview.drift.contains(&node.name),
            held: holds.contains_key(&node.name),
            drained: drained.contains(&node.name),
            silent_ms: node.silent_ms,
            heard: Heard::new(node),
            rates: trend.by_node.get(&node.name).copied(),
        };
        // False alerts go last, so that an approver cannot push true ones off the page with them.
        let mut shown: Vec<_> = alerts
            .iter()
            .map(|checked| Alert { recent: recent.includes(checked, *time_ms), checked })
            .collect();
        shown.sort_by_key(|alert| {
            let Alert { recent, checked } = *alert;
            (
                checked.evidence.is_none(),
                Reverse((recent, checked.accusation, checked.advice.safety, checked.first_seen_ms)),
            )
        });
        shown.truncate(ALERTS_SHOWN);
        Self {
            time_ms: *time_ms,
            ranges: overview.ranges,
            under_replicated: overview.under_replicated,
            short_of_racks: overview.short_of_racks,
            log_height: overview.log_height,
            coordinator: overview.coordinator.as_deref(),
            repair: trend.repair,
            history: &trend.history,
            nodes: overview.nodes.iter().map(node).collect(),
            others: &overview.others,
            at_risk: first(&overview.at_risk, RANGES_AT_RISK_SHOWN),
            hot: hottest(&overview.nodes),
            locks: overview.locks(),
            feed_lag_ms: overview.feed_lag_ms(),
            alert_count: alerts.len(),
            alerts: shown,
        }
    }
}

/// A node that is not heard leads nothing, and its last list is out of date.
fn hottest(nodes: &[NodeStatus]) -> Vec<HotRange<'_>> {
    let lists = nodes.iter().filter(|node| node.leaders > 0).flat_map(|node| {
        node.stats.hot.iter().map(|&(range, per_second)| HotRange { range, leader: &node.name, per_second })
    });
    let mut hot: Vec<_> = lists.filter(|range| range.per_second > 0).collect();
    hot.sort_by_key(|range| (Reverse(range.per_second), range.range));
    hot.truncate(HOT_RANGES_SHOWN);
    hot
}
