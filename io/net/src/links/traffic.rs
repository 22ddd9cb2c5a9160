//! Reading and writing, in bounded and fair shares.

use countersign_types::{Message, Peer};
use mio::event::Event;

use super::opening::SET_UP_WITHIN_MS;
use super::{Links, Slot};
use crate::LinkError;
use crate::frame::Frame;
use crate::link::Stage;

/// A step of a handshake costs up to about 150 µs, so a storm of them adds about 2 ms to a turn.
const SET_UP_STEPS_PER_TURN: usize = 16;
/// A turn reads one burst from each readable link until it has this much. The other links go first next time.
const READ_BYTES_PER_TURN: usize = 2 << 20;
/// A turn writes at most this many bursts to one link.
const BURSTS_PER_TURN: usize = 8;

impl Links {
    pub fn handle_event(&mut self, event: &Event) {
        let slot = event.token().0;
        let Some(link) = self.table.get_mut(slot) else { return };
        let Some(connection) = &mut link.connection else { return };
        connection.note(event);
        let readable = connection.is_readable();
        if link.stage == Stage::Connecting && !readable {
            link.enter(Stage::Securing, self.now + SET_UP_WITHIN_MS);
        }
        if link.can_write() {
            self.list_to_write(slot);
        }
        if readable {
            self.list_to_read(slot);
        }
    }

    pub(super) fn list_to_read(&mut self, slot: Slot) {
        let link = &mut self.table[slot];
        if !std::mem::replace(&mut link.listed_to_read, true) {
            match link.stage {
                Stage::Open => self.to_read.push_back(slot),
                Stage::Waiting => self.to_dial.push_back(slot),
                _ => self.to_set_up.push_back(slot),
            }
        }
    }

    pub(super) fn list_to_write(&mut self, slot: Slot) {
        if !std::mem::replace(&mut self.table[slot].listed_to_write, true) {
            self.to_write.push_back(slot);
        }
    }

    pub fn read(&mut self, deliver: &mut impl FnMut(Peer, Message)) {
        let mut bytes = 0;
        for _ in 0..self.to_read.len() {
            let Some(slot) = self.to_read.pop_front_if(|_| bytes < READ_BYTES_PER_TURN) else { break };
            bytes += self.attend(slot, deliver);
        }
        // Finishing a handshake comes before starting one, which the peer's own dial may yet make needless.
        // One dial goes ahead regardless, so that strangers cannot keep this process from dialling.
        let steps = self.to_set_up.len().min(SET_UP_STEPS_PER_TURN - 1);
        for step in 0..SET_UP_STEPS_PER_TURN {
            let list = if step < steps { &mut self.to_set_up } else { &mut self.to_dial };
            let Some(slot) = list.pop_front() else { break };
            self.attend(slot, deliver);
        }
    }

    /// Takes a link's next step, lists it for whatever follows, and returns the bytes read.
    fn attend(&mut self, slot: Slot, deliver: &mut impl FnMut(Peer, Message)) -> usize {
        let Some(link) = self.table.get_mut(slot).filter(|link| link.listed_to_read) else { return 0 };
        link.listed_to_read = false;
        let outcome = match (link.stage, link.peer) {
            (Stage::Waiting, Some(peer)) => self.dial(slot, peer.id).map(|()| 0),
            _ => {
                let mut plain = std::mem::take(&mut self.plain);
                let outcome = self.receive(slot, &mut plain, deliver);
                self.plain = plain;
                outcome
            }
        };
        match outcome {
            Ok(bytes) => {
                if self.table[slot].connection.as_ref().is_some_and(|c| c.is_readable()) {
                    self.list_to_read(slot);
                }
                if self.table[slot].can_write() {
                    self.list_to_write(slot);
                }
                bytes
            }
            Err(error) => {
                self.close(slot, error);
                0
            }
        }
    }

    fn receive(
        &mut self,
        slot: Slot,
        plain: &mut Vec<u8>,
        deliver: &mut impl FnMut(Peer, Message),
    ) -> Result<usize, LinkError> {
        let link = &mut self.table[slot];
        let Some(connection) = &mut link.connection else { return Ok(0) };
        if link.stage == Stage::AwaitingHello && connection.has_hung_up() {
            // Its dialler has given up, and a process that is behind must not spend its time on such.
            return Err(LinkError::Closed);
        }
        link.incoming.resume(plain);
        let bytes = connection.receive(&mut self.buffers.wire, plain)?;
        match link.stage {
            Stage::Open if bytes > 0 => link.hear(self.now),
            Stage::Securing => self.say_hello(slot)?,
            _ => {}
        }

        let mut rest = &plain[..];
        loop {
            let link = &mut self.table[slot];
            let from = link.peer.filter(|_| link.is_open());
            match (link.incoming.next(&mut rest, from.is_some())?, from) {
                (Some(Frame::Greeting(payload)), _) => self.handle_greeting(slot, payload)?,
                (Some(Frame::Message(message)), Some(from)) => deliver(from, message),
                (Some(Frame::Probe), _) => link.owes_answer = true,
                _ => return Ok(bytes),
            }
        }
    }

    /// Sends what is queued. Unless it is more than a burst, each link makes one system call.
    pub fn write(&mut self) {
        for _ in 0..self.to_write.len() {
            let Some(slot) = self.to_write.pop_front() else { break };
            let Some(link) = self.table.get_mut(slot) else { continue };
            link.listed_to_write = false;
            let mut outcome = link.write(self.now, &mut self.buffers);
            for _ in 1..BURSTS_PER_TURN {
                if outcome.is_err() || !link.can_write() {
                    break;
                }
                outcome = link.write(self.now, &mut self.buffers);
            }
            match outcome {
                Err(error) => self.close(slot, error),
                Ok(()) if link.can_write() => self.list_to_write(slot),
                Ok(()) => {}
            }
        }
    }
}
