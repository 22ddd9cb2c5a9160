//! One shard's connections, which of them need attention, and what they hold.

use std::collections::{BTreeSet, VecDeque};

use countersign_resp::Closed;
use countersign_types::{Millis, prefetch};
use slab::Slab;

use crate::bystanders::Pressing;
use crate::connection::Connection;
use crate::limits::BUSY_CLIENT_MS;

/// A slot outlives its connection until the last result is back, so none can reach another client.
#[derive(Default)]
pub struct Slot {
    pub connection: Option<Connection>,
    /// All that is left of a closed one.
    pub closed: Closed,
    pub in_flight: usize,
    /// Whether it is in [`Slots::to_visit`], or being visited.
    pub listed: bool,
    /// Whether it waits to be read, in the admission queue, or among the hellos or the logins.
    pub queued: bool,
    pub pressing: Pressing,
    /// Its place in the order of arrival.
    serial: u64,
    /// These two are as of the last [`Slots::recount`].
    buffered_bytes: usize,
    anonymous_bytes: Option<usize>,
}

impl Slot {
    /// Whether another visit would achieve something without waiting for an event, a result or a queue.
    pub fn has_work(&self, now_ms: Millis) -> bool {
        self.connection.as_ref().is_some_and(|c| {
            c.can_write()
                || c.session.has_command()
                || (c.can_read() && !self.queued)
                || c.can_read_ahead(now_ms)
        })
    }

    pub fn is_spent(&self) -> bool {
        self.connection.is_none() && self.in_flight == 0 && !self.queued
    }
}

#[derive(Default)]
pub struct Slots {
    pub all: Slab<Slot>,
    pub to_visit: VecDeque<usize>,
    pub connected: usize,
    pub buffered_bytes: usize,
    pub anonymous_bytes: usize,
    /// The serials and slots of the connections that are not logged in.
    anonymous: BTreeSet<(u64, usize)>,
    /// The same for those of them from which nothing has been read.
    mute: BTreeSet<(u64, usize)>,
    next_serial: u64,
}

impl Slots {
    pub fn insert(&mut self, connection: Connection) -> usize {
        let index = self.all.insert(Slot {
            connection: Some(connection),
            serial: self.next_serial,
            ..Slot::default()
        });
        self.next_serial += 1;
        self.connected += 1;
        self.recount(index);
        index
    }

    /// Closes a connection at once. Its slot is freed at a later visit.
    pub fn close(&mut self, index: usize) {
        if let Some(connection) = self.all[index].connection.take() {
            self.all[index].closed = connection.session.close();
            self.connected -= 1;
        }
        self.recount(index);
        self.wake(index);
    }

    /// Takes a connection out, for another thread.
    pub fn take(&mut self, index: usize) -> Option<Connection> {
        self.all[index].connection.take().inspect(|_| self.connected -= 1)
    }

    /// Has up to so many connections leave. The busy ones are shared out as evenly as the idle ones.
    pub fn send_away(&mut self, count: usize, now_ms: Millis) {
        let free = self.all.iter_mut().filter_map(|(index, slot)| Some((index, slot.connection.as_mut()?)));
        let mut free = Vec::from_iter(free.filter(|(_, connection)| connection.may_leave()));
        free.sort_by_key(|(_, it)| !it.has_sent_since(now_ms.saturating_sub(BUSY_CLIENT_MS)));
        let (all, mut leaving) = (free.len(), Vec::new());
        for (place, (index, connection)) in free.into_iter().enumerate() {
            if (place * count + all / 2) / all < ((place + 1) * count + all / 2) / all {
                connection.begin_leaving(now_ms);
                leaving.push(index);
            }
        }
        leaving.into_iter().for_each(|index| _ = self.wake(index));
    }

    /// Brings the totals up to date with one slot.
    pub fn recount(&mut self, index: usize) {
        let slot = &mut self.all[index];
        let buffered =
            slot.connection.as_ref().map_or_else(|| slot.closed.buffered_bytes(), Connection::buffered_bytes);
        self.buffered_bytes += buffered;
        self.buffered_bytes -= std::mem::replace(&mut slot.buffered_bytes, buffered);

        let anonymous = slot.connection.as_mut().and_then(Connection::anonymous_bytes);
        if let Some(before) = std::mem::replace(&mut slot.anonymous_bytes, anonymous) {
            self.anonymous_bytes -= before;
            self.anonymous.remove(&(slot.serial, index));
            self.mute.remove(&(slot.serial, index));
        }
        if let Some(bytes) = anonymous {
            self.anonymous_bytes += bytes;
            self.anonymous.insert((slot.serial, index));
            self.mute.extend((bytes == 0).then_some((slot.serial, index)));
        }
    }

