//! The placement map and the safety rules that every role replays.
//!
//! Approvers, nodes, routers and auditors all run one function, [`Map::apply`], on the same blocks, and reach
//! the same [`Map`]. It reads no clock, does no I/O and uses no floating point.
//!
//! | To read about | Open |
//! |---|---|
//! | R1 to R8: when a move may be ordered | `moves.rs`, with `layout/` for the window and `shares.rs` for the caps |
//! | R1 to R4 again, as a range checks each step | [`step`] |
//! | R9: deaths and revivals | `liveness.rs` |
//! | R10: amendments, epochs and rebuilds | `operators.rs`, `charter.rs` |
//! | Replays, verdicts and the coordinator's turn | `batches.rs`, `past.rs` |
//! | Receipts and splits | `statements.rs`, `splits.rs` |
//! | The patient attacker | `drift.rs`, `overfill.rs` |
//! | What a coordinator owes | `due.rs`, `backlog.rs` |
//! | How a block is applied and undone | `stage.rs`, `map/` |

mod backlog;
mod batches;
pub mod bounds;
mod charter;
mod drift;
mod due;
mod entry;
mod layout;
mod liveness;
mod map;
mod moves;
mod operators;
mod outcome;
mod overfill;
mod pairing;
mod past;
mod refusal;
mod shares;
mod sketch;
mod splits;
mod stage;
mod statements;
pub mod step;
#[cfg(feature = "testbed")]
pub mod testbed;

pub use backlog::Backlog;
pub use charter::{CharterError, check_charter, check_genesis, check_name, check_succession, is_boundary};
pub use due::{Due, Obstacle};
pub use entry::{Batch, Command, Entry, Life, Move, OperatorSplit, Rebuild, Testimony, Waiver};
pub use layout::Nodes;
pub use map::{Load, Map};
pub use moves::Approval;
pub use outcome::{Applied, Dismissal, Event, Refused, Verdict};
pub use overfill::{OVERFILL_HOURS, Overfill};
pub use pairing::Pairing;
pub use past::Past;
pub use refusal::Refusal;
pub use sketch::Sketch;
pub use stage::{BlockContext, Stage};
