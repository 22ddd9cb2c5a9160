//! Works on a backup's parts in several threads. Checking each item against its fingerprint would keep one core busy.

use std::pin::pin;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::Result;
use futures_util::future;
use tokio::runtime::Handle;
use tokio::sync::watch;

/// Begins the parts in order, and stops all at the first error. It needs [`countersign_tools::http::run_with_threads`].
pub fn for_each<T: Sync>(
    parts: &[T],
    threads: usize,
    work: impl AsyncFn(&T) -> Result<()> + Sync,
) -> Result<()> {
    let (runtime, next, first_error) = (Handle::current(), AtomicUsize::new(0), OnceLock::new());
    let (stop, stopped) = watch::channel(());
    let take_parts = async || {
        while let Some(part) = parts.get(next.fetch_add(1, Ordering::Relaxed)) {
            if let Err(error) = work(part).await {
                _ = first_error.set(error);
                return stop.send_replace(());
            }
        }
    };
    let until_stopped =
        async || _ = future::select(pin!(stopped.clone().changed()), pin!(take_parts())).await;
    std::thread::scope(|scope| {
        for _ in 0..threads.min(parts.len()) {
            scope.spawn(|| runtime.block_on(until_stopped()));
        }
    });
    first_error.into_inner().map_or(Ok(()), Err)
}

#[test]
fn an_error_in_one_part_stops_another_that_waits() {
    let work = async |&fails: &bool| if fails { anyhow::bail!("damaged") } else { future::pending().await };
    let outcome = countersign_tools::http::run_with_threads(async { for_each(&[false, true], 2, work) });
    assert_eq!(outcome.unwrap_err().to_string(), "damaged");
}
