//! One range's part in [transactions across tags](countersign_types::transaction).
//!
//! Locks and outcomes are rows of [`Space::Locks`](countersign_types::disk::Space::Locks), which sort by tag as `ONCE`
//! ids do. So splits, merges, images and comparisons carry them like any other rows.
//!
//! - `rows` says what those rows are.
//! - `wants` says which rows a command uses, and how.
//! - `conflict` is the check that every evaluation makes first. A command that fails it has no effect, and waits.
//! - `steps` runs the steps.
//! - `rulings` keeps the change feed right when operators settle a locked row.
//! - `bounds` holds a step to the limits on commands.

mod bounds;
mod conflict;
pub mod rows;
pub mod rulings;
mod steps;
mod wants;

pub use bounds::{MAX_TAGS, rows_bytes};
pub(crate) use bounds::{check, step_bytes, step_keys, told_bytes};
pub(crate) use conflict::{Listable, listable};
pub use conflict::{awaited_span, conflict};
pub(crate) use steps::run;
pub use steps::{Given, first_outcome, holds_any, resolved_by, shares};
pub use wants::{named_keys, tag_of, wanted_by, wants};
