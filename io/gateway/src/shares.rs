//! Which connections ask for no more than their share of an overloaded router. Those skip the [queue](crate::admission).
//!
//! The queue gives each connection a turn, so a flood on many connections would have nearly all turns, and everyone would
//! lose the same part of their requests. A *client* is one user on one host, however many connections it has.

use std::collections::HashMap;

use countersign_resp::Admission;
use countersign_types::Millis;

use crate::limits::SHARE_HALF_LIFE_MS;

/// Recent input, in bytes. What is refused counts too, or a flood would seem modest as soon as it was refused.
#[derive(Default)]
pub struct Shares {
    by_client: HashMap<u64, u64>,
    by_slot: HashMap<usize, u64>,
    offered: u64,
    /// The sum of the squares of `by_slot`. Divided by `offered`, it is what the connection of an average byte has sent.
    squares: u128,
    admitted: u64,
    /// The part of that which came on [light](Self::is_light) connections of clients that are not modest.
    light: u64,
    halved_ms: Millis,
}

impl Shares {
    pub fn note(&mut self, client: u64, slot: usize, admission: Admission, bytes: u64) {
        if admission == Admission::Admit {
            self.light += if !self.is_modest(client) && self.is_light(slot) { bytes } else { 0 };
            self.admitted += bytes;
        }
        *self.by_client.entry(client).or_default() += bytes;
        let own = self.by_slot.entry(slot).or_default();
        self.squares += u128::from(bytes) * u128::from(2 * *own + bytes);
        *own += bytes;
        self.offered += bytes;
    }

    pub fn may_skip(&self, client: u64, slot: usize) -> bool {
        self.is_modest(client) || self.is_light(slot)
    }

    /// All such clients together take at most half of what is served.
    fn is_modest(&self, client: u64) -> bool {
        2 * self.by_client.len() as u64 * self.by_client.get(&client).unwrap_or(&0) < self.admitted
    }

    /// Programs may share a user and a host. So a connection that sends under half as much as the busy ones also skips the
    /// queue, until such connections have a third of what is served.
    fn is_light(&self, slot: usize) -> bool {
        let own = *self.by_slot.get(&slot).unwrap_or(&0);
        2 * u128::from(own) * u128::from(self.offered) < self.squares && 3 * self.light < self.admitted
    }

    /// Lets the past fade.
    pub fn tick(&mut self, now_ms: Millis) {
        if now_ms < self.halved_ms + SHARE_HALF_LIFE_MS {
            return;
        }
        self.halved_ms = now_ms;
        let halve = |bytes: &mut u64| {
            *bytes /= 2;
            *bytes > 0
        };
        self.by_client.retain(|_, bytes| halve(bytes));
        self.by_slot.retain(|_, bytes| halve(bytes));
        self.squares /= 4;
        _ = [&mut self.offered, &mut self.admitted, &mut self.light].map(halve);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Client 0 sends 1,000 bytes on each of 1,000 connections, and a third of that is served.
    fn flooded() -> Shares {
        let mut shares = Shares::default();
        for admission in [Admission::Refuse, Admission::Refuse, Admission::Admit] {
            (0..1_000).for_each(|slot| shares.note(0, slot, admission, 666));
        }
        shares.tick(SHARE_HALF_LIFE_MS);
        shares
    }

    /// How much gets past the queue, if these connections send for as long as any does.
    fn skipped(client: impl Fn(usize) -> u64, connections: usize) -> u64 {
        let (mut shares, mut bytes) = (flooded(), 0);
        for slot in (1_000..1_000 + connections).cycle().take(100_000) {
            if shares.may_skip(client(slot), slot) {
                shares.note(client(slot), slot, Admission::Admit, 10);
                bytes += 10;
            }
        }
        bytes
    }

    #[test]
    fn a_flood_waits_and_another_client_has_its_share_on_one_connection() {
        assert!(!flooded().may_skip(0, 7));
        assert!((100_000..150_000).contains(&skipped(|_| 1, 1)));
    }

    #[test]
    fn a_light_connection_of_the_flooding_client_skips_the_queue() {
        assert!((450..=500).contains(&skipped(|_| 0, 1)));
    }

    #[test]
    fn no_number_of_connections_or_clients_takes_all_turns() {
        assert!(skipped(|_| 0, 50_000) < 200_000);
        assert!(skipped(|slot| slot as u64, 100) < 400_000);
    }
}
