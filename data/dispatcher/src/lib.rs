//! A [`Router`], with the drivers of the commands that need more than one range. It does no I/O.
//!
//! Whatever serves clients hosts one [`Dispatcher`]: it submits commands, runs the dispatcher as a [`Machine`], and
//! collects results. A command for one range passes straight through to the router.

mod background;
mod date;
mod rated;
mod repeats;
mod wide;

use std::collections::VecDeque;
use std::sync::Arc;

use countersign_router::{LEAST_FORWARDERS, Router, decode};
use countersign_snapshots::Driver as Snapshots;
pub use countersign_transactions::Counters as TransactionCounters;
use countersign_transactions::{Driver as Transactions, FORSAKEN_MS, Ranges};
use countersign_types::command::{Command, Reply, Route};
use countersign_types::disk::DiskError;
use countersign_types::encoded::{EncodedCommand, EncodedReply, Form};
use countersign_types::rate::{Allowance, Terms};
use countersign_types::spent::Spent;
use countersign_types::transaction::Ask;
use countersign_types::wire::transactions::TransactionMessage;
use countersign_types::{
    Charter, Failure, Feature, LinkEvent, Machine, Message, Millis, Now, Outbox, Peer, ProcessId, RangeId,
    Role,
};

use background::Background;
use date::Date;
use rated::{Held, Rated, WIDE_KEYS_PER_S, WideReads};
use repeats::{Repeats, Verdict};
use wide::{Submitted, Turn, WideWrites};

/// Its own requests have the tags from this one up: those for repeats, for the background, for transactions, and last for snapshots. Callers' tags
/// must be lower.
const FIRST_OWN_TAG: u64 = u64::MAX << 34;
const FIRST_STEP_TAG: u64 = u64::MAX << 33;
const ON_CALL_MS: Millis = 1_000;

/// A result, with its tag and where its time has gone.
type Done = (u64, Result<EncodedReply, Failure>, Option<Spent>);

pub struct Dispatcher {
    /// For its settings and counters. Commands and results should go through the dispatcher.
    pub router: Router,
    /// It tells every node each second that it is there. A node cannot dial a router, so one that no router has a link to
    /// could have nobody clear away a dead router's transaction, and that would hold up snapshots. It is off because it
    /// costs a link to every node. Each router turns it on in one thread. See
    /// `journal/decisions/transactions.md`.
    pub is_on_call: bool,
    called_ms: Millis,
    snapshots: Snapshots,
    transactions: Transactions,
    background: Background,
    rated: Rated,
    wide_reads: WideReads,
    wide: WideWrites,
    repeats: Repeats,
    date: Date,
    /// The nodes that are to be asked for theirs.
    dating: Vec<ProcessId>,
    /// Callers' results that were taken from the router in order to reach the drivers'.
    done: VecDeque<Done>,
    spent: Option<Spent>,
}

impl Dispatcher {
    /// `seed` must differ from every other dispatcher's, since snapshots and transactions are named from it.
    pub fn new(mut router: Router, seed: u64) -> Self {
        router.use_forwarders(LEAST_FORWARDERS);
        let (snapshots, transactions) = (Snapshots::new(seed), Transactions::new(seed));
        Self {
            router,
            is_on_call: false,
            called_ms: 0,
            snapshots,
            transactions,
            background: Background::new(!seed),
            rated: Rated::default(),
            wide_reads: WideReads::default(),
            wide: WideWrites::default(),
            repeats: Repeats::default(),
            date: Date::default(),
            dating: Vec::new(),
            done: VecDeque::new(),
            spent: None,
        }
    }

