//! Reads and transactions.

use countersign_types::command::{Command, Mark, Op, Reply, Value};
use countersign_types::keys::group;
use countersign_types::snapshot::SnapshotId;
use countersign_types::{Bytes, Span};

use crate::call::Decode;
use crate::writes::own;
use crate::{Call, Client, Error, call};

/// How many keys a [`Scan`] asks for at a time.
const SCAN_PAGE_KEYS: u32 = 1_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    Ascending,
    Descending,
}

/// Keys and values from one range at one moment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    pub pairs: Vec<(Bytes, Bytes)>,
    /// What is left to read. A page may be short, or even empty, without being the last.
    pub rest: Option<Span>,
}

/// The moment at which a key was watched.
#[derive(Clone, Copy, Debug)]
pub struct Watch(Mark);

impl Client {
    pub fn get(&self, key: impl AsRef<[u8]>) -> Call<Option<Bytes>> {
        Snapshot::new(self, None).get(key)
    }

    /// Reads the keys of up to 1,000 tags at one moment.
    pub fn get_many(&self, keys: impl IntoIterator<Item: AsRef<[u8]>>) -> Call<Vec<Option<Bytes>>> {
        Snapshot::new(self, None).get_many(keys)
    }

    pub fn exists(&self, key: impl AsRef<[u8]>) -> Call<bool> {
        Snapshot::new(self, None).exists(key)
    }

    /// The length of a value, without fetching it. A missing key gives 0.
    pub fn length(&self, key: impl AsRef<[u8]>) -> Call<i64> {
        Snapshot::new(self, None).length(key)
    }

    /// Reads up to `limit` keys from the first end of `span`, in that order.
    pub fn page(&self, span: Span, order: Order, limit: u32) -> Call<Page> {
        Snapshot::new(self, None).page(span, order, limit)
    }

    /// Every key and value of `span`, page by page. The iterator blocks, and ends after an error.
    pub fn scan(&self, span: Span, order: Order) -> Scan<'_> {
        Snapshot::new(self, None).scan(span, order)
    }

    /// Starts a watch for [`transact`](Self::transact). Wait for it before reading the key.
    pub fn watch(&self, key: impl AsRef<[u8]>) -> Call<Watch> {
        self.call(Command::Watch { keys: vec![own(key)] }, |reply| match reply {
            Reply::Mark(mark) => Ok(Watch(mark)),
            _ => Err(Error::Unintelligible),
        })
    }

    /// Runs operations on up to 1,000 tags atomically, and gives each one's result. If a watched key may have been
    /// written since it was watched, it does nothing and gives `None`.
    pub fn transact(&self, watches: &[(&[u8], Watch)], ops: Vec<Op>) -> Call<Option<Vec<Value>>> {
        let watches = watches.iter().map(|&(key, Watch(mark))| (own(key), mark)).collect();
        let (count, command) = (ops.len(), Command::transaction(watches, ops));
        let decode = if command.ops().len() > count { results::<1> } else { results::<0> };
        self.call(command, decode)
    }
}

/// A transaction's results, less those of the operations that were `ADDED` to it.
fn results<const ADDED: usize>(reply: Reply) -> Result<Option<Vec<Value>>, Error> {
    match reply {
        Reply::Each(values) if let Some(fault) = values.first().and_then(Value::aborts_command) => {
            Err(fault.into())
        }
        Reply::Each(mut values) => {
            values.truncate(values.len().saturating_sub(ADDED));
            Ok(Some(values))
        }
        Reply::Aborted => Ok(None),
        _ => Err(Error::Unintelligible),
    }
}

/// See [`Client::at`]. Its reads are those of [`Client`], and all see the same moment.
#[derive(Clone, Copy)]
pub struct Snapshot<'a> {
    client: &'a Client,
    /// The client's own reads come this way too, with `None` for the present.
    id: Option<SnapshotId>,
}

impl<'a> Snapshot<'a> {
    pub(crate) fn new(client: &'a Client, id: Option<SnapshotId>) -> Self {
        Self { client, id }
    }

    pub fn get(&self, key: impl AsRef<[u8]>) -> Call<Option<Bytes>> {
        self.call(Command::One(Op::Get { key: own(key) }), call::bytes)
    }

    pub fn get_many(&self, keys: impl IntoIterator<Item: AsRef<[u8]>>) -> Call<Vec<Option<Bytes>>> {
        let read = |keys: &[Bytes]| {
            self.call(Command::One(Op::GetMany { keys: keys.to_vec() }), |reply| match call::value(reply)? {
                Value::List(values) => Ok(values),
                _ => Err(Error::Unintelligible),
            })
        };
        // A snapshot is one moment however it is read, so each tag's keys go by themselves.
        let keys = Vec::from_iter(keys.into_iter().map(own));
        let mut parts = keys.chunk_by(|one, next| self.id.is_none() || group(one) == group(next));
        let first = read(parts.next().unwrap_or_default());
        Call { rest: parts.map(|keys| read(keys).receiver).collect(), ..first }
    }

    pub fn exists(&self, key: impl AsRef<[u8]>) -> Call<bool> {
        self.call(Command::One(Op::Exists { keys: vec![own(key)] }), call::flag)
    }

    pub fn length(&self, key: impl AsRef<[u8]>) -> Call<i64> {
        self.call(Command::One(Op::Length { key: own(key) }), call::integer)
    }

    pub fn page(&self, span: Span, order: Order, limit: u32) -> Call<Page> {
        // No range lies below the empty key.
        let reverse = order == Order::Descending && !span.is_empty();
        let command = Command::Page { span, reverse, limit, values: true };
        self.call(command, |reply| match reply {
            Reply::Page { pairs, rest } => Ok(Page { pairs, rest: rest.map(|rest| *rest) }),
            other => call::value(other).and(Err(Error::Unintelligible)),
        })
    }

    pub fn scan(&self, span: Span, order: Order) -> Scan<'a> {
        Scan { source: *self, order, pairs: Vec::new().into_iter(), rest: Some(span) }
    }

    fn call<T>(&self, read: Command, decode: Decode<T>) -> Call<T> {
        self.client.call(read.at(self.id), decode)
    }
}

/// See [`Client::scan`].
pub struct Scan<'a> {
    source: Snapshot<'a>,
    order: Order,
    pairs: std::vec::IntoIter<(Bytes, Bytes)>,
    rest: Option<Span>,
}

impl Iterator for Scan<'_> {
    type Item = Result<(Bytes, Bytes), Error>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            if let Some(pair) = self.pairs.next() {
                return Some(Ok(pair));
            }
            let span = self.rest.take().filter(|span| !span.is_empty())?;
            match self.source.page(span, self.order, SCAN_PAGE_KEYS).wait() {
                Ok(Page { pairs, rest }) => (self.pairs, self.rest) = (pairs.into_iter(), rest),
                Err(error) => return Some(Err(error)),
            }
        }
    }
}
