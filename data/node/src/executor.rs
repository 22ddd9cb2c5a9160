//! Calls copies, and carries out what they return. Nothing else turns a copy's decision into a record, a message
//! or a task, so this is where promises are held back until the log is on disk.

use std::collections::VecDeque;

use countersign_raft::{Data, Environment, Index, Output, Position, RaftMessage};
use countersign_types::disk::{DiskError, Store};
use countersign_types::dispute::{GivenUp, Kept, Series};
use countersign_types::order::{Seat, Shape};
use countersign_types::report::Kind;
use countersign_types::wire::health::NodeStats;
use countersign_types::wire::replica::{Body, Matched, Note, Summary, Usual};
use countersign_types::{ProcessId, RangeId, codec, prefetch};
use serde::Serialize;
use smallvec::SmallVec;

use crate::action::{Action, Actions};
use crate::env::Env;
use crate::limits::*;
use crate::memory::Footprint;
use crate::outgoing::Outgoing;
use crate::range::call::Call;
use crate::range::state::{State, altered};
use crate::replica::copy::Replica;
use crate::replica::saved;
use crate::replica::turn::{Child, Done, Spawned, Turn};
use crate::replicas::Replicas;
use crate::storage::checkpoints::Checkpoints;
use crate::storage::kept::Keep;
use crate::storage::missed::MissedLogs;
use crate::storage::pages::Pages;
use crate::storage::record::{Record, Tombstone};
use crate::storage::trash::Trash;
use crate::storage::wal::{Promise, SharedWal};
use crate::transfer::intake::Intake;
use crate::work::background::{Background, Task};
use crate::work::budget::Class;
use crate::work::scheduler::{Duty, Scheduler};

/// What the copies' actions act on.
pub struct Services {
    pub store: Box<dyn Store>,
    pub wal: SharedWal,
    pub checkpoints: Checkpoints,
    pub trash: Trash,
    pub missed: MissedLogs,
    pub keep: Keep,
    pub pages: Pages,
    pub intake: Intake,
    pub scheduler: Scheduler,
    pub background: Background<Done>,
    pub outgoing: Outgoing,
}

pub struct Executor {
    pub env: Env,
    pub replicas: Replicas,
    pub services: Services,
    /// Requests that were waiting for a copy, and can now be tried again.
    pub released: Vec<(RangeId, Call)>,
    /// Copies that have been dropped since the last checkpoint.
    pub dropped: Vec<RangeId>,
    /// The ranges that wait for a rebuild to end. An old copy has put its entries between these two into the store.
    pub rebuilding: Vec<RangeId>,
    /// The first disk error. Nothing that the node produces after it is sent.
    pub fault: Option<DiskError>,
    pub actions: Actions,
    spawned: Spawned,
    /// Notes from copies to themselves.
    own_notes: VecDeque<Note>,
    /// The copies whose logs hold entries, in the order in which they are trimmed. Each is with its last index at the
    /// time that it joined the line.
    retained: VecDeque<(RangeId, Index)>,
}

#[inline]
fn recount(env: &mut Env, replica: &mut Replica) {
    let now = replica.footprint();
    env.local.memory.recount(env.me, &mut replica.books.counted, now);
}

impl Executor {
    pub fn new(env: Env, services: Services) -> Self {
        let (replicas, released, dropped, fault, actions, spawned, own_notes, retained) = Default::default();
        Self {
            rebuilding: Vec::new(),
            env,
            replicas,
            services,
            released,
            dropped,
            fault,
            actions,
            spawned,
            own_notes,
            retained,
        }
    }

    pub fn stats(&mut self) -> &mut NodeStats {
        &mut self.actions.stats
    }

    /// As [`Actions::work`], since the last call.
    pub fn take_work(&mut self) -> usize {
        std::mem::take(&mut self.actions.work)
    }

    /// Calls one copy, if it is here.
    pub fn call<T>(&mut self, range: RangeId, call: impl FnOnce(&mut Replica, &mut Turn) -> T) -> Option<T> {
        self.call_inner(range, true, call)
    }

    /// The same, for a request or a question, which usually changes nothing that the node need look at.
    pub fn ask<T>(&mut self, range: RangeId, call: impl FnOnce(&mut Replica, &mut Turn) -> T) -> Option<T> {
        self.call_inner(range, false, call)
    }

