//! Puts off the change feed's record of a ruling on a locked row.
//!
//! A holder's record is made at its home, perhaps before the ruling, but its change reaches the row afterwards. So the
//! ruling is recorded when the last holder lets go, with the value that the row has then. That follows all their records.

use countersign_types::codec;
use countersign_types::command::Effect;
use countersign_types::disk::{DiskError, Rows, Space};

use super::rows::{Held, Subject, lock_key, subject};
use crate::taping;

/// The lock to store once all of a settlement's rulings are, if this one is about a row that holders may change, or about
/// its lock. A lock that is disputed cannot be marked before its own ruling.
pub fn marked_lock(ruling: &Effect, rows: &mut dyn Rows) -> Result<Option<Effect>, DiskError> {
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

/// Records the rulings whose locks these effects end. It reads the same whether or not the node keeps records.
pub(super) fn record_freed(effects: &[Effect], rows: &mut dyn Rows) -> Result<(), DiskError> {
    for freed in effects.iter().filter(|it| it.space == Space::Locks && it.value.is_none()) {
        if let Some(Subject::Lock(space, key)) = subject(&freed.key)
            && let Some(Held::Ruled { .. }) = rows.get(Space::Locks, &freed.key)?.map(|it| Held::decode(&it))
        {
            let row = match effects.iter().rfind(|it| it.space == space && it.key == key) {
                Some(written) => written.clone(),
                None => Effect { space, value: rows.get(space, &key)?, key },
            };
            rows.tape().into_iter().for_each(|tape| taping::effect(&row, tape));
        }
    }
    rows.tape().into_iter().for_each(|tape| tape.end_record());
    Ok(())
}
