//! All connections, and which of them need attention.

use std::collections::VecDeque;

use slab::Slab;

use crate::connection::Connection;

/// A slot outlives its connection until the last result is back, so none can reach another client.
#[derive(Default)]
pub struct Slot {
    pub connection: Option<Connection>,
    pub in_flight: usize,
    pub buffered_bytes: usize,
    /// Whether it is in [`Slots::to_visit`], or being visited.
    pub listed: bool,
    pub in_line: bool,
}

impl Slot {
    /// Whether another visit would achieve something without waiting for an event, a result or its turn in line.
    pub fn has_work(&self) -> bool {
        self.connection.as_ref().is_some_and(|c| c.can_write() || (c.can_read() && !self.in_line))
    }

    pub fn is_spent(&self) -> bool {
        self.connection.is_none() && self.in_flight == 0 && !self.in_line
    }
}

#[derive(Default)]
pub struct Slots {
    pub all: Slab<Slot>,
    pub to_visit: VecDeque<usize>,
}

impl Slots {
    /// Strangers go first, or many of them, each holding a little, could have every busy client closed.
    pub fn next_to_evict(&self) -> Option<(usize, &Slot)> {
        let is_stranger =
            |slot: &Slot| slot.connection.as_ref().is_some_and(|c| !c.session.is_authenticated());
        let holders = self.all.iter().filter(|(_, slot)| slot.buffered_bytes > 0);
        holders.max_by_key(|(_, slot)| (is_stranger(slot), slot.buffered_bytes))
    }

    /// Lists a slot for a visit, and returns it.
    pub fn wake(&mut self, index: usize) -> Option<&mut Slot> {
        let slot = self.all.get_mut(index)?;
        if !std::mem::replace(&mut slot.listed, true) {
            self.to_visit.push_back(index);
        }
        Some(slot)
    }
}

#[cfg(test)]
mod tests {
    use countersign_resp::{Admission, Service, Session};
    use mio::net::TcpStream;

    use super::*;
    use crate::stream::Stream;

    #[test]
    fn a_stranger_that_holds_memory_is_closed_before_any_user() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut service = Service::new(vec![crate::users::create("default", b"sesame")], 0);
        let mut slots = Slots::default();
        for (input, buffered_bytes) in [("AUTH sesame\r\n", 1 << 20), ("", 1), ("", 0)] {
            let mut session = Session::new(&mut service);
            session.handle_bytes(&mut service, Admission::Admit, 0, input.as_bytes());
            let stream = Stream::new(TcpStream::connect(listener.local_addr().unwrap()).unwrap(), None);
            let connection = Some(Connection::new(stream, session, 0));
            slots.all.insert(Slot { connection, buffered_bytes, ..Slot::default() });
        }
        for expected in [1, 0] {
            assert_eq!(slots.next_to_evict().unwrap().0, expected);
            slots.all.remove(expected);
        }
    }
}
