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
/// A cluster can cause a standstill itself. No bound is shorter than this, so none is ever more than doubled.
const MOST_EXCUSED: Duration = Duration::from_secs(2);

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
        let late = spans.rev().take_while(|&(_, end)| end > start).map(|(due, end)| end - due.max(start));
        MOST_EXCUSED.min(late.sum())
    }
}

/// What the machine must lack to count as standing still.
#[derive(Clone, Copy, Debug)]
pub enum Lacking {
    /// For a test of whether a cluster chokes its own disk.
    Cores,
    CoresOrDisk,
}

static LAPS: LazyLock<[Mutex<Laps>; 2]> = LazyLock::new(|| {
    [(Lacking::Cores, None), (Lacking::CoresOrDisk, tempfile::tempfile().ok())].map(|(lacking, file)| {
        thread::spawn(move || {
            loop {
                thread::sleep(SLEEP);
                // A disk that fails excuses nothing.
                _ = file.as_ref().map(|file| file.write_at(&[0], 0).and_then(|_| file.sync_data()));
                lacking.laps().end(Instant::now());
            }
        });
        Mutex::new(Laps { due: Instant::now() + LAP, late: Vec::new() })
    })
});

impl Lacking {
    fn laps(self) -> MutexGuard<'static, Laps> {
        LAPS[self as usize].lock().expect("nothing panics while it is held")
    }

    /// How long the machine has stood still since then, up to 2 s.
    pub fn stood_still_since(self, start: Instant) -> Duration {
        self.laps().still_between(start, Instant::now())
    }

    /// The time since then, less that.
    pub fn ran_since(self, start: Instant) -> Duration {
        let (laps, now) = (self.laps(), Instant::now());
        (now - start).saturating_sub(laps.still_between(start, now))
    }
}

/// No standstill is known from before the first call. Starting a cluster or a load calls this.
pub fn watch_for_standstills() {
    LazyLock::force(&LAPS);
}

/// The time since then, less up to 2 s in which the machine had no core or no disk.
pub fn ran_since(start: Instant) -> Duration {
    Lacking::CoresOrDisk.ran_since(start)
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
        assert_eq!(still_ms(0, 9_000), 2_000);
    }
}
