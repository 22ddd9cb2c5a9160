//! Requests as a client sends them.

use std::io::Write as _;

use countersign_types::command::{Command, Op, Step, StepKind, Write};
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;
use rand_xoshiro::Xoshiro256PlusPlus;

const ACCOUNTS: u64 = 30_000;
const LISTED_ACCOUNTS: u64 = 2_000;
/// Has no factor in common with the number of accounts, so multiplying by it scatters the hot ones.
const SCATTER: u64 = 7_919;
const VALUE: [u8; 256] = [b'v'; 256];

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Workload {
    /// `GET` of 256 bytes, from any account
    Reads,
    /// `MGET` of an account's balance and its 256 bytes
    Pairs,
    /// `RANGE` of an account's last ten records
    Listings,
    /// `SET` of 256 bytes, to any account
    Writes,
    /// `ONCE ... ADJUST` with a record, to any account
    Postings,
    /// 80% `GET` and `MGET`, and otherwise `SET`, conditional `SET` and postings, at Zipf 0.99
    Mixed,
    /// `ONCE ... ATOMIC` from any account to one bank, with a record. It is handed to the router already parsed
    Transfers,
}

#[derive(Default)]
pub struct Pipeline {
    pub bytes: Vec<u8>,
    pub commands: usize,
    /// Commands across tags.
    pub across: Vec<Command>,
}

impl Pipeline {
    pub fn push(&mut self, words: &[&[u8]]) {
        write!(self.bytes, "*{}\r\n", words.len()).expect("memory takes any write");
        for word in words {
            self.bytes.extend([format!("${}\r\n", word.len()).as_bytes(), word, b"\r\n"].concat());
        }
        self.commands += 1;
    }
}

pub struct Traffic {
    random: Xoshiro256PlusPlus,
    /// The commands in each pipeline.
    depth: usize,
}

/// The first key of each of this many ranges but the first.
pub fn splits(ranges: u64) -> impl Iterator<Item = Vec<u8>> {
    (1..ranges).map(move |range| key(range * ACCOUNTS / ranges, ""))
}

fn key(account: u64, field: &str) -> Vec<u8> {
    format!("{{account:{account:013}}}{field}").into()
}

impl Traffic {
    pub fn new(depth: usize) -> Self {
        Self { random: Xoshiro256PlusPlus::seed_from_u64(0), depth }
    }

    /// Gives each account a profile and a balance.
    pub fn preload() -> Vec<Pipeline> {
        let hundred = |first: u64| {
            let mut pipeline = Pipeline::default();
            for account in first..first + 100 {
                pipeline.push(&[b"MSET", &key(account, ":profile"), &VALUE, &key(account, ":balance"), b"0"]);
            }
            pipeline
        };
        (0..ACCOUNTS).step_by(100).map(hundred).collect()
    }

    /// Gives each account that is listed twelve records.
    pub fn records() -> Vec<Pipeline> {
        let twelve = |rank: u64| {
            let (mut pipeline, account) = (Pipeline::default(), rank * SCATTER % ACCOUNTS);
            (10..22).for_each(|at| pipeline.push(&[b"SET", &key(account, &format!(":record:{at}")), &VALUE]));
            pipeline
        };
        (0..LISTED_ACCOUNTS).map(twelve).collect()
    }

    pub fn pipelines(&mut self, workload: Workload, commands: usize) -> Vec<Pipeline> {
        let mut pipelines: Vec<_> = (0..commands / self.depth).map(|_| Pipeline::default()).collect();
        for pipeline in &mut pipelines {
            (0..self.depth).for_each(|_| self.add(workload, pipeline));
        }
        pipelines
    }

    fn transfer(&mut self) -> Command {
        let (customer, id) =
            (self.random.random_range(1..ACCOUNTS), format!("{:032x}", self.random.random::<u128>()));
        let steps = [
            (key(customer, ":balance"), StepKind::Adjust { delta: -1, floor: None }),
            (key(customer, &format!(":balance{id}")), StepKind::Set(VALUE[..].into())),
            (key(0, ":balance"), StepKind::Adjust { delta: 1, floor: Some(0) }),
        ];
        let write = Write::Steps { steps: steps.map(|(key, kind)| Step { key: key.into(), kind }).into() };
        Command::One(Op::Once { id: id.into(), write: write.into() })
    }

    fn add(&mut self, workload: Workload, to: &mut Pipeline) {
        let zipf = Zipf::new(ACCOUNTS as f64, 0.99).expect("both are positive");
        let (rank, percent) = match workload {
            Workload::Reads => (self.random.random_range(..ACCOUNTS), 0),
            Workload::Pairs => (self.random.random_range(..ACCOUNTS), 70),
            Workload::Listings => (self.random.random_range(..LISTED_ACCOUNTS), 100),
            Workload::Writes => (self.random.random_range(..ACCOUNTS), 80),
            Workload::Postings => (self.random.random_range(..ACCOUNTS), 99),
            Workload::Transfers => return to.across.push(self.transfer()),
            Workload::Mixed => (self.random.sample(zipf) as u64, self.random.random_range(0..100)),
        };
        let [profile, balance] = [":profile", ":balance"].map(|field| key(rank * SCATTER % ACCOUNTS, field));
        match percent {
            0..50 => to.push(&[b"GET", &profile]),
            50..70 => to.push(&[b"GET", &balance]),
            70..80 => to.push(&[b"MGET", &balance, &profile]),
            80..90 => to.push(&[b"SET", &profile, &VALUE]),
            90..95 => to.push(&[b"SET", &profile, &VALUE, b"IFEQ", &VALUE, b"GET"]),
            100 => {
                let [start, end] =
                    [":record:", ":record;"].map(|field| key(rank * SCATTER % ACCOUNTS, field));
                to.push(&[b"RANGE", &start, &end, b"LIMIT", b"10", b"REV"])
            }
            _ => {
                let id = format!("{:032x}", self.random.random::<u128>()).into_bytes();
                to.push(&[
                    b"ONCE",
                    &id,
                    b"ADJUST",
                    &balance,
                    b"1",
                    b"SET",
                    &[&balance[..], &id].concat(),
                    &VALUE,
                ]);
            }
        }
    }
}
