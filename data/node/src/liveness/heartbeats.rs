//! Turns pings, heartbeats and their answers into the events that liveness takes, and sends what it decides.

use countersign_liveness::alone::Outlook;
use countersign_liveness::touch::{Setting, Touch};
use countersign_liveness::{Condition, Peers, Suspects};
use countersign_raft::Environment;
use countersign_types::block::Head;
use countersign_types::rate::Bucket;
use countersign_types::wire::health::{
    DiskMark, Fitness, HEARTBEAT_MS, HealthMessage, Heartbeat, Isolation, Lease, Listing, NodeStats, Word,
};
use countersign_types::{Feature, Millis, Outbox, Peer, ProcessId, Quorums, Role, Signed};

use crate::env::Env;
use crate::limits::*;
use crate::storage::age::check_mark;

#[derive(Default)]
pub struct Heartbeats {
    due: Millis,
    /// The nodes that it last told approvers were cut off.
    long_cut_off: Vec<ProcessId>,
    pub suspects: Suspects,
    pub own: Condition,
    touch: Touch,
    /// This node's own, as its peers were last told, and since when.
    fitness: (Fitness, Millis),
    failover: Failover,
}

/// A killed peer's links close at once, and its ranges should not have to wait for ticks.
#[derive(Default)]
struct Failover {
    /// A link has closed since the last turn.
    is_new: bool,
    /// Until then it looks at every turn.
    until: Millis,
    budget: Bucket,
}

/// What a message says that concerns the rest of the node.
#[derive(Default)]
pub struct Heard {
    pub head: Option<Head>,
    /// For an approver's answer to this start: what it remembers of this node's disk, if anything.
    pub remembered: Option<Option<Signed<DiskMark>>>,
}

/// Whether operators have put off the node's death, by this node's date.
pub fn is_held(node: ProcessId, env: &Env) -> bool {
    env.chain.charter().member(node).is_some_and(|it| it.maintenance_until_ms > env.clock.unix_ms)
}

fn with_setting(env: &mut Env, then: impl FnOnce(&mut Peers, Setting)) {
    let (me, now, started_at, charter) = (env.me, env.now(), env.local.started_at, env.chain.charter());
    let is_dead = &|node| env.chain.map().is_dead(node);
    then(&mut env.peers, Setting { me, now, started_at, charter, is_dead })
}

fn ping(node: ProcessId, env: &Env, out: &mut Outbox) {
    if node != env.me && env.role(node) == Some(Role::Node) {
        out.send(
            node,
            HealthMessage::Ping { nonce: env.starts.id(), sent_ms: Some(env.now()), head: env.chain.head() },
        );
    }
}

/// Whether it misses most of the live nodes, and more than the loss of one site or rack would explain.
fn is_outnumbered(env: &Env) -> bool {
    let charter = env.chain.charter();
    let live = || charter.with_role(Role::Node).filter(|&node| env.peers.hears(node) || !env.is_dead(node));
    let missed = || live().filter(|&node| !env.peers.hears(node));
    let place = |node| charter.site(node).or(charter.member(node).map(|it| &it.rack[..]));
    2 * missed().count() > live().count() && missed().map(place).min() != missed().map(place).max()
}

fn note_word(from: ProcessId, mut word: Word, is_healthy: bool, env: &mut Env, out: &mut Outbox) {
    if !env.starts.is_mutual(from) {
        word.fitness = Fitness::Unfit;
    }
    // Each start is recorded in answer to a ping, and a peer with many partners may not send its own for a long time.
    if word.fitness == Fitness::Unfit && is_healthy {
        env.peers.hurry(from);
        out.send(from, HealthMessage::NewWord);
    }
    let now = env.now();
    env.peers.alone.note_answer(from, word, now);
}

