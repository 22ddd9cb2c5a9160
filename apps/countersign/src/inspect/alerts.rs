//! `countersign alerts`. What any approver shows is shown, and its evidence is checked here.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::Deref;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use countersign_chain::{Finding, Lineage, check_notice, proven_at, rests_on_replaced_keys};
use countersign_types::block::Succession;
use countersign_types::report::{Alert, Evidence, Kind, Notice};
use countersign_types::wire::control::{Answer, Question};
use countersign_types::{ProcessId, RangeId, Role, codec};
use serde::Serialize;

use super::Needed;
use super::advice::{Advice, Safety};
use super::{Access, Panel};
use crate::export_file::ExportFile;
use crate::limits::ENOUGH_APPROVERS;
use crate::output::{date, plain, say, say_json, say_table, word};

const EXPORT_HEADING: &[u8] = b"countersign alerts 1\n";

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// Also save the alerts, with their signed evidence, in this new file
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
    #[serde(skip)]
    pub member: Option<ProcessId>,
    pub range: Option<RangeId>,
    /// Who signed the evidence, or if that does not hold, who showed it.
    pub witness: String,
    /// For a fork, the approvers who signed both sides.
    pub signers: Vec<String>,
    /// Whether operators have dealt with it, by an epoch or by taking away the key that it is about.
    pub ended: bool,
    pub advice: Advice,
}

impl Deref for Checked {
    type Target = Alert<Option<Finding>>;

    fn deref(&self) -> &Self::Target {
        &self.alert
    }
}

impl Checked {
    /// `is_of_old_key` says that nothing has been reported since the culprit got a new key.
    pub fn new(lineage: &Lineage, alert: &Alert, is_of_old_key: bool) -> Self {
        let (report, name) = (&alert.evidence.value.report, |id| lineage.newest().name(id).to_owned());
        let signers = match &report.evidence {
            Evidence::Fork(fork) if !rests_on_replaced_keys(lineage, report) => {
                lineage.verify_fork(fork).unwrap_or_default()
            }
            _ => Vec::new(),
        };
        let evidence = finding(lineage, alert);
        let is_hearsay = alert.kind.is_accusation()
            && evidence == Some(Finding::Attested)
            && is_from_onlookers(lineage, alert);
        let shown = Alert {
            kind: alert.kind,
            accusation: alert.kind.is_accusation() && !is_hearsay,
            culprit: alert.culprit.clone(),
            count: alert.count,
            first_seen_ms: alert.first_seen_ms,
            last_seen_ms: alert.last_seen_ms,
            detail: report.detail.clone(),
            reporters: alert.reporters.clone(),
            evidence,
        };
        let witness =
            if shown.evidence.is_some() { name(alert.evidence.signer) } else { shown.reporters.join(" ") };
        let signers = signers.into_iter().map(name).collect();
        let mut advice = match shown.evidence {
            Some(_) => Advice::for_alert(shown.kind, shown.culprit.as_deref()),
            None => Advice::for_false_evidence(),
        };
        if shown.evidence.is_none() && !witness.is_empty() {
            advice.summary = format!("{} It was shown by {}.", advice.summary, plain(&witness));
        }
        if is_hearsay {
            advice.summary = format!("Only {} says so, with no proof: {}", plain(&witness), advice.summary);
            advice.next = format!(
                "Unless one of your own commands reported this, suspect that key. If one did: {}",
                advice.next
            );
        }
        let role = report.culprit.and_then(|id| lineage.newest().role(id));
        if shown.kind == Kind::KeyShared && matches!(role, Some(Role::Coordinator | Role::Observer)) {
            (advice.safety, advice.data) = (Safety::Safe, "This key can neither read nor harm data.".into());
        }
        let ended = shown
            .evidence
            .is_some_and(|finding| has_ended(lineage, alert, is_of_old_key, finding, advice.safety));
        if ended {
            advice.next = "Nothing more. It has been dealt with, and stays listed for the record.".into();
        }
        Self {
            alert: shown,
            member: member_accused(alert),
            range: report.range,
            witness,
            signers,
            ended,
            advice,
        }
    }
}

