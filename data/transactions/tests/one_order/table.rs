//! All rows of all ranges.

use std::collections::BTreeMap;

use countersign_kv::{self as kv, Clock};
use countersign_types::command::{Command, Effect, Op, Reply};
use countersign_types::disk::{DiskError, Rows, Space, Visit};
use countersign_types::{Bytes, Span};

pub const CLOCK: Clock =
    Clock { now_ms: 5, once_ms: 1_000, slack_ms: 0, marks_steps: true, packs_locks: true };

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Table(pub BTreeMap<(Space, Bytes), Bytes>);

impl Table {
    /// Also returns the keys that the command has written.
    pub fn run(&mut self, command: &Command) -> (Reply, Vec<Bytes>) {
        self.run_packing(command, false)
    }

    /// The same, where locks may take one row.
    pub fn run_packing(&mut self, command: &Command, packs_locks: bool) -> (Reply, Vec<Bytes>) {
        let (everything, mut effects) = (Span::default(), Vec::new());
        let reply = match command.writes() {
            true => {
                kv::write(command, &everything, Clock { packs_locks, ..CLOCK }, self, &mut effects).unwrap()
            }
            false => kv::read(command, &everything, usize::MAX, self).unwrap(),
        };
        if let (Command::Purge { span }, Reply::Purged { .. }) = (command, &reply) {
            let purged = self.0.keys().filter(|(space, key)| *space == Space::Data && span.contains(key));
            effects.extend(purged.map(|(space, key)| Effect {
                space: *space,
                key: key.clone(),
                value: None,
            }));
        }
        let written = effects.iter().filter(|it| it.space == Space::Data).map(|it| it.key.clone()).collect();
        for Effect { space, key, value } in effects {
            match value {
                Some(value) => self.0.insert((space, key), value),
                None => self.0.remove(&(space, key)),
            };
        }
        (reply, written)
    }

    /// The same for a client's command, whose ids count in all its tags.
    pub fn run_whole(&mut self, command: &Command) -> (Reply, Vec<Bytes>) {
        if !command.ops().iter().any(|op| op.once_id().is_some()) {
            return self.run(command);
        }
        let ops = [command.ops(), &[Op::IdsInAllTags]].concat();
        let (Reply::Each(mut values), written) = self.run(&Command::Atomic { watches: Vec::new(), ops })
        else {
            unreachable!("nothing is locked")
        };
        values.pop();
        (
            if let Command::One(_) = command { Reply::One(values.remove(0)) } else { Reply::Each(values) },
            written,
        )
    }

    pub fn lock_rows(&self) -> impl Iterator<Item = (&Bytes, &Bytes)> {
        self.0.iter().filter(|((space, _), _)| *space == Space::Locks).map(|((_, key), value)| (key, value))
    }

    pub fn without_locks(&self) -> Self {
        Self(self.0.clone().into_iter().filter(|((space, _), _)| *space != Space::Locks).collect())
    }
}

impl Rows for Table {
    fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        Ok(self.0.get(&(space, key.into())).cloned())
    }

    fn scan(&mut self, space: Space, span: &Span, reverse: bool, visit: Visit<'_>) -> Result<(), DiskError> {
        let mut rows =
            Vec::from_iter(self.0.iter().filter(|((of, key), _)| *of == space && span.contains(key)));
        if reverse {
            rows.reverse();
        }
        rows.into_iter().find(|((_, key), value)| !visit(key, Some(value)));
        Ok(())
    }
}
