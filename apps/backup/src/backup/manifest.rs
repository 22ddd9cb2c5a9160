//! The list of a backup's parts. It holds the hash of each and of its base, so its own stands for the whole chain.

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use countersign_tools::output::{date, note, plain, say, say_json};
use countersign_types::snapshot::SnapshotId;
use countersign_types::{
    Bytes, ClusterId, Hash, Millis, PublicKey, SecretKey, Signable, Signature, Span, codec,
};
use serde::{Deserialize, Serialize};

use super::first_format;
use super::limits::*;
use super::origin;
use super::packing::Packing;
use super::spare::Spare;
use super::vault::Vault;

const NAME: &str = "manifest";
/// The number is the format. The third has compressed parts, and is otherwise the second.
const HEADINGS: [&[u8]; 2] = [b"countersign backup 2\n", b"countersign backup 3\n"];
/// One of these ends the name of a part, to say whether its cluster had run transactions across tags. The digest covers it.
const TRANSACTED: &str = "-transacted";
const UNTIED: &str = "-untied";
/// It comes before those.
const COMPRESSED: &str = "-lz4";

#[derive(Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub cluster: ClusterId,
    pub started_ms: Millis,
    pub finished_ms: Millis,
    /// `None` in the first format.
    pub terms: Option<Terms>,
    /// In the order of their keys.
    pub parts: Vec<Part>,
}

/// What is settled before any range is read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Terms {
    pub snapshot: SnapshotId,
    /// The name and the digest of the backup that it builds on, which lies beside it.
    pub base: Option<(String, Hash)>,
    pub recipients: Vec<String>,
    /// Encrypted as the items are.
    pub fingerprint_key: Bytes,
    pub fingerprint_key_name: Hash,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Part {
    pub span: Span,
    pub items: Object,
    /// `None` in the first format.
    pub fingerprints: Option<Object>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Object {
    pub name: String,
    pub bytes: u64,
    pub hash: Hash,
}

/// A manifest that has been read back.
pub struct Loaded {
    pub manifest: Manifest,
    pub digest: Hash,
    first_format: Option<first_format::Manifest>,
    /// The signature that goes with it, if it is the [`Spare`].
    pub spare_signature: Option<Bytes>,
}

impl Signable for Manifest {
    const PURPOSE: &'static str = "backup-manifest-2";
}

/// As operators note it down.
pub fn text(digest: Hash) -> String {
    hex::encode(digest.0)
}

impl Part {
    /// What the names of its objects end with.
    pub fn ending(packing: Packing, has_transacted: bool) -> String {
        let packing = if packing == Packing::Compressed { COMPRESSED } else { "" };
        [packing, if has_transacted { TRANSACTED } else { UNTIED }].concat()
    }

    pub fn packing(&self) -> Packing {
        if self.items.name.contains(COMPRESSED) { Packing::Compressed } else { Packing::Plain }
    }

    /// Or may have, since the backups of earlier releases do not deny it.
    pub fn has_transacted(&self) -> bool {
        !self.items.name.ends_with(UNTIED)
    }

    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        self.fingerprints.iter().chain([&self.items])
    }
}

impl Manifest {
    fn digest(&self) -> Hash {
        Hash::of("backup 2", self)
    }

    fn heading(&self) -> &'static [u8] {
        HEADINGS[usize::from(self.parts.iter().any(|part| part.packing() == Packing::Compressed))]
    }

    pub fn digest_text(&self) -> String {
        text(self.digest())
    }

    pub async fn is_in(vault: &Vault) -> Result<bool> {
        vault.has(NAME).await
    }

    pub fn has_transacted(&self) -> bool {
        self.parts.iter().any(Part::has_transacted)
    }

    pub fn recipients(&self) -> &[String] {
        self.terms.as_ref().map_or(&[], |terms| &terms.recipients)
    }

    pub fn base(&self) -> Option<&(String, Hash)> {
        self.terms.as_ref()?.base.as_ref()
    }

    /// The parts that hold any of the keys of `span`.
    pub fn parts_in(&self, span: &Span) -> &[Part] {
        let first = self.parts.partition_point(|part| !part.span.ends_after(&span.start));
        let after = self.parts.partition_point(|part| span.ends_after(&part.span.start));
        &self.parts[first..after.max(first)]
    }

    pub async fn save(&self, vault: &Vault, key: &SecretKey) -> Result<()> {
        self.check_coverage()?;
        let mut bytes = self.heading().to_vec();
        codec::encode_into(&(self, self.digest_text()), &mut bytes);
        let signature = origin::signature(self, key);
        let spare = Spare { manifest: bytes.clone().into(), signature: signature.clone().into() };
        spare.save(vault, &self.digest_text()).await?;
        origin::save(vault, signature).await?;
        // Only now is there a backup: a crash before this line leaves parts that nothing will take for one.
        vault.write(NAME, bytes).await
    }

    fn check_coverage(&self) -> Result<()> {
        let starts = self.parts.iter().map(|part| Some(part.span.start.clone())).chain([None]);
        let ends =
            [Some(Bytes::new())].into_iter().chain(self.parts.iter().map(|part| part.span.end.clone()));
        let is_whole = starts.eq(ends) && self.parts.iter().all(|part| !part.span.is_empty());
        ensure!(is_whole, "the parts do not cover every key exactly once");
        Ok(())
    }
}

