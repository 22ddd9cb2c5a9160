//! Answers consumers' queries from the archive. Nothing is kept for a consumer between them, so a slow one costs nothing.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, anyhow};
use countersign_resp::feed::{Entries, EntryId, Query, Start};
use countersign_tools::output::exact_date;
use countersign_types::{Bytes, Hash};
use quick_cache::sync::Cache;
use tokio::sync::{Semaphore, watch};

use super::archive::{Archive, End, Stored};
use super::limits::*;

pub struct Streams {
    pub archive: Archive,
    /// `None` until the feed has begun.
    pub newest: watch::Sender<Option<Arc<Stored>>>,
    /// How many of each share's records come up to an entry. Without it, a beat is merged again from its start.
    positions: Cache<EntryId, Vec<u64>>,
    /// How far a search with this filter has got from an entry, and found nothing. Its client may give up, and ask again.
    searched: Cache<(Hash, EntryId), EntryId>,
    scans: Semaphore,
}

/// Each begins with the word by which clients tell them apart.
#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error(
        "FEEDGONE the archive does not reach back to that id; to go on without those changes, read from {0}"
    )]
    Pruned(EntryId),
    #[error("FEEDGONE the next changes are not all there ({0}); to go on without those, read from {1}")]
    Gap(String, EntryId),
    #[error("ERR that id is not from this feed, which ends at {0}")]
    Ahead(EntryId),
    #[error("ERR that id is not from this feed, which has no beat {0}")]
    Foreign(u64),
    #[error("ERR the reply would be too large; give a COUNT of at most {0}")]
    TooLarge(usize),
    #[error("FEEDUNREADABLE {0:#}")]
    Unreadable(#[from] anyhow::Error),
    /// Names the one of several streams that it is about.
    #[error("{}", .1.to_string().replacen(' ', &format!(" in {} ", .0.escape_ascii()), 1))]
    Within(Bytes, Box<Self>),
}

impl Streams {
    pub fn new(archive: Archive) -> Self {
        let (positions, scans) = (Cache::new(CACHED_POSITIONS), Semaphore::new(SCANS_AT_ONCE));
        Self {
            archive: archive.with_caches(),
            newest: watch::Sender::new(None),
            positions,
            searched: Cache::new(CACHED_POSITIONS),
            scans,
        }
    }

    /// Wakes the consumers that wait, if this manifest is news.
    pub fn announce(&self, found: Option<Arc<Stored>>) {
        let number = |it: &Option<Arc<Stored>>| it.as_ref().map(|it| it.number);
        self.newest
            .send_if_modified(|known| (number(&found) > number(known)).then(|| *known = found).is_some());
    }

    /// Finds the manifests that other feeders write.
    pub async fn follow(&self) -> ! {
        let (mut listed, mut was_failing) = (Instant::now(), false);
        loop {
            if listed.elapsed() > LIST_EVERY {
                self.announce(self.archive.end(End::Newest).await.unwrap_or_default());
                listed = Instant::now();
            }
            let failure = self.look_for_newer().await.err();
            if let Some(error) = failure.as_ref().filter(|_| !was_failing) {
                tracing::warn!(error = format!("{error:#}"), "cannot read the end of the archive");
            }
            was_failing = failure.is_some();
            tokio::time::sleep(LOOK_AT_END_EVERY).await;
        }
    }

    pub async fn look_for_newer(&self) -> Result<Option<Arc<Stored>>> {
        loop {
            let known = self.newest.borrow().clone();
            let found = match &known {
                Some(known) => self.archive.next(known).await?,
                None => self.archive.end(End::Newest).await?,
            };
            if found.is_none() {
                return Ok(known);
            }
            self.announce(found);
        }
    }