/// Whether only observers and readers have reported it. Their keys lie on desks, so their bare word accuses no one.
fn is_from_onlookers(lineage: &Lineage, alert: &Alert) -> bool {
    let (charter, signer) = (lineage.newest(), lineage.newest().name(alert.evidence.signer));
    let has_reported = |name: &str| name == signer || alert.reporters.iter().any(|it| it == name);
    let mut reporters = charter.members.iter().filter(|member| has_reported(&member.name));
    reporters.all(|member| matches!(member.role, Role::Observer | Role::Reader))
}

/// A new key ends what the holder of the old one did, but not a fault of the machine, or a loss of data.
fn has_ended(
    lineage: &Lineage,
    alert: &Alert,
    is_of_old_key: bool,
    finding: Finding,
    safety: Safety,
) -> bool {
    use Kind::*;
    let report = &alert.evidence.value.report;
    if proven_at(report).is_some_and(|(charter, _)| lineage.is_superseded(charter)) {
        return true;
    }
    let Some(culprit) = report.culprit.filter(|_| alert.culprit.is_some()) else { return false };
    let is_misconduct = alert.kind.is_accusation()
        || matches!(
            alert.kind,
            Flood
                | DoubleVote
                | RivalHead
                | SlowSource
                | Drift
                | CoordinatorIdle
                | KeyShared
                | LateStatement
                | LateBatch
                | LateProposal
                | TestimonyDisputed
                | UnreachableDestination
        );
    if lineage.newest().role(culprit).is_none() {
        return is_misconduct || (alert.kind != ReplacedKey && safety == Safety::Safe);
    }
    // Reports of the old key's last messages may still arrive, but none of them has the new key's signature.
    is_misconduct && finding == Finding::Attested && is_of_old_key
}

/// Checks alerts that the panel has gathered. No one approver can end an alert, or keep it from ending.
pub fn check(panel: &mut Panel, alerts: &[Alert]) -> Result<Vec<Checked>> {
    let charter = panel.charter().clone();
    let has_new_key = |alert: &Alert| {
        let culprit = alert.evidence.value.report.culprit.and_then(|id| charter.member(id));
        culprit.is_some_and(|member| !member.former_keys.is_empty())
    };
    let mut said = Vec::new();
    if alerts.iter().any(has_new_key) {
        let ended = |answer| if let Answer::Ended(ended) = answer { Some(ended) } else { None };
        said.extend(panel.ask_all(Question::Ended)?.into_values().filter_map(ended));
    }
    let check = |alert: &Alert| {
        let subject = (alert.kind, alert.evidence.value.report.culprit);
        let is_said =
            |word| said.iter().filter(|it| it.get(&subject) == Some(&word)).count() >= ENOUGH_APPROVERS;
        Checked::new(&panel.charters().lineage, alert, is_said(true) && !is_said(false))
    };
    Ok(alerts.iter().map(check).collect())
}

/// What the signed notice shows, if it is about the alert's own kind and culprit.
fn finding(lineage: &Lineage, alert: &Alert) -> Option<Finding> {
    let report = &alert.evidence.value.report;
    let culprit = report.culprit.map(|id| lineage.newest().name(id));
    let relevant =
        report.kind == alert.kind && (alert.culprit.is_none() || alert.culprit.as_deref() == culprit);
    // Whoever has a replaced key can sign with it at any time, so then two approvers must name that reporter.
    let is_backed = is_signed_today(lineage, alert)
        || alert.reporters.iter().any(|it| it == lineage.newest().name(alert.evidence.signer));
    let finding = check_notice(lineage, &alert.evidence).ok().filter(|_| relevant && is_backed);
    finding.map(|finding| if rests_on_replaced_keys(lineage, report) { Finding::Attested } else { finding })
}

