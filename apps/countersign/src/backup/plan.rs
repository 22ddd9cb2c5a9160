//! What a backup that is under way keeps beside its parts, so that it can be shared and resumed.
//!
//! The plan fixes the snapshot and the spans. A completion says that one span's part is stored. Both are signed, since
//! the manifest is made from them, and both are deleted once it is.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use countersign_types::snapshot::SnapshotId;
use countersign_types::{ClusterId, Millis, Signable, Signature, Span, codec};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::cluster::Cluster;
use super::limits::*;
use super::manifest::{Manifest, Part, Terms};
use super::vault::Vault;

const PLAN: &str = "plan";
const COMPLETIONS: &str = "receipts";
const HEADING: &[u8] = b"countersign backup in progress 1\n";

#[derive(Serialize, Deserialize)]
pub struct Plan {
    pub cluster: ClusterId,
    pub started_ms: Millis,
    pub terms: Terms,
    pub spans: Vec<Span>,
}

#[derive(Serialize, Deserialize)]
struct Completion {
    snapshot: SnapshotId,
    finished_ms: Millis,
    part: Part,
}

impl Signable for Plan {
    const PURPOSE: &'static str = "backup-plan";
}

impl Signable for Completion {
    const PURPOSE: &'static str = "backup-receipt";
}

fn completion_name(number: usize) -> String {
    format!("{COMPLETIONS}/{number:08}")
}

impl Plan {
    pub async fn save(&self, vault: &Vault, cluster: &Cluster) -> Result<()> {
        save(vault, PLAN, self, cluster).await
    }

    pub async fn load(vault: &Vault, cluster: &Cluster) -> Result<Option<Self>> {
        load(vault, PLAN, cluster).await
    }

    /// The numbers of the spans that have no completion.
    pub async fn unfinished(&self, vault: &Vault) -> Result<Vec<usize>> {
        let names = vault.store.list(Some(&COMPLETIONS.into())).map_ok(|object| object.location.to_string());
        let names: BTreeSet<_> = names.try_collect().await.with_context(|| format!("cannot list {vault}"))?;
        Ok((0..self.spans.len()).filter(|&number| !names.contains(&completion_name(number))).collect())
    }

    /// The part's objects must be durable. A crash before this leaves them unused, and the span is read again.
    pub async fn add_completion(
        &self,
        vault: &Vault,
        number: usize,
        part: Part,
        cluster: &Cluster,
    ) -> Result<()> {
        let completion =
            Completion { snapshot: self.terms.snapshot, finished_ms: countersign_net::now().unix_ms, part };
        save(vault, &completion_name(number), &completion, cluster).await
    }

    /// Every machine that finds all the completions makes the same manifest.
    pub async fn manifest(&self, vault: &Vault, cluster: &Cluster) -> Result<Manifest> {
        let read = async |number: usize| {
            let completion = load::<Completion>(vault, &completion_name(number), cluster).await?;
            let is_own = |completion: &Completion| completion.snapshot == self.terms.snapshot;
            completion
                .filter(is_own)
                .with_context(|| format!("{} of {vault} is not this backup's", completion_name(number)))
        };
        let completions = stream::iter(0..self.spans.len()).map(read).buffered(COMPLETIONS_AT_ONCE);
        let completions: Vec<_> = completions.try_collect().await?;
        Ok(Manifest {
            cluster: self.cluster,
            started_ms: self.started_ms,
            finished_ms: completions
                .iter()
                .map(|completion| completion.finished_ms)
                .fold(self.started_ms, Millis::max),
            terms: Some(self.terms.clone()),
            parts: completions.into_iter().map(|completion| completion.part).collect(),
        })
    }

    /// Nothing reads them once there is a manifest, so a store that refuses to delete does no harm.
    pub async fn remove(&self, vault: &Vault) {
        let names = (0..self.spans.len()).map(completion_name).chain([PLAN.to_owned()]);
        let names: Vec<_> = names.map(|name| Ok(name.into())).collect();
        vault.store.delete_stream(stream::iter(names).boxed()).count().await;
    }
}

async fn save<T: Signable>(vault: &Vault, name: &str, value: &T, cluster: &Cluster) -> Result<()> {
    let mut bytes = HEADING.to_vec();
    codec::encode_into(&(value, cluster.key.sign(&cluster.id, value)), &mut bytes);
    vault.write(name, bytes).await
}

async fn load<T: Signable + DeserializeOwned>(
    vault: &Vault,
    name: &str,
    cluster: &Cluster,
) -> Result<Option<T>> {
    let Some(bytes) = vault.read(name, MAX_MANIFEST_BYTES).await? else { return Ok(None) };
    let decoded = bytes.strip_prefix(HEADING).and_then(|body| codec::decode::<(T, Signature)>(body).ok());
    let (value, signature) = decoded.with_context(|| format!("{name} of {vault} is damaged"))?;
    ensure!(
        cluster.key.public().verifies(&cluster.id, &value, &signature),
        "{vault} was begun with another key or on another cluster, or its {name} was altered"
    );
    Ok(Some(value))
}
