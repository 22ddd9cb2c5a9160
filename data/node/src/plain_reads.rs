//! The short path for a `GET`, an `MGET`, a transaction of a few of those, or one range's part of a read across tags, when all its rows are cached.
//!
//! Such a read is never decoded. Its keys stay in the message, and its reply is encoded straight from the cache into
//! the turn's batch. Whatever is unusual about it or its copy leaves it to the general path in `serve`.

use std::ops::Range;

use countersign_kv as kv;
use countersign_raft::{Environment, Index};
use countersign_types::command::{Effect, Mark};
use countersign_types::disk::AtHand;
use countersign_types::keys::MAX_KEY_BYTES;
use countersign_types::seal::Key;
use countersign_types::wire::client::{Basis, Request, Wanted};
use countersign_types::{Bytes, Peer, codec, prefetch};
use smallvec::SmallVec;

use crate::executor::Executor;
use crate::limits::*;
use crate::range::query;
use crate::transactions::reads::News;
use crate::work::budget::{Class, bytes_work};

/// The first bytes of commands, operations, replies, values and outcomes. The scenarios of reads hold them to the types.
const ONE: u8 = 0;
const MANY: u8 = 1;
const LOOK: u8 = 14;
const GET: u8 = 0;
const GET_MANY: u8 = 2;
const NIL: u8 = 1;
const BYTES: u8 = 3;
const LIST: u8 = 4;
const CLAIM: u8 = 1;
const OPINION: u8 = 2;
/// Any count up to this is encoded as one byte.
const MOST_KEYS: usize = PREFETCHED_KEYS / 2;
/// So many values are on their way from memory while one is being used.
const VALUES_AHEAD: usize = 4;

/// What a key's value is in the reply.
#[derive(Clone, Copy)]
enum Part {
    Alone,
    FirstOf(u8),
    Later,
}

struct PlainRead<'a> {
    /// Its command is the number of operations, if it is a transaction.
    request: Request<Option<u8>>,
    /// For a `Look`, the point that it names, if any.
    since: Option<Option<Mark>>,
    keys: Range<usize>,
    encoding: &'a [u8],
}

/// Reads that wait for memory together.
#[derive(Default)]
pub struct PlainReads<'a> {
    reads: SmallVec<[PlainRead<'a>; PREFETCHED_ITEMS]>,
    keys: SmallVec<[&'a [u8]; PREFETCHED_KEYS]>,
    parts: SmallVec<[Part; PREFETCHED_KEYS]>,
}

impl<'a> PlainReads<'a> {
    pub fn is_full(&self) -> bool {
        self.reads.len() == PREFETCHED_ITEMS || self.keys.len() + MOST_KEYS > PREFETCHED_KEYS
    }

    /// Takes the next request off `rest`, if it is of this kind.
    #[inline]
    pub fn take(&mut self, rest: &mut &'a [u8]) -> bool {
        let (first, mut later) = (self.keys.len(), *rest);
        let mut since = None;
        let Some(request) = self.take_keys(&mut later, &mut since).filter(|_| {
            self.keys.len() > first
                && (since.is_some() || kv::are_one_group(self.keys[first..].iter().copied()))
        }) else {
            self.keys.truncate(first);
            self.parts.truncate(first);
            return false;
        };
        let encoding = std::mem::replace(rest, later);
        self.reads.push(PlainRead { request, since, keys: first..self.keys.len(), encoding });
        true
    }

    #[inline(always)]
    fn take_keys(
        &mut self,
        rest: &mut &'a [u8],
        since: &mut Option<Option<Mark>>,
    ) -> Option<Request<Option<u8>>> {
        let Request { wanted, number, range, reply_room, after, command } = codec::take(rest)?;
        let ops = match command {
            ONE => None,
            // The first number is that of its watches.
            MANY => Some(*rest.split_off(..2)?.strip_prefix(&[0])?.first()?),
            LOOK => {
                *since = Some(codec::take(rest)?);
                Some(*rest.split_off_first()?)
            }
            _ => return None,
        };
        let most = self.keys.len() + MOST_KEYS;
        for _ in 0..ops.unwrap_or(1) {
            let (count, mut part) = match *rest.split_off_first()? {
                GET => (1, Part::Alone),
                GET_MANY => rest.split_off_first().map(|&count| (count, Part::FirstOf(count)))?,
                _ => return None,
            };
            for _ in 0..Some(count).filter(|&it| it > 0 && self.keys.len() + usize::from(it) <= most)? {
                self.keys.push(codec::take(rest).filter(|key: &&[u8]| key.len() <= MAX_KEY_BYTES)?);
                self.parts.push(std::mem::replace(&mut part, Part::Later));
            }
        }
        Some(Request { wanted, number, range, reply_room, after, command: ops })
    }

    /// Answers those that it can, and returns where each of the others begins.
    pub fn answer(
        &mut self,
        executor: &mut Executor,
        (to, challenge): (Peer, u64),
        key: &Key,
    ) -> Vec<&'a [u8]> {
        let Executor { env, replicas, services, actions, .. } = executor;
        replicas.prefetch(self.reads.iter().map(|read| read.request.range));
        let (mut at_hand, work_max) = ([None; PREFETCHED_KEYS], env.budgets.step_work(Class::Light));
        if env.budgets.allows(Class::Plain) {
            services.store.lend(&self.keys, &mut at_hand);
        }
        let mut unfetched = 0;
        let mut answer = |PlainRead { request, since, keys: at, .. }: &PlainRead| {
            let end = self.keys.len().min(at.end + VALUES_AHEAD);
            let next = &at_hand[std::mem::replace(&mut unfetched, end)..end];
            next.iter().filter_map(|value| value.flatten()).for_each(prefetch::value);
            let &Request { wanted, number, range, reply_room, after, command: ops } = request;
            let (keys, at_hand) = (&self.keys[at.clone()], &at_hand[at.clone()]);
            let found = Found { number, ops, parts: &self.parts[at.clone()], keys, at_hand };
            let sizes = at_hand.iter().map(|value| Some(kv::item_bytes((*value)?.unwrap_or_default())));
            let bytes = sizes.sum::<Option<usize>>()?;
            let (mut work, is_claim) = (keys.len() + bytes_work(bytes), wanted == Wanted::Claim);
            let fits = work <= work_max && (!is_claim || bytes <= reply_room as usize);
            let replica = replicas.get_mut(range).filter(|_| fits && env.budgets.allows(Class::Plain))?;
            replica.state.may_show(challenge, env).then_some(())?;
            let news = match *since {
                Some(since) => Some(News::of(&mut replica.state, || keys.iter().copied(), since)?),
                None => None,
            };
            let with_news = |basis| news.map_or(basis, |news| news.add_to(basis));
            let basis = replica.read_plainly((wanted, after), keys, work, env, actions)?;
            let duties = std::mem::take(&mut actions.duties);
            services.scheduler.request(range, duties, &mut replica.books.queued, env.now());
            if is_claim {
                actions.stats.reads += 1;
                services.outgoing.add_response(to, |out| found.encode_claim(with_news(basis), out));
            } else {
                let changes = replica.state.ahead.writes_to(keys.iter().copied(), MOST_KEYS)?;
                let changed = changes.iter().map(|(_, effect)| effect.value.as_ref().map_or(0, Bytes::len));
                work = Some((work + bytes_work(changed.sum())) * (1 + changes.len()))
                    .filter(|&it| it <= work_max)?;
                let versions = query::versions(&replica.state, &changes, (basis, after))
                    .map(|(changes, basis)| (changes, with_news(basis)));
                services.outgoing.add_response(to, |out| found.encode_opinion(versions, key, out));
            }
            env.budgets.charge(Class::Plain, work);
            Some(())
        };
        let pass_on = |read: PlainRead<'a>| {
            env.budgets.charge(Class::Plain, read.keys.len());
            read.encoding
        };
        let others = self.reads.drain(..).filter(|read| answer(read).is_none()).map(pass_on).collect();
        self.keys.clear();
        self.parts.clear();
        others
    }
}

