//! `countersign restore`.

use anyhow::{Context, Result, bail, ensure};
use countersign_types::command::{Answer, Command, Condition, Export, Reply, Value, Write};
use countersign_types::wire::replica::Cursor;
use countersign_types::{Bytes, Role, Span};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::cluster::{Cluster, DataAccess};
use super::manifest::Part;
use super::origin::Origin;
use super::progress::Progress;
use super::vault::Vault;
use super::{Common, part, verify};
use crate::output::SpanText;

/// A restore holds this key while it writes, so that two cannot mix their backups in one cluster.
const CLAIM_KEY: &[u8] = b"countersign:unfinished-restore";

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The backup: a folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    from: String,
    #[command(flatten)]
    origin: Origin,
    #[command(flatten)]
    common: Common,
    #[command(flatten)]
    access: DataAccess,
}

pub fn run(args: Args) -> Result<()> {
    crate::http::run(restore(args))
}

async fn restore(Args { from, origin, common, access }: Args) -> Result<()> {
    ensure!(
        origin.is_given(),
        "nothing shows that {from} was not altered; give the --digest that `backup create` printed, or \
         --signed-by the public key that took it"
    );
    let (vault, parallel) = (Vault::open(&from, &common.s3)?, usize::from(common.parallel));
    let manifest = origin.load(&vault).await?;
    let cluster = access.connect(&[Role::Router])?;
    let check_empty =
        || cluster.spans().try_for_each_concurrent(parallel, |span| check_empty(&cluster, span));
    check_empty().await?;
    verify::check_parts(&vault, &manifest, parallel).await.context("nothing was restored")?;
    let claim = Claim::take(&cluster).await?;
    // Verifying can take hours, in which a client or another restore may have used the cluster.
    if let Err(error) = check_empty().await {
        return claim.release().await.and(Err(error));
    }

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
    claim.release().await?;
    manifest.show("restored", common.json);
    Ok(())
}

struct Claim<'a> {
    cluster: &'a Cluster,
    token: Bytes,
}

impl<'a> Claim<'a> {
    async fn take(cluster: &'a Cluster) -> Result<Self> {
        let (key, token) =
            (CLAIM_KEY.into(), Bytes::from(hex::encode(countersign_credentials::random::<16>())));
        let set =
            Write::Set { key, value: token.clone(), condition: Condition::Absent, answer: Answer::Previous };
        let before = cluster.insist(Command::One(set.into())).await.context("nothing was restored")?;
        // A repeat finds its own token.
        ensure!(
            [Value::Nil, Value::Bytes(token.clone())].map(Reply::One).contains(&before),
            "another restore into this cluster is running, or was interrupted; restore into a new cluster"
        );
        Ok(Self { cluster, token })
    }

    async fn release(self) -> Result<()> {
        let delete = Write::DeleteIfEqual { key: CLAIM_KEY.into(), value: self.token };
        let deleted = self.cluster.insist(Command::One(delete.into())).await;
        deleted.map(drop).with_context(|| format!("cannot delete the key {}", CLAIM_KEY.escape_ascii()))
    }
}

async fn check_empty(cluster: &Cluster, mut span: Span) -> Result<()> {
    let mut from = Cursor::START;
    loop {
        let export = Export { span: span.clone(), from: Some(from), since: None };
        let piece = cluster.export(export).await?.context("a node did not say what its range holds")?;
        if piece.items.iter().any(|item| item.key != CLAIM_KEY || item.id.is_some()) {
            let keys = SpanText::from(&piece.span);
            bail!("the cluster is not empty: it holds keys or ONCE ids {keys}; restore into a new cluster");
        }
        match (piece.next, piece.span.end.filter(|end| span.ends_after(end))) {
            (Some(next), _) => from = next,
            (None, Some(start)) => (span.start, from) = (start, Cursor::START),
            (None, None) => return Ok(()),
        }
    }
}
