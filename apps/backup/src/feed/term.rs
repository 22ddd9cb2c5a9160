//! Lets one feeder at a time add manifests, however many are started and wherever they stall.
//!
//! Some S3-compatible stores accept a conditional write and ignore the condition, so this uses none. It is Paxos, with the
//! store as the only acceptor. A feeder *claims* a term above all others. To add a manifest it stores a *draft*, and then
//! lists the claims. If its own is still the highest, the draft is chosen: whoever claims later finds it, and must add that
//! very manifest. So every write to a manifest's name has the same bytes, however late it arrives.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};

use super::archive::{self, Archive, End, MANIFESTS, Stored};
use super::limits::*;
use super::manifest::Manifest;
use super::work;

pub const CLAIMS: &str = "claims";

#[derive(Debug, thiserror::Error)]
#[error("another feeder has begun to write this archive")]
pub struct Displaced;

pub struct Term<'a> {
    archive: &'a Archive,
    /// A number, and then random digits. Claims sort as their terms do.
    claim: String,
    pub newest: Option<Arc<Stored>>,
}

impl<'a> Term<'a> {
    pub async fn claim(archive: &'a Archive) -> Result<Self> {
        let (vault, random) = (&archive.vault, hex::encode(countersign_credentials::random::<8>()));
        let earlier = claims(archive).await?;
        let claim = format!("{:012}-{random}", earlier.last().map_or(0, |(number, _)| number + 1));
        vault.write(&format!("{CLAIMS}/{claim}"), Vec::new()).await?;
        // A store that refuses to delete only keeps more.
        _ = vault
            .delete(earlier.iter().rev().skip(CLAIMS_KEPT).map(|(_, old)| format!("{CLAIMS}/{old}")))
            .await;

        let mut term = Self { archive, claim, newest: archive.end(End::Newest).await? };
        loop {
            let (number, prefix) = (term.next_number(), term.drafts());
            let draft =
                vault.list(&work::folder(number)).await?.into_iter().rfind(|name| name.starts_with(&prefix));
            // Drafts are deleted some time after their manifest is written, so it looks for that after them.
            match (archive.manifest(number).await?, draft) {
                (Some(written), _) => term.newest = Some(written),
                (None, Some(draft)) => {
                    let bytes = vault.read(&draft, MAX_SIGNED_BYTES).await?.context(Displaced)?;
                    term.add(bytes.into()).await.with_context(|| format!("cannot use {draft} of {vault}"))?;
                }
                (None, None) => return Ok(term),
            }
        }
    }

    pub fn next_number(&self) -> u64 {
        self.newest.as_ref().map_or(0, |newest| newest.number + 1)
    }

    /// Everything that the signed manifest names must be durable. After an error the term is over, and the manifest may
    /// or may not be added.
    pub async fn add(&mut self, signed: Vec<u8>) -> Result<()> {
        let (vault, number) = (&self.archive.vault, self.next_number());
        let stored =
            Stored::new(Manifest::open(&signed, &self.archive.trusted)?, super::manifest::hash(&signed));
        self.newest.iter().try_for_each(|newest| self.archive.check_link(newest.hash, &stored))?;
        vault.write(&format!("{}{}", self.drafts(), self.claim), signed.clone()).await?;
        self.check().await?;
        vault.write(&archive::name(MANIFESTS, number), signed).await?;
        self.newest = Some(stored);
        Ok(())
    }

    pub async fn check(&self) -> Result<()> {
        ensure!(
            claims(self.archive).await?.last().is_some_and(|(_, highest)| *highest == self.claim),
            Displaced
        );
        Ok(())
    }

    /// How the names of the next manifest's drafts begin.
    fn drafts(&self) -> String {
        format!("{}/draft-", work::folder(self.next_number()))
    }
}

/// In order, each with its term's number.
async fn claims(archive: &Archive) -> Result<Vec<(u64, String)>> {
    let numbered = |claim: String| Some((claim.split_once('-')?.0.parse::<u32>().ok()?.into(), claim));
    Ok(archive.vault.children(CLAIMS).await?.into_iter().filter_map(numbered).collect())
}
