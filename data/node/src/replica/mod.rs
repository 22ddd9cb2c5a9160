//! One copy of one range. A [`Replica`](copy::Replica) holds the copy's jobs, gives each its inputs, and passes
//! their decisions to Raft. It decides nothing itself.

pub mod copy;
mod images;
mod leader;
mod rest;
pub mod saved;
mod scrubbing;
pub mod turn;
