//! The times when this machine stood still, so that a bound on time can leave them out.
//!
//! A thread that does nothing but sleep and sync one byte is late only if the machine has no core or no disk for it.
//! Whatever a cluster's processes wait for otherwise, such as a timer or each other, counts in full.

use std::os::unix::fs::FileExt;
use std::sync::{LazyLock, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

const SLEEP: Duration = Duration::from_millis(50);
/// Only what a lap takes beyond this is a standstill. A machine that is merely busy needs less.
const LAP: Duration = Duration::from_millis(250);

struct Laps {
    /// When the present one should have ended.
    due: Instant,
    /// When each late one was due, and when it ended.
    late: Vec<(Instant, Instant)>,
}

impl Laps {
    fn end(&mut self, now: Instant) {
        self.late.extend((now > self.due).then_some((self.due, now)));
        self.due = now + LAP;
    }

    /// The present lap counts too, since its thread may be the last to wake.
    fn still_between(&self, start: Instant, now: Instant) -> Duration {
        let spans = self.late.iter().copied().chain([(self.due, now)]);
        spans.rev().take_while(|&(_, end)| end > start).map(|(due, end)| end - due.max(start)).sum()
    }
}

static LAPS: LazyLock<Mutex<Laps>> = LazyLock::new(|| {
    thread::spawn(|| {
        let file = tempfile::tempfile().ok();
        loop {
            thread::sleep(SLEEP);
            // A disk that fails excuses nothing.
            _ = file.as_ref().map(|file| file.write_at(&[0], 0).and_then(|_| file.sync_data()));
            laps().end(Instant::now());
        }
    });
    Mutex::new(Laps { due: Instant::now() + LAP, late: Vec::new() })
});

fn laps() -> MutexGuard<'static, Laps> {
    LAPS.lock().expect("nothing panics while it is held")
}

/// No standstill is known from before the first call. Starting a cluster or a load calls this.
pub fn watch_for_standstills() {
    LazyLock::force(&LAPS);
}

/// How long the machine has stood still since then.
pub fn stood_still_since(start: Instant) -> Duration {
    laps().still_between(start, Instant::now())
}

/// How long it has run since then.
pub fn ran_since(start: Instant) -> Duration {
    let (laps, now) = (laps(), Instant::now());
    (now - start).saturating_sub(laps.still_between(start, now))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_a_lap_takes_too_long_counts_and_only_after_the_start() {
        let zero = Instant::now();
        let at = |ms| zero + Duration::from_millis(ms);
        let mut laps = Laps { due: zero + LAP, late: Vec::new() };
        [250, 1_500, 1_600].into_iter().for_each(|ms| laps.end(at(ms)));
        let still_ms = |start, now| laps.still_between(at(start), at(now)).as_millis();
        assert_eq!([0, 1_200, 1_500].map(|start| still_ms(start, 1_850)), [1_000, 300, 0]);
        assert_eq!([0, 1_900].map(|start| still_ms(start, 2_000)), [1_150, 100]);
    }
}
