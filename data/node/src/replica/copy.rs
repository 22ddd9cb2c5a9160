//! Hands each of a copy's inputs to the job that it concerns.

use countersign_raft::{
    Index, NextTick, Output, Position, Raft, RaftMessage, Slice, SliceView, Term, Verdict,
};
use countersign_types::charter::Endorsed;
use countersign_types::command::Route;
use countersign_types::disk::{DiskError, Lsn, Store};
use countersign_types::dispute::{History, Settlement};
use countersign_types::order::{Ending, Seat, Shape, Statement, Step, Task};
use countersign_types::wire::client::{Basis, Outcome, Wanted};
use countersign_types::wire::image::{ImageNote, Offer, Piece};
use countersign_types::wire::replica::{Body, Matched, Usual, UsualRaft};
use countersign_types::{Millis, ProcessId, Version, prefetch};

use super::images::Images;
use super::leader::Leader;
pub use super::leader::Served;
use super::rest::Rest;
use super::scrubbing::Scrubbing;
use super::turn::{Child, Finished, Turn};
use crate::action::{Action, Actions};
use crate::burden::Hoard;
use crate::env::Env;
use crate::limits::*;
use crate::membership::consent::Consents;
use crate::membership::removal::Removal;
use crate::membership::verify::{EntryCheck, Sender};
use crate::memory::Footprint;
use crate::merge::absorb;
use crate::merge::candidate::Candidate;
use crate::merge::steps::Poster;
use crate::range::call::Call;
use crate::range::check::Checker;
use crate::range::query::{self, Query, Read};
use crate::range::state::{Applied, State, Verified};
use crate::range::tail::Tail;
use crate::range::{lookback, past};
use crate::scrub::comparison::Comparison;
use crate::scrub::versions::{self, Exchange};
use crate::split::Splits;
use crate::transfer::pace::Pace;
use crate::transfer::single_source::Wait;
use crate::trust::seconds::Seconds;
use crate::trust::{clock, lives};
use crate::work::budget::{Class, bytes_work};
use crate::work::scheduler::{Duties, Duty};

/// The larger jobs that no write needs are boxed, so that the others share fewer cache lines.
pub struct Replica {
    pub state: State,
    pub books: Books,
    leader: Option<Box<Leader>>,
    /// Requests that arrived between leaders.
    waiting: Vec<Call>,
    waiting_bytes: usize,
    pub checker: Checker,
    consents: Consents,
    removal: Box<Removal>,
    candidate: Box<Candidate>,
    poster: Poster,
    images: Images,
    tail: Tail,
    hoard: Hoard,
    rest: Option<Box<Rest>>,
    seconds: Seconds,
    comparison: Comparison,
    exchange: Exchange,
}

/// What the node notes about a copy, and keeps here to save a search.
#[derive(Default)]
pub struct Books {
    /// The scheduler's queues that it is in.
    pub queued: Duties,
    /// The end of its latest record in the write-ahead log.
    pub logged_at: Lsn,
    /// The checkpoint that it waits for.
    pub saved_by: u64,
    /// Its part of the node's totals.
    pub counted: Footprint,
    /// Its log is in line to be trimmed.
    pub is_retained: bool,
    /// The membership whose nodes the node pings.
    pub pinged: Option<Version>,
}

/// How a message's entries come, as in [`Sender`] and [`EntryCheck`].
#[derive(Default)]
struct Offered {
    is_author: bool,
    is_swamped: bool,
}

/// Its life, and its state as others see it.
impl Replica {
    pub fn new(state: State) -> Self {
        Self {
            state,
            books: Books::default(),
            leader: None,
            waiting: Vec::new(),
            waiting_bytes: 0,
            checker: Checker::default(),
            consents: Consents::default(),
            removal: Box::default(),
            candidate: Box::default(),
            poster: Poster::default(),
            images: Images::default(),
            tail: Tail::default(),
            hoard: Hoard::default(),
            rest: None,
            seconds: Seconds::default(),
            comparison: Comparison::default(),
            exchange: Exchange::default(),
        }
    }

    /// Takes note of what the map now says about the range.
    pub fn follow_map(&mut self, turn: &mut Turn) {
        let is_removed = self.removal.follow_map(&self.state, turn.env);
        self.state.raft.set_retiring(is_removed);
        if turn.env.chain.map().is_replaced(self.state.range()) {
            turn.env.local.partners.replaced.borrow_mut().insert(self.state.range());
        }
        // A map that did not know the range could not show whether its receipt is still owed.
        [Duty::Tick, Duty::Tell].into_iter().for_each(|duty| turn.out.need(duty));
    }

    /// Answers whoever waits for the copy, which is about to be dropped.
    pub fn close(&mut self, turn: &mut Turn) {
        self.leader.take().into_iter().for_each(|leader| leader.interrupt(turn));
        self.release_waiting(turn);
        self.state.raft.resign(turn.env, &mut turn.out.raft);
    }

    #[inline]
    pub fn footprint(&self) -> Footprint {
        let answers = self
            .leader
            .as_ref()
            .map_or(0, |it| it.writes.answers.bytes + it.results.bytes() + it.lookback.bytes);
        Footprint {
            log: self.state.raft.log().weight(),
            replies: self.state.summary.sessions.bytes_in_memory(),
            held: self.waiting_bytes + answers,
            taken: self.hoard.taken(),
            is_overdrawn: self.hoard.is_overdrawn(),
        }
    }

    pub fn is_dismissed(&self) -> bool {
        self.removal.is_confirmed()
    }