    pub fn anonymous(&self) -> usize {
        self.anonymous.len()
    }

    /// A real client logs in within a round trip, so the oldest is the least likely to be one.
    pub fn oldest_anonymous(&self) -> Option<usize> {
        self.anonymous.first().map(|&(_, index)| index)
    }

    /// The one to make room for a newcomer. A silent crowd pushes out its own, and no client that is logging in. But if few
    /// are silent, those may just not have had the time to speak.
    pub fn least_wanted(&self) -> Option<usize> {
        let is_crowd = 2 * self.mute.len() > self.anonymous.len();
        self.mute.first().filter(|_| is_crowd).map(|&(_, index)| index).or(self.oldest_anonymous())
    }

    /// The connections to close so that `keep` are left: those without a login, then the idle, then the newest.
    pub fn beyond(&self, keep: usize) -> Vec<usize> {
        let rank = |(index, slot): (usize, &Slot)| {
            Some((
                slot.anonymous_bytes.is_some(),
                slot.connection.as_ref()?.session.is_idle(),
                slot.serial,
                index,
            ))
        };
        let mut ranked: Vec<_> = self.all.iter().filter_map(rank).collect();
        ranked.sort_unstable();
        ranked.into_iter().skip(keep).map(|(.., index)| index).collect()
    }

    /// Asks for the memory of the connections that come after the present one, which `ahead` gives by their distance from it.
    /// Hundreds of system calls have passed since their last visits.
    #[inline]
    pub fn prefetch(&self, is_first: bool, ahead: impl Fn(usize) -> Option<usize>) {
        prefetch::rolling(is_first, 2, |places, depth| {
            match ahead(places).and_then(|index| self.all.get(index)) {
                Some(slot) if depth == 0 => prefetch::value(slot),
                Some(Slot { connection: Some(connection), .. }) => connection.session.prefetch(None),
                _ => {}
            }
        });
    }

    /// Notes that a slot has left its queue, and lists it for a visit.
    pub fn unqueue(&mut self, index: usize) {
        self.wake(index).expect("a slot is kept while it is queued").queued = false;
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
    use countersign_net::Stream;
    use countersign_resp::{Admission, Service, Session};
    use mio::net::TcpStream;

    use super::*;

    #[test]
    fn clients_without_a_login_are_closed_before_any_user() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut service = Service::new(vec![crate::users::create("default", b"sesame")], 0);
        let mut slots = Slots::default();
        for input in [&format!("AUTH sesame\r\n{}", "x".repeat(999)), "", "x", "AUTH sesame\r\n"] {
            let mut session = Session::new(&mut service);
            session.handle_bytes(&mut service, Admission::Admit, 0, input.as_bytes());
            let stream =
                Stream::accepted(TcpStream::connect(listener.local_addr().unwrap()).unwrap(), None).unwrap();
            slots.insert(Connection::new(stream, session, 0));
        }
        assert_eq!((slots.oldest_anonymous(), slots.beyond(1)), (Some(1), vec![3, 1, 2]));
        [2, 0].into_iter().for_each(|index| slots.close(index));
        assert_eq!((slots.connected, slots.anonymous()), (2, 1));
    }

    #[test]
    fn a_silent_crowd_does_not_push_out_a_client_that_is_logging_in() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (mut service, mut slots) = (Service::new(Vec::new(), 0), Slots::default());
        for (traffic_bytes, least_wanted) in [(500, 0), (0, 0), (0, 1)] {
            let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let mut stream = Stream::accepted(socket, None).unwrap();
            stream.traffic_bytes = traffic_bytes;
            slots.insert(Connection::new(stream, Session::new(&mut service), 0));
            assert_eq!(slots.least_wanted(), Some(least_wanted));
        }
    }
}
