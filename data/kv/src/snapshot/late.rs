//! A snapshot holds a transaction if its home committed it before opening the snapshot. Another range may have opened by the
//! time that its `Finish` comes. That is then *late*, and makes its changes in the old values too.
//!
//! So the home's epoch goes with the transaction, as one more row: the last of its outcome, of what its home has read, and of
//! each share. A driver takes a snapshot for made only once no range has an outcome of an earlier epoch.

use countersign_types::attempt::{Epoch, FIRST_EPOCH};
use countersign_types::command::Effect;
use countersign_types::disk::{DiskError, Rows, Space, Store, old_value};
use countersign_types::{Bytes, Span, codec};
use serde::{Deserialize, Serialize};

use super::{List, has_old_value, versions};
use crate::locks::rows::is_outcome;
use crate::{once, parse_integer};

/// For a transaction that commits now. It has none before the range first goes by the cluster's epochs.
pub(crate) fn epoch_row(bounds: &Span, source: &mut dyn Rows) -> Result<Option<Effect>, DiskError> {
    let epoch = Some(List::load(bounds, source)?.epoch()).filter(|&epoch| epoch >= FIRST_EPOCH);
    let value = |epoch| Some(codec::with_encoding(&epoch, Bytes::copy_from_slice));
    Ok(epoch.map(|epoch| Effect { space: Space::Past, key: Bytes::new(), value: value(epoch) }))
}

pub(crate) fn is_epoch(row: &Effect) -> bool {
    row.space == Space::Past && row.key.is_empty()
}

/// A transaction's changes, and its epoch. No snapshot of a range's own count opened beside an outcome, so one with no epoch
/// follows all of those.
pub(crate) fn split(rows: &[Effect]) -> (&[Effect], Epoch) {
    let (changes, epoch) = match rows {
        [changes @ .., last] if is_epoch(last) => (changes, last.value.as_deref()),
        _ => (rows, None),
    };
    (changes, epoch.and_then(|it| codec::decode(it).ok()).unwrap_or(FIRST_EPOCH - 1))
}

/// An outcome that does not decode was altered, and may be of any epoch.
pub(super) fn has_outcome_before(
    epoch: Epoch,
    bounds: &Span,
    rows: &mut dyn Rows,
) -> Result<bool, DiskError> {
    let is_earlier =
        |stored: &[u8]| codec::decode::<Vec<Effect>>(stored).ok().is_none_or(|it| split(&it).1 < epoch);
    let mut is_found = false;
    if rows.may_have_locks() {
        rows.scan(Space::Locks, &once::span(bounds), false, &mut |key, value| {
            is_found = is_outcome(key) && value.is_some_and(is_earlier);
            !is_found
        })?;
    }
    Ok(is_found)
}

/// What a late `Finish` has left to do once its effects are stored. Until then the old values may lack those of earlier entries.
#[derive(Serialize, Deserialize)]
pub(crate) struct Late {
    /// The range's last epoch that is no later than the transaction's, if a snapshot needs its old values.
    own: Option<Epoch>,
    /// The others under which a row may have one, oldest first.
    later: Vec<Epoch>,
    /// By key. Others have shared these locks, so each old value has a balance of its own.
    additions: Vec<(Bytes, i64)>,
    /// The list, if the transaction is so late that some snapshots must end.
    #[serde(skip)]
    list: Option<Effect>,
}

impl Late {
    /// `None` if the range has no snapshot that is later than these changes.
    pub(crate) fn of(
        rows: &[Effect],
        bounds: &Span,
        source: &mut dyn Rows,
    ) -> Result<Option<Self>, DiskError> {
        let (changes, epoch) = split(rows);
        let before = if changes.is_empty() { List::default() } else { List::load(bounds, source)? };
        if !before.has_opened_after(epoch) {
            return Ok(None);
        }
        let list = before.fit_for(epoch);
        let (own, later) = list.epochs_around(epoch);
        let own = Some(own).filter(|_| list.horizon() <= epoch);
        let ending = (list != before).then(|| list.effect(bounds));
        Ok(Some(Self { own, later: later.to_vec(), additions: Vec::new(), list: ending }))
    }

