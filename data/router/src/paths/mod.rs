//! Where a request goes: which node leads its range, whether that is up, and whether it has room.

pub mod leaders;
pub mod link;
mod overload;
pub mod queue;
mod scouts;
pub mod search;