    #[inline]
    fn call_inner<T>(
        &mut self,
        range: RangeId,
        settles: bool,
        call: impl FnOnce(&mut Replica, &mut Turn) -> T,
    ) -> Option<T> {
        let replica = self.replicas.get_mut(range)?;
        let (store, out, spawned) = (&mut *self.services.store, &mut self.actions, &mut self.spawned);
        let (background, owner) = (&mut self.services.background, (range, replica.state.raft.me().copy));
        let outgoing = &mut self.services.outgoing;
        let mut turn = Turn { env: &self.env, store, out, outgoing, spawned, background, owner };
        let result = call(replica, &mut turn);
        let out = &mut *turn.out;
        if settles || std::mem::take(&mut out.has_news) || !out.raft.is_empty() || !out.list.is_empty() {
            replica.settle(&mut turn);
            self.carry_out(range);
        } else {
            let duties = std::mem::take(&mut out.duties);
            self.services.scheduler.request(range, duties, &mut replica.books.queued, self.env.now());
            recount(&mut self.env, replica);
        }
        Some(result)
    }

    pub fn call_all(&mut self, mut call: impl FnMut(&mut Replica, &mut Turn)) {
        self.replicas.ranges().into_iter().for_each(|range| _ = self.call(range, &mut call));
    }

    pub fn deliver(&mut self, from: Seat, note: Note) {
        self.call(note.range, |replica, turn| {
            if replica.state.raft.me().copy == note.to {
                replica.handle(from, note.term, note.body, turn);
            }
        });
    }

    /// The next range whose duty is due, which leaves that queue.
    pub fn next(&mut self, duty: Duty) -> Option<RangeId> {
        let range = self.services.scheduler.pop(duty)?;
        self.replicas.get_mut(range).into_iter().for_each(|replica| replica.books.queued.remove(duty));
        Some(range)
    }

    /// Has the copies that are waiting for this duty do it, as far as its rate and `may_go_on` allow.
    pub fn run(&mut self, duty: Duty, may_go_on: impl Fn(&Env) -> bool) {
        for _ in 0..self.services.scheduler.waiting(duty) {
            let Some(range) = may_go_on(&self.env).then(|| self.next(duty)).flatten() else { break };
            if self.call(range, |replica, turn| replica.perform(duty, turn)) != Some(true) {
                self.services.scheduler.refund_step(duty);
            }
        }
        self.env.local.has_unapplied = self.services.scheduler.waiting(Duty::Apply) > 0;
    }

    pub fn spawn(&mut self, task: Task<Done>) {
        self.services.background.spawn(&mut *self.services.store, task);
        self.env.local.background_reads = self.services.background.counts;
    }

    /// A copy that `awaits_save` has a state that the write-ahead log cannot explain.
    pub fn insert(&mut self, replica: Replica, awaits_save: bool) {
        let range = replica.state.range();
        self.env.local.partners.first_keys.insert(range, replica.state.shape().span.start.clone());
        self.replicas.insert(replica);
        self.call(range, |replica, turn| {
            if awaits_save {
                replica.state.raft.request_save(&mut turn.out.raft);
            }
            [Duty::Save, Duty::ConsiderMerge].into_iter().for_each(|duty| turn.out.need(duty));
            replica.follow_map(turn);
        });
    }

    /// The copy's data stays in the store for the charter's grace time.
    pub fn remove(&mut self, range: RangeId) -> Option<Box<Replica>> {
        self.call(range, Replica::close)?;
        let mut replica = self.replicas.remove(range)?;
        self.env.local.partners.set(range, None);
        self.env.local.partners.first_keys.remove(&range);
        self.env.local.memory.recount(self.env.me, &mut replica.books.counted, Footprint::default());
        if replica.state.owns_keys() {
            self.services.trash.add(replica.state.shape().span.clone(), self.env.now());
        }
        self.services.missed.forget(range, &mut *self.services.store);
        self.dropped.push(range);
        Some(replica)
    }

    /// Drops a copy whose keys another range has taken. Until the map shows that, a late message could bring it back.
    pub fn bury(&mut self, range: RangeId) {
        if let Some(state) = self.remove(range).map(|replica| replica.state) {
            let shape = Shape { is_frozen: true, ..state.shape().clone() };
            let tombstone = Tombstone { copy: state.raft.me().copy, shape };
            self.replicas.gone.extend((!self.env.chain.map().is_merged(range)).then_some((range, tombstone)));
        }
    }

