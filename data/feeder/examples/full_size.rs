//! Times a feeder's own work for each beat of a cluster with 450 nodes and 180,000 ranges. The nodes' answers are made up,
//! and come no faster than a link brings them. The feeder's clock counts the time that its turns take.
//!
//! Usage: `full_size [RECORDS_PER_BEAT [SHARES]]`

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use countersign_chain::Start;
use countersign_feeder::{Event, Feeder};
use countersign_memory::MemoryDisk;
use countersign_router::Router;
use countersign_rules::Map;
use countersign_testbed::{self as testbed, Testbed};
use countersign_types::feed::{Beat, Change, Share, Stamp, Tape};
use countersign_types::machine::TICK_MS;
use countersign_types::wire::feed::{Custody, Due, FeedMessage, Offer, Row, Standing, Stretch};
use countersign_types::{Machine, Message, Millis, Now, Outbox, Peer, ProcessId, RangeId, Role, codec};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BEATS: usize = 5;
const ROW_BYTES: usize = 300;
const PATIENCE_MS: Millis = 30_000;

struct Nodes {
    map: Map,
    records: u64,
}

impl Nodes {
    /// The records are dealt out to the ranges in turn.
    fn stamps(&self, range: RangeId, beat: Beat) -> impl Iterator<Item = Stamp> {
        let ranges = self.map.range_count();
        let first = u64::from(range.0) * 7_919 % ranges as u64;
        (first..self.records).step_by(ranges).map(move |at| Stamp { beat, count: at + 1 })
    }

    fn answer(&self, node: ProcessId, question: FeedMessage) -> Option<FeedMessage> {
        let mut copies = Vec::from_iter(
            self.map.ranges_on(node).into_iter().filter_map(|it| Some((it, self.map.span(it)?))),
        );
        copies.sort_by_key(|(_, span)| span.start.clone());
        let applied = |range, beat| self.stamps(range, beat).last().unwrap_or_default();
        let custody = Custody { taken: None, remembers: true, pulse_age_ms: 0 };
        match question {
            FeedMessage::Close(close) if !close.spans.is_empty() => {
                let standing = |(range, span)| {
                    let stamp = applied(range, close.pulse.value.beat - 1);
                    Standing {
                        span,
                        applied: stamp,
                        overruled: Vec::new(),
                        due: Some(Due { range, version: 0, stamp }),
                    }
                };
                let (copies, head) = (copies.into_iter().map(standing).collect(), Default::default());
                Some(FeedMessage::Closed { nonce: close.nonce, head, pulse: close.pulse, custody, copies })
            }
            FeedMessage::AskRows(ask) => {
                let mut rows = Vec::new();
                for (range, span) in &copies {
                    for stamp in
                        self.stamps(*range, ask.through).filter(|&it| ask.share.holds(it, &span.start))
                    {
                        let mut tape = Tape::default();
                        tape.push(Change::Set { key: span.start[..].into(), value: [7; 256][..].into() });
                        tape.end_record();
                        rows.push(Row { stamp, home: span.start.clone(), tape: tape.bytes().into() });
                    }
                }
                rows.retain(|row| (row.stamp, row.home.clone()) > ask.after);
                rows.sort_by_key(|row| row.stamp);
                let fit = ask.page_bytes as usize / ROW_BYTES;
                let last = rows.get(fit).map(|_| (rows[fit - 1].stamp, rows[fit - 1].home.clone()));
                rows.truncate(fit);
                let stretch = |(range, span)| Offer {
                    stretch: Stretch { span, after: Stamp::default(), through: applied(range, ask.through) },
                    may_grow: true,
                    overruled: Vec::new(),
                };
                let stretches = copies.into_iter().filter(|_| ask.wants_stretches).map(stretch).collect();
                let rows = rows.into();
                Some(FeedMessage::Rows { nonce: ask.nonce, tenure: 0, custody, stretches, rows, last })
            }
            _ => None,
        }
    }
}

struct Run {
    nodes: usize,
    ranges: usize,
    records: u64,
    shares: u32,
    /// What the feeder is given in each turn.
    turn_bytes: usize,
    is_timed: bool,
}

/// What was done from the end of one beat to that of the next.
#[derive(Debug, Default)]
struct Cost {
    elapsed_ms: Millis,
    spent: Duration,
    bytes: usize,
    first_pages: usize,
    unheard: usize,
    records: usize,
    gaps: usize,
}

