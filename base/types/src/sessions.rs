//! A range's memory of the writes that routers may still retry.
//!
//! It is part of the replicated state, so it follows the range through elections, splits and moves. It is
//! bounded without a clock: whatever it drops, it remembers having dropped, and never applies again.
//!
//! A node that is short of memory moves replies to its store as [`Page`]s. That is its own affair, and changes no
//! answer. Only the [whole](Sessions::whole) form is the same on every copy. An image has that in parts: the sessions
//! [without their replies](Sessions::bare), and then [the replies](Sessions::replies_from) a few at a time.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Deserializer, Serialize};

use crate::command::{Reply, Value};
use crate::disk::{DiskError, Rows, Space};
use crate::{codec, prefetch};

/// Far more than the routers of one cluster, so that only those of the past are dropped.
const MAX_SESSIONS: usize = 256;
/// What a range remembers must fit in a node's memory now and then.
const MAX_REPLY_BYTES: usize = 16 << 20;
/// When the replies pass that, the oldest go until this much is left. A router that waits for one range cannot tell the
/// others that its later writes are settled, so most of a busy range's replies are then of no more use.
const REPLY_BYTES_AFTER_SHEDDING: usize = MAX_REPLY_BYTES / 2;
/// What a kept reply, and each value in it, costs beyond its encoding.
const REPLY_OVERHEAD_BYTES: usize = 64;
const VALUE_OVERHEAD_BYTES: usize = 32;
/// Copies differ in a few sessions at most, and each one that is named costs a search.
const MAX_FORGOTTEN: usize = 2 * MAX_SESSIONS;
const PREFETCHED_SESSIONS: usize = 4;
/// A page ends with the reply that takes it to this cost.
const PAGE_BYTES: usize = 256 << 10;
/// Sets pages apart from the other series of [`Space::Kept`].
pub const PAGE_SERIES: u8 = 0xfe;

/// Routers' numbers follow the Unix time in microseconds. A range may push them a century ahead of a router's date,
/// which allows for any wrong one, but not so far that they overflow.
pub const NUMBER_LEAD_US: u64 = 100 * 365 * 86_400 * 1_000_000;

/// Identifies a write across its retries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    pub session: u64,
    pub number: u64,
    /// The session's requests below this are settled. A read has its batch's challenge here instead.
    pub floor: u64,
}

