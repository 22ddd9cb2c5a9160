//! A workload for the promises that registers cannot show: at most once, atomicity, snapshots and order.
//!
//! Each clerk takes turns at three jobs:
//! - A transfer, as two `ONCE ... ADJUST` that are resent until answered. With the balance, each sets the
//!   clerk's own running total for that account, so in every snapshot the totals add up to the balance.
//! - A `WATCH`ed transaction that sets one counter from what it read and increments another. A missed
//!   conflict or half a transaction pulls them apart.
//! - A pipeline of bare `INCR`s on its own key, never resent. Each must count on from the one before.
//!
//! Once [told to](Ledger::pay_across_tags), it also pays between banks in different ranges, in one transaction. It then
//! reads all banks at once, and each clerk's totals must add up to nothing.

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
    paying: Arc<AtomicBool>,
    rounds: Arc<AtomicU64>,
    clerks: Vec<JoinHandle<Clerk>>,
}

impl Ledger {
    pub fn start(routers: &Routers) -> Self {
        let (stopping, rounds) = (Arc::<AtomicBool>::default(), Arc::<AtomicU64>::default());
        let paying = Arc::<AtomicBool>::default();
        let hire = |number| {
            let (mut clerk, stopping, paying, rounds) =
                (Clerk::new(number, routers), stopping.clone(), paying.clone(), rounds.clone());
            thread::spawn(move || {
                for account in 0..ACCOUNTS {
                    assert!(clerk.post(account, DEPOSIT));
                }
                while !stopping.load(Relaxed) {
                    clerk.transfer();
                    clerk.try_job(Clerk::transact);
                    clerk.try_job(Clerk::count);
                    if paying.load(Relaxed) {
                        clerk.pay();
                        clerk.audit_banks();
                    }
                    rounds.fetch_add(1, Relaxed);
                    thread::sleep(REST);
                }
                clerk
            })
        };
        Self { clerks: (0..CLERKS).map(hire).collect(), stopping, paying, rounds }
    }

    pub fn pay_across_tags(&self) {
        self.paying.store(true, Relaxed);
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
    /// What its payments have added to each bank.
    paid: [i64; ACCOUNTS],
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
            paid: [0; ACCOUNTS],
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
        let Some(reply) = self.apply_once(&line) else { return false };
        assert!(matches!(reply, Reply::Integer(0..)), "{line} got {reply:?}");
        self.totals[account] = total;
        true
    }

    /// `None` if a floor refuses it.
    fn apply_once(&mut self, line: &str) -> Option<Reply> {
        let command: Vec<_> = line.split(' ').collect();
        let reply = self.insist(&command);
        if self.random.random_bool(0.2) {
            assert_eq!(self.insist(&command), reply, "a repeat of {line} got another reply");
        }
        (reply.error_code() != Some("BELOWFLOOR")).then_some(reply)
    }

    fn pay(&mut self) {
        self.postings += 1;
        let [from, to] = [(); 2].map(|()| self.random.random_range(..ACCOUNTS));
        let (amount, mut paid) = (self.random.random_range(1..=MAX_TRANSFER), self.paid);
        let mut line = format!("ONCE {}-{} ATOMIC", self.number, self.postings);
        for (bank, delta) in [(from, -amount), (to, amount)] {
            paid[bank] += delta;
            let (keys, step) = (bank_keys(bank), if self.random.random() { "ADD" } else { "ADJUST" });
            let (balance, total) = (&keys[CLERKS], &keys[self.number]);
            line += &format!(" {step} {balance} {delta} MIN -{MAX_TRANSFER} SET {total} {}", paid[bank]);
        }
        if let Some(reply) = self.apply_once(&line) {
            assert!(matches!(reply, Reply::Array(_)), "{line} got {reply:?}");
            self.paid = paid;
        }
    }

    fn audit_banks(&mut self) {
        let command = ["MGET".to_owned()].into_iter().chain((0..ACCOUNTS).flat_map(bank_keys));
        let held = numbers(&self.insist(&Vec::from_iter(command)));
        let banks = held.as_chunks::<{ CLERKS + 1 }>().0;
        let is_sound = |([totals @ .., balance], paid): (&[i64; CLERKS + 1], i64)| {
            *balance >= -MAX_TRANSFER && *balance == totals.iter().sum::<i64>() && totals[self.number] == paid
        };
        let is_whole = |clerk: usize| banks.iter().map(|bank| bank[clerk]).sum::<i64>() == 0;
        assert!(
            banks.iter().zip(self.paid).all(is_sound) && (0..CLERKS).all(is_whole),
            "clerk {} has paid {:?}, and the banks hold {banks:?}",
            self.number,
            self.paid
        );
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

/// Each clerk's total, and then the balance. Each has a tag of its own.
fn bank_keys(bank: usize) -> [String; CLERKS + 1] {
    std::array::from_fn(|at| countersign_testkit::spread_key(bank, ACCOUNTS, &format!("bank{at}")))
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
