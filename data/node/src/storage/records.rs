//! The change feed's records, which a node keeps until they are archived, even if their copy has left.
//!
//! Each entry's records are one row, filed under the beat that was open when it was applied. The rows and the [`Ledger`] are
//! part of each checkpoint, and a replay files again what came after. So after a crash they fit the copies' data.

use std::collections::BTreeMap;

use countersign_types::disk::{DiskError, Queue, Rows, Space, Store};
use countersign_types::feed::{Beat, BySpan, Pulse, Stamp};
use countersign_types::wire::Packed;
use countersign_types::wire::feed::{AskRows, Place, Row, Stretch};
use countersign_types::wire::write::InPlace;
use countersign_types::{Bytes, Span, codec, keys};
use serde::{Deserialize, Serialize};

use crate::limits::*;
use crate::work::background::Task;

/// Set these apart from the other series of [`Space::Kept`].
const ROWS: u8 = 0xf0;
const LEDGER_KEY: &[u8] = &[0xf1];

#[derive(Default, Serialize, Deserialize)]
struct Ledger {
    /// The number of the charter under which it began.
    charter: u32,
    /// A copy's records are all here from after this stamp on.
    since: BySpan<Stamp>,
    /// What copies had when they left or took an image, each with the last beat under which any of it is filed.
    ended: Vec<(Beat, Stretch)>,
    /// What is filed under each beat.
    bytes: BTreeMap<Beat, u64>,
}

#[derive(Default)]
pub struct Records {
    /// `None` while the feed is off.
    ledger: Option<Ledger>,
    /// All that was filed through this beat is gone.
    released: Beat,
}

fn write_key(beat: Beat, stamp: Stamp, home: &[u8], key: &mut Vec<u8>) {
    key.push(ROWS);
    key.extend_from_slice([beat, stamp.beat, stamp.count].map(u64::to_be_bytes).as_flattened());
    key.extend_from_slice(home);
}

fn key(beat: Beat, stamp: Stamp, home: &[u8]) -> Bytes {
    codec::with_buffer(|key| {
        write_key(beat, stamp, home, key);
        key[..].into()
    })
}

fn read_key(key: &[u8]) -> Option<(Beat, Stamp, &[u8])> {
    let (numbers, home) = key.get(1..)?.split_first_chunk::<24>()?;
    let [filed, beat, count] = std::array::from_fn(|at| u64::from_be_bytes(numbers.as_chunks().0[at]));
    Some((filed, Stamp { beat, count }, home))
}

impl Records {
    /// Also returns the pulse that was saved with them. Damage to any of them ends them all.
    pub fn open(store: &mut dyn Store, damage: &[(Space, Span)]) -> Result<(Self, Option<Pulse>), DiskError> {
        let saved = store.get(Space::Kept, LEDGER_KEY)?.and_then(|row| codec::decode(&row).ok());
        let (ledger, released, pulse) = saved.unwrap_or_default();
        let mut records = Self { ledger, released };
        let own = Span { start: [ROWS][..].into(), end: Some(keys::successor(LEDGER_KEY)) };
        if damage.iter().any(|(space, span)| *space == Space::Kept && span.overlaps(&own)) {
            records.stop(store);
        }
        Ok((records, pulse))
    }

    /// For the checkpoint that is about to begin.
    pub fn save(&self, pulse: Option<&Pulse>, store: &mut dyn Store) {
        if self.is_on() || pulse.is_some() {
            store.write(Space::Kept, LEDGER_KEY, Some(&codec::encode(&(&self.ledger, self.released, pulse))));
        }
    }

    #[inline]
    pub fn is_on(&self) -> bool {
        self.ledger.is_some()
    }

    /// A node may start with an older charter than its checkpoint's.
    pub fn is_newer_than(&self, charter: u32) -> bool {
        self.ledger.as_ref().is_some_and(|it| it.charter > charter)
    }

