//! Keeps through a restart the node's [notebook](super::notebook).
//!
//! A copy notes entries without waiting for its disk. So the node *jots* each such word on its page before
//! that leaves, which outlasts a crash. A machine that reboots goes on without a peer only if it had stopped cleanly or shut that
//! peer out, so the words go into the write-ahead log before either record. So do the [deposits](super::depositing) that it collects.

use std::collections::{BTreeMap, BTreeSet};

use countersign_types::disk::DiskError;
use countersign_types::order::Seat;
use countersign_types::wire::health::{HealthMessage, MESSAGE_DEPOSITS};
use countersign_types::wire::history::{Bond, Parcel};
use countersign_types::{ProcessId, Role, Signed, codec};

use super::notebook::Notebook;
use super::words;
use crate::executor::Executor;
use crate::limits::*;
use crate::storage::record::{Line, Record};

/// Takes what the disk and the page have from earlier starts.
pub fn open(executor: &mut Executor, saved: Vec<Line>) -> Result<(), DiskError> {
    let jottings = executor.services.wal.page.as_ref().map_or(Vec::new(), |(page, _)| page.jottings());
    let jotted = codec::take_each(&jottings, usize::MAX, usize::MAX).map(|(line, _)| line);
    saved.into_iter().chain(jotted).for_each(|line| executor.env.local.notebook.add(line));
    review(executor);
    executor.env.local.notebook.lines().iter().for_each(|line| hand_in(executor, line));
    // They may end within a line.
    if jottings.is_empty() { Ok(()) } else { jot_anew(executor) }
}

/// A copy that has been cut off may not know of the deposit's term, and would take its entries for a fork.
fn hand_in(executor: &mut Executor, (.., deposit): &Line) {
    executor.call(deposit.range, |replica, turn| {
        let raft = &mut replica.state.raft;
        // Any later term voids the promises that it has had.
        let is_near = turn.env.is_within_reach(deposit.term, raft.term());
        raft.observe_term(if is_near { deposit.term } else { raft.term().saturating_add(1) }, turn.env);
        raft.review(turn.env, &mut turn.out.raft)
    });
}

fn unsaved(Executor { env, replicas, unborn, .. }: &Executor) -> Vec<Line> {
    replicas
        .all()
        .map(|it| &it.state.raft)
        .chain(unborn.all())
        .flat_map(|it| words::unsaved(it, env))
        .collect()
}

fn jot_anew(executor: &mut Executor) -> Result<(), DiskError> {
    let lines = [unsaved(executor), executor.env.local.notebook.lines()].concat();
    let bytes = Vec::from_iter(lines.iter().flat_map(codec::encode));
    executor.env.local.notebook.jotted_bytes = (bytes.len(), bytes.len());
    executor.services.wal.jot(|page| page.jot_anew(&bytes))
}

/// Must come before the turn's messages leave.
#[inline]
pub fn flush_page(executor: &mut Executor) -> Result<(), DiskError> {
    let Notebook { unjotted, jotted_bytes: (bytes, first_bytes), .. } = &mut executor.env.local.notebook;
    if unjotted.is_empty() {
        return Ok(());
    }
    *bytes += unjotted.len();
    executor.services.wal.jot(|page| page.jot(unjotted))?;
    unjotted.clear();
    if *bytes > JOTTED_BYTES + 2 * *first_bytes { jot_anew(executor) } else { Ok(()) }
}

/// Must come before a record that proves the disk to a later start.
pub fn log_all(executor: &mut Executor) {
    unsaved(executor).into_iter().for_each(|line| executor.env.local.notebook.add(line));
    log(executor);
}

fn log(Executor { env, services, .. }: &mut Executor) {
    let notebook = &mut env.local.notebook;
    if std::mem::take(&mut notebook.is_changed) {
        notebook.logged_at = services.wal.append(&Record::Notebook(notebook.lines()));
    }
}

