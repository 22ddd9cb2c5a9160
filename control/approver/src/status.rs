//! The cluster's state for operators: the certified map, joined with what this approver hears.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use countersign_chain::ChainClient;
use countersign_rules::{Account, Backlog, Copies, Hindrance, Map};
use countersign_types::command::Route;
use countersign_types::order::{Cause, Task};
use countersign_types::status::{
    LISTEN_MS, Location, MAX_RANGES_AT_RISK, NodeState, NodeStatus, ProcessStatus, RangeAtRisk, Status,
    count_failing,
};
use countersign_types::{Member, Millis, Now, ProcessId, RangeId, Role, Standing};

use crate::clock::LogClock;
use crate::limits::{DEAF_MS, GIVEN_UP_MS, HEARD_MS, PACE_MS, STUCK_LOG_MS, UNREACHABLE_MS};
use crate::routers::RouterReports;
use crate::symptoms;
use crate::watch::{NodeWatch, Watch};

/// Figures that are taken at each review.
pub struct Progress {
    /// Recent counts of finished moves.
    moves: VecDeque<(Millis, u64)>,
    pub keys: u64,
    sampled_ms: Millis,
    /// Since when this approver has run without a gap.
    listening_since_ms: Millis,
}

impl Progress {
    pub fn new(now: Now) -> Self {
        Self { moves: VecDeque::new(), keys: 0, sampled_ms: now.steady_ms, listening_since_ms: now.steady_ms }
    }

    pub fn sample(&mut self, now: Now, map: &Map, watch: &Watch) {
        self.listening_since_ms = now.steady_ms - self.listened_ms(now);
        self.sampled_ms = now.steady_ms;
        self.moves.retain(|&(at_ms, _)| now.steady_ms < at_ms + PACE_MS);
        self.moves.push_back((now.steady_ms, map.moves_done()));
        // A silent node's last count stands until its copies are made again elsewhere.
        let holders = map.charter().with_role(Role::Node).filter(|&node| map.copies_on(node) > 0);
        let keys = holders.filter_map(|node| watch.node(node)).map(|node| node.stats.keys);
        self.keys = keys.fold(0, u64::saturating_add) / u64::from(map.charter().limits.copies);
    }

    fn listened_ms(&self, now: Now) -> Millis {
        if now.steady_ms - self.sampled_ms >= DEAF_MS { 0 } else { now.steady_ms - self.listening_since_ms }
    }

    fn per_minute(&self) -> u64 {
        let Some((first, last)) = self.moves.front().zip(self.moves.back()) else { return 0 };
        (last.1.saturating_sub(first.1) * 60_000).checked_div(last.0 - first.0).unwrap_or(0)
    }
}

/// What the other jobs know, lent for one answer.
pub struct View<'a> {
    pub chain: &'a ChainClient,
    pub clock: &'a LogClock,
    pub watch: &'a Watch,
    pub routers: &'a RouterReports,
    pub progress: &'a Progress,
    pub backlog: &'a Backlog,
}

