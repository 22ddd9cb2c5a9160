//! Between what a range stores and the [`Item`]s of a backup.

use countersign_types::command::{Effect, Item, Value};
use countersign_types::disk::Space;
use countersign_types::{Bytes, Span};

use crate::once::{self, Kept};
use crate::{Clock, item_bytes};

/// What an item counts for against the bounds on commands and replies.
pub fn weight(Item { key, id, value }: &Item) -> usize {
    // An id is stored under its group, which escaping can double.
    let id_bytes = id.as_ref().map_or(0, |id| key.len() + item_bytes(id));
    item_bytes(key) + id_bytes + item_bytes(value.as_deref().unwrap_or_default())
}

/// A stored key as a backup holds it, or `None` if no command could have stored it.
pub fn item(space: Space, key: Bytes, value: Option<Bytes>) -> Option<Item> {
    match space {
        Space::Data => Some(Item { key, id: None, value }),
        Space::Once => once::parts(&key).map(|(key, id)| Item { key, id: Some(id), value }),
        Space::Meta => None,
    }
}

/// Appends an effect for each of the leading items that lie within `bounds`, and returns their number.
///
/// A kept id's time was read from another range's clock, which means nothing here. So its time starts again,
/// and it is kept too long rather than too briefly.
pub fn import(items: &[Item], bounds: &Span, clock: Clock, effects: &mut Vec<Effect>) -> Value {
    let renew = |stored: &Bytes| Some(Kept { since_ms: clock.now_ms, ..Kept::decode(stored)? }.encode());
    let effect = |Item { key, id, value }: &Item| match id {
        None => Effect { space: Space::Data, key: key.clone(), value: value.clone() },
        Some(id) => {
            Effect { space: Space::Once, key: once::key(key, id), value: value.as_ref().and_then(renew) }
        }
    };
    let owned = items.iter().take_while(|item| bounds.contains(&item.key));
    effects.extend(owned.clone().map(effect));
    Value::Integer(owned.count() as i64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_imported_id_is_kept_for_a_whole_period_on_its_new_clock() {
        let (key, old) =
            (once::key(b"{a\0}x", b"\0id"), Kept { since_ms: 5, fingerprint: 7, result: Value::Ok });
        let inside = item(Space::Once, key.clone(), Some(old.encode())).unwrap();
        let outside = Item { key: "{b}".into(), id: None, value: None };
        let (bounds, mut effects) = (Span::prefixed(b"{a"), Vec::new());
        let taken = import(&[inside, outside], &bounds, Clock { now_ms: 900, once_ms: 10 }, &mut effects);

        let value = Some(Kept { since_ms: 900, ..old }.encode());
        assert_eq!((taken, effects), (Value::Integer(1), vec![Effect { space: Space::Once, key, value }]));
    }
}
