//! Which key an operation touches, and what it is called.

use anyhow::Result;
use rand::RngExt;
use rand_distr::Zipf;
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::Args;
use crate::args::{Distribution, Workload};

pub type Key = [u8; 32];

#[derive(Clone)]
pub struct Keys {
    count: u64,
    workload: Workload,
    distribution: Distribution,
    zipf: Zipf<f64>,
    /// Shares no factor with `count`, so multiplying by it permutes the keys.
    stride: u64,
    move_every_us: u64,
}

impl Keys {
    pub fn new(args: &Args) -> Result<Self> {
        let count = u64::from(args.keys);
        // Multiples of the golden ratio stay as far apart as any can.
        let golden = (count as f64 / std::f64::consts::GOLDEN_RATIO) as u64;
        Ok(Self {
            count,
            workload: args.workload,
            distribution: args.distribution,
            zipf: Zipf::new(count as f64, args.skew)?,
            stride: (golden..).find(|&stride| greatest_common_divisor(stride, count) == 1).unwrap_or(1),
            move_every_us: args.move_every.as_micros() as u64,
        })
    }

    pub fn scramble(&self, rank: u64) -> u64 {
        rank % self.count * self.stride % self.count
    }

    /// A moving hot set follows Unix time, so that it is in the same place for every machine.
    pub fn choose(&self, random: &mut Xoshiro256PlusPlus, unix_us: u64) -> u64 {
        let mut rank = || (random.sample(self.zipf) as u64 - 1).min(self.count - 1);
        match self.distribution {
            Distribution::Scrambled => self.scramble(rank()),
            Distribution::Zipf => rank(),
            Distribution::Moving => (rank() + self.scramble(unix_us / self.move_every_us)) % self.count,
            Distribution::Uniform => random.random_range(..self.count),
            Distribution::Hot => 0,
        }
    }

    /// Keys sort by index. Their hexadecimal digits spread them evenly over the ranges that `dev` starts
    /// with, and the next character keeps the workloads apart.
    pub fn name(&self, index: u64) -> Key {
        let (mut key, digits_end) = match self.workload {
            Workload::Values => (*b"key:########:0000000000000000000", 32),
            Workload::Counters => (*b"key:########+0000000000000000000", 32),
            Workload::Appends => (*b"key:ffffffff>0000000000000000000", 32),
            Workload::Postings => (*b"{id:########:0000000000}:balance", 23),
        };
        if self.workload != Workload::Appends {
            let place = (index << 32) / self.count;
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
        key
    }
}

fn greatest_common_divisor(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { greatest_common_divisor(b, a % b) }
}