    /// As [`Router::submit`], for a command of one tag, one that is marked [`Form::Across`] or [`Form::Batch`], or a
    /// [`Command::Snapshots`].
    #[inline]
    pub fn submit(&mut self, now: Now, tag: u64, command: impl Into<EncodedCommand>) {
        debug_assert!(tag < FIRST_OWN_TAG, "the tag is one of the drivers' own");
        let command = command.into();
        self.note_sent(now, tag, &command);
        match command {
            command if command.form == Form::Snapshots => {
                self.snapshots.submit(&mut self.router, now, tag, command.decode())
            }
            command
                if matches!(command.form, Form::Across | Form::Batch)
                    && self.wide_reads.includes(&command, now.steady_ms) =>
            {
                let held = Held { tag, command, is_background: false, since_ms: now.steady_ms };
                let bucket = self.wide_reads.bucket.clone();
                self.hold(held, Allowance { per_s: WIDE_KEYS_PER_S, bucket: &bucket })
            }
            command if command.form == Form::Across => self.submit_across(now, tag, command.decode()),
            command if command.form == Form::Batch => self.admit(now, tag, command.decode(), true),
            command => self.router.submit(now, tag, command),
        }
    }

    /// The same for a command of a user who has such terms.
    pub fn submit_on(&mut self, terms: Terms, now: Now, tag: u64, command: EncodedCommand) {
        self.note_sent(now, tag, &command);
        let held = Held { tag, command, is_background: terms.is_background, since_ms: now.steady_ms };
        match terms.allowance {
            None => self.release(now, held),
            Some(allowance) => self.hold(held, allowance),
        }
    }

    fn hold(&mut self, held: Held, allowance: Allowance) {
        let tag = held.tag;
        if !self.rated.hold(held, &allowance, longest_wait_ms(&self.router)) {
            self.done.push_back((tag, Err(Failure::Overloaded), Some(Spent::default())));
        }
    }

    fn release(&mut self, now: Now, Held { tag, command, is_background, since_ms }: Held) {
        let (patience_ms, is_batch) = (self.router.patience_ms(), command.form == Form::Batch);
        match command.form {
            Form::Snapshots => self.snapshots.submit(&mut self.router, now, tag, command.decode()),
            Form::Across | Form::Batch => {
                let submitted = Submitted { tag, command: command.decode(), is_batch, since_ms, patience_ms };
                if is_background {
                    self.background.driver.timing.start(tag, since_ms);
                    self.set_date(now, &submitted.command);
                    self.background.submit_across(submitted, false);
                } else {
                    self.admit_since(now, submitted);
                }
            }
            _ if is_background => self.background.submit(&mut self.router, now, (tag, since_ms), command),
            _ => self.router.submit_within(
                now,
                tag,
                command,
                (since_ms + patience_ms).saturating_sub(now.steady_ms),
                false,
            ),
        }
    }

    /// The same for operations whose keys may have several tags.
    pub fn submit_across(&mut self, now: Now, tag: u64, command: Command) {
        if !countersign_transactions::is_across(&command) {
            return self.submit(now, tag, command);
        }
        if command.ops().iter().any(|op| op.once_id().is_some()) {
            self.note_sent(now, tag, &command.clone().into());
        }
        self.admit(now, tag, command, false);
    }

    /// Whether the write across tags that got [`Failure::Unknown`] under this tag may yet take effect. The dispatcher tries to
    /// settle that for as long as it is asked every second or so.
    pub fn is_in_doubt(&mut self, now: Now, tag: u64) -> bool {
        self.transactions.is_in_doubt(&mut Steps(&mut self.router), now, tag)
            || self.background.drive(&mut self.router, |driver, ranges| driver.is_in_doubt(ranges, now, tag))
    }

    /// Spends no more on the commands across tags that are still waiting to begin for these callers.
    pub fn forsake(&mut self, now: Now, has_hung_up: impl Fn(u64) -> bool) {
        self.transactions.forsake(now, |tag| tag < FIRST_OWN_TAG && has_hung_up(tag));
        let is_forsaken = |tag, since_ms| now.steady_ms >= since_ms + FORSAKEN_MS && has_hung_up(tag);
        self.background.refuse(|it| is_forsaken(it.tag, it.since_ms));
        let forsaken = self.rated.extract(|it| is_forsaken(it.tag, it.since_ms));
        self.done
            .extend(forsaken.into_iter().map(|tag| (tag, Err(Failure::Overloaded), Some(Spent::default()))));
    }

