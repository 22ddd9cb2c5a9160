//! The keys that a restore has closed to clients, and the stages through which it takes them.
//!
//! ```text
//! open ─> Checking ─> Clearing ─> Writing ─> Written ─> Finishing ─> open
//!            │           └───────────┴──────────┴─────> Erasing ───> open
//!            └─> open
//! ```
//!
//! A restore to a later moment goes from `Writing` through many `Replaying` to `Replayed`, which counts as `Written`.
//! A standby goes to `Following` instead, and its promotion takes the head from there to `Finishing`.
//!
//! The ranges keep the stages, so any machine can go on after a crash at any point. The first of the keys, the *head*,
//! decides: it is closed first, takes each turn before the others do, and opens last. One range compares and sets its
//! stage, so a restore cannot be both finished and given up.
//!
//! Operators may rebuild a range from a copy that was behind, which sets that range's stage back. Some keys are then
//! open and others closed out of turn. Those that are closed are the restore's *remains*.

use anyhow::{Context, Result, bail, ensure};
use countersign_client::Error;
use countersign_tools::output::SpanText;
use countersign_types::command::{Command, Item, Reply, Value};
use countersign_types::restore::Stage::{
    self, Checking, Clearing, Erasing, Finishing, Replayed, Writing, Written,
};
use countersign_types::restore::{Closed, Followed, Restore, RestoreStep, Standing};
use countersign_types::{Span, keys};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::cluster::Cluster;
use super::limits::*;
use super::selection::{Selection, whole_tags};
use super::sequel::LOADED;
use super::trail::{Staged, Trail, batch};

#[derive(Debug, thiserror::Error)]
#[error("another process has finished this restore, or given it up")]
pub struct Overtaken;

/// The stages at which the keys have been found empty, and the restore has been neither finished nor given up.
pub const CHANGED: [Stage; 6] = [Clearing, Writing, Written, LOADED, Replayed, FOLLOWING];
/// Those of them at which the keys have been cleared.
pub const CLEARED: [Stage; 5] = [Writing, Written, LOADED, Replayed, FOLLOWING];
const FOLLOWING: Stage =
    Stage::Following(Followed { run: 0, begun: 0, manifest: 0, records: 0, hash: 0, time_ms: 0 });
const WRITTEN: [Stage; 2] = [Written, Replayed];

/// The stage of a standby's keys that have all that their promotion is to give them.
pub fn settled(followed: Followed) -> Stage {
    Stage::Following(followed).underway(0, u64::MAX, false)
}

/// What came of giving a restore up.
pub enum Ending {
    Unchanged,
    /// It was too late.
    Finished,
    Erased,
    /// Only some of its keys were closed.
    Remains {
        erased: Vec<Span>,
    },
    Overtaken,
}

pub struct Closure<'a> {
    pub cluster: &'a Cluster,
    pub restore: Restore,
    pub selection: Selection,
}

/// Says which restore this is, and what an operator can do about it.
fn describe(restore: &Restore) -> String {
    format!(
        "a restore of the keys {} with the digest {} is unfinished; if it is no longer running, repeat \
         its command with --resume, or run `countersign restore --give-up`",
        SpanText::from(&Selection::of(restore).target()),
        hex::encode(restore.backup.0)
    )
}

/// The first few of the spans, for a message.
pub fn spell(spans: &[Span]) -> String {
    let named: Vec<_> = spans.iter().take(SPANS_NAMED).map(|span| SpanText::from(span).to_string()).collect();
    match spans.len() - named.len() {
        0 => named.join(", and "),
        more => format!("{}, and {more} more spans", named.join(", ")),
    }
}

impl<'a> Closure<'a> {
    pub fn new(cluster: &'a Cluster, restore: Restore) -> Self {
        Self { cluster, selection: Selection::of(&restore), restore }
    }

    /// The unfinished restores that have closed any of these keys.
    pub async fn find(cluster: &'a Cluster, span: &Span) -> Result<Vec<Self>> {
        let mut found = Self::new(cluster, Restore::default()).advance(span, &[], None).await?;
        found.sort_by_key(|closed| closed.restore.id);
        found.dedup_by_key(|closed| closed.restore.id);
        Ok(found.into_iter().map(|closed| Self::new(cluster, closed.restore)).collect())
    }

    pub async fn describe(&self) -> Result<String> {
        let standby = "this cluster is a standby, whose keys stay closed until `countersign standby promote`";
        Ok(if self.follows().await? { standby.into() } else { describe(&self.restore) })
    }

    /// Whether any of its keys follow the feed.
    pub async fn follows(&self) -> Result<bool> {
        Ok(self.selection.is_everything() && !self.following(&self.look().await?).is_empty())
    }

