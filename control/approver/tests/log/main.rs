//! The command log as a whole, in simulated time.

mod alerts;
mod attacks;
mod checkpoints;
mod faults;
mod first_maps;
mod following;
mod forks;
mod growth;
mod harness;
mod incidents;
mod inventions;
mod known_issues;
mod lapsed_epochs;
mod lost_logs;
mod neglect;
mod old_keys;
mod operators;
mod refusals;
mod removed_operators;
mod rubbish;
mod script;
mod sources;
mod statements;
mod status;
mod strays;
mod upkeep;
