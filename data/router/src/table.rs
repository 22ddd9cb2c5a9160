//! Unsettled requests, by number.
//!
//! Numbers are handed out in order and nearly all are settled within milliseconds, so they are found
//! through a ring indexed by number. The few that linger move to a tree and are given timers. Both hold only places in a
//! slab, where a new request takes the place that was freed last, and is still in the processor's cache.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};

use countersign_types::encoded::{EncodedCommand, Form};
use countersign_types::spent::{Phase, Stopwatch};
use countersign_types::wire::client::Wanted;
use countersign_types::{Millis, ProcessId, RangeId, prefetch};
use smallvec::SmallVec;

use crate::limits::{
    HEAVY_WRITE_BYTES, KEPT_CHALLENGES, OVERLOAD_WAIT_MS, PIECE_ROOM_BYTES, REQUEST_OVERHEAD_BYTES,
    SEALED_CHECK_MS, STRAGGLE_MS,
};
use crate::paths::queue::Size;
use crate::reads::tally::Tally;
use crate::writes::cancel::Cancellation;

/// One slow request pins the ring's start, so the ring's length needs a bound of its own.
const RING_SLOTS: usize = 1 << 16;
/// An idle table keeps room for this many requests.
const KEPT_REQUESTS: usize = 1 << 13;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Waits for room in this node's window.
    Queued(ProcessId),
    Sent(ProcessId),
    /// Refused as overload. It keeps its place in the window, so the node is not offered more instead.
    Resting(ProcessId),
    /// Waits for its range's leader to be found.
    Parked,
}

/// What is set aside for the reply to an attempt.
#[derive(Clone, Copy, Default)]
pub struct Room {
    /// From its window, and from the node's spare room.
    pub charged: usize,
    pub lent: usize,
}

impl Room {
    pub fn bytes(self) -> usize {
        self.charged + self.lent
    }
}

pub struct Pending {
    pub tag: u64,
    /// The tags of the reads that have [joined](crate::reads::sharing) it.
    pub sharers: SmallVec<[u64; 2]>,
    pub command: EncodedCommand,
    pub wanted: Wanted,
    pub tally: Tally,
    /// Those of a read's latest attempts, newest last. A leader may have logged any of them.
    pub challenges: SmallVec<[u64; 2]>,
    /// Whether it is among the reads whose claims wait.
    pub awaits_opinions: bool,
    pub range: RangeId,
    pub stage: Stage,
    /// Its charge against the bounds on memory.
    pub bytes: usize,
    /// It changes only while the request is at no node.
    pub size: Size,
    pub room: Room,
    pub submitted_ms: Millis,
    pub deadline_ms: Millis,
    /// Whether any attempt has left, and when the latest did.
    pub has_left: bool,
    pub sent_ms: Millis,
    /// It is a write that has left with its seal under its present number.
    pub is_sealed: bool,
    /// The node that had the seal first.
    pub holder: ProcessId,
    /// When its present stage times out.
    due_ms: Millis,
    straggles: bool,
    pub hops: u8,
    /// It decides a transaction or frees its locks. Others may be waiting for that, so to refuse it would save no work.
    pub frees_locks: bool,
    pub watch: Stopwatch,
    trouble: Option<Box<Trouble>>,
}

/// What only a request that has met with trouble needs.
#[derive(Default)]
pub struct Trouble {
    /// The nodes that were sent an attempt which they did not refuse.
    pub unanswered: Vec<ProcessId>,
    /// An attempt has gone unanswered, or a second node has had the seal. Otherwise only the holder's lie can run it.
    pub is_scattered: bool,
    pub timeouts: u8,
    /// 0 until a node has asked for more room.
    pub expected_reply_bytes: usize,
    /// Copies that this router's map does not show.
    pub unmapped: Vec<ProcessId>,
    /// The leader that last passed on a confirmation that did not fit, and whose that was.
    pub spoiled: Option<(ProcessId, ProcessId)>,
    /// The first and the last of the numbers that it has had before.
    pub former: Option<(u64, u64)>,
    /// A leader has been [offered](crate::writes::offers) the write, and would take it.
    pub is_wanted_sealed: bool,
    pub cancellation: Option<Cancellation>,
    /// When it took its present number after a cancellation, or 0.
    pub renewed_ms: Millis,
}