    #[inline]
    fn note_sent(&mut self, now: Now, tag: u64, command: &EncodedCommand) {
        self.repeats.note_sent(tag, command, now.steady_ms.saturating_add(self.router.patience_ms()));
    }

    fn admit(&mut self, now: Now, tag: u64, command: Command, is_batch: bool) {
        let (since_ms, patience_ms) = (now.steady_ms, self.router.patience_ms());
        self.admit_since(now, Submitted { tag, command, is_batch, since_ms, patience_ms });
    }

    fn admit_since(&mut self, now: Now, submitted: Submitted) {
        self.wide_reads.note(&submitted.command, now.steady_ms);
        self.transactions.timing.start(submitted.tag, submitted.since_ms);
        match self.wide.join(submitted) {
            Some(narrow) => self.drive(now, narrow),
            None => self.give_turns(now),
        }
    }

    fn give_turns(&mut self, now: Now) {
        while let Some(turn) = self.wide.next_turn(now.steady_ms, |tag| self.transactions.is_in_line(tag)) {
            match turn {
                Turn::Run(submitted) => self.drive(now, submitted),
                Turn::Refuse(tag) => {
                    let spent = self.transactions.timing.stop(tag, now.steady_ms);
                    self.done.push_back((tag, Err(Failure::Overloaded), spent))
                }
            }
        }
    }

    fn drive(&mut self, now: Now, Submitted { tag, command, is_batch, since_ms, patience_ms }: Submitted) {
        let caller = (tag, (since_ms + patience_ms).saturating_sub(now.steady_ms));
        self.set_date(now, &command);
        match is_batch {
            true => self.transactions.submit_batch(&mut Steps(&mut self.router), now, caller, command),
            false => self.transactions.submit(&mut Steps(&mut self.router), now, caller, command),
        }
    }

    fn set_date(&mut self, now: Now, command: &Command) {
        if self.date.is_due(now) && Steps(&mut self.router).may_lock() {
            let map = self.router.log().map();
            self.dating = map.voters(map.route(command.route())).iter().map(|seat| seat.node).collect();
        }
        self.transactions.date_error_ms = now.unix_ms.wrapping_sub(self.date.unix_ms(now)) as i64;
        self.background.driver.date_error_ms = self.transactions.date_error_ms;
    }

    /// The next result and its tag.
    pub fn poll_done(&mut self, now: Now) -> Option<(u64, Result<Reply, Failure>)> {
        self.poll_encoded(now).map(|(tag, result)| (tag, decode(result)))
    }

    #[inline]
    pub fn poll_encoded(&mut self, now: Now) -> Option<(u64, Result<EncodedReply, Failure>)> {
        loop {
            let (tag, result) = self.poll_unjudged(now)?;
            let verdict = match tag >= FIRST_OWN_TAG {
                true => {
                    self.spent = None;
                    self.repeats.absorb(tag as u32, decode(result))
                }
                false => self.repeats.judge(tag, result),
            };
            let (reads, patience_ms) = match verdict {
                Verdict::Final(tag, result) => return Some((tag, result)),
                Verdict::Read(reads, deadline_ms) => (reads, deadline_ms.saturating_sub(now.steady_ms)),
            };
            for (number, read) in reads {
                let tag = FIRST_OWN_TAG | u64::from(number);
                match countersign_transactions::is_across(&read) {
                    true => {
                        self.transactions.submit(&mut Steps(&mut self.router), now, (tag, patience_ms), read)
                    }
                    false => self.router.submit_within(now, tag, read, patience_ms, false),
                }
            }
        }
    }

    #[inline]
    fn poll_unjudged(&mut self, now: Now) -> Option<(u64, Result<EncodedReply, Failure>)> {
        if let Some((tag, result, spent)) = self.done.pop_front() {
            self.spent = spent;
            return Some((tag, result));
        }
        self.poll_router(now).or_else(|| self.poll_drivers(now))
    }

