//! Between what a range stores and the [`Item`]s of a backup.

use countersign_types::command::{Command, Effect, Export, Fault, Item, Piece, Value};
use countersign_types::disk::{DiskError, Rows, Space};
use countersign_types::items::{ItemView, Items};
use countersign_types::wire::replica::Cursor;
use countersign_types::{Bytes, Span, keys};

use crate::limits::PIECE_BYTES;
use crate::once::{self, Kept};
use crate::{Clock, item_bytes, span_in};

/// What an item counts for against the bounds on commands and replies.
pub fn weight(item: &Item) -> usize {
    weight_of(item.view())
}

#[inline]
fn weight_of(ItemView { key, id, value }: ItemView) -> usize {
    // An id is stored under its group, which escaping can double.
    let id_bytes = id.map_or(0, |id| key.len() + item_bytes(id));
    item_bytes(key) + id_bytes + item_bytes(value.unwrap_or_default())
}

/// Reads the next piece. It ends early, perhaps empty, once it has passed `tombstones_max` deleted keys.
pub(crate) fn export(
    Export { span, from }: &Export,
    bounds: &Span,
    tombstones_max: usize,
    rows: &mut dyn Rows,
) -> Result<Piece, DiskError> {
    let mut piece =
        Piece { span: span.intersection(bounds), items: Items::with_capacity(PIECE_BYTES), next: None };
    let (mut bytes, mut tombstones) = (0, 0);
    for space in [Space::Data, Space::Once].into_iter().filter(|&space| space >= from.space) {
        let start = if space == from.space { from.key.clone() } else { Bytes::new() };
        let unread = span_in(space, &piece.span).intersection(&Span { start, end: None });
        if unread.is_empty() || piece.next.is_some() {
            continue;
        }
        rows.scan(space, &unread, false, &mut |key, value| {
            // Copies differ in their tombstones, so a full piece must not end at one.
            if (bytes >= PIECE_BYTES && value.is_some()) || tombstones > tombstones_max {
                piece.next = Some(Cursor { space, key: Bytes::copy_from_slice(key) });
                return false;
            }
            let add = |item: ItemView| {
                bytes += weight_of(item);
                piece.items.push(item);
            };
            tombstones += usize::from(value.and_then(|value| with_item((space, key, value), add)).is_none());
            true
        })?;
    }
    Ok(piece)
}

/// Lends `take` a stored row as a backup holds it, unless no command could have stored it.
#[inline]
fn with_item<T>((space, key, value): (Space, &[u8], &[u8]), take: impl FnOnce(ItemView) -> T) -> Option<T> {
    let (key, id) = match space {
        Space::Data => (key.into(), None),
        _ => once::parts_in_place(key).map(|(group, id)| (group, Some(id)))?,
    };
    Some(take(ItemView { key: &key, id, value: Some(value) }))
}

fn item(space: Space, key: Bytes, value: Bytes) -> Option<Item> {
    with_item((space, &key, &value), |item| item.into())
}

/// Where a range stores an item.
pub(crate) fn row_of(Item { key, id, .. }: &Item) -> (Space, Bytes) {
    id.as_ref().map_or((Space::Data, key.clone()), |id| (Space::Once, once::key(key, id)))
}

/// The item as a restore loads it.
pub fn undated(item: Item) -> Item {
    Item { value: undated_value(item.view()).or(item.value), ..item }
}

/// What a restore loads in place of the item's value, if it is an id's.
#[inline]
pub fn undated_value(item: ItemView) -> Option<Bytes> {
    Some(Kept { since_ms: once::UNDATED, ..Kept::decode(item.id.and(item.value)?)? }.encode())
}

/// Adds the leading items that ascend within `bounds`, and returns their number. An item that is there already counts,
/// so that an import can be repeated. Nothing is ever overwritten.
///
/// A kept id's time was read from another range's clock, which means nothing here. A restore sends ids [`undated`].
/// Earlier releases' restores did not, and the time of such an id starts now.
pub(crate) fn import(
    items: &[Item],
    bounds: &Span,
    clock: Clock,
    source: &mut dyn Rows,
    effects: &mut Vec<Effect>,
) -> Result<Value, DiskError> {
    let renew = |stored: Bytes| Some(Kept { since_ms: clock.now_ms, ..Kept::decode(&stored)? }.encode());
    let is_undated = |stored: &Bytes| Kept::decode(stored).is_some_and(|it| it.since_ms == once::UNDATED);
    let as_new =
        |space, value: Option<Bytes>| if space == Space::Once { value.and_then(renew) } else { value };
    let row = |item @ Item { value, .. }: &Item| {
        let (space, key) = row_of(item);
        let waits = space == Space::Once && value.as_ref().is_some_and(is_undated);
        Effect { space, key, value: if waits { value.clone() } else { as_new(space, value.clone()) } }
    };
    let mut rows: Vec<_> = items.iter().take_while(|item| bounds.contains(&item.key)).map(row).collect();
    // A backup's items ascend within each space, so one listing spares nearly every lookup.
    let ascends = |lower: &Effect, upper: &Effect| lower.space == upper.space && lower.key < upper.key;
    rows.truncate(rows.chunk_by(ascends).next().map_or(0, <[_]>::len));
    let (Some(first), Some(last)) = (rows.first(), rows.last()) else { return Ok(Value::Integer(0)) };
    let span = Span { start: first.key.clone(), end: Some(keys::successor(&last.key)) };
    let mut listed = source.keys_at_hand(first.space, &span, rows.len())?;
    listed.iter_mut().for_each(|keys| keys.sort_unstable());
    let mut taken = 0;
    for row in rows {
        let may_be_held = listed.as_ref().is_none_or(|keys| keys.binary_search(&row.key).is_ok());
        match if may_be_held { source.get(row.space, &row.key)? } else { None } {
            None => effects.push(row),
            held if as_new(row.space, held.clone()) == as_new(row.space, row.value.clone()) => {}
            _ if taken == 0 => return Ok(Value::Fault(Fault::Present)),
            _ => break,
        }
        taken += 1;
    }
    Ok(Value::Integer(taken))
}

