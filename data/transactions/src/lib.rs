//! Runs a command whose keys have several tags as one atomic step, as a client of a router. It does no I/O.
//!
//! The [`Driver`] locks the cold keys, and then has the range of the hottest key run the whole command as one ordinary
//! write. That write is the commit. So a busy account is never locked, and the client waits for two rounds:
//!
//! ```text
//! other tags:   Lock ──┐                 ┌──> Finish ──┐
//! the home:            └──> Decide ──> reply           └──> Forget
//! ```
//!
//! Ranges never talk to each other. Each step is a sealed write, and the driver takes the next only on a reply that two
//! copies have confirmed. The driver keeps nothing on disk. If it dies, the leaders name what it has left to another
//! driver, which asks the home to `Resolve` it.
//!
//! - `plan` divides a command into steps, and `heat` chooses its home.
//! - `gate` holds a command back until its nodes' `window`s have room, or until `waits` has it refused.
//! - `jams` gathers the commands whose keys are fought over, and `echoes` spares it needless recoveries.
//! - `attempt` takes the steps of a `call`, which is one command, or several that have met in `lines`. Wide ones take `turns`.
//! - `fates` says what each of those gets when they fail together.
//! - `decisions` puts several attempts' commits in one entry, and `doubts` keeps those whose fate is unknown.
//! - `reading` answers a command that only reads, without any of those, and `parts` divides it among ranges.
//! - The `locks` module of the `kv` crate says what each step does in its range.

mod attempt;
mod call;
mod decisions;
mod doubts;
mod echoes;
mod fates;
mod gate;
mod heat;
mod jams;
mod limits;
mod lines;
mod parts;
mod plan;
mod points;
mod reading;
mod timing;
mod turns;
mod waits;
mod window;

use std::collections::{BTreeMap, VecDeque};

use countersign_types::command::{Command, Route};
use countersign_types::encoded::EncodedReply;
use countersign_types::spent::Phase;
use countersign_types::transaction::{Ask, Name, Since};
use countersign_types::wire::transactions::Hint;
use countersign_types::{Bytes, Failure, Feature, Millis, Now, ProcessId, RangeId};
use slab::Slab;

use attempt::{Agenda, Attempt, Next, Purpose};
use call::{Call, Client};
use decisions::{Decisions, Trip};
use doubts::Doubts;
use echoes::Echoes;
use fates::Fate;
use gate::{Gate, Kind, Sent, Work};
use heat::Heat;
use jams::Jams;
pub use limits::FORSAKEN_MS;
use limits::*;
use lines::Lines;
pub use plan::is_across;
use points::Points;
use reading::{Progress, Reading};
pub use timing::Timing;
use waits::Waits;

/// What a driver needs of its router.
pub trait Ranges {
    /// The command runs once at most. One result must follow under `request`, within about `patience_ms`.
    fn submit(&mut self, now: Now, request: u32, command: Command, patience_ms: Millis);

    /// Whether the range that holds this key seems to have no leader.
    fn is_doubted(&self, key: &[u8]) -> bool;

    /// The node that a request for this key would go to.
    fn leader_of(&self, key: &[u8]) -> Option<ProcessId>;

    /// Where the router's map puts a key. It may be out of date.
    fn range_of(&self, key: &[u8]) -> RangeId;

    /// A reader's key may not.
    fn may_lock(&self) -> bool;

    /// By the charter that the router has.
    fn has(&self, feature: Feature) -> bool;
}

/// Totals since the driver began.
#[derive(Clone, Debug, Default)]
pub struct Counters {
    pub commands: u64,
    /// Attempts beyond the first of each command.
    pub retries: u64,
    /// The times that it has resolved a transaction on a leader's hint.
    pub recoveries: u64,
    /// Reads that took locks, since their keys kept changing.
    pub locked_reads: u64,
    /// The rounds of all reads.
    pub read_rounds: u64,
    /// The commands that have had to wait for room at a node, and those that were refused before they began.
    pub held_back: u64,
    pub shed: u64,
}

