//! Keeps later requests from overtaking a write that has failed, by the rule of [`crate::dependencies`].

use foldhash::HashSet;

use super::{Admission, Session};
use crate::dependencies::{Cause, Dependencies, Replied, Tags};
use crate::job::Task;
use crate::lanes::Ticket;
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
        let unstarted = self.waiting.len() + usize::from(self.parser.holds_request());
        self.order.dependencies.end_after(unstarted, replied);
        self.advance(service);
    }

    /// Asks of each write across tags that got an unknown outcome whether it may yet take effect. Until it cannot, it stops later
    /// writes to its tags. Call it with each tick.
    pub fn review_doubts(&mut self, mut is_in_doubt: impl FnMut(Ticket) -> bool) {
        self.order.dependencies.doubts.retain(|&(number, _)| is_in_doubt(Ticket(number)));
    }

    /// The flight with this ticket is about to be settled as unknown.
    #[cold]
    pub(super) fn note_doubt(&mut self, Ticket(number): Ticket) {
        let (lanes, front) = (&self.lanes, self.lanes.place(number));
        if !lanes[front].is_across() || !lanes[front].writes() {
            return;
        }
        let doubted = HashSet::from_iter(
            lanes.members(front).flat_map(|it| lanes.with_seats(it)).map(|it| lanes[it].lane),
        );
        let queued = (lanes.answered..lanes.len())
            .filter(|&it| lanes[it].is_open() && lanes[it].writes() && !lanes[it].has_left);
        let behind = queued.filter(|&place| {
            lanes[place].is_purge() || lanes.with_seats(place).any(|it| doubted.contains(&lanes[it].lane))
        });
        for number in Vec::from_iter(behind.map(|place| lanes.number(place))) {
            self.fail_with_dependents(number, Cause::Other);
        }
        self.order.dependencies.doubts.push((number, doubted));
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

    /// Why a new request whose first command is for these `lanes` must not run, if it must not.
    pub(super) fn stops(&self, task: &Task, lanes: &[u32], writes: bool) -> Option<Cause> {
        let tags = match task {
            Task::Purge(_) => Tags::All,
            Task::One | Task::Exec { .. } => Tags::Lanes(lanes),
            Task::Range(_) if !self.order.running_alone => Tags::Lanes(lanes),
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
        let mut failed = vec![(self.lanes.place(number), cause)];
        while let Some((place, cause)) = failed.pop() {
            let owner = self.lanes.owner(place);
            let (number, writes) = (self.lanes.number(owner), self.lanes[owner].writes());
            // A write fails in all its lanes. A read only passes the failure on in the lane where it has met it.
            let places = if writes { self.lanes.with_seats(owner) } else { place..=place };
            let is_purge = self.lanes[owner].is_purge();
            let cause = if is_purge { Cause::Other } else { cause };
            if self.lanes[place].stopped >= Some(cause) {
                continue;
            }
            let passed_on = cause.among(places.clone().count());
            for place in places {
                self.lanes[place].stopped = Some(cause);
                if writes {
                    let tags = if is_purge { Tags::All } else { Tags::Lanes(&[self.lanes[place].lane]) };
                    self.order.dependencies.fail(number, tags, passed_on);
                }
                let is_stopped =
                    |&later: &usize| passed_on.stops(self.lanes[self.lanes.owner(later)].writes());
                failed
                    .extend(self.lanes.lane(place).skip(1).find(is_stopped).map(|later| (later, passed_on)));
            }
        }
    }
}