impl Run {
    /// Has fewer if the feed stalls.
    fn costs(&self, beats: usize) -> Vec<Cost> {
        let mut genesis = testbed::genesis(self.nodes, 15, self.ranges);
        let id = ProcessId(genesis.charter.members.len() as u16);
        genesis.charter.members.push(testbed::member("feeder".into(), Role::Reader, String::new()));
        let (keys, mut now) = (Testbed::from_genesis(&genesis), Now::default());
        let start = Start::at_genesis(keys.identity(id), &genesis.into(), 0);
        let router = Router::open(start, Box::new(MemoryDisk::default().files()), now).expect("it is new");
        let mut feeder = Feeder::new(router, Share { index: 0, count: self.shares }, None, 1_000);
        let nodes = Nodes { map: keys.map, records: self.records };
        let (mut costs, mut cost) = (Vec::new(), Cost::default());
        let mut answers = VecDeque::<(Peer, u64, Vec<u8>)>::new();
        while costs.len() < beats && cost.elapsed_ms < PATIENCE_MS {
            let (began, mut out, limit) = (Instant::now(), Outbox::default(), cost.bytes + self.turn_bytes);
            while let Some((from, _, answer)) = answers.pop_front_if(|_| cost.bytes < limit) {
                cost.bytes += answer.len();
                let answer = codec::decode(&answer).expect("it was encoded here");
                feeder.handle_message(now, from, answer, &mut out);
            }
            feeder.handle_tick(now, &mut out);
            feeder.flush(now, &mut out).expect("its disk is in memory");
            let took_ms = TICK_MS.max(if self.is_timed { began.elapsed().as_millis() as Millis } else { 0 });
            cost.spent += began.elapsed();
            cost.elapsed_ms += took_ms;
            now.steady_ms += took_ms;
            while let Some(event) = feeder.poll() {
                match event {
                    Event::Cut(_) => {}
                    Event::Rival(_) => unreachable!("no node names one"),
                    Event::Records(more) => cost.records += more.len(),
                    Event::End { cut, gaps } => {
                        let unheard = cut.unheard().count();
                        costs.push(Cost { gaps: gaps.len(), unheard, ..std::mem::take(&mut cost) });
                    }
                }
            }
            for (to, message) in out.messages {
                let Message::Feed(question) = message else { continue };
                let (nonce, is_first_page) = match &question {
                    FeedMessage::AskRows(ask) => (ask.nonce, ask.wants_stretches),
                    FeedMessage::Close(close) => (close.nonce, false),
                    _ => continue,
                };
                if answers.iter().all(|(from, own, _)| (*from, *own) != (to, nonce))
                    && let Some(answer) = nodes.answer(to.id, question)
                {
                    cost.first_pages += usize::from(is_first_page);
                    // A link is read to its end when its turn comes.
                    let place = answers.iter().rposition(|(from, ..)| *from == to);
                    let answer = (to, nonce, codec::encode(&Message::from(answer)).to_vec());
                    answers.insert(place.map_or(answers.len(), |it| it + 1), answer);
                }
            }
        }
        costs
    }
}

fn main() {
    let argument =
        |at, default| std::env::args().nth(at).map_or(default, |it| it.parse().expect("it is a number"));
    let (records, shares) = (argument(1, 300_000).into(), argument(2, 3));
    let costs = Run { nodes: 450, ranges: 180_000, records, shares, turn_bytes: 2 << 20, is_timed: true }
        .costs(BEATS);
    for Cost { elapsed_ms, spent, bytes, first_pages, unheard, records, gaps } in &costs {
        print!("{records} records and {gaps} gaps after {elapsed_ms} ms: {spent:.2?} of work, ");
        println!("{} MB, {first_pages} first pages, {unheard} nodes unheard", bytes / 1_000_000);
    }
    println!("{} of {BEATS} beats were gathered", costs.len());
}

#[test]
fn nodes_whose_answers_queue_at_a_large_clusters_feeder_are_all_heard_and_asked_once() {
    let run = Run { nodes: 22, ranges: 60_000, records: 1_000, shares: 1, turn_bytes: 1, is_timed: false };
    let costs = run.costs(BEATS);
    let last = costs.get(BEATS - 1).expect("the feed goes on");
    assert_eq!((last.records, last.gaps, last.unheard), (1_000, 0, 0), "{costs:?}");
    let asked: usize = costs.iter().map(|it| it.first_pages).sum();
    assert!(asked <= BEATS * run.nodes, "{costs:?}");
}

#[test]
fn nodes_send_their_pages_side_by_side() {
    // Each has four pages, and each turn is a round trip.
    let run =
        Run { nodes: 240, ranges: 590, records: 280_000, shares: 1, turn_bytes: 1 << 30, is_timed: false };
    let last = run.costs(2).pop().expect("it has two beats");
    assert!(last.records == 280_000 && last.elapsed_ms < 1_000 + 20 * TICK_MS, "{last:?}");
}
