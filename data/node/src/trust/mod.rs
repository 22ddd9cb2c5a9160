//! What a copy does not take on its leader's word, since the leader may lie.

pub mod clock;
pub mod forks;
pub mod lapse;
pub mod lives;
pub mod pardons;
pub mod seals;
pub mod seconds;
pub mod signers;
pub mod unborn;
pub mod untold;
