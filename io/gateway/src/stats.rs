//! Counters and latencies, and their text in `INFO`.

use std::collections::BTreeSet;
use std::fmt::{Display, Write};
use std::net::SocketAddr;
use std::time::Instant;

use countersign_resp::{CommandCount, Info, Tally};
use countersign_router::{Counters, Router};
use countersign_types::rate::Bucket;
use countersign_types::spent::Phase;
use countersign_types::wire::routers::Serving;
use countersign_types::wire::waits::{BOUNDS_MS, Kind};
use countersign_types::{Millis, Now, Role};
use hdrhistogram::Histogram;
use rustix::param::{clock_ticks_per_second, page_size};

use crate::gauges::{Counts, Gauges, lock};
use crate::limits::FLOOD_LINES;

/// No command lasts this long unless the process was paused.
const LONGEST_US: u64 = 10_000_000;
const BUCKETS_US: [u64; 12] =
    [100, 250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 250_000, 1_000_000, LONGEST_US];

/// Microseconds from submitting a command to its result: reads, then writes.
#[derive(Clone)]
pub struct Latencies([Histogram<u64>; 2]);

impl Default for Latencies {
    fn default() -> Self {
        Self([(); 2].map(|()| Histogram::new_with_max(LONGEST_US, 2).expect("the bounds are valid")))
    }
}

impl Latencies {
    pub fn record(&mut self, writes: bool, latency_us: u64) {
        self.0[usize::from(writes)].saturating_record(latency_us);
    }

    pub fn take_from(&mut self, recent: &mut Self) {
        for (total, recent) in self.0.iter_mut().zip(&mut recent.0).filter(|(_, recent)| !recent.is_empty()) {
            total.add(&*recent).expect("their bounds are alike");
            recent.reset();
        }
    }
}

pub struct Stats {
    pub accepted: u64,
    /// Those that were turned away without reaching a shard.
    pub rejected: u64,
    port: u16,
    started: Instant,
    /// The refused clients and skipped records that the log has told of.
    logged: [u64; 2],
    flood_lines: Bucket,
}

impl Stats {
    pub fn new(address: SocketAddr) -> Self {
        Self {
            accepted: 0,
            rejected: 0,
            port: address.port(),
            started: Instant::now(),
            logged: [0; 2],
            flood_lines: Bucket::default(),
        }
    }

    /// Says now and then what was too frequent to log one by one.
    pub fn log_floods(&mut self, now_ms: Millis, serving: &Serving, shards: &Counts) {
        let totals = [serving.clients_refused, shards.access_records_skipped];
        if totals == self.logged || !self.flood_lines.take(now_ms, FLOOD_LINES, 1) {
            return;
        }
        let [refused, skipped] = [0, 1].map(|kind| totals[kind] - self.logged[kind]);
        self.logged = totals;
        if refused > 0 {
            let limit = serving.max_clients;
            tracing::warn!(count = refused, limit, "refused clients for want of descriptors");
        }
        if skipped > 0 {
            tracing::warn!(target: "access", count = skipped, "left out logins and refusals, which came too fast");
        }
    }

