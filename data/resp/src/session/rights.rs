//! Holds a session to its user's rights, and tells the access log.

use countersign_types::Bytes;
use countersign_types::command::Op;

use super::{Admission, Session, lane_of};
use crate::access::{Awaited, Denials, Event, Lines, Record};
use crate::bars::Scope;
use crate::frame::Frame;
use crate::lanes::is_before;
use crate::request::CommandId;
use crate::service::Service;
use crate::user::{Denial, User};

impl Session {
    /// Ends the login of a user who has been changed or removed. What it queued was checked against its old
    /// rights, so that cannot run. But the transaction stays open and the watches stay on: the client may log
    /// in again and carry on, and must not find its next commands running alone or unguarded.
    pub(super) fn check_login(&mut self, service: &mut Service) {
        if self.login.lapses(service) {
            self.transaction.lapse();
            self.has_lapsed = true;
        }
    }

    /// Ends the session. Its commands in flight may still be refused, and that must be logged.
    pub fn close(self) -> Denials {
        Denials(self.lanes.denials().collect())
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

    /// Logs what the request that is being started may change. It must not be sent unless this succeeds, nor before
    /// the lines are written.
    pub(super) fn log_changes(
        &mut self,
        service: &mut Service,
        changes: impl IntoIterator<Item = (Event, Option<Bytes>)>,
    ) -> Result<(), Frame> {
        if self.starting.admission == Admission::Refuse {
            return Ok(());
        }
        // Refused commands must not fill the memory in which unwritten lines wait.
        service.access.flush().map_err(|_| Frame::unlogged())?;
        let changes: Vec<_> = changes.into_iter().collect();
        let Some(&(first, _)) = changes.first() else { return Ok(()) };
        let mut lines = Lines::new(&service.access, self.record(first, None), changes);
        lines.give_lot(service);
        if lines.is_empty() {
            self.starting.unlogged = lines.flush(&service.access)?;
        } else {
            (self.starting.unlogged, self.lines) = (Some(Awaited::Lots), Some(Box::new(lines)));
        }
        Ok(())
    }

    /// Gives the access log the next lot of lines, if it holds writes for that. Returns whether anything has moved.
    pub fn log_more(&mut self, service: &mut Service) -> bool {
        let Some(lines) = &mut self.lines else { return false };
        let has_given = lines.give_lot(service);
        self.has_logged |= has_given;
        // If lines were lost the request stays held, and is refused when its time is up.
        let Some(Ok(awaited)) = lines.is_empty().then(|| lines.flush(&service.access)) else {
            return has_given;
        };
        let own = self.unlogged.split_off(self.unlogged.partition_point(|&(_, it)| it != Awaited::Lots));
        for (number, _) in own {
            match awaited {
                Some(awaited) => self.unlogged.push_back((number, awaited)),
                None => self.lanes.release(number),
            }
        }
        self.scattering.iter_mut().for_each(|it| it.unlogged = awaited);
        self.advance(service);
        true
    }

    /// If it holds writes for the access log: whether [`Session::advance`] would let the first go.
    pub fn awaited_lines_are_written(&self, service: &Service) -> Option<bool> {
        self.unlogged.front().map(|&(_, end)| service.access.has_written(end))
    }

    /// Lets go of the writes whose lines have been written, and of those that have their replies and will never leave.
    pub(super) fn release_logged(&mut self, service: &Service) {
        let oldest = self.lanes.number(self.lanes.answered);
        let is_due =
            |&mut (number, end): &mut _| is_before(number, oldest) || service.access.has_written(end);
        while let Some((number, _)) = self.unlogged.pop_front_if(is_due) {
            self.has_logged |= !is_before(number, oldest);
            self.lanes.release(number);
        }
        // A request whose parts wait for room has no entry yet.
        let awaited =
            [self.unlogged.back().map(|it| it.1), self.scattering.as_ref().and_then(|it| it.unlogged)];
        self.lines.take_if(|_| !awaited.contains(&Some(Awaited::Lots)));
        self.outruns_log = self.lines.is_some() || (!self.unlogged.is_empty() && service.access.is_behind());
    }

    pub(super) fn note_writes(&mut self, service: &mut Service, ops: &[Op]) -> Result<(), Frame> {
        if service.access.with_writes && ops.iter().any(Op::writes) {
            let changes = ops.iter().flat_map(countersign_kv::changes);
            let events = changes.filter_map(|(key, change)| Some((Event::Write(change?), Some(key.clone()))));
            self.log_changes(service, events).inspect_err(|_| {
                let keys = ops.iter().flat_map(Op::keys);
                self.starting.bars.extend(keys.map(|key| Scope::Lane(lane_of(service, key))));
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

    pub(super) fn record(&self, event: Event, key: Option<Bytes>) -> Record {
        Record { command: self.starting.command.map(CommandId::name), key, ..self.login.record(event) }
    }
}

fn write_once_keys(op: &Op) -> impl Iterator<Item = &Bytes> {
    let flagged = if let Op::AddOnly(add) = op { Some(op.keys().zip(&add.write_once)) } else { None };
    flagged.into_iter().flatten().filter_map(|(key, &is_write_once)| is_write_once.then_some(key))
}
