//! How long commands that hold no lock may queue before they are refused.
//!
//! Callers that wait for their replies make a queue level off, and are not refused unless it takes [`WAITING_PARTS`] of their
//! time. If more come than are served, that limit falls by the same factor, so that those served are not all late and the rest hear
//! soon. Past [`BRISK_OVERLOAD`] it rises again. Callers are then mostly sending again what was refused, and a slower refusal is the
//! only thing that keeps them from taking the router's whole processor.

use countersign_types::Millis;

use crate::call::Client;
use crate::limits::{BRISK_OVERLOAD, WAITING_PARTS, WAITS_FADE};

/// Recent counts.
#[derive(Default)]
pub struct Waits {
    served: f32,
    refused: f32,
}

impl Waits {
    pub fn note_result(&mut self, is_served: bool) {
        self.served += f32::from(is_served);
    }

    /// For the first of a queue, which joined it at `since_ms`. It counts as refused if the answer is yes.
    pub fn refuses(&mut self, client: &Client, since_ms: Millis, now_ms: Millis) -> bool {
        let overload = 1.0 + self.refused / (self.served + 1.0);
        let factor = (1.0 / overload).max((overload / BRISK_OVERLOAD).powi(2) / BRISK_OVERLOAD);
        let limit_ms = (client.patience_ms as f32 * (WAITING_PARTS * factor).min(0.5)) as Millis;
        let refuses = now_ms >= since_ms.saturating_add(limit_ms) || !client.may_begin(now_ms);
        self.refused += f32::from(refuses);
        refuses
    }

    pub fn review(&mut self) {
        self.served *= WAITS_FADE;
        self.refused *= WAITS_FADE;
    }
}