    pub fn is_pulling(&self) -> bool {
        self.images.is_pulling()
    }

    /// Its latest wait for a second source, of an image or of entries, for which operators have not signed.
    pub fn unsigned_wait(&self, env: &Env) -> Option<&Wait> {
        let waits = [self.images.unsigned_wait(&self.state, env), self.seconds.unsigned_wait(env)];
        waits.into_iter().flatten().max_by_key(|wait| wait.since_ms)
    }

    pub fn lacks_a_source(&self, env: &Env) -> bool {
        self.images.lacks_a_source(&self.state, env)
    }

    pub fn needs_intake(&self) -> bool {
        self.images.needs_intake()
    }

    pub fn has_successor(&self, env: &Env) -> bool {
        let better = self.leader.as_ref().and_then(|leader| leader.better_leader(&self.state, env));
        better.is_some() && self.state.raft.hears_majority(env)
    }

    /// The range's open snapshots, if it leads.
    pub fn open_snapshots(&self) -> &[countersign_types::snapshot::Listed] {
        let leader = self.leader.as_ref().filter(|_| self.state.summary.keeping.is_some());
        leader.map_or(&[], |leader| &leader.sweeper.open)
    }

    pub fn bytes_to_copy(&self, env: &Env) -> u64 {
        self.leader.as_ref().map_or(0, |leader| leader.driver.bytes_to_copy(&self.state, env))
    }

    /// What this copy has to tell the command log, if the map does not show it yet.
    pub fn statement(&self, env: &Env) -> Option<Statement> {
        let (summary, map) = (&self.state.summary, env.chain.map());
        let Shape { range, version, ref voters, .. } = summary.shape;
        if map.version(range)? >= version {
            let wish = self.leader.as_ref().and_then(|leader| leader.splits.wish(&summary.shape, env));
            let offer = || self.candidate.statement(&self.state, self.consents.busy_until, env);
            return wish.filter(|_| map.order(range).is_none()).or_else(offer);
        }
        let ending = summary.ending.clone().filter(|_| summary.shape.has_voter(env.me))?;
        let ordered = summary.steps.last()?.warrant.order.version;
        Some(Statement::Finished { range, ordered, version, voters: voters.clone(), ending })
    }

    /// A copy that takes an image from this one needs the entries after this index.
    pub fn pin(&self) -> Option<Index> {
        self.images.source.pin()
    }

    /// The last index that neither a voter nor the receiver of an image may ask for.
    pub fn unwanted_through(&self) -> Index {
        self.state.raft.held_by_all().min(self.pin().unwrap_or(Index::MAX))
    }

    /// The end of the entries to drop next: half of its log, or only a little if a voter may still ask for them.
    pub fn older_entries(&self) -> Index {
        let (base, last) = (self.state.raft.log().base().index, self.state.raft.log().last().index);
        self.unwanted_through().clamp(base + (last - base).div_ceil(16), base + (last - base).div_ceil(2))
    }

    /// Drops the applied entries through `index`. Returns false if some are not applied yet.
    pub fn trim(&mut self, index: Index) -> bool {
        let applied = self.state.applied();
        self.state.raft.trim(index.min(applied));
        index <= applied || index > self.state.raft.log().last().index
    }

    /// Asks for what a read needs outside the copy itself.
    #[inline]
    pub fn prefetch_for_read(&self) {
        self.leader.as_deref().into_iter().for_each(prefetch::value);
    }

    /// Asks for what a write needs outside the copy itself. Each `depth` reads what the one before it has asked for.
    #[inline]
    pub fn prefetch(&self, depth: usize) {
        let (copy, leader) = (&self.state, self.leader.as_deref());
        copy.ahead.prefetch(depth);
        if depth == 0 {
            copy.raft.prefetch();
            copy.summary.sessions.prefetch(false);
            leader.map_or_else(|| self.hoard.prefetch(), prefetch::value);
        } else if depth == 1 {
            copy.summary.sessions.prefetch(true);
            leader.into_iter().for_each(|leader| leader.writes.prefetch());
        }
    }
}

/// Requests.
impl Replica {
    pub fn serve(&mut self, call: &mut Call, turn: &mut Turn) -> Served {
        let raft = &mut self.state.raft;
        let worked = turn.env.budgets.total();
        let served = match &mut self.leader {
            Some(leader) => leader.serve(&mut self.state, call, turn).inspect(|served| {
                if matches!(served, Served::Write(_)) && !std::mem::replace(&mut call.is_counted, true) {
                    leader.splits.count_request(
                        call.command.route(),
                        turn.env.budgets.total() - worked,
                        turn.out,
                    );
                }
            }),
            None if raft.is_candidate() => Ok(Served::Wait),
            None => {
                raft.check_leader(turn.env, &mut turn.out.raft);
                Ok(Served::Refused(Outcome::NotLeader(raft.likely_leader(turn.env))))
            }
        };
        served.unwrap_or_else(|error| {
            // The node stops without sending anything.
            turn.out.push(Action::Halt(error));
            Served::Refused(Outcome::NotHere)
        })
    }

