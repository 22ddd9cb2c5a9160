//! How a router and a follower vouch for things to each other through a leader that may lie.
//!
//! Each pair of a router and a node has a [`Key`] that no one else can work out. A router *seals* a write with a tag
//! for every copy, and a follower gives a *confirmation* for the reply that it has worked out. The leader can pass both
//! on, and can make neither. A tag has 64 bits, since each guess takes a message and a wrong one is reported.

use std::hash::Hasher;

use polyval::Polyval;
use polyval::universal_hash::UniversalHash;
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;
use siphasher::sip128::SipHasher13;
use smallvec::SmallVec;

use crate::command::{Command, Op, Reply, Value};
use crate::feed::Stamp;
use crate::sessions::Ticket;
use crate::wire::client::Fingerprint;
use crate::{Charter, Identity, Millis, ProcessId, PublicKey, codec, encoded};

/// Beyond this size it is quicker to hash the bytes with BLAKE3 first.
const SHORT_BYTES: usize = 1024;
/// The same for a fingerprint, and POLYVAL.
const SHORT_REPLY_BYTES: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tag(#[serde(with = "codec::raw")] pub [u8; 8]);

/// Followers' tags for one reply.
pub type Confirmations = SmallVec<[(ProcessId, Tag); 2]>;

/// Who sent a command, and for a write the proof of that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    pub sender: ProcessId,
    /// The number of the charter whose keys the sender used.
    pub charter: u32,
    /// The first and the last of the numbers that the write has had before.
    pub former: Option<(u64, u64)>,
    pub tags: SmallVec<[(ProcessId, Tag); 3]>,
}

impl Seal {
    pub fn tag_for(&self, node: ProcessId) -> Option<Tag> {
        self.tags.iter().find(|(to, _)| *to == node).map(|(_, tag)| *tag)
    }
}

#[derive(Serialize)]
enum Purpose {
    Set,
    Write,
    Transaction,
    Confirmation,
    Value,
    Reply,
    LongSet,
    LongReply,
    Sealed,
    LongSealed,
    Disclaimer,
    Challenge,
    Stamped,
    HashedSealed,
    Envelope,
    Letter,
}

/// What the seal covers in an entry that release 0.3.0 stored.
pub struct Subject(Vec<u8>);

/// Some bytes, or their hash if they are long.
enum Shortened<'a> {
    Short(&'a [u8]),
    Long(blake3::Hash),
}

impl<'a> Shortened<'a> {
    #[inline]
    fn new(bytes: &'a [u8]) -> Self {
        if bytes.len() > SHORT_BYTES { Self::Long(blake3::hash(bytes)) } else { Self::Short(bytes) }
    }
}

/// Gives `take` a short string that stands for `what` and for nothing else.
#[inline]
fn shortened<T>(purpose: Purpose, what: &impl Serialize, take: impl FnOnce(&[u8]) -> T) -> T {
    codec::with_encoding(&(purpose, what), |bytes| shorten(bytes, take))
}

#[inline]
fn shorten<T>(bytes: &[u8], take: impl FnOnce(&[u8]) -> T) -> T {
    match Shortened::new(bytes) {
        Shortened::Short(bytes) => take(bytes),
        // No purpose is encoded so.
        Shortened::Long(hash) => take(&[&[u8::MAX][..], hash.as_bytes()].concat()),
    }
}

impl Subject {
    fn of(purpose: Purpose, what: &impl Serialize) -> Self {
        Self(shortened(purpose, what, <[u8]>::to_vec))
    }

    pub fn write(ticket: Ticket, former: Option<(u64, u64)>, command: &Command) -> Self {
        match command {
            Command::One(Op::Set { key, value }) => Self::set(ticket, former, key, value),
            // A leader moves the marks up as it checks them.
            Command::Atomic { watches, ops } => {
                Self::of(Purpose::Transaction, &(ticket, former, watches.is_empty(), ops))
            }
            _ => Self::of(Purpose::Write, &(ticket, former, command)),
        }
    }

    /// The same, for a plain `SET`.
    pub fn set(ticket: Ticket, former: Option<(u64, u64)>, key: &[u8], value: &[u8]) -> Self {
        let (key, value) = (serde_bytes::Bytes::new(key), serde_bytes::Bytes::new(value));
        if value.len() > SHORT_BYTES {
            return Self::of(Purpose::LongSet, &(ticket, former, key, blake3::hash(value).as_bytes()));
        }
        Self::of(Purpose::Set, &(ticket, former, key, value))
    }
}

