//! A workload for the promises that registers cannot show: at most once, atomicity, snapshots and order.
//!
//! Each clerk takes turns at three jobs:
//! - A transfer, as two `ONCE ... ADJUST` that are resent until answered. With the balance, each sets the
//!   clerk's own running total for that account, so in every snapshot the totals add up to the balance.
//! - A `WATCH`ed transaction that sets one counter from what it read and increments another. A missed
//!   conflict or half a transaction pulls them apart.
//! - A pipeline of bare `INCR`s on its own key, never resent. Each must count on from the one before.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use countersign_testkit::{Client, Reply, Routers, eventually};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

const CLERKS: usize = 4;
const ACCOUNTS: usize = 8;
/// Each clerk pays this into each account. Transfers are large enough to run into the floor often.
const DEPOSIT: i64 = 100;
const MAX_TRANSFER: i64 = 300;
const PIPELINED_INCREMENTS: usize = 4;
const REST: Duration = Duration::from_millis(20);
const WATCHED: [&str; 2] = ["{watched}:set", "{watched}:incremented"];

pub struct Ledger {
    stopping: Arc<AtomicBool>,
    rounds: Arc<AtomicU64>,
    clerks: Vec<JoinHandle<Clerk>>,
}

impl Ledger {
    pub fn start(routers: &Routers) -> Self {
        let (stopping, rounds) = (Arc::<AtomicBool>::default(), Arc::<AtomicU64>::default());
        let hire = |number| {
            let (mut clerk, stopping, rounds) =
                (Clerk::new(number, routers), stopping.clone(), rounds.clone());
            thread::spawn(move || {
                for account in 0..ACCOUNTS {
                    assert!(clerk.post(account, DEPOSIT));
                }
                while !stopping.load(Relaxed) {
                    clerk.transfer();
                    clerk.try_job(Clerk::transact);
                    clerk.try_job(Clerk::count);
                    rounds.fetch_add(1, Relaxed);
                    thread::sleep(REST);
                }
                clerk
            })
        };
        Self { clerks: (0..CLERKS).map(hire).collect(), stopping, rounds }
    }

    /// Panics if a clerk has found something wrong.
    #[track_caller]
    pub fn rounds(&self) -> u64 {
        assert!(!self.clerks.iter().any(JoinHandle::is_finished), "a clerk failed, as printed above");
        self.rounds.load(Relaxed)
    }

    /// Reconciles the books, and returns how many rounds were worked.
    pub fn finish(mut self) -> u64 {
        self.stopping.store(true, Relaxed);
        let mut clerks: Vec<_> =
            self.clerks.drain(..).map(|clerk| clerk.join().expect("a clerk failed")).collect();
        for clerk in &mut clerks {
            let money: i64 = (0..ACCOUNTS).map(|account| clerk.reconcile(account)).sum();
            assert_eq!(money, DEPOSIT * (CLERKS * ACCOUNTS) as i64, "money was made or lost");
            let count = numbers(&clerk.insist(&["MGET", &clerk.counter_key()]))[0];
            assert!(clerk.increments.admits(count), "the counter is {count} after {:?}", clerk.increments);
        }
        let [set, incremented] = numbers(&clerks[0].insist(&["MGET", WATCHED[0], WATCHED[1]]))[..] else {
            panic!("MGET of two keys returned another number")
        };
        let sum = |count: fn(&Tally) -> i64| clerks.iter().map(|clerk| count(&clerk.transactions)).sum();
        let transactions =
            Tally { certain: sum(|tally| tally.certain), possible: sum(|tally| tally.possible) };
        assert!(
            set == incremented && transactions.admits(set),
            "{set} and {incremented} after {transactions:?}"
        );
        self.rounds.load(Relaxed)
    }
}

impl Drop for Ledger {
    fn drop(&mut self) {
        self.stopping.store(true, Relaxed);
    }
}

/// Bounds on how often something has happened.
#[derive(Debug, Default)]
struct Tally {
    certain: i64,
    possible: i64,
}

impl Tally {
    fn admits(&self, count: i64) -> bool {
        (self.certain..=self.possible).contains(&count)
    }
}

struct Clerk {
    number: usize,
    routers: Routers,
    client: Option<Client>,
    random: Xoshiro256PlusPlus,
    postings: u64,
    totals: [i64; ACCOUNTS],
    transactions: Tally,
    increments: Tally,
}

impl Clerk {
    fn new(number: usize, routers: &Routers) -> Self {
        Self {
            number,
            routers: routers.clone(),
            client: None,
            random: Xoshiro256PlusPlus::seed_from_u64(number as u64),
            postings: 0,
            totals: [0; ACCOUNTS],
            transactions: Tally::default(),
            increments: Tally::default(),
        }
    }

    /// Does a job on the clerk's connection. If that breaks, the next job goes to any router.
    fn try_job<T>(&mut self, job: impl FnOnce(&mut Self, &mut Client) -> io::Result<T>) -> Option<T> {
        let router = self.random.random_range(..self.routers.addresses.len());
        let mut client = self.client.take().or_else(|| self.routers.try_connect(router).ok())?;
        let result = job(self, &mut client).ok()?;
        self.client = Some(client);
        Some(result)
    }

