//! Finds and reads an archive's manifests. Opening takes a few listings, and seeking a read for each halving.

use std::ops::{Deref, RangeInclusive};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use countersign_types::{ClusterId, Hash, PublicKey, Signable};
use futures_util::{Stream, StreamExt, stream};
use quick_cache::sync::Cache;
use serde::de::DeserializeOwned;

use super::ended::Ends;
use super::limits::*;
use super::manifest::{self, Manifest};
use super::pieces::PieceCache;
use super::signed::{Opened, Trusted};
use crate::backup::cipher::Identities;
use crate::backup::vault::Vault;

pub const MANIFESTS: &str = "beats";
pub const PIECES: &str = "pieces";
/// How many folders deep an object's number reaches.
const LEVELS: u32 = 3;

pub struct Archive {
    pub vault: Vault,
    pub trusted: Trusted,
    ends: Ends,
    pub identities: Identities,
    pub(super) pieces: Option<PieceCache>,
    manifests: Option<Cache<u64, Arc<Stored>>>,
}

/// A manifest that has been read back.
#[derive(Debug)]
pub struct Stored {
    manifest: Manifest,
    pub hash: Hash,
    pub cluster: ClusterId,
    pub signer: PublicKey,
}

#[derive(Clone, Copy, PartialEq)]
pub enum End {
    Oldest,
    Newest,
}

/// No folder has more than a thousand manifests or folders, which is one page of a listing.
pub fn name(folder: &str, number: u64) -> String {
    format!("{folder}/{:04}/{:03}/{:03}", number / 1_000_000, number / 1_000 % 1_000, number % 1_000)
}

impl Stored {
    pub fn new(Opened { value: manifest, cluster, signer }: Opened<Manifest>, hash: Hash) -> Arc<Self> {
        Arc::new(Self { manifest, hash, cluster, signer })
    }
}

impl Deref for Stored {
    type Target = Manifest;

    fn deref(&self) -> &Manifest {
        &self.manifest
    }
}

impl Archive {
    pub fn new(vault: Vault, identities: Identities) -> Self {
        Self {
            vault,
            trusted: Trusted::default(),
            ends: Ends::default(),
            identities,
            pieces: None,
            manifests: None,
        }
    }

    /// The newest manifest, whoever has signed it. A feeder's charter may not have the newest feeder's key yet.
    pub async fn unchecked_end(&self) -> Result<Option<Arc<Stored>>> {
        Self::new(self.vault.clone(), Identities::default()).end(End::Newest).await
    }

    /// For many readers of the same beats.
    pub fn with_caches(self) -> Self {
        Self { pieces: Some(PieceCache::default()), manifests: Some(Cache::new(CACHED_MANIFESTS)), ..self }
    }

    /// With the hash of its stored bytes.
    pub async fn read<T: Signable + DeserializeOwned>(
        &self,
        name: &str,
    ) -> Result<Option<(Opened<T>, Hash)>> {
        self.read_with(name, |bytes| self.trusted.open(bytes)).await
    }

    async fn read_with<T>(&self, name: &str, open: impl Fn(&[u8]) -> Result<T>) -> Result<Option<(T, Hash)>> {
        let Some(bytes) = self.vault.read(name, MAX_SIGNED_BYTES).await? else { return Ok(None) };
        let opened = open(&bytes).with_context(|| format!("cannot use {name} of {}", self.vault))?;
        Ok(Some((opened, manifest::hash(&bytes))))
    }

    pub async fn manifest(&self, number: u64) -> Result<Option<Arc<Stored>>> {
        if let Some(cached) = self.manifests.as_ref().and_then(|cache| cache.get(&number)) {
            return Ok(Some(cached));
        }
        let name = name(MANIFESTS, number);
        let open = |bytes: &[u8]| Manifest::open(bytes, &self.trusted);
        let Some((opened, hash)) = self.read_with(&name, open).await? else { return Ok(None) };
        let stored = Stored::new(opened, hash);
        ensure!(stored.number == number, "{name} of {} is damaged: it belongs elsewhere", self.vault);
        self.ends.admit(&stored, stored.signer)?;
        self.manifests.iter().for_each(|cache| cache.insert(number, stored.clone()));
        Ok(Some(stored))
    }

    /// Drops the cached manifests if this one is no longer in the store.
    pub async fn notice_pruning(&self, number: u64) -> Result<bool> {
        let is_gone = !self.vault.has(&name(MANIFESTS, number)).await?;
        self.manifests.iter().filter(|_| is_gone).for_each(Cache::clear);
        Ok(is_gone)
    }

    pub async fn require(&self, number: u64) -> Result<Arc<Stored>> {
        let missing = || format!("{} is damaged: {} is missing", self.vault, name(MANIFESTS, number));
        self.manifest(number).await?.with_context(missing)
    }

