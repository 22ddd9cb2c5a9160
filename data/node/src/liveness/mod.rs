//! Which nodes are there, and how well this one is. Liveness is kept for each pair of nodes, never for a range.

pub mod alone;
pub mod claims;
pub mod cost;
pub mod heartbeats;
mod lessees;
pub mod peers;
mod relapses;
pub mod starts;
pub mod touch;
pub mod uncollected;
pub mod unrecorded;
