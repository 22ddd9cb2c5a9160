//! The reports that verdicts, events and the state of the map call for.

use std::collections::BTreeSet;

use countersign_rules::{
    Batch, Command, Dismissal, Event, Map, OVERFILL_HOURS, Overfill, Pairing, Refusal, Refused, Verdict,
};
use countersign_types::order::Order;
use countersign_types::report::{Evidence, Kind, Report};
use countersign_types::{Bytes, Charter, ProcessId, Signed, codec};

pub fn of_overfill(overfill: &mut Overfill, map: &Map) -> Option<Report> {
    let node = overfill.poll(map)?;
    let detail = format!(
        "{} holds {} copies against a share of {}, and has gone {OVERFILL_HOURS} hours without the balance \
             moves that would relieve it",
        map.charter().name(node),
        map.copies_on(node),
        map.shares().share(node, 100),
    );
    Some(Report::observed(Kind::Drift, map.coordinator(), None, detail))
}

pub fn of_pairing(pairing: &mut Pairing, map: &Map, orders: &[Order]) -> Option<Report> {
    let names: Vec<_> = pairing.note(map, orders)?.into_iter().map(|node| map.charter().name(node)).collect();
    let detail =
        format!("balance moves put far more ranges than chance would on two of {}", names.join(", "));
    Some(Report::observed(Kind::Drift, map.coordinator(), None, detail))
}

/// `has_convicted` says whether this approver testified against a coordinator for guilt, which has its own report.
pub fn of_event(
    event: &Event,
    charter: &Charter,
    has_convicted: impl Fn(ProcessId) -> bool,
) -> Option<Report> {
    let (kind, culprit, range, detail) = match event {
        Event::Turned { from, to, why: Dismissal::Idle } => {
            if has_convicted(*from) {
                tracing::warn!(to = charter.name(*to), "a guilty coordinator has lost its turn");
                return None;
            }
            let detail = format!("left due work undone; the turn has passed to {}", charter.name(*to));
            (Kind::CoordinatorIdle, Some(*from), None, detail)
        }
        Event::Drift { coordinator, nodes } => {
            let names: Vec<_> = nodes.iter().map(|&node| charter.name(node)).collect();
            let detail = format!("balance is stopped, as copies were steered toward {}", names.join(", "));
            (Kind::Drift, Some(*coordinator), None, detail)
        }
        Event::Rebuilt { old, new, survivor } => {
            let survivor = charter.name(*survivor);
            let detail = format!("range {old} was rebuilt as range {new} from its one copy on {survivor}");
            (Kind::PossibleDataLoss, None, Some(*new), detail)
        }
        Event::Stalled { range, node } => {
            let detail =
                format!("most copies of range {range} found it stalled, so that range skips it for a time");
            (Kind::LearnerStalled, Some(*node), Some(*range), detail)
        }
        _ => {
            log(event, charter);
            return None;
        }
    };
    Some(Report { kind, culprit, range, detail, evidence: Evidence::Observed })
}

fn log(event: &Event, charter: &Charter) {
    match event {
        Event::Died(node) => tracing::warn!(node = charter.name(*node), "declared dead"),
        Event::Revived(node) => tracing::info!(node = charter.name(*node), "revived"),
        Event::Amended(number) => tracing::info!(number, "charter in force"),
        Event::Turned { to, why, .. } => tracing::warn!(to = charter.name(*to), ?why, "coordinator turned"),
        _ => {}
    }
}

/// The guilt that needs no map to show: commands that are granted at no head.
pub fn at_any_head(batch: &Signed<Batch>) -> Verdict {
    let forbidden = |(position, command): (u32, &Command)| {
        let refusal = match command {
            Command::DeleteRange(_) => Refusal::DeletesRange,
            Command::CreateRange { .. } => Refusal::CreatesRange,
            Command::Amend(_) => Refusal::RelayedAmendment,
            Command::Move(request) if request.add.len() > 1 || request.remove.len() > 1 => {
                Refusal::NotOneCopy
            }
            Command::Move(_) | Command::DeclareDead(_) => return None,
        };
        Some(Refused { position, refusal, guilty: true })
    };
    let refused: Vec<_> = (0..).zip(&batch.value.commands).filter_map(forbidden).collect();
    Verdict { number: batch.value.number, guilty: refused.len() as u32, refused, ..Verdict::default() }
}

/// One report for each kind of guilt in the verdict, with the signed batch as its evidence.
pub fn of_verdict(batch: &Signed<Batch>, verdict: &Verdict) -> Vec<Report> {
    if verdict.guilty == 0 {
        return Vec::new();
    }
    let (encoded, mut kinds) = (Bytes::from(codec::encode(batch)), BTreeSet::new());
    let guilty =
        verdict.refused.iter().filter(|refused| refused.guilty && kinds.insert(refused.refusal.kind()));
    let charge = |refused: &Refused| {
        let range = match batch.value.commands.get(refused.position as usize) {
            Some(Command::Move(request)) => Some(request.range),
            Some(Command::DeleteRange(range)) => Some(*range),
            _ => None,
        };
        let detail = format!(
            "command {} of batch {}{}: {} ({} of its {} commands were illegal at block {}, on which it was planned)",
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