/// What waits for a request's result.
enum Request {
    Step {
        attempt: usize,
        purpose: Purpose,
    },
    Finish(Finish),
    Read {
        reading: usize,
        part: usize,
    },
    Decisions {
        attempts: Vec<usize>,
        trip: Trip,
    },
    /// With the home. An outcome that is never forgotten grows old, and its leader names it again.
    Forget(Bytes, Vec<Name>),
}

/// Locks that it failed to free would stay until their leader named them, so it is kept to be sent again.
struct Finish {
    attempt: usize,
    command: Command,
    tries: u8,
}

/// A command across tags, as its caller gave it.
pub struct Submitted {
    pub tag: u64,
    pub command: Command,
    pub is_batch: bool,
    pub since_ms: Millis,
    pub patience_ms: Millis,
}

#[derive(Default)]
pub struct Driver {
    /// How far its host's date is ahead of the cluster's.
    pub date_error_ms: i64,
    pub timing: Timing,
    id: u64,
    is_background: bool,
    /// The wide reads that need locks, which its host is to run in the background.
    wide_reads: VecDeque<Submitted>,
    last_number: u64,
    last_since: Since,
    heat: Heat,
    attempts: Slab<Attempt>,
    /// Its own attempts, and those that it is clearing away. A hint may name a false home, so those go by both.
    driven: BTreeMap<Name, usize>,
    recovering: BTreeMap<(Bytes, Name), usize>,
    gate: Gate,
    lines: Lines,
    jams: Jams,
    waits: Waits,
    decisions: Decisions,
    doubts: Doubts,
    echoes: Echoes,
    /// The calls whose next attempts are about to begin, each with the line at whose head it is.
    due: VecDeque<(Box<Call>, Option<u64>)>,
    /// The lines whose wide heads have left, and when. To make the next takes long, so their last steps are sent first.
    vacated: Vec<(u64, Millis)>,
    /// Those that are due at the next review.
    paused: VecDeque<(Box<Call>, Option<u64>)>,
    readings: Slab<Reading>,
    points: Points,
    /// The readings that try again at the next review, and when the last one was.
    resting: Vec<usize>,
    reviewed_ms: Millis,
    requests: Slab<(Request, Option<Sent>)>,
    /// Those that go again at the next review.
    unfinished: Vec<Finish>,
    /// The outcomes that each home is to forget, and since when the first has waited.
    finished: (BTreeMap<Bytes, Vec<Name>>, Millis),
    /// Those, until their homes have answered or this time has come. To heed a slow home's hints of them would bring it three more entries for each.
    forgetting: foldhash::HashMap<Name, Millis>,
    next: Vec<Next>,
    done: VecDeque<(u64, Result<EncodedReply, Failure>)>,
    counters: Counters,
}

impl Driver {
    /// `id` must differ from that of every other driver that the cluster has had, since it names transactions.
    pub fn new(id: u64) -> Self {
        Self { id, ..Self::default() }
    }

    /// One whose host holds its requests back. It asks for all of an attempt's locks in one round.
    pub fn for_background(id: u64) -> Self {
        Self { is_background: true, ..Self::new(id) }
    }

    pub fn id(&self) -> u64 {
        self.id
    }

    /// Whether one of its own attempts still wants its locks. `None` if nothing is left of it.
    pub fn is_locking(&self, name: Name) -> Option<bool> {
        self.driven.get(&name).map(|&place| self.attempts[place].is_locking())
    }

    /// A read that it has given up, and will not answer. Its locks would hold up many payments.
    pub fn poll_wide_read(&mut self) -> Option<Submitted> {
        self.wide_reads.pop_front()
    }

    /// Takes on such reads, as one transaction. If they are several, they must be within the limits on one together.
    pub fn submit_with_locks(&mut self, ranges: &mut impl Ranges, now: Now, reads: Vec<Submitted>) {
        let mut members = Vec::from_iter(reads.into_iter().map(|it| {
            let patience_ms = (it.since_ms + it.patience_ms).saturating_sub(now.steady_ms);
            (self.client(now, (it.tag, patience_ms), &it.command, it.is_batch), it.command)
        }));
        if members.len() == 1
            && let Some((client, command)) = members.pop()
        {
            return self.submit_locking(ranges, now, client, command);
        }
        let home = countersign_types::keys::group(key_of(&members[0].1)).into();
        let members = members.into_iter().map(|(client, command)| (client, command.ops().to_vec()));
        self.enter(ranges, now, Work::Call(Call::of(members.collect(), &home, &self.heat)));
        self.begin(ranges, now);
    }