    /// Each copy has worked out its entries through the stamp beside it, and has made no records of those.
    pub fn start<'a>(&mut self, charter: u32, copies: impl Iterator<Item = (&'a Span, Stamp)>) {
        let since = &mut self.ledger.insert(Ledger { charter, ..Ledger::default() }).since;
        copies.for_each(|(span, stamp)| since.set(span, stamp));
    }

    pub fn stop(&mut self, store: &mut dyn Store) {
        self.ledger = None;
        store.delete_span(Space::Kept, &Span::prefixed(&[ROWS]));
        store.write(Space::Kept, LEDGER_KEY, None);
    }

    #[inline]
    pub fn file(&mut self, open: Beat, (stamp, home): (Stamp, &[u8]), tape: &[u8], store: &mut dyn Store) {
        let Some(ledger) = &mut self.ledger else { return };
        let beat = open.max(stamp.beat).max(self.released + 1);
        codec::with_buffer(|key| {
            write_key(beat, stamp, home, key);
            *ledger.bytes.entry(beat).or_default() += (key.len() + tape.len()) as u64;
            store.write(Space::Kept, key, Some(tape));
        });
    }

    /// A copy that has applied `through` is about to leave, or to take other rows in place of its own.
    pub fn end(&mut self, open: Beat, span: &Span, through: Stamp) {
        let Some(Ledger { since, ended, .. }) = &mut self.ledger else { return };
        let beat = open.max(through.beat).max(self.released + 1);
        ended.extend(stretches(since, span, through).map(|it| (beat, it)));
        ended.drain(..ended.len().saturating_sub(MAX_ENDED_STRETCHES));
    }

    /// A copy begins with rows as of this stamp.
    pub fn begin(&mut self, span: &Span, stamp: Stamp) {
        self.ledger.iter_mut().for_each(|it| it.since.set(span, stamp));
    }

    pub fn release(&mut self, through: Beat, store: &mut dyn Store) {
        let Some(ledger) = self.ledger.as_mut().filter(|_| through > self.released) else { return };
        self.released = through;
        ledger.ended.retain(|(beat, _)| *beat > through);
        let mut gone = ledger.bytes.extract_if(..=through, |_, _| true).map(|(beat, _)| beat);
        if let Some(first) = gone.by_ref().min() {
            let [start, end] = [first, through + 1].map(|beat| key(beat, Stamp::default(), &[]));
            store.delete_span(Space::Kept, &Span { start, end: Some(end) });
        }
    }

    pub fn bytes(&self) -> u64 {
        self.ledger.iter().flat_map(|it| it.bytes.values()).sum()
    }

    /// What it can vouch for to a feeder that reads only what is filed after this beat. Each copy comes with its applied stamp.
    pub fn stretches<'a>(
        &self,
        filed_after: Beat,
        copies: impl Iterator<Item = (&'a Span, Stamp)>,
    ) -> Packed<Stretch> {
        let mut packed = Packed::default();
        if let Some(Ledger { since, ended, .. }) =
            self.ledger.as_ref().filter(|_| filed_after >= self.released)
        {
            copies.flat_map(|(span, stamp)| stretches(since, span, stamp)).for_each(|it| packed.push(&it));
            ended.iter().for_each(|(_, it)| packed.push(it));
        }
        packed
    }

    /// Reads a page, and the last place that it covers if there may be more.
    pub fn read(&self, ask: Box<AskRows>) -> Task<(Packed<Row>, Option<Place>)> {
        let filed = self.ledger.iter().flat_map(|it| it.bytes.keys().copied());
        let beats = Vec::from_iter(filed.filter(|&beat| beat > ask.filed_after));
        Task::new(Queue::Listing, move |rows| read_page(&ask, &beats, rows))
    }
}

fn stretches<'a>(since: &'a BySpan<Stamp>, span: &'a Span, through: Stamp) -> impl Iterator<Item = Stretch> {
    let kept = since.parts(span).filter(move |(_, after)| *after < through);
    kept.map(move |(span, after)| Stretch { span, after, through })
}

/// An entry that is applied late lies under a later beat than its stamp's, so the page draws on several.
fn read_page(
    ask: &AskRows,
    beats: &[Beat],
    rows: &mut dyn Rows,
) -> Result<(Packed<Row>, Option<Place>), DiskError> {
    let most_bytes = (ask.page_bytes as usize).min(MAX_FEED_PAGE_BYTES);
    let (mut page, mut last) = (Packed::<Row>::default(), None::<Place>);
    for &beat in beats {
        let past = |(stamp, home): &Place| keys::successor(&key(beat, *stamp, home));
        let end = last
            .as_ref()
            .map_or_else(|| key(beat, Stamp::start_of(ask.through.saturating_add(1)), &[]), past);
        let (span, mut more) = (Span { start: past(&ask.after), end: Some(end) }, Packed::<Row>::default());
        if span.is_empty() {
            continue;
        }
        rows.scan(Space::Kept, &span, false, &mut |key, tape| {
            let Some(((_, stamp, home), tape)) = read_key(key).zip(tape) else { return true };
            if ask.share.holds(stamp, home) {
                more.push(&Row::<InPlace> { stamp, home: home.into(), tape: tape.into() });
            }
            let has_room = more.bytes().len() < most_bytes;
            last = if has_room { last.take() } else { Some((stamp, home.into())) };
            has_room
        })?;
        page = match page.is_empty() {
            true => more,
            false if more.is_empty() => page,
            false => merge([&page, &more], most_bytes, &mut last),
        };
    }
    Ok((page, last))
}

/// Leaves out the rows beyond `last`, and lowers that if the rest is too large.
fn merge(pages: [&Packed<Row>; 2], most_bytes: usize, last: &mut Option<Place>) -> Packed<Row> {
    let mut rows = Vec::from_iter(pages.into_iter().flat_map(|it| it.views::<Row<InPlace>>()));
    rows.retain(|(row, _)| {
        last.as_ref().is_none_or(|(stamp, home)| (row.stamp, &row.home[..]) <= (*stamp, home))
    });
    rows.sort_by_key(|(row, _)| (row.stamp, row.home));
    let mut page = Packed::with_capacity(pages.iter().map(|it| it.bytes().len()).sum());
    for (row, bytes) in rows {
        page.extend_encoded(bytes);
        if page.bytes().len() >= most_bytes {
            *last = Some((row.stamp, row.home[..].into()));
            break;
        }
    }
    page
}
