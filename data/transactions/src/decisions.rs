//! Lets the transactions that get their locks in one turn share one entry of their home.
//!
//! A busy home's node is what limits the payments through it, and an entry costs that node more than a payment does. Each
//! transaction has all its locks by now, so none waits for another's ranges.

use std::collections::BTreeMap;

use countersign_kv as kv;
use countersign_types::command::{Command, Reply};
use countersign_types::transaction::{Ask, Decide, TagStep, Told};
use countersign_types::{Bytes, Failure, Millis};

use crate::limits::{SHARED_ENTRY_BYTES, SHARED_ENTRY_KEYS};
use crate::plan::step;

#[derive(Default)]
struct Entry {
    attempts: Vec<usize>,
    each: Vec<Decide>,
    deadlines_ms: Vec<Millis>,
    keys: usize,
    bytes: usize,
}

#[derive(Default)]
pub struct Decisions(BTreeMap<Bytes, Vec<Entry>>);

impl Decisions {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the command if it must go by itself.
    pub fn add(&mut self, attempt: usize, command: Command, deadline_ms: Millis) -> Option<Command> {
        let (keys, bytes) = (kv::command_keys(&command), kv::command_bytes(&command));
        let fits = |it: &Entry| it.keys + keys <= SHARED_ENTRY_KEYS && it.bytes + bytes <= SHARED_ENTRY_BYTES;
        let Command::Across(asked) = command else { return Some(command) };
        let (home, decide) = match *asked {
            TagStep { tag, ask: Ask::Decide(it) } if it.watches.is_empty() && fits(&Entry::default()) => {
                (tag, it)
            }
            TagStep { tag, ask } => return Some(step(&tag, ask)),
        };
        let entries = self.0.entry(home).or_default();
        let mut entry = entries.pop_if(|last| fits(last)).unwrap_or_default();
        entry.attempts.push(attempt);
        entry.each.push(decide);
        entry.deadlines_ms.push(deadline_ms);
        entries.push(Entry { keys: entry.keys + keys, bytes: entry.bytes + bytes, ..entry });
        None
    }

    /// Each step to send, with its attempts and its deadline.
    pub fn take(&mut self) -> impl Iterator<Item = (Vec<usize>, Command, Millis)> + use<> {
        std::mem::take(&mut self.0).into_iter().flat_map(|(home, entries)| {
            entries.into_iter().map(move |Entry { attempts, mut each, deadlines_ms, .. }| {
                let ask = if each.len() == 1 { Ask::Decide(each.remove(0)) } else { Ask::DecideEach(each) };
                (attempts, step(&home, ask), deadlines_ms.into_iter().min().unwrap_or(0))
            })
        })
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
