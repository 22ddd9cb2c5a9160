//! Other engines in the place of the runs, for comparison. They get the same buffer, row cache, reader threads
//! and block cache size. They have no salvage and no handling of a full disk.
//!
//! `COUNTERSIGN_ENGINE` is `rocksdb`, `rocksdb-ingest` or `fjall`. `COUNTERSIGN_RAW` turns compression off, and
//! `COUNTERSIGN_BLOCK` sets their block size. The event loop never hands their reads to another thread.

mod fjall;
mod rocksdb;

use std::path::Path;
use std::sync::Arc;
use std::{env, io};

use byteview::ByteView;
use countersign_types::Span;
use countersign_types::disk::Space;

use super::buffer::Buffer;
use super::merge::Source;

pub trait Engine: Send + Sync {
    /// Makes the whole buffer durable in one step. It first waits while compaction is behind. `wrote` is told of
    /// each entry's bytes, and rests as our own checkpoints do.
    fn save(&self, buffer: &Buffer, wrote: &mut dyn FnMut(usize)) -> io::Result<()>;

    /// Called several times a second.
    fn tend(&self) -> io::Result<()> {
        Ok(())
    }

    fn snapshot(&self) -> Arc<dyn Snapshot>;
}

pub trait Snapshot: Send + Sync {
    fn get(&self, space: Space, key: &[u8]) -> io::Result<Option<ByteView>>;

    /// Neither engine shows its tombstones.
    fn scan(&self, space: Space, span: &Span, reverse: bool, fill_cache: bool) -> Source<'_>;
}

pub struct Sizes {
    pub cache_bytes: usize,
    pub checkpoint_bytes: u64,
    pub table_bytes: u64,
    pub block_bytes: usize,
    pub compress: bool,
}

pub fn open(dir: &Path, sizes: &Sizes) -> io::Result<Option<Box<dyn Engine>>> {
    Ok(match env::var("COUNTERSIGN_ENGINE").as_deref() {
        Ok(name @ ("rocksdb" | "rocksdb-ingest")) => {
            Some(Box::new(rocksdb::Rocks::open(dir, sizes, name != "rocksdb").map_err(io::Error::other)?))
        }
        Ok("fjall") => Some(Box::new(fjall::Fjall::open(dir, sizes).map_err(io::Error::other)?)),
        Ok("tree") | Err(_) => None,
        Ok(other) => return Err(io::Error::other(format!("no engine is called {other}"))),
    })
}

pub fn publish(shared: &super::shared::Shared, engine: &dyn Engine) {
    let version = super::manifest::Version { rival: Some(engine.snapshot()), ..Default::default() };
    let old = std::mem::replace(&mut crate::worker::lock(&shared.view).version, version.into());
    drop(old);
}

/// What a checkpoint has to add, once its deleted spans are gone.
fn entries(buffer: &Buffer, space: Space) -> impl Iterator<Item = super::table::Entry> {
    let entries = super::merge::merged(buffer.scan(space, Span::default(), false), false).flatten();
    entries.filter(move |entry| entry.value.is_some() || !buffer.erased.hides(space, entry.key(), 0))
}

fn stored_key(space: Space, key: &[u8]) -> Vec<u8> {
    [&[space as u8], key].concat()
}

fn stored_bounds(space: Space, span: &Span) -> std::ops::Range<Vec<u8>> {
    stored_key(space, &span.start)
        ..span.end.as_ref().map_or(vec![space as u8 + 1], |end| stored_key(space, end))
}
