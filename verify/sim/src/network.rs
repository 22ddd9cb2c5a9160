//! What becomes of a message on its way.

use std::collections::{BTreeMap, BTreeSet};

use countersign_types::wire::client::ClientMessage;
use countersign_types::{Message, ProcessId};
use rand::RngExt;

use crate::{Micros, Random};

/// Messages overtake each other even with no fault set, since each draws its own latency.
#[derive(Default)]
pub struct Network {
    /// Senders and receivers between which nothing passes.
    pub cuts: BTreeSet<(ProcessId, ProcessId)>,
    /// Whether a sender is told when its message meets a cut.
    pub cuts_are_noticed: bool,
    pub loss_percent: u32,
    pub repeat_percent: u32,
    /// The share of messages that are held up, and for how long at most.
    pub late_percent: u32,
    pub lateness: Micros,
    /// When the last envelopes arrive that each sender has sent each receiver.
    pub envelopes_due: BTreeMap<(ProcessId, ProcessId), Micros>,
}

impl Network {
    /// Cuts what `side` sends to `others`, or what it is sent by them, or both.
    pub fn cut(&mut self, side: &[ProcessId], others: &[ProcessId], outward: bool, inward: bool) {
        for &other in others.iter().filter(|other| !side.contains(other)) {
            for &one in side {
                self.cuts.extend(outward.then_some((one, other)));
                self.cuts.extend(inward.then_some((other, one)));
            }
        }
    }

    /// How many times the message arrives.
    pub fn arrivals(&self, random: &mut Random, message: &Message) -> usize {
        // A router counts on each attempt arriving at most once, as it does on a real link: a refusal would
        // not mean "nothing was written" if a second copy of the attempt could still come.
        let is_attempt =
            matches!(message, Message::Client(ClientMessage::Requests { .. } | ClientMessage::Writes { .. }));
        if happens(random, self.loss_percent) {
            0
        } else {
            1 + usize::from(!is_attempt && happens(random, self.repeat_percent))
        }
    }

    /// When envelopes arrive that would at `time`. They pass others only while messages are being held up.
    pub fn in_order(&mut self, link: (ProcessId, ProcessId), time: Micros) -> Micros {
        if self.late_percent > 0 {
            return time;
        }
        *self.envelopes_due.entry(link).and_modify(|due| *due = time.max(*due)).or_insert(time)
    }

    pub fn delay(&self, random: &mut Random, latency: Micros) -> Micros {
        let longest = latency + if happens(random, self.late_percent) { self.lateness } else { 0 };
        random.random_range(latency / 4..=longest)
    }
}

fn happens(random: &mut Random, percent: u32) -> bool {
    percent > 0 && random.random_ratio(percent, 100)
}
