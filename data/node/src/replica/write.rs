//! The leader turns a command into effects, and answers once they are committed.

use std::collections::{HashMap, VecDeque};

use countersign_kv::{self as kv, Clock, Source};
use countersign_types::command::{Command, Effect, Reply, Route};
use countersign_types::disk::{DiskError, Pressure, Rows, Space};
use countersign_types::sabotage::planted;
use countersign_types::sessions::{Recall, Ticket};
use countersign_types::wire::client::Outcome;
use countersign_types::wire::replica::{Action, Index, Written, WrittenView};
use countersign_types::{Bytes, Millis, Peer, codec};
use smallvec::SmallVec;

use super::follow::MAX_UNSYNCED_BYTES;
use super::replicate::Leader;
use super::watch::Watched;
use super::{Replica, Role};
use crate::host::Host;
use crate::work::{Blocked, Class, Metered, WRITE_WORK, bytes_work};

/// All leaders on a node together hold at most this much for writes that are not committed.
const MAX_HELD_BYTES: usize = 64 << 20;
/// One range's share of that, so that a range that cannot commit does not stop the others.
const MAX_RANGE_HELD_BYTES: usize = 16 << 20;
/// What an uncommitted write, and each of its effects, takes in memory beyond its bytes.
const HELD_OVERHEAD_BYTES: usize = 128;

pub struct Call {
    pub from: Peer,
    pub ticket: Ticket,
    pub reply_room: u32,
    pub command: Command,
    pub class: Class,
    /// It has counted towards its range's load.
    pub is_counted: bool,
    /// A job has read its rows.
    pub is_fetched: bool,
}

/// What came of trying a write.
pub enum Attempt {
    /// The commit, or the loss of leadership, answers it.
    Logged,
    Answered(Outcome),
    /// It has had no effect, and must be tried again.
    Blocked(Blocked),
}

/// Refuses a reply for which the router has set too little aside, so that its window is a true bound.
pub fn needs_room(reply: &Reply, reply_room: u32) -> Option<Outcome> {
    let bytes = u32::try_from(kv::reply_bytes(reply)).unwrap_or(u32::MAX);
    (bytes > reply_room).then_some(Outcome::NeedsRoom(bytes))
}

pub enum Admission {
    Serve,
    /// This copy is about to lead, or about to know who does.
    Wait,
    Refuse(Outcome),
}

struct Pending {
    index: Index,
    client: Option<(Peer, Ticket)>,
    since: Millis,
    bytes: usize,
}

/// Each key's newest uncommitted value, with the index that wrote it.
type Overlay = HashMap<Bytes, (Index, Option<Bytes>), foldhash::fast::RandomState>;

/// A leader's writes that are in its log, but not committed.
#[derive(Default)]
pub struct Writes {
    pending: VecDeque<Pending>,
    bytes: usize,
    data: Overlay,
    once: Overlay,
    /// The highest number and floor of each session among them.
    sessions: SmallVec<[Ticket; 2]>,
}

impl Writes {
    fn overlay(&mut self, space: Space) -> &mut Overlay {
        if space == Space::Data { &mut self.data } else { &mut self.once }
    }

    /// Answers the write that has just been applied, if this leader logged it.
    pub fn finish(&mut self, host: &mut Host, index: Index, written: &WrittenView<'_>) {
        let Some(pending) = self.pending.pop_front_if(|pending| pending.index == index) else { return };
        self.bytes -= pending.bytes;
        host.held_bytes -= pending.bytes;
        host.stats.commit_ms += host.time() - pending.since;
        for effect in &written.effects {
            let overlay = self.overlay(effect.space);
            if let Some((key, newest)) = overlay.remove_entry(effect.key).filter(|(_, (at, _))| *at != index)
            {
                overlay.insert(key, newest);
            }
        }
        if self.pending.is_empty() {
            self.sessions.clear();
        }
        if let (Some((to, ticket)), Some((_, reply))) = (pending.client, &written.client) {
            host.post.respond(to, ticket.number, Outcome::Done(reply.clone()));
        }
    }

    pub fn interrupt(&self, host: &mut Host) {
        host.held_bytes -= self.bytes;
        for (to, ticket) in self.pending.iter().filter_map(|pending| pending.client) {
            host.post.respond(to, ticket.number, Outcome::Interrupted);
        }
    }
}

