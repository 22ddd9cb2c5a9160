//! The short path for a `GET`, an `MGET`, or a transaction of a few of those, when all its rows are cached.
//!
//! Such a read is never decoded. Its keys stay in the message, and its reply is encoded straight from the cache into
//! the turn's batch. Whatever is unusual about it or its copy leaves it to the general path in `serve`.

use std::ops::Range;

use countersign_kv as kv;
use countersign_raft::Environment;
use countersign_types::disk::AtHand;
use countersign_types::keys::MAX_KEY_BYTES;
use countersign_types::seal::Key;
use countersign_types::wire::client::{Request, Wanted};
use countersign_types::{Peer, codec};
use smallvec::SmallVec;

use crate::executor::Executor;
use crate::limits::*;
use crate::work::budget::{Class, bytes_work};

/// The first bytes of commands, operations, replies, values and outcomes. The scenarios of reads hold them to the types.
const ONE: u8 = 0;
const MANY: u8 = 1;
const GET: u8 = 0;
const GET_MANY: u8 = 2;
const NIL: u8 = 1;
const BYTES: u8 = 3;
const LIST: u8 = 4;
const CLAIM: u8 = 1;
const OPINION: u8 = 2;
/// Any count up to this is encoded as one byte.
const MOST_KEYS: usize = PREFETCHED_KEYS / 2;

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
        let (first, mut after) = (self.keys.len(), *rest);
        let Some(request) =
            self.take_keys(&mut after).filter(|_| kv::are_one_group(self.keys[first..].iter().copied()))
        else {
            self.keys.truncate(first);
            self.parts.truncate(first);
            return false;
        };
        let encoding = &std::mem::replace(rest, after)[..];
        self.reads.push(PlainRead { request, keys: first..self.keys.len(), encoding });
        true
    }

    #[inline(always)]
    fn take_keys(&mut self, rest: &mut &'a [u8]) -> Option<Request<Option<u8>>> {
        let Request { wanted, number, range, reply_room, command } = codec::take(rest)?;
        let ops = match command {
            ONE => None,
            // The first number is that of its watches.
            MANY => Some(*rest.split_off(..2)?.strip_prefix(&[0])?.first()?),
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
        Some(Request { wanted, number, range, reply_room, command: ops })
    }

    /// Answers those that it can, and leaves in `others` where each of the rest begins.
    pub fn answer(&mut self, executor: &mut Executor, to: Peer, key: &Key, others: &mut Vec<&'a [u8]>) {
        let Executor { env, replicas, services, actions, .. } = executor;
        replicas.prefetch(self.reads.iter().map(|read| (read.request.range, false)));
        let mut all_values = [None; PREFETCHED_KEYS];
        services.store.lend(&self.keys, &mut all_values);
        for PlainRead { request, keys: at, encoding } in &self.reads {
            let &Request { wanted, number, range, reply_room, command: ops } = request;
            let (keys, values) = (&self.keys[at.clone()], &all_values[at.clone()]);
            let mut prepare = || {
                let sizes = values.iter().map(|value| Some(kv::item_bytes((*value)?.unwrap_or_default())));
                let bytes = sizes.sum::<Option<usize>>().filter(|&bytes| bytes <= reply_room as usize)?;
                let work = keys.len() + bytes_work(bytes);
                let is_quick =
                    work <= env.budgets.step_work(Class::Light) && env.budgets.allows(Class::Plain);
                let replica = replicas.get_mut(range).filter(|_| is_quick)?;
                let basis = replica.read_plainly(wanted, keys, work, env, actions)?;
                let duties = std::mem::take(&mut actions.duties);
                services.scheduler.request(range, duties, &mut replica.books.queued, env.now());
                env.budgets.charge(Class::Plain, work);
                Some(basis)
            };
            let Some(basis) = prepare() else {
                others.push(encoding);
                continue;
            };
            actions.stats.reads += u64::from(wanted == Wanted::Claim);
            services.outgoing.add_response(to, |out| {
                out.extend_from_slice(&number.to_le_bytes());
                out.push(if wanted == Wanted::Claim { CLAIM } else { OPINION });
                let start = out.len();
                encode_reply(ops, &self.parts[at.clone()], values, out);
                if wanted != Wanted::Claim {
                    let fingerprint = key.fingerprint_encoded(&out[start..]);
                    out.truncate(start);
                    // It has one version.
                    out.push(1);
                    out.extend_from_slice(&fingerprint.0);
                }
                codec::encode_into(&basis, out);
            });
        }
        self.reads.clear();
        self.keys.clear();
        self.parts.clear();
    }
}

#[inline(always)]
fn encode_reply(ops: Option<u8>, parts: &[Part], values: &[AtHand], out: &mut Vec<u8>) {
    match ops {
        None => out.push(ONE),
        Some(ops) => out.extend_from_slice(&[MANY, ops]),
    }
    for (part, value) in parts.iter().zip(values) {
        let value = value.flatten();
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
