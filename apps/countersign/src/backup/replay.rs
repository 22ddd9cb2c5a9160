//! Takes closed keys through the feed, one stretch after another.
//!
//! The ranges' stages alone say how far a replay has come, so any run can go on from there.

use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, ensure};
use countersign_types::Span;
use countersign_types::feed::Change;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::closure::{CHANGED, Closure, Overtaken};
use super::fold::Fold;
use super::progress::Progress;
use super::selection::Selection;
use super::sequel::{Reading, Sequel, Stretch};
use super::threads;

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
        ensure!(!closure.joined(&closed, &CHANGED).is_empty(), Overtaken);
        let due = closure.own(&closed, stretch.from);
        let fold = match ahead.take() {
            Some(fold) => fold,
            None if due.is_empty() && stretch.may_be_skipped() => Fold::default(),
            None => read(stretch).await?,
        };
        if !due.is_empty() {
            let replay = async |it| closure.trail(vec![it], false).replay(stretch.to, &fold).await.map(drop);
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
