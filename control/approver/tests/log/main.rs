//! The command log as a whole, in simulated time.

mod attacks;
mod faults;
mod following;
mod forks;
mod harness;
mod incidents;
mod operators;
mod rubbish;
mod script;
mod status;
