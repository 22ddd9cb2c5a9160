//! Writes: sealing them, checking their confirmations, and making sure that each runs once or never.

pub mod cancel;
pub mod floor;
mod forgotten;
pub mod offers;
mod sealing;
mod seals;
mod stamps;
