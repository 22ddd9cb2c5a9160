//! Packs one share's records into pieces, and reads those of all a beat's shares back in one order.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use countersign_types::feed::{Change, Record};
use countersign_types::{Hash, codec};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::task::JoinSet;

use super::archive::{self, Archive, PIECES};
use super::limits::*;
use super::manifest::{self, Manifest, Piece, Share};
use crate::backup::cipher::Recipients;
use crate::backup::vault::Vault;

fn name(number: u64, hash: Hash) -> String {
    format!("{}-{}", archive::name(PIECES, number), hex::encode(&hash.0[..16]))
}

pub struct Packer {
    vault: Vault,
    /// Of the manifest that the share is for.
    number: u64,
    recipients: Recipients,
    share: Share,
    /// The records that are in no piece yet, one after another, and how many they are.
    plain: Vec<u8>,
    records: u64,
    uploads: JoinSet<Result<()>>,
}

impl Packer {
    pub fn new(vault: &Vault, number: u64, recipients: &[String]) -> Result<Self> {
        let (recipients, (share, plain, records, uploads)) =
            (Recipients::parse(recipients)?, Default::default());
        Ok(Self { vault: vault.clone(), number, recipients, share, plain, records, uploads })
    }

    pub async fn add(&mut self, records: &[Record]) -> Result<()> {
        for record in records {
            if let [Change::Snapshot { id, .. }] = record.changes[..]
                && !self.share.snapshots.contains(&id)
            {
                self.share.snapshots.push(id);
            }
            codec::encode_into(record, &mut self.plain);
            self.records += 1;
            if self.plain.len() >= PIECE_BYTES {
                self.end_piece().await?;
            }
        }
        Ok(())
    }

    /// Returns once every piece is durable.
    pub async fn finish(mut self, gaps: Vec<String>) -> Result<Share> {
        if self.records > 0 {
            self.end_piece().await?;
        }
        self.uploads.join_all().await.into_iter().collect::<Result<()>>()?;
        Ok(Share { gaps, ..self.share })
    }

    async fn end_piece(&mut self) -> Result<()> {
        let stored = self.recipients.encrypt(lz4_flex::compress(&self.plain))?;
        let (hash, is_inline) =
            (manifest::hash(&stored), self.share.pieces.is_empty() && stored.len() <= INLINE_BYTES);
        self.share.pieces.push(Piece {
            records: std::mem::take(&mut self.records),
            plain_bytes: self.plain.len() as u64,
            stored_bytes: stored.len() as u64,
            hash,
            inline: is_inline.then(|| stored[..].into()),
        });
        self.plain.clear();
        if !is_inline {
            let (vault, name) = (self.vault.clone(), name(self.number, hash));
            self.uploads.spawn(async move { vault.write(&name, stored).await });
            tokio::task::yield_now().await;
        }
        if self.uploads.len() >= PIECES_IN_FLIGHT {
            self.uploads.join_next().await.transpose()?.transpose()?;
        }
        Ok(())
    }
}

/// A piece's records, and about how much memory they take.
#[derive(Clone)]
struct Decoded(Arc<Vec<Record>>, u64);

#[derive(Clone)]
struct ByMemory;

impl Weighter<Hash, Decoded> for ByMemory {
    fn weight(&self, _: &Hash, Decoded(_, bytes): &Decoded) -> u64 {
        *bytes
    }
}

pub(super) struct PieceCache(Cache<Hash, Decoded, ByMemory>);

impl Default for PieceCache {
    fn default() -> Self {
        // With so few items expected it has one shard, and so has room for the largest piece.
        Self(Cache::with_weighter(32, CACHED_PIECE_BYTES, ByMemory))
    }
}

impl Archive {
    /// Checks it against the manifest.
    pub async fn stored_piece(&self, manifest: &Manifest, piece: &Piece) -> Result<Vec<u8>> {
        let (vault, name) = (&self.vault, name(manifest.number, piece.hash));
        let stored = match &piece.inline {
            Some(stored) => stored.to_vec(),
            None => {
                let found = vault.read(&name, piece.stored_bytes.min(MAX_SIGNED_BYTES)).await?;
                found.with_context(|| format!("{vault} is damaged: {name} is missing"))?.into()
            }
        };
        ensure!(manifest::hash(&stored) == piece.hash, "{name} of {vault} is damaged: its checksum is wrong");
        Ok(stored)
    }

    pub async fn check_pieces(&self, manifest: &Manifest) -> Result<()> {
        let pieces = stream::iter(manifest.pieces()).map(|piece| self.stored_piece(manifest, piece));
        pieces.buffered(PIECES_AHEAD).try_for_each(async |_| Ok(())).await
    }

    pub fn check_identities(&self, Manifest { recipients, .. }: &Manifest) -> Result<()> {
        let vault = &self.vault;
        ensure!(
            self.identities.opens(recipients),
            "{vault} is encrypted; give the --identity FILE of one of {recipients:?}"
        );
        Ok(())
    }

