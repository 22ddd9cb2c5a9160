//! Keeps what copies have given up on others' word, for the charter's grace time.
//!
//! Each series is a run of numbered rows, so adding and deleting read nothing. A restart renews the grace time.
//! Once a node has reported dropped writes, what it holds then, and what that range adds, is kept for good.

use std::collections::{BTreeSet, VecDeque};

use countersign_raft::Environment;
use countersign_types::disk::{DiskError, Queue, Space, Store};
use countersign_types::dispute::{Disclosure, Kept, Series};
use countersign_types::{Bytes, Millis, RangeId, Span, codec};

use super::aside::Aside;
use crate::env::Env;
use crate::limits::*;
use crate::work::background::Task;
use crate::work::budget::{Class, WRITE_WORK, bytes_work};

const SERIES: [Series; 3] = [Series::Writes, Series::Rows, Series::Versions];

#[derive(Default)]
pub struct Keep {
    runs: [Run; SERIES.len()],
    reported: BTreeSet<RangeId>,
    pub aside: Aside,
}

#[derive(Default)]
struct Run {
    next: u64,
    /// The rows before this number never expire. It is stored under the last number of the series.
    pinned: u64,
    /// The rows before each number had been added by each time.
    added: VecDeque<(u64, Millis)>,
}

fn key(series: Series, number: u64) -> Bytes {
    [&[series as u8][..], &number.to_be_bytes()].concat().into()
}

fn number(key: &[u8]) -> u64 {
    key.last_chunk().copied().map_or(0, u64::from_be_bytes)
}

fn between(series: Series, first: u64, end: u64) -> Span {
    Span { start: key(series, first), end: Some(key(series, end)) }
}

impl Keep {
    pub fn open(store: &mut dyn Store, now: Millis) -> Result<Self, DiskError> {
        let mut keep = Self::default();
        for (series, run) in SERIES.into_iter().zip(&mut keep.runs) {
            store.scan(Space::Kept, &between(series, 0, u64::MAX), true, &mut |key, _| {
                run.next = number(key) + 1;
                false
            })?;
            run.pinned = store.get(Space::Kept, &key(series, u64::MAX))?.map_or(0, |row| number(&row));
            run.added.extend((run.next > 0).then_some((run.next, now)));
        }
        Ok(keep)
    }

    pub fn add(&mut self, kept: &Kept, store: &mut dyn Store, env: &Env) {
        let (series, encoded) = (kept.what.series(), codec::encode(kept));
        let run = &mut self.runs[series as usize];
        env.budgets.charge(Class::Upkeep, WRITE_WORK + bytes_work(encoded.len()));
        store.write(Space::Kept, &key(series, run.next), Some(&encoded));
        run.next += 1;
        let by = env.now().next_multiple_of(LEAST_LOT_MS.max(env.limits().delete_after_ms / KEPT_LOTS));
        run.added.pop_back_if(|(_, at)| *at == by);
        run.added.push_back((run.next, by));
        if self.reported.contains(&kept.range) {
            self.pin(kept.range, store);
        }
    }

    pub fn pin(&mut self, range: RangeId, store: &mut dyn Store) {
        self.reported.insert(range);
        for (series, run) in SERIES.into_iter().zip(&mut self.runs).filter(|(_, run)| run.pinned < run.next) {
            run.pinned = run.next;
            store.write(Space::Kept, &key(series, u64::MAX), Some(&run.pinned.to_be_bytes()));
        }
    }

    /// Visits the dropped writes that no report has covered, oldest first.
    pub fn visit_unreported(
        &self,
        store: &mut dyn Store,
        mut visit: impl FnMut(Kept),
    ) -> Result<(), DiskError> {
        let span = between(Series::Writes, self.runs[Series::Writes as usize].pinned, u64::MAX);
        store.scan(Space::Kept, &span, false, &mut |_, value| {
            value.and_then(|it| codec::decode(it).ok()).into_iter().for_each(&mut visit);
            true
        })
    }

    pub fn has_pinned(&self) -> bool {
        self.runs.iter().any(|run| run.pinned > 0)
    }

    /// Deletes what has had its time. Others' versions stay for as long as this node has any of its own.
    pub fn expire(&mut self, store: &mut dyn Store, env: &Env) {
        let is_due =
            |(_, at): &mut (u64, Millis)| env.now() >= at.saturating_add(env.limits().delete_after_ms);
        let is_wanted = |series| series == Series::Versions && env.local.versions.all().next().is_some();
        for (series, run) in SERIES.into_iter().zip(&mut self.runs).filter(|(series, _)| !is_wanted(*series))
        {
            if let Some((end, _)) = run.added.pop_front_if(is_due).filter(|&(end, _)| end > run.pinned) {
                store.delete_span(Space::Kept, &between(series, run.pinned, end));
            }
        }
    }

    /// Reads a page of a series, from the row with the number `start` on.
    pub fn list(series: Series, start: u64) -> Task<Disclosure> {
        let span = between(series, start, u64::MAX);
        Task::new(Queue::Walk, move |rows| {
            let (mut kept, mut bytes, mut next) = (Vec::new(), 0, None);
            rows.scan(Space::Kept, &span, false, &mut |key, value| {
                let value = value.unwrap_or_default();
                next = (bytes > 0 && bytes + value.len() > WALK_BYTES).then(|| number(key));
                bytes += value.len();
                kept.extend(next.is_none().then(|| codec::decode::<Kept>(value).ok()).flatten());
                next.is_none()
            })?;
            Ok(Disclosure::Kept { kept, next })
        })
    }
}
