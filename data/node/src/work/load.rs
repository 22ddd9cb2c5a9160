//! The one measure of how busy clients keep the node.
//!
//! Near its peak a node has little to spare, and background work at its full rate would leave clients queueing.
//! A rate of requests cannot show that, as machines differ, and nor can busy time, which background work itself
//! fills. What shows it is the length of the queue: how many requests gather for one turn.

use countersign_types::Millis;

use crate::limits::*;

#[derive(Default)]
pub struct Load {
    /// When the last turn ended, and the requests served by then.
    turn_ended: Millis,
    served: u64,
    window_began: Millis,
    /// Each of the window's turns' requests, times the time that they had to gather.
    request_ms: u64,
    /// Of [`LOAD_PARTS`], those that clients need, as of the last whole window. One is always left.
    pub parts: u64,
}

impl Load {
    /// `served` counts all the requests that the node has ever served. Work that `is_starting` would lengthen the
    /// queue at once, so where there is one already, it starts slowly.
    pub fn note_turn(&mut self, now: Millis, served: u64, is_starting: bool) {
        let requests = served - std::mem::replace(&mut self.served, served);
        self.request_ms += requests * (now - std::mem::replace(&mut self.turn_ended, now));
        let elapsed = now - self.window_began;
        if elapsed >= LOAD_WINDOW_MS {
            let queue = std::mem::take(&mut self.request_ms) / elapsed;
            let parts = if is_starting && queue >= SHORT_QUEUE_REQUESTS / 2 {
                LOAD_PARTS
            } else {
                queue.saturating_sub(SHORT_QUEUE_REQUESTS) / QUEUE_STEP_REQUESTS
            };
            // One calm window is no reason to go back to full speed.
            self.parts = parts.min(LOAD_PARTS - 1).max(self.parts.saturating_sub(1));
            self.window_began = now;
        }
    }
}
