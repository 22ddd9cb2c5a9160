//! Appends batches of several sizes to a log, each as soon as the last is durable.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use countersign_disk::{Options, open_node};
use countersign_types::disk::Wal;
use hdrhistogram::Histogram;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RECORD: [u8; 320] = [7; 320];
const PHASE: Duration = Duration::from_secs(2);
/// How much of the log is kept, as if checkpoints ran this far behind.
const KEPT_BYTES: u64 = 32 << 20;

fn cpu_time() -> Result<Duration> {
    Ok(clock_gettime(ClockId::ProcessCPUTime).try_into()?)
}

fn main() -> Result<()> {
    let dir = tempfile::tempdir_in(".")?;
    let this_thread = thread::current();
    let (mut wal, _) = open_node(dir.path(), Options::default(), Arc::new(move || this_thread.unpark()))?;
    wal.replay(0, &mut |_| ())?;
    println!("records/sync   syncs/s    p50 us    p99 us  CPU us/sync");
    // The largest batches come first, so that the log has grown before the small ones are timed.
    for records in [1024, 64, 1] {
        let (began, cpu_before) = (Instant::now(), cpu_time()?);
        let mut syncs_us = Histogram::<u64>::new(3)?;
        while began.elapsed() < PHASE {
            (0..records).for_each(|_| _ = wal.append(&RECORD));
            let submitted = Instant::now();
            wal.submit();
            while wal.synced()? < wal.end() {
                thread::park();
            }
            syncs_us.record(submitted.elapsed().as_micros() as u64)?;
            wal.release(wal.end().saturating_sub(KEPT_BYTES));
        }
        let [p50, p99] = [0.5, 0.99].map(|quantile| syncs_us.value_at_quantile(quantile));
        let cpu_us = (cpu_time()? - cpu_before).as_micros() as u64 / syncs_us.len();
        println!("{records:>12}{:>10}{p50:>10}{p99:>10}{cpu_us:>13}", syncs_us.len() / PHASE.as_secs());
    }
    Ok(())
}
