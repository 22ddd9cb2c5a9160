//! Drives a store as a node's event loop would, and checks every answer.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use countersign_disk::{Options, open_node};
use countersign_types::disk::{Pressure, Space, Store};
use countersign_types::{Bytes, Span};
use hdrhistogram::Histogram;
use rand::{Rng, RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const VALUE_BYTES: usize = 256;
const ROW_BYTES: usize = 32 + VALUE_BYTES;
/// Operations between two looks at the clock and the store's pressure.
const BATCH: u64 = 32;
/// A node also checkpoints to keep its log short.
const LOG_BYTES: usize = 64 << 20;
/// During a repair, several ranges arrive at once and each wants to be durable soon.
const STREAMS: u64 = 4;
const STREAM_CHECKPOINT_EVERY: Duration = Duration::from_millis(150);
/// Shares no factor with a number of keys below it, so multiplying by it scrambles them.
const PRIME: u64 = 2_654_435_761;

#[derive(Parser)]
struct Args {
    /// Where to make the store's temporary directory.
    #[arg(long, default_value = ".")]
    dir: PathBuf,
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(100..PRIME))]
    keys: u64,
    #[arg(long, default_value_t = 1024)]
    memory_mib: usize,
    /// How long the mix of reads and writes runs.
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// How much arrives in sorted streams.
    #[arg(long, default_value_t = 2000)]
    stream_mb: u64,
    /// The most that arrives in a second.
    #[arg(long, default_value_t = 150.0)]
    stream_mb_per_second: f64,
}

fn key(index: u64) -> Bytes {
    let digits = |number: u64| {
        (0..16).rev().map(move |digit| b"0123456789abcdef"[(number >> (digit * 4)) as usize & 15])
    };
    digits(index).chain(digits(index.wrapping_mul(PRIME))).collect()
}

