//! What a node keeps of the feed's past, even when it drops all its records.

use std::collections::BTreeSet;

use countersign_types::Millis;
use countersign_types::feed::Beat;
use serde::{Deserialize, Serialize};

use crate::limits::REMEMBERED_BEATS;

#[derive(Default, Serialize, Deserialize)]
pub struct Past {
    /// An archive has begun since the feed was turned on, and the records are kept for that one.
    pub is_claimed: bool,
    /// When the last archived beat ended, by this node's date.
    pub archived_ms: Option<Millis>,
    /// The latest beats for whose cuts it has listed its copies. A disk that lacks one has been emptied or put back since.
    listed: BTreeSet<Beat>,
}

impl Past {
    /// Returns whether that is news.
    pub fn note_listed(&mut self, beat: Beat) -> bool {
        let is_new = self.listed.insert(beat);
        if self.listed.len() > REMEMBERED_BEATS {
            self.listed.pop_first();
        }
        is_new
    }

    pub fn remembers(&self, beat: Beat) -> bool {
        self.listed.contains(&beat)
            || (self.listed.len() == REMEMBERED_BEATS && Some(&beat) < self.listed.first())
    }
}
