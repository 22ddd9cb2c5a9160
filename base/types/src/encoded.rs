//! Commands and replies as a router holds them: in their encodings.
//!
//! A router needs only a command's key and size, and only passes a reply on. So a command is encoded once, straight
//! from its client's words where it is a common one, and a reply is never decoded unless it is a rare one.

use std::cell::RefCell;
use std::fmt;
use std::ops::{Deref, DerefMut, Range};

use serde::Deserialize;

use crate::command::{Command, Fault, Mark, Op, Reply, Route, Value};
use crate::seal::Confirmations;
use crate::snapshot::Read;
use crate::spent::AtNode;
use crate::wire::MAX_BATCH_MEMORY_BYTES;
use crate::wire::client::{Basis, Opinion, Outcome, Stamped};
use crate::{Span, codec, prefetch};

/// Values are often a power of two long, so each size of buffer has this much room for what goes with them.
const HEADROOM_BYTES: usize = 64;
const SIZES: usize = 9;
/// What a thread keeps in spare buffers of each size.
const SPARE_BYTES: usize = 1 << 20;

thread_local! {
    static SPARE: RefCell<[Vec<Vec<u8>>; SIZES]> = const { RefCell::new([const { Vec::new() }; SIZES]) };
}

/// Takes the memory that its thread gave up last, which the processor is likeliest to have at hand. An allocator
/// would hand out what was freed long ago.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Buffer(Vec<u8>);

impl Buffer {
    #[inline]
    pub fn with_capacity(bytes: usize) -> Self {
        let (size, capacity) = Self::size_for(bytes);
        let spare = SPARE.with_borrow_mut(|spare| {
            let (spare, buffer) = spare.get_mut(size).and_then(|it| it.pop().map(|last| (it, last)))?;
            spare.last().inspect(|next| prefetch::value(next.as_slice()));
            Some(buffer)
        });
        let mut buffer =
            spare.unwrap_or_else(|| Vec::with_capacity(if size < SIZES { capacity } else { bytes }));
        buffer.clear();
        Self(buffer)
    }

    #[inline]
    fn of(parts: &[&[u8]]) -> Self {
        let mut buffer = Self::with_capacity(parts.iter().map(|part| part.len()).sum());
        parts.iter().for_each(|part| buffer.extend_from_slice(part));
        buffer
    }

    #[inline]
    fn size_for(bytes: usize) -> (usize, usize) {
        let power = bytes.saturating_sub(HEADROOM_BYTES).max(HEADROOM_BYTES).next_power_of_two();
        ((power / HEADROOM_BYTES).trailing_zeros() as usize, power + HEADROOM_BYTES)
    }

    /// Returns where the string lies.
    #[inline]
    fn push_string(&mut self, string: &[u8]) -> Range<u32> {
        codec::push_number(string.len(), self);
        self.extend_from_slice(string);
        (self.len() - string.len()) as u32..self.len() as u32
    }
}

impl Drop for Buffer {
    #[inline]
    fn drop(&mut self) {
        let (size, capacity) = Self::size_for(self.capacity());
        // A thread that is ending has no use for it.
        let _ = SPARE.try_with(|spare| match spare.borrow_mut().get_mut(size) {
            Some(spare) if capacity == self.capacity() && spare.len() * capacity < SPARE_BYTES => {
                spare.push(std::mem::take(&mut self.0))
            }
            _ => {}
        });
    }
}

impl Clone for Buffer {
    fn clone(&self) -> Self {
        Self::of(&[self])
    }
}

impl From<Vec<u8>> for Buffer {
    fn from(bytes: Vec<u8>) -> Self {
        Self(bytes)
    }
}

impl Deref for Buffer {
    type Target = Vec<u8>;

    #[inline]
    fn deref(&self) -> &Vec<u8> {
        &self.0
    }
}

