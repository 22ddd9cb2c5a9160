//! A command's writes while it runs.

use std::collections::BTreeMap;

use countersign_types::Bytes;
use countersign_types::command::Effect;
use countersign_types::disk::{DiskError, Space};

use crate::Source;

/// Looking through this many writes is quicker than keeping an index of them.
const FEW_WRITES: usize = 8;

/// Writes laid over the state that they will change. Dropping a draft undoes them.
///
/// Only the last write to each key is kept, so a batch of a thousand debits logs the balance once.
pub(crate) struct Draft<'a> {
    source: &'a mut dyn Source,
    effects: &'a mut Vec<Effect>,
    writes: Vec<Effect>,
    /// Where each key is among those, once they are many.
    places: Option<BTreeMap<(Space, Bytes), usize>>,
}

impl<'a> Draft<'a> {
    pub(crate) fn new(source: &'a mut dyn Source, effects: &'a mut Vec<Effect>) -> Self {
        Self { source, effects, writes: Vec::new(), places: None }
    }

    #[inline]
    fn place(&self, space: Space, key: &[u8]) -> Option<usize> {
        match &self.places {
            Some(places) => places.get(&(space, key.into())).copied(),
            None => self.writes.iter().position(|write| write.space == space && write.key == key),
        }
    }

    #[inline]
    pub(crate) fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        match self.place(space, key) {
            Some(at) => Ok(self.writes[at].value.clone()),
            None => self.before(space, key),
        }
    }

    pub(crate) fn put(&mut self, space: Space, key: Bytes, value: Option<Bytes>) {
        if let Some(at) = self.place(space, &key) {
            self.writes[at].value = value;
            return;
        }
        self.writes.push(Effect { space, key, value });
        if self.writes.len() > FEW_WRITES {
            let places = self.places.get_or_insert_default();
            let new = self.writes.iter().enumerate().skip(places.len());
            places.extend(new.map(|(at, write)| ((write.space, write.key.clone()), at)));
        }
    }

    /// Runs `attempt` on a draft of its own, whose writes join these only if it gives `Ok`.
    pub(crate) fn all_or_nothing<T, E>(
        &mut self,
        attempt: impl FnOnce(&mut Draft) -> Result<Result<T, E>, DiskError>,
    ) -> Result<Result<T, E>, DiskError> {
        let mut no_effects = Vec::new();
        let mut inner = Draft::new(self, &mut no_effects);
        let (result, writes) = (attempt(&mut inner)?, inner.writes);
        if result.is_ok() {
            writes.into_iter().for_each(|Effect { space, key, value }| self.put(space, key, value));
        }
        Ok(result)
    }

    /// Whether this draft changes or deletes a client's key that existed before it.
    pub(crate) fn overwrites(&mut self, key: &Bytes) -> Result<bool, DiskError> {
        Ok(self.place(Space::Data, key).is_some() && self.before(Space::Data, key)?.is_some())
    }

    fn before(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        match self.effects.iter().rfind(|effect| effect.space == space && effect.key == key) {
            Some(effect) => Ok(effect.value.clone()),
            None => self.source.get(space, key),
        }
    }

    /// The effects are in the order of their keys.
    #[inline]
    pub(crate) fn commit(mut self) {
        if self.writes.len() > 1 {
            self.writes.sort_unstable_by(|a, b| (a.space, &a.key).cmp(&(b.space, &b.key)));
        }
        match self.effects.is_empty() {
            true => *self.effects = self.writes,
            false => self.effects.append(&mut self.writes),
        }
    }
}

impl Source for Draft<'_> {
    fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        Draft::get(self, space, key)
    }
}
