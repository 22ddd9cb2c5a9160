//! `countersign standby`: a restore whose replay does not end until operators promote the cluster.
//!
//! The ranges' stages are its only state, and each range goes through the feed at its own pace. A promotion takes every range over
//! from the followers, and only then reads where the archive ends. So its end covers whatever any of them had begun.
//!
//! | Module | Job | Does I/O |
//! |---|---|---|
//! | `runs` | Which process works on which ranges | No |
//! | `moves` | Which commands take one range through many beats | Through a trait |
//! | `backlog` | Reads and folds beats, ahead of the ranges | The archive's |
//! | `crew` | Works on all ranges at once | The cluster's |

mod backlog;
mod crew;
mod moves;
mod runs;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use countersign_feeder::Fence;
use countersign_tools::limits::REPORT_EVERY;
use countersign_tools::output::{exact_date, note, plain, say, say_json};
use countersign_tools::slips::{Allowed, Slip};
use countersign_types::restore::{Closed, Followed, Restore, Stage};
use countersign_types::{Hash, PublicKey, Role, Span};
use futures_util::TryStreamExt;

use self::backlog::{Obstacle, Reader};
use self::crew::Crew;
use self::moves::{Astray, Folded, moved};
use self::runs::{Claim, Displaced, PROMOTING, Promoted};
use super::Common;
use super::cipher::IdentityFiles;
use super::closure::{Closure, settled, spell};
use super::cluster::{DataAccess, Unavailable};
use super::limits::*;
use super::replay::unfinished_slip;
use super::selection::Selection;
use super::share::Share;
use super::trail::Staged;
use super::vault::{self, Vault};
use crate::feed::archive::{Archive, End, Stored};
use crate::feed::moment::{Moment, describe, describe_end};

const UNFENCED: &str = "unfenced";

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Keep a cluster from `restore --standby` up to date with the feed's archive. It runs until the cluster is promoted
    Follow {
        /// Follow only this machine's share of the ranges, such as 2/4. Run the same command with every share
        #[arg(long, value_name = "I/N", default_value = "1/1")]
        share: Share,
        #[command(flatten)]
        args: Args,
    },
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

/// The stage of keys that hold the feed up to so many of this manifest's records.
pub fn followed(run: u64, manifest: &Stored, records: u64) -> Followed {
    let hash = start_of(manifest.hash);
    let time_ms = if records < manifest.records() { manifest.opened_ms } else { manifest.closed_ms };
    Followed { run, begun: 0, manifest: manifest.number, records, hash, time_ms }
}

