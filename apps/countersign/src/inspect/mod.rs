//! The commands that show what the approvers know.

pub mod advice;
pub mod alerts;
pub mod audit;
pub mod locate;
pub mod status;

pub use countersign_tools::inspect::*;
