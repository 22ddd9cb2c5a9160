//! What a backup that is under way keeps beside its parts, so that it can be shared and resumed.
//!
//! The plan fixes the snapshot and the spans. A completion says that one span's part is stored. Both are signed, since
//! the manifest is made from them, and both are deleted once it is.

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
const DRAFTS: &str = "drafts";
const HEADING: &[u8] = b"countersign backup in progress 1\n";

#[derive(Debug, thiserror::Error)]
#[error("some or all of what the backup had stored has been deleted")]
pub struct Deleted;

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

    /// The numbers of the spans for which no completion is listed.
    pub async fn unfinished(&self, vault: &Vault) -> Result<Vec<usize>> {
        let names = vault.list(COMPLETIONS).await?;
        Ok((0..self.spans.len()).filter(|&number| !names.contains(&completion_name(number))).collect())
    }

    /// Whether the span has a completion, even one that is not yet listed.
    pub async fn is_complete(&self, vault: &Vault, number: usize) -> Result<bool> {
        vault.has(&completion_name(number)).await
    }

    /// Operators give a backup up by deleting its place, and may then begin another there.
    pub async fn check_under_way(&self, vault: &Vault, cluster: &Cluster) -> Result<()> {
        ensure!(!Manifest::is_in(vault).await?, "{vault} holds a finished backup");
        let found = Self::load(vault, cluster).await?;
        ensure!(found.is_some_and(|found| found.terms.snapshot == self.terms.snapshot), Deleted);
        Ok(())
    }

    pub fn led_to(&self, manifest: &Manifest) -> bool {
        manifest.terms.as_ref().is_some_and(|terms| terms.snapshot == self.terms.snapshot)
    }

    pub fn draft_name(&self, ending: &str) -> String {
        format!("{DRAFTS}/{}-{ending}", self.terms.snapshot)
    }

    pub async fn drafts(&self, vault: &Vault) -> Result<Vec<String>> {
        let own = self.draft_name("");
        Ok(vault.list(DRAFTS).await?.into_iter().filter(|name| name.starts_with(&own)).collect())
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

    /// Two runs may have copied one span, so another machine may make another manifest. See [`agreement`](super::agreement).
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
        let drafts = self.drafts(vault).await.unwrap_or_default();
        let names = (0..self.spans.len()).map(completion_name).chain(drafts).chain([PLAN.to_owned()]);
        _ = vault.delete(names).await;
    }
}

pub async fn save<T: Signable>(vault: &Vault, name: &str, value: &T, cluster: &Cluster) -> Result<()> {
    let mut bytes = HEADING.to_vec();
    codec::encode_into(&(value, cluster.key.sign(&cluster.id, value)), &mut bytes);
    vault.write(name, bytes).await
}

pub async fn load<T: Signable + DeserializeOwned>(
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
