//! Where each command's time goes. Of a round's steps only the last to end counts, since the command has waited for that one.

use countersign_types::Millis;
use countersign_types::spent::{Phase, Spent, Stopwatch};
use foldhash::HashMap;

use crate::call::Client;

#[derive(Default)]
pub struct Timing {
    /// By the caller's tag.
    watches: HashMap<u64, Stopwatch>,
    /// The host sets this before it gives the driver a request's result.
    pub step: Spent,
}

impl Timing {
    /// Only the commands for which the host calls this are timed.
    pub fn start(&mut self, tag: u64, now_ms: Millis) {
        self.watches.insert(tag, Stopwatch::start(Phase::Queue, now_ms));
    }

    pub fn stop(&mut self, tag: u64, now_ms: Millis) -> Option<Spent> {
        self.watches.remove(&tag).map(|watch| watch.read(now_ms))
    }

    /// For a command that goes on in another driver, after a wait.
    pub fn hand_over(&mut self, tag: u64, other: &mut Self, now_ms: Millis) {
        if let Some(mut watch) = self.watches.remove(&tag) {
            watch.enter(Phase::Queue, now_ms);
            other.watches.insert(tag, watch);
        }
    }

    pub(crate) fn enter(&mut self, clients: &[Client], phase: Phase, now_ms: Millis) {
        for client in clients {
            self.watches.get_mut(&client.tag).into_iter().for_each(|watch| watch.enter(phase, now_ms));
        }
    }

    pub(crate) fn end_round(&mut self, clients: &[Client], now_ms: Millis) {
        for client in clients {
            self.watches.get_mut(&client.tag).into_iter().for_each(|it| it.take_step(&self.step, now_ms));
        }
    }
}
