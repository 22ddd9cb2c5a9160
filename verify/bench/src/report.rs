//! The figures of a trial. They keep whole histograms, so those of several threads or machines add up
//! to exact percentiles.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::Micros;

const MAX_EXAMPLES: usize = 10;
/// A rate counts as kept if at most one operation in this many failed or was never sent.
const SERVED_PER_SHORTFALL: u64 = 1000;

/// Counts by latency in microseconds, rounded up by at most 1%.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Latencies(BTreeMap<u64, u64>);

impl Latencies {
    fn take(histogram: &mut Histogram<u64>) -> Self {
        let counts =
            histogram.iter_recorded().map(|step| (step.value_iterated_to(), step.count_at_value())).collect();
        histogram.reset();
        Self(counts)
    }

    fn add(&mut self, other: &Self) {
        other.0.iter().for_each(|(&latency, count)| *self.0.entry(latency).or_default() += count);
    }

    fn count(&self) -> u64 {
        self.0.values().sum()
    }

    fn quantile_ms(&self, quantile: f64) -> f64 {
        let mut left = (self.count() as f64 * quantile).ceil() as u64;
        let reached = self.0.iter().find(|&(_, &count)| {
            left = left.saturating_sub(count);
            left == 0
        });
        reached.map_or(0.0, |(&latency, _)| latency as f64 / 1000.0)
    }

    fn summary(&self) -> Value {
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|quantile| self.quantile_ms(quantile));
        json!({"count": self.count(), "p50_ms": p50, "p99_ms": p99, "p999_ms": p999, "max_ms": max})
    }

    fn row(&self, name: &str) -> String {
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|quantile| self.quantile_ms(quantile));
        format!("{name:<6} {:>11} {p50:>9.3} {p99:>9.3} {p999:>9.3} {max:>9.3}", self.count())
    }
}

/// The answers that came in one stretch of time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Interval {
    reads: Latencies,
    writes: Latencies,
    errors: u64,
}

impl Interval {
    fn add(&mut self, other: &Self) {
        self.reads.add(&other.reads);
        self.writes.add(&other.writes);
        self.errors += other.errors;
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub offered_per_s: Option<u64>,
    pub seconds: f64,
    pub interval_ms: u64,
    /// Right answers within those seconds. Later ones count toward latency only.
    pub served: u64,
    /// Reads of keys that had never been written.
    pub misses: u64,
    /// Conditional writes that found another value than they expected. They count as served.
    #[serde(default)]
    pub failed_conditions: u64,
    /// Operations of an open loop that were still waiting for room at the end.
    pub unsent: u64,
    /// Wrong answers, those of the warm-up included.
    pub wrong: u64,
    pub examples: Vec<String>,
    pub last_error: String,
    pub server_cpu_s: f64,
    pub generator_cpu_s: f64,
    pub histograms: Histograms,
}

/// By Unix time in milliseconds.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Histograms(BTreeMap<u64, Interval>);

impl Report {
    pub fn merge_files(paths: &[PathBuf]) -> Result<Self> {
        let mut total = Self::default();
        for path in paths {
            let read = || anyhow::Ok(serde_json::from_slice::<Self>(&fs::read(path)?)?);
            let part = read().with_context(|| format!("cannot read {} as `bench --json`", path.display()))?;
            ensure!(
                total.seconds == 0.0
                    || (total.seconds, total.interval_ms) == (part.seconds, part.interval_ms),
                "{} has another --duration or --interval than the files before it",
                path.display()
            );
            total.add(part);
        }
        Ok(total)
    }

    /// Adds load that ran at the same time.
    pub fn add(&mut self, other: Self) {
        self.offered_per_s =
            [self.offered_per_s, other.offered_per_s].into_iter().flatten().reduce(|a, b| a + b);
        (self.seconds, self.interval_ms) = (other.seconds, other.interval_ms);
        self.served += other.served;
        self.misses += other.misses;
        self.failed_conditions += other.failed_conditions;
        self.unsent += other.unsent;
        self.wrong += other.wrong;
        self.examples.extend(other.examples);
        self.examples.truncate(MAX_EXAMPLES);
        if !other.last_error.is_empty() {
            self.last_error = other.last_error;
        }
        self.server_cpu_s += other.server_cpu_s;
        self.generator_cpu_s += other.generator_cpu_s;
        for (unix_ms, interval) in &other.histograms.0 {
            self.histograms.0.entry(*unix_ms).or_default().add(interval);
        }
    }

    pub fn is_wrong(&self) -> bool {
        self.wrong > 0
    }

    pub fn ops_per_s(&self) -> f64 {
        self.served as f64 / self.seconds
    }

    pub fn keeps_within(&self, p99: Duration) -> bool {
        let Interval { reads, writes, errors } = self.total();
        let slower_p99_ms = reads.quantile_ms(0.99).max(writes.quantile_ms(0.99));
        slower_p99_ms <= p99.as_secs_f64() * 1000.0
            && (errors + self.unsent) * SERVED_PER_SHORTFALL < self.served
    }

    fn total(&self) -> Interval {
        let mut total = Interval::default();
        self.histograms.0.values().for_each(|interval| total.add(interval));
        total
    }

    fn ops_per_server_cpu_s(&self) -> Option<f64> {
        (self.server_cpu_s > 0.0).then(|| self.served as f64 / self.server_cpu_s)
    }