impl Heartbeats {
    /// `None` if the sender's role may not send the message.
    pub fn handle(
        &mut self,
        from: Peer,
        message: HealthMessage,
        env: &mut Env,
        out: &mut Outbox,
    ) -> Option<Heard> {
        let (role, now) = (env.role(from.id)?, env.now());
        // An answer to an earlier start proves nothing.
        let is_own = |nonce, env: &Env| env.starts.saved.history.rank(nonce).is_some();
        match (role, message) {
            (_, HealthMessage::Ping { nonce, sent_ms, head }) => {
                self.pong(from, (nonce, sent_ms), env, out);
                if role == Role::Node {
                    env.peers.note_ping(from.id);
                }
                Some(Heard { head: Some(head), remembered: None })
            }
            (
                Role::Node,
                HealthMessage::Pong {
                    nonce,
                    sent_ms,
                    head,
                    healthy,
                    disk_full,
                    isolation,
                    cost_ms,
                    pending_bytes,
                    word,
                },
            ) => {
                if let Some(sent_ms) =
                    sent_ms.filter(|_| is_own(nonce, env) && head.height <= env.chain.head().height)
                {
                    env.local.recency.note_level(from.id, sent_ms.min(now));
                }
                if sent_ms.is_none() && word.fitness == Fitness::Slow {
                    if is_own(nonce, env) && env.starts.is_mutual(from.id) {
                        env.peers.alone.note_sitting_out(from.id, now);
                    }
                } else if is_own(nonce, env) && env.peers.time_answer(from.id, sent_ms, cost_ms, now) {
                    env.peers.hear(from.id, healthy, disk_full, now);
                    note_word(from.id, word, healthy, env, out);
                    with_setting(env, |peers, it| self.touch.note_answer(from.id, peers, it));
                    let most_ms = if is_held(from.id, env) { 0 } else { env.limits().dead_after_ms };
                    env.peers.note_start(from.id, env.starts.between(from.id).to, most_ms);
                    env.local.memory.note_least(env.peers.note_pending(from.id, pending_bytes));
                    env.peers.note_isolation(from.id, isolation);
                    // So that its first notes need not wait for that.
                    if env.hears(from.id) {
                        env.starts.rank_to_admit(from.id, env.chain.charter());
                    }
                }
                Some(Heard { head: Some(head), remembered: None })
            }
            (Role::Approver, HealthMessage::HeartbeatAck { nonce, head, your_mark, suspects }) => {
                if is_own(nonce, env) {
                    self.note_suspects(from.id, suspects, env);
                    env.peers.alone.note_approver();
                    env.peers.alone.claims.note_approver(from.id, now);
                    with_setting(env, |peers, it| self.touch.note_answer(from.id, peers, it));
                } else if let Some(mark) = &your_mark {
                    check_mark(from.id, mark, env);
                }
                Some(Heard { head: Some(head), remembered: is_own(nonce, env).then_some(your_mark) })
            }
            (Role::Approver, HealthMessage::Rivals(mut answer)) => {
                answer.rivals.retain(|&node, _| node != env.me && env.role(node) == Some(Role::Node));
                env.peers.alone.note_lapses(now);
                env.peers.alone.claims.note_rivals(
                    from.id,
                    *answer,
                    env.starts.saved.history.first_id(),
                    now,
                );
                Some(Heard::default())
            }
            (Role::Approver, HealthMessage::Uncollected(peers)) => {
                let quorums = env.peers.alone.claims.usable();
                if let Some(uncollected) = &mut env.starts.uncollected {
                    uncollected.note(from.id, peers, quorums, now)
                }
                Some(Heard::default())
            }
            (Role::Router, HealthMessage::Unanswering(mut approvers)) => {
                approvers.retain(|&id| env.role(id) == Some(Role::Approver));
                env.peers.alone.claims.note_unanswering(from.id, approvers, now);
                Some(Heard::default())
            }
            (Role::Router, HealthMessage::Unreached { node, .. }) => {
                if env.role(node) == Some(Role::Node) && node != env.me && env.hears(node) {
                    out.send(node, HealthMessage::Unreached { router: from.id, node });
                }
                Some(Heard::default())
            }
            (Role::Node, HealthMessage::Unreached { router, node }) => {
                if node == env.me && env.role(router) == Some(Role::Router) {
                    self.own.note_complaint(router, now);
                    self.set_isolation(env.local.isolation.nodes.clone(), env);
                }
                Some(Heard::default())
            }
            (Role::Node, HealthMessage::NewWord) => {
                env.peers.hurry(from.id);
                Some(Heard::default())
            }
            (Role::Router | Role::Reader, HealthMessage::AskLease { session, asked_ms, waived }) => {
                env.peers.alone.lessees.note((from.id, session), asked_ms, &waived, now);
                env.peers.alone.follow(env.local.untold.nodes(), now);
                let mut lease = Lease { asked_ms, listed: env.peers.alone.listed(now) };
                if let Some(uncollected) = &env.starts.uncollected {
                    let Some(peers) = uncollected.peers() else { return Some(Heard::default()) };
                    lease.listed.retain(|(node, ..)| !peers.contains(node));
                    lease.listed.extend(peers.iter().map(|&node| (node, Listing::Unsettled, 0)));
                }
                out.send(from, HealthMessage::Lease { session, lease });
                Some(Heard::default())
            }
            _ => None,
        }
    }