    /// `None` if the archive has no manifest.
    pub async fn end(&self, end: End) -> Result<Option<Arc<Stored>>> {
        let Some(number) = self.number_at(end).await? else { return Ok(None) };
        self.require(number).await.map(Some)
    }

    pub async fn number_at(&self, end: End) -> Result<Option<u64>> {
        let (mut folders, mut found) = (vec![(MANIFESTS.to_owned(), 0, 1)], None);
        // A crash can leave a folder empty, so it may have to try the next.
        while found.is_none()
            && let Some((folder, above, level)) = folders.pop()
        {
            let number = |child: String| {
                let number = u64::checked_mul(above, 1_000)?.checked_add(child.parse().ok()?)?;
                Some((format!("{folder}/{child}"), number, level + 1))
            };
            let mut children: Vec<_> =
                self.vault.children(&folder).await?.into_iter().filter_map(number).collect();
            children.sort_by_key(|&(_, number, _)| if end == End::Newest { number } else { !number });
            match level {
                LEVELS => found = children.pop().map(|(_, number, _)| number),
                _ => folders.extend(children),
            }
        }
        Ok(found)
    }

    /// The number of the oldest manifest, which may be damaged or on its way out, and the newest one.
    pub async fn ends(&self) -> Result<(u64, Arc<Stored>)> {
        let (oldest, newest) = futures_util::try_join!(self.number_at(End::Oldest), self.end(End::Newest))?;
        let none = || format!("{} holds no feed; name the place that the feeders have as --to", self.vault);
        oldest.zip(newest).with_context(none)
    }

    /// Each of these manifests, or the damage that it has. It fails only if the store does.
    pub fn scan(
        &self,
        numbers: impl Iterator<Item = u64>,
    ) -> impl Stream<Item = Result<Result<Arc<Stored>>>> {
        let manifests = stream::iter(numbers).map(|number| self.require(number));
        manifests.buffered(MANIFESTS_AT_ONCE).map(|read| match read {
            Err(error) if error.is::<object_store::Error>() => Err(error),
            read => Ok(read),
        })
    }

    /// The manifest after this one, if there is one yet.
    pub async fn next(&self, earlier: &Stored) -> Result<Option<Arc<Stored>>> {
        let next = self.manifest(earlier.number + 1).await?;
        next.iter().try_for_each(|next| self.check_link(earlier.hash, next))?;
        Ok(next)
    }

    pub fn check_link(&self, earlier: Hash, next: &Stored) -> Result<()> {
        let name = name(MANIFESTS, next.number);
        ensure!(
            next.previous == earlier,
            "{} is damaged: {name} does not follow the manifest before",
            self.vault
        );
        // It may have been read ahead of that one.
        self.ends.admit(next, next.signer)
    }

    /// The first of the numbers whose manifest `is_reached`, or the one after them all. All later ones must be so too,
    /// so it cannot go by dates.
    /// One that is missing counts as not reached, as those do that have been pruned.
    pub async fn seek(
        &self,
        numbers: RangeInclusive<u64>,
        is_reached: impl Fn(&Manifest) -> bool,
    ) -> Result<u64> {
        let (mut low, mut high, mut stride) = (*numbers.start(), numbers.end() + 1, 1);
        // Most readers want one of the last few, so it goes back from the end in growing strides.
        while low < high {
            let middle = high.saturating_sub(stride).max(low.midpoint(high));
            match self.manifest(middle).await?.is_some_and(|it| is_reached(&it)) {
                true => (high, stride) = (middle, stride.saturating_mul(4)),
                false => low = middle + 1,
            }
        }
        Ok(low)
    }

    /// The manifests from that number through `last`. Each must follow the one before, so once all have come without an
    /// error, they are as genuine as `last`.
    pub fn walk(&self, first: u64, last: &Stored) -> impl Stream<Item = Result<Arc<Stored>>> {
        let (manifests, mut earlier) =
            (stream::iter(first..=last.number).map(|number| self.require(number)), None);
        manifests.buffered(MANIFESTS_AT_ONCE).map(move |next| {
            let next = next?;
            earlier.replace(next.hash).map_or(Ok(()), |earlier| self.check_link(earlier, &next))?;
            ensure!(
                next.number < last.number || next.hash == last.hash,
                "{} was altered while it was read",
                self.vault
            );
            Ok(next)
        })
    }

    pub fn check_signer(&self, manifest: &Stored, keys: &[PublicKey]) -> Result<()> {
        ensure!(
            keys.contains(&manifest.signer),
            "{} was not signed by that key: another feeder wrote it, or it was altered",
            self.vault
        );
        Ok(())
    }
}
