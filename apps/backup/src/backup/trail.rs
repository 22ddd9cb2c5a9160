//! Takes closed keys from one stage to the next, in as many batches as that needs.
//!
//! A rebuild or a vouch can take back batches that a range has acknowledged. So each batch counts itself in its keys' stage,
//! and needs the count that the one before left. Keys that are at any other stage are left behind: their range has been set
//! back, or another run has taken them over. Whoever goes on with them begins again.

use std::iter::Peekable;
use std::pin::pin;

use anyhow::{Context, Result, bail, ensure};
use countersign_client::Error;
use countersign_kv::backup::weight;
use countersign_kv::restore::within;
use countersign_kv::{MAX_COMMAND_KEYS, item_bytes};
use countersign_tools::output::SpanText;
use countersign_types::command::{Item, Piece, Reply, Value};
use countersign_types::items::Items;
use countersign_types::restore::{Fill, Replay, RestoreId, RestoreStep, Stage};
use countersign_types::{Bytes, Span};
use futures_util::{Stream, TryStreamExt};

use super::closure::Overtaken;
use super::cluster::Cluster;
use super::fold::Fold;
use super::limits::*;

/// Keys that were in one range, with their exact stage.
pub type Staged = (Span, Stage);

/// Where a trail's steps go.
pub trait Ranges {
    async fn send(&self, step: RestoreStep) -> Result<Reply>;
    /// All that they hold now within `span`.
    fn list(&self, span: Span) -> impl Stream<Item = Result<Piece>>;
}

/// What a step changes.
#[derive(Clone, Copy)]
enum Batch<'a> {
    Changes(&'a [Item], &'a [(Bytes, i64)]),
    Backup(&'a Items),
}

impl Batch<'_> {
    /// An empty batch concerns all keys.
    fn concerns(self, span: &Span) -> bool {
        match self {
            Self::Changes(items, _) => items.is_empty() || items.iter().any(|item| span.contains(&item.key)),
            Self::Backup(items) => items.iter().any(|item| span.contains(item.key)),
        }
    }

    fn step(self, restore: RestoreId, (span, from): Staged, to: Stage) -> RestoreStep {
        match self {
            Self::Changes(items, deltas) => {
                let items = items.iter().filter(|item| span.contains(&item.key)).cloned().collect();
                let deltas = deltas.iter().filter(|(key, _)| span.contains(key)).cloned().collect();
                RestoreStep::Replay(Replay { restore, span, from, to, items, deltas })
            }
            Self::Backup(items) => {
                let mut items = items.clone();
                items.retain(|item| span.contains(item.key));
                RestoreStep::Fill(Fill { restore, span, from, to, items: items.compress() })
            }
        }
    }
}

pub struct Trail<'a, R = Cluster> {
    ranges: &'a R,
    restore: RestoreId,
    token: u64,
    steps: u64,
    has_transacted: bool,
    /// The keys that have every batch so far.
    spans: Vec<Staged>,
    /// Where the last of them ends, if that is within a range.
    inner_end: Option<Bytes>,
    is_whole: bool,
}

/// Takes as many as one command should hold.
pub fn batch<T>(all: &mut Peekable<impl Iterator<Item = T>>, weight: impl Fn(&T) -> usize) -> Vec<T> {
    let mut bytes = 0;
    let next = || all.next_if(|_| bytes < BATCH_BYTES).inspect(|item| bytes += weight(item));
    std::iter::from_fn(next).take(MAX_COMMAND_KEYS).collect()
}

impl<'a, R: Ranges> Trail<'a, R> {
    /// With `has_transacted`, the ranges note that transactions across tags have written to these keys.
    pub fn new(ranges: &'a R, restore: RestoreId, spans: Vec<Staged>, has_transacted: bool) -> Self {
        let token = u64::from_le_bytes(countersign_credentials::random());
        Self { ranges, restore, token, steps: 0, has_transacted, spans, inner_end: None, is_whole: true }
    }

    /// Each of the items that lies in its keys takes the place of whatever is there.
    pub async fn write(&mut self, items: impl IntoIterator<Item = Item>) -> Result<()> {
        let mut items = items.into_iter().peekable();
        while items.peek().is_some() {
            self.count(Batch::Changes(&batch(&mut items, weight), &[])).await?;
        }
        Ok(())
    }

    /// The same for one batch of a backup, in a cluster that has [packed restores](countersign_types::Feature::PackedRestores).
    pub async fn fill(&mut self, items: &Items) -> Result<()> {
        self.count(Batch::Backup(items)).await
    }

