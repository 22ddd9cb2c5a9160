//! The rows of [`Space::Locks`].
//!
//! ```text
//! the lock on a key:    escaped key | 00 00           how it is held
//! the lock on an id:    escaped tag | 00 01 | id      the same
//! a holder:             escaped tag | 00 02 | name    what one transaction has locked in the tag
//! an outcome:           escaped tag | 00 03 | name    what one that committed in the tag changes elsewhere
//! a packed holder:      escaped tag | 00 04           a holder whose locks have no rows of their own
//! ```
//!
//! A lock only counts its holders, so sharing a busy key costs the same however many others do. Most tags have one holder
//! at a time, which shares nothing. That one is [`Packed`].

use countersign_types::disk::Space;
use countersign_types::transaction::{Mode, Name, Need, Since, Want};
use countersign_types::{Bytes, codec, keys};
use serde::{Deserialize, Serialize};

use crate::once::{self, END_OF_GROUP};
use crate::snapshot::versions::{Key, escape_into};

const ON_KEY: [u8; 2] = [0x00, 0x00];
const ON_ID: [u8; 2] = [0x00, 0x01];
const HOLDER: [u8; 2] = [0x00, 0x02];
const OUTCOME: [u8; 2] = [0x00, 0x03];
const PACKED: [u8; 2] = [0x00, 0x04];

/// What a row is about.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Subject {
    /// The lock on this row of another space.
    Lock(Space, Bytes),
    Holder(Bytes, Name),
    Outcome(Bytes, Name),
    Packed(Bytes),
}

/// The key of the lock on a client's key or on a kept id.
#[inline]
pub fn lock_key(space: Space, row: &[u8]) -> Key {
    if space == Space::Data {
        return joined(row, ON_KEY, &[]);
    }
    let rest = once::after_group(row);
    let (tag, id) = (&row[..row.len() - rest.len()], rest.strip_prefix(&END_OF_GROUP).unwrap_or(rest));
    let mut key = Key::from_slice(tag);
    [&ON_ID, id].into_iter().for_each(|part| key.extend_from_slice(part));
    key
}

pub fn holder_key(tag: &[u8], name: Name) -> Key {
    codec::with_encoding(&name, |name| joined(tag, HOLDER, name))
}

pub fn outcome_key(home: &[u8], name: Name) -> Key {
    codec::with_encoding(&name, |name| joined(home, OUTCOME, name))
}

#[inline]
pub fn packed_key(tag: &[u8]) -> Key {
    joined(tag, PACKED, &[])
}

/// What the keys of a tag's other holders begin with.
pub fn holders_prefix(tag: &[u8]) -> Key {
    joined(tag, HOLDER, &[])
}

#[inline]
fn joined(first: &[u8], kind: [u8; 2], rest: &[u8]) -> Key {
    let mut key = Key::new();
    escape_into(&mut key, first);
    key.extend_from_slice(&kind);
    key.extend_from_slice(rest);
    key
}

/// `None` if no step could have made the key.
pub fn subject(key: &[u8]) -> Option<Subject> {
    let (first, rest) = once::unescape(key);
    let (&kind, rest) = rest.split_first_chunk()?;
    match kind {
        ON_KEY => Some(Subject::Lock(Space::Data, first.into())),
        ON_ID => Some(Subject::Lock(Space::Once, once::key(&first, rest))),
        HOLDER => Some(Subject::Holder(first.into(), codec::decode(rest).ok()?)),
        OUTCOME => Some(Subject::Outcome(first.into(), codec::decode(rest).ok()?)),
        PACKED if rest.is_empty() => Some(Subject::Packed(first.into())),
        _ => None,
    }
}

/// The tag, the name and the locks of a holder of either kind.
pub fn holder_in(key: &[u8], value: &[u8]) -> Option<(Bytes, Name, Holder)> {
    match subject(key)? {
        Subject::Holder(tag, name) => Some((tag, name, codec::decode(value).ok()?)),
        Subject::Packed(tag) => Packed::decode(value).map(|it| (tag, it.name, it.holder)),
        _ => None,
    }
}

/// For the row of a holder or an outcome: a key that no other transaction's row ever has.
pub fn own_key(key: &[u8], value: &[u8]) -> Option<Key> {
    match *once::after_group(key).first_chunk()? {
        HOLDER | OUTCOME => Some(Key::from_slice(key)),
        PACKED => {
            Some(key.iter().chain(value.get(..size_of::<Name>()).unwrap_or_default()).copied().collect())
        }
        _ => None,
    }
}

