//! Reads rows as they will be once some unapplied effects are stored.

use std::collections::BTreeMap;

use countersign_kv::bulk;
use countersign_raft::Index;
use countersign_types::command::Effect;
use countersign_types::disk::{DiskError, Rows, Space, Visit};
use countersign_types::{Bytes, Span};

/// Rows with the effects of later entries laid over them, oldest first.
pub struct Changed<'a, R: ?Sized>(pub &'a [(Index, &'a Effect)], pub &'a mut R);

impl<R: Rows + ?Sized> Rows for Changed<'_, R> {
    fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        match self.0.iter().rfind(|(_, effect)| effect.space == space && effect.key == key) {
            Some((_, effect)) => Ok(effect.value.clone()),
            None => self.1.get(space, key),
        }
    }

    fn may_have_locks(&self) -> bool {
        self.1.may_have_locks() || self.0.iter().any(|(_, effect)| effect.space == Space::Locks)
    }

    fn scan(&mut self, space: Space, span: &Span, reverse: bool, visit: Visit<'_>) -> Result<(), DiskError> {
        // A restore's keys are closed to every read but an export, so only a scan can meet rows in bulk.
        let all = Vec::from_iter(self.0.iter().map(|(_, it)| bulk::spelled_out(std::slice::from_ref(*it))));
        let within =
            all.iter().flat_map(|it| it.iter()).filter(|it| it.space == space && span.contains(&it.key));
        let mut changed: BTreeMap<_, _> = within.map(|it| (&it.key[..], it.value.as_deref())).collect();
        if changed.is_empty() {
            return self.1.scan(space, span, reverse, visit);
        }
        // Gives the next change, unless it comes after this stored key.
        let mut next = |stored: Option<&[u8]>| {
            let first = if reverse { changed.last_entry() } else { changed.first_entry() }?;
            let is_due = |stored| if reverse { *first.key() >= stored } else { *first.key() <= stored };
            stored.is_none_or(is_due).then(|| first.remove_entry())
        };
        let mut goes_on = true;
        self.1.scan(space, span, reverse, &mut |stored, old| {
            while let Some((key, value)) = next(Some(stored)) {
                goes_on = visit(key, value);
                if !goes_on || key == stored {
                    return goes_on;
                }
            }
            goes_on = visit(stored, old);
            goes_on
        })?;
        while goes_on && let Some((key, value)) = next(None) {
            goes_on = visit(key, value);
        }
        Ok(())
    }
}
