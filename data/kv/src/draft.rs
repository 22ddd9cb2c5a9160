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
        match self.effects.iter().rfind(|effect| effect.space == space && effect.key == key) {
            Some(effect) => Ok(effect.value.clone()),
            None => self.source.get(space, key),
        }
    }

    pub(crate) fn put(&mut self, space: Space, key: Bytes, value: Option<Bytes>) {
        self.writes.insert((space, key), value);
    }

    pub(crate) fn commit(self) {
        self.effects.extend(self.writes.into_iter().map(|((space, key), value)| Effect {
            space,
            key,
            value,
        }));
    }
}
