//! Reads: asking a range's copies, and comparing what they say.

pub mod asking;
pub mod convoys;
pub mod leases;
mod opinions;
pub mod sharing;
pub mod tally;
