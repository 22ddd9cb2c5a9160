//! The first feeder closes a beat, and fixes its [`Cut`].
//!
//! A node that has closed a beat confirms writes only with a later one, which their routers then seal into all that they
//! send. So whatever a write of this beat depends on was confirmed before its copies closed. Each voter says how far it
//! may have confirmed, and the cut reaches at least that far. No write is refused or held for any of this.
//!
//! A range whose voters cannot tell, or name more than a majority comes to apply, gets an empty write of the next beat. Once a
//! majority has applied that, the range has no more of this beat to come, whatever any one copy says.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use countersign_rules::Map;
use countersign_types::feed::{Beat, Overruling, Pulse, Stamp};
use countersign_types::wire::Packed;
use countersign_types::wire::feed::{Close, Custody, FeedMessage, Standing};
use countersign_types::{Bytes, Height, Millis, Now, Outbox, ProcessId, RangeId, Role, Span, Version};
use smallvec::SmallVec;

use crate::asking::{self, Line, Nodes};
use crate::cut::Cut;
use crate::limits::*;
use crate::sweep::{self, Lists};

/// Keys of one range of the map, for which the cut is not fixed yet.
#[derive(Clone)]
struct Open {
    span: Span,
    shape: (RangeId, Version),
    members: Nodes,
    /// For each voter, the least that it has called due in that shape.
    dues: SmallVec<[Option<Stamp>; 3]>,
    /// The first key of each part into which its nodes divide it.
    parts: Vec<Bytes>,
    nudged_ms: Option<Millis>,
}

#[derive(Default)]
struct Witness {
    line: Line,
    /// It answered while the feeder still waited for all.
    is_heard: bool,
    is_down: bool,
    /// It has lost what it had at the cut before.
    has_forgotten: bool,
    /// Its latest answer.
    copies: Packed<Standing>,
}

pub struct Closing {
    pulse: Pulse,
    last: Option<Arc<Cut>>,
    cut: Cut,
    charter: u32,
    /// Every range is asked through its log, so that the cut has even the writes of its beat that are still under way.
    pub is_thorough: bool,
    /// The highest beat among the stamps that majorities have applied.
    pub highest: Beat,
    begun_ms: Millis,
    /// How many nodes it has heard, and since when.
    heard: (usize, Millis),
    /// It has stopped waiting for nodes that have not answered.
    has_listened: bool,
    listened_ms: Millis,
    has_news: bool,
    /// Until then news waits for the answers that are still to come.
    weighs_at_ms: Millis,
    witnesses: BTreeMap<ProcessId, Witness>,
    /// In the order of their keys, by the map of this height. Until there is one, all ranges are open.
    open: Vec<Open>,
    height: Option<Height>,
}

fn open_ranges(span: &Span, map: &Map) -> impl Iterator<Item = Open> {
    sweep::ranges(span, map).map(|(range, span)| Open {
        span,
        shape: (range, map.version(range).unwrap_or_default()),
        members: asking::members(map, range),
        dues: map.voters(range).iter().map(|_| None).collect(),
        parts: Vec::new(),
        nudged_ms: None,
    })
}

