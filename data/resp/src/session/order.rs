//! Keeps later requests from overtaking a write that has failed: those in its lane, and by [bars](crate::bars) the rest.

use countersign_types::Bytes;
use countersign_types::command::Command;

use super::{Admission, Session};
use crate::bars::{Barred, Bars, Full, Replied, Scope, named_keys};
use crate::deletes::Deletes;
use crate::job::Task;
use crate::request::CommandId;
use crate::service::Service;

#[derive(Debug, Default)]
pub(super) struct Order {
    pub(super) bars: Bars,
    pub(super) deletes: Deletes,
    /// Whether the last request started must finish before another may.
    pub(super) running_alone: bool,
}

impl Session {
    /// Some while failures hold later requests back. Once all [output](Session::output) has left, and all input that had
    /// reached the socket before the last of it left has been handled, give this to [`Session::lift_bars`].
    #[inline]
    pub fn replied(&self) -> Option<Replied> {
        (!self.order.bars.is_empty()).then(|| Replied(self.lanes.number(self.lanes.answered)))
    }

    /// Lets later input run, as far as the failures among these replies go.
    pub fn lift_bars(&mut self, service: &mut Service, replied: Replied) {
        self.order.bars.end_after(self.waiting.len() + usize::from(self.parser.is_midway()), replied);
        self.advance(service);
    }

    /// Whether no request can go to the cluster now. That lasts until replies leave with no write left in the socket.
    #[inline]
    pub fn refuses_everything(&self) -> bool {
        self.order.bars.has(Scope::Everything)
    }

    /// Whether only a part of a request has come.
    pub fn is_midway(&self) -> bool {
        self.parser.is_midway()
    }

    /// What becomes of input that is `offered` so.
    #[inline]
    pub fn admission(&self, offered: Admission) -> Admission {
        if self.order.bars.is_for_overload || self.pace.is_overdue() { Admission::Refuse } else { offered }
    }

    /// Whether a failure bars a request whose first command is for `lane`.
    pub(super) fn is_barred(&self, task: &Task, lane: u32) -> bool {
        match task {
            Task::Purge(_) => self.order.bars.covers_any_lane(),
            Task::One | Task::Watch | Task::Exec { .. } => self.order.bars.covers(lane),
            Task::Range(_) if !self.order.running_alone => self.order.bars.covers(lane),
            Task::Count(count) if count.is_for_info() => false,
            _ => self.refuses_everything(),
        }
    }

    /// Why the write with this number must not leave, if that is because an earlier one found no room. It then bars later
    /// ones in its turn.
    pub(super) fn bar_for_room(&mut self, number: u32, lane: u32, write: &Command) -> Option<Barred> {
        if let Command::Purge { .. } = write {
            return (!self.order.bars.lets_pass(lane, write)).then_some(Barred::Failure);
        }
        let full = self.order.bars.full(lane).filter(|_| !self.order.bars.lets_pass(lane, write))?;
        self.order.bars.raise_for_room(lane, full, number, named_keys(write));
        Some(Barred::NoRoom(full))
    }

    /// The write with this number has been refused alone, for want of room or else for a dispute, and its lane goes on.
    #[cold]
    pub(super) fn bar_behind(&mut self, number: u32, keys: &[Bytes], full: Option<Full>) {
        let place = self.lanes.place(number);
        let lane = self.lanes[place].lane;
        let behind: Vec<_> = self.lanes.lane(place).skip(1).collect();
        let Some(full) = full else {
            self.order.bars.raise(Scope::Lane(lane), number);
            return self.bar_entries(behind);
        };
        self.order.bars.raise_for_room(lane, full, number, keys.iter());
        for later in behind {
            let entry = &self.lanes[later];
            let Some(write) = entry.command().filter(|it| it.writes && entry.barred.is_none()) else {
                continue;
            };
            if self.order.bars.covers(lane) {
                self.bar_entries([later]);
            } else {
                self.lanes[later].barred = self.bar_for_room(self.lanes.number(later), lane, &write.decode());
            }
        }
    }

    /// The last entry is that of a write that was refused, and whose keys lie in these scopes.
    pub(super) fn bar_after_refusal(
        &mut self,
        admission: Admission,
        scopes: impl IntoIterator<Item = Scope>,
    ) {
        let number = self.lanes.next_number().wrapping_sub(1);
        self.order.bars.is_for_overload |= admission == Admission::Refuse;
        if self.order.bars.is_for_overload || self.refuses_everything() {
            return self.order.bars.raise(Scope::Everything, number);
        }
        scopes.into_iter().for_each(|scope| self.order.bars.raise(scope, number));
    }

    /// The request that ends with the entry at `place` has been told to try again. If it deleted across tags, those have
    /// the lanes `deleted`.
    #[cold]
    pub(super) fn bar_after_answer(&mut self, place: usize, deleted: Option<Vec<u32>>) {
        let (entry, number) = (&self.lanes[place], self.lanes.number(place));
        let behind: Vec<_> = match deleted {
            Some(lanes) => {
                lanes.iter().for_each(|&lane| self.order.bars.raise(Scope::Lane(lane), number));
                let shares_lane = |&later: &usize| lanes.binary_search(&self.lanes[later].lane).is_ok();
                (place + 1..self.lanes.len())
                    .filter(|&it| self.lanes[it].is_open())
                    .filter(shares_lane)
                    .collect()
            }
            None if entry.is_purge() => return self.order.bars.raise(Scope::Everything, number),
            None if entry.writes() => {
                self.order.bars.raise(Scope::Lane(entry.lane), number);
                let is_unmarked = |&later: &usize| self.lanes[later].barred != Some(Barred::Failure);
                self.lanes.lane(place).skip(1).take_while(is_unmarked).collect()
            }
            None if entry.name.is_some_and(|name| CommandId::name(name) == "watch") => {
                return self.order.bars.raise(Scope::Transactions, number);
            }
            None => return,
        };
        self.bar_entries(behind);
    }

    fn bar_entries(&mut self, places: impl IntoIterator<Item = usize>) {
        for later in places {
            self.lanes[later].barred = Some(Barred::Failure);
            if self.lanes[later].writes() {
                self.order.bars.raise(Scope::Lane(self.lanes[later].lane), self.lanes.number(later));
            }
        }
    }
}
