//! A range's memory of the writes that routers may still retry.
//!
//! It is part of the replicated state, so it follows the range through elections, splits and moves. It is
//! bounded without a clock: whatever it drops, it remembers having dropped, and never applies again.
//!
//! A session belongs to the member that its id names, and what is dropped of it counts only against that member's
//! other sessions. So neither a stolen key nor a wrong date can make a range refuse another router's numbers.
//!
//! A node that is short of memory moves replies to its store as [`Page`]s. That is its own affair, and changes no
//! answer. Only the [whole](Sessions::whole) form is the same on every copy. An image has that in parts: the sessions
//! [without their replies](Sessions::bare), and then [the replies](Sessions::replies_from) a few at a time.

mod shedding;

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Deserializer, Serialize};

pub use self::shedding::Shedding;
use self::shedding::{MAX_SESSIONS, SURE_SESSIONS};
use crate::command::{Reply, Value};
use crate::disk::{DiskError, Rows, Space};
use crate::{ProcessId, codec, prefetch};

/// What a range remembers must fit in a node's memory now and then.
const MAX_REPLY_BYTES: usize = 16 << 20;
/// What a kept reply, and each value in it, costs beyond its encoding.
const REPLY_OVERHEAD_BYTES: usize = 64;
const VALUE_OVERHEAD_BYTES: usize = 32;
/// The bits of a session's id that its owner draws. Those above name the owner.
const DRAWN: u64 = (1 << 48) - 1;
/// No charter has more members.
const MAX_OWNERS: u16 = 4096;
/// The sessions, and their owners' floors.
const MAX_LISTED: usize = MAX_SESSIONS + MAX_OWNERS as usize;
/// Copies differ in a few sessions at most.
const MAX_FORGOTTEN: usize = MAX_LISTED + SURE_SESSIONS;
const PREFETCHED_SESSIONS: usize = 4;
/// A page ends with the reply that takes it to this cost.
const PAGE_BYTES: usize = 256 << 10;
/// Sets pages apart from the other series of [`Space::Kept`].
pub const PAGE_SERIES: u8 = 0xfe;

/// The numbers that each amendment adds. One thread would take years to use up half of them.
const NUMBERS_PER_CHARTER: u64 = 1 << 46;

/// The id of a session of this member. Earlier releases' ids have zeros where these have ones, and so are nobody's.
pub const fn session_of(owner: ProcessId, drawn: u64) -> u64 {
    (!owner.0 as u64) << DRAWN.count_ones() | if drawn & DRAWN == 0 { 1 } else { drawn & DRAWN }
}

#[inline]
pub fn is_session_of(owner: ProcessId, session: u64) -> bool {
    session == session_of(owner, session)
}

/// The id under which a range lists the floor of all unlisted sessions with this one's owner. No session has it.
#[inline]
fn owners_floor(session: u64) -> u64 {
    session & !DRAWN | u64::from(!(MAX_OWNERS - 1)) << DRAWN.count_ones()
}

/// Where a router's numbers would best be at this date. That only spares a range the trouble of telling it where its
/// earlier starts have ended.
pub fn number_at(unix_ms: u64) -> u64 {
    unix_ms.saturating_mul(1_000).min(last_number(0) / 2)
}

/// The highest that a write may have. Each amendment allows more, so a stolen key cannot use up those of the next.
#[inline]
pub fn last_number(charter: u32) -> u64 {
    (1 << 56) + NUMBERS_PER_CHARTER.saturating_mul(charter.into()).min(1 << 63)
}

/// The highest floor that a leader may order, which leaves routers numbers to go on with.
pub fn last_floor(charter: u32) -> u64 {
    last_number(charter) - NUMBERS_PER_CHARTER / 2
}

/// Identifies a write across its retries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    pub session: u64,
    pub number: u64,
    /// The session's requests below this are settled. A read has its batch's challenge here instead.
    pub floor: u64,
}

impl Ticket {
    /// Whether a write may have it under the charter with this number.
    #[inline]
    pub fn is_possible(self, charter: u32) -> bool {
        self.floor <= self.number && self.number <= last_number(charter)
    }

    /// Whether both are of one write. Its attempts differ in their floors.
    pub fn is_same(self, other: Self) -> bool {
        (self.session, self.number) == (other.session, other.number)
    }
}

