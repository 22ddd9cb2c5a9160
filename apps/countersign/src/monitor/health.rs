//! What needs attention. `countersign health`, the page, the metrics and the webhook all use this one judgement.

use std::time::Duration;

use anyhow::Result;
use countersign_credentials::units::parse_time;
use countersign_types::report::Kind;
use countersign_types::status::{NodeState, NodeStatus};
use countersign_types::{Millis, Role};
use serde::Serialize;

use crate::inspect::alerts::{self, Checked};
use crate::inspect::{Access, Overview, Panel};
use crate::output::{plain, say, say_json, word};

const NAMES_LISTED: usize = 8;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    recent: Recent,
    #[command(flatten)]
    access: Access,
}

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Recent {
    /// Alerts are never deleted, so each counts as a problem for this long after its last report
    #[arg(long, value_name = "TIME", default_value = "15m", value_parser = parse_time)]
    alerts_within: Duration,
}

impl Recent {
    pub fn includes(self, alert: &Checked, now_ms: Millis) -> bool {
        Duration::from_millis(now_ms.saturating_sub(alert.last_seen_ms)) < self.alerts_within
    }
}

/// The numbers are exit statuses, as Nagios and its kin read them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    Ok = 0,
    Warning = 1,
    Critical = 2,
    Unknown = 3,
}

