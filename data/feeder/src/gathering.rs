//! Reads one share of a beat from the nodes, and passes on the records that a majority of their copies gives alike.
//!
//! Every node sends its rows in order, a page at a time. A row that a node should have, and has passed over, counts as its
//! word against that row. So a majority can neither add a record nor lose one, and no one waits for the slowest copy.

use std::collections::BTreeMap;
use std::sync::Arc;

use countersign_rules::Map;
use countersign_types::feed::{Gap, GapReason, Record, Share, Tape};
use countersign_types::wire::Packed;
use countersign_types::wire::feed::{AskRows, Custody, FeedMessage, Offer, Place, Row, Stretch};
use countersign_types::wire::write::InPlace;
use countersign_types::{Bytes, Millis, Outbox, ProcessId, Role, Span, keys};
use smallvec::SmallVec;

use crate::asking::{self, Line, Nodes};
use crate::coverage::{Coverage, Panel};
use crate::cut::Cut;
use crate::limits::*;
use crate::pages::PageSizes;
use crate::sweep::Lists;

/// How far a node has sent its rows.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Reach {
    Through(Place),
    End,
}

pub struct Page {
    pub tenure: u64,
    pub custody: Custody,
    pub stretches: Packed<Offer>,
    pub rows: Packed<Row>,
    pub last: Option<Place>,
}

#[derive(Default)]
struct Source {
    line: Line,
    /// Where the page that it was last asked for begins, and whether that is a first page.
    asked: (Place, bool),
    stream: Option<Stream>,
    is_down: bool,
    has_answered: bool,
    /// When it may next be asked for a first page, and how often it has been. Each one has the coverage worked out again.
    renews_at_ms: Millis,
    renewals: u32,
    bytes: u64,
}

struct Stream {
    tenure: u64,
    stretches: Packed<Offer>,
    reach: Reach,
}

/// The tapes that nodes have given for one place.
type Versions = SmallVec<[(Bytes, Nodes); 1]>;

pub struct Gathering {
    last: Arc<Cut>,
    pub cut: Arc<Cut>,
    is_idle: bool,
    sources: BTreeMap<ProcessId, Source>,
    /// `None` while it is out of date.
    coverage: Option<Coverage>,
    /// When it may next be worked out.
    covers_at_ms: Millis,
    /// A node has sent its first page since. The coverage still holds, but lacks that witness.
    has_newcomer: bool,
    undecided: BTreeMap<Place, Versions>,
    /// Every place through this one is decided.
    decided: Place,
    /// The nodes that have sent no more than this hold the beat up.
    needed: Reach,
    /// The keys for which no further page can help, since too few nodes have their records or agree on them.
    troubled: Vec<Span>,
    begun_ms: Millis,
    /// When some node last answered for the first time.
    heard_ms: Millis,
    advanced_ms: Millis,
    /// The last time at which it had no trouble, or an answer or a copy was on its way that might end the trouble.
    hoped_ms: Millis,
    /// The present members of some range have had time to catch up, and still cannot tell.
    hears_outsiders: bool,
    pub has_given_up: bool,
    pub follows_gap: bool,
    pub gaps: Vec<Gap>,
}

fn wanted<'a>(last: &'a Cut, cut: &'a Cut) -> impl Iterator<Item = Stretch> {
    cut.since(last).filter(|it| it.after < it.through)
}

impl Gathering {
    pub fn new(last: Arc<Cut>, cut: Arc<Cut>, follows_gap: bool, now_ms: Millis) -> Self {
        let is_idle = wanted(&last, &cut).next().is_none();
        let overruled = |span: &Span| Gap { span: span.clone(), reason: GapReason::Overruled };
        Self {
            gaps: cut.overruled.iter().map(overruled).collect(),
            last,
            cut,
            is_idle,
            sources: BTreeMap::new(),
            coverage: None,
            covers_at_ms: now_ms,
            has_newcomer: false,
            undecided: BTreeMap::new(),
            decided: Place::default(),
            needed: Reach::Through(Place::default()),
            troubled: Vec::new(),
            begun_ms: now_ms,
            heard_ms: now_ms,
            advanced_ms: now_ms,
            hoped_ms: now_ms,
            hears_outsiders: false,
            has_given_up: false,
            follows_gap,
        }
    }

    /// The most that two nodes have each sent.
    pub fn node_bytes(&self) -> u64 {
        asking::reached_by(2, self.sources.values().map(|it| it.bytes)).unwrap_or(0)
    }

