//! This node's part in a rebuild, which replaces a range that has lost its majority.
//!
//! - `holdings` tells operators what each copy has, so that they can name the best one the survivor.
//! - `survivor` makes the new range out of this node's copies, where it is so named.
//! - `others` gives up any other copy of the old range, and first keeps its rows unless the survivor had them all.
//! - `origins` lets those two ask each other about the new range.
//! - `leftovers` applies an old copy's log, and keeps rows.

pub mod holdings;
pub mod leftovers;
pub mod origins;
mod others;
mod survivor;

use countersign_types::RangeId;

use self::leftovers::Leftovers;
pub use self::survivor::Rebuilt;
use crate::executor::Executor;

/// Goes on with the rebuilds among `ranges`. Those that are not finished, and their old copies, are left in
/// [`Executor::rebuilding`] to be given again.
pub fn advance(executor: &mut Executor, ranges: &[RangeId]) -> Rebuilt {
    executor.rebuilding.clear();
    let mut leftovers = Leftovers::default();
    let mut rebuilt = survivor::advance(executor, ranges, &mut leftovers);
    others::advance(executor, ranges, &mut rebuilt.sources, &mut leftovers);
    leftovers.finish(executor);
    if executor.rebuilding.is_empty() {
        executor.services.keep.aside.origins.clear();
    }
    rebuilt
}
