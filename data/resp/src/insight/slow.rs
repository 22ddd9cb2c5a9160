//! `SLOWLOG`. Each user's requests are kept apart, so that no one's can push out another's. It holds no values.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use countersign_types::spent::{Phase, Spent};
use countersign_types::wire::waits::SLOW_MS;
use countersign_types::{Bytes, Millis};

use super::{Named, lock};
use crate::frame::Frame;
use crate::info::Info;
use crate::lanes::Entry;
use crate::limits::{MAX_QUOTED_BYTES, SLOW_KEPT, SLOW_RATION, SLOW_SHOWN, SLOW_TAGS};
use crate::login::Login;
use crate::request::CommandId;
use crate::user::User;

#[derive(Debug)]
pub(crate) struct Slow {
    /// As it was then.
    user: Arc<User>,
    address: Option<SocketAddr>,
    client_name: Bytes,
    command: Option<CommandId>,
    tags: Vec<Bytes>,
    keys: u16,
    ended_ms: Millis,
    took_ms: u16,
    spent: Spent,
    pub(crate) has_failed: bool,
}

impl Slow {
    #[cold]
    pub(crate) fn new(login: &Login, entry: &Entry, spent: Spent, now_ms: Millis) -> Option<Box<Self>> {
        let cut = |text: &Bytes| Bytes::copy_from_slice(&text[..text.len().min(MAX_QUOTED_BYTES)]);
        let (named, bytes, keys) = Named::of(entry);
        Some(Box::new(Self {
            user: login.user.clone()?,
            address: login.address,
            client_name: login.name.as_ref().map(cut).unwrap_or_default(),
            command: entry.name,
            tags: named.tags(bytes).iter().take(SLOW_TAGS).cloned().collect(),
            keys,
            ended_ms: now_ms,
            took_ms: entry.seen.until(now_ms),
            spent,
            has_failed: false,
        }))
    }

    /// Clients fail on a seventh item, so all that Redis lacks is among the command's arguments.
    fn describe(&self, id: u64, info: &Info) -> Frame {
        let field = |name: &str, value: &[u8]| Frame::Bulk([name.as_bytes(), b"=", value].concat().into());
        let mut words = vec![Frame::text(self.command.map_or("", CommandId::name))];
        words.extend(self.tags.iter().map(|tag| field("tag", tag)));
        words.extend((self.keys > 0).then(|| field("keys", self.keys.to_string().as_bytes())));
        words.push(field("user", self.user.name.as_bytes()));
        let node = self.spent.node.and_then(|node| info.charter.as_ref()?.member(node));
        words.extend(node.map(|node| field("node", node.name.as_bytes())));
        let phases = Phase::ALL.into_iter().filter(|&phase| self.spent[phase] > 0);
        words.extend(phases.map(|phase| Frame::text(&format!("{}_ms={}", phase.name(), self.spent[phase]))));
        words.extend(self.has_failed.then(|| field("result", b"failed")));
        Frame::Array(vec![
            Frame::Integer(id as i64),
            Frame::Integer((self.ended_ms.wrapping_add(info.date_offset_ms) / 1_000) as i64),
            Frame::Integer(1_000 * i64::from(self.took_ms)),
            Frame::Array(words),
            Frame::text(&self.address.map(|it| it.to_string()).unwrap_or_default()),
            Frame::Bulk(self.client_name.clone()),
        ])
    }
}

#[derive(Debug, Default)]
struct Shared {
    next_id: u64,
    /// By user, oldest first.
    kept: BTreeMap<String, VecDeque<(u64, Arc<Slow>)>>,
    /// For each user who has reset it, the first id that they are shown.
    first_ids: BTreeMap<String, u64>,
}

impl Shared {
    fn shown_to<'a>(&'a self, viewer: &'a User) -> impl Iterator<Item = &'a (u64, Arc<Slow>)> {
        let first_id = self.first_ids.get(&viewer.name).copied().unwrap_or(0);
        let lists = self.kept.iter().filter(|(name, _)| viewer.sees_all() || **name == viewer.name);
        lists.flat_map(|(_, list)| list).filter(move |(id, slow)| *id >= first_id && viewer.sees(&slow.user))
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct SlowLog {
    /// For the users whose salts end alike: how many this thread has lately added, and the longest of those.
    rations: [(u8, u16); 32],
    shared: Arc<Mutex<Shared>>,
}

impl SlowLog {
    /// Past its ration a request must be clearly the slowest so far.
    #[inline]
    pub(crate) fn wants(&mut self, user: &User, took_ms: u16) -> bool {
        if took_ms <= SLOW_MS {
            return false;
        }
        let (count, longest_ms) = &mut self.rations[usize::from(user.salt.0[31]) % 32];
        let is_wanted = *count < SLOW_RATION || took_ms > longest_ms.saturating_add(*longest_ms / 8);
        if is_wanted {
            (*count, *longest_ms) = (count.saturating_add(1), took_ms.max(*longest_ms));
        }
        is_wanted
    }

    pub(super) fn renew_rations(&mut self) {
        self.rations = Default::default();
    }

    /// A full list loses the quickest of its older half, so the worst outlast a flood of the merely slow.
    pub(crate) fn add(&self, slow: Box<Slow>) {
        let Shared { next_id, kept, .. } = &mut *lock(&self.shared);
        let list = kept.entry(slow.user.name.clone()).or_default();
        if list.len() >= SLOW_KEPT {
            list.remove((0..SLOW_KEPT / 2).min_by_key(|&at| list[at].1.took_ms).unwrap_or(0));
        }
        list.push_back((*next_id, slow.into()));
        *next_id += 1;
    }

    /// Newest first.
    pub(super) fn list(&self, viewer: &User, most: usize, info: &Info) -> Frame {
        let mut shown = Vec::from_iter(lock(&self.shared).shown_to(viewer).cloned());
        shown.sort_by_key(|(id, _)| std::cmp::Reverse(*id));
        Frame::Array(shown.iter().take(most.min(SLOW_SHOWN)).map(|(id, it)| it.describe(*id, info)).collect())
    }

    pub(super) fn count(&self, viewer: &User) -> usize {
        lock(&self.shared).shown_to(viewer).count()
    }

    /// Only for this user, so that no one can hide their requests from an operator.
    pub(super) fn reset(&self, viewer: &User) {
        let Shared { next_id, first_ids, .. } = &mut *lock(&self.shared);
        first_ids.insert(viewer.name.clone(), *next_id);
    }
}
