//! The floor that writes carry, below which a range runs nothing more of this session.
//!
//! It keeps two promises. A write runs under one of its numbers at most, and a write whose outcome is unknown never
//! lands after a later one to the same keys.

use std::collections::BTreeMap;

use countersign_types::command::Command;
use countersign_types::encoded::Form;
use countersign_types::{Millis, Now, Span};

use crate::Router;
use crate::table::{Pending, Stage};

/// Later writes to `span` wait until the floor has passed `number`, whose outcome is unknown. Mostly it has already,
/// since earlier numbers have earlier deadlines.
pub struct Fence {
    number: u64,
    span: Span,
    waiting: Vec<u64>,
}

#[derive(Default)]
pub struct Floor {
    /// The first number of each write that has had several and may still run, by its present one.
    pub renumbered: BTreeMap<u64, u64>,
    pub fences: Vec<Fence>,
}

impl Router {
    /// It never lies between the numbers of one write, since a range would forget the first and still run the last.
    pub(crate) fn write_floor(&mut self) -> u64 {
        let lower = |floor: u64, (&number, &first)| if number >= floor { floor.min(first) } else { floor };
        let floor = self.floor.renumbered.iter().rev().fold(self.table.floor(), lower);
        self.floor.renumbered.retain(|&number, _| number >= floor);
        floor
    }

    /// The keys that a write could change, however the ranges have split or merged by then.
    fn reach(&self, pending: &Pending) -> Span {
        let map = self.chain.map();
        match (pending.command.form == Form::Other).then(|| pending.command.decode()) {
            Some(Command::Purge { span }) => span,
            _ => map.span(map.route(pending.command.route())).unwrap_or_default(),
        }
    }

    pub(crate) fn fence(&mut self, number: u64, unknown: &Pending) {
        let span = self.reach(unknown);
        match self.floor.fences.iter_mut().find(|fence| fence.span == span) {
            Some(fence) => fence.number = fence.number.max(number),
            None => self.floor.fences.push(Fence { number, span, waiting: Vec::new() }),
        }
    }

    /// Parks a new write that lies behind a fence, and returns whether it has.
    pub(crate) fn wait_at_fence(&mut self, now: Now, number: u64) -> bool {
        let Some(write) = self.table.get(number).filter(|it| it.command.writes) else { return false };
        let span = self.reach(write);
        let Some(fence) = self.floor.fences.iter_mut().find(|fence| fence.span.overlaps(&span)) else {
            return false;
        };
        fence.waiting.push(number);
        self.table.enter(number, Stage::Parked, now.steady_ms, Millis::MAX);
        true
    }

    pub(crate) fn lift_fences(&mut self, now: Now, floor: u64) {
        let lifted: Vec<_> = self.floor.fences.extract_if(.., |fence| fence.number < floor).collect();
        for number in lifted.into_iter().flat_map(|fence| fence.waiting) {
            if self.table.is_parked(number) && !self.wait_at_fence(now, number) {
                self.dispatch(now, number, 0);
            }
        }
    }
}
