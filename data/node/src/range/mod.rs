//! A range's data: how commands read it, how they become entries, and how entries change it.

pub mod call;
pub mod expiry;
pub mod past;
pub mod pause;
pub mod query;
pub mod state;
mod watch;
pub mod writes;
