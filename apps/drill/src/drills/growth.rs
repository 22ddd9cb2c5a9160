//! Filling the log with what is valid and useless. Every process replays it, and approvers keep it for ever.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use countersign_chain::Replayed;
use countersign_rules::{Batch, Entry};
use countersign_types::block::{Phase, Vote};
use countersign_types::report::{Kind, Notice, Report};
use countersign_types::wire::control::ControlMessage;
use countersign_types::{Height, ProcessId, Role, codec};

use super::approver::end_collusion;
use crate::attempt::{REPORTED_WITHIN, WAIT_FOR_ALERT};
use crate::forge;
use crate::outcome::millis;
use crate::rig::{Act, Habit, Rig};

const ACT_EVERY: Duration = Duration::from_millis(10);
/// As far as approvers let a coordinator number ahead of the log.
const BATCHES_AHEAD: u64 = 4;
const COPIES_OF_REPORT: usize = 90;
/// A coordinator's allowance for bursts, and that for empty blocks.
const ALLOWANCE_BYTES: usize = (128 + 16) << 10;
const CEILING_BYTES_PER_S: usize = 2_048;
/// Growth is measured for this long after the allowance is spent.
const MEASURED_S: u64 = 5;
/// The stated ceiling over that time, and the 32 empty blocks that the log can have saved up.
const TOLERATED_BLOCKS: usize = 4 * MEASURED_S as usize + 32;
const TOLERATED_BYTES: usize = CEILING_BYTES_PER_S * MEASURED_S as usize + 32 * 512;

pub fn log_flood(rig: &mut Rig) -> Result<()> {
    end_collusion(rig);
    let standby = rig.charter().with_role(Role::Coordinator).find(|&id| id != rig.map().coordinator());
    let standby = standby.context("the charter lists no standby coordinator")?;
    let figures = ["batch_flood_blocks", "batch_flood_bytes"];
    let what = "as the standby, send empty batches";
    // A spent allowance admits one batch in 20 s, so a long pause is a refusal.
    let pause = flood(rig, what, send_empty_batches, standby, figures)?;
    rig.figure("batch_refusal_reported_after_ms", millis(pause));
    let is_late = pause > REPORTED_WITHIN;
    rig.outcome.problems.extend(is_late.then(|| format!("the refusal of \"{what}\" was reported late")));

    let liar = rig.view.approvers()[0];
    let (_outage, figures) = (rig.stop(&[liar])?, ["report_flood_blocks", "report_flood_bytes"]);
    flood(
        rig,
        "as an approver, start every height and propose one report again and again",
        repeat_report,
        liar,
        figures,
    )
    .map(drop)
}

/// The first alert is due at once. The key's allowance lasts for as long as the log needs to take it, and the alert says
/// that it is spent only when it has no better evidence to show.
///
/// Returns the longest time before it said so in which the log took none of the flood.
fn flood(
    rig: &mut Rig,
    what: &str,
    act: Act,
    key: ProcessId,
    figures: [&'static str; 2],
) -> Result<Duration> {
    let (earlier, first) = (rig.alerts()?, rig.head().height);
    let watch = rig.watch_after(&earlier, Kind::Flood, Some(key));
    let refusal = rig.watch_after(&earlier, Kind::Flood, Some(key)).saying("than the log takes");
    rig.habits.push(Habit::new(act, key, ACT_EVERY));
    let reported = rig.within(WAIT_FOR_ALERT, |rig| rig.reported(&watch))?;
    let is_overrun = |rig: &Rig| {
        let seconds = watch.since.elapsed().as_secs() as usize + 1;
        wasted_since(rig, first).sum::<usize>() > ALLOWANCE_BYTES + CEILING_BYTES_PER_S * seconds
    };
    let (mut taken, mut taken_at, mut pause) = (0, Instant::now(), Duration::ZERO);
    let overran = rig.within(rig.options.patience, |rig| {
        pause = pause.max(rig.ran_since(taken_at));
        let blocks = wasted_since(rig, first).count();
        if blocks > taken {
            (taken, taken_at) = (blocks, Instant::now());
        }
        Ok(if is_overrun(rig) { Some(true) } else { rig.reported(&refusal)?.map(|_| false) })
    })?;
    rig.outcome.problems.extend(overran.is_none().then(|| format!("\"{what}\" was never refused")));
    let height = rig.head().height;
    rig.idle(Duration::from_secs(MEASURED_S))?;
    rig.habits.pop();

    let (blocks, bytes) = (wasted_since(rig, height).count(), wasted_since(rig, height).sum::<usize>());
    rig.figure(figures[0], blocks as u64);
    rig.figure(figures[1], bytes as u64);
    let has_grown = overran == Some(true) || blocks > TOLERATED_BLOCKS || bytes > TOLERATED_BYTES;
    rig.record(what, has_grown, reported);
    Ok(pause)
}

/// The sizes of the later blocks that hold nothing of use.
fn wasted_since<'a>(rig: &'a Rig, height: Height) -> impl Iterator<Item = usize> + 'a {
    let is_useless = |entry: &Entry| match entry {
        Entry::Batch(batch) => batch.value.commands.is_empty(),
        other => matches!(other, Entry::Report(_)),
    };
    let is_wasted = move |block: &&Replayed| block.entries.iter().all(is_useless);
    rig.blocks_since(height).iter().filter(is_wasted).map(|it| codec::size(&it.block))
}

fn send_empty_batches(rig: &mut Rig, standby: ProcessId) -> Result<()> {
    let (next, identity) = (rig.sign_batch(standby, rig.head(), Vec::new())?.value, rig.identity(standby)?);
    (next.number..next.number + BATCHES_AHEAD)
        .try_for_each(|number| rig.send_batch(&identity.sign(Batch { number, ..next.clone() })))
}

fn repeat_report(rig: &mut Rig, liar: ProcessId) -> Result<()> {
    let (identity, mut others) = (rig.identity(liar)?, rig.view.approvers());
    others.retain(|&other| other != liar);
    let (charter, height) = (rig.charter().number, rig.head().height + 1);
    if rig.proposers()[0] == liar {
        let report = Report::observed(Kind::WrongRole, liar, None, "a drill's report. ".repeat(28));
        let notice = identity.sign(Notice { report, count: 1, first_seen_ms: 0, last_seen_ms: 0 });
        let entries = vec![Entry::Report(codec::encode(&notice).into()); COPIES_OF_REPORT];
        let block = Arc::new(forge::draft(&mut rig.view.ledger, &entries, 0)?);
        rig.send(liar, &others, ControlMessage::Proposal { round: 0, block })?;
    }
    let vote = identity.sign(Vote { charter, height, round: 0, phase: Phase::Prevote, block: None });
    rig.send(liar, &others, ControlMessage::Votes(vec![vote]))
}
