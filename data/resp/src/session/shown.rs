//! A session's part in [what operators can see](crate::insight).

use countersign_types::Millis;
use countersign_types::spent::{Phase, Spent};

use super::Session;
use crate::frame::{Frame, TRY_AGAIN};
use crate::insight::{Card, Details, Look, Slow, kind_of};
use crate::lanes::Entry;
use crate::limits::{CARD_EVERY_MS, LOOKS};
use crate::login::Login;
use crate::request::CommandId;
use crate::service::Service;

#[derive(Debug, Default)]
pub(super) struct Shown {
    /// When the router first saw the next input, if that was before this turn.
    pub(super) seen_ms: Option<Millis>,
    pub(super) connected_ms: Millis,
    pub(super) command: Option<CommandId>,
    card: Option<Card>,
    /// When the card was written, and whether it then said that replies were owed.
    written: (Millis, bool),
}

impl Session {
    /// Says when the router first saw the next input. Deadlines go by how early it may have come, and reports by this.
    pub fn note_seen(&mut self, seen_ms: Millis) {
        self.shown.seen_ms = Some(seen_ms);
    }

    pub(super) fn tick_card(&mut self, service: &Service, now_ms: Millis) {
        let (written_ms, was_owed) = self.shown.written;
        if now_ms >= written_ms + CARD_EVERY_MS && (was_owed || self.pace.read_ms >= written_ms) {
            self.write_card(service);
        }
    }

    pub(super) fn write_card(&mut self, service: &Service) {
        self.shown.written = (service.now_ms, !self.is_answered());
        let Some(user) = self.login.user.clone() else { return self.shown.card = None };
        let details = Details {
            user,
            address: self.login.address,
            name: self.login.name.clone(),
            protocol: self.login.protocol,
            connected_ms: self.shown.connected_ms,
            read_ms: self.pace.read_ms,
            command: self.shown.command,
            is_in_transaction: self.transaction.is_open(),
            is_owed: !self.is_answered(),
            bytes: self.buffered_bytes(),
        };
        match &self.shown.card {
            Some(card) => card.update(details),
            None => self.shown.card = Some(service.insight.clients.add(self.login.id, details)),
        }
    }

    pub(super) fn drop_card(&mut self) {
        self.shown.card = None;
    }

    /// A reply may take its thread milliseconds to make, so each user gets only a few.
    pub(super) fn show(&mut self, service: &mut Service, look: Look) -> Result<Frame, Frame> {
        self.write_card(service);
        let user = self.login.user()?;
        let is_cheap = matches!(look, Look::ResetSlow | Look::OwnClient | Look::Clients(Some(_)));
        if !is_cheap && !service.looks.entry(user.name.clone()).or_default().take(service.now_ms, LOOKS, 1) {
            return Err(Frame::error(TRY_AGAIN, "this user has asked too often; wait a second"));
        }
        Ok(service.insight.show(look, (self.login.id, user), &service.info, service.now_ms))
    }
}

/// What is known of a request as a result comes for it. The result may lead to a further step, and then this is dropped.
pub(super) struct Ending {
    spent: Spent,
    took_ms: u16,
    slow: Option<Box<Slow>>,
}

impl Ending {
    /// Whatever part of its time is not in `spent` has gone to the `rest`.
    #[inline]
    pub(super) fn of(
        service: &mut Service,
        login: &Login,
        entry: &Entry,
        (spent, rest): (Spent, Phase),
    ) -> Option<Self> {
        let user = login.user.as_ref().filter(|_| entry.part.is_none_or(|part| part.is_last))?;
        let took_ms = entry.seen.until(service.now_ms);
        let spent = spent.within(took_ms, rest);
        service.insight.busiest.note(user, entry);
        let is_wanted = service.insight.slow.wants(user, took_ms);
        let slow = is_wanted.then(|| Slow::new(login, entry, spent, service.now_ms)).flatten();
        Some(Self { spent, took_ms, slow })
    }

    #[inline]
    pub(super) fn note(self, service: &mut Service, login: &Login, entry: &Entry, has_failed: bool) {
        let Some(user) = &login.user else { return };
        service.insight.waits.note_result(kind_of(user, entry), self.took_ms, &self.spent);
        if let Some(mut slow) = self.slow {
            slow.has_failed = has_failed;
            service.insight.slow.add(slow);
        }
    }
}

/// Counts a reply, which is `None` if it is a string. Those that need no node, such as `QUEUED`, would only hide the others' waits.
#[inline]
pub(super) fn note_reply(service: &mut Service, login: &Login, entry: &Entry, reply: Option<&Frame>) {
    let took_ms = entry.seen.until(service.now_ms);
    service.counts.record(entry.name, reply, took_ms.into());
    if let Some(user) = &login.user
        && (entry.has_left || reply.is_some_and(|it| it.cause().is_some()))
    {
        service.insight.waits.note_reply(kind_of(user, entry), took_ms);
    }
}
