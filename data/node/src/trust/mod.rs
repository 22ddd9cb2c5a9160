//! What a copy does not take on its leader's word, since the leader may lie.

pub mod clock;
pub mod depositing;
pub mod deposits;
pub mod forks;
pub mod keeping;
pub mod lapse;
pub mod lives;
pub mod notebook;
pub mod pardons;
pub mod recency;
pub mod seals;
pub mod seconds;
pub mod signers;
pub mod unborn;
pub mod untold;
pub mod words;
