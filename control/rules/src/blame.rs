//! Whether a refused command proves its coordinator's guilt. This decides whose turn it is and what is reported,
//! and never whether a command takes effect.
//!
//! A command is *guilty* if it was already illegal at the head that its batch names, and *stale* otherwise. An
//! honest planner tried every command on that very map, and has nothing to fear. The question is put twice:
//!
//! 1. [`judge`] gives the log's verdict, which is the same in every process and so rests on the present map alone.
//!    If nothing that a refusal depends on has changed since that head, the command met the same refusal there.
//!    In any doubt it is stale.
//! 2. An attacker can court that doubt, by aiming at a range that has just changed. So approvers and auditors
//!    [`reconsider`]: they take the map back to that head and judge there, where no doubt is left. This changes no
//!    map and no digest.

use std::collections::BTreeSet;

use countersign_types::{Height, Millis, ProcessId, RangeId, RulesVersion, Signed, codec};

use crate::bounds::{ENDED_HOLD_MS, MAX_REFUSALS_LISTED};
use crate::coordinators::Coordinators;
use crate::edit::{Edit, UndoLog};
use crate::entries::batches;
use crate::layout::Layout;
use crate::placement::Placement;
use crate::refusal::Refusal;
use crate::{Applied, Batch, Command, Dismissal, Entry, Event, Map, Move, Refused, Shares, Verdict};

/// How far the map that a batch is judged on may differ from the one that it was planned on. The batch's own
/// approved commands make no difference, since its planner foresaw them.
struct SinceHead {
    head: Height,
    /// The time by which its planner judged holds.
    planned_ms: Millis,
    same_layout: bool,
    same_map: bool,
    /// The ranges that the batch has been granted a move for.
    moved: BTreeSet<RangeId>,
    /// The nodes that the batch has so far declared dead, with success or without.
    declared: BTreeSet<ProcessId>,
    /// The layout that its planner saw, once that has been needed.
    layout: Option<Layout>,
}

impl SinceHead {
    fn proves_guilt(&mut self, map: &Map, command: &Command, refusal: &Refusal) -> bool {
        use Refusal::*;
        let request = match command {
            // Testimony against the rest of a site may have come since that head.
            Command::DeclareDead(_) if *refusal == SiteDown => return map.height() == self.head,
            Command::Move(_) if *refusal == SiteDown => return false,
            Command::Move(request) => request,
            Command::DeclareDead(named) if *refusal == NoEvidence => {
                return map
                    .state
                    .liveness
                    .record(named.node)
                    .silent_at
                    .is_none_or(|height| height < self.head);
            }
            Command::DeclareDead(_) => return self.same_layout && *refusal != NotActive,
            Command::DeleteRange(_) | Command::CreateRange { .. } | Command::Amend(_) => return true,
        };
        // A hold that it passed over may have ended since.
        let at_head = (self.planned_ms < map.time_ms()
            && matches!(refusal, OutsideWindow | SharedRack | OverCap | OverPairCap | NeedlessSkip))
        .then(|| Placement::check_move(map.shares(), request, self.planned_ms).err());
        let Some(refusal) = at_head.as_ref().map_or(Some(refusal), Option::as_ref) else { return false };
        let same_range = map.ranges.slot(request.range).is_none_or(|range| range.changed_at <= self.head);
        let met_the_same = match refusal {
            NotActive | Leaning => false,
            // Versions only grow, and a version fixes the voters, so these were no different at any head.
            NotOneCopy | FutureVersion { .. } | NotAVoter | AlreadyAVoter | TooFewVoters => true,
            _ if self.moved.contains(&request.range) => true,
            OverCap | OverPairCap | NeedlessSkip | OverBudget | RepairFirst | Drifting => self.same_map,
            UnknownRange(_) | OldVersion { .. } | ChangeUnderWay => same_range,
            _ => same_range && self.same_layout,
        };
        met_the_same || (same_range && self.was_misplaced(map, request))
    }

    /// Judges a move among the nodes that were alive at the batch's head, since a rack's loss is just when an
    /// attacker would name an older one. Only the refusals count that rest on nothing but the range and the layout.
    fn was_misplaced(&mut self, map: &Map, request: &Move) -> bool {
        use Refusal::*;
        let history = &map.state.history;
        if self.same_layout || history.amended_at > self.head {
            return false;
        }
        let was_dead =
            |node| map.is_dead(node) != history.has_flipped(node, self.head) || self.declared.contains(&node);
        let layout = self.layout.get_or_insert_with(|| Layout::new(&map.charter, was_dead));
        matches!(
            Placement::check_move(Shares { layout, ranges: &map.ranges }, request, self.planned_ms),
            Err(WrongCopyCount
                | NoMajority
                | OtherCopyDown
                | FalseCause(_)
                | OutsideWindow
                | SharedRack
                | SharedSite)
        )
    }
}