    /// Gives `$` and `+` the ids that they stand for now, and refuses an id that this feed has yet to reach: a consumer
    /// that waited for it would miss all that comes before.
    async fn anchor(&self, query: &mut Query) -> Result<(), Refusal> {
        let mark = |newest: &Option<Arc<Stored>>| newest.as_ref().map(|it| it.mark());
        let is_range = query.is_range();
        for stream in &mut query.streams {
            let known = mark(&self.newest.borrow());
            if stream.start == Start::Beginning
                || matches!(stream.start, Start::After(id) if Some(id) <= known)
            {
                continue;
            }
            stream.start = match (stream.start, mark(&self.look_for_newer().await?)) {
                (Start::After(id), end)
                    if Some(id) > end
                        && (!is_range || (id.is_entrys() && Some(id.beat) > end.map(|it| it.beat))) =>
                {
                    return Err(Refusal::Ahead(end.unwrap_or_default()));
                }
                (Start::After(id), _) | (Start::End, Some(id)) => Start::After(id),
                (Start::Last, Some(end)) => Start::After(end.before()),
                _ => Start::Beginning,
            };
        }
        Ok(())
    }

    /// Gives each stream the entries that the archive has for it now.
    pub async fn fill(
        &self,
        query: &mut Query,
        found: &mut [Entries],
        max_bytes: usize,
    ) -> Result<(), Refusal> {
        self.anchor(query).await?;
        // A range that ended with what this feeder happens to know would pass for all there is.
        let known = self.newest.borrow().clone().filter(|it| query.through <= Some(it.mark()));
        let Some(newest) = (if known.is_some() { known } else { self.look_for_newer().await? }) else {
            return Ok(());
        };
        let bounds = Bounds {
            count: query.count,
            bytes: max_bytes / found.len(),
            through: query.through.unwrap_or(EntryId::MAX).min(newest.mark()),
            until: (!query.is_range()).then(|| Instant::now() + SEARCH_FOR),
        };
        // Those that are furthest behind go first, so each has its turn though a reply may have no room for all.
        let (mut streams, mut bytes, mut first_filled) =
            (Vec::from_iter(query.streams.iter().zip(found)), 0, None);
        let mut trouble = None;
        streams.sort_by_key(|(stream, _)| stream.start);
        for (stream, entries) in streams {
            let scanned = self.scan(stream.start, &newest, &bounds, entries).await;
            first_filled = first_filled.or((!entries.is_empty()).then_some(stream.start));
            match scanned {
                Ok(()) => {}
                // A short `XRANGE` would pass for all there is.
                Err(refusal) if query.is_range() => return Err(refusal),
                // A later `XREAD` begins at the trouble, and reports it.
                Err(_) if !entries.is_empty() => {}
                Err(refusal) => _ = trouble.get_or_insert((stream, refusal)),
            }
            bytes += entries.bytes();
            if bytes > max_bytes {
                break;
            }
        }
        let Some((stream, refusal)) = trouble else { return Ok(()) };
        let precedes = |start| match refusal {
            Refusal::Gap(_, id) | Refusal::Pruned(id) => start < Start::After(id),
            _ => start <= stream.start,
        };
        match query.streams.len() {
            // Every stream first gets what it has before the trouble, since all may then go on from the id that is named.
            _ if first_filled.is_some_and(precedes) => Ok(()),
            1 => Err(refusal),
            _ => Err(Refusal::Within(stream.name.clone(), refusal.into())),
        }
    }