    fn adopt(&mut self, Child { mut state, awaits_save }: Child) {
        let (range, me) = (state.range(), state.raft.me());
        if self.replicas.state(range).is_some_and(State::owns_keys) {
            // The parent had the child's keys until now, so this is another range. The child's rows stay too.
            return tracing::error!(%range, "a split has made a range whose id another copy here has");
        }
        let is_it = |shape: &Shape| shape.span.start == state.shape().span.start;
        if self.replicas.state(range).is_some_and(|it| !is_it(it.shape())) {
            self.remove(range);
        }
        if self.replicas.gone.get(&range).is_some_and(|it| is_it(&it.shape))
            || self.replicas.state(range).is_some_and(|it| it.raft.me() != me)
        {
            // The child has left this node in the time that its parent took to catch up.
            return self.services.trash.add(state.shape().span.clone(), self.env.now());
        }
        if let Some(empty) = self.remove(range) {
            state.raft.replace(&empty.state.raft);
        }
        self.insert(Replica::new(state), awaits_save);
    }

    /// Puts an empty copy in the same seat, as after the loss of a disk. Its image keeps the rows that it replaces.
    fn start_over(&mut self, range: RangeId) {
        let Some(shape) = self.env.chain.map().shape(range) else { return };
        let is_seated = self.replicas.state(range).is_some_and(|it| self.env.map_seats(range, it.raft.me()));
        if let Some(old) = is_seated.then(|| self.remove(range)).flatten() {
            let summary = Summary { shape, ..Summary::default() };
            let mut empty = saved::create(old.state.raft.me().copy, summary, Data::Absent, &self.env);
            empty.state.raft.replace(&old.state.raft);
            self.env.starts.fence(range);
            self.insert(empty, true);
        }
    }

    /// Lets out the promises whose records are now durable.
    pub fn release_promises(&mut self) {
        while let Some(promise) = self.services.wal.pop_released() {
            let node = self.env.me;
            match promise {
                Promise::Note(to, note) if to == node => {
                    let note: Note = codec::decode(note).expect("it was encoded here");
                    self.deliver(Seat { node, copy: note.from }, note);
                }
                Promise::Note(to, note) => {
                    self.services.outgoing.add_note(to, |notes| notes.extend_from_slice(note))
                }
                Promise::Written(range, copy, Position { term, index }) => {
                    self.ask(range, |Replica { state: State { raft, .. }, .. }, turn| {
                        let (me, commit) = (Seat { node, copy }, raft.commit());
                        if raft.me() == me {
                            raft.appended(
                                (me, term),
                                (index, commit.index, true),
                                turn.env,
                                &mut turn.out.raft,
                            );
                        }
                        turn.out.has_news = raft.commit() != commit;
                    });
                }
            }
        }
    }

    /// Stores the copy's entries through `wanted` that another copy lacks. Returns false if the turn has no room for
    /// all of them, unless it `insists`.
    pub fn keep_missed(&mut self, range: RangeId, wanted: Index, insists: bool) -> bool {
        let Self { env, replicas, services: Services { missed, store, .. }, .. } = self;
        let Some(replica) = replicas.get(range) else { return true };
        let (copy, held) = (&replica.state, replica.unwanted_through());
        if held >= wanted {
            return true;
        }
        let (indexes, is_sole) = ((held, wanted, copy.applied()), copy.is_sole_holder(env));
        while insists || env.budgets.allows(Class::Upkeep) {
            if !missed.keep((range, copy.raft.log()), indexes, (replica.pin(), is_sole), &mut **store, env) {
                return true;
            }
        }
        false
    }

    /// Drops old applied entries while the logs are over their budget. One visit to a copy frees many, but none that came
    /// after it joined the line.
    pub fn trim_logs(&mut self) {
        const MOST_HELD_BACK: usize = 16;
        let (budget, mut held_back) = (self.env.options.log_bytes, 0);
        for visited in 0.. {
            if self.env.local.memory.log <= budget || held_back >= MOST_HELD_BACK {
                break;
            }
            if visited % PREFETCHED_ITEMS == 0 {
                let next = self
                    .retained
                    .iter()
                    .take(PREFETCHED_ITEMS)
                    .filter_map(|&(range, _)| self.replicas.get(range));
                let next: SmallVec<[_; PREFETCHED_ITEMS]> = next.collect();
                next.iter().for_each(|replica| prefetch::value(*replica));
                next.iter().for_each(|replica| replica.state.raft.log().prefetch_oldest());
            }
            let Some(&(range, joined_at)) = self.retained.front() else { break };
            let index = self.replicas.get(range).map_or(0, Replica::older_entries).min(joined_at);
            let is_overfull = self.env.local.memory.log > PINNED_LOG_FACTOR * budget;
            if !self.keep_missed(range, index, is_overfull) {
                break;
            }
            self.retained.pop_front();
            let Some(replica) = self.replicas.get_mut(range) else { continue };
            // A voter that lacks only a few entries must not need an image because the store cannot take them.
            let (held, log) = (replica.unwanted_through(), replica.state.raft.log());
            let is_spared = (log.base().index..index).contains(&held)
                && !is_overfull
                && log.weight() <= budget
                && !self.services.missed.takes(range, &self.env);
            held_back += usize::from(!replica.trim(if is_spared { held } else { index }) || is_spared);
            replica.books.is_retained = false;
            retain(&mut self.retained, replica);
            recount(&mut self.env, replica);
        }
    }