    pub(crate) fn note_addition(&mut self, key: &Bytes, delta: i64) {
        self.additions.push((key.clone(), delta));
    }

    /// Adds itself to the step's effects, as the last. No range owns that one's space, so it is not stored.
    pub(crate) fn join(mut self, effects: &mut Vec<Effect>, source: &mut dyn Rows) -> Result<(), DiskError> {
        // So that applying the entry need not wait for the disk.
        fetch(effects, self.own.iter().chain(&self.later), source)?;
        effects.extend(self.list.take());
        effects.push(Effect {
            space: Space::Kept,
            key: Bytes::new(),
            value: Some(codec::encode(&self).into()),
        });
        Ok(())
    }

    /// The row has just been stored, and so has an old value of the range's present epoch.
    fn correct(&self, Effect { space, key, value }: &Effect, store: &mut dyn Store) -> Result<(), DiskError> {
        let added =
            self.additions.binary_search_by_key(&key, |(key, _)| key).ok().filter(|_| *space == Space::Data);
        let mut own = self.own.map(|epoch| versions::key(*space, key, epoch));
        for version in self.later.iter().map(|&epoch| versions::key(*space, key, epoch)) {
            let Some(old) = store.get(Space::Past, &version)? else { continue };
            // Earlier snapshots have read the first of these, and must go on reading the same.
            if let Some(own) = own.take()
                && store.get(Space::Past, &own)?.is_none()
            {
                store.write(Space::Past, &own, Some(&old));
            }
            let sum = added.map(|at| {
                let balance = old_value::decode(&old).and_then(|it| parse_integer(&it)).unwrap_or(0);
                Bytes::from(balance.wrapping_add(self.additions[at].1).to_string())
            });
            let corrected = old_value::encode(sum.as_ref().or(value.as_ref()).map(|it| &it[..]));
            store.write(Space::Past, &version, Some(&corrected));
        }
        Ok(())
    }
}

/// Brings the rows of these changes into the caches, with their old values of these epochs.
fn fetch<'a>(
    changes: &[Effect],
    epochs: impl Iterator<Item = &'a Epoch> + Clone,
    source: &mut dyn Rows,
) -> Result<(), DiskError> {
    for Effect { space, key, .. } in changes.iter().filter(|it| has_old_value(it)) {
        source.get(*space, key)?;
        for &epoch in epochs.clone() {
            source.get(Space::Past, &versions::key(*space, key, epoch))?;
        }
    }
    Ok(())
}

/// Fetches what a `Finish` with these rows may read for the open snapshots, even if the `source` still lacks its locks.
pub fn rehearse(rows: &[Effect], bounds: &Span, source: &mut dyn Rows) -> Result<(), DiskError> {
    let ((changes, epoch), list) = (split(rows), List::load(bounds, source)?);
    let (own, later) = list.epochs_around(epoch);
    if list.has_open() { fetch(changes, [&own].into_iter().chain(later), source) } else { Ok(()) }
}

/// Whether these are the effects of a late `Finish`. No other entry changes what a snapshot holds.
#[inline]
pub fn is_late(effects: &[Effect]) -> bool {
    effects.last().is_some_and(|it| it.space == Space::Kept)
}

/// For the effects of a late `Finish`, right after they have been [stored](crate::store). Returns about how many old values it
/// has looked up.
pub fn correct(effects: &[Effect], store: &mut dyn Store) -> Result<usize, DiskError> {
    let late = effects.last().and_then(|it| codec::decode::<Late>(it.value.as_deref()?).ok());
    let Some(late) = late else { return Ok(0) };
    let rows = effects.iter().filter(|it| has_old_value(it));
    rows.map(|it| late.correct(it, store).map(|()| late.later.len() + 1)).sum()
}
