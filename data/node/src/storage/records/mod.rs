//! The change feed's records, which a node keeps until they are archived, even if their copy has left.
//!
//! Each entry's records are one row, filed under the beat that was open when it was applied. The rows and the [`Ledger`] are
//! part of each checkpoint, and a replay files again what came after. So after a crash they fit the copies' data.

mod past;
mod rows;

use std::collections::BTreeMap;

use countersign_types::disk::{DiskError, Space, Store};
use countersign_types::feed::{Beat, BySpan, Overruling, Pulse, Stamp, Tape};
use countersign_types::wire::Packed;
use countersign_types::wire::feed::{AskRows, Custody, Offer, Place, Row, Stretch};
use countersign_types::wire::write::InPlace;
use countersign_types::{Span, codec, keys};
use serde::{Deserialize, Serialize};

use self::past::Past;
use crate::limits::*;
use crate::work::background::Task;

/// It follows the series of [`rows`].
const LEDGER_KEY: &[u8] = &[0xf2];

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
    filed: rows::Filed,
    /// `since` as it was while this beat was open. The cut that releases that beat reaches those stamps.
    #[serde(skip)]
    passing: Option<(Beat, BySpan<Stamp>)>,
}

impl Ledger {
    /// For one of an earlier release.
    fn has_false_stamps(&self) -> bool {
        let beats = self.bytes.keys().chain(self.ended.iter().map(|(beat, _)| beat)).copied();
        beats
            .chain(self.since.parts(&Span::default()).map(|(_, it)| it.beat))
            .any(|it| it >= Stamp::FALSE.beat)
    }

    /// Forgets the stamps in `since` that the archive has passed. It would otherwise keep every bound that a copy has had.
    fn pass(&mut self, open: Beat, released: Beat) {
        if let Some((_, passed)) = self.passing.take_if(|(beat, _)| *beat <= released) {
            for (span, stamp) in passed.parts(&Span::default()).filter(|(_, it)| it.beat <= released) {
                let unchanged = Vec::from_iter(self.since.parts(&span).filter(|(_, it)| *it == stamp));
                unchanged.into_iter().for_each(|(span, _)| self.since.set(&span, Stamp::default()));
            }
        }
        self.passing.get_or_insert_with(|| (open, self.since.clone()));
    }
}

#[derive(Default)]
pub struct Records {
    /// `None` while the feed is off.
    ledger: Option<Ledger>,
    /// All that was filed through this beat is gone.
    released: Beat,
    pub past: Past,
    most_memory_bytes: usize,
    /// Room to write a record in.
    pub spare: Tape,
}

fn all_keys() -> Span {
    Span { start: [rows::ROWS][..].into(), end: Some(keys::successor(LEDGER_KEY)) }
}

impl Records {
    /// Also returns the pulse that was saved with them. Damage to any of them ends them all, as does a false stamp.
    pub fn open(
        store: &mut dyn Store,
        damage: &[(Space, Span)],
        most_memory_bytes: usize,
    ) -> Result<(Self, Option<Pulse>), DiskError> {
        let mut is_false = false;
        let from_format_6 = |(ledger, released, pulse): (Option<Ledger>, Beat, _)| {
            is_false = ledger.as_ref().is_some_and(Ledger::has_false_stamps);
            let mut past = Past::default();
            past.is_claimed = ledger.is_some() && released > 0;
            (ledger, released, pulse, past)
        };
        let decode = |row: &[u8]| codec::decode(row).or_else(|_| codec::decode(row).map(from_format_6)).ok();
        let saved = store.get(Space::Kept, LEDGER_KEY)?.and_then(|row| decode(&row));
        let (ledger, released, pulse, past) = saved.unwrap_or_default();
        let mut records = Self { ledger, released, past, most_memory_bytes, spare: Tape::default() };
        if is_false || damage.iter().any(|(space, span)| *space == Space::Kept && span.overlaps(&all_keys()))
        {
            records.stop(store);
        }
        records.ledger.iter_mut().try_for_each(|it| it.filed.load(store))?;
        Ok((records, pulse))
    }

