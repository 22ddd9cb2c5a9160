//! `countersign restore`.

use std::sync::Mutex;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytesize::ByteSize;
use countersign_kv::backup::undated_value;
use countersign_tools::inspect::tearing;
use countersign_tools::output::{SpanText, note};
use countersign_tools::slips::Allowed;
use countersign_types::items::{ItemView, Items};
use countersign_types::restore::{Restore, RestoreId, Stage};
use countersign_types::{Feature, Hash, Role, Span, keys};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::chain::Chain;
use super::cipher::IdentityFiles;
use super::closure::{self, Closure, Overtaken};
use super::cluster::{Cluster, DataAccess};
use super::fold::Fold;
use super::limits::*;
use super::manifest::Part;
use super::origin::Origin;
use super::packing::Batches;
use super::progress::Progress;
use super::selection::{Selection, SelectionArgs};
use super::sequel::{LOADED, Sequel, SequelArgs};
use super::share::Sharing;
use super::trail::Trail;
use super::vault::Vault;
use super::{Common, give_up, replay, threads};
use crate::feed::moment;

const MAY_TEAR: &str = "restoring only some keys may tear transactions across tags: one that came after the backup is \
                        undone in these keys and stays in the others, so money can be made or lost, and sending it \
                        again under its ONCE id does not mend that";

/// Up to 0.3.0, a restore kept this key while it wrote. Any client may write it too, so it is restored like any other.
fn is_old_claim(ItemView { key, value, .. }: ItemView) -> bool {
    key == b"countersign:unfinished-restore" && value.is_some_and(|value| value.ends_with(b" ready"))
}

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The backup: a folder, or s3://BUCKET/PREFIX. Those that it builds on must lie beside it
    #[arg(long, value_name = "PLACE", required_unless_present = "give_up")]
    from: Option<String>,
    /// Erase what unfinished restores have written, and open their keys to clients again. With --prefix, --start, --end
    /// or --under, only the restores that lie within those keys
    #[arg(long, conflicts_with_all = ["resume", "share"])]
    give_up: bool,
    #[command(flatten)]
    origin: Origin,
    #[command(flatten)]
    identities: IdentityFiles,
    #[command(flatten)]
    sharing: Sharing,
    #[command(flatten)]
    common: Common,
    #[command(flatten)]
    selection: SelectionArgs,
    #[command(flatten)]
    sequel: SequelArgs,
    #[command(flatten)]
    allowed: Allowed,
    #[command(flatten)]
    access: DataAccess,
}

pub fn run(args: Args) -> Result<()> {
    countersign_tools::http::run_with_threads(restore(args))
}

