//! How long routers' clients wait, as the approvers have heard it.

use std::collections::BTreeMap;

use countersign_types::Feature;
use countersign_types::spent::Phase;
use countersign_types::wire::control::{Answer, Question};
use countersign_types::wire::waits::{Delay, Waits};

use super::meanings::CLIENTS_WAITING;
use super::problem::Problem;
use crate::inspect::{Needed, Overview, Panel};

/// By router. Only the approvers that have given a status are asked, so that a silent one is not waited for again.
pub fn ask(panel: &mut Panel, overview: &Overview) -> BTreeMap<String, Waits> {
    let charter = panel.charter().clone();
    if !charter.has(Feature::Timing) {
        return BTreeMap::new();
    }
    let approvers = Vec::from_iter(overview.approvers.iter().filter_map(|it| charter.by_name(&it.name)));
    let answers = panel.ask_some(&approvers, Question::Waits).unwrap_or_default();
    let lists = answers.values().filter_map(|it| if let Answer::Waits(all) = it { Some(all) } else { None });
    let needed = Needed::among(approvers.len());
    let merge = |(id, _)| {
        let said = Vec::from_iter(lists.clone().filter_map(|all| all.get(&id)));
        let waits = needed.worst(&said, |it| it.histograms.map(|histogram| histogram.counts))?;
        let delay = needed.worst(&said, |it| it.delay.map(|delay| delay.over_ms))?.delay;
        Some((charter.name(id).to_owned(), Waits { delay, ..waits.clone() }))
    };
    charter.serving().filter_map(merge).collect()
}

pub fn problems(waits: &BTreeMap<String, Waits>) -> impl Iterator<Item = Problem> {
    waits.iter().filter_map(|(name, waits)| {
        let Delay { over_ms, phase } = waits.delay?;
        let place = match phase {
            Phase::Queue => "in its queues",
            Phase::Locks => "for locks",
            Phase::Node => "for their turn at a node",
            Phase::Disk => "for rows from a disk",
            Phase::Sync => "for syncs",
            Phase::Network => "for the network, or for a process to read from it",
            Phase::Copies => "for a second copy",
            Phase::Retries => "for a leader, or for another try",
            Phase::Other => "for a node that does not answer",
        };
        let summary =
            format!("Over 1% of {name}'s requests take over {over_ms} ms. They mostly wait {place}.");
        Some(Problem { culprit: Some(name.clone()), ..CLIENTS_WAITING.found(summary) })
    })
}
