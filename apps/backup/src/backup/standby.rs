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
use countersign_feeder::Fence;
use countersign_tools::output::{exact_date, note, plain, say, say_json};
use countersign_tools::slips::{Allowed, Slip};
use countersign_types::restore::{Closed, Followed, Stage};
use countersign_types::{Hash, PublicKey, Role, Span};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::Common;
use super::cipher::IdentityFiles;
use super::closure::{Closure, Overtaken, settled, spell};
use super::cluster::{DataAccess, Unavailable};
use super::fold::Fold;
use super::limits::*;
use super::replay::unfinished_slip;
use super::sequel::{Reading, Stretch};
use super::trail::Staged;
use super::vault::{self, Vault};
use crate::feed::archive::{Archive, End, Stored};
use crate::feed::limits::LOOK_AT_END_EVERY;
use crate::feed::moment::{Moment, describe, describe_end};

/// Every promotion's run is at least this, so a follower that is started again cannot get in its way.
const PROMOTING: u64 = 1 << 63;

const UNFENCED: &str = "unfenced";

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Keep a cluster from `restore --standby` up to date with the feed's archive. It runs until the cluster is promoted
    Follow(Args),
    /// Replay the rest of the archive, and open the keys to clients. If the first cluster can be reached, fence it with `draft fence`, and give --after
    Promote {
        /// For a planned switch: wait until the feeders show that the first cluster is fenced, and that the archive has all its writes. Give the present time
        #[arg(long, value_name = "TIME")]
        after: Option<Moment>,
        /// For keys that a rebuild has closed again: the beat:NUMBER at which the others were promoted, or `end`
        #[arg(long, value_name = "BEAT", conflicts_with = "after")]
        until: Option<Moment>,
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
#[error("this standby has been promoted or given up, or another `countersign standby` has taken it over")]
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

/// What a trail has returned, if it has taken all its keys along.
fn in_step(ended: Result<Option<Vec<Staged>>>) -> Result<Vec<Staged>> {
    ended.or_else(|error| if error.is::<Overtaken>() { Ok(None) } else { Err(error) })?.context(Astray)
}

fn following(closed: &[Closed]) -> Vec<Staged> {
    closed.iter().filter(|it| it.stage.followed().is_some()).map(|it| (it.span.clone(), it.stage)).collect()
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
        countersign_tools::http::run(self.carry_out())
    }

    async fn carry_out(self) -> Result<()> {
        let (Self::Follow(args) | Self::Promote { args, .. }) = &self;
        let archive = Archive::new(Vault::open(&args.feed, &args.common.s3)?, args.identities.load()?);
        let cluster = args.access.connect(&[Role::Router]).await?;
        let closure = Closure::find(&cluster, &Span::default())
            .await?
            .into_iter()
            .find(|it| it.selection.is_everything());
        let closure = closure
            .context("this cluster is no standby: it has been promoted, or `restore --standby` never ran")?;
        let mut standby = Standby {
            args,
            archive,
            closure,
            run: None,
            ranges: Vec::new(),
            patience: PROMOTION_STILL_FOR,
            has_followed: false,
        };
        loop {
            let ended = match &self {
                Self::Follow(_) => match standby.follow().await {
                    Err(error) if error.is::<Displaced>() => match standby.await_promotion().await {
                        Ok(true) => continue,
                        waited => waited.map(|_| note(error)),
                    },
                    ended => ended,
                },
                Self::Promote { after, until, allowed, .. } => standby.promote(*after, *until, allowed).await,
            };
            match ended {
                Err(error) if error.is::<Astray>() => {}
                Err(error) if standby.has_followed && is_outage(&error) => {
                    note(format_args!("{}; trying again", plain(&format!("{error:#}"))));
                    tokio::time::sleep(RETRY_AT_LEAST_EVERY).await
                }
                ended => return ended,
            }
            // A follower's late step must not match the stages that it sets from now on.
            standby.run = standby.run.map(|it| it.saturating_add(1));
            tokio::time::sleep(REST).await
        }
    }
}

fn check_fence(is_unfenced: bool, allowed: &Allowed) -> Result<()> {
    let reason = "the first cluster runs and is not fenced, so it may acknowledge writes that this one will never get; \
                  sign and submit `countersign draft fence` there while its feeders run, or stop all its nodes";
    allowed.check(is_unfenced.then(|| Slip::new(UNFENCED, reason)).as_slice()).context("nothing was promoted")
}