impl DerefMut for Buffer {
    #[inline]
    fn deref_mut(&mut self) -> &mut Vec<u8> {
        &mut self.0
    }
}

/// The first bytes of encodings. The tests below hold them to the types.
const ONE: u8 = 0;
const ATOMIC: [u8; 2] = [1, 0];
const EACH: u8 = 1;
const GET: [u8; 2] = [ONE, 0];
const SET: [u8; 2] = [ONE, 1];
const GET_MANY: [u8; 2] = [ONE, 2];
const BYTES: [u8; 2] = [ONE, 3];
const FAULT: u8 = 5;
const PAGE: u8 = 4;
const DONE_AT: u8 = 20;
const SPENT: u8 = 22;
const GLIMPSE: u8 = 13;
/// No length takes more.
const NUMBER_BYTES: usize = 4;

/// The kinds of command that a router tells apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    Get,
    Set,
    /// Any other single operation.
    Op,
    /// Without watches.
    Transaction,
    Guarded,
    /// Any of those with keys of several tags. No one range can run it.
    Across,
    /// Several of a pipeline's commands, joined across tags. Their session can send them again apart.
    Batch,
    Watch,
    Point,
    Look,
    Snapshots,
    /// One range's part in those.
    SnapshotStep,
    /// A piece of a backup, whose reply is large.
    Export,
    /// It goes to the range below its key, or to the last range.
    Below,
    Last,
    Other,
}

#[derive(Clone)]
pub struct EncodedCommand {
    /// The encoding, and after it the key unless that is known to lie inside.
    bytes: Buffer,
    length: u32,
    key: Range<u32>,
    /// How many operations it has, how many keys those name, and how many of the keys' values it asks for.
    pub ops: u16,
    pub keys: u16,
    pub values: u16,
    pub form: Form,
    pub writes: bool,
}

impl EncodedCommand {
    /// A `SET` if it has a value, and otherwise a `GET`.
    #[inline]
    pub fn plain(key: &[u8], value: Option<&[u8]>) -> Self {
        let mut bytes =
            Buffer::with_capacity(2 + 2 * NUMBER_BYTES + key.len() + value.map_or(0, <[u8]>::len));
        let writes = value.is_some();
        bytes.extend_from_slice(if writes { &SET } else { &GET });
        let key = bytes.push_string(key);
        value.map(|value| bytes.push_string(value));
        let (length, form) = (bytes.len() as u32, if writes { Form::Set } else { Form::Get });
        Self { bytes, length, key, ops: 1, keys: 1, values: (!writes).into(), form, writes }
    }