    pub fn handle_link_down(&mut self, node: ProcessId) {
        self.sources.entry(node).and_modify(|it| it.is_down = true);
    }

    pub fn note_sent(&mut self, node: ProcessId, nonce: u64) {
        self.sources.entry(node).and_modify(|it| it.line.note_sent(nonce));
    }

    /// Returns how long the page took, if it was asked for.
    pub fn handle(&mut self, node: ProcessId, nonce: u64, page: Page, now_ms: Millis) -> Option<Millis> {
        let Source { line, has_answered, .. } = self.sources.get_mut(&node)?;
        let took_ms = line.take_answer(nonce).then(|| line.age_ms(now_ms))?;
        if !std::mem::replace(has_answered, true) {
            self.heard_ms = now_ms;
        }
        self.add(node, page);
        Some(took_ms)
    }

    fn add(&mut self, node: ProcessId, Page { tenure, custody, mut stretches, rows, last }: Page) {
        let source = self.sources.get_mut(&node).expect("it was asked");
        // Its copies may have been filled again from one that never had the beat's records.
        if self.cut.is_forgotten(node, custody) {
            stretches = Packed::default();
        }
        source.bytes += rows.bytes().len() as u64;
        let (reach, (after, is_first)) = (last.map_or(Reach::End, Reach::Through), &source.asked);
        // The rows that it could not read would count as the node's word against them.
        let is_legible =
            rows.views::<Row<InPlace>>().map(|(_, it)| it.len()).sum::<usize>() == rows.bytes().len();
        match &mut source.stream {
            _ if *is_first && is_legible => {
                self.has_newcomer |= source.stream.is_none();
                self.coverage.take_if(|_| {
                    source.stream.as_ref().is_some_and(|it| it.stretches.bytes() != stretches.bytes())
                });
                if source.stream.replace(Stream { tenure, stretches, reach: reach.clone() }).is_some() {
                    retract(&mut self.undecided, node);
                }
            }
            Some(stream) if stream.tenure == tenure && is_legible => stream.reach = reach.clone(),
            None => return,
            Some(_) => {
                (source.stream, self.coverage) = (None, None);
                return retract(&mut self.undecided, node);
            }
        }
        let after = after.max(&self.decided);
        for (Row::<InPlace> { stamp, home, tape }, _) in rows.views() {
            let place = (stamp, rows.share(home));
            if place <= *after || matches!(&reach, Reach::Through(last) if place > *last) {
                continue;
            }
            let versions = self.undecided.entry(place).or_default();
            if !versions.iter().any(|(_, nodes)| nodes.contains(&node)) {
                match versions.iter_mut().find(|(it, _)| **it == **tape) {
                    Some((_, nodes)) => nodes.push(node),
                    None => versions.push((rows.share(tape), Nodes::from_iter([node]))),
                }
            }
        }
    }

    /// Adds the records that are now certain. Returns whether those were the last.
    pub fn review(&mut self, map: &Map, now_ms: Millis, records: &mut Vec<Record>) -> bool {
        let count = self.sources.len();
        self.sources.retain(|&node, _| map.charter().role(node).is_some());
        let is_moved = |it: &Coverage| !self.troubled.is_empty() && it.height != map.height();
        self.coverage.take_if(|it| self.sources.len() != count || is_moved(it));
        for (&node, source) in
            self.sources.iter_mut().filter(|(_, it)| it.line.is_lost() && it.stream.is_some())
        {
            (source.stream, self.coverage) = (None, None);
            retract(&mut self.undecided, node);
        }
        if self.is_idle || self.awaits_first_pages(map, now_ms) {
            return self.is_idle;
        }
        if !self.hears_outsiders
            && !self.troubled.is_empty()
            && now_ms - self.advanced_ms >= OUTSIDERS_AFTER_MS
        {
            (self.hears_outsiders, self.coverage) = (true, None);
        }
        let may_cover = now_ms >= self.covers_at_ms;
        self.coverage.take_if(|_| self.has_newcomer && (may_cover || !self.troubled.is_empty()));
        if self.coverage.is_none() && !may_cover {
            return false;
        }
        let coverage = self.coverage.take().unwrap_or_else(|| {
            (self.covers_at_ms, self.has_newcomer) = (now_ms + queueing_ms(map.range_count()), false);
            let streams = self.sources.iter().filter_map(|(&node, it)| Some((node, it.stream.as_ref()?)));
            Coverage::new(
                wanted(&self.last, &self.cut),
                Lists::new(streams.map(|(node, it)| (node, &it.stretches))),
                (self.last.majority.min(self.cut.majority), self.hears_outsiders),
                &self.cut.overrulings,
                map,
            )
        });
        let is_reported = |gaps: &[Gap], span: &Span| gaps.iter().any(|it| it.span.covers(span));
        for span in &coverage.overruled {
            if !is_reported(&self.gaps, span) {
                report(&mut self.gaps, span.clone(), GapReason::Overruled);
            }
        }
        let is_absent = |(&node, it): (_, &Source)| it.stream.is_none() && !map.is_dead(node);
        if self.troubled.is_empty() || !coverage.coming.is_empty() || self.sources.iter().any(is_absent) {
            self.hoped_ms = now_ms;
        }
        let lacking =
            coverage.lacking.iter().filter(|it| !(self.hears_outsiders && is_reported(&self.gaps, it)));
        self.troubled = coverage.coming.iter().chain(lacking).cloned().collect();
        if self.has_waited_out(&self.troubled, map, now_ms) {
            self.troubled.drain(..).for_each(|it| report(&mut self.gaps, it, GapReason::NotKept));
            self.has_given_up = true;
        }
        let before = self.decided.clone();
        let is_done = self.troubled.is_empty() && self.decide(&coverage, map, now_ms, records);
        if self.decided != before {
            self.advanced_ms = now_ms;
        }
        self.coverage = Some(coverage);
        is_done
    }

