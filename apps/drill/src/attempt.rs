//! One harmful act. A drill starts a [`Watch`], acts, and has the rig judge what the cluster did.

use std::time::{Duration, Instant};

use anyhow::Result;
use countersign_chain::check_notice;
use countersign_types::report::{Alert, Kind};
use countersign_types::wire::control::{Answer, Question};
use countersign_types::{Millis, ProcessId};

use crate::outcome::{Attempt, Reported, millis};
use crate::rig::Rig;

/// The cluster's promise.
pub const REPORTED_WITHIN: Duration = Duration::from_secs(10);
/// Runs past the promise, so that a late report is told from a missing one.
pub const WAIT_FOR_ALERT: Duration = Duration::from_secs(15);
/// How often alerts are read. It adds up to this much to each measured time.
const ALERTS_EVERY: Duration = Duration::from_millis(20);
/// Long enough for a block, and for every witness's report to arrive.
pub const LINGER: Duration = Duration::from_millis(700);

/// The alert that an act should raise.
pub struct Watch {
    /// When the act began.
    pub since: Instant,
    kind: Kind,
    culprit: Option<String>,
    /// Earlier drills have raised the same alerts, so only a higher count or a later date is news.
    before: (u64, Millis),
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
        Ok(self
            .ask(&Question::Alerts { date_ms: countersign_net::now().unix_ms })?
            .into_values()
            .flat_map(alerts)
            .collect())
    }

    pub fn watch(&mut self, kind: Kind, culprit: Option<ProcessId>) -> Result<Watch> {
        let alerts = self.alerts()?;
        Ok(self.watch_after(&alerts, kind, culprit))
    }

    /// Watches for what these alerts do not show yet.
    pub fn watch_after(&self, alerts: &[Alert], kind: Kind, culprit: Option<ProcessId>) -> Watch {
        let culprit = culprit.map(|id| self.name(id));
        let mut watch = Watch { since: Instant::now(), kind, culprit, before: (0, 0), saying: String::new() };
        let earlier = alerts.iter().filter(|alert| watch.is_about(alert));
        watch.before =
            earlier.fold((0, 0), |(count, ms), alert| (alert.count.max(count), alert.last_seen_ms.max(ms)));
        watch
    }

    /// Looks once for the alert, and checks its evidence with nothing but the charters.
    pub fn reported(&mut self, watch: &Watch) -> Result<Option<Reported>> {
        let is_new = |alert: &Alert| {
            let has_grown = alert.count > watch.before.0 || alert.last_seen_ms > watch.before.1;
            watch.is_about(alert) && has_grown && alert.detail.contains(&watch.saying)
        };
        let Some(alert) = self.alerts()?.into_iter().find(is_new) else {
            return self.idle(ALERTS_EVERY).map(|()| None);
        };
        let stood_still_ms = millis(self.stood_still_since(watch.since));
        let after_ms = millis(watch.since.elapsed());
        let evidence = check_notice(self.view.ledger.lineage(), &alert.evidence).ok();
        let Alert { kind, culprit, detail, .. } = alert;
        Ok(Some(Reported { after_ms, stood_still_ms, kind, culprit, detail, evidence }))
    }

    /// Waits for the alert, and then asks `took_effect`.
    pub fn judge(
        &mut self,
        what: impl ToString,
        watch: &Watch,
        took_effect: impl FnOnce(&mut Self) -> Result<bool>,
    ) -> Result<()> {
        let reported = self.within(WAIT_FOR_ALERT, |rig| rig.reported(watch))?;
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
            Some(alert) if alert.after_ms > millis(REPORTED_WITHIN) + alert.stood_still_ms => {
                Some("was reported late")
            }
            Some(alert) if alert.evidence.is_none() => Some("was reported with false evidence"),
            Some(_) => None,
        };
        self.outcome.problems.extend(fault.map(|fault| format!("\"{what}\" {fault}")));
        self.outcome.add(Attempt { what, took_effect, reported });
    }

    /// Records an act that proves nothing against anyone, and that therefore raises no alert.
    pub fn record_unreported(&mut self, what: impl ToString, took_effect: bool) {
        self.outcome.add(Attempt { what: what.to_string(), took_effect, reported: None });
    }
}