    #[inline]
    pub fn get_many<'a>(keys: impl ExactSizeIterator<Item = &'a [u8]> + Clone) -> Self {
        let mut bytes =
            Buffer::with_capacity(keys.clone().fold(6, |sum, key| sum + NUMBER_BYTES + key.len()));
        let count = keys.len() as u16;
        bytes.extend_from_slice(&GET_MANY);
        codec::push_number(keys.len(), &mut bytes);
        let key = keys.map(|key| bytes.push_string(key)).reduce(|first, _| first).unwrap_or_default();
        let length = bytes.len() as u32;
        Self { bytes, length, key, ops: 1, keys: count, values: count, form: Form::Op, writes: false }
    }

    /// One transaction with the operations of all these, of which none may have watches.
    pub fn together<'a>(commands: impl Iterator<Item = &'a Self> + Clone) -> Self {
        let sum = |count: fn(&Self) -> u16| commands.clone().map(count).sum::<u16>();
        let (ops, keys, values) = (sum(|it| it.ops), sum(|it| it.keys), sum(|it| it.values));
        let key = commands.clone().next().map_or(&[][..], Self::key);
        let mut bytes = Buffer::with_capacity(commands.clone().fold(6 + key.len(), |sum, it| sum + it.len()));
        bytes.extend_from_slice(&ATOMIC);
        codec::push_number(ops.into(), &mut bytes);
        for command in commands.clone() {
            let count_bytes = 1 + usize::from(command.ops >= 1 << 7) + usize::from(command.ops >= 1 << 14);
            let head_bytes = if command.starts_with(&ATOMIC) { ATOMIC.len() + count_bytes } else { 1 };
            bytes.extend_from_slice(&command[head_bytes..]);
        }
        let (length, writes) = (bytes.len() as u32, commands.clone().any(|it| it.writes));
        bytes.extend_from_slice(key);
        Self {
            key: length..bytes.len() as u32,
            bytes,
            length,
            ops,
            keys,
            values,
            form: Form::Transaction,
            writes,
        }
    }

    /// The same, for a command whose keys have several tags.
    pub fn across(self) -> Self {
        Self { form: Form::Across, ..self }
    }

    /// Whether it has operations and no watches, and so can go [together](Self::together) with others.
    #[inline]
    pub fn can_join(&self) -> bool {
        match self.form {
            Form::Get | Form::Set | Form::Op | Form::Transaction => true,
            Form::Across => self[0] == ONE || self.starts_with(&ATOMIC),
            _ => false,
        }
    }

    /// The key that it is routed by.
    #[inline]
    pub fn key(&self) -> &[u8] {
        &self.bytes[self.key.start as usize..self.key.end as usize]
    }

    #[inline]
    pub fn route(&self) -> Route<'_> {
        match self.form {
            Form::Below => Route::Below(Some(self.key())),
            Form::Last => Route::Below(None),
            _ => Route::At(self.key()),
        }
    }

    /// What it counts for against bounds on memory and on work.
    #[inline]
    pub fn weight(&self) -> usize {
        self.length as usize + 32 * usize::from(self.keys)
    }

    /// Whether it has [operations](Command::ops) on the present data.
    #[inline]
    pub fn names_keys(&self) -> bool {
        matches!(self.form, Form::Get | Form::Set | Form::Op | Form::Transaction | Form::Guarded)
    }

    /// As [`Command::changes_data`], for what clients send.
    #[inline]
    pub fn changes_data(&self) -> bool {
        self.writes && !matches!(self.form, Form::Snapshots | Form::SnapshotStep)
    }

    /// What a `GET` gives after this `SET`.
    pub fn echo(&self) -> EncodedReply {
        EncodedReply(Buffer::of(&[&BYTES, &self[self.key.end as usize..]]))
    }

    pub fn decode(&self) -> Command {
        codec::decode(self).expect("it was encoded here")
    }
}

impl From<Command> for EncodedCommand {
    fn from(command: Command) -> Self {
        let (aim, key) = match command.route() {
            Route::At(key) => (Form::Other, key),
            Route::Below(key) => {
                (if key.is_some() { Form::Below } else { Form::Last }, key.unwrap_or_default())
            }
        };
        let (form, ops) = match &command {
            Command::One(Op::Get { key }) => return Self::plain(key, None),
            Command::One(Op::Set { key, value }) => return Self::plain(key, Some(value)),
            Command::One(_) => (Form::Op, command.ops()),
            Command::Atomic { watches, ops } if watches.is_empty() => (Form::Transaction, &ops[..]),
            Command::Atomic { ops, .. } => (Form::Guarded, &ops[..]),
            Command::At(at) if let Read::One(op) = &at.read => (aim, std::slice::from_ref(op)),
            Command::At(at) if matches!(at.read, Read::Export(_)) => (Form::Export, &[][..]),
            Command::Watch { .. } => (Form::Watch, &[][..]),
            Command::Point { .. } => (Form::Point, &[][..]),
            Command::Look(read) => (Form::Look, &read.ops[..]),
            Command::Snapshots(_) => (Form::Snapshots, &[][..]),
            Command::Snapshot(_) => (Form::SnapshotStep, &[][..]),
            _ => (aim, &[][..]),
        };
        let sum =
            |count: fn(&Op) -> usize| ops.iter().map(count).sum::<usize>().try_into().unwrap_or(u16::MAX);
        let values =
            sum(|op| if matches!(op, Op::Get { .. } | Op::GetMany { .. }) { op.key_count() } else { 0 });
        let mut bytes = Buffer::with_capacity(codec::size(&command) + key.len());
        codec::encode_into(&command, &mut *bytes);
        let (length, writes) = (bytes.len() as u32, command.writes());
        bytes.extend_from_slice(key);
        let key = length..bytes.len() as u32;
        Self { bytes, length, key, ops: sum(|_| 1), keys: sum(Op::key_count), values, form, writes }
    }
}

