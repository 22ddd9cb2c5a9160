//! Takes closed keys through the feed, one stretch after another.
//!
//! Values and deletions can be sent any number of times, so they go first. The deltas go last, and each batch of them also takes
//! its keys to the next stage. So the ranges alone know how far a replay has come, and any run can go on from there.

use std::iter::Peekable;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, bail, ensure};
use countersign_client::Error;
use countersign_kv::backup::weight;
use countersign_kv::restore::within;
use countersign_kv::{MAX_COMMAND_KEYS, item_bytes};
use countersign_types::Span;
use countersign_types::command::{Command, Item, Reply, Value};
use countersign_types::feed::Change;
use countersign_types::restore::{Replay, RestoreStep, Stage};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::closure::Closure;
use super::fold::Fold;
use super::limits::*;
use super::progress::Progress;
use super::selection::Selection;
use super::sequel::{Reading, Sequel, Stretch};
use super::threads;
use crate::output::SpanText;

/// Takes as many as one command should hold.
pub fn batch<T>(all: &mut Peekable<impl Iterator<Item = T>>, weight: impl Fn(&T) -> usize) -> Vec<T> {
    let mut bytes = 0;
    let next = || all.next_if(|_| bytes < BATCH_BYTES).inspect(|item| bytes += weight(item));
    std::iter::from_fn(next).take(MAX_COMMAND_KEYS).collect()
}

/// Reads every record, and says whether any changes a selected key.
pub async fn verify(sequel: &Sequel, selection: &Selection, threads: usize) -> Result<bool> {
    let (progress, has_changes) =
        (Progress::of_feed("verifying the feed", sequel.stretches.len()), AtomicBool::new(false));
    let verify = async |stretch: &Stretch, reading: &mut Reading| {
        let mut is_changed = false;
        sequel
            .read(stretch, reading, |change| selection.change(change).map(|it| is_changed |= it.is_some()))
            .await?;
        has_changes.fetch_or(is_changed, Ordering::Relaxed);
        progress.add_stretch(stretch.bytes());
        anyhow::Ok(())
    };
    // Only until the backup's last mark does one stretch depend on another.
    let marked = sequel.stretches.iter().rposition(|it| !it.may_be_skipped()).map_or(0, |last| last + 1);
    let mut reading = Reading::default();
    for stretch in &sequel.stretches[..marked] {
        verify(stretch, &mut reading).await?;
    }
    threads::for_each(&sequel.stretches[marked..], threads, async |it| {
        verify(it, &mut reading.clone()).await
    })?;
    Ok(has_changes.into_inner())
}

/// Takes each of the keys in `own` from wherever it is to the sequel's end. They must hold the backup.
pub async fn run(sequel: &Sequel, closure: &Closure<'_>, own: &Span, at_once: usize) -> Result<()> {
    let (mut reading, mut closed) = (Reading::default(), closure.look_at(own).await?);
    let progress = Progress::of_feed("replaying the feed", sequel.stretches.len());
    let is_own = |change: &Change| match change {
        Change::Set { key, .. }
        | Change::Delete { key }
        | Change::Add { key, .. }
        | Change::Once { group: key, .. } => own.contains(key),
        Change::Purge(_) | Change::Snapshot { .. } => true,
    };
    let mut read = async |stretch: &Stretch| {
        let mut fold = Fold::default();
        let take = |change: &Change| {
            closure.selection.change(change)?.filter(is_own).map_or(Ok(()), |it| fold.apply(it))
        };
        sequel.read(stretch, &mut reading, take).await.map(|()| fold)
    };
    let mut ahead = None;
    for (index, stretch) in sequel.stretches.iter().enumerate() {
        let due = Vec::from_iter(closure.own(closed.clone(), stretch.from));
        let fold = match ahead.take() {
            Some(fold) => fold,
            None if due.is_empty() && stretch.may_be_skipped() => Fold::default(),
            None => read(stretch).await?,
        };
        if !due.is_empty() {
            let replay =
                async |span| closure.replay_span(span, [stretch.from, stretch.to], &fold).await.map(drop);
            let sending = stream::iter(due).map(Ok).try_for_each_concurrent(at_once, replay);
            // The next is folded while the nodes work.
            let folding = async {
                let Some(next) = sequel.stretches.get(index + 1) else { return Ok(None) };
                read(next).await.map(Some)
            };
            ((), ahead) = futures_util::try_join!(sending, folding)?;
            closed = closure.look_at(own).await?;
        }
        progress.add_stretch(stretch.bytes());
    }
    Ok(())
}

