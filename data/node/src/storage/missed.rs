//! Keeps the entries that some voter has missed in the store, once memory has no more room for them.
//!
//! Every copy does this, so they outlast a change of leader. A checkpoint takes all that is applied, and the
//! write-ahead log has the rest, so they outlast a restart too.
//!
//! While two voters hold the range, losing them costs only an image. With a *sole* holder they are the only way to a
//! second copy that owes it nothing, so no bound applies. Such a range commits nothing, so they cannot grow.

use std::collections::BTreeMap;

use countersign_raft::{Index, Log, Slice};
use countersign_types::disk::{Queue, Space, Store};
use countersign_types::wire::raft::UNCHAINED;
use countersign_types::{Bytes, Hash, RangeId, Span, codec};
use serde::{Deserialize, Serialize};

use crate::env::Env;
use crate::limits::*;
use crate::work::background::Task;
use crate::work::budget::{Class, WRITE_WORK, bytes_work};

/// Sets these rows apart from the other series of [`Space::Kept`].
const SERIES: u8 = 0xff;

#[derive(Default, Serialize, Deserialize)]
pub struct MissedLogs(BTreeMap<RangeId, Stretch>);

#[derive(Default, Serialize, Deserialize)]
struct Stretch {
    through: Index,
    bytes: u64,
    /// Its rows are gone, and it takes no more until the voter has caught up, been replaced, or begun an image.
    is_given_up: bool,
    /// At the last review, the node's missed entries were far more than all its rows.
    #[serde(skip)]
    outweighs_rows: bool,
    /// The last index and the bytes of its older rows, which go together once every voter holds them.
    #[serde(skip)]
    older: (Index, u64),
    /// That is what a checkpoint leaves of most busy ranges, and a row costs the store less to delete than a span.
    #[serde(skip)]
    is_one_row: bool,
}

/// A row is a [`Slice`] and the hash of the log before it, under the index of its last entry.
fn key(range: RangeId, last: Index) -> Bytes {
    [&[SERIES][..], &range.0.to_be_bytes(), &last.to_be_bytes()].concat().into()
}

fn rows_after(range: RangeId, index: Index) -> Span {
    Span { start: key(range, index.saturating_add(1)), end: Some(key(range, Index::MAX)) }
}

impl Stretch {
    fn delete_through(&self, range: RangeId, last: Index, store: &mut dyn Store) {
        if self.is_one_row {
            store.write(Space::Kept, &key(range, self.through), None);
        } else {
            let end = Some(key(range, last.saturating_add(1)));
            store.delete_span(Space::Kept, &Span { end, ..rows_after(range, 0) });
        }
    }

    fn give_up(&mut self, range: RangeId, store: &mut dyn Store) {
        if std::mem::take(&mut self.bytes) > 0 {
            self.delete_through(range, Index::MAX, store);
        }
        (self.is_given_up, self.older) = (true, (0, 0));
    }

    /// Deletes rows that every voter holds. Otherwise one that trails by a little for long would reach the limit.
    fn drop_through(&mut self, range: RangeId, held: Index, store: &mut dyn Store, env: &Env) {
        let (through, bytes) = if held >= self.through { (self.through, self.bytes) } else { self.older };
        if held < through {
            return;
        }
        if bytes > 0 {
            env.budgets.charge(Class::Upkeep, WRITE_WORK);
            self.delete_through(range, through, store);
        }
        self.bytes -= bytes;
        self.older = (self.through, self.bytes);
        self.is_given_up &= held < self.through;
    }
}

impl MissedLogs {
    /// Stores the next row of the log, if some voter lacks an entry through `wanted`. Every voter holds those
    /// through `held`. Returns whether there was such a row.
    ///
    /// Those after an image's `pin` are stored however many they are. Another image would be outrun as well.
    pub fn keep(
        &mut self,
        (range, log): (RangeId, &Log),
        (held, wanted, applied): (Index, Index, Index),
        (pin, is_sole): (Option<Index>, bool),
        store: &mut dyn Store,
        env: &Env,
    ) -> bool {
        let (after, wanted) = (held.max(log.base().index), wanted.min(applied));
        if after >= wanted || (env.local.disk_full && !is_sole) {
            return false;
        }
        let stretch = self.0.entry(range).or_default();
        stretch.drop_through(range, held, store, env);
        if let Some(pin) = pin.filter(|_| stretch.is_given_up) {
            // A round that waits for a later entry may be given up for one at the last applied.
            *stretch = Stretch { through: pin.min(applied), ..Stretch::default() };
        }
        if stretch.is_given_up || stretch.through >= wanted {
            return false;
        }
        let (slice, last) = log.slice(after.max(stretch.through), applied, MISSED_ROW_BYTES, applied);
        // One entry may take several MiB, so the row does not grow, and the slice goes before the store copies it.
        let (hash, mut row) = (log.hash_at(slice.after.index).expect("it lies in the log"), Vec::new());
        row.reserve_exact(codec::size(&(&slice, hash)));
        codec::encode_into(&(slice, hash), &mut row);
        env.budgets.charge(Class::Upkeep, WRITE_WORK + bytes_work(row.len()));
        store.write(Space::Kept, &key(range, last), Some(&row));
        stretch.is_one_row = stretch.bytes == 0;
        (stretch.through, stretch.bytes) = (last, stretch.bytes + row.len() as u64);
        // However small the range, it keeps a piece's worth: entries need one other voter, and an image both.
        let most = MISSED_RANGE_SIZES.saturating_mul(env.limits().range_bytes).max(PIECE_BYTES as u64);
        let most = most.min(env.options.missed_bytes);
        if (stretch.bytes > most || stretch.outweighs_rows) && pin.is_none() && !is_sole {
            stretch.give_up(range, store);
        }
        true
    }

