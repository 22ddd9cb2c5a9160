//! A reading in Prometheus's text format. Labels hold only our own words and names from the charter, so no
//! process can add series of its own. A figure that is not known to be current is left out.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use countersign_types::Role;
use countersign_types::spent::Phase;
use countersign_types::status::{NodeState, NodeStatus};
use countersign_types::wire::routers::Serving;
use countersign_types::wire::waits::{BOUNDS_MS, BUCKETS, Kind, Waits};
use prometheus::core::Collector;
use prometheus::proto::{Bucket, Histogram, LabelPair, Metric, MetricFamily, MetricType};
use prometheus::{CounterVec, GaugeVec, Opts, Registry, TextEncoder};

use super::limits::MAX_VERSION_BYTES;
use super::problem::{Health, Problem};
use super::reading::{Reading, is_heard};
use super::repair::Repair;
use super::watch::SelfReport;
use crate::inspect::Overview;
use crate::output::word;

const NODE_STATES: [NodeState; 4] =
    [NodeState::Live, NodeState::Suspect, NodeState::Dead, NodeState::Draining];

/// `current` is `None` while the cluster's state is not known.
pub fn render(problems: &[Problem], current: Option<(&Reading, &Repair)>, own: &SelfReport) -> String {
    let metrics = Metrics(Registry::new());
    metrics.single("up", "Whether the cluster's state is known", current.is_some().into());
    metrics.single(
        "health",
        "0 if all is well, 1 for a warning, 2 if critical, 3 if unknown",
        Health::of(problems) as u64,
    );
    for (name, help, confirmed) in [
        ("problem", "1 for each problem that is open", true),
        ("problem_unconfirmed", "1 for each problem that can be neither confirmed nor ruled out", false),
    ] {
        let samples = problems.iter().filter(|problem| problem.confirmed == confirmed).map(|problem| {
            let [culprit, rack] =
                [&problem.culprit, &problem.rack].map(|name| name.clone().unwrap_or_default());
            ([problem.code.clone(), word(&problem.severity), culprit, rack], 1.0)
        });
        metrics.add(name, help, ["code", "severity", "culprit", "rack"], samples);
    }
    metrics.single(
        "console_connections_dropped_total",
        "Connections that the console closed to make room for others",
        own.connections_dropped.load(Ordering::Relaxed),
    );

    if let Some((Reading { overview, alerts, time_ms, waits, .. }, repair)) = current {
        metrics.single("reading_timestamp_seconds", "When the approvers were asked", time_ms / 1000);
        if let Some(seconds) = repair.seconds_left {
            metrics.single(
                "repair_seconds_left",
                "Until the repair ends, while that can be estimated. It errs high",
                seconds,
            );
        }
        metrics.cluster(overview);
        metrics.processes(overview);
        metrics.nodes(&overview.nodes);
        metrics.waits(waits);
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
    let mut families = metrics.0.gather();
    families.extend(current.and_then(|(reading, _)| histograms(&reading.waits)));
    TextEncoder::new().encode_to_string(&families).expect("a registry gives only whole families")
}

/// A registry's histograms take one wait at a time, and these come as counts.
fn histograms(waits: &BTreeMap<String, Waits>) -> Option<MetricFamily> {
    let mut all = Vec::new();
    for (name, waits) in waits {
        for (kind, counted) in Kind::ALL.into_iter().zip(&waits.histograms) {
            let through =
                |buckets: usize| counted.counts[..buckets].iter().fold(0, |sum, &it| it.saturating_add(sum));
            let bucket = |(at, bound_ms): (usize, u16)| {
                let mut bucket = Bucket::default();
                bucket.set_upper_bound(f64::from(bound_ms) / 1000.0);
                bucket.set_cumulative_count(through(at + 1));
                bucket
            };
            let label = |(name, value): (&str, &str)| {
                let mut label = LabelPair::default();
                label.set_name(name.into());
                label.set_value(value.into());
                label
            };
            let (mut metric, mut histogram) = (Metric::default(), Histogram::default());
            histogram.set_bucket(BOUNDS_MS.into_iter().enumerate().map(bucket).collect());
            histogram.set_sample_count(through(BUCKETS));
            histogram.set_sample_sum(counted.sum_ms as f64 / 1000.0);
            metric.set_label([("kind", kind.name()), ("name", name)].map(label).into());
            metric.set_histogram(histogram);
            all.push(metric);
        }
    }
    let mut family = MetricFamily::default();
    family.set_name("countersign_router_wait_seconds".into());
    family.set_help("From when a router saw a request until its reply was ready".into());
    family.set_field_type(MetricType::HISTOGRAM);
    family.set_metric(all);
    (!waits.is_empty()).then_some(family)
}

/// A version is its process's own text, so only what looks like one is passed on.
fn version_label(version: &str) -> String {
    let is_plain = |c: char| c.is_ascii_alphanumeric() || ".-+".contains(c);
    if version.len() <= MAX_VERSION_BYTES && version.chars().all(is_plain) { version } else { "other" }
        .to_owned()
}

struct Metrics(Registry);

impl Metrics {
    fn cluster(&self, overview: &Overview) {
        for (name, help, value) in [
            ("ranges", "All ranges", overview.ranges),
            ("ranges_under_replicated", "Ranges short of healthy copies", overview.under_replicated),
            ("ranges_without_majority", "Ranges that cannot serve", overview.without_majority),
            ("ranges_short_of_racks", "Ranges with two voters in one rack", overview.short_of_racks),
            ("ranges_short_of_sites", "Ranges that one site's loss would stop", overview.short_of_sites),
            ("ranges_failing", "Ranges that have long been failing requests", overview.ranges_failing),
            ("keys", "An estimate of the keys stored", overview.keys),
            ("stored_bytes", "Bytes on the nodes that are heard, in all copies", overview.stored_bytes),
            ("moves_open_bytes", "What the open moves have yet to copy, at most", overview.bytes_to_copy),
            ("min_voters", "The fewest voters of any range", overview.min_voters.into()),
            ("moves_open", "Moves that are approved and not finished", overview.moves_open),
            ("moves_total", "Moves finished", overview.moves_done),
            ("merges_total", "Merges of ranges finished", overview.merges_done),
            ("log_height", "Blocks in the command log", overview.log_height),
            ("charter", "The number of the charter in force", overview.charter.into()),
            ("approvers_answering", "Approvers that gave a status", overview.approvers.len() as u64),
        ] {
            self.single(name, help, value);
        }
        let followed = overview.followed_ms().map(|ms| ([], ms as f64 / 1000.0));
        self.add("standby_timestamp_seconds", "A standby has all writes from before then", [], followed);
        let lag = overview.feed_lag_ms().map(|ms| ([], ms as f64 / 1000.0));
        self.add(
            "feed_lag_seconds",
            "The time since the last beat in the change feed's archive ended",
            [],
            lag,
        );
    }

    fn processes(&self, overview: &Overview) {
        let others =
            overview.others.iter().map(|other| ([other.name.clone(), word(&other.role)], other.live.into()));
        self.add(
            "process_up",
            "Whether an approver, coordinator or router is heard",
            ["name", "role"],
            others,
        );

        let nodes = overview.nodes.iter().filter(|node| is_heard(node));
        let others = overview.others.iter().filter(|process| process.live);
        let versions = (nodes.map(|node| (&node.name, Role::Node, &node.version)))
            .chain(others.clone().map(|process| (&process.name, process.role, &process.version)))
            .filter_map(|(name, role, version)| {
                Some(([name.clone(), word(&role), version_label(version.as_deref()?)], 1.0))
            });
        self.add(
            "process_info",
            "1 for each process that is heard, with its version",
            ["name", "role", "version"],
            versions,
        );

        let each = |name, help, figure: fn(&Serving) -> Option<f64>| {
            let samples =
                others.clone().filter_map(|it| Some(([it.name.clone()], figure(it.serving.as_ref()?)?)));
            self.add(name, help, ["name"], samples);
        };
        each("router_clients", "Clients connected", |port| Some(port.clients.into()));
        each("router_clients_refused_total", "Clients turned away", |port| Some(port.clients_refused as f64));
        each("router_certificate_expiry_timestamp_seconds", "When its certificate ends", |port| {
            Some(port.certificate_expires_unix_ms? as f64 / 1000.0)
        });
    }

    fn waits(&self, waits: &BTreeMap<String, Waits>) {
        let samples = waits.iter().flat_map(|(name, waits)| {
            Phase::ALL
                .map(|it| ([name.clone(), it.name().into()], waits.slow_ms[it as usize] as f64 / 1000.0))
        });
        let help = "Where requests of over 10 ms have spent their time";
        self.add("router_slow_seconds_total", help, ["name", "phase"], samples);
    }

    fn nodes(&self, nodes: &[NodeStatus]) {
        let place = |node: &NodeStatus| [node.name.clone(), node.rack.clone()];
        let copies = nodes.iter().map(|node| (place(node), node.copies.into()));
        self.add("node_copies", "Voting copies, by the map", ["node", "rack"], copies);
        let each = |name, help, figure: fn(&NodeStatus) -> f64| {
            let samples = nodes.iter().filter(|node| is_heard(node)).map(|node| (place(node), figure(node)));
            self.add(name, help, ["node", "rack"], samples);
        };
        each("node_stored_bytes", "What its store holds", |node| node.stats.stored_bytes as f64);
        each("node_free_bytes", "What its file system has left", |node| node.stats.free_bytes as f64);
        each("node_encrypted", "Whether all its files are under its newest disk key", |node| {
            (node.stats.encryption.key.is_some() && !node.stats.encryption.converting).into()
        });
        each("node_slow", "Whether it is far slower than the other nodes", |node| node.slow.into());
        each("node_sync_seconds", "Its mean wait for a sync", |node| node.stats.sync_ms as f64 / 1000.0);
        each("node_paused_ratio", "The share of time that it is held up", |node| {
            f64::from(node.stats.paused_percent) / 100.0
        });
        each("node_unreachable_from", "Routers and nodes that cannot reach it", |node| {
            node.unreachable_from.len() as f64
        });
        each("node_leaders", "Ranges that the node leads", |node| node.leaders.into());
        each("node_copies_unready", "Copies that are recovering", |node| node.stats.unready.len() as f64);
        each("node_disk_full", "Whether it accepts only deletes", |node| node.stats.disk_full.into());
        each("node_log_height", "Blocks that it has replayed", |node| node.log_height as f64);
        each("node_reads_total", "Reads served", |node| node.stats.reads as f64);
        each("node_writes_total", "Writes logged as leader", |node| node.stats.writes as f64);
        each("node_refused_total", "Requests refused", |node| node.stats.refused as f64);
        each("node_elections_total", "Elections", |node| node.stats.elections as f64);
        each("node_lock_waits_total", "Commands that had to wait for a lock", |node| {
            node.stats.lock_waits as f64
        });
        each("node_lock_waiters", "Commands that wait for a lock", |node| node.stats.lock_waiters.into());
        each("node_oldest_lock_seconds", "The age of the oldest lock in the ranges that it leads", |node| {
            node.stats.oldest_lock_ms as f64 / 1000.0
        });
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
