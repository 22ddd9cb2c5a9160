//! This process's reports: grouped by kind and culprit, saved, and sent until every approver has them.
//!
//! A flood only raises one group's count. Each kind has its own allowance of groups, so no flood of one kind
//! keeps out another. A process that is cut off from the approvers sends its notices through a node, which can
//! lose them but not alter them.

use std::collections::BTreeMap;

use countersign_types::disk::Files;
use countersign_types::report::{Evidence, Kind, Notice, Report};
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{Charter, Identity, Millis, Now, Outbox, Peer, ProcessId, Signed};

use crate::Saved;
use crate::evidence::fits;
use crate::limits::{
    ENOUGH_APPROVERS, INCIDENT_MS, MAX_CULPRITS_PER_KIND, MAX_DETAIL_BYTES, NOTICE_RESEND_MS,
    NOTICES_PER_MESSAGE,
};

/// How far one notice has got.
#[derive(Default)]
struct Delivery {
    /// The signed notice, until that changes.
    signed: Option<Signed<Notice>>,
    /// The count that each approver has acknowledged.
    noted: BTreeMap<ProcessId, u64>,
    send_at_ms: Millis,
    /// When the notice got its report, and its count then.
    taken: (Millis, u64),
}

impl Delivery {
    /// Evidence gives way to a mere observation only if it is of an earlier incident, and an approver has it.
    fn gives_way(&self, now_ms: Millis, old: &Report, new: &Report) -> bool {
        let (taken_ms, count) = self.taken;
        new.evidence != Evidence::Observed
            || old.evidence == Evidence::Observed
            || (now_ms > taken_ms + INCIDENT_MS && self.noted.values().any(|&noted| noted >= count))
    }
}

pub(super) struct Reports {
    pub notices: Saved<Vec<Notice>>,
    /// One for each notice.
    deliveries: Vec<Delivery>,
    /// A node that was heard from lately, which can pass notices on.
    pub relay: Option<Peer>,
}

impl Reports {
    pub fn open(files: &mut dyn Files) -> Self {
        let notices = Saved::<Vec<Notice>>::open(files, "reports");
        let deliveries =
            notices.iter().map(|notice| Delivery { taken: (0, notice.count), ..Delivery::default() });
        Self { deliveries: deliveries.collect(), notices, relay: None }
    }

    fn position(&self, kind: Kind, culprit: Option<ProcessId>) -> Option<usize> {
        self.notices.iter().position(|notice| (notice.report.kind, notice.report.culprit) == (kind, culprit))
    }

    pub fn add(&mut self, now: Now, mut report: Report, charter: &Charter) {
        let (kind, culprit) = (report.kind, report.culprit.map_or("none", |id| charter.name(id)));
        let named =
            self.notices.iter().filter(|other| other.report.kind == kind && other.report.culprit.is_some());
        if report.culprit.is_some()
            && self.position(kind, report.culprit).is_none()
            && named.count() >= MAX_CULPRITS_PER_KIND
        {
            report.detail = format!("{culprit}: {}", report.detail);
            (report.culprit, report.evidence) = (None, Evidence::Observed);
        }
        report.detail.truncate(report.detail.floor_char_boundary(MAX_DETAIL_BYTES));
        if !fits(&report.evidence) {
            report.evidence = Evidence::Observed;
        }
        let position = self.position(kind, report.culprit).unwrap_or_else(|| {
            let (report, seen_ms) = (report.clone(), now.unix_ms);
            self.notices.change().push(Notice {
                report,
                count: 0,
                first_seen_ms: seen_ms,
                last_seen_ms: seen_ms,
            });
            self.deliveries.push(Delivery::default());
            self.deliveries.len() - 1
        });
        let (notice, delivery) = (&mut self.notices.change()[position], &mut self.deliveries[position]);
        (notice.count, notice.last_seen_ms, delivery.signed) = (notice.count + 1, now.unix_ms, None);
        if notice.count.is_power_of_two() {
            tracing::warn!(?kind, culprit, count = notice.count, detail = ?report.detail, "report");
        }
        if delivery.gives_way(now.steady_ms, &notice.report, &report) {
            (notice.report, delivery.taken) = (report, (now.steady_ms, notice.count));
        }
    }

    /// Returns whether this process has made so many such reports.
    pub fn noted(&mut self, approver: ProcessId, kind: Kind, culprit: Option<ProcessId>, count: u64) -> bool {
        let position = self.position(kind, culprit).filter(|&at| count <= self.notices[at].count);
        position.inspect(|&at| _ = self.deliveries[at].noted.insert(approver, count)).is_some()
    }

    /// Sends what is due to those of the `reachable` approvers that lack it, and to `own`, which is this process
    /// if it is an approver.
    pub fn deliver(
        &mut self,
        now_ms: Millis,
        identity: &Identity,
        (reachable, own): (Vec<ProcessId>, Option<ProcessId>),
        out: &mut Outbox,
    ) {
        let relay = self.relay.filter(|_| reachable.len() < ENOUGH_APPROVERS).map(|node| node.id);
        let mut owed = BTreeMap::<_, Vec<_>>::new();
        for (notice, delivery) in self.notices.iter().zip(&mut self.deliveries) {
            let is_due = now_ms >= delivery.send_at_ms;
            for &id in reachable.iter().chain(&relay).chain(&own).filter(|_| is_due) {
                if delivery.noted.get(&id).is_none_or(|&count| count < notice.count) {
                    delivery.send_at_ms = now_ms + NOTICE_RESEND_MS;
                    let signed = delivery.signed.get_or_insert_with(|| identity.sign(notice.clone()));
                    owed.entry(id).or_default().push(signed.clone());
                }
            }
        }
        for (id, notices) in owed {
            // Each attempt goes through the next node that is heard from.
            let to = self.relay.take_if(|node| node.id == id).unwrap_or(id.into());
            notices
                .chunks(NOTICES_PER_MESSAGE)
                .for_each(|some| out.send(to, ChainMessage::Notices(some.into())));
        }
    }
}
