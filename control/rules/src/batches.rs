//! Judging a coordinator's batch, and taking its turn away.
//!
//! A refused command is *guilty* if it was already illegal at the head that its batch names, and *stale*
//! otherwise. The map keeps no old versions of itself to look that up in. It keeps the height at which each
//! thing last changed: if nothing that a refusal rests on has changed since that head, the command met the
//! same refusal there. It also keeps the latest deaths and revivals, since a rack loss is just when an attacker
//! would name an older head. In any doubt a command is stale, so an honest coordinator is never accused.
//! Approvers then settle the doubt for themselves (`past.rs`).

use std::collections::BTreeSet;

use countersign_types::order::{Cause, Order, Task};
use countersign_types::{Height, Millis, ProcessId, RangeId, Role, Signed, codec};

use crate::bounds::{
    HEAD_LIFETIME_MS, MAX_BATCH_BYTES, MAX_BATCH_COMMANDS, MAX_REFUSALS_LISTED, WASTE_BURST_MS,
    WASTE_BYTES_PER_MS,
};
use crate::layout::Layout;
use crate::moves::require;
use crate::{Batch, Command, Dismissal, Event, Map, Move, Refusal, Refused, Stage, Verdict};

/// How far the map that a batch is judged on may differ from the one that it was planned on. The batch's own
/// approved commands make no difference, since its planner foresaw them.
struct Hindsight {
    head: Height,
    same_layout: bool,
    same_map: bool,
    /// The ranges that the batch has been granted a move for.
    moved: BTreeSet<RangeId>,
    /// The nodes that the batch has so far declared dead, with success or without.
    declared: BTreeSet<ProcessId>,
    /// The layout that its planner saw, once that has been needed.
    layout: Option<Layout>,
}

impl Hindsight {
    fn proves_guilt(&self, map: &Map, command: &Command, refusal: &Refusal) -> bool {
        use Refusal::*;
        match (command, refusal) {
            (_, NotActive | Leaning) => false,
            (Command::Move(_), NotOneCopy) => true,
            // Versions only grow, and a version fixes the voters, so these were no different at any head.
            (Command::Move(_), FutureVersion { .. } | NotAVoter | AlreadyAVoter | TooFewVoters) => true,
            (Command::Move(request), _) if self.moved.contains(&request.range) => true,
            (
                Command::Move(_),
                OverCap | OverPairCap | NeedlessSkip | OverBudget | RepairFirst | Drifting,
            ) => self.same_map,
            (Command::Move(request), _) => {
                let range_alone = matches!(refusal, UnknownRange(_) | OldVersion { .. } | ChangeUnderWay);
                self.has_same_range(map, request) && (range_alone || self.same_layout)
            }
            (Command::DeclareDead(life), NoEvidence) => {
                map.state.vitals(life.node).condemned_at.is_none_or(|height| height < self.head)
            }
            (Command::DeclareDead(_), _) => self.same_layout,
            (Command::DeleteRange(_) | Command::CreateRange { .. } | Command::Amend(_), _) => true,
        }
    }

    fn has_same_range(&self, map: &Map, request: &Move) -> bool {
        map.slot(request.range).is_none_or(|range| range.changed_at <= self.head)
    }

    /// Judges a move again among the nodes that were alive at the batch's head. Only the refusals that rest on
    /// nothing but the range and the layout count, since the rest of the map has moved on.
    fn was_misplaced(&mut self, map: &mut Map, command: &Command) -> bool {
        use Refusal::*;
        let Command::Move(request) = command else { return false };
        if self.same_layout || map.state.amended_at > self.head || !self.has_same_range(map, request) {
            return false;
        }
        let was_dead = |node| map.state.was_dead(node, self.head) || self.declared.contains(&node);
        let layout = self.layout.get_or_insert_with(|| Layout::new(&map.charter, was_dead));
        std::mem::swap(&mut map.layout, layout);
        let verdict = map.check_move(request);
        std::mem::swap(&mut map.layout, layout);
        matches!(
            verdict,
            Err(WrongCopyCount | NoMajority | OtherCopyDown | FalseCause(_) | OutsideWindow | SharedRack)
        )
    }

    fn note_command(&mut self, command: &Command) {
        if let Command::DeclareDead(life) = command
            && self.declared.insert(life.node)
        {
            self.layout = None;
        }
    }

    /// After a refusal, later commands no longer meet the map that their planner foresaw.
    fn note_stale(&mut self, command: &Command) {
        self.same_map = false;
        self.same_layout &= !matches!(command, Command::DeclareDead(_));
    }
}