/// A reply's session and number.
pub type ReplyId = (u64, u64);
/// Replies in the order of their ids.
pub type Replies = Vec<(ReplyId, Reply)>;

#[derive(Debug, PartialEq, Eq)]
pub enum Recall {
    New,
    Applied(Reply),
    /// Requests up to this number may or may not have been applied.
    Forgotten(u64),
}

/// The writes whose replies were dropped before their routers had settled them: each a session, with the first and the
/// last number of one reply or of a page.
pub type Shed = Vec<(u64, (u64, u64))>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Session {
    id: u64,
    floor: u64,
    highest: u64,
    /// In the order of their numbers, so that a write which comes late need not search them all.
    #[serde(deserialize_with = "sorted")]
    replies: VecDeque<(u64, Reply)>,
}

/// Earlier releases stored replies in the order of their writes.
fn sorted<'a, D: Deserializer<'a>>(from: D) -> Result<VecDeque<(u64, Reply)>, D::Error> {
    let mut replies = Vec::<(u64, Reply)>::deserialize(from)?;
    replies.sort_by_key(|(number, _)| *number);
    Ok(replies.into())
}

impl Session {
    fn new(id: u64, floor: u64) -> Self {
        Self { id, floor, highest: 0, replies: VecDeque::with_capacity(1) }
    }

    /// How many replies have this number or a lower one.
    fn count_through(&self, number: u64) -> usize {
        self.replies.partition_point(|(other, _)| *other <= number)
    }

    fn reply_bytes(&self) -> usize {
        self.replies.iter().map(|(_, reply)| cost(reply)).sum()
    }

    #[inline]
    fn add(&mut self, number: u64, reply: Reply) {
        match self.replies.back().is_none_or(|(last, _)| *last <= number) {
            true => self.replies.push_back((number, reply)),
            false => self.replies.insert(self.count_through(number), (number, reply)),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sessions {
    /// The one that was used last comes last.
    sessions: Vec<Session>,
    /// The least floor of every session that is not listed.
    floor: u64,
    /// The [`cost`] of the replies that are in memory.
    reply_bytes: usize,
    /// They mean nothing on another node, so they are saved apart.
    #[serde(skip)]
    pub pages: Vec<Page>,
}

/// Some of one session's replies, which lie in a row of this node's store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    pub row: u64,
    session: u64,
    numbers: (u64, u64),
    cost: usize,
}

impl Page {
    pub fn key(row: u64) -> Vec<u8> {
        [&[PAGE_SERIES][..], &row.to_be_bytes()].concat()
    }

    pub fn may_hold(&self, ticket: Ticket) -> bool {
        self.session == ticket.session && (self.numbers.0..=self.numbers.1).contains(&ticket.number)
    }

    pub fn read(&self, rows: &mut dyn Rows) -> Result<Vec<(u64, Reply)>, DiskError> {
        let replies = rows.get(Space::Kept, &Self::key(self.row))?.and_then(|it| codec::decode(&it).ok());
        replies.ok_or_else(|| DiskError::Damaged("a page of remembered replies is missing".into()))
    }
}

/// Numbers below which nothing is remembered: each session's by its id, and that of all other sessions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floors {
    sessions: BTreeMap<u64, u64>,
    others: u64,
}

impl Floors {
    /// No reply at or above this number is forgotten on their account.
    pub fn highest(&self) -> u64 {
        self.sessions.values().copied().max().unwrap_or(0)
    }

    /// Whether none lies above this number.
    pub fn are_within(&self, most: u64) -> bool {
        self.highest().max(self.others) <= most
    }

    /// Lowers those that lie above this number.
    pub fn limit(&mut self, most: u64) {
        self.sessions.values_mut().chain([&mut self.others]).for_each(|floor| *floor = most.min(*floor));
    }

    /// Takes in another copy's.
    pub fn raise(&mut self, other: &Self) {
        self.others = self.others.max(other.others);
        for (&id, &floor) in other.sessions.iter().take(MAX_LISTED) {
            self.sessions.entry(id).and_modify(|own| *own = floor.max(*own)).or_insert(floor);
        }
    }
}

/// The first replies of those that it is shown, in any order.
#[derive(Default)]
struct Stretch {
    first: ReplyId,
    bytes: usize,
    replies: BTreeMap<ReplyId, Reply>,
    cost: usize,
    next: Option<ReplyId>,
}

impl Stretch {
    fn overlaps(&self, low: ReplyId, high: ReplyId) -> bool {
        high >= self.first && self.next.is_none_or(|next| low < next)
    }

