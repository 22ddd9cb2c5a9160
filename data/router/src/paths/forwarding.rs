//! What the router does about its [ways](countersign_forwarding::Ways) to nodes.

use countersign_forwarding::Arrival;
use countersign_types::wire::forward::ForwardMessage;
use countersign_types::{LinkEvent, Machine, Message, Millis, Now, Peer, ProcessId};

use super::queue::Size;
use crate::Router;
use crate::table::{Pending, Stage};

impl Router {
    /// From now on it uses its site's forwarders, if those are at least so many. Its host must then pass their messages to
    /// [`Self::open_envelopes`].
    pub fn use_forwarders(&mut self, least: usize) {
        self.ways.use_forwarders(least);
    }

    /// The forwarder through which it reaches the node now.
    pub fn forwarder_to(&self, node: ProcessId) -> Option<ProcessId> {
        self.ways.via(node)
    }

    /// The usual round trip to its forwarders, or 0 without any.
    pub fn forwarders_round_trip_ms(&self) -> Millis {
        self.ways.round_trip_ms()
    }

    /// Whether an answer to what was sent then is later than the node's way explains.
    pub(crate) fn is_far_behind(&mut self, now: Now, node: ProcessId, sent_ms: Millis) -> bool {
        self.links.is_far_behind(sent_ms, self.ways.excuse_ms(node), now.steady_ms)
    }

    /// Returns the nodes' messages, for the host to handle like any others.
    pub fn open_envelopes(&mut self, now: Now, from: Peer, message: ForwardMessage) -> Vec<(Peer, Message)> {
        let arrivals = self.ways.open(now, from.id, message, self.chain.charter()).into_iter();
        let message = |(node, arrival): (Peer, Arrival)| {
            match arrival {
                Arrival::Message(message) => return Some((node, message)),
                Arrival::Refused(breach) => self.handle_link_event(now, node, LinkEvent::Refused(breach)),
                Arrival::Closed => self.handle_closed_link(now, node.id),
            }
            None
        };
        arrivals.filter_map(message).collect()
    }

    /// Sends again what may have been lost on a way that it has left. A request keeps its number, so it still runs once.
    pub(crate) fn mend_ways(&mut self, now: Now) {
        self.ways.follow(self.chain.charter(), now);
        let broken = self.ways.take_broken();
        if broken.is_empty() {
            return;
        }
        let is_at_risk = |pending: &Pending| {
            let Stage::Sent(node) = pending.stage else { return false };
            broken.binary_search(&node).is_ok()
                && (pending.size == Size::Small || !self.ways.is_bypassed(node))
        };
        for number in self.table.select(is_at_risk) {
            self.abandon(number);
            self.dispatch(now, number, 0);
        }
        broken.into_iter().for_each(|node| self.leases.ask_again(node, now.steady_ms));
    }
}
