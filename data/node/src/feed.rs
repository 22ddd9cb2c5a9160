//! The node's side of the change feed: it closes beats, answers feeders, and bounds the records that it keeps for them.
//!
//! No write waits for any of this. Records that no feeder takes are dropped in the end, and the feed then reports a gap.

use std::collections::{BTreeMap, VecDeque};

use countersign_raft::{Environment, NextTick};
use countersign_types::disk::Lsn;
use countersign_types::feed::{Beat, Pulse, Stamp};
use countersign_types::report::{Kind, Report};
use countersign_types::wire::Packed;
use countersign_types::wire::feed::{AskRows, BeatNews, Close, Due, FeedMessage, Place, Standing};
use countersign_types::{Millis, Peer, ProcessId, Span};

use crate::env::Env;
use crate::executor::Executor;
use crate::limits::*;
use crate::range::state::State;
use crate::replica::turn::Done;
use crate::storage::record::Record;

#[derive(Default)]
pub struct Feed {
    /// Where its latest record ends in the write-ahead log.
    logged_at: Lsn,
    /// The questions that wait for the log to be synced so far, each with the pulse of its time.
    closing: VecDeque<(Lsn, Pulse, Peer, Box<Close>)>,
    /// The pages that wait for their turn. They are read one at a time, since they share their threads with clients' listings.
    asked: VecDeque<(Peer, Box<AskRows>)>,
    /// The `filed_after` of the page that is being read.
    reading: Option<Beat>,
    /// The nonce of the last page for each feeder.
    sent: BTreeMap<ProcessId, u64>,
    /// When a feeder last asked for a page. Also the furthest page that one has asked for, and when.
    asked_ms: Millis,
    furthest: Option<((Beat, Place), Millis)>,
    /// Drawn anew whenever it begins to keep records.
    tenure: Option<u64>,
    /// The last beat that a feeder has called archived, and when.
    archived: Option<(Beat, Millis)>,
    /// When it heard of the open beat.
    pulse_ms: Option<Millis>,
    /// When it heard of each of the first few beats that have begun since.
    begun: VecDeque<(Beat, Millis)>,
    /// The archive's lag at some time, and that time.
    lag: Option<(Millis, Millis)>,
    /// Since when it has kept records that may not be archived.
    kept_since_ms: Option<Millis>,
    reports_at_ms: Millis,
    charter: Option<u32>,
}

impl Feed {
    /// Begins or ceases to keep records, as the charter says.
    pub fn follow_charter(&mut self, Executor { env, replicas, services, .. }: &mut Executor) {
        let (charter, records) = (env.chain.charter(), env.local.records.get_mut());
        if self.charter.replace(charter.number) == Some(charter.number) {
            return;
        }
        // After an epoch, a node that joins might be unable to check it.
        let is_void = |it: &Pulse| {
            it.value.charter <= charter.number && !it.is_genuine(&env.chain.identity().cluster, charter)
        };
        env.local.beats.pulse.take_if(|it| is_void(it));
        if charter.feeders.is_empty() == records.is_on() && !records.is_newer_than(charter.number) {
            (self.tenure, self.kept_since_ms) = (None, None);
            match records.is_on() {
                true => {
                    records.stop(&mut *services.store);
                    (records.past.is_claimed, records.past.archived_ms, self.lag) = (false, None, None);
                    services.checkpoints.request();
                }
                false => {
                    let copies = replicas.all().map(|it| &it.state).filter(|it| it.owns_keys());
                    records.start(charter.number, copies.map(|it| (&it.shape().span, it.newest_stamp())));
                }
            }
        }
        self.archived.take_if(|_| !records.is_on());
    }