/// The store alone, which is what reads see.
pub struct Committed<'a>(pub &'a mut dyn Rows);

impl Source for Committed<'_> {
    fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        self.0.get(space, key)
    }
}

/// The store as it will be once the log is committed, which is what writes build on.
struct Newest<'a>(&'a mut Writes, &'a mut dyn Rows);

impl Source for Newest<'_> {
    fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        match self.0.overlay(space).get(key) {
            Some((_, value)) => Ok(value.clone()),
            None => self.1.get(space, key),
        }
    }
}

impl Replica {
    pub fn clock(&self, host: &Host) -> Clock {
        let running = self.leader().map(|leader| host.time().wrapping_add(leader.clock_offset));
        Clock { now_ms: running.unwrap_or(self.summary.clock_ms), once_ms: host.limits().once_ms }
    }

    pub fn admit(&mut self, host: &mut Host, call: &mut Call, writes: bool) -> Admission {
        match &self.role {
            Role::Leader(_) => {}
            Role::Candidate(ballot) if !ballot.trial => return Admission::Wait,
            _ => {
                self.check_leader(host);
                return Admission::Refuse(Outcome::NotLeader(self.live_leader(host)));
            }
        }
        if writes || !self.serves() {
            if !self.hears_majority(host) {
                return Admission::Refuse(Outcome::NotLeader(None));
            }
            if self.is_pausing_writes() {
                return Admission::Wait;
            }
        }
        if let Route::At(key) = call.command.route()
            && !std::mem::replace(&mut call.is_counted, true)
        {
            self.count_request(host, key);
        }
        Admission::Serve
    }

    /// Writes wait while the leader opens its term, hands over, or splits the range.
    fn is_pausing_writes(&self) -> bool {
        let splitting = !self.proposed.is_empty() && self.latest().span != self.shape().span;
        !self.serves() || self.is_handing_over() || splitting
    }

    pub fn queue(&mut self, host: &mut Host, call: Call) -> Option<Outcome> {
        if host.held_bytes >= MAX_HELD_BYTES / 2 {
            return Some(Outcome::Overloaded);
        }
        let bytes = size_of::<Call>() + codec::size(&call.command);
        host.held_bytes += bytes;
        self.waiting.push((call, bytes));
        None
    }

    /// The queued requests, once they have nothing more to wait for.
    pub fn take_waiting(&mut self, host: &mut Host) -> Vec<Call> {
        if self.waiting.is_empty() {
            return Vec::new();
        }
        let blocked = match &self.role {
            Role::Leader(_) => self.is_pausing_writes() && self.hears_majority(host),
            Role::Candidate(ballot) => !ballot.trial,
            Role::Follower { .. } => false,
        };
        let released = if blocked { Vec::new() } else { std::mem::take(&mut self.waiting) };
        host.held_bytes -= released.iter().map(|(_, bytes)| bytes).sum::<usize>();
        released.into_iter().map(|(call, _)| call).collect()
    }

    pub fn write(&mut self, host: &mut Host, call: &mut Call) -> Attempt {
        if let Some(repeat) = self.recall(call.from, call.ticket) {
            return repeat;
        }
        if let Some(refusal) = self.lacks_room(host, &call.command) {
            return Attempt::Answered(refusal);
        }
        let (clock, mut effects) = (self.clock(host), Vec::with_capacity(1));
        let reply = match self.evaluate(host, call, clock, &mut effects) {
            Ok(Some(reply)) => reply,
            // The node stops without sending anything.
            Ok(None) => return Attempt::Answered(Outcome::NotHere),
            Err(blocked) => return Attempt::Blocked(blocked),
        };
        if let Some(refusal) = needs_room(&reply, call.reply_room) {
            return Attempt::Answered(refusal);
        }
        host.stats.writes += 1;
        let (rows, before) = (effects.len(), host.log_bytes);
        let written = Written { client: Some((call.ticket, reply)), clock_ms: clock.now_ms, effects };
        self.log_write(host, Some(call.from), written);
        host.budgets.charge(call.class, rows * WRITE_WORK + bytes_work(host.log_bytes - before));
        Attempt::Logged
    }