    /// Working out the coverage is dear, so it is not done for each node that answers.
    fn awaits_first_pages(&self, map: &Map, now_ms: Millis) -> bool {
        let is_awaited = |(node, it): (_, &Source)| {
            it.stream.is_none() && !it.is_down && !self.cut.unheard.contains_key(node)
        };
        (now_ms - self.begun_ms < HEARING_MS || now_ms - self.heard_ms < queueing_ms(map.range_count()))
            && (self.sources.is_empty() || self.sources.iter().any(is_awaited))
    }

    fn decide(&mut self, coverage: &Coverage, map: &Map, now_ms: Millis, records: &mut Vec<Record>) -> bool {
        let reach = |node: &ProcessId| &self.sources[node].stream.as_ref().expect("a witness has one").reach;
        let of_panel = |it: &Panel| asking::reached_by(it.majority, it.witnesses.iter().map(reach));
        // Beyond this, some range may have a record that no node has sent yet.
        self.needed = coverage.panels.iter().filter_map(of_panel).min().cloned().unwrap_or(Reach::End);
        while let Some((place @ (stamp, home), versions)) = self.undecided.first_key_value() {
            let here = Reach::Through(place.clone());
            if here > self.needed {
                break;
            }
            if let Some(&Panel { ref witnesses, majority }) = coverage.witnesses(*stamp, home) {
                let votes = |nodes: &Nodes| nodes.iter().filter(|it| witnesses.contains(it)).count();
                let agreed = versions.iter().find(|(_, nodes)| votes(nodes) >= majority);
                let denies = |node: &&ProcessId| {
                    *reach(node) >= here && !versions.iter().any(|(_, nodes)| nodes.contains(node))
                };
                let is_settled = match agreed {
                    Some((tape, _)) => Tape::read(tape, *stamp, &home.kept(), records).is_some(),
                    None => witnesses.iter().filter(denies).count() >= majority,
                };
                if !is_settled {
                    let span = Span { start: home.kept(), end: Some(keys::successor(home)) };
                    let is_sending = |node| *reach(node) < here && !self.sources[node].line.is_silent();
                    if witnesses.iter().any(is_sending)
                        || !self.has_waited_out(std::slice::from_ref(&span), map, now_ms)
                    {
                        self.troubled.extend((!witnesses.iter().any(is_sending)).then_some(span));
                        self.needed = here;
                        return false;
                    }
                    report(&mut self.gaps, span, GapReason::Differs);
                    self.has_given_up = true;
                }
            }
            self.decided = place.clone();
            self.undecided.pop_first();
        }
        match &self.needed {
            Reach::Through(place) => self.decided = place.max(&self.decided).clone(),
            Reach::End => return true,
        }
        false
    }

