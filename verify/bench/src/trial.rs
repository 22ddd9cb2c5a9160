//! Runs the threads of a preload or a measurement.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};

use crate::keys::Keys;
use crate::oracle::Oracle;
use crate::report::Report;
use crate::transfers::Books;
use crate::{Args, Micros, Session, cpu};

/// Carries one thread's operations until its session is over and all of them are complete.
pub type Driver<'a> = &'a (dyn Fn(&mut Session<'_>) -> Result<()> + Sync);

/// A measurement begins without the connections that are not ready by then.
const CONNECT_WITHIN_US: Micros = 5_000_000;

pub(crate) enum Phase {
    Preload,
    /// Makes the connections for the measurement that follows, and waits for their logins until this time at most.
    Connect(Micros),
    /// Reads back every balance that a transfer has named.
    Audit,
    Measure {
        load_from: Micros,
        window: Range<Micros>,
        /// The time between one thread's operations, in an open loop.
        spacing_us: Option<f64>,
        allowance: Option<Allowance>,
    },
}

/// How many more operations of a trial may be late before its p99 is certain to be over the limit.
pub(crate) struct Allowance {
    limit_us: Micros,
    left: AtomicI64,
    spent_at: OnceLock<Micros>,
}

impl Allowance {
    fn new(args: &Args, rate: u64) -> Self {
        let planned = rate as f64 * args.duration.as_secs_f64();
        let left = AtomicI64::new((planned / 100.0).ceil() as i64);
        Self { limit_us: args.p99.as_micros() as Micros, left, spent_at: OnceLock::new() }
    }

    pub fn charge(&self, now: Micros, latency: Micros) {
        if latency > self.limit_us && self.left.fetch_sub(1, Ordering::Relaxed) <= 0 {
            self.spent_at.get_or_init(|| now + 1);
        }
    }
}

impl Phase {
    /// When answers count toward the figures.
    pub fn window(&self) -> Range<Micros> {
        match self {
            Self::Preload | Self::Audit => 0..Micros::MAX,
            Self::Connect(until) => 0..*until,
            Self::Measure { window, allowance: None, .. } => window.clone(),
            Self::Measure { window, allowance: Some(allowance), .. } => {
                window.start..allowance.spent_at.get().map_or(window.end, |&spent| spent.min(window.end))
            }
        }
    }
}

/// What all threads and trials share.
pub(crate) struct Run<'a> {
    pub args: &'a Args,
    pub threads: usize,
    pub keys: Keys,
    pub oracle: Oracle,
    pub books: Books,
    pub unix_us_at_zero: u64,
    zero: Instant,
    next_append: AtomicU64,
}

impl Run<'_> {
    pub fn now(&self) -> Micros {
        self.zero.elapsed().as_micros() as Micros
    }

    pub fn next_append(&self) -> u64 {
        self.next_append.fetch_add(1, Ordering::Relaxed)
    }

    fn sleep_until(&self, time: Micros) {
        thread::sleep(Duration::from_micros(time.saturating_sub(self.now())));
    }
}

pub(crate) struct Trials<'a> {
    run: Run<'a>,
    server_pids: &'a [u32],
    driver: Driver<'a>,
}

impl<'a> Trials<'a> {
    pub fn new(args: &'a Args, server_pids: &'a [u32], driver: Driver<'a>) -> Result<Self> {
        args.validate()?;
        let threads = args.threads.min(args.connections);
        let oracle = Oracle::new(getrandom::u32()?.max(1), args, threads);
        let unix_time = UNIX_EPOCH.elapsed()?;
        let keys = Keys::new(args)?;
        let run = Run {
            args,
            threads: threads as usize,
            books: Books::new(args, &keys, oracle.writer)?,
            keys,
            oracle,
            unix_us_at_zero: unix_time.as_micros() as u64,
            zero: Instant::now(),
            // Above every key that an earlier run appended.
            next_append: AtomicU64::new(unix_time.as_nanos() as u64),
        };
        Ok(Self { run, server_pids, driver })
    }

