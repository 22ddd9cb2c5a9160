//! The placement map and the safety rules that every role replays.
//!
//! Approvers, nodes, routers and auditors all run one function, [`Map::apply`], on the same blocks, and reach
//! the same [`Map`]. It reads no clock, does no I/O and uses no floating point.
//!
//! Each module below owns its part of the state, and uses only those listed before it.
//!
//! | Module | Job |
//! |---|---|
//! | [`step`] | R1 to R4 as a range checks them, at each step of an order |
//! | `layout`, `ranges` | The live nodes and each range's window among them; the table of ranges |
//! | `shares`, `placement` | R1 to R7: the caps, whether a move is legal, and which is due |
//! | `liveness` | R9: deaths and revivals |
//! | `coordinators`, `drift`, `history` | Whose turn it is; leaning moves; what changed when |
//! | `map` | All of those together, and R8 |
//! | `dial` | Which ranges may follow a change of cells yet |
//! | `edit` | Changing a map so that it can be changed back |
//! | `entries` | What each kind of entry needs and does, R10 among them |
//! | `blame` | Whether a refused command proves guilt. No safety rule depends on it |
//! | `replay` | A block, entry by entry |
//! | `watch` | What approvers and coordinators work out from the map: due work, and signs of an attacker |
//! | `whole` | Whether a range can lose a copy, by the map and the nodes' own accounts |

mod blame;
pub mod bounds;
mod charter;
mod coordinators;
mod dial;
mod drift;
mod edit;
mod entries;
mod entry;
mod history;
mod layout;
mod liveness;
mod map;
mod outcome;
mod placement;
mod ranges;
mod refusal;
mod replay;
mod shares;
pub mod step;
mod watch;
mod whole;

pub use blame::{reconsider, verdict_at_head};
pub use charter::{
    CharterError, check_cell_size, check_charter, check_genesis, check_name, check_succession,
    former_keys_kept, is_boundary,
};
pub use dial::Forecast;
pub use edit::UndoLog;
pub use entries::merges::{Hindrance, check_operator_merge, check_unpin};
pub use entries::operators::{check_rebuild, check_waiver, first_id_after_epoch};
pub use entries::splits::check_operator_split;
pub use entry::{
    Batch, Command, Entry, Incarnation, Move, OperatorMerge, OperatorSplit, Rebuild, Testimony, Unpin, Waiver,
};
pub use layout::Nodes;
pub use map::{Approval, Map};
pub use outcome::{Applied, Dismissal, Event, Refused, Verdict};
pub use placement::{Due, Obstacle};
pub use ranges::{Load, SplitReason};
pub use refusal::Refusal;
pub use replay::{BlockContext, DryRun, PendingBlock};
pub use shares::Shares;
pub use watch::{Backlog, OVERFILL_HOURS, Overfill, Pairing, chosen_nodes, full_batch};
pub use whole::{Account, Copies};
