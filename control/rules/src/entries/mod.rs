//! What each kind of entry needs in order to be admitted, and what it then does to the map.

pub mod adoption;
pub mod batches;
pub mod merges;
pub mod operators;
pub mod splits;
pub mod statements;
pub mod testimony;
