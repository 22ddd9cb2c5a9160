//! `countersign alerts`. What any approver shows is shown, and its evidence is checked here.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::Deref;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use countersign_chain::{Finding, Lineage, check_notice, merge_alerts, proven_at};
use countersign_types::block::Succession;
use countersign_types::report::{Alert, Evidence};
use countersign_types::wire::control::{Answer, Question};
use countersign_types::{RangeId, codec};
use serde::Serialize;

use super::advice::Advice;
use super::{Access, Panel};
use crate::export_file::ExportFile;
use crate::output::{date, say, say_json, say_table, word};

const EXPORT_HEADING: &[u8] = b"countersign alerts 1\n";

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// Also save the alerts, with their signed evidence, in this file
    #[arg(long, value_name = "FILE")]
    export: Option<PathBuf>,
    /// Check an exported file with nothing but the charter file, and fail if any evidence is false
    #[arg(long, value_name = "FILE", conflicts_with = "export")]
    verify: Option<PathBuf>,
    #[command(flatten)]
    access: Access,
}

/// An alert as it is shown, with what its evidence was found to be worth.
#[derive(Clone, Debug, Serialize)]
pub struct Checked {
    /// Its evidence is `None` if that does not hold.
    #[serde(flatten)]
    pub alert: Alert<Option<Finding>>,
    pub range: Option<RangeId>,
    /// Who signed the evidence.
    pub witness: String,
    /// For a fork, the approvers who signed both sides.
    pub signers: Vec<String>,
    pub advice: Advice,
}

impl Deref for Checked {
    type Target = Alert<Option<Finding>>;

    fn deref(&self) -> &Self::Target {
        &self.alert
    }
}

impl Checked {
    pub fn new(lineage: &Lineage, alert: &Alert) -> Self {
        let (report, name) = (&alert.evidence.value.report, |id| lineage.newest().name(id).to_owned());
        let signers = match &report.evidence {
            Evidence::Fork(fork) => lineage.verify_fork(fork).unwrap_or_default(),
            _ => Vec::new(),
        };
        let shown = Alert {
            kind: alert.kind,
            accusation: alert.kind.is_accusation(),
            culprit: alert.culprit.clone(),
            count: alert.count,
            first_seen_ms: alert.first_seen_ms,
            last_seen_ms: alert.last_seen_ms,
            detail: report.detail.clone(),
            reporters: alert.reporters.clone(),
            evidence: finding(lineage, alert),
        };
        let (witness, signers) = (name(alert.evidence.signer), signers.into_iter().map(name).collect());
        let advice = match shown.evidence {
            Some(_) => Advice::for_alert(shown.kind, shown.culprit.as_deref()),
            None => Advice::for_false_evidence(),
        };
        Self { alert: shown, range: report.range, witness, signers, advice }
    }
}

/// What the signed notice shows, if it is about the alert's own kind and culprit.
fn finding(lineage: &Lineage, alert: &Alert) -> Option<Finding> {
    let report = &alert.evidence.value.report;
    let culprit = report.culprit.map(|id| lineage.newest().name(id));
    let relevant =
        report.kind == alert.kind && (alert.culprit.is_none() || alert.culprit.as_deref() == culprit);
    check_notice(lineage, &alert.evidence).ok().filter(|_| relevant)
}

/// Every approver's alerts, merged. Each keeps the best evidence that any gave, so a liar cannot spoil it.
pub fn gather(panel: &mut Panel) -> Result<Vec<Alert>> {
    let mut all = Vec::new();
    for answer in panel.ask_all(Question::Alerts)?.into_values() {
        if let Answer::Alerts(alerts) = answer {
            all.extend(alerts);
        }
    }
    let mut offered = BTreeMap::<_, Vec<&Alert>>::new();
    all.iter().for_each(|alert| offered.entry((alert.kind, &alert.culprit)).or_default().push(alert));
    let mut merged = merge_alerts(all.iter().cloned());
    for alert in &mut merged {
        let offered = &offered[&(alert.kind, &alert.culprit)];
        let worth = |this: &&&Alert| {
            let backers = offered
                .iter()
                .filter(|other| other.evidence.value.report == this.evidence.value.report)
                .count();
            (finding(&panel.charters().lineage, this), proven_at(&this.evidence.value.report), backers)
        };
        if let Some(best) = offered.iter().max_by_key(worth) {
            (alert.evidence, alert.detail) =
                (best.evidence.clone(), best.evidence.value.report.detail.clone());
        }
    }
    Ok(merged)
}

pub fn run(args: Args) -> Result<()> {
    let (lineage, alerts) = match &args.verify {
        Some(path) => import(path, args.access.charters()?.lineage)
            .with_context(|| format!("cannot read {}", path.display()))?,
        None => {
            let mut panel = args.access.connect()?;
            let alerts = gather(&mut panel)?;
            (panel.charters().lineage.clone(), alerts)
        }
    };
    if let Some(path) = &args.export {
        let mut bytes = EXPORT_HEADING.to_vec();
        codec::encode_into(&(lineage.successions().collect::<Vec<_>>(), &alerts), &mut bytes);
        ExportFile::write(path, EXPORT_HEADING, &bytes)?;
    }

    let checked: Vec<_> = alerts.iter().map(|alert| Checked::new(&lineage, alert)).collect();
    if args.json {
        say_json(&checked)
    } else {
        show(&checked)
    }
    let false_ones = checked.iter().filter(|alert| alert.evidence.is_none()).count();
    ensure!(args.verify.is_none() || false_ones == 0, "the evidence of {false_ones} alerts does not hold");
    Ok(())
}

fn import(path: &Path, mut lineage: Lineage) -> Result<(Lineage, Vec<Alert>)> {
    let bytes = fs::read(path)?;
    let body = bytes.strip_prefix(EXPORT_HEADING).context("it was not written by `alerts --export`")?;
    let (charters, alerts): (Vec<Succession>, _) = codec::decode(body)?;
    super::extend(&mut lineage, charters)?;
    Ok((lineage, alerts))
}

fn show(alerts: &[Checked]) {
    if alerts.is_empty() {
        return say("no alerts");
    }
    let rows = alerts.iter().map(|alert| {
        [
            if alert.accusation { "ACCUSATION" } else { "notice" }.to_owned(),
            word(&alert.kind),
            alert.culprit.clone().unwrap_or_else(|| alert.signers.join(" ")),
            alert.count.to_string(),
            date(alert.first_seen_ms),
            alert.evidence.map_or("FALSE".to_owned(), |finding| word(&finding)),
            alert.detail.clone(),
        ]
    });
    say_table(["CLASS", "KIND", "CULPRIT", "COUNT", "FIRST SEEN", "EVIDENCE", "DETAIL"], rows);

    // A rack's nodes often raise one kind of alert together, and its advice is given once.
    let mut explained = BTreeSet::new();
    for alert in alerts.iter().filter(|alert| explained.insert(alert.evidence.map(|_| alert.kind))) {
        say(format_args!("\n{}: {}", word(&alert.kind), alert.advice.summary));
        alert.advice.lines().iter().for_each(|line| say(format_args!("  {line}")));
    }
}