impl View<'_> {
    /// Whether it is too soon after a start or a pause to tell those who are silent from those not yet heard.
    pub(crate) fn is_listening(&self, now: Now) -> bool {
        let (map, listened_ms) = (self.chain.map(), self.progress.listened_ms(now));
        let is_recent = |age_ms: Option<Millis>| age_ms.is_some_and(|age_ms| age_ms < listened_ms);
        // What it reads first after a pause may have waited on a link that its sender has since given up.
        let is_heard = |(id, member): (ProcessId, &Member)| match member.role {
            Role::Node => {
                let is_linked = self.watch.node(id).is_some_and(|node| !node.has_hung_up);
                map.is_dead(id) || (is_linked && is_recent(self.heartbeat_age_ms(now, id)))
            }
            Role::Router => is_recent(self.routers.age_ms(now, id)) && is_recent(self.watch.age_ms(now, id)),
            Role::Approver | Role::Coordinator => is_recent(self.watch.age_ms(now, id)),
            Role::Observer | Role::Reader => true,
        };
        listened_ms < LISTEN_MS && !(self.chain.is_fresh(now) && map.charter().serving().all(is_heard))
    }

    fn heartbeat_age_ms(&self, now: Now, node: ProcessId) -> Option<Millis> {
        Some(now.steady_ms - self.watch.node(node)?.heartbeat_ms?)
    }

    pub fn status(&self, now: Now) -> Status {
        let (map, charter) = (self.chain.map(), self.chain.map().charter());
        let others = charter.serving().filter(|(id, m)| {
            !matches!(m.role, Role::Node | Role::Observer | Role::Reader) || charter.feeders.contains(id)
        });
        let failing: Vec<_> =
            charter.with_role(Role::Router).flat_map(|id| self.routers.failing(now, id, map)).collect();
        let total = |figure: fn(&NodeWatch) -> u64| {
            self.healthy_nodes(now).map(|(_, node)| figure(node)).fold(0, u64::saturating_add)
        };
        let mut status = Status {
            fresh: self.chain.is_fresh(now),
            forked: self.chain.forked(),
            map_age_ms: self.chain.head_age_ms(now),
            heartbeats_age_ms: self.healthy_nodes(now).map(|(_, node)| node.silent_ms(now)).max(),
            log_height: map.height(),
            head: self.chain.head(),
            charter: charter.number,
            rules: charter.rules.0,
            log_after: self
                .chain
                .checkpoints()
                .first()
                .map_or(self.chain.head(), |oldest| oldest.head)
                .height,
            fetches_log: self.chain.lacks_past(),
            coordinator: Some(charter.name(map.coordinator()).to_owned()),
            ranges: map.range_count() as u64,
            moves_open: map.orders().filter(|order| order.task.cause().is_some()).count() as u64,
            moves_done: map.moves_done(),
            merges_open: map.merges_open() as u64,
            merges_done: map.merges_done(),
            moves_per_minute: self.progress.per_minute(),
            keys: self.progress.keys,
            stored_bytes: total(|node| node.stats.stored_bytes),
            bytes_to_copy: total(|node| node.stats.bytes_to_copy),
            ranges_failing: count_failing(&failing).min(map.range_count() as u64),
            failing,
            blocked: self.obstacles(now),
            merges_held: merges_held(map, map.merges_hindered().collect()),
            drift: map.drifting().iter().map(|&node| charter.name(node).to_owned()).collect(),
            nodes: self.node_statuses(now),
            others: others.map(|(id, member)| self.process_status(now, id, member)).collect(),
            ..Status::default()
        };
        self.assess_ranges(now, &mut status);
        status
    }

    fn copies(&self, now: Now) -> Copies<'_> {
        let (map, mut unreachable) = (self.chain.map(), self.unreachable_nodes(now));
        let account = |node| {
            let stats = &self.watch.node(node).filter(|node| node.is_live(now))?.stats;
            let unreachable_from = unreachable.remove(&node).into_iter().flatten().collect();
            Some(Account { node, stats, unreachable_from })
        };
        Copies::without_passing_lags(map, map.charter().with_role(Role::Node).filter_map(account))
    }

    fn assess_ranges(&self, now: Now, status: &mut Status) {
        let (map, copies) = (self.chain.map(), self.copies(now));
        let degraded: Vec<_> = map.degraded().collect();
        let mut short = Vec::new();
        status.min_voters = u32::MAX;
        for range in map.ranges() {
            let voters = map.voters(range);
            let healthy = voters.iter().filter(|seat| copies.is_ready(seat.node, range)).count();
            status.min_voters = status.min_voters.min(voters.len() as u32);
            status.short_of_racks += u64::from(map.shares_a_rack(range));
            status.short_of_sites += u64::from(map.depends_on_a_site(range));
            if !copies.is_whole(range) || degraded.binary_search(&range).is_ok() {
                short.push((self.has_majority(now, range, &copies), healthy, range));
            }
        }
        status.under_replicated = short.len() as u64;
        status.without_majority = short.iter().filter(|(has_majority, ..)| !has_majority).count() as u64;
        short.sort_unstable();
        let down = short.iter().filter(|(has_majority, ..)| !has_majority).map(|&(.., range)| range);
        let is_heard = |node| self.watch.is_healthy(now, node) && !map.is_dead(node);
        status.blocked.extend(crate::recovering::explain(map, down, is_heard, |node, range| {
            copies.is_ready(node, range)
        }));
        let worst = short.iter().take(MAX_RANGES_AT_RISK);
        status.at_risk = worst.map(|&(.., range)| self.describe(now, range, &copies)).collect();
    }

    /// See [`Question::Endangered`](countersign_types::wire::control::Question::Endangered).
    pub fn endangered(&self, now: Now, from: RangeId) -> Vec<RangeAtRisk> {
        let (map, copies) = (self.chain.map(), self.copies(now));
        let lost = |range| map.voters(range).iter().filter(|seat| !copies.is_ready(seat.node, range)).count();
        let endangered = (from.0..map.next_range_id().0).map(RangeId).filter(|&range| lost(range) >= 2);
        endangered.take(MAX_RANGES_AT_RISK).map(|range| self.describe(now, range, &copies)).collect()
    }

    /// A move's destination may be a voter before the log says so. A node under a hold is never declared dead, so
    /// it counts as lost once a mere learner would have been given up.
    fn has_majority(&self, now: Now, range: RangeId, copies: &Copies) -> bool {
        let (map, voters) = (self.chain.map(), self.chain.map().voters(range));
        let lost_after_ms = map.charter().limits.dead_after_ms + GIVEN_UP_MS;
        let is_silent = |node| self.watch.node(node).is_some_and(|it| it.silent_ms(now) >= lost_after_ms);
        let is_stuck = || {
            let warrant = self.chain.ledger().warrant(range);
            warrant.is_some_and(|it| it.header.time_ms + lost_after_ms <= self.clock.estimate(now))
        };
        let is_lost = |node| match voters.iter().any(|seat| seat.node == node) {
            true => !copies.is_ready(node, range),
            false => map.is_dead(node) || (is_silent(node) && is_stuck()),
        };
        !map.may_lack_majority(range, is_lost)
    }

    fn describe(&self, now: Now, range: RangeId, copies: &Copies) -> RangeAtRisk {
        let map = self.chain.map();
        let names = |is_such: &dyn Fn(ProcessId) -> bool| -> Vec<String> {
            let voters = map.voters(range).into_iter().filter(|seat| is_such(seat.node));
            voters.map(|seat| map.charter().name(seat.node).to_owned()).collect()
        };
        RangeAtRisk {
            range,
            span: map.span(range).unwrap_or_default(),
            has_majority: self.has_majority(now, range, copies),
            healthy: names(&|node| copies.is_ready(node, range)),
            unhealthy: names(&|node| !copies.is_ready(node, range)),
            behind: names(&|node| copies.is_ready(node, range) && !copies.is_fit(node, range)),
        }
    }

    fn obstacles(&self, now: Now) -> Vec<String> {
        let (map, charter) = (self.chain.map(), self.chain.map().charter());
        let mut reasons = Vec::new();
        if self.chain.forked() {
            reasons.push(
                "the log has forked or holds an illegal block; see alerts, and sign an epoch".to_owned(),
            );
        } else if !self.chain.is_fresh(now) {
            reasons.push("fewer than three approvers are in touch, so no move can be approved".to_owned());
        } else if self.clock.elapsed_ms(now) >= STUCK_LOG_MS {
            reasons.push(
                "approvers are in touch but agree on no block; see alerts, and if it lasts sign an epoch"
                    .to_owned(),
            );
        }
        if !charter.with_role(Role::Coordinator).any(|id| self.watch.hears(now, id)) {
            reasons.push("no coordinator is heard, so no death or move is proposed; start one".to_owned());
        }
        let is_disputed = |&&node: &&ProcessId| {
            let is_overdue =
                self.watch.node(node).is_some_and(|n| n.silent_ms(now) >= 2 * charter.limits.dead_after_ms);
            is_overdue && !map.is_dead(node) && !map.is_silent(node) && !self.watch.is_held(now, node)
        };
        let disputed: Vec<_> =
            self.watch.suspects().iter().filter(is_disputed).map(|&id| charter.name(id)).collect();
        if !disputed.is_empty() {
            reasons.push(format!(
                "silent here, but three approvers and most nodes do not agree: {}; check the network",
                disputed.join(", ")
            ));
        }
        let is_held = |&&node: &&ProcessId| {
            self.watch.is_held(now, node) && !map.is_dead(node) && self.watch.is_silent(now, node, charter)
        };
        let held: Vec<_> = self.watch.suspects().iter().filter(is_held).map(|&id| charter.name(id)).collect();
        if !held.is_empty() {
            reasons.push(format!(
                "silent, but not declared dead: {}; operators have held off their death for maintenance",
                held.join(", ")
            ));
        }
        // Nodes do not say in which ranges their disputes are.
        let has_versions =
            |node| self.watch.node(node).is_some_and(|it| it.is_live(now) && it.stats.disputed_versions > 0);
        let mut drains =
            map.orders().filter(|order| matches!(order.task, Task::Move { cause: Cause::Drain, .. }));
        if drains
            .any(|order| map.voters(order.range).iter().filter(|seat| has_versions(seat.node)).count() > 1)
        {
            reasons.push(
                "a drain cannot move a range that has rows in dispute; see `countersign disputes`, and sign `draft settle`"
                    .to_owned(),
            );
        }
        reasons.extend(self.backlog.blocked(map));
        reasons
    }

    fn node_statuses(&self, now: Now) -> Vec<NodeStatus> {
        let (map, charter) = (self.chain.map(), self.chain.map().charter());
        let is_slow = symptoms::slowness(self.healthy_nodes(now).map(|(_, node)| &node.stats));
        let unreachable = self.unreachable_nodes(now);
        let describe = |(id, member): (ProcessId, &Member)| {
            let watched = self.watch.node(id);
            let is_healthy = watched.is_some_and(|node| node.is_live(now));
            let stats = watched.map(|node| node.stats.clone()).unwrap_or_default();
            let cut_from = unreachable.get(&id).into_iter().flatten();
            NodeStatus {
                name: member.name.clone(),
                rack: member.rack.clone(),
                site: charter.site(id).map(str::to_owned),
                cell: None,
                state: match member.standing {
                    _ if map.is_dead(id) => NodeState::Dead,
                    _ if !is_healthy => NodeState::Suspect,
                    Standing::Draining => NodeState::Draining,
                    Standing::Active | Standing::Retired => NodeState::Live,
                },
                copies: map.copies_on(id),
                leaders: if is_healthy { stats.leaders } else { 0 },
                silent_ms: watched.map_or(0, |node| node.silent_ms(now)),
                log_height: self.watch.height(id),
                version: self.version(id),
                slow: self.watch.hears(now, id) && is_slow(&stats),
                unreachable_from: cut_from.map(|&other| charter.name(other).to_owned()).collect(),
                age_ms: self.heartbeat_age_ms(now, id),
                unproved_ms: watched.map_or(0, |node| node.unproved_ms(now)),
                stats,
            }
        };
        charter.serving().filter(|(_, member)| member.role == Role::Node).map(describe).collect()
    }

    fn healthy_nodes(&self, now: Now) -> impl Iterator<Item = (ProcessId, &NodeWatch)> + Clone {
        let ids = (0..self.chain.map().charter().members.len() as u16).map(ProcessId);
        ids.filter_map(move |id| Some((id, self.watch.node(id).filter(|node| node.is_healthy(now))?)))
    }

    /// The nodes that are heard here, each with the routers and nodes that cannot reach it.
    fn unreachable_nodes(&self, now: Now) -> BTreeMap<ProcessId, BTreeSet<ProcessId>> {
        let is_steady = |id| {
            let node = self.watch.node(id).filter(|node| node.is_healthy(now));
            node.is_some_and(|node| now.steady_ms - node.healthy_since_ms >= UNREACHABLE_MS)
        };
        let cuts =
            self.healthy_nodes(now).flat_map(|(id, node)| node.cut_off.iter().map(move |&to| (id, to)));
        let mut unreachable = symptoms::blame_cuts(cuts.filter(|&(_, other)| is_steady(other)));
        for router in self.chain.map().charter().with_role(Role::Router) {
            for (node, for_ms) in self.routers.unreachable(now, router) {
                if for_ms >= UNREACHABLE_MS && is_steady(node) {
                    unreachable.entry(node).or_default().insert(router);
                }
            }
        }
        unreachable
    }

    fn version(&self, id: ProcessId) -> Option<String> {
        self.chain.build_of(id).map(|build| build.program.to_string())
    }

    fn process_status(&self, now: Now, id: ProcessId, member: &Member) -> ProcessStatus {
        let is_self = id == self.chain.identity().id;
        let log_height = if is_self { self.chain.head().height } else { self.watch.height(id) };
        let unserved_ms = self.routers.unserved_ms(now, id).filter(|_| member.role == Role::Router);
        let age_ms = self.watch.age_ms(now, id).map(|ms| ms.max(unserved_ms.unwrap_or(0)));
        ProcessStatus {
            name: member.name.clone(),
            role: member.role,
            live: age_ms.is_some_and(|ms| ms < HEARD_MS),
            age_ms,
            log_height,
            version: self.version(id),
            serving: self.routers.serving(now, id),
        }
    }

    pub fn locate(&self, now: Now, key: &[u8]) -> Location {
        let (map, copies) = (self.chain.map(), self.copies(now));
        let shape = map.shape(map.route(Route::At(key))).expect("every key has a range");
        let name = |node| map.charter().name(node).to_owned();
        let moving_to = map.arriving(shape.range).first().map(|seat| name(seat.node));
        let leader = shape.succession().find(|&node| copies.is_ready(node, shape.range)).map(name);
        let voters = shape.voters.iter().map(|seat| name(seat.node)).collect();
        Location { range: shape.range, version: shape.version, span: shape.span, leader, voters, moving_to }
    }
}