    async fn count(&mut self, batch: Batch<'_>) -> Result<()> {
        self.steps += 1;
        for (span, from) in std::mem::take(&mut self.spans) {
            if batch.concerns(&span) {
                let to = from.underway(self.token, self.steps, self.has_transacted);
                self.step((span, from), to, batch).await?;
            } else {
                self.spans.push((span, from));
            }
        }
        Ok(())
    }

    /// Adds the fold's deltas, each batch of which takes its keys to the stage `to`. Returns all the keys by the ranges that
    /// have them now, unless any were left behind.
    pub async fn end(mut self, to: Stage, fold: &Fold) -> Result<Option<Vec<Staged>>> {
        for (span, from) in std::mem::take(&mut self.spans) {
            let (mut deltas, mut next) = (fold.deltas(&span).peekable(), Some(span.start.clone()));
            while let Some(start) = next {
                let batch = batch(&mut deltas, |(key, _)| item_bytes(key));
                next = deltas.peek().map(|(key, _)| key.clone());
                let end = next.clone().or(span.end.clone());
                self.step((Span { start, end }, from), to, Batch::Changes(&[], &batch)).await?;
            }
        }
        Ok(self.is_whole.then_some(self.spans))
    }

    /// Takes one step in each range into which the span has split, and keeps the keys that are then at the stage `to`.
    async fn step(&mut self, (mut span, from): Staged, to: Stage, batch: Batch<'_>) -> Result<()> {
        loop {
            let step = batch.step(self.restore, (span.clone(), from), to);
            let failed = || format!("cannot write the keys {}", SpanText::from(&span));
            let standing = match self.ranges.send(step).await.with_context(failed)? {
                Reply::Restore(standing) => standing,
                Reply::One(Value::Fault(fault)) => return Err(fault).with_context(failed),
                _ => bail!(Error::Unintelligible),
            };
            let here = span.intersection(&Span { start: Bytes::new(), end: standing.end.clone() });
            ensure!(!here.is_empty(), Error::Unintelligible);
            let own = within(&here, standing.closed.iter().filter(|it| it.restore.id == self.restore));
            match &own[..] {
                [all] if (&all.span, all.stage) == (&here, to) => self.keep((here, to), &standing.end),
                [all] if (&all.span, all.stage) == (&here, from) => {
                    bail!(
                        "the range of the keys {} has no room to note more closed keys",
                        SpanText::from(&here)
                    )
                }
                _ if own.iter().all(|it| it.stage.is_among([Stage::Finishing, Stage::Erasing])) => {
                    bail!(Overtaken)
                }
                _ => self.is_whole = false,
            }
            let Some(start) = standing.end.filter(|end| span.ends_after(end)) else { return Ok(()) };
            span.start = start;
        }
    }

    /// Batches of deltas divide a range's keys, which must not then go their own ways: a range has room for only so many stages.
    fn keep(&mut self, (span, stage): Staged, range_end: &Option<Bytes>) {
        let inner_end = span.end.clone().filter(|_| span.end != *range_end);
        let joins = std::mem::replace(&mut self.inner_end, inner_end).as_ref() == Some(&span.start);
        match self.spans.last_mut() {
            Some((last, at)) if joins && *at == stage && last.end.as_ref() == Some(&span.start) => {
                last.end = span.end
            }
            _ => self.spans.push((span, stage)),
        }
    }

    /// Makes all of the fold's changes. If they take several commands, values and deletions go first, since those can be
    /// sent any number of times.
    pub async fn replay(mut self, to: Stage, fold: &Fold) -> Result<Option<Vec<Staged>>> {
        let purged = Vec::from_iter(self.spans.iter().flat_map(|(span, _)| fold.purged(span)));
        // A listing holds only for the history that has this count.
        if !purged.is_empty() {
            self.count(Batch::Changes(&[], &[])).await?;
        }
        for purged in purged {
            let mut pieces = pin!(self.ranges.list(purged));
            while let Some(piece) = pieces.try_next().await? {
                let gone = piece
                    .items
                    .iter()
                    .map(Item::from)
                    .filter(|item| item.id.is_none() && !fold.has(&item.key));
                self.write(gone.map(|item| Item { value: None, ..item })).await?;
            }
        }
        let is_small = self.spans.iter().all(|(span, _)| fold.weight(span).is_some());
        for (span, _) in if is_small { Vec::new() } else { self.spans.clone() } {
            self.write(fold.items(&span)).await?;
        }
        if self.has_transacted && self.steps == 0 && !to.work().is_some_and(|it| it.has_transacted) {
            self.count(Batch::Changes(&[], &[])).await?;
        }
        if is_small { self.end_at_once(to, fold).await } else { self.end(to, fold).await }
    }

