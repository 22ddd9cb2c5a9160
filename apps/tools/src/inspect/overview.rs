//! One account of the cluster from the approvers' several, of which one may be a lie.
//!
//! Each figure is the second-worst of those given. It then lies between two honest approvers' figures, so a
//! liar can neither hide trouble nor invent it. Each name or text is one that two have given. With fewer than three
//! accounts one is enough, and `status` warns of that.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Deref;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use countersign_types::block::{Head, QUORUM};
use countersign_types::starts::StartId;
use countersign_types::status::{
    DialStatus, Failing, LISTEN_MS, MAX_RANGES_AT_RISK, NodeState, NodeStatus, ProcessStatus, RangeAtRisk,
    Status, count_failing,
};
use countersign_types::vouch::Ticket;
use countersign_types::wire::control::{Answer, Question};
use countersign_types::wire::routers::{MAX_RANGES_NAMED, Serving};
use countersign_types::{Charter, Height, Millis, ProcessId, RangeId, Role, Span};
use serde::Serialize;

use super::Panel;
use super::agreement::Needed;
use crate::limits::*;
use crate::output::SpanText;

/// The approvers answer, but cannot tell the cluster's state yet.
#[derive(Debug, thiserror::Error)]
#[error("the approvers have just started or resumed, and have yet to hear from everyone")]
pub struct NotYetKnown;

#[derive(Clone, Debug, Serialize)]
pub struct Overview {
    #[serde(flatten)]
    pub merged: Status<SpanText>,
    /// When the approvers answered, in Unix time. Every age counts back from here.
    pub taken_at_ms: Millis,
    /// What each approver that answered said for itself.
    pub approvers: Vec<ApproverView>,
}

impl Deref for Overview {
    type Target = Status<SpanText>;

    fn deref(&self) -> &Self::Target {
        &self.merged
    }
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct ApproverView {
    pub name: String,
    pub fresh: bool,
    pub log_height: Height,
    pub log_after: Height,
    pub fetches_log: bool,
    pub under_replicated: u64,
    /// Its reasons why work is blocked or held that no other approver gives.
    pub alone_says: Vec<String>,
    /// The approvers and coordinators that it does not hear.
    pub misses: Vec<String>,
    /// Whether the cluster is a standby, by the last word that it has of each node, lost ones included.
    #[serde(skip)]
    pub heard_of_standby: Option<bool>,
}

impl Overview {
    /// The running nodes that wait for operators' word: each one's name, its start, and how many copies wait.
    pub fn unproved(&self) -> impl Iterator<Item = (&String, StartId, u32)> {
        self.running()
            .filter_map(|node| node.stats.unproved.map(|(start, copies)| (&node.name, start, copies)))
    }

    /// The same for copies that have only one source, with each node's ticket.
    pub fn single_sources(&self) -> impl Iterator<Item = (&String, Ticket, u32)> {
        self.running()
            .filter_map(|it| it.stats.single_source.map(|(ticket, copies)| (&it.name, ticket, copies)))
    }

    /// The same for copies that wait for entries which no voter gives them.
    pub fn owing(&self) -> impl Iterator<Item = (&String, Ticket, u32)> {
        self.running().filter_map(|it| it.stats.owing.map(|(ticket, copies)| (&it.name, ticket, copies)))
    }

    pub fn running(&self) -> impl Iterator<Item = &NodeStatus> {
        self.nodes.iter().filter(|node| matches!(node.state, NodeState::Live | NodeState::Draining))
    }

    /// Waits for approvers that have just started.
    pub fn ask(panel: &mut Panel) -> Result<Self> {
        let accounts = await_accounts(panel)?;
        Self::merge(panel.charter(), &accounts).context("no approver gave a status")
    }

    /// Fails with [`NotYetKnown`] instead.
    pub fn ask_now(panel: &mut Panel) -> Result<Self> {
        let accounts = ask_accounts(panel)?;
        Self::merge(panel.charter(), &accounts).context("no approver gave a status")
    }

    /// Like [`Self::ask`], but `at_risk` names every range that has lost two voters, however many there are.
    pub fn ask_in_full(panel: &mut Panel) -> Result<Self> {
        let mut accounts = await_accounts(panel)?;
        let all: Vec<_> = accounts.values().collect();
        let at_risk = Needed::among(all.len())
            .worst(&all, |it| it.under_replicated)
            .map_or(0, |it| it.under_replicated);
        add_endangered(panel, at_risk, &mut accounts);
        Self::merge(panel.charter(), &accounts).context("no approver gave a status")
    }

