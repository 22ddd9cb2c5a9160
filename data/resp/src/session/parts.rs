//! Gives a request that [runs in parts](crate::scatter) an entry for each, as there is room for them.

use countersign_types::Millis;
use countersign_types::snapshot::SnapshotId;
use countersign_types::spent::Moment;

use super::{Admission, Session, encode, lane_of};
use crate::dependencies::Tags;
use crate::frame::Frame;
use crate::lanes::Entry;
use crate::limits::MAX_PARTS;
use crate::request::CommandId;
use crate::scatter::{Joined, Scatter};
use crate::service::Service;

#[derive(Debug, Default)]
pub(super) struct Parts {
    pub(super) scattering: Option<Box<Scattering>>,
    pub(super) joined: Joined,
}

/// The last request, while some of its parts have no entry yet.
#[derive(Debug)]
pub(super) struct Scattering {
    pub(super) scatter: Scatter,
    pub(super) name: Option<CommandId>,
    pub(super) arrived_ms: Millis,
    pub(super) seen: Moment,
    pub(super) snapshot: Option<SnapshotId>,
    pub(super) bytes: usize,
    pub(super) is_revoked: bool,
}

impl Session {
    pub(super) fn begin_scattering(&mut self, service: &mut Service, entry: Entry, scattering: Scattering) {
        let admission = self.starting.admission;
        let keys = if self.order.dependencies.has_failures() { scattering.scatter.keys() } else { &[] };
        let lanes: Vec<_> = keys.iter().map(|key| lane_of(service, key)).collect();
        let is_stopped = self.order.dependencies.stops(Tags::Lanes(&lanes), false).is_some();
        if admission == Admission::Refuse || is_stopped {
            let frame = if admission == Admission::Refuse { Frame::Overloaded } else { Frame::Stopped };
            return self.push_done(service, entry, frame);
        }
        self.held.pending_bytes += scattering.bytes;
        self.parts.scattering = Some(Box::new(scattering));
        self.scatter(service);
    }

    /// Makes more parts, if there is room for them.
    pub(super) fn scatter(&mut self, service: &Service) {
        while self.parts.scattering.is_some()
            && self.lanes.unanswered().len() < MAX_PARTS
            && let Some(Scattering { scatter, name, arrived_ms, seen, snapshot, is_revoked, .. }) =
                self.parts.scattering.as_deref_mut()
            && let Some((part, command)) = scatter.next_part()
        {
            let (lane, command) = encode(service, command, *snapshot);
            let (name, arrived_ms, protocol) = (*name, *arrived_ms, self.login.protocol);
            let entry = Entry {
                name,
                arrived_ms,
                seen: *seen,
                protocol,
                lane,
                part: Some(part),
                is_revoked: *is_revoked,
                ..Entry::default()
            };
            self.push_in_lane(entry, command, false);
            if let Some(cause) = self.order.dependencies.stops(Tags::Lanes(&[lane]), false) {
                self.fail_with_dependents(self.lanes.next_number().wrapping_sub(1), cause);
            }
            if part.is_last {
                self.stop_scattering();
            }
        }
    }

    /// The parts that it has made are all that there will be.
    pub(super) fn stop_scattering(&mut self) {
        if let Some(scattering) = self.parts.scattering.take() {
            self.held.pending_bytes -= scattering.bytes;
            self.lanes
                .last_unanswered()
                .and_then(|it| it.part.as_mut())
                .into_iter()
                .for_each(|it| it.is_last = true);
        }
    }
}
