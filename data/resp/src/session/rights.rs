//! Holds a session to its user's rights, and tells the access log.

use countersign_types::Bytes;
use countersign_types::command::Op;

use super::{Session, lane_of};
use crate::access::{Denials, Event, Record};
use crate::frame::Frame;
use crate::request::CommandId;
use crate::service::Service;
use crate::user::{Denial, User};

impl Session {
    /// Follows a change of the users. An open transaction that its user may no longer make cannot run. But it stays
    /// open and the watches stay on: the client may log in again and carry on, and must not find its next commands
    /// running alone or unguarded.
    pub(super) fn check_login(&mut self, service: &mut Service) {
        if self.login.follow_users(service) {
            self.transaction.authorize_again(self.login.user.as_deref());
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

    pub(super) fn note_writes(&mut self, service: &mut Service, ops: &[Op]) -> Result<(), Frame> {
        if service.access.with_writes && ops.iter().any(Op::writes) {
            let changes = ops.iter().flat_map(countersign_kv::changes);
            let events = changes.filter_map(|(key, change)| Some((Event::Write(change?), Some(key.clone()))));
            self.log_changes(service, events).inspect_err(|_| {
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

    pub(super) fn record(&self, event: Event, key: Option<Bytes>) -> Record {
        Record { command: self.starting.command.map(CommandId::name), key, ..self.login.record(event) }
    }
}

fn write_once_keys(op: &Op) -> impl Iterator<Item = &Bytes> {
    let flagged = if let Op::AddOnly(add) = op { Some(op.keys().zip(&add.write_once)) } else { None };
    flagged.into_iter().flatten().filter_map(|(key, &is_write_once)| is_write_once.then_some(key))
}
