//! Holds a congested link of a large cluster to one small packet in flight each way.
//!
//! TCP lets every link have ten packets in flight, and a node has hundreds of links with a few packets each. So TCP never
//! slows down for a machine that cannot carry them all, and that machine's queues grow for seconds. With one packet in flight,
//! a link sends fewer as its round trip grows, and the queues stop growing. That is Nagle's algorithm, so the kernel does it.
//!
//! It would add up to 40 ms to a message on a sound link. So it is on only for a while after a probe has been late, and the
//! end that notices tells the other. `journal/decisions/one-packet-in-flight.md` has the figures.

use countersign_types::wire::health::HealthMessage;
use countersign_types::{Message, Millis};

use crate::frame;
use crate::limits::{CONGESTED_FOR_MS, CONGESTED_ROUND_TRIP_MS};

#[derive(Default)]
pub(crate) struct Congestion {
    wants_probe: bool,
    /// When it sent the probe that it is timing.
    probed_at: Option<Millis>,
    /// The other end has yet to be told of a late probe.
    has_news: bool,
    until: Millis,
    /// What the socket was last set to.
    is_on: bool,
}

impl Congestion {
    /// These messages are answered at once, so a probe that goes with them costs no packet. A slow peer gets many.
    #[inline]
    pub fn note_queued(&mut self, message: &Message) {
        self.wants_probe |=
            matches!(message, Message::Health(HealthMessage::Ping { .. } | HealthMessage::AskLease { .. }));
    }

    pub fn is_timing(&self) -> bool {
        self.probed_at.is_some()
    }

    pub fn note_answer(&mut self, now: Millis) {
        self.judge(now);
        self.probed_at = None;
    }

    pub fn note_warning(&mut self, now: Millis) {
        self.until = now + CONGESTED_FOR_MS;
    }

    #[inline]
    fn judge(&mut self, now: Millis) {
        if self.probed_at.is_some_and(|at| now >= at + CONGESTED_ROUND_TRIP_MS) {
            self.has_news = true;
            self.note_warning(now);
        }
    }

    /// Adds its frames to a write. Returns whether the link is congested, if that has changed.
    #[inline]
    pub fn prepare_write(&mut self, signals: &mut Vec<u8>, now: Millis) -> Option<bool> {
        self.judge(now);
        if std::mem::take(&mut self.has_news) {
            frame::put(signals, frame::CONGESTED, &[]);
        }
        if std::mem::take(&mut self.wants_probe) && !self.is_timing() {
            self.probed_at = Some(now);
            frame::put(signals, frame::PROBE, &[]);
        }
        let is_on = now < self.until;
        (std::mem::replace(&mut self.is_on, is_on) != is_on).then_some(is_on)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a write with a ping in it changes, and its signals.
    fn ping(link: &mut Congestion, now: Millis) -> (Option<bool>, Vec<u8>) {
        let mut signals = Vec::new();
        link.note_queued(&HealthMessage::AskLease { session: 0, asked_ms: now, waived: Vec::new() }.into());
        (link.prepare_write(&mut signals, now), signals)
    }

    fn frames(kinds: &[u8]) -> Vec<u8> {
        let mut signals = Vec::new();
        kinds.iter().for_each(|&kind| frame::put(&mut signals, kind, &[]));
        signals
    }

    #[test]
    fn a_link_is_held_back_from_when_a_probe_is_late_until_none_has_been_for_a_while() {
        let mut link = Congestion::default();
        assert_eq!(ping(&mut link, 0), (None, frames(&[frame::PROBE])));
        link.note_answer(100);
        assert_eq!(ping(&mut link, 1_000), (None, frames(&[frame::PROBE])));
        assert_eq!(ping(&mut link, 1_100), (None, frames(&[])));
        assert_eq!(ping(&mut link, 1_200), (Some(true), frames(&[frame::CONGESTED])));
        link.note_answer(2_000);
        assert_eq!(ping(&mut link, 3_000), (None, frames(&[frame::CONGESTED, frame::PROBE])));
        link.note_answer(3_001);
        assert_eq!(ping(&mut link, 2_000 + CONGESTED_FOR_MS).0, Some(false));
    }

    #[test]
    fn an_end_that_is_warned_holds_back_too_and_does_not_warn_in_return() {
        let mut link = Congestion::default();
        link.note_warning(0);
        assert_eq!(ping(&mut link, 1), (Some(true), frames(&[frame::PROBE])));
    }
}
