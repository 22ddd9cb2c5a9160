//! What a chain client keeps on disk. Apart from an approver's log it is all a cache of certified data, so it is
//! written in the background, and losing it costs only time.

use countersign_rules::CharterError;
use countersign_types::disk::Files;
use countersign_types::{Genesis, Millis, Now, codec};
use rand::RngExt;
use serde::de::DeserializeOwned;

use super::history::History;
use super::{ChainClient, Touched};
use crate::{Ledger, Lineage, Replayed};

const SNAPSHOT: &str = "ledger";
pub(super) const HALT: &str = "halt";
/// The charters, which may end in an epoch that no block holds yet.
pub(super) const CHARTERS: &str = "charters";

/// A snapshot's cost grows with the ranges, and so does the wait between two: 3 to 6 minutes at 180,000.
const SAVE_MS_PER_RANGE: Millis = 1;
const MIN_SAVE_MS: Millis = 500;
/// Empty blocks are cheap to replay, so only this many are worth a snapshot.
const EMPTY_BLOCKS_PER_SAVE: u64 = 1_024;

#[derive(Default)]
pub(super) struct Saving {
    unsaved: bool,
    at_ms: Option<Millis>,
}

impl Saving {
    pub fn note(&mut self, replayed: &Replayed) {
        let height = replayed.block.seal.header.height;
        self.unsaved |= !replayed.entries.is_empty() || height.is_multiple_of(EMPTY_BLOCKS_PER_SAVE);
    }

    pub fn note_snapshot(&mut self) {
        self.unsaved = true;
    }

    pub fn hasten(&mut self) {
        *self = Self { unsaved: true, at_ms: Some(0) };
    }
}

/// Reads a file whose loss is survivable. Damage is logged, and counts as absence.
pub fn read_saved<T: DeserializeOwned>(files: &mut dyn Files, name: &str) -> Option<T> {
    let bytes = read_bytes(files, name)?;
    codec::decode(&bytes).inspect_err(|error| tracing::warn!(name, %error, "ignoring a saved file")).ok()
}

fn read_bytes(files: &mut dyn Files, name: &str) -> Option<Vec<u8>> {
    files.read(name).inspect_err(|error| tracing::warn!(name, %error, "ignoring a saved file")).ok()?
}

pub(super) fn open_ledger(
    genesis: &Genesis,
    files: &mut dyn Files,
    history: &History,
) -> Result<Ledger, CharterError> {
    let saved = read_bytes(files, SNAPSHOT).and_then(|bytes| {
        let opened = Ledger::from_snapshot(&Lineage::new(genesis), &bytes);
        opened.inspect_err(|error| tracing::warn!(%error, "ignoring the saved map")).ok()
    });
    // An approver's log must have no gap below its head.
    let is_backed = |ledger: &Ledger| {
        !history.is_archived() || history.hash(files, ledger.head().height) == Some(ledger.head().hash)
    };
    let mut ledger = saved.filter(is_backed).map_or_else(|| Ledger::genesis(genesis), Ok)?;
    let charters = ledger.lineage().revisions_to(read_saved::<Vec<_>>(files, CHARTERS).unwrap_or_default());
    if let Err(error) = ledger.learn_epoch(&charters) {
        tracing::warn!(%error, "ignoring the saved charters");
    }
    Ok(ledger)
}

impl ChainClient {
    /// Replays an approver's log beyond its ledger, and cuts the log where it is damaged or void.
    pub(super) fn resume_archive(&mut self) {
        if self.history.is_archived() {
            self.ledger.remember();
        }
        while let Some(block) = self.history.block(&mut *self.files, self.ledger.head().height + 1)
            && let Ok(replayed) = self.ledger.extend(block)
        {
            self.saving.note(&replayed);
        }
        let rewound = self.history.rewind(&mut *self.files, self.ledger.head().height);
        self.failure = self.failure.take().or(rewound.err());
        self.touched = Touched::All;
    }

    pub(super) fn save_if_due(&mut self, now: Now) {
        self.reports.save_if_due(now.steady_ms, &mut *self.files);
        if self.saving.unsaved {
            let wait_ms = (self.map().range_count() as Millis * SAVE_MS_PER_RANGE).max(MIN_SAVE_MS);
            // At random, so that the processes of a cluster do not all pause at once.
            let draw = || now.steady_ms + self.random.random_range(wait_ms..2 * wait_ms);
            if now.steady_ms >= *self.saving.at_ms.get_or_insert_with(draw) {
                self.save();
            }
        }
    }

    /// Starts to write whatever is unsaved. Call it before a clean stop.
    pub fn save(&mut self) {
        self.reports.save(&mut *self.files);
        if std::mem::take(&mut self.saving).unsaved
            && let Some(snapshot) = self.ledger.snapshot()
        {
            self.files.replace_later(SNAPSHOT, snapshot);
        }
    }
}
