//! `countersign submit`. It takes no approver's word for the outcome: a decision is in force when a certified
//! block holds it. Running it again finishes what an earlier run left undone.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use countersign_chain::Ledger;
use countersign_credentials::units::parse_time;
use countersign_rules::{Entry, Map, Refusal, Waiver, check_operator_merge, check_waiver};
use countersign_types::command::Route;
use countersign_types::order::{Order, Task};
use countersign_types::wire::control::{Answer, Question};
use countersign_types::{Charter, Height, ProcessId, Role, codec};
use serde_json::json;

use super::charter::update_file;
use super::epoch::Beyond;
use super::proposal::{Proposal, charter_in};
use super::rebase::rebase;
use super::review::{Review, has_key};
use super::rotation::cut_off;
use super::{rebuild, retirement, upgrade, waits};
use crate::disputes::settle;
use crate::inspect::{Access, Overview, Panel};
use crate::limits::*;
use crate::output::{note, plain, say, say_json};
use crate::setup::slips::{Allowed, Slip};
use crate::upkeep::can_stop::{await_safety, heard_copies, unfetched_log};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The signed proposal
    proposal: PathBuf,
    /// Give up if it is not in the log after this long
    #[arg(long, value_name = "TIME", default_value = "1m", value_parser = parse_time)]
    within: Duration,
    /// Stop after this step of a proposal that has several, as `review --steps` numbers them
    #[arg(long, value_name = "NUMBER")]
    step: Option<NonZeroUsize>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    allowed: Allowed,
    #[command(flatten)]
    access: Access,
}

pub fn run(Args { proposal: path, within, step, json, allowed, access }: Args) -> Result<()> {
    let mut panel = access.connect()?;
    let (mut proposal, base) = Proposal::load(&path, panel.charters())?;
    check_signed(&mut proposal, &base)?;
    if let Some(settlement) = &proposal.settlement {
        return settle::submit(settlement, &access, &mut panel, within, json);
    }
    let last = step.map_or(proposal.decisions.len(), usize::from);
    let amends = proposal.decisions.iter().take(last).any(|decision| charter_in(decision).is_some());
    let Outcome { in_force, number, height } =
        carry_out(panel, (proposal, base), last, within, &allowed, &access)?;
    if json {
        say_json(&json!({ "in_force": in_force, "charter": number, "log_height": height }));
    } else if in_force {
        say(format_args!("in force by block {height}, under charter {number}"));
    } else {
        say(format_args!(
            "charter {number} is announced, and comes into force once three of its approvers run"
        ));
    }
    if amends {
        note(format_args!(
            "updated {}; a new process needs it, and so does one with a new key or address",
            access.charter_path()?.display()
        ));
    }
    Ok(())
}

/// Puts a proposal's first steps in force, and prints nothing on standard output.
pub(super) fn steps_of(path: &Path, last: usize, within: Duration, access: &Access) -> Result<()> {
    let panel = access.connect()?;
    let loaded = Proposal::load(path, panel.charters())?;
    carry_out(panel, loaded, last, within, &Allowed::default(), access).map(drop)
}

pub(super) fn check_signed(proposal: &mut Proposal, base: &Ledger) -> Result<()> {
    let charter = proposal.charter(base);
    let (signed, needed) = (proposal.signers(&charter)?.len(), charter.operators_needed.into());
    ensure!(signed >= needed, "it has {signed} of {needed} signatures; another operator must `sign` it");
    Ok(())
}

struct Outcome {
    in_force: bool,
    /// Of the newest charter.
    number: u32,
    height: Height,
}

