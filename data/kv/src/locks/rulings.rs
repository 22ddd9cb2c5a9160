//! Puts off the change feed's record of a ruling on a locked row.
//!
//! A holder's record is made at its home, perhaps before the ruling, but its change reaches the row afterwards. So the
//! ruling is recorded when the last holder lets go, with the value that the row has then. That follows all their records.

use countersign_types::command::Effect;
use countersign_types::disk::{DiskError, Rows, Space};
use countersign_types::transaction::Mode;
use countersign_types::{Bytes, codec};

use super::rows::{Held, Packed, Subject, lock_key, packed_key, subject};
use super::wants::tag_of;
use crate::taping;

/// The lock to store once all of a settlement's rulings are, if this one is about a row that holders may change, or about
/// its lock. A lock that is disputed cannot be marked before its own ruling.
pub fn marked_lock(ruling: &Effect, rows: &mut dyn Rows) -> Result<Option<Effect>, DiskError> {
    if let Some(packed) = marked_packed(ruling, rows)? {
        return Ok(Some(packed));
    }
    let key = match ruling.space {
        Space::Data | Space::Once => lock_key(ruling.space, &ruling.key)[..].into(),
        Space::Locks if let Some(Subject::Lock(..)) = subject(&ruling.key) => ruling.key.clone(),
        _ => return Ok(None),
    };
    let holders = match rows.get(Space::Locks, &key)?.map(|it| Held::decode(&it)) {
        None | Some(Held::Read { .. }) => return Ok(None),
        Some(Held::Write) => 1,
        Some(Held::Add(open)) => open.holders,
        Some(Held::Ruled { holders }) => holders,
    };
    let value = Some(codec::encode(&Held::Ruled { holders }).into());
    Ok(Some(Effect { space: Space::Locks, key, value }))
}

fn marked_packed(
    Effect { space, key: row, .. }: &Effect,
    rows: &mut dyn Rows,
) -> Result<Option<Effect>, DiskError> {
    let key = packed_key(&tag_of(*space, row));
    let Some(mut packed) = rows.get(Space::Locks, &key)?.and_then(|it| Packed::decode(&it)) else {
        return Ok(None);
    };
    let is_about_it = (*space, &row[..]) == (Space::Locks, &key[..]);
    let marks = packed.holder.locks.iter().enumerate().filter(|(at, (.., mode))| {
        *mode == Mode::Write && (is_about_it || packed.place(*space, row) == Some(*at))
    });
    let marks = marks.fold(0, |marks, (at, _)| marks | 1 << at);
    packed.ruled |= marks;
    let value = Some(codec::encode(&packed).into());
    Ok((marks != 0).then(|| Effect { space: Space::Locks, key: key[..].into(), value }))
}

/// Records the rulings on these rows, which a step with these effects has `freed`. It reads the same whether or not the node
/// keeps records.
pub(super) fn record_freed(
    mut freed: Vec<(Space, Bytes)>,
    effects: &[Effect],
    rows: &mut dyn Rows,
) -> Result<(), DiskError> {
    freed.sort_by_cached_key(|(space, key)| lock_key(*space, key));
    for (space, key) in freed {
        let row = match effects.iter().rfind(|it| it.space == space && it.key == key) {
            Some(written) => written.clone(),
            None => Effect { space, value: rows.get(space, &key)?, key },
        };
        rows.tape().into_iter().for_each(|tape| taping::effect(&row, tape));
    }
    rows.tape().into_iter().for_each(|tape| tape.end_record());
    Ok(())
}