    /// Takes on a [`Command::One`] or a [`Command::Atomic`]. One result follows under `tag`, within about `patience_ms`.
    pub fn submit(&mut self, ranges: &mut impl Ranges, now: Now, caller: (u64, Millis), command: Command) {
        self.take_on(ranges, now, caller, command, false);
    }

    /// The same for several commands that the caller has joined. After [`Failure::Invalid`] it should send them apart.
    pub fn submit_batch(
        &mut self,
        ranges: &mut impl Ranges,
        now: Now,
        caller: (u64, Millis),
        command: Command,
    ) {
        self.take_on(ranges, now, caller, command, true);
    }

    fn take_on(
        &mut self,
        ranges: &mut impl Ranges,
        now: Now,
        (tag, patience_ms): (u64, Millis),
        command: Command,
        is_batch: bool,
    ) {
        self.counters.commands += 1;
        if self.driven.len() + self.waiting() + self.readings.len() >= MAX_TRANSACTIONS {
            return self.done.push_back((tag, Err(Failure::Overloaded)));
        }
        let client = self.client(now, (tag, patience_ms), &command, is_batch);
        if command.writes() || command.ops().is_empty() {
            return self.submit_locking(ranges, now, client, command);
        }
        let point_of = |range| self.points.recent(range, now.steady_ms);
        match Reading::new(client, command, |key| ranges.range_of(key), point_of) {
            Ok(reading) => self.enter(ranges, now, Work::Reading(reading.into())),
            Err(reason) => self.done.push_back((tag, Err(Failure::Invalid(reason)))),
        }
    }

    fn client(
        &mut self,
        now: Now,
        (tag, patience_ms): (u64, Millis),
        command: &Command,
        is_batch: bool,
    ) -> Client {
        // An age that followed the numbers, or kept a date that was once wrong, would lose every conflict.
        let since = now.unix_ms.saturating_sub_signed(self.date_error_ms).saturating_mul(1_000);
        let is_in_order = (since..since.saturating_add(MOST_AGES_AHEAD)).contains(&self.last_since);
        self.last_since = if is_in_order { self.last_since + 1 } else { since };
        let ops = if let Command::Atomic { ops, .. } = command { Some(ops.len()) } else { None };
        let deadline_ms = now.steady_ms.saturating_add(patience_ms);
        Client {
            tag,
            ops,
            since: self.last_since,
            deadline_ms,
            patience_ms,
            is_batch,
            takes_turns: false,
            has_met_overload: false,
        }
    }