fn carry_out(
    mut panel: Panel,
    (mut proposal, base): (Proposal, Ledger),
    last: usize,
    within: Duration,
    allowed: &Allowed,
    access: &Access,
) -> Result<Outcome> {
    let steps = proposal.decisions.len();
    ensure!(last <= steps, "it has only {steps} steps");
    proposal.decisions.truncate(last);
    check_own_key(&panel, &proposal.decisions)?;

    let was_confirmed = panel.learn_charters()?;
    // An epoch is for when one approver may be all that is left, and operators have signed for the block that it gave.
    let is_epoch = matches!(proposal.decisions[..], [Entry::Epoch(_)]);
    let mut ledger = panel.ledger().or_else(|error| if is_epoch { Ok(base.clone()) } else { Err(error) })?;
    proposal.check_base(&base, &panel.charters().lineage)?;
    let as_they_stand = |ledger: &Ledger| match is_epoch {
        true => Ok(proposal.decisions.clone()),
        false => rebase(&proposal.decisions, base.map().charter(), ledger.lineage()),
    };
    let decisions = as_they_stand(&ledger)?;
    // A process may have gone back to an older program while operators signed.
    upgrade::check(&mut panel, ledger.map().charter(), &decisions)?;
    allowed.check(&rebuild::recheck(access, &mut panel, ledger.map(), &decisions)?)?;
    let is_rebuild = matches!(decisions.last(), Some(Entry::Rebuild(_)));
    let mut done = decisions.iter().take_while(|decision| is_in_force(&ledger, decision)).count();
    if let Some(Entry::Amendment(next)) = decisions.get(done) {
        check_retirements(&mut panel, &decisions[done..=done], is_rebuild, allowed)?;
        waits::outlast_cut_off_nodes(&mut panel, &ledger, &next.value)?;
    }
    let (started, was, first) = (Instant::now(), ledger.map().charter().clone(), done);
    if done == last {
        note("it was in force already");
    }
    while done < last {
        let (decisions, present) = (as_they_stand(&ledger)?, ledger.map().charter().number);
        let (decision, number) = (&decisions[done], done + 1);
        if let Some(next) = charter_in(decision).filter(|_| !is_in_force(&ledger, decision)) {
            if *decision != proposal.decisions[done] {
                let slips = new_slips((&proposal.decisions, &base), (&decisions[done..], &ledger));
                let patience = within.saturating_sub(started.elapsed());
                slips
                    .and_then(|slips| allowed.check(&slips))
                    .and_then(|()| {
                        await_others(&mut panel, &mut ledger, [base.map().charter(), next], patience, allowed)
                    })
                    .context("other amendments have come first")?;
            }
            let follows_a_step = decisions[..done].iter().any(|it| charter_in(it).is_some());
            if follows_a_step {
                // The processes of the step before may not be back yet. They need its charter to start.
                update_file(access, &mut panel)?;
            }
            let begins_a_series = steps > 1
                && done == 0
                && !is_rebuild
                && !allowed.has("outage")
                && cut_off(ledger.map().charter(), next)
                    .iter()
                    .any(|&id| has_key(ledger.map().charter(), id));
            if steps == 1 && !is_epoch && !allowed.has("outage") && !allowed.has("majority") {
                allowed.check(outage(&mut panel, [base.map(), ledger.map()], next)?.as_slice())?;
            }
            let has_waited = await_turn(
                &mut panel,
                &mut ledger,
                next,
                follows_a_step || begins_a_series,
                started + within,
            )
            .with_context(|| format!("step {number} of {steps} must wait"))?;
            if !is_rebuild && matches!(decision, Entry::Amendment(_)) {
                let slip = retirement::await_archive(&mut panel, ledger.map(), next, started + within)?;
                allowed.check(slip.as_slice())?;
                await_earlier_log(&mut panel, ledger.map(), next, started + within, allowed)?;
            }
            if has_waited || done > first {
                check_retirements(&mut panel, &decisions[done..=done], is_rebuild, allowed)?;
            }
        }
        match decision {
            _ if is_in_force(&ledger, decision) => {}
            Entry::Epoch(epoch) => {
                let beyond = Beyond::survey(&mut panel, &base, vec![ledger.clone()]);
                allowed.check(&beyond.check_again(&mut panel, &base, epoch)?)?;
                beyond.hand_over_charters(&mut panel, &base, epoch)?;
                announce(&mut panel, decision)?;
                beyond.drop_rivals(&mut panel, epoch);
            }
            _ => {
                let outcome = log(&mut panel, &mut ledger, decision, || started.elapsed() > within);
                // Another amendment has taken its number.
                if outcome.is_err()
                    && charter_in(decision).is_some()
                    && ledger.map().charter().number > present
                {
                    continue;
                }
                outcome?
            }
        }
        done += 1;
    }

    ensure!(
        was_confirmed || is_epoch || panel.learn_charters()?,
        "only one approver answered, and its log may be one that replaced keys signed; start another, and submit it again"
    );
    let number = update_file(access, &mut panel)?.lineage.newest().number;
    waits::outlast_old_keys(&was, ledger.map().charter());
    if matches!(&proposal.decisions[..], [Entry::Amendment(it)] if it.value == base.map().charter().successor())
    {
        waits::outlast_settlements(&mut panel, ledger.head().height, started + within)?;
    }
    let (height, in_force) = (ledger.head().height, ledger.map().charter().number >= number);
    Ok(Outcome { in_force, number, height })
}

