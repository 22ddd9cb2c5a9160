//! Background reads and writes, every one of which is checked for linearizability as it ends.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use countersign_history::{ABSENT, Outcome, Read, Register, Write};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::{Client, Cluster, Lacking, PATIENCE, Reply, Routers, eventually};

/// This many keys get a fifth of all operations, so that operations on one key overlap.
const HOT_KEYS: usize = 4;
/// One key in this many also has the start of its history checked by porcupine.
const TRACED_KEY_EVERY: usize = 16;
const TRACED_EVENTS: u64 = 2000;
const PORCUPINE_PATIENCE: Duration = Duration::from_secs(1);
const MAX_PROBLEMS_KEPT: usize = 20;
/// A router gives up on a request after 4 s. With this much of that lost, it had less than a failover may take.
const FATAL_STANDSTILL: Duration = Duration::from_secs(2);

/// The `index`th of `count` keys that lie evenly over the ranges that `dev` starts with.
pub fn spread_key(index: usize, count: usize, name: &str) -> String {
    format!("key:{:08x}:{name}", (index << 32).div_ceil(count))
}

#[derive(Clone, Debug)]
pub struct LoadSpec {
    /// Ends every key. Loads on one cluster need different names.
    pub name: &'static str,
    pub keys: usize,
    pub value_bytes: usize,
    /// Each is a thread with a connection.
    pub clients: usize,
    /// Commands that a client sends at once.
    pub pipeline: usize,
    /// A client's rest between pipelines.
    pub rest: Duration,
    pub write_share: f64,
    /// Which standstills of the machine are not held against the cluster.
    pub excused: Lacking,
}