    /// Takes the result of one of its requests.
    pub fn absorb(
        &mut self,
        ranges: &mut impl Ranges,
        now: Now,
        request: u32,
        result: Result<EncodedReply, Failure>,
    ) {
        let decode = |result: Result<EncodedReply, _>| result?.decode().ok_or(Failure::Unknown);
        let (request, sent) = self.requests.remove(request as usize);
        sent.into_iter().for_each(|sent| self.gate.note_result(sent, result.is_ok(), now));
        let waiting = match &request {
            Request::Step { attempt, .. } => std::slice::from_ref(attempt),
            Request::Decisions { attempts, .. } => attempts,
            _ => &[],
        };
        for call in waiting.iter().filter_map(|&it| self.attempts[it].call_after_round(result.is_ok())) {
            self.timing.end_round(&call.clients, now.steady_ms);
        }
        let may_pass = |failure: &Failure| failure.is_transient() || *failure == Failure::Unknown;
        match request {
            Request::Finish(finish)
                if finish.tries < FINISH_TRIES && result.as_ref().is_err_and(may_pass) =>
            {
                self.attempts[finish.attempt].has_failed = true;
                self.unfinished.push(finish);
            }
            Request::Finish(Finish { attempt, .. }) => {
                let agenda = &mut Agenda { next: &mut self.next, now_ms: now.steady_ms };
                self.attempts[attempt].absorb(Purpose::Finish, decode(result), agenda);
                self.carry_out(ranges, now, attempt);
            }
            Request::Step { attempt, purpose } => {
                let agenda = &mut Agenda { next: &mut self.next, now_ms: now.steady_ms };
                self.attempts[attempt].absorb(purpose, decode(result), agenda);
                self.carry_out(ranges, now, attempt);
            }
            Request::Decisions { attempts, trip } => {
                self.decisions.note_result(trip, now.steady_ms);
                for (result, attempt) in
                    decisions::results(attempts.len(), decode(result)).into_iter().zip(attempts)
                {
                    let agenda = &mut Agenda { next: &mut self.next, now_ms: now.steady_ms };
                    self.attempts[attempt].absorb(Purpose::Decide { may_share: true }, result, agenda);
                    self.carry_out(ranges, now, attempt);
                }
            }
            Request::Read { reading, part } => {
                let progress = self.readings[reading].absorb(part, result, (&mut self.points, now.steady_ms));
                if progress.is_some() {
                    self.timing.end_round(&[self.readings[reading].client], now.steady_ms);
                }
                self.read_on(ranges, now, reading, progress);
            }
            Request::Forget(home, names) => {
                let may_repeat = result.as_ref().is_err_and(may_pass);
                for name in names {
                    if let Some(until_ms) =
                        self.forgetting.remove(&name).filter(|&it| may_repeat && now.steady_ms < it)
                    {
                        self.forget(home.clone(), name, until_ms, now);
                    }
                }
            }
        }
    }

    /// For a transaction that a leader has had for long.
    pub fn handle_old(&mut self, ranges: &mut impl Ranges, now: Now, hint: Hint) {
        let is_left = match self.driven.get(&hint.name) {
            Some(&place) => self.attempts[place].has_failed,
            None if hint.tag.is_none() && self.forgetting.contains_key(&hint.name) => false,
            None => hint.name.driver != self.id || !self.echoes.is_echo(hint.name.number, now.steady_ms),
        };
        if is_left {
            self.recover(ranges, now, hint);
        }
    }

    /// For one that keeps an older transaction waiting.
    pub fn handle_in_the_way(&mut self, ranges: &mut impl Ranges, now: Now, hint: Hint) {
        if turns::are_taken_by(hint.name)
            && self.attempts.iter().any(|(_, it)| it.follows(&hint, now.steady_ms))
        {
            return;
        }
        let Some(&place) = self.driven.get(&hint.name) else { return self.recover(ranges, now, hint) };
        if self.attempts[place].give_way(&mut Agenda { next: &mut self.next, now_ms: now.steady_ms }) {
            self.carry_out(ranges, now, place);
        } else {
            self.recover(ranges, now, hint);
        }
    }

    /// Sends what is due. Call it at the end of each turn.
    pub fn advance(&mut self, ranges: &mut impl Ranges, now: Now) {
        if now.steady_ms >= self.reviewed_ms + REVIEW_MS {
            self.review(ranges, now);
        }
        while let Some((line, _)) = self.vacated.pop_if(|(_, at_ms)| *at_ms != now.steady_ms) {
            self.fill(line, now);
            self.begin(ranges, now);
        }
        while let Some(mut work) = self.gate.next(ranges) {
            if let Work::Reading(reading) = &mut work {
                reading.drop_points();
            }
            self.start(ranges, now, work);
            self.begin(ranges, now);
        }
        for (attempts, trip, command, deadline_ms) in self.decisions.take(now.steady_ms) {
            attempts.iter().for_each(|&it| self.attempts[it].round_ms = now.steady_ms);
            self.send(ranges, now, Request::Decisions { attempts, trip }, command, deadline_ms);
        }
        let (least_ms, most_ms) = FORGET_AFTER_MS;
        // UNTIL-SIGNED: a snapshot then pauses all commits until their outcomes are gone.
        let is_urgent = || !ranges.has(Feature::SnapshotEpochs);
        let waited_ms = now.steady_ms.saturating_sub(self.finished.1);
        if self.finished.0.is_empty()
            || waited_ms < least_ms
            || (waited_ms < most_ms.min(2 * self.decisions.trip_ms) && !is_urgent())
        {
            return;
        }
        for (home, names) in std::mem::take(&mut self.finished.0) {
            for names in names.chunks(FORGOTTEN_AT_ONCE) {
                let forget = plan::step(&home, Ask::Forget(names.to_vec()));
                self.send(
                    ranges,
                    now,
                    Request::Forget(home.clone(), names.to_vec()),
                    forget,
                    now.steady_ms + CLEARING_PATIENCE_MS,
                );
            }
        }
    }