async fn restore(args: Args) -> Result<()> {
    let Args { from, give_up, origin, identities, sharing, common, selection, sequel, allowed, access } =
        args;
    let selection = selection.parse()?;
    let Some(from) = from.filter(|_| !give_up) else {
        return give_up::run(&access.connect(&[Role::Router]).await?, &selection, &allowed, common.json)
            .await;
    };
    ensure!(
        origin.is_given(),
        "nothing shows that {from} was not altered; give the --digest that `backup create` printed, or \
         --signed-by the public key that took it"
    );
    let (keys, vault) = (identities.load()?, Vault::open(&from, &common.s3)?);
    let newest = origin.load(&vault).await?;
    let chain = Chain::load(vault, newest, keys).await?;
    chain.check_identities()?;
    let sequel = sequel.open(&chain.newest().manifest, origin.signer(), &identities, &common.s3);
    let sequel = sequel.await.context("nothing was restored")?;
    let cluster = access.connect(&[Role::Router]).await?;
    if selection.is_part_in_place() && sharing.begins() {
        let tearing = match chain.newest().manifest.has_transacted() {
            true => Some(tearing::torn(MAY_TEAR)),
            false => access.tearing(MAY_TEAR)?,
        };
        allowed.check(tearing.as_slice()).context("nothing was restored")?;
        note(format_args!("warning: {MAY_TEAR}"));
    }
    let job = Job { chain, sequel, selection, sharing, cluster, allowed, parallel: common.parallel.into() };

    if !job.sharing.is_first() && job.sharing.own(job.parts().collect()).is_empty() {
        job.sharing.show_unfinished(0, common.json);
        return Ok(());
    }
    job.sequel.iter().for_each(|it| note(format_args!("restoring until {}", moment::describe(it.last()))));
    let (closure, own) = job.prepare().await?;
    let written = job.write(&closure, &own).await;
    if written.as_ref().is_err_and(|error| error.is::<Overtaken>()) {
        closure.withdraw().await?;
    }
    let (count, left) = written.map_err(|error| match error.is::<Overtaken>() {
        true => error,
        false => error.context(
            "the restore stopped part way, and clients are refused its keys; go on with --resume, \
                                or run `countersign restore --give-up`",
        ),
    })?;
    if let Some(sequel) = job.sequel.as_ref().filter(|it| it.is_for_standby() && left.is_none()) {
        let advice =
            format!("the standby is not finished; go on with --resume --until beat:{}", sequel.last().beat);
        access.await_known_standby().context(advice)?;
    }
    let Count { keys, ids, bytes } = count;
    let mut written = format!("{keys} keys and {ids} ONCE ids, {}", ByteSize(bytes));
    let mut figures = serde_json::json!({ "keys": keys, "ids": ids, "bytes": bytes, "ranges": own.len() });
    if let Some(last) = job.sequel.as_ref().map(Sequel::last) {
        written += &format!(", and then the feed's changes until {}", moment::describe_end(last));
        figures["until"] = last.figures();
        written += if job.is_for_standby() { ", as a standby" } else { "" };
    }
    match left {
        Some(left) => job.sharing.show_unfinished(left, common.json),
        None if own.len() == job.parts().count() => {
            job.chain.newest().show_as(&format!("restored {written}"), figures, common.json)
        }
        None => {
            let headline = format!("restored; this run wrote {written}, and other runs the rest");
            job.chain.newest().show_as(&headline, figures, common.json)
        }
    }
    Ok(())
}

#[derive(Clone, Copy, Default)]
struct Count {
    keys: u64,
    ids: u64,
    bytes: u64,
}

impl Count {
    fn add(&mut self, ItemView { key, id, value }: ItemView) {
        *if id.is_some() { &mut self.ids } else { &mut self.keys } += 1;
        self.bytes += (key.len() + id.map_or(0, <[u8]>::len) + value.map_or(0, <[u8]>::len)) as u64;
    }

    fn and(self, other: Self) -> Self {
        Self { keys: self.keys + other.keys, ids: self.ids + other.ids, bytes: self.bytes + other.bytes }
    }
}

struct Job {
    chain: Chain,
    sequel: Option<Sequel>,
    selection: Selection,
    sharing: Sharing,
    cluster: Cluster,
    allowed: Allowed,
    parallel: usize,
}

impl Job {
    fn is_for_standby(&self) -> bool {
        self.sequel.as_ref().is_some_and(Sequel::is_for_standby)
    }

    /// Tells this restore's data from any other's.
    fn digest(&self) -> Hash {
        let backup = self.chain.newest().digest;
        self.sequel.as_ref().map_or(backup, |it| {
            Hash::of("backup and feed", &(backup, it.last().hash, it.is_for_standby(), STRETCH_BYTES))
        })
    }

    /// The numbers of the parts that hold selected keys.
    fn parts(&self) -> impl Iterator<Item = usize> {
        let parts = self.chain.newest().manifest.parts.iter().enumerate();
        parts.filter(|(_, part)| part.span.overlaps(&self.selection.span)).map(|(number, _)| number)
    }

    /// The closed keys that a part fills.
    fn span_of(&self, number: usize) -> Span {
        self.selection.closed_for(&self.chain.newest().manifest.parts[number].span)
    }

    /// Those of the parts that are still to be written.
    async fn unwritten(&self, closure: &Closure<'_>, mut parts: Vec<usize>) -> Result<Vec<usize>> {
        let written = closure.written().await?;
        parts.retain(|&number| {
            let span = self.span_of(number);
            let before = &written[..written.partition_point(|it| it.start <= span.start)];
            !before.last().is_some_and(|it| it.covers(&span))
        });
        Ok(parts)
    }