impl Default for LoadSpec {
    fn default() -> Self {
        let rest = Duration::from_millis(10);
        Self {
            name: "load",
            keys: 2000,
            value_bytes: 100,
            clients: 8,
            pipeline: 8,
            rest,
            write_share: 0.4,
            excused: Lacking::CoresOrDisk,
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    /// Reads that returned a value or nil.
    pub reads: u64,
    /// Acknowledged writes.
    pub writes: u64,
    /// Writes that certainly did not happen, and reads without a result.
    pub refused: u64,
    /// Writes that may have happened.
    pub unknown: u64,
    /// Of those two, the ones during which the machine itself stood still for half of a request's time.
    pub starved: u64,
    /// The longest wait for a reply, without the time that the machine stood still.
    pub slowest: Duration,
    /// Operations that porcupine checked as well. Known only at the finish.
    pub cross_checked: u64,
}

impl Counts {
    /// The failures that the cluster must answer for.
    pub fn failed(&self) -> u64 {
        self.refused + self.unknown - self.starved
    }
}

enum Open {
    Read(Read),
    Write(Write),
}

struct Shared {
    spec: LoadSpec,
    routers: Routers,
    keys: Vec<(String, Mutex<Register>)>,
    /// By key: whether it is no longer used or checked.
    abandoned: Vec<AtomicBool>,
    next_value: AtomicU64,
    stopping: AtomicBool,
    counts: Mutex<Counts>,
    problems: Mutex<Vec<String>>,
}

pub struct Load {
    shared: Arc<Shared>,
    clients: Vec<JoinHandle<()>>,
}

impl Load {
    pub fn start(cluster: &Cluster, spec: LoadSpec) -> Self {
        Self::against(cluster.routers().clone(), spec)
    }

    /// For a cluster that `dev` did not start.
    pub fn against(routers: Routers, spec: LoadSpec) -> Self {
        crate::watch_for_standstills();
        let key = |index: usize| {
            let traced = if index.is_multiple_of(TRACED_KEY_EVERY) { TRACED_EVENTS } else { 0 };
            (spread_key(index, spec.keys, spec.name), Mutex::new(Register::tracing(traced)))
        };
        let shared = Arc::new(Shared {
            keys: (0..spec.keys).map(key).collect(),
            abandoned: (0..spec.keys).map(|_| AtomicBool::new(false)).collect(),
            spec,
            routers,
            next_value: AtomicU64::new(ABSENT + 1),
            stopping: AtomicBool::new(false),
            counts: Mutex::default(),
            problems: Mutex::default(),
        });
        let client = |number| {
            let shared = Arc::clone(&shared);
            thread::spawn(move || shared.run_client(number))
        };
        let clients = (0..shared.spec.clients).map(client).collect();
        Self { shared, clients }
    }

    /// The counts so far. Panics if any answer was wrong.
    #[track_caller]
    pub fn counts(&self) -> Counts {
        or_panic(self.check())
    }

    /// The counts so far, or else the answers that were wrong.
    pub fn check(&self) -> Result<Counts, String> {
        let problems = lock(&self.shared.problems).join("\n");
        if problems.is_empty() {
            Ok(*lock(&self.shared.counts))
        } else {
            Err(format!("wrong answers:\n{problems}"))
        }
    }

    /// Waits until this many more writes have been acknowledged.
    #[track_caller]
    pub fn wait_for_writes(&self, count: u64) {
        let target = self.counts().writes + count;
        eventually("writes are acknowledged", || {
            Some(self.counts())
                .filter(|counts| counts.writes < target)
                .map_or(Ok(()), |c| Err(format!("{c:?}")))
        });
    }

    /// Stops using the keys for which no promise holds any more, such as those about to be rebuilt.
    pub fn abandon(&self, is_lost: impl Fn(&str) -> bool) {
        for ((key, _), abandoned) in self.shared.keys.iter().zip(&self.shared.abandoned) {
            abandoned.fetch_or(is_lost(key), Relaxed);
        }
    }

    /// Reads every key, and checks what it holds.
    #[track_caller]
    pub fn read_back(&self) {
        or_panic(self.try_read_back(PATIENCE));
    }

    fn try_read_back(&self, patience: Duration) -> Result<(), String> {
        let mut unread: Vec<_> = (0..self.shared.keys.len()).map(|key| (key, false)).collect();
        let (deadline, mut router) = (Instant::now() + patience, 1);
        let mut client = self.shared.routers.try_connect(router).ok();
        while !unread.is_empty() {
            let batch = unread.split_off(unread.len().saturating_sub(500));
            let failed = self.shared.exchange(&mut client, &batch);
            self.check()?;
            if let Some(&(key, _)) = failed.first() {
                if Instant::now() >= deadline {
                    return Err(format!(
                        "gave up reading every key back: no result for {}",
                        self.shared.keys[key].0
                    ));
                }
                unread.extend(failed);
                thread::sleep(Duration::from_millis(100));
                router += 1;
                client = self.shared.routers.try_connect(router).ok();
            }
        }
        Ok(())
    }

    /// Stops the clients, reads everything back, and asks porcupine about the traced keys.
    #[track_caller]
    pub fn finish(self) -> Counts {
        or_panic(self.conclude(PATIENCE))
    }

    /// Like [`Self::finish`], but returns what was wrong.
    pub fn conclude(mut self, patience: Duration) -> Result<Counts, String> {
        self.shared.stopping.store(true, Relaxed);
        self.clients.drain(..).for_each(|client| client.join().expect("a client failed"));
        self.try_read_back(patience)?;
        let mut counts = self.check()?;
        for (key, register) in &self.shared.keys {
            let register = lock(register);
            let operations = register.trace().operations() as u64;
            match (operations > 0).then(|| register.trace().is_linearizable(PORCUPINE_PATIENCE)).flatten() {
                Some(true) => counts.cross_checked += operations,
                Some(false) => return Err(format!("porcupine rejects {key}: {:?}", register.trace())),
                None => {}
            }
        }
        Ok(counts)
    }
}

#[track_caller]
fn or_panic<T>(result: Result<T, String>) -> T {
    match result {
        Ok(value) => value,
        Err(problem) => panic!("{problem}"),
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.shared.stopping.store(true, Relaxed);
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a client failed")
}

impl Shared {
    fn run_client(&self, number: usize) {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(number as u64);
        let (mut client, mut router) = (None, number);
        while !self.stopping.load(Relaxed) {
            if client.is_none() {
                router += 1;
                client = self.routers.try_connect(router).ok();
                thread::sleep(Duration::from_millis(20));
                continue;
            }
            let choose = |_| {
                let key = match random.random_bool(0.2) {
                    true => random.random_range(..HOT_KEYS) * self.keys.len() / HOT_KEYS,
                    false => random.random_range(..self.keys.len()),
                };
                (key, random.random_bool(self.spec.write_share))
            };
            self.exchange(&mut client, &(0..self.spec.pipeline).map(choose).collect::<Vec<_>>());
            thread::sleep(self.spec.rest);
        }
    }

    /// Sends one pipeline, given as keys and whether to write them, and returns the part that failed.
    /// A connection that breaks is taken away.
    fn exchange(&self, connection: &mut Option<Client>, batch: &[(usize, bool)]) -> Vec<(usize, bool)> {
        let Some(client) = connection else { return batch.to_vec() };
        let batch: Vec<_> =
            batch.iter().filter(|(key, _)| !self.abandoned[*key].load(Relaxed)).copied().collect();
        let opened: Vec<_> = batch.iter().map(|&(key, writes)| self.begin(client, key, writes)).collect();
        let sent = Instant::now();
        let mut failed = Vec::new();
        for (open, &(key, writes)) in opened.into_iter().zip(&batch) {
            let reply = connection.as_mut().and_then(|client| client.receive().ok());
            if reply.is_none() {
                *connection = None;
            }
            match self.end(key, open, reply, sent) {
                Ok(true) => {}
                Ok(false) => failed.push((key, writes)),
                Err(problem) => {
                    let mut problems = lock(&self.problems);
                    let unix_time = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
                    problems.push(format!("at {unix_time:.3}, {}: {problem}", self.keys[key].0));
                    problems.truncate(MAX_PROBLEMS_KEPT);
                }
            }
        }
        let mut counts = lock(&self.counts);
        counts.slowest = counts.slowest.max(self.spec.excused.ran_since(sent));
        failed
    }

    fn begin(&self, client: &mut Client, key: usize, writes: bool) -> Open {
        let (name, register) = &self.keys[key];
        if writes {
            let value = self.next_value.fetch_add(1, Relaxed);
            client.queue(&["SET", name, &self.spell(key, value)]);
            Open::Write(lock(register).begin_write(value))
        } else {
            client.queue(&["GET", name]);
            Open::Read(lock(register).begin_read())
        }
    }

    /// Returns whether the operation was served.
    fn end(
        &self,
        key: usize,
        open: Open,
        reply: Option<Reply>,
        sent: Instant,
    ) -> Result<bool, Box<dyn std::error::Error>> {
        let mut register = lock(&self.keys[key].1);
        match open {
            Open::Write(write) => {
                let outcome = match reply {
                    None => Outcome::Unknown,
                    Some(reply) => match reply.error_code() {
                        Some("UNKNOWN") => Outcome::Unknown,
                        Some("DISKFULL") => Outcome::Refused,
                        _ if reply.asks_to_try_again() => Outcome::Refused,
                        _ if reply == Reply::ok() => Outcome::Applied,
                        _ => return Err(format!("SET got {reply:?}").into()),
                    },
                };
                register.end_write(write, outcome)?;
                match outcome {
                    Outcome::Applied => lock(&self.counts).writes += 1,
                    Outcome::Refused => self.after_failure(sent).refused += 1,
                    Outcome::Unknown => self.after_failure(sent).unknown += 1,
                }
                Ok(outcome == Outcome::Applied)
            }
            Open::Read(read) => match reply.filter(|reply| !reply.is_unavailable()) {
                None => {
                    register.abandon_read(read);
                    self.after_failure(sent).refused += 1;
                    Ok(false)
                }
                Some(reply) => {
                    register.end_read(
                        read,
                        self.value_in(key, &reply).ok_or_else(|| format!("GET got {reply:?}"))?,
                    )?;
                    lock(&self.counts).reads += 1;
                    Ok(true)
                }
            },
        }
    }

    fn after_failure(&self, sent: Instant) -> MutexGuard<'_, Counts> {
        let mut counts = lock(&self.counts);
        counts.starved += u64::from(self.spec.excused.stood_still_since(sent) >= FATAL_STANDSTILL);
        counts
    }

    /// Every byte follows from the key and the value's number, so that any alteration shows.
    fn spell(&self, key: usize, value: u64) -> String {
        let motif = format!("{value}/{key} ");
        let mut text = motif.repeat(self.spec.value_bytes.div_ceil(motif.len()));
        text.truncate(self.spec.value_bytes.max(motif.len()));
        text
    }

    fn value_in(&self, key: usize, reply: &Reply) -> Option<u64> {
        match reply {
            Reply::Nil => Some(ABSENT),
            Reply::Bulk(bytes) => {
                let text = str::from_utf8(bytes).ok()?;
                text.split('/').next()?.parse().ok().filter(|&value| text == self.spell(key, value))
            }
            _ => None,
        }
    }
}