    /// Returns whether the notes that came with this may be read. They may not while this node lacks the charter to check their
    /// pulse. Their sender's head has it fetch that.
    #[inline]
    pub fn hear(&mut self, executor: &mut Executor, from: ProcessId, news: BeatNews) -> bool {
        let env = &mut executor.env;
        if news.beat == 0 && env.local.beats.pulse.is_none() {
            return true;
        }
        env.local.beats.note_named(from, news.beat);
        let Some(pulse) = news.pulse.filter(|it| it.value.beat > env.local.beats.open()) else { return true };
        self.follow_pulse(executor, &pulse);
        pulse.value.charter <= executor.env.chain.charter().number
    }

    fn follow_pulse(&mut self, Executor { env, services, .. }: &mut Executor, pulse: &Pulse) {
        if pulse.value.beat > env.local.beats.open()
            && pulse.is_genuine(&env.chain.identity().cluster, env.chain.charter())
        {
            env.local.beats.pulse = Some(pulse.clone());
            self.logged_at = services.wal.append(&Record::Pulse(pulse.clone()));
            self.pulse_ms = Some(env.now());
            self.begun.extend((self.begun.len() < REMEMBERED_BEATS).then(|| (pulse.value.beat, env.now())));
        }
    }

    pub fn handle(&mut self, executor: &mut Executor, from: Peer, message: FeedMessage) {
        match message {
            _ if !executor.env.chain.charter().feeders.contains(&from.id) => {}
            FeedMessage::Close(close) => self.close(executor, from, close),
            FeedMessage::AskRows(ask) => {
                let page = (ask.through, ask.after.clone());
                self.asked_ms = executor.env.now();
                if self.furthest.as_ref().is_none_or(|(furthest, _)| *furthest < page) {
                    self.furthest = Some((page, self.asked_ms));
                }
                self.asked.retain(|(earlier, _)| *earlier != from);
                self.asked.extend((self.asked.len() < MAX_FEED_QUESTIONS).then_some((from, ask)));
            }
            FeedMessage::Closed { .. } | FeedMessage::Rows { .. } | FeedMessage::Sent { .. } => {}
        }
    }

    fn close(&mut self, executor: &mut Executor, from: Peer, close: Box<Close>) {
        self.follow_pulse(executor, &close.pulse);
        let Executor { env, services, .. } = executor;
        let Some(pulse) = env.local.beats.pulse.clone() else { return };
        let (release, records) = (close.release.min(pulse.value.beat - 1), env.local.records.get_mut());
        if records.is_on() && release > 0 && records.has_all_after(release - 1) {
            self.logged_at = services.wal.append(&Record::Released(release));
        }
        records.release(pulse.value.beat, release, &mut *services.store);
        if close.archived > 0 && !std::mem::replace(&mut records.past.is_claimed, true) {
            services.checkpoints.request();
        }
        // A beat ends as the next begins.
        while let Some((_, ended_ms)) = self.begun.pop_front_if(|(beat, _)| *beat - 1 <= close.archived) {
            records.past.archived_ms = Some(env.clock.unix_ms.saturating_sub(env.clock.steady_ms - ended_ms));
            self.lag = Some((0, ended_ms));
        }
        let closed = close.pulse.value.beat.saturating_sub(1).min(pulse.value.beat);
        if !close.spans.is_empty() && records.past.note_listed(closed) {
            self.logged_at = services.wal.append(&Record::Listed(closed));
        }
        if self.archived.is_none_or(|(beat, _)| beat < close.archived) {
            (self.archived, self.kept_since_ms) =
                (Some((close.archived.min(pulse.value.beat), env.now())), None);
        }
        if close.spans.is_empty() {
            return;
        }
        self.closing.retain(|(.., earlier, _)| *earlier != from);
        if self.closing.len() < MAX_FEED_QUESTIONS {
            // The followers of a quiet range would otherwise not apply its last write for a while.
            let is_untold =
                |it: &&State| it.raft.leads() && it.raft.next_tick(&executor.env) > NextTick::Never;
            let ranges =
                Vec::from_iter(copies(executor, &close).into_iter().filter(is_untold).map(State::range));
            for range in ranges {
                executor.call(range, |it, turn| it.state.raft.announce_commit(turn.env, &mut turn.out.raft));
            }
            self.closing.push_back((self.logged_at, pulse, from, close));
        }
    }

