//! The leader turns a command into effects, and answers once they are committed.

use std::collections::{HashMap, VecDeque};

use countersign_kv::{self as kv, Clock, Source};
use countersign_raft::{Environment, Index};
use countersign_types::command::{Command, Effect, Reply};
use countersign_types::disk::{DiskError, Pressure, Rows, Space, Store};
use countersign_types::sessions::{Recall, Ticket};
use countersign_types::wire::client::Outcome;
use countersign_types::wire::replica::{Action as Entry, Written, WrittenView};
use countersign_types::{Bytes, Millis, Peer};
use smallvec::SmallVec;

use super::call::Call;
use super::state::State;
use super::watch::{self, Watched};
use crate::action::{Action, Actions};
use crate::env::Env;
use crate::limits::*;
use crate::work::budget::{Blocked, Class, Metered, WRITE_WORK, bytes_work};

/// What came of trying a write.
pub enum Attempt {
    /// The commit, or the loss of leadership, answers it.
    Logged,
    Answered(Outcome),
    /// It has had no effect, and must be tried again.
    Blocked(Blocked),
}

struct Pending {
    index: Index,
    client: Option<(Peer, Ticket)>,
    since: Millis,
    bytes: usize,
}

/// Each key's newest unapplied value, with the index that wrote it.
type Overlay = HashMap<Bytes, (Index, Option<Bytes>), foldhash::fast::RandomState>;

/// A leader's writes that are in its log, but not applied.
#[derive(Default)]
pub struct Writes {
    /// Added to the steady clock, this gives the range's clock.
    clock_offset: Millis,
    pending: VecDeque<Pending>,
    bytes: usize,
    overlays: [Overlay; Space::COUNT],
    /// The highest number and floor of each session among them.
    sessions: SmallVec<[Ticket; 2]>,
}

/// The store as it will be once the log is applied, which is what writes build on.
struct Newest<'a>(&'a mut Writes, &'a mut dyn Rows);

impl Source for Newest<'_> {
    fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        match self.0.overlay(space).get(key) {
            Some((_, value)) => Ok(value.clone()),
            None => self.1.get(space, key),
        }
    }
}

impl Writes {
    /// For a copy that has just been elected. The range's clock goes on from the latest entry.
    pub fn new(copy: &State, env: &Env) -> Self {
        let clocks = copy.actions_after(copy.applied()).map(|action| match action {
            Entry::Write(written) => written.clock_ms,
            Entry::Inspect(inspection) => inspection.clock_ms,
            Entry::Open | Entry::Change(_) => 0,
        });
        Self {
            clock_offset: clocks.fold(copy.summary.clock_ms, Millis::max).wrapping_sub(env.now()),
            ..Self::default()
        }
    }

    pub fn clock(&self, env: &Env) -> Clock {
        Clock { now_ms: env.now().wrapping_add(self.clock_offset), once_ms: env.limits().once_ms }
    }

    fn overlay(&mut self, space: Space) -> &mut Overlay {
        &mut self.overlays[space as usize]
    }

    /// `is_tag_full` says that the call's tag has outgrown a range.
    pub fn write(
        &mut self,
        copy: &mut State,
        (call, is_tag_full): (&mut Call, bool),
        store: &mut dyn Store,
        env: &Env,
        out: &mut Actions,
    ) -> Result<Attempt, DiskError> {
        if let Some(repeat) = self.recall(copy, call.from, call.ticket) {
            return Ok(repeat);
        }
        if self.is_overloaded(store, env) {
            return Ok(Attempt::Answered(Outcome::Overloaded));
        }
        let is_disk_full = env.local.disk_full || !copy.has_room(env);
        if (is_disk_full || is_tag_full) && !kv::only_deletes(&call.command) {
            return Ok(Attempt::Answered(if is_disk_full { Outcome::DiskFull } else { Outcome::TagFull }));
        }
        let (clock, mut effects) = (self.clock(env), Vec::with_capacity(1));
        let reply = match self.evaluate(copy, call, store, env, &mut effects) {
            Ok(reply) => reply?,
            Err(blocked) => return Ok(Attempt::Blocked(blocked)),
        };
        if let Some(refusal) = call.needs_room(&reply) {
            return Ok(Attempt::Answered(refusal));
        }
        out.stats.writes += 1;
        let rows = effects.len();
        let written = Written { client: Some((call.ticket, reply)), clock_ms: clock.now_ms, effects };
        let bytes = self.log(copy, Some(call.from), written, env, out);
        env.budgets.charge(call.class, rows * WRITE_WORK + bytes_work(bytes));
        Ok(Attempt::Logged)
    }

