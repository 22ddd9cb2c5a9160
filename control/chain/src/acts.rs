//! Gathers a node's or a router's [acts](countersign_types::acts), and has the log record them.
//!
//! They wait in a saved file until the map shows their record, so neither a restart nor an outage of the log loses them.

use std::collections::{BTreeMap, BTreeSet};

use countersign_types::acts::{Act, ActKind, MAX_RANGES_LISTED, Record};
use countersign_types::disk::Files;
use countersign_types::rate::Bucket;
use countersign_types::report::{Kind, Report};
use countersign_types::{Millis, Now, RulesVersion, codec};
use serde::{Deserialize, Serialize};

use crate::limits::*;
use crate::{ChainClient, Saved};

#[derive(Default, Serialize, Deserialize)]
struct Unrecorded {
    /// It is sent again, unchanged, until the map shows it.
    offered: Option<Record>,
    waiting: Vec<Waiting>,
}

#[derive(Serialize, Deserialize)]
struct Waiting {
    act: Act,
    /// When its first and its latest part came. After a restart it is due at once.
    #[serde(skip)]
    seen: Option<(Millis, Millis)>,
}

pub struct Acts {
    unrecorded: Saved<Unrecorded>,
    /// Like the approvers' account of this process, it runs on the log's time and outlasts restarts.
    log_space: Saved<Bucket>,
    report_at_ms: Millis,
}

impl Acts {
    pub fn open(files: &mut dyn Files) -> Self {
        Self {
            unrecorded: Saved::open(files, "acts"),
            log_space: Saved::open(files, "log-space"),
            report_at_ms: 0,
        }
    }

    pub fn note(&mut self, mut act: Act, clock: Now, chain: &ChainClient) {
        let (now, waiting) = (clock.steady_ms, &mut self.unrecorded.change().waiting);
        // The earlier rules have no place for it.
        if chain.charter().rules < RulesVersion::V3 {
            return;
        }
        // Changes of users are never merely counted, and must not cost a purge its place.
        let is_full = waiting.iter().filter(|it| !matches!(it.act.kind, ActKind::User { .. })).count()
            >= MAX_WAITING_ACTS;
        loop {
            if let Some(earlier) = waiting.iter_mut().rev().find_map(|it| it.act.absorb(&act).then_some(it)) {
                earlier.seen = earlier.seen.map(|(first, _)| (first, now));
                while earlier.act.ranges.len() > MAX_RANGES_LISTED {
                    earlier.act.ranges.pop_last();
                }
                return;
            }
            match act.kind {
                ActKind::Purge { by, .. } | ActKind::Read { by, .. } if is_full => {
                    act.kind = ActKind::Unlisted { by, count: 1 }
                }
                ActKind::AskedPurge { user, .. } if is_full => {
                    act.kind = ActKind::AskedPurges { user, count: 1 }
                }
                _ => return waiting.push(Waiting { act, seen: Some((now, now)) }),
            }
        }
    }

    pub fn save_if_due(&mut self, clock: Now, files: &mut dyn Files) {
        self.unrecorded.save_if_due(clock.steady_ms, files);
        self.log_space.save_if_due(clock.steady_ms, files);
    }

    pub fn save(&mut self, files: &mut dyn Files) {
        self.unrecorded.save(files);
        self.log_space.save(files);
    }

    /// Whether the acts so far are durable. If not, they are being written.
    pub fn are_durable(&mut self, files: &mut dyn Files) -> bool {
        self.unrecorded.is_durable(files)
    }

    pub fn waiting(&self) -> usize {
        self.unrecorded.waiting.len()
    }

    /// Tells the approvers what waits for room in the log, so that no flood of acts can hide a later one.
    pub fn report_delay(&mut self, clock: Now, chain: &mut ChainClient) {
        let waiting = &self.unrecorded.waiting;
        if waiting.is_empty()
            || clock.steady_ms < self.report_at_ms
            || self.log_space.available(chain.map().time_ms(), RECORDS) > 0
        {
            return;
        }
        self.report_at_ms = clock.steady_ms + REPORT_DELAY_MS;
        let bytes = waiting.iter().map(|it| codec::size(&it.act)).sum::<usize>() + RECORD_BYTES;
        let minutes = (bytes as u64).div_ceil(60 * RECORDS.per_s);
        let (mut purgers, mut changed) = (Vec::new(), Vec::new());
        for Waiting { act, .. } in waiting.iter().rev() {
            let (names, name) = match &act.kind {
                ActKind::AskedPurge { user, .. } | ActKind::AskedPurges { user, .. } => {
                    (&mut purgers, &user[..])
                }
                ActKind::User { name, .. } => (&mut changed, &name[..]),
                _ => continue,
            };
            names.extend((names.len() < DELAYED_USERS_NAMED && !names.contains(&name)).then_some(name));
        }
        let mut detail =
            format!("has {} acts to record, which will take about {minutes} minutes", waiting.len());
        for (what, names) in [("purges are by", purgers), ("changes are to the users", changed)] {
            detail.extend((!names.is_empty()).then(|| format!("; the latest {what} {}", names.join(", "))));
        }
        chain.report(clock, Report::observed(Kind::RecordsDelayed, chain.identity().id, None, detail));
    }