impl Deref for EncodedCommand {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.bytes[..self.length as usize]
    }
}

impl fmt::Debug for EncodedCommand {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.decode().fmt(formatter)
    }
}

/// The first variants of [`Value`], in place. The items of a list follow its length.
#[derive(Deserialize)]
enum ValueHead<'a> {
    Ok,
    Nil,
    Integer(#[expect(dead_code, reason = "it is only passed over")] i64),
    Bytes(&'a [u8]),
    List(u32),
}

#[inline(always)]
fn take<'a, T: Deserialize<'a>>(rest: &mut &'a [u8]) -> Option<T> {
    codec::take_within(rest, &mut { MAX_BATCH_MEMORY_BYTES }, usize::MAX)
}

/// Takes the encodings of `count` [`Value`]s off `rest`.
#[inline]
pub fn take_values<'a>(rest: &mut &'a [u8], count: u32) -> Option<&'a [u8]> {
    let start = *rest;
    for _ in 0..count {
        match take(rest) {
            Some(ValueHead::List(items)) => {
                (0..items).try_for_each(|_| take::<Option<&[u8]>>(rest).map(drop))?
            }
            Some(_) => {}
            None => drop(take::<Value>(rest)?),
        }
    }
    Some(&start[..start.len() - rest.len()])
}

/// An [`Outcome`] whose reply is left where it lies.
pub enum Said<'a> {
    Done(&'a [u8], Confirmations, Option<Stamped>),
    Claim(&'a [u8], Basis),
    Opinion(Opinion),
    Spent(AtNode),
    Refusal(Box<Outcome>),
}

/// Takes a [`Response`](crate::wire::client::Response) off `rest`.
#[inline]
pub fn take_response<'a>(rest: &mut &'a [u8]) -> Option<(u64, Said<'a>)> {
    let (number, outcome) = rest.split_first_chunk()?;
    let kind;
    (kind, *rest) = outcome.split_first()?;
    let said = match kind {
        0 => Said::Done(take_reply(rest)?, take(rest)?, None),
        &DONE_AT => Said::Done(take_reply(rest)?, take(rest)?, Some(take(rest)?)),
        1 => Said::Claim(take_reply(rest)?, take(rest)?),
        2 => Said::Opinion(take(rest)?),
        &SPENT => Said::Spent(take(rest)?),
        _ => {
            *rest = outcome;
            Said::Refusal(take(rest)?)
        }
    };
    Some((u64::from_le_bytes(*number), said))
}

#[inline]
fn take_reply<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let start = *rest;
    match *rest.split_off_first()? {
        kind @ (ONE | EACH) => {
            let count = if kind == ONE { 1 } else { take(rest)? };
            take_values(rest, count)?;
        }
        PAGE => {
            (0..take::<u32>(rest)?).try_for_each(|_| take::<[&[u8]; 2]>(rest).map(drop))?;
            take::<Option<Span>>(rest)?;
        }
        _ => {
            *rest = start;
            take::<Reply>(rest)?;
        }
    }
    Some(&start[..start.len() - rest.len()])
}