fn check_own_key(panel: &Panel, steps: &[Entry]) -> Result<()> {
    let (asker, today) = (panel.asker(), panel.charter());
    let key = today.member(asker).map(|member| member.key);
    let mut charters =
        steps.iter().enumerate().filter_map(|(before, step)| Some((before, charter_in(step)?)));
    let voiding = charters.find(|(_, next)| key.is_none_or(|key| next.by_key(&key) != Some(asker)));
    let Some((before, next)) = voiding else { return Ok(()) };
    let earlier = steps[..before].iter().rev().find_map(charter_in).unwrap_or(today);
    let added =
        earlier.with_role(Role::Observer).find(|&id| today.role(id).is_none() && next.role(id).is_some());
    let advice = match added {
        Some(id) => format!("submit it with --step {before}, and then with the --key of {}", next.name(id)),
        None => "give another observer's --key, after adding one if need be".into(),
    };
    bail!("it voids the key that you submit it with, so you could not see the outcome; {advice}")
}

/// A rebuild retires only what is lost.
fn check_retirements(panel: &mut Panel, step: &[Entry], is_rebuild: bool, allowed: &Allowed) -> Result<()> {
    let mut slips = if is_rebuild { Vec::new() } else { retirement::slips(panel, step)? };
    // It erases nothing, and a script that has allowed it in `draft` need not do so again.
    slips.retain(|slip| slip.name != "majority");
    allowed.check(&slips)
}

/// Two changes that are each harmless may be a slip together, which no signer has seen.
fn new_slips(signed: (&[Entry], &Ledger), now: (&[Entry], &Ledger)) -> Result<Vec<Slip>> {
    let [signed, now] = [signed, now].map(|(decisions, ledger)| {
        let mut proposal = Proposal::new(ledger, Vec::new(), true);
        proposal.decisions = decisions.to_vec();
        Review::of(&mut proposal, &mut ledger.clone()).map(|review| review.assessment.slips)
    });
    let (signed, mut now) = (signed?, now?);
    now.retain(|slip| signed.iter().all(|seen| seen.name != slip.name));
    Ok(now)
}

/// Other amendments have cut processes off since the draft, and its signers counted on those. So `next` waits until the
/// cluster can spare whoever it stops too.
fn await_others(
    panel: &mut Panel,
    ledger: &mut Ledger,
    [drafted_on, next]: [&Charter; 2],
    patience: Duration,
    allowed: &Allowed,
) -> Result<()> {
    let stopping = stopped_by(ledger.map().charter(), next);
    if stopping.is_empty() || cut_off(drafted_on, ledger.map().charter()).is_empty() || allowed.has("outage")
    {
        return Ok(());
    }
    let reasons = await_safety(panel, ledger, &stopping, patience)?;
    allowed.check(&Vec::from_iter(reasons.into_iter().map(|reason| Slip::new("outage", reason))))
}