    pub fn pong(&self, to: Peer, (nonce, sent_ms): (u64, Option<Millis>), env: &Env, out: &mut Outbox) {
        let fitness = if env.starts.is_mutual(to.id) { self.own_fitness(env) } else { Fitness::Unfit };
        let pong = HealthMessage::Pong {
            nonce,
            sent_ms,
            head: env.chain.head(),
            healthy: env.is_healthy(),
            disk_full: env.local.disk_full,
            isolation: env.local.isolation.clone(),
            cost_ms: self.own.cost.told_ms(env.peers.least_round_trip_ms),
            pending_bytes: env.options.pending_bytes as u64,
            word: env.peers.alone.word_for(to.id, fitness),
        };
        out.send(to, pong);
    }

    fn own_fitness(&self, env: &Env) -> Fitness {
        self.own.fitness(env.local.is_stopping)
    }

    /// Whether this node could stop now without holding up its peers' writes, or has waited long enough for that.
    pub fn has_sat_out(&self, env: &Env) -> bool {
        let is_done = |node| !env.hears(node) || env.peers.alone.is_left_out_by(node);
        let (fitness, since) = self.fitness;
        fitness == Fitness::Unfit && (env.now() - since >= SIT_OUT_MS || env.peers.partners().all(is_done))
    }

    pub fn note_closed_link(&mut self, node: ProcessId, env: &mut Env) {
        let now = env.now();
        env.peers.note_closed_link(node, now);
        if env.peers.alone.note_closed_link(node) && self.failover.budget.take(now, PROMPT_FAILOVERS, 1) {
            (self.failover.is_new, self.failover.until) = (true, now + LISTED_MS);
        }
    }

    /// For every turn. Returns whether a peer has just been put out or let back.
    #[inline]
    pub fn hasten_failover(&mut self, env: &mut Env, out: &mut Outbox) -> bool {
        let has_changed = env.now() < self.failover.until && self.tick_alone(env, out);
        if std::mem::take(&mut self.failover.is_new) {
            for node in env.peers.alone.to_ping() {
                env.peers.alone.note_ping(node, env.clock.steady_ms);
                ping(node, env, out);
            }
        }
        has_changed
    }

    /// Decides which peers to go on without, and tells those whom this node's word concerns. Returns whether that has changed.
    fn tick_alone(&mut self, env: &mut Env, out: &mut Outbox) -> bool {
        let (now, own, patience_ms) = (env.now(), self.own_fitness(env), env.peers.patience(SILENT_AFTER_MS));
        let approvers_miss = &|node| self.suspects.approvers_miss(node);
        let able = if env.is_healthy() { own } else { Fitness::Unfit };
        let haste_ms = env.peers.haste_ms();
        let site = &|node| env.chain.charter().site(node);
        env.peers.alone.note_lapses(now);
        let mut claims = std::mem::take(&mut env.peers.alone.claims);
        claims.quorums = Quorums::of(env.chain.charter());
        claims.find_away(patience_ms, || is_outnumbered(env), now);
        env.peers.alone.claims = claims;
        env.peers.alone.follow(env.local.untold.nodes(), now);
        let mut alone = std::mem::take(&mut env.peers.alone);
        alone.tick(Outlook {
            me: env.me,
            now,
            own: able,
            patience_ms,
            haste_ms,
            approvers_miss,
            approvers_hear: &|node| self.suspects.approvers_hear(node),
            is_partner: &|node| env.peers.is_partner(node),
            site,
        });
        env.peers.alone = alone;
        let gap_ms = env.peers.scale().claims_gap_ms();
        let (approvers, start) =
            (env.chain.charter().with_role(Role::Approver), env.starts.saved.history.first_id());
        let slowness_ms = env.slowness_ms(env.me);
        env.peers.alone.claims.poll(approvers, start, [gap_ms, slowness_ms], now, out);
        env.peers.alone.to_ping().into_iter().for_each(|node| env.peers.hurry(node));
        let mut concerned = std::mem::take(&mut env.peers.alone.changed);
        for &node in &concerned {
            let (peer, is_out) = (env.chain.charter().name(node), env.peers.alone.is_out(node));
            tracing::info!(peer, "{}", if is_out { "it goes on without a peer" } else { "a peer is back" });
        }
        env.peers.changed.extend(&concerned);
        let has_changed = !concerned.is_empty();
        if self.fitness.0 != own {
            self.fitness = (own, now);
            concerned.extend(env.peers.partners());
            let starts = env.peers.partners().filter_map(|node| Some((node, env.starts.between(node).to?)));
            for (node, start) in starts.filter(|_| own == Fitness::Slow) {
                self.pong(node.into(), (start, None), env, out);
            }
        }
        concerned.into_iter().for_each(|node| out.send(node, HealthMessage::NewWord));
        has_changed
    }

