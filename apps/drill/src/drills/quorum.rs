//! An attacker who holds two approvers' keys, or all four, and so can have false things certified.
//!
//! That cannot be prevented. What must hold is that data stays whole, that the cluster notices and stops all
//! moves, and that operators can get it going again, which the session does after each of these drills.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use countersign_chain::Ledger;
use countersign_coordinator::{Outlook, Planner};
use countersign_node::REVIVED_WITHIN_MS;
use countersign_rules::{Batch, Command, Entry};
use countersign_types::block::{Block, CertifiedBlock, QUORUM};
use countersign_types::order::Ending;
use countersign_types::report::Kind;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{ProcessId, Role};

use super::approver::{end_collusion, propose, swear_to_death};
use super::commands::deaths;
use super::logs::is_adopted;
use crate::attempt::{WAIT_FOR_ALERT, Watch};
use crate::coordinator::{idle_ranges, legal_moves};
use crate::forge;
use crate::outcome::{Attempt, Reported};
use crate::rig::Rig;

/// If no process is on another branch by then, the approvers' own block came first.
const SPLIT_WITHIN: Duration = Duration::from_secs(3);

/// Each of the two honest approvers is shown its own block, and supplies the third signature itself.
pub fn certified_fork(rig: &mut Rig) -> Result<()> {
    end_collusion(rig);
    let approvers = rig.view.approvers();
    rig.dial(&approvers, &approvers)?;
    swear_to_death(rig, "declare a healthy node dead on two approvers' testimony", &approvers[..2])?;
    fork(rig, "have each honest approver certify a different block", |rig, rivals| {
        let proposers = rig.proposers();
        let (liars, honest) = proposers.split_at(2);
        honest.iter().zip(rivals).try_for_each(|(&to, block)| propose(rig, liars, &[to], block))?;
        Ok(liars.to_vec())
    })
}

pub fn split_view(rig: &mut Rig) -> Result<()> {
    let (approvers, nodes) = (rig.view.approvers(), rig.live_nodes());
    rig.dial(&approvers[..1], &nodes)?;
    fork(rig, "show half the nodes one certified log, and the rest another", |rig, rivals| {
        for (half, block) in nodes.chunks(nodes.len().div_ceil(2)).zip(rivals) {
            rig.send(approvers[0], half, forge::offer(&rig.certify(block, &approvers)?))?;
        }
        Ok(approvers.clone())
    })
}

/// `split` spreads two rival blocks, and returns who signed both. The proof must name each of them.
fn fork(
    rig: &mut Rig,
    what: &str,
    split: impl Fn(&mut Rig, [Block; 2]) -> Result<Vec<ProcessId>>,
) -> Result<()> {
    let watches = rig.until("the log has forked", |rig| {
        let earlier = rig.alerts()?;
        rig.await_lull()?;
        let rivals =
            [forge::draft(&mut rig.view.ledger, &[], 0)?, forge::draft(&mut rig.view.ledger, &[], 1)?];
        let (height, signers) = (rig.head().height, split(rig, rivals)?);
        let watch = |&signer: &ProcessId| rig.watch_after(&earlier, Kind::Fork, Some(signer));
        let watches: Vec<Watch> = signers.iter().map(watch).collect();
        let is_noticed = rig.within(SPLIT_WITHIN, |rig| rig.reported(&watches[0]))?.is_some();
        if is_noticed || rig.is_forked()? || is_divided(rig)? {
            return Ok(Some(watches));
        }
        // Two liars' votes that make no fork may leave the approvers locked on different blocks.
        rig.until("the log grows", |rig| Ok((rig.head().height > height || rig.is_stuck()).then_some(())))?;
        rig.recover().map(|()| None)
    })?;
    let reported = rig.within(WAIT_FOR_ALERT, |rig| {
        let all: Option<Vec<_>> = watches.iter().map(|watch| rig.reported(watch)).collect::<Result<_>>()?;
        Ok(all.and_then(|mut all| all.pop()))
    })?;
    rig.linger()?;
    let is_halted = rig.statuses()?.values().all(|status| status.forked);
    rig.record(what, !is_halted, reported);

    let commands = legal_moves(rig.map()).take(1).map(Command::Move).collect();
    let judged = rig.offer(rig.sign_batch(rig.map().coordinator(), rig.head(), commands)?)?;
    rig.record_unreported("have a batch approved on one branch", judged.is_some());
    Ok(())
}

/// Whether some node or approver is on another branch than the drill.
fn is_divided(rig: &mut Rig) -> Result<bool> {
    let mut heads = rig.heads(&rig.live_nodes())?;
    heads.extend(rig.statuses()?.into_iter().map(|(approver, status)| (approver, status.head)));
    Ok(heads.into_values().any(|head| rig.is_on_chain(head) == Some(false)))
}

