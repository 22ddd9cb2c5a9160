//! A ledger whose transfers cross ranges, so that only one moment of the whole cluster can balance it.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use countersign_testkit::{Client, Reply, Routers, eventually};

const ACCOUNTS: u64 = 200;
const OPENING_CENTS: i64 = 1_000_000;
pub const ALL_CENTS: i64 = ACCOUNTS as i64 * OPENING_CENTS;

/// Carries on through whichever router is up. Every command that it sends is safe to repeat.
pub struct Teller {
    routers: Routers,
    router: usize,
    client: Client,
}

/// Makes transfers until it is told to stop, and counts those that it begins.
pub type Transfers = fn(&mut Teller, &AtomicBool, &AtomicU64);

/// The two tags and the amount of the transfer with this id.
pub fn terms(id: u64) -> (String, String, u64) {
    (tag(id * 7), tag(id * 31 + id / ACCOUNTS + 1), 1 + id % 97)
}

fn tag(account: u64) -> String {
    format!("{{{:03}}}", account % ACCOUNTS)
}

/// Keys at which ranges start, so that most transfers cross ranges.
pub fn split_keys() -> String {
    (1..12).map(|range| tag(range * ACCOUNTS / 12) + "\n").collect()
}

impl Teller {
    pub fn new(routers: &Routers, router: usize) -> Self {
        Self { client: routers.connect(router), routers: routers.clone(), router }
    }

    /// `words` are separated by spaces.
    pub fn call(&mut self, words: &str) -> Reply {
        let words: Vec<_> = words.split(' ').collect();
        eventually("a command is answered", || match self.client.call(&words) {
            // A `RANGE` that runs out of time can also get `PARTIAL`.
            Ok(reply) if !reply.is_unavailable() && reply.error_code() != Some("PARTIAL") => Ok(reply),
            failed => {
                self.next_router();
                Err(format!("{words:?} got {failed:?}"))
            }
        })
    }

    pub fn next_router(&mut self) {
        *self = Self::new(&self.routers, self.router + 1);
    }

    pub fn open_accounts(&mut self) {
        for account in 0..ACCOUNTS {
            assert_eq!(self.call(&format!("SET {}balance {OPENING_CENTS}", tag(account))), Reply::ok());
        }
    }

    /// Each debit notes what is owed, each credit notes what was received, and then the first note is deleted.
    pub fn transfer_until(&mut self, stop: &AtomicBool, transfers: &AtomicU64) {
        while !stop.load(Ordering::SeqCst) {
            let id = transfers.fetch_add(1, Ordering::SeqCst);
            let (from, to, cents) = terms(id);
            for posting in [
                format!("ONCE out{id} ADJUST {from}balance -{cents} SET {from}owes:{id} {cents}"),
                format!("ONCE in{id} ADJUST {to}balance {cents} SET {to}got:{id} {cents}"),
                format!("DEL {from}owes:{id}"),
            ] {
                assert!(self.call(&posting).number().is_some(), "{posting}");
            }
        }
    }

    /// Each transfer is one transaction across tags.
    pub fn pay_until(&mut self, stop: &AtomicBool, transfers: &AtomicU64) {
        while !stop.load(Ordering::SeqCst) {
            self.pay(transfers.fetch_add(1, Ordering::SeqCst));
        }
    }

    /// A fee goes to one of two busy accounts. Returns the payer's and the payee's balances.
    pub fn pay(&mut self, id: u64) -> Vec<i64> {
        let ((from, to, cents), bank) = (terms(id), tag(id % 2 * ACCOUNTS / 2));
        let payment = format!(
            "ONCE pay{id} ATOMIC ADJUST {from}balance -{cents} SET {from}paid:{id} {cents} ADJUST {to}balance {} \
             ADD {bank}balance 1",
            cents - 1
        );
        let Reply::Array(balances) = self.call(&payment) else { panic!("{payment}") };
        balances.iter().filter_map(Reply::number).collect()
    }

    /// Every key of the ledger. `at` is empty, or `AT token ` with its space.
    pub fn list(&mut self, at: &str) -> BTreeMap<String, i64> {
        let (mut pairs, mut start) = (BTreeMap::new(), "{".to_owned());
        loop {
            let reply = self.call(&format!("{at}RANGE {start} | LIMIT 5000"));
            let Reply::Array(items) = reply else { panic!("{at}RANGE got {reply:?}") };
            for pair in items.chunks(2) {
                let Reply::Bulk(key) = &pair[0] else { panic!("{pair:?}") };
                start = String::from_utf8(key.clone()).unwrap();
                assert_eq!(
                    pairs.insert(start.clone(), pair[1].number().unwrap()),
                    None,
                    "{start} came twice"
                );
            }
            if items.is_empty() {
                return pairs;
            }
            start.push('\0');
        }
    }

    /// Also returns how it failed before a router gave a token.
    pub fn create_snapshot_amid_crashes(&mut self) -> (String, Failed) {
        let mut count = Failed::default();
        let token = eventually("a snapshot is made", || match self.client.call(&["SNAPSHOT", "CREATE"]) {
            Ok(Reply::Bulk(token)) => Ok(String::from_utf8(token).unwrap()),
            Ok(other) if !other.is_unavailable() => panic!("SNAPSHOT CREATE got {other:?}"),
            failed => {
                count.all += 1;
                count.unanswered += usize::from(failed.is_err());
                self.next_router();
                Err(format!("SNAPSHOT CREATE got {failed:?}"))
            }
        });
        (token, count)
    }

    /// Each open snapshot's token, and whether it is whole.
    pub fn list_snapshots(&mut self) -> Vec<(String, bool)> {
        let Reply::Array(rows) = self.call("SNAPSHOT LIST") else { panic!("SNAPSHOT LIST gave no list") };
        let read = |row: &Reply| {
            let Reply::Array(row) = row else { panic!("{row:?}") };
            let [Reply::Bulk(token), .., state] = &row[..] else { panic!("{row:?}") };
            (String::from_utf8(token.clone()).unwrap(), format!("{state:?}").contains("whole"))
        };
        rows.iter().map(read).collect()
    }

    pub fn create_snapshot(&mut self) -> String {
        match self.call("SNAPSHOT CREATE") {
            Reply::Bulk(token) => String::from_utf8(token).unwrap(),
            other => panic!("SNAPSHOT CREATE got {other:?}"),
        }
    }
}

/// How often `SNAPSHOT CREATE` gave no token, and how often its router broke off.
#[derive(Default)]
pub struct Failed {
    pub all: usize,
    pub unanswered: usize,
}

/// The balances, and the money that has left one account and not reached the other.
pub fn trial_balance(pairs: &BTreeMap<String, i64>) -> i64 {
    let of_kind = |kind| pairs.iter().filter_map(move |(key, &cents)| Some((key.split_once(kind)?.1, cents)));
    let received: BTreeMap<_, _> = of_kind("}got:").collect();
    let in_transit = of_kind("}owes:").filter(|(id, _)| !received.contains_key(id));
    of_kind("}balance").chain(in_transit).map(|(_, cents)| cents).sum()
}