    /// Gives a claim or an opinion, if the copy is in a position to. Nothing that it does needs settling.
    pub fn read(
        &mut self,
        read: &Read,
        store: &mut dyn Store,
        env: &Env,
        out: &mut Actions,
    ) -> Result<Query, DiskError> {
        let copy = &self.state;
        match (read.wanted, &mut self.leader) {
            _ if !read.command.is_comparable() => Ok(Query::Unfit),
            (Wanted::Claim, Some(leader)) => leader.claim(copy, read, store, env, out),
            (Wanted::Opinion, None)
                if query::may_judge(copy)
                    && !countersign_kv::restore::refuses(&copy.summary.closed, read.command) =>
            {
                self.consents.note_request(env);
                query::opinion(copy, read, store, env)
            }
            _ => Ok(Query::Unfit),
        }
    }

    /// The basis on which it answers a read of these keys of one group, if nothing stands in the way.
    #[inline(always)]
    pub fn read_plainly(
        &mut self,
        wanted: Wanted,
        keys: &[&[u8]],
        work: usize,
        env: &Env,
        out: &mut Actions,
    ) -> Option<Basis> {
        let (copy, route) = (&self.state, Route::At(keys[0]));
        let index = match (wanted, &mut self.leader) {
            _ if !copy.holds(route) || !copy.summary.closed.is_empty() => return None,
            (Wanted::Claim, Some(leader)) if !Leader::pauses_reads(copy) && !leader.disputes.is_any(copy) => {
                leader.splits.count_request(route, work as u64, out);
                leader.writes.changed_at(copy, keys.iter().copied())
            }
            (Wanted::Opinion, None) if query::may_judge(copy) => {
                self.consents.note_request(env);
                copy.ahead.through.index
            }
            _ => return None,
        };
        Some(query::basis(copy, index, env))
    }

    /// Keeps a request until the copy can serve it, or knows who does.
    pub fn hold(&mut self, call: Call, Turn { env, out, .. }: &mut Turn) {
        if !env.may_hold(self.waiting_bytes, call.weight()) {
            return out.push(Action::Respond(call.from, call.ticket.number, Outcome::Overloaded));
        }
        self.waiting_bytes += call.weight();
        self.waiting.push(call.kept());
    }

    /// For a transaction that it has just been offered as the leader.
    pub fn look_back(&mut self, call: Call, turn: &mut Turn) {
        match &mut self.leader {
            Some(leader) => leader.lookback.ask(&self.state, call, turn.env, turn.out),
            None => turn.spawned.released.push(call),
        }
    }

    fn release_waiting(&mut self, turn: &mut Turn) {
        self.waiting_bytes = 0;
        turn.spawned.released.extend(std::mem::take(&mut self.waiting));
    }

    /// Ends a period of counting, and returns its requests a second.
    pub fn count_load(&mut self, elapsed_ms: Millis, Turn { env, out, .. }: &mut Turn) -> u32 {
        self.leader.as_mut().map_or(0, |leader| leader.splits.count_load(&self.state, elapsed_ms, env, out))
    }
}

/// Messages, duties and the results of tasks.
impl Replica {
    #[inline]
    pub fn handle_usual(&mut self, sender: (Seat, Term), body: &Usual, turn: &mut Turn) {
        match *body {
            Usual::Raft(UsualRaft::Append(ref slice)) => self.append(sender, slice, turn),
            Usual::Raft(UsualRaft::Appended { index, commit, ready }) => {
                self.state.raft.appended(sender, (index, commit, ready), turn.env, &mut turn.out.raft)
            }
            Usual::Matched(ref matched) => self.handle_matched(sender, matched, turn),
        }
    }

    #[inline]
    fn handle_matched(
        &mut self,
        (from, term): (Seat, Term),
        matched: &Matched<impl AsRef<[u8]>>,
        turn: &mut Turn,
    ) {
        let (raft, env) = (&mut self.state.raft, turn.env);
        if let Some((commit, ready)) = matched.appended {
            raft.appended((from, term), (matched.through, commit, ready), env, &mut turn.out.raft);
        }
        let is_current = raft.observe_term(term, env) && raft.leads();
        if let Some(leader) = self.leader.as_mut().filter(|_| is_current) {
            leader.writes.answers.note(from, matched);
        }
    }