/// Carries out a batch's legal commands, and gives the log's verdict on the rest.
pub(crate) fn judge(edit: &mut Edit<'_>, signed: &Signed<Batch>) {
    let (coordinator, batch) = (signed.signer, &signed.value);
    let (head, term, history) = (batch.head.height, edit.map.term(), &edit.map.state.history);
    let (same_layout, same_map) = (history.layout_changed_at <= head, history.changed_at <= head);
    let (moved, declared) = Default::default();
    let (depth, now_ms) = ((edit.map.height() - head) as usize, edit.map.time_ms());
    let planned_ms = match history.head(depth + 1) {
        _ if depth == 0 || edit.map.charter.rules < RulesVersion::V6 => now_ms,
        Some((_, head_ms)) => head_ms,
        None => now_ms.saturating_sub(ENDED_HOLD_MS),
    };
    let mut since = SinceHead { head, planned_ms, same_layout, same_map, moved, declared, layout: None };
    let mut verdict = Verdict { coordinator, number: batch.number, ..Verdict::default() };
    let mut wasted_bytes = 0;
    edit.expect_orders(batch.commands.len());

    for (position, command) in (0..).zip(&batch.commands) {
        if matches!(command, Command::DeclareDead(named) if since.declared.insert(named.node)) {
            since.layout = None;
        }
        let Err(refusal) = batches::carry_out(edit, coordinator, command, since.same_map) else {
            if let Command::Move(request) = command {
                since.moved.insert(request.range);
            }
            verdict.approved += 1;
            continue;
        };
        // A drift warning in the middle of the batch is a change that its planner did not foresee. So is a lost race.
        since.same_map &= edit.map.term() == term;
        let guilty = since.proves_guilt(edit.map, command, &refusal);
        since.same_map &= guilty;
        since.same_layout &= guilty || !matches!(command, Command::DeclareDead(_));

        let count = if guilty { &mut verdict.guilty } else { &mut verdict.stale };
        *count += 1;
        if *count as usize <= MAX_REFUSALS_LISTED {
            verdict.refused.push(Refused { position, refusal, guilty });
        }
        wasted_bytes += codec::size(command);
    }
    let wasted_bytes = if verdict.approved == 0 { codec::size(signed) } else { wasted_bytes };
    edit.map.state.coordinators.note_verdict(&verdict, wasted_bytes, edit.map.state.time_ms);
    if verdict.guilty > 0 && coordinator == edit.map.coordinator() {
        edit.dismiss_coordinator(Dismissal::Guilty);
    }
    edit.applied.verdicts.push(verdict);
}

/// The verdict that a batch would have had at the head that it names, which must be the map's own or a
/// remembered one.
pub fn verdict_at_head(log: &mut UndoLog, map: &mut Map, batch: &Signed<Batch>) -> Verdict {
    log.visit(map, batch.value.head.height, |map| {
        let turn = check_turn(&map.state.coordinators, batch);
        let mut edit = Edit::new(map);
        judge(&mut edit, batch);
        let verdict = edit.applied.verdicts.pop().expect("a batch that is judged gets a verdict");
        match turn {
            Err(refusal) if verdict.guilty == 0 && !batch.value.commands.is_empty() => {
                let refused = vec![Refused { position: 0, refusal, guilty: true }];
                Verdict {
                    approved: 0,
                    stale: 0,
                    guilty: verdict.approved + verdict.stale,
                    refused,
                    ..verdict
                }
            }
            _ => verdict,
        }
    })
}

/// Finds the guilty among the commands that the map's last block refused as stale.
pub fn reconsider(log: &mut UndoLog, map: &mut Map, entries: &[Entry], applied: &mut Applied) {
    let batches = entries.iter().filter_map(|e| if let Entry::Batch(batch) = e { Some(batch) } else { None });
    let mut verdicts = std::mem::take(&mut applied.verdicts);
    for (batch, verdict) in batches.zip(&mut verdicts).filter(|(_, verdict)| verdict.stale > 0) {
        let Some(state) = log.state_at(map, batch.value.head.height) else { continue };
        // Only a batch in turn is worth a visit, so no coordinator has the same blocks undone twice.
        if check_turn(&state.coordinators, batch).is_err() {
            verdict.guilty += std::mem::take(&mut verdict.stale);
            verdict.refused.iter_mut().for_each(|refused| refused.guilty = true);
            continue;
        }
        for refused in verdict_at_head(log, map, batch).refused.into_iter().filter(|refused| refused.guilty) {
            let is_granted = is_granted(&batch.value.commands[refused.position as usize], applied);
            convict(verdict, refused, is_granted);
        }
    }
    applied.verdicts = verdicts;
}

/// An honest coordinator plans only at a head where it is active, and where its batch before has a verdict. So a
/// command cannot be repeated under a head from before it was first ordered.
fn check_turn(coordinators: &Coordinators, batch: &Signed<Batch>) -> Result<(), Refusal> {
    let expected = coordinators.last_batch(batch.signer) + 1;
    if coordinators.active() != batch.signer {
        Err(Refusal::NotActive)
    } else if batch.value.number != expected {
        Err(Refusal::WrongBatchNumber { expected })
    } else {
        Ok(())
    }
}

fn is_granted(command: &Command, applied: &Applied) -> bool {
    match command {
        Command::Move(request) => applied
            .orders
            .iter()
            .any(|order| (order.range, order.version) == (request.range, request.version)),
        Command::DeclareDead(life) => applied.events.contains(&Event::Died(life.node)),
        Command::DeleteRange(_) | Command::CreateRange { .. } | Command::Amend(_) => false,
    }
}

/// Takes a command for guilty, if the verdict has it as stale. It may be among those that are only counted.
fn convict(verdict: &mut Verdict, guilty: Refused, is_granted: bool) {
    match verdict.refused.iter_mut().find(|listed| listed.position == guilty.position) {
        Some(listed) if !listed.guilty => *listed = guilty,
        None if !is_granted && (verdict.guilty as usize) < MAX_REFUSALS_LISTED => {
            verdict.refused.push(guilty)
        }
        _ => return,
    }
    (verdict.stale, verdict.guilty) = (verdict.stale.saturating_sub(1), verdict.guilty + 1);
}