    /// Closes the head, which keeps a second restore of the same keys out.
    pub async fn take(&self) -> Result<()> {
        let closed = self.advance(&self.head(), &[None], Some(Checking)).await?;
        let Some(other) = closed.iter().find(|it| it.restore.id != self.restore.id) else { return Ok(()) };
        self.advance(&self.head(), &[Some(Checking)], None).await?;
        bail!(describe(&other.restore))
    }

    /// The head's stage. `None` once the restore has ended.
    pub async fn stage(&self) -> Result<Option<Stage>> {
        self.turn(&[], None).await
    }

    /// Closes all the keys, once the head is closed.
    pub async fn close(&self) -> Result<()> {
        let Some(rest) = self.rest() else { return Ok(()) };
        let closed = self.advance(&rest, &[None], Some(Checking)).await?;
        let other = closed.iter().find(|it| it.restore.id != self.restore.id);
        other.map_or(Ok(()), |other| bail!(describe(&other.restore)))
    }

    /// Erases the ids that the cluster still keeps, so that the backup's take their place. The keys must have been
    /// found empty since they were closed.
    pub async fn clear(&self) -> Result<()> {
        if self.turn(&[Some(Checking)], Some(Clearing)).await? == Some(Clearing) {
            let all = self.selection.closed();
            let closed = self.advance(&all, &[Some(Checking)], Some(Clearing)).await?;
            let cleared = self.erase(&all, closed, Clearing).await?;
            self.turn(&[Some(cleared)], Some(Writing)).await?;
        }
        Ok(())
    }

    /// Lets items be loaded into `span`, and returns what is closed there. The head must be past clearing, but its word is not
    /// taken for any other range, which a rebuild may have set back. So what is left of the earlier stages is done here.
    pub async fn begin_writing(
        &self,
        span: &Span,
        check_empty: impl AsyncFn(Span) -> Result<()>,
    ) -> Result<Vec<Closed>> {
        let mut closed = self.look_at(span).await?;
        let unchecked = self.joined(&closed, &[Checking]);
        if !unchecked.is_empty() {
            ensure!(self.stage().await?.is_some_and(|stage| stage.is_among(CLEARED)), Overtaken);
            for span in unchecked {
                check_empty(span).await?;
            }
            closed = self.advance(span, &[Some(Checking)], Some(Clearing)).await?;
        }
        let cleared = self.erase(span, closed, Clearing).await?;
        self.advance(span, &[Some(cleared)], Some(Writing)).await
    }