/// Of the standby, or of the archive's store.
fn is_outage(error: &anyhow::Error) -> bool {
    error.is::<Unavailable>() || vault::is_outage(error)
}

struct Standby<'a> {
    args: &'a Args,
    archive: Archive,
    closure: Closure<'a>,
    /// Chosen when it first sees the stages.
    run: Option<u64>,
    /// All the keys, each span within one range.
    ranges: Vec<Staged>,
    /// How long a follower waits for a promotion that changes no stage.
    patience: Duration,
    /// An error before that may be a slip in the options.
    has_followed: bool,
}

impl Standby<'_> {
    fn stages(&self) -> impl Iterator<Item = Followed> + Clone {
        self.ranges.iter().filter_map(|(_, stage)| stage.followed())
    }

    /// Waits while a promotion has any of the ranges, and says whether one had that has failed or stopped undecided.
    async fn await_promotion(&mut self) -> Result<bool> {
        let (mut has_waited, mut changed) = (false, Instant::now());
        loop {
            let head = self.closure.stage().await?.and_then(Stage::followed);
            let mut ranges = following(&self.closure.look_at(&Span::default()).await?);
            ranges.sort_by(|(one, _), (other, _)| one.start.cmp(&other.start));
            if std::mem::replace(&mut self.ranges, ranges) != self.ranges {
                changed = Instant::now();
            }
            if head.is_none() || self.stages().all(|it| it.run < PROMOTING) {
                self.run = None;
                return Ok(head.is_some_and(|it| has_waited || it.run == 0));
            }
            if !std::mem::replace(&mut has_waited, true) {
                note("a promotion has taken this cluster over; following goes on if that stops undecided");
            }
            if changed.elapsed() > self.patience {
                // One that is only slow takes the ranges again, and must get through in the end.
                self.patience *= 2;
                self.hand_back(|run| run >= PROMOTING)
                    .await
                    .or_else(|it| it.downcast::<Astray>().map(drop))?;
            }
            tokio::time::sleep(REST.max(SWEEP_PER_RANGE * self.ranges.len() as u32)).await;
        }
    }

    /// Lets followers have the ranges of these runs. The head goes first, after which none of them can decide.
    async fn hand_back(&mut self, is_over: impl Fn(u64) -> bool) -> Result<()> {
        let has_head = self.ranges.iter().any(|(span, _)| span.start.is_empty());
        ensure!(has_head, Astray);
        for is_head in [true, false] {
            let target = |span: &Span, it: Followed| {
                (span.start.is_empty() == is_head && is_over(it.run)).then_some(Followed { run: 0, ..it })
            };
            self.step(&Fold::default(), target).await?;
        }
        Ok(())
    }

    async fn follow(&mut self) -> Result<()> {
        let (mut reached, mut swept) = (self.take_over(0).await?, Instant::now());
        self.has_followed = true;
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
        let is_unfenced = match &awaited {
            Some(awaited) => awaited.fence == Fence::Off,
            None if allowed.has(UNFENCED) => false,
            None => {
                let fence = self.archive.fence_if_alive(&self.args.feed_signed_by).await;
                fence.is_some_and(|it| it != Fence::Holds)
            }
        };
        check_fence(is_unfenced, allowed)?;
        let mut reached = self.take_over(PROMOTING).await?;
        let end = self.archive.number_at(End::Newest).await?;
        while Some(reached.number) < end {
            let next = self.whole_next(&reached).await.and_then(|next| match next.gap() {
                Some(_) => bail!("the feed has a gap at {}", describe(&next)),
                None => Ok(next),
            });
            let next = match next {
                Ok(next) => next,
                Err(error) if after.is_some() => {
                    bail!("{error:#}; to lose all from there on, leave out --after")
                }
                // The slip's name keeps a later run from giving up more than operators saw.
                Err(error) => {
                    let loss = format!("{error:#}, which loses all after {}", describe(&reached));
                    allowed.check(&[Slip::new(format!("loss-after-{}", reached.beat), &loss)])?;
                    note(format_args!("warning: {}", plain(&loss)));
                    break;
                }
            };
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
            check_fence(reached.fence == Fence::Off, allowed)?;
        }
        let settled = self.settle(&reached, allowed).await?;
        self.turn((self.closure.head(), settled), Stage::Finishing).await.map(|()| reached)
    }

    /// Notes in every range that it has exactly this much of the feed, and may be opened. Returns that stage.
    async fn settle(&mut self, reached: &Stored, allowed: &Allowed) -> Result<Stage> {
        let stage = self.sweep(reached).await?;
        ensure!(
            self.stages().all(|own| own.with_unfinished(false) == stage),
            "{} has lost beats that some keys have",
            self.archive.vault
        );
        let unfinished =
            self.ranges.iter().filter(|(_, it)| it.followed().is_some_and(|it| it.is_unfinished()));
        allowed
            .check(unfinished_slip(&Vec::from_iter(unfinished.map(|(span, _)| span.clone()))).as_slice())?;
        let (settled, ranges) = (settled(stage), stream::iter(self.ranges.clone()).map(Ok));
        ranges.try_for_each_concurrent(CHECKS_AT_ONCE, |it| self.turn(it, settled)).await.map(|()| settled)
    }

    async fn turn(&self, keys: Staged, to: Stage) -> Result<()> {
        in_step(self.closure.trail(vec![keys], false).end(to, &Fold::default()).await).map(drop)
    }

    /// Opens the only keys that still follow the feed. Nothing says at which beat the others were opened, so unless operators
    /// do, the archive must have no later change to these.
    async fn promote_remains(
        &mut self,
        remains: &[Span],
        until: Option<Moment>,
        allowed: &Allowed,
    ) -> Result<Arc<Stored>> {
        let closed = self.closure.look_at(&Span::default()).await?;
        ensure!(
            self.closure.following(&closed) == remains,
            "first finish `restore --standby`, with --resume"
        );
        let mut reached = self.take(&closed, PROMOTING).await?;
        let [end, _] = self.archive.at(until.unwrap_or(Moment::End), reached.number).await?;
        ensure!(
            self.stages().all(|it| it.manifest <= end.number),
            "some of them are past {}",
            describe(&end)
        );
        while reached.number < end.number {
            let (next, mut reading) = (self.whole_next(&reached).await?, Reading::after_backup());
            let mut is_known = next.gap().is_none();
            for stretch in Stretch::all_of(&next).iter().filter(|_| until.is_none()) {
                let fold = self.fold(stretch, &mut reading).await?;
                is_known &= !remains.iter().any(|span| fold.changes(span));
            }
            ensure!(
                is_known,
                "they have the feed until {}, and it then has a gap or changes them; give --until the beat at which the \
                 others were promoted",
                describe(&reached)
            );
            reached = self.replay(next).await?;
        }
        self.settle(&reached, allowed).await?;
        self.closure.open_written().await.map(|()| reached)
    }

    async fn promote(
        &mut self,
        after: Option<Moment>,
        until: Option<Moment>,
        allowed: &Allowed,
    ) -> Result<()> {
        if let Some(remains) = self.closure.remains().await? {
            let only = format!("only the keys {} were still closed, as after a rebuild", spell(&remains));
            let last = self.promote_remains(&remains, until, allowed).await.context(only.clone())?;
            bail!(
                "{only}, and they are now served as of {}; the others were left as they are, so check that none is missing",
                describe(&last)
            );
        }
        ensure!(until.is_none(), "--until is only for keys that a rebuild has closed again; leave it out");
        let is_decided = self.closure.stage().await? == Some(Stage::Finishing);
        let last = match is_decided {
            true => None,
            false => match self.decide(after, allowed).await {
                Ok(last) => Some(last),
                Err(error) => {
                    // Followers can then go on.
                    let run = self.run.filter(|_| !error.is::<Astray>());
                    _ = self.hand_back(|it| Some(it) == run).await;
                    return Err(error);
                }
            },
        };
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
        let present = self.archive.await_present(after_ms).await.context("nothing was promoted")?;
        self.archive.await_fence(present).await.context("nothing was promoted")
    }

    /// Gives every range this run, which is no lower than `least`. Returns a manifest all of whose records they all have.
    async fn take_over(&mut self, least: u64) -> Result<Arc<Stored>> {
        let closed = self.closure.look_at(&Span::default()).await?;
        if self.closure.following(&closed) == [Span::default()] {
            return self.take(&closed, least).await;
        }
        if let Some(remains) = self.closure.remains().await? {
            bail!(
                "only the keys {} are closed, as after a rebuild; if this cluster was promoted, run `standby promote` \
                 again, and otherwise keep clients off it and make a new standby",
                spell(&remains)
            );
        }
        ensure!(
            !matches!(self.closure.stage().await?, None | Some(Stage::Finishing | Stage::Erasing)),
            Displaced
        );
        bail!(
            "this cluster is no standby yet, or a rebuild has set it back; first finish `restore --standby`, with --resume"
        )
    }

    async fn take(&mut self, closed: &[Closed], least: u64) -> Result<Arc<Stored>> {
        self.ranges = following(closed);
        let (highest, random) = (
            self.stages().map(|it| it.run).max().unwrap_or(0),
            u32::from_le_bytes(countersign_credentials::random()),
        );
        let run = *self
            .run
            .get_or_insert((highest.max(least) | u64::from(u32::MAX)).saturating_add(1 + u64::from(random)));
        ensure!(highest <= run && (highest < PROMOTING || least == PROMOTING), Displaced);

        let manifest = start_for(&self.archive, self.stages(), &self.args.feed_signed_by).await?;
        // A slip in the options must not stop the run that is at work.
        // Damage to the newest manifest is reported when its turn comes.
        let end = self.archive.ends().await.map_or_else(|_| manifest.clone(), |(_, end)| end);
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

    async fn fold(&self, stretch: &Stretch, reading: &mut Reading) -> Result<Fold> {
        let mut fold = Fold::default();
        stretch.read(&self.archive, None, reading, |change| fold.apply(change.clone())).await?;
        fold.has_transacted = reading.has_transacted;
        Ok(fold)
    }

    /// Every range must have all that came before the manifest.
    async fn replay(&mut self, manifest: Arc<Stored>) -> Result<Arc<Stored>> {
        if self.stages().all(|it| it.position() >= (manifest.number, manifest.records())) {
            return Ok(manifest);
        }
        let (mut reading, stretches) = (Reading::after_backup(), Stretch::all_of(&manifest));
        if stretches.len() > 1 {
            // No promotion can leave out a beat that has been begun.
            self.check_pieces(&manifest).await?;
        }
        let (mut is_divided, spans) = (false, self.ranges.len());
        for stretch in stretches {
            let fold = self.fold(&stretch, &mut reading).await?;
            is_divided |= fold.unfinished.parts(&Span::default()).any(|(_, it)| it.is_some());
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
        // The first cluster's restores divide the spans, and so do many additions. Ranges join those that are alike, and have
        // room for only so many.
        if is_divided || self.ranges.len() > spans {
            self.sweep(&manifest).await?;
            let joined = following(&self.closure.look_at(&Span::default()).await?);
            let alike = |spans: &[Staged]| {
                let closed = |(span, stage): Staged| Closed { span, stage, restore: Default::default() };
                countersign_kv::restore::within(
                    &Span::default(),
                    &Vec::from_iter(spans.iter().cloned().map(closed)),
                )
            };
            ensure!(alike(&joined) == alike(&self.ranges), Astray);
            self.ranges = joined;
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
        let step = async |(span, stage): Staged| {
            let from = stage.followed().context(Astray)?;
            let Some(to) = target(&span, from) else { return Ok(vec![(span, stage)]) };
            let begun = from.with_unfinished(false).begun;
            let (to, mut done) =
                (Followed { begun: if begun > to.manifest { begun } else { 0 }, ..to }, Vec::new());
            for (part, is_unfinished) in fold.unfinished.parts(&span) {
                let to = Stage::Following(to.with_unfinished(is_unfinished.unwrap_or(from.is_unfinished())));
                done.extend(in_step(
                    self.closure.trail(vec![(part, stage)], fold.has_transacted).replay(to, fold).await,
                )?);
            }
            anyhow::Ok(done)
        };
        let steps = stream::iter(self.ranges.iter().cloned()).map(step);
        self.ranges = steps
            .buffer_unordered(usize::from(self.args.common.parallel) * REPLAYS_PER_LOAD)
            .try_concat()
            .await?;
        Ok(())
    }
}

#[test]
fn a_follower_outlasts_an_outage_but_not_damage() {
    let store = object_store::Error::Generic { store: "S3", source: "timed out".into() };
    let errors =
        [Unavailable(countersign_types::Failure::Unknown).into(), store.into(), anyhow::anyhow!("damaged")];
    assert_eq!(errors.map(|it: anyhow::Error| is_outage(&it.context("cannot read"))), [true, true, false]);
    let of_folder = |kind: std::io::ErrorKind| {
        is_outage(
            &object_store::Error::Generic { store: "folder", source: std::io::Error::from(kind).into() }
                .into(),
        )
    };
    assert!(of_folder(std::io::ErrorKind::TimedOut) && !of_folder(std::io::ErrorKind::PermissionDenied));
}