    /// For the checkpoint that is about to begin.
    pub fn save(&mut self, pulse: Option<&Pulse>, store: &mut dyn Store) {
        self.ledger.iter_mut().for_each(|it| it.filed.save(store));
        if self.is_on() || pulse.is_some() {
            let row = codec::encode(&(&self.ledger, self.released, pulse, &self.past));
            store.write(Space::Kept, LEDGER_KEY, Some(&row));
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
        store.delete_span(Space::Kept, &all_keys());
    }

    #[inline]
    pub fn file(&mut self, open: Beat, (stamp, home): (Stamp, &[u8]), tape: &[u8], store: &mut dyn Store) {
        let Some(ledger) = &mut self.ledger else { return };
        let beat = open.max(stamp.beat).max(self.released + 1);
        *ledger.bytes.entry(beat).or_default() += (size_of::<Place>() + home.len() + tape.len()) as u64;
        ledger.filed.add(
            beat,
            &Row::<InPlace> { stamp, home: home.into(), tape: tape.into() },
            self.most_memory_bytes,
            store,
        );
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

    pub fn release(&mut self, open: Beat, through: Beat, store: &mut dyn Store) {
        let Some(ledger) = self.ledger.as_mut().filter(|_| through > self.released) else { return };
        self.released = through;
        ledger.pass(open, through);
        ledger.ended.retain(|(beat, _)| *beat > through);
        let mut gone = ledger.bytes.extract_if(..=through, |_, _| true).map(|(beat, _)| beat);
        if let Some(first) = gone.by_ref().min() {
            ledger.filed.release(first, through, store);
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.ledger.as_ref().map_or(0, |it| it.filed.memory_bytes)
    }

    pub fn bytes(&self) -> u64 {
        self.ledger.iter().flat_map(|it| it.bytes.values()).sum()
    }

    /// Whether it has released nothing that was filed after this beat.
    pub fn has_all_after(&self, filed_after: Beat) -> bool {
        filed_after >= self.released
    }

    pub fn custody(&self, beat: Beat, pulse_age_ms: u16) -> Custody {
        Custody {
            taken: self.past.is_claimed.then_some(self.released),
            remembers: self.past.remembers(beat),
            pulse_age_ms,
        }
    }

    /// What it can vouch for to a feeder that reads only what is filed after this beat. Each copy comes with its applied stamp.
    pub fn stretches<'a>(
        &self,
        filed_after: Beat,
        copies: impl Iterator<Item = (&'a Span, Stamp, &'a [Overruling])>,
    ) -> Packed<Offer> {
        let Some(Ledger { since, ended, .. }) =
            self.ledger.as_ref().filter(|_| self.has_all_after(filed_after))
        else {
            return Packed::default();
        };
        let present = copies.flat_map(|(span, through, overruled)| {
            since.parts(span).map(move |(span, after)| Offer {
                stretch: Stretch { span, after, through },
                may_grow: true,
                overruled: overruled.to_vec(),
            })
        });
        let ended =
            ended.iter().map(|(_, it)| Offer { stretch: it.clone(), may_grow: false, overruled: Vec::new() });
        let mut all = Vec::from_iter(present.chain(ended));
        all.sort_by(|one, other| one.stretch.span.start.cmp(&other.stretch.span.start));
        all.into()
    }

    /// Reads a page, and the last place that it covers if there may be more.
    pub fn read(&mut self, ask: Box<AskRows>) -> Task<(Packed<Row>, Option<Place>)> {
        self.ledger.as_mut().unwrap_or(&mut Ledger::default()).filed.read(ask)
    }
}

fn stretches<'a>(since: &'a BySpan<Stamp>, span: &'a Span, through: Stamp) -> impl Iterator<Item = Stretch> {
    let kept = since.parts(span).filter(move |(_, after)| *after < through);
    kept.map(move |(span, after)| Stretch { span, after, through })
}