fn merges_held(map: &Map, mut held: Vec<(RangeId, Hindrance)>) -> Vec<String> {
    held.sort_by_key(|&(_, why)| why);
    let start = |range| map.span(range).unwrap_or_default().start.escape_ascii().to_string();
    let explain = |ranges: &[(RangeId, Hindrance)]| {
        let ((first, why), (last, _)) = (ranges[0], ranges[ranges.len() - 1]);
        let why = match why {
            Hindrance::NoDraw => "their keys have drawn all the windows that they may this week",
            Hindrance::OverCap => "the nodes that they would join hold too many ranges",
        };
        format!(
            "{} small and cold ranges, which begin from \"{}\" through \"{}\", as {why}; `draft merge` orders it",
            ranges.len(),
            start(first),
            start(last)
        )
    };
    held.chunk_by(|a, b| a.1 == b.1).map(explain).collect()
}

#[test]
fn each_reason_for_not_merging_is_told_once_with_its_remedy() {
    let held = [(1, Hindrance::OverCap), (2, Hindrance::NoDraw), (3, Hindrance::OverCap)];
    let map = countersign_testbed::Testbed::new(6, 3, 8).map;
    let [draws, caps] =
        merges_held(&map, held.map(|(id, why)| (RangeId(id), why)).into()).try_into().unwrap();
    assert!(draws.starts_with("1 small") && draws.contains("drawn all the windows"), "{draws}");
    assert!(
        caps.starts_with("2 small") && caps.ends_with("too many ranges; `draft merge` orders it"),
        "{caps}"
    );
}
