//! Lets commands that want the same lock take it together.
//!
//! A lock is held for two rounds, so a second busy account could take only a few hundred payments a second one by one. So
//! while one of a driver's transactions locks a key for some home, the next ones for that key and home wait here. When it
//! lets go, they run as one transaction. The longer the wait, the more of them share the next lock.

use std::collections::{BTreeMap, VecDeque};

use crate::call::Call;
use crate::heat::Heat;
use crate::limits::TOGETHER;

/// A line exists for as long as some attempt is at its head.
#[derive(Default)]
pub struct Lines {
    lines: BTreeMap<u64, VecDeque<Box<Call>>>,
    pub waiting: usize,
}

impl Lines {
    /// Returns the call if it is now at the head.
    pub fn join(&mut self, line: u64, call: Box<Call>) -> Option<Box<Call>> {
        let Some(calls) = self.lines.get_mut(&line) else {
            self.lines.insert(line, VecDeque::new());
            return Some(call);
        };
        calls.push_back(call);
        self.waiting += 1;
        None
    }

    /// The attempt at the head has left. Returns the call that takes its place.
    pub fn advance(&mut self, line: u64, heat: &Heat) -> Option<Box<Call>> {
        let calls = self.lines.get_mut(&line)?;
        let mut room = TOGETHER;
        let fits = |size: &[usize; 3]| {
            room.iter_mut()
                .zip(size)
                .all(|(room, &more)| room.checked_sub(more).map(|left| *room = left).is_some())
        };
        let count = calls.iter().map(|it| it.size()).take_while(fits).count().max(1);
        let Some(home) = calls.front().map(|it| it.plan.home.clone()) else {
            self.lines.remove(&line);
            return None;
        };
        self.waiting -= count;
        if count == 1 {
            return calls.pop_front();
        }
        Some(Call::of(calls.drain(..count).flat_map(|it| it.into_members()).collect(), &home, heat))
    }
}
