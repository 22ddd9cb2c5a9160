//! A command's writes while it runs.

use std::collections::BTreeMap;

use countersign_types::Bytes;
use countersign_types::command::Effect;
use countersign_types::disk::{DiskError, Space};

use crate::Source;

/// Writes laid over the state that they will change. Dropping a draft undoes them.
///
/// Only the last write to each key is kept, so a batch of a thousand debits logs the balance once.
pub(crate) struct Draft<'a> {
    source: &'a mut dyn Source,
    effects: &'a mut Vec<Effect>,
    writes: BTreeMap<(Space, Bytes), Option<Bytes>>,
}

impl<'a> Draft<'a> {
    pub(crate) fn new(source: &'a mut dyn Source, effects: &'a mut Vec<Effect>) -> Self {
        Self { source, effects, writes: BTreeMap::new() }
    }

    pub(crate) fn get(&mut self, space: Space, key: &Bytes) -> Result<Option<Bytes>, DiskError> {
        // Cloning a key for the first time allocates, which a lone read need not pay for.
        if !self.writes.is_empty()
            && let Some(value) = self.writes.get(&(space, key.clone()))
        {
            return Ok(value.clone());
        }
        self.before(space, key)
    }

    pub(crate) fn put(&mut self, space: Space, key: Bytes, value: Option<Bytes>) {
        self.writes.insert((space, key), value);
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
            self.writes.extend(writes);
        }
        Ok(result)
    }

    /// Whether this draft changes or deletes a client's key that existed before it.
    pub(crate) fn overwrites(&mut self, key: &Bytes) -> Result<bool, DiskError> {
        Ok(self.writes.contains_key(&(Space::Data, key.clone())) && self.before(Space::Data, key)?.is_some())
    }

    fn before(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        match self.effects.iter().rfind(|effect| effect.space == space && effect.key == key) {
            Some(effect) => Ok(effect.value.clone()),
            None => self.source.get(space, key),
        }
    }

    pub(crate) fn commit(self) {
        self.effects.extend(self.writes.into_iter().map(|((space, key), value)| Effect {
            space,
            key,
            value,
        }));
    }
}

impl Source for Draft<'_> {
    fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        Draft::get(self, space, &Bytes::copy_from_slice(key))
    }
}
