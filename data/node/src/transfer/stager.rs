//! Writes an image's rows straight into tables that nothing reads yet, so that the event loop never handles them.

use countersign_kv as kv;
use countersign_types::disk::{DiskError, Rows, Space, Staged};
use countersign_types::wire::image::Item;
use countersign_types::wire::replica::Cursor;
use countersign_types::{Bytes, Span, codec};

use crate::storage::walk;

/// The node keeps its locks in memory, so it must see them written. They are the last of an image's rows.
pub const FIRST_UNSTAGED: Cursor = Cursor { space: Space::Locks, key: Bytes::new() };

pub struct Stager {
    pub staged: Box<dyn Staged>,
    /// The items that it has left to be installed.
    pub locks: Vec<u8>,
    /// The spans in which rows may yet come, the nearest last.
    spans: Vec<(Space, Span)>,
    last_key: Option<Vec<u8>>,
}

/// The spans whose rows are staged.
pub fn spans(bounds: &Span) -> Vec<(Space, Span)> {
    walk::spans(bounds, &Cursor::START, Some(&FIRST_UNSTAGED)).collect()
}

/// The spans whose tombstones must be deleted before tables are linked there. `None` if any has a row, which would not be kept
/// for the grace time.
pub fn litter(rows: &mut dyn Rows, bounds: &Span) -> Result<Option<Vec<(Space, Span)>>, DiskError> {
    let mut littered = Vec::new();
    for (space, span) in spans(bounds) {
        let (mut has_tombstone, mut has_row) = (false, false);
        rows.scan(space, &span, false, &mut |_, value| {
            (has_tombstone, has_row) = (true, value.is_some());
            !has_row
        })?;
        if has_row {
            return Ok(None);
        }
        littered.extend(has_tombstone.then_some((space, span)));
    }
    Ok(Some(littered))
}

impl Stager {
    pub fn new(staged: Box<dyn Staged>, bounds: &Span) -> Self {
        let mut spans = Vec::from_iter(walk::spans(bounds, &Cursor::START, None));
        spans.reverse();
        Self { staged, locks: Vec::new(), spans, last_key: None }
    }

    /// Returns whether the items are well formed, lie before `until`, and have found room on the disk.
    pub fn add(&mut self, mut items: &[u8], until: Option<&Cursor>) -> Result<bool, DiskError> {
        let mut last = None;
        while !items.is_empty() {
            let Some(item @ Item { space, key, value }) = codec::take(&mut items) else { return Ok(false) };
            while self.spans.pop_if(|(of, _)| *of < space).is_some() {
                (last, self.last_key) = (None, None);
            }
            let Some((_, span)) = self.spans.last().filter(|(of, _)| *of == space) else { return Ok(false) };
            let follows =
                last.replace(key).or(self.last_key.as_deref()).map_or(*span.start <= *key, |it| it < key);
            if !follows || !span.ends_after(key) || key.len() > kv::MAX_STORED_KEY_BYTES {
                return Ok(false);
            }
            if space >= FIRST_UNSTAGED.space {
                codec::encode_into(&item, &mut self.locks);
            } else if !self.staged.add(space, key, value)? {
                return Ok(false);
            }
        }
        let Some((key, (space, _))) = last.zip(self.spans.last()) else { return Ok(true) };
        self.last_key = Some(key.into());
        Ok(until.is_none_or(|until| (*space, key) < (until.space, &until.key[..])))
    }
}