    pub fn handle(&mut self, from: Seat, term: Term, body: Body, turn: &mut Turn) {
        let env = turn.env;
        match body {
            Body::Raft(RaftMessage::Append(slice)) => return self.append((from, term), &slice.view(), turn),
            Body::Raft(RaftMessage::Fetched { slice, last }) => {
                return self.take_fetched((from, term), &slice.view(), last, turn);
            }
            Body::Raft(message) => return self.step(from, term, message, turn),
            Body::Matched(matched) => return self.handle_matched((from, term), &matched, turn),
            Body::Image(note) => return self.handle_image(from, note, turn),
            Body::AskMissed { nonce, commit, last } => {
                return self.images.give_missed(&self.state, from, nonce, (commit, last), turn);
            }
            Body::Missed { nonce, slice } if self.images.expects_missed(from, nonce) => {
                return slice.expand().into_iter().for_each(|it| self.take_missed((from, term), &it, turn));
            }
            Body::AskListing(nonce, place) => {
                let task = self.images.source.list(from, nonce, *place, env);
                return turn.spawn(task, move |listing| Finished::Listed(from, Box::new(listing)));
            }
            Body::AskVersion(dispute) => {
                let task = versions::read(&self.state, *dispute, env);
                return turn.spawn(task, move |version| Finished::Version(from, Box::new(version)));
            }
            Body::Version(version) => {
                return self.exchange.handle(&self.state, from, *version, env, turn.out);
            }
            Body::AskHistory => return self.tell_history(from, turn),
            Body::History(history) => {
                self.tail.handle_history(&self.state, &history, turn.out);
                return;
            }
            _ if !self.state.raft.observe_term(term, env) => return,
            _ => self.follow_role(turn),
        }
        let is_from_leader = self.state.leader(env) == Some(from);
        match (body, &mut self.leader) {
            (Body::AskConsent { version, step, through }, _) if is_from_leader => {
                self.consent(from, (version, step, through), turn)
            }
            (Body::Consent { version, step, signature, rebuilt_at }, Some(leader)) => {
                // The consent is older than the verdict, or the verdict was lost.
                if let Some(index) = leader.driver.verdict_against(from.node, rebuilt_at) {
                    return turn.out.send(from, Body::Diverged { index });
                }
                leader.driver.add_consent(
                    (from.node, version, step),
                    signature,
                    self.consents.given.as_deref(),
                    env,
                );
                leader.drive(&mut self.state, &mut self.consents, turn);
            }
            (Body::AskElapsed(asked), _) if is_from_leader => {
                clock::sign(&mut self.state, from, *asked, env, turn.out)
            }
            (Body::Elapsed(signed), Some(leader)) => {
                leader.ticker.tick(&mut self.state, from, *signed, env, turn.out)
            }
            (Body::AskOutlived(asked), _) if is_from_leader => {
                lives::sign(&self.state, from, *asked, env, turn.out)
            }
            (Body::Outlived(signed), Some(leader)) => {
                leader.expiry.permit(&self.state, from, *signed, env, turn.out)
            }
            (Body::AskUnchanged(nonce, watches), None) if is_from_leader => {
                let through = lookback::answer(&self.state, watches, env, turn.out);
                turn.out.send(from, Body::Unchanged(nonce, through))
            }
            (Body::Unchanged(nonce, through), Some(leader)) => {
                turn.spawned.released.extend(leader.lookback.note(from.node, nonce, through, env))
            }
            (Body::Doubt(since), Some(_)) => Tail::log_doubt(&mut self.state, since, env, turn.out),
            (body, _) => self.scrubbing().handle(from, body, turn),
        }
    }

    /// These notes do not depend on the term, since they are about what is committed.
    fn handle_image(&mut self, from: Seat, note: ImageNote, turn: &mut Turn) {
        let (Self { state: copy, images, comparison, leader, .. }, env) = (self, turn.env);
        match note {
            ImageNote::Hold(hold) => {
                if let Some(leader) = leader.as_mut().filter(|_| !hold.is_check) {
                    leader.driver.note_pulled(copy, from, hold.pulled_bytes, env);
                    let is_hashing = images.source.offer(from, hold.nonce) == Offer::Hashing;
                    Pace::note_image(&mut leader.pace, copy, (from.node, hold), is_hashing, env);
                }
                images.handle_hold(copy, from, hold, turn)
            }
            ImageNote::HoldFor(asker, hold) if copy.raft.known_leader() == Some(from) => {
                comparison.handle_choice(hold, env, turn.out);
                images.handle_choice(copy, asker, hold, turn)
            }
            ImageNote::HoldFor(..) => {}
            ImageNote::Offer { nonce, commit, offer } => {
                comparison.handle_offer(copy, (from, nonce), (commit, offer), env, turn.out);
                images.handle_offer(copy, (from, nonce), (commit, offer), turn)
            }
            ImageNote::Pull { nonce, number } => {
                let task = images.source.read(from, nonce, number);
                turn.spawn(task, move |piece| Finished::Piece(from, Box::new(piece)))
            }
            ImageNote::Release { nonce, replayed } => {
                if let Some(leader) = leader
                    && Pace::note(&mut leader.pace, copy, from.node, replayed, env)
                {
                    leader.driver.credit(copy, from, env);
                }
                images.handle_release(copy, (from, nonce), replayed, turn)
            }
            ImageNote::Differ => leader.iter().for_each(|_| comparison.note_dissent(from.node, turn.out)),
        }
    }

    fn step(&mut self, from: Seat, term: Term, message: RaftMessage, turn: &mut Turn) {
        let raft = &self.state.raft;
        match &message {
            // A removed copy gets no entries to compare its own with, though a late note may have told it the term.
            RaftMessage::AskStatus { .. } if term < raft.term() || !raft.members().includes(from) => {
                self.tell_history(from, turn)
            }
            RaftMessage::Status { nonce, status } => {
                self.removal.handle_status(self.state.raft.me().copy, from, *nonce, status)
            }
            _ => {}
        }
        // None of these has entries.
        self.state.raft.step((from, term), message, |_, _| Verdict::Refuse, turn.env, &mut turn.out.raft);
    }

    fn take_fetched(&mut self, sender: (Seat, Term), slice: &SliceView, last: Position, turn: &mut Turn) {
        let env = turn.env;
        self.seconds.note_last(sender.0, last);
        let take = |raft: &mut Raft<_>, slice: &SliceView, check: &mut EntryCheck, out: &mut _| {
            let fetched = RaftMessage::Fetched { slice: slice.to_slice(), last };
            raft.step(sender, fetched, |shape, entry| check.check(shape, entry), env, out)
        };
        if self.take_entries(sender, slice, Offered::default(), turn, take) {
            self.state.raft.fall_behind(sender.0, &mut turn.out.raft);
        }
    }

