//! Measures how many moves a minute are planned, approved, certified, verified and closed by receipts, at 450
//! nodes and 180,000 ranges with one approver down.
//!
//! `cargo run --release -p countersign-approver --example moves`
//!
//! Operators drain ten racks at once. Three approvers with real files and syncs, the coordinator, one client of the log
//! that checks every warrant, and the signing of all nodes' receipts share a single thread, on the wall
//! clock. Messages are encoded and decoded, but cross no socket.

#[path = "../tests/log/harness.rs"]
mod harness;

use std::time::Instant;

use countersign_chain::Ledger;
use countersign_disk::DirFiles;
use countersign_rules::Entry;
use countersign_types::wire::control::{Answer, ControlMessage, Question};
use countersign_types::{Message, Millis, ProcessId, Standing};
use harness::Cluster;

const NODES: usize = 450;
const RACKS: usize = 30;
const RANGES: usize = 180_000;
const DRAINED_RACKS: usize = 10;

fn main() {
    let mut cluster = Cluster::new(NODES, RACKS, RANGES, 0);
    cluster.max_delay_ms = 0;
    let folder = tempfile::tempdir().expect("a temporary folder");
    for id in cluster.approvers.clone().into_iter().skip(1) {
        let files = DirFiles::open(folder.path().join(id.0.to_string())).expect("an approver's folder");
        cluster.start_on(id, Box::new(files));
    }
    cluster.start(cluster.coordinators[0]);
    cluster.start(cluster.routers[0]);

    let clock = Instant::now();
    let run_until = |cluster: &mut Cluster, is_done: &dyn Fn(&Cluster) -> bool| {
        while !is_done(cluster) {
            cluster.advance_to(clock.elapsed().as_millis() as Millis);
        }
    };
    run_until(&mut cluster, &|cluster| cluster.map().height() > 0);

    let is_drained = |node: usize| node % RACKS < DRAINED_RACKS;
    let drained: Vec<_> = (0..NODES).filter(|&node| is_drained(node)).collect();
    let drain = cluster.keys.amendment(|charter| {
        drained.iter().for_each(|&node| charter.members[node].standing = Standing::Draining);
    });
    let (began, first_block) = (Instant::now(), cluster.map().height());
    cluster.submit(&Entry::Amendment(drain));
    let is_empty = |cluster: &Cluster, node: usize| cluster.map().copies_on(ProcessId(node as u16)) == 0;
    run_until(&mut cluster, &|cluster| drained.iter().all(|&node| is_empty(cluster, node)));

    let (seconds, moves) = (began.elapsed().as_secs_f64(), cluster.map().moves_done());
    let (blocks, rate) = (cluster.map().height() - first_block, moves as f64 * 60.0 / seconds);
    println!("{moves} moves in {blocks} blocks and {seconds:.1} s: {rate:.0} a minute");
    assert_eq!(cluster.map().term(), 0, "a busy coordinator was taken for an idle one");
    time_replay(&mut cluster);
}

/// Prints what the same log, and the checkpoint at its end, cost a chain client.
fn time_replay(cluster: &mut Cluster) {
    let mut ledger =
        timed("the map at genesis", || Ledger::genesis(&cluster.genesis).expect("a valid genesis"));
    let mut pauses = Vec::new();
    loop {
        let question = Question::Blocks { after: ledger.head().height };
        cluster.send(cluster.observer, cluster.approvers[1], ControlMessage::Query { id: 0, question });
        (0..2).for_each(|_| cluster.advance_to(cluster.now_ms));
        let Some(Message::Control(ControlMessage::Answer { answer, .. })) = cluster.answers.pop() else {
            break;
        };
        let Answer::Blocks { blocks, head } = *answer else { break };
        for block in blocks {
            let began = Instant::now();
            ledger.extend(block).expect("a valid log");
            pauses.push(began.elapsed());
        }
        if ledger.head() == head {
            break;
        }
    }
    pauses.sort_unstable();
    let [median, p90, worst] = [50, 90, 100].map(|percent| pauses[(pauses.len() - 1) * percent / 100]);
    println!("replaying a block: median {median:.1?}, p90 {p90:.1?}, worst {worst:.1?}");

    let checkpoint =
        timed("encoding a checkpoint", || ledger.checkpoint().expect("a log beyond the genesis"));
    let what = format!("checking and opening its {} bytes", checkpoint.len());
    timed(&what, || Ledger::from_checkpoint(ledger.lineage(), &checkpoint).expect("a valid checkpoint"));
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let result = work();
    println!("{what}: {:.0?}", began.elapsed());
    result
}