    /// Makes all of the fold's changes in one command for each range. It must have a [weight](Fold::weight) there.
    pub async fn end_at_once(mut self, to: Stage, fold: &Fold) -> Result<Option<Vec<Staged>>> {
        for keys in std::mem::take(&mut self.spans) {
            let (items, deltas) = (Vec::from_iter(fold.items(&keys.0)), Vec::from_iter(fold.deltas(&keys.0)));
            self.step(keys, to, Batch::Changes(&items, &deltas)).await?;
        }
        Ok(self.is_whole.then_some(self.spans))
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::collections::BTreeSet;

    use countersign_kv::bulk::spelled_out;
    use countersign_kv::restore::{fill, replay};
    use countersign_memory::MemoryDisk;
    use countersign_types::Hash;
    use countersign_types::restore::{Closed, Restore};

    use super::*;

    const KEYS: u8 = 20;

    /// Each step may be repeated, and the ranges may split or go back to any earlier state.
    struct Unsteady {
        dice: RefCell<Hash>,
        splits: RefCell<BTreeSet<Bytes>>,
        history: RefCell<Vec<(Vec<Closed>, BTreeSet<Bytes>)>>,
    }

    impl Ranges for Unsteady {
        fn list(&self, _: Span) -> impl Stream<Item = Result<Piece>> {
            futures_util::stream::empty()
        }

        async fn send(&self, step: RestoreStep) -> Result<Reply> {
            let (mut history, mut splits) = (self.history.borrow_mut(), self.splits.borrow_mut());
            loop {
                let Hash([fault, place, repeat, ..]) = self.dice.replace_with(|it| Hash::of("test", it));
                match (fault % 24, history.len()) {
                    (0, length) => history.truncate(1 + usize::from(place) % length),
                    (1, _) => _ = splits.insert(vec![place % KEYS].into()),
                    _ => {}
                }
                let (start, all) = (Bytes::from(step.key()), Span::default());
                let bounds = Span { end: splits.iter().find(|it| **it > start).cloned(), start };
                let ((closed, mut keys), mut effects) = (history.last().unwrap().clone(), Vec::new());
                let mut rows = MemoryDisk::new(usize::MAX).store();
                let reply = match &step {
                    RestoreStep::Replay(step) => replay(step, &closed, &bounds, &mut rows, &mut effects)?,
                    RestoreStep::Fill(step) => fill(step, &closed, &bounds, &mut effects)?,
                    other => panic!("{other:?}"),
                };
                let Reply::Restore(standing) = &reply else { panic!("{reply:?}") };
                let others = Vec::from_iter(all.minus(&bounds).flat_map(|it| within(&it, &closed)));
                keys.extend(spelled_out(&effects).iter().map(|it| it.key.clone()));
                history.push((within(&all, others.iter().chain(&standing.closed)), keys));
                if repeat % 4 > 0 {
                    return Ok(reply);
                }
            }
        }
    }

    #[test]
    fn keys_are_called_written_only_if_they_have_every_batch_wherever_their_range_went_back() {
        let load = async |seed: u32| {
            let closed =
                vec![Closed { span: Span::default(), restore: Restore::default(), stage: Stage::Writing }];
            let (dice, history) = (Hash::of("test", &seed).into(), vec![(closed, BTreeSet::new())].into());
            let ranges = Unsteady { dice, splits: RefCell::default(), history };
            let state = || ranges.history.borrow().last().unwrap().clone();
            for attempts in 1..1_000 {
                let due = state().0.into_iter().filter(|it| it.stage != Stage::Written);
                let mut trail =
                    Trail::new(&ranges, RestoreId(0), due.map(|it| (it.span, it.stage)).collect(), false);
                for first in 0..KEYS / 2 {
                    let item = |key| Item { key: vec![key].into(), id: None, value: Some("1".into()) };
                    let items = [first, first + KEYS / 2].map(item);
                    match seed % 2 {
                        0 => trail.write(items).await?,
                        _ => trail.fill(&items.iter().map(Item::view).collect()).await?,
                    }
                }
                trail.end(Stage::Written, &Fold::default()).await?;
                let (closed, keys) = state();
                let is_written =
                    |key| closed.iter().any(|it| it.stage == Stage::Written && it.span.contains(&[key]));
                assert!((0..KEYS).all(|key| !is_written(key) || keys.contains(&[key][..])), "seed {seed}");
                if (0..KEYS).all(is_written) {
                    return Ok(attempts);
                }
            }
            bail!("seed {seed} never ends")
        };
        let attempts = Vec::from_iter(
            (0..300).map(|seed| futures_util::FutureExt::now_or_never(load(seed)).unwrap().unwrap()),
        );
        assert!(attempts.contains(&1) && attempts.contains(&3));
    }
}
