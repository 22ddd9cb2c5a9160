//! One range's part in snapshots.
//!
//! A range opens a snapshot at one entry of its log. The node's `range::opening` says why those entries are one moment.
//!
//! While a snapshot is open, the first change to a row also keeps what the row held. Those old values and the
//! list of snapshots are rows of [`Space::Past`], so failovers, moves and scrubbing treat them like any others.
//!
//! - `list` is the row that says what is open.
//! - `versions` says where old values are kept.
//! - `view` lays them over the present, for reading.

mod list;
pub(crate) mod versions;
mod view;

use countersign_types::Span;
use countersign_types::command::Effect;
use countersign_types::disk::{DiskError, Space};

use crate::limits::MAX_EFFECTS_BYTES;
use crate::{Clock, Source, item_bytes};
pub(crate) use list::step;
pub use list::{List, list_key, open};
pub use versions::epoch_of;
pub(crate) use versions::version_of;
pub(crate) use view::View;

/// Whether a snapshot that opens after this effect would differ from one that opens before. Ids expire in both.
pub fn is_change(effect: &Effect) -> bool {
    effect.space == Space::Data || (effect.space == Space::Once && effect.value.is_some())
}

/// Adds to a write's `effects` whatever the range's snapshots need of it.
pub(crate) fn preserve(
    bounds: &Span,
    clock: Clock,
    source: &mut dyn Source,
    effects: &mut Vec<Effect>,
) -> Result<(), DiskError> {
    if effects.is_empty() {
        return Ok(());
    }
    let before = List::load(bounds, source)?;
    if !before.has_open() {
        return Ok(());
    }
    let mut list = before.unexpired(clock);
    if list.has_open() {
        match old_values(list.epoch(), source, effects)? {
            Some(kept) => effects.extend(kept),
            // A client's write matters more than a snapshot.
            None => list = list.closed(),
        }
    }
    if list != before {
        effects.push(list.effect(bounds));
    }
    Ok(())
}

/// `None` if they would not fit in the write's entry.
fn old_values(
    epoch: u64,
    source: &mut dyn Source,
    effects: &[Effect],
) -> Result<Option<Vec<Effect>>, DiskError> {
    let weight =
        |effect: &Effect| item_bytes(&effect.key) + item_bytes(effect.value.as_deref().unwrap_or_default());
    let (mut kept, mut bytes) = (Vec::new(), effects.iter().map(weight).sum::<usize>());
    for effect in effects {
        let key = versions::key(effect.space, &effect.key, epoch);
        if source.get(Space::Past, &key)?.is_none() {
            let value = versions::encode(source.get(effect.space, &effect.key)?.as_deref());
            let old = Effect { space: Space::Past, key, value: Some(value) };
            bytes += weight(&old);
            if bytes > MAX_EFFECTS_BYTES {
                return Ok(None);
            }
            kept.push(old);
        }
    }
    Ok(Some(kept))
}