    /// The next command's result, and its tag.
    pub fn poll_done(&mut self) -> Option<(u64, Result<EncodedReply, Failure>)> {
        self.done.pop_front().inspect(|(_, result)| self.waits.note_result(result.is_ok()))
    }

    /// Whether it has nothing to wait for, to send or to hand out.
    #[inline]
    pub fn is_idle(&self) -> bool {
        self.requests.is_empty()
            && self.gate.waiting == 0
            && self.unfinished.is_empty()
            && self.decisions.is_empty()
            && self.resting.is_empty()
            && self.paused.is_empty()
            && self.vacated.is_empty()
            && self.finished.0.is_empty()
            && self.wide_reads.is_empty()
            && self.done.is_empty()
    }

    /// Whether the command with this tag waits for an earlier one, and so costs the cluster nothing yet.
    pub fn is_in_line(&self, tag: u64) -> bool {
        self.lines.callers.contains(&tag)
    }

    /// Whether the command that got [`Failure::Unknown`] under this tag may yet commit. If so, its home is asked again.
    pub fn is_in_doubt(&mut self, ranges: &mut impl Ranges, now: Now, tag: u64) -> bool {
        let Some(key) = self.doubts.ask(tag).map(|(name, home)| (home, name)) else { return false };
        if !self.driven.contains_key(&key.1) && !self.recovering.contains_key(&key) {
            let agenda = &mut Agenda { next: &mut self.next, now_ms: now.steady_ms };
            let place = self.attempts.insert(Attempt::resolve_again(key.1, key.0.clone(), agenda));
            self.recovering.insert(key, place);
            self.carry_out(ranges, now, place);
        }
        true
    }

    /// Refuses the commands that have yet to begin, and whose callers have hung up.
    pub fn forsake(&mut self, now: Now, has_hung_up: impl Fn(u64) -> bool) {
        let is_forsaken =
            |it: &Client| now.steady_ms >= it.submitted_ms() + FORSAKEN_MS && has_hung_up(it.tag);
        let are_forsaken = |clients: &[Client]| clients.iter().all(is_forsaken);
        let (at_gate, in_lines) = (self.gate.extract(are_forsaken), self.lines.extract(are_forsaken));
        self.shed(at_gate, in_lines);
    }

    /// The commands that have yet to begin.
    pub fn waiting(&self) -> usize {
        self.gate.waiting + self.lines.waiting
    }

    pub fn counters(&self) -> &Counters {
        &self.counters
    }

    fn submit_locking(&mut self, ranges: &mut impl Ranges, now: Now, client: Client, command: Command) {
        match Call::new(client, command, &mut self.heat) {
            Ok(call) => self.enter(ranges, now, Work::Call(call)),
            Err(reason) => self.done.push_back((client.tag, Err(Failure::Invalid(reason)))),
        }
        self.begin(ranges, now);
    }

    fn enter(&mut self, ranges: &mut impl Ranges, now: Now, work: Work) {
        self.timing.enter(work.clients(), Phase::Queue, now.steady_ms);
        match self.gate.enter(ranges, work, now.steady_ms) {
            Some(work) => self.start(ranges, now, work),
            None => self.counters.held_back += 1,
        }
    }

    /// For work that has passed the gate. A call only becomes due.
    fn start(&mut self, ranges: &mut impl Ranges, now: Now, work: Work) {
        let phase = if matches!(work, Work::Call(_)) { Phase::Locks } else { Phase::Retries };
        self.timing.enter(work.clients(), phase, now.steady_ms);
        let call = match work {
            Work::Call(call) => call,
            Work::Reading(mut reading) => {
                let progress = reading.begin();
                let place = self.readings.insert(*reading);
                return self.read_on(ranges, now, place, Some(progress));
            }
        };
        // One that needs a range which is down would hold up the others.
        let line = self.jams.line(&call).or_else(|| call.line());
        let line = line.filter(|_| !call.plan.tags().any(|tag| ranges.is_doubted(tag)));
        let first = if let Some(line) = line { self.lines.join(line, call) } else { Some(call) };
        self.due.extend(first.map(|call| (call, line)));
    }

