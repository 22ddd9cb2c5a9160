//! Transactions across tags: the steps that a router asks of each tag's range, and their replies.
//!
//! The router picks one tag as the *home*. It sends [`Lock`] to every other tag, and then [`Decide`] to the home, which
//! runs the whole command and so commits it. [`Finish`] takes each other tag its changes, and unlocks it. Entries and
//! rows store these encodings.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::command::{Effect, Fault, Mark, Op, Value};
use crate::disk::Space;
use crate::{Bytes, codec};

/// One attempt at a transaction. Its number follows the Unix time in microseconds, so names sort by when they began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Name {
    #[serde(with = "codec::fixed")]
    pub number: u64,
    /// Drawn at random by each driver of transactions.
    #[serde(with = "codec::fixed")]
    pub driver: u64,
}

/// When a command began, in Unix microseconds. All its attempts keep that, and the older of two commands goes first.
/// It decides only who waits, so a wrong date costs only time.
pub type Since = u64;

/// One step, for the range that holds `tag`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TagStep {
    /// A [group](crate::keys::group).
    pub tag: Bytes,
    pub ask: Ask,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ask {
    /// Replies with [`Told::Granted`].
    Lock(Lock),
    /// For the home. Replies with [`Told::Decided`] or [`Told::TooLate`].
    Decide(Decide),
    /// Replies with [`Told::Done`].
    Finish(Finish),
    /// Whether the tag has this transaction's outcome, or locks of it that name this home. Replies with [`Told::Found`].
    Find { name: Name, home: Bytes },
    /// For the home, from any router at any time. The transaction has committed by now, or it never will. Replies with
    /// [`Told::Resolved`].
    Resolve(Name),
    /// For the home, once every share of these transactions is finished. Replies with [`Told::Done`].
    Forget(Vec<Name>),
    /// Several transactions that have their locks and no watches, in one entry. Each commits or not by itself. It never
    /// waits, and replies with [`Told::Each`] or [`Told::Apart`].
    DecideEach(Vec<Decide>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    pub name: Name,
    pub since: Since,
    pub home: Bytes,
    /// In the order of their rows, and each row once.
    pub wants: Vec<Want>,
    /// As in [`Command::Atomic`](crate::command::Command::Atomic), for this tag's keys.
    pub watches: Vec<(Bytes, Mark)>,
    /// The transaction can add no data to this tag, so it may run on a full disk.
    pub adds_nothing: bool,
    /// The attempt has asked for no other lock yet. So none can be waiting for it, and it need have none resolved.
    pub is_only_one: bool,
}

/// How a transaction treats those that want its locks. It takes the two highest bits of a lock's `since`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Manner {
    Plain,
    /// A background transaction's lock queues behind others, and its router gives it back to any that wants it.
    Yielding,
    /// One that has yielded for long enough queues by its age. Its router is still told who waits.
    Firm,
}

const AGE_BITS: u32 = 62;

impl Manner {
    #[inline]
    pub fn of(since: Since) -> Self {
        [Self::Plain, Self::Yielding, Self::Firm, Self::Plain][(since >> AGE_BITS) as usize]
    }

    pub fn mark(self, since: Since) -> Since {
        age(since) | (self as Since) << AGE_BITS
    }
}

/// Without its [`Manner`].
#[inline]
pub fn age(since: Since) -> Since {
    since & ((1 << AGE_BITS) - 1)
}

/// What a command does with one row: a client's key, or a `ONCE` id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Want {
    pub space: Space,
    pub key: Bytes,
    pub mode: Mode,
    pub need: Need,
}

/// Read locks share with each other, and so do add locks. A write lock shares with none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    Read,
    /// For a key that the command only uses in `ADD` steps, with the sums of their deltas and their highest floor.
    Add {
        debits: i64,
        credits: i64,
        floor: Option<i64>,
    },
    Write,
}

