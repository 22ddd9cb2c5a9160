//! Checks Countersign's promises from outside, on real processes under load. It depends on none of the
//! system's crates: all it knows is what clients get back, what the operator's commands print, and what
//! nodes write in their logs.
//!
//! A [`Rig`] is a cluster with two workloads running. A test injects [`Fault`]s and heals them, and
//! [`Rig::finish`] then checks everything that must hold after any faults at all.

mod board;
pub mod damage;
mod fault;
mod ledger;
pub mod logs;
mod rig;

pub use board::Board;
pub use fault::Fault;
pub use rig::{Findings, Rig, memory_bytes};
