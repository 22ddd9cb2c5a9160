//! A whole cluster in one thread, where a seed decides everything.
//!
//! The real nodes, approvers, coordinators and routers run on disks in memory and a simulated network. A
//! run is a few *storms* of faults under client load, with the promises checked after every step. Then the
//! faults end, and the cluster must repair itself and give back all that it acknowledged.
//!
//! | To read about | Open |
//! |---|---|
//! | What a seed varies | `scenario` |
//! | Time, processes and messages | `world`, `process`, `network`, `starvation`, `real_disks` |
//! | What goes wrong, and how much may at once | `faults`, `liars` |
//! | What clients and operators do | `workload`, `payers`, `pipelines`, `purges`, `steady`, `operator`, `rotations` |
//! | What must hold | `checks`, and `workload` for clients' answers |

/// Ends the run with a violation unless the condition holds.
macro_rules! ensure {
    ($holds:expr, $($message:tt)+) => {
        if !$holds {
            return Err(format!($($message)+));
        }
    };
}

mod checks;
mod disputes;
mod faults;
mod feeders;
mod forwarders;
mod liars;
mod moments;
mod network;
mod operator;
mod payers;
mod pipelines;
mod process;
mod purges;
mod real_disks;
mod rotations;
mod scenario;
mod starvation;
mod steady;
mod tally;
mod workload;
mod world;

use std::panic::{AssertUnwindSafe, catch_unwind};

use countersign_types::Role;
use rand::RngExt;
pub use tally::Tally;
use world::World;

/// Simulated time, in microseconds since the run began.
type Micros = u64;
const MS: Micros = 1_000;
const SECOND: Micros = 1_000 * MS;

type Random = rand_xoshiro::Xoshiro256PlusPlus;

/// An error describes the promise that was broken.
type Verdict<T = ()> = Result<T, String>;

/// Receives one line for each thing that happens.
pub type Tracer<'a> = &'a mut dyn FnMut(std::fmt::Arguments<'_>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Mode {
    /// Check every promise.
    Promises,
    /// Also deliver garbled messages, and check only that every process runs and restarts.
    Fuzz,
    /// One storage node lies, in place of the storms.
    Liar,
    /// It also shows different nodes different logs, and lies in votes and promises, while one other node at a time fails.
    Forks,
    /// The same, while any of the other nodes fail together or in turn, get new keys, and are cut off from each other and
    /// from approvers.
    Partings,
    /// The same, while approvers' syncs lag, and they lose their power together with a node.
    Blackouts,
    /// Only crashes, power losses, pauses, partitions and outages of hours, with no operator. Ranges must serve in time.
    Outages,
    /// The same in three sites, of which one at a time is lost.
    Sites,
    /// As the first, while the cluster moves into cells, and operators hold that, turn it back and choose other sizes.
    Dial,
    /// As the first, but disks also lose writes while other copies are silent for long.
    Disks,
    /// As the first, but a disk also loses writes after it has shut a voter out, beside a leader whose own disk lags.
    Proofs,
    /// As the first, but nodes keep the real log and store on faked sectors, and no rows are altered.
    Sectors,
    /// As the first, but clients also send pipelines of RESP.
    Resp,
    /// As the first, but operators have not signed the upgrade, so the last release's rules hold.
    Unsigned,
    /// Under steady load, nodes are starved, stutter or sync slowly, and a rack may be lost besides. No request may fail.
    Slow,
}

impl Mode {
    fn forks(self) -> bool {
        self == Self::Forks || self.parts()
    }

    fn parts(self) -> bool {
        matches!(self, Self::Partings | Self::Blackouts)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    pub seed: u64,
    pub at_ms: u64,
    pub violation: String,
}

impl std::fmt::Display for Failure {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "seed {} failed at {} ms: {}", self.seed, self.at_ms, self.violation)
    }
}

/// In every mode, these seeds draw clusters that are large enough for cells.
pub const SEEDS_IN_CELLS: std::ops::Range<u64> = 1_000_000_000_000..2_000_000_000_000;

/// Runs one seed. The same code and seed always give the same events and the same result.
pub fn run(seed: u64, mode: Mode, tracer: Option<Tracer<'_>>) -> Result<Tally, Failure> {
    run_world(World::new(seed, mode, 0, tracer), seed)
}

/// The same, with the change feed on.
pub fn run_feeding(seed: u64, mode: Mode, tracer: Option<Tracer<'_>>) -> Result<Tally, Failure> {
    run_world(World::new(seed, mode, 1 + seed as usize % 2, tracer), seed)
}

/// The same with no payments across tags, whose traffic could wake a range that would otherwise stay stuck.
pub fn run_without_payments(seed: u64, mode: Mode, tracer: Option<Tracer<'_>>) -> Result<Tally, Failure> {
    let mut world = World::new(seed, mode, 0, tracer);
    world.workload.pays = false;
    world.processes.iter_mut().for_each(|process| process.is_on_call = false);
    run_world(world, seed)
}

fn run_world(mut world: World<'_>, seed: u64) -> Result<Tally, Failure> {
    let mode = world.mode;
    let verdict = catch_unwind(AssertUnwindSafe(|| {
        if mode == Mode::Liar || mode.forks() {
            world.scenario.lying_node =
                Some(scenario::pick(&mut world.random, &world.scenario.with_role(Role::Node)));
        }
        world.begin()?;
        if let Some(liar) = world.scenario.lying_node {
            world.endure_a_lying_node(liar)?;
            world.await_repair()?;
            world.read_back(&[])?;
            return world.check_feed();
        }
        if mode == Mode::Outages {
            world.endure_outages()?
        } else if mode == Mode::Slow {
            world.endure_slowness(seed)?
        } else if mode == Mode::Sites {
            world.lose_sites()?
        } else if mode == Mode::Dial {
            world.move_into_cells()?
        } else {
            world.weather_storms()?
        }
        if mode == Mode::Fuzz {
            return Ok(());
        }
        let waiting = world.await_repair_or_refusal()?;
        world.read_back(&waiting)?;
        if waiting.is_empty() {
            world.check_feed()?;
        }
        world.expect_a_lie_reported()?;
        if waiting.is_empty() && mode != Mode::Slow && world.random.random_ratio(1, 3) {
            world.isolate_a_node()
        } else {
            Ok(())
        }
    }));
    let verdict = verdict.unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
        Err(format!("panic: {}", text.unwrap_or_default()))
    });
    if verdict.is_err() {
        world.trace_copies();
    }
    world.tally.add("simulated seconds", world.time / SECOND);
    let at_ms = world.time / MS;
    verdict.map(|()| std::mem::take(&mut world.tally)).map_err(|violation| Failure { seed, at_ms, violation })
}