    /// What became of the write, if this is not the first time that it has come.
    fn recall(&mut self, copy: &State, from: Peer, ticket: Ticket) -> Option<Attempt> {
        match copy.summary.sessions.recall(ticket) {
            Recall::New => {}
            Recall::Applied(reply) => return Some(Attempt::Answered(Outcome::Done(reply.clone()))),
            Recall::Forgotten(through) => return Some(Attempt::Answered(Outcome::Forgotten(through))),
        }
        let seen = self.sessions.iter().find(|seen| seen.session == ticket.session)?;
        if ticket.number < seen.floor {
            return Some(Attempt::Answered(Outcome::Forgotten(seen.floor - 1)));
        }
        if ticket.number > seen.number {
            return None;
        }
        let is_same = |first: &Ticket| (first.session, first.number) == (ticket.session, ticket.number);
        let mut clients = self.pending.iter_mut().filter_map(|pending| pending.client.as_mut());
        clients.find(|(_, first)| is_same(first))?.0 = from;
        Some(Attempt::Logged)
    }

    fn is_overloaded(&self, store: &dyn Store, env: &Env) -> bool {
        env.local.held_bytes.get() >= env.options.held_bytes()
            || self.bytes >= env.options.range_held_bytes()
            || env.local.unsynced_bytes > UNSYNCED_BYTES
            || store.pressure() == Pressure::Stalled
    }

    fn evaluate(
        &mut self,
        copy: &State,
        call: &mut Call,
        store: &mut dyn Store,
        env: &Env,
        effects: &mut Vec<Effect>,
    ) -> Result<Result<Reply, DiskError>, Blocked> {
        if let Command::Atomic { watches, .. } = &mut call.command {
            match watch::check(copy, watches, &env.budgets, call.class) {
                Watched::Unchanged => {}
                Watched::MayHaveChanged => return Ok(Ok(Reply::Aborted)),
                Watched::Unfinished => return Err(Blocked::Costly),
            }
        }
        // A heavy write cannot be divided, so it takes what it needs and its turn has room for no other.
        let work_max =
            if call.class == Class::Light { env.budgets.step_work(Class::Light) } else { usize::MAX };
        let (clock, mut rows) = (self.clock(env), Metered::new(store, work_max, call.is_fetched));
        let reply =
            kv::write(&call.command, &copy.latest().span, clock, &mut Newest(self, &mut rows), effects);
        env.budgets.charge(call.class, rows.work);
        rows.blocked.map_or(Ok(reply), Err)
    }

    /// Appends the write, for a client or for the range's own upkeep. Returns the size of its entry.
    pub fn log(
        &mut self,
        copy: &mut State,
        from: Option<Peer>,
        written: Written,
        env: &Env,
        out: &mut Actions,
    ) -> usize {
        let (index, entry_bytes) = copy.propose(&Entry::Write(&written), out);
        let bytes = entry_bytes + (1 + written.effects.len()) * HELD_OVERHEAD_BYTES;
        for Effect { space, key, value } in written.effects {
            self.overlay(space).insert(key, (index, value));
        }
        let ticket = written.client.as_ref().map(|(ticket, _)| *ticket);
        if let Some(ticket) = ticket {
            match self.sessions.iter_mut().find(|seen| seen.session == ticket.session) {
                Some(seen) => {
                    (seen.number, seen.floor) = (seen.number.max(ticket.number), seen.floor.max(ticket.floor))
                }
                None => self.sessions.push(ticket),
            }
        }
        self.pending.push_back(Pending { index, client: from.zip(ticket), since: env.now(), bytes });
        self.bytes += bytes;
        env.local.held_bytes.update(|held| held + bytes);
        entry_bytes
    }

    /// Answers the write that has just been applied, if this leader logged it.
    pub fn finish(&mut self, index: Index, written: &WrittenView<'_>, env: &Env, out: &mut Actions) {
        let Some(pending) = self.pending.pop_front_if(|pending| pending.index == index) else { return };
        self.bytes -= pending.bytes;
        env.local.held_bytes.update(|held| held - pending.bytes);
        out.stats.commit_ms += env.now() - pending.since;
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
            out.push(Action::Respond(to, ticket.number, Outcome::Done(reply.clone())));
        }
    }

    /// The copy no longer leads, and cannot tell which of these will be committed.
    pub fn interrupt(self, env: &Env, out: &mut Actions) {
        env.local.held_bytes.update(|held| held - self.bytes);
        for (to, ticket) in self.pending.iter().filter_map(|pending| pending.client) {
            out.push(Action::Respond(to, ticket.number, Outcome::Interrupted));
        }
    }
}
