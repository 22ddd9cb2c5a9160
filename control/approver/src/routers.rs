//! What routers say of their clients' service.
//!
//! Each router speaks only for itself, and within the same bounds. So one that lies can add trouble under its own
//! name, but can neither hide another's nor crowd it out.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use countersign_rules::Map;
use countersign_types::status::Failing;
use countersign_types::wire::routers::{
    MAX_NODES_NAMED, MAX_OUTAGES, MAX_RANGES_NAMED, Outage, RouterReport, Serving,
};
use countersign_types::wire::waits::Waits;
use countersign_types::{Millis, Now, Peer, ProcessId};

use crate::limits::{HEARD_MS, MAX_REPORTS_PER_KEY, PAUSE_MS, REPORT_MS};

#[derive(Default)]
pub struct RouterReports {
    reports: BTreeMap<Peer, (Millis, RouterReport)>,
    waits: BTreeMap<ProcessId, (Millis, Box<Waits>)>,
    /// When anyone with each key last reported.
    latest_ms: BTreeMap<ProcessId, Millis>,
    /// When one that has a port for clients did.
    served_ms: BTreeMap<ProcessId, Millis>,
    /// For the keys that a tool has used: when an embedded client last did, if one has.
    embedded_ms: BTreeMap<ProcessId, Option<Millis>>,
    /// Since when each has taken turns with another process.
    contested_ms: BTreeMap<Peer, Millis>,
}

fn first<T: Clone>(items: &[T], most: usize) -> Vec<T> {
    items[..items.len().min(most)].to_vec()
}

/// Copies what is within the bounds, so that none of a larger message's memory is kept.
fn bounded(report: &RouterReport) -> RouterReport {
    let outage = |outage: &Outage| Outage { ranges: first(&outage.ranges, MAX_RANGES_NAMED), ..*outage };
    RouterReport {
        outages: report.outages.iter().take(MAX_OUTAGES).map(outage).collect(),
        unreachable: first(&report.unreachable, MAX_NODES_NAMED),
        serving: report.serving.as_ref().map(Serving::bounded),
        stands_aside: report.stands_aside,
    }
}

fn guests(id: ProcessId) -> std::ops::RangeInclusive<Peer> {
    Peer { id, guest: 0 }..=Peer { id, guest: u32::MAX }
}

impl RouterReports {
    /// Whether this process and another go on serving clients with one key. Embedded clients serve none. A dead
    /// process's last reports can arrive after its successor's, but then all at once.
    pub fn has_rival(&mut self, now: Now, from: Peer) -> bool {
        self.contested_ms.retain(|peer, _| self.reports.contains_key(peer));
        self.follows_another(now, from)
            && *self.contested_ms.entry(from).or_insert(now.steady_ms) < now.steady_ms
    }

    fn follows_another(&self, now: Now, from: Peer) -> bool {
        let serving =
            || self.reports.range(guests(from.id)).filter(|(_, (_, report))| report.serving.is_some());
        let own_ms = serving().find(|(peer, _)| **peer == from).map_or(Millis::MAX, |(_, (at_ms, _))| *at_ms);
        serving().any(|(peer, (at_ms, _))| {
            *peer != from && *at_ms >= own_ms && now.steady_ms - own_ms >= PAUSE_MS / 2
        })
    }

    pub fn note(&mut self, now: Now, from: Peer, report: &RouterReport) {
        self.latest_ms.insert(from.id, now.steady_ms);
        self.served_ms.extend(report.serving.as_ref().map(|_| (from.id, now.steady_ms)));
        if report.stands_aside {
            self.embedded_ms.entry(from.id).or_default();
        } else if let Some(at_ms) = self.embedded_ms.get_mut(&from.id) {
            *at_ms = Some(now.steady_ms);
        }
        let is_outdated = |peer: &Peer, (at_ms, _): &mut (Millis, RouterReport)| {
            *peer == from || now.steady_ms - *at_ms >= REPORT_MS
        };
        self.reports.extract_if(guests(from.id), is_outdated).for_each(drop);
        let is_news =
            !report.outages.is_empty() || !report.unreachable.is_empty() || report.serving.is_some();
        if is_news && self.reports.range(guests(from.id)).count() < MAX_REPORTS_PER_KEY {
            self.reports.insert(from, (now.steady_ms, bounded(report)));
        }
    }

    pub fn note_waits(&mut self, now: Now, router: ProcessId, waits: Box<Waits>) {
        self.waits.insert(router, (now.steady_ms, waits));
    }