    /// A node that forgot having closed a beat could confirm more writes in it. So it answers only once its log has the pulse.
    #[inline]
    pub fn flush(&mut self, executor: &mut Executor) {
        let synced = executor.services.wal.synced;
        while let Some((_, pulse, to, close)) = self.closing.pop_front_if(|(lsn, ..)| *lsn <= synced) {
            let mut listed = Packed::default();
            copies(executor, &close).into_iter().for_each(|copy| listed.push(&standing(copy)));
            let (nonce, head) = (close.nonce, executor.env.chain.head());
            let age_ms = self.pulse_age_ms(&executor.env);
            let custody = executor.env.local.records.get_mut().custody(close.last, age_ms);
            executor
                .services
                .outgoing
                .out
                .send(to, FeedMessage::Closed { nonce, head, pulse, custody, copies: listed });
        }
        while let Some((to, ask)) = self.asked.pop_front_if(|_| self.reading.is_none()) {
            match self.sent.get(&to.id) == Some(&ask.nonce) {
                true => executor.services.outgoing.out.send(to, FeedMessage::Sent { nonce: ask.nonce }),
                false => self.read_page(executor, to, ask),
            }
        }
    }

    fn pulse_age_ms(&self, env: &Env) -> u16 {
        self.pulse_ms.map_or(0, |at_ms| (env.now() - at_ms).try_into().unwrap_or(u16::MAX))
    }

    /// The tenure of the records that are filed after this beat.
    fn tenure(&mut self, env: &Env, filed_after: Beat) -> u64 {
        *self.tenure.get_or_insert_with(|| env.random())
            ^ u64::from(env.local.records.borrow().has_all_after(filed_after))
    }

    fn read_page(&mut self, executor: &mut Executor, to: Peer, ask: Box<AskRows>) {
        let (Executor { env, replicas, .. }, nonce) = (&*executor, ask.nonce);
        let (tenure, all) = (self.tenure(env, ask.filed_after), Span::default());
        let mut records = env.local.records.borrow_mut();
        let applied = replicas.overlapping(&all).map(|it| {
            let end =
                if has_unlogged_doubt(executor, it) { Stamp::default() } else { Stamp::end_of(ask.through) };
            (&it.shape().span, it.summary.stamp.min(end), &it.summary.overruled[..])
        });
        let stretches = ask
            .wants_stretches
            .then_some(applied)
            .map(|it| records.stretches(ask.filed_after, it))
            .unwrap_or_default();
        let custody = records.custody(ask.through, self.pulse_age_ms(env));
        let answer = move |(rows, last)| FeedMessage::Rows { nonce, tenure, custody, stretches, rows, last };
        self.reading = Some(ask.filed_after);
        let task = records.read(ask).map(move |page| Done::Fed(to, answer(page).into()));
        drop(records);
        executor.spawn(task);
    }

    /// A page may lack the records that were dropped while it was read. Its feeder will ask for such a one again.
    pub fn send_page(&mut self, executor: &mut Executor, to: Peer, page: FeedMessage) {
        if let (Some(filed_after), &FeedMessage::Rows { nonce, tenure, .. }) = (self.reading.take(), &page)
            && tenure == self.tenure(&executor.env, filed_after)
        {
            self.sent.insert(to.id, nonce);
            executor.services.outgoing.out.send(to, page);
        }
    }

    /// How long ago the archive's last beat ended, as far as this node knows. `None` while the feed is off.
    pub fn lag_ms(&self, env: &Env) -> Option<Millis> {
        self.lag.map(|(lag_ms, at_ms)| lag_ms + (env.now() - at_ms))
    }

