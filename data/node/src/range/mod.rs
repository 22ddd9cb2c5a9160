//! A range's data: how commands read it, how they become entries, and how each copy checks and applies those.

pub mod ahead;
pub mod answers;
pub mod apply;
pub mod call;
pub mod changes;
pub mod check;
pub mod decoded;
pub mod disputed;
pub mod evaluate;
pub mod expiry;
pub mod gate;
pub mod inherit;
pub mod opening;
mod overlay;
pub mod owed;
pub mod past;
pub mod payload;
pub mod purge;
pub mod query;
mod recent;
pub mod shed;
pub mod stamps;
pub mod state;
mod tags;
pub mod tail;
pub mod watch;
pub mod writes;
