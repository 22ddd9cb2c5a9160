//! Saying again what was once valid.

use anyhow::Result;
use countersign_rules::{Batch, Command, Move, Refusal};
use countersign_types::report::Kind;
use countersign_types::{Hash, Identity, Signed};

use crate::coordinator::legal_moves;
use crate::rig::Rig;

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