    /// Writes the copy's record, and sends its acknowledgment. Most calls come to no more than that.
    fn carry_out(&mut self, range: RangeId) {
        let Self { env, services, actions, .. } = self;
        let replica = self.replicas.get_mut(range).expect("it has just been called");
        recount(env, replica);
        retain(&mut self.retained, replica);
        let Replica { state, books, checker, .. } = replica;
        let me = state.raft.me();
        if !actions.given_up.is_empty() {
            services.keep_given_up(range, &mut actions.given_up, env);
        }
        // Before the promises below, which rest on it.
        if let Some(unwritten) = state.raft.take_unwritten().filter(|_| !env.local.is_replaying) {
            books.logged_at = services.wal.append_copy(range, me.copy, unwritten, state.raft.log());
            env.local.unsynced_bytes = books.logged_at - services.wal.synced;
            actions.duties.insert(Duty::Save);
        }
        let is_synced = books.logged_at <= services.wal.synced;
        let mut matched = checker.news(state, state.ahead.through.index);
        if let [.., Output::Send { to, term, message: RaftMessage::Appended { index, commit, ready }, .. }] =
            actions.raft[..]
        {
            let is_same = |(leader, it): &&mut (Seat, Matched<_>)| {
                (*leader, state.raft.term(), it.through) == (to, term, index)
            };
            if let Some((_, matched)) = matched.as_mut().filter(is_same) {
                matched.appended = Some((commit, ready));
                actions.raft.pop();
            } else if to == me {
                services.wal.hold_written(range, me.copy, Position { term, index });
                actions.raft.pop();
            }
        }
        let (term, latest) = (state.raft.term(), state.latest());
        if books.pinged.replace(latest.version) != Some(latest.version) {
            latest
                .members()
                .filter(|seat| seat.node != me.node)
                .for_each(|seat| env.peers.add_partner(seat.node));
        }
        let has_more = !actions.raft.is_empty() || !actions.list.is_empty();
        if has_more {
            carry_out_actions(replica, env, services, actions, &mut self.own_notes, &mut self.fault);
        }
        if let Some((leader, Matched { after, through, appended, ref confirmations })) = matched {
            let matched =
                Matched { after, through, appended, confirmations: confirmations.as_flattened().into() };
            let note = Note { range, from: me.copy, to: leader.copy, term, body: Usual::Matched(matched) };
            services.send(leader.node, &note, !is_synced);
        }
        services.scheduler.request(
            range,
            std::mem::take(&mut actions.duties),
            &mut replica.books.queued,
            env.now(),
        );
        env.local.background_reads = services.background.counts;
        env.local.has_unapplied = services.scheduler.waiting(Duty::Apply) > 0;
        if has_more || !self.spawned.is_empty() {
            self.take_over(range);
        }
    }

    #[cold]
    fn take_over(&mut self, range: RangeId) {
        let Spawned { children, absorbed, released, is_overruled } = std::mem::take(&mut self.spawned);
        self.released.extend(released.into_iter().map(|call| (range, call)));
        for upper in absorbed {
            // What the write-ahead log cannot explain of the upper half is now part of this copy.
            if self.replicas.state(upper).is_some_and(|copy| copy.raft.awaits_save()) {
                self.call(range, |replica, turn| replica.state.raft.request_save(&mut turn.out.raft));
            }
            self.bury(upper);
        }
        children.into_iter().for_each(|child| self.adopt(child));
        if is_overruled {
            self.start_over(range);
        }
        while let Some(note) = self.own_notes.pop_front() {
            self.deliver(Seat { node: self.env.me, copy: note.from }, note);
        }
    }
}

/// Puts the copy in line to be trimmed, if its log holds entries.
#[inline]
fn retain(retained: &mut VecDeque<(RangeId, Index)>, Replica { state, books, .. }: &mut Replica) {
    let log = state.raft.log();
    if !books.is_retained && log.last().index > log.base().index {
        books.is_retained = true;
        retained.push_back((state.range(), log.last().index));
    }
}