#[derive(Clone, Copy, Default)]
pub struct Key {
    for_tags: [u8; 16],
    for_opinions: [u8; 16],
    for_hashing: [u8; 16],
}

impl Key {
    /// The same at both ends.
    pub fn between(identity: &Identity, peer: &PublicKey) -> Self {
        let shared = identity.key.agree(&identity.cluster, peer);
        let half = |from: usize| std::array::from_fn(|at| shared.0[from + at]);
        let for_hashing = blake3::derive_key("countersign polyval key 1", &shared.0).as_chunks().0[0];
        Self { for_tags: half(0), for_opinions: half(16), for_hashing }
    }

    pub fn tag(&self, subject: &Subject) -> Tag {
        self.mac(&subject.0)
    }

    /// For a write's encoding. SipHash alone is slow for that many bytes, so it covers only their length and their hash.
    pub fn seal(&self, sealed: &[u8]) -> Tag {
        self.mac_of_hash(Purpose::HashedSealed, sealed)
    }

    /// For a message that goes through a forwarder.
    #[inline]
    pub fn envelope(&self, contents: &[u8]) -> Tag {
        self.mac_of_hash(Purpose::Envelope, contents)
    }

    #[inline]
    fn mac_of_hash(&self, purpose: Purpose, bytes: &[u8]) -> Tag {
        let head = (purpose as u128 | (bytes.len() as u128) << 64).to_le_bytes();
        self.mac([head, self.hash(bytes)].as_flattened())
    }

    /// Whether that is this write's tag. An entry may still have the seal that an earlier release gave it.
    #[inline]
    pub fn has_sealed(&self, sealed: &[u8], tag: Tag) -> bool {
        tag == self.seal(sealed) || tag == self.earlier_seal(sealed)
    }

    /// POLYVAL, of RFC 8452. Without its key no one can find two strings of one length with the same hash. A hash would
    /// give the key away, so it may only go into a MAC.
    #[inline]
    fn hash(&self, bytes: &[u8]) -> [u8; 16] {
        let mut hasher = Polyval::new(&self.for_hashing.into());
        hasher.update_padded(bytes);
        hasher.finalize().into()
    }

    #[cold]
    fn earlier_seal(&self, sealed: &[u8]) -> Tag {
        let sealed = &Shortened::new(sealed);
        let (purpose, bytes) = match sealed {
            Shortened::Short(bytes) => (Purpose::Sealed, *bytes),
            Shortened::Long(hash) => (Purpose::LongSealed, &hash.as_bytes()[..]),
        };
        let mut hasher = SipHasher24::new_with_key(&self.for_tags);
        hasher.write_u64((purpose as u64).to_le());
        hasher.write(bytes);
        Tag(hasher.finish().to_le_bytes())
    }