impl Health {
    pub fn of(problems: &[Problem]) -> Self {
        problems.iter().map(|problem| problem.severity).max().unwrap_or(Self::Ok)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Problem {
    pub severity: Health,
    /// Names its entry in the runbook.
    pub code: String,
    pub culprit: Option<String>,
    /// Only our own words, numbers and names from the charter, so it is safe to pass on to a chat system.
    pub summary: String,
    /// Another process's text.
    pub detail: String,
}

impl Problem {
    fn new(severity: Health, code: &str, summary: String) -> Self {
        Self { severity, code: code.to_owned(), culprit: None, summary, detail: String::new() }
    }

    pub fn no_answer(error: &anyhow::Error) -> Self {
        let summary = "the approvers cannot be asked, so the cluster's state is not known".to_owned();
        Self { detail: format!("{error:#}"), ..Self::new(Health::Unknown, "no-answer", summary) }
    }

    /// Whether both are the same trouble, perhaps with other figures.
    pub fn is_same(&self, other: &Self) -> bool {
        (&self.code, &self.culprit) == (&other.code, &other.culprit)
    }
}

/// All that the approvers said at one time.
pub struct Reading {
    pub time_ms: Millis,
    pub overview: Overview,
    pub alerts: Vec<Checked>,
}

impl Reading {
    pub fn take(panel: &mut Panel) -> Result<Self> {
        let alerts = alerts::gather(panel)?;
        let alerts = alerts.iter().map(|alert| Checked::new(&panel.charters().lineage, alert)).collect();
        Ok(Self { overview: Overview::ask(panel)?, alerts, time_ms: countersign_net::now().unix_ms })
    }

    /// Worst first.
    pub fn problems(&self, recent: Recent) -> Vec<Problem> {
        let mut problems = conditions(&self.overview);
        let (sound, unsound): (Vec<_>, Vec<_>) =
            self.alerts.iter().partition(|alert| alert.evidence.is_some());
        problems.extend(sound.into_iter().filter(|alert| recent.includes(alert, self.time_ms)).map(alerted));
        if !unsound.is_empty() {
            let summary = format!("alerts from an approver whose evidence does not hold: {}", unsound.len());
            problems.push(Problem::new(Health::Warning, "false-evidence", summary));
        }
        problems.sort_by_key(|problem| std::cmp::Reverse(problem.severity));
        problems
    }
}

fn conditions(overview: &Overview) -> Vec<Problem> {
    use Health::{Critical, Warning};
    let nodes = |wanted: fn(&NodeStatus) -> bool| {
        named(overview.nodes.iter().filter(|node| wanted(node)).map(|node| &node.name))
    };
    let silent = |role| named(overview.others.iter().filter(|p| p.role == role && !p.live).map(|p| &p.name));
    let counted = |count: u64| (count > 0).then(|| format!("{count} of {}", overview.ranges));
    let stated = |applies: bool, then: &str| applies.then(|| then.to_owned());
    let leaderless = overview.ranges.saturating_sub(overview.led()).saturating_sub(overview.without_majority);
    let is_down = |node: &NodeStatus| matches!(node.state, NodeState::Suspect | NodeState::Dead);
    let drifting = overview.nodes.iter().map(|node| &node.name).filter(|name| overview.drift.contains(name));

    let found = [
        (Critical, "no-majority", "ranges that cannot serve", counted(overview.without_majority)),
        (Critical, "log-forked", "the log has forked", stated(overview.forked, "no move starts")),
        (Critical, "no-quorum", "the approvers lack a quorum", stated(!overview.fresh, "no repair starts")),
        (Critical, "nodes-full", "nodes that accept only deletes", nodes(|node| node.stats.disk_full)),
        (Warning, "short-of-copies", "ranges short of healthy copies", counted(overview.under_replicated)),
        (Warning, "short-of-racks", "ranges with two copies in one rack", counted(overview.short_of_racks)),
        (Warning, "no-leader", "ranges between leaders", counted(leaderless)),
        (Warning, "nodes-down", "nodes down", nodes(is_down)),
        (Warning, "approvers-down", "approvers down", silent(Role::Approver)),
        (Warning, "coordinators-down", "coordinators down", silent(Role::Coordinator)),
        (Warning, "routers-down", "routers down", silent(Role::Router)),
        (Warning, "drifting", "copies are drifting toward", named(drifting)),
        (Warning, "old-rules", "the cluster follows old rules", overview.old_rules()),
    ];
    let found = found.into_iter().filter_map(|(severity, code, what, which)| {
        Some(Problem::new(severity, code, format!("{what}: {}", which?)))
    });
    let blocked = (!overview.blocked.is_empty()).then(|| Problem {
        detail: overview.blocked.join("; "),
        ..Problem::new(Warning, "repair-blocked", "repair cannot go on".to_owned())
    });
    found.chain(blocked).collect()
}

/// The evidence holds, so the culprit's name is the charter's.
fn alerted(alert: &Checked) -> Problem {
    let is_grave = alert.accusation || alert.kind == Kind::PossibleDataLoss;
    let (code, class) = (word(&alert.kind), if alert.accusation { "accusation" } else { "notice" });
    let about = alert.culprit.as_ref().map(|culprit| format!(" about {culprit}")).unwrap_or_default();
    Problem {
        severity: if is_grave { Health::Critical } else { Health::Warning },
        summary: format!("{class}{about}: {code}"),
        code,
        culprit: alert.culprit.clone(),
        detail: alert.detail.clone(),
    }
}

fn named<'a>(names: impl Iterator<Item = &'a String>) -> Option<String> {
    let names: Vec<_> = names.map(String::as_str).collect();
    let (listed, others) = names.split_at(names.len().min(NAMES_LISTED));
    let more = if others.is_empty() { String::new() } else { format!(" and {} more", others.len()) };
    (!listed.is_empty()).then(|| listed.join(" ") + &more)
}

pub fn run(Args { json, recent, access }: Args) -> Result<()> {
    let problems = match access.connect().and_then(|mut panel| Reading::take(&mut panel)) {
        Ok(reading) => reading.problems(recent),
        Err(error) => vec![Problem::no_answer(&error)],
    };
    let health = Health::of(&problems);
    if json {
        say_json(&serde_json::json!({ "health": health, "problems": problems }));
    } else {
        say(word(&health));
        for Problem { severity, code, summary, detail, .. } in &problems {
            let detail = if detail.is_empty() { String::new() } else { format!(" ({})", plain(detail)) };
            say(format_args!("{:<9} {code:<18} {summary}{detail}", word(severity)));
        }
    }
    std::process::exit(health as i32)
}
