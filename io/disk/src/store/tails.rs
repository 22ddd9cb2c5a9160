//! The last rows of spans that clients list backwards within one tag, such as an account's latest records.
//!
//! Those rows lie in many runs, so a listing would read a block of each. A *tail* has all the rows from some key up to
//! the span's end. It is one row of the [cache](super::cache), under its tag, and writes keep it current.
//!
//! ```text
//! epoch (8)  then, each after its length (2):  first key covered  end  key  value  key  value ...  highest first
//! ```

use std::iter;

use countersign_types::disk::{Space, Visit};
use countersign_types::{Bytes, Span, keys};

use super::cache::RowCache;
use super::key::Key;
use super::table::Probe;

/// A write copies the tail that it changes.
const MOST_BYTES: usize = 16 << 10;
/// A tail with fewer rows keeps its lowest when it gets another.
const LEAST_ROWS: usize = 16;

type Pair<'a> = [&'a [u8]; 2];

/// The cache takes no row of this space, so tails have it to themselves.
fn key_of(tag: &[u8]) -> Key<'_> {
    Key::new(Space::Kept, tag)
}

fn push(bytes: &mut Vec<u8>, parts: [&[u8]; 2]) {
    for part in parts {
        bytes.extend_from_slice(&(part.len() as u16).to_le_bytes());
        bytes.extend_from_slice(part);
    }
}

fn pairs(mut rest: &[u8]) -> impl Iterator<Item = [&[u8]; 2]> + Clone {
    let mut part = move || {
        let (length, after) = rest.split_first_chunk()?;
        let part;
        (part, rest) = after.split_at_checked(u16::from_le_bytes(*length).into())?;
        Some(part)
    };
    iter::from_fn(move || Some([part()?, part()?]))
}

/// A tail that is being made of the rows that a listing visits.
pub struct Gathered {
    /// All its rows are here.
    pub span: Span,
    rows: Vec<u8>,
    last_at: usize,
    is_cut: bool,
}

impl Gathered {
    /// `None` unless such a listing can have a tail.
    pub fn of(space: Space, span: &Span, reverse: bool) -> Option<Self> {
        let is_short = span.start.len() + span.end.as_ref()?.len() < MOST_BYTES;
        (space == Space::Data && reverse && is_short && !span.is_empty()).then(|| Probe::of_tag(span))??;
        Some(Self { span: span.clone(), rows: Vec::new(), last_at: 0, is_cut: false })
    }

    fn add(&mut self, row @ [key, value]: [&[u8]; 2]) {
        self.is_cut |= self.rows.len() + key.len() + value.len() > MOST_BYTES;
        if !self.is_cut {
            self.rows.reserve(if self.rows.is_empty() { MOST_BYTES / 4 } else { 0 });
            self.last_at = self.rows.len();
            push(&mut self.rows, row);
        }
    }

    /// Takes the listing's next row on its way to `visit`.
    pub fn pass(&mut self, key: &[u8], value: Option<&[u8]>, visit: Visit<'_>) -> bool {
        value.into_iter().for_each(|value| self.add([key, value]));
        let goes_on = visit(key, value);
        self.is_cut |= !goes_on;
        goes_on
    }

    /// Call this once the listing has ended without an error.
    pub fn finish(mut self) -> Option<Self> {
        if self.is_cut {
            self.span.start = Bytes::copy_from_slice(pairs(&self.rows[self.last_at..]).next()?[0]);
        }
        Some(self)
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.rows.capacity()
    }
}

#[derive(Default)]
pub struct Tails {
    /// Tails from before it last rose are void.
    pub epoch: u64,
    /// Until there is one, writes do not look for any.
    has_any: bool,
}

impl Tails {
    pub fn clear(&mut self) {
        *self = Self { epoch: self.epoch + 1, has_any: false };
    }

    /// The bounds of a tail, and then its rows.
    fn open<'a>(
        &self,
        stored: &'a [u8],
    ) -> Option<(Pair<'a>, impl Iterator<Item = Pair<'a>> + Clone + use<'a>)> {
        let mut pairs = pairs(stored.strip_prefix(&self.epoch.to_le_bytes())?);
        Some((pairs.next()?, pairs))
    }

    /// Visits the rows that a tail has of the listing. If that must go on, they are gathered, and this returns the rest
    /// of its span.
    pub fn list(&self, cache: &mut RowCache, listing: &mut Gathered, visit: Visit<'_>) -> Option<Span> {
        let span = listing.span.clone();
        let stored = cache.find(key_of(keys::group(&span.start))).and_then(|slot| cache.value(slot)?);
        let tail =
            stored.and_then(|it| self.open(it)).filter(|([_, end], _)| Some(*end) == span.end.as_deref());
        let Some(([from, _], rows)) = tail else { return Some(span) };
        let mut within = rows.clone().take_while(|[key, _]| **key >= *span.start);
        if !within.all(|[key, value]| visit(key, Some(value))) || *from <= *span.start {
            return None;
        }
        rows.for_each(|row| listing.add(row));
        Some(Span { end: Some(Bytes::copy_from_slice(from)), ..span })
    }

    /// It must be as the store is now, or be [told](Self::note_write) of the writes since.
    pub fn keep(&mut self, cache: &mut RowCache, Gathered { span, rows, .. }: &Gathered) {
        let end = span.end.as_deref().unwrap_or_default();
        let mut stored =
            Vec::with_capacity(size_of::<[u64; 2]>() + span.start.len() + end.len() + rows.len());
        stored.extend_from_slice(&self.epoch.to_le_bytes());
        push(&mut stored, [&span.start, end]);
        stored.extend_from_slice(rows);
        cache.admit(key_of(keys::group(&span.start)), Some(&stored));
        self.has_any = true;
    }

    #[inline]
    pub fn note_write(&mut self, cache: &mut RowCache, key: Key<'_>, value: Option<&[u8]>) {
        if self.has_any && key.space == Space::Data {
            self.change(cache, key.bytes, value);
        }
    }

    fn change(&mut self, cache: &mut RowCache, key: &[u8], value: Option<&[u8]>) -> Option<()> {
        let place = key_of(keys::tag(key)?);
        let ([from, end], rows) =
            self.open(cache.peek(place)?).filter(|([from, end], _)| (*from..*end).contains(&key))?;
        let span = Span { start: Bytes::copy_from_slice(from), end: Some(Bytes::copy_from_slice(end)) };
        let mut changed = Gathered { span, rows: Vec::new(), last_at: 0, is_cut: false };
        let most = rows.clone().count().max(LEAST_ROWS);
        let (above, below) =
            (rows.clone().take_while(|[it, _]| *it > key), rows.skip_while(|[it, _]| *it >= key));
        for (at, row) in above.chain(value.map(|value| [key, value])).chain(below).enumerate() {
            changed.is_cut |= at == most;
            changed.add(row);
        }
        cache.forget(place);
        changed.finish().map(|changed| self.keep(cache, &changed))
    }
}