    /// The ranges that have a leader which can serve, by the nodes' own accounts.
    pub fn led(&self) -> u64 {
        self.nodes.iter().map(|node| u64::from(node.leaders)).sum()
    }

    pub fn is_serving(&self) -> bool {
        self.without_majority == 0 && self.led() >= self.ranges
    }

    /// Whether every node is up and every copy is healthy.
    pub fn is_whole(&self) -> bool {
        let is_up = |node: &NodeStatus| matches!(node.state, NodeState::Live | NodeState::Draining);
        self.fresh && self.under_replicated == 0 && self.nodes.iter().all(is_up)
    }

    fn merge(charter: &Charter, accounts: &BTreeMap<ProcessId, Status>) -> Option<Self> {
        // An approver that knows it is behind is left out, unless the rest could then not outvote a liar.
        let fresh = accounts.values().filter(|status| status.fresh).count();
        let all: Vec<&Status> = accounts.values().collect();
        let used: Vec<&Status> = accounts.values().filter(|status| status.fresh || fresh < QUORUM).collect();
        let needed = Needed::among(used.len());
        let high = |figure: fn(&Status) -> u64| needed.worst(&used, figure).map(figure);
        let low = |figure: fn(&Status) -> u64| needed.worst(&used, |s| Reverse(figure(s))).map(figure);
        let lines = |list: fn(&Status) -> &[String]| {
            Needed(all.len().min(2)).common(all.iter().map(|it| first_lines(list(it))))
        };
        let (blocked, merges_held) = (lines(|status| &status.blocked), lines(|status| &status.merges_held));
        let view = |(&id, status): (&ProcessId, &Status)| {
            let Status { fresh, log_height, log_after, fetches_log, under_replicated, .. } = *status;
            let mut alone_says =
                Needed(1).common([first_lines(&status.blocked), first_lines(&status.merges_held)]);
            alone_says.retain(|it| !blocked.contains(it) && !merges_held.contains(it));
            let is_missed = |name: &String| !status.others.iter().any(|it| it.name == *name && it.live);
            ApproverView {
                name: charter.name(id).to_owned(),
                fresh,
                log_height,
                log_after,
                fetches_log,
                under_replicated,
                alone_says,
                misses: charter
                    .with_role(Role::Approver)
                    .chain(charter.with_role(Role::Coordinator))
                    .map(|it| charter.name(it).to_owned())
                    .filter(is_missed)
                    .collect(),
                heard_of_standby: status.nodes.iter().filter_map(|it| it.stats.follows).max(),
            }
        };
        let approvers = accounts.iter().map(view).collect();
        let log_height = low(|status| status.log_height)?;
        let heads = used.iter().map(|status| &status.head).filter(|head| head.height == log_height);
        let head = needed.commonest(heads).copied().unwrap_or(Head { height: log_height, ..Head::default() });
        let age = |age: fn(&Status) -> Option<Millis>| {
            needed.worst(&used, |status| age(status).unwrap_or(Millis::MAX)).and_then(age)
        };
        let (ranges, failing) = (high(|status| status.ranges)?, failing(charter, &used));
        let merged = Status {
            map_age_ms: age(|status| status.map_age_ms),
            heartbeats_age_ms: age(|status| status.heartbeats_age_ms),
            keys: high(|status| status.keys)?,
            stored_bytes: high(|status| status.stored_bytes)?,
            bytes_to_copy: high(|status| status.bytes_to_copy)?,
            ranges_failing: count_failing(&failing).min(ranges),
            failing,
            ranges,
            under_replicated: high(|status| status.under_replicated)?,
            without_majority: high(|status| status.without_majority)?,
            short_of_racks: high(|status| status.short_of_racks)?,
            short_of_sites: high(|status| status.short_of_sites)?,
            min_voters: low(|status| status.min_voters.into())? as u32,
            moves_open: high(|status| status.moves_open)?,
            moves_done: low(|status| status.moves_done)?,
            merges_open: low(|status| status.merges_open)?,
            merges_done: low(|status| status.merges_done)?,
            dial: dial(&used),
            moves_per_minute: low(|status| status.moves_per_minute)?,
            log_height,
            head,
            charter: low(|status| status.charter.into())? as u32,
            log_after: low(|status| status.log_after)?,
            fetches_log: low(|status| status.fetches_log.into())? > 0,
            rules: low(|status| status.rules.into())? as u32,
            fresh: fresh >= 2,
            forked: needed.worst(&all, |status| status.forked)?.forked,
            coordinator: needed.commonest(used.iter().flat_map(|status| &status.coordinator)).cloned(),
            blocked,
            merges_held,
            drift: lines(|status| &status.drift),
            at_risk: ranges_at_risk(&used),
            nodes: nodes(charter, &used),
            others: others(charter, &used),
        };
        let taken_at_ms = countersign_net::now().unix_ms;
        Some(Self { merged, taken_at_ms, approvers })
    }
}

fn ask_accounts(panel: &mut Panel) -> Result<BTreeMap<ProcessId, Status>> {
    let (mut accounts, mut listening) = (BTreeMap::new(), 0);
    for (id, answer) in panel.ask_all(Question::Status)? {
        listening += usize::from(matches!(answer, Answer::Listening));
        accounts.extend(answer.into_status().map(|status| (id, status)));
    }
    // The first to finish listening could not outvote a liar. But one that alone says that it listens may be that liar.
    ensure!(listening == 0 || (listening < ENOUGH_APPROVERS && accounts.len() >= 2), NotYetKnown);
    Ok(accounts)
}

fn await_accounts(panel: &mut Panel) -> Result<BTreeMap<ProcessId, Status>> {
    let deadline = Instant::now() + Duration::from_millis(2 * LISTEN_MS);
    loop {
        match ask_accounts(panel) {
            Err(error) if error.is::<NotYetKnown>() && Instant::now() < deadline => {
                std::thread::sleep(LOOK_EVERY)
            }
            result => return result,
        }
    }
}

/// Reads enough pages for `at_most` ranges, so that a liar cannot go on for ever. An approver that falls silent, or
/// far behind, is outvoted like one that leaves ranges out.
fn add_endangered(panel: &mut Panel, at_most: u64, accounts: &mut BTreeMap<ProcessId, Status>) {
    // The list is worst first, so it has left some out only if its last is one of them.
    let is_cut = |account: &Status| {
        account.at_risk.get(MAX_RANGES_AT_RISK - 1).is_some_and(|it| it.unhealthy.len() >= 2)
    };
    if !accounts.values().any(is_cut) {
        return;
    }
    // All are asked, so that one alone cannot keep the command waiting.
    let first = accounts.keys().map(|&id| (id, Question::Endangered { from: RangeId(0) })).collect();
    panel.ask_each(first, |approver, answer| {
        let (Answer::Endangered(page), ranges) = (answer, &mut accounts.get_mut(&approver)?.at_risk) else {
            return None;
        };
        let last_of_full = page.get(MAX_RANGES_AT_RISK - 1).map(|last| last.range);
        ranges.extend(page.into_iter().take(MAX_RANGES_AT_RISK));
        let last = last_of_full.filter(|_| ranges.len() as u64 <= at_most + MAX_RANGES_AT_RISK as u64)?;
        Some(Question::Endangered { from: RangeId(last.0.saturating_add(1)) })
    });
}

fn first_lines(lines: &[String]) -> &[String] {
    &lines[..lines.len().min(MAX_LINES)]
}

/// Gathers what the approvers say under each key, counting each approver once.
fn by_key<'a, T, K: Ord>(
    accounts: &[&'a Status],
    list: fn(&Status) -> &[T],
    key: fn(&'a T) -> K,
) -> BTreeMap<K, Vec<&'a T>> {
    let mut gathered = BTreeMap::<K, Vec<&T>>::new();
    for account in accounts {
        let once_each: BTreeMap<K, &T> = list(account).iter().map(|item| (key(item), item)).collect();
        once_each.into_iter().for_each(|(key, item)| gathered.entry(key).or_default().push(item));
    }
    gathered
}

/// It has ended once too few say that it turns.
fn dial(accounts: &[&Status]) -> Option<DialStatus> {
    let (needed, said) =
        (Needed::among(accounts.len()), Vec::from_iter(accounts.iter().flat_map(|it| &it.dial)));
    let per_mille = needed.worst(&said, |dial| Reverse(dial.per_mille))?.per_mille;
    Some(DialStatus { per_mille, pause: needed.commonest(said.iter().flat_map(|dial| &dial.pause)).copied() })
}

fn nodes(charter: &Charter, accounts: &[&Status]) -> Vec<NodeStatus> {
    let needed = Needed::among(accounts.len());
    let said = by_key(accounts, |status| &status.nodes, |node| node.name.as_str());
    let gravity = |node: &NodeStatus| match node.state {
        NodeState::Live => 0,
        NodeState::Draining => 1,
        NodeState::Suspect => 2,
        NodeState::Dead => 3,
    };
    let merge = |(id, member): (_, &countersign_types::Member)| {
        let said = said.get(member.name.as_str())?;
        let age = |node: &NodeStatus| node.age_ms.unwrap_or(Millis::MAX);
        let heartbeat = needed.worst(said, |node| (Reverse(node.leaders), age(node)))?;
        Some(NodeStatus {
            name: member.name.clone(),
            rack: member.rack.clone(),
            site: charter.site(id).map(str::to_owned),
            cell: Some(charter.cell_of(id).map(|cell| cell.number)),
            state: needed.worst(said, gravity)?.state,
            copies: needed.worst(said, |node| node.copies)?.copies,
            leaders: heartbeat.leaders,
            silent_ms: needed.worst(said, |node| node.silent_ms)?.silent_ms,
            log_height: needed.worst(said, |node| Reverse(node.log_height))?.log_height,
            version: needed.commonest(said.iter().flat_map(|node| &node.version)).cloned(),
            slow: needed.worst(said, |node| node.slow)?.slow,
            unreachable_from: needed.common(
                said.iter()
                    .map(|it| &it.unreachable_from[..it.unreachable_from.len().min(charter.members.len())]),
            ),
            age_ms: needed.worst(said, age)?.age_ms,
            unproved_ms: needed.worst(said, |node| Reverse(node.unproved_ms))?.unproved_ms,
            stats: needed.corroborate(&heartbeat.stats, &Vec::from_iter(said.iter().map(|node| &node.stats))),
        })
    };
    charter.serving().filter(|(_, member)| member.role == Role::Node).filter_map(merge).collect()
}

fn others(charter: &Charter, accounts: &[&Status]) -> Vec<ProcessStatus> {
    let needed = Needed::among(accounts.len());
    let said = by_key(accounts, |status| &status.others, |process| process.name.as_str());
    let merge = |(_, member): (_, &countersign_types::Member)| {
        let said = said.get(member.name.as_str())?;
        let ports: Vec<_> = said.iter().flat_map(|process| &process.serving).collect();
        let urgency =
            |port: &Serving| (port.reload_failures.len(), port.certificate_expires_unix_ms.map(Reverse));
        Some(ProcessStatus {
            name: member.name.clone(),
            role: member.role,
            live: needed.worst(said, |process| !process.live)?.live,
            age_ms: needed.worst(said, |process| process.age_ms.unwrap_or(Millis::MAX))?.age_ms,
            log_height: needed.worst(said, |process| Reverse(process.log_height))?.log_height,
            version: needed.commonest(said.iter().flat_map(|process| &process.version)).cloned(),
            serving: needed.worst(&ports, urgency).map(|port| needed.corroborate(port, &ports)),
        })
    };
    charter.serving().filter_map(merge).collect()
}

fn failing(charter: &Charter, accounts: &[&Status]) -> Vec<Failing> {
    let needed = Needed::among(accounts.len());
    let said = by_key(accounts, |status| &status.failing, |entry| (entry.cause, &entry.node, &entry.router));
    let merge = |said: Vec<&Failing>| {
        let entry = needed.worst(&said, |entry| entry.count)?;
        let mut ranges =
            needed.common(said.iter().map(|it| &it.ranges[..it.ranges.len().min(MAX_RANGES_NAMED)]));
        ranges.truncate(MAX_RANGES_NAMED);
        let (for_ms, age_ms) =
            (needed.worst(&said, |it| it.for_ms)?.for_ms, needed.worst(&said, |it| it.age_ms)?.age_ms);
        let names_members =
            entry.node.iter().chain([&entry.router]).all(|name| charter.by_name(name).is_some());
        names_members.then(|| Failing { ranges, for_ms, age_ms, ..entry.clone() })
    };
    said.into_values().filter_map(merge).collect()
}

/// To leave a range out is to call it healthy, so the second-worst account is the second that names it.
fn ranges_at_risk(accounts: &[&Status]) -> Vec<RangeAtRisk<SpanText>> {
    let needed = Needed::among(accounts.len());
    let said = by_key(accounts, |status| &status.at_risk, |range| range.range);
    let merge = |said: Vec<&RangeAtRisk>| {
        let RangeAtRisk { range, has_majority, .. } = *needed.worst(&said, |range| !range.has_majority)?;
        let names =
            |list: fn(&RangeAtRisk) -> &[String]| needed.common(said.iter().map(|it| first_lines(list(it))));
        let (mut healthy, unhealthy) = (names(|it| &it.healthy), names(|it| &it.unhealthy));
        healthy.retain(|name| !unhealthy.contains(name));
        let behind = names(|it| &it.behind).into_iter().filter(|name| healthy.contains(name)).collect();
        let span = needed.commonest(said.iter().map(|it| &it.span)).unwrap_or(&Span::default()).into();
        Some(RangeAtRisk { range, span, has_majority, healthy, unhealthy, behind })
    };
    let mut ranges: Vec<_> = said.into_values().filter_map(merge).collect();
    ranges.sort_by_key(|range| (range.has_majority, range.healthy.len()));
    ranges
}

#[cfg(test)]
mod tests {
    use countersign_types::{Hash, Member};

