//! Random histories of a register that sometimes misbehaves.

use std::time::Duration;

use countersign_history::{ABSENT, Outcome, Read, Register, Violation, Write};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

#[derive(Default)]
enum Client {
    #[default]
    Idle,
    Reading(Read),
    HasRead(Read, u64),
    Writing(Write, u64),
    HasWritten(Write, Outcome),
}

struct World {
    random: Xoshiro256PlusPlus,
    register: Register,
    clients: Vec<Client>,
    /// The chance that an answer is made up.
    lying: f64,
    /// The chance that a write's answer is lost.
    losing: f64,
    held: u64,
    last_sent: u64,
    /// A write whose client gave up, and which may still land.
    straggler: Option<u64>,
}

impl World {
    fn new(seed: u64, clients: usize, register: Register, lying: f64, losing: f64) -> Self {
        let clients = (0..clients).map(|_| Client::Idle).collect();
        let random = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self { random, register, clients, lying, losing, held: ABSENT, last_sent: 0, straggler: None }
    }

    fn step(&mut self) -> Result<(), Violation> {
        if let Some(value) = self.straggler.take_if(|_| self.random.random_bool(0.1)) {
            self.held = value;
        }
        let who = self.random.random_range(..self.clients.len());
        let lies = self.random.random_bool(self.lying);
        self.clients[who] = match std::mem::take(&mut self.clients[who]) {
            Client::Idle if self.random.random_bool(0.6) => Client::Reading(self.register.begin_read()),
            Client::Idle => {
                self.last_sent += 1;
                Client::Writing(self.register.begin_write(self.last_sent), self.last_sent)
            }
            Client::Reading(read) if lies => {
                Client::HasRead(read, self.last_sent.saturating_sub(self.random.random_range(0..4)))
            }
            Client::Reading(read) => Client::HasRead(read, self.held),
            Client::Writing(write, value) if self.random.random_bool(self.losing) => {
                self.straggler = Some(value);
                Client::HasWritten(write, Outcome::Unknown)
            }
            Client::Writing(write, value) => {
                let applied = self.random.random_bool(0.9);
                if applied {
                    self.held = value;
                }
                Client::HasWritten(write, if applied != lies { Outcome::Applied } else { Outcome::Refused })
            }
            Client::HasRead(read, value) => return self.register.end_read(read, value),
            Client::HasWritten(write, outcome) => return self.register.end_write(write, outcome),
        };
        Ok(())
    }
}

#[test]
fn verdicts_agree_with_porcupine() {
    const HISTORIES: u64 = 20_000;
    let mut rejected = 0;
    for seed in 0..HISTORIES {
        let mut world = World::new(seed, 2 + seed as usize % 5, Register::tracing(1000), 0.1, 0.1);
        let verdict = (0..90).try_for_each(|_| world.step());
        let second_opinion = world.register.trace().is_linearizable(Duration::from_secs(60));
        assert_eq!(Some(verdict.is_ok()), second_opinion, "seed {seed}: {verdict:?}");
        rejected += u64::from(verdict.is_err());
    }
    assert!((HISTORIES / 5..HISTORIES * 4 / 5).contains(&rejected), "{rejected} rejected: too one-sided");
}

#[test]
fn a_hot_key_is_checked_in_bounded_memory() {
    const CLIENTS: usize = 1000;
    let mut world = World::new(1, CLIENTS, Register::default(), 0.0, 0.0);
    for _ in 0..6_000_000 {
        world.step().unwrap();
        assert!(world.register.remembered() < 5 * CLIENTS);
    }
}
