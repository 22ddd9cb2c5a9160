//! The change feed, with a real feeder beside the cluster.

mod cuts;
mod fences;
mod gaps;
mod records;

use std::cell::Cell;
use std::ops::{Deref, DerefMut};
use std::rc::Rc;
use std::sync::Arc;

use countersign_chain::{Lineage, Start};
use countersign_feeder::{Cut, Event, Feeder};
use countersign_memory::MemoryDisk;
use countersign_router::Router;
use countersign_testbed as testbed;
use countersign_types::feed::{Beat, Change, Gap, Record, Share};
use countersign_types::machine::TICK_MS;
use countersign_types::{Identity, Machine, Millis, Outbox, Peer, ProcessId, Role};

use crate::cluster::{Cluster, Sent};

const BEAT_MS: Millis = 200;

/// The feeder runs only in [`Self::feed_for`] and its like, and misses what is sent to it at other times.
pub struct Fed {
    cluster: Cluster,
    id: ProcessId,
    feeder: Feeder,
    /// Changes or loses the messages to and from the feeder.
    twist: Box<dyn Fn(Sent) -> Option<Sent>>,
    last: Option<Arc<Cut>>,
    gathered: Vec<Record>,
    records: Vec<(Beat, Record)>,
    gaps: Vec<Gap>,
    rival: Option<Beat>,
}

impl Deref for Fed {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl DerefMut for Fed {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }
}

impl Fed {
    fn new(nodes: usize, ranges: usize) -> Self {
        Self::turn_on(Cluster::new(nodes, ranges))
    }

    /// Enrols a feeder, and runs until the feed has begun.
    fn turn_on(mut cluster: Cluster) -> Self {
        let id = ProcessId(cluster.map().charter().members.len() as u16);
        cluster.amend(|charter| {
            charter.members.push(testbed::member("feeder".into(), Role::Reader, String::new()));
            charter.feeders.insert(id);
        });
        let (genesis, charter) = (cluster.genesis.clone(), cluster.map().charter().clone());
        let identity = Identity { cluster: genesis.cluster(), id, key: testbed::key("feeder") };
        cluster.run(2_000);
        let lineage = Lineage::clone(cluster.router(0).chain().ledger().lineage()).into();
        let start = Start { identity, genesis, charter, lineage, seed: 1 };
        let router = Router::open(start, Box::new(MemoryDisk::default().files()), cluster.now).unwrap();
        let (feeder, (last, gathered, records, gaps)) =
            (Feeder::new(router, Share::WHOLE, None, BEAT_MS), Default::default());
        let mut fed =
            Self { cluster, id, feeder, twist: Box::new(Some), last, gathered, records, gaps, rival: None };
        fed.lose(|_| false);
        fed.catch_up();
        fed
    }

    /// As [`Cluster::lose`]. What is sent to the feeder counts as lost until it is taken from there.
    fn lose(&mut self, is_lost: impl Fn(&Sent) -> bool + 'static) {
        let id = self.id;
        self.cluster.lose(move |sent| sent.to == id || is_lost(sent));
    }

    fn feed_for(&mut self, duration_ms: Millis) {
        for _ in 0..duration_ms / TICK_MS {
            self.cluster.run(TICK_MS);
            let (now, from, mut out) = (self.now, Peer { id: self.id, guest: 1 }, Outbox::default());
            self.feeder.handle_tick(now, &mut out);
            for sent in self.cluster.lost.extract_if(.., |it| it.to == self.id).filter_map(&self.twist) {
                self.feeder.handle_message(now, sent.from, sent.message, &mut out);
            }
            self.feeder.flush(now, &mut out).unwrap();
            let sent = out.messages.into_iter().map(|(to, message)| Sent { from, to: to.id, message });
            self.cluster.deliver_again(&Vec::from_iter(sent.filter_map(&self.twist)));
            while let Some(event) = self.feeder.poll() {
                match event {
                    Event::Cut(_) => {}
                    Event::Rival(beat) => self.rival = Some(beat),
                    Event::Records(records) => self.gathered.extend(records),
                    Event::End { cut, gaps } => {
                        self.records.extend(self.gathered.drain(..).map(|it| (cut.beat, it)));
                        self.gaps.extend(gaps);
                        self.feeder.archived(self.last.insert(cut));
                    }
                }
            }
        }
    }

    fn restart_feeder(&mut self) {
        self.gathered.clear();
        self.feeder.start_again(self.last.clone());
    }

    /// Runs until the archive has a beat that was closed after this call, and returns the records since the last call.
    #[track_caller]
    fn catch_up(&mut self) -> Vec<String> {
        let since_ms = self.now.unix_ms;
        while self.last.as_ref().is_none_or(|cut| cut.closed_ms <= since_ms) {
            assert!(
                self.now.unix_ms < since_ms + 100_000,
                "the feed has stalled: {:?}\n{}",
                self.feeder.stall(),
                self.describe()
            );
            self.feed_for(TICK_MS);
        }
        self.records.drain(..).map(|(_, record)| describe(&record)).collect()
    }

    /// The same, with no gap.
    #[track_caller]
    fn whole(&mut self) -> Vec<String> {
        let records = self.catch_up();
        assert_eq!(self.gaps, []);
        records
    }
}

fn describe(record: &Record) -> String {
    let text = |bytes: &[u8]| bytes[..bytes.len().min(16)].escape_ascii().to_string();
    let describe = |change: &Change| match change {
        Change::Set { key, value } => format!("{}={}", text(key), text(value)),
        Change::Delete { key } => format!("del {}", text(key)),
        Change::Add { key, delta } => format!("{}+={delta}", text(key)),
        Change::Purge(span) => format!("purge {}", text(&span.start)),
        Change::Once { id, .. } => format!("once {}", text(id)),
        Change::Restoring { span, is_unfinished } => {
            format!("restoring {} {is_unfinished}", text(&span.start))
        }
        Change::Snapshot { span, .. } => format!("snapshot {}", text(&span.start)),
    };
    Vec::from_iter(record.changes.iter().map(describe)).join(" ")
}