/// The import that had these effects, if it added all its items.
pub fn import_of(effects: &[Effect]) -> Command {
    let items = effects.iter().filter_map(|row| item(row.space, row.key.clone(), row.value.clone()?));
    Command::Import { items: items.collect() }
}

#[cfg(test)]
mod tests {
    use countersign_memory::MemoryDisk;
    use countersign_types::disk::Store;

    use super::*;

    const CLOCK: Clock =
        Clock { now_ms: 900, once_ms: 10, slack_ms: 0, marks_steps: false, packs_locks: false };

    #[test]
    fn an_imported_id_is_kept_for_a_whole_period_on_its_new_clock() {
        let (key, old) =
            (once::key(b"{a\0}x", b"\0id"), Kept { since_ms: 5, fingerprint: 7, result: Value::Ok });
        let items = [
            item(Space::Once, key.clone(), old.encode()).unwrap(),
            item(Space::Data, "{b}".into(), "".into()).unwrap(),
        ];
        let (mut store, mut effects) = (MemoryDisk::new(usize::MAX).store(), Vec::new());
        let taken = import(&items, &Span::prefixed(b"{a"), CLOCK, &mut store, &mut effects);

        let value = Some(Kept { since_ms: 900, ..old }.encode());
        assert_eq!(
            (taken, effects),
            (Ok(Value::Integer(1)), vec![Effect { space: Space::Once, key, value }])
        );
    }

    #[test]
    fn an_import_is_made_again_from_its_effects_unless_it_passed_over_something() {
        let kept = Kept { since_ms: 5, fingerprint: 7, result: Value::Ok }.encode();
        let id = item(Space::Once, once::key(b"a", b"id"), kept).unwrap();
        let mut store = MemoryDisk::new(usize::MAX).store();
        store.put(Space::Data, "c".into(), Some("1".into()));
        let mut run = |command: &Command| {
            let mut effects = Vec::new();
            let reply = crate::write(command, &Span::default(), CLOCK, &mut store, &mut effects);
            (reply.unwrap(), effects)
        };
        let [b, c] = ["b", "c"].map(|key| item(Space::Data, key.into(), "1".into()).unwrap());
        let (reply, effects) = run(&Command::Import { items: vec![id, b.clone()] });
        assert_eq!(run(&import_of(&effects)), (reply, effects));
        let import = Command::Import { items: vec![b, c] };
        assert_ne!(import_of(&run(&import).1), import);
    }

    #[test]
    fn copies_that_differ_only_in_their_tombstones_export_the_same_pieces() {
        let piece = |deleted: &[&'static str], keys: &[&'static str]| {
            let mut store = MemoryDisk::new(usize::MAX).store();
            deleted
                .iter()
                .chain(keys)
                .for_each(|&key| store.put(Space::Data, key.into(), Some(vec![0; PIECE_BYTES].into())));
            deleted.iter().for_each(|&key| store.put(Space::Data, key.into(), None));
            let everything = Export { span: Span::default(), from: Cursor::START };
            export(&everything, &Span::default(), usize::MAX, &mut store).unwrap().next
        };
        for keys in [&["a"][..], &["a", "c"]] {
            assert_eq!(piece(&["b"], keys), piece(&[], keys));
        }
    }

    #[test]
    fn an_import_passes_what_it_wrote_before_and_stops_at_a_live_key() {
        let mut store = MemoryDisk::new(usize::MAX).store();
        store.put(Space::Data, "a".into(), Some("old".into()));
        store.put(Space::Data, "c".into(), Some("live".into()));
        let items = ["a", "b", "c", "d"].map(|key| item(Space::Data, key.into(), "old".into()).unwrap());
        let mut run = |items: &[Item]| {
            let mut effects = Vec::new();
            let taken = import(items, &Span::default(), CLOCK, &mut store, &mut effects).unwrap();
            (taken, effects.into_iter().map(|effect| effect.key).collect::<Vec<_>>())
        };
        assert_eq!(run(&items), (Value::Integer(2), vec!["b".into()]));
        assert_eq!(run(&items[2..]), (Value::Fault(Fault::Present), vec![]));
    }
}
