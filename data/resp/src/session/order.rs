//! Keeps later requests from overtaking a write that has failed, by the rule of [`crate::dependencies`].

use super::{Admission, Session};
use crate::dependencies::{Cause, Dependencies, Replied, Tags};
use crate::job::Task;
use crate::service::Service;

#[derive(Debug, Default)]
pub(super) struct Order {
    pub(super) dependencies: Dependencies,
    /// Whether the last request started must finish before another may.
    pub(super) running_alone: bool,
}

impl Session {
    /// Some while failures stop later requests. Once all [output](Session::output) has left, and all input that had
    /// reached the socket before the last of it left has been handled, give this to [`Session::forget_failures`].
    #[inline]
    pub fn replied(&self) -> Option<Replied> {
        self.order.dependencies.replied(self.lanes.number(self.lanes.answered))
    }

    /// Lets later input run, as far as the failures among these replies go.
    pub fn forget_failures(&mut self, service: &mut Service, replied: Replied) {
        let unstarted = self.waiting.len() + usize::from(self.parser.is_midway());
        self.order.dependencies.end_after(unstarted, replied);
        self.advance(service);
    }

    /// Whether no request can go to the cluster now. That lasts until replies leave with no write left in the socket.
    #[inline]
    pub fn refuses_everything(&self) -> bool {
        self.order.dependencies.stops_all()
    }

    /// Whether only a part of a request has come.
    pub fn is_midway(&self) -> bool {
        self.parser.is_midway()
    }

    /// What becomes of input that is `offered` so.
    #[inline]
    pub fn admission(&self, offered: Admission) -> Admission {
        let refuses = self.order.dependencies.is_for_overload || self.pace.is_overdue();
        if refuses { Admission::Refuse } else { offered }
    }

    /// Why a new request whose first command is for `lane` must not run, if it must not.
    pub(super) fn stops(&self, task: &Task, lane: u32, writes: bool) -> Option<Cause> {
        let tags = match task {
            Task::Purge(_) => Tags::All,
            Task::One | Task::Watch | Task::Exec { .. } => Tags::Lanes(&[lane]),
            Task::Range(_) if !self.order.running_alone => Tags::Lanes(&[lane]),
            Task::Count(count) if count.is_for_info() => return None,
            _ => Tags::Lanes(&[]),
        };
        self.order.dependencies.stops(tags, writes)
    }

    /// The last entry is that of a write that failed as it started. Under overload the tags of the next ones will not
    /// even be read, so all fail with it.
    pub(super) fn fail_at_start(&mut self, admission: Admission, tags: Tags, cause: Cause) {
        let dependencies = &mut self.order.dependencies;
        dependencies.is_for_overload |= admission == Admission::Refuse;
        let tags = if dependencies.is_for_overload || dependencies.stops_all() { Tags::All } else { tags };
        dependencies.fail(self.lanes.next_number().wrapping_sub(1), tags, cause);
    }

    /// The write with this entry has failed, and so does all that depends on it.
    #[cold]
    pub(super) fn fail_with_dependents(&mut self, number: u32, cause: Cause) {
        let mut failed = vec![(number, cause)];
        while let Some((number, cause)) = failed.pop() {
            let place = self.lanes.place(number);
            let entry = &mut self.lanes[place];
            // A want of room in one tag says nothing about the others.
            let cause = if entry.part.is_some() || entry.is_purge() { Cause::Other } else { cause };
            if entry.stopped >= Some(cause) {
                continue;
            }
            entry.stopped = Some(cause);
            let dependencies = &mut self.order.dependencies;
            if entry.is_purge() {
                dependencies.fail(number, Tags::All, cause);
            } else if entry.writes() && entry.part.is_none() {
                dependencies.fail(number, Tags::Lanes(&[entry.lane]), cause);
            } else if entry.writes() {
                for held in dependencies.fail_wide(number) {
                    self.lanes.release(held);
                    failed.push((held, cause));
                }
            }
            let next = self.lanes.lane(place).skip(1).find(|&later| cause.stops(self.lanes[later].writes()));
            failed.extend(next.map(|later| (self.lanes.number(later), cause)));
        }
    }
}
