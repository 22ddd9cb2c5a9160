//! One range's object: a run of frames, each a 32-bit length and the encoded items of one piece.

use anyhow::{Context, Result, anyhow, ensure};
use countersign_types::command::Item;
use countersign_types::wire::MAX_MESSAGE_BYTES;
use countersign_types::{Bytes, Hash, Span, codec};
use futures_util::TryStreamExt;
use futures_util::stream::BoxStream;
use object_store::ObjectStoreExt;
use object_store::buffered::BufWriter;
use object_store::path::Path;

use super::manifest::Part;
use super::vault::Vault;

/// A part that is larger is uploaded in chunks of this size. S3 wants at least 5 MiB.
const CHUNK_BYTES: usize = 8 << 20;
const CHUNKS_IN_FLIGHT: usize = 2;

fn path(number: u64) -> Path {
    format!("parts/{number:08}").into()
}

pub struct Writer {
    number: u64,
    upload: BufWriter,
    hasher: blake3::Hasher,
}

impl Writer {
    pub fn new(vault: &Vault, number: u64) -> Self {
        let upload = BufWriter::with_capacity(vault.store.clone(), path(number), CHUNK_BYTES);
        Self { number, upload: upload.with_max_concurrency(CHUNKS_IN_FLIGHT), hasher: blake3::Hasher::new() }
    }

    /// Returns the bytes written.
    pub async fn push(&mut self, items: &[Item]) -> Result<u64> {
        let mut frame = u32::try_from(codec::size(items))?.to_le_bytes().to_vec();
        codec::encode_into(items, &mut frame);
        self.hasher.update(&frame);
        let bytes = frame.len() as u64;
        self.upload.put(frame.into()).await.context("cannot write the backup")?;
        Ok(bytes)
    }

    pub async fn finish(mut self, span: Span) -> Result<Part> {
        tokio::io::AsyncWriteExt::shutdown(&mut self.upload).await.context("cannot write the backup")?;
        Ok(Part {
            number: self.number,
            span,
            bytes: self.hasher.count(),
            hash: Hash(self.hasher.finalize().into()),
        })
    }

    pub async fn abandon(mut self) -> Result<()> {
        self.upload.abort().await.context("cannot remove an unfinished part")
    }
}

pub struct Reader<'a> {
    vault: &'a Vault,
    part: &'a Part,
    download: BoxStream<'static, object_store::Result<Bytes>>,
    unread: Bytes,
    hasher: blake3::Hasher,
}

fn damaged(vault: &Vault, part: &Part) -> String {
    format!("{} of {vault} is damaged or unreadable", path(part.number))
}

impl<'a> Reader<'a> {
    pub async fn open(vault: &'a Vault, part: &'a Part) -> Result<Self> {
        let object = vault.store.get(&path(part.number)).await.with_context(|| damaged(vault, part))?;
        let bytes = object.meta.size;
        ensure!(bytes == part.bytes, "{}: it has {bytes} bytes, not {}", damaged(vault, part), part.bytes);
        Ok(Self {
            vault,
            part,
            download: object.into_stream(),
            unread: Bytes::new(),
            hasher: blake3::Hasher::new(),
        })
    }

    /// The next piece's items and its size. `None` means that the whole part was read, and matches its hash.
    pub async fn next(&mut self) -> Result<Option<(Vec<Item>, u64)>> {
        let before = self.hasher.count();
        let items = self.frame().await.with_context(|| damaged(self.vault, self.part))?;
        Ok(items.map(|items| (items, self.hasher.count() - before)))
    }

    async fn frame(&mut self) -> Result<Option<Vec<Item>>> {
        if self.hasher.count() >= self.part.bytes {
            ensure!(self.hasher.finalize() == self.part.hash.0, "its checksum is wrong");
            return Ok(None);
        }
        let length = u32::from_le_bytes(self.take(size_of::<u32>()).await?[..].try_into()?) as usize;
        ensure!(length <= MAX_MESSAGE_BYTES, "a piece claims to have {length} bytes");
        let items: Vec<Item> = codec::decode(&self.take(length).await?)?;
        for item in &items {
            countersign_kv::check_item(item).map_err(|reason| anyhow!(reason))?;
            ensure!(self.part.span.contains(&item.key), "it holds a key of another range");
        }
        Ok(Some(items))
    }

    async fn take(&mut self, count: usize) -> Result<Vec<u8>> {
        let mut taken = Vec::with_capacity(count);
        while taken.len() < count {
            if self.unread.is_empty() {
                self.unread = self.download.try_next().await?.context("it ends in the middle of a piece")?;
            }
            taken.extend_from_slice(&self.unread.split_to(self.unread.len().min(count - taken.len())));
        }
        self.hasher.update(&taken);
        Ok(taken)
    }
}
