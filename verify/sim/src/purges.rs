//! Records that are written and deleted in bulk, by `DEL` and by `DELRANGE`, and listings that cross their tombstones.
//!
//! A batch that is kept has its span purged just before it is written, so a purge that applied twice would take it.

use std::collections::{BTreeMap, BTreeSet};

use countersign_types::command::{Command, Mark, Op, Reply, Value, Write};
use countersign_types::{Bytes, Span};

use crate::Verdict;

/// One command writes or deletes a batch, so a listing has all of it or none.
pub const BATCH_KEYS: usize = 16;
/// The last batch of each tag is kept.
const BATCHES_PER_TAG: usize = 12;

fn keys(batch: usize) -> impl Iterator<Item = Bytes> {
    let tag = batch / BATCHES_PER_TAG;
    (0..BATCH_KEYS).map(move |number| format!("{{log{tag:03}}}{batch:05}-{number:02}").into())
}

fn span(batch: usize) -> Span {
    let first = keys(batch).next().expect("a batch has keys");
    Span::prefixed(&first[..first.len() - 2])
}

fn is_kept(batch: usize) -> bool {
    (batch + 1).is_multiple_of(BATCHES_PER_TAG)
}

fn batch_of(key: &[u8]) -> Option<usize> {
    std::str::from_utf8(key).ok()?.split(['}', '-']).nth(1)?.parse().ok()
}

#[derive(Clone, Default)]
pub struct Purges {
    batches: usize,
    /// Any batch before this may have been purged for its age.
    aged_below: usize,
    /// The batches that are known to be there for good, and to be gone for good.
    kept: BTreeSet<usize>,
    purged: BTreeSet<usize>,
}

/// A listing of all the batches, page by page.
pub struct Listing {
    before: Purges,
    reverse: bool,
    keys: Vec<Bytes>,
}

pub enum Task {
    Fill(usize),
    Delete(usize),
    /// It watches the batch's first key, so as to see the purge that follows.
    Watch(usize),
    Purge(usize, Option<Mark>),
    Exec(usize),
    /// Purges every older tag, from range to range. These batches were there when it began.
    Age(Vec<usize>),
    List(Box<Listing>),
}

impl Purges {
    pub fn begin_batch(&mut self) -> (Task, Command) {
        let batch = self.batches;
        self.batches += 1;
        if is_kept(batch) {
            (Task::Purge(batch, None), Command::Purge { span: span(batch) })
        } else {
            fill(batch)
        }
    }

    /// Leaves the last two tags.
    pub fn age(&mut self) -> (Task, Command) {
        self.aged_below = self.batches.saturating_sub(2 * BATCHES_PER_TAG);
        let young = self.kept.split_off(&self.aged_below);
        let old = std::mem::replace(&mut self.kept, young).into_iter().collect();
        (
            Task::Age(old),
            Command::Purge { span: Span { start: "{log".into(), end: Some(span(self.aged_below).start) } },
        )
    }

    /// Checks a reply, and returns what the client must do next, if anything.
    pub fn finish(&mut self, task: Task, reply: Reply) -> Verdict<Option<(Task, Command)>> {
        let first_key = |batch| keys(batch).next().expect("a batch has keys");
        Ok(match (task, reply) {
            (task @ (Task::Purge(..) | Task::Age(_)), Reply::Purged { rest: Some(span) }) => {
                Some((task, Command::Purge { span: *span }))
            }
            (Task::Fill(batch), Reply::One(Value::Ok)) if is_kept(batch) => {
                self.kept.extend(Some(batch).filter(|&batch| batch >= self.aged_below));
                None
            }
            (Task::Fill(batch), Reply::One(Value::Ok)) if batch.is_multiple_of(2) => Some((
                Task::Delete(batch),
                Command::One(Write::Delete { keys: keys(batch).collect() }.into()),
            )),
            (Task::Fill(batch), Reply::One(Value::Ok)) => {
                Some((Task::Watch(batch), Command::Watch { keys: vec![first_key(batch)] }))
            }
            (Task::Watch(batch), Reply::Mark(mark)) => {
                Some((Task::Purge(batch, Some(mark)), Command::Purge { span: span(batch) }))
            }
            (Task::Purge(batch, None), Reply::Purged { rest: None }) => Some(fill(batch)),
            (Task::Purge(batch, Some(mark)), Reply::Purged { rest: None }) => {
                self.purged.insert(batch);
                let (watches, ops) =
                    (vec![(first_key(batch), mark)], vec![Op::Get { key: first_key(batch) }]);
                Some((Task::Exec(batch), Command::Atomic { watches, ops }))
            }
            (Task::Exec(batch), reply) => {
                ensure!(reply == Reply::Aborted, "a WATCH missed the purge of batch {batch}: {reply:?}");
                None
            }
            (Task::Delete(batch), Reply::One(Value::Integer(_))) => {
                self.purged.insert(batch);
                None
            }
            (Task::Age(batches), Reply::Purged { rest: None }) => {
                self.purged.extend(batches);
                None
            }
            (Task::List(mut listing), Reply::Page { pairs, rest }) => {
                // Those that have aged meanwhile may be gone.
                listing.before.kept.retain(|batch| self.kept.contains(batch));
                listing.absorb(pairs, rest.map(|rest| *rest))?.map(|command| (Task::List(listing), command))
            }
            (_, reply) => return Err(format!("a command got the wrong kind of reply: {reply:?}")),
        })
    }

    pub fn list(&self, reverse: bool) -> (Task, Command) {
        let listing = Listing { before: self.clone(), reverse, keys: Vec::new() };
        let first = listing.page(Span::prefixed(b"{log"));
        (Task::List(Box::new(listing)), first)
    }
}

fn fill(batch: usize) -> (Task, Command) {
    let pairs = keys(batch).map(|key| (key, Bytes::new())).collect();
    (Task::Fill(batch), Command::One(Write::SetMany { pairs }.into()))
}

impl Listing {
    fn page(&self, span: Span) -> Command {
        Command::Page { span, reverse: self.reverse, limit: u32::MAX, values: true }
    }

    /// Returns the command for the next page. After the last, it checks the whole listing.
    fn absorb(&mut self, pairs: Vec<(Bytes, Bytes)>, rest: Option<Span>) -> Verdict<Option<Command>> {
        self.keys.extend(pairs.into_iter().map(|(key, _)| key));
        if let Some(rest) = rest {
            return Ok(Some(self.page(rest)));
        }
        let is_ordered =
            self.keys.is_sorted_by(|one, next| if self.reverse { one > next } else { one < next });
        ensure!(is_ordered, "a listing is out of order: {:?}", self.keys);
        let mut counts = BTreeMap::<_, usize>::new();
        self.keys
            .iter()
            .filter_map(|key| batch_of(key))
            .for_each(|batch| *counts.entry(batch).or_default() += 1);
        for (batch, count) in &counts {
            ensure!(*count == BATCH_KEYS, "a listing has {count} keys of batch {batch}");
            ensure!(!self.before.purged.contains(batch), "a listing has the deleted batch {batch}");
        }
        let missed = self.before.kept.iter().find(|batch| !counts.contains_key(batch));
        ensure!(missed.is_none(), "a listing lacks batch {missed:?}");
        Ok(None)
    }
}