    fn append(&mut self, sender @ (from, term): (Seat, Term), slice: &SliceView, turn: &mut Turn) {
        if !self.may_take(sender, slice, turn) {
            return;
        }
        let (env, copy) = (turn.env, &self.state);
        self.checker.repeat();
        if !slice.entries.is_empty() {
            self.consents.note_request(env);
        }
        // A full disk sits out while the others can commit without it. Otherwise the leader takes only deletes.
        let sits_out = env.local.disk_full
            && copy.has_room(env)
            && !(copy.needs_full_voters(env) && turn.store.usage().free_bytes > 0);
        let is_swamped = env.is_swamped(turn.store)
            || (copy.applied() < copy.raft.commit().index
                && copy.is_whole()
                && env.local.memory.log > PINNED_LOG_FACTOR * env.options.log_bytes)
            || sits_out;
        let offered = Offered { is_author: slice.after.term == term, is_swamped };
        let (last, mut rest) = (copy.raft.log().last(), None);
        let append = |raft: &mut Raft<_>, slice: &SliceView, check: &mut EntryCheck, out: &mut _| {
            let through = raft.append(sender, slice, |shape, entry| check.check(shape, entry), env, out);
            rest = through.zip(check.burden.refused).map(|(through, weight)| {
                let has_grown = raft.log().last() != last;
                Box::new(Rest { term, taken: (slice.after.index, through), weight, has_grown })
            });
        };
        let is_stuck = self.take_entries(sender, slice, offered, turn, append);
        self.rest = rest;
        // The deletes that it waits for may lie behind an entry that it has no room for.
        let is_left_behind = sits_out
            && !slice.entries.is_empty()
            && slice.commit > slice.after.index
            && self.state.raft.log().last() == slice.after;
        if is_stuck || (is_left_behind && self.images.wants_smaller(&self.state, env)) {
            self.state.raft.fall_behind(from, &mut turn.out.raft);
        }
        turn.out.decoded.prefetch(turn.store);
    }

    fn take_missed(&mut self, sender: (Seat, Term), slice: &Slice, turn: &mut Turn) {
        // A sender that has committed less may have a tail that was overruled itself.
        if slice.after.index <= slice.commit && !self.may_take(sender, &slice.view(), turn) {
            return;
        }
        let (env, before) = (turn.env, self.state.raft.commit().index);
        self.take_entries(sender, &slice.view(), Offered::default(), turn, |raft, slice, check, out| {
            raft.take_committed(sender, &slice.to_slice(), |shape, entry| check.check(shape, entry), env, out)
        });
        self.images.note_missed(&mut self.state, before, slice, turn);
    }

    /// Has Raft `take` a slice, with the check for its entries. Returns whether the copy is stuck at one.
    #[inline]
    fn take_entries(
        &mut self,
        (from, term): (Seat, Term),
        slice: &SliceView,
        Offered { is_author, is_swamped }: Offered,
        Turn { env, store, out, .. }: &mut Turn,
        take: impl FnOnce(&mut Raft<Verified>, &SliceView, &mut EntryCheck, &mut Vec<Output>),
    ) -> bool {
        let seconded = self.seconds.seconded(&self.state, from, slice, env, out);
        let times = clock::StatedTimes::of(&self.state);
        let (leeway, raft) = (self.seconds.leeway(&self.state, env), &mut self.state.raft);
        // Without a leader nothing is committed before the copy has the whole of the best log, and can vote.
        let may_commit = raft.log().last().term == term && raft.following(*env).is_some();
        let burden = self.hoard.burden((from.node, slice.commit), may_commit, *store, env);
        let mut check = EntryCheck {
            from: Sender { node: from.node, is_author, is_seconded: seconded.is_some() },
            own: self.consents.given.as_deref(),
            is_swamped,
            is_stuck: false,
            needs_second: false,
            leeway,
            times,
            env,
            out: &mut out.list,
            decoded: &mut out.decoded,
            burden,
        };
        take(raft, seconded.as_ref().unwrap_or(slice), &mut check, &mut out.raft);
        self.hoard.add(from.node, raft.log(), &check.burden);
        out.work += check.burden.work;
        check.decoded.end_at(raft.log().last().index);
        let EntryCheck { is_stuck, needs_second, .. } = check;
        is_stuck || (needs_second && self.seconds.note_refused(&mut self.state, from, slice, env, out))
    }

    /// Not before it has kept what the slice would replace, and not if it has committed any of that.
    #[inline]
    fn may_take(&mut self, sender: (Seat, Term), slice: &SliceView, turn: &mut Turn) -> bool {
        let is_overruled = self.tail.is_overruled_by(&self.state, sender, slice, turn.out);
        if is_overruled == Some(true) && !self.images.is_past_catching_up() {
            // Only an image on which the voters agree can show that the sender is right.
            self.state.raft.fall_behind(sender.0, &mut Vec::new());
            self.images.want(&mut self.state, turn);
        }
        is_overruled == Some(false)
    }

    /// Whether it may be about to apply a split, which would bring the child its data.
    pub fn is_catching_up(&self) -> bool {
        let copy = &self.state;
        !copy.raft.is_ready() || self.is_pulling() || copy.applied() < copy.raft.commit().index
    }

    /// Gives up its turn to take an image. It asks again in due course.
    pub fn postpone_pull(&mut self, turn: &mut Turn) {
        self.images.abandon(&mut self.state, turn);
    }

    /// Sets aside the entries that the range went on without. Returns false if some are left to keep.
    pub fn handle_history(&mut self, history: &History, turn: &mut Turn) -> bool {
        self.tail.handle_history(&self.state, history, turn.out)
    }

    fn tell_history(&self, to: Seat, turn: &mut Turn) {
        turn.out.send(to, Body::History(Box::new(self.state.summary.history.clone())));
    }

