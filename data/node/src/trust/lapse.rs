//! When the routers' and operators' keys and rights that an amendment has taken away stop counting on this node.
//!
//! Copies learn of an amendment at different moments, and a leader that is late still logs what the old keys have
//! sealed. So they count for a little longer. Nothing but speed rests on how long: see [`super::seconds`].

use std::collections::VecDeque;

use countersign_types::Millis;

use crate::limits::LAPSE_MS;

#[derive(Default)]
pub struct Lapse {
    /// The charter of the log that the node had saved when it started.
    pub at_start: u32,
    newest: u32,
    /// The charters that this process has gone by before that one, oldest first, each with the time when it lapses.
    earlier: VecDeque<(u32, Millis)>,
}

impl Lapse {
    pub fn new(at_start: u32, charter: u32) -> Self {
        Self { at_start, newest: charter, earlier: VecDeque::new() }
    }

    /// Takes the number of the node's charter, and returns the one before if that has changed.
    pub fn follow(&mut self, charter: u32, now_ms: Millis) -> Option<u32> {
        while self.earlier.pop_front_if(|(_, until_ms)| *until_ms <= now_ms).is_some() {}
        let replaced = Some(std::mem::replace(&mut self.newest, charter)).filter(|&newest| newest != charter);
        self.earlier.extend(replaced.map(|number| (number, now_ms + LAPSE_MS)));
        replaced
    }

    /// The oldest charter before today's that still counts.
    pub fn oldest(&self, now_ms: Millis) -> Option<u32> {
        self.earlier.iter().find(|(_, until_ms)| now_ms < *until_ms).map(|(number, _)| *number)
    }
}
