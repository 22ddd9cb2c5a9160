//! What each client command reads and writes.
//!
//! A range's leader [`check`]s a command, then [`execute()`]s it against its newest state. That gives the reply
//! and a list of [`Effect`]s, and only the effects enter the range's log. So the meaning of a command lives
//! here alone, and followers never evaluate one.

pub mod backup;
mod changes;
mod draft;
mod execute;
mod limits;
pub mod once;
mod page;

use countersign_types::command::Effect;
use countersign_types::disk::{DiskError, Space};
use countersign_types::{Bytes, Millis, Span};

pub use changes::{Change, changes, only_deletes};
pub use execute::{execute, execute_all, parse_integer};
pub use limits::{
    MAX_COMMAND_BYTES, MAX_ID_BYTES, MAX_REPLY_BYTES, check, check_item, check_op, command_bytes, item_bytes,
    op_bytes, reply_bytes, value_bytes,
};
pub use page::page;

/// The spaces in which a range keeps data.
pub const SPACES: [Space; 2] = [Space::Data, Space::Once];

/// The state that a command runs against.
pub trait Source {
    fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError>;
}

/// What decides when a kept `ONCE` id expires.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Clock {
    /// The range's own count of elapsed time, which never runs fast and ignores changes to the date.
    pub now_ms: Millis,
    /// How long ids are kept.
    pub once_ms: Millis,
}

/// Where in `space` a range with these bounds keeps its keys.
pub fn span_in(space: Space, bounds: &Span) -> Span {
    match space {
        Space::Data => bounds.clone(),
        Space::Once => once::span(bounds),
        Space::Meta => Span { start: Bytes::new(), end: Some(Bytes::new()) },
    }
}

/// No command makes a longer key in any space. The longest is a `ONCE` id's, whose group may double in size.
pub const MAX_STORED_KEY_BYTES: usize = 2 * countersign_types::keys::MAX_KEY_BYTES + MAX_ID_BYTES + 16;

/// Whether a range with these bounds may apply the effect.
pub fn owns(bounds: &Span, effect: &Effect<impl AsRef<[u8]>>) -> bool {
    let key = effect.key.as_ref();
    match effect.space {
        _ if key.len() > MAX_STORED_KEY_BYTES => false,
        Space::Data => bounds.contains(key),
        space => span_in(space, bounds).contains(key),
    }
}

/// Whether a stored value has outlived its use and may be swept away. Only `ONCE` ids ever do.
pub fn is_expired(space: Space, value: &[u8], clock: Clock) -> bool {
    space == Space::Once && once::Kept::decode(value).is_some_and(|kept| kept.is_expired(clock))
}