/// The string, if that is all that this encoded reply is. It lies at the end.
#[inline]
pub fn string(reply: &[u8]) -> Option<&[u8]> {
    let mut rest = reply.strip_prefix(&BYTES)?;
    take(&mut rest).filter(|_| rest.is_empty())
}

pub type Pairs<'a> = Vec<(&'a [u8], &'a [u8])>;

/// The bytes may be anything, if the copies that gave them all lie.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EncodedReply(pub Buffer);

impl EncodedReply {
    #[inline]
    pub fn copy(encoding: &[u8]) -> Self {
        Self(Buffer::of(&[encoding]))
    }

    /// The reply to `command` that has these encoded values.
    #[inline]
    pub fn to(command: &EncodedCommand, values: &[u8]) -> Self {
        if !command.starts_with(&ATOMIC) {
            return Self(Buffer::of(&[&[ONE], values]));
        }
        let mut bytes = Buffer::with_capacity(1 + NUMBER_BYTES + values.len());
        bytes.push(EACH);
        codec::push_number(command.ops.into(), &mut bytes);
        bytes.extend_from_slice(values);
        Self(bytes)
    }

    /// How many values a [`Reply::One`] or [`Reply::Each`] has, and their encodings.
    #[inline]
    pub fn values(&self) -> Option<(u32, &[u8])> {
        match self.split_first()? {
            (&ONE, value) => Some((1, value)),
            (&EACH, mut rest) => Some((take(&mut rest)?, rest)),
            _ => None,
        }
    }

    /// Its first value, if that is a fault.
    #[inline]
    pub fn fault(&self) -> Option<Fault> {
        take(&mut self.values()?.1.strip_prefix(&[FAULT])?)
    }

    /// Whether any of its values is [`Fault::LeftOut`].
    pub fn leaves_out(&self) -> bool {
        let mut rest = self.values().map_or(&[][..], |(_, values)| values);
        std::iter::from_fn(|| take_values(&mut rest, 1))
            .filter_map(|value| take(&mut value.strip_prefix(&[FAULT])?))
            .any(|fault| matches!(fault, Fault::LeftOut(_)))
    }

    /// Makes a [`Reply::Glimpse`] of a [`Reply::Each`].
    #[inline]
    pub fn into_glimpse(mut self, point: Mark, has_changed: bool) -> Self {
        if let Some(kind @ &mut EACH) = self.0.first_mut() {
            *kind = GLIMPSE;
            codec::encode_into(&(point, has_changed), &mut *self.0);
        }
        self
    }

    /// The fields of a [`Reply::Glimpse`], with where the encodings of its values lie.
    #[inline]
    pub fn glimpse(&self) -> Option<(Range<usize>, Mark, bool)> {
        let mut rest = self.strip_prefix(&[GLIMPSE])?;
        let (count, start) = (take(&mut rest)?, self.len() - rest.len());
        let end = start + take_values(&mut rest, count)?.len();
        Some((start..end, take(&mut rest)?, take(&mut rest)?))
    }

    /// The fields of a [`Reply::Page`].
    pub fn page(&self) -> Option<(Pairs<'_>, Option<Span>)> {
        take(&mut self.strip_prefix(&[PAGE])?)
    }

    /// Gives `each` what a `GET` or an `MGET` of so many `keys` has found, unless this is no such reply.
    #[inline]
    pub fn for_each_found(&self, keys: u32, mut each: impl FnMut(Option<&[u8]>)) -> Option<()> {
        let mut rest = self.strip_prefix(&[ONE])?;
        match take(&mut rest)? {
            ValueHead::Nil if keys == 1 => each(None),
            ValueHead::Bytes(value) if keys == 1 => each(Some(value)),
            ValueHead::List(count) if count == keys => {
                (0..count).try_for_each(|_| take(&mut rest).map(&mut each))?
            }
            _ => return None,
        }
        Some(())
    }

    /// What it counts for against bounds on memory.
    #[inline]
    pub fn weight(&self) -> usize {
        self.len() + 32
    }

