//! Every process's reports, gathered for operators.
//!
//! An alert shows as soon as its notice arrives, with no need for a block. Each reporter may open only so
//! many alerts of each kind, and a repeat only raises a count, so a flood uses up nothing but its sender's
//! allowance. The first notice of each accusation also goes into the log, where no approver can lose it.

mod handover;

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use countersign_chain::{
    ChainClient, Claim, Denial, Excuse, FalseEvidence, Finding, Handled, INCIDENT_MS, Lineage,
    MAX_BLOCK_BYTES, MAX_CULPRITS_PER_KIND, Replayed, Saved, check_notice, proven_at, read_saved,
    rests_on_replaced_keys,
};
use countersign_rules::Entry;
use countersign_types::block::{Epoch, Head};
use countersign_types::charter::Endorsed;
use countersign_types::disk::{DiskError, Files};
use countersign_types::report::{Alert, Evidence, Kind, Notice, Report};
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{Charter, Millis, Now, Outbox, Peer, ProcessId, Role, Signed, codec};
use serde::{Deserialize, Serialize};

use self::handover::Handover;
use crate::budget::{Subject, subject};
use crate::limits::{
    ALERT_SYNC_MS, MAX_LOGGED_NOTICE_BYTES, MAX_NOTICES_PER_MESSAGE, SHOWN_BYTES_PER_KIND, SKEW_MS,
};

const ENDED_FILE: &str = "alerts-ended";
/// Earlier formats kept the block time of each member's last change of key in its place.
const FORMAT_4_FILE: &str = "key-changes";

/// A reporter's count, and the date that it gave its latest report.
type Tally = (u64, Millis);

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
    tallies: BTreeMap<ProcessId, Tally>,
    first_seen_ms: Millis,
    /// When the latest report came, by this approver's date. A reporter's may be wrong.
    last_seen_ms: Millis,
    logged: bool,
    /// A time on the steady clock, and the alert's age then. It outlasts a change of date, but no restart.
    #[serde(skip)]
    aged: Option<(Millis, Millis)>,
}

impl Group {
    fn new(shown: Signed<Notice>, weight: (Finding, Closeness), first_seen_ms: Millis) -> Self {
        Self {
            shown,
            weight,
            tallies: BTreeMap::new(),
            first_seen_ms,
            last_seen_ms: 0,
            logged: false,
            aged: None,
        }
    }

    fn date(&mut self, now: Now, age_ms: Millis) {
        (self.last_seen_ms, self.aged) = (now.unix_ms.saturating_sub(age_ms), Some((now.steady_ms, age_ms)));
    }

