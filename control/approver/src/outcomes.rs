//! What an approver does about each new block: it reports proven guilt, and events that operators must know.

use std::collections::BTreeSet;

use countersign_chain::{Replayed, Touched};
use countersign_rules::{Applied, Batch, Command, Dismissal, Entry, Event, OVERFILL_HOURS, Verdict};
use countersign_types::report::{Evidence, Kind, Report};
use countersign_types::{Bytes, Height, Now, Signed, codec};

use crate::Approver;
use crate::clock::LogClock;

impl Approver {
    pub(crate) fn absorb_blocks(&mut self, now: Now) {
        self.clock = LogClock::new(now, self.chain.map().time_ms());
        match self.chain.take_touched() {
            Touched::Ranges(ranges) => self.backlog.note(&ranges),
            Touched::All => self.backlog.note_all(),
        }
        let replayed = self.chain.take_replayed();
        self.pool.remove_logged(replayed.iter().flat_map(|replayed| &replayed.block.entries));
        for Replayed { block, entries, applied } in &replayed {
            let height = block.seal.header.height;
            self.alerts.acquit(block.seal.header.head());
            self.witness.note_orders(&applied.orders);
            self.absorb_verdicts(now, height, entries, applied);
            applied.events.iter().for_each(|event| self.report_event(now, event));
            for (entry, encoded) in entries.iter().zip(&block.entries) {
                match entry {
                    Entry::Report(notice) => self.absorb_logged_notice(now, notice),
                    entry if crate::queries::is_decision(entry) => self.decisions.note(encoded, height),
                    _ => {}
                }
            }
        }
    }

    fn absorb_verdicts(&mut self, now: Now, height: Height, entries: &[Entry], applied: &Applied) {
        let batches = entries
            .iter()
            .filter_map(|entry| if let Entry::Batch(batch) = entry { Some(batch) } else { None });
        let has_turned = applied.events.iter().any(|event| matches!(event, Event::Turned { .. }));
        for (batch, verdict) in batches.zip(&applied.verdicts) {
            self.settlements.note(now, batch, height);
            self.docket.remove_logged(batch);
            self.report_guilt(now, batch, verdict);
            if verdict.guilty > 0 && !has_turned && self.chain.is_fresh(now) {
                self.witness.convict(batch.signer, self.chain.map());
            }
        }
    }

    pub(crate) fn report_guilt(&mut self, now: Now, batch: &Signed<Batch>, verdict: &Verdict) {
        if verdict.guilty > 0 {
            charges(batch, verdict).into_iter().for_each(|report| self.chain.report(now, report));
        }
    }

    pub(crate) fn report_overfill(&mut self, now: Now) {
        let map = self.chain.map();
        let Some(node) = self.overfill.poll(map) else { return };
        let detail = format!(
            "{} holds {} copies against a share of {}, and has gone {OVERFILL_HOURS} hours without the balance \
             moves that would relieve it",
            map.charter().name(node),
            map.copies_on(node),
            map.share(node, 100),
        );
        let report = Report::observed(Kind::Drift, map.coordinator(), None, detail);
        self.chain.report(now, report);
    }

    fn report_event(&mut self, now: Now, event: &Event) {
        let charter = self.chain.charter();
        let (kind, culprit, range, detail) = match event {
            Event::Turned { from, to, why: Dismissal::Idle } => {
                if self.witness.has_convicted(*from, self.chain.map()) {
                    return tracing::warn!(to = charter.name(*to), "a guilty coordinator has lost its turn");
                }
                let detail = format!("left due work undone; the turn has passed to {}", charter.name(*to));
                (Kind::CoordinatorIdle, Some(*from), None, detail)
            }
            Event::Drift { coordinator, nodes } => {
                let names: Vec<_> = nodes.iter().map(|&node| charter.name(node)).collect();
                let detail =
                    format!("balance is stopped, as copies were steered toward {}", names.join(", "));
                (Kind::Drift, Some(*coordinator), None, detail)
            }
            Event::Rebuilt { old, new, survivor } => {
                let survivor = charter.name(*survivor);
                let detail =
                    format!("range {old} was rebuilt as range {new} from its one copy on {survivor}");
                (Kind::PossibleDataLoss, None, Some(*new), detail)
            }
            Event::Stalled { range, node } => {
                let detail = format!(
                    "most copies of range {range} found it stalled, so that range skips it for a time"
                );
                (Kind::LearnerStalled, Some(*node), Some(*range), detail)
            }
            Event::Died(node) => return tracing::warn!(node = charter.name(*node), "declared dead"),
            Event::Revived(node) => return tracing::info!(node = charter.name(*node), "revived"),
            Event::Amended(number) => return tracing::info!(number, "charter in force"),
            Event::Turned { to, why, .. } => {
                return tracing::warn!(to = charter.name(*to), ?why, "coordinator turned");
            }
            Event::Finished { .. } | Event::Adopted(_) => return,
        };
        self.chain.report(now, Report { kind, culprit, range, detail, evidence: Evidence::Observed });
    }
}

/// One report for each kind of guilt in the verdict, with the signed batch as its evidence.
fn charges(batch: &Signed<Batch>, verdict: &Verdict) -> Vec<Report> {
    let (encoded, mut kinds) = (Bytes::from(codec::encode(batch)), BTreeSet::new());
    let guilty =
        verdict.refused.iter().filter(|refused| refused.guilty && kinds.insert(refused.refusal.kind()));
    let charge = |refused: &countersign_rules::Refused| {
        let range = match batch.value.commands.get(refused.position as usize) {
            Some(Command::Move(request)) => Some(request.range),
            Some(Command::DeleteRange(range)) => Some(*range),
            _ => None,
        };
        let detail = format!(
            "command {} of batch {}{}: {} ({} of its {} commands were illegal at block {})",
            refused.position,
            verdict.number,
            range.map_or_else(String::new, |range| format!(", for range {range}")),
            refused.refusal,
            verdict.guilty,
            batch.value.commands.len(),
            batch.value.head.height,
        );
        let evidence = Evidence::Batch(encoded.clone());
        Report { kind: refused.refusal.kind(), culprit: Some(batch.signer), range, detail, evidence }
    };
    guilty.map(charge).collect()
}
