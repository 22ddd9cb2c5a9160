//! The connections that wait for the router's first word of TLS.
//!
//! That takes a signature, which may cost milliseconds. A burst of clients therefore makes a queue that is longer than
//! they will wait. Served in order, each would have given up by the end of its handshake, and would then join the queue
//! again. So while there is a backlog, the newest goes first: those who are served get in, and the backlog shrinks.

use std::collections::VecDeque;

use countersign_types::Millis;

use crate::limits::HELLO_BACKLOG_MS;

/// Slots, and since when each has waited.
#[derive(Default)]
pub struct Hellos(VecDeque<(usize, Millis)>);

impl Hellos {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn join(&mut self, slot: usize, now_ms: Millis) {
        self.0.push_back((slot, now_ms));
    }

    pub fn pop(&mut self, now_ms: Millis) -> Option<usize> {
        let is_backlog = now_ms >= self.0.front()?.1 + HELLO_BACKLOG_MS;
        if is_backlog { self.0.pop_back() } else { self.0.pop_front() }.map(|(slot, _)| slot)
    }

    pub fn retain(&mut self, mut keep: impl FnMut(usize) -> bool) {
        self.0.retain(|&(slot, _)| keep(slot));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A handshake takes 5 ms, and its client needs 50 more to log in. It gives up after 2 s, and comes again.
    /// They first came in the course of 2 s, so they do not give up in step.
    #[test]
    fn a_burst_of_impatient_clients_gets_in_as_fast_as_the_router_can_sign() {
        const CLIENTS: usize = 3_000;
        let mut began_ms: Vec<_> =
            (0..CLIENTS).map(|client| Some(2_000 * client as Millis / CLIENTS as Millis)).collect();
        let mut hellos = Hellos::default();
        began_ms.iter().flatten().enumerate().for_each(|(client, &began_ms)| hellos.join(client, began_ms));
        for now_ms in (2_000..2_000 + 6 * CLIENTS as Millis).step_by(5) {
            let is_over = |began_ms: Option<Millis>| began_ms.is_some_and(|it| now_ms >= it + 2_000);
            hellos.retain(|client| !is_over(began_ms[client]));
            for (client, began_ms) in began_ms.iter_mut().enumerate().filter(|(_, it)| is_over(**it)) {
                *began_ms = Some(now_ms);
                hellos.join(client, now_ms);
            }
            if let Some(client) = hellos.pop(now_ms) {
                began_ms[client].take_if(|began_ms| now_ms + 50 < *began_ms + 2_000);
            }
        }
        assert_eq!(began_ms.iter().flatten().count(), 0);
    }
}
