//! A replay works each entry out from the store, whose caches are empty at a start. One thread would wait for the disk at
//! every row. So records wait in a line, while the store's threads fetch the rows of their commands many at a time.

use std::collections::VecDeque;

use countersign_types::disk::Rows;

use crate::executor::Executor;
use crate::range::evaluate;
use crate::range::payload::Payload;
use crate::storage::record::{LogRecord, Record};

/// About 2,000 small commands, which keep all of the store's threads busy. Their rows fit in the smallest cache.
const AHEAD_BYTES: usize = 512 << 10;
/// Records leave the line this much at a time. The store shares one view among fetches that no write comes between.
const STEP_BYTES: usize = 32 << 10;

#[derive(Default)]
pub struct ReadAhead {
    records: VecDeque<(Record, usize)>,
    bytes: usize,
}

impl ReadAhead {
    pub fn push(&mut self, record: Record, bytes: usize, executor: &mut Executor) {
        if let Record::Log(LogRecord { range, entries, .. }) = &record
            && !entries.is_empty()
            && let Some(copy) = executor.replicas.state(*range).filter(|copy| copy.is_whole())
        {
            let (bounds, entries) = (copy.shape().span.clone(), entries.clone());
            executor.services.store.fetch_ahead(Box::new(move |rows: &mut dyn Rows| {
                for payload in entries.iter().filter_map(|entry| Payload::of(&entry.payload)) {
                    if let Payload::Work(work) = payload
                        && let Some(command) = work.job.command()
                    {
                        // The replay meets any error itself.
                        _ = evaluate::rehearse(command, &bounds, rows);
                    }
                }
                Box::new(())
            }));
        }
        self.records.push_back((record, bytes));
        self.bytes += bytes;
    }

    pub fn due(&mut self) -> impl Iterator<Item = Record> {
        let kept_bytes = if self.bytes > AHEAD_BYTES + STEP_BYTES { AHEAD_BYTES } else { usize::MAX };
        std::iter::from_fn(move || {
            let (record, bytes) = self.records.pop_front_if(|_| self.bytes > kept_bytes)?;
            self.bytes -= bytes;
            Some(record)
        })
    }

    pub fn rest(self) -> impl Iterator<Item = Record> {
        self.records.into_iter().map(|(record, _)| record)
    }
}
