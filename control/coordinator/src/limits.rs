//! Every bound of the coordinator, with its reason.

use countersign_types::Millis;

/// A batch is sent once, so that approvers can report any repeat. One that they lack after this long is planned
/// afresh.
pub const REPLAN_MS: Millis = 2_000;
/// The pause after a plan that found nothing to propose, unless a block comes first.
pub const IDLE_MS: Millis = 200;
/// A rack's nodes are found dead over a second or so. For this long after a death, no copy is sent to a
/// suspect, which is likely to be the next. It is short, since approvers see that work as due.
pub const PATIENCE_MS: Millis = 1_500;
/// How often it asks approvers whom they suspect, and how long it goes by their answer.
pub const HINTS_MS: Millis = 250;
pub const HINTS_LIFETIME_MS: Millis = 2_000;
/// Balancing is never urgent.
pub const BALANCE_MS: Millis = 1_000;
/// How far from its fair share a node may be before that is worth copying data for.
pub const TOLERANCE_PERCENT: u64 = 1;
/// The ranges that one plan looks at: a few milliseconds' work.
pub const RANGES_PER_PLAN: u32 = 8_192;
