//! Holds a session to its user's rights, and tells the access log.

use countersign_types::Bytes;
use countersign_types::command::Op;

use super::{Session, lane_of};
use crate::access::{Event, Line, Record};
use crate::dependencies::Cause;
use crate::frame::Frame;
use crate::request::CommandId;
use crate::service::Service;
use crate::user::{Denial, User};

impl Session {
    /// Follows a change of the users. An open transaction that its user may no longer make cannot run. But it stays
    /// open and the watches stay on: the client may log in again and carry on, and must not find its next commands
    /// running alone or unguarded.
    pub fn check_login(&mut self, service: &mut Service) {
        let Some(old) = self.login.follow_users(service) else { return };
        self.write_card(service);
        self.transaction.authorize_again(self.login.user.as_deref());
        if !self.login.user.as_ref().is_some_and(|new| new.covers(&old)) {
            self.revoke_unsent();
        }
    }

    /// Fails the commands that have yet to leave, so that they are checked again when they are resent. A write that has
    /// begun goes on, since it ends within its time. A read need not, so it takes no further step.
    fn revoke_unsent(&mut self) {
        self.parts.scattering.iter_mut().for_each(|it| it.is_revoked = true);
        for place in self.lanes.answered..self.lanes.len() {
            let entry = &mut self.lanes[place];
            entry.is_revoked = entry.command().is_some() && !(entry.writes() && entry.has_left);
            if entry.is_revoked && entry.writes() {
                self.fail_with_dependents(self.lanes.number(place), Cause::Other);
            }
        }
    }

    /// Asks the user's rights about the request that is being started.
    pub(super) fn allow<T>(
        &self,
        service: &mut Service,
        check: impl FnOnce(&User) -> Result<T, Denial>,
    ) -> Result<T, Frame> {
        check(self.login.user()?).map_err(|Denial { reason, key }| {
            service.log(self.record(Event::Denied(reason), Some(key)));
            Frame::error("NOPERM", reason)
        })
    }

    /// For an `EXEC`, `replies` has a `None` in the place of each operation's.
    pub(super) fn note_writes(
        &mut self,
        service: &mut Service,
        ops: &[Op],
        replies: &[Option<Frame>],
    ) -> Result<(), Frame> {
        if service.access.with_writes && ops.iter().any(Op::writes) {
            self.log_changes(service, |session, service| session.lines_of(service, ops, replies))
                .inspect_err(|_| {
                    let keys = ops.iter().flat_map(Op::keys);
                    self.starting.unloggable = Some(keys.map(|key| lane_of(service, key)).collect());
                })?;
        }
        let mut write_once = ops.iter().flat_map(write_once_keys);
        if let Some(first) = write_once.next() {
            // The reply does not say which of several keys was there.
            let key = write_once.next().is_none().then(|| first.clone());
            let denied = Event::Denied("this user may add this key, but not change it");
            self.starting.denial = Some(Box::new(self.record(denied, key)));
        }
        Ok(())
    }

    fn lines_of(&mut self, service: &Service, ops: &[Op], replies: &[Option<Frame>]) -> Vec<Line> {
        let mut positions = (0..replies.len()).filter(|&at| replies[at].is_none());
        let mut lines = Vec::new();
        for (op, position) in ops.iter().map(|op| (op, positions.next())).filter(|(op, _)| op.writes()) {
            let mut write = Some(self.expect_outcome(service, position, Some(op)));
            lines.extend(countersign_kv::changes(op).filter_map(|(key, change)| {
                Some(Line {
                    event: Event::Write(change?),
                    key: Some(key.clone()),
                    write: write.take(),
                    id: op.once_id().cloned(),
                })
            }));
        }
        lines
    }

    /// For a write of the request that is being started, which is a purge if it has no `op`. Returns its number.
    pub(super) fn expect_outcome(
        &mut self,
        service: &Service,
        position: Option<usize>,
        op: Option<&Op>,
    ) -> u64 {
        let record = Record {
            id: op.and_then(Op::once_id).cloned(),
            command: None,
            ..self.record(Event::Outcome(""), None)
        };
        let place = (self.lanes.next_number(), position);
        self.logging.outcomes.expect(&service.access, place, op.and_then(Op::write), record)
    }

    pub(super) fn record(&self, event: Event, key: Option<Bytes>) -> Record {
        Record { command: self.starting.command.map(CommandId::name), key, ..self.login.record(event) }
    }
}

fn write_once_keys(op: &Op) -> impl Iterator<Item = &Bytes> {
    let flagged = if let Op::AddOnly(add) = op { Some(op.keys().zip(&add.write_once)) } else { None };
    flagged.into_iter().flatten().filter_map(|(key, &is_write_once)| is_write_once.then_some(key))
}
