//! The coordinator, which proposes deaths and moves.
//!
//! It keeps no state of its own and is trusted with nothing. The [`Planner`] turns a map into commands, and
//! can be used by itself. The [`Coordinator`] runs one against the log.

mod balance;
mod coordinator;
mod limits;
mod planner;

pub use coordinator::Coordinator;
pub use planner::{Outlook, Planner};
