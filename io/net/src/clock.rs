//! The only place where a role's time comes from.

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

/// Unlike an `Instant`, it goes on while the machine is suspended, so no lease outlasts that.
fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
}
