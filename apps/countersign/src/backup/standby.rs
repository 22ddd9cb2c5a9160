//! `countersign standby`: a restore whose replay does not end until operators promote the cluster.
//!
//! The ranges' stages are its only state. It replays one beat at a time, and only in the ranges that the beat changes.
//!
//! Runs that do not agree on where to end must not work side by side, or the keys would open at different beats. So each stage
//! names its *run*. A run first takes every range over from lower runs, whose steps then fail. A promotion reads where the archive
//! ends only after that, so its end covers whatever an earlier run had begun.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use countersign_types::restore::{Followed, Stage};
use countersign_types::{PublicKey, Role, Span};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::Common;
use super::cipher::IdentityFiles;
use super::closure::Closure;
use super::cluster::DataAccess;
use super::fold::Fold;
use super::limits::*;
use super::sequel::{Reading, Stretch};
use super::vault::Vault;
use crate::feed::archive::{Archive, Stored};
use crate::feed::limits::LOOK_AT_END_EVERY;
use crate::feed::moment::{Moment, describe};
use crate::output::{exact_date, note, plain, say, say_json};
use crate::setup::slips::{Allowed, Slip};

/// Every promotion's run is at least this, so a follower that is started again cannot get in its way.
const PROMOTING: u64 = 1 << 63;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Keep a cluster from `restore --standby` up to date with the feed's archive. It runs until the cluster is promoted
    Follow(Args),
    /// Replay the rest of the archive, and open the keys to clients. First make sure that the old cluster serves none
    Promote {
        /// For a planned switch: wait until the archive has every write that was acknowledged before this time
        #[arg(long, value_name = "TIME")]
        after: Option<Moment>,
        #[command(flatten)]
        allowed: Allowed,
        #[command(flatten)]
        args: Args,
    },
}

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The feed's archive: a folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    feed: String,
    /// The first feeder's public key. May be repeated, for its spares and its next key
    #[arg(long, value_name = "KEY", required = true)]
    feed_signed_by: Vec<PublicKey>,
    #[command(flatten)]
    identities: IdentityFiles,
    #[command(flatten)]
    common: Common,
    #[command(flatten)]
    access: DataAccess,
}

#[derive(Debug, thiserror::Error)]
#[error("another `countersign standby` has taken this cluster over")]
struct Displaced;

#[derive(Debug, thiserror::Error)]
#[error("a range is not where this run left it")]
struct Astray;

/// The stage of keys that hold the feed up to so many of this manifest's records.
pub fn followed(run: u64, manifest: &Stored, records: u64) -> Followed {
    let hash = u64::from_le_bytes(std::array::from_fn(|index| manifest.hash.0[index]));
    let time_ms = if records < manifest.records() { manifest.opened_ms } else { manifest.closed_ms };
    Followed { run, begun: 0, manifest: manifest.number, records, hash, time_ms }
}

impl Command {
    pub fn run(self) -> Result<()> {
        crate::http::run(self.carry_out())
    }

    async fn carry_out(self) -> Result<()> {
        let (Self::Follow(args) | Self::Promote { args, .. }) = &self;
        let archive = Archive::new(Vault::open(&args.feed, &args.common.s3)?, args.identities.load()?);
        let cluster = args.access.connect(&[Role::Router]).await?;
        let closure = Closure::find(&cluster, &Span::default()).await?.pop();
        let closure = closure
            .context("this cluster is no standby: it has been promoted, or `restore --standby` never ran")?;
        let mut standby = Standby { args, archive, closure, run: None, ranges: Vec::new() };
        loop {
            let ended = match &self {
                Self::Follow(_) => standby.follow().await,
                Self::Promote { after, allowed, .. } => standby.promote(*after, allowed).await,
            };
            match ended {
                Err(error) if error.is::<Astray>() => tokio::time::sleep(REST).await,
                Err(error) if error.is::<Displaced>() && matches!(self, Self::Follow(_)) => {
                    note(error);
                    return Ok(());
                }
                ended => return ended,
            }
        }
    }
}

struct Standby<'a> {
    args: &'a Args,
    archive: Archive,
    closure: Closure<'a>,
    /// Chosen when it first sees the stages.
    run: Option<u64>,
    /// All the keys, each span within one range.
    ranges: Vec<(Span, Followed)>,
}

