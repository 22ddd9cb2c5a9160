//! The only place where a role's time comes from.

use std::cell::OnceCell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use countersign_types::{Millis, Now};
use rustix::time::{ClockId, clock_gettime};

static STARTED: LazyLock<Duration> = LazyLock::new(since_boot);

pub fn now() -> Now {
    let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Now { steady_ms: steady_ms(), unix_ms: unix.as_millis() as Millis }
}

pub(crate) fn steady_ms() -> Millis {
    since_boot().saturating_sub(*STARTED).as_millis() as Millis
}

/// How long the calling thread has run.
pub fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// How long the calling thread has been ready to run and waited for a core, if the system tells.
pub(crate) fn waited_for_core() -> Option<Duration> {
    // Opening it takes three times as long as reading it.
    thread_local!(static TIMES: OnceCell<File> = const { OnceCell::new() });
    let mut times = [0; 64];
    let length = TIMES.with(|file| {
        if file.get().is_none() {
            _ = file.set(File::open("/proc/thread-self/schedstat").ok()?);
        }
        file.get()?.read_at(&mut times, 0).ok()
    })?;
    str::from_utf8(&times[..length]).ok()?.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}

/// Unlike an `Instant`, it goes on while the machine is suspended, so no lease outlasts that.
fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
}

/// A time namespace gives a process the clocks of a machine that has been suspended: only that since boot is ahead.
#[test]
fn the_steady_clock_counts_a_suspension() {
    const ASLEEP: &str = "COUNTERSIGN_TEST_ASLEEP_S";
    if let Ok(seconds) = std::env::var(ASLEEP) {
        let awake = Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap();
        return assert!(since_boot() >= awake + Duration::from_secs(seconds.parse().unwrap()));
    }
    let after_a_day = |program: &std::path::Path| {
        let mut command = std::process::Command::new("unshare");
        command.args(["--user", "--map-root-user", "--fork", "--time", "--boottime", "86400"]).arg(program);
        command.arg("the_steady_clock_counts_a_suspension").env(ASLEEP, "86400").output().unwrap()
    };
    if !after_a_day("true".as_ref()).status.success() {
        return eprintln!("skipped: this machine gives no time namespace");
    }
    let output = after_a_day(&std::env::current_exe().unwrap());
    assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "{output:?}");
}