/// In the order of their keys.
fn following(closed: &[Closed]) -> Vec<Staged> {
    let following = closed.iter().filter(|it| it.stage.followed().is_some());
    let mut ranges = Vec::from_iter(following.map(|it| (it.span.clone(), it.stage)));
    ranges.sort_by(|(one, _), (other, _)| one.start.cmp(&other.start));
    ranges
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
        countersign_tools::http::run_with_threads(self.carry_out())
    }

    async fn carry_out(self) -> Result<()> {
        let (args, share) = match &self {
            Self::Follow { args, share } => (args, Some(*share)),
            Self::Promote { args, .. } => (args, None),
        };
        ensure!(
            share.is_none_or(|it| it.count <= MAX_STANDBY_SHARES),
            "a standby can have no more than {MAX_STANDBY_SHARES} shares"
        );
        let archive = Archive::new(Vault::open(&args.feed, &args.common.s3)?, args.identities.load()?);
        let cluster = args.access.connect(&[Role::Router]).await?;
        let closed = Closure::new(&cluster, Restore::default()).look_at(&Span::default()).await?;
        let restore = closed.iter().map(|it| &it.restore).find(|it| Selection::of(it).is_everything());
        let restore = restore
            .context("this cluster is no standby: it has been promoted, or `restore --standby` never ran")?;
        let closure = Closure::new(&cluster, restore.clone());
        let first_look = (closure.following(&closed) == [Span::default()]).then_some(closed);
        let mut standby = Standby {
            args,
            archive: &archive,
            crew: Crew::new(&cluster, closure.restore.id, args.common.parallel.into()),
            closure,
            first_look,
            share,
            rank: None,
            ranges: Vec::new(),
            all_ranges: 0,
            patience: PROMOTION_STILL_FOR,
            has_followed: false,
        };
        loop {
            let ended = match &self {
                Self::Follow { .. } => match standby.follow().await {
                    Err(error) if error.is::<Displaced>() => {
                        note(error);
                        Ok(())
                    }
                    Err(error) if error.is::<Promoted>() => match standby.await_promotion().await {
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
            standby.rank = standby.rank.map(|it| it.saturating_add(1));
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
    archive: &'a Archive,
    closure: Closure<'a>,
    crew: Crew<'a>,
    /// The stages at its start, if all keys were following. A look takes seconds, and a step from a stage that is gone only fails.
    first_look: Option<Vec<Closed>>,
    /// A promotion has none.
    share: Option<Share>,
    /// Chosen when it first sees the stages.
    rank: Option<u64>,
    /// The keys that it works on, in order, each span within one range.
    ranges: Vec<Staged>,
    /// With those of other shares, when it last looked.
    all_ranges: usize,
    /// How long a follower waits for a promotion that changes no stage.
    patience: Duration,
    /// An error before that may be a slip in the options.
    has_followed: bool,
}

impl Standby<'_> {
    fn stages(&self) -> impl Iterator<Item = Followed> + Clone {
        self.ranges.iter().filter_map(|(_, stage)| stage.followed())
    }

    /// Waits while a promotion has any of the ranges, and says whether it has failed or stopped undecided.
    async fn await_promotion(&mut self) -> Result<bool> {
        let (mut has_waited, mut changed) = (false, Instant::now());
        loop {
            let head = self.closure.stage().await?.and_then(Stage::followed);
            let ranges = following(&self.closure.look_at(&Span::default()).await?);
            if std::mem::replace(&mut self.ranges, ranges) != self.ranges {
                changed = Instant::now();
            }
            if head.is_none() || self.stages().all(|it| it.run < PROMOTING) {
                self.rank = None;
                return Ok(head.is_some());
            }
            if !std::mem::replace(&mut has_waited, true) {
                note("a promotion has taken this cluster over; following goes on if that stops undecided");
            }
            if changed.elapsed() > self.patience {
                // One that is only slow takes the ranges again, and must get through in the end.
                self.patience *= 2;
                self.hand_back(|rank| rank >= PROMOTING).or_else(|it| it.downcast::<Astray>().map(drop))?;
            }
            tokio::time::sleep(REST.max(SWEEP_PER_RANGE * self.ranges.len() as u32)).await;
        }
    }

    /// Lets followers have the ranges of these ranks. The head goes first, after which none of them can decide.
    fn hand_back(&mut self, is_over: impl Fn(u64) -> bool + Sync) -> Result<()> {
        ensure!(self.ranges.first().is_some_and(|(span, _)| span.start.is_empty()), Astray);
        for is_head in [true, false] {
            self.turn_each(|place, it| {
                let freed = Stage::Following(Followed { run: runs::label(it.run), ..it });
                ((place == 0) == is_head && is_over(runs::rank(it.run))).then_some(freed)
            })?;
        }
        Ok(())
    }

    async fn follow(&mut self) -> Result<()> {
        let reached = self.take_over().await?;
        self.has_followed = true;
        note(format_args!("following from {}", describe(&reached)));
        match self.replay((reached, false), None, |_, _| Ok(()))?.1.context("the feed has no end")? {
            Obstacle::Unreadable(error) => Err(error),
            Obstacle::Gap(next) => bail!(
                "the feed has a gap at {}, since {}; make a new standby from a later backup",
                describe(&next),
                plain(next.gap().unwrap_or_default())
            ),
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
        let start = self.take_over().await?;
        let end = self.archive.number_at(End::Newest).await?.unwrap_or(0);
        let (beats, began) = (end.saturating_sub(start.number), Instant::now());
        let (reached, obstacle) = self.replay((start, false), Some(end), |_, _| Ok(()))?;
        if began.elapsed() > REPORT_EVERY && obstacle.is_none() {
            note(format_args!("replayed {beats} beats in {:.1} s", began.elapsed().as_secs_f64()));
        }
        if let Some(error) = obstacle.map(Obstacle::into_error) {
            ensure!(after.is_none(), "{error:#}; to lose all from there on, leave out --after");
            // The slip's name keeps a later run from giving up more than operators saw.
            let loss = format!("{error:#}, which loses all after {}", describe(&reached));
            allowed.check(&[Slip::new(format!("loss-after-{}", reached.beat), &loss)])?;
            note(format_args!("warning: {}", plain(&loss)));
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
        let settled = self.settle(&reached, allowed)?;
        self.crew.mover().turn((self.closure.head(), settled), Stage::Finishing).await.map(|_| reached)
    }

    fn settled_at(&self, end: &Stored) -> Stage {
        settled(followed(self.rank.unwrap_or(0), end, end.records()))
    }

    /// Notes in every range that it has exactly this much of the feed, and may be opened. Returns that stage.
    fn settle(&mut self, reached: &Stored, allowed: &Allowed) -> Result<Stage> {
        let (end, settled) = (followed(0, reached, reached.records()), self.settled_at(reached));
        let is_within =
            |it: Followed| it.position() <= end.position() && it.with_unfinished(false).begun <= end.manifest;
        ensure!(self.stages().all(is_within), "{} has lost beats that some keys have", self.archive.vault);
        let unfinished =
            self.ranges.iter().filter(|(_, it)| it.followed().is_some_and(|it| it.is_unfinished()));
        allowed
            .check(unfinished_slip(&Vec::from_iter(unfinished.map(|(span, _)| span.clone()))).as_slice())?;
        self.turn_each(|_, _| Some(settled)).map(|()| settled)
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
        let start = self.take(&closed).await?;
        let [end, _] = self.archive.at(until.unwrap_or(Moment::End), start.number).await?;
        ensure!(
            self.stages().all(|it| it.manifest <= end.number),
            "some of them are past {}",
            describe(&end)
        );
        let unknown = |reached: &Stored| {
            format!(
                "they have the feed until {}, and it later has a gap or changes them; give --until the beat at which \
                 the others were promoted",
                describe(reached)
            )
        };
        let check = |reached: &Stored, stretches: &[Folded]| {
            let changes = |it: &Folded| remains.iter().any(|span| it.fold.changes(span));
            ensure!(until.is_some() || !stretches.iter().any(changes), unknown(reached));
            Ok(())
        };
        let reached = match self.replay((start, false), Some(end.number), check)? {
            (reached, None) => reached,
            (reached, Some(Obstacle::Gap(_))) => bail!(unknown(&reached)),
            (_, Some(Obstacle::Unreadable(error))) => return Err(error),
        };
        self.settle(&reached, allowed)?;
        self.closure.open_written().await.map(|()| reached)
    }

    async fn promote(
        &mut self,
        after: Option<Moment>,
        until: Option<Moment>,
        allowed: &Allowed,
    ) -> Result<()> {
        if self.first_look.is_none()
            && let Some(remains) = self.closure.remains().await?
        {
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
                    let rank = self.rank.filter(|_| !error.is::<Astray>());
                    _ = self.hand_back(|it| Some(it) == rank);
                    return Err(error);
                }
            },
        };
        match &last {
            Some(last) => self.closure.open(&[Stage::Finishing, self.settled_at(last)].map(Some)).await?,
            None => self.closure.finish().await?,
        }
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

    /// Gives its ranges its rank. Returns a manifest all of whose records they all have.
    async fn take_over(&mut self) -> Result<Arc<Stored>> {
        let closed = match self.first_look.take() {
            Some(closed) => closed,
            None => self.closure.look_at(&Span::default()).await?,
        };
        if self.closure.following(&closed) == [Span::default()] {
            return self.take(&closed).await;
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
            Promoted
        );
        bail!(
            "this cluster is no standby yet, or a rebuild has set it back; first finish `restore --standby`, with --resume"
        )
    }

    async fn take(&mut self, closed: &[Closed]) -> Result<Arc<Stored>> {
        self.ranges = following(closed);
        self.all_ranges = self.ranges.len();
        let runs = Vec::from_iter(self.stages().map(|it| it.run));
        let random = u32::from_le_bytes(countersign_credentials::random());
        let least = if self.share.is_some() { 0 } else { PROMOTING };
        let rank = *self.rank.get_or_insert(runs::rank_above(&runs, least, random));
        let claim = match self.share {
            Some(share) => runs::claim_for_share(&runs, share, rank, self.has_followed)?,
            None => runs::claim_for_promotion(&runs, rank)?,
        };
        let (Claim::Take(claimed) | Claim::Label(claimed)) = &claim;
        let ranges = std::mem::take(&mut self.ranges).into_iter().zip(claimed);
        let runs: Vec<_>;
        (self.ranges, runs) = ranges.filter_map(|(keys, run)| Some((keys, (*run)?))).unzip();

        let manifest = start_for(self.archive, self.stages(), &self.args.feed_signed_by).await?;
        // A slip in the options must not stop the run that is at work.
        // Damage to the newest manifest is reported when its turn comes.
        let end = self.archive.ends().await.map_or_else(|_| manifest.clone(), |(_, end)| end);
        self.archive.check_signer(&end, &self.args.feed_signed_by)?;
        self.archive.check_identities(&end)?;
        self.turn_each(|place, it| {
            (it.run != runs[place]).then_some(Stage::Following(Followed { run: runs[place], ..it }))
        })?;
        ensure!(matches!(claim, Claim::Take(_)), Astray);
        let is_due = self.stages().any(|it| it.position() < (manifest.number, manifest.records()));
        match self.replay((manifest.clone(), is_due), Some(manifest.number), |_, _| Ok(()))? {
            (_, Some(obstacle)) => Err(obstacle.into_error()),
            (reached, None) => Ok(reached),
        }
    }

    /// Takes its ranges through the manifests after the `start`, and through that one if it is due. They must have all that came
    /// earlier. Returns the last manifest that they have. `check` sees that, and the next stretches, before each pass.
    fn replay(
        &mut self,
        start: (Arc<Stored>, bool),
        end: Option<u64>,
        check: impl Fn(&Stored, &[Folded]) -> Result<()> + Send,
    ) -> Result<(Arc<Stored>, Option<Obstacle>)> {
        let is_shared = self.share.is_some_and(|it| it.count > 1);
        let reader = Reader {
            archive: self.archive,
            signers: &self.args.feed_signed_by,
            own: is_shared.then(|| self.ranges.iter().map(|(span, _)| span.clone()).collect()),
            ranges: self.all_ranges,
            threads: self.crew.threads,
        };
        let (mut reached, is_due) = (start.0.clone(), start.1);
        reader.read(start, end, async move |mut backlog| {
            // What the ranges are known to have, which is nothing of a start that is due.
            let mut held = followed(0, &reached, if is_due { 0 } else { reached.records() });
            let (mut swept, mut records, mut spans) = (Instant::now(), 0, self.ranges.len());
            loop {
                let mut window = backlog.take().await;
                let stretches = &window.stretches[..];
                check(&reached, stretches)?;
                let new_records = stretches.iter().map(|it| it.to.records - it.from.records).sum::<u64>();
                if new_records > RECORDS_FOR_ONE_ROUTER {
                    self.crew.add_routers(&self.args.access);
                }
                if !stretches.is_empty() {
                    let carry = async |mover: moves::Mover<'_, _>, place: usize| {
                        mover.carry(self.ranges[place].clone(), stretches).await
                    };
                    self.ranges = self.crew.each(self.ranges.len(), carry)?;
                }
                records += new_records;
                reached = window.reached.clone().unwrap_or(reached);
                let ended = window.reached.iter().map(|it| followed(0, it, it.records()));
                let ends = ended.chain(stretches.last().map(|it| it.to));
                let earlier = held;
                held = ends.max_by_key(Followed::position).unwrap_or(held);
                // Ranges join spans that are alike, and have room for only so many that are not.
                let is_divided =
                    stretches.iter().any(|it| it.fold.divides()) || self.ranges.len() > spans + spans / 8;
                let is_sweep_due = swept.elapsed()
                    > SWEEP_EVERY.max(SWEEP_PER_RANGE * self.all_ranges as u32)
                    || (swept.elapsed() > SWEEP_EVERY
                        && records > RECORDS_PER_SWEEP * self.all_ranges as u64);
                if is_divided || (is_sweep_due && end.is_none()) {
                    self.sweep(held, held == earlier)?;
                    (swept, records) = (Instant::now(), 0);
                }
                if is_divided {
                    self.join_spans().await?;
                    spans = self.ranges.len();
                }
                if let Some(end) = window.end.take() {
                    return Ok((reached, end?));
                }
            }
        })
    }

    /// Tells the ranges that had no changes how far they are, so that no later run has to go far back. While the feed stands
    /// still it tells all, and so notices a promotion or a rebuild.
    fn sweep(&mut self, held: Followed, is_still: bool) -> Result<()> {
        self.turn_each(|_, it| {
            let is_told = it.position() > held.position() || (it.position() == held.position() && !is_still);
            (!is_told).then(|| Stage::Following(moved(it, held)))
        })
    }

    async fn join_spans(&mut self) -> Result<()> {
        let all = following(&self.closure.look_at(&Span::default()).await?);
        self.all_ranges = all.len();
        let is_own = |(_, stage): &Staged| stage.followed().map(|it| runs::rank(it.run)) == self.rank;
        let joined = Vec::from_iter(all.into_iter().filter(is_own));
        let alike = |spans: &[Staged]| {
            let closed = |(span, stage): Staged| Closed { span, stage, restore: Default::default() };
            countersign_kv::restore::within(
                &Span::default(),
                &Vec::from_iter(spans.iter().cloned().map(closed)),
            )
        };
        ensure!(alike(&joined) == alike(&self.ranges), Astray);
        self.ranges = joined;
        Ok(())
    }

    /// Changes the stage of each range for which `target` gives one. That takes its place among the ranges.
    fn turn_each(&mut self, target: impl Fn(usize, Followed) -> Option<Stage> + Sync) -> Result<()> {
        self.ranges = self.crew.each(self.ranges.len(), async |mover, place| {
            let keys = self.ranges[place].clone();
            match target(place, keys.1.followed().context(Astray)?) {
                Some(to) => mover.turn(keys, to).await,
                None => Ok(vec![keys]),
            }
        })?;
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
