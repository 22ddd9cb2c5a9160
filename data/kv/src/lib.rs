//! What each client command reads and writes.
//!
//! A command is [`check`]ed, and then given to [`read`] or [`write()`]. A write gives its reply and a list of
//! [`Effect`]s, which are all that changes a range's rows. So the meaning of a command lives here alone. Every copy
//! runs it and compares, so a result may depend on nothing but the command, the live rows and the [`Clock`].

pub mod backup;
pub mod bulk;
mod changes;
mod draft;
mod evaluate;
mod execute;
mod limits;
pub mod locks;
pub mod once;
mod page;
pub mod purge;
pub mod reordered;
pub mod restore;
mod rows;
pub mod snapshot;
mod store;
pub mod taping;

use countersign_types::command::Effect;
use countersign_types::disk::Space;
use countersign_types::wire::replica::Meaning;
use countersign_types::{Bytes, Millis, Span};

pub use changes::{Change, adds_nothing, adds_only_under_id, changes, may_be_repeat, only_deletes};
pub use evaluate::{read, write};
pub use execute::{execute, execute_all, parse_integer};
pub use limits::{
    MAX_COMMAND_BYTES, MAX_COMMAND_KEYS, MAX_EFFECTS, MAX_ID_BYTES, MAX_READ_BYTES, MAX_REPLY_BYTES,
    are_one_group, check, check_item, check_key_count, check_op, check_tag_count, check_total, check_view,
    command_bytes, command_keys, item_bytes, op_bytes, reply_bytes, value_bytes,
};
pub use page::page;
pub use rows::{depends_on, describe_row};
pub use store::store;

/// What a leader goes by, and states in its entries. Raise this with any change to what a released entry does. Entries
/// hold no effects, so each earlier meaning must stay for those that are stored. A copy takes no entry of a later one.
pub const MEANING: Meaning = Meaning(2);
pub const FIRST_MEANING: Meaning = Meaning::FIRST;

/// The spaces in which a range keeps data.
pub const SPACES: [Space; 4] = [Space::Data, Space::Once, Space::Past, Space::Locks];

/// What decides how a `ONCE` id is kept, and when it or a snapshot expires.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Clock {
    /// The range's own count of elapsed time, which never runs fast and ignores changes to the date.
    pub now_ms: Millis,
    /// How long ids are kept.
    pub once_ms: Millis,
    /// It moves in steps of up to this much, so nothing ends until this long after its time.
    pub slack_ms: Millis,
    /// Whether the id of an `ATOMIC` within one tag is [marked](reordered) as no repeat of one across tags.
    pub marks_steps: bool,
    /// Whether a step may keep its locks [in one row](locks::rows::Packed).
    pub packs_locks: bool,
}

impl Clock {
    /// The same time, by which the ids from before `before_ms` have expired, and no others.
    pub fn ending(self, before_ms: Millis) -> Self {
        Self { once_ms: self.now_ms.saturating_sub(before_ms), slack_ms: 0, ..self }
    }

    /// Whether an id of that time has been kept for long enough.
    pub fn has_outlived(self, since_ms: Millis) -> bool {
        self.now_ms.saturating_sub(since_ms) > self.once_ms.saturating_add(self.slack_ms)
    }
}

/// Where in `space` a range with these bounds keeps its keys.
pub fn span_in(space: Space, bounds: &Span) -> Span {
    match space {
        Space::Data => bounds.clone(),
        Space::Once | Space::Past | Space::Locks => once::span(bounds),
        Space::Meta | Space::Kept => Span { start: Bytes::new(), end: Some(Bytes::new()) },
    }
}

/// No command makes a longer key in any space. The longest is that of a `ONCE` id's old value, in which
/// both the group and the id may double in size.
pub const MAX_STORED_KEY_BYTES: usize = 2 * (countersign_types::keys::MAX_KEY_BYTES + MAX_ID_BYTES) + 16;

/// Whether a range with these bounds may apply the effect.
pub fn owns(bounds: &Span, effect: &Effect<impl AsRef<[u8]>>) -> bool {
    let key = effect.key.as_ref();
    match effect.space {
        _ if key.len() > MAX_STORED_KEY_BYTES => false,
        Space::Data => bounds.contains(key),
        Space::Once | Space::Past | Space::Locks => once::is_within(key, bounds),
        Space::Meta | Space::Kept => false,
    }
}

/// Whether a stored value has outlived its use and may be swept away. Only `ONCE` ids ever do.
pub fn is_expired(space: Space, value: &[u8], clock: Clock) -> bool {
    space == Space::Once && once::Kept::decode(value).is_some_and(|kept| clock.has_outlived(kept.since_ms))
}