    /// Whether a feeder is taking the records. Dropping them now would make a gap, and the wait for that the next one.
    fn is_being_read(&self, now_ms: Millis) -> bool {
        now_ms - self.asked_ms < FEEDER_ASKS_MS
            && self.furthest.as_ref().is_some_and(|(_, at_ms)| now_ms - at_ms < FEEDER_ADVANCES_MS)
    }

    /// Called each second.
    pub fn tick(&mut self, executor: &mut Executor) {
        if !executor.env.keeps_records() {
            return;
        }
        log_commits(executor);
        let Executor { env, services, .. } = executor;
        let archived_ms = *env.local.records.get_mut().past.archived_ms.get_or_insert(env.clock.unix_ms);
        self.lag.get_or_insert((env.clock.unix_ms.saturating_sub(archived_ms), env.now()));
        let still_ms = env.now() - self.archived.get_or_insert((0, env.now())).1;
        if still_ms >= FEED_STALLED_MS && env.now() >= self.reports_at_ms {
            self.reports_at_ms = env.now() + FEED_STALLED_MS;
            let detail = format!("no feeder has archived a beat for {} s", still_ms / 1000);
            let report =
                Report { culprit: None, ..Report::observed(Kind::FeedStalled, env.me, None, detail) };
            env.chain.report(env.clock, report);
        }
        let kept_ms = env.now() - *self.kept_since_ms.get_or_insert(env.now());
        let bytes = env.local.records.get_mut().bytes();
        let is_short = || env.local.disk_full || bytes > services.store.usage().free_bytes;
        let why = match bytes {
            1.. if kept_ms >= env.chain.charter().keep_feed_ms && !self.is_being_read(env.now()) => {
                "`keep_feed` has passed"
            }
            SPARED_FEED_BYTES.. if is_short() => "its disk is short of space",
            _ => return,
        };
        let detail = format!("it has dropped {bytes} bytes of records that were not archived, since {why}");
        env.chain.report(env.clock, Report::observed(Kind::FeedGap, env.me, None, detail));
        env.local.records.get_mut().stop(&mut *services.store);
        services.checkpoints.request();
        self.charter = None;
        self.follow_charter(executor);
    }
}

/// A replay makes records only of the entries that the log calls committed, and an image may then replace the others.
fn log_commits(executor: &mut Executor) {
    let unlogged = executor.replicas.all().filter(|it| it.books.logged_commit < it.state.raft.commit().index);
    for range in Vec::from_iter(unlogged.map(|it| it.state.range())) {
        executor.call(range, |it, _| it.state.raft.write_commit());
    }
}

/// Those that a feeder asks about, in the order of their keys.
fn copies<'a>(executor: &'a Executor, close: &Close) -> Vec<&'a State> {
    let asked = close.spans.iter().flat_map(|span| executor.replicas.overlapping(span));
    let mut copies =
        Vec::from_iter(asked.take(executor.env.chain.map().range_count() * 2 + close.spans.len()));
    copies.sort_by_key(|it| &it.shape().span.start);
    copies.dedup_by_key(|it| it.range());
    copies.retain(|it| !has_unlogged_doubt(executor, it));
    copies
}

/// Its stamps may have gone back, and its log does not show that yet.
fn has_unlogged_doubt(executor: &Executor, copy: &State) -> bool {
    executor.replicas.get(copy.range()).is_some_and(|it| it.unlogged_doubt().is_some())
}

fn standing(copy: &State) -> Standing {
    let can_tell = copy.raft.is_ready() && copy.raft.may_answer() && !copy.has_unchecked();
    // The keys of a frozen range may be written in the one that has absorbed it.
    let due = (can_tell && !copy.latest().is_frozen).then(|| Due {
        range: copy.range(),
        version: copy.latest().version,
        stamp: copy.newest_stamp(),
    });
    Standing {
        span: copy.shape().span.clone(),
        applied: copy.summary.stamp,
        overruled: copy.summary.overruled.clone(),
        due,
    }
}