    fn send(
        &mut self,
        ranges: &mut impl Ranges,
        now: Now,
        request: Request,
        command: Command,
        deadline_ms: Millis,
    ) {
        let load = match &request {
            Request::Step { purpose: Purpose::Lock(_) | Purpose::Decide { .. }, .. } => {
                Some((Kind::Planned, 1))
            }
            Request::Decisions { attempts, .. } => Some((Kind::Planned, attempts.len() as u32)),
            Request::Finish(_) => Some((Kind::Write, 1)),
            Request::Read { .. } => Some((Kind::Read, 1)),
            Request::Step { .. } | Request::Forget(..) => None,
        };
        let sent = load.and_then(|load| self.gate.note_sent(ranges, key_of(&command), load, now.steady_ms));
        let request = self.requests.insert((request, sent)) as u32;
        ranges.submit(now, request, command, deadline_ms.saturating_sub(now.steady_ms));
    }

    fn send_finish(&mut self, ranges: &mut impl Ranges, now: Now, finish: Finish) {
        let (command, finish) = (finish.command.clone(), Finish { tries: finish.tries + 1, ..finish });
        self.send(ranges, now, Request::Finish(finish), command, now.steady_ms + CLEARING_PATIENCE_MS);
    }

    fn shed(&mut self, at_gate: Vec<Work>, in_lines: Vec<Call>) {
        for client in at_gate.iter().flat_map(Work::clients).chain(in_lines.iter().flat_map(|it| &it.clients))
        {
            self.counters.shed += 1;
            self.done.push_back((client.tag, Err(Failure::Overloaded)));
        }
    }

    fn read_on(&mut self, ranges: &mut impl Ranges, now: Now, place: usize, progress: Option<Progress>) {
        let reading = &mut self.readings[place];
        match progress {
            Some(Progress::Send(parts)) => {
                self.counters.read_rounds += 1;
                let deadline_ms = reading.client.deadline_ms;
                for part in parts {
                    let command = self.readings[place].request(part);
                    self.send(ranges, now, Request::Read { reading: place, part }, command, deadline_ms);
                }
            }
            Some(Progress::Answer(result)) => self.done.push_back((reading.client.tag, result)),
            Some(Progress::Missed) => {
                let progress = if !reading.client.has_time(now.steady_ms) {
                    reading.answer(Err(Failure::Contended))
                } else if !reading.misses.is_multiple_of(READ_TRIES)
                    && (reading.misses == 1 || reading.client.is_fresh(now.steady_ms) || !ranges.may_lock())
                {
                    reading.begin()
                } else if ranges.may_lock() {
                    let Reading { client, command, is_wide, misses, .. } = self.readings.remove(place);
                    self.counters.locked_reads += 1;
                    let is_quick =
                        misses >= READ_TRIES && now.steady_ms <= client.submitted_ms() + QUICK_TRIES_MS;
                    if is_wide && is_quick && !self.is_background {
                        let Client { tag, is_batch, patience_ms, .. } = client;
                        let since_ms = client.submitted_ms();
                        return self.wide_reads.push_back(Submitted {
                            tag,
                            command,
                            is_batch,
                            since_ms,
                            patience_ms,
                        });
                    }
                    return self.submit_locking(ranges, now, client, command);
                } else {
                    return self.resting.push(place);
                };
                return self.read_on(ranges, now, place, Some(progress));
            }
            None => {}
        }
        if self.readings[place].has_ended() {
            self.readings.remove(place);
        }
    }

