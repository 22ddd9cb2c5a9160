//! `countersign dev --demo`: loses a rack and then every process, under load, and checks each claim it makes.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use countersign_types::Role;
use countersign_types::status::{NodeState, Status};

use super::blueprint::{Blueprint, spread_key};
use super::dev::wait_until_ready;
use super::probe::Probe;
use super::supervisor::Supervisor;
use crate::inspect::{Overview, Panel, alerts, audit};
use crate::output::say;

const WRITERS: u32 = 8;
/// Paces each writer, so that reading everything back is quick.
const WRITE_EVERY: Duration = Duration::from_millis(4);
const CALM_SECONDS: u32 = 3;
const REPAIR_WITHIN: Duration = Duration::from_secs(120);
const LOST_RACK: &str = "r1";

pub fn check_blueprint(blueprint: &Blueprint) -> Result<()> {
    let copies = blueprint.copies;
    ensure!(
        blueprint.racks.min(blueprint.nodes) > copies.into(),
        "to lose a rack and restore {copies} copies, --demo needs more than {copies} --nodes and --racks"
    );
    Ok(())
}

pub fn run(supervisor: &mut Supervisor, panel: &mut Panel) -> Result<()> {
    let load = Load {
        router: supervisor.manifest.routers[0],
        password: supervisor.manifest.password.clone().unwrap_or_default(),
        started: Instant::now(),
        stopping: AtomicBool::new(false),
        next: AtomicU32::new(0),
        saved: AtomicU32::new(0),
        failed: AtomicU32::new(0),
        slowest_ms: AtomicU32::new(0),
    };
    let saved: Vec<Vec<u32>> = thread::scope(|scope| {
        let writers: Vec<_> = (0..WRITERS).map(|_| scope.spawn(|| load.write())).collect();
        let story = tell(supervisor, panel, &load);
        load.stopping.store(true, Relaxed);
        story.map(|()| writers.into_iter().map(|writer| writer.join().expect("no writer panics")).collect())
    })?;

    say("\n4. Reading back every write that was acknowledged, and replaying the command log.");
    let lost: usize = thread::scope(|scope| {
        let readers: Vec<_> = saved.iter().map(|numbers| scope.spawn(|| load.count_lost(numbers))).collect();
        readers.into_iter().map(|reader| reader.join().expect("no reader panics")).sum::<Result<_>>()
    })?;
    say(format_args!("   {} writes acknowledged, {lost} lost or altered", saved.concat().len()));
    let audit::Summary { blocks, commands, violations, .. } = audit::summarise(panel)?;
    say(format_args!("   {blocks} blocks and {commands} commands audited, {violations} violations"));
    let accusations = alerts::gather(panel)?.iter().filter(|alert| alert.accusation).count();
    say(format_args!("   {accusations} accusations"));
    ensure!(lost == 0 && violations == 0 && accusations == 0, "the cluster broke a promise");
    say("\nNothing was lost. `countersign dev` runs such a cluster for you to use.");
    Ok(())
}

fn tell(supervisor: &mut Supervisor, panel: &mut Panel, load: &Load) -> Result<()> {
    say(format_args!(
        "\n1. {WRITERS} clients write records. Each range keeps its copies on different racks."
    ));
    say("   time  writes/s  failed  slowest  nodes down  ranges short of a copy  moves open  moves done");
    for _ in 0..CALM_SECONDS {
        report_second(supervisor, panel, load)?;
    }

    say(format_args!("\n2. Killing rack {LOST_RACK} with SIGKILL. Its ranges elect new leaders at once."));
    supervisor.kill(|process| process.role == Role::Node && process.rack == LOST_RACK);
    let (killed, mut announced) = (Instant::now(), false);
    loop {
        let overview = report_second(supervisor, panel, load)?;
        let mut rack = overview.nodes.iter().filter(|node| node.rack == LOST_RACK);
        let dead = rack.clone().all(|node| node.state == NodeState::Dead);
        if dead && !std::mem::replace(&mut announced, true) {
            say(
                "   The approvers have certified the rack dead. Each repair needs three of their signatures.",
            );
        }
        if dead && rack.all(|node| node.copies == 0) && overview.under_replicated == 0 {
            say(format_args!("   Every range has {} healthy copies again.", overview.min_voters));
            break;
        }
        ensure!(killed.elapsed() < REPAIR_WITHIN, "repair did not finish: {:?}", overview.blocked);
    }

    say("\n3. Killing every process at once with SIGKILL, and starting them all again.");
    supervisor.kill(|_| true);
    supervisor.start_all()?;
    wait_until_ready(supervisor, panel)?;
    load.saved.store(0, Relaxed);
    (0..CALM_SECONDS).try_for_each(|_| report_second(supervisor, panel, load).map(drop))
}

fn report_second(supervisor: &mut Supervisor, panel: &mut Panel, load: &Load) -> Result<Overview> {
    let began = Instant::now();
    thread::sleep(Duration::from_secs(1));
    supervisor.check()?;
    let overview = Overview::ask(panel)?;
    let Status { under_replicated: short, moves_open, moves_done, .. } = overview.merged;
    let [saved, failed, slowest] = [&load.saved, &load.failed, &load.slowest_ms].map(|n| n.swap(0, Relaxed));
    let (time, rate) = (load.started.elapsed().as_secs(), f64::from(saved) / began.elapsed().as_secs_f64());
    let down = overview.nodes.iter().filter(|node| node.state != NodeState::Live).count();
    say(format_args!(
        "  {time:>4}s {rate:>9.0} {failed:>7} {slowest:>5} ms {down:>11} {short:>23} {moves_open:>11} {moves_done:>11}"
    ));
    Ok(overview)
}

/// Numbered records, each written once. The counters are since the last report.
struct Load {
    router: SocketAddr,
    password: String,
    started: Instant,
    stopping: AtomicBool,
    next: AtomicU32,
    saved: AtomicU32,
    failed: AtomicU32,
    slowest_ms: AtomicU32,
}

/// Multiplying by an odd number near 2^32 over the golden ratio spreads consecutive records over all ranges.
fn record(number: u32) -> (String, String) {
    (format!("{}:demo", spread_key(number.wrapping_mul(0x9e37_79b9))), format!("record {number}"))
}

impl Load {
    /// Writes until told to stop, and returns the numbers of the records that were acknowledged.
    fn write(&self) -> Vec<u32> {
        let (mut saved, mut connection) = (Vec::new(), None);
        while !self.stopping.load(Relaxed) {
            thread::sleep(WRITE_EVERY);
            connection = connection.or_else(|| Probe::connect(self.router, &self.password).ok());
            let Some(probe) = &mut connection else { continue };
            let (number, began) = (self.next.fetch_add(1, Relaxed), Instant::now());
            let (key, value) = record(number);
            if probe.call(&["SET", &key, &value]).is_ok() {
                saved.push(number);
                self.saved.fetch_add(1, Relaxed);
            } else {
                connection = None;
                self.failed.fetch_add(1, Relaxed);
            }
            self.slowest_ms.fetch_max(began.elapsed().as_millis() as u32, Relaxed);
        }
        saved
    }

    fn count_lost(&self, numbers: &[u32]) -> Result<usize> {
        let mut probe = Probe::connect(self.router, &self.password)?;
        let is_lost =
            |(key, value): (String, String)| Ok(usize::from(probe.call(&["GET", &key])? != Some(value)));
        numbers.iter().copied().map(record).map(is_lost).sum()
    }
}
