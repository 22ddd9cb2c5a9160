//! Measures the embedded client in a closed loop, and checks that each value read belongs to its key.
//!
//! ```text
//! cargo run --release -p countersign-client --example throughput -- CHARTER KEY STATE_DIR
//! ```

use std::collections::VecDeque;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use countersign_client::{Bytes, Call, Client, Options, Writer};
use hdrhistogram::Histogram;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;
use rand_xoshiro::Xoshiro256PlusPlus;

const KEY_BYTES: usize = 32;
/// Loading keeps about this much in flight.
const LOAD_BYTES: usize = 256 << 10;

#[derive(Parser)]
struct Arguments {
    charter: PathBuf,
    key: PathBuf,
    state: PathBuf,
    /// Calls kept in flight.
    #[arg(long, default_value_t = 256, value_parser = clap::value_parser!(u16).range(1..))]
    depth: u16,
    #[arg(long, default_value_t = 100_000)]
    keys: u32,
    /// Rounded up to a multiple of 32.
    #[arg(long, default_value_t = 256, value_parser = clap::value_parser!(u32).range(1..))]
    value_bytes: u32,
    #[arg(long, default_value_t = 80, value_parser = clap::value_parser!(u32).range(..=100))]
    read_percent: u32,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
}

enum InFlight {
    Read(String, Call<Option<Bytes>>),
    Write(Call<()>),
}

/// Scatters neighbouring ranks over the key space.
fn key(rank: u32) -> String {
    format!("{:016x}{rank:016}", u64::from(rank).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let client = Client::connect(Options::new(arguments.charter, arguments.key, arguments.state))?;
    let ranks = Zipf::new(f64::from(arguments.keys), 0.99)?;
    let value_bytes = (arguments.value_bytes as usize).next_multiple_of(KEY_BYTES);
    let write = |key: &str| client.set(key, key.repeat(value_bytes / KEY_BYTES));
    let load_depth = LOAD_BYTES.div_ceil(value_bytes);
    for first in (1..=arguments.keys).step_by(load_depth) {
        let calls: Vec<_> = (first..=arguments.keys).take(load_depth).map(|r| write(&key(r))).collect();
        calls.into_iter().try_for_each(Call::wait)?;
    }

    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    let mut latency_us = Histogram::<u64>::new(3)?;
    let mut in_flight = VecDeque::new();
    let started = Instant::now();
    while started.elapsed() < Duration::from_secs(arguments.seconds) {
        while in_flight.len() < usize::from(arguments.depth) {
            let (since, key) = (Instant::now(), key(random.sample(ranks) as u32));
            let call = if random.random_ratio(arguments.read_percent, 100) {
                let call = client.get(&key);
                InFlight::Read(key, call)
            } else {
                InFlight::Write(write(&key))
            };
            in_flight.push_back((since, call));
        }
        let Some((since, oldest)) = in_flight.pop_front() else { break };
        match oldest {
            InFlight::Write(call) => call.wait()?,
            InFlight::Read(key, call) => {
                let value = call.wait()?.unwrap_or_default();
                ensure!(
                    value.len() == value_bytes && value.starts_with(key.as_bytes()),
                    "{key} holds {value:?}"
                );
            }
        }
        latency_us.record(since.elapsed().as_micros() as u64)?;
    }
    let rate = latency_us.len() as f64 / started.elapsed().as_secs_f64();
    let [p50, p99] = [50.0, 99.0].map(|percentile| latency_us.value_at_percentile(percentile));
    println!("{rate:.0} operations a second, p50 {p50} us, p99 {p99} us");
    Ok(())
}
