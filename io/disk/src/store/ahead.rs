//! Reads ahead of long walks through the store, on a thread of its own.
//!
//! A snapshot, a backup or a comparison reads a range in pieces, each a scan that begins at the key where
//! the last one stopped. The store notices that, as a kernel does with a file, and has the runs that lie
//! ahead merged into batches. The event loop then only lays the buffers over them.
//!
//! A batch stays true until the next checkpoint, since merging changes no key's value. The loop never waits
//! for one: what is not ready, it reads for itself.

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, SyncSender};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use countersign_types::disk::Space;
use countersign_types::{Bytes, Span};

use super::batch::Batch;
use super::merge::Merged;
use super::shared::Shared;
use super::table::Tables;
use crate::worker::{Stop, Worker};

/// A walk has the batch that it is in and the next, so the thread gets two scans' time to read one.
const BATCHES_PER_WALK: usize = 2;
const SCANS_PER_BATCH: usize = 2;
/// Enough for as many walks as a node has copies to send at once, however much memory it has.
const MEMORY_MAX_BYTES: usize = 64 << 20;
/// A scan is too short to be part of a walk if this many such walks would fit in the memory.
const WALKS_MAX: usize = 256;
/// A slower walk costs the event loop little, and a checkpoint would often spoil what was read for it.
const RESUMES_WITHIN: Duration = Duration::from_millis(250);
/// What a row counts for beyond its bytes, so that tiny and deleted rows also end a batch.
const ROW_OVERHEAD_BYTES: usize = 16;

/// The live rows that the runs held in a span after some checkpoint.
struct Read {
    checkpoint: u64,
    batch: Batch,
}

/// Empty until the thread has filled it.
type Slot = Arc<OnceLock<Read>>;

struct Request {
    space: Space,
    span: Span,
    bytes: usize,
    slot: Slot,
}

pub struct Walk {
    space: Space,
    next: Bytes,
    paused_at: Instant,
    batch_bytes: usize,
    slots: VecDeque<Slot>,
}

impl Walk {
    /// The batch that holds `key` as of `checkpoint`, if it is ready.
    pub fn batch_at(&self, key: &[u8], checkpoint: u64) -> Option<&Batch> {
        let mut reads = self.slots.iter().filter_map(|slot| slot.get());
        reads
            .find(|read| read.checkpoint == checkpoint && read.batch.span.contains(key))
            .map(|read| &read.batch)
    }

    /// Drops the batches that are of no more use, and returns where the next should begin if one is due.
    fn advance(&mut self, checkpoint: u64) -> Option<Bytes> {
        let is_useful = |read: &Read| read.checkpoint >= checkpoint && read.batch.span.ends_after(&self.next);
        self.slots.retain(|slot| slot.get().is_none_or(is_useful));
        match self.slots.back() {
            None => Some(self.next.clone()),
            Some(last) if self.slots.len() < BATCHES_PER_WALK => last.get()?.batch.span.end.clone(),
            Some(_) => None,
        }
    }
}

pub struct ReadAhead {
    reader: Worker,
    requests: SyncSender<Request>,
    paused: Vec<Walk>,
    memory_bytes: usize,
}

impl ReadAhead {
    pub fn start(shared: &Arc<Shared>, memory_bytes: usize) -> io::Result<Self> {
        let (requests, queue) = mpsc::sync_channel(WALKS_MAX);
        let reader = super::spawn("read-ahead", shared, move |shared, stop| run(shared, &queue, stop))?;
        Ok(Self { reader, requests, paused: Vec::new(), memory_bytes: memory_bytes.min(MEMORY_MAX_BYTES) })
    }

    /// The walk that a scan from `start` continues.
    pub fn resume(&mut self, space: Space, start: &[u8]) -> Option<Walk> {
        let at = self.paused.iter().position(|walk| walk.space == space && walk.next == start)?;
        Some(self.paused.swap_remove(at)).filter(|walk| walk.paused_at.elapsed() < RESUMES_WITHIN)
    }

    /// Notes that a scan stopped after `scanned_bytes`, with `rest` to go. Reading ahead begins at a walk's
    /// second scan.
    pub fn pause(
        &mut self,
        resumed: Option<Walk>,
        space: Space,
        rest: Span,
        scanned_bytes: usize,
        checkpoint: u64,
    ) {
        self.paused.retain(|walk| walk.paused_at.elapsed() < RESUMES_WITHIN);
        let bytes = resumed.as_ref().map_or(SCANS_PER_BATCH * scanned_bytes, |walk| walk.batch_bytes);
        let others_bytes: usize = self.paused.iter().map(|walk| walk.batch_bytes).sum();
        if BATCHES_PER_WALK * (others_bytes + bytes) > self.memory_bytes {
            return;
        }
        let has_resumed = resumed.is_some();
        let slots = resumed.map(|walk| walk.slots).unwrap_or_default();
        let mut walk = Walk { space, next: rest.start, paused_at: Instant::now(), batch_bytes: bytes, slots };
        if let Some(start) = walk.advance(checkpoint).filter(|_| has_resumed) {
            let (span, slot) = (Span { start, end: rest.end }, Slot::default());
            if !span.is_empty()
                && self.requests.try_send(Request { space, span, bytes, slot: slot.clone() }).is_ok()
            {
                walk.slots.push_back(slot);
                self.reader.thread().unpark();
            }
        }
        self.paused.push(walk);
    }

    pub fn is_long(&self, scanned_bytes: usize) -> bool {
        WALKS_MAX * BATCHES_PER_WALK * SCANS_PER_BATCH * scanned_bytes > self.memory_bytes
    }
}

/// What a row counts for in a scan and in a batch.
pub fn row_bytes(key: &[u8], value: &[u8]) -> usize {
    key.len() + value.len() + ROW_OVERHEAD_BYTES
}

fn run(shared: &Shared, queue: &Receiver<Request>, stop: &Stop) -> io::Result<()> {
    let uncached = shared.tables.uncached();
    while !stop.is_raised() {
        match queue.try_recv() {
            // Its walk has been given up.
            Ok(request) if Arc::strong_count(&request.slot) == 1 => {}
            Ok(request) => _ = request.slot.set(read(shared, &uncached, &request)?),
            Err(_) => thread::park(),
        }
    }
    Ok(())
}

fn read(shared: &Shared, uncached: &Tables, request: &Request) -> io::Result<Read> {
    let (space, span) = (request.space, &request.span);
    let version = shared.version();
    let runs = version.spaces[space as usize].iter().map(|run| run.scan_afresh(uncached, span.clone()));
    let mut merged = Merged::new(runs, false)?;
    let (mut entries, mut bytes, mut end) = (Vec::new(), 0, span.end.clone());
    while let Some((source, key)) = merged.peek() {
        if bytes >= request.bytes {
            end = Some(Bytes::copy_from_slice(key));
            break;
        }
        let entry = merged.pop(source)?;
        bytes += row_bytes(entry.key(), entry.value.as_deref().unwrap_or_default());
        entries.push(entry);
    }
    let rows: Vec<_> =
        entries.iter().filter_map(|entry| Some((entry.key(), entry.value.as_deref()?))).collect();
    let batch = Batch::new(space, Span { start: span.start.clone(), end }, &rows);
    Ok(Read { checkpoint: version.checkpoint, batch })
}
