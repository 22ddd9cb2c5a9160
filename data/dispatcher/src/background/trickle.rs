//! Lets each node have only a few background requests at a time, so that others never queue behind many.
//!
//! A node's window grows while its requests meet no queue, and shrinks when they do, whoever has made that queue. Time in syncs
//! and locks does not count. It never shuts, so a job goes on beside any load.

use std::collections::{BTreeMap, VecDeque};

use countersign_router::Router;
use countersign_types::encoded::EncodedCommand;
use countersign_types::spent::{Phase, Spent};
use countersign_types::{Millis, Now, ProcessId};

use super::limits::*;

pub struct Request {
    pub command: EncodedCommand,
    pub deadline_ms: Millis,
    pub kind: Kind,
    /// A step leaves by then. A client's command is refused.
    pub due_ms: Millis,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Command,
    Lock,
    Finish,
}

#[derive(Default)]
struct Lane {
    /// Of clients' commands, and of steps. They take turns. A tag may have left already.
    queues: [VecDeque<u64>; 2],
    turn: usize,
    /// Each with its weight and when it left, oldest first.
    sent: VecDeque<(u64, u32, Millis)>,
    /// Beyond the least.
    growth: f32,
    /// A moving average of its requests' whole time.
    round_ms: f32,
    /// The least that one has spent on its way, in the period before and in this one, and when that began.
    bases: ([Option<u16>; 2], Millis),
}

impl Lane {
    fn note_answer(&mut self, weight: u32, spent: &Spent, now_ms: Millis) {
        let way_ms = [Phase::Queue, Phase::Network, Phase::Node, Phase::Other].map(|it| spent[it]);
        let way_ms = way_ms.into_iter().fold(0, u16::saturating_add);
        if now_ms >= self.bases.1 + BASE_PERIOD_MS {
            self.bases = ([self.bases.0[1], None], now_ms);
        }
        self.bases.0[1] = Some(self.bases.0[1].map_or(way_ms, |it| it.min(way_ms)));
        let base_ms = self.bases.0.into_iter().flatten().min().unwrap_or(way_ms);
        let change = if way_ms - base_ms > QUEUED_MS { -WINDOW_LOSS } else { WINDOW_GAIN };
        self.growth = (self.growth + weight as f32 * change)
            .clamp(0.0, MOST_WINDOW - LEAST_WINDOW + f32::from(base_ms) * LEAST_WINDOW);
        self.round_ms += (f32::from(spent.total_ms() - spent[Phase::Locks]) - self.round_ms) / 8.0;
    }

    /// `due_ms` is that of its first step.
    fn has_room(&self, due_ms: Option<Millis>, now_ms: Millis) -> bool {
        let in_flight = self.sent.iter().map(|it| it.1).sum::<u32>() as f32;
        let rounds_left = |due_ms: Millis| due_ms.saturating_sub(now_ms) as f32 / self.round_ms.max(1.0);
        in_flight < LEAST_WINDOW + self.growth
            || due_ms.is_some_and(|due_ms| in_flight * rounds_left(due_ms) < self.queues[1].len() as f32)
    }
}

#[derive(Default)]
pub struct Trickle {
    /// By the tag that the router gets.
    waiting: BTreeMap<u64, Request>,
    sent_to: BTreeMap<u64, ProcessId>,
    lanes: BTreeMap<ProcessId, Lane>,
    /// How many steps wait.
    pub steps: usize,
}

impl Trickle {
    /// One whose range has no leader costs no node anything, so it does not wait.
    pub fn add(&mut self, router: &mut Router, now: Now, tag: u64, request: Request) {
        let key = request.command.key();
        let Some(node) = router.likely_leader(key).filter(|_| !router.lacks_leader(key)) else {
            return send(router, now, tag, request);
        };
        let is_step = request.kind != Kind::Command;
        self.lanes.entry(node).or_default().queues[usize::from(is_step)].push_back(tag);
        self.steps += usize::from(is_step);
        self.waiting.insert(tag, request);
    }

    /// Takes a request back, unless it has left.
    pub fn withdraw(&mut self, tag: u64) -> Option<Request> {
        self.waiting.remove(&tag).inspect(|it| self.steps -= usize::from(it.kind != Kind::Command))
    }

    /// Has it leave now.
    pub fn hurry(&mut self, router: &mut Router, now: Now, tag: u64) {
        self.withdraw(tag).into_iter().for_each(|request| send(router, now, tag, request));
    }

    #[inline]
    pub fn note_result(&mut self, tag: u64, spent: &Spent, now_ms: Millis) {
        let Some(lane) = self.sent_to.remove(&tag).and_then(|node| self.lanes.get_mut(&node)) else { return };
        if let Some((_, weight, _)) =
            lane.sent.iter().position(|it| it.0 == tag).and_then(|at| lane.sent.remove(at))
        {
            lane.note_answer(weight, spent, now_ms);
        }
    }

    /// Sends what there is room for. Returns the clients' commands that have waited too long.
    pub fn advance(&mut self, router: &mut Router, now: Now) -> Vec<u64> {
        let (now_ms, mut refused) = (now.steady_ms, Vec::new());
        for (&node, lane) in self.lanes.iter_mut().filter(|(_, it)| it.queues.iter().any(|it| !it.is_empty()))
        {
            let stuck_ms = STUCK_MS + 2 * lane.round_ms as Millis;
            // Such a request tells that the node is slow, unless a quicker one soon tells otherwise.
            while lane.sent.pop_front_if(|it| it.2 + stuck_ms <= now_ms).is_some() {
                (lane.growth, lane.round_ms) =
                    (0.0, lane.round_ms + (stuck_ms as f32 - lane.round_ms) / 32.0);
            }
            loop {
                let is_late = |it: &Request| it.kind == Kind::Command && it.due_ms <= now_ms;
                for queue in &mut lane.queues {
                    while let Some(tag) = queue.pop_front_if(|tag| self.waiting.get(tag).is_none_or(is_late))
                    {
                        refused.extend(self.waiting.remove(&tag).map(|_| tag));
                    }
                }
                let due_ms = lane.queues[1].front().map(|tag| self.waiting[tag].due_ms);
                if !lane.has_room(due_ms, now_ms) {
                    break;
                }
                lane.turn = if lane.has_room(None, now_ms) { 1 - lane.turn } else { 1 };
                let next =
                    lane.queues[lane.turn].pop_front().or_else(|| lane.queues[1 - lane.turn].pop_front());
                let Some((tag, request)) = next.and_then(|tag| self.waiting.remove_entry(&tag)) else {
                    break;
                };
                self.steps -= usize::from(request.kind != Kind::Command);
                lane.sent.push_back((tag, weight(&request), now_ms));
                self.sent_to.insert(tag, node);
                send(router, now, tag, request);
            }
        }
        refused
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.sent_to.is_empty()
    }
}

fn weight(Request { command, kind, .. }: &Request) -> u32 {
    match (kind, command.keys) {
        (Kind::Command, 0) => UNNAMED_WEIGHT,
        (_, keys) => 1 + u32::from(keys) / KEYS_PER_WEIGHT + command.len() as u32 / BYTES_PER_WEIGHT,
    }
}

pub fn send(router: &mut Router, now: Now, tag: u64, request: Request) {
    let patience_ms = request.deadline_ms.saturating_sub(now.steady_ms);
    router.submit_within(now, tag, request.command, patience_ms, request.kind == Kind::Finish);
}
