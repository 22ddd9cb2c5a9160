//! The latest point of each range that is being read. Any point that the driver has already is from before a read that
//! begins now, so that read can leave out its first round.

use std::collections::BTreeMap;

use countersign_types::command::Mark;
use countersign_types::{Millis, RangeId};

use crate::limits::POINT_USED_MS;

/// Each with when it was heard.
#[derive(Default)]
pub struct Points(BTreeMap<RangeId, (u64, Millis)>);

impl Points {
    pub fn note(&mut self, Mark { range, index }: Mark, heard_ms: Millis) {
        self.0.insert(range, (index, heard_ms));
    }

    pub fn recent(&self, range: RangeId, now_ms: Millis) -> Option<Mark> {
        let &(index, heard_ms) = self.0.get(&range)?;
        (now_ms < heard_ms + POINT_USED_MS).then_some(Mark { range, index })
    }

    pub fn drop_old(&mut self, now_ms: Millis) {
        self.0.retain(|_, (_, heard_ms)| now_ms < *heard_ms + POINT_USED_MS);
    }
}