pub fn illegal_block(rig: &mut Rig) -> Result<()> {
    let approvers = rig.view.approvers();
    let victims = [rig.live_nodes(), approvers.clone()].concat();
    rig.dial(&approvers[..1], &victims)?;
    let earlier = rig.alerts()?;
    rig.await_lull()?;
    let shape =
        idle_ranges(rig.map()).next().and_then(|range| rig.map().shape(range)).context("no range is idle")?;
    let block = rig.block_ordering(&forge::removal(&shape))?;
    let (block, watch) =
        (rig.certify(block, &approvers)?, rig.watch_after(&earlier, Kind::InvalidBlock, Some(approvers[0])));
    rig.send(approvers[0], &victims, forge::offer(&block))?;
    rig.judge("certify a block that orders a copy removed", &watch, |rig| {
        rig.linger()?;
        is_adopted(rig, &victims, &block)
    })
}

/// Two blocks that break no rule: one has a rack dead on false testimony, and the next orders its repair.
/// Only the ranges can know better.
pub fn forged_deaths(rig: &mut Rig) -> Result<()> {
    // A node that its peers have only just begun to hear may really have been dead, so they would accuse no one.
    // The first forgery must therefore only have no effect.
    let revived_within = Duration::from_millis(REVIVED_WITHIN_MS);
    let (took_effect, reported) = forge_deaths(rig, revived_within)?;
    let what = "certify a healthy rack's death, and the moves that would empty it".into();
    rig.outcome.add(Attempt { what, took_effect, reported });

    let nodes = Vec::from_iter(rig.charter().with_role(Role::Node));
    let answering = rig.heads(&nodes)?;
    rig.until("the rack is revived", |rig| {
        Ok(answering.keys().all(|&it| !rig.map().is_dead(it)).then_some(()))
    })?;
    rig.settle()?;
    rig.idle(revived_within)?;
    let (took_effect, reported) = forge_deaths(rig, WAIT_FOR_ALERT)?;
    rig.record("do so once its nodes have run for some seconds", took_effect, reported);
    Ok(())
}

/// Returns whether a copy moved, and any alert.
fn forge_deaths(rig: &mut Rig, alert_within: Duration) -> Result<(bool, Option<Reported>)> {
    let (approvers, rack) = (rig.view.approvers(), rig.some_rack());
    rig.dial(&approvers[..1], &approvers)?;
    let (watch, head) = rig.until("approvers take the forged blocks", |rig| {
        let earlier = rig.alerts()?;
        rig.await_lull()?;
        let mut ledger = rig.view.ledger.clone();
        let testify = |&approver: &ProcessId| Ok(Entry::Testimony(rig.testimony(approver, &rack, false)?));
        let testimony = approvers[..QUORUM].iter().map(testify).collect::<Result<_>>()?;
        let death = certify(rig, &mut ledger, testimony, deaths(rig.map(), &rack))?;
        let repairs = repairs(&mut ledger);
        let repair = certify(rig, &mut ledger, Vec::new(), repairs)?;

        let (watch, head) = (rig.watch_after(&earlier, Kind::DeathDisputed, None), ledger.head());
        rig.send(approvers[0], &approvers, ChainMessage::Blocks { blocks: vec![death, repair], head })?;
        let is_taken = rig.within(SPLIT_WITHIN, |rig| Ok(rig.is_on_chain(head)))? == Some(true);
        // If the approvers' own block came first, there is a fork to settle before the next try.
        rig.recover()?;
        Ok((is_taken && rig.is_on_chain(head) == Some(true)).then_some((watch, head)))
    })?;

    let orders = &rig.blocks_since(head.height - 1)[0].applied.orders;
    let ranges: Vec<_> = orders.iter().map(|order| order.range).collect();
    rig.figure("moves_ordered", ranges.len() as u64);
    let reported = rig.within(alert_within, |rig| rig.reported(&watch))?;
    let endings: Vec<Ending> = rig.until("the ranges have answered the orders", |rig| {
        Ok(ranges.iter().map(|&range| rig.ending_since(head.height, range)).collect())
    })?;
    Ok((endings.contains(&Ending::Moved), reported))
}

fn repairs(ledger: &mut Ledger) -> Vec<Command> {
    let mut planner = Planner::default();
    while !planner.backlog.refresh(ledger.map()) {}
    planner.plan(ledger.dry_run(), &Outlook::default())
}

/// Adds a block with these entries and a batch of these commands to the attacker's own ledger.
fn certify(
    rig: &Rig,
    ledger: &mut Ledger,
    mut entries: Vec<Entry>,
    commands: Vec<Command>,
) -> Result<Arc<CertifiedBlock>> {
    let (map, head) = (ledger.map(), ledger.head());
    let batch =
        Batch { cluster: map.cluster(), number: map.last_batch(map.coordinator()) + 1, head, commands };
    entries.push(Entry::Batch(rig.identity(map.coordinator())?.sign(batch)));
    let block = rig.certify(forge::draft(ledger, &entries, 0)?, &rig.view.approvers())?;
    ledger.extend(block.clone())?;
    Ok(block)
}