/// What the keys of all a tag's rows begin with.
#[inline]
pub fn stored_tag(key: &[u8]) -> &[u8] {
    match memchr::memchr2(0, b'}', key) {
        Some(end) if key[end] == b'}' && key[0] == b'{' => &key[..=end],
        _ => keys::group(&key[..key.len() - once::after_group(key).len()]),
    }
}

pub fn is_packed(key: &[u8]) -> bool {
    once::after_group(key) == PACKED
}

pub fn is_outcome(key: &[u8]) -> bool {
    once::after_group(key).starts_with(&OUTCOME)
}

/// What one transaction has locked in one tag.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub since: Since,
    pub home: Bytes,
    /// An `ADD` that was not sure to pass holds a write lock.
    pub locks: Vec<(Space, Bytes, Mode)>,
    /// For each add lock, the balance that the home was given.
    pub balances: Vec<i64>,
}

/// A holder with a few locks that it shares with no one. Others may hold the rest of its tag in the usual way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Packed {
    pub name: Name,
    /// A bit for each of its locks that is [`Held::Ruled`].
    pub(super) ruled: u32,
    pub holder: Holder,
}

impl Packed {
    /// An id that it only looks for may as well be its own, since only a repeat names that too. One that it does not even read is a
    /// busy home's turn, and a packed holder would take all that tag's commands off their short paths.
    pub(super) fn fits(wants: &[Want]) -> bool {
        let fits = |it: &Want| {
            if it.space == Space::Once { it.need != Need::Nothing } else { it.mode == Mode::Write }
        };
        wants.len() <= u32::BITS as usize && wants.iter().all(fits)
    }

    pub(super) fn decode(stored: &[u8]) -> Option<Self> {
        codec::decode::<Self>(stored).ok().filter(|it| it.holder.locks.len() <= u32::BITS as usize)
    }

    /// Where this row is among its locks.
    pub(super) fn place(&self, space: Space, key: &[u8]) -> Option<usize> {
        self.holder.locks.iter().position(|it| it.0 == space && *it.1 == *key)
    }
}

/// How a row is locked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Held {
    Read {
        holders: u32,
    },
    Add(Additions),
    Write,
    /// Operators have ruled on the row beneath holders that may change it. It admits no more.
    Ruled {
        holders: u32,
    },
}

/// The `ADD` steps that hold a balance. Any of them may yet commit, or not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Additions {
    pub(super) holders: u32,
    debits: i64,
    credits: i64,
    /// The highest of any holder since the key was last free. One that has left can only make another wait.
    floor: Option<i64>,
}

impl Additions {
    /// These with one more, if each of them is then sure to pass on `balance`, however the others end.
    pub(super) fn admit(self, (less, more): (i64, i64), floor: Option<i64>, balance: i64) -> Option<Self> {
        let (debits, credits) = (self.debits.checked_add(less)?, self.credits.checked_add(more)?);
        let (lowest, floor) = (balance.checked_add(debits)?, self.floor.max(floor));
        let is_sure = balance.checked_add(credits).is_some() && floor.is_none_or(|floor| lowest >= floor);
        is_sure.then_some(Self { holders: self.holders.checked_add(1)?, debits, credits, floor })
    }
}

impl Held {
    /// A row that does not decode was altered, and comparing the copies will show that. Until then it admits no one.
    pub(super) fn decode(stored: &[u8]) -> Self {
        codec::decode(stored).unwrap_or(Self::Write)
    }

    /// What is left when a holder in this mode lets go.
    pub(super) fn without(self, mode: Mode) -> Option<Self> {
        match (self, mode) {
            (Self::Read { holders: holders @ 2.. }, _) => Some(Self::Read { holders: holders - 1 }),
            (Self::Add(open @ Additions { holders: 2.., .. }), Mode::Add { debits, credits, .. }) => {
                Some(Self::Add(Additions {
                    holders: open.holders - 1,
                    debits: open.debits.saturating_sub(debits),
                    credits: open.credits.saturating_sub(credits),
                    floor: open.floor,
                }))
            }
            (Self::Ruled { holders: holders @ 2.. }, _) => Some(Self::Ruled { holders: holders - 1 }),
            _ => None,
        }
    }
}