fn is_signed_today(lineage: &Lineage, Alert { evidence, .. }: &Alert) -> bool {
    lineage.newest().role(evidence.signer).is_some()
        && evidence.is_authentic(&lineage.cluster(), lineage.newest())
}

/// A retired member's name may be given to another.
fn member_accused(alert: &Alert) -> Option<ProcessId> {
    alert.culprit.as_ref().and(alert.evidence.value.report.culprit)
}

/// Every approver's alerts, so that none of them can hide one. Accusations come first, and in each class the newest.
pub fn gather(panel: &mut Panel) -> Result<Vec<Alert>> {
    let answers = panel.ask_all(Question::Alerts { date_ms: countersign_net::now().unix_ms })?;
    Ok(merge_all(&panel.charters().lineage, answers))
}

fn merge_all(lineage: &Lineage, answers: BTreeMap<ProcessId, Answer>) -> Vec<Alert> {
    let mut offered = BTreeMap::<_, BTreeMap<ProcessId, Alert>>::new();
    for (approver, answer) in answers {
        let Answer::Alerts(alerts) = answer else { continue };
        for alert in alerts {
            offered
                .entry((alert.kind, alert.culprit.clone(), member_accused(&alert)))
                .or_default()
                .insert(approver, alert);
        }
    }
    let mut merged: Vec<_> = offered.into_values().filter_map(|it| merge(lineage, it)).collect();
    merged.sort_by_key(|alert| Reverse((alert.accusation, alert.last_seen_ms)));
    merged
}

/// One alert from several approvers' versions of it. It has the best evidence that any gave, so a liar cannot spoil
/// that. Each reporter, count and date is signed by a reporter, or is given by two approvers.
fn merge(lineage: &Lineage, mut offered: BTreeMap<ProcessId, Alert>) -> Option<Alert> {
    let (charter, two, now_ms) = (lineage.newest(), Needed(2), countersign_net::now().unix_ms);
    let sources: Vec<_> = offered.keys().map(|&id| charter.name(id).to_owned()).collect();
    let mut reporters = two.common(offered.values().map(|alert| &alert.reporters[..]));
    let own_word = offered.values().zip(&sources).filter(|(alert, name)| alert.reporters.contains(name));
    reporters.extend(own_word.map(|(_, name)| name.clone()));
    offered.values_mut().for_each(|alert| alert.reporters.clone_from(&reporters));

    let offers: Vec<_> = offered.values().collect();
    let sound: Vec<_> = offers.iter().filter_map(|&alert| Some((alert, finding(lineage, alert)?))).collect();
    let worth = |(this, finding): &&(&Alert, Finding)| {
        let report = &this.evidence.value.report;
        (
            *finding,
            proven_at(report),
            sound.iter().filter(|(it, _)| it.evidence.value.report == *report).count(),
        )
    };
    let Some((best, _)) = sound.iter().max_by_key(worth) else {
        // It is shown as false, against those who showed it.
        let accusation = offers.first()?.kind.is_accusation();
        return Some(Alert { accusation, reporters: sources, ..offers[0].clone() });
    };
    // A notice under a replaced key may be a new forgery, with any figures.
    let signed = || sound.iter().filter(|(it, _)| is_signed_today(lineage, it)).map(|(it, _)| &it.evidence);
    reporters.extend(signed().map(|notice| charter.name(notice.signer).to_owned()));
    let most = |given: fn(&Alert) -> u64, noticed: fn(&Notice) -> u64| {
        signed().map(|it| noticed(&it.value)).chain(two.worst(&offers, given).map(given)).max()
    };
    let first = two.worst(&offers, |it| Reverse(it.first_seen_ms)).map(|it| it.first_seen_ms);
    // A reporter's own date may be wrong, so it counts only where a liar could be one of two that agree.
    let last = match offers.len() > two.0 {
        true => two.worst(&offers, |it| it.last_seen_ms).map(|it| it.last_seen_ms),
        false => most(|it| it.last_seen_ms, |it| it.last_seen_ms),
    };
    let notice = &best.evidence.value;
    Some(Alert {
        kind: best.kind,
        accusation: best.kind.is_accusation(),
        culprit: best.culprit.clone(),
        count: most(|it| it.count, |it| it.count).unwrap_or(notice.count),
        first_seen_ms: signed()
            .map(|it| it.value.first_seen_ms)
            .chain(first)
            .min()
            .unwrap_or(notice.first_seen_ms)
            .min(now_ms),
        last_seen_ms: last.unwrap_or(notice.last_seen_ms).min(now_ms),
        detail: notice.report.detail.clone(),
        reporters: charter
            .members
            .iter()
            .map(|it| it.name.clone())
            .filter(|it| reporters.contains(it))
            .collect(),
        evidence: best.evidence.clone(),
    })
}