    async fn scan(
        &self,
        start: Start,
        newest: &Stored,
        bounds: &Bounds,
        entries: &mut Entries,
    ) -> Result<(), Refusal> {
        let Self { archive, .. } = self;
        let oldest =
            async || archive.end(End::Oldest).await?.ok_or_else(|| anyhow!("{} is empty", archive.vault));
        let (mut manifest, mut after) = match start {
            Start::After(after) if after >= bounds.through => return Ok(()),
            Start::After(after) => {
                let seek = || archive.seek(0..=newest.number, move |it| it.mark() > after);
                let mut number = seek().await?;
                if number < newest.number && archive.notice_pruning(number).await? {
                    number = seek().await?;
                }
                (archive.require(number.min(newest.number)).await?, after)
            }
            _ => oldest().await.map(|oldest| (oldest.clone(), oldest.after))?,
        };
        // The very first beat has no records, so to begin with it misses none.
        if manifest.after.place == 0 && after == manifest.after.before() {
            after = manifest.after;
        }
        while after < manifest.after {
            // The manifest before is missing. If it was not pruned, the search has stumbled on damage.
            let oldest = oldest().await?;
            if after < oldest.after {
                return Err(Refusal::Pruned(oldest.after));
            }
            let earlier = oldest.number..=manifest.number.saturating_sub(2);
            manifest = archive.require(archive.seek(earlier, |it| it.mark() > after).await?).await?;
        }
        // Another cluster gave it, or an archive that this one has replaced. Its records may lie anywhere here.
        if after.is_entrys() && ![manifest.beat, manifest.after.beat].contains(&after.beat) {
            let gap = |gap: &str| Refusal::Gap(gap.to_owned(), EntryId { beat: manifest.beat, place: 0 });
            return Err(manifest.gap().map_or(Refusal::Foreign(after.beat), gap));
        }
        loop {
            let first = EntryId { beat: manifest.beat, place: 0 };
            if let Some(gap) = manifest.gap().filter(|_| after < first && first < bounds.through) {
                return Err(Refusal::Gap(gap.to_owned(), first));
            }
            after = self.scan_beat(&manifest, after.max(first), bounds, entries).await?;
            if bounds.are_reached(after, entries)? || bounds.until.is_some_and(|until| Instant::now() > until)
            {
                return Ok(());
            }
            let next = archive.require(manifest.number + 1).await?;
            archive.check_link(std::mem::replace(&mut manifest, next).hash, &manifest)?;
        }
    }

    /// Returns the last id that it has passed.
    async fn scan_beat(
        &self,
        manifest: &Stored,
        after: EntryId,
        bounds: &Bounds,
        entries: &mut Entries,
    ) -> Result<EntryId, Refusal> {
        let (_turn, search) = (self.scans.acquire().await, (entries.filter(), after));
        let after = self.searched.get(&search).filter(|it| *it <= bounds.through).unwrap_or(after);
        let taken = if manifest.shares.len() == 1 {
            vec![after.place]
        } else {
            self.positions.get(&after).unwrap_or_default()
        };
        let (mut records, mut id) =
            (self.archive.records(manifest, &taken), EntryId { place: taken.iter().sum(), ..after });
        loop {
            if id >= after && !matches!(bounds.are_reached(id, entries), Ok(false)) {
                self.positions.insert(id, records.taken());
                return Ok(id);
            }
            id.place += 1;
            match records.next().await? {
                Some(record) if id > after => entries.offer(id, record),
                Some(_) => {}
                None => break,
            }
            if id.place % RECORDS_PER_TURN == 0 {
                if id > after && bounds.until.is_some_and(|until| Instant::now() > until) {
                    self.positions.insert(id, records.taken());
                    if !entries.is_empty() {
                        return Ok(id);
                    }
                    self.searched.insert(search, id.max(self.searched.get(&search).unwrap_or(id)));
                }
                tokio::task::yield_now().await;
            }
        }
        entries.mark(id, &exact_date(manifest.closed_ms));
        Ok(id)
    }
}

/// Where one stream's part of a reply ends.
struct Bounds {
    count: usize,
    bytes: usize,
    through: EntryId,
    until: Option<Instant>,
}

impl Bounds {
    fn are_reached(&self, passed: EntryId, entries: &Entries) -> Result<bool, Refusal> {
        let are_reached = passed >= self.through || entries.len() >= self.count;
        if !are_reached && entries.bytes() > self.bytes {
            Err(Refusal::TooLarge(entries.len()))
        } else {
            Ok(are_reached)
        }
    }
}
