//! This process's reports: grouped by kind and culprit, saved, and sent until every approver has them.
//!
//! A flood only raises one group's count. Each kind has its own allowance of groups, so no flood of one
//! kind keeps out another.

use std::collections::BTreeMap;

use countersign_types::disk::Files;
use countersign_types::report::{Evidence, Kind, Notice, Report};
use countersign_types::{Identity, Millis, Now, ProcessId, Signed, codec};

use crate::evidence::{INCIDENT_MS, MAX_DETAIL_BYTES, fits};

/// Further culprits of a kind are counted together, under no name.
pub const MAX_CULPRITS_PER_KIND: usize = 16;
/// A group is sent at most this often, however fast it grows.
const RESEND_MS: Millis = 500;
const SAVE_MS: Millis = 1_000;
const FILE: &str = "reports";

struct Group {
    notice: Notice,
    /// The signed `notice`, until that changes.
    signed: Option<Signed<Notice>>,
    /// The count that each approver has acknowledged.
    noted: BTreeMap<ProcessId, u64>,
    send_at_ms: Millis,
    /// When the notice got its report, and its count then.
    taken: (Millis, u64),
}

impl Group {
    fn new(notice: Notice) -> Self {
        Self { taken: (0, notice.count), notice, signed: None, noted: BTreeMap::new(), send_at_ms: 0 }
    }

    /// Evidence gives way to a mere observation only if it is of an earlier incident, and an approver has it.
    fn gives_way_to(&self, now_ms: Millis, report: &Report) -> bool {
        let (taken_ms, count) = self.taken;
        report.evidence != Evidence::Observed
            || self.notice.report.evidence == Evidence::Observed
            || (now_ms > taken_ms + INCIDENT_MS && self.noted.values().any(|&noted| noted >= count))
    }

    fn is_owed_to(&self, approver: ProcessId) -> bool {
        self.noted.get(&approver).is_none_or(|&count| count < self.notice.count)
    }
}

pub(super) struct Reports {
    groups: BTreeMap<(Kind, Option<ProcessId>), Group>,
    unsaved: bool,
    save_at_ms: Millis,
}

impl Reports {
    pub fn open(files: &mut dyn Files) -> Self {
        let saved: Vec<Notice> = super::read_saved(files, FILE).unwrap_or_default();
        let groups = saved.into_iter().map(|n| ((n.report.kind, n.report.culprit), Group::new(n)));
        Self { groups: groups.collect(), unsaved: false, save_at_ms: 0 }
    }

    pub fn add(&mut self, now: Now, mut report: Report, culprit_name: &str) {
        let kind = report.kind;
        let named = self.groups.keys().filter(|(other, culprit)| *other == kind && culprit.is_some());
        if !self.groups.contains_key(&(kind, report.culprit))
            && report.culprit.is_some()
            && named.count() >= MAX_CULPRITS_PER_KIND
        {
            report.detail = format!("{culprit_name}: {}", report.detail);
            (report.culprit, report.evidence) = (None, Evidence::Observed);
        }
        report.detail.truncate(report.detail.floor_char_boundary(MAX_DETAIL_BYTES));
        if !fits(&report.evidence) {
            report.evidence = Evidence::Observed;
        }
        let group = self.groups.entry((kind, report.culprit)).or_insert_with(|| {
            let report = report.clone();
            Group::new(Notice { report, count: 0, first_seen_ms: now.unix_ms, last_seen_ms: now.unix_ms })
        });
        let notice = &mut group.notice;
        (notice.count, notice.last_seen_ms) = (notice.count + 1, now.unix_ms);
        if notice.count.is_power_of_two() {
            tracing::warn!(?kind, culprit = culprit_name, count = notice.count, detail = ?report.detail, "report");
        }
        if group.gives_way_to(now.steady_ms, &report) {
            (group.notice.report, group.taken) = (report, (now.steady_ms, group.notice.count));
        }
        group.signed = None;
        self.unsaved = true;
    }

    pub fn noted(&mut self, approver: ProcessId, kind: Kind, culprit: Option<ProcessId>, count: u64) {
        if let Some(group) = self.groups.get_mut(&(kind, culprit)) {
            group.noted.insert(approver, count);
        }
    }

    /// The notices that are due, each with those of `approvers` that lack it.
    pub fn poll_due(
        &mut self,
        now_ms: Millis,
        identity: &Identity,
        approvers: &[ProcessId],
    ) -> Vec<(Signed<Notice>, Vec<ProcessId>)> {
        let mut due = Vec::new();
        for group in self.groups.values_mut().filter(|group| now_ms >= group.send_at_ms) {
            let owed: Vec<_> = approvers.iter().copied().filter(|&id| group.is_owed_to(id)).collect();
            if !owed.is_empty() {
                group.send_at_ms = now_ms + RESEND_MS;
                let signed = group.signed.get_or_insert_with(|| identity.sign(group.notice.clone()));
                due.push((signed.clone(), owed));
            }
        }
        due
    }

    pub fn save_if_due(&mut self, now_ms: Millis, files: &mut dyn Files) {
        if self.unsaved && now_ms >= self.save_at_ms {
            self.save_at_ms = now_ms + SAVE_MS;
            self.save(files);
        }
    }

    pub fn save(&mut self, files: &mut dyn Files) {
        if std::mem::take(&mut self.unsaved) {
            let notices: Vec<_> = self.groups.values().map(|group| &group.notice).collect();
            files.replace_later(FILE, codec::encode(&notices));
        }
    }
}