    fn review(&mut self, ranges: &mut impl Ranges, now: Now) {
        self.reviewed_ms = now.steady_ms;
        self.points.drop_old(now.steady_ms);
        self.doubts.review();
        let attempts = self.attempts.iter().map(|(_, attempt)| attempt);
        self.jams.review(attempts, |tag| self.gate.answered_through_ms(ranges, tag), now.steady_ms);
        self.echoes.review(now.steady_ms);
        self.waits.review();
        let at_gate = self.gate.review(&mut self.waits, now.steady_ms);
        let in_lines = self.lines.review(&mut self.waits, now.steady_ms);
        self.shed(at_gate, in_lines);
        std::mem::take(&mut self.unfinished).into_iter().for_each(|it| self.send_finish(ranges, now, it));
        self.due.append(&mut self.paused);
        self.begin(ranges, now);
        for place in std::mem::take(&mut self.resting) {
            let progress = self.readings[place].begin();
            self.read_on(ranges, now, place, Some(progress));
        }
        let reviewed =
            self.readings.iter_mut().map(|(place, it)| (place, it.review(|tag| ranges.is_doubted(tag))));
        for (place, progress) in Vec::from_iter(reviewed.filter(|(_, progress)| progress.is_some())) {
            self.read_on(ranges, now, place, progress);
        }
        let slow = self.attempts.iter().filter(|(_, attempt)| attempt.is_slow(now.steady_ms));
        for place in Vec::from_iter(slow.map(|(place, _)| place)) {
            let agenda = &mut Agenda { next: &mut self.next, now_ms: now.steady_ms };
            self.attempts[place].review(|tag| ranges.is_doubted(tag), agenda);
            self.carry_out(ranges, now, place);
        }
    }

    /// For a line whose head has left.
    fn fill(&mut self, line: u64, now: Now) {
        let next = self.lines.advance(line, &self.heat, &self.gate, now.steady_ms);
        self.due.extend(next.map(|call| (call, Some(line))));
    }

    /// Begins the attempts that are due. One that ends at once may make others due.
    fn begin(&mut self, ranges: &mut impl Ranges, now: Now) {
        while let Some((mut call, line)) = self.due.pop_front() {
            let phase = if self.is_background { Phase::Queue } else { Phase::Retries };
            self.timing.enter(&call.clients, phase, now.steady_ms);
            if self.is_background {
                call.plan.join_rounds();
            }
            call.plan.omits_other_ids = !ranges.has(Feature::IdsInAllTags);
            let least = self.last_number.saturating_add(1).max(now.unix_ms.saturating_mul(1_000));
            self.last_number = turns::number(least, call.plan.takes_turns);
            let name = Name { number: self.last_number, driver: self.id };
            let agenda = &mut Agenda { next: &mut self.next, now_ms: now.steady_ms };
            let place =
                self.attempts.insert(Attempt::begin(name, call, |tag| ranges.is_doubted(tag), agenda));
            self.attempts[place].line = line;
            self.attempts[place].planned_tags().for_each(|tag| self.gate.expect(ranges, tag));
            self.driven.insert(name, place);
            self.follow(ranges, now, place);
        }
    }

    fn recover(&mut self, ranges: &mut impl Ranges, now: Now, hint: Hint) {
        let key = (hint.home.clone(), hint.name);
        if let Some(&place) = self.recovering.get(&key) {
            hint.tag.into_iter().for_each(|tag| self.attempts[place].note_locked(tag));
        } else if self.recovering.len() < MAX_RECOVERIES && self.has_room_to_recover(ranges, &hint.home) {
            self.counters.recoveries += 1;
            let agenda = &mut Agenda { next: &mut self.next, now_ms: now.steady_ms };
            let place = self.attempts.insert(Attempt::recover(hint, agenda));
            self.recovering.insert(key, place);
            self.carry_out(ranges, now, place);
        }
    }

    fn has_room_to_recover(&self, ranges: &impl Ranges, home: &Bytes) -> bool {
        let later = self.recovering.range((home.clone(), Name::default())..);
        let own = later.take_while(|(key, _)| key.0 == *home).map(|(_, &place)| &self.attempts[place]);
        own.filter(|it| !it.is_finishing()).nth(self.gate.recoveries(ranges, home) - 1).is_none()
    }

