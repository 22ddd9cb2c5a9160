//! One range's part in snapshots.
//!
//! A range opens a snapshot at one entry of its log. The node's `range::opening` says why those entries are one moment.
//!
//! While a snapshot is open, [storing](crate::store) a row's first change also keeps what the row held. Those old
//! values and the list of snapshots are rows of [`Space::Past`], so failovers, moves and scrubbing treat them like any others.
//!
//! - `list` is the row that says what is open.
//! - `versions` says where old values are kept.
//! - `late` puts a transaction's last steps into the snapshots that hold its commit.
//! - `view` lays them over the present, for reading.

pub mod late;
mod list;
pub(crate) mod versions;
mod view;

use countersign_types::command::Effect;
use countersign_types::disk::Space;

pub(crate) use list::step;
pub use list::{List, list_key, open, open_at};
pub use versions::epoch_of;
pub(crate) use versions::version_of;
pub(crate) use view::View;

use crate::locks::rows::is_outcome;

/// Whether a snapshot that opens after this effect would differ from one that opens before. Ids expire in both,
/// so a leader deletes none that was still live at the moment of a backup that is under way.
/// No snapshot opens beside a transaction's outcome, so those count too.
pub fn is_change(effect: &Effect<impl AsRef<[u8]>>) -> bool {
    has_old_value(effect) || (effect.space == Space::Locks && is_outcome(effect.key.as_ref()))
}

pub(crate) fn has_old_value(effect: &Effect<impl AsRef<[u8]>>) -> bool {
    effect.space == Space::Data || (effect.space == Space::Once && effect.value.is_some())
}

#[test]
fn an_outcome_is_a_change_and_a_holder_is_none() {
    use countersign_types::transaction::Name;

    use crate::locks::rows::{holder_key, outcome_key};

    let is_forgotten_change = |key| is_change(&Effect { space: Space::Locks, key, value: None });
    let name = Name { number: 1, driver: 1 };
    assert_eq!([outcome_key(b"{a}", name), holder_key(b"{a}", name)].map(is_forgotten_change), [true, false]);
}