fn cpu_seconds(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

struct Driver {
    store: Box<dyn Store>,
    random: Xoshiro256PlusPlus,
    /// The first byte of each key's value, which every write changes.
    versions: Vec<u8>,
    logged_bytes: usize,
    checkpoint: (u64, Instant),
    checkpoint_every: Duration,
    max_rate: f64,
}

impl Driver {
    fn write(&mut self, index: u64) {
        let mut value = vec![0; VALUE_BYTES];
        self.random.fill_bytes(&mut value);
        if let Some(version) = self.versions.get_mut(index as usize) {
            *version = version.wrapping_add(1);
            value[0] = *version;
        }
        self.logged_bytes += ROW_BYTES;
        self.store.put(Space::Data, key(index), Some(value.into()));
    }

    fn read(&mut self, index: u64) -> Result<()> {
        let value = self.store.get(Space::Data, &key(index))?.context("a key is missing")?;
        ensure!(value[0] == self.versions[index as usize], "key {index} has an old value");
        Ok(())
    }

    fn scan_ten(&mut self, index: u64) -> Result<()> {
        let mut rows = 0;
        self.store.scan(
            Space::Data,
            &Span { start: key(index), end: Some(key(index + 10)) },
            false,
            &mut |_, value| {
                rows += usize::from(value.is_some());
                true
            },
        )?;
        ensure!(rows == 10, "a scan of ten keys found {rows}");
        Ok(())
    }

    fn checkpoint_if_due(&mut self) -> Result<()> {
        let (number, started) = self.checkpoint;
        let due = self.store.pressure() > Pressure::Low
            || self.logged_bytes >= LOG_BYTES
            || started.elapsed() >= self.checkpoint_every;
        if self.store.checkpointed()? == number && due {
            (self.checkpoint, self.logged_bytes) = ((self.store.checkpoint(), Instant::now()), 0);
        }
        Ok(())
    }

    /// Runs `operation` until either limit is reached, and prints a row of the table.
    fn measure(
        &mut self,
        name: &str,
        count: u64,
        seconds: u64,
        mut operation: impl FnMut(&mut Self, u64) -> Result<()>,
    ) -> Result<()> {
        let clocks = [ClockId::ThreadCPUTime, ClockId::ProcessCPUTime];
        let (began, cpu_before) = (Instant::now(), clocks.map(cpu_seconds));
        let mut batches_us = Histogram::<u64>::new(2)?;
        let (mut done, mut longest_refusal) = (0, Duration::ZERO);
        while done < count && began.elapsed().as_secs() < seconds {
            while done as f64 > self.max_rate * began.elapsed().as_secs_f64() {
                std::thread::sleep(Duration::from_millis(1));
            }
            let batch_began = Instant::now();
            for _ in 0..BATCH.min(count - done) {
                operation(self, done)?;
                done += 1;
            }
            self.checkpoint_if_due()?;
            let batch_ended = Instant::now();
            batches_us.record((batch_ended - batch_began).as_micros() as u64)?;
            while self.store.pressure() == Pressure::Stalled {
                std::thread::sleep(Duration::from_micros(500));
                self.checkpoint_if_due()?;
                longest_refusal = longest_refusal.max(batch_ended.elapsed());
            }
        }
        let [loop_us, all_us] =
            [0, 1].map(|at| (cpu_seconds(clocks[at]) - cpu_before[at]) * 1e6 / done as f64);
        println!(
            "{name:<12}{:>10.0}{loop_us:>10.2}{all_us:>10.2}{:>12.2}{:>12.1}{:>12}{:>10}",
            done as f64 / began.elapsed().as_secs_f64(),
            batches_us.value_at_quantile(0.999) as f64 / 1e3,
            batches_us.max() as f64 / 1e3,
            longest_refusal.as_millis(),
            peak_memory_mib()?,
        );
        Ok(())
    }
}

fn peak_memory_mib() -> Result<u64> {
    let status = std::fs::read_to_string("/proc/self/status").context("this benchmark needs Linux")?;
    let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB"));
    Ok(kib.context("no VmHWM in /proc/self/status")?.parse::<u64>()? >> 10)
}

fn main() -> Result<()> {
    let args = Args::parse();
    let dir = tempfile::tempdir_in(&args.dir)?;
    let options = Options { memory_bytes: args.memory_mib << 20 };
    let mut driver = Driver {
        store: Box::new(open_node(dir.path(), options, Arc::new(|| ()))?.1),
        random: Xoshiro256PlusPlus::seed_from_u64(1),
        versions: vec![0; args.keys as usize],
        logged_bytes: 0,
        checkpoint: (0, Instant::now()),
        checkpoint_every: Duration::MAX,
        max_rate: f64::INFINITY,
    };
    let zipf = rand_distr::Zipf::new(args.keys as f64, 0.99)?;
    let skewed = |driver: &mut Driver| driver.random.sample(zipf) as u64 * PRIME % args.keys;

    println!("phase            ops/s   loop us    all us  p99.9 ms/32   max ms/32  refused ms  peak MiB");
    driver.measure("load", args.keys, u64::MAX, |driver, done| {
        driver.write(done * PRIME % args.keys);
        Ok(())
    })?;
    driver.measure("80/20", u64::MAX, args.seconds, |driver, done| {
        let index = skewed(driver);
        if done.is_multiple_of(5) {
            driver.write(index);
            return Ok(());
        }
        driver.read(index)
    })?;
    driver.measure("hot read", u64::MAX, 1, |driver, done| driver.read(done % 100))?;
    driver.measure("cold read", u64::MAX, 2, |driver, done| driver.read(done * PRIME % args.keys))?;
    driver.measure("scan of 10", u64::MAX, 2, |driver, done| {
        driver.scan_ten(done * PRIME % (args.keys - 10))
    })?;
    driver.checkpoint_every = STREAM_CHECKPOINT_EVERY;
    driver.max_rate = args.stream_mb_per_second * 1e6 / ROW_BYTES as f64;
    driver.measure("stream", args.stream_mb * 1_000_000 / ROW_BYTES as u64, u64::MAX, |driver, done| {
        // The streams take turns of a thousand rows, and clients write a hundredth as much among them.
        let stream = done / 1000 % STREAMS;
        let index = if done.is_multiple_of(100) { skewed(driver) } else { ((stream + 1) << 40) + done };
        driver.write(index);
        Ok(())
    })
}