    fn forget(&mut self, home: Bytes, name: Name, until_ms: Millis, now: Now) {
        let (names, since_ms) = &mut self.finished;
        *since_ms = if names.is_empty() { now.steady_ms } else { *since_ms };
        names.entry(home).or_default().push(name);
        self.forgetting.insert(name, until_ms);
    }

    fn carry_out(&mut self, ranges: &mut impl Ranges, now: Now, place: usize) {
        self.follow(ranges, now, place);
        self.begin(ranges, now);
    }

    /// Does what an attempt has just asked for, and drops the attempt if it has ended.
    fn follow(&mut self, ranges: &mut impl Ranges, now: Now, place: usize) {
        let (mut retry, mut apart, mut probed) = (None, None, None);
        let mut agenda = std::mem::take(&mut self.next);
        for next in agenda.drain(..) {
            match next {
                Next::Send(Purpose::Finish, command, _) => {
                    self.send_finish(ranges, now, Finish { attempt: place, command, tries: 0 })
                }
                Next::Send(purpose, command, deadline_ms) => {
                    let may_share = matches!(purpose, Purpose::Decide { may_share: true });
                    let alone = if may_share {
                        let may_wait =
                            self.attempts[place].round().is_some_and(|(call, _)| call.plan.is_anchored);
                        self.decisions.add((place, may_wait), command, deadline_ms, now.steady_ms)
                    } else {
                        Some(command)
                    };
                    let Some(command) = alone else { continue };
                    self.send(ranges, now, Request::Step { attempt: place, purpose }, command, deadline_ms);
                }
                Next::Answer(tag, result) => {
                    if result == Err(Failure::Unknown) {
                        self.doubts.add(tag, self.attempts[place].name, self.attempts[place].home.clone());
                    }
                    self.done.push_back((tag, result.map(Into::into)));
                }
                Next::Resolved => self.doubts.end(self.attempts[place].name, &self.attempts[place].home),
                Next::Retry(call, floor) => retry = Some((call, floor)),
                Next::Pause(call) => self.paused.push_back((call, self.attempts[place].line.take())),
                Next::Probed(call) => probed = Some(call),
                Next::Divide(call, fates) => {
                    let (home, mut staying, mut leaving) = (call.plan.home.clone(), Vec::new(), Vec::new());
                    for (member, fate) in call.into_members().zip(fates) {
                        match fate {
                            Fate::Stays => staying.push(member),
                            Fate::Leaves => leaving.push(member),
                            Fate::Fails(failure) => self.done.push_back((member.0.tag, Err(failure))),
                        }
                    }
                    let join =
                        |members: Vec<_>| (!members.is_empty()).then(|| Call::of(members, &home, &self.heat));
                    (retry, apart) = (join(staying).map(|call| (call, 0)), join(leaving));
                }
            }
        }
        self.next = agenda;
        // Others wait behind it only while it needs its locks, and not for long.
        let attempt = &mut self.attempts[place];
        let is_leaving = !attempt.has_call() || attempt.is_slow(now.steady_ms);
        let (line, is_wide) = (attempt.line.take_if(|_| is_leaving), turns::are_taken_by(attempt.name));
        if let Some(may_forget) = self.attempts[place].ending() {
            let Attempt { name, home, .. } = self.attempts.remove(place);
            if self.driven.get(&name) == Some(&place) {
                self.driven.remove(&name);
            } else {
                self.recovering.remove(&(home.clone(), name));
            }
            if may_forget {
                self.forget(home, name, now.steady_ms + FORGETTING_MS, now);
            }
        }
        if let Some((call, floor)) = retry {
            self.counters.retries += 1;
            self.last_number = self.last_number.max(floor.saturating_sub(1));
            self.due.push_back((call, line));
        } else if is_wide {
            self.vacated.extend(line.map(|line| (line, now.steady_ms)));
        } else if let Some(line) = line {
            self.fill(line, now);
        }
        self.due.extend(apart.map(|call| (call, None)));
        if let Some(mut call) = probed {
            call.has_probed = true;
            self.enter(ranges, now, Work::Call(call));
        }
    }
}

/// A key in the range that a request goes to.
fn key_of(request: &Command) -> &[u8] {
    match request.route() {
        Route::At(key) => key,
        _ => &[],
    }
}
