//! `countersign restore`.

use anyhow::{Context, Result, bail, ensure};
use countersign_types::command::Item;
use countersign_types::{Hash, Role, Span};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::Common;
use super::chain::Chain;
use super::cipher::IdentityFiles;
use super::cluster::{Cluster, DataAccess};
use super::limits::*;
use super::origin::Origin;
use super::progress::Progress;
use super::restore_claim::{self, Claim};
use super::selection::{Selection, SelectionArgs};
use super::share::Sharing;
use super::vault::Vault;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The backup: a folder, or s3://BUCKET/PREFIX. Those that it builds on must lie beside it
    #[arg(long, value_name = "PLACE")]
    from: String,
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
    access: DataAccess,
}

pub fn run(args: Args) -> Result<()> {
    crate::http::run(restore(args))
}

async fn restore(Args { from, origin, identities, sharing, common, selection, access }: Args) -> Result<()> {
    ensure!(
        origin.is_given(),
        "nothing shows that {from} was not altered; give the --digest that `backup create` printed, or \
         --signed-by the public key that took it"
    );
    let (selection, identities, vault) =
        (selection.parse()?, identities.load()?, Vault::open(&from, &common.s3)?);
    let newest = origin.load(&vault).await?;
    let chain = Chain::load(vault, newest, identities).await?;
    chain.check_identities()?;
    let cluster = access.connect(&[Role::Router])?;
    let job = Job { chain, selection, sharing, cluster, parallel: common.parallel.into() };

    let (claim, own) = job.prepare().await?;
    let written = job.write(&claim, &own).await;
    written
        .context("the restore stopped part way; keep clients away from its keys, and go on with --resume")?;
    let left = claim.unwritten(job.parts()).await?.len();
    if left > 0 {
        job.sharing.show_unfinished(left, common.json);
    } else {
        claim.release().await?;
        job.chain.newest().show("restored", common.json);
    }
    Ok(())
}

struct Job {
    chain: Chain,
    selection: Selection,
    sharing: Sharing,
    cluster: Cluster,
    parallel: usize,
}

impl Job {
    /// The numbers of the parts that hold selected keys.
    fn parts(&self) -> impl Iterator<Item = usize> {
        let parts = self.chain.newest().manifest.parts.iter().enumerate();
        parts.filter(|(_, part)| part.span.overlaps(&self.selection.span)).map(|(number, _)| number)
    }

    /// Does all that comes before the first write, and returns the parts that this machine has to write.
    async fn prepare(&self) -> Result<(Claim<'_>, Vec<usize>)> {
        let (cluster, name) =
            (&self.cluster, Hash::of("restore", &(self.chain.newest().digest, &self.selection)));
        let mut own: Vec<_> = self.parts().filter(|&number| self.sharing.has(number)).collect();
        if self.sharing.begins() {
            Claim::check_free(cluster).await?;
            self.check_empty().await?;
        } else if self.sharing.resume {
            let claim = Claim::find(cluster, name).await?;
            own = claim
                .context("this cluster has no unfinished restore to resume")?
                .unwritten(own.into_iter())
                .await?;
        }
        self.read(&own, "verifying", async |_| Ok(()), async |_| Ok(()))
            .await
            .context("nothing was restored")?;

        let look = async || {
            let found = Claim::find(cluster, name).await?;
            Ok(found.filter(|claim| claim.is_ready() || self.sharing.is_first()))
        };
        let claim = if self.sharing.begins() {
            Claim::take(cluster, name).await?
        } else {
            self.sharing.find(look).await?.context("the restore has been finished meanwhile")?
        };
        if claim.is_ready() {
            return Ok((claim, own));
        }
        // Verifying can take hours, in which a client or another restore may have used the cluster.
        match self.check_empty().await {
            Ok(()) => Ok((claim.make_ready().await?, own)),
            Err(error) => claim.release().await.and(Err(error)),
        }
    }

    async fn write(&self, claim: &Claim<'_>, parts: &[usize]) -> Result<()> {
        let import = async |items: Vec<Item>| self.cluster.import(&items).await;
        self.read(parts, "restoring", import, async |number| claim.note_written(number).await).await
    }

    /// Gives `take` the items of these parts as they are to be restored, and tells `finish` of each part's end.
    async fn read(
        &self,
        parts: &[usize],
        doing: &'static str,
        take: impl AsyncFn(Vec<Item>) -> Result<()>,
        finish: impl AsyncFn(usize) -> Result<()>,
    ) -> Result<()> {
        let progress = Progress::new(doing, parts.len() as u64);
        let select = async |items: Vec<Item>| {
            // The backup may have been taken while its own cluster was being restored into.
            let items = items.into_iter().filter(|item| !restore_claim::is_own(&item.key));
            take(items.filter_map(|item| self.selection.apply(item).transpose()).collect::<Result<_>>()?)
                .await
        };
        let read = async |&number: &usize| {
            self.chain.read(&self.chain.newest().manifest.parts[number], &progress, &select).await?;
            progress.add_range();
            finish(number).await
        };
        stream::iter(parts).map(Ok).try_for_each_concurrent(self.parallel, read).await
    }

    /// Asking a large cluster's ranges one after another would take minutes.
    async fn check_empty(&self) -> Result<()> {
        if !self.selection.is_everything() {
            return self.check_span_empty(self.selection.target()).await;
        }
        let spans = self.chain.newest().manifest.parts.iter().map(|part| Ok(part.span.clone()));
        stream::iter(spans).try_for_each_concurrent(CHECKS_AT_ONCE, |span| self.check_span_empty(span)).await
    }

    /// Ids outlive their keys, so they do not keep a span of a running cluster from being restored.
    async fn check_span_empty(&self, span: Span) -> Result<()> {
        let is_everything = self.selection.is_everything();
        let is_used =
            |item: &&Item| !restore_claim::is_own(&item.key) && (is_everything || item.id.is_none());
        let mut pieces = std::pin::pin!(self.cluster.export(span, None));
        while let Some(piece) = pieces.try_next().await? {
            let Some(Item { key, id, .. }) = piece.items.iter().find(is_used) else { continue };
            let (what, key) = (if id.is_some() { "a ONCE id for" } else { "the key" }, key.escape_ascii());
            if is_everything {
                bail!(
                    "the cluster is not empty: it holds {what} \"{key}\"; restore into a new cluster, or only \
                     a --prefix that is empty, or --under one"
                );
            }
            bail!(
                "the keys to be restored are not empty: the cluster holds \"{key}\"; restore --under another prefix"
            );
        }
        Ok(())
    }
}
