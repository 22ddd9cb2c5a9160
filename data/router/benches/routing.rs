//! The router's own time for one request, from `submit` to its result, with nodes that cost nothing.

#[expect(dead_code, reason = "the tests use the rest of the rig")]
#[path = "../tests/router/rig.rs"]
mod rig;

use std::time::Instant;

use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rig::{OK, Rig, done, get};

const KEYS: usize = 1 << 18;
const PASSES: usize = 16;

fn main() {
    let key = |position: u64| format!("{position:016x}{:016}", 0);
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    let commands: Vec<_> = (0..KEYS).map(|_| get(&key(random.random()))).collect();
    println!("ranges  requests a flush  ns a request");
    for ranges in [64, 180_000] {
        for batch in [1, 256] {
            let mut rig = Rig::with_splits((1..ranges).map(|n| key(u64::MAX / ranges * n).into()).collect());
            let mut pass = || {
                for chunk in commands.chunks(batch) {
                    chunk.iter().for_each(|command| _ = rig.submit(command.clone()));
                    rig.sent().iter().for_each(|sent| rig.answer(sent, &done(OK)));
                    assert_eq!(std::iter::from_fn(|| rig.router.poll_done()).count(), chunk.len());
                }
            };
            pass();
            let started = Instant::now();
            (0..PASSES).for_each(|_| pass());
            println!(
                "{ranges:>6}  {batch:>16}  {:>12}",
                started.elapsed().as_nanos() / (KEYS * PASSES) as u128
            );
        }
    }
}
