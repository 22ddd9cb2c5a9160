//! An approver that was away, or is new, learns from the others which alerts there are and how old.
//!
//! Whatever reaches it meanwhile looks new to it, and reporters that have been retired tell it nothing. It takes
//! only what two others say, so that one liar can neither invent an alert nor change its age. The exception is an epoch that keeps a single approver.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use countersign_chain::{
    ChainClient, Denial, Excuse, Finding, Handled, check_notice, rests_on_replaced_keys,
};
use countersign_types::report::{Kind, Notice};
use countersign_types::wire::control::ControlMessage;
use countersign_types::wire::policy::MessageKind;
use countersign_types::{Bytes, Millis, Now, Outbox, ProcessId, Role, Signed, codec};
use serde::{Deserialize, Serialize};

use super::{Alerts, Closeness, Group, Tally, impugned};
use crate::budget::{Subject, subject};
use crate::limits::HANDOVER_RETRY;

#[derive(Serialize, Deserialize)]
struct Offer {
    shown: Signed<Notice>,
    tallies: BTreeMap<ProcessId, Tally>,
    first_seen_ms: Millis,
    age_ms: Millis,
    logged: bool,
    is_ended: bool,
}

#[derive(Default)]
pub(super) struct Handover {
    /// Until all the others have answered one round of asking.
    ask_at_ms: Option<Millis>,
    rounds: u32,
    offers: BTreeMap<ProcessId, BTreeMap<Subject, Offer>>,
    /// Since the start. Until then it cannot tell which accusations the log holds.
    pub has_heard_two: bool,
}

/// The greatest value that two of them reach.
fn second_greatest<T: Ord>(values: impl IntoIterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.into_iter().nth_back(1)
}

impl Alerts {
    pub fn ask_if_due(&mut self, now: Now, chain: &ChainClient, out: &mut Outbox) {
        let handover = &mut self.handover;
        if !chain.is_fresh(now) {
            (handover.ask_at_ms, handover.rounds) = (Some(0), 0);
        } else if handover.ask_at_ms.is_some_and(|at_ms| now.steady_ms >= at_ms) {
            let failures = if handover.has_heard_two { handover.rounds } else { 0 };
            handover.ask_at_ms = Some(now.steady_ms + HANDOVER_RETRY.wait_ms(failures));
            (handover.rounds, handover.offers) = (handover.rounds.saturating_add(1), BTreeMap::new());
            chain.tell_approvers(ControlMessage::AskAlerts, out);
        }
    }

    pub fn offer(&self, now: Now) -> ControlMessage {
        let offer = |(subject, group): (&Subject, &Group)| Offer {
            shown: group.shown.clone(),
            tallies: group.tallies.clone(),
            first_seen_ms: group.first_seen_ms,
            age_ms: group.age_ms(now),
            logged: group.logged,
            is_ended: self.ended.contains(subject),
        };
        ControlMessage::HeldAlerts(codec::encode(&self.latest(now).map(offer).collect::<Vec<_>>()).into())
    }

    pub fn take_over(&mut self, now: Now, from: ProcessId, held: &Bytes, chain: &mut ChainClient) -> Handled {
        if self.handover.ask_at_ms.is_none() || self.handover.offers.contains_key(&from) {
            return Err(Excuse::Late.into());
        }
        let held: Vec<Offer> = codec::decode_within(held, MessageKind::HeldAlerts.max_memory_bytes())
            .map_err(|error| Denial::of(Kind::Malformed, from, format!("sent its alerts with {error}")))?;
        let mut offers = std::mem::take(&mut self.handover.offers);
        offers.insert(from, held.into_iter().map(|offer| (subject(&offer.shown), offer)).collect());
        let is_complete = offers.len() + 1 >= chain.charter().with_role(Role::Approver).count();
        let elder = only_elder(chain);
        for subject in offers[&from].keys() {
            let offered = match elder.and_then(|elder| offers.get(&elder)?.get(subject)) {
                Some(offer) => vec![offer; 3],
                None => offers.values().filter_map(|held| held.get(subject)).collect(),
            };
            self.merge(now, *subject, &offered, chain);
        }
        self.handover.has_heard_two |= offers.len() >= 2;
        if is_complete {
            self.handover.ask_at_ms = None;
        } else {
            self.handover.offers = offers;
        }
        Ok(())
    }

