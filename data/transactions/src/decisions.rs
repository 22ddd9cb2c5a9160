//! Lets transactions that have their locks share one entry of their home.
//!
//! A busy home's node is what limits the payments through it, and an entry costs that node more than a payment does. Each
//! transaction has all its locks by now, so none waits for another's ranges.
//!
//! Among a hundred drivers, each has too few for one turn to bring two. So while a home owes an answer, the next ones gather for a
//! part of its round trip. The slower it gets, the fewer entries it is sent. A home that owes nothing is never waited for, and
//! only [anchored](crate::plan::Plan::is_anchored) transactions wait, since others may hold busy keys.

use std::collections::BTreeMap;

use countersign_kv as kv;
use countersign_types::command::{Command, Reply};
use countersign_types::transaction::{Ask, Decide, TagStep, Told};
use countersign_types::{Bytes, Failure, Millis};
use foldhash::HashMap;

use crate::limits::*;
use crate::plan::step;

#[derive(Default)]
struct Entry {
    attempts: Vec<usize>,
    each: Vec<Decide>,
    /// The first and the last.
    deadlines_ms: (Millis, Millis),
    is_urgent: bool,
    keys: usize,
    bytes: usize,
}

/// What a home has yet to answer.
struct Owed {
    entries: usize,
    /// When it was sent the latest, when it last answered or began to owe, and how long that answer took.
    sent_ms: Millis,
    heard_ms: Millis,
    trip_ms: Millis,
}

impl Owed {
    fn is_due(&self, now_ms: Millis) -> bool {
        let trip_ms = self.trip_ms.max(now_ms.saturating_sub(self.heard_ms));
        now_ms.saturating_sub(self.sent_ms) >= (trip_ms / ENTRIES_PER_TRIP).min(LONGEST_GATHERING_MS)
    }
}

/// What must be given back with an entry's result.
pub struct Trip {
    home: Bytes,
    sent_ms: Millis,
}

#[derive(Default)]
pub struct Decisions {
    gathered: BTreeMap<Bytes, Vec<Entry>>,
    owed: HashMap<Bytes, Owed>,
    /// When it last found that no more were due, unless something has happened since.
    checked_ms: Option<Millis>,
    /// How long the latest answer took.
    pub trip_ms: Millis,
}

impl Decisions {
    pub fn is_empty(&self) -> bool {
        self.gathered.is_empty()
    }

    /// Returns the command if it must go by itself.
    pub fn add(
        &mut self,
        (attempt, may_wait): (usize, bool),
        command: Command,
        deadline_ms: Millis,
        now_ms: Millis,
    ) -> Option<Command> {
        let (keys, bytes) = (kv::command_keys(&command), kv::command_bytes(&command));
        let fits = |it: &Entry| it.keys + keys <= SHARED_ENTRY_KEYS && it.bytes + bytes <= SHARED_ENTRY_BYTES;
        let Command::Across(asked) = command else { return Some(command) };
        let (home, decide) = match *asked {
            TagStep { tag, ask: Ask::Decide(it) } if it.watches.is_empty() && fits(&Entry::default()) => {
                (tag, it)
            }
            TagStep { tag, ask } => return Some(step(&tag, ask)),
        };
        let deadlines_ms =
            |it: &Entry| (it.deadlines_ms.0.min(deadline_ms), it.deadlines_ms.1.max(deadline_ms));
        let are_near = |(first_ms, last_ms): (Millis, Millis)| {
            last_ms - first_ms <= last_ms.saturating_sub(now_ms) / SHARED_DEADLINE_PARTS
        };
        let entries = self.gathered.entry(home).or_default();
        let entry = match entries.iter().rposition(|it| fits(it) && are_near(deadlines_ms(it))) {
            Some(at) => &mut entries[at],
            None => entries.push_mut(Entry { deadlines_ms: (deadline_ms, deadline_ms), ..Entry::default() }),
        };
        entry.attempts.push(attempt);
        entry.each.push(decide);
        entry.is_urgent |= !may_wait;
        (entry.deadlines_ms, entry.keys, entry.bytes) =
            (deadlines_ms(entry), entry.keys + keys, entry.bytes + bytes);
        self.checked_ms = None;
        None
    }

    /// Each step that is due, with its attempts and its deadline.
    pub fn take(&mut self, now_ms: Millis) -> Vec<(Vec<usize>, Trip, Command, Millis)> {
        let mut steps = Vec::new();
        if self.checked_ms.replace(now_ms) == Some(now_ms) {
            return steps;
        }
        for (home, entries) in Vec::from_iter(self.gathered.extract_if(.., |home, entries| {
            entries.iter().any(|it| it.is_urgent) || self.owed.get(home).is_none_or(|it| it.is_due(now_ms))
        })) {
            let first = Owed { entries: 0, sent_ms: now_ms, heard_ms: now_ms, trip_ms: 0 };
            let owed = self.owed.entry(home.clone()).or_insert(first);
            (owed.entries, owed.sent_ms) = (owed.entries + entries.len(), now_ms);
            for Entry { attempts, mut each, deadlines_ms, .. } in entries {
                let ask = if each.len() == 1 { Ask::Decide(each.remove(0)) } else { Ask::DecideEach(each) };
                let trip = Trip { home: home.clone(), sent_ms: now_ms };
                steps.push((attempts, trip, step(&home, ask), deadlines_ms.0));
            }
        }
        steps
    }

    pub fn note_result(&mut self, Trip { home, sent_ms }: Trip, now_ms: Millis) {
        let owed = self.owed.get_mut(&home).expect("it was sent");
        *owed = Owed {
            entries: owed.entries - 1,
            heard_ms: now_ms,
            trip_ms: now_ms.saturating_sub(sent_ms),
            ..*owed
        };
        self.trip_ms = owed.trip_ms;
        if owed.entries == 0 {
            self.owed.remove(&home);
        }
        self.checked_ms = None;
    }
}

/// Each attempt's part of the result of a step that had this many.
pub fn results(count: usize, result: Result<Reply, Failure>) -> Vec<Result<Reply, Failure>> {
    let told = |told: Told| Ok(Reply::Across(told.into()));
    match result {
        _ if count == 1 => vec![result],
        Ok(Reply::Across(all)) => match *all {
            Told::Each(each) if each.len() == count => each.into_iter().map(told).collect(),
            Told::Apart | Told::Refused(_) => vec![told(Told::Apart); count],
            _ => vec![Err(Failure::Unknown); count],
        },
        Ok(Reply::Aborted) => vec![Ok(Reply::Aborted); count],
        Ok(_) | Err(Failure::Unknown) => vec![Err(Failure::Unknown); count],
        Err(failure) if failure.is_transient() => vec![Err(failure); count],
        // It may concern only one of them.
        Err(_) => vec![told(Told::Apart); count],
    }
}
