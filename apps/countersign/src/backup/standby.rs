//! `countersign standby`: a restore whose replay does not end until operators promote the cluster.
//!
//! The ranges' stages are its only state. It replays one beat at a time, and only in the ranges that the beat changes.
//!
//! Runs that do not agree on where to end must not work side by side, or the keys would open at different beats. So each stage
//! names its *run*. A run first takes every range over from lower runs, whose steps then fail. A promotion reads where the archive
//! ends only after that, so its end covers whatever an earlier run had begun.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use countersign_types::restore::{Followed, Stage};
use countersign_types::{Hash, PublicKey, Role, Span};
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
use crate::feed::moment::{Moment, describe, describe_end};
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
        /// For a planned switch: wait until the feeders show that the archive has every write that was acknowledged before this time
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
    let hash = start_of(manifest.hash);
    let time_ms = if records < manifest.records() { manifest.opened_ms } else { manifest.closed_ms };
    Followed { run, begun: 0, manifest: manifest.number, records, hash, time_ms }
}

fn start_of(hash: Hash) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| hash.0[index]))
}

/// The manifest from which keys at these stages go on. It refuses an archive that lacks any beat that some of them have.
pub async fn start_for(
    archive: &Archive,
    stages: impl Iterator<Item = Followed> + Clone,
    signers: &[PublicKey],
) -> Result<Arc<Stored>> {
    let oldest = stages.clone().min_by_key(Followed::position).context(Astray)?;
    let start = match archive.manifest(oldest.manifest).await? {
        Some(own) => Some(own).filter(|it| start_of(it.hash) == oldest.hash),
        // The next one tells enough of one that has been pruned.
        None => archive.manifest(oldest.manifest + 1).await?.filter(|next| {
            (start_of(next.previous), next.after.place) == (oldest.hash, oldest.records + 1)
                && next.gap().is_none()
                && signers.contains(&next.signer)
        }),
    };
    let (vault, time) = (&archive.vault, exact_date(oldest.time_ms));
    let start = start
        .with_context(|| format!("{vault} is not this standby's archive, or has been pruned past {time}"))?;
    // Feeders that go on from a copy of the archive give its next numbers to other beats.
    let mut later = BTreeSet::from_iter(stages.map(|it| (it.manifest, it.hash)));
    later.remove(&(oldest.manifest, oldest.hash));
    for (number, hash) in later {
        let is_held = archive.manifest(number).await?.is_some_and(|it| start_of(it.hash) == hash);
        ensure!(is_held, "{vault} has lost beats that some keys have");
    }
    Ok(start)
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
        let awaited = match after {
            Some(after) => Some(self.wait_for(after).await?),
            None => None,
        };
        let mut reached = self.take_over(PROMOTING).await?;
        let (_, end) = self.archive.ends().await?;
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
        if let Some(awaited) = awaited {
            let chain: Vec<_> =
                self.archive.walk(awaited.number, &reached).map_ok(|it| it.hash).try_collect().await?;
            ensure!(
                chain.first() == Some(&awaited.hash),
                "{} was altered while it was read",
                self.archive.vault
            );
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
        ensure!(
            !is_decided || after.is_none(),
            "the cluster is promoted, but an earlier run had decided where, so --after holds only if that run had it too"
        );
        match (self.args.common.json, &last) {
            (true, _) => {
                say_json(&serde_json::json!({ "promoted": true, "until": last.map(|it| it.figures()) }))
            }
            (false, Some(last)) => say(format_args!("promoted at {}", describe_end(last))),
            (false, None) => say("promoted, where the earlier run had decided"),
        }
        Ok(())
    }

    /// The follower goes on meanwhile.
    async fn wait_for(&self, after: Moment) -> Result<Arc<Stored>> {
        let Moment::Time(after_ms) = after else { bail!("--after takes a time") };
        let early = Duration::from_millis(after_ms.saturating_sub(countersign_net::now().unix_ms));
        ensure!(early < PATIENCE, "nothing was promoted, since {} is still to come", exact_date(after_ms));
        tokio::time::sleep(early).await;
        self.archive.await_present(after_ms).await.context("nothing was promoted")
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

        let manifest = start_for(&self.archive, stages(), &self.args.feed_signed_by).await?;
        // A slip in the options must not stop the run that is at work.
        let (_, end) = self.archive.ends().await?;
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
            let begun = followed(self.run.unwrap_or(0), &manifest, 0);
            self.step(&Fold::default(), |span, stage| {
                (span.start.is_empty() && stage.position() < begun.position() && manifest.records() > 0)
                    .then_some(begun)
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
            let to = Followed { begun: if from.begun > to.manifest { from.begun } else { 0 }, ..to };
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
