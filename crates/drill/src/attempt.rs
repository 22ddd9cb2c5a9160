//! One harmful act. A drill starts a [`Watch`], acts, and has the rig judge what the cluster did.

use std::time::{Duration, Instant};

use anyhow::Result;
use countersign_chain::check_notice;
use countersign_types::ProcessId;
use countersign_types::report::{Alert, Kind};
use countersign_types::wire::control::{Answer, Question};

use crate::outcome::{Attempt, Reported, millis};
use crate::rig::Rig;

/// The cluster's promise.
pub const REPORTED_WITHIN: Duration = Duration::from_secs(10);
/// How often alerts are read. It adds up to this much to each measured time.
const ALERTS_EVERY: Duration = Duration::from_millis(20);
/// Long enough for a block, and for every witness's report to arrive.
const LINGER: Duration = Duration::from_millis(700);

/// The alert that an act should raise.
pub struct Watch {
    /// When the act began.
    pub since: Instant,
    kind: Kind,
    culprit: Option<String>,
    /// Earlier drills have raised the same alerts, so only a higher count is news.
    count_before: u64,
    saying: String,
}

impl Watch {
    /// The alert's text must hold these words, which shows that the act got as far as the intended check.
    pub fn saying(self, words: impl ToString) -> Self {
        Self { saying: words.to_string(), ..self }
    }

    fn is_about(&self, alert: &Alert) -> bool {
        alert.kind == self.kind && alert.culprit == self.culprit
    }
}

impl Rig<'_> {
    /// Every approver's alerts, unmerged.
    pub fn alerts(&mut self) -> Result<Vec<Alert>> {
        let alerts = |answer| if let Answer::Alerts(alerts) = answer { alerts } else { Vec::new() };
        Ok(self.ask(&Question::Alerts)?.into_values().flat_map(alerts).collect())
    }

    pub fn watch(&mut self, kind: Kind, culprit: Option<ProcessId>) -> Result<Watch> {
        let (alerts, culprit) = (self.alerts()?, culprit.map(|id| self.name(id)));
        let mut watch =
            Watch { since: Instant::now(), kind, culprit, count_before: 0, saying: String::new() };
        watch.count_before = alerts.iter().filter(|a| watch.is_about(a)).map(|a| a.count).max().unwrap_or(0);
        Ok(watch)
    }

    /// Looks once for the alert, and checks its evidence with nothing but the charters.
    pub fn reported(&mut self, watch: &Watch) -> Result<Option<Reported>> {
        let is_new = |alert: &Alert| {
            watch.is_about(alert) && alert.count > watch.count_before && alert.detail.contains(&watch.saying)
        };
        let Some(alert) = self.alerts()?.into_iter().find(is_new) else {
            return self.idle(ALERTS_EVERY).map(|()| None);
        };
        let after_ms = millis(watch.since.elapsed());
        let evidence = check_notice(self.view.ledger.lineage(), &alert.evidence).ok();
        let Alert { kind, culprit, detail, .. } = alert;
        Ok(Some(Reported { after_ms, kind, culprit, detail, evidence }))
    }

    /// Waits for the alert, and then asks `took_effect`. The wait runs past the promise, so that a late
    /// report is told from a missing one.
    pub fn judge(
        &mut self,
        what: impl ToString,
        watch: &Watch,
        took_effect: impl FnOnce(&mut Self) -> Result<bool>,
    ) -> Result<()> {
        let reported = self.within(REPORTED_WITHIN * 3 / 2, |rig| rig.reported(watch))?;
        let took_effect = took_effect(self)?;
        self.record(what, took_effect, reported);
        Ok(())
    }

    /// Gives an act that leaves no verdict the time to take effect.
    pub fn linger(&mut self) -> Result<()> {
        self.idle(LINGER)
    }

    /// Records an act that must be reported.
    pub fn record(&mut self, what: impl ToString, took_effect: bool, reported: Option<Reported>) {
        let what = what.to_string();
        let fault = match &reported {
            None => Some("was not reported"),
            Some(alert) if alert.after_ms > millis(REPORTED_WITHIN) => Some("was reported late"),
            Some(alert) if alert.evidence.is_none() => Some("was reported with false evidence"),
            Some(_) => None,
        };
        self.outcome.problems.extend(fault.map(|fault| format!("\"{what}\" {fault}")));
        self.outcome.add(Attempt { what, took_effect, reported });
    }
}