impl Standby<'_> {
    async fn follow(&mut self) -> Result<()> {
        let (mut reached, mut swept) = (self.take_over(0).await?, Instant::now());
        note(format_args!("following from {}", describe(&reached)));
        loop {
            match self.next(&reached).await? {
                Some(ref next) if let Some(gap) = next.gap() => {
                    bail!(
                        "the feed has a gap at {}, since {}; make a new standby from a later backup",
                        describe(next),
                        plain(gap)
                    )
                }
                Some(next) => reached = self.replay(next).await?,
                None => tokio::time::sleep(LOOK_AT_END_EVERY).await,
            }
            if swept.elapsed() > SWEEP_EVERY.max(SWEEP_PER_RANGE * self.ranges.len() as u32) {
                self.sweep(&reached).await?;
                swept = Instant::now();
            }
        }
    }

    /// Takes every range to the archive's end, and then settles at the head that they go no further.
    async fn decide(&mut self, after: Option<Moment>, allowed: &Allowed) -> Result<Arc<Stored>> {
        if let Some(after) = after {
            self.wait_for(after).await?;
        }
        let mut reached = self.take_over(PROMOTING).await?;
        let [_, end] = self.archive.ends().await?;
        while reached.number < end.number {
            let next = match self.whole_next(&reached).await {
                Ok(next) => next,
                Err(error) if after.is_some() => return Err(error),
                // Unlike a gap, this may pass. The slip's name keeps a later run from giving up more than operators saw.
                Err(error) => {
                    let loss = format!("{error:#}, which loses all after {}", describe(&reached));
                    allowed.check(&[Slip::new(format!("loss-after-{}", reached.beat), &loss)])?;
                    note(format_args!("warning: {}", plain(&loss)));
                    break;
                }
            };
            if next.gap().is_some() {
                let gap = format!("the feed has a gap at {}", describe(&next));
                ensure!(after.is_none(), "{gap}; to lose all from there on, leave out --after");
                note(format_args!("warning: {gap}, so all from there on is lost"));
                break;
            }
            reached = self.replay(next).await?;
        }
        let stage = self.sweep(&reached).await?;
        ensure!(
            self.ranges.iter().all(|(_, own)| *own == stage),
            "{} has lost beats that some keys have",
            self.archive.vault
        );
        let stages = [Stage::Following(stage), Stage::Finishing];
        ensure!(self.closure.try_replay(&self.closure.head(), stages, &Fold::default()).await?, Astray);
        Ok(reached)
    }

    async fn promote(&mut self, after: Option<Moment>, allowed: &Allowed) -> Result<()> {
        let is_decided = self.closure.stage().await? == Some(Stage::Finishing);
        let last = if is_decided { None } else { Some(self.decide(after, allowed).await?) };
        self.closure.finish().await?;
        match (self.args.common.json, &last) {
            (true, _) => {
                say_json(&serde_json::json!({ "promoted": true, "until": last.map(|it| it.figures()) }))
            }
            (false, Some(last)) => say(format_args!(
                "promoted at {}, with every write that was acknowledged before {}",
                describe(last),
                exact_date(last.closed_ms)
            )),
            (false, None) => say("promoted, where the earlier run had decided"),
        }
        Ok(())
    }

    /// The follower goes on meanwhile.
    async fn wait_for(&self, after: Moment) -> Result<()> {
        let Moment::Time(after_ms) = after else { bail!("--after takes a time") };
        let started = Instant::now();
        loop {
            let [_, end] = self.archive.ends().await?;
            if end.closed_ms > after_ms {
                return Ok(());
            }
            ensure!(
                started.elapsed() < PATIENCE,
                "nothing was promoted, since the archive still ends at {}",
                describe(&end)
            );
            tokio::time::sleep(REST).await;
        }
    }

    /// Gives every range this run, which is no lower than `least`. Returns a manifest all of whose records they all have.
    async fn take_over(&mut self, least: u64) -> Result<Arc<Stored>> {
        let closed = self.closure.look_at(&Span::default()).await?;
        let following = closed.iter().filter_map(|it| Some((it.span.clone(), it.stage.followed()?)));
        self.ranges = following.collect();
        if !self.closure.is_standby(&closed) {
            ensure!(self.run.is_none() && !closed.iter().any(|it| it.stage == Stage::Finishing), Displaced);
            bail!("this cluster is no standby yet; first finish `restore --standby`");
        }
        let stages = || self.ranges.iter().map(|&(_, stage)| stage);
        let (highest, random) = (
            stages().map(|it| it.run).max().unwrap_or(0),
            u32::from_le_bytes(countersign_credentials::random()),
        );
        let run = *self
            .run
            .get_or_insert((highest.max(least) | u64::from(u32::MAX)).saturating_add(1 + u64::from(random)));
        ensure!(highest <= run && (highest < PROMOTING || least == PROMOTING), Displaced);

        let oldest = stages().min_by_key(Followed::position).context(Astray)?;
        let manifest = self
            .archive
            .manifest(oldest.manifest)
            .await?
            .filter(|it| followed(oldest.run, it, oldest.records) == Followed { begun: 0, ..oldest });
        let manifest = manifest.with_context(|| {
            format!(
                "{} is not this standby's archive, or has been pruned past {}",
                self.archive.vault,
                exact_date(oldest.time_ms)
            )
        })?;
        // A slip in the options must not stop the run that is at work.
        let [_, end] = self.archive.ends().await?;
        self.archive.check_signer(&end, &self.args.feed_signed_by)?;
        self.archive.check_identities(&end)?;
        self.step(&Fold::default(), |_, stage| (stage.run != run).then_some(Followed { run, ..stage }))
            .await?;
        self.replay(manifest).await
    }

    async fn next(&self, reached: &Stored) -> Result<Option<Arc<Stored>>> {
        let next = self.archive.next(reached).await?;
        next.iter().try_for_each(|next| self.archive.check_signer(next, &self.args.feed_signed_by))?;
        Ok(next)
    }

    async fn whole_next(&self, reached: &Stored) -> Result<Arc<Stored>> {
        let next = self.next(reached).await?;
        let next =
            next.with_context(|| format!("{} is damaged: a manifest is missing", self.archive.vault))?;
        self.check_pieces(&next).await.map(|()| next)
    }

    async fn check_pieces(&self, manifest: &Stored) -> Result<()> {
        for piece in manifest.pieces() {
            self.archive.stored_piece(manifest, piece).await?;
        }
        Ok(())
    }

    /// Every range must have all that came before the manifest.
    async fn replay(&mut self, manifest: Arc<Stored>) -> Result<Arc<Stored>> {
        let (mut reading, stretches) = (Reading::after_backup(), Stretch::all_of(&manifest));
        if stretches.len() > 1 {
            // No promotion can leave out a beat that has been begun.
            self.check_pieces(&manifest).await?;
        }
        for stretch in stretches {
            let mut fold = Fold::default();
            stretch.read(&self.archive, None, &mut reading, |change| fold.apply(change.clone())).await?;
            // Ranges take values before their stages change. Without this mark, a promotion from an archive that has lost the
            // manifest would open parts of its transactions.
            let begun = manifest.number;
            self.step(&Fold::default(), |span, stage| {
                let is_due = span.start.is_empty() && stage.manifest.max(stage.begun) < begun;
                (is_due && manifest.records() > 0).then_some(Followed { begun, ..stage })
            })
            .await?;
            let to = followed(self.run.unwrap_or(0), &manifest, stretch.through);
            self.step(&fold, |span, stage| {
                (stage.position() < to.position() && fold.changes(span)).then_some(to)
            })
            .await?;
        }
        Ok(manifest)
    }

    /// Tells the ranges that had no changes how far they are, so that no later run has to go far back.
    async fn sweep(&mut self, reached: &Stored) -> Result<Followed> {
        let to = followed(self.run.unwrap_or(0), reached, reached.records());
        self.step(&Fold::default(), |_, stage| (stage.position() <= to.position()).then_some(to))
            .await
            .map(|()| to)
    }

    /// Makes the fold's changes in each range for which `target` gives a stage.
    async fn step(
        &mut self,
        fold: &Fold,
        target: impl Fn(&Span, Followed) -> Option<Followed>,
    ) -> Result<()> {
        let step = async |(span, from): (Span, Followed)| {
            let Some(to) = target(&span, from) else { return Ok(vec![(span, from)]) };
            let begun = from.begun.max(to.begun);
            let to = Followed { begun: if begun > to.manifest { begun } else { 0 }, ..to };
            let done = self
                .closure
                .replay_span(span, [from, to].map(Stage::Following), fold)
                .await?
                .context(Astray)?;
            anyhow::Ok(done.into_iter().map(|span| (span, to)).collect())
        };
        let steps = stream::iter(std::mem::take(&mut self.ranges)).map(step);
        self.ranges = steps
            .buffer_unordered(usize::from(self.args.common.parallel) * REPLAYS_PER_LOAD)
            .try_concat()
            .await?;
        Ok(())
    }
}
