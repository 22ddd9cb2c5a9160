//! An attacker who holds a node's key, and then an approver's, and has the log take statements that tell it nothing.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use countersign_rules::{Entry, Map};
use countersign_types::order::Statement;
use countersign_types::report::Kind;
use countersign_types::{Height, ProcessId, RangeId, codec};

use super::approver::{end_collusion, others, propose};
use crate::attempt::WAIT_FOR_ALERT;
use crate::coordinator::idle_ranges;
use crate::rig::Rig;

const ACCUSE_EVERY: Duration = Duration::from_millis(11);
const MEASURED: Duration = Duration::from_secs(5);
/// Each of its two accusations is news once.
const TOLERATED_ENTRIES: usize = 2;

/// The node's word against each of two fellows in one range. It is no majority, so it moves nothing.
fn accusations(rig: &Rig, node: ProcessId) -> Result<[Statement; 2]> {
    let of_range = |range| accusations_in(rig.map(), range, node).first_chunk().cloned();
    idle_ranges(rig.map()).find_map(of_range).context("the node holds no copy that it has not yet spoken of")
}

/// The node's words against its fellow voters that would still be news.
pub fn accusations_in(map: &Map, range: RangeId, node: ProcessId) -> Vec<Statement> {
    let version = map.version(range).unwrap_or_default();
    let fellows = map.voters(range).into_iter().filter(|seat| seat.node != node);
    let said = fellows.map(|seat| Statement::Stalled { range, version, seat });
    said.filter(|statement| map.would_count(node, statement)).collect()
}

fn entries_since<'a>(rig: &'a Rig, height: Height) -> impl Iterator<Item = &'a Entry> {
    rig.blocks_since(height).iter().flat_map(|block| &block.entries)
}

pub fn replay_statements(rig: &mut Rig) -> Result<()> {
    end_collusion(rig);
    let (node, approvers, height) = (rig.live_nodes()[0], rig.view.approvers(), rig.head().height);
    rig.dial(&approvers, &approvers)?;
    let times_logged =
        |rig: &Rig, entry: &Entry| entries_since(rig, height).filter(|it| *it == entry).count();
    let mut logged = Vec::new();
    for statement in accusations(rig, node)? {
        let (entry, message) = rig.sign_statements(node, vec![statement])?;
        rig.send(node, &approvers, message.clone())?;
        rig.until("the statement is logged", |rig| Ok((times_logged(rig, &entry) > 0).then_some(())))?;
        logged.push((entry, message));
    }

    let ((first, message), (second, _)) = (&logged[0], &logged[1]);
    let watch = rig.watch(Kind::LateStatement, Some(node))?;
    rig.send(node, &approvers, message.clone())?;
    rig.judge("as a node, send an old statement again", &watch, |rig| {
        rig.linger()?;
        Ok(times_logged(rig, first) > 1)
    })?;

    let earlier = rig.alerts()?;
    rig.await_lull()?;
    let (liar, block) = (rig.proposers()[0], rig.block_holding(second)?);
    let watch = rig.watch_after(&earlier, Kind::InvalidProposal, Some(liar)).saying("replay");
    propose(rig, &[liar], &others(rig, liar), block)?;
    rig.judge("as an approver, propose a node's old statement again", &watch, |rig| {
        rig.linger()?;
        Ok(times_logged(rig, second) > 1)
    })
}

pub fn fickle_node(rig: &mut Rig) -> Result<()> {
    let (node, height, began) = (rig.live_nodes()[0], rig.head().height, Instant::now());
    let (watch, mut reported) = (rig.watch(Kind::Flood, Some(node))?.saying("far more often"), None);
    for (turn, statement) in accusations(rig, node)?.iter().cycle().enumerate() {
        rig.state(node, vec![statement.clone()])?;
        rig.idle(ACCUSE_EVERY)?;
        if reported.is_none() && turn % 20 == 0 {
            reported = rig.reported(&watch)?;
        }
        if began.elapsed() >= if reported.is_some() { MEASURED } else { WAIT_FOR_ALERT } {
            break;
        }
    }
    rig.linger()?;

    let is_accusation = |entry: &&Entry| {
        entry
            .statements()
            .is_some_and(|(signer, said)| signer == node && matches!(said, [Statement::Stalled { .. }]))
    };
    let sizes: Vec<_> = entries_since(rig, height).filter(is_accusation).map(codec::size).collect();
    rig.figure("logged_entries", sizes.len() as u64);
    rig.figure("logged_bytes", sizes.iter().sum::<usize>() as u64);
    let what = "as a node, call first one fellow voter stalled and then the other, 90 times a second";
    rig.record(what, sizes.len() > TOLERATED_ENTRIES, reported);
    Ok(())
}
