//! Makes the store hold exactly what one piece of an image holds.
//!
//! The piece is small, but the store may have any number of older rows and tombstones in the same span. So a
//! task works out the differences, a bounded stretch at a time, and the event loop only writes them. Nothing
//! else writes to the span meanwhile, since a copy that lacks data applies no entries.

use std::collections::VecDeque;

use countersign_kv as kv;
use countersign_types::disk::{DiskError, Rows, Space, Store};
use countersign_types::dispute::GivenUp;
use countersign_types::wire::image::Item;
use countersign_types::wire::replica::Cursor;
use countersign_types::{Bytes, Span, codec};

use crate::action::Actions;
use crate::limits::*;
use crate::storage::walk;
use crate::work::budget::{Budgets, Class, WRITE_WORK, bytes_work};

/// Rows that go where the store has nothing are written in one batch, at about this part of the cost.
const BATCH_DISCOUNT: usize = 8;
/// A stretch may cross this many tombstones for each row that it may write.
const TOMBSTONES_PER_ROW: usize = 32;

/// Keys and values, in order.
type Wanted = VecDeque<(Bytes, Bytes)>;

/// The part of a piece that is not in the store yet.
pub struct Install {
    /// The items of each piece, until the first task decodes them.
    packed: Vec<Vec<u8>>,
    /// Each span with the rows that it should hold.
    spans: VecDeque<(Space, Span, Wanted)>,
    /// Where the next piece begins.
    pub until: Option<Cursor>,
}

/// What to write to one stretch of keys.
pub struct Difference {
    space: Space,
    span: Span,
    stale: Vec<Bytes>,
    /// What the store holds where it is to hold something else, or nothing.
    replaced: Vec<(Bytes, Bytes)>,
    rows: Vec<(Bytes, Bytes)>,
    work: usize,
}

impl Install {
    pub fn new(bounds: &Span, from: &Cursor, until: Option<Cursor>, packed: Vec<Vec<u8>>) -> Self {
        let spans = walk::spans(bounds, from, until.as_ref());
        let spans = spans.map(|(space, span)| (space, span, VecDeque::new())).collect();
        Self { packed, spans, until }
    }

    pub fn is_done(&self) -> bool {
        self.spans.is_empty()
    }

    /// Takes off the next stretch, which has about `rows_max` rows to write. `None` if the piece is malformed.
    pub fn next(
        &mut self,
        rows: &mut dyn Rows,
        rows_max: usize,
    ) -> Result<Option<Vec<Difference>>, DiskError> {
        if std::mem::take(&mut self.packed).into_iter().any(|packed| self.decode(&packed.into()).is_none()) {
            return Ok(None);
        }
        let mut differences = Vec::<Difference>::new();
        while differences.iter().map(|difference| difference.work).sum::<usize>() < rows_max
            && let Some((space, span, wanted)) = self.spans.front_mut()
        {
            let difference = compare(rows, *space, span, wanted, rows_max)?;
            let rest = difference.span.end.clone().filter(|end| span.ends_after(end));
            differences.push(difference);
            if let Some(start) = rest {
                span.start = start;
                break;
            }
            self.spans.pop_front();
        }
        Ok(Some(differences))
    }

    fn decode(&mut self, packed: &Bytes) -> Option<()> {
        let items = codec::decode_each::<Item>(packed).ok()?;
        for Item { space, key, value } in items {
            let (.., wanted) =
                self.spans.iter_mut().find(|(of, span, _)| *of == space && span.contains(key))?;
            if key.len() > kv::MAX_STORED_KEY_BYTES || wanted.back().is_some_and(|(last, _)| **last >= *key) {
                return None;
            }
            wanted.push_back((packed.slice_ref(key), packed.slice_ref(value)));
        }
        Some(())
    }
}

/// Compares the front of `span` with the rows that are `wanted` there, and takes those off.
fn compare(
    rows: &mut dyn Rows,
    space: Space,
    span: &Span,
    wanted: &mut Wanted,
    rows_max: usize,
) -> Result<Difference, DiskError> {
    let before = |end: Option<Bytes>| Span { start: span.start.clone(), end };
    let first = |count: usize| before(wanted.get(count).map(|(key, _)| key.clone()));
    let mut span = span.intersection(&first(BATCH_DISCOUNT * rows_max));
    let (mut replaced, mut unchanged, mut weight, mut stop) = (Vec::new(), Vec::new(), 0, None);
    let mut replaced_bytes = 0;
    rows.scan(space, &span, false, &mut |key, held| {
        if weight >= TOMBSTONES_PER_ROW * rows_max || replaced_bytes >= WALK_BYTES {
            stop = Some(Bytes::copy_from_slice(key));
            return false;
        }
        weight += if held.is_some() { TOMBSTONES_PER_ROW } else { 1 };
        match (held, wanted.binary_search_by(|(wanted, _)| wanted[..].cmp(key))) {
            (Some(held), Ok(at)) if wanted[at].1 == held => unchanged.push(at),
            (Some(held), found) => {
                replaced_bytes += held.len();
                replaced.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(held), found.is_err()));
            }
            (None, _) => {}
        }
        true
    })?;
    // Lookups read other parts of a table than scans do, and either may have been altered.
    for at in std::mem::take(&mut unchanged) {
        let (key, value) = &wanted[at];
        match rows.get(space, key)? {
            Some(found) if found == *value => unchanged.push(at),
            found => replaced.extend(found.map(|found| (key.clone(), found, false))),
        }
    }
    let is_vacant = weight == 0;
    if !is_vacant {
        span = span.intersection(&before(stop)).intersection(&first(rows_max));
        replaced.retain(|(key, ..)| span.ends_after(key));
    }
    let stale: Vec<_> =
        replaced.iter().filter(|(.., is_stale)| *is_stale).map(|(key, ..)| key.clone()).collect();
    let replaced = replaced.into_iter().map(|(key, held, _)| (key, held)).collect();
    let within = wanted.drain(..wanted.partition_point(|(key, _)| span.ends_after(key))).enumerate();
    let rows: Vec<_> =
        within.filter(|(at, _)| unchanged.binary_search(at).is_err()).map(|(_, row)| row).collect();
    let bytes = rows.iter().map(|(key, value)| key.len() + value.len()).sum();
    let writes = stale.len() + rows.len().div_ceil(if is_vacant { BATCH_DISCOUNT } else { 1 });
    Ok(Difference { space, span, stale, replaced, rows, work: writes * WRITE_WORK + bytes_work(bytes) })
}

impl Difference {
    /// Leaves the `spared` rows as they are, and gives up what it replaces.
    pub fn write(mut self, spared: &[Cursor], store: &mut dyn Store, budgets: &Budgets, out: &mut Actions) {
        let space = self.space;
        let is_replaced = |key: &Bytes| spared.iter().all(|row| (row.space, &row.key) != (space, key));
        self.rows.retain(|(key, _)| is_replaced(key));
        self.stale.retain(is_replaced);
        let replaced = self.replaced.into_iter().filter(|(key, _)| is_replaced(key));
        out.given_up.extend(replaced.map(|(key, held)| GivenUp::Row(Cursor { space, key }, held)));
        budgets.charge(Class::Upkeep, self.work);
        store.write_sorted(self.space, &countersign_types::disk::lent(&self.rows));
        self.stale.iter().for_each(|key| store.write(self.space, key, None));
    }
}
