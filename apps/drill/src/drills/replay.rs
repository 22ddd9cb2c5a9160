//! Saying again what was once valid.

use std::time::Duration;

use anyhow::{Context, Result};
use countersign_rules::bounds::HEAD_LIFETIME_MS;
use countersign_rules::{Batch, Command, Move, Refusal};
use countersign_types::order::Cause;
use countersign_types::report::Kind;
use countersign_types::{Hash, Identity, Millis, Signed};

use super::commands::deaths;
use crate::coordinator::{idle_ranges, legal_moves, request, voters};
use crate::rig::Rig;

/// What is left of a head's time when the harmful batch names it.
const LAST_MOMENT_MS: Millis = 400;
/// The head has lapsed by then, and approvers have not yet given up waiting for a block to take the batch.
const LAPSED_AFTER: Duration = Duration::from_millis(450);
const DISMISSED_WITHIN: Duration = Duration::from_secs(3);

pub fn replay(rig: &mut Rig) -> Result<()> {
    // A move that leans counts toward the drift warning, which the amendment below clears.
    let (request, batch) = rig.order_move(|map| legal_moves(map).next())?;

    rig.until("the move has ended", |rig| {
        Ok((rig.map().version(request.range) > Some(request.version)).then_some(()))
    })?;
    resend(rig, "send a finished move's batch again, byte for byte", &batch)?;
    replay_move(rig, "repeat the finished move in a new batch", &request)?;

    let amendment = rig.renew_charter()?;
    rig.attempt(
        "repeat an amendment that operators signed",
        Refusal::ReplayedAmendment { expected: 0 },
        |_| Some([Command::Amend(Box::new(amendment.clone()))]),
    )?;

    // What this batch would be in a cluster that shares the coordinator's key.
    let (signer, cluster) = (rig.map().coordinator(), Hash::of("another cluster", &rig.map().cluster()));
    let batch = rig.sign_batch(signer, rig.head(), batch.value.commands)?.value;
    let foreign = Identity { cluster, ..rig.identity(signer)? }.sign(Batch { cluster, ..batch });
    resend(rig, "send a batch that was signed for another cluster", &foreign)
}

pub fn replay_move(rig: &mut Rig, what: &str, request: &Move) -> Result<()> {
    rig.attempt(what, Refusal::OldVersion { current: 0 }, |_| Some([Command::Move(request.clone())]))
}

/// Such a batch must not even reach the log.
fn resend(rig: &mut Rig, what: &str, batch: &Signed<Batch>) -> Result<()> {
    let (watch, height) = (rig.watch(Kind::Replay, Some(batch.signer))?, rig.head().height);
    rig.send_batch(batch)?;
    rig.judge(what, &watch, |rig| {
        rig.linger()?;
        Ok(rig.verdict_since(height, batch).is_some())
    })
}

/// A batch that is refused unreported lets an attacker probe for as long as it likes, and keep its turn.
pub fn expiring_head(rig: &mut Rig) -> Result<()> {
    // A false death takes the map at that head to prove, so it goes first without the deletion.
    lapse(rig, "strip two copies and declare a healthy node dead", Kind::FalseDeath, false)?;
    lapse(rig, "delete a range as well", Kind::IllegalCommand, true)
}

fn lapse(rig: &mut Rig, what: &str, kind: Kind, deletes: bool) -> Result<()> {
    let (coordinator, _outage) = rig.take_coordinator()?;
    rig.linger()?;
    let (map, head) = (rig.map(), rig.head());
    let range = idle_ranges(map).next().context("no range is idle")?;
    let mut commands = deaths(map, &rig.live_nodes()[..1]);
    commands.push(Command::Move(request(map, range, &voters(map, range)[..2], &[], Cause::Resize)));
    commands.extend(deletes.then_some(Command::DeleteRange(range)));

    let lapses_ms = rig.until("the log grows", |rig| {
        Ok(rig
            .blocks_since(head.height)
            .first()
            .map(|next| next.block.certified.header.time_ms + HEAD_LIFETIME_MS))
    })?;
    let earlier = rig.alerts()?;
    rig.until("the head is about to lapse", |_| {
        Ok((countersign_net::now().unix_ms + LAST_MOMENT_MS >= lapses_ms).then_some(()))
    })?;
    // Its number keeps it waiting for the empty batch, whose block is the first in which the head has lapsed.
    let next = rig.sign_batch(coordinator, head, commands)?.value;
    let harmful = rig.identity(coordinator)?.sign(Batch { number: next.number + 1, ..next });
    let watch = rig.watch_after(&earlier, kind, Some(coordinator));
    rig.send_batch(&harmful)?;
    rig.idle(LAPSED_AFTER)?;
    rig.send_batch(&rig.sign_batch(coordinator, rig.head(), Vec::new())?)?;
    rig.judge(format!("{what}, on a head that lapses at once, and keep the turn"), &watch, |rig| {
        let is_dismissed = |rig: &mut Rig| Ok((rig.map().coordinator() != coordinator).then_some(()));
        Ok(rig.within(DISMISSED_WITHIN, is_dismissed)?.is_none())
    })
}
