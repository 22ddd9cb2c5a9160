//! Transfers between customers and banks, and the books by which their balances are checked.
//!
//! A balance's key ends in the run's own number. So it starts at 0, and no other run changes it. A reply must lie between
//! what the transfers that had ended and those that had begun could make it. When the load is over, every balance is read
//! back. No transfer is under way then, so that check is exact, unless one has failed.

use std::io::Write;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::Result;
use rand::RngExt;
use rand_distr::Zipf;
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use smallvec::SmallVec;

use crate::args::Recipe;
use crate::keys::{Key, Keys};
use crate::{Answer, Args, resp};

/// Every debit has this floor. No run reaches it, so that every transfer moves money.
const FLOOR: &[u8] = b"-1000000000000000";
const MAX_AMOUNT: i64 = 100;

/// Sums of debits, and then of credits.
type Sums<T> = [T; 2];

#[derive(Default)]
struct Account {
    begun: Sums<AtomicI64>,
    ended: Sums<AtomicI64>,
}

/// One account's part in a transfer, or a read of its balance.
#[derive(Debug)]
struct Leg {
    account: u64,
    delta: i64,
    /// An `ADD` does not.
    shows_balance: bool,
    /// What had ended on the account when the transfer was drawn.
    ended: Sums<i64>,
}

#[derive(Debug)]
pub struct Transfer {
    id: u128,
    /// The first keeps the id and the record.
    legs: SmallVec<[Leg; 4]>,
    /// How many of its commands have been answered.
    answered: usize,
}

pub struct Books {
    /// The customers', and then the banks'.
    accounts: Vec<Account>,
    customers: u64,
    banks: Zipf<f64>,
    keys: Keys,
    recipe: Recipe,
    is_interbank: bool,
    run: u32,
}

impl Books {
    pub fn new(args: &Args, keys: &Keys, run: u32) -> Result<Self> {
        let count = if args.has_transfers() { keys.drawn_count() + u64::from(args.banks) } else { 0 };
        Ok(Self {
            accounts: (0..count).map(|_| Account::default()).collect(),
            customers: keys.drawn_count(),
            banks: Zipf::new(args.banks.into(), args.skew)?,
            keys: keys.clone(),
            recipe: args.recipe,
            is_interbank: args.interbank,
            run,
        })
    }

    pub fn count(&self) -> u64 {
        self.accounts.len() as u64
    }

    pub fn is_touched(&self, account: u64) -> bool {
        self.accounts[account as usize].begun.iter().any(|sum| sum.load(SeqCst) != 0)
    }

    /// It counts as begun from now on.
    pub fn draw(&self, random: &mut Random, customer: impl Fn(&mut Random) -> u64) -> Box<Transfer> {
        // Each customer has one bank, and each bank has busy customers of its own.
        let banks = self.count() - self.customers;
        let mut party = || {
            let (bank, drawn) = ((random.sample(self.banks) as u64).min(banks) - 1, customer(random));
            ((drawn - drawn % banks + bank) % self.customers, self.customers + bank)
        };
        let ((first, first_bank), other) = (party(), self.is_interbank.then(&mut party));
        let amount = random.random_range(1..=MAX_AMOUNT);
        let delta = if self.is_interbank || random.random() { -amount } else { amount };
        let mut legs = SmallVec::from_iter([self.leg(first, delta, true)]);
        match other {
            Some((payee, bank)) => legs.extend([
                self.leg(payee, amount, true),
                self.leg(first_bank, delta, false),
                self.leg(bank, amount, false),
            ]),
            None => legs.push(self.leg(first_bank, -delta, true)),
        }
        for Leg { account, delta, .. } in &legs {
            self.accounts[*account as usize].begun[usize::from(*delta > 0)].fetch_add(*delta, SeqCst);
        }
        Transfer { id: random.random(), legs, answered: 0 }.into()
    }

    /// Stands for a read of one balance.
    pub fn audit(&self, account: u64) -> Box<Transfer> {
        Transfer { id: 0, legs: SmallVec::from_iter([self.leg(account, 0, true)]), answered: 0 }.into()
    }

    fn leg(&self, account: u64, delta: i64, shows_balance: bool) -> Leg {
        let ended = self.accounts[account as usize].ended.each_ref().map(|sum| sum.load(SeqCst));
        Leg { account, delta, shows_balance, ended }
    }

