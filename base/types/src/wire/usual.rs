//! The notes that every write brings, read and written where they lie.
//!
//! Each is encoded just as the [`Body`](super::replica::Body) of the same name is. A write takes up to eight, and serde
//! needs several times as long for each.

use super::history::Promise;
use super::raft::{Appended, Link, Position, SliceView};
use super::replica::{Matched, Note};
use crate::codec::{push_number, take_number};
use crate::{CopyId, Hash, RangeId};

const RAFT: u8 = 0;
const MATCHED: u8 = 1;
const APPEND: u8 = 0;
const APPENDED: u8 = 1;
const PROMISE: u8 = 2;
const EARLY: u8 = 3;

#[derive(Debug)]
pub enum Usual<'a> {
    Append(SliceView<'a>),
    Appended(Appended),
    Promise(Promise),
    Early(SliceView<'a>),
    Matched(Matched<&'a [u8]>),
}

impl<'a> Note<Usual<'a>> {
    /// Takes a note off `rest`, unless it is malformed or of another kind.
    #[inline]
    pub fn take(rest: &mut &'a [u8]) -> Option<Self> {
        let from = &mut Reader(rest);
        let note = Note {
            range: RangeId(from.id()?),
            from: CopyId(from.id()?),
            to: CopyId(from.id()?),
            term: from.number()?,
            body: from.body()?,
        };
        *rest = from.0;
        Some(note)
    }

    #[inline]
    pub fn push_to(&self, bytes: &mut Vec<u8>) {
        let to = &mut Writer(bytes);
        to.numbers([self.range.0.into(), self.from.0.into(), self.to.0.into(), self.term]);
        match &self.body {
            Usual::Append(slice) => to.bytes([RAFT, APPEND]).slice(slice),
            Usual::Early(slice) => to.bytes([RAFT, EARLY]).slice(slice),
            Usual::Appended(appended) => to.bytes([RAFT, APPENDED]).appended(appended),
            &Usual::Promise(Promise { link: Link { at, hash } }) => {
                to.bytes([RAFT, PROMISE]).numbers([at.term, at.index]).string(&hash.0)
            }
            Usual::Matched(Matched { after, through, appended, confirmations }) => {
                to.bytes([MATCHED]).numbers([*after, *through]).bytes([appended.is_some().into()]);
                appended.iter().fold(to, Writer::appended).string(confirmations)
            }
        };
    }
}

struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    #[inline(always)]
    fn body(&mut self) -> Option<Usual<'a>> {
        Some(match self.byte()? {
            RAFT => match self.byte()? {
                APPEND => Usual::Append(self.slice()?),
                EARLY => Usual::Early(self.slice()?),
                APPENDED => Usual::Appended(self.appended()?),
                PROMISE => {
                    let link = Link { at: self.position()?, hash: self.hash()? };
                    Usual::Promise(Promise { link })
                }
                _ => return None,
            },
            MATCHED => Usual::Matched(Matched {
                after: self.number()?,
                through: self.number()?,
                appended: if self.flag()? { Some(self.appended()?) } else { None },
                confirmations: self.string()?,
            }),
            _ => return None,
        })
    }

    #[inline(always)]
    fn slice(&mut self) -> Option<SliceView<'a>> {
        let (after, entries) = (self.position()?, self.string()?.into());
        Some(SliceView { after, entries, commit: self.number()?, held: self.number()?, oldest: self.flag()? })
    }

    #[inline(always)]
    fn appended(&mut self) -> Option<Appended> {
        Some(Appended {
            index: self.number()?,
            hash: self.hash()?,
            commit: self.number()?,
            ready: self.flag()?,
        })
    }

    #[inline(always)]
    fn position(&mut self) -> Option<Position> {
        Some(Position { term: self.number()?, index: self.number()? })
    }

    #[inline(always)]
    fn hash(&mut self) -> Option<Hash> {
        self.string()?.try_into().ok().map(Hash)
    }

    #[inline(always)]
    fn string(&mut self) -> Option<&'a [u8]> {
        let length = self.number()? as usize;
        self.0.split_off(..length)
    }

    #[inline(always)]
    fn id(&mut self) -> Option<u32> {
        take_number(&mut self.0)
    }

    #[inline(always)]
    fn number(&mut self) -> Option<u64> {
        take_number(&mut self.0)
    }

    #[inline(always)]
    fn flag(&mut self) -> Option<bool> {
        self.byte().filter(|&byte| byte < 2).map(|byte| byte == 1)
    }

    #[inline(always)]
    fn byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }
}