    /// What became of the write, if this is not the first time that it has come.
    fn recall(&mut self, from: Peer, ticket: Ticket) -> Option<Attempt> {
        match self.summary.sessions.recall(ticket) {
            _ if planted("skip-dedup") => {}
            Recall::New => {}
            Recall::Applied(reply) => return Some(Attempt::Answered(Outcome::Done(reply.clone()))),
            Recall::Forgotten(through) => return Some(Attempt::Answered(Outcome::Forgotten(through))),
        }
        let writes = &mut self.leader_mut()?.writes;
        let seen = writes.sessions.iter().find(|seen| seen.session == ticket.session)?;
        if ticket.number < seen.floor {
            return Some(Attempt::Answered(Outcome::Forgotten(seen.floor - 1)));
        }
        if ticket.number > seen.number {
            return None;
        }
        let same = |first: &Ticket| (first.session, first.number) == (ticket.session, ticket.number);
        let mut clients = writes.pending.iter_mut().filter_map(|pending| pending.client.as_mut());
        clients.find(|(_, first)| same(first))?.0 = from;
        Some(Attempt::Logged)
    }

    fn lacks_room(&self, host: &Host, command: &Command) -> Option<Outcome> {
        let leader = self.leader()?;
        if host.held_bytes >= MAX_HELD_BYTES
            || leader.writes.bytes >= MAX_RANGE_HELD_BYTES
            || host.wal.end() - host.synced > MAX_UNSYNCED_BYTES
            || host.store.pressure() == Pressure::Stalled
        {
            return Some(Outcome::Overloaded);
        }
        let refusal = if host.stats.disk_full || !self.has_room(host) {
            Outcome::DiskFull
        } else if leader.growth.is_full(command.route()) {
            Outcome::TagFull
        } else {
            return None;
        };
        (!kv::only_deletes(command)).then_some(refusal)
    }

    /// Gives no reply after a disk error.
    fn evaluate(
        &mut self,
        host: &mut Host,
        call: &mut Call,
        clock: Clock,
        effects: &mut Vec<Effect>,
    ) -> Result<Option<Reply>, Blocked> {
        if let Command::Atomic { watches, .. } = &mut call.command {
            match self.check_watches(watches, &mut host.budgets, call.class) {
                Watched::Unchanged => {}
                Watched::MayHaveChanged => return Ok(Some(Reply::Aborted)),
                Watched::Unfinished => return Err(Blocked::Costly),
            }
        }
        let index = self.log.last().index + 1;
        let Role::Leader(leader) = &mut self.role else { unreachable!("only a leader admits a write") };
        // A heavy write cannot be divided, so it takes what it needs and its turn has room for no other.
        let work_max =
            if call.class == Class::Light { host.budgets.step_work(Class::Light) } else { usize::MAX };
        let mut rows = Metered::new(&mut *host.store, work_max, call.is_fetched);
        let newest = &mut Newest(&mut leader.writes, &mut rows);
        let reply = match &call.command {
            Command::One(op) => kv::execute(op, clock, newest, effects).map(Reply::One),
            Command::Atomic { ops, .. } => kv::execute_all(ops, clock, newest, effects).map(Reply::Each),
            Command::Import { items } => {
                leader.expiry.changed_at = index;
                Ok(Reply::One(kv::backup::import(items, &self.latest().span, clock, effects)))
            }
            _ => unreachable!("no other command writes"),
        };
        host.budgets.charge(call.class, rows.work);
        rows.blocked.map_or_else(|| Ok(host.checked(reply)), Err)
    }

    pub(super) fn log_write(&mut self, host: &mut Host, from: Option<Peer>, written: Written) {
        let (index, before) = (self.log.last().index + 1, host.log_bytes);
        self.propose(host, Action::Write(&written));
        let bytes = host.log_bytes - before + (1 + written.effects.len()) * HELD_OVERHEAD_BYTES;
        let Some(Leader { writes, .. }) = self.leader_mut() else { return };
        for Effect { space, key, value } in written.effects {
            writes.overlay(space).insert(key, (index, value));
        }
        let ticket = written.client.as_ref().map(|(ticket, _)| *ticket);
        if let Some(ticket) = ticket {
            match writes.sessions.iter_mut().find(|seen| seen.session == ticket.session) {
                Some(seen) => {
                    (seen.number, seen.floor) = (seen.number.max(ticket.number), seen.floor.max(ticket.floor))
                }
                None => writes.sessions.push(ticket),
            }
        }
        writes.pending.push_back(Pending { index, client: from.zip(ticket), since: host.time(), bytes });
        writes.bytes += bytes;
        host.held_bytes += bytes;
    }
}
