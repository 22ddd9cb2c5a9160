//! Divides a command that only reads among ranges, and makes its reply of theirs without decoding their values.

use std::collections::BTreeMap;
use std::ops::Range;

use countersign_kv as kv;
use countersign_types::codec;
use countersign_types::command::{Command, Fault, Op, Reply, Value};
use countersign_types::encoded::{Buffer, EncodedReply, take_values};
use smallvec::SmallVec;

/// The first bytes of encodings, which the random runs hold to the types.
const ONE: u8 = 0;
const EACH: u8 = 1;
const NIL: u8 = 1;
const BYTES: u8 = 3;
const LIST: u8 = 4;
const FAULT: u8 = 5;

/// For each key that a command names, in order, the part that reads it.
pub struct Division(SmallVec<[u16; 8]>);

/// A part's reply, and where the encodings of its values lie in that.
pub type Values = (EncodedReply, Range<usize>);

impl Division {
    /// Keys go together if `place` gives the same for them. Each part has one operation for each use of a key.
    pub fn new<'c, P: Ord + Copy>(
        command: &'c Command,
        mut place: impl FnMut(&'c [u8]) -> P,
    ) -> (Self, impl Iterator<Item = (P, Vec<Op>)>) {
        let (mut numbers, mut parts, mut uses) =
            (BTreeMap::new(), SmallVec::<[_; 4]>::new(), SmallVec::new());
        for op in command.ops() {
            for key in op.keys() {
                let (place, key) = (place(key), key.clone());
                let part = *numbers.entry(place).or_insert_with(|| {
                    parts.push((place, Vec::new()));
                    parts.len() - 1
                });
                uses.push(part as u16);
                parts[part].1.push(match op {
                    Op::Length { .. } => Op::Length { key },
                    Op::Exists { .. } | Op::Type { .. } => Op::Type { key },
                    _ => Op::Get { key },
                });
            }
        }
        (Self(uses), parts.into_iter())
    }

    /// `None` if a part's reply has the wrong shape.
    pub fn join<'a>(
        &self,
        command: &Command,
        parts: impl Iterator<Item = &'a Values>,
    ) -> Option<EncodedReply> {
        let mut rests = SmallVec::<[_; 4]>::from_iter(parts.map(|(reply, at)| &reply[at.clone()]));
        let mut out = Buffer::with_capacity(rests.iter().fold(self.0.len() + 8, |sum, it| sum + it.len()));
        if let Command::Atomic { ops, .. } = command {
            out.push(EACH);
            codec::push_number(ops.len(), &mut out);
        } else {
            out.push(ONE);
        }
        let (mut uses, mut bytes) = (self.0.iter(), 0);
        for op in command.ops() {
            let mut present = 0;
            if let Op::GetMany { keys } = op {
                out.push(LIST);
                codec::push_number(keys.len(), &mut out);
            }
            for &part in uses.by_ref().take(op.key_count()) {
                let value = take_values(rests.get_mut(usize::from(part))?, 1)?;
                match (op, value) {
                    (_, [FAULT, fault @ ..]) => return Some(refusal(command, codec::decode(fault).ok()?)),
                    (Op::GetMany { .. }, [NIL]) => out.push(false.into()),
                    (Op::GetMany { .. }, [BYTES, string @ ..]) => {
                        out.push(true.into());
                        out.extend_from_slice(string);
                    }
                    (Op::GetMany { .. }, _) => return None,
                    (Op::Exists { .. }, _) => {
                        present +=
                            i64::from(codec::decode::<Value>(value).ok()? == Value::Type { is_string: true })
                    }
                    _ => out.extend_from_slice(value),
                }
                let string = value.strip_prefix(&[BYTES]).and_then(|mut string| codec::take(&mut string));
                bytes += kv::item_bytes(string.unwrap_or_default());
            }
            if let Op::Exists { .. } = op {
                codec::encode_into(&Value::Integer(present), &mut *out);
            }
        }
        Some(if bytes > kv::MAX_REPLY_BYTES {
            refusal(command, Fault::ReplyTooLarge)
        } else {
            EncodedReply(out)
        })
    }
}

/// Whether these encoded values say that their keys hold more than one command may read.
pub fn reads_too_much(mut values: &[u8]) -> bool {
    values.starts_with(&[FAULT])
        && take_values(&mut values, 1).map(codec::decode) == Some(Ok(Value::Fault(Fault::ReadsTooMuch)))
}

/// The reply in which every operation has this fault.
pub fn refusal(command: &Command, fault: Fault) -> EncodedReply {
    match command {
        Command::Atomic { ops, .. } => Reply::Each(vec![Value::Fault(fault); ops.len()]).into(),
        _ => Reply::One(Value::Fault(fault)).into(),
    }
}
