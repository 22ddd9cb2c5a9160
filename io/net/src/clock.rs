//! The only place where a role's time comes from.

use std::sync::LazyLock;
use std::time::{Instant, SystemTime};

use countersign_types::{Millis, Now};

static STARTED: LazyLock<Instant> = LazyLock::new(Instant::now);

pub fn now() -> Now {
    let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Now { steady_ms: steady_ms_at(Instant::now()), unix_ms: unix.as_millis() as Millis }
}

pub(crate) fn steady_ms_at(instant: Instant) -> Millis {
    instant.duration_since(*STARTED).as_millis() as Millis
}
