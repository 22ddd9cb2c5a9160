//! An approver's two loops as one, for runtimes that have one thread and disks that take no time.

use std::sync::Arc;

use countersign_chain::{OpenError, Start};
use countersign_types::disk::{DiskError, Files, Wal};
use countersign_types::{Charter, LinkEvent, Machine, Message, Now, Outbox, Peer};

use crate::{Approver, Desk};

pub struct Office {
    pub desk: Desk,
    pub approver: Approver,
    /// The approver's loop stands still, as behind a slow sync.
    pub is_held_up: bool,
}

impl Office {
    pub fn open(
        start: Start,
        files: Box<dyn Files + Send>,
        wal: Box<dyn Wal>,
        now: Now,
    ) -> Result<Self, OpenError> {
        let (seed, mut approver) = (start.seed, Approver::open(start, files, now)?);
        Ok(Self { desk: Desk::open(&mut approver, wal, seed, now)?, approver, is_held_up: false })
    }

    fn exchange(&mut self, now: Now, out: &mut Outbox) {
        if !self.is_held_up {
            self.desk.errands.drain(..).for_each(|errand| self.approver.run_errand(now, errand, out));
            self.approver.take_news().into_iter().for_each(|news| self.desk.take_news(now, news));
        }
    }
}

impl Machine for Office {
    fn handle_message(&mut self, now: Now, from: Peer, message: Message, out: &mut Outbox) {
        self.desk.handle_message(now, from, message, out);
        self.exchange(now, out);
    }

    fn handle_link_event(&mut self, now: Now, peer: Peer, event: LinkEvent) {
        self.desk.handle_link_event(now, peer, event);
    }

    fn handle_link_down(&mut self, now: Now, peer: Peer, out: &mut Outbox) {
        self.desk.handle_link_down(now, peer, out);
        self.exchange(now, out);
    }

    fn handle_tick(&mut self, now: Now, out: &mut Outbox) {
        self.desk.handle_tick(now, out);
        self.exchange(now, out);
        if !self.is_held_up {
            self.approver.tick(now, out);
        }
    }

    fn flush(&mut self, now: Now, out: &mut Outbox) -> Result<(), DiskError> {
        self.exchange(now, out);
        if !self.is_held_up {
            self.approver.flush(now, out)?;
        }
        self.exchange(now, out);
        self.desk.flush(now, out)
    }

    fn charter(&self) -> &Arc<Charter> {
        self.desk.charter()
    }
}
