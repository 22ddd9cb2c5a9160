//! Forwarders, and nodes' ends of envelopes. In most clusters with cells, each of the two routers forwards for both.
//!
//! Envelopes keep their order, as on a link, unless the network is making messages late. Its other faults, and a router's, fall
//! on them as on anything else. Liars and checks see what a node says before it is wrapped.

use countersign_forwarding::{Arrival, deliver};
use countersign_types::wire::forward::ForwardMessage;
use countersign_types::{Machine, Message, Now, Outbox, Peer};

use crate::process::Process;
use crate::world::World;

impl Process {
    /// Gives the message to the forwarder, the reception or the program.
    pub fn handle_message(&mut self, now: Now, from: Peer, message: Message) {
        let Some(machine) = self.program.as_mut().map(|it| it.machine()) else { return };
        match (message, &mut self.forwarder, &mut self.reception) {
            (
                message @ Message::Forward(ForwardMessage::Pass(_) | ForwardMessage::Probe(_)),
                Some((forwarder, out)),
                _,
            ) => forwarder.handle_message(now, from, message, out),
            (Message::Forward(message), _, Some(reception)) => {
                let arrivals = reception.open(now, from, message, machine.charter());
                self.deliver(now, arrivals)
            }
            (message, ..) => machine.handle_message(now, from, message, &mut self.outbox),
        }
    }

    /// For the parts beside the program.
    pub fn note_link_down(&mut self, now: Now, peer: Peer) {
        self.forwarder.iter_mut().for_each(|(it, out)| it.handle_link_down(now, peer, out));
        let arrivals = self.reception.as_mut().map(|it| it.handle_link_down(peer));
        self.deliver(now, arrivals.unwrap_or_default());
    }

    pub fn note_tick(&mut self, now: Now) {
        let arrivals = self.reception.as_mut().map(|it| it.handle_tick(now));
        self.deliver(now, arrivals.unwrap_or_default());
    }

    pub fn flush_forwarder(&mut self, now: Now) {
        if let Some(((forwarder, out), program)) = self.forwarder.as_mut().zip(self.program.as_mut()) {
            forwarder.charter = program.machine().charter().clone();
            forwarder.flush(now, out).expect("it has no disk");
            self.outbox.messages.append(&mut out.messages);
        }
    }

    fn deliver(&mut self, now: Now, arrivals: Vec<(Peer, Arrival)>) {
        let Some(machine) = self.program.as_mut().map(|it| it.machine()) else { return };
        deliver(arrivals, now, machine, &mut self.outbox);
    }
}

impl World<'_> {
    /// A node's message as it leaves, which for an origin is in an envelope.
    pub fn wrap(&mut self, from: Peer, to: Peer, message: Message) -> Option<(Peer, Message)> {
        let Process { reception: Some(reception), program: Some(program), .. } = self.process_mut(from.id)
        else {
            return Some((to, message));
        };
        let (mut out, charter) = (Outbox { messages: vec![(to, message)] }, program.machine().charter());
        reception.wrap(charter, &mut out);
        let (via, message) = out.messages.pop()?;
        if via != to {
            self.tally.add("answers forwarded", 1);
        }
        Some((via, message))
    }
}