/// For every tick.
pub fn tick(executor: &mut Executor) {
    let Executor { env, services, .. } = executor;
    let notebook = &mut env.local.notebook;
    if services.wal.synced < notebook.logged_at {
        return;
    }
    if notebook.is_changed {
        return log(executor);
    }
    for (approver, numbers) in std::mem::take(&mut notebook.collected) {
        services.outgoing.out.send(approver, HealthMessage::Collected(numbers));
    }
}

/// Takes what an approver has held for this node.
pub fn collect(executor: &mut Executor, approver: ProcessId, mut parcels: Vec<(u64, Signed<Parcel>)>) {
    parcels.truncate(MESSAGE_DEPOSITS / 2);
    let mut counts = BTreeMap::<_, usize>::new();
    executor.env.local.notebook.lines.keys().for_each(|(_, peer, _)| *counts.entry(*peer).or_default() += 1);
    let room = 2 * executor.env.chain.map().copies_on(executor.env.me) as usize + SPARE_LINES;
    for (_, parcel) in &parcels {
        let (Executor { env, replicas, .. }, peer) = (&*executor, parcel.signer);
        let is_needed = |line @ (_, bond, deposit): &Line| {
            let raft = replicas.state(deposit.range).map(|it| &it.raft);
            let is_done = raft.and_then(|it| it.is_done_with(peer, *bond, deposit));
            // Its peer may have released others from what they have promised in an earlier term.
            raft.is_some_and(|it| it.term() < deposit.term)
                || (env.local.notebook.is_news(line) && is_done != Some(true))
        };
        let lines =
            Vec::from_iter(parcel.value.deposits.iter().map(|&it| (peer, Bond::Debt, it)).filter(is_needed));
        let (charter, count) = (env.chain.charter(), counts.entry(peer).or_default());
        if lines.is_empty() || parcel.value.peer != env.me || charter.has_given_up(peer) || *count >= room {
            continue;
        }
        if env.role(peer) != Some(Role::Node)
            || !parcel.was_ever_authentic(&env.chain.identity().cluster, charter)
        {
            // The peer may have a key that this node has yet to read of.
            if env.chain.is_fresh(env.clock) {
                continue;
            }
            return;
        }
        *count += lines.len();
        for line in lines {
            executor.env.local.notebook.add(line);
            hand_in(executor, &line);
        }
    }
    executor
        .env
        .local
        .notebook
        .collected
        .insert(approver, parcels.into_iter().map(|(number, _)| number).collect());
}

/// For every heartbeat. Drops the lines that bind no copy any more.
pub fn review(Executor { env, replicas, .. }: &mut Executor) {
    let mut lines = std::mem::take(&mut env.local.notebook.lines);
    let (before, mut parted) = (lines.len(), BTreeSet::new());
    lines.retain(|&(range, peer, bond), (deposit, idle)| {
        let is_done = replicas.state(range).and_then(|it| it.raft.is_done_with(peer, bond, deposit));
        let seats = [Seat { node: peer, copy: deposit.from }, Seat { node: env.me, copy: deposit.to }];
        let is_idle = is_done.is_none()
            && env.chain.is_fresh(env.clock)
            && !seats.iter().all(|&it| env.map_seats(range, it));
        *idle = if is_idle { *idle + 1 } else { 0 };
        let is_given_up = env.chain.charter().has_given_up(peer);
        let is_untold = is_done.is_none() && bond == Bond::Claim && peer != env.me && !is_given_up;
        parted.extend((is_untold && *idle < PARTED_REVIEWS).then_some(peer));
        is_done != Some(true) && *idle < IDLE_LINE_REVIEWS && !is_given_up
    });
    env.local.untold.parted = parted;
    env.local.notebook.is_changed |= lines.len() < before;
    env.local.notebook.lines = lines;
}

/// Operators may have released copies, which a crash must not undo.
pub fn follow_pardons(executor: &mut Executor) {
    review(executor);
    if executor.env.local.notebook.jotted_bytes.0 > 0
        && let Err(error) = jot_anew(executor)
    {
        executor.fault.get_or_insert(error);
    }
}
