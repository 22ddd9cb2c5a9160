//! How an entry's effects reach the store.

use countersign_types::command::Effect;
use countersign_types::disk::{Space, Store};
use countersign_types::{Bytes, Span};

use crate::bulk::{self, Bulk};
use crate::owns;
use crate::snapshot::{self, List, list_key, versions};

/// Fewer rows are as cheap one by one, and are likelier to be read soon.
const LEAST_BATCH_ROWS: usize = 256;

/// `keeping` is the [epoch in which the range keeps old values](List::keeping), and follows the effects. Those outside
/// `bounds` are dropped, so that no leader can reach another range's keys through the store that they share.
pub fn store(
    effects: &[Effect<impl AsRef<[u8]> + Clone + Into<Bytes>>],
    (bounds, keeping): (&Span, &mut Option<u64>),
    store: &mut dyn Store,
) {
    if let Some(bulk) = Bulk::among(effects) {
        return store_bulk(&bulk, (bounds, keeping), store);
    }
    if effects.len() >= LEAST_BATCH_ROWS && keeping.is_none() && store_batch(effects, bounds, store).is_some()
    {
        return;
    }
    for effect in effects.iter().filter(|effect| owns(bounds, effect)) {
        let (space, key, value) =
            (effect.space, effect.key.as_ref(), effect.value.as_ref().map(AsRef::as_ref));
        if space == Space::Past && *key == *list_key(bounds) {
            *keeping = List::decode(value).keeping();
        } else if let Some(epoch) = keeping.filter(|_| snapshot::has_old_value(effect)) {
            store.keep_old(space, key, &versions::key(space, key, epoch));
        }
        // A lock stays in memory as it is.
        match space {
            Space::Locks => store.put(space, effect.key.clone().into(), effect.value.clone().map(Into::into)),
            _ => store.write(space, key, value),
        }
    }
}

/// Each stretch of ascending rows goes to the store whole, unless old values must be kept.
fn store_bulk(bulk: &Bulk, (bounds, keeping): (&Span, &mut Option<u64>), to: &mut dyn Store) {
    bulk.each_stretch(|space, rows| {
        let [first, last] = [0, rows.len() - 1].map(|at| Effect { space, key: rows[at].0, value: None });
        if keeping.is_none() && owns(bounds, &first) && owns(bounds, &last) {
            to.write_sorted(space, rows);
        } else {
            store(&Vec::from_iter(rows.iter().map(|row| bulk::effect_of(space, row))), (bounds, keeping), to);
        }
    });
}

/// `None` unless the effects put rows in ascending order, as those of a restore do.
fn store_batch(effects: &[Effect<impl AsRef<[u8]>>], bounds: &Span, store: &mut dyn Store) -> Option<()> {
    let space = Some(effects.first()?.space).filter(|space| *space != Space::Past)?;
    let is_fit = effects.iter().all(|it| it.space == space && it.value.is_some() && owns(bounds, it))
        && effects.is_sorted_by(|lower, upper| lower.key.as_ref() < upper.key.as_ref());
    let rows = is_fit
        .then_some(effects)?
        .iter()
        .filter_map(|it| Some((it.key.as_ref(), it.value.as_ref()?.as_ref())));
    let rows = Vec::from_iter(rows);
    store.write_sorted(space, &rows);
    Some(())
}
