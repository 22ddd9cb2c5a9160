//! The leader's part in a dispute: it logs the rows, refuses the commands that depend on them, keeps telling
//! operators, and logs their settlement.

use std::sync::Arc;

use countersign_kv as kv;
use countersign_raft::{Environment, Index};
use countersign_types::Millis;
use countersign_types::charter::Endorsed;
use countersign_types::command::Command;
use countersign_types::dispute::{Dispute, DisputeStep, MAX_DISPUTES, Settlement};
use countersign_types::report::Kind;
use countersign_types::sessions::Floors;
use countersign_types::wire::client::Outcome;
use countersign_types::wire::replica::{Action as Entered, Cursor};

use super::search::Found;
use crate::action::Actions;
use crate::env::Env;
use crate::limits::*;
use crate::range::payload::Payload;
use crate::range::state::State;
use crate::range::{check, disputed};
use crate::work::scheduler::Duty;

#[derive(Default)]
pub struct Disputes {
    /// Rows that differ, and are not on the range's list yet. They are refused already, so that they stand still.
    suspects: Vec<Cursor>,
    suspected_at: Index,
    /// Its latest entry about disputes.
    logged: Index,
    /// The settlement that it logs once that entry is applied, and when it was last asked to.
    asked: Option<Box<(Endorsed<Settlement>, Millis)>>,
    report_at: Millis,
    reports: usize,
}

impl Disputes {
    pub fn is_any(&self, copy: &State) -> bool {
        !self.suspects.is_empty() || !copy.summary.disputes.is_empty()
    }

    pub fn refusal(&self, copy: &State, command: &Command) -> Option<Outcome> {
        let mut rows = copy.summary.disputes.iter().map(|dispute| &dispute.row).chain(&self.suspects);
        let row = rows.find(|row| kv::depends_on(command, row.space, &row.key))?;
        Some(Outcome::Disputed(kv::describe_row(row.space, &row.key)))
    }

    /// A row that is written to may come right by itself. So it is first refused, and is disputed if it differs again.
    pub fn open(
        &mut self,
        copy: &mut State,
        Found { at, mut rows, ceilings, resolved_below }: Found,
        env: &Env,
        out: &mut Actions,
    ) {
        // A comparison from before its latest entry may be about rows that have since been settled.
        if self.logged > at || !copy.may_log_upkeep(env) {
            return;
        }
        let open = &copy.summary.disputes;
        rows.retain(|row| {
            disputed::is_within(&copy.shape().span, row) && open.iter().all(|it| it.row != *row)
        });
        rows.truncate(MAX_DISPUTES.saturating_sub(open.len()));
        let still = rows.iter().filter(|row| at >= self.suspected_at && self.suspects.contains(row));
        let opened = Vec::from_iter(still.cloned());
        if !opened.is_empty() {
            self.log(copy, DisputeStep::Begin(opened), out);
        } else if rows.is_empty() && ceilings != Floors::default() {
            out.report(check::difference(copy, "repeated writes, whose replies they now forget"));
            self.log(copy, DisputeStep::Forget(disputed::forgettable(ceilings, env)), out);
            if resolved_below > 0 {
                self.log(copy, DisputeStep::StopBelow(resolved_below.min(disputed::highest_floor(env))), out);
            }
        }
        (self.suspects, self.suspected_at) = (rows, copy.raft.log().last().index);
        out.need(Duty::TickLater);
    }

    /// The caller has checked the settlement. No entry can be taken back, so an empty one first shows that the range can
    /// commit. Otherwise the settlement could lie in this log until long after operators had given it up.
    pub fn settle(
        &mut self,
        copy: &mut State,
        settlement: &Endorsed<Settlement>,
        env: &Env,
        out: &mut Actions,
    ) {
        if settlement.value.rulings.iter().any(|(dispute, _)| copy.summary.disputes.contains(dispute)) {
            self.asked = Some(Box::new((settlement.clone(), env.now())));
            if self.logged <= copy.applied() && copy.may_log_upkeep(env) {
                self.log(copy, DisputeStep::Begin(Vec::new()), out);
            }
        }
    }

    fn log_settlement(&mut self, copy: &mut State, env: &Env, out: &mut Actions) {
        let Some(asked) = self.asked.take_if(|_| self.logged <= copy.applied()) else { return };
        let (settlement, asked_at) = *asked;
        let rulings = settlement.value.rulings.iter();
        let mut decided = rulings.map(|(dispute, _)| dispute).filter(|it| copy.summary.disputes.contains(it));
        let Some(Dispute { row, .. }) = decided.next() else { return };
        if env.now() - asked_at < SETTLE_WITHIN_MS
            && !env.chain.charter().voids_drafts_on(settlement.value.charter)
            && copy.may_log_upkeep(env)
        {
            let (count, first) = (1 + decided.count(), kv::describe_row(row.space, &row.key));
            let detail =
                format!("operators have decided what disputed rows hold: {count}, the first being {first}");
            out.report(copy.report(Kind::DisputeSettled, None, detail));
            self.log(copy, DisputeStep::Settle(settlement), out);
        }
    }

    fn log(&mut self, copy: &mut State, step: DisputeStep, out: &mut Actions) {
        (self.logged, _) = copy.propose(&Entered::Dispute(Arc::new(step)), out);
    }

    /// Its latest entry about disputes has been applied.
    pub fn note_applied(&mut self, copy: &mut State, env: &Env, out: &mut Actions) {
        self.log_settlement(copy, env, out);
        self.report_at = 0;
        self.tick(copy, false, env, out);
    }

    pub fn tick(&mut self, copy: &State, is_suspicious: bool, env: &Env, out: &mut Actions) {
        if !is_suspicious && self.logged <= copy.applied() {
            self.suspects.clear();
        }
        let open = &copy.summary.disputes;
        if !open.is_empty() && env.now() >= self.report_at {
            // An alert shows only its latest report, so the rows take turns.
            let Dispute { row, .. } = &open[self.reports % open.len()];
            (self.report_at, self.reports) = (env.now() + DISPUTED_RECHECK_MS, self.reports + 1);
            let detail = format!("its copies differ at {}", kv::describe_row(row.space, &row.key));
            out.report(copy.report(Kind::CopiesDisputed, None, detail));
        }
        if self.is_any(copy) {
            out.need(Duty::TickLater);
        }
    }
}

/// Whether the copy's log has a settlement that it has yet to apply.
pub fn is_settling(copy: &State) -> bool {
    let settles = |action: &Entered<_>| matches!(action, Entered::Dispute(it) if matches!(**it, DisputeStep::Settle(_)));
    !copy.summary.disputes.is_empty()
        && copy
            .payloads_after(copy.applied().max(copy.raft.log().base().index))
            .any(|it| matches!(it, Some(Payload::Other(action)) if settles(&action)))
}
