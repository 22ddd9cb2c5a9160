//! What runs when: the budget of a turn, reads on other threads, and the one scheduler of background work.

pub mod background;
pub mod budget;
pub mod scheduler;
