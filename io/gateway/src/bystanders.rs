//! Keeps a full node from holding up the connections that send it nothing.
//!
//! While nodes are full, input waits in the [queue](crate::admission). Nothing shows where unread commands will go, but a
//! connection's last ones are a good guide. So one that has not lately *pressed* on a busy node skips the queue. If the guess is
//! wrong, that costs one read, after which it waits with the others.

use std::time::Duration;

use countersign_types::Millis;

use crate::limits::{BRISK_READING_TIME, FULL_LATELY_MS, PRESSED_LATELY_MS, READING_TIME_PER_TURN};

/// Until when one connection counts as pressing.
#[derive(Default)]
pub struct Pressing(Millis);

impl Pressing {
    pub fn note(&mut self, now_ms: Millis) {
        self.0 = now_ms + PRESSED_LATELY_MS;
    }

    /// Refused input goes to no node, and so does not show that the connection has stopped.
    pub fn note_refusal(&mut self, now_ms: Millis) {
        if now_ms < self.0 {
            self.note(now_ms);
        }
    }
}

#[derive(Default)]
pub struct Bystanders {
    /// A queue that stands for any other reason is the router's own, and then nobody is a bystander.
    full_until_ms: Millis,
    served_until_ms: Millis,
}

impl Bystanders {
    pub fn note_full(&mut self, now_ms: Millis) {
        self.full_until_ms = now_ms + FULL_LATELY_MS;
    }

    pub fn include(&self, connection: &Pressing, now_ms: Millis) -> bool {
        now_ms < self.full_until_ms && now_ms >= connection.0
    }

    pub fn note_served(&mut self, now_ms: Millis) {
        self.served_until_ms = now_ms + FULL_LATELY_MS;
    }

    /// For each kind of reading of the others. A bystander's request waits for a turn to end, and so does its reply.
    pub fn reading_time(&self, now_ms: Millis) -> Duration {
        if now_ms < self.served_until_ms { BRISK_READING_TIME } else { READING_TIME_PER_TURN }
    }
}
