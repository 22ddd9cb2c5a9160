//! Every process's reports, gathered for operators.
//!
//! An alert shows as soon as its notice arrives, with no need for a block. Each reporter may open only so
//! many alerts of each kind, and a repeat only raises a count, so a flood uses up nothing but its sender's
//! allowance. The first notice of each accusation also goes into the log, where no approver can lose it.

use std::cmp::{Ordering, Reverse};
use std::collections::BTreeMap;

use countersign_chain::{
    ChainClient, Claim, Denial, Excuse, FalseEvidence, Finding, Handled, INCIDENT_MS, Lineage,
    MAX_BLOCK_BYTES, MAX_CULPRITS_PER_KIND, Replayed, Saved, check_notice, proven_at, rests_on_replaced_keys,
};
use countersign_rules::Entry;
use countersign_types::block::{Epoch, Head};
use countersign_types::charter::Endorsed;
use countersign_types::disk::Files;
use countersign_types::report::{Alert, Evidence, Kind, Notice, Report};
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{Charter, Millis, Now, Outbox, Peer, ProcessId, Role, Signed, codec};
use serde::{Deserialize, Serialize};

use crate::budget::{Subject, subject};
use crate::limits::{MAX_LOGGED_NOTICE_BYTES, MAX_NOTICES_PER_MESSAGE, MAX_SHOWN_PER_KIND};

/// An approver shows what it saw itself, so that no other can replace the evidence with something harmless.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Closeness {
    Other,
    Approver,
    Own,
}

#[derive(Serialize, Deserialize)]
struct Group {
    /// The most convincing notice of the latest incident.
    shown: Signed<Notice>,
    weight: (Finding, Closeness),
    /// Each reporter's count, and the date of its latest report.
    tallies: BTreeMap<ProcessId, (u64, Millis)>,
    first_seen_ms: Millis,
    last_seen_ms: Millis,
    logged: bool,
}

impl Group {
    /// A new incident must not appear under an old one's evidence. But nor may a liar push evidence aside by
    /// claiming that there is a new one: it can replace only what is itself no more than someone's word.
    fn gives_way_to(&self, now: Now, notice: &Notice, weight: (Finding, Closeness)) -> bool {
        let (shown, (finding, closeness)) = (&self.shown.value, self.weight);
        let is_new_incident =
            notice.last_seen_ms.min(now.unix_ms) > shown.last_seen_ms.saturating_add(INCIDENT_MS);
        match proven_at(&notice.report).cmp(&proven_at(&shown.report)) {
            Ordering::Equal if weight >= self.weight => true,
            Ordering::Equal if weight.1 == Closeness::Own => is_new_incident || closeness == Closeness::Own,
            Ordering::Equal => is_new_incident && finding == Finding::Attested,
            order => order.is_gt(),
        }
    }
}

pub struct Alerts {
    groups: Saved<BTreeMap<Subject, Group>>,
    /// Block times, which tell the alerts that a new key has dealt with from those that came after it.
    key_changes: Saved<BTreeMap<ProcessId, Millis>>,
}

/// The block that the notice calls illegal.
fn impugned(notice: &Signed<Notice>) -> Option<Head> {
    match &notice.value.report {
        Report { kind: Kind::InvalidBlock, evidence: Evidence::Header(certified), .. } => {
            Some(certified.header.head())
        }
        _ => None,
    }
}

impl Alerts {
    pub fn open(files: &mut dyn Files) -> Self {
        Self { groups: Saved::open(files, "alerts"), key_changes: Saved::open(files, "key-changes") }
    }

    pub fn save_if_due(&mut self, now: Now, files: &mut dyn Files) {
        self.groups.save_if_due(now.steady_ms, files);
        self.key_changes.save_if_due(now.steady_ms, files);
    }

    pub fn key_changes(&self) -> BTreeMap<ProcessId, Millis> {
        BTreeMap::clone(&self.key_changes)
    }

    /// `next` has come into force at this time.
    fn note_charter(&mut self, time_ms: Millis, next: &Charter, lineage: &Lineage) {
        let was = lineage.as_of(next.number.saturating_sub(1));
        let changed = next.serving().filter(|(id, now)| was.member(*id).is_some_and(|it| it.key != now.key));
        changed.for_each(|(id, _)| _ = self.key_changes.change().insert(id, time_ms));
    }

    /// A reporter that has lost its disk counts from one again, but at a later date.
    fn is_news(&self, notice: &Signed<Notice>) -> bool {
        let tally = self.groups.get(&subject(notice)).and_then(|group| group.tallies.get(&notice.signer));
        tally
            .is_none_or(|&(count, last_ms)| notice.value.count > count || notice.value.last_seen_ms > last_ms)
    }