    /// Fields that Valkey also has keep its names, so that existing monitoring can read them.
    pub fn info(
        &self,
        router: &Router,
        serving: &Serving,
        gauges: &Gauges,
        (commands, waits): (&[(&str, CommandCount)], &Tally),
        now: Now,
    ) -> Info {
        let (shards, (routing, latencies)) = (gauges.total(), lock(&gauges.routing).clone());
        let mut server = Text::default();
        server
            .field("process_id", std::process::id())
            .field("tcp_port", self.port)
            .field("uptime_in_seconds", self.started.elapsed().as_secs())
            .field("reload_failures", serving.reload_failures.len());
        if let Some(expires_unix_ms) = serving.certificate_expires_unix_ms {
            server.field(
                "tls_server_cert_expires_in_seconds",
                expires_unix_ms.saturating_sub(now.unix_ms) / 1_000,
            );
        }

        let mut info = Text::default();
        info.section("Clients")
            .field("connected_clients", shards.connected)
            .field("maxclients", serving.max_clients)
            .field("clients_without_login", shards.anonymous)
            .field("client_buffered_bytes", shards.buffered_bytes)
            .field("threads_in_use", gauges.threads_in_use.load(std::sync::atomic::Ordering::Relaxed))
            .field("clients_in_line", shards.queued)
            .field("line_wait_ms", shards.queue_wait_ms);
        if let Some([user_s, system_s, resident_bytes]) = process_usage() {
            info.section("Memory")
                .field("used_memory", resident_bytes)
                .field("used_memory_rss", resident_bytes);
            info.section("CPU").field("used_cpu_sys", system_s).field("used_cpu_user", user_s);
        }
        let sum = |part: fn(&CommandCount) -> u64| commands.iter().map(|(_, count)| part(count)).sum::<u64>();
        info.section("Stats")
            .field("total_connections_received", self.accepted)
            .field("total_commands_processed", sum(|count| count.calls))
            .field("total_error_replies", sum(|count| count.failed + count.rejected))
            .field("rejected_connections", serving.clients_refused)
            .field("evicted_clients", shards.evicted)
            .field("login_timeouts", shards.login_timeouts)
            .field("access_log_skipped", shards.access_records_skipped)
            .field("total_net_input_bytes", shards.input_bytes)
            .field("total_net_output_bytes", shards.output_bytes)
            .field("total_reads_processed", shards.socket_reads)
            .field("total_writes_processed", shards.socket_writes);

        info.section("Commandstats");
        for (name, CommandCount { calls, total_ms, failed, rejected }) in commands {
            let usec = total_ms * 1_000;
            let mean = usec as f64 / (*calls).max(1) as f64;
            info.field(
                format_args!("cmdstat_{name}"),
                format_args!("calls={calls},usec={usec},usec_per_call={mean:.2},rejected_calls={rejected},failed_calls={failed}"),
            );
        }

        let chain = router.chain();
        let sum = |part: fn(&Counters) -> u64| routing.iter().map(|it| part(&it.counters)).sum::<u64>();
        let down: BTreeSet<_> =
            routing.iter().flat_map(|it| &it.nodes_down).copied().chain(router.nodes_down()).collect();
        let is_cut_off = chain
            .charter()
            .with_role(Role::Node)
            .all(|node| down.contains(&node) || chain.map().is_dead(node));
        let down: Vec<_> = down.into_iter().map(|node| chain.charter().name(node)).collect();
        info.section("Router")
            .field("commands_routed", sum(|it| it.submitted))
            .field("commands_in_flight", routing.iter().map(|it| it.unsettled).sum::<usize>())
            .field("attempts", sum(|it| it.attempts))
            .field("messages_forwarded", sum(|it| it.messages_forwarded))
            .field("forwarders_left", sum(|it| it.forwarders_left))
            .field("direct_pings", sum(|it| it.direct_pings))
            .field("reads_asked_again", sum(|it| it.reads_asked_again))
            .field("reads_through_log", sum(|it| it.reads_through_log))
            .field("commands_across_tags", routing.iter().map(|it| it.transactions.commands).sum::<u64>())
            .field(
                "reads_across_tags_rounds",
                routing.iter().map(|it| it.transactions.read_rounds).sum::<u64>(),
            )
            .field(
                "reads_across_tags_locked",
                routing.iter().map(|it| it.transactions.locked_reads).sum::<u64>(),
            )
            .field("transactions_waiting", routing.iter().map(|it| it.transactions_waiting).sum::<usize>())
            .field("transactions_held_back", routing.iter().map(|it| it.transactions.held_back).sum::<u64>())
            .field("transactions_restarted", routing.iter().map(|it| it.transactions.retries).sum::<u64>())
            .field("transactions_recovered", routing.iter().map(|it| it.transactions.recoveries).sum::<u64>())
            .field("background_transactions", routing.iter().map(|it| it.background.0.commands).sum::<u64>())
            .field("background_restarted", routing.iter().map(|it| it.background.0.retries).sum::<u64>())
            .field("background_waiting", routing.iter().map(|it| it.background.1).sum::<usize>())
            .field("background_locks_yielded", routing.iter().map(|it| it.background.2).sum::<u64>())
            .field("redirects", sum(|it| it.redirects))
            .field("redirects_refused", sum(|it| it.redirects_refused))
            .field("timeouts", sum(|it| it.timeouts))
            .field(
                "failed_overloaded",
                sum(|it| it.overloaded)
                    + shards.refused
                    + routing.iter().map(|it| it.transactions.shed).sum::<u64>(),
            )
            .field("failed_unavailable", sum(|it| it.unavailable))
            .field("failed_unknown", sum(|it| it.unknown))
            .field("nodes_lost", routing.iter().map(|it| it.counters.nodes_lost).max().unwrap_or(0))
            .field("nodes_down", down.join(" "))
            .field("ranges", chain.map().range_count())
            .field("log_height", chain.head().height)
            .field("log_fresh", u8::from(chain.is_fresh(now)))
            .field("log_forked", u8::from(chain.forked()));
        if let Some(keys) = router.cluster_keys() {
            info.field("estimated_keys", keys);
        }

        info.section("Latencystats");
        for (kind, latency) in ["read", "write"].into_iter().zip(&latencies.0) {
            let percentiles = [50.0, 99.0, 99.9].map(|p| format!("p{p}={}", latency.value_at_percentile(p)));
            let buckets = BUCKETS_US.map(|bound| format!("le{bound}={}", latency.count_between(0, bound)));
            info.field(format!("latency_percentiles_usec_{kind}"), percentiles.join(","))
                .field(format!("latency_histogram_usec_{kind}"), buckets.join(","));
        }
        info.section("Waitstats");
        for kind in Kind::ALL {
            for (bucket, sums) in waits.results[kind as usize].iter().enumerate().filter(|it| it.1.calls > 0)
            {
                let bound = BOUNDS_MS.get(bucket).map_or("inf".into(), u16::to_string);
                let phases = Phase::ALL.map(|phase| format!("{}={}", phase.name(), sums.ms[phase as usize]));
                info.field(
                    format_args!("waits_ms_{}_{bound}", kind.name()),
                    format_args!("calls={},{}", sums.calls, phases.join(",")),
                );
            }
        }
        Info {
            charter: Some(chain.charter().clone()),
            date_offset_ms: now.unix_ms.wrapping_sub(now.steady_ms),
            server: server.0,
            sections: info.0,
            keys: router.cluster_keys(),
            is_cut_off,
            snapshot_extra_ms: countersign_snapshots::extra_ms(router),
        }
    }
}

/// Seconds of processor time in user and in system mode, and the bytes that are resident.
fn process_usage() -> Option<[f64; 3]> {
    let stat = std::fs::read_to_string("/proc/self/stat").ok()?;
    // The fields are numbered as in proc(5). The second is the program's name, which may hold spaces.
    let from_third = stat.rsplit_once(") ")?.1.split(' ');
    let field = |number: usize| from_third.clone().nth(number - 3)?.parse::<f64>().ok();
    let (ticks_per_s, page_bytes) = (clock_ticks_per_second() as f64, page_size() as f64);
    Some([field(14)? / ticks_per_s, field(15)? / ticks_per_s, field(24)? * page_bytes])
}

#[derive(Default)]
struct Text(String);

impl Text {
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
