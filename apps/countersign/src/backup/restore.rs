//! `countersign restore`.

use anyhow::{Context, Result, bail};
use countersign_types::Span;
use countersign_types::command::Export;
use countersign_types::wire::replica::Cursor;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::cluster::{Cluster, DataAccess};
use super::manifest::{Manifest, Part};
use super::progress::Progress;
use super::vault::Vault;
use super::{Common, part, verify};
use crate::output::SpanText;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The backup: a folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    from: String,
    /// Require the digest that `backup create` printed, which shows deliberate changes too
    #[arg(long, value_name = "HEX")]
    digest: Option<String>,
    #[command(flatten)]
    common: Common,
    #[command(flatten)]
    access: DataAccess,
}

pub fn run(args: Args) -> Result<()> {
    crate::http::run(restore(args))
}

async fn restore(Args { from, digest, common, access }: Args) -> Result<()> {
    let (vault, parallel) = (Vault::open(&from, &common.s3)?, usize::from(common.parallel));
    let manifest = Manifest::load(&vault, digest.as_deref()).await?;
    let cluster = access.connect()?;
    let check_empty =
        || cluster.spans().try_for_each_concurrent(parallel, |span| check_empty(&cluster, span));
    check_empty().await?;
    verify::check_parts(&vault, &manifest, parallel).await.context("nothing was restored")?;
    // Verifying can take hours, in which a client may have begun to use the cluster.
    check_empty().await?;

    let progress = Progress::new("restoring", manifest.parts.len() as u64);
    let load = async |part: &Part| -> Result<()> {
        let mut reader = part::Reader::open(&vault, part).await?;
        while let Some((items, bytes)) = reader.next().await? {
            cluster.import(&items).await?;
            progress.add_bytes(bytes);
        }
        progress.add_range();
        Ok(())
    };
    let loaded = stream::iter(&manifest.parts).map(Ok).try_for_each_concurrent(parallel, load);
    loaded
        .await
        .context("the restore stopped part way; do not use this cluster, but restore into a new one")?;
    manifest.show("restored", common.json);
    Ok(())
}

async fn check_empty(cluster: &Cluster, mut span: Span) -> Result<()> {
    loop {
        let export = Export { span: span.clone(), from: Some(Cursor::START), since: None };
        let piece = cluster.export(export).await?.context("a node did not say what its range holds")?;
        if !piece.items.is_empty() {
            let keys = SpanText::from(&piece.span);
            bail!("the cluster is not empty: it holds keys or ONCE ids {keys}; restore into a new cluster");
        }
        let Some(start) = piece.span.end.filter(|end| span.ends_after(end)) else { return Ok(()) };
        span.start = start;
    }
}