    pub fn pull(&mut self, turn: &mut Turn) {
        self.images.pull(&mut self.state, turn);
    }

    /// Returns the bytes taken in. `is_blocked` says that another copy here still owns some of the keys.
    pub fn handle_piece(
        &mut self,
        from: ProcessId,
        piece: Piece,
        is_blocked: bool,
        turn: &mut Turn,
    ) -> usize {
        let (bytes, is_first) = (piece.items.len(), piece.summary.is_some());
        let is_taken =
            self.images.handle_piece((&mut self.state, &mut self.tail), (from, piece), is_blocked, turn);
        if is_first {
            self.follow_map(turn);
        }
        if is_taken { bytes } else { 0 }
    }

    pub fn settle_disputes(&mut self, settlement: &Endorsed<Settlement>, Turn { env, out, .. }: &mut Turn) {
        self.leader
            .iter_mut()
            .for_each(|leader| leader.disputes.settle(&mut self.state, settlement, env, out));
    }

    fn consent(&mut self, leader: Seat, (version, step, through): (Version, Step, Index), turn: &mut Turn) {
        let (Turn { env, out, .. }, copy) = (turn, &self.state);
        // One change at a time: the step before must be applied, and no other under way.
        let is_caught_up = copy.shape().version == version && copy.is_settled() && copy.applied() >= through;
        self.consents.is_fit_to_merge =
            copy.is_checked() && self.candidate.is_fit(copy, self.consents.busy_until, env) != Some(false);
        if is_caught_up && let Some(signature) = self.consents.give(copy, step, env, out) {
            // To absorb is to promise that the other range's copy is frozen for good, and to freeze that the order is kept.
            let promise = if matches!(step, Step::Absorb | Step::Freeze) {
                Action::PromiseForNode
            } else {
                Action::Promise
            };
            out.push(promise(
                leader,
                Body::Consent { version, step, signature, rebuilt_at: copy.consistent_at },
            ));
        }
    }

    /// Does a duty that the copy asked for. Returns false if it no longer applies.
    pub fn perform(&mut self, duty: Duty, turn: &mut Turn) -> bool {
        let (env, copy) = (turn.env, &mut self.state);
        match (duty, &mut self.leader) {
            (Duty::Tick | Duty::TickLater | Duty::TickForNotice, _) => self.tick(turn),
            (Duty::Flush, _) => copy.raft.flush(env, turn),
            (Duty::Apply, _) => {
                self.check(turn);
                self.apply(turn);
            }
            (Duty::Scrub, Some(_)) => {
                turn.out.need(Duty::Scrub);
                self.comparison.earn(copy, turn.store.usage().row_bytes, env, turn.out);
            }
            (Duty::Survey, Some(leader)) => turn.spawn(leader.splits.survey(copy, env), Finished::Surveyed),
            (Duty::ConsiderMerge, _) => self.candidate.consider(copy, env, turn.out),
            (Duty::Gauge, _) => turn.spawn(self.candidate.read(env), Finished::Gauged),
            (Duty::Survey, None) => turn.spawn(self.consents.measure(env), Finished::Gauged),
            (Duty::CheckExpiry, Some(leader)) => {
                leader.ticker.ask_if_due(copy, true, env, turn.out);
                leader.sweeper.begin_if_due(env, turn.out);
                leader.expiry.begin_if_due(copy, env, turn.out)
            }
            (Duty::SweepPast, Some(leader)) => {
                let task = leader.sweeper.read(copy, clock::now(copy, env), turn.store, env, turn.out);
                let tenure = leader.tenure();
                turn.spawn(task, move |swept| Finished::Swept(tenure, swept));
            }
            (Duty::Expire, Some(leader)) => {
                let (task, tenure) = (leader.expiry.read(copy, env, turn.out), leader.tenure());
                turn.spawn(task, move |expired| Finished::Expired(tenure, expired));
            }
            (Duty::HandOver, Some(leader)) => leader.give_way(copy, true, turn),
            (Duty::AdmitMove, Some(_)) => turn.out.need(Duty::StartMove),
            (Duty::StartMove, Some(leader)) => {
                leader.driver.may_start = true;
                leader.drive(copy, &mut self.consents, turn);
            }
            _ => return false,
        }
        true
    }

    fn tick(&mut self, turn: &mut Turn) {
        let env = turn.env;
        self.seconds.tick(&mut self.state, env, turn.out);
        self.state.raft.tick(env, &mut turn.out.raft);
        self.removal.tick(env, turn.out);
        self.images.tick(&mut self.state, turn);
        self.comparison.tick(&mut self.state, self.images.is_pulling(), env, turn.out);
        self.exchange.tick(&self.state, env, turn.out);
        self.tail.tick(&self.state, env, turn.out);
        if let Some(leader) = &mut self.leader {
            Tail::give_up_answers(&mut self.state, &mut leader.writes.answers, env, turn.out);
            leader.drive(&mut self.state, &mut self.consents, turn);
            leader.is_outvoted = self.comparison.is_outvoted(&self.state, env);
            leader.is_comparing = self.comparison.is_suspicious();
            leader.give_way(&mut self.state, false, turn);
            leader.ticker.ask_if_due(&mut self.state, false, env, turn.out);
            leader.writes.answers.tick(self.state.applied(), env, turn.out);
            leader.lookback.tick(&mut turn.spawned.released, env, turn.out);
            leader.results.tick(&self.state, env, turn.out);
            leader.disputes.tick(&self.state, self.comparison.is_suspicious(), env, turn.out);
        } else if let Some((order, _)) = self.state.open_order(env) {
            if self.state.raft.following(env).is_some() {
                self.state.raft.check_leader(env, &mut turn.out.raft);
            } else if let Task::Move { add: Some(seat), .. } = order.task {
                // Its fellows need to know whether it is cut off from the destination too.
                turn.out.push(Action::Probe(seat.node));
            }
            turn.out.need(Duty::TickLater);
        }
    }