    /// The legs that its next command posts. The last command of an outbox posts none.
    fn next_legs<'a>(&self, transfer: &'a Transfer) -> &'a [Leg] {
        match self.recipe {
            Recipe::Outbox => transfer.legs.get(transfer.answered..=transfer.answered).unwrap_or_default(),
            Recipe::Atomic | Recipe::OneTag => &transfer.legs,
        }
    }

    fn key(&self, account: u64, rest: std::fmt::Arguments) -> Key {
        let mut key = Key::from_slice(if self.recipe == Recipe::OneTag { b"{ledger}" } else { b"" });
        match account.checked_sub(self.customers) {
            None => key.write_all(&self.keys.tag(account)),
            // Banks lie evenly among the customers.
            Some(bank) => {
                write!(key, "{{id:{:08x}:bank{bank}}}", (bank << 32) / (self.count() - self.customers))
            }
        }
        .and_then(|()| key.write_fmt(rest))
        .expect("memory takes any write");
        key
    }

    fn balance_key(&self, account: u64) -> Key {
        self.key(account, format_args!(":{:08x}", self.run))
    }

    pub fn encode_audit(&self, audit: &Transfer, out: &mut Vec<u8>) {
        resp::command(out, &[b"GET", &self.balance_key(audit.legs[0].account)]);
    }

    /// Appends its next command.
    pub fn encode(&self, transfer: &Transfer, record: &[u8], out: &mut Vec<u8>) {
        let (Transfer { id, answered, .. }, payer) = (transfer, transfer.legs[0].account);
        let (legs, note) = (self.next_legs(transfer), || self.key(payer, format_args!(":outbox:{id:032x}")));
        if legs.is_empty() {
            return resp::command(out, &[b"DEL", &note()]);
        }
        let postings = SmallVec::<[_; 4]>::from_iter(
            legs.iter().map(|it| (self.balance_key(it.account), it.delta.to_string())),
        );
        // Two legs may be of one account, so each command has an id of its own.
        let own_id = format!("{:032x}", id.wrapping_add(*answered as u128));
        let mut words = vec![&b"ONCE"[..], own_id.as_bytes(), b"ATOMIC"];
        for (leg, (key, delta)) in legs.iter().zip(&postings) {
            words.extend([
                if self.shows_balance(leg) { &b"ADJUST"[..] } else { b"ADD" },
                key,
                delta.as_bytes(),
            ]);
            words.extend([&b"MIN"[..], FLOOR].into_iter().filter(|_| leg.delta < 0));
        }
        let is_first = *answered == 0;
        let stored = [
            is_first.then(|| self.key(payer, format_args!(":record:{id:032x}"))),
            (is_first && self.recipe == Recipe::Outbox).then(note),
        ];
        words.extend(stored.iter().flatten().flat_map(|key| [&b"SET"[..], key, record]));
        resp::command(out, &words);
    }

    /// The outbox is from before there was an `ADD`.
    fn shows_balance(&self, leg: &Leg) -> bool {
        leg.shows_balance || self.recipe == Recipe::Outbox
    }

    /// Takes the reply to its last command, and returns whether it has more to send.
    pub fn judge(&self, transfer: &mut Transfer, answer: Answer<'_>) -> Result<bool, String> {
        let (legs, wrong_kind) =
            (self.next_legs(transfer), || "a transfer got the wrong kind of reply".to_owned());
        let mut balances = match answer {
            Answer::Many(balances)
                if balances.len() == legs.iter().filter(|it| self.shows_balance(it)).count() =>
            {
                balances.iter()
            }
            Answer::Number(1) if legs.is_empty() => return Ok(false),
            _ => return Err(wrong_kind()),
        };
        for leg in legs.iter().filter(|it| self.shows_balance(it)) {
            let Some(&Answer::Number(balance)) = balances.next() else { return Err(wrong_kind()) };
            self.check(leg, balance)?;
        }
        for Leg { account, delta, .. } in legs {
            self.accounts[*account as usize].ended[usize::from(*delta > 0)].fetch_add(*delta, SeqCst);
        }
        transfer.answered += 1;
        Ok(self.recipe == Recipe::Outbox)
    }

    pub fn judge_audit(&self, audit: &Transfer, answer: Answer<'_>) -> Result<(), String> {
        let balance = match answer {
            Answer::Missing => Some(0),
            Answer::Value(digits) => str::from_utf8(digits).ok().and_then(|digits| digits.parse().ok()),
            _ => None,
        };
        self.check(&audit.legs[0], balance.ok_or("a balance is not a number")?)
    }

    fn check(
        &self,
        &Leg { account, delta, ended: [debited, credited], .. }: &Leg,
        balance: i64,
    ) -> Result<(), String> {
        let [debits, credits] = self.accounts[account as usize].begun.each_ref().map(|sum| sum.load(SeqCst));
        let (least, most) = (debits + credited + delta.max(0), credits + debited + delta.min(0));
        if (least..=most).contains(&balance) {
            return Ok(());
        }
        let key = self.balance_key(account);
        Err(format!(
            "{}: the balance is {balance}, and its transfers give {least} to {most}",
            key.escape_ascii()
        ))
    }
}