/// Counts the ranges that serve now, and would not without the nodes that `next` cuts off. A single step may be urgent, or
/// the way out of an outage. So it is refused soon rather than kept waiting, and only for ranges that it would stop itself.
fn outage(panel: &mut Panel, [drafted_on, map]: [&Map; 2], next: &Charter) -> Result<Option<Slip>> {
    let mut stopping = cut_off(map.charter(), next);
    stopping.retain(|&node| map.load(node).held > 0 && has_key(map.charter(), node));
    let started = Instant::now();
    while !stopping.is_empty() {
        std::thread::sleep(LISTEN_FOR);
        let (listened, overview) = (started.elapsed(), Overview::ask(panel)?);
        let copies = heard_copies(map, &overview, listened, &stopping);
        let stops = |&range: &_| {
            let most = |counts: &dyn Fn(ProcessId) -> bool| map.is_majority(range, counts);
            let stays = |node| !stopping.contains(&node);
            // Void keys, and deaths before the draft, have made the slip `majority` already.
            most(&|node| stays(node) && has_key(next, node) && !drafted_on.is_dead(node))
                && most(&|node| copies.is_ready(node, range))
                && !most(&|node| stays(node) && copies.is_ready(node, range))
        };
        match map.ranges().filter(stops).count() {
            0 => break,
            count if listened >= ALL_HEARD_WITHIN => {
                let reason =
                    format!("{count} ranges would stop, since another of their voters is down or not ready");
                return Ok(Some(Slip::new("outage", reason)));
            }
            _ => {}
        }
    }
    Ok(None)
}

/// A retired approver gives no more blocks, so it stays until the new ones have all that it holds.
fn await_earlier_log(
    panel: &mut Panel,
    map: &Map,
    next: &Charter,
    deadline: Instant,
    allowed: &Allowed,
) -> Result<()> {
    let retired =
        Vec::from_iter(map.charter().with_role(Role::Approver).filter(|&id| next.role(id).is_none()));
    while !retired.is_empty()
        && !allowed.has("history")
        && let Some(reason) = unfetched_log(map, &Overview::ask(panel)?, &retired)
    {
        if Instant::now() > deadline {
            return allowed.check(&[Slip::new("history", reason)]);
        }
        std::thread::sleep(WATCH_EVERY);
    }
    Ok(())
}

fn stopped_by(was: &Charter, next: &Charter) -> Vec<ProcessId> {
    let retired = was.serving().map(|(id, _)| id).filter(|&id| next.role(id).is_none());
    retired.chain(cut_off(was, next)).collect()
}

/// Waits until the nodes that `next` retires have been drained, and in a series of steps, until the cluster can spare
/// whoever it cuts off. Returns whether there was a drain to wait for.
fn await_turn(
    panel: &mut Panel,
    ledger: &mut Ledger,
    next: &Charter,
    is_in_series: bool,
    deadline: Instant,
) -> Result<bool> {
    let (was, mut told_at) = (ledger.map().charter().clone(), None::<Instant>);
    while let nodes @ [_, ..] = &retirement::undrained(ledger.map(), next)[..] {
        let copies: u32 = nodes.iter().map(|&node| ledger.map().load(node).held).sum();
        let left = format!(
            "{copies} copies have yet to leave {}",
            Vec::from_iter(nodes.iter().map(|&it| was.name(it))).join(" ")
        );
        ensure!(
            Instant::now() < deadline,
            "{left}; start any new nodes, and submit it again with a longer --within"
        );
        if told_at.is_none_or(|at| at.elapsed() > PROGRESS_EVERY) {
            told_at = Some(Instant::now());
            note(format_args!("waiting: {left}"));
        }
        std::thread::sleep(WATCH_EVERY);
        panel.catch_up(ledger)?;
    }
    if is_in_series {
        let stopping = stopped_by(&was, next);
        let mut reasons =
            await_safety(panel, ledger, &stopping, deadline.saturating_duration_since(Instant::now()))?;
        if Instant::now() > deadline {
            reasons.push("the time of --within has run out".to_owned());
        }
        ensure!(
            reasons.is_empty(),
            "{}; start the processes that are down, with their new keys if they have any, and submit it again",
            reasons.join("; ")
        );
    }
    Ok(told_at.is_some())
}