    fn note_suspects(&mut self, approver: ProcessId, mut suspects: Vec<ProcessId>, env: &mut Env) {
        suspects.truncate(env.chain.charter().members.len());
        suspects.retain(|&node| node != env.me && env.role(node) == Some(Role::Node));
        self.suspects.note(approver, suspects, env.now());
        let confirmed = self.suspects.of(approver).iter().filter(|&&node| self.suspects.approvers_miss(node));
        confirmed.for_each(|&node| env.peers.probe(node));
    }

    /// If it changes, the ranges that this node leads may have a better leader.
    fn set_isolation(&mut self, nodes: Vec<ProcessId>, env: &mut Env) {
        let mut isolation = Isolation { nodes, ..env.local.isolation.clone() };
        self.own.describe(&mut isolation, &env.peers, env.now());
        isolation.is_unsettled |= env.lacks_receipts();
        env.peers.has_changed |=
            std::mem::replace(&mut env.local.isolation, isolation) != env.local.isolation;
    }

    pub fn tick(&mut self, env: &mut Env, out: &mut Outbox) {
        self.own.tick(&mut env.peers, env.clock.steady_ms);
        if self.own.cost.on_probation != env.local.isolation.on_probation {
            self.set_isolation(env.local.isolation.nodes.clone(), env);
        }
        self.tick_alone(env, out);
        if let Some(uncollected) = &mut env.starts.uncollected {
            let approvers = env.chain.charter().with_role(Role::Approver);
            uncollected.tick(approvers, env.peers.alone.claims.usable(), env.clock.steady_ms, out);
        }
        env.peers.tick(env.clock.steady_ms).into_iter().for_each(|node| ping(node, env, out));
    }

    pub fn is_due(&self, now: Millis) -> bool {
        now >= self.due
    }

    pub fn beat(
        &mut self,
        mark: Option<Signed<DiskMark>>,
        stats: &NodeStats,
        env: &mut Env,
        out: &mut Outbox,
    ) {
        let (now, charter) = (env.now(), env.chain.charter().clone());
        self.due = now + HEARTBEAT_MS;
        env.peers.note_size(env.chain.map().serving_members(), charter.with_role(Role::Node).count() as u64);
        with_setting(env, |peers, it| self.touch.tick(peers, it));
        self.suspects.forget_old(now);
        // The next pong restores it. A node without partners gets none.
        env.peers.least_round_trip_ms /= 2;
        self.own.judge(&env.peers, now);
        env.peers.alone.forget(|node| charter.role(node).is_none());
        if !env.peers.sites.iter().eq(charter.sites.values()) {
            env.peers.sites = charter.sites.values().cloned().collect();
        }
        env.peers.note_the_gone(|node| env.chain.map().is_dead(node), |node| charter.role(node).is_none());
        // With no approvers to ask, any silent peer may be running, and the lead must go to a voter that hears it.
        let is_blind = env.peers.alone.claims.is_blind();
        let is_running =
            |node| charter.role(node).is_some() && (is_blind || self.suspects.approvers_hear(node));
        let cut_off = env.peers.find_cut_off(now, is_running);
        self.set_isolation(cut_off, env);
        let mut cut_off = env.local.isolation.nodes.clone();
        cut_off.retain(|&node| env.peers.is_long_cut_off(node, now) && !is_blind);
        env.peers.has_changed |= std::mem::replace(&mut self.long_cut_off, cut_off.clone()) != cut_off;
        // UNTIL-SIGNED: an approver of the release before takes all of a silence for time in which the node was probed.
        let silence =
            if charter.has(Feature::SilencesBeforeProbes) { Peers::unheard_for } else { Peers::silent_for };
        for approver in charter.with_role(Role::Approver) {
            let suspects = self.suspects.of(approver);
            let heartbeat = Heartbeat {
                nonce: env.starts.id(),
                head: env.chain.head(),
                healthy: env.is_sound(),
                mark: mark.clone(),
                silences: suspects.iter().map(|&node| (node, silence(&env.peers, node, now))).collect(),
                cut_off: cut_off.clone(),
                stats: stats.clone(),
            };
            out.send(approver, HealthMessage::Heartbeat(Box::new(heartbeat)));
        }
    }
}
