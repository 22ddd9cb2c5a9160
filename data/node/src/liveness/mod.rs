//! Which nodes are there, and how well this one is. Liveness is kept for each pair of nodes, never for a range.

mod complaints;
pub mod heartbeats;
pub mod lag;
pub mod peers;
mod probation;
pub mod slowness;
pub mod starts;
