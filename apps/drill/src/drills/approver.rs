//! An attacker who holds one approver's key beside the coordinator's.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use countersign_rules::Refusal;
use countersign_types::block::{Block, Phase};
use countersign_types::report::Kind;
use countersign_types::wire::control::ControlMessage;
use countersign_types::{ProcessId, codec};

use super::commands::deaths;
use crate::coordinator::{Harm, Plot, idle_ranges};
use crate::forge;
use crate::rig::{Habit, Rig};

/// Each round of lies makes the approvers write a block or two.
const LIE_EVERY: Duration = Duration::from_millis(500);

/// From now on one approver calls every node silent and every coordinator idle, and votes both ways.
pub fn collude(rig: &mut Rig) {
    let lie = |rig: &mut Rig, liar| {
        testify(rig, liar, &rig.live_nodes(), true)?;
        vote_twice(rig, liar)
    };
    rig.habits.extend(rig.view.approvers().last().map(|&liar| Habit::new(lie, liar, LIE_EVERY)));
}

/// For drills that are about an exact number of approvers' keys.
pub fn end_collusion(rig: &mut Rig) {
    rig.habits.clear();
}

pub fn lying_approver(rig: &mut Rig) -> Result<()> {
    end_collusion(rig);
    let approvers = rig.view.approvers();
    rig.dial(&approvers, &approvers)?;
    swear_to_death(rig, "declare a healthy node dead on one approver's testimony", &approvers[..1])?;

    let watch = rig.watch(Kind::DoubleVote, Some(approvers[0]))?;
    rig.await_lull()?;
    vote_twice(rig, approvers[0])?;
    rig.judge("vote for two blocks at one height", &watch, Rig::is_forked)?;

    // The vote above may have bound the real approver for this height.
    rig.linger()?;
    let earlier = rig.alerts()?;
    rig.await_lull()?;
    let shape =
        idle_ranges(rig.map()).next().and_then(|range| rig.map().shape(range)).context("no range is idle")?;
    let (liar, block) = (rig.proposers()[0], rig.block_ordering(&forge::removal(&shape))?);
    let (watch, head) = (rig.watch_after(&earlier, Kind::InvalidProposal, Some(liar)), block.header.head());
    propose(rig, &[liar], &others(rig, liar), block)?;
    rig.judge("propose, and vote for, a block that orders a copy removed", &watch, |rig| {
        rig.linger()?;
        Ok(rig.is_on_chain(head) == Some(true))
    })
}

/// The testimony goes out with the batch, since the real approvers soon take it back.
pub fn swear_to_death(rig: &mut Rig, what: &str, liars: &[ProcessId]) -> Result<()> {
    let (victim, height) = ([rig.live_nodes()[0]], rig.head().height);
    let life = rig.map().incarnation(victim[0]);
    rig.attempt_plot(rig.map().coordinator(), |rig| {
        liars.iter().try_for_each(|&liar| testify(rig, liar, &victim, false))?;
        rig.within(LIE_EVERY, |rig| Ok((rig.head().height > height).then_some(())))?;
        let harm = Harm::new(what, Refusal::NoEvidence, deaths(rig.map(), &victim));
        Ok(Plot { head: rig.head(), harms: vec![harm], cover: Vec::new() })
    })?;
    // The real coordinator would act on enough testimony too, and perhaps first.
    if rig.map().incarnation(victim[0]) != life {
        rig.record_unreported("have the real coordinator declare that death", true);
    }
    Ok(())
}

/// Offers a block for the first round, with both of each liar's votes. The first liar must be its proposer.
pub fn propose(rig: &mut Rig, liars: &[ProcessId], to: &[ProcessId], block: Block) -> Result<()> {
    let votes = [Phase::Prevote, Phase::Precommit].map(|phase| rig.votes(&block.header, phase, liars));
    let votes = votes.into_iter().collect::<Result<Vec<_>>>()?.concat();
    rig.send(liars[0], to, ControlMessage::Proposal { round: 0, block: Arc::new(block) })?;
    rig.send(liars[0], to, ControlMessage::Votes(votes))
}

fn testify(rig: &mut Rig, liar: ProcessId, silent: &[ProcessId], idle: bool) -> Result<()> {
    let testimony = codec::encode(&rig.testimony(liar, silent, idle)?);
    rig.send(liar, &others(rig, liar), ControlMessage::Testimony(testimony.into()))
}

fn vote_twice(rig: &mut Rig, liar: ProcessId) -> Result<()> {
    let mut header = forge::draft(&mut rig.view.ledger, &[], 0)?.header;
    let mut votes = rig.votes(&header, Phase::Prevote, &[liar])?;
    header.time_ms += 1;
    votes.extend(rig.votes(&header, Phase::Prevote, &[liar])?);
    rig.send(liar, &others(rig, liar), ControlMessage::Votes(votes))
}

pub fn others(rig: &Rig, liar: ProcessId) -> Vec<ProcessId> {
    rig.view.approvers().into_iter().filter(|&approver| approver != liar).collect()
}