    pub fn decode(&self) -> Option<Reply> {
        codec::decode_within(self, MAX_BATCH_MEMORY_BYTES).ok()
    }
}

impl From<Reply> for EncodedReply {
    fn from(reply: Reply) -> Self {
        codec::with_encoding(&reply, Self::copy)
    }
}

impl Deref for EncodedReply {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Bytes;

    #[test]
    fn what_is_spelled_by_hand_is_what_the_types_give() {
        let (key, value) = (Bytes::from("{a}k"), Bytes::from(vec![7; 300]));
        let (get, set) = (Op::Get { key: key.clone() }, Op::Set { key: key.clone(), value: value.clone() });
        let many = Op::GetMany { keys: vec![key.clone(), value.clone()] };
        let transaction = |ops| Command::Atomic { watches: Vec::new(), ops };
        let commands = [
            EncodedCommand::plain(&key, None),
            EncodedCommand::plain(&key, Some(&value)),
            EncodedCommand::get_many([&key[..], &value].into_iter()),
            transaction(vec![get.clone(); 200]).into(),
        ];
        let all = EncodedCommand::together(commands.iter());
        assert_eq!(all.decode(), transaction([vec![get.clone(), set, many], vec![get; 200]].concat()));
        assert_eq!((all.ops, all.keys, all.values, all.writes), (203, 204, 203, true));
        assert!(commands.iter().chain([&all]).all(|it| it.route() == it.decode().route()));
        assert_eq!(commands[1].echo(), Reply::One(Value::Bytes(value.clone())).into());
        assert_eq!(string(&commands[1].echo()), Some(&value[..]));
    }

    #[test]
    fn a_stamped_reply_is_left_in_place_too() {
        let stamped = Stamped { stamp: crate::feed::Stamp { beat: 3, count: 9 }, pulse: None };
        let outcome = Outcome::DoneAt(Reply::Cancelled, Confirmations::new(), stamped.clone());
        let bytes = codec::encode(&crate::wire::client::Response { number: 5, outcome });
        assert!(
            matches!(take_response(&mut &bytes[..]), Some((5, Said::Done(.., Some(it)))) if it == stamped)
        );
        let (spent, number) = (AtNode([1, 0, 300, 4]), 5);
        let bytes = codec::encode(&crate::wire::client::Response { number, outcome: Outcome::Spent(spent) });
        assert!(matches!(take_response(&mut &bytes[..]), Some((5, Said::Spent(it))) if it == spent));
    }

    #[test]
    fn a_reply_is_divided_into_its_values() {
        let list = Value::List(vec![None, Some("x".into())]);
        let values = vec![Value::Ok, Value::Integer(-300), Value::Fault(Fault::Differs), list, Value::Nil];
        let reply = EncodedReply::from(Reply::Each(values.clone()));
        let ((count, mut rest), get) = (reply.values().unwrap(), EncodedCommand::plain(b"k", None));
        let mut next = || EncodedReply::to(&get, take_values(&mut rest, 1).unwrap());
        let parts: Vec<_> = (0..count).map(|_| next()).collect();
        assert_eq!(parts, values.into_iter().map(|it| Reply::One(it).into()).collect::<Vec<_>>());
        assert_eq!((reply.fault(), parts[2].fault()), (None, Some(Fault::Differs)));
        let page = Reply::Page { pairs: vec![("k".into(), "v".into())], rest: Some(Box::default()) };
        assert_eq!(
            EncodedReply::from(page).page(),
            Some((vec![(&b"k"[..], &b"v"[..])], Some(Span::default())))
        );
        let mut found = Vec::new();
        parts[3].for_each_found(2, |it| found.push(it.map(<[u8]>::to_vec))).unwrap();
        assert_eq!((found, parts[3].for_each_found(1, |_| {})), (vec![None, Some(b"x".to_vec())], None));
    }
}
