//! Which replies may be all that is left of a value, so that no lateness is a reason to drop them.

use std::collections::BTreeSet;

use countersign_kv::{Change, changes};
use countersign_types::command::{Answer, Op, Write};
use countersign_types::encoded::EncodedCommand;

use super::{Lanes, State};

impl Lanes {
    /// Whether the reply to this entry's flight may be.
    #[cold]
    pub(crate) fn may_bring_only_copy(&self, front: usize) -> bool {
        match self[front].state {
            State::Sent { may_bring_only_copy, .. } => may_bring_only_copy,
            _ => destroy_what_they_read(self.members(front).filter_map(|place| self[place].command())),
        }
    }
}

/// Whether these commands, run as one, give a value that they then replace or delete.
pub(super) fn destroy_what_they_read<'a>(commands: impl IntoIterator<Item = &'a EncodedCommand>) -> bool {
    let (commands, mut read) = (Vec::from_iter(commands.into_iter().map(|it| it.decode())), BTreeSet::new());
    commands.iter().flat_map(|it| it.ops()).any(|op| {
        let gives_values = match op.write() {
            // An id keeps the reply for a repeat.
            Some(Write::Take { .. } | Write::Set { answer: Answer::Previous, .. }) => op.once_id().is_none(),
            _ => matches!(op, Op::Get { .. } | Op::GetMany { .. }),
        };
        read.extend(op.keys().filter(|_| gives_values));
        changes(op)
            .any(|(key, change)| matches!(change, Some(Change::Set | Change::Delete)) && read.contains(key))
    })
}
