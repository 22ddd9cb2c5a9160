//! The command line.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{ValueEnum, value_parser};
use countersign_credentials::units::parse_time;

use crate::accounts::KEYS_PER_ACCOUNT;
use crate::values::MIN_VALUE_BYTES;

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// A `dev` cluster's folder, from which its routers, password and process ids are read
    #[arg(long, help_heading = "Servers")]
    pub dir: Option<PathBuf>,
    /// Servers to spread the connections over
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', help_heading = "Servers")]
    pub address: Vec<String>,
    /// The user to log in as
    #[arg(long, help_heading = "Servers")]
    pub user: Option<String>,
    /// A file whose first line is the password [default: the variable COUNTERSIGN_PASSWORD]
    #[arg(long, value_name = "FILE", help_heading = "Servers")]
    pub password_file: Option<PathBuf>,
    /// Use TLS, and trust the certificates in this PEM file
    #[arg(long, value_name = "FILE", help_heading = "Servers")]
    pub tls_ca: Option<PathBuf>,
    /// Count a write as done only once Valkey and one replica have synced it
    #[arg(long, value_name = "WHEN", help_heading = "Servers")]
    pub waitaof: Option<WaitAof>,
    /// Server processes on this machine whose CPU time is to be reported
    #[arg(long, value_name = "PID,...", value_delimiter = ',', help_heading = "Servers")]
    pub pids: Vec<u32>,

    #[arg(long, default_value = "values", help_heading = "Workload")]
    pub workload: Workload,
    /// How many keys there are. It is part of their names, so runs that share data must agree on it
    #[arg(long, default_value_t = 1_000_000, value_parser = value_parser!(u32).range(1..), help_heading = "Workload")]
    pub keys: u32,
    #[arg(
        long,
        default_value = "scrambled",
        default_value_if("workload", "realistic", "moving"),
        help_heading = "Workload"
    )]
    pub distribution: Distribution,
    /// The Zipf exponent
    #[arg(long, default_value_t = 0.99, help_heading = "Workload")]
    pub skew: f64,
    /// How long a moving hot set stays in one place
    #[arg(long, default_value = "5s", value_parser = parse_time, help_heading = "Workload")]
    pub move_every: Duration,
    /// The percentage of operations that read
    #[arg(long, default_value_t = 80, default_value_if("workload", "transfers", "0"), value_parser = value_parser!(u8).range(..=100), help_heading = "Workload")]
    pub reads: u8,
    /// The size of each value, unless the workload is realistic
    #[arg(long, default_value_t = 256, help_heading = "Workload")]
    pub value_bytes: usize,
    /// Write values that compress to about 40%, as JSON records do, and not noise
    #[arg(long, help_heading = "Workload")]
    pub compressible: bool,
    /// Write every key first. With `--duration 0s`, do only that
    #[arg(long, help_heading = "Workload")]
    pub preload: bool,
    /// Preload only this one of --parts equal parts, so that several machines can share the work
    #[arg(long, default_value_t = 1, requires = "preload", help_heading = "Workload")]
    pub part: u32,
    /// How many machines share the preload
    #[arg(long, default_value_t = 1, requires = "part", help_heading = "Workload")]
    pub parts: u32,
    /// An earlier run wrote every key, so a missing one is a wrong answer
    #[arg(long, help_heading = "Workload")]
    pub loaded: bool,

    /// The percentage of the realistic workload's writes that are transfers
    #[arg(long, value_name = "PERCENT", default_value_t = 0, value_parser = value_parser!(u8).range(..=100), help_heading = "Transfers")]
    pub transfers: u8,
    /// How many banks there are. They are drawn with --skew, and customers as keys are
    #[arg(long, default_value_t = 32, value_parser = value_parser!(u16).range(1..), help_heading = "Transfers")]
    pub banks: u16,
    /// Pay from one customer to another, and ADD to a bank of each [default: between a customer and a bank]
    #[arg(long, help_heading = "Transfers")]
    pub interbank: bool,
    #[arg(long, default_value = "atomic", help_heading = "Transfers")]
    pub recipe: Recipe,

    /// Operations to start each second, whether or not earlier ones have ended [default: a closed loop]
    #[arg(long, value_parser = value_parser!(u64).range(1..), help_heading = "Load")]
    pub rate: Option<u64>,
    /// Let an open loop's operations gather for this long, as a pipelining client does. The wait counts as latency
    #[arg(long, default_value = "1us", value_parser = parse_time, help_heading = "Load")]
    pub send_every: Duration,
    /// Send each operation by itself, on the next connection in turn, even if several are due
    #[arg(long, conflicts_with = "send_every", help_heading = "Load")]
    pub one_by_one: bool,
    /// Find the highest rate at which reads and writes each keep within --p99
    #[arg(long, conflicts_with_all = ["rate", "start_at"], help_heading = "Load")]
    pub search: bool,
    /// Stop an open loop as soon as so many operations were late that it can no longer keep within --p99
    #[arg(long, conflicts_with = "start_at", help_heading = "Load")]
    pub give_up: bool,
    /// The latency limit for --search and --give-up
    #[arg(long, default_value = "10ms", value_parser = parse_time, help_heading = "Load")]
    pub p99: Duration,
    #[arg(long, default_value_t = 32, value_parser = value_parser!(u32).range(1..), help_heading = "Load")]
    pub connections: u32,
    /// The most operations in flight on one connection
    #[arg(long, default_value_t = 32, value_parser = value_parser!(u32).range(1..), help_heading = "Load")]
    pub pipeline: u32,
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u32).range(1..), help_heading = "Load")]
    pub threads: u32,
    #[arg(long, default_value = "10s", value_parser = parse_time, help_heading = "Load")]
    pub duration: Duration,
    /// Unmeasured load before that, at least. It begins once the connections have logged in
    #[arg(long, default_value = "1s", value_parser = parse_time, help_heading = "Load")]
    pub warm_up: Duration,
    /// Start measuring at this Unix time, so that several machines measure the same seconds
    #[arg(long, value_name = "SECONDS", help_heading = "Load")]
    pub start_at: Option<u32>,

    /// Print JSON, with the timeline and its histograms
    #[arg(long, help_heading = "Output")]
    pub json: bool,
    /// Print a line for each interval
    #[arg(long, help_heading = "Output")]
    pub timeline: bool,
    /// The length of the timeline's intervals
    #[arg(long, default_value = "1s", value_parser = parse_time, help_heading = "Output")]
    pub interval: Duration,
    /// Send nothing, and add up the JSON of runs that were made at the same time
    #[arg(long, value_name = "FILE", num_args = 1.., help_heading = "Output")]
    pub merge: Vec<PathBuf>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Workload {
    /// GET and SET
    Values,
    /// SET of ever-higher new keys, and GET of recent ones
    Appends,
    /// GET and INCR
    Counters,
    /// GET of a balance, and ONCE ... ADJUST with a record
    Postings,
    /// Postings, holds placed with ONCE ... ATOMIC, GET of a balance, and a RANGE of an account's last ten records
    Payments,
    /// Accounts with text keys and mixed sizes: GET, MGET, SET, conditional SET and postings. Hot neighbours move
    Realistic,
    /// Payments under ONCE between customers and banks, each with a record. Every balance is read back at the end
    Transfers,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Recipe {
    /// One ATOMIC across the accounts' tags
    Atomic,
    /// The same, with all accounts under one tag
    OneTag,
    /// One command for each account in turn. The first leaves a note, and one more deletes it
    Outbox,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Distribution {
    /// Zipf, with the hot keys scattered
    Scrambled,
    /// Zipf, with the hot keys side by side
    Zipf,
    Uniform,
    /// One key only
    Hot,
    /// Zipf, with the hot keys side by side in a place that keeps changing
    Moving,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum WaitAof {
    /// Send WAITAOF after every write
    Each,
    /// Send one WAITAOF after the writes that leave together
    Batch,
}

impl Args {
    pub(crate) fn has_transfers(&self) -> bool {
        self.workload == Workload::Transfers || self.transfers > 0
    }

    pub(crate) fn validate(&self) -> Result<()> {
        const MAX_VALUE_BYTES: usize = 512 << 20;
        ensure!(
            (MIN_VALUE_BYTES..=MAX_VALUE_BYTES).contains(&self.value_bytes),
            "--value-bytes is {}, but must be from {MIN_VALUE_BYTES} to {MAX_VALUE_BYTES}",
            self.value_bytes
        );
        ensure!(self.skew.is_finite() && self.skew >= 0.0, "--skew is {}, but must be 0 or more", self.skew);
        for (flag, time) in [("--interval", self.interval), ("--move-every", self.move_every)] {
            ensure!(time.as_millis() > 0, "{flag} is {time:?}, but must be at least 1ms");
        }
        ensure!(
            matches!(self.workload, Workload::Values | Workload::Realistic) || !(self.preload || self.loaded),
            "--preload and --loaded go only with --workload values or realistic"
        );
        ensure!(
            self.workload != Workload::Realistic || u64::from(self.keys) >= KEYS_PER_ACCOUNT,
            "--keys is {}, but one account of --workload realistic has {KEYS_PER_ACCOUNT}",
            self.keys
        );
        ensure!(
            self.transfers == 0 || self.workload == Workload::Realistic,
            "--transfers goes only with --workload realistic"
        );
        ensure!((1..=self.parts).contains(&self.part), "--part must be from 1 to --parts");
        ensure!(self.parts == 1 || self.duration.is_zero(), "--parts goes only with --duration 0s");
        ensure!(self.preload || !self.duration.is_zero(), "--duration 0s does nothing without --preload");
        Ok(())
    }
}
