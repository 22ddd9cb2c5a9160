//! Showing processes a log that is not the cluster's, with fewer keys than a certificate needs.

use std::sync::Arc;

use anyhow::Result;
use countersign_types::ProcessId;
use countersign_types::block::{Block, CertifiedBlock};
use countersign_types::report::Kind;

use crate::forge;
use crate::rig::Rig;

pub fn forked_log(rig: &mut Rig) -> Result<()> {
    let (coordinator, approvers, nodes) = (rig.map().coordinator(), rig.view.approvers(), rig.live_nodes());
    let (first, second) = (approvers[0], approvers[1]);

    let next = forge::marked(&mut rig.view.ledger, 0)?;
    let what = "show a node a next block that one approver signed three times";
    show(rig, what, first, nodes[0], &rig.certify(next, &[first; 3])?)?;

    let next = forge::marked(&mut rig.view.ledger, 1)?;
    let what = "show another node a next block that two approvers and the coordinator signed";
    show(rig, what, second, nodes[1], &rig.certify(next, &[first, second, coordinator])?)?;

    let what = "show an approver a rival of its newest block that the coordinator signed";
    show(rig, what, coordinator, approvers[2], &rig.certify(rival(rig), &[coordinator])?)
}

/// A block that could have been in place of the newest.
fn rival(rig: &Rig) -> Block {
    let newest = &rig.view.history.last().expect("a settled cluster has a block").block;
    let mut header = newest.certified.header.clone();
    header.time_ms += 1;
    Block { header, entries: newest.entries.clone() }
}

/// It takes effect if the victim adopts the block, or takes it for proof of a fork and so stops all moves.
pub fn show(
    rig: &mut Rig,
    what: &str,
    from: ProcessId,
    victim: ProcessId,
    block: &Arc<CertifiedBlock>,
) -> Result<()> {
    let watch = rig.watch(Kind::UncertifiedChain, Some(from))?.saying("without a valid certificate");
    rig.send(from, &[victim], forge::offer(block))?;
    rig.judge(what, &watch, |rig| Ok(is_adopted(rig, &[victim], block)? || rig.is_forked()?))
}

/// Whether the block is the head of one of these processes, or has entered the log.
pub fn is_adopted(rig: &mut Rig, victims: &[ProcessId], block: &CertifiedBlock) -> Result<bool> {
    let (forged, mut nodes) = (forge::head_of(block), rig.live_nodes());
    nodes.retain(|node| victims.contains(node));
    Ok(rig.heads(&nodes)?.values().any(|&head| head == forged) || rig.is_on_chain(forged) == Some(true))
}