struct Writer<'a>(&'a mut Vec<u8>);

impl Writer<'_> {
    #[inline(always)]
    fn slice(&mut self, slice: &SliceView) -> &mut Self {
        self.numbers([slice.after.term, slice.after.index]).string(slice.entries);
        self.numbers([slice.commit, slice.held]).bytes([slice.oldest.into()])
    }

    #[inline(always)]
    fn appended(&mut self, appended: &Appended) -> &mut Self {
        self.numbers([appended.index]).string(&appended.hash.0);
        self.numbers([appended.commit]).bytes([appended.ready.into()])
    }

    #[inline(always)]
    fn string(&mut self, bytes: &[u8]) -> &mut Self {
        push_number(bytes.len(), self.0);
        self.0.extend_from_slice(bytes);
        self
    }

    #[inline(always)]
    fn numbers<const N: usize>(&mut self, numbers: [u64; N]) -> &mut Self {
        for number in numbers {
            push_number(number as usize, self.0);
        }
        self
    }

    #[inline(always)]
    fn bytes<const N: usize>(&mut self, bytes: [u8; N]) -> &mut Self {
        self.0.extend_from_slice(&bytes);
        self
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::codec;
    use crate::wire::raft::RaftMessage::{self, Append, Early};
    use crate::wire::replica::Body;

    fn bodies(mut number: impl FnMut() -> u64) -> [Body; 6] {
        let (at, hash) = (Position { term: number(), index: number() }, Hash::of("test", &number()));
        let (entries, flag) = (b"entries"[..].into(), number() % 2 == 1);
        let slice =
            SliceView { after: at, entries, commit: number(), held: number(), oldest: flag }.to_slice();
        let appended = Appended { index: number(), hash, commit: number(), ready: flag };
        let matched =
            |appended| Matched { after: at.term, through: at.index, appended, confirmations: "tags".into() };
        [
            Body::Raft(Append(slice.clone())),
            Body::Raft(Early(slice)),
            Body::Raft(RaftMessage::Appended(appended)),
            Body::Raft(RaftMessage::Promise(Promise { link: Link { at, hash } })),
            Body::Matched(matched(None)),
            Body::Matched(matched(Some(appended))),
        ]
    }

    #[test]
    fn whole_and_damaged_notes_are_read_and_written_as_serde_does_it() {
        let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(0);
        for round in 0..20_000 {
            for body in bodies(|| random.random::<u64>() >> random.random_range(0..64)) {
                let range = RangeId(random.random::<u32>() >> random.random_range(0..32));
                let mut bytes =
                    codec::encode(&Note { range, from: CopyId(1), to: CopyId(200), term: round, body });
                let at = random.random_range(0..bytes.len());
                match round % 3 {
                    0 => bytes[at] = random.random(),
                    1 => bytes.truncate(at),
                    _ => {}
                }
                let mut rest = &bytes[..];
                let Some(ours) = Note::take(&mut rest) else {
                    assert!(round % 3 < 2 && rest == bytes);
                    continue;
                };
                let (theirs, their_rest) = codec::decode_first::<Note>(&bytes, usize::MAX).unwrap();
                let mut written = Vec::new();
                ours.push_to(&mut written);
                assert_eq!((written, rest), (codec::encode(&theirs), their_rest));
            }
        }
    }
}
