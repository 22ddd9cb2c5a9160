//! What operators name when they let a node's copies take their data from one source.
//!
//! A *ticket* stands in a charter where the id of a vouched start would. It names one moment of one start, and covers
//! the copies that were waiting by then. So it says nothing of the node's disk, or of any later need.

use crate::Millis;
use crate::starts::StartId;

pub type Ticket = u64;

/// Sets tickets apart from the ids of starts.
const MARK: Ticket = 0x50ce << MARK_SHIFT;
const MARK_SHIFT: u32 = 48;
const BODY: Ticket = (1 << MARK_SHIFT) - 1;

pub fn ticket(start: StartId, running_ms: Millis) -> Ticket {
    MARK | start.wrapping_add(running_ms) & BODY
}

pub fn is_ticket(vouched: u64) -> bool {
    vouched & !BODY == MARK
}

/// How long the start had been running. A ticket of another start gives thousands of years.
pub fn running_ms(vouched: u64, start: StartId) -> Option<Millis> {
    is_ticket(vouched).then(|| vouched.wrapping_sub(start) & BODY)
}