impl Services {
    #[inline]
    fn send(&mut self, to: ProcessId, note: &Note<impl Serialize>, must_wait: bool) {
        if must_wait { self.wal.hold(to, note) } else { self.outgoing.note(to, note) }
    }

    #[cold]
    fn keep_given_up(&mut self, range: RangeId, given_up: &mut Vec<GivenUp>, env: &Env) {
        for what in given_up.drain(..) {
            let kept = Kept { range, unix_ms: env.clock.unix_ms, what };
            self.keep.add(&kept, &mut *self.store, env);
            // A row is replaced by a checkpoint that also holds this, but an entry by the next record.
            if kept.what.series() == Series::Writes {
                self.wal.append(&Record::Kept(kept));
            }
        }
    }
}

#[cold]
fn carry_out_actions(
    Replica { state, books, .. }: &mut Replica,
    env: &mut Env,
    services: &mut Services,
    actions: &mut Actions,
    own_notes: &mut VecDeque<Note>,
    fault: &mut Option<DiskError>,
) {
    let (range, me, term, now) = (state.range(), state.raft.me(), state.raft.term(), env.now());
    let is_synced = books.logged_at <= services.wal.synced;
    let mut send = |services: &mut Services, to: Seat, term, body, after_sync: bool| {
        let note = Note { range, from: me.copy, to: to.copy, term, body };
        match after_sync && !is_synced {
            false if to.node == me.node => own_notes.push_back(note),
            must_wait => services.send(to.node, &note, must_wait),
        }
    };
    let dead_after_ms = env.limits().dead_after_ms;
    for output in actions.raft.drain(..) {
        match output {
            Output::Send { to, term, message, after_sync } => {
                send(services, to, term, Body::Raft(message), after_sync)
            }
            Output::Probe(node) => env.peers.probe(node),
            Output::Suspect(node) => env.peers.suspect(node),
            Output::Shun(node) => env.peers.shun(node, now, dead_after_ms),
            Output::Save => {
                books.saved_by = services.checkpoints.request();
                [Duty::Save, Duty::AwaitSave].into_iter().for_each(|duty| actions.duties.insert(duty));
            }
            Output::Altered(index) => _ = fault.get_or_insert(altered(range, index)),
            Output::FetchImage(_) | Output::Progress | Output::RecoveredAlone => {}
        }
    }
    for action in actions.list.drain(..) {
        match action {
            Action::Send(to, body) => send(services, to, term, body, false),
            Action::Promise(to, body) => send(services, to, term, body, true),
            Action::PromiseForNode(to, body) => {
                services.wal.hold(to.node, &Note { range, from: me.copy, to: to.copy, term, body })
            }
            Action::SendPiece(to, piece) => services.outgoing.piece(to, piece),
            Action::Respond(to, number, outcome) => services.outgoing.respond(to, number, outcome),
            Action::Probe(node) => env.peers.probe(node),
            Action::Shun(node) => env.peers.shun(node, now, dead_after_ms),
            Action::Report(report) => {
                if report.kind == Kind::WritesDropped {
                    services.keep.pin(range, &mut *services.store);
                    services.checkpoints.request();
                }
                env.chain.report(env.clock, *report)
            }
            Action::Refuse(from, denial) => env.chain.refuse(env.clock, from, denial),
            Action::Discard(span) => services.trash.add(span, now),
            Action::ForgetCached => {
                for space in countersign_kv::SPACES {
                    services.store.forget_cached(space, &countersign_kv::span_in(space, &state.shape().span));
                }
            }
            Action::NoteSkipped(span) => {
                env.local.skipped.retain(|old| !span.covers(old));
                env.local.skipped.push(span)
            }
            Action::MarkVersion(marked) => env.local.versions.mark(marked.0, &marked.1),
            Action::UnmarkVersion(dispute) => _ = env.local.versions.unmark(&dispute),
            Action::CaughtUp(bytes) => actions.stats.copied_bytes += bytes as u64,
            Action::AwaitIntake(lane) => services.intake.add(lane, range, state.healthy_voters(env)),
            Action::LogChecked => _ = services.wal.append(&Record::Checked { range, copy: me.copy }),
            Action::Refund(duty, cost) => services.scheduler.refund(duty, cost),
            Action::Halt(error) => _ = fault.get_or_insert(error),
        }
    }
}
