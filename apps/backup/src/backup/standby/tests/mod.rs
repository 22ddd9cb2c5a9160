//! A standby's decisions, with no cluster.

mod backlog;
mod moves;
mod runs;

use countersign_types::Hash;

struct Dice(Hash);

impl Dice {
    fn new(seed: u32) -> Self {
        Self(Hash::of("test", &seed))
    }

    fn below(&mut self, bound: usize) -> usize {
        self.0 = Hash::of("test", &self.0);
        super::start_of(self.0) as usize % bound
    }
}
