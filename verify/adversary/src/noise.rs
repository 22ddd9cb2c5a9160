//! Traffic that is meant to keep approvers from their work.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use countersign_credentials::Credentials;
use countersign_net::Observer;
use countersign_rules::{Batch, Command};
use countersign_types::block::Head;
use countersign_types::report::{Kind, Notice, Report};
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{Message, RangeId, Role};

use crate::client::Client;

const THREADS: usize = 2;

#[derive(Clone, Copy)]
pub struct Noise {
    pub message: fn(&Client) -> Message,
    /// To each approver.
    pub links: usize,
    /// Messages on each link in one round.
    pub burst: usize,
    /// Whether every round has new links.
    pub redials: bool,
}

pub const POLLS: Noise = Noise { message: poll, links: 2, burst: 2_000, redials: false };
pub const MANY_LINKS: Noise = Noise { message: poll, links: 900, burst: 500, redials: false };
pub const IDLE_LINKS: Noise = Noise { message: poll, links: 900, burst: 1, redials: false };
pub const REDIALS: Noise = Noise { message: poll, links: 200, burst: 1, redials: true };
pub const FETCHES: Noise = Noise { message: fetch, links: 32, burst: 50, redials: false };
pub const SNAPSHOTS: Noise = Noise { message: fetch_snapshot, links: 32, burst: 50, redials: false };
pub const BATCHES: Noise = Noise { message: large_batch, links: 32, burst: 2, redials: false };
pub const NOTICES: Noise =
    Noise { message: |client| notices(client, 200), links: 16, burst: 1, redials: false };
pub const LARGE: Noise =
    Noise { message: |client| notices(client, 20_000), links: 32, burst: 1, redials: false };

fn poll(client: &Client) -> Message {
    let charter = client.map().charter().number;
    ChainMessage::Poll { nonce: 1, head: client.head(), charter, subscribe: true }.into()
}

fn fetch(_: &Client) -> Message {
    ChainMessage::Fetch { after: 0 }.into()
}

fn fetch_snapshot(_: &Client) -> Message {
    ChainMessage::FetchMap { height: 0, offset: 0 }.into()
}

/// Its head is out of reach, so that there is no map to find it guilty on.
fn large_batch(client: &Client) -> Message {
    let head = Head { height: u64::MAX / 2, ..client.head() };
    client.message(&Batch { head, ..client.batch(vec![Command::DeleteRange(RangeId(0)); 4_096]) })
}

fn notices(client: &Client, count: u64) -> Message {
    let report =
        Report { culprit: None, ..Report::observed(Kind::StaleHead, client.id(), None, String::new()) };
    let notice = |count| Notice { report: report.clone(), count, first_seen_ms: 0, last_seen_ms: 0 };
    ChainMessage::Notices((1..=count).map(|count| client.sign(notice(count))).collect()).into()
}

/// Goes on until it is dropped.
pub struct Running {
    stop: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

impl Noise {
    pub fn start(self, client: &Client, credentials: &Credentials) -> Running {
        let stop = Arc::new(AtomicBool::new(false));
        let spawn = |_| {
            let (stop, credentials, message) = (stop.clone(), credentials.clone(), (self.message)(client));
            thread::spawn(move || self.send_until(&stop, &credentials, &message))
        };
        Running { threads: (0..THREADS).map(spawn).collect(), stop }
    }

    fn send_until(self, stop: &AtomicBool, credentials: &Credentials, message: &Message) {
        let start = credentials.start();
        let dial =
            || Observer::new(start.identity.clone(), start.charter.clone()).expect("sockets are to be had");
        let mut links: Vec<Observer> = (0..self.links / THREADS).map(|_| dial()).collect();
        while !stop.load(Ordering::Relaxed) {
            let began = Instant::now();
            for link in links.iter_mut().take_while(|_| !stop.load(Ordering::Relaxed)) {
                for approver in start.charter.with_role(Role::Approver) {
                    (0..self.burst).for_each(|_| link.send(approver, message.clone()));
                }
                link.forget_earlier();
            }
            if self.redials {
                // A handshake takes a few turns.
                (0..4).for_each(|_| links.iter_mut().for_each(Observer::forget_earlier));
                links.fill_with(dial);
            }
            let round = Duration::from_millis(if self.burst == 1 && !self.redials { 200 } else { 5 });
            thread::sleep(round.saturating_sub(began.elapsed()));
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
        self.threads.drain(..).for_each(|thread| thread.join().expect("the noise has failed"));
    }
}