    /// The record that the log should take now, if there is a new one or it is time to `repeat` the last.
    pub fn offer(&mut self, repeat: bool, clock: Now, chain: &ChainClient) -> Option<Record> {
        let (now, last) = (clock.steady_ms, chain.map().last_record(chain.identity().id));
        match &self.unrecorded.offered {
            // An epoch has taken the log back to lower numbers.
            Some(record) if record.number > last + 1 && chain.is_fresh(clock) => {
                self.unrecorded.change().offered.iter_mut().for_each(|record| record.number = last + 1);
                return None;
            }
            Some(record) if record.number > last => return repeat.then(|| record.clone()),
            Some(_) => self.unrecorded.change().offered = None,
            None => {}
        }
        // The log has records that the account knows nothing of, so its file was lost. Approvers still count them.
        if last > 0 && self.log_space.available(0, RECORDS) == RECORDS.burst {
            let spent_bytes = RECORDS.burst - RECORD_BYTES_AFTER_LOSS;
            self.log_space.change().charge(chain.map().time_ms(), RECORDS, spent_bytes);
        }
        let is_due = |it: &Waiting| {
            it.seen.is_none_or(|(first, latest)| now >= (latest + ACT_ENDED_MS).min(first + LONG_ACT_MS))
        };
        // A number that came from an old map could be taken for logged.
        let room = self.log_space.available(chain.map().time_ms(), RECORDS);
        if !self.unrecorded.waiting.iter().any(is_due) || !chain.is_fresh(clock) || room == 0 {
            return None;
        }
        let Unrecorded { offered, waiting } = self.unrecorded.change();
        let acts = take_in_turns(waiting, is_due, (room as usize).clamp(LEAST_RECORD_BYTES, RECORD_BYTES));
        let bytes: usize = acts.iter().map(codec::size).sum();
        self.log_space.change().charge(
            chain.map().time_ms(),
            RECORDS,
            (bytes + RECORD_OVERHEAD_BYTES) as u64,
        );
        Some(offered.insert(Record { number: last + 1, acts }).clone())
    }
}

/// Takes the acts of one record. Each user's purges and each key's acts stay in order, and so do all changes of users. But
/// none waits behind another's backlog: the first of each comes first, from the shortest line on.
fn take_in_turns(waiting: &mut Vec<Waiting>, is_due: impl Fn(&Waiting) -> bool, room: usize) -> Vec<Act> {
    let mut lines = BTreeMap::<_, Vec<usize>>::new();
    for (at, it) in waiting.iter().enumerate().filter(|(_, it)| is_due(it)) {
        let doer = match &it.act.kind {
            ActKind::Purge { by, .. } | ActKind::Read { by, .. } | ActKind::Unlisted { by, .. } => {
                (Some(*by), None)
            }
            ActKind::AskedPurge { user, .. } | ActKind::AskedPurges { user, .. } => (None, Some(user)),
            ActKind::Settlement { .. } | ActKind::Users { .. } | ActKind::User { .. } => (None, None),
        };
        lines.entry(doer).or_default().push(at);
    }
    let places =
        lines.values().flat_map(|line| line.iter().enumerate().map(|(turn, &at)| (turn, line.len(), at)));
    let (mut taken, mut bytes) = (vec![false; waiting.len()], 0);
    for (turn, _, at) in BTreeSet::from_iter(places) {
        if bytes >= if turn == 0 { RECORD_BYTES } else { room } {
            break;
        }
        (taken[at], bytes) = (true, bytes + codec::size(&waiting[at].act));
    }
    let mut taken = taken.into_iter();
    waiting.extract_if(.., |_| taken.next() == Some(true)).map(|it| it.act).collect()
}

#[test]
fn a_purge_waits_behind_no_other_users_purges_and_no_list_of_users() {
    let purge = |user: &str, bytes| ActKind::AskedPurge {
        user: user.into(),
        span: countersign_types::Span { start: vec![b'x'; bytes].into(), end: None },
    };
    let user =
        |at: u32| ActKind::User { name: at.to_string(), rights: None, is_new: true, has_new_password: false };
    let kinds = (0..6_000).map(user).chain((0..100).map(|_| purge("flood", 4_000))).chain([purge("real", 1)]);
    let mut waiting =
        Vec::from_iter(kinds.map(|kind| Waiting { act: Act { kind, ranges: [].into() }, seen: None }));
    let [first, second] = [(); 2].map(|()| take_in_turns(&mut waiting, |_| true, LEAST_RECORD_BYTES));
    assert!(first.iter().any(|act| act.kind == purge("real", 1)));
    assert!([first, second].concat().iter().any(|act| act.kind == user(0)), "the users wait for the flood");
}

#[test]
#[should_panic(expected = "it waits behind its user's flood")]
fn known_issue_a_purge_waits_behind_no_flood_of_its_own_user() {
    let purge = |bytes| ActKind::AskedPurge {
        user: "flood".into(),
        span: countersign_types::Span { start: vec![b'x'; bytes].into(), end: None },
    };
    let kinds = (0..100).map(|_| purge(4_000)).chain([purge(1)]);
    let mut waiting =
        Vec::from_iter(kinds.map(|kind| Waiting { act: Act { kind, ranges: [].into() }, seen: None }));
    // With such ends, ten records take most of an hour.
    let records = [(); 10].map(|()| take_in_turns(&mut waiting, |_| true, LEAST_RECORD_BYTES));
    assert!(records.concat().iter().any(|act| act.kind == purge(1)), "it waits behind its user's flood");
}
