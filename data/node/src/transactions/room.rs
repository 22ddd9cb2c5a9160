//! Bounds the locks and outcomes that a node keeps in memory.
//!
//! They pile up only while some range that they wait for is down. A leader counts all that its node holds, also as a
//! follower, and never refuses a step that frees some.

use countersign_types::command::Command;
use countersign_types::transaction::Ask;

use crate::executor::Executor;

#[inline]
pub fn is_lacking(command: &Command, executor: &Executor) -> bool {
    let Command::Across(step) = command else { return false };
    let (held, most) = (executor.services.store.lock_bytes(), executor.env.options.lock_bytes());
    match step.ask {
        Ask::Lock(_) => held > most,
        Ask::Decide(_) | Ask::DecideEach(_) => held > 2 * most,
        _ => false,
    }
}