impl Loaded {
    /// Finds damage, but not a deliberate change. `None` if there is no manifest.
    pub async fn read(vault: &Vault) -> Result<Option<Self>> {
        vault.read(NAME, MAX_MANIFEST_BYTES).await?.map(|bytes| Self::parse(&bytes, None, vault)).transpose()
    }

    pub fn parse(bytes: &[u8], spare_signature: Option<Bytes>, vault: &Vault) -> Result<Self> {
        let damaged = || format!("the manifest of {vault} is damaged; use another backup");
        let (loaded, digest) = if let Some(body) = bytes.strip_prefix(first_format::HEADING) {
            let (first, digest): (first_format::Manifest, String) =
                codec::decode(body).with_context(damaged)?;
            (
                Self {
                    manifest: first.upgraded(),
                    digest: first.digest(),
                    first_format: Some(first),
                    spare_signature,
                },
                digest,
            )
        } else {
            let unknown = || format!("the manifest of {vault} is damaged, or from a newer version");
            let body = HEADINGS.iter().find_map(|it| bytes.strip_prefix(*it)).with_context(unknown)?;
            let (manifest, digest): (Manifest, String) = codec::decode(body).with_context(damaged)?;
            ensure!(bytes.starts_with(manifest.heading()), damaged());
            (Self { digest: manifest.digest(), manifest, first_format: None, spare_signature }, digest)
        };
        ensure!(loaded.digest_text() == digest, damaged());
        loaded.manifest.check_coverage().with_context(damaged)?;
        Ok(loaded)
    }

    /// This one if it has that digest, and otherwise the one that it has been written over, if that has.
    pub async fn with_digest(self, digest: &str, vault: &Vault) -> Result<Option<Self>> {
        let is_wanted = |it: &Self| digest.eq_ignore_ascii_case(&it.digest_text());
        if is_wanted(&self) {
            return Ok(Some(self));
        }
        let spare = Spare::read(vault, digest).await?;
        let loaded = spare.map(|it| Self::parse(&it.manifest, Some(it.signature), vault)).transpose()?;
        Ok(loaded.filter(is_wanted).inspect(|_| {
            note(format_args!("another backup's manifest has been written over that of {vault}, which now opens only by its digest"))
        }))
    }

    pub async fn require(vault: &Vault) -> Result<Self> {
        let loaded = Self::read(vault).await?;
        loaded
            .with_context(|| format!("{vault} has no manifest: it is no backup, or one that never finished"))
    }

    pub fn digest_text(&self) -> String {
        text(self.digest)
    }

    pub fn is_signed(&self, signer: PublicKey, signature: &Signature) -> bool {
        match &self.first_format {
            Some(first) => signer.verifies(&self.manifest.cluster, first, signature),
            None => signer.verifies(&self.manifest.cluster, &self.manifest, signature),
        }
    }

    /// Prints the result of a command, which `done` names.
    pub fn show(&self, done: &str, json: bool) {
        let parts = &self.manifest.parts;
        let objects = parts.iter().flat_map(Part::objects);
        let bytes = objects.fold(0, |sum: u64, object| sum.saturating_add(object.bytes));
        let figures = serde_json::json!({ "ranges": parts.len(), "bytes": bytes });
        self.show_as(&format!("{done} {} ranges, {}", parts.len(), ByteSize(bytes)), figures, json);
    }

    /// Prints what a command did, as `headline` or as `figures`, and which backup this is.
    pub fn show_as(&self, headline: &str, mut figures: serde_json::Value, json: bool) {
        let manifest @ Manifest { cluster, started_ms, finished_ms, terms, .. } = &self.manifest;
        let (base, recipients) = (manifest.base().map(|(name, _)| name), manifest.recipients());
        if terms.is_none() {
            note("this backup is from before 0.3.0, so each of its ranges is of a moment of its own");
        }
        if json {
            let identity = serde_json::json!({
                "finished": true, "digest": self.digest_text(), "cluster": cluster,
                "started_ms": started_ms, "finished_ms": finished_ms,
                "one_moment": terms.is_some(), "base": base, "encrypted_to": recipients,
            });
            identity
                .as_object()
                .into_iter()
                .flatten()
                .for_each(|(name, value)| figures[name] = value.clone());
            return say_json(&figures);
        }
        say(headline);
        say(format_args!("source  cluster {cluster}"));
        say(format_args!("taken   from {} to {}", date(*started_ms), date(*finished_ms)));
        base.into_iter().for_each(|name| say(format_args!("base    {}", plain(name))));
        recipients.iter().for_each(|key| say(format_args!("for     {}", plain(key))));
        say(format_args!("digest  {}", self.digest_text()));
    }
}

#[test]
fn a_part_may_hold_transactions_across_tags_unless_its_name_denies_that() {
    let part = |ending| {
        let items = Object { name: format!("parts/00000000-0123{ending}"), bytes: 0, hash: Hash::default() };
        Part { span: Span::default(), items, fingerprints: None }
    };
    assert_eq!(["", TRANSACTED, UNTIED].map(|it| part(it).has_transacted()), [true, true, false]);
}
