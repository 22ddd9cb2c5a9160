//! What is left of a connection that has closed with commands in flight, whose results the access log still needs.

use super::Session;
use crate::access::{Record, changes_write_once_key};
use crate::lanes::{Outcome, Ticket};
use crate::service::Service;

/// It sends nothing more.
#[derive(Debug, Default)]
pub struct Closed {
    /// Kept only if logged writes have no outcomes yet.
    session: Option<Box<Session>>,
    /// Otherwise, what is to be logged if commands turn out to change write-once keys.
    denials: Vec<(Ticket, Record)>,
}

impl Session {
    pub fn close(mut self) -> Closed {
        self.drop_card();
        if !self.logging.outcomes.awaits_reply() {
            return Closed { session: None, denials: self.lanes.denials().collect() };
        }
        self.held.pending_bytes -= self.waiting.drain(..).map(|it| it.bytes).sum::<usize>();
        self.logging.give_up_lots();
        (self.parser, self.output) = Default::default();
        Closed { session: Some(Box::new(self)), denials: Vec::new() }
    }
}

impl Closed {
    pub fn handle_result(&mut self, service: &mut Service, ticket: Ticket, result: Outcome) {
        service.note_unclaimed(&result);
        if let Some(session) = &mut self.session {
            session.handle_result(service, ticket, result);
        } else if changes_write_once_key(&result) {
            self.denials
                .extract_if(.., |(own, _)| *own == ticket)
                .for_each(|(_, record)| service.log(record));
        }
    }

    pub fn buffered_bytes(&self) -> usize {
        self.session.as_ref().map_or(0, |session| session.buffered_bytes())
    }

    /// For after the last result. Each write gets the outcome that its client would have been told.
    pub fn end(self, service: &mut Service) {
        let Some(mut session) = self.session else { return };
        // It has had no ticks, and so cannot say that the log has stalled.
        session.logging.forget_stall(service.now_ms);
        session.advance(service);
        while session.logging.outcomes.awaits_reply() && !session.is_answered() {
            session.give_up(service, service.now_ms);
        }
    }
}