    fn add(&mut self, session: &Session, number: u64, reply: &Reply) {
        let id = (session.id, number);
        if number < session.floor || !self.overlaps(id, id) || self.replies.contains_key(&id) {
            return;
        }
        self.cost += cost(reply);
        self.replies.insert(id, reply.clone());
        while let Some(last) = self.replies.last_entry().filter(|it| self.cost - cost(it.get()) >= self.bytes)
        {
            let (id, reply) = last.remove_entry();
            (self.cost, self.next) = (self.cost - cost(&reply), Some(id));
        }
    }
}

/// What it takes to remember a reply, in bytes.
#[inline]
pub fn cost(reply: &Reply) -> usize {
    // It is asked four times about every write, and the commonest reply is encoded in two bytes.
    if matches!(reply, Reply::One(Value::Ok)) { 2 + REPLY_OVERHEAD_BYTES } else { measure(reply) }
}

fn measure(reply: &Reply) -> usize {
    let count = |value: &Value| match value {
        Value::List(items) => items.len(),
        Value::Balances(balances) => balances.len().max(1),
        _ => 1,
    };
    let values = match reply {
        Reply::Each(values) => values.iter().map(count).sum(),
        Reply::One(balances @ Value::Balances(_)) => count(balances),
        _ => 0,
    };
    codec::size(reply) + REPLY_OVERHEAD_BYTES + values * VALUE_OVERHEAD_BYTES
}

impl Sessions {
    pub const NONE: &Self = &Self { sessions: Vec::new(), floor: 0, reply_bytes: 0, pages: Vec::new() };

    pub fn ids(&self) -> impl Iterator<Item = u64> {
        self.sessions.iter().map(|session| session.id)
    }

    /// The highest of any session that is not listed.
    pub fn floor(&self) -> u64 {
        self.sessions
            .iter()
            .filter(|it| it.id == owners_floor(it.id))
            .fold(self.floor, |most, it| most.max(it.floor))
    }

    #[inline]
    fn find(&self, id: u64) -> Option<&Session> {
        self.sessions.iter().rfind(|session| session.id == id)
    }

    fn floor_if_unlisted(&self, id: u64) -> u64 {
        self.find(owners_floor(id)).map_or(self.floor, |owners| owners.floor.max(self.floor))
    }

    #[inline]
    fn floor_of(&self, id: u64) -> u64 {
        self.find(id).map_or_else(|| self.floor_if_unlisted(id), |session| session.floor)
    }

    /// The number up to which requests may or may not have been applied, if the ticket's is among them.
    pub fn forgotten(&self, ticket: Ticket) -> Option<u64> {
        self.floor_of(ticket.session).checked_sub(1).filter(|&last| ticket.number <= last)
    }

    /// It reads `rows` only for a number that lies within a page.
    pub fn recall(
        &self,
        ticket @ Ticket { session, number, .. }: Ticket,
        rows: &mut dyn Rows,
    ) -> Result<Recall, DiskError> {
        if let Some(through) = self.forgotten(ticket) {
            return Ok(Recall::Forgotten(through));
        }
        let Some(own) = self.find(session).filter(|it| number <= it.highest) else {
            return Ok(Recall::New);
        };
        let mut found =
            own.replies.range(..own.count_through(number)).next_back().filter(|it| it.0 == number).cloned();
        for page in self.pages.iter().rev().filter(|page| page.may_hold(ticket)) {
            if found.is_none() {
                found = page.read(rows)?.into_iter().rfind(|it| it.0 == number);
            }
        }
        Ok(found.map_or(Recall::New, |(_, reply)| Recall::Applied(reply)))
    }

    /// The row of the newest page that a [`recall`](Self::recall) of the ticket would read, or 0. Later pages have higher rows.
    pub fn newest_page(&self, ticket: Ticket) -> u64 {
        self.pages.iter().filter(|page| page.may_hold(ticket)).map(|page| page.row).max().unwrap_or(0)
    }

    pub fn bytes_in_memory(&self) -> usize {
        self.reply_bytes
    }