    pub fn finish(&mut self, finished: Finished, turn: &mut Turn) {
        let (env, copy) = (turn.env, &mut self.state);
        match (finished, &mut self.leader) {
            (Finished::HashedImage(hashed), leader) => {
                leader
                    .iter_mut()
                    .zip(copy.shape().learner)
                    .for_each(|(it, seat)| it.driver.credit(copy, seat, env));
                self.images.note_hashed(copy, hashed, turn)
            }
            (Finished::Piece(to, piece), _) => {
                self.images.source.finish_reading(to, piece.nonce);
                env.budgets.charge(Class::Upkeep, bytes_work(piece.items.len()));
                turn.out.push(Action::SendPiece(to.node, piece));
            }
            (Finished::Missed { to, nonce, asked, stored }, _) => {
                self.images.send_missed(copy, to, nonce, asked, stored, turn)
            }
            (Finished::Compared(compared), _) => self.images.install(copy, compared, turn),
            (Finished::Listed(to, listing), _) => {
                self.images.source.finish_reading(to, listing.nonce);
                env.budgets.charge(Class::Upkeep, listing.rows.len());
                turn.out.send(to, Body::Listing(listing));
            }
            (Finished::Surveyed(surveyed), Some(leader)) => {
                if let Some(counts) = leader.splits.finish_piece(copy, surveyed, env, turn.out) {
                    (copy.summary.surveyed_bytes, copy.summary.written_bytes) = counts;
                }
            }
            (Finished::Expired(tenure, expired), Some(leader)) if tenure == leader.tenure() => {
                leader.delete_expired(copy, expired, turn)
            }
            (Finished::Swept(tenure, swept), Some(leader)) if tenure == leader.tenure() => {
                leader.delete_past(copy, swept, turn)
            }
            (Finished::Surveyed(_) | Finished::Expired(..) | Finished::Swept(..), _) => {}
            (Finished::Gauged(gauged), _) => {
                self.consents.note_measured(&gauged, turn.out);
                self.candidate.finish(copy, &gauged, env, turn.out);
                self.images.note_gauged(copy, &gauged, turn);
            }
            (Finished::Fetched(fetched), _) => self.checker.handle_fetched(fetched),
            (Finished::Version(to, version), _) => turn.out.send(to, Body::Version(version)),
            (Finished::TurnedDown(rows), _) => turn.out.given_up.extend(rows),
            (Finished::Queried(queried), _) => self.scrubbing().handle_read(queried, turn),
        }
    }

    fn scrubbing(&mut self) -> Scrubbing<'_> {
        let Self { state: copy, comparison, leader, .. } = self;
        Scrubbing { copy, comparison, leader: leader.as_deref_mut() }
    }
}

/// What follows from any call.
impl Replica {
    /// Brings the jobs into line with Raft, applies what is committed, and asks for the next call. Every write comes
    /// through here several times, so each job is asked only if a field that is at hand says that it has work.
    pub fn settle(&mut self, turn: &mut Turn) {
        while let Some((node, index)) = turn.out.diverged.pop() {
            self.leader.iter_mut().for_each(|leader| leader.driver.void_consent(node, index));
        }
        self.follow_role(turn);
        self.check(turn);
        // Copies that have waited go first.
        if self.state.has_unapplied() && !turn.env.local.has_unapplied {
            self.apply(turn);
        }
        if turn.out.raft.iter().any(|output| !matches!(output, Output::Send { .. })) {
            self.follow_outputs(turn);
        }
        let env = turn.env;
        if let Some(leader) = &mut self.leader {
            leader.writes.hasten_listing(&mut self.state, env, turn.out);
            leader.writes.answers.release(&self.state, env, turn.out, turn.outgoing);
        }
        if !self.waiting.is_empty() {
            self.review_waiting(turn);
        }
        self.poster.post(&self.state, env);
        let raft = &self.state.raft;
        // A leader wants no earlier tick than this one, unless it is handing over.
        if !(raft.leads() && self.books.queued.contains(Duty::TickLater)) || raft.is_transferring() {
            match raft.next_tick(env) {
                NextTick::Soon => turn.out.need(Duty::Tick),
                NextTick::Later => turn.out.need(Duty::TickLater),
                NextTick::ForNotice => turn.out.need(Duty::TickForNotice),
                NextTick::Never => {}
            }
        }
        if raft.needs_flush() {
            turn.out.need(Duty::Flush);
        }
        if self.state.has_unapplied() {
            turn.out.need(Duty::Apply);
        }
        self.hoard.release(self.state.applied(), raft.log());
        self.rest.take_if(|rest| rest.ask(&self.state, &self.hoard, turn));
    }