    fn of_kind(&self, kind: Kind) -> impl Iterator<Item = (&Subject, &Group)> {
        self.groups.range((kind, None)..=(kind, Some(ProcessId(u16::MAX))))
    }

    fn add(&mut self, now: Now, notice: Signed<Notice>, weight: (Finding, Closeness)) {
        let (subject, reporter) = (subject(&notice), notice.signer);
        let others = self
            .of_kind(subject.0)
            .filter(|(other, group)| {
                other.1.is_some() && **other != subject && group.tallies.contains_key(&reporter)
            })
            .count();
        if subject.1.is_some() && others >= MAX_CULPRITS_PER_KIND {
            return;
        }

        let first_seen_ms = notice.value.first_seen_ms.min(now.unix_ms);
        let group = self.groups.change().entry(subject).or_insert_with(|| Group {
            shown: notice.clone(),
            weight,
            tallies: BTreeMap::new(),
            first_seen_ms,
            last_seen_ms: 0,
            logged: false,
        });
        group.last_seen_ms = group.last_seen_ms.max(notice.value.last_seen_ms.min(now.unix_ms));
        group.tallies.insert(reporter, (notice.value.count, notice.value.last_seen_ms));
        if group.gives_way_to(now, &notice.value, weight) {
            (group.shown, group.weight) = (notice, weight);
        }
    }

    pub fn logged(&self) -> impl Iterator<Item = Subject> {
        self.groups.iter().filter(|(_, group)| group.logged).map(|(subject, _)| *subject)
    }

    /// Accusations that the log does not hold yet, each with its reporter.
    pub fn unlogged(&self) -> impl Iterator<Item = (ProcessId, Entry)> {
        let due = self.groups.iter().filter(|((kind, _), group)| kind.is_accusation() && !group.logged);
        let encoded = due.map(|(_, group)| (group.shown.signer, codec::encode(&group.shown)));
        encoded
            .filter(|(_, bytes)| bytes.len() <= MAX_LOGGED_NOTICE_BYTES)
            .map(|(id, bytes)| (id, Entry::Report(bytes.into())))
    }

    pub fn list(&self, charter: &Charter) -> Vec<Alert> {
        let mut groups: Vec<_> = self.groups.iter().collect();
        groups.sort_by_key(|((kind, _), group)| (*kind, Reverse((group.weight, group.tallies.len()))));
        let by_kind = groups.chunk_by(|(a, _), (b, _)| a.0 == b.0);
        let shown = by_kind.flat_map(|groups| groups.iter().take(MAX_SHOWN_PER_KIND));
        shown
            .map(|&(&(kind, culprit), group)| {
                // Approvers all see the same batches, so their counts are of the same events.
                let (approvers, others): (Vec<_>, Vec<_>) =
                    group.tallies.iter().partition(|(id, _)| charter.role(**id) == Some(Role::Approver));
                let shared = approvers.iter().map(|(_, (count, _))| *count).max().unwrap_or(0);
                Alert {
                    kind,
                    accusation: kind.is_accusation(),
                    culprit: culprit.map(|id| charter.name(id).to_owned()),
                    count: others.iter().fold(shared, |sum, (_, (count, _))| sum.saturating_add(*count)),
                    first_seen_ms: group.first_seen_ms,
                    last_seen_ms: group.last_seen_ms,
                    detail: group.shown.value.report.detail.clone(),
                    reporters: group.tallies.keys().map(|&id| charter.name(id).to_owned()).collect(),
                    evidence: group.shown.clone(),
                }
            })
            .collect()
    }

    pub fn receive(
        &mut self,
        now: Now,
        from: Peer,
        notices: Vec<Signed<Notice>>,
        chain: &mut ChainClient,
        out: &mut Outbox,
    ) -> Handled {
        if notices.len() > MAX_NOTICES_PER_MESSAGE || codec::size(&notices) > MAX_BLOCK_BYTES {
            return Err(Denial::of(Kind::Flood, from.id, "sent more reports at once than an approver reads"));
        }
        if chain.charter().role(from.id) != Some(Role::Node) && notices.iter().any(|n| n.signer != from.id) {
            return Err(Denial::of(Kind::FalseReport, from.id, "sent a report in another's name"));
        }
        let mut noted = Vec::new();
        for notice in notices {
            let (signer, (kind, culprit), count) = (notice.signer, subject(&notice), notice.value.count);
            match chain.screen(from.id, &notice).and_then(|()| self.receive_one(now, notice, chain)) {
                // It is sent again, for when the log here has caught up.
                Err(pending @ (Denial::Unless(..) | Denial::Excused(Excuse::CannotJudge))) => {
                    chain.refuse(now, from.id, pending);
                    continue;
                }
                Err(denial) => chain.refuse(now, from.id, denial),
                Ok(()) => {}
            }
            noted.extend((signer == from.id).then_some((kind, culprit, count)));
        }
        if !noted.is_empty() {
            out.send(from, ChainMessage::Noted(noted));
        }
        Ok(())
    }

