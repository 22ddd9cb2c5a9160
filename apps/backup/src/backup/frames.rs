//! The objects that hold a backup's data: runs of frames, each a 32-bit length and that many bytes.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use countersign_types::Hash;
use countersign_types::wire::MAX_MESSAGE_BYTES;
use object_store::buffered::BufWriter;

use super::limits::*;
use super::manifest::Object;
use super::vault::{Download, Vault};

pub struct Writer {
    name: String,
    upload: BufWriter,
    hasher: blake3::Hasher,
}

impl Writer {
    pub fn new(vault: &Vault, name: String) -> Self {
        let upload = BufWriter::with_capacity(vault.store.clone(), name.as_str().into(), CHUNK_BYTES);
        Self { name, upload: upload.with_max_concurrency(CHUNKS_IN_FLIGHT), hasher: blake3::Hasher::new() }
    }

    pub async fn push(&mut self, frame: Vec<u8>) -> Result<()> {
        for bytes in [u32::try_from(frame.len())?.to_le_bytes().to_vec(), frame] {
            self.hasher.update(&bytes);
            self.upload.put(bytes.into()).await.context("cannot write the backup")?;
        }
        Ok(())
    }

    pub async fn finish(mut self) -> Result<Object> {
        tokio::io::AsyncWriteExt::shutdown(&mut self.upload).await.context("cannot write the backup")?;
        Ok(Object { name: self.name, bytes: self.hasher.count(), hash: Hash(self.hasher.finalize().into()) })
    }
}

pub struct Reader<'a> {
    vault: &'a Vault,
    object: &'a Object,
    download: Download<'a>,
    unread: Bytes,
    hasher: blake3::Hasher,
}

fn damaged(vault: &Vault, object: &Object) -> String {
    format!("{} of {vault} is damaged", object.name.escape_debug())
}

impl<'a> Reader<'a> {
    pub async fn open(vault: &'a Vault, object: &'a Object) -> Result<Self> {
        let missing = || format!("{} of {vault} is missing", object.name.escape_debug());
        let download = vault.download(&object.name).await?.with_context(missing)?;
        let bytes = download.bytes;
        ensure!(
            bytes == object.bytes,
            "{}: it has {bytes} bytes, not {}",
            damaged(vault, object),
            object.bytes
        );
        Ok(Self { vault, object, download, unread: Bytes::new(), hasher: blake3::Hasher::new() })
    }

    /// What `decode` makes of the next frame. `None` means that the whole object was read, and matches its hash.
    pub async fn next<T>(&mut self, decode: impl FnOnce(Vec<u8>) -> Result<T>) -> Result<Option<T>> {
        let Self { vault, object, .. } = *self;
        let damaged = || damaged(vault, object);
        if self.hasher.count() >= object.bytes {
            ensure!(self.hasher.finalize() == object.hash.0, "{}: its checksum is wrong", damaged());
            return Ok(None);
        }
        let length = u32::from_le_bytes(self.take(size_of::<u32>()).await?[..].try_into()?) as usize;
        ensure!(length <= MAX_MESSAGE_BYTES, "{}: a piece claims to have {length} bytes", damaged());
        decode(self.take(length).await?).map(Some).with_context(damaged)
    }

    async fn take(&mut self, count: usize) -> Result<Vec<u8>> {
        let mut taken = Vec::with_capacity(count);
        while taken.len() < count {
            if self.unread.is_empty() {
                let short =
                    || format!("{}: it ends in the middle of a piece", damaged(self.vault, self.object));
                self.unread = self.download.next().await?.with_context(short)?;
            }
            taken.extend_from_slice(&self.unread.split_to(self.unread.len().min(count - taken.len())));
        }
        self.hasher.update(&taken);
        Ok(taken)
    }
}