    pub fn preload(&self) -> Result<()> {
        let began = Instant::now();
        let (report, ()) = self.run_threads(&Phase::Preload, |_| ())?;
        ensure!(!report.is_wrong(), "the preload got wrong answers:\n{}", report.examples.join("\n"));
        eprintln!("preloaded {} keys in {:.1} s", report.served, began.elapsed().as_secs_f64());
        Ok(())
    }

    /// Adds the balances that are wrong to the report.
    pub fn audit(&self, report: &mut Report) -> Result<()> {
        let (audit, ()) = self.run_threads(&Phase::Audit, |_| ())?;
        eprintln!("read back {} balances", audit.served + audit.wrong);
        report.wrong += audit.wrong;
        report.examples.extend(audit.examples);
        Ok(())
    }

    pub fn measure(&self, rate: Option<u64>) -> Result<Report> {
        let (run, args) = (&self.run, self.run.args);
        let [warm_up, duration, interval] =
            [args.warm_up, args.duration, args.interval].map(|d| d.as_micros() as u64);
        let (load_from, start) = match args.start_at {
            Some(unix_s) => {
                let start = (u64::from(unix_s) * 1_000_000).checked_sub(run.unix_us_at_zero);
                let start = start.filter(|&start| start > run.now()).context("--start-at has passed")?;
                let load_from = start.saturating_sub(warm_up).max(run.now());
                self.connect(load_from)?;
                (load_from, start)
            }
            None => {
                self.connect(run.now() + CONNECT_WITHIN_US)?;
                let unix_us = (run.unix_us_at_zero + run.now() + warm_up).next_multiple_of(interval);
                (run.now(), unix_us - run.unix_us_at_zero)
            }
        };
        let window = start..start + duration;
        let spacing_us = rate.map(|rate| 1e6 * run.threads as f64 / rate as f64);
        run.sleep_until(load_from);
        let allowance = rate.filter(|_| args.give_up).map(|rate| Allowance::new(args, rate));
        let phase = Phase::Measure { load_from, window: window.clone(), spacing_us, allowance };
        let (report, [before, after]) = self.run_threads(&phase, |has_failed| {
            [window.start, window.end].map(|time| {
                while run.now() < time && !has_failed() {
                    run.sleep_until(time.min(run.now() + 20_000));
                }
                [cpu::Sample::of(self.server_pids), cpu::Sample::of(&[std::process::id()])]
            })
        })?;
        Ok(Report {
            offered_per_s: rate,
            seconds: Duration::from_micros(phase.window().end - start).as_secs_f64(),
            server_cpu_s: after[0].seconds_since(&before[0]),
            generator_cpu_s: after[1].seconds_since(&before[1]),
            ..report
        })
    }

    /// Thousands of logins take most of a second. Operations that fell due meanwhile would be a backlog, which a busy server
    /// needs far longer than the warm-up to work off.
    fn connect(&self, until: Micros) -> Result<()> {
        self.run_threads(&Phase::Connect(until), |_| ()).map(drop)
    }

    /// `meanwhile` runs on this thread, and is told how to see that a driver has ended early.
    fn run_threads<T>(
        &self,
        phase: &Phase,
        meanwhile: impl FnOnce(&dyn Fn() -> bool) -> T,
    ) -> Result<(Report, T)> {
        let work = |thread| {
            let mut session = Session::new(&self.run, phase, thread)?;
            (self.driver)(&mut session)?;
            anyhow::Ok(session.into_report())
        };
        thread::scope(|scope| {
            let threads: Vec<_> =
                (0..self.run.threads).map(|thread| scope.spawn(move || work(thread))).collect();
            let observed = meanwhile(&|| threads.iter().any(|thread| thread.is_finished()));
            let mut total = Report::default();
            for thread in threads {
                total.add(thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?);
            }
            Ok((total, observed))
        })
    }
}
