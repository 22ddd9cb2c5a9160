//! Times a feeder's own work for each beat of a cluster with 450 nodes and 180,000 ranges. The nodes' answers are made up.
//!
//! Usage: `full_size [RECORDS_PER_BEAT [SHARES]]`

use std::time::{Duration, Instant};

use countersign_chain::Start;
use countersign_feeder::{Event, Feeder};
use countersign_memory::MemoryDisk;
use countersign_router::Router;
use countersign_rules::Map;
use countersign_testbed::{self as testbed, Testbed};
use countersign_types::feed::{Beat, Change, Share, Stamp, Tape, first_beat};
use countersign_types::machine::TICK_MS;
use countersign_types::wire::feed::{Custody, Due, FeedMessage, Offer, Row, Standing, Stretch};
use countersign_types::{Machine, Message, Now, Outbox, ProcessId, RangeId, Role};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RANGES: u64 = 180_000;
const BEATS: Beat = 5;

struct Nodes {
    map: Map,
    records: u64,
}

impl Nodes {
    /// The records are dealt out to the ranges in turn.
    fn stamps(&self, range: RangeId, beat: Beat) -> impl Iterator<Item = Stamp> {
        let first = u64::from(range.0) * 7_919 % RANGES;
        (first..self.records).step_by(RANGES as usize).map(move |at| Stamp { beat, count: at + 1 })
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
                rows.sort_by_key(|row| row.stamp);
                let stretch = |(range, span)| Offer {
                    stretch: Stretch { span, after: Stamp::default(), through: applied(range, ask.through) },
                    may_grow: true,
                    overruled: Vec::new(),
                };
                let (stretches, rows) = (copies.into_iter().map(stretch).collect(), rows.into());
                Some(FeedMessage::Rows { nonce: ask.nonce, tenure: 0, custody, stretches, rows, last: None })
            }
            _ => None,
        }
    }
}

fn main() {
    let argument =
        |at, default| std::env::args().nth(at).map_or(default, |it| it.parse().expect("it is a number"));
    let mut genesis = testbed::genesis(450, 15, RANGES as usize);
    let id = ProcessId(genesis.charter.members.len() as u16);
    genesis.charter.members.push(testbed::member("feeder".into(), Role::Reader, String::new()));
    let (keys, mut now) = (Testbed::from_genesis(&genesis), Now::default());
    let start = Start::at_genesis(keys.identity(id), &genesis.into(), 0);
    let router = Router::open(start, Box::new(MemoryDisk::default().files()), now).expect("it is new");
    let mut feeder = Feeder::new(router, Share { index: 0, count: argument(2, 3) }, None, 1_000);
    let (nodes, mut spent, mut bytes) =
        (Nodes { map: keys.map, records: argument(1, 300_000).into() }, Duration::ZERO, 0);
    let (mut answers, mut records) = (Vec::<(_, Message)>::new(), 0);
    loop {
        let (began, mut out) = (Instant::now(), Outbox::default());
        now.steady_ms += TICK_MS;
        answers.drain(..).for_each(|(from, answer)| feeder.handle_message(now, from, answer, &mut out));
        feeder.handle_tick(now, &mut out);
        feeder.flush(now, &mut out).expect("its disk is in memory");
        spent += began.elapsed();
        while let Some(event) = feeder.poll() {
            let mut cost = || {
                format!(
                    "{} ms and {} MB",
                    std::mem::take(&mut spent).as_millis(),
                    std::mem::take(&mut bytes) / 1_000_000
                )
            };
            match event {
                Event::Cut(cut) => print!("beat {}: its cut took {}, ", cut.beat, cost()),
                Event::Rival(_) => unreachable!("no node names one"),
                Event::Records(more) => records += more.len(),
                Event::End { cut, gaps } => {
                    println!(
                        "and {} records {}, with {} gaps",
                        std::mem::take(&mut records),
                        cost(),
                        gaps.len()
                    );
                    if cut.beat == first_beat(&feeder.router.log().identity().cluster) + BEATS - 1 {
                        return;
                    }
                }
            }
        }
        for (to, message) in out.messages {
            let Message::Feed(question) = message else { continue };
            let Some(answer) = nodes.answer(to.id, question) else { continue };
            let encoded = countersign_types::codec::encode(&Message::from(answer));
            bytes += encoded.len();
            answers.push((to, countersign_types::codec::decode(&encoded).expect("it was encoded here")));
        }
    }
}