static NO_TROUBLE: Trouble = Trouble {
    unanswered: Vec::new(),
    is_scattered: false,
    timeouts: 0,
    expected_reply_bytes: 0,
    unmapped: Vec::new(),
    spoiled: None,
    former: None,
    is_wanted_sealed: false,
    cancellation: None,
    renewed_ms: 0,
};

/// Against the bounds on memory.
#[inline]
pub fn charge(command: &EncodedCommand) -> usize {
    command.weight() + REQUEST_OVERHEAD_BYTES
}

impl Pending {
    #[inline(always)]
    pub fn new(
        tag: u64,
        command: EncodedCommand,
        range: RangeId,
        now_ms: Millis,
        patience_ms: Millis,
    ) -> Self {
        let (bytes, deadline_ms) = (charge(&command), now_ms.saturating_add(patience_ms));
        // Copies that found too little room for a piece would have read it in vain.
        let expected_reply_bytes = if command.form == Form::Export { PIECE_ROOM_BYTES } else { 0 };
        Self {
            tag,
            sharers: SmallVec::new(),
            wanted: if command.writes || command.form == Form::Watch {
                Wanted::Agreed
            } else {
                Wanted::Claim
            },
            tally: Tally::default(),
            challenges: SmallVec::new(),
            awaits_opinions: false,
            range,
            stage: Stage::Parked,
            bytes,
            size: Size::of(bytes + expected_reply_bytes),
            room: Room::default(),
            submitted_ms: now_ms,
            deadline_ms,
            has_left: false,
            sent_ms: 0,
            is_sealed: false,
            holder: ProcessId::default(),
            due_ms: deadline_ms,
            straggles: false,
            hops: 0,
            frees_locks: false,
            watch: Stopwatch::start(Phase::Queue, now_ms),
            trouble: (expected_reply_bytes > 0)
                .then(|| Box::new(Trouble { expected_reply_bytes, ..Trouble::default() })),
            command,
        }
    }

    #[inline]
    pub fn note_challenge(&mut self, challenge: u64) {
        if self.challenges.len() == KEPT_CHALLENGES {
            self.challenges.remove(0);
        }
        self.challenges.push(challenge);
    }

    pub fn trouble(&self) -> &Trouble {
        self.trouble.as_deref().unwrap_or(&NO_TROUBLE)
    }

    pub fn trouble_mut(&mut self) -> &mut Trouble {
        self.trouble.get_or_insert_default()
    }

    pub fn is_heavy_write(&self) -> bool {
        self.bytes > HEAVY_WRITE_BYTES && self.command.writes && !self.is_cancelling()
    }

    /// Whether an earlier attempt may have changed something, or yet may, even if no node lies.
    pub fn in_doubt(&self) -> bool {
        self.is_sealed && !self.trouble().unanswered.is_empty()
    }

    /// The same if one does. A step of a snapshot changes no data, and its driver takes every failure alike.
    pub fn may_run(&self) -> bool {
        self.is_sealed && self.command.changes_data()
    }

    /// Whether giving it up now leaves its outcome unknown.
    pub fn is_unsettled(&self) -> bool {
        self.may_run() || self.in_doubt()
    }

    /// How often it is asked whether it has queued for too long. A sealed write must not miss the time to cancel it.
    #[inline]
    pub fn queue_check_ms(&self) -> Millis {
        if self.is_sealed { SEALED_CHECK_MS } else { OVERLOAD_WAIT_MS }
    }

    #[inline]
    pub fn has_had_its_turn(&self) -> bool {
        self.frees_locks || self.is_cancelling() || (self.trouble().is_wanted_sealed && !self.is_sealed)
    }

    #[inline]
    pub fn is_cancelling(&self) -> bool {
        self.trouble().cancellation.is_some()
    }