pub fn run(args: Args) -> Result<()> {
    let (checked, lineage, alerts) = match &args.verify {
        Some(path) => {
            let (lineage, alerts) = import(path, args.access.charters()?.lineage)
                .with_context(|| format!("cannot read {}", path.display()))?;
            let check = |alert| Checked::new(&lineage, alert, false);
            (alerts.iter().map(check).collect(), lineage, alerts)
        }
        None => {
            let mut panel = args.access.connect()?;
            let alerts = gather(&mut panel)?;
            (check(&mut panel, &alerts)?, panel.charters().lineage.clone(), alerts)
        }
    };
    if let Some(path) = &args.export {
        let mut bytes = EXPORT_HEADING.to_vec();
        codec::encode_into(&(lineage.successions().collect::<Vec<_>>(), &alerts), &mut bytes);
        ExportFile::write(path, &bytes)?;
    }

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
            if alert.ended {
                "ended"
            } else if alert.accusation {
                "ACCUSATION"
            } else {
                "notice"
            }
            .to_owned(),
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
    let subject = |alert: &Checked| alert.evidence.map(|_| alert.kind).ok_or(alert.witness.clone());
    for alert in alerts.iter().filter(|alert| !alert.ended && explained.insert(subject(alert))) {
        say(format_args!("\n{}: {}", word(&alert.kind), alert.advice.summary));
        alert.advice.lines().iter().for_each(|line| say(format_args!("  {line}")));
    }
}

#[test]
fn a_retired_members_alert_does_not_hide_its_namesakes() {
    use countersign_testbed::{Testbed, genesis, key};
    use countersign_types::report::Report;
    use countersign_types::{Member, Standing};

    let mut genesis = genesis(3, 3, 1);
    let members = &mut genesis.charter.members;
    let namesakes = [ProcessId(0), ProcessId(members.len() as u16)];
    members.push(Member { key: key("retired").public(), standing: Standing::Retired, ..members[0].clone() });
    let (bed, lineage) = (Testbed::from_genesis(&genesis), Lineage::new(&genesis));
    let approvers = bed.with_role(Role::Approver);
    let alert = |culprit| {
        let report = Report::observed(Kind::DiskOld, culprit, None, String::new());
        let notice = Notice { report, count: 1, first_seen_ms: 1, last_seen_ms: 1 };
        Alert {
            kind: Kind::DiskOld,
            accusation: false,
            culprit: Some("n0".into()),
            count: 1,
            first_seen_ms: 1,
            last_seen_ms: 1,
            detail: String::new(),
            reporters: vec!["a0".into()],
            evidence: bed.identity(approvers[0]).sign(notice),
        }
    };
    let answers = approvers.iter().map(|&id| (id, Answer::Alerts(namesakes.map(alert).into())));
    let merged = merge_all(&lineage, answers.collect());
    let shown = merged.iter().filter_map(|alert| Checked::new(&lineage, alert, false).member);
    assert_eq!(Vec::from_iter(shown), namesakes);
}