/// A read with all its stored values.
struct Found<'a> {
    number: u64,
    ops: Option<u8>,
    parts: &'a [Part],
    keys: &'a [&'a [u8]],
    at_hand: &'a [AtHand<'a>],
}

impl Found<'_> {
    #[inline(always)]
    fn encode_claim(&self, basis: Basis, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.number.to_le_bytes());
        out.push(CLAIM);
        self.encode_reply(&[], out);
        codec::encode_into(&basis, out);
    }

    /// Each version's reply lies at the end of `out` while it is hashed.
    #[inline(always)]
    fn encode_opinion<'v>(
        &self,
        versions: impl Iterator<Item = (&'v [(Index, &'v Effect)], Basis)>,
        key: &Key,
        out: &mut Vec<u8>,
    ) {
        out.extend_from_slice(&self.number.to_le_bytes());
        out.extend_from_slice(&[OPINION, 0]);
        let count_at = out.len() - 1;
        for (changes, basis) in versions {
            let start = out.len();
            self.encode_reply(changes, out);
            let fingerprint = key.fingerprint_encoded(&out[start..]);
            out.truncate(start);
            codec::encode_into(&(fingerprint, basis), out);
            out[count_at] += 1;
        }
    }

    #[inline(always)]
    fn encode_reply(&self, changes: &[(Index, &Effect)], out: &mut Vec<u8>) {
        match self.ops {
            None => out.push(ONE),
            Some(ops) => out.extend_from_slice(&[MANY, ops]),
        }
        for ((part, key), stored) in self.parts.iter().zip(self.keys).zip(self.at_hand) {
            let newest = changes.iter().rfind(|(_, effect)| effect.key == key);
            let value = newest.map_or(stored.flatten(), |(_, effect)| effect.value.as_deref());
            match part {
                Part::Alone => out.push(if value.is_some() { BYTES } else { NIL }),
                Part::FirstOf(count) => out.extend_from_slice(&[LIST, *count, value.is_some().into()]),
                Part::Later => out.push(value.is_some().into()),
            }
            if let Some(value) = value {
                codec::push_number(value.len(), out);
                out.extend_from_slice(value);
            }
        }
    }
}

#[test]
fn a_ranges_part_of_a_read_across_tags_takes_this_path_unless_it_has_no_key() {
    use countersign_types::RangeId;
    use countersign_types::command::{Command, Look, Op};

    for (since, keys) in
        [(None, &["a", "b"][..]), (Some(Mark { range: RangeId(7), index: 900 }), &["a"]), (None, &[])]
    {
        let ops = keys.iter().map(|&key| Op::Get { key: key.into() }).collect();
        let command = Command::Look(Look { since, ops }.into());
        let request =
            Request { wanted: Wanted::Claim, number: 1, range: RangeId(7), reply_room: 0, after: 0, command };
        let encoded = codec::encode(&request);
        let (mut plain, mut rest) = (PlainReads::default(), &encoded[..]);
        assert_eq!([plain.take(&mut rest), rest.is_empty()], [!keys.is_empty(); 2]);
        assert!(plain.keys.iter().copied().eq(keys.iter().map(|key| key.as_bytes())));
        assert!(plain.reads.iter().all(|read| read.since == Some(since)));
    }
}