    #[cold]
    fn follow_outputs(&mut self, turn: &mut Turn) {
        let (mut has_progressed, mut origin) = (false, None);
        for output in &turn.out.raft {
            match *output {
                Output::FetchImage(source) => origin = Some(source),
                Output::RecoveredAlone => {
                    self.tail.doubt(&self.state);
                    turn.out.duties.insert(Duty::TickLater);
                }
                Output::Progress => has_progressed = true,
                _ => {}
            }
        }
        if let Some(origin) = origin.filter(|_| !self.images.is_pulling()) {
            self.images.fetch_from(&mut self.state, origin, turn);
        }
        if let Some(leader) = self.leader.as_mut().filter(|_| has_progressed) {
            leader.drive(&mut self.state, &mut self.consents, turn);
            self.check(turn);
        }
    }

    #[cold]
    fn review_waiting(&mut self, turn: &mut Turn) {
        let (env, copy) = (turn.env, &self.state);
        let is_paused = || copy.raft.leads() && Leader::pauses_writes(copy) && copy.raft.hears_majority(env);
        if self.leader.as_ref().is_some_and(|leader| leader.holds_changes(copy, env)) {
            turn.out.need(Duty::Tick);
        } else if !copy.raft.is_candidate() && !is_paused() {
            self.release_waiting(turn);
        }
    }

    #[inline]
    fn follow_role(&mut self, turn: &mut Turn) {
        if self.leader.as_ref().map(|leader| leader.term)
            != self.state.raft.leads().then(|| self.state.raft.term())
        {
            self.change_role(turn);
        }
    }

    #[cold]
    fn change_role(&mut self, turn: &mut Turn) {
        if let Some(deposed) = self.leader.take() {
            self.tail.note_deposed(deposed.term, &deposed.writes.answers);
            deposed.interrupt(turn);
            turn.out.need(Duty::Tick);
        }
        self.leader = self.state.raft.leads().then(|| Box::new(Leader::new(&self.state, turn)));
    }

    #[inline]
    fn check(&mut self, turn: &mut Turn) {
        let copy = &mut self.state;
        if copy.ahead.through == copy.raft.log().last() && copy.is_whole() && !turn.env.local.is_replaying {
            return;
        }
        match self.checker.check(copy, turn.store, turn.env, turn.out) {
            Ok(fetch) => turn.spawn(fetch, Finished::Fetched),
            Err(error) => turn.out.push(Action::Halt(error)),
        }
        self.state.ahead.note_stop();
        turn.out.decoded.clear();
    }

    fn apply(&mut self, turn: &mut Turn) {
        while self.state.has_unapplied() {
            turn.out.need(Duty::Save);
            if !self.state.is_settled() && absorb::lacks_partner(&self.state, turn.env) {
                return self.state.raft.discard_data(turn.env, &mut turn.out.raft);
            }
            let stop = self.images.source.next_stop();
            match self.state.apply(stop, turn.store, turn.env, turn.out) {
                Some(Applied::Step(child)) => self.follow_step(child, turn),
                Some(Applied::Failed(error)) => return turn.out.push(Action::Halt(error)),
                Some(Applied::Query(query)) => self.scrubbing().read(query, turn),
                Some(Applied::Dispute(step)) => self.scrubbing().follow_dispute(&step, turn),
                Some(Applied::Tick { elapsed, is_leap }) => {
                    clock::apply(&mut self.state, elapsed, is_leap, turn.env, turn.out)
                }
                Some(Applied::Purge) => turn.out.acts.extend(crate::acts::last_purge(&self.state)),
                None if self.state.has_unapplied() && self.state.applied() < stop => return,
                None => {}
            }
            self.images.freeze(&mut self.state, turn);
            if self.checker.may_go_on(&self.state) {
                self.check(turn);
            }
        }
    }

    fn follow_step(&mut self, child: Option<Shape>, turn: &mut Turn) {
        let shapes = child.iter().chain([self.state.shape()]);
        shapes.filter(|_| !turn.env.local.is_replaying).for_each(|shape| log_membership(shape, turn.env));
        match absorb::finish(&mut self.state, turn.store, turn.env, turn.out) {
            Ok(Some(upper)) => {
                turn.spawned.absorbed.push(upper);
                self.leader.iter_mut().for_each(|leader| leader.follow_merge(&self.state));
            }
            Ok(None) => {}
            Err(error) => turn.out.push(Action::Halt(error)),
        }
        if let Some(shape) = child {
            if let Err(error) = past::copy_list(&self.state.shape().span, &shape.span, turn.store) {
                turn.out.push(Action::Halt(error));
            }
            let (mut state, parent) = (self.state.split_off(shape, turn.env), &self.state.summary);
            if let Some(split) = parent.steps.last() {
                past::pass_on_dispute(parent, &mut state.summary, &split.warrant, turn.env, turn.out);
            }
            turn.spawned.children.push(Child { state, awaits_save: self.state.raft.awaits_save() });
            // The old measurements are of another span.
            self.leader.iter_mut().for_each(|leader| leader.splits = Splits::default());
            turn.out.need(Duty::CountLoad);
        } else if matches!(self.state.summary.ending, Some(Ending::Abandoned { .. })) {
            self.leader.iter_mut().for_each(|leader| leader.splits.forget_wish(turn.out));
        }
        self.follow_map(turn);
    }
}

/// Logs a committed membership, so that its history can be checked from outside.
fn log_membership(shape: &Shape, env: &Env) {
    let describe = |seat: &Seat| format!("{}:{}", env.chain.charter().name(seat.node), seat.copy.0);
    let voters: Vec<_> = shape.voters.iter().map(describe).collect();
    let learner = shape.learner.as_ref().map(describe).unwrap_or_default();
    let (range, version) = (shape.range.0, shape.version);
    tracing::info!(range, version, voters = voters.join(","), learner, "membership committed");
}
