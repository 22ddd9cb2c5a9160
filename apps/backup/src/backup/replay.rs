//! Takes closed keys through the feed, one stretch after another.
//!
//! The ranges' stages alone say how far a replay has come, so any run can go on from there.

use std::collections::BTreeMap;
use std::sync::Mutex;

use anyhow::{Result, ensure};
use countersign_tools::slips::Slip;
use countersign_types::Span;
use countersign_types::feed::{BySpan, Change};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::closure::{CHANGED, Closure, Overtaken, spell};
use super::fold::{Fold, key_of};
use super::progress::Progress;
use super::selection::Selection;
use super::sequel::{Reading, Sequel, Stretch};
use super::threads;

/// What the records come to for the selected keys.
#[derive(Default)]
pub struct Verified {
    pub has_changes: bool,
    pub has_transacted: bool,
    /// Those that end up with part of a restore that had not finished in the first cluster.
    pub unfinished: Vec<Span>,
}

/// Reads every record.
pub async fn verify(sequel: &Sequel, selection: &Selection, threads: usize) -> Result<Verified> {
    let progress = Progress::of_feed("verifying the feed", sequel.stretches.len());
    let found = Mutex::new((Verified::default(), BTreeMap::new()));
    let verify = async |&(index, stretch): &(usize, &Stretch), reading: &mut Reading| {
        let (mut is_changed, mut restores) = (false, Vec::new());
        let take = |change: &Change| {
            if let Change::Restoring { span, is_unfinished } = change {
                restores.push((span.clone(), *is_unfinished));
            }
            selection.change(change).map(|it| is_changed |= it.is_some())
        };
        sequel.read(stretch, reading, take).await?;
        let (verified, by_stretch) = &mut *found.lock().expect("no thread panics with the lock");
        verified.has_changes |= is_changed;
        verified.has_transacted |= reading.has_transacted;
        by_stretch.insert(index, restores);
        progress.add_stretch(stretch.bytes());
        anyhow::Ok(())
    };
    let stretches = Vec::from_iter(sequel.stretches.iter().enumerate());
    // Only until the backup's last mark does one stretch depend on another.
    let marked = sequel.stretches.iter().rposition(|it| !it.may_be_skipped()).map_or(0, |last| last + 1);
    let mut reading = Reading::default();
    for stretch in &stretches[..marked] {
        verify(stretch, &mut reading).await?;
    }
    threads::for_each(&stretches[marked..], threads, async |it| verify(it, &mut reading.clone()).await)?;
    let ((verified, by_stretch), mut unfinished) = (found.into_inner()?, BySpan::default());
    by_stretch.into_values().flatten().for_each(|(span, is_unfinished)| unfinished.set(&span, is_unfinished));
    let unfinished = unfinished.parts(&selection.span).filter_map(|(span, is)| is.then_some(span)).collect();
    Ok(Verified { unfinished, ..verified })
}

/// For keys that hold part of a restore that had not finished in the first cluster, if there are any.
pub fn unfinished_slip(spans: &[Span]) -> Option<Slip> {
    let reason = format!(
        "the first cluster was still restoring the keys {}, so clients would see only part of that; end at a beat \
         before or after that restore, or else delete those keys and restore them again",
        spell(spans)
    );
    (!spans.is_empty()).then(|| Slip::new("unfinished-restore", reason))
}

/// Takes each of the keys in `own` from wherever it is to the sequel's end. They must hold the backup.
pub async fn run(sequel: &Sequel, closure: &Closure<'_>, own: &Span, at_once: usize) -> Result<()> {
    let (mut reading, mut closed) = (Reading::default(), closure.look_at(own).await?);
    let progress = Progress::of_feed("replaying the feed", sequel.stretches.len());
    let is_own = |change: &Change| key_of(change).is_none_or(|key| own.contains(key));
    let mut read = async |stretch: &Stretch| {
        let mut fold = Fold::default();
        let take = |change: &Change| {
            closure.selection.change(change)?.filter(is_own).map_or(Ok(()), |it| fold.apply(it))
        };
        sequel.read(stretch, &mut reading, take).await?;
        fold.has_transacted = reading.has_transacted;
        anyhow::Ok(fold)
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
            let replay = async |it| {
                closure.trail(vec![it], fold.has_transacted).replay(stretch.to, &fold).await.map(drop)
            };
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
