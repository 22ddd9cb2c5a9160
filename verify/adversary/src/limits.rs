//! The promises under test, and how long the tactics watch.

use std::time::Duration;

pub const REPORT_WITHIN: Duration = Duration::from_secs(10);
/// Counted from the moment at which the death could have been declared.
pub const REPAIR_WITHIN: Duration = Duration::from_secs(15);
/// Long enough to tell a late report from none.
pub const WATCH_FOR_REPORT: Duration = Duration::from_secs(14);
/// Long enough to tell a slow repair from one that is held up for good.
pub const WATCH_FOR_REPAIR: Duration = Duration::from_secs(70);
/// Each look runs `countersign alerts`, so the times that are printed are late by up to this and that run.
pub const LOOK_EVERY: Duration = Duration::from_millis(400);
/// A step of setting up that takes longer has failed.
pub const SET_UP_WITHIN: Duration = Duration::from_secs(30);