    /// Deletes what every voter now holds, and gives up what has grown too large for the disk.
    ///
    /// Entries that no other voter has committed go last. An honest voter has those in its memory, which bounds them. So
    /// more than that is a liar's doing, and must not fill the disk.
    pub fn review(
        &mut self,
        held: impl Fn(RangeId) -> Index,
        is_sole: impl Fn(RangeId) -> bool,
        commits_alone: impl Fn(RangeId) -> bool,
        store: &mut dyn Store,
        env: &Env,
    ) {
        self.0.retain(|&range, stretch| {
            let is_over = held(range) >= stretch.through && env.budgets.allows(Class::Upkeep);
            if is_over {
                env.budgets.charge(Class::Upkeep, WRITE_WORK);
                stretch.give_up(range, store);
            }
            !is_over
        });
        let bytes = self.bytes();
        let outweighs_rows =
            bytes > MISSED_LEAST_BYTES && bytes > MISSED_RANGE_SIZES * store.usage().row_bytes;
        self.0.values_mut().for_each(|stretch| stretch.outweighs_rows = outweighs_rows);
        if bytes == 0 || !(env.local.disk_full || bytes > store.usage().free_bytes / MISSED_FREE_SHARE) {
            return;
        }
        let (alone, mut spare): (Vec<_>, Vec<_>) = self
            .0
            .iter_mut()
            .filter(|(range, _)| !is_sole(**range))
            .partition(|(range, _)| commits_alone(**range));
        if alone.iter().map(|(_, it)| it.bytes).sum::<u64>() > env.options.pending_bytes as u64 {
            spare.extend(alone);
        }
        if let Some((&range, largest)) = spare.into_iter().max_by_key(|(_, stretch)| stretch.bytes) {
            largest.give_up(range, store);
        }
    }

    /// The range's copy has left this node.
    pub fn forget(&mut self, range: RangeId, store: &mut dyn Store) {
        self.0.remove(&range).into_iter().for_each(|mut stretch| stretch.give_up(range, store));
    }

    /// Whether it would store more of the range's entries.
    pub fn takes(&self, range: RangeId, env: &Env) -> bool {
        !env.local.disk_full && self.0.get(&range).is_none_or(|stretch| !stretch.is_given_up)
    }

    pub fn has(&self, range: RangeId) -> bool {
        self.0.contains_key(&range)
    }

    pub fn bytes(&self) -> u64 {
        self.0.values().map(|stretch| stretch.bytes).sum()
    }

    /// Reads about `max_bytes` of consecutive entries, beginning with the first that it has after `index`.
    /// The hash is that of the log before them.
    pub fn read(range: RangeId, index: Index, max_bytes: usize) -> Task<Option<(Slice, Hash)>> {
        Task::new(Queue::Walk, move |rows| {
            let (mut found, mut through) = (None::<(Slice, Hash)>, 0);
            rows.scan(Space::Kept, &rows_after(range, index), false, &mut |key, row| {
                let Some(row) = row else { return true };
                // Earlier releases stored no hash, and their entries have none.
                let unchained = |_| codec::decode(row).map(|slice| (slice, UNCHAINED));
                let Ok((next, hash)) = codec::decode::<(Slice, Hash)>(row).or_else(unchained) else {
                    return false;
                };
                let slice = match &mut found {
                    Some(_) if next.after.index != through => return false,
                    Some((slice, _)) => {
                        slice.entries.extend_encoded(next.entries.bytes());
                        slice
                    }
                    none => &mut none.insert((next, hash)).0,
                };
                through = key.last_chunk().copied().map_or(0, Index::from_be_bytes);
                slice.entries.bytes().len() < max_bytes
            })?;
            // Each copy ends its rows at other entries, so an asker that changes sources would get half a row twice.
            Ok(found.map(|(slice, hash)| {
                let view = slice.view();
                // The hash over an altered entry would be that of no copy's log.
                let entries = (view.after.index + 1..=index).zip(view.entries());
                let skipped = entries.take_while(|(index, (entry, _))| entry.is_intact(*index)).count();
                let link = view.links(hash).nth(skipped);
                link.map_or_else(
                    || (slice.clone(), hash),
                    |link| (view.following(link.at).to_slice(), link.hash),
                )
            }))
        })
    }
}