    use super::*;

    fn account(troubled: bool) -> Status {
        let node = NodeStatus {
            name: "n1".into(),
            rack: "r1".into(),
            state: if troubled { NodeState::Dead } else { NodeState::Live },
            copies: 1,
            ..NodeStatus::default()
        };
        let range = RangeAtRisk {
            behind: Vec::new(),
            range: RangeId(7),
            span: Default::default(),
            has_majority: true,
            healthy: Vec::new(),
            unhealthy: Vec::new(),
        };
        Status {
            fresh: true,
            under_replicated: troubled.into(),
            // Repeating a claim must not make it count as two approvers'.
            at_risk: if troubled { vec![range; 2] } else { Vec::new() },
            nodes: vec![node; 2],
            ..Status::default()
        }
    }

    fn merged(accounts: impl Iterator<Item = Status>) -> Overview {
        let node = Member { rack: "r1".into(), ..Member::new("n1".into(), Role::Node, Default::default()) };
        let (members, limits) = (vec![node], Default::default());
        let charter = Charter::new(Vec::new(), 1, members, limits);
        Overview::merge(&charter, &(1..).map(ProcessId).zip(accounts).collect()).unwrap()
    }

    fn shows_trouble(accounts: impl Iterator<Item = Status>) -> [bool; 3] {
        let merged = merged(accounts);
        [merged.under_replicated > 0, !merged.at_risk.is_empty(), merged.nodes[0].state == NodeState::Dead]
    }