    /// The unfinished restore of these keys, which must be this one.
    async fn find(&self) -> Result<Option<Closure<'_>>> {
        let mut found = Closure::find(&self.cluster, &self.selection.closed()).await?;
        let is_other = |it: &&Closure| {
            self.sharing.begins() || (it.restore.backup, &it.selection) != (self.digest(), &self.selection)
        };
        match found.iter().find(is_other) {
            Some(other) if self.sharing.begins() => bail!(other.describe().await?),
            Some(other) => {
                bail!(
                    "that is of another backup, or of other keys or another time: {}",
                    other.describe().await?
                )
            }
            None => Ok(found.pop()),
        }
    }

    /// Does all that comes before the first change, and returns the parts that this machine has to write.
    async fn prepare(&self) -> Result<(Closure<'_>, Vec<usize>)> {
        let (mut own, mut closure) = (self.sharing.own(self.parts().collect()), self.find().await?);
        if self.sharing.begins() {
            // Without this look, a slip would close a cluster that is in use for as long as the next one takes.
            self.check_empty().await?;
        } else if self.sharing.resume {
            let closure = closure.as_ref().context("this cluster has no unfinished restore to resume")?;
            if let Some(remains) = closure.remains().await? {
                return Err(self.finish_remains(closure, &remains).await.unwrap_or_else(|error| error));
            }
            let is_finishing = closure.stage().await? == Some(Stage::Finishing);
            own = if is_finishing { Vec::new() } else { self.unwritten(closure, own).await? };
        }
        self.verify(&own).await.context("nothing was restored")?;

        if self.sharing.begins() {
            let id = RestoreId(u128::from_le_bytes(countersign_credentials::random()));
            let Selection { span: keys, under } = self.selection.clone();
            let restore = Restore { id, backup: self.digest(), keys, under };
            closure.insert(Closure::new(&self.cluster, restore)).take().await?;
        }
        let closure = match closure {
            Some(closure) => closure,
            None => self.sharing.find(async || self.find().await).await?.context(Overtaken)?,
        };
        if self.sharing.is_first() && closure.stage().await? == Some(Stage::Checking) {
            // Verifying can take hours, in which a client or another restore may have used the keys.
            if let Err(error) = async {
                closure.close().await?;
                self.check_empty().await
            }
            .await
            {
                return closure.withdraw().await.and(Err(error));
            }
        }
        Ok((closure, own))
    }

    /// Writes and opens the keys that are still closed. It cannot answer for the others, so even then it has only a
    /// complaint to return.
    async fn finish_remains(&self, closure: &Closure<'_>, remains: &[Span]) -> Result<anyhow::Error> {
        let overlaps = |&number: &usize| remains.iter().any(|span| span.overlaps(&self.span_of(number)));
        let parts = self.unwritten(closure, self.parts().filter(overlaps).collect()).await?;
        self.verify(&parts).await.context("nothing was restored")?;
        let spans = closure.writable_remains().await?;
        ensure!(!spans.is_empty(), Overtaken);
        self.fill(closure, &parts, spans.clone()).await?;
        ensure!(
            !self.is_for_standby(),
            "only the keys {} are still a standby's, as after a rebuild; `countersign standby promote` opens them",
            closure::spell(&spans)
        );
        closure.open_written().await?;
        Ok(anyhow!(
            "only the keys {} were still closed, as after a rebuild, and they are now restored and served; the others \
             were left as they are, so check that none is missing, and restore any that are with --start and --end",
            closure::spell(&spans)
        ))
    }

    /// Reads what this machine is to write. The one that begins also makes sure that there is something to restore.
    async fn verify(&self, own: &[usize]) -> Result<()> {
        let has_changes = match &self.sequel {
            Some(sequel) => {
                let verified = replay::verify(sequel, &self.selection, self.parallel).await?;
                ensure!(
                    verified.unfinished.is_empty() || !sequel.is_for_standby(),
                    "the first cluster was still restoring the keys {}; begin the standby at a beat before or after that",
                    closure::spell(&verified.unfinished)
                );
                if self.sharing.begins() {
                    let may_tear = verified.has_transacted && self.selection.is_part_in_place();
                    let slips = [
                        replay::unfinished_slip(&verified.unfinished),
                        may_tear.then(|| tearing::torn(MAY_TEAR)),
                    ];
                    self.allowed.check(&Vec::from_iter(slips.into_iter().flatten()))?;
                }
                verified.has_changes || sequel.is_for_standby()
            }
            None => false,
        };
        let is_enough =
            |count: Count| has_changes || count.keys > 0 || (count.ids > 0 && self.selection.is_everything());
        let read = |parts: &[usize]| self.read(parts, "verifying", None);
        if is_enough(read(own)?) || !self.sharing.begins() {
            return Ok(());
        }
        for parts in self.parts().skip(own.len()).collect::<Vec<_>>().chunks(self.parallel) {
            if is_enough(read(parts)?) {
                return Ok(());
            }
        }
        bail!("the backup has no key {}", SpanText::from(&self.selection.span))
    }

    /// Returns what it wrote, and how many parts other machines have left, unless it has finished the restore.
    async fn write(&self, closure: &Closure<'_>, own: &[usize]) -> Result<(Count, Option<usize>)> {
        if self.sharing.is_first() {
            closure.clear().await?;
        }
        let is_cleared = async || {
            let stage = closure.stage().await?;
            Ok((!matches!(stage, Some(Stage::Checking | Stage::Clearing))).then_some(stage))
        };
        match self.sharing.find(is_cleared).await?.flatten() {
            Some(stage) if stage.is_among(closure::CLEARED) => {}
            Some(Stage::Finishing) => return closure.finish().await.map(|()| (Count::default(), None)),
            Some(_) => bail!("this restore is being given up; end that with `countersign restore --give-up`"),
            None => bail!(Overtaken),
        }
        let count = self.fill(closure, own, vec![self.selection.closed()]).await?;
        let left = self.unwritten(closure, self.parts().collect()).await?;
        // Another machine may be opening the keys, so that fewer seem written, or may have opened them all.
        match closure.stage().await? {
            Some(stage) if stage.is_among(closure::CLEARED) && !left.is_empty() => {
                let share = self.sharing.own(self.parts().collect());
                let lost = left.iter().filter(|number| share.binary_search(number).is_ok()).count();
                ensure!(
                    lost == 0,
                    "{lost} of the ranges were set back meanwhile, as by a rebuild, or another run is writing them"
                );
                Ok((count, Some(left.len())))
            }
            None if !self.sharing.is_alone() => Ok((count, Some(0))),
            Some(Stage::Following(_)) => Ok((count, None)),
            _ => closure.finish().await.map(|()| (count, None)),
        }
    }

    /// Writes what these parts have within the spans, which are all that the restore has closed.
    async fn fill(&self, closure: &Closure<'_>, parts: &[usize], spans: Vec<Span>) -> Result<Count> {
        let (Some(sequel), Some(&first), Some(&last)) = (&self.sequel, parts.first(), parts.last()) else {
            return self.read(parts, "restoring", Some((closure, &spans)));
        };
        // Keys that have gone on from the backup refuse it.
        let spans = closure.unloaded().await?;
        let is_unloaded = |&number: &usize| spans.iter().any(|span| span.overlaps(&self.span_of(number)));
        let count = self.read(
            &Vec::from_iter(parts.iter().copied().filter(is_unloaded)),
            "restoring",
            Some((closure, &spans)),
        )?;
        let own = Span { start: self.span_of(first).start, end: self.span_of(last).end };
        replay::run(sequel, closure, &own, self.parallel * REPLAYS_PER_LOAD).await.map(|()| count)
    }

    /// Counts the selected items of these parts, and loads those within the spans if it is given where to.
    fn read(
        &self,
        parts: &[usize],
        doing: &'static str,
        into: Option<(&Closure<'_>, &[Span])>,
    ) -> Result<Count> {
        let (progress, count) = (Progress::new(doing, parts.len() as u64), Mutex::new(Count::default()));
        let read = async |&number: &usize| {
            let (part, span) = (&self.chain.newest().manifest.parts[number], self.span_of(number));
            let mut own = Count::default();
            if let Some((closure, spans)) = into {
                let closed =
                    closure.begin_writing(&span, async |span| self.check_span_empty(span).await).await?;
                let is_closed = !closure.joined(&closed, &closure::CHANGED).is_empty();
                ensure!(is_closed || !spans.iter().any(|it| it.overlaps(&span)), Overtaken);
                let mut trail = closure.trail(closure.own(&closed, Stage::Writing), part.has_transacted());
                own = self.load(part, &mut trail, &progress).await?;
                let loaded = if self.sequel.is_some() { LOADED } else { Stage::Written };
                trail.end(loaded, &Fold::default()).await?;
            } else {
                let check = async |items: Items| {
                    if items.iter().any(is_old_claim) {
                        note(
                            "this backup was taken during a restore that had not finished, so it may lack keys",
                        );
                    }
                    self.selection.pick(items.iter(), |item| own.add(item))
                };
                self.chain.read(part, &progress, check).await?;
            }
            _ = count.lock().map(|mut count| *count = count.and(own));
            progress.add_range();
            Ok(())
        };
        threads::for_each(parts, self.parallel, read)?;
        Ok(count.into_inner()?)
    }

    /// It reads the next batch while one is on its way.
    async fn load(&self, part: &Part, trail: &mut Trail<'_>, progress: &Progress) -> Result<Count> {
        let (ready, mut unsent) = tokio::sync::mpsc::channel(1);
        let reading = async move {
            let (mut batches, mut count) = (Batches::default(), Count::default());
            let gather = async |items: Items| {
                self.selection.pick(items.iter(), |item| {
                    count.add(item);
                    batches.push(ItemView { value: undated_value(item).as_deref().or(item.value), ..item });
                })?;
                for batch in std::mem::take(&mut batches.full) {
                    ready.send(batch).await?;
                    // So that it leaves before the next is read.
                    tokio::task::yield_now().await;
                }
                Ok(())
            };
            self.chain.read(part, progress, gather).await?;
            ready.send(batches.open).await?;
            Ok(count)
        };
        let sending = async {
            while let Some(batch) = unsent.recv().await {
                match self.cluster.rules.has(Feature::PackedRestores) {
                    true => trail.fill(&batch).await?,
                    // UNTIL-SIGNED: the release before knows only a replay's steps.
                    false => trail.write(batch.to_vec()).await?,
                }
            }
            anyhow::Ok(())
        };
        futures_util::try_join!(sending, reading).map(|((), count)| count)
    }

    /// Asking a large cluster's ranges one after another would take minutes.
    async fn check_empty(&self) -> Result<()> {
        let spans = stream::iter(self.cluster.divide(&self.selection.closed())).map(Ok);
        spans.try_for_each_concurrent(CHECKS_AT_ONCE, |span| self.check_span_empty(span)).await
    }

    /// Ids outlive their keys, so they do not keep a span of a running cluster from being restored. But they belong to
    /// a whole tag, and neither the cluster's nor the backup's would be right for a tag that is part live and part restored.
    async fn check_span_empty(&self, span: Span) -> Result<()> {
        let (target, mut live_tags) = (self.selection.target(), Vec::new());
        let mut pieces = std::pin::pin!(self.cluster.export(span, None));
        while let Some(piece) = pieces.try_next().await? {
            for ItemView { key, id, .. } in piece.items.iter() {
                let (tag, name) = (keys::group(key), key.escape_ascii());
                match id {
                    _ if self.selection.is_everything() => bail!(
                        "the cluster is not empty: it holds {} \"{name}\"; restore into a new cluster, or only a \
                         --prefix that is empty, or --under one",
                        if id.is_some() { "a ONCE id for" } else { "the key" }
                    ),
                    None if target.contains(key) => bail!(
                        "the keys to be restored are not empty: the cluster holds \"{name}\"; restore --under another prefix"
                    ),
                    None if live_tags.last().is_none_or(|last: &Vec<u8>| last != tag) => {
                        live_tags.push(tag.to_vec())
                    }
                    Some(_) if live_tags.iter().any(|live| live == tag) => bail!(
                        "that is only part of the tag \"{name}\", which has other keys and ONCE ids that cover them all; \
                         delete the whole tag and restore it, or restore --under a prefix outside it"
                    ),
                    _ => {}
                }
            }
        }
        Ok(())
    }
}
