//! The coordinator, which proposes deaths and moves.
//!
//! It keeps no state of its own and is trusted with nothing. The [`Planner`] turns a map into commands, and
//! can be used by itself.

mod balance;
mod planner;

pub use planner::{Outlook, Planner};