    pub fn trail(&self, spans: Vec<Staged>, has_transacted: bool) -> Trail<'a> {
        Trail::new(self.cluster, self.restore.id, spans, has_transacted && self.selection.under.is_empty())
    }

    /// The spans that need no more writing, in order, with neighbours joined.
    pub async fn written(&self) -> Result<Vec<Span>> {
        Ok(self.joined(&self.look().await?, &[Written, Replayed, FOLLOWING]))
    }

    /// The same for those that still lack some of the backup.
    pub async fn unloaded(&self) -> Result<Vec<Span>> {
        Ok(self.joined(&self.look().await?, &[Checking, Clearing, Writing]))
    }

    /// What is closed within `span`, by any restore, with no entry longer than a range.
    pub async fn look_at(&self, span: &Span) -> Result<Vec<Closed>> {
        self.advance(span, &[], None).await
    }

    /// Those of its spans that follow the feed, in order, with neighbours joined.
    pub fn following(&self, closed: &[Closed]) -> Vec<Span> {
        self.joined(closed, &[FOLLOWING])
    }

    /// The restore's remains, in order, if it has any and no process is closing or opening its keys.
    pub async fn remains(&self) -> Result<Option<Vec<Span>>> {
        let (before, closed, after) = (self.stage().await?, self.look().await?, self.stage().await?);
        let is_at_rest = before == after && after.is_none_or(|stage| stage.is_among(CHANGED));
        let spans = self.joined(&closed, &[&[Checking][..], &CHANGED].concat());
        let is_part = !spans.is_empty() && spans != [self.selection.closed()];
        Ok((is_at_rest && is_part).then_some(spans))
    }

    /// Opens those of the remains that were never found empty, and returns the others.
    pub async fn writable_remains(&self) -> Result<Vec<Span>> {
        let closed = self.advance(&self.selection.closed(), &[Some(Checking)], None).await?;
        Ok(self.joined(&closed, &CHANGED))
    }

    /// Opens the keys to clients, whatever the head says. All that are closed must be written or [`settled`].
    pub async fn open_written(&self) -> Result<()> {
        let stages = self.look().await?.into_iter().map(|it| it.stage);
        let ends = stages.filter_map(|stage| stage.followed().filter(|&it| stage == settled(it)));
        let end = ends.max_by_key(Followed::position).map(settled);
        self.open(&Vec::from_iter(WRITTEN.into_iter().chain([Finishing]).chain(end).map(Some))).await
    }

    /// Opens the keys to clients. All of them must be written.
    pub async fn finish(&self) -> Result<()> {
        ensure!(self.turn(&WRITTEN.map(Some), Some(Finishing)).await? == Some(Finishing), Overtaken);
        self.open_written().await
    }

    /// Opens the keys again if nothing has been changed yet, and says whether this call opened the head. A process
    /// that was still closing keys when its restore ended opens those by it.
    pub async fn withdraw(&self) -> Result<bool> {
        let head = self.step(&self.head(), &[Some(Checking)], None).await?;
        if !head.closed.iter().any(|it| it.restore.id == self.restore.id) {
            self.advance(&self.selection.closed(), &[Some(Checking)], None).await?;
        }
        Ok(head.has_changed)
    }

    pub async fn give_up(&self) -> Result<Ending> {
        let had_remains = self.remains().await?.is_some();
        // A head that a rebuild has set back does not speak for the rest.
        if self.withdraw().await? && self.joined(&self.look().await?, &CHANGED).is_empty() {
            return Ok(Ending::Unchanged);
        }
        // Only at this stage are the keys that are still `Checking` known to be empty. Others may be clients'.
        if self.stage().await? == Some(Clearing) {
            self.advance(&self.selection.closed(), &[Some(Checking)], Some(Clearing)).await?;
        }
        if self.turn(&CHANGED.map(Some), Some(Erasing)).await? == Some(Finishing) {
            return self.open_written().await.map(|()| Ending::Finished);
        }
        let closed = self.advance(&self.selection.closed(), &CHANGED.map(Some), Some(Erasing)).await?;
        let erased = self.joined(&closed, &[Erasing]);
        let emptied = self.erase(&self.selection.closed(), closed, Erasing).await?;
        self.open(&[Some(Checking), Some(emptied)]).await?;
        let target = self.selection.target();
        Ok(match &erased[..] {
            [] if !had_remains => Ending::Overtaken,
            [all] if all.covers(&target) => Ending::Erased,
            _ => Ending::Remains { erased: erased.iter().map(|span| span.intersection(&target)).collect() },
        })
    }

    /// Opens the keys that are at these stages, and fails if that leaves any closed.
    pub async fn open(&self, from: &[Option<Stage>]) -> Result<()> {
        let mut closed = Vec::new();
        for span in self.rest().into_iter().chain([self.head()]) {
            closed.extend(self.advance(&span, from, None).await?);
        }
        let left = self.joined(&closed, &[&CHANGED[..], &[Erasing]].concat());
        ensure!(left.is_empty(), "the keys {} are at an earlier stage than the others", spell(&left));
        Ok(())
    }

    /// All that is closed among the restore's keys.
    async fn look(&self) -> Result<Vec<Closed>> {
        self.look_at(&self.selection.closed()).await
    }

    /// Its own spans that are at any of these stages, in order, with neighbours joined.
    pub fn joined(&self, closed: &[Closed], stages: &[Stage]) -> Vec<Span> {
        let own = closed
            .iter()
            .filter(|it| it.restore.id == self.restore.id && it.stage.is_among(stages.iter().copied()));
        let mut spans: Vec<_> = own.map(|it| it.span.clone()).collect();
        spans.sort_by(|one, other| one.start.cmp(&other.start));
        spans.dedup_by(|upper, lower| {
            let joins = lower.end.as_ref() == Some(&upper.start);
            if joins {
                lower.end = upper.end.take();
            }
            joins
        });
        spans
    }

    /// Deletes the ids, and the restore's keys, wherever `span` is at `stage`. Returns the stage at which those are empty.
    ///
    /// A range that is set back may have them again. So it counts each pass in the stage, and ends with one that finds nothing.
    async fn erase(&self, span: &Span, mut closed: Vec<Closed>, stage: Stage) -> Result<Stage> {
        let target = self.selection.target();
        // A restore under a prefix brings no ids, so those that are there stay.
        let is_own = |item: &Item| match item.id {
            Some(_) => self.selection.under.is_empty(),
            None => target.contains(&item.key),
        };
        let erase = async |(span, _): Staged| {
            let (mut pieces, mut count) = (std::pin::pin!(self.cluster.export(span, None)), 0);
            while let Some(piece) = pieces.try_next().await? {
                let own = piece.items.iter().map(Item::from).filter(is_own);
                let names: Vec<_> = own.map(|item| Item { value: None, ..item }).collect();
                count += names.len();
                self.delete(&names).await?;
            }
            anyhow::Ok(count)
        };
        loop {
            let passes = closed.iter().filter_map(|it| Some(it.stage.work()?.steps)).max().unwrap_or(0);
            let counted = stage.underway(0, passes + 1, false);
            closed = self.advance(span, &[Some(stage)], Some(counted)).await?;
            let erasures =
                stream::iter(self.own(&closed, stage)).map(erase).buffer_unordered(ERASURES_AT_ONCE);
            if erasures.try_fold(0, async |sum, count| Ok(sum + count)).await? == 0 {
                return Ok(counted);
            }
        }
    }

    /// Its own spans that are at this stage, or have work under way from it.
    pub fn own(&self, closed: &[Closed], stage: Stage) -> Vec<Staged> {
        let own = closed.iter().filter(|it| (it.restore.id, it.stage.at_rest()) == (self.restore.id, stage));
        own.map(|it| (it.span.clone(), it.stage)).collect()
    }

    /// It is a whole tag, or one key, and so lies in one range.
    pub fn head(&self) -> Span {
        let start = self.selection.closed().start;
        whole_tags(&Span { end: Some(keys::successor(&start)), start })
    }

    fn rest(&self) -> Option<Span> {
        let rest = Span { start: self.head().end?, end: self.selection.closed().end };
        (!rest.is_empty()).then_some(rest)
    }

    /// Moves the head on if it is at one of the stages `from`, and returns the stage that it is at then.
    async fn turn(&self, from: &[Option<Stage>], to: Option<Stage>) -> Result<Option<Stage>> {
        let closed = self.advance(&self.head(), from, to).await?;
        Ok(closed.iter().find(|it| it.restore.id == self.restore.id).map(|it| it.stage.at_rest()))
    }

    /// Takes one step in every range of `span`, and returns what is closed there afterwards.
    async fn advance(&self, span: &Span, from: &[Option<Stage>], to: Option<Stage>) -> Result<Vec<Closed>> {
        let advance = async |mut span: Span| {
            let mut found = Vec::new();
            loop {
                let standing = self.step(&span, from, to).await?;
                found.extend(standing.closed);
                let Some(start) = standing.end.filter(|end| span.ends_after(end)) else { return Ok(found) };
                ensure!(start > span.start, Error::Unintelligible);
                span.start = start;
            }
        };
        stream::iter(self.cluster.divide(span))
            .map(advance)
            .buffer_unordered(STEPS_AT_ONCE)
            .try_concat()
            .await
    }

    /// Takes one step in the range at the start of `span`, and tells of what is closed within that.
    async fn step(&self, span: &Span, from: &[Option<Stage>], to: Option<Stage>) -> Result<Standing> {
        let (restore, from) = (Box::new(self.restore.clone()), from.to_vec());
        let step = RestoreStep::Advance { restore, span: span.clone(), from, to };
        let reply = self.cluster.insist(Command::Restore(Box::new(step.clone()))).await;
        let failed = || format!("cannot reach the keys {}", SpanText::from(span));
        let Reply::Restore(standing) = reply.with_context(failed)? else { bail!(Error::Unintelligible) };
        // Giving up must go on, since that is what makes room.
        ensure!(
            matches!(to, None | Some(Erasing)) || !countersign_kv::restore::lacked_room(&step, &standing),
            "the range of the key \"{}\" has no room to note more closed keys; first run the shares between those that \
             are done, or end other unfinished restores",
            span.start.escape_ascii()
        );
        Ok(Standing { closed: countersign_kv::restore::within(span, &standing.closed), ..*standing })
    }

    /// Sends the items in batches, whatever ranges they fall in.
    async fn delete(&self, mut items: &[Item]) -> Result<()> {
        while let Some(first) = items.first() {
            let batch = batch(&mut items.iter().cloned().peekable(), countersign_kv::backup::weight);
            let possible = 1..=batch.len() as i64;
            let reply = self
                .cluster
                .insist(Command::Restore(Box::new(RestoreStep::Erase(self.restore.id, batch))))
                .await;
            match reply.with_context(|| format!("cannot write the key \"{}\"", first.key.escape_ascii()))? {
                Reply::One(Value::Integer(taken)) if possible.contains(&taken) => {
                    items = &items[taken as usize..]
                }
                Reply::Restore(_) => bail!(Overtaken),
                _ => bail!(Error::Unintelligible),
            }
        }
        Ok(())
    }
}
