//! Counters and latencies, and their text in `INFO`.

use std::fmt::{Display, Write};

use countersign_router::Router;
use countersign_types::Now;
use hdrhistogram::Histogram;

use crate::board::Counts;

/// No command lasts this long unless the process was paused.
const LONGEST_US: u64 = 10_000_000;
const BUCKETS_US: [u64; 12] =
    [100, 250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 250_000, 1_000_000, LONGEST_US];

pub struct Stats {
    pub accepted: u64,
    pub rejected: u64,
    /// From submitting a command to its result: reads, then writes.
    latency_us: [Histogram<u64>; 2],
}

impl Stats {
    pub fn new() -> Self {
        let histogram = || Histogram::new_with_max(LONGEST_US, 2).expect("the bounds are valid");
        Self { accepted: 0, rejected: 0, latency_us: [histogram(), histogram()] }
    }

    pub fn record(&mut self, writes: bool, latency_us: u64) {
        self.latency_us[usize::from(writes)].saturating_record(latency_us);
    }

    /// Fields that Valkey also has keep its names, so that existing monitoring can read them.
    pub fn render(&self, router: &Router, desks: &Counts, now: Now) -> String {
        let mut info = Info::default();
        info.section("Clients")
            .field("connected_clients", desks.connected)
            .field("client_buffered_bytes", desks.buffered_bytes)
            .field("clients_in_line", desks.in_line)
            .field("line_wait_ms", desks.line_wait_ms);
        info.section("Stats")
            .field("total_connections_received", self.accepted)
            .field("rejected_connections", self.rejected)
            .field("evicted_clients", desks.evicted)
            .field("total_net_input_bytes", desks.input_bytes)
            .field("total_net_output_bytes", desks.output_bytes)
            .field("total_reads_processed", desks.socket_reads)
            .field("total_writes_processed", desks.socket_writes);

        let (counters, chain) = (router.counters(), router.chain());
        let down: Vec<_> = router.nodes_down().map(|node| chain.charter().name(node)).collect();
        info.section("Router")
            .field("commands_routed", counters.submitted)
            .field("commands_in_flight", router.unsettled())
            .field("attempts", counters.attempts)
            .field("redirects", counters.redirects)
            .field("redirects_refused", counters.redirects_refused)
            .field("timeouts", counters.timeouts)
            .field("failed_overloaded", counters.overloaded + desks.refused)
            .field("failed_unavailable", counters.unavailable)
            .field("failed_unknown", counters.unknown)
            .field("nodes_lost", counters.nodes_lost)
            .field("nodes_down", down.join(" "))
            .field("ranges", chain.map().range_count())
            .field("log_height", chain.head().height)
            .field("log_fresh", u8::from(chain.is_fresh(now)))
            .field("log_forked", u8::from(chain.forked()));

        info.section("Latencystats");
        for (kind, latency) in ["read", "write"].into_iter().zip(&self.latency_us) {
            let percentiles = [50.0, 99.0, 99.9].map(|p| format!("p{p}={}", latency.value_at_percentile(p)));
            let buckets = BUCKETS_US.map(|bound| format!("le{bound}={}", latency.count_between(0, bound)));
            info.field(format!("latency_percentiles_usec_{kind}"), percentiles.join(","))
                .field(format!("latency_histogram_usec_{kind}"), buckets.join(","));
        }
        info.0
    }
}

#[derive(Default)]
struct Info(String);

impl Info {
    fn section(&mut self, name: &str) -> &mut Self {
        let gap = if self.0.is_empty() { "" } else { "\r\n" };
        write!(self.0, "{gap}# {name}\r\n").expect("a String accepts every write");
        self
    }

    fn field(&mut self, name: impl Display, value: impl Display) -> &mut Self {
        write!(self.0, "{name}:{value}\r\n").expect("a String accepts every write");
        self
    }
}
