//! The latest point of each range that is being read. Any point that the driver has already is from before a read that
//! begins now, so that read can leave out its first round.

use std::collections::BTreeMap;

use countersign_types::command::Mark;
use countersign_types::{Millis, RangeId};

use crate::limits::{POINT_RENEWED_MS, POINT_USED_MS};

struct Known {
    index: u64,
    heard_ms: Millis,
    is_renewing: bool,
}

#[derive(Default)]
pub struct Points(BTreeMap<RangeId, Known>);

impl Points {
    pub fn note(&mut self, Mark { range, index }: Mark, heard_ms: Millis) {
        self.0.insert(range, Known { index, heard_ms, is_renewing: false });
    }

    /// A recent one, and whether the caller is to ask for the next.
    pub fn take(&mut self, range: RangeId, now_ms: Millis) -> Option<(Mark, bool)> {
        let known = self.0.get_mut(&range).filter(|it| now_ms < it.heard_ms + POINT_USED_MS)?;
        let is_due =
            now_ms >= known.heard_ms + POINT_RENEWED_MS && !std::mem::replace(&mut known.is_renewing, true);
        Some((Mark { range, index: known.index }, is_due))
    }

    pub fn drop_old(&mut self, now_ms: Millis) {
        self.0.retain(|_, it| now_ms < it.heard_ms + POINT_USED_MS);
    }
}