    /// Where the time has gone of the command whose result was collected last, if that is known.
    #[inline]
    pub fn spent(&self) -> Option<Spent> {
        self.spent
    }

    /// Whether no command is under way, and nothing is left to clear away after one.
    pub fn is_idle(&self) -> bool {
        self.router.unsettled() == 0
            && self.done.is_empty()
            && !self.has_transactions()
            && self.rated.is_empty()
            && !self.wide.has_waiting()
    }

    /// Whether a driver has steps left, which may come after their replies.
    #[inline]
    pub fn has_transactions(&self) -> bool {
        !self.transactions.is_idle() || !self.background.is_idle()
    }

    /// Those of the background's driver, how many commands wait for it, and how many locks it has given back.
    pub fn background(&self) -> (&TransactionCounters, usize, u64) {
        (self.background.driver.counters(), self.background.waiting(), self.background.yielded())
    }

    pub fn transactions(&self) -> &Transactions {
        &self.transactions
    }

    /// Gives the drivers the router's results, up to the next one that is a caller's.
    #[inline]
    fn poll_router(&mut self, now: Now) -> Option<(u64, Result<EncodedReply, Failure>)> {
        loop {
            let (tag, result) = self.router.poll_encoded()?;
            self.background.note_result(&self.router, now, tag);
            match (tag, result) {
                (tag, result) if tag >= FIRST_STEP_TAG || Background::owns(tag) => {
                    self.absorb(now, tag, result)
                }
                callers => {
                    self.spent = Some(self.router.spent());
                    return Some(callers);
                }
            }
        }
    }

    #[inline(never)]
    fn absorb(&mut self, now: Now, tag: u64, result: Result<EncodedReply, Failure>) {
        if Snapshots::owns(tag) {
            self.snapshots.absorb(&self.router, now, tag, decode(result));
        } else if Background::owns(tag) {
            self.background.absorb(&mut self.router, now, tag, result);
        } else {
            self.transactions.timing.step = self.router.spent();
            self.transactions.absorb(&mut Steps(&mut self.router), now, tag as u32, result);
        }
    }

    fn poll_drivers(&mut self, now: Now) -> Option<(u64, Result<EncodedReply, Failure>)> {
        self.transactions.advance(&mut Steps(&mut self.router), now);
        let done = self.transactions.poll_done().inspect(|(tag, _)| self.wide.leave(*tag));
        self.spent = done.as_ref().and_then(|(tag, _)| self.transactions.timing.stop(*tag, now.steady_ms));
        if done.is_none()
            && let Some((tag, result, spent)) = self.background.poll_done(now)
        {
            self.spent = spent;
            return Some((tag, result));
        }
        done.or_else(|| {
            self.snapshots.poll(&mut self.router, now).map(|(tag, result)| (tag, result.map(Into::into)))
        })
    }

    fn handle_hints(&mut self, now: Now, from: Peer, message: TransactionMessage, out: &mut Outbox) {
        let (driver, background, router) = (&mut self.transactions, &mut self.background, &mut self.router);
        let background_id = background.driver.id();
        match message {
            TransactionMessage::Old(hints) => {
                out.send(from, TransactionMessage::Alive);
                for hint in hints {
                    match hint.name.driver == background_id {
                        true => {
                            background.drive(router, |driver, ranges| driver.handle_old(ranges, now, hint))
                        }
                        false => driver.handle_old(&mut Steps(router), now, hint),
                    }
                }
            }
            TransactionMessage::InTheWay(hints) => {
                for hint in hints {
                    match hint.name.driver == background_id {
                        true => background
                            .drive(router, |driver, ranges| driver.handle_in_the_way(ranges, now, hint)),
                        false => driver.handle_in_the_way(&mut Steps(router), now, hint),
                    }
                }
            }
            TransactionMessage::Wanted { name, tag, since } => {
                background.handle_wanted(router, now, (name, tag), since)
            }
            TransactionMessage::Date { asked_ms, unix_ms } => self.date.note(now, from.id, asked_ms, unix_ms),
            TransactionMessage::Alive | TransactionMessage::AskDate(_) => {}
        }
    }
}

