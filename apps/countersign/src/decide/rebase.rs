//! Carrying a proposal over the amendments that have come into force since it was drafted.

use anyhow::{Result, anyhow, ensure};
use countersign_chain::Lineage;
use countersign_rules::Entry;
use countersign_types::Charter;
use countersign_types::charter::{Change, Endorsed};

use super::proposal::charter_in;

/// The decisions as they stand among the `known` charters: those that are in force as they were logged, and the rest as
/// they would be. Fails if another amendment has made one void.
pub fn rebase(decisions: &[Entry], drafted_on: &Charter, known: &Lineage) -> Result<Vec<Entry>> {
    let today = known.newest().number;
    if drafted_on.number > today {
        return Ok(decisions.to_vec());
    }
    let outdated =
        |why: String| anyhow!("the cluster has changed since this was drafted ({why}); draft it again");
    // The charter before the next decision: in the proposal, and in the log.
    let (mut was, mut newest) = (drafted_on, known.newest().clone());
    let (mut rebased, mut has_moved) = (decisions.to_vec(), false);
    for (decision, drafted) in rebased.iter_mut().zip(decisions) {
        let Some(next) = charter_in(drafted) else { continue };
        if let Some(change) = Change::between(was, next)
            && let Entry::Amendment(Endorsed { value, .. }) = decision
        {
            *value = match known.revisions().iter().find(|it| it.change_id() == Some(change.id())) {
                Some(logged) => known.as_of(logged.number()),
                None => change.applied_to(&newest).map_err(|conflict| outdated(conflict.to_string()))?,
            };
            has_moved |= value != next;
        } else {
            let is_open = next.number > today && !has_moved;
            ensure!(is_open || known.holds(next), outdated(format!("charter {today} is in force")));
        }
        if let Some(charter) = charter_in(decision).filter(|it| it.number > newest.number) {
            newest = charter.clone();
        }
        was = next;
    }
    Ok(rebased)
}