    fn age_ms(&self, now: Now) -> Millis {
        let by_date_ms = now.unix_ms.saturating_sub(self.last_seen_ms);
        self.aged.map_or(by_date_ms, |(then_ms, age_ms)| age_ms.saturating_add(now.steady_ms - then_ms))
    }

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
    /// The alerts that have had no report since their culprit got a new key.
    ended: Saved<BTreeSet<Subject>>,
    /// When members got new keys, on the steady clock.
    key_changes: BTreeMap<ProcessId, Millis>,
    /// An alert has begun, ended or begun again since the last sync.
    is_urgent: bool,
    sync_at_ms: Millis,
    receipts: Vec<(Peer, ChainMessage)>,
    handover: Handover,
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
        let groups: Saved<BTreeMap<Subject, Group>> = Saved::open(files, "alerts");
        let mut ended: Saved<BTreeSet<Subject>> = Saved::open(files, ENDED_FILE);
        if read_saved::<BTreeSet<Subject>>(files, ENDED_FILE).is_none() {
            let changes: BTreeMap<ProcessId, Millis> = read_saved(files, FORMAT_4_FILE).unwrap_or_default();
            let is_ended = |((_, culprit), group): &(&Subject, &Group)| {
                culprit
                    .and_then(|id| changes.get(&id))
                    .is_some_and(|ms| group.last_seen_ms <= ms + INCIDENT_MS)
            };
            ended.change().extend(groups.iter().filter(is_ended).map(|(subject, _)| *subject));
        }
        let (key_changes, receipts, handover) = Default::default();
        Self { groups, ended, key_changes, is_urgent: false, sync_at_ms: 0, receipts, handover }
    }

    pub fn save_if_due(&mut self, now: Now, files: &mut dyn Files) {
        self.groups.save_if_due(now.steady_ms, files);
        self.ended.save_if_due(now.steady_ms, files);
    }

    /// Ends a turn. A reporter sends nothing again that has been noted, so a new alert must be on disk before that.
    pub fn flush(&mut self, now: Now, files: &mut dyn Files, out: &mut Outbox) -> Result<(), DiskError> {
        if self.is_urgent && now.steady_ms >= self.sync_at_ms {
            self.save(files)?;
            (self.is_urgent, self.sync_at_ms) = (false, now.steady_ms + ALERT_SYNC_MS);
        }
        if !self.is_urgent {
            self.receipts.drain(..).for_each(|(to, noted)| out.send(to, noted));
        }
        Ok(())
    }

    pub fn save(&mut self, files: &mut dyn Files) -> Result<(), DiskError> {
        self.groups.save_now(files).and_then(|()| self.ended.save_now(files))
    }

    /// For each alert against a member, whether nothing has been reported since that got a new key.
    pub fn ended(&self) -> BTreeMap<Subject, bool> {
        self.groups.keys().map(|subject| (*subject, self.ended.contains(subject))).collect()
    }

    /// Whether reports of the last messages under the culprit's old key may still arrive.
    fn has_new_key(&self, now: Now, (_, culprit): Subject) -> bool {
        culprit.and_then(|id| self.key_changes.get(&id)).is_some_and(|ms| now.steady_ms <= ms + INCIDENT_MS)
    }

    /// `next` has come into force: at this time, or else while this approver was away.
    fn note_charter(&mut self, steady_ms: Option<Millis>, next: &Charter, lineage: &Lineage) {
        let was = lineage.as_of(next.number.saturating_sub(1));
        for (id, _) in next.serving().filter(|(id, now)| was.member(*id).is_some_and(|it| it.key != now.key))
        {
            self.ended.change().extend(self.groups.keys().filter(|(_, culprit)| *culprit == Some(id)));
            self.key_changes.extend(steady_ms.map(|ms| (id, ms)));
            self.is_urgent = true;
        }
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

        let is_new = !self.groups.contains_key(&subject);
        if !self.has_new_key(now, subject) {
            self.is_urgent |= self.ended.contains(&subject) && self.ended.change().remove(&subject);
        } else if is_new {
            self.ended.change().insert(subject);
        }
        self.is_urgent |= is_new;
        let first_seen_ms = notice.value.first_seen_ms.min(now.unix_ms);
        let group = self
            .groups
            .change()
            .entry(subject)
            .or_insert_with(|| Group::new(notice.clone(), weight, first_seen_ms));
        group.date(now, 0);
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
        let due = due.filter(|_| self.handover.has_heard_two);
        let encoded = due.map(|(_, group)| (group.shown.signer, codec::encode(&group.shown)));
        encoded
            .filter(|(_, bytes)| bytes.len() <= MAX_LOGGED_NOTICE_BYTES)
            .map(|(id, bytes)| (id, Entry::Report(bytes.into())))
    }

    /// As many of each kind as fit an answer, the most recent first.
    fn latest(&self, now: Now) -> impl Iterator<Item = (&Subject, &Group)> {
        let mut groups: Vec<_> = self.groups.iter().collect();
        groups.sort_by_key(|((kind, _), group)| (*kind, group.age_ms(now)));
        let mut bytes = BTreeMap::<Kind, usize>::new();
        groups.into_iter().filter(move |((kind, _), group)| {
            let bytes = bytes.entry(*kind).or_default();
            std::mem::replace(bytes, *bytes + codec::size(*group)) < SHOWN_BYTES_PER_KIND
        })
    }

    /// They are dated for one whose date is `date_ms`, so that a wrong date here or there changes no alert's age.
    pub fn list(&self, now: Now, date_ms: Millis, charter: &Charter) -> Vec<Alert> {
        self.latest(now)
            .map(|(&(kind, culprit), group)| {
                let by_age_ms = date_ms.saturating_sub(group.age_ms(now));
                let is_right = by_age_ms.abs_diff(group.last_seen_ms) <= SKEW_MS;
                let last_seen_ms = if is_right { group.last_seen_ms } else { by_age_ms };
                // Approvers all see the same batches, so their counts are of the same events.
                let (approvers, others): (Vec<_>, Vec<_>) =
                    group.tallies.iter().partition(|(id, _)| charter.role(**id) == Some(Role::Approver));
                let shared = approvers.iter().map(|(_, (count, _))| *count).max().unwrap_or(0);
                Alert {
                    kind,
                    accusation: kind.is_accusation(),
                    culprit: culprit.map(|id| charter.name(id).to_owned()),
                    count: others.iter().fold(shared, |sum, (_, (count, _))| sum.saturating_add(*count)),
                    first_seen_ms: group.first_seen_ms.min(last_seen_ms),
                    last_seen_ms,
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
            self.receipts.push((from, ChainMessage::Noted(noted)));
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
        is_live: bool,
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
                self.note_charter(is_live.then_some(now.steady_ms), charter, chain.ledger().lineage());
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