/// How long a command may wait to begin, and still have time to run.
fn longest_wait_ms(router: &Router) -> Millis {
    router.patience_ms() / 5 * 3
}

/// The router, as the driver of transactions uses it.
struct Steps<'a>(&'a mut Router);

impl Ranges for Steps<'_> {
    fn submit(&mut self, now: Now, request: u32, command: Command, patience_ms: Millis) {
        let frees_locks = matches!(&command, Command::Across(step) if !matches!(step.ask, Ask::Lock(_)));
        self.0.submit_within(now, FIRST_STEP_TAG | u64::from(request), command, patience_ms, frees_locks);
    }

    fn is_doubted(&self, key: &[u8]) -> bool {
        self.0.lacks_leader(key)
    }

    fn leader_of(&self, key: &[u8]) -> Option<ProcessId> {
        self.0.likely_leader(key)
    }

    fn range_of(&self, key: &[u8]) -> RangeId {
        self.0.log().map().route(Route::At(key))
    }

    fn may_lock(&self) -> bool {
        self.0.charter().role(self.0.log().identity().id) == Some(Role::Router)
    }

    fn has(&self, feature: Feature) -> bool {
        self.0.charter().has(feature)
    }
}

impl Machine for Dispatcher {
    fn handle_message(&mut self, now: Now, from: Peer, message: Message, out: &mut Outbox) {
        match message {
            Message::Transaction(message) if self.charter().role(from.id) == Some(Role::Node) => {
                self.handle_hints(now, from, message, out)
            }
            Message::Forward(message) => {
                for (node, message) in self.router.open_envelopes(now, from, message) {
                    self.handle_message(now, node, message, out);
                }
            }
            message => self.router.handle_message(now, from, message, out),
        }
    }

    fn handle_link_event(&mut self, now: Now, peer: Peer, event: LinkEvent) {
        self.router.handle_link_event(now, peer, event);
    }

    fn handle_link_down(&mut self, now: Now, peer: Peer, out: &mut Outbox) {
        self.router.handle_link_down(now, peer, out);
    }

    fn handle_tick(&mut self, now: Now, out: &mut Outbox) {
        self.router.handle_tick(now, out);
        if self.is_on_call && now.steady_ms >= self.called_ms + ON_CALL_MS {
            self.called_ms = now.steady_ms;
            let map = self.router.log().map();
            let nodes = map.charter().with_role(Role::Node).filter(|&node| !map.is_dead(node));
            nodes.for_each(|node| out.send(node, TransactionMessage::Alive));
        }
    }

    /// A transaction takes its next step in the turn in which the last has ended, whenever its host collects results.
    fn flush(&mut self, now: Now, out: &mut Outbox) -> Result<(), DiskError> {
        while let Some(held) = self.rated.next(now.steady_ms) {
            self.release(now, held);
        }
        self.give_turns(now);
        self.dating.drain(..).for_each(|node| out.send(node, TransactionMessage::AskDate(now.steady_ms)));
        if self.has_transactions() {
            while let Some((tag, result)) = self.poll_router(now) {
                self.done.push_back((tag, result, self.spent));
            }
            self.transactions.advance(&mut Steps(&mut self.router), now);
            while let Some(read) = self.transactions.poll_wide_read() {
                self.transactions.timing.hand_over(
                    read.tag,
                    &mut self.background.driver.timing,
                    now.steady_ms,
                );
                self.background.submit_across(read, true);
            }
            while let Some(read) = self.background.poll_pressed_read(&self.router, now) {
                self.background.driver.timing.hand_over(
                    read.tag,
                    &mut self.transactions.timing,
                    now.steady_ms,
                );
                self.transactions.submit_with_locks(&mut Steps(&mut self.router), now, vec![read]);
            }
            if !self.background.is_idle() {
                self.background.advance(&mut self.router, now);
            }
        }
        self.router.flush(now, out)
    }

    fn charter(&self) -> &Arc<Charter> {
        self.router.charter()
    }
}
