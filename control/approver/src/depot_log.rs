//! Keeps the [depot](crate::depot) through a crash, in a write-ahead log that no vote or block shares.
//!
//! Once the log has grown well beyond the depot, a *round* logs every parcel again, a few at each tick. All before the round
//! can then go.

use countersign_chain::read_saved;
use countersign_types::disk::{DiskError, Files, Lsn, Wal};
use countersign_types::wire::health::DiskMark;
use countersign_types::wire::history::Parcel;
use countersign_types::{Millis, ProcessId, Signed, codec};
use serde::{Deserialize, Serialize};

use crate::depot::{Depot, FIRST_PAIR, Pair};
use crate::limits::*;
use crate::post::{Errand, Marks};

/// Where the log begins.
pub const START_FILE: &str = "depot-start";
/// All the parcels, as releases up to 0.3.0 saved them.
pub const PARCELS_FILE: &str = "parcels";

#[derive(Serialize, Deserialize)]
enum Record<P = Signed<Parcel>> {
    Shelved(u64, P),
    /// Parcels that later ones have outdated need no mention.
    Removed(ProcessId, Vec<u64>),
    Mark(ProcessId, Signed<DiskMark>),
}

enum Round {
    /// The next begins when the log ends here.
    DueAt(Lsn),
    Logging {
        began: Lsn,
        next: Pair,
    },
    Syncing {
        began: Lsn,
        ended: Lsn,
    },
    Trimming {
        bytes: u64,
    },
}

pub struct DepotLog {
    wal: Box<dyn Wal>,
    encoded: Vec<u8>,
    /// `None` while it logs nothing.
    round: Option<Round>,
    /// Each node's greatest in the log.
    pub marks: Marks,
    has_parcels_file: bool,
    // UNTIL-SIGNED: the release before reads only the file of parcels, so that is saved in the log's place.
    is_changed: bool,
    save_at_ms: Millis,
}

impl DepotLog {
    /// Fills the depot.
    pub fn open(mut wal: Box<dyn Wal>, files: &mut dyn Files, depot: &mut Depot) -> Result<Self, DiskError> {
        let (start, mut marks) = (read_saved(files, START_FILE).unwrap_or(0), Marks::new());
        let is_intact = wal.replay(start, &mut |record| match codec::decode(record) {
            Ok(Record::Shelved(number, parcel)) => depot.shelve(number, parcel),
            Ok(Record::Removed(node, numbers)) => _ = depot.remove(node, numbers),
            Ok(Record::Mark(node, mark)) => _ = marks.insert(node, mark),
            Err(error) => tracing::warn!(%error, "ignoring a record of the depot"),
        })?;
        if !is_intact {
            tracing::warn!("the depot has lost deposits, so this approver counts as the one that may fail");
        }
        wal.release(start);
        let saved: Vec<_> = read_saved(files, PARCELS_FILE).unwrap_or_default();
        let has_parcels_file = !saved.is_empty();
        for parcel in saved {
            let number = depot.next_number();
            depot.shelve(number, parcel);
        }
        let mut log = Self {
            wal,
            encoded: Vec::new(),
            round: None,
            marks,
            has_parcels_file,
            is_changed: false,
            save_at_ms: 0,
        };
        // This also leaves nothing under an older disk key.
        if log.wal.end() > 0 {
            log.switch_on(depot);
        }
        Ok(log)
    }

    /// From now on all that the depot holds is in the log.
    pub fn switch_on(&mut self, depot: &Depot) {
        if self.round.is_none() {
            self.round = Some(self.log_again(self.wal.end(), FIRST_PAIR, usize::MAX, depot));
        }
    }

    fn log_again(&mut self, began: Lsn, from: Pair, most: usize, depot: &Depot) -> Round {
        match depot.walk(from, most, |number, parcel| self.write(&Record::Shelved(number, parcel))) {
            Some(next) => Round::Logging { began, next },
            None => Round::Syncing { began, ended: self.wal.end() },
        }
    }

    fn write(&mut self, record: &Record<&Signed<Parcel>>) {
        self.encoded.clear();
        codec::encode_into(record, &mut self.encoded);
        self.wal.append(&self.encoded);
    }

    fn append(&mut self, record: &Record<&Signed<Parcel>>) {
        match self.round {
            Some(_) => self.write(record),
            None => self.is_changed = true,
        }
    }

    pub fn note_shelved(&mut self, number: u64, parcel: &Signed<Parcel>) {
        self.append(&Record::Shelved(number, parcel));
    }

    pub fn note_removed(&mut self, node: ProcessId, numbers: Vec<u64>) {
        if !numbers.is_empty() {
            self.append(&Record::Removed(node, numbers));
        }
    }

    pub fn note_mark(&mut self, node: ProcessId, mark: &Signed<DiskMark>) {
        if self.round.is_some() && self.marks.get(&node).is_none_or(|kept| kept.value < mark.value) {
            self.append(&Record::Mark(node, mark.clone()));
            self.marks.insert(node, mark.clone());
        }
    }

    /// All that the depot holds now is durable once the log is synced this far.
    pub fn end(&self) -> Lsn {
        self.wal.end()
    }

    /// Starts a sync of all that is new, and returns how far the log is durable.
    pub fn submit(&mut self) -> Result<Lsn, DiskError> {
        self.wal.submit();
        self.wal.synced()
    }

    pub fn tick(&mut self, now_ms: Millis, synced: Lsn, depot: &Depot, errands: &mut Vec<Errand>) {
        let end = self.wal.end();
        self.round = Some(match self.round {
            None => return self.save_if_due(now_ms, depot, errands),
            Some(Round::DueAt(due)) if end >= due => self.log_again(end, FIRST_PAIR, WALKED_DEPOSITS, depot),
            Some(Round::Logging { began, next }) => self.log_again(began, next, WALKED_DEPOSITS, depot),
            Some(Round::Syncing { began, ended }) if synced >= ended => {
                if std::mem::take(&mut self.has_parcels_file) {
                    errands.push(Errand::SaveParcels(file_of(&Depot::default())));
                }
                errands.push(Errand::Trim(began, std::mem::take(&mut self.marks)));
                Round::Trimming { bytes: ended - began }
            }
            Some(_) => return,
        });
    }

    pub fn note_trimmed(&mut self, start: Lsn) {
        self.wal.release(start);
        if let Some(Round::Trimming { bytes }) = self.round {
            self.round = Some(Round::DueAt(start + 2 * bytes + DEPOT_LOG_BYTES));
        }
    }

    // UNTIL-SIGNED: see `is_changed`.
    fn save_if_due(&mut self, now_ms: Millis, depot: &Depot, errands: &mut Vec<Errand>) {
        if now_ms >= self.save_at_ms {
            self.save_at_ms = now_ms + PARCELS_SAVE_MS + (depot.deposits() / SAVED_DEPOSITS_PER_MS) as Millis;
            errands.extend(self.save(depot));
        }
    }

    // UNTIL-SIGNED: see `is_changed`.
    pub fn save(&mut self, depot: &Depot) -> Option<Errand> {
        (std::mem::take(&mut self.is_changed) && self.round.is_none()).then_some(())?;
        self.has_parcels_file = true;
        Some(Errand::SaveParcels(file_of(depot)))
    }
}

fn file_of(depot: &Depot) -> Vec<u8> {
    let mut parcels = Vec::new();
    depot.walk(FIRST_PAIR, usize::MAX, |_, parcel| parcels.push(parcel));
    codec::encode(&parcels)
}