    /// Moves the replies out of memory. `store` keeps a page's contents, and returns its row.
    pub fn page_out(&mut self, mut store: impl FnMut(&[u8]) -> u64) {
        for session in self.sessions.iter_mut().filter(|session| !session.replies.is_empty()) {
            let mut left = std::mem::take(&mut session.replies);
            while !left.is_empty() {
                let (mut replies, mut bytes) = (Vec::new(), 0);
                while let Some((number, reply)) = left.pop_front_if(|_| bytes < PAGE_BYTES) {
                    bytes += cost(&reply);
                    replies.push((number, reply));
                }
                let numbers =
                    replies.iter().fold((u64::MAX, 0), |(low, high), it| (it.0.min(low), it.0.max(high)));
                let row = store(&codec::encode(&replies));
                self.pages.push(Page { row, session: session.id, numbers, cost: bytes });
            }
        }
        self.reply_bytes = 0;
    }

    /// The same with no replies.
    pub fn bare(&self) -> Self {
        let bare = |session: &Session| Session { replies: VecDeque::new(), ..*session };
        Self { sessions: self.sessions.iter().map(bare).collect(), floor: self.floor, ..Self::default() }
    }

    /// The replies from `first` on, up to the one that takes their [`cost`] to `bytes`, and the id of the next. They are
    /// the same however they are paged, and it holds only those and one page at a time.
    pub fn replies_from(
        &self,
        first: ReplyId,
        bytes: usize,
        rows: &mut dyn Rows,
    ) -> Result<(Replies, Option<ReplyId>), DiskError> {
        let mut stretch = Stretch { first, bytes, ..Stretch::default() };
        let mut sessions = Vec::from_iter(&self.sessions);
        sessions.sort_unstable_by_key(|session| session.id);
        for session in sessions {
            // The latest counts, as it does for a retry.
            session.replies.iter().rev().for_each(|(number, reply)| stretch.add(session, *number, reply));
            for page in self.pages.iter().rev().filter(|page| page.session == session.id) {
                if stretch.overlaps((session.id, page.numbers.0), (session.id, page.numbers.1)) {
                    page.read(rows)?
                        .iter()
                        .rev()
                        .for_each(|(number, reply)| stretch.add(session, *number, reply));
                }
            }
        }
        Ok((stretch.replies.into_iter().collect(), stretch.next))
    }

    /// Gives a [bare](Self::bare) form its next replies. Returns false if no range could have had them.
    pub fn take_back(&mut self, replies: Replies) -> bool {
        replies.into_iter().all(|((id, number), reply)| {
            let (bytes, fits) = (cost(&reply), !self.may_overflow(cost(&reply)));
            let Some(session) = self.sessions.iter_mut().find(|it| it.id == id && fits) else { return false };
            session.add(number, reply);
            self.reply_bytes += bytes;
            true
        })
    }

    /// The same with no pages, in the form that copies compare and send.
    pub fn whole(&self, rows: &mut dyn Rows) -> Result<Self, DiskError> {
        let mut whole = Self { pages: Vec::new(), ..self.clone() };
        for page in self.pages.iter().rev() {
            let at = whole.find_or_add(page.session);
            page.read(rows)?.into_iter().rev().for_each(|reply| whole.sessions[at].replies.push_front(reply));
        }
        whole.tidy();
        Ok(whole)
    }

    fn may_overflow(&self, more_bytes: usize) -> bool {
        self.reply_bytes + self.pages.iter().map(|page| page.cost).sum::<usize>() + more_bytes
            > MAX_REPLY_BYTES
    }

    /// Whether recording writes of these sessions, with replies that [`cost`] this much, could make it drop any.
    pub fn may_shed(&self, writes: &[Ticket], reply_bytes: usize) -> bool {
        let new = || writes.iter().filter(|ticket| self.find(ticket.session).is_none()).count();
        let room = SURE_SESSIONS.saturating_sub(self.sessions.len());
        (reply_bytes > 0 && self.may_overflow(reply_bytes)) || (writes.len() > room && new() > room)
    }

    /// Asks for what the next write will need: first the list of sessions, and then, `is_deep`, their replies.
    #[inline]
    pub fn prefetch(&self, is_deep: bool) {
        let sessions = self.sessions.iter().rev().take(PREFETCHED_SESSIONS);
        sessions.for_each(|it| if is_deep { prefetch::ends(&it.replies) } else { prefetch::value(it) });
    }

