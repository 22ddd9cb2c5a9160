//! A reading in Prometheus's text format. Labels hold only our own words and names from the charter, so no
//! process can add series of its own.

use countersign_types::status::{NodeState, NodeStatus};
use prometheus::core::Collector;
use prometheus::{CounterVec, GaugeVec, Opts, Registry, TextEncoder};

use super::health::{Health, Problem, Reading};
use crate::inspect::Overview;
use crate::output::word;

const NODE_STATES: [NodeState; 4] =
    [NodeState::Live, NodeState::Suspect, NodeState::Dead, NodeState::Draining];

/// `reading` is `None` while no approver answers.
pub fn render(health: Health, problems: &[Problem], reading: Option<&Reading>) -> String {
    let metrics = Metrics(Registry::new());
    metrics.single("up", "Whether an approver answered the last question", reading.is_some().into());
    metrics.single("health", "0 if all is well, 1 for a warning, 2 if critical, 3 if unknown", health as u64);
    let problems = problems.iter().map(|Problem { code, severity, culprit, .. }| {
        ([code.clone(), word(severity), culprit.clone().unwrap_or_default()], 1.0)
    });
    metrics.add("problem", "1 for each problem that is open", ["code", "severity", "culprit"], problems);

    if let Some(Reading { overview, alerts, .. }) = reading {
        metrics.cluster(overview);
        metrics.nodes(&overview.nodes);
        let alerts = alerts.iter().filter(|alert| alert.evidence.is_some()).map(|alert| {
            let culprit = alert.culprit.clone().unwrap_or_default();
            ([word(&alert.kind), culprit, alert.accusation.to_string()], alert.count as f64)
        });
        metrics.add(
            "alert_reports_total",
            "Reports behind each alert",
            ["kind", "culprit", "accusation"],
            alerts,
        );
    }
    TextEncoder::new().encode_to_string(&metrics.0.gather()).expect("a registry gives only whole families")
}

struct Metrics(Registry);

impl Metrics {
    fn cluster(&self, overview: &Overview) {
        for (name, help, value) in [
            ("ranges", "All ranges", overview.ranges),
            ("ranges_under_replicated", "Ranges short of healthy copies", overview.under_replicated),
            ("ranges_without_majority", "Ranges that cannot serve", overview.without_majority),
            ("ranges_short_of_racks", "Ranges with two voters in one rack", overview.short_of_racks),
            ("min_voters", "The fewest voters of any range", overview.min_voters.into()),
            ("moves_open", "Moves that are approved and not finished", overview.moves_open),
            ("moves_total", "Moves finished", overview.moves_done),
            ("log_height", "Blocks in the command log", overview.log_height),
            ("charter", "The number of the charter in force", overview.charter.into()),
            ("approvers_answering", "Approvers that gave a status", overview.approvers.len() as u64),
        ] {
            self.single(name, help, value);
        }
        let others =
            overview.others.iter().map(|other| ([other.name.clone(), word(&other.role)], other.live.into()));
        self.add(
            "process_up",
            "Whether an approver, coordinator or router is heard",
            ["name", "role"],
            others,
        );
    }

    fn nodes(&self, nodes: &[NodeStatus]) {
        let each = |name, help, figure: fn(&NodeStatus) -> f64| {
            let samples = nodes.iter().map(|node| ([node.name.clone(), node.rack.clone()], figure(node)));
            self.add(name, help, ["node", "rack"], samples);
        };
        each("node_copies", "Voting copies, by the map", |node| node.copies.into());
        each("node_leaders", "Ranges that the node leads", |node| node.leaders.into());
        each("node_copies_unready", "Copies that are recovering", |node| node.stats.unready.len() as f64);
        each("node_disk_full", "Whether it accepts only deletes", |node| node.stats.disk_full.into());
        each("node_log_height", "Blocks that it has replayed", |node| node.log_height as f64);
        each("node_reads_total", "Reads served", |node| node.stats.reads as f64);
        each("node_writes_total", "Writes logged as leader", |node| node.stats.writes as f64);
        each("node_refused_total", "Requests refused", |node| node.stats.refused as f64);
        each("node_elections_total", "Elections", |node| node.stats.elections as f64);
        each("node_copied_bytes_total", "Bytes of copies taken in", |node| node.stats.copied_bytes as f64);
        each("node_commit_seconds_total", "Time from logging to committing, over all writes", |node| {
            node.stats.commit_ms as f64 / 1000.0
        });
        let states = nodes.iter().flat_map(|node| {
            NODE_STATES.map(|state| {
                ([node.name.clone(), node.rack.clone(), word(&state)], (node.state == state).into())
            })
        });
        self.add("node_state", "1 for the state that the node is in", ["node", "rack", "state"], states);
    }

    fn single(&self, name: &str, help: &str, value: u64) {
        self.add(name, help, [], [([], value as f64)]);
    }

    /// A name that ends in `_total` is a counter's, and any other a gauge's.
    fn add<const N: usize>(
        &self,
        name: &str,
        help: &str,
        labels: [&str; N],
        samples: impl IntoIterator<Item = ([String; N], f64)>,
    ) {
        let (options, samples) = (Opts::new(name, help).namespace("countersign"), samples.into_iter());
        let family: Box<dyn Collector> = if name.ends_with("_total") {
            let family = CounterVec::new(options, &labels).expect("our names are valid");
            samples.for_each(|(labels, value)| family.with_label_values(&labels).inc_by(value));
            Box::new(family)
        } else {
            let family = GaugeVec::new(options, &labels).expect("our names are valid");
            samples.for_each(|(labels, value)| family.with_label_values(&labels).set(value));
            Box::new(family)
        };
        self.0.register(family).expect("each name is used once");
    }
}