/// How much of a row the command's result depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Need {
    Nothing,
    /// The row is given with an empty value.
    Presence,
    /// The row is given with its value's length, in decimal. The command does not change it.
    Length,
    Value,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decide {
    pub name: Name,
    pub since: Since,
    /// The whole command, with the keys of all tags.
    pub ops: Vec<Op>,
    /// Those of the home's keys.
    pub watches: Vec<(Bytes, Mark)>,
    /// What the locks have returned, in the order of the rows. Any other row outside the home is absent.
    pub given: Vec<Effect>,
    /// One of its tags is full, so it may only repeat what has run before. Otherwise it gets [`Told::NoRepeat`].
    pub only_repeats: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finish {
    pub name: Name,
    /// Where the sender has learnt the outcome. Locks that name another home stay as they are.
    pub home: Bytes,
    /// In the order of their rows. None, if the transaction has not committed. A last one of [`Space::Past`] changes nothing, and
    /// gives the home's epoch at the commit.
    pub changes: Vec<Effect>,
}

/// What a committed transaction changes in one tag other than its home.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub tag: Bytes,
    pub changes: Vec<Effect>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Told {
    /// The locked rows that exist, as far as they are needed.
    Granted(Vec<Effect>),
    /// The transaction has taken effect. From the rows that the home has `read`, the router works out the other tags' shares.
    /// It is `None` if they are too large to remember with the reply, and then [`Ask::Resolve`] gives the shares.
    Decided {
        values: Vec<Value>,
        read: Option<Vec<Effect>>,
    },
    /// The attempt was resolved first, and has had no effect. The next one needs a number of at least `floor`.
    TooLate {
        floor: u64,
    },
    /// The transaction breaks a limit, and the step has had no effect.
    Refused(Fault),
    Found(bool),
    /// The shares that may still have to be finished. Any other lock of this name can go.
    Resolved {
        name: Name,
        shares: Vec<Share>,
    },
    Done,
    /// The step has had no effect.
    NoRepeat,
    Each(Vec<Told>),
    /// The `Decide` has had no effect, and must be sent by itself.
    Apart,
}

/// A range remembers this many resolved names one by one. Beyond that it also stops attempts that began before them.
const MAX_RESOLVED: usize = 256;

/// The names that a range has resolved, and so will never decide. It is bounded without a clock: a name that it drops
/// raises the floor, which stops that name and all older ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resolved {
    floor: u64,
    names: BTreeSet<Name>,
}

impl Resolved {
    /// The reply to a [`Decide`] of this name, if it comes too late.
    pub fn refusal(&self, name: Name) -> Option<Told> {
        (name.number < self.floor || self.names.contains(&name))
            .then_some(Told::TooLate { floor: self.floor })
    }

    pub fn insert(&mut self, name: Name) {
        self.names.insert(name);
        self.trim();
    }

    /// The least floor that would stop all that it does.
    pub fn ceiling(&self) -> u64 {
        self.names.last().map_or(self.floor, |name| name.number.saturating_add(1))
    }

    /// Stops all names below `floor`. Their routers try again under new ones.
    pub fn raise(&mut self, floor: u64) {
        self.floor = self.floor.max(floor);
        self.trim();
    }

    /// Takes in those of a range that merges into this one.
    pub fn absorb(&mut self, other: &Self) {
        self.floor = self.floor.max(other.floor);
        self.names.extend(&other.names);
        self.trim();
    }

    fn trim(&mut self) {
        while let Some(&Name { number, .. }) = self.names.first()
            && (number < self.floor || self.names.len() > MAX_RESOLVED)
        {
            self.floor = self.floor.max(number.saturating_add(1));
            self.names.pop_first();
        }
    }
}

impl TagStep {
    /// The keys whose marks must still hold for the step to run.
    pub fn watches(&self) -> &[(Bytes, Mark)] {
        match &self.ask {
            Ask::Lock(Lock { watches, .. }) | Ask::Decide(Decide { watches, .. }) => watches,
            _ => &[],
        }
    }

    /// Whether it only ends what earlier steps began. Such a step runs even on a full disk or on closed keys.
    pub fn is_ending(&self) -> bool {
        !matches!(self.ask, Ask::Lock(_) | Ask::Decide(_) | Ask::DecideEach(_))
    }

    /// The transactions that it would commit.
    pub fn decisions(&self) -> &[Decide] {
        match &self.ask {
            Ask::Decide(decide) => std::slice::from_ref(decide),
            Ask::DecideEach(each) => each,
            _ => &[],
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_resolved_name_stays_refused_however_many_follow_and_through_a_merge() {
        let name = |number| Name { number, driver: 7 };
        let (mut lower, mut upper) = (Resolved::default(), Resolved::default());
        (1..1_000).for_each(|at| lower.insert(name(2 * at)));
        upper.insert(name(5_001));
        upper.absorb(&lower);
        assert!(
            (1..1_000).all(|at| upper.refusal(name(2 * at)).is_some())
                && upper.refusal(name(5_001)).is_some()
        );
        assert_eq!((upper.names.len(), upper.refusal(name(1_997))), (MAX_RESOLVED, None));
    }
}