    /// The floors that lie above all that it remembers.
    pub fn ceilings(&self) -> Floors {
        let ceiling = |it: &Session| {
            let highest = it.replies.iter().map(|(number, _)| *number).fold(it.highest, u64::max);
            (it.id, it.floor.max(highest.saturating_add(1)))
        };
        Floors { sessions: self.sessions.iter().map(ceiling).collect(), others: self.floor }
    }

    /// Copies that differed only below these floors are alike afterwards. A retry of what they forget has an unknown
    /// outcome, and is not applied again.
    pub fn forget(&mut self, floors: &Floors, shedding: Shedding) {
        self.floor = self.floor.max(floors.others);
        let mut by_id = BTreeMap::from_iter(self.sessions.drain(..).map(|session| (session.id, session)));
        // An owner's floor comes before its sessions.
        for (&id, &floor) in floors.sessions.iter().take(MAX_FORGOTTEN) {
            let unlisted = by_id.get(&owners_floor(id)).map_or(0, |owners| owners.floor).max(self.floor);
            let session = by_id.entry(id).or_insert_with(|| Session::new(id, 0));
            session.floor = session.floor.max(floor).max(unlisted);
            session.highest = session.highest.max(floor.saturating_sub(1));
        }
        self.sessions = by_id.into_values().collect();
        self.tidy();
        self.shed_surplus(shedding);
    }

    fn find_or_add(&mut self, id: u64) -> usize {
        self.sessions.iter().rposition(|session| session.id == id).unwrap_or_else(|| {
            self.sessions.reserve_exact(1);
            self.sessions.push(Session::new(id, self.floor_if_unlisted(id)));
            self.sessions.len() - 1
        })
    }

    pub fn record(&mut self, ticket: Ticket, reply: Reply) -> Shed {
        self.record_for(Shedding::ByOwner, ticket, reply)
    }

    pub fn record_for(&mut self, shedding: Shedding, ticket: Ticket, reply: Reply) -> Shed {
        let (listed, mut at) = (self.sessions.len(), self.find_or_add(ticket.session));
        if shedding == Shedding::ByOwner {
            self.sessions[at..].rotate_left(1);
            at = self.sessions.len() - 1;
        }
        let session = &mut self.sessions[at];
        // It was worked out before an earlier entry had made the range forget its number.
        let is_forgotten = ticket.number < session.floor;
        session.floor = session.floor.max(ticket.floor);
        session.highest = session.highest.max(ticket.number);
        while let Some((_, settled)) = session.replies.pop_front_if(|(number, _)| *number < session.floor) {
            self.reply_bytes = self.reply_bytes.saturating_sub(cost(&settled));
        }
        self.reply_bytes = self.reply_bytes.saturating_add(cost(&reply));
        session.add(ticket.number, reply);
        if session.replies.capacity() > 8 * session.replies.len() + 32 {
            session.replies.shrink_to(2 * session.replies.len());
        }
        if !self.pages.is_empty() {
            self.pages.retain(|page| page.session != session.id || page.numbers.1 >= session.floor);
        }
        let mut shed = if self.sessions.len() > listed { self.shed_surplus(shedding) } else { Shed::new() };
        if is_forgotten {
            shed.push((ticket.session, (ticket.number, ticket.number)));
        }
        shed
    }

    /// Takes in those of a range that merges into this one. What either has forgotten stays so.
    pub fn absorb(&mut self, other: &Sessions, shedding: Shedding) {
        for theirs in &other.sessions {
            let at = self.find_or_add(theirs.id);
            let own = &mut self.sessions[at];
            own.highest = own.highest.max(theirs.highest);
            own.replies.extend(theirs.replies.iter().cloned());
        }
        for own in &mut self.sessions {
            own.floor = own.floor.max(other.floor_of(own.id));
        }
        self.floor = self.floor.max(other.floor);
        self.pages.extend_from_slice(&other.pages);
        self.tidy();
        self.shed_surplus(shedding);
    }

    /// Drops what is settled.
    fn tidy(&mut self) {
        for Session { floor, replies, .. } in &mut self.sessions {
            let mut sorted: Vec<_> = replies.drain(..).rev().filter(|(number, _)| number >= floor).collect();
            sorted.sort_by_key(|(number, _)| *number);
            // Both halves of a split have the replies from before it. The latest counts, as it does for a retry.
            sorted.dedup_by_key(|(number, _)| *number);
            *replies = sorted.into();
        }
        self.reply_bytes = self.sessions.iter().map(Session::reply_bytes).sum();
    }
}
