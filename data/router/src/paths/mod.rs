//! Where a request goes: which node leads its range, the way there, whether it is up, and whether it has room.

mod forwarding;
pub mod leaders;
pub mod link;
mod overload;
pub mod queue;
mod scouts;
pub mod search;