    /// A write's number names its command. A `read` has no seal, so its confirmation must, and also covers its challenge.
    pub fn confirmation(
        &self,
        Ticket { session, number, floor }: Ticket,
        read: Option<&Command>,
        reply: &Reply,
    ) -> Tag {
        #[derive(Serialize)]
        struct Fixed(#[serde(with = "codec::fixed")] u64);
        let read = read.map(|command| (Fixed(floor), command));
        shortened(Purpose::Confirmation, &(Fixed(session), Fixed(number), read, reply), |bytes| {
            self.mac(bytes)
        })
    }

    /// The same, from their encodings.
    pub fn confirmation_encoded(
        &self,
        session: u64,
        number: u64,
        read: Option<(u64, &[u8])>,
        reply: &[u8],
    ) -> Tag {
        codec::with_buffer(|bytes| {
            bytes.push(Purpose::Confirmation as u8);
            bytes.extend_from_slice([session, number].map(u64::to_le_bytes).as_flattened());
            bytes.push(read.is_some().into());
            if let Some((challenge, command)) = read {
                bytes.extend_from_slice(&challenge.to_le_bytes());
                bytes.extend_from_slice(command);
            }
            bytes.extend_from_slice(reply);
            shorten(bytes, |bytes| self.mac(bytes))
        })
    }

    /// Once the change feed has begun, this stands in for a write's `plain` confirmation, and confirms a stamp too.
    #[inline]
    pub fn stamped(&self, plain: Tag, Stamp { beat, count }: Stamp) -> Tag {
        let numbers = [Purpose::Stamped as u64, beat, count].map(u64::to_le_bytes);
        self.mac([numbers[0], numbers[1], numbers[2], plain.0].as_flattened())
    }

    /// Says that the write with this session and number has not run in the range that holds `key` in the last `span_ms`,
    /// and never will, since the range has forgotten all numbers `through` this. The span is one of [`disclaimed_spans`].
    pub fn disclaimer(&self, write: (u64, u64), through: u64, key: &[u8], span_ms: Millis) -> Tag {
        shortened(Purpose::Disclaimer, &(write, through, serde_bytes::Bytes::new(key), span_ms), |bytes| {
            self.mac(bytes)
        })
    }

    /// For a session's batch of reads, from a key that only its router has.
    pub fn challenge(&self, session: u64, batch: u64) -> u64 {
        u64::from_le_bytes(shortened(Purpose::Challenge, &(session, batch), |bytes| self.mac(bytes)).0)
    }

    /// Between a snapshot's driver and a router's session.
    pub fn letter(&self, contents: &impl Serialize) -> Tag {
        shortened(Purpose::Letter, contents, |bytes| self.mac(bytes))
    }

    fn mac(&self, bytes: &[u8]) -> Tag {
        Tag(SipHasher24::new_with_key(&self.for_tags).hash(bytes).to_le_bytes())
    }

    /// For an opinion. Without the key, a leader cannot look for another reply that has the same fingerprint. Unlike
    /// a tag, a fingerprint is shown to no one else, so SipHash's shorter form is ample.
    pub fn fingerprint(&self, reply: &Reply) -> Fingerprint {
        match reply {
            Reply::One(Value::Bytes(value)) => self.fingerprint_of(Purpose::Value, value),
            _ => codec::with_encoding(reply, |bytes| self.fingerprint_of(Purpose::Reply, bytes)),
        }
    }

    /// The same, from its encoding.
    #[inline]
    pub fn fingerprint_encoded(&self, reply: &[u8]) -> Fingerprint {
        let (purpose, bytes) =
            encoded::string(reply).map_or((Purpose::Reply, reply), |it| (Purpose::Value, it));
        self.fingerprint_of(purpose, bytes)
    }

    #[inline]
    fn fingerprint_of(&self, purpose: Purpose, bytes: &[u8]) -> Fingerprint {
        let hash = |bytes: &[u8]| SipHasher13::new_with_key(&self.for_opinions).hash(bytes).as_u128();
        let hash = match bytes.len() <= SHORT_REPLY_BYTES {
            true => hash(bytes),
            false => {
                let short = [(bytes.len() as u128).to_le_bytes(), self.hash(bytes)];
                hash(short.as_flattened()) ^ (Purpose::LongReply as u128) << 8
            }
        };
        // Each kind of input has its own constant, so that equal bytes of two kinds differ.
        Fingerprint((hash ^ purpose as u128).to_le_bytes())
    }
}

/// The spans of time that a disclaimer can name, longest first. They are few, so that a router can try them all.
pub fn disclaimed_spans() -> impl Iterator<Item = Millis> {
    (0..Millis::BITS).map(|halvings| Millis::MAX >> halvings)
}

/// One process's keys for its peers. Each takes some 50 µs to work out.
#[derive(Default)]
pub struct Keys {
    /// By [`ProcessId`], each with the number of the last charter that was seen to have it.
    keys: Vec<Option<(u32, Key)>>,
    made_from: Vec<PublicKey>,
}

impl Keys {
    /// `None` if the charter has no such member.
    #[inline]
    pub fn with(&mut self, peer: ProcessId, identity: &Identity, charter: &Charter) -> Option<Key> {
        match self.keys.get(usize::from(peer.0)) {
            Some(Some((number, key))) if *number == charter.number => Some(*key),
            _ => self.renew(peer, identity, charter),
        }
    }

