//! A machine that runs only in slices, and gets through only so much in each.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use countersign_types::ProcessId;
use rand::RngExt;

use crate::process::Input;
use crate::world::{Event, Work, World};
use crate::{Micros, Verdict};

#[derive(Clone, Debug)]
pub struct Slices {
    pub running: RangeInclusive<Micros>,
    pub stopped: RangeInclusive<Micros>,
    /// What a message of requests or notes takes of a slice. Those for which it has no time wait in their order, as in its
    /// network's queues.
    pub message: Micros,
}

/// A real node under load has this many times the requests of a simulated one, and no more pings, leases or heartbeats.
const REAL_LOAD: Micros = 10;

impl Slices {
    /// Half of it is the packet's.
    fn cost(&self, input: &Input, shares_a_packet: bool) -> Micros {
        self.message / if input.is_load() { 1 } else { REAL_LOAD } / if shares_a_packet { 2 } else { 1 }
    }
}

pub struct Starved {
    slices: Slices,
    /// The end of the present slice, and how much of it is not spent.
    until: Micros,
    left: Micros,
    waiting: VecDeque<Input>,
    is_tick_due: bool,
}

impl Starved {
    /// Returns the input if there is time for it now.
    pub fn admit(&mut self, input: Input, now: Micros) -> Option<Input> {
        let is_running = now < self.until;
        match input {
            Input::Tick | Input::Wake if is_running => return Some(input),
            Input::Tick => self.is_tick_due = true,
            Input::Wake => {}
            _ if is_running && self.waiting.is_empty() && self.spend(self.slices.cost(&input, false)) => {
                return Some(input);
            }
            _ => self.waiting.push_back(input),
        }
        None
    }

    fn spend(&mut self, cost: Micros) -> bool {
        self.left.checked_sub(cost).map(|left| self.left = left).is_some()
    }
}

impl World<'_> {
    pub fn starve(&mut self, id: ProcessId, slices: Slices) {
        let process = self.process_mut(id);
        match &mut process.starved {
            Some(starved) => starved.slices = slices,
            None => {
                process.starved =
                    Some(Starved { slices, until: 0, left: 0, waiting: VecDeque::new(), is_tick_due: false });
                self.schedule_within(0, id, Work::Slice);
            }
        }
    }

    pub fn end_starvation(&mut self, id: ProcessId) -> Verdict {
        let waiting = self.process_mut(id).starved.take().into_iter().flat_map(|it| it.waiting);
        waiting.chain([Input::Wake]).try_for_each(|input| self.feed(id, input))
    }

    /// Its first turn is a real loop's: the messages, then the tick, and one flush.
    pub fn begin_slice(&mut self, id: ProcessId) -> Verdict {
        let process = &mut self.processes[usize::from(id.0)];
        let Some(mut starved) = process.starved.take() else { return Ok(()) };
        let [running, stopped] =
            [&starved.slices.running, &starved.slices.stopped].map(|it| self.random.random_range(it.clone()));
        (starved.until, starved.left) = (self.time + running, running);
        let (life, awaited_flush) = (process.life, std::mem::replace(&mut process.awaited.flush, true));
        let mut senders = BTreeSet::new();
        while let Some(input) = starved.waiting.front() {
            let shares_a_packet = matches!(input, Input::Message(from, _) if !senders.insert(*from));
            if !starved.spend(starved.slices.cost(input, shares_a_packet)) {
                break;
            }
            starved.waiting.pop_front().into_iter().try_for_each(|input| self.feed(id, input))?;
        }
        if std::mem::take(&mut starved.is_tick_due) {
            self.feed(id, Input::Tick)?;
        }
        self.trace(format_args!("{} runs for {running} µs, and {} wait", id.0, starved.waiting.len()));
        let process = self.process_mut(id);
        (process.awaited.flush, process.starved) = (awaited_flush, Some(starved));
        self.schedule(running + stopped, Event::Local { id, life, work: Work::Slice });
        self.feed(id, Input::Wake)
    }
}