    pub fn waits(&self, now: Now) -> BTreeMap<ProcessId, Waits> {
        let current = self.waits.iter().filter(|(_, (at_ms, _))| now.steady_ms - at_ms < REPORT_MS);
        current.map(|(router, (_, waits))| (*router, Waits::clone(waits))).collect()
    }

    pub fn age_ms(&self, now: Now, router: ProcessId) -> Option<Millis> {
        self.latest_ms.get(&router).map(|at_ms| now.steady_ms - at_ms)
    }

    /// The time since the key last served clients, where its links do not show that. Tools stand in for no router.
    pub fn unserved_ms(&self, now: Now, router: ProcessId) -> Option<Millis> {
        let served = self.served_ms.get(&router).copied().map(Some);
        let at_ms = served.or_else(|| self.embedded_ms.get(&router).copied())?;
        Some(at_ms.map_or(HEARD_MS, |at_ms| now.steady_ms - at_ms))
    }

    /// The reports under this key that still count, with their ages.
    fn current(&self, now: Now, router: ProcessId) -> impl Iterator<Item = (Millis, &RouterReport)> {
        let all = self.reports.range(guests(router));
        all.map(move |(_, (at_ms, report))| (now.steady_ms - at_ms, report))
            .filter(|(age, _)| *age < REPORT_MS)
    }

    pub fn failing(&self, now: Now, router: ProcessId, map: &Map) -> Vec<Failing> {
        let reports = self.current(now, router);
        let mut outages: Vec<_> =
            reports.flat_map(|(age_ms, report)| report.outages.iter().map(move |o| (age_ms, o))).collect();
        // Of clients that share a key and a trouble, the worst off speaks for all.
        outages.sort_by_key(|(_, outage)| (outage.cause, outage.node, Reverse(outage.count)));
        outages.dedup_by_key(|(_, outage)| (outage.cause, outage.node));
        outages.sort_by_key(|(_, outage)| Reverse(outage.count));
        let charter = map.charter();
        let describe = |(age_ms, outage): (Millis, &Outage)| Failing {
            router: charter.name(router).to_owned(),
            cause: outage.cause,
            node: outage.node.and_then(|node| charter.member(node)).map(|member| member.name.clone()),
            count: u64::from(outage.count).min(map.range_count() as u64),
            ranges: outage.ranges.iter().copied().filter(|&range| map.version(range).is_some()).collect(),
            for_ms: outage.for_ms,
            age_ms,
        };
        outages.into_iter().take(MAX_OUTAGES).map(describe).collect()
    }

    /// The nodes that it cannot reach, and for how long.
    pub fn unreachable(&self, now: Now, router: ProcessId) -> impl Iterator<Item = (ProcessId, Millis)> {
        self.current(now, router).flat_map(|(_, report)| report.unreachable.iter().copied())
    }

    pub fn serving(&self, now: Now, router: ProcessId) -> Option<Serving> {
        let ports = self.current(now, router).filter(|(_, report)| report.serving.is_some());
        ports.min_by_key(|(age_ms, _)| *age_ms)?.1.serving.clone()
    }
}

#[test]
fn a_dead_routers_late_reports_make_no_rival() {
    let has_rival = |reports: &[(u32, Millis)]| {
        let mut all = RouterReports::default();
        reports.iter().any(|&(guest, steady_ms)| {
            let (now, from) = (Now { steady_ms, unix_ms: 0 }, Peer { id: ProcessId(0), guest });
            let has_rival = all.has_rival(now, from);
            all.note(now, from, &RouterReport { serving: Some(Serving::default()), ..Default::default() });
            has_rival
        })
    };
    assert!(!has_rival(&[(1, 0), (2, 900), (1, 1_000), (1, 1_001), (2, 1_400), (2, 1_900)]));
    assert!(has_rival(&[(1, 0), (2, 400), (1, 500), (2, 900), (1, 1_000)]));
}

#[test]
fn a_tool_stands_in_for_no_router_and_hides_no_embedded_client() {
    let (mut all, id) = (RouterReports::default(), ProcessId(0));
    let now = Now { steady_ms: 10, unix_ms: 0 };
    all.note(now, Peer { id, guest: 1 }, &RouterReport { stands_aside: true, ..Default::default() });
    assert_eq!(all.unserved_ms(now, id), Some(HEARD_MS));
    all.note(now, Peer { id, guest: 2 }, &RouterReport::default());
    assert_eq!(all.unserved_ms(now, id), Some(0));
}