impl Ticket {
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

/// What a range drops when its replies are too large. That decides whether later entries run, so an entry must always be
/// applied in the way of the release that logged it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shedding {
    OldestReplies,
    /// As earlier releases did.
    WholeSessions,
}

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
    sessions: Vec<Session>,
    /// The floor of every session that is not listed.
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
        for (&id, &floor) in other.sessions.iter().take(MAX_SESSIONS) {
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
    pub fn ids(&self) -> impl Iterator<Item = u64> {
        self.sessions.iter().map(|session| session.id)
    }

    /// That of every session that is not listed.
    pub fn floor(&self) -> u64 {
        self.floor
    }

    /// The number up to which requests may or may not have been applied, if the ticket's is among them.
    pub fn forgotten(&self, ticket: Ticket) -> Option<u64> {
        let session = self.sessions.iter().find(|session| session.id == ticket.session);
        session
            .map_or(self.floor, |session| session.floor)
            .checked_sub(1)
            .filter(|&last| ticket.number <= last)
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
        let Some(own) = self.sessions.iter().find(|it| it.id == session && number <= it.highest) else {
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
        Ok(self.gathered(rows)?.0)
    }

    fn gathered(&self, rows: &mut dyn Rows) -> Result<(Self, Shed), DiskError> {
        let mut whole = Self { pages: Vec::new(), ..self.clone() };
        for page in self.pages.iter().rev() {
            let at = whole.find_or_add(page.session);
            page.read(rows)?.into_iter().rev().for_each(|reply| whole.sessions[at].replies.push_front(reply));
        }
        let shed = whole.tidy();
        Ok((whole, shed))
    }

    /// Must follow each [`record`](Self::record) and [`absorb`](Self::absorb). Only the pages show how much of them is
    /// settled, and so whether any replies have to go.
    pub fn fit(&mut self, shedding: Shedding, rows: &mut dyn Rows) -> Result<Shed, DiskError> {
        let mut shed = Shed::new();
        if self.may_overflow(0) {
            (*self, shed) = self.gathered(rows)?;
            while self.reply_bytes > MAX_REPLY_BYTES {
                match shedding {
                    Shedding::OldestReplies => self.shed_oldest_replies(&mut shed),
                    Shedding::WholeSessions => self.shed_oldest_session(&mut shed),
                }
            }
        }
        Ok(shed)
    }

    fn may_overflow(&self, more_bytes: usize) -> bool {
        self.reply_bytes + self.pages.iter().map(|page| page.cost).sum::<usize>() + more_bytes
            > MAX_REPLY_BYTES
    }

    /// Whether recording writes of these sessions, with replies that [`cost`] this much, could make it drop any.
    pub fn may_shed(&self, writes: &[Ticket], reply_bytes: usize) -> bool {
        let new = || writes.iter().filter(|ticket| self.ids().all(|id| id != ticket.session)).count();
        let room = MAX_SESSIONS.saturating_sub(self.sessions.len());
        (reply_bytes > 0 && self.may_overflow(reply_bytes)) || (writes.len() > room && new() > room)
    }

    /// Asks for what the next write will need: first the list of sessions, and then, `is_deep`, their replies.
    #[inline]
    pub fn prefetch(&self, is_deep: bool) {
        let sessions = self.sessions.iter().take(PREFETCHED_SESSIONS);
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
    pub fn forget(&mut self, floors: &Floors) {
        self.floor = self.floor.max(floors.others);
        for (&id, &floor) in floors.sessions.iter().take(MAX_FORGOTTEN) {
            let at = self.find_or_add(id);
            let session = &mut self.sessions[at];
            session.floor = session.floor.max(floor).max(self.floor);
            session.highest = session.highest.max(floor.saturating_sub(1));
        }
        self.sessions.sort_unstable_by_key(|session| session.id);
        self.tidy();
    }

    fn find_or_add(&mut self, id: u64) -> usize {
        self.sessions.iter().position(|session| session.id == id).unwrap_or_else(|| {
            self.sessions.reserve_exact(1);
            self.sessions.push(Session {
                id,
                floor: self.floor,
                highest: 0,
                replies: VecDeque::with_capacity(1),
            });
            self.sessions.len() - 1
        })
    }

    pub fn record(&mut self, ticket: Ticket, reply: Reply) -> Shed {
        let at = self.find_or_add(ticket.session);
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
        let mut shed = if self.sessions.len() > MAX_SESSIONS { self.tidy() } else { Shed::new() };
        if is_forgotten {
            shed.push((ticket.session, (ticket.number, ticket.number)));
        }
        shed
    }

    /// Takes in those of a range that merges into this one. What either has forgotten stays so.
    pub fn absorb(&mut self, other: &Sessions) {
        for theirs in &other.sessions {
            let at = self.find_or_add(theirs.id);
            let own = &mut self.sessions[at];
            own.highest = own.highest.max(theirs.highest);
            own.replies.extend(theirs.replies.iter().cloned());
        }
        for own in &mut self.sessions {
            let theirs = other.sessions.iter().find(|theirs| theirs.id == own.id);
            own.floor = own.floor.max(theirs.map_or(other.floor, |theirs| theirs.floor));
        }
        self.floor = self.floor.max(other.floor);
        self.pages.extend_from_slice(&other.pages);
        self.tidy();
    }

    /// Drops what is settled, and then the oldest sessions if there are too many.
    fn tidy(&mut self) -> Shed {
        for Session { floor, replies, .. } in &mut self.sessions {
            let mut sorted: Vec<_> = replies.drain(..).rev().filter(|(number, _)| number >= floor).collect();
            sorted.sort_by_key(|(number, _)| *number);
            // Both halves of a split have the replies from before it. The latest counts, as it does for a retry.
            sorted.dedup_by_key(|(number, _)| *number);
            *replies = sorted.into();
        }
        self.reply_bytes = self.sessions.iter().map(Session::reply_bytes).sum();
        let mut shed = Shed::new();
        while self.sessions.len() > MAX_SESSIONS {
            self.shed_oldest_session(&mut shed);
        }
        shed
    }

    fn shed_oldest_session(&mut self, shed: &mut Shed) {
        let oldest = (0..self.sessions.len()).min_by_key(|&at| self.sessions[at].highest);
        let session = self.sessions.swap_remove(oldest.expect("an overfull range has a session"));
        self.floor = self.floor.max(session.highest.saturating_add(1)).max(session.floor);
        self.reply_bytes -= session.reply_bytes();
        let paged = self.pages.extract_if(.., |page| page.session == session.id).map(|page| page.numbers);
        let numbers = session.replies.iter().map(|&(number, _)| (number, number)).chain(paged);
        shed.extend(numbers.map(|numbers| (session.id, numbers)));
    }

    fn shed_oldest_replies(&mut self, shed: &mut Shed) {
        while let Some(oldest) =
            self.sessions.iter_mut().filter(|it| !it.replies.is_empty()).min_by_key(|it| it.replies[0].0)
            && let Some((number, reply)) = oldest.replies.pop_front_if(|(_, reply)| {
                self.reply_bytes > MAX_REPLY_BYTES.min(REPLY_BYTES_AFTER_SHEDDING + cost(reply))
            })
        {
            oldest.floor = number.saturating_add(1);
            // A copy that restarts has only this to tell it which writes it may have run and forgotten.
            self.floor = self.floor.max(oldest.floor);
            self.reply_bytes -= cost(&reply);
            shed.push((oldest.id, (number, number)));
        }
    }
}