impl Map {
    pub(crate) fn admit_batch(&self, time_ms: Millis, signed: &Signed<Batch>) -> Result<(), Refusal> {
        let batch = &signed.value;
        require(batch.cluster == self.state.cluster, Refusal::OtherCluster)?;
        if batch.commands.len() > MAX_BATCH_COMMANDS || codec::encode(batch).len() > MAX_BATCH_BYTES {
            return Err(Refusal::BatchTooLarge);
        }
        self.check_signer(signed, Role::Coordinator)?;

        // The map learns a block's hash only from the next block, so the hash of its own head is checked
        // when the batch is staged.
        let age = self.state.height.checked_sub(batch.head.height).ok_or(Refusal::UnknownHead)?;
        let named = age.checked_sub(1).map(|back| self.state.recent_heads.iter().rev().nth(back as usize));
        let recent = named
            .is_none_or(|head| head.is_some_and(|head| time_ms.saturating_sub(head.1) <= HEAD_LIFETIME_MS));
        let record = self.state.record(signed.signer);
        require(recent && batch.number >= record.last_batch, Refusal::ReplayedBatch)?;
        require(batch.number != record.last_batch, Refusal::AlreadyLogged)?;
        let expected = record.last_batch + 1;
        if batch.number > expected {
            return Err(Refusal::WrongBatchNumber { expected });
        }
        if named.flatten().is_some_and(|&(hash, _)| hash != batch.head.hash) {
            return Err(Refusal::UnknownHead);
        }
        if record.waste_repaid_ms.saturating_sub(time_ms) > WASTE_BURST_MS {
            return Err(Refusal::OverQuota);
        }
        Ok(())
    }
}

impl Stage<'_> {
    pub(crate) fn judge(&mut self, signed: &Signed<Batch>) {
        let (coordinator, batch) = (signed.signer, &signed.value);
        let (head, term, state) = (batch.head.height, self.map.state.term, &self.map.state);
        let mut hindsight = Hindsight {
            head,
            same_layout: state.layout_changed_at <= head,
            same_map: state.changed_at <= head,
            moved: BTreeSet::new(),
            declared: BTreeSet::new(),
            layout: None,
        };
        let mut verdict = Verdict { coordinator, number: batch.number, ..Verdict::default() };
        let mut wasted_bytes = 0;
        self.expect_orders(batch.commands.len());

        for (position, command) in (0..).zip(&batch.commands) {
            hindsight.note_command(command);
            let Err(refusal) = self.carry_out(coordinator, command, &mut hindsight) else {
                verdict.approved += 1;
                continue;
            };
            // A drift warning in the middle of the batch is a change that its planner did not foresee.
            hindsight.same_map &= self.map.state.term == term;
            let guilty = hindsight.proves_guilt(self.map, command, &refusal)
                || hindsight.was_misplaced(self.map, command);
            if !guilty {
                hindsight.note_stale(command);
            }
            let count = if guilty { &mut verdict.guilty } else { &mut verdict.stale };
            *count += 1;
            if *count as usize <= MAX_REFUSALS_LISTED {
                verdict.refused.push(Refused { position, refusal, guilty });
            }
            wasted_bytes += codec::encode(command).len();
        }
        if verdict.approved == 0 {
            wasted_bytes = codec::encode(signed).len();
        }

        let state = &mut self.map.state;
        let record = state.records.entry(coordinator).or_default();
        record.last_batch = record.last_batch.max(batch.number);
        record.guilty |= verdict.guilty > 0;
        let waste_ms = wasted_bytes as u64 / WASTE_BYTES_PER_MS;
        record.waste_repaid_ms = record.waste_repaid_ms.max(state.time_ms).saturating_add(waste_ms);
        if verdict.guilty > 0 && coordinator == state.coordinator {
            self.dismiss_coordinator(Dismissal::Guilty);
        }
        self.applied.verdicts.push(verdict);
    }

    /// A standby's commands are checked too, so that a harmful one is on record as such.
    fn carry_out(
        &mut self,
        signer: ProcessId,
        command: &Command,
        hindsight: &mut Hindsight,
    ) -> Result<(), Refusal> {
        let is_active = if signer == self.map.state.coordinator { Ok(()) } else { Err(Refusal::NotActive) };
        match command {
            Command::Move(request) => {
                self.find_wounded();
                let approval = self.map.check_move(request)?;
                is_active?;
                if approval.leans {
                    // An honest choice can come to lean when the map changes under it. It is planned again
                    // rather than counted, which keeps the warning free of false alarms.
                    require(hindsight.same_map, Refusal::Leaning)?;
                    self.note_leaning(&request.add);
                }
                hindsight.moved.insert(request.range);
                self.order_move(approval.order);
            }
            Command::DeclareDead(life) => {
                self.map.check_death(*life)?;
                is_active?;
                self.declare_dead(life.node);
            }
            Command::DeleteRange(_) => return Err(Refusal::DeletesRange),
            Command::CreateRange { .. } => return Err(Refusal::CreatesRange),
            Command::Amend(amendment) => {
                self.map.admit_amendment(amendment)?;
                return Err(Refusal::RelayedAmendment);
            }
        }
        Ok(())
    }

    pub(crate) fn order_move(&mut self, order: Order) {
        if let Task::Move { cause: Cause::Balance, .. } = order.task {
            let state = &mut self.map.state;
            state.balance.spend(state.time_ms, self.map.charter.limits.balance_moves_per_minute);
        }
        self.change(order.range, |range| range.activity_mut().order = Some(order.clone()));
        self.applied.orders.push(order);
    }

    /// Passes the turn to the next coordinator with a clean record, or failing that, simply to the next.
    pub(crate) fn dismiss_coordinator(&mut self, why: Dismissal) {
        let state = &mut self.map.state;
        let from = state.coordinator;
        let candidates = self.map.charter.with_role(Role::Coordinator);
        let to =
            candidates.min_by_key(|&id| (id == from, state.record(id).guilty, id < from, id)).unwrap_or(from);
        (state.coordinator, state.term, state.term_began_ms) =
            (to, state.term.wrapping_add(1), state.time_ms);
        self.applied.events.push(Event::Turned { from, to, why });
    }
}