    #[cold]
    fn renew(&mut self, peer: ProcessId, identity: &Identity, charter: &Charter) -> Option<Key> {
        let (public, at) = (charter.member(peer)?.key, usize::from(peer.0));
        self.keys.resize(self.keys.len().max(at + 1), None);
        self.made_from.resize(self.keys.len(), PublicKey::default());
        let is_same = std::mem::replace(&mut self.made_from[at], public) == public;
        let known = self.keys[at].filter(|_| is_same);
        let key = known.map_or_else(|| Key::between(identity, &public), |(_, key)| key);
        self.keys[at] = Some((charter.number, key));
        Some(key)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::{Hash, SecretKey};

    const TICKET: Ticket = Ticket { session: 1, number: 5, floor: 2 };

    fn key(own: u8, peer: u8, cluster: u8) -> Key {
        let secret = |seed| SecretKey::from_seed([seed; 32]);
        let identity = Identity { cluster: Hash([cluster; 32]), id: ProcessId(0), key: secret(own) };
        Key::between(&identity, &secret(peer).public())
    }

    #[test]
    fn only_the_two_ends_in_one_cluster_have_a_key() {
        let subject = Subject::set(TICKET, None, b"k", b"v");
        let tag = key(1, 2, 0).tag(&subject);
        assert_eq!(key(2, 1, 0).tag(&subject), tag);
        assert!([key(1, 3, 0), key(3, 2, 0), key(1, 2, 9)].iter().all(|other| other.tag(&subject) != tag));
    }

    #[test]
    fn the_seal_of_an_earlier_release_still_fits_its_write() {
        let (key, tag) =
            (Key { for_tags: [1; 16], ..Key::default() }, Tag(0x9049_9183_eea6_f2fd_u64.to_le_bytes()));
        assert_eq!([b"a write", b"another"].map(|bytes| key.has_sealed(bytes, tag)), [true, false]);
    }

    #[test]
    fn a_long_subject_is_the_hash_of_its_whole_encoding() {
        let parts = "x".repeat(SHORT_BYTES);
        let hash = blake3::hash(&codec::encode(&(Purpose::Reply, &parts)));
        assert_eq!(Subject::of(Purpose::Reply, &parts).0[1..], hash.as_bytes()[..]);
    }

    #[test]
    fn a_fingerprint_fits_one_reply_and_one_key() {
        let (long, nil) = (vec![0; 2 * SHORT_REPLY_BYTES], Reply::One(Value::Nil));
        let values = [vec![], vec![0], codec::encode(&nil), blake3::hash(&long).as_bytes().into(), long];
        let replies = values.map(|value| Reply::One(Value::Bytes(value.into())));
        let both = |reply| [key(1, 2, 0), key(1, 3, 0)].map(|key| key.fingerprint(reply).0);
        assert_eq!(replies.iter().chain([&nil]).flat_map(both).collect::<BTreeSet<_>>().len(), 12);
    }

    #[test]
    fn a_tag_fits_one_write_or_one_reply() {
        let (key, long) = (key(1, 2, 0), vec![0; 5 * SHORT_BYTES]);
        let get = Command::One(Op::Get { key: "k".into() });
        let subjects = [
            Subject::set(TICKET, None, b"k", b"v"),
            Subject::set(TICKET, None, b"kv", b""),
            Subject::set(TICKET, Some((1, 1)), b"k", b"v"),
            Subject::set(Ticket { floor: 3, ..TICKET }, None, b"k", b"v"),
            Subject::set(Ticket { number: 6, ..TICKET }, None, b"k", b"v"),
            Subject::set(Ticket { session: 2, ..TICKET }, None, b"k", b"v"),
            Subject::set(TICKET, None, b"k", &long),
            Subject::set(TICKET, None, b"l", &long),
        ];
        let confirmations = [
            key.confirmation(TICKET, None, &Reply::Aborted),
            key.confirmation(Ticket { session: 2, ..TICKET }, None, &Reply::Aborted),
            key.confirmation(Ticket { number: 6, ..TICKET }, None, &Reply::Aborted),
            key.confirmation(TICKET, Some(&get), &Reply::Aborted),
            key.confirmation(Ticket { floor: 3, ..TICKET }, Some(&get), &Reply::Aborted),
            key.confirmation(TICKET, None, &Reply::One(Value::Ok)),
        ];
        let (hash, longer) = (blake3::hash(&long), [&long[..], &[0]].concat());
        let encodings = [&b""[..], b"\0", &subjects[0].0, &long, &longer, hash.as_bytes()];
        let tags = subjects.iter().map(|it| key.tag(it).0).chain(encodings.map(|it| key.seal(it).0));
        let tags: Vec<_> = tags.chain(confirmations.map(|it| it.0)).collect();
        assert_eq!(BTreeSet::from_iter(&tags).len(), tags.len());
    }
}
