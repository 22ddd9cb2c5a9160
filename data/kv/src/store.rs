//! How an entry's effects reach the store.

use countersign_types::Span;
use countersign_types::command::Effect;
use countersign_types::disk::{Space, Store};

use crate::owns;
use crate::snapshot::{self, List, list_key, versions};

/// `keeping` is the [epoch in which the range keeps old values](List::keeping), and follows the effects. Those outside
/// `bounds` are dropped, so that no leader can reach another range's keys through the store that they share.
pub fn store(
    effects: &[Effect<impl AsRef<[u8]>>],
    (bounds, keeping): (&Span, &mut Option<u64>),
    store: &mut dyn Store,
) {
    for effect in effects.iter().filter(|effect| owns(bounds, effect)) {
        let (space, key, value) =
            (effect.space, effect.key.as_ref(), effect.value.as_ref().map(AsRef::as_ref));
        if space == Space::Past && *key == *list_key(bounds) {
            *keeping = List::decode(value).keeping();
        } else if let Some(epoch) = keeping.filter(|_| snapshot::is_change(effect)) {
            store.keep_old(space, key, &versions::key(space, key, epoch));
        }
        store.write(space, key, value);
    }
}
