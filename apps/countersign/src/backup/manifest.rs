//! The list of a backup's parts. It holds each part's hash, so its own hash stands for the whole backup.

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use countersign_types::{Bytes, ClusterId, Hash, Millis, Span, codec};
use serde::{Deserialize, Serialize};

use super::vault::Vault;
use crate::output::{date, say, say_json};

const NAME: &str = "manifest";
/// The number is the format of the manifest and of the parts.
const HEADING: &[u8] = b"countersign backup 1\n";
/// Room for several million ranges.
const MAX_BYTES: u64 = 1 << 30;

#[derive(Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub cluster: ClusterId,
    pub started_ms: Millis,
    pub finished_ms: Millis,
    /// In the order of their keys.
    pub parts: Vec<Part>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Part {
    pub number: u64,
    pub span: Span,
    pub bytes: u64,
    pub hash: Hash,
}

impl Manifest {
    pub fn digest(&self) -> String {
        blake3::Hash::from(Hash::of("backup", self).0).to_string()
    }

    pub fn bytes(&self) -> u64 {
        self.parts.iter().fold(0, |sum, part| sum.saturating_add(part.bytes))
    }

    pub async fn save(&self, vault: &Vault) -> Result<()> {
        self.check_coverage()?;
        let mut bytes = HEADING.to_vec();
        codec::encode_into(&(self, self.digest()), &mut bytes);
        vault.write(NAME, bytes).await
    }

    /// Finds damage, but not a deliberate change.
    pub async fn load(vault: &Vault) -> Result<Self> {
        let bytes = vault.read(NAME, MAX_BYTES).await?;
        let bytes = bytes.with_context(|| {
            format!("{vault} has no manifest: it is no backup, or one that never finished")
        })?;
        let damaged = || format!("the manifest of {vault} is damaged; use another backup");
        let body = bytes.strip_prefix(HEADING);
        let body =
            body.with_context(|| format!("the manifest of {vault} is damaged, or from a newer version"))?;
        let (manifest, digest): (Self, String) = codec::decode(body).with_context(damaged)?;
        ensure!(manifest.digest() == digest, damaged());
        manifest.check_coverage().with_context(damaged)?;
        Ok(manifest)
    }

    fn check_coverage(&self) -> Result<()> {
        let starts = self.parts.iter().map(|part| Some(part.span.start.clone())).chain([None]);
        let ends =
            [Some(Bytes::new())].into_iter().chain(self.parts.iter().map(|part| part.span.end.clone()));
        let is_whole = starts.eq(ends) && self.parts.iter().all(|part| !part.span.is_empty());
        ensure!(is_whole, "the parts do not cover every key exactly once");
        Ok(())
    }

    /// Prints the result of a command, which `done` names.
    pub fn show(&self, done: &str, json: bool) {
        let Self { cluster, started_ms, finished_ms, parts } = self;
        if json {
            return say_json(&serde_json::json!({
                "digest": self.digest(), "cluster": cluster, "ranges": parts.len(), "bytes": self.bytes(),
                "started_ms": started_ms, "finished_ms": finished_ms,
            }));
        }
        say(format_args!("{done} {} ranges, {}", parts.len(), ByteSize(self.bytes())));
        say(format_args!("source  cluster {cluster}"));
        say(format_args!("taken   from {} to {}", date(*started_ms), date(*finished_ms)));
        say(format_args!("digest  {}", self.digest()));
    }
}
