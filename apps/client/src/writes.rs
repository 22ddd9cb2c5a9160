//! Writes, with or without an id that makes them safe to repeat.

use countersign_types::Bytes;
use countersign_types::command::{Answer, Command, Condition, Op, Step, StepKind, Write};

use crate::call::{self, Decode};
use crate::{Call, Client};

/// A change to a balance, with the records that must be written if and only if it is made.
#[derive(Clone, Debug)]
pub struct Posting {
    key: Bytes,
    delta: i64,
    floor: Option<i64>,
    records: Vec<(Bytes, Bytes)>,
}

impl Posting {
    pub fn new(key: impl AsRef<[u8]>, delta: i64) -> Self {
        Self { key: own(key), delta, floor: None, records: Vec::new() }
    }

    /// Declines the posting if the balance would fall below this.
    pub fn floor(self, floor: i64) -> Self {
        Self { floor: Some(floor), ..self }
    }

    pub fn record(mut self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Self {
        self.records.push((own(key), own(value)));
        self
    }
}

/// Conditions and changes in up to 1,000 tags, for [`Writer::atomic`]. Each step sees those before it.
#[derive(Clone, Debug, Default)]
#[must_use = "nothing happens until the steps are given to `atomic`"]
pub struct Steps(Vec<Step>);

impl Steps {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn exists(self, key: impl AsRef<[u8]>) -> Self {
        self.then(key, StepKind::Exists)
    }

    pub fn absent(self, key: impl AsRef<[u8]>) -> Self {
        self.then(key, StepKind::Absent)
    }

    pub fn equals(self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Self {
        self.then(key, StepKind::Equals(own(value)))
    }

    /// Fails if the balance would fall below `floor`.
    pub fn adjust(self, key: impl AsRef<[u8]>, delta: i64, floor: Option<i64>) -> Self {
        self.then(key, StepKind::Adjust { delta, floor })
    }

    /// As [`adjust`](Self::adjust), with no balance in the result. Transactions that only add to a key need not take
    /// turns, so use it for busy accounts.
    pub fn add(self, key: impl AsRef<[u8]>, delta: i64, floor: Option<i64>) -> Self {
        self.then(key, StepKind::Add { delta, floor })
    }

    pub fn set(self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Self {
        self.then(key, StepKind::Set(own(value)))
    }

    pub fn delete(self, key: impl AsRef<[u8]>) -> Self {
        self.then(key, StepKind::Delete)
    }

    fn then(mut self, key: impl AsRef<[u8]>, kind: StepKind) -> Self {
        self.0.push(Step { key: own(key), kind });
        self
    }
}

/// The write commands, on a [`Client`] or under an id from [`Client::once`]. Those that name several keys
/// are atomic, across up to 1,000 tags.
pub trait Writer: Sized {
    #[doc(hidden)]
    fn write<T>(self, write: Write, decode: Decode<T>) -> Call<T>;

    fn set(self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Call<()> {
        self.write(set(key, value, Condition::Always, Answer::Status), call::done)
    }

    /// Gives whether the condition held.
    fn set_if(self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>, condition: Condition) -> Call<bool> {
        self.write(set(key, value, condition, Answer::Status), call::flag)
    }

    /// Gives what the key held before, whether or not the condition held.
    fn swap(
        self,
        key: impl AsRef<[u8]>,
        value: impl AsRef<[u8]>,
        condition: Condition,
    ) -> Call<Option<Bytes>> {
        self.write(set(key, value, condition, Answer::Previous), call::bytes)
    }

    fn set_many(self, pairs: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>) -> Call<()> {
        self.write(Write::SetMany { pairs: own_pairs(pairs) }, call::done)
    }

    /// Sets every key if none exists, and gives whether it did.
    fn create_many(
        self,
        pairs: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>,
    ) -> Call<bool> {
        self.write(Write::SetManyIfAbsent { pairs: own_pairs(pairs) }, call::flag)
    }

    /// Gives whether the key existed.
    fn delete(self, key: impl AsRef<[u8]>) -> Call<bool> {
        self.write(Write::Delete { keys: vec![own(key)] }, call::flag)
    }

    /// Deletes the key, and gives what it held.
    fn take(self, key: impl AsRef<[u8]>) -> Call<Option<Bytes>> {
        self.write(Write::Take { key: own(key) }, call::bytes)
    }

    /// Gives how many of the keys existed.
    fn delete_many(self, keys: impl IntoIterator<Item: AsRef<[u8]>>) -> Call<i64> {
        self.write(Write::Delete { keys: keys.into_iter().map(own).collect() }, call::integer)
    }

    /// Gives whether the key held `value`.
    fn delete_if_equal(self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Call<bool> {
        self.write(Write::DeleteIfEqual { key: own(key), value: own(value) }, call::flag)
    }

    /// Gives the new value. A missing key counts as 0.
    fn increment(self, key: impl AsRef<[u8]>, delta: i64) -> Call<i64> {
        self.adjust(Posting::new(key, delta))
    }

    /// Gives the new balance.
    fn adjust(self, Posting { key, delta, floor, records }: Posting) -> Call<i64> {
        self.write(Write::Adjust { key, delta, floor, records }, call::integer)
    }

    /// Applies all the steps and gives each adjusted balance, or applies none and gives
    /// [`Error::Step`](crate::Error::Step).
    fn atomic(self, Steps(steps): Steps) -> Call<Vec<i64>> {
        self.write(Write::Steps { steps }, call::balances)
    }
}

impl Writer for &Client {
    fn write<T>(self, write: Write, decode: Decode<T>) -> Call<T> {
        let op = match write {
            Write::Set { key, value, condition: Condition::Always, answer: Answer::Status } => {
                Op::Set { key, value }
            }
            write => write.into(),
        };
        self.call(Command::One(op), decode)
    }
}

/// See [`Client::once`].
pub struct Once<'a> {
    client: &'a Client,
    id: Bytes,
}

impl Writer for Once<'_> {
    fn write<T>(self, write: Write, decode: Decode<T>) -> Call<T> {
        self.client.call(Command::One(Op::Once { id: self.id, write: Box::new(write) }), decode)
    }
}

impl Client {
    /// Makes one write that runs at most once for its tag (or key) and `id`, whoever repeats it. A repeat
    /// gets the first result. The id is kept in the tag of the first key, or of the least one for `set_many`,
    /// `create_many` and `delete_many`.
    pub fn once(&self, id: impl AsRef<[u8]>) -> Once<'_> {
        Once { client: self, id: own(id) }
    }
}

fn set(key: impl AsRef<[u8]>, value: impl AsRef<[u8]>, condition: Condition, answer: Answer) -> Write {
    Write::Set { key: own(key), value: own(value), condition, answer }
}

fn own_pairs(pairs: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>) -> Vec<(Bytes, Bytes)> {
    pairs.into_iter().map(|(key, value)| (own(key), own(value))).collect()
}

pub(crate) fn own(bytes: impl AsRef<[u8]>) -> Bytes {
    Bytes::copy_from_slice(bytes.as_ref())
}