    fn insist(&mut self, command: &[impl AsRef<str>]) -> Reply {
        let command: Vec<_> = command.iter().map(AsRef::as_ref).collect();
        eventually("a clerk's command is served", || match self.try_job(|_, client| client.call(&command)) {
            Some(reply) if !is_refusal(&reply) && !reply.is_unavailable() => Ok(reply),
            failure => {
                self.client = None;
                Err(format!("{command:?} got {failure:?}"))
            }
        })
    }

    fn transfer(&mut self) {
        let [from, to] = [(); 2].map(|()| self.random.random_range(..ACCOUNTS));
        let amount = self.random.random_range(1..=MAX_TRANSFER);
        if self.post(from, -amount) {
            assert!(self.post(to, amount), "a credit was refused");
        }
        self.reconcile(from);
    }

    /// Returns whether the balance allowed it.
    fn post(&mut self, account: usize, amount: i64) -> bool {
        self.postings += 1;
        let (clerk, id, total) = (self.number, self.postings, self.totals[account] + amount);
        let line = format!(
            "ONCE {clerk}-{id} ADJUST {{account:{account}}}:balance {amount} MIN 0 SET {{account:{account}}}:by:{clerk} {total}"
        );
        let command: Vec<_> = line.split(' ').collect();
        let reply = self.insist(&command);
        if self.random.random_bool(0.2) {
            assert_eq!(self.insist(&command), reply, "a repeat of {line} got another reply");
        }
        match reply {
            Reply::Integer(0..) => self.totals[account] = total,
            _ if reply.error_code() == Some("BELOWFLOOR") => return false,
            _ => panic!("{line} got {reply:?}"),
        }
        true
    }

    /// Checks one snapshot of an account, and returns its balance.
    fn reconcile(&mut self, account: usize) -> i64 {
        let mut command = vec!["MGET".to_owned(), format!("{{account:{account}}}:balance")];
        command.extend((0..CLERKS).map(|clerk| format!("{{account:{account}}}:by:{clerk}")));
        let snapshot = numbers(&self.insist(&command));
        let (balance, totals) = (snapshot[0], &snapshot[1..]);
        assert!(
            balance >= 0 && balance == totals.iter().sum::<i64>(),
            "account {account} holds {snapshot:?}"
        );
        assert_eq!(totals[self.number], self.totals[account], "clerk {}, account {account}", self.number);
        balance
    }

    fn transact(&mut self, client: &mut Client) -> io::Result<()> {
        let watching = client.call(&["WATCH", WATCHED[0]])?;
        let snapshot = client.call(&["MGET", WATCHED[0], WATCHED[1]])?;
        if watching.is_unavailable() || snapshot.is_unavailable() {
            return client.call(&["UNWATCH"]).map(drop);
        }
        let counters = numbers(&snapshot);
        assert_eq!(counters[0], counters[1], "the watched counters have come apart");
        let next = counters[0] + 1;
        assert_eq!(client.call(&["MULTI"])?, Reply::ok());
        client.call(&["SET", WATCHED[0], &next.to_string()])?;
        client.call(&["INCR", WATCHED[1]])?;
        self.transactions.possible += 1;
        match client.call(&["EXEC"])? {
            reply if reply == Reply::Nil || abort_cause(&reply).is_some_and(|cause| is_refusal(&cause)) => {
                self.transactions.possible -= 1
            }
            reply if reply.error_code() == Some("UNKNOWN") => {}
            reply => {
                assert_eq!(
                    reply,
                    Reply::Array(vec![Reply::ok(), Reply::Integer(next)]),
                    "WATCH missed a write"
                );
                self.transactions.certain += 1;
            }
        }
        Ok(())
    }

    fn count(&mut self, client: &mut Client) -> io::Result<()> {
        (0..PIPELINED_INCREMENTS).for_each(|_| client.queue(&["INCR", &self.counter_key()]));
        self.increments.possible += PIPELINED_INCREMENTS as i64;
        for later in (0..PIPELINED_INCREMENTS as i64).rev() {
            match client.receive()? {
                reply if is_refusal(&reply) => self.increments.possible -= 1,
                reply if reply.is_unavailable() => {}
                Reply::Integer(count)
                    if self.increments.certain < count && count + later <= self.increments.possible =>
                {
                    self.increments.certain = count;
                }
                reply => panic!(
                    "INCR got {reply:?} with {later} more in the pipeline, after {:?}",
                    self.increments
                ),
            }
        }
        Ok(())
    }

    fn counter_key(&self) -> String {
        countersign_testkit::spread_key(self.number, CLERKS, "counter")
    }
}

/// Whether a write certainly did not happen.
fn is_refusal(reply: &Reply) -> bool {
    reply.asks_to_try_again() || reply.error_code() == Some("DISKFULL")
}

/// The error for which a watched `EXEC` did not run.
fn abort_cause(reply: &Reply) -> Option<Reply> {
    let Reply::Error(text) = reply else { return None };
    Some(Reply::Error(text.strip_prefix("EXECABORT Transaction discarded because of: ")?.into()))
}

/// The values that `MGET` returned, where a missing key counts as zero.
fn numbers(reply: &Reply) -> Vec<i64> {
    let Reply::Array(items) = reply else { panic!("MGET got {reply:?}") };
    let number = |item: &Reply| if *item == Reply::Nil { Some(0) } else { item.number() };
    items.iter().map(number).collect::<Option<_>>().unwrap_or_else(|| panic!("MGET got {reply:?}"))
}
