//! A backup together with those that it builds on, and the reading of what they add up to.

use std::collections::HashMap;

use anyhow::{Context, Result, anyhow, bail, ensure};
use countersign_types::items::{ItemView, Items};
use countersign_types::{Span, codec};

use super::cipher::Identities;
use super::fingerprints::{Change, FingerprintKey, Fingerprints, Sets};
use super::frames::Reader;
use super::limits::*;
use super::manifest::{self, Loaded, Manifest, Part};
use super::progress::Progress;
use super::vault::Vault;

pub struct Chain {
    /// Newest first. The last is a full backup.
    backups: Vec<(Vault, Loaded)>,
    identities: Identities,
}

impl Chain {
    /// Each base is known by its digest, so all are as genuine as `newest`.
    pub async fn load(vault: Vault, newest: Loaded, identities: Identities) -> Result<Self> {
        let mut backups = vec![(vault, newest)];
        while let Some((vault, (name, digest))) =
            backups.last().and_then(|(vault, it)| Some((vault, it.manifest.base()?)))
        {
            let needs = || format!("{vault} is incremental, and needs the backup {name:?} beside it");
            let beside = vault.beside(name).with_context(needs)?;
            let base = Loaded::require(&beside).await.with_context(needs)?;
            let other = || format!("{}, but {beside} is another backup, or was altered", needs());
            let base = base.with_digest(&manifest::text(*digest), &beside).await?.with_context(other)?;
            ensure!(backups.len() < MAX_CHAIN_LENGTH, "a chain has at most {MAX_CHAIN_LENGTH} backups");
            backups.push((beside, base));
        }
        Ok(Self { backups, identities })
    }

    pub fn newest(&self) -> &Loaded {
        &self.backups[0].1
    }

    /// Newest first.
    pub fn backups(&self) -> &[(Vault, Loaded)] {
        &self.backups
    }

    pub fn len(&self) -> usize {
        self.backups.len()
    }

    /// The first of these recipients that some backup of the chain is not encrypted to, and that backup's place.
    pub fn shuts_out<'a>(&self, recipients: &'a [String]) -> Option<(&'a String, &Vault)> {
        recipients.iter().find_map(|key| {
            let (vault, _) = self.backups.iter().find(|(_, it)| !it.manifest.recipients().contains(key))?;
            Some((key, vault))
        })
    }

    pub fn check_identities(&self) -> Result<()> {
        let is_closed = |(_, backup): &&(Vault, Loaded)| !self.identities.opens(backup.manifest.recipients());
        let Some((vault, backup)) = self.backups.iter().find(is_closed) else { return Ok(()) };
        bail!("{vault} is encrypted; give the --identity FILE of one of {:?}", backup.manifest.recipients())
    }

    /// The fingerprints of all that the parts within `span` stand for.
    pub async fn fingerprints(&self, span: &Span) -> Result<Fingerprints> {
        let mut sets = Sets::default();
        for (vault, _, parts) in self.ancestry(span).into_iter().rev() {
            let mut bases = std::mem::take(&mut sets);
            for part in parts {
                let object =
                    part.fingerprints.as_ref().with_context(|| format!("{vault} has no fingerprints"))?;
                let (mut own, mut reader) = (bases.under(&part.span), Reader::open(vault, object).await?);
                while let Some(change) = reader.next(|frame| Ok(codec::decode(&frame)?)).await? {
                    Change::apply(change, &mut own);
                }
                sets.push(part.span.clone(), own);
            }
        }
        Ok(sets.under(span))
    }

    /// Gives `take` every item that one of the newest backup's parts stands for, once. An error may come after some
    /// have been taken. A part's hash is known only at its end, so each item must first match a fingerprint that has
    /// been read whole: `take` never gets one that the backup does not hold.
    pub async fn read(
        &self,
        part: &Part,
        progress: &Progress,
        mut take: impl AsyncFnMut(Items) -> Result<()>,
    ) -> Result<()> {
        let (key, mut wanted) = self.wanted(part, progress).await?;
        for (vault, manifest, parts) in self.ancestry(&part.span) {
            for stored in parts {
                let mut reader = Reader::open(vault, &stored.items).await?;
                while let Some(mut items) =
                    reader.next(|frame| self.items(manifest, stored, frame, progress)).await?
                {
                    items.retain(|item| part.span.contains(item.key));
                    key.keep_wanted(&mut items, &mut wanted);
                    take(items).await?;
                }
            }
        }
        let missing = wanted.len();
        ensure!(
            missing == 0,
            "{} is damaged: no backup of its chain holds {missing} of its items",
            self.backups[0].0
        );
        Ok(())
    }

    /// Checks all that a restore of the part, or a backup that builds on it, would read.
    pub async fn check(&self, part: &Part, progress: &Progress) -> Result<()> {
        if self.check_identities().is_ok() {
            return self.read(part, progress, async |_| Ok(())).await;
        }
        for (vault, _, parts) in self.ancestry(&part.span) {
            for object in parts.iter().flat_map(Part::objects) {
                let mut reader = Reader::open(vault, object).await?;
                while let Some(bytes) = reader.next(|frame| Ok(frame.len())).await? {
                    progress.add_bytes(bytes as u64);
                }
            }
        }
        Ok(())
    }

    /// For each backup, newest first, the parts that those within `span` build on.
    fn ancestry(&self, span: &Span) -> Vec<(&Vault, &Manifest, &[Part])> {
        let (mut span, mut ancestry) = (span.clone(), Vec::new());
        for (vault, Loaded { manifest, .. }) in &self.backups {
            let parts = manifest.parts_in(&span);
            if let (Some(first), Some(last)) = (parts.first(), parts.last()) {
                span = Span { start: first.span.start.clone(), end: last.span.end.clone() };
            }
            ancestry.push((vault, manifest, parts));
        }
        ancestry
    }

    /// Which of the stored items count.
    async fn wanted(&self, part: &Part, progress: &Progress) -> Result<(FingerprintKey, Fingerprints)> {
        let (vault, Loaded { manifest, .. }) = &self.backups[0];
        match &manifest.terms {
            Some(terms) => {
                let key = self.identities.decrypt(&terms.recipients, terms.fingerprint_key.to_vec())?;
                Ok((FingerprintKey::decode(&key)?, self.fingerprints(&part.span).await?))
            }
            // In the first format, the last word on each key counts.
            None => {
                let (key, mut last) = (FingerprintKey::default(), HashMap::new());
                let mut reader = Reader::open(vault, &part.items).await?;
                while let Some(items) =
                    reader.next(|frame| self.items(manifest, part, frame, progress)).await?
                {
                    for (item, encoded) in ItemView::each(items.bytes()) {
                        let name = codec::encode(&ItemView { value: None, ..item });
                        last.insert(key.of(&name), item.value.map(|_| key.of(encoded)));
                    }
                }
                Ok((key, last.into_values().flatten().collect()))
            }
        }
    }

    fn items(&self, manifest: &Manifest, part: &Part, frame: Vec<u8>, progress: &Progress) -> Result<Items> {
        progress.add_bytes(frame.len() as u64);
        let items = part.packing().unpack(&self.identities.decrypt(manifest.recipients(), frame)?)?;
        for item in items.iter() {
            countersign_kv::check_view(item).map_err(|reason| anyhow!(reason))?;
            ensure!(part.span.contains(item.key), "it holds a key of another range");
        }
        Ok(items)
    }
}
