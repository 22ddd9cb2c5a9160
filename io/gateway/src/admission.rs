//! Admission: the queue in which connections wait to be read, and when a wait has been too long.
//!
//! Work that cannot start yet is left in its socket, where it costs the router nothing. Connections with input
//! take turns, a share each, so a client's own backlog holds up only that client: a bulk load is paced by TCP,
//! and never refused. What counts is how long a connection waits for the *others*.
//!
//! Clients that wait for their replies make that wait level off by themselves. Clients that send regardless
//! make it grow, and at [`MAX_QUEUE_WAIT_MS`] all that the first in the queue has sent is refused.
//!
//! A fixed limit would then make every admitted command wait that long. So the limit is scaled by the part
//! of the input that is admitted: at ten times the load, it is a tenth. This cannot trap clients that wait for
//! their replies. If they would wait `D` unrefused, a limit of `L` admits `L / D` of what they send, so the
//! next limit is `L * MAX_QUEUE_WAIT_MS / D`. For any `D` under the maximum it grows until nothing is refused.

use crate::limits::{HALF_LIFE_MS, MAX_QUEUE_WAIT_MS, MIN_QUEUE_WAIT_MS};
use crate::shares::Shares;
use std::collections::VecDeque;

use countersign_resp::Admission;
use countersign_types::Millis;

/// A connection's slot, and when it joined the queue.
#[derive(Clone, Copy)]
pub struct Waiter {
    pub slot: usize,
    pub since_ms: Millis,
}

#[derive(Default)]
pub struct AdmissionQueue {
    waiters: VecDeque<Waiter>,
    admitted_bytes: u64,
    refused_bytes: u64,
    halved_ms: Millis,
    /// Kept only while connections wait.
    pub shares: Shares,
}

impl AdmissionQueue {
    pub fn len(&self) -> usize {
        self.waiters.len()
    }

    pub fn is_empty(&self) -> bool {
        self.waiters.is_empty()
    }

    pub fn join(&mut self, slot: usize, now_ms: Millis) {
        self.waiters.push_back(Waiter { slot, since_ms: now_ms });
    }

    /// The slot that has so many `ahead` of it.
    pub fn peek(&self, ahead: usize) -> Option<usize> {
        self.waiters.get(ahead).map(|waiter| waiter.slot)
    }

    pub fn pop(&mut self) -> Option<Waiter> {
        self.waiters.pop_front()
    }

    /// The first that has time left to be served. Any before it are waiting for a router that is behind with its refusals.
    pub fn pop_timely(&mut self, now_ms: Millis) -> Option<Waiter> {
        self.waiters
            .remove(self.waiters.partition_point(|waiter| waiter.since_ms + MAX_QUEUE_WAIT_MS < now_ms))
    }

    /// How long the first has waited.
    pub fn wait_ms(&self, now_ms: Millis) -> Millis {
        self.waiters.front().map_or(0, |waiter| now_ms - waiter.since_ms)
    }

    /// Whether the first is to be refused.
    pub fn is_overdue(&self, now_ms: Millis) -> bool {
        let limit_ms =
            MAX_QUEUE_WAIT_MS * (self.admitted_bytes + 1) / (self.admitted_bytes + self.refused_bytes + 1);
        self.wait_ms(now_ms) >= limit_ms.max(MIN_QUEUE_WAIT_MS)
    }

    pub fn note(&mut self, admission: Admission, bytes: usize) {
        match admission {
            Admission::Admit => self.admitted_bytes += bytes as u64,
            Admission::Refuse => self.refused_bytes += bytes as u64,
        }
    }

    /// Lets the past fade.
    pub fn tick(&mut self, now_ms: Millis) {
        if now_ms >= self.halved_ms + HALF_LIFE_MS {
            self.halved_ms = now_ms;
            self.admitted_bytes /= 2;
            self.refused_bytes /= 2;
        }
        self.shares.tick(now_ms);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLIENTS: usize = 1_000;
    const SERVED_PER_MS: usize = 100;

    /// What came of a stretch of time.
    #[derive(Debug, Default)]
    struct Tally {
        served: usize,
        refused: usize,
        longest_wait_ms: Millis,
    }

    /// A queue in front of a cluster that serves at a fixed rate. A command is one byte.
    struct Model {
        admission: AdmissionQueue,
        unread: Vec<usize>,
        credit: isize,
        now_ms: Millis,
    }

    impl Model {
        fn new() -> Self {
            Self { admission: AdmissionQueue::default(), unread: vec![0; CLIENTS], credit: 0, now_ms: 0 }
        }

        /// Each millisecond, `send` is given a client's unread commands and says how many more it sends.
        fn run(&mut self, duration_ms: Millis, mut send: impl FnMut(usize) -> usize) -> Tally {
            let mut tally = Tally::default();
            for _ in 0..duration_ms {
                self.now_ms += 1;
                self.admission.tick(self.now_ms);
                for (slot, unread) in self.unread.iter_mut().enumerate() {
                    let sent = send(*unread);
                    if *unread == 0 && sent > 0 {
                        self.admission.join(slot, self.now_ms);
                    }
                    *unread += sent;
                }
                while self.admission.is_overdue(self.now_ms) {
                    tally.refused += self.take(Admission::Refuse);
                }
                self.credit = self.credit.min(0) + SERVED_PER_MS as isize;
                while self.credit > 0 && !self.admission.is_empty() {
                    tally.longest_wait_ms = tally.longest_wait_ms.max(self.admission.wait_ms(self.now_ms));
                    let count = self.take(Admission::Admit);
                    self.credit -= count as isize;
                    tally.served += count;
                }
            }
            tally
        }

        fn take(&mut self, admission: Admission) -> usize {
            let count = std::mem::take(&mut self.unread[self.admission.pop().unwrap().slot]);
            self.admission.note(admission, count);
            count
        }
    }

    fn tenfold(_: usize) -> usize {
        10 * SERVED_PER_MS / CLIENTS
    }

    /// Together the clients keep 800 ms of work unanswered.
    fn closed_loop(unread: usize) -> usize {
        if unread == 0 { 800 * SERVED_PER_MS / CLIENTS } else { 0 }
    }

    #[test]
    fn at_ten_times_the_load_the_admitted_wait_little_and_goodput_holds() {
        let mut model = Model::new();
        model.run(3_000, tenfold);
        let tally = model.run(2_000, tenfold);
        assert!(tally.served.abs_diff(2_000 * SERVED_PER_MS) < 2_000, "{tally:?}");
        assert!(tally.longest_wait_ms < MAX_QUEUE_WAIT_MS / 6, "{tally:?}");
    }

    #[test]
    fn clients_that_wait_for_replies_are_not_refused_even_after_an_overload() {
        let mut model = Model::new();
        assert_eq!(model.run(3_000, closed_loop).refused, 0);
        assert!(model.run(3_000, tenfold).refused > 0);
        model.run(6_000, closed_loop);
        assert_eq!(model.run(3_000, closed_loop).refused, 0);
    }
}