fn is_in_force(ledger: &Ledger, decision: &Entry) -> bool {
    let map = ledger.map();
    match decision {
        Entry::Rebuild(rebuild) => rebuild.value.ranges.iter().all(|&(range, _)| map.is_replaced(range)),
        Entry::Waiver(waiver) => {
            let living: Vec<_> =
                waiver.value.nodes.iter().copied().filter(|life| !map.is_dead(life.node)).collect();
            check_waiver(map, &Waiver { nodes: living }) == Err(Refusal::NothingNew)
        }
        Entry::Unpin(unpin) => unpin.value.ranges.iter().all(|&range| !map.is_pinned(range)),
        Entry::Merge(merge) => {
            merge.value.until_ms > map.time_ms()
                && check_operator_merge(map, &merge.value) == Err(Refusal::NothingNew)
        }
        Entry::Split(split) => is_split(map, &split.value.at),
        _ => charter_in(decision).is_some_and(|next| ledger.lineage().holds(next)),
    }
}

fn log(panel: &mut Panel, ledger: &mut Ledger, decision: &Entry, is_late: impl Fn() -> bool) -> Result<()> {
    let mut was_refused = false;
    loop {
        if let Err(refusal) = ledger.map().admit(ledger.map().time_ms(), decision) {
            // Its signatures were enough for the charter that it was drafted on.
            ensure!(refusal != Refusal::Unendorsed, "an amendment has withdrawn it; draft it again");
            bail!("the cluster has changed since this was drafted ({refusal}); draft it again");
        }
        let refusals = offer(panel, decision)?;
        std::thread::sleep(SEND_EVERY);
        if panel.catch_up(ledger)?.iter().any(|block| block.entries.contains(decision)) {
            return Ok(());
        }
        // One approver may lie, and any may be a block behind for a moment.
        let is_refused = refusals.len() >= 2 && ledger.map().admit(ledger.map().time_ms(), decision).is_ok();
        ensure!(!(is_refused && was_refused), "approvers refuse it ({})", refusals.join("; "));
        was_refused = is_refused;
        ensure!(
            !is_late(),
            "it is not in the log yet, though it may still get there; check that `countersign status` hears three \
             approvers, and submit it again"
        );
    }
}

/// Gives a decision to every approver, and returns their refusals.
fn offer(panel: &mut Panel, decision: &Entry) -> Result<Vec<String>> {
    let answers = panel.ask_all(Question::Submit(codec::encode(decision).into()))?;
    let refusal = |(approver, answer)| match answer {
        Answer::Refused(why) => Some(format!("{}: {}", panel.charter().name(approver), plain(&why))),
        _ => None,
    };
    Ok(answers.into_iter().filter_map(refusal).collect())
}

/// An epoch's block must wait for its new approvers, which cannot start without the new charter file.
fn announce(panel: &mut Panel, epoch: &Entry) -> Result<()> {
    let refusals = offer(panel, epoch)?;
    panel.learn_charters()?;
    ensure!(
        charter_in(epoch) == Some(panel.charter()),
        "no approver took the epoch ({}); draft it again",
        refusals.join("; ")
    );
    Ok(())
}

/// Whether a range begins at this key, or has been ordered to.
fn is_split(map: &Map, key: &[u8]) -> bool {
    let range = map.route(Route::At(key));
    let is_it = |order: &Order| matches!(&order.task, Task::Split { at, .. } if **at == *key);
    map.span(range).is_some_and(|span| *span.start == *key) || map.order(range).is_some_and(is_it)
}

#[test]
fn a_split_is_in_force_from_when_it_is_ordered() {
    let mut bed = countersign_testbed::Testbed::new(3, 3, 1);
    let (range, at) = (countersign_types::RangeId(0), b"m"[..].into());
    let split = Entry::Split(bed.endorse(countersign_rules::OperatorSplit { range, version: 0, at }));
    assert!(!is_split(&bed.map, b"m"));
    bed.log(&[split]);
    assert_eq!([b"m", b"n"].map(|at| is_split(&bed.map, at)), [true, false]);
    bed.finish_orders();
    assert!(is_split(&bed.map, b"m"));
}