    /// False evidence is blamed on whoever signed the notice, since a node that passes it on does not check that.
    fn receive_one(&mut self, now: Now, notice: Signed<Notice>, chain: &mut ChainClient) -> Handled {
        let (signer, kind, lineage) = (notice.signer, notice.value.report.kind, chain.ledger().lineage());
        let next_charter = Claim::Charter(lineage.newest().number.saturating_add(1));
        // A key that has just been replaced is not reported, but neither does it raise an alert.
        if chain.charter().role(signer).is_none() || !notice.is_authentic(&lineage.cluster(), chain.charter())
        {
            return Err(Excuse::Late.into());
        }
        // An honest process repeats an old report to an approver that lacks it, whatever has been replaced since.
        let may_be_old_news = match proven_at(&notice.value.report) {
            Some((charter, _)) if kind != Kind::DoubleVote => lineage.is_superseded(charter),
            _ => notice.value.last_seen_ms.saturating_add(INCIDENT_MS) < now.unix_ms,
        };
        let has_had_epoch = lineage.is_superseded(0);
        let Err(error) = self.absorb(now, notice, chain) else { return Ok(()) };
        let report =
            Report::observed(Kind::FalseReport, signer, None, format!("sent a {kind:?} report, but {error}"));
        Err(match error {
            // It may be about a branch that is void.
            FalseEvidence::Unknown if has_had_epoch => Excuse::CannotJudge.into(),
            // The log here may have yet to reach the amendment that brought one of its keys or members.
            FalseEvidence::Unknown | FalseEvidence::Unsigned | FalseEvidence::Unsupported => {
                Denial::unless(next_charter, report)
            }
            FalseEvidence::ReplacedKey if may_be_old_news => Excuse::Late.into(),
            FalseEvidence::ReplacedKey => Report { kind: Kind::ReplacedKey, ..report }.into(),
            _ => report.into(),
        })
    }

    fn absorb(
        &mut self,
        now: Now,
        notice: Signed<Notice>,
        chain: &mut ChainClient,
    ) -> Result<(), FalseEvidence> {
        if self.is_news(&notice) {
            let finding = check_notice(chain.ledger().lineage(), &notice)?;
            if impugned(&notice).is_some_and(|head| chain.has_replayed(head)) {
                return Err(FalseEvidence::SoundBlock);
            }
            let closeness = match chain.charter().role(notice.signer) {
                _ if notice.signer == chain.identity().id => Closeness::Own,
                Some(Role::Approver) => Closeness::Approver,
                _ => Closeness::Other,
            };
            if closeness != Closeness::Own
                && rests_on_replaced_keys(chain.ledger().lineage(), &notice.value.report)
            {
                return Err(FalseEvidence::ReplacedKey);
            }
            self.add(now, notice, (finding, closeness));
        }
        Ok(())
    }

    pub fn note_block(
        &mut self,
        now: Now,
        Replayed { block, entries, .. }: &Replayed,
        chain: &mut ChainClient,
    ) {
        // A notice can call a block illegal before this approver has had the chance to replay it.
        let is_refuted =
            |group: &Group| impugned(&group.shown).is_some_and(|head| head == block.certified.header.head());
        if self.groups.values().any(is_refuted) {
            self.groups.change().retain(|_, group| !is_refuted(group));
        }
        for entry in entries {
            if let Entry::Amendment(Endorsed { value: charter, .. })
            | Entry::Epoch(Endorsed { value: Epoch { charter, .. }, .. }) = entry
            {
                self.note_charter(block.certified.header.time_ms, charter, chain.ledger().lineage());
            }
            if let Entry::Report(encoded) = entry
                && let Ok(notice) = codec::decode(encoded)
                && let subject = subject(&notice)
                && self.absorb(now, notice, chain).is_ok()
                && let Some(group) = self.groups.change().get_mut(&subject)
            {
                group.logged = true;
            }
        }
    }
}
