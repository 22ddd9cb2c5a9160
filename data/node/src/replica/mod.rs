//! One copy of one range. A [`Replica`](copy::Replica) holds the copy's jobs, gives each its inputs, and passes
//! their decisions to Raft. It decides nothing itself.
//!
//! Its inputs are `requests` from routers, `messages` from other copies (of which `replication` takes those about the
//! log), and `upkeep` from the scheduler. After each of them the node calls `settle`.

mod backlog;
pub mod copy;
mod images;
pub mod leader;
mod messages;
pub mod prefetch;
mod readers;
mod replication;
mod requests;
mod rest;
pub mod saved;
mod scrubbing;
mod settle;
pub mod turn;
mod upkeep;