/// What a majority says of the keys from `key` on: which history they have, and how far that is applied.
fn agreed<'a>(
    words: &[(ProcessId, &'a Standing)],
    key: &[u8],
    majority: usize,
) -> Option<(&'a [Overruling], Stamp)> {
    let mut words = SmallVec::<[_; 6]>::from_iter(words.iter().filter(|(_, it)| it.span.contains(key)));
    words.dedup_by_key(|(node, _)| *node);
    words.iter().find_map(|(_, one)| {
        let alike = words.iter().filter(|(_, it)| it.overruled == one.overruled);
        Some((&one.overruled[..], asking::reached_by(majority, alike.map(|(_, it)| it.applied))?))
    })
}

impl Open {
    fn note_dues(&mut self, words: &[(ProcessId, &Standing)]) {
        for (node, least) in self.members.iter().zip(&mut self.dues) {
            let dues = words.iter().filter(|(from, _)| from == node).filter_map(|(_, it)| it.due);
            *least =
                dues.filter(|it| (it.range, it.version) == self.shape).map(|it| it.stamp).chain(*least).min();
        }
    }

    /// Whether the range is sure to have all that the cut before took from it. A majority had applied that, so it does unless
    /// a majority has lost its disks since. `None` while one has, and those that have not answered could make it a majority.
    fn is_continuous(
        &self,
        witnesses: &BTreeMap<ProcessId, Witness>,
        answered: &BTreeSet<ProcessId>,
    ) -> Option<bool> {
        let (voters, half) = (|| self.members.iter().take(self.dues.len()), self.dues.len() / 2);
        match voters().filter(|node| witnesses.get(node).is_some_and(|it| it.has_forgotten)).count() {
            0 => Some(true),
            lost if lost > half => Some(false),
            lost => (lost + voters().filter(|it| !answered.contains(it)).count() <= half).then_some(true),
        }
    }

    /// How far the cut must reach, if every voter that was heard can tell, and those are a majority.
    fn due(&self, witnesses: &BTreeMap<ProcessId, Witness>) -> Option<Stamp> {
        let is_heard = |node| witnesses.get(node).is_some_and(|it| it.is_heard);
        let can_tell =
            self.members.iter().zip(&self.dues).all(|(node, due)| due.is_some() || !is_heard(node));
        let told = self.dues.iter().flatten().copied();
        told.clone().max().filter(|_| can_tell && told.count() > self.dues.len() / 2)
    }
}

impl Closing {
    /// Closes the beat before the pulse's.
    pub fn new(pulse: Pulse, last: Option<Arc<Cut>>, map: &Map, now: Now) -> Self {
        let (beat, charter) = (pulse.value.beat - 1, map.charter().number);
        Self {
            cut: Cut { beat, closed_ms: now.unix_ms, majority: usize::MAX, ..Cut::default() },
            charter,
            is_thorough: false,
            highest: 0,
            pulse,
            last,
            begun_ms: now.steady_ms,
            heard: (0, now.steady_ms),
            has_listened: false,
            listened_ms: now.steady_ms,
            has_news: true,
            weighs_at_ms: now.steady_ms,
            witnesses: BTreeMap::from_iter(
                map.charter().with_role(Role::Node).map(|it| (it, <_>::default())),
            ),
            open: Vec::new(),
            height: None,
        }
    }

    pub fn pulse(&self) -> &Pulse {
        &self.pulse
    }

    pub fn charter(&self) -> u32 {
        self.charter
    }

    pub fn handle_link_down(&mut self, node: ProcessId) {
        self.witnesses.entry(node).and_modify(|it| it.is_down = true);
    }

    pub fn handle(&mut self, node: ProcessId, nonce: u64, custody: Custody, copies: Packed<Standing>) {
        let Some(witness) = self.witnesses.get_mut(&node) else { return };
        if !witness.line.take_answer(nonce) {
            return;
        }
        witness.is_heard |= !self.has_listened;
        witness.has_forgotten |= self.last.as_ref().is_some_and(|it| it.is_forgotten(node, custody));
        self.cut.witnesses.insert(node);
        self.has_news = true;
        witness.copies = copies;
    }

    /// Fixes what the answers allow, and returns the cut once that is all.
    pub fn review(&mut self, map: &Map, now: Now) -> Option<Cut> {
        if !self.has_listened {
            self.listened_ms = now.steady_ms;
            if self.heard.0 < self.cut.witnesses.len() {
                self.heard = (self.cut.witnesses.len(), now.steady_ms);
            }
            let is_quiet = now.steady_ms - self.heard.1 >= queueing_ms(map.range_count());
            self.has_listened = (is_quiet && now.steady_ms - self.begun_ms >= HEARING_MS)
                || self.witnesses.iter().all(|(&node, it)| it.is_heard || it.is_down || map.is_dead(node));
        }
        let is_early =
            now.steady_ms < self.weighs_at_ms && self.witnesses.values().any(|it| it.line.is_waiting());
        if !self.has_listened || is_early || !std::mem::take(&mut self.has_news) {
            return None;
        }
        let Self { open, witnesses, cut, last, highest, height, is_thorough, .. } = self;
        let end = Stamp::end_of(cut.beat);
        let counts = |it: &&Overruling| asking::counts(it, map);
        let is_new = |it: &Overruling| last.as_ref().is_some_and(|last| !last.overrulings.contains(it));
        let mut lists = Lists::new(witnesses.iter().map(|(&node, it)| (node, &it.copies)));
        let (all, is_first) = (Span::default(), height.is_none());
        height.get_or_insert(map.height());
        let mut ranges = open_ranges(&all, map).take_while(|_| is_first).chain(std::mem::take(open));
        let mut rest = None;
        while let Some(mut range) = rest.take().or_else(|| ranges.next()) {
            let whole = range.span.clone();
            let (words, majority) = (lists.at(&mut range.span, &range.members), range.dues.len() / 2 + 1);
            rest = sweep::rest(&whole, &range.span).map(|span| Open { span, ..range.clone() });
            range.note_dues(&words);
            let (due, parts) =
                (range.due(witnesses).map_or(end, |due| due.min(end)), sweep::divide(&range.span, &words));
            let due = if *is_thorough { end } else { due };
            let agreed = parts.iter().map(|it| agreed(&words, &it.start, majority).filter(|it| it.1 >= due));
            let continuity = range.is_continuous(witnesses, &cut.witnesses);
            let is_overruled = |overruled: &[Overruling]| overruled.iter().filter(counts).any(is_new);
            let agreed = agreed.map(|it| it.filter(|it| continuity.is_some() || is_overruled(it.0)));
            let Some(agreed) = agreed.collect::<Option<SmallVec<[_; 1]>>>() else {
                // No node answers while the feed is off, or if this key is no feeder's.
                range.parts = parts.into_iter().map(|it| it.start).filter(|_| !words.is_empty()).collect();
                open.push(range);
                continue;
            };
            for (span, (overruled, applied)) in parts.into_iter().zip(agreed) {
                cut.overrulings.extend(overruled.iter().filter(counts));
                if continuity != Some(true) || is_overruled(overruled) {
                    cut.overruled.push(span.clone());
                }
                (*highest, cut.majority) = (applied.beat.max(*highest), cut.majority.min(majority));
                cut.frontier.push((span.start, applied.min(end)));
            }
        }
        if !open.is_empty() {
            // A pass also reads past the other copies of those ranges' nodes.
            self.weighs_at_ms = now.steady_ms + queueing_ms(map.range_count().min(4 * open.len()));
            return None;
        }
        let unheard = witnesses.iter().filter(|(_, it)| !it.is_heard);
        let heard_at = |node| last.as_ref().map_or(0, |last| last.filed_through(node));
        cut.unheard = unheard
            .map(|(&node, _)| (node, heard_at(node).max(cut.beat.saturating_sub(UNHEARD_BEATS))))
            .collect();
        cut.follow(last.as_deref().unwrap_or(&Cut::default()));
        Some(Cut { fixed_ms: now.unix_ms, ..std::mem::take(cut) })
    }

    /// Lets a range that has moved or split since the beat began be judged by its present voters.
    pub fn follow_map(&mut self, map: &Map) {
        if self.height.as_mut().is_none_or(|it| std::mem::replace(it, map.height()) == map.height()) {
            return;
        }
        for open in std::mem::take(&mut self.open) {
            let (range, version) = open.shape;
            match map.version(range) == Some(version) && asking::members(map, range) == open.members {
                true => self.open.push(open),
                false => self.open.extend(open_ranges(&open.span, map)),
            }
        }
    }

    /// Asks every node once, and then the members of the ranges that stay open. `archived` is the last cut in the archive,
    /// and the last beat that has added nothing to it.
    pub fn ask(
        &mut self,
        archived: Option<(&Cut, Beat)>,
        nonces: &mut u64,
        now_ms: Millis,
        out: &mut Outbox,
    ) {
        if self.has_news && now_ms < self.weighs_at_ms {
            return;
        }
        let (rest_ms, has_listened) = (again_ms(now_ms - self.listened_ms), self.has_listened);
        let is_due = |it: &Witness| {
            it.line.is_overdue(now_ms)
                || (it.line.has_rested(rest_ms, now_ms) && (has_listened || !it.is_heard))
        };
        let due = self.witnesses.iter().filter(|(_, it)| is_due(it));
        let mut questions = BTreeMap::from_iter(due.map(|(&node, _)| (node, Vec::new())));
        for open in self.open.iter().take_while(|_| has_listened) {
            for node in &open.members {
                let spans = questions.get_mut(node).filter(|it| it.len() <= MAX_ASKED_SPANS);
                spans.into_iter().for_each(|it| it.push(open.span.clone()));
            }
        }
        for (node, mut spans) in questions.into_iter().filter(|(_, it)| !has_listened || !it.is_empty()) {
            if !(1..=MAX_ASKED_SPANS).contains(&spans.len()) {
                spans = vec![Span::default()];
            }
            let nonce = self.witnesses.entry(node).or_default().line.ask(nonces, now_ms);
            let (release, archived) = archived.map_or((0, 0), |(cut, beat)| (cut.filed_through(node), beat));
            let (pulse, last) = (self.pulse.clone(), self.last.as_ref().map_or(0, |it| it.beat));
            out.send(node, FeedMessage::Close(Close { nonce, pulse, spans, release, archived, last }.into()));
        }
    }

    /// The keys whose ranges must be asked through their logs, apart from those that are `under_way`.
    pub fn nudges(&mut self, under_way: &BTreeSet<&Bytes>, now_ms: Millis) -> Vec<Bytes> {
        let (age_ms, mut keys) = (now_ms - self.listened_ms, Vec::new());
        for open in &mut self.open {
            let is_due = match open.nudged_ms {
                Some(at_ms) => now_ms - at_ms >= RESEND_MS,
                None => age_ms >= NUDGE_AFTER_MS,
            };
            if is_due && under_way.len() + keys.len() < MAX_NUDGES {
                open.nudged_ms = Some(now_ms);
                keys.extend(open.parts.iter().filter(|key| !under_way.contains(key)).cloned());
            }
        }
        keys
    }

    pub fn stall(&self, now_ms: Millis) -> Option<String> {
        let first = self.open.first().filter(|_| now_ms - self.begun_ms >= STALL_MS)?;
        let (count, key) = (self.open.len(), first.span.start.escape_ascii());
        Some(format!("{count} of the ranges have no majority that answers, among them the one at \"{key}\""))
    }
}
