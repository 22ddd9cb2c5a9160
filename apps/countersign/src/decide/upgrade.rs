//! Holds back a new version of the rules, which would stop every process that does not know it.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use countersign_rules::Entry;
use countersign_types::wire::control::{Answer, Question};
use countersign_types::{Charter, ProcessId, Role, RulesVersion};

use super::proposal::charter_in;
use crate::inspect::{Overview, Panel};
use crate::limits::*;

/// Fails if the decisions raise the version of the rules beyond what some process has reported that it knows.
///
/// An epoch is not held back. It may have only one approver to ask, and is drafted with no rules that could stop a program.
pub fn check(panel: &mut Panel, was: &Charter, decisions: &[Entry]) -> Result<()> {
    let amendments = decisions.iter().filter(|decision| !matches!(decision, Entry::Epoch(_)));
    let highest = amendments.filter_map(charter_in).map(|next| next.rules).max();
    let Some(rules) = highest.filter(|&rules| rules > was.rules) else { return Ok(()) };
    let started = Instant::now();
    loop {
        let behind = behind(panel, rules)?;
        if behind.is_empty() {
            return Ok(());
        }
        let has_coordinator = behind.iter().any(|&id| was.role(id) == Some(Role::Coordinator));
        let caveat = ". The last coordinator can be retired only once `draft add` has brought in another";
        ensure!(
            started.elapsed() < GREETED_WITHIN,
            "these have not reported that they know version {rules} of the rules: {}; start each with this release, \
             or retire it{}",
            behind.iter().map(|&id| was.name(id)).collect::<Vec<_>>().join(" "),
            if has_coordinator { caveat } else { "" }
        );
        std::thread::sleep(ASK_EVERY);
    }
}

fn behind(panel: &mut Panel, rules: RulesVersion) -> Result<Vec<ProcessId>> {
    let listed =
        |answer| if let Answer::Members(ids) = answer { Some(BTreeSet::from_iter(ids)) } else { None };
    let lists: Vec<_> =
        panel.ask_all(Question::WithoutRules(rules))?.into_values().filter_map(listed).collect();
    ensure!(
        lists.len() >= ENOUGH_APPROVERS,
        "too few approvers said which programs run; see `countersign status`"
    );
    let is_behind =
        |id: &ProcessId| lists.iter().filter(|list| !list.contains(id)).count() < ENOUGH_APPROVERS;
    let down = down(&Overview::ask(panel)?, panel.charter());
    Ok(panel.charter().serving().map(|(id, _)| id).filter(|id| !down.contains(id) && is_behind(id)).collect())
}

/// A node or an approver that is down is stopped already, and cannot simply be retired. Ranges may be waiting for what
/// the new rules allow.
fn down(overview: &Overview, charter: &Charter) -> BTreeSet<ProcessId> {
    let down = overview.nodes.iter().filter(|node| Duration::from_millis(node.silent_ms) >= GREETED_WITHIN);
    let approvers =
        overview.others.iter().filter(|it| it.role == Role::Approver && !it.live).map(|it| &it.name);
    let down = down.map(|node| &node.name).chain(approvers);
    down.filter_map(|name| charter.by_name(name)).collect()
}

#[test]
fn an_upgrade_passes_over_an_approver_that_is_down_but_no_coordinator() {
    use countersign_types::status::{ProcessStatus, Status};

    let charter = countersign_testbed::genesis(3, 3, 1).charter;
    let process = |(name, role, live): (&str, _, _)| ProcessStatus {
        name: name.into(),
        role,
        live,
        age_ms: None,
        log_height: 0,
        version: None,
        serving: None,
    };
    let others =
        [("a0", Role::Approver, true), ("a1", Role::Approver, false), ("c0", Role::Coordinator, false)];
    let merged = Status { others: others.map(process).into(), ..Status::default() };
    let down = down(&Overview { merged, taken_at_ms: 0, approvers: Vec::new() }, &charter);
    assert_eq!(Vec::from_iter(down.into_iter().map(|id| charter.name(id))), ["a1"]);
}
