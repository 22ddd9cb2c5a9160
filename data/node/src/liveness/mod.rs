//! The node's side of `countersign_liveness`, and the proofs of its starts, which travel with the same messages.

pub mod heartbeats;
pub mod starts;
pub mod unrecorded;
