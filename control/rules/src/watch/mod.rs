//! Views that one process keeps beside the map. They are in no digest, and decide nothing in the log.

mod backlog;
mod chosen;
mod overfill;
mod pairing;

pub use backlog::{Backlog, full_batch};
pub use chosen::chosen_nodes;
pub use overfill::{OVERFILL_HOURS, Overfill};
pub use pairing::Pairing;