    fn merge(
        &mut self,
        now: Now,
        subject: Subject,
        offered: &[&Offer],
        chain: &mut ChainClient,
    ) -> Option<()> {
        let two_say = |says: fn(&Offer) -> bool| offered.iter().filter(|offer| says(offer)).count() >= 2;
        let Reverse(age_ms) = second_greatest(offered.iter().map(|offer| Reverse(offer.age_ms)))?;
        let agreed = |&id: &ProcessId| {
            Some((id, second_greatest(offered.iter().filter_map(|offer| offer.tallies.get(&id).copied()))?))
        };
        let tallies: BTreeMap<_, _> =
            offered.iter().flat_map(|offer| offer.tallies.keys()).filter_map(agreed).collect();

        if !self.groups.contains_key(&subject) {
            let (shown, finding) = best_evidence(offered, &tallies, chain)?;
            let Reverse(first_seen_ms) = second_greatest(offered.iter().map(|it| Reverse(it.first_seen_ms)))?;
            let mut group = Group::new(shown.clone(), (finding, Closeness::Other), first_seen_ms);
            group.date(now, age_ms);
            self.groups.change().insert(subject, group);
            self.is_urgent = true;
        }
        let has_new_key = self.has_new_key(now, subject);
        let group = self.groups.change().get_mut(&subject)?;
        let knows_no_more = group.tallies.iter().all(|(id, own)| tallies.get(id) >= Some(own));
        // Of three ages the middle one lies between honest ones. Of two, the greater may be a lie.
        if age_ms < group.age_ms(now) || (knows_no_more && offered.len() > 2) {
            group.date(now, age_ms);
        }
        for (id, (count, last_ms)) in tallies {
            // No tally may keep the reporter's next report from being news.
            group.tallies.entry(id).or_insert((count, last_ms.min(now.unix_ms)));
        }
        group.logged |= two_say(|offer| offer.logged);
        if knows_no_more && two_say(|offer| offer.is_ended) {
            self.ended.change().insert(subject);
        } else if two_say(|offer| !offer.is_ended) && !has_new_key {
            self.ended.change().remove(&subject);
        }
        Some(())
    }
}

/// For an approver that an epoch has just brought in: the one other that the epoch has kept, if it is alone. Operators
/// have taken its word for the whole log, and no one else knows the alerts.
fn only_elder(chain: &ChainClient) -> Option<ProcessId> {
    let is_recent = chain.ledger().due_epoch().is_some() || chain.map().is_adopting();
    let before = is_recent.then(|| chain.ledger().lineage().before_last_epoch())??;
    let mut elders = chain.charter().with_role(Role::Approver).filter(|&id| before.role(id).is_some());
    elders.next().filter(|&elder| elder != chain.identity().id && elders.next().is_none())
}

/// Anyone may sign with a key that has been replaced, so its reporter must be one that two approvers name.
fn best_evidence<'a>(
    offered: &[&'a Offer],
    tallies: &BTreeMap<ProcessId, Tally>,
    chain: &mut ChainClient,
) -> Option<(&'a Signed<Notice>, Finding)> {
    let checked = offered.iter().filter_map(|Offer { shown, .. }| {
        let is_refuted = impugned(shown).is_some_and(|head| chain.has_replayed(head));
        let lineage = chain.ledger().lineage();
        let finding = check_notice(lineage, shown).ok()?;
        let is_stale = rests_on_replaced_keys(lineage, &shown.value.report);
        (tallies.contains_key(&shown.signer) && !is_refuted)
            .then_some((shown, if is_stale { Finding::Attested } else { finding }))
    });
    let holders = |shown: &Signed<Notice>| offered.iter().filter(|it| it.shown.value == shown.value).count();
    checked.max_by_key(|&(shown, finding)| (finding, holders(shown)))
}