    async fn fetch(&self, manifest: &Manifest, piece: &Piece) -> Result<Decoded> {
        self.decode(manifest, piece, self.stored_piece(manifest, piece).await?)
    }

    fn decode(&self, manifest: &Manifest, piece: &Piece, stored: Vec<u8>) -> Result<Decoded> {
        let (vault, recipients) = (&self.vault, &manifest.recipients);
        self.check_identities(manifest)?;
        let decode = || {
            let packed = self.identities.decrypt(recipients, stored).ok()?;
            let plain =
                lz4_flex::decompress(&packed, piece.plain_bytes.min(MAX_SIGNED_BYTES) as usize).ok()?;
            let records: Vec<Record> =
                codec::take_each(&plain, usize::MAX, usize::MAX).map(|(record, _)| record).collect();
            (records.len() as u64 == piece.records).then_some(records)
        };
        let records = decode()
            .with_context(|| format!("{} of {vault} is damaged", name(manifest.number, piece.hash)))?;
        let lists =
            records.iter().map(|it| size_of::<Record>() + size_of_val(&it.changes[..])).sum::<usize>();
        Ok(Decoded(Arc::new(records), piece.plain_bytes + lists as u64))
    }

    pub async fn piece(&self, manifest: &Manifest, piece: &Piece) -> Result<Arc<Vec<Record>>> {
        let decoded = match &self.pieces {
            Some(PieceCache(cache)) => {
                cache.get_or_insert_async(&piece.hash, self.fetch(manifest, piece)).await
            }
            None => self.fetch(manifest, piece).await,
        };
        Ok(decoded?.0)
    }

    /// `taken` says how many of each share's records to leave out, and is empty to begin with the first.
    pub fn records<'a>(&'a self, manifest: &'a Manifest, taken: &[u64]) -> Records<'a> {
        let taken = taken.iter().copied().chain(std::iter::repeat(0));
        let lane = |(share, taken): (&'a Share, u64)| Lane {
            unread: &share.pieces,
            fetched: VecDeque::new(),
            held: Arc::default(),
            at: taken,
            taken,
        };
        let lanes = manifest.shares.iter().zip(taken).map(lane).collect();
        Records { archive: self, manifest, lanes, reads_ahead: false }
    }
}

/// One beat's records. A transaction can change any key, whichever share it is in, so the shares are merged.
pub struct Records<'a> {
    archive: &'a Archive,
    manifest: &'a Manifest,
    lanes: Vec<Lane<'a>>,
    reads_ahead: bool,
}

struct Lane<'a> {
    held: Arc<Vec<Record>>,
    /// The pieces after that one.
    unread: &'a [Piece],
    /// The stored bytes of the first few of those.
    fetched: VecDeque<Vec<u8>>,
    /// The next record, counted from the first that is held.
    at: u64,
    taken: u64,
}

impl Lane<'_> {
    /// Decodes the piece before those that are unread.
    async fn read_ahead(&mut self, archive: &Archive, manifest: &Manifest, piece: &Piece) -> Result<Decoded> {
        if self.fetched.is_empty() {
            let pieces = [piece].into_iter().chain(self.unread).take(PIECES_AHEAD);
            self.fetched = try_join_all(pieces.map(|it| archive.stored_piece(manifest, it))).await?.into();
        }
        archive.decode(manifest, piece, self.fetched.pop_front().expect("it has just been filled"))
    }
}

impl Records<'_> {
    /// For a reader that will take them all, and so should not wait for the store at each piece.
    pub fn reading_ahead(self) -> Self {
        Self { reads_ahead: true, ..self }
    }

    pub async fn next(&mut self) -> Result<Option<&Record>> {
        for lane in &mut self.lanes {
            while lane.at >= lane.held.len() as u64
                && let Some(piece) = lane.unread.split_off_first()
            {
                lane.at -= std::mem::take(&mut lane.held).len() as u64;
                match lane.at.checked_sub(piece.records) {
                    Some(beyond) => lane.at = beyond,
                    None if self.reads_ahead => {
                        lane.held = Box::pin(lane.read_ahead(self.archive, self.manifest, piece)).await?.0
                    }
                    None => lane.held = Box::pin(self.archive.piece(self.manifest, piece)).await?,
                }
            }
        }
        let lanes = self.lanes.iter_mut().filter(|lane| lane.at < lane.held.len() as u64);
        let first = lanes.min_by(|one, other| {
            one.held[one.at as usize].place().cmp(&other.held[other.at as usize].place())
        });
        Ok(first.map(|lane| {
            (lane.at, lane.taken) = (lane.at + 1, lane.taken + 1);
            &lane.held[lane.at as usize - 1]
        }))
    }

    /// As [`Archive::records`] takes it.
    pub fn taken(&self) -> Vec<u64> {
        self.lanes.iter().map(|lane| lane.taken).collect()
    }
}
