//! Which key an operation touches, and what it is called.

use anyhow::Result;
use rand::RngExt;
use rand_distr::Zipf;
use rand_xoshiro::Xoshiro256PlusPlus;
use smallvec::SmallVec;

use crate::args::{Distribution, Workload};
use crate::{Args, accounts};

pub type Key = SmallVec<[u8; 64]>;

/// Reorders the numbers below `count` so that neighbours land far apart.
#[derive(Clone, Copy)]
pub struct Scrambler {
    count: u64,
    /// Shares no factor with `count`, so multiplying by it permutes the numbers.
    stride: u64,
}

impl Scrambler {
    fn new(count: u64) -> Self {
        // Multiples of the golden ratio stay as far apart as any can.
        let golden = (count as f64 / std::f64::consts::GOLDEN_RATIO) as u64;
        let stride = (golden..).find(|&stride| greatest_common_divisor(stride, count) == 1).unwrap_or(1);
        Self { count, stride }
    }

    pub fn scramble(self, rank: u64) -> u64 {
        rank % self.count * self.stride % self.count
    }
}

#[derive(Clone)]
pub struct Keys {
    pub all: Scrambler,
    /// What the distribution draws from: accounts in the realistic workload, and otherwise keys.
    drawn: Scrambler,
    workload: Workload,
    distribution: Distribution,
    zipf: Zipf<f64>,
    move_every_us: u64,
}

impl Keys {
    pub fn new(args: &Args) -> Result<Self> {
        let count = u64::from(args.keys);
        let drawn =
            if args.workload == Workload::Realistic { count / accounts::KEYS_PER_ACCOUNT } else { count };
        Ok(Self {
            all: Scrambler::new(count),
            drawn: Scrambler::new(drawn),
            workload: args.workload,
            distribution: args.distribution,
            zipf: Zipf::new(drawn as f64, args.skew)?,
            move_every_us: args.move_every.as_micros() as u64,
        })
    }

    /// A moving hot set follows Unix time, so that it is in the same place for every machine.
    pub fn draw(&self, random: &mut Xoshiro256PlusPlus, unix_us: u64) -> u64 {
        let count = self.drawn.count;
        let mut rank = || (random.sample(self.zipf) as u64 - 1).min(count - 1);
        match self.distribution {
            Distribution::Scrambled => self.drawn.scramble(rank()),
            Distribution::Zipf => rank(),
            Distribution::Moving => (rank() + self.drawn.scramble(unix_us / self.move_every_us)) % count,
            Distribution::Uniform => random.random_range(..count),
            Distribution::Hot => 0,
        }
    }

    pub fn drawn_count(&self) -> u64 {
        self.drawn.count
    }

    /// The tag of an account that was drawn.
    pub fn tag(&self, account: u64) -> Key {
        let mut key = self.name(if self.workload == Workload::Realistic {
            account * accounts::KEYS_PER_ACCOUNT
        } else {
            account
        });
        key.truncate(key.iter().position(|&byte| byte == b'}').map_or(0, |end| end + 1));
        key
    }

    pub fn is_counter(&self, index: u64) -> bool {
        match self.workload {
            Workload::Values | Workload::Appends => false,
            Workload::Counters | Workload::Postings | Workload::Payments | Workload::Transfers => true,
            Workload::Realistic => accounts::is_balance(index),
        }
    }

    /// Keys sort by index. Their hexadecimal digits spread them evenly over the ranges that `dev` starts
    /// with, and the next character keeps the workloads apart.
    pub fn name(&self, index: u64) -> Key {
        let (mut key, digits_end) = match self.workload {
            Workload::Values => (*b"key:########:0000000000000000000", 32),
            Workload::Counters => (*b"key:########+0000000000000000000", 32),
            Workload::Appends => (*b"key:ffffffff>0000000000000000000", 32),
            Workload::Postings | Workload::Payments | Workload::Transfers => {
                (*b"{id:########:0000000000}:balance", 23)
            }
            Workload::Realistic => return accounts::name(index),
        };
        if self.workload != Workload::Appends {
            let place = (index << 32) / self.all.count;
            for (digit, shift) in key[4..12].iter_mut().zip((0..32).step_by(4).rev()) {
                *digit = b"0123456789abcdef"[(place >> shift) as usize & 15];
            }
        }
        let mut rest = index;
        for digit in key[13..digits_end].iter_mut().rev() {
            if rest == 0 {
                break;
            }
            *digit = b'0' + (rest % 10) as u8;
            rest /= 10;
        }
        Key::from_slice(&key)
    }
}

fn greatest_common_divisor(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { greatest_common_divisor(b, a % b) }
}