    /// For an attempt that takes the seal to `node`.
    #[inline]
    pub fn seal(&mut self, node: ProcessId) {
        if !std::mem::replace(&mut self.is_sealed, true) {
            self.holder = node;
            // Those were offers.
            self.trouble.iter_mut().for_each(|trouble| trouble.unanswered.clear());
        } else if self.holder != node {
            self.trouble_mut().is_scattered = true;
        }
    }

    pub fn doubt(&mut self, node: ProcessId) {
        self.trouble_mut().is_scattered = true;
        if !self.trouble().unanswered.contains(&node) {
            self.trouble_mut().unanswered.push(node);
        }
    }

    /// Moves to a stage that times out after `wait_ms`, or at the deadline if that is sooner. The result is for
    /// [`Table::set_timer`]. It is mostly `None`, since a request gets its timer on leaving the ring.
    #[must_use]
    pub fn enter(&mut self, stage: Stage, now_ms: Millis, wait_ms: Millis) -> Option<Millis> {
        match stage {
            Stage::Queued(_) | Stage::Resting(_) => self.watch.enter(Phase::Queue, now_ms),
            Stage::Parked => self.watch.enter(Phase::Retries, now_ms),
            // It has only been given longer.
            Stage::Sent(_) if stage == self.stage => {}
            // The time is divided only once the node answers. One that never did stays the one that it has waited for.
            Stage::Sent(node) => {
                if self.watch.spent[Phase::Other] == 0 {
                    self.watch.spent.node = Some(node);
                }
                self.watch.enter(Phase::Other, now_ms);
            }
        }
        (self.stage, self.due_ms) = (stage, self.deadline_ms.min(now_ms.saturating_add(wait_ms)));
        (self.straggles || self.due_ms < now_ms + STRAGGLE_MS).then_some(self.due_ms)
    }
}

pub struct Table {
    /// Unlike a `Slab`, this gives a place's address without reading it, which a prefetch needs.
    requests: Vec<Option<Pending>>,
    free: Vec<u32>,
    /// The number of the ring's first slot.
    base: u64,
    ring: VecDeque<Option<u32>>,
    /// All below `base`.
    stragglers: BTreeMap<u64, u32>,
    /// A timer counts only while it equals its request's `due_ms`.
    timers: BinaryHeap<Reverse<(Millis, u64)>>,
    bytes: usize,
    count: usize,
}

