//! Something that needs attention. `countersign health`, the page, the metrics and the webhook all show one list
//! of these.

use std::cmp::Reverse;

use countersign_types::ProcessId;
use serde::Serialize;

use super::limits::NAMES_LISTED;
use crate::inspect::advice::{Advice, Safety};
use crate::inspect::alerts::Checked;
use crate::output::word;

/// The numbers are exit statuses, as Nagios and its kin read them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    Ok = 0,
    Warning = 1,
    Critical = 2,
    Unknown = 3,
}

impl Health {
    pub fn of(problems: &[Problem]) -> Self {
        let confirmed = problems.iter().filter(|problem| problem.confirmed);
        confirmed.map(|problem| problem.severity).max_by_key(|health| health.urgency()).unwrap_or(Self::Ok)
    }

    /// What is not known may be worse than a warning, but must not hide what is known to be critical.
    fn urgency(self) -> u8 {
        match self {
            Self::Ok => 0,
            Self::Warning => 1,
            Self::Unknown => 2,
            Self::Critical => 3,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Problem {
    pub severity: Health,
    /// Names its entry in the runbook.
    pub code: String,
    pub culprit: Option<String>,
    /// An alert's culprit, whose name another member may have had.
    #[serde(skip)]
    pub member: Option<ProcessId>,
    pub rack: Option<String>,
    /// True of a failure that is going on, and false of an alert, which reports an event.
    pub live: bool,
    /// False if it was open when the cluster was last seen, or is only what silence suggests. It then decides nothing.
    pub confirmed: bool,
    #[serde(flatten)]
    pub advice: Advice,
    /// Other processes' text, one report to a line.
    pub detail: String,
}

/// What a live problem means: its effect, what it implies for data, and what to do.
pub struct Meaning {
    pub severity: Health,
    pub code: &'static str,
    pub effect: &'static str,
    pub data: (Safety, &'static str),
    pub next: &'static str,
}

impl Meaning {
    /// `summary` may hold only our own words, numbers and names from the charter.
    pub fn found(&self, summary: impl Into<String>) -> Problem {
        let Self { severity, code, effect, data: (safety, data), next } = *self;
        let [effect, data, next] = [effect, data, next].map(str::to_owned);
        Problem {
            severity,
            code: code.to_owned(),
            culprit: None,
            member: None,
            rack: None,
            live: true,
            confirmed: true,
            advice: Advice { summary: summary.into(), effect, safety, data, next },
            detail: String::new(),
        }
    }
}

impl Problem {
    pub fn from_alert(alert: &Checked) -> Self {
        // If the evidence does not hold, the culprit is only the approver's word, and may be any text.
        let is_sound = alert.evidence.is_some();
        let is_grave = is_sound && (alert.accusation || alert.advice.safety == Safety::MayBeLost);
        Self {
            severity: if is_grave { Health::Critical } else { Health::Warning },
            code: if is_sound { word(&alert.kind) } else { "false-evidence".to_owned() },
            culprit: alert.culprit.clone().filter(|_| is_sound),
            member: alert.member.filter(|_| is_sound),
            rack: None,
            live: false,
            confirmed: true,
            advice: alert.advice.clone(),
            detail: alert.detail.clone(),
        }
    }

    pub fn with_detail(self, detail: impl Into<String>) -> Self {
        Self { detail: detail.into(), ..self }
    }

    /// Whether both are the same trouble, perhaps with other figures.
    pub fn is_same(&self, other: &Self) -> bool {
        (&self.code, &self.culprit, self.member, &self.rack)
            == (&other.code, &other.culprit, other.member, &other.rack)
    }
}

/// Puts failures that are going on before alerts, and the worst of each first.
pub fn sort(problems: &mut [Problem]) {
    problems.sort_by_key(|problem| Reverse((problem.confirmed, problem.live, problem.severity.urgency())));
}

/// The first few names, if there is any.
pub fn listed<'a>(names: impl IntoIterator<Item = &'a String>) -> Option<String> {
    let names: Vec<_> = names.into_iter().map(String::as_str).collect();
    let (shown, others) = names.split_at(names.len().min(NAMES_LISTED));
    let more = if others.is_empty() { String::new() } else { format!(" and {} more", others.len()) };
    (!shown.is_empty()).then(|| shown.join(", ") + &more)
}

#[test]
fn namesakes_problems_are_not_the_same() {
    let meaning =
        Meaning { severity: Health::Warning, code: "", effect: "", data: (Safety::Safe, ""), next: "" };
    let of = |id| Problem { culprit: Some("n1".into()), member: Some(ProcessId(id)), ..meaning.found("") };
    assert!(of(1).is_same(&of(1)) && !of(1).is_same(&of(2)));
}