    pub fn headline(&self) -> String {
        let Interval { reads, writes, errors } = self.total();
        let offered = self.offered_per_s.map_or("closed loop".into(), |rate| format!("{rate} offered"));
        format!(
            "{:.0} ops/s ({offered}), p99 {:.2} ms reading and {:.2} ms writing, {errors} errors, {} unsent, {} wrong",
            self.ops_per_s(),
            reads.quantile_ms(0.99),
            writes.quantile_ms(0.99),
            self.unsent,
            self.wrong
        )
    }

    pub fn to_text(&self, with_timeline: bool) -> String {
        let mut lines = Vec::new();
        if with_timeline {
            lines.push("       unix ms      ops/s   errors  read p99 write p99".into());
            lines.extend(self.histograms.0.iter().map(|(unix_ms, Interval { reads, writes, errors })| {
                let rate = (reads.count() + writes.count()) * 1000 / self.interval_ms.max(1);
                let (read, write) = (reads.quantile_ms(0.99), writes.quantile_ms(0.99));
                format!("{unix_ms:>14} {rate:>10} {errors:>8} {read:>9.3} {write:>9.3}")
            }));
        }
        let total = self.total();
        lines.push("             count    p50 ms    p99 ms  p99.9 ms    max ms".into());
        lines.extend([total.reads.row("reads"), total.writes.row("writes")]);
        if self.misses > 0 {
            lines.push(format!("{} reads found no key; --preload writes them all first", self.misses));
        }
        if self.failed_conditions > 0 {
            lines.push(format!("{} conditional writes found another value", self.failed_conditions));
        }
        if total.errors > 0 {
            lines.push(format!("last error: {}", self.last_error));
        }
        if let Some(efficiency) = self.ops_per_server_cpu_s() {
            let cores = self.server_cpu_s / self.seconds;
            lines.push(format!("servers used {cores:.2} cores: {efficiency:.0} operations per CPU-second"));
        }
        lines.push(format!("the generator used {:.2} cores", self.generator_cpu_s / self.seconds));
        lines.push(self.headline());
        lines.join("\n")
    }

    /// The report's own fields, and the figures that follow from them.
    pub fn to_json(&self, p99: Duration) -> Value {
        let point = |(unix_ms, interval): (&u64, &Interval)| {
            let (reads, writes) = (interval.reads.summary(), interval.writes.summary());
            json!({"unix_ms": unix_ms, "errors": interval.errors, "reads": reads, "writes": writes})
        };
        let total = self.total();
        let mut json = json!(self);
        json["ops_per_s"] = json!(self.ops_per_s());
        json["ops_per_server_cpu_s"] = json!(self.ops_per_server_cpu_s());
        json["keeps_within_p99"] = json!(self.keeps_within(p99));
        json["errors"] = json!(total.errors);
        json["reads"] = total.reads.summary();
        json["writes"] = total.writes.summary();
        json["timeline"] = self.histograms.0.iter().map(point).collect();
        json
    }
}

/// Builds one thread's report, at the cost of a counter's increment per answer.
pub struct Recorder {
    pub report: Report,
    unix_us_at_zero: u64,
    interval_us: u64,
    window: Range<Micros>,
    /// The interval being filled ends at this time.
    open_until: Micros,
    /// Reads, then writes.
    latencies: [Histogram<u64>; 2],
    errors: u64,
}

impl Recorder {
    pub fn new(unix_us_at_zero: u64, interval: Duration, window: Range<Micros>) -> Self {
        const HOUR_US: u64 = 3_600_000_000;
        let interval_us = interval.as_micros() as u64;
        Self {
            report: Report { interval_ms: interval_us / 1000, ..Report::default() },
            unix_us_at_zero,
            interval_us,
            open_until: (unix_us_at_zero + window.start + 1).next_multiple_of(interval_us) - unix_us_at_zero,
            window,
            latencies: [(); 2].map(|()| Histogram::new_with_max(HOUR_US, 2).expect("the bounds are valid")),
            errors: 0,
        }
    }

    pub fn served(&mut self, now: Micros, writes: bool, latency: Micros) {
        if self.advance(now) {
            self.latencies[usize::from(writes)].saturating_record(latency);
            self.report.served += u64::from(now < self.window.end);
        }
    }

    pub fn failed(&mut self, now: Micros, error: &str) {
        if self.advance(now) {
            self.errors += 1;
        }
        error.clone_into(&mut self.report.last_error);
    }

    pub fn missed(&mut self, now: Micros) {
        self.report.misses += u64::from(self.window.contains(&now));
    }

    pub fn condition_failed(&mut self, now: Micros) {
        self.report.failed_conditions += u64::from(self.window.contains(&now));
    }

    pub fn wrong(&mut self, example: String) {
        self.report.wrong += 1;
        self.report.examples.push(example);
        self.report.examples.truncate(MAX_EXAMPLES);
    }

    pub fn finish(mut self) -> Report {
        self.close_interval();
        self.report
    }

    /// Closes the intervals that have passed, empty ones too. Returns whether the warm-up is over.
    fn advance(&mut self, now: Micros) -> bool {
        while now >= self.open_until {
            self.close_interval();
        }
        now >= self.window.start
    }

    fn close_interval(&mut self) {
        let [reads, writes] = self.latencies.each_mut().map(Latencies::take);
        let unix_ms = (self.unix_us_at_zero + self.open_until - self.interval_us) / 1000;
        let interval = Interval { reads, writes, errors: std::mem::take(&mut self.errors) };
        self.report.histograms.0.insert(unix_ms, interval);
        self.open_until += self.interval_us;
    }
}