impl Table {
    pub fn starting_at(base: u64) -> Self {
        let (requests, free, ring, stragglers, timers) = Default::default();
        Self { requests, free, base, ring, stragglers, timers, bytes: 0, count: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// Every number below this one is settled.
    pub fn floor(&self) -> u64 {
        self.stragglers.first_key_value().map_or(self.base, |(&number, _)| number)
    }

    /// Gives it the next number. It is made in its place.
    #[inline(always)]
    pub fn insert(&mut self, make: impl FnOnce() -> Pending) {
        if self.ring.len() == RING_SLOTS {
            self.shift();
        }
        let place = self.free.pop().unwrap_or_else(|| {
            self.requests.push(None);
            self.requests.len() as u32 - 1
        });
        self.ring.push_back(Some(place));
        let pending = self.requests[place as usize].get_or_insert_with(make);
        pending.straggles = false;
        self.bytes += pending.bytes;
        self.count += 1 + pending.sharers.len();
        self.free.last().inspect(|&&next| prefetch::value(&self.requests[next as usize]));
    }

    pub fn next_number(&self) -> u64 {
        self.base + self.ring.len() as u64
    }

    pub fn share(&mut self, number: u64, tag: u64, bytes: usize) {
        let first = self.get_mut(number).expect("it is unsettled");
        first.sharers.push(tag);
        first.bytes += bytes;
        self.bytes += bytes;
        self.count += 1;
    }

    #[inline]
    fn place(&self, number: u64) -> Option<usize> {
        let place = match number.checked_sub(self.base) {
            Some(slot) => self.ring.get(usize::try_from(slot).ok()?)?.as_ref(),
            None => self.stragglers.get(&number),
        };
        place.map(|&place| place as usize)
    }

    pub fn get(&self, number: u64) -> Option<&Pending> {
        self.requests[self.place(number)?].as_ref()
    }

    #[inline]
    pub fn get_mut(&mut self, number: u64) -> Option<&mut Pending> {
        self.place(number).and_then(|place| self.requests[place].as_mut())
    }

    #[inline]
    pub fn prefetch(&self, number: u64) {
        self.place(number).inspect(|&place| prefetch::value(&self.requests[place]));
    }

    pub fn is_parked(&self, number: u64) -> bool {
        self.get(number).is_some_and(|pending| pending.stage == Stage::Parked)
    }

    /// The caller must empty the place.
    #[inline]
    pub fn remove(&mut self, number: u64) -> Option<&mut Option<Pending>> {
        let place = match number.checked_sub(self.base) {
            Some(slot) => self.ring.get_mut(usize::try_from(slot).ok()?)?.take(),
            None => self.stragglers.remove(&number),
        }?;
        self.free.push(place);
        let pending = self.requests[place as usize].as_ref()?;
        self.bytes -= pending.bytes;
        self.count -= 1 + pending.sharers.len();
        Some(&mut self.requests[place as usize])
    }

    pub fn enter(&mut self, number: u64, stage: Stage, now_ms: Millis, wait_ms: Millis) {
        let due_ms = self.get_mut(number).and_then(|pending| pending.enter(stage, now_ms, wait_ms));
        self.set_timer(number, due_ms);
    }

    #[inline]
    pub fn set_timer(&mut self, number: u64, due_ms: Option<Millis>) {
        if let Some(due_ms) = due_ms {
            self.timers.push(Reverse((due_ms, number)));
        }
    }

    /// Makes all later numbers greater than `number`.
    pub fn skip_past(&mut self, number: u64) {
        if number >= self.next_number() {
            while !self.ring.is_empty() {
                self.shift();
            }
            self.base = number + 1;
        }
    }

    /// Raises the floor, and gives timers to requests that linger.
    pub fn advance(&mut self, now_ms: Millis) {
        while !self.ring.is_empty()
            && self.get(self.base).is_none_or(|first| first.submitted_ms + STRAGGLE_MS <= now_ms)
        {
            self.shift();
        }
        if self.count == 0 && self.requests.len() > KEPT_REQUESTS {
            (self.requests, self.free) = Default::default();
        }
    }

    /// A request whose stage has timed out. The caller must settle it or move it to another stage.
    pub fn pop_due(&mut self, now_ms: Millis) -> Option<u64> {
        while let Some(&Reverse((due_ms, number))) = self.timers.peek().filter(|timer| timer.0.0 <= now_ms) {
            self.timers.pop();
            if self.get_mut(number).is_some_and(|pending| pending.due_ms == due_ms) {
                return Some(number);
            }
        }
        None
    }

    /// The requests that are at these nodes in any stage, oldest first. Reads the whole table.
    pub fn at(&self, nodes: &BTreeSet<ProcessId>) -> Vec<u64> {
        self.select(|it| match it.stage {
            Stage::Queued(node) | Stage::Sent(node) | Stage::Resting(node) => nodes.contains(&node),
            Stage::Parked => false,
        })
    }

    /// The same for any test.
    pub fn select(&self, is_wanted: impl Fn(&Pending) -> bool) -> Vec<u64> {
        let all = self.stragglers.keys().copied().chain(self.base..self.next_number());
        all.filter(|&number| self.get(number).is_some_and(&is_wanted)).collect()
    }

    fn shift(&mut self) {
        if let Some(Some(place)) = self.ring.pop_front()
            && let Some(pending) = &mut self.requests[place as usize]
        {
            pending.straggles = true;
            self.timers.push(Reverse((pending.due_ms, self.base)));
            self.stragglers.insert(self.base, place);
        }
        self.base += 1;
    }
}
