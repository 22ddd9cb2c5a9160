//! What the page is sent each second. Every list is cut short, so its size depends only on the number of nodes.
//! `page/view.d.ts` has the same shapes.

use std::cmp::Reverse;
use std::collections::VecDeque;

use countersign_types::status::{NodeState, NodeStatus, ProcessStatus, RangeAtRisk};
use countersign_types::{ClusterId, Height, Millis, RangeId};
use serde::Serialize;

use super::health::{Health, Problem, Reading, Recent};
use super::log::Log;
use super::trend::{Point, Rates, Repair, Trend};
use crate::inspect::alerts::Checked;
use crate::output::SpanText;

const PROBLEMS_SHOWN: usize = 40;
const RANGES_AT_RISK_SHOWN: usize = 100;
const HOT_RANGES_SHOWN: usize = 8;
const ALERTS_SHOWN: usize = 100;

#[derive(Serialize)]
pub struct View<'a> {
    cluster: ClusterId,
    health: Health,
    problems: &'a [Problem],
    /// The last reading, if there has been one.
    state: Option<State<'a>>,
    log: Log,
}

#[derive(Serialize)]
pub struct State<'a> {
    time_ms: Millis,
    ranges: u64,
    under_replicated: u64,
    without_majority: u64,
    moves_open: u64,
    moves_per_minute: u64,
    log_height: Height,
    charter: u32,
    coordinator: Option<&'a str>,
    repair: Repair,
    history: &'a VecDeque<Point>,
    nodes: Vec<Node<'a>>,
    others: &'a [ProcessStatus],
    at_risk: &'a [RangeAtRisk<SpanText>],
    hot: Vec<HotRange<'a>>,
    alert_count: usize,
    alerts: Vec<Alert<'a>>,
}

#[derive(Serialize)]
struct Node<'a> {
    name: &'a str,
    rack: &'a str,
    state: NodeState,
    copies: u32,
    leaders: u32,
    unready: usize,
    disk_full: bool,
    drifting: bool,
    silent_ms: Millis,
    log_height: Height,
    rates: Rates,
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
    pub fn new(cluster: ClusterId, problems: &'a [Problem], state: Option<State<'a>>, log: Log) -> Self {
        Self { cluster, health: Health::of(problems), problems: first(problems, PROBLEMS_SHOWN), state, log }
    }
}

impl<'a> State<'a> {
    pub fn new(Reading { time_ms, overview, alerts }: &'a Reading, trend: &'a Trend, recent: Recent) -> Self {
        let node = |node: &'a NodeStatus| Node {
            name: &node.name,
            rack: &node.rack,
            state: node.state,
            copies: node.copies,
            leaders: node.leaders,
            unready: node.stats.unready.len(),
            disk_full: node.stats.disk_full,
            drifting: overview.drift.contains(&node.name),
            silent_ms: node.silent_ms,
            log_height: node.log_height,
            rates: trend.by_node.get(&node.name).copied().unwrap_or_default(),
        };
        // False alerts go last, so that an approver cannot push true ones off the page with them.
        let mut shown: Vec<_> = alerts
            .iter()
            .map(|checked| Alert { recent: recent.includes(checked, *time_ms), checked })
            .collect();
        shown.sort_by_key(|alert| (alert.checked.evidence.is_none(), !alert.recent));
        shown.truncate(ALERTS_SHOWN);
        Self {
            time_ms: *time_ms,
            ranges: overview.ranges,
            under_replicated: overview.under_replicated,
            without_majority: overview.without_majority,
            moves_open: overview.moves_open,
            moves_per_minute: overview.moves_per_minute,
            log_height: overview.log_height,
            charter: overview.charter,
            coordinator: overview.coordinator.as_deref(),
            repair: trend.repair,
            history: &trend.history,
            nodes: overview.nodes.iter().map(node).collect(),
            others: &overview.others,
            at_risk: first(&overview.at_risk, RANGES_AT_RISK_SHOWN),
            hot: hottest(&overview.nodes),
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