impl Closure<'_> {
    /// Takes keys that were in one range from one stage to the other. Returns them by the ranges that have them now, or `None`
    /// if another run has taken some elsewhere.
    pub async fn replay_span(
        &self,
        span: Span,
        stages @ [from, to]: [Stage; 2],
        fold: &Fold,
    ) -> Result<Option<Vec<Span>>> {
        let (mut due, mut done, mut is_whole) = (vec![span], Vec::new(), true);
        while let Some(span) = due.pop() {
            if self.try_replay(&span, stages, fold).await? {
                done.push(span);
                continue;
            }
            let closed = self.look_at(&span).await?;
            let left: Vec<_> = self.own(closed.clone(), from).collect();
            ensure!(
                left != [span.clone()],
                "the range of the keys {} takes no replay",
                SpanText::from(&span)
            );
            is_whole &=
                closed.iter().all(|it| stages.contains(&it.stage)) && self.joined(&closed, &stages) == [span];
            done.extend(self.own(closed, to).filter(|_| from != to));
            due.extend(left);
        }
        Ok(is_whole.then_some(done))
    }

    /// Returns whether it took all of the span on, which it cannot if the range has split.
    pub async fn try_replay(&self, span: &Span, [from, to]: [Stage; 2], fold: &Fold) -> Result<bool> {
        let step =
            |span, to, items, deltas| Replay { restore: self.restore.id, span, from, to, items, deltas };
        let write = async |items: &mut dyn Iterator<Item = Item>| {
            let mut items = items.peekable();
            while items.peek().is_some() {
                if !self.is_taken(step(span.clone(), from, batch(&mut items, weight), Vec::new())).await? {
                    return anyhow::Ok(false);
                }
            }
            Ok(true)
        };
        for purged in fold.purged(span) {
            let mut pieces = pin!(self.cluster.export(purged, None));
            while let Some(piece) = pieces.try_next().await? {
                let gone = piece.items.into_iter().filter(|item| item.id.is_none() && !fold.has(&item.key));
                if !write(&mut gone.map(|item| Item { value: None, ..item })).await? {
                    return Ok(false);
                }
            }
        }
        let (mut is_taken, mut deltas) = (write(&mut fold.items(span)).await?, fold.deltas(span).peekable());
        let mut next = Some(span.start.clone());
        while let Some(start) = next.filter(|_| is_taken) {
            let batch = batch(&mut deltas, |(key, _)| item_bytes(key));
            next = deltas.peek().map(|(key, _)| key.clone());
            let end = next.clone().or(span.end.clone());
            is_taken = self.is_taken(step(Span { start, end }, to, Vec::new(), batch)).await?;
        }
        Ok(is_taken)
    }

    /// Sends the step, and says whether all its keys are then at its stage `to`.
    async fn is_taken(&self, step: Replay) -> Result<bool> {
        let (span, to) = (step.span.clone(), step.to);
        let reply = self.cluster.insist(Command::Restore(Box::new(RestoreStep::Replay(step)))).await;
        let failed = || format!("cannot replay the feed on the keys {}", SpanText::from(&span));
        match reply.with_context(failed)? {
            Reply::Restore(standing) => Ok(self.own(within(&span, &standing.closed), to).eq([span.clone()])),
            Reply::One(Value::Fault(fault)) => Err(fault).with_context(failed),
            _ => bail!(Error::Unintelligible),
        }
    }
}