    /// Whether there is no more hope for the troubled keys. A silent node may have their records, so it is awaited for as long
    /// as it is a member of their ranges or counts as alive.
    fn has_waited_out(&self, troubled: &[Span], map: &Map, now_ms: Millis) -> bool {
        let is_next = self.follows_gap || self.has_given_up;
        let has_waited = |ms| now_ms - self.hoped_ms >= if is_next { NEXT_GAP_MS } else { ms };
        if troubled.is_empty() || !has_waited(GAP_AFTER_MS) {
            return false;
        }
        let ranges = || troubled.iter().flat_map(|span| map.overlapping(span));
        self.silent().all(|node| {
            has_waited(GAP_BESIDE_DEAD_MS)
                && map.is_dead(node)
                && !ranges().any(|range| asking::members(map, range).contains(&node))
        })
    }

    fn silent(&self) -> impl Iterator<Item = ProcessId> {
        self.sources
            .iter()
            .filter(|(_, it)| it.stream.is_none() || it.line.is_silent())
            .map(|(&node, _)| node)
    }

    /// Asks for the next pages. A node that was behind begins again, since it may have caught up.
    pub fn ask(
        &mut self,
        (share, sizes): (Share, &PageSizes),
        map: &Map,
        nonces: &mut u64,
        now_ms: Millis,
        out: &mut Outbox,
    ) {
        let nodes = || map.charter().with_role(Role::Node);
        let node_count = nodes().count();
        for node in nodes() {
            let source = self.sources.entry(node).or_default();
            let is_behind = self.coverage.as_ref().is_some_and(|it| it.behind.contains(&node));
            let may_renew = |after_ms| now_ms >= source.renews_at_ms + after_ms;
            source.asked = match source.stream.as_ref().map(|it| &it.reach) {
                _ if source.line.is_overdue(now_ms) => source.asked.clone(),
                _ if source.line.is_waiting() => continue,
                None if may_renew(0) => (self.decided.clone(), true),
                _ if is_behind && may_renew(if self.troubled.is_empty() { renew_ms(map) } else { 0 }) => {
                    (self.decided.clone(), true)
                }
                // One page ahead. Otherwise only the one node that holds the beat up would be sending.
                Some(reach @ Reach::Through(last))
                    if *reach <= self.needed || source.asked.0 <= self.decided =>
                {
                    (last.max(&self.decided).clone(), false)
                }
                _ => continue,
            };
            if source.asked.1 {
                source.renews_at_ms = now_ms + MAX_AGAIN_MS.min(AGAIN_MS << source.renewals.min(8));
                source.renewals += 1;
            }
            let (nonce, (after, wants_stretches)) = (source.line.ask(nonces, now_ms), source.asked.clone());
            let (filed_after, through) = (self.last.filed_through(node), self.cut.beat);
            let page_bytes = sizes.of(node, node_count);
            let ask = AskRows { nonce, share, filed_after, after, through, page_bytes, wants_stretches };
            out.send(node, FeedMessage::AskRows(ask.into()));
        }
    }

    pub fn stall(&self, map: &Map, now_ms: Millis) -> Option<String> {
        let silent = Vec::from_iter(self.silent().map(|node| map.charter().name(node))).join(", ");
        let cause = match self.troubled.first() {
            Some(span) => format!("no majority has the same records for \"{}\"", span.start.escape_ascii()),
            None => "too few nodes have sent their records".into(),
        };
        let detail = if silent.is_empty() { cause } else { format!("{cause}; no answer from {silent}") };
        (now_ms - self.advanced_ms >= STALL_MS).then_some(detail)
    }
}

/// A node that begins again sends its rows again. A liar could otherwise pile up new ones each time.
fn retract(undecided: &mut BTreeMap<Place, Versions>, node: ProcessId) {
    undecided.retain(|_, versions| {
        versions.iter_mut().for_each(|(_, nodes)| nodes.retain(|it| *it != node));
        versions.retain(|(_, nodes)| !nodes.is_empty());
        !versions.is_empty()
    });
}

/// Gaps that touch are joined, and so are all beyond [`MAX_GAPS`].
fn report(gaps: &mut Vec<Gap>, span: Span, reason: GapReason) {
    let is_full = gaps.len() >= MAX_GAPS;
    match gaps.last_mut().filter(|it| it.reason == reason).map(|it| &mut it.span) {
        Some(last) if is_full || last.end.as_ref() == Some(&span.start) => {
            let end = last.end.take().zip(span.end).map(|(one, other)| one.max(other));
            *last = Span { start: span.start.min(last.start.clone()), end };
        }
        _ => gaps.push(Gap { span, reason }),
    }
}