    #[test]
    fn one_liar_hides_nothing_and_among_three_invents_nothing() {
        for count in 2..=4 {
            for liar in 0..count {
                assert_eq!(shows_trouble((0..count).map(|each| account(each != liar))), [true; 3]);
                assert_eq!(shows_trouble((0..count).map(|each| account(each == liar))), [count == 2; 3]);
            }
        }
    }

    #[test]
    fn a_liar_whose_figures_lie_between_the_others_cannot_slip_anything_in_beside_them() {
        let timed = |figure: u32, is_liar: bool| {
            let mut status = account(true);
            let word = || "invented".to_owned();
            status.head = Head { height: figure.into(), hash: Hash::of("head", &figure) };
            status.log_height = figure.into();
            for (node, range) in status.nodes.iter_mut().zip(&mut status.at_risk) {
                (node.leaders, node.stats.reads) = (figure, figure.into());
                range.healthy = vec!["n1".to_owned(); figure as usize];
                if is_liar {
                    (node.stats.reads, node.stats.unproved, node.version) =
                        (999_999, Some((999_999, 1)), Some(word()));
                    (range.unhealthy, range.behind, range.span.start) =
                        (vec![word()], vec![word()], word().into());
                    status.head.hash = Hash([0x99; 32]);
                }
            }
            status
        };
        let shown = serde_json::to_string(
            &merged([timed(1, false), timed(2, true), timed(3, false)].into_iter()).merged,
        )
        .unwrap();
        assert!(!shown.contains("invented") && !shown.contains("999999"), "{shown}");
    }

    #[test]
    fn a_liar_is_outvoted_although_it_has_left_only_one_other_fresh() {
        let stale = Status { fresh: false, ..account(false) };
        assert_eq!(shows_trouble([account(true), account(false), stale].into_iter()), [false; 3]);
    }

    #[test]
    fn claiming_to_be_the_only_fresh_approver_gains_nothing() {
        let honest = Status { fresh: false, ..account(true) };
        assert_eq!(shows_trouble([account(false), honest.clone(), honest].into_iter()), [true; 3]);
    }
}
