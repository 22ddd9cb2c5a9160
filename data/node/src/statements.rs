//! Tells the command log what this node's ranges did or want, and repeats it until the map shows it.

use std::collections::BTreeSet;

use countersign_chain::Acts;
use countersign_raft::Environment;
use countersign_rules::step::Stage;
use countersign_types::acts::Record;
use countersign_types::disk::Files;
use countersign_types::order::{DatedStatements, Ending, Order, Statement, Statements};
use countersign_types::wire::control::ControlMessage;
use countersign_types::{Millis, Outbox, ProcessId, RangeId, Role, RulesVersion};

use crate::env::Env;
use crate::limits::*;
use crate::liveness::heartbeats::is_held;
use crate::membership::consent::{cannot_consent, has_bad_sector};
use crate::membership::held::HeldRepairs;
use crate::outlines::Outlines;
use crate::range::state::State;
use crate::replicas::Replicas;

pub struct Teller {
    pub acts: Acts,
    held: HeldRepairs,
    outlines: Outlines,
    /// Counts the batches that it has signed. It begins at the date, to be above the count of the start before.
    signed: Option<u32>,
    /// Ranges that may have something new to say.
    pub news: BTreeSet<RangeId>,
    /// Ranges that have said something that the map may not show yet.
    unheard: BTreeSet<RangeId>,
    send_at: Millis,
    gather_until: Millis,
    repeat_at: Millis,
}

impl Teller {
    pub fn open(files: &mut dyn Files) -> Self {
        let (held, signed, news, unheard, send_at, gather_until, repeat_at) = Default::default();
        let (acts, outlines) = (Acts::open(files), Outlines::open(files));
        Self { acts, held, outlines, signed, news, unheard, send_at, gather_until, repeat_at }
    }

    pub fn tick(
        &mut self,
        replicas: &Replicas,
        approvers_hear: impl Fn(ProcessId) -> bool,
        env: &mut Env,
        out: &mut Outbox,
    ) {
        self.acts.save_if_due(env.clock, env.chain.files());
        self.acts.report_delay(env.clock, &mut env.chain);
        self.outlines.remember_discarded_map(env);
        let now = env.now();
        // The log would take what is dated by an old head for a replay. A saved one may be older than the last start's.
        let is_datable = || {
            let recent_ms = DATABLE_HEAD_MS.min(now - env.local.started_at);
            env.chain.is_fresh(env.clock) || env.clock.unix_ms.abs_diff(env.chain.map().time_ms()) < recent_ms
        };
        if now < self.send_at || !is_datable() {
            return;
        }
        let is_moving = || replicas.all().any(|replica| replica.state.open_order(env).is_some());
        // A repair is ordered again only once the log has the receipt of the one that stalled.
        let has_stalled = |&range: &RangeId| {
            let statement = replicas.get(range).and_then(|replica| replica.statement(env));
            matches!(statement, Some(Statement::Finished { ending: Ending::Abandoned { stalled: true }, .. }))
        };
        if now < self.gather_until
            && !self.news.is_empty()
            && is_moving()
            && !self.news.iter().any(has_stalled)
        {
            self.send_at = self.gather_until.min(now + GATHER_REVIEW_MS);
            return;
        }
        let (spacing_ms, gather_ms) = env.peers.scale().statements_ms();
        self.gather_until = env.after_about(gather_ms);
        let (mut due, mut statements) = (std::mem::take(&mut self.news), Vec::new());
        let repeats = now >= self.repeat_at;
        if repeats {
            self.held
                .review(replicas, env)
                .into_iter()
                .for_each(|report| env.chain.report(env.clock, report));
            self.repeat_at = env.after_about(SPACINGS_PER_REPEAT * spacing_ms);
            due.append(&mut self.unheard);
            statements = self.outlines.statements(replicas, env);
            for node in env.peers.ailing().filter(|&node| !env.is_dead(node)) {
                if is_stalled(node, approvers_hear(node), env) {
                    statements.extend(witnesses(replicas, env).filter_map(|copy| stalled(copy, node, env)));
                } else if is_to_be_left(node, env) {
                    let able = witnesses(replicas, env).filter(|copy| can_leave_now(copy, node, env));
                    statements.extend(able.filter_map(|copy| stalled(copy, node, env)));
                }
            }
            attest_unable(replicas, env, &mut statements);
        }
        for range in due.into_iter().filter(|&range| env.map_for(range).is_some()) {
            if let Some(statement) = replicas.get(range).and_then(|replica| replica.statement(env)) {
                self.unheard.insert(range);
                statements.push(statement);
            }
        }
        // Receipts go apart, since the log takes them even from a node of which it takes nothing else.
        let (receipts, others): (Vec<_>, Vec<_>) =
            statements.into_iter().partition(|it| matches!(it, Statement::Finished { .. }));
        let batches = receipts.chunks(STATEMENTS_PER_BATCH).chain(others.chunks(STATEMENTS_PER_BATCH));
        let record = self.acts.offer(repeats, env.clock, &env.chain).map(|record| (&[][..], Some(record)));
        for (batch, record) in batches.map(|batch| (batch, None)).chain(record) {
            self.send_at = now + spacing_ms;
            let message = self.sign(batch.to_vec(), record, env);
            env.chain
                .charter()
                .with_role(Role::Approver)
                .for_each(|approver| out.send(approver, message.clone()));
        }
    }

    fn sign(&mut self, statements: Vec<Statement>, record: Option<Record>, env: &Env) -> ControlMessage {
        let identity = env.chain.identity();
        if env.chain.map().charter().rules < RulesVersion::V3 {
            return ControlMessage::Statements(identity.sign(Statements(statements)));
        }
        let part = self.signed.map_or(env.clock.unix_ms as u32, |last| last.wrapping_add(1));
        self.signed = Some(part);
        let head = env.chain.head();
        ControlMessage::DatedStatements(identity.sign(DatedStatements { head, part, statements, record }))
    }
}

/// A node that approvers hear never dies, even if they hear it only between its crashes. So only its ranges can say that
/// they cannot work with it. Under a hold, operators may restart it as often as they like.
fn is_stalled(node: ProcessId, do_approvers_hear: bool, env: &Env) -> bool {
    let silent_ms = if do_approvers_hear { env.silent_for(node) } else { 0 };
    let looping_ms = if is_held(node, env) { 0 } else { env.peers.looping_for(node, env.now()) };
    silent_ms.max(looping_ms) >= 2 * env.limits().dead_after_ms
}

/// One with a bad sector may run for any time between its crashes, but some copy of its is not whole.
fn is_to_be_left(node: ProcessId, env: &Env) -> bool {
    has_bad_sector(node, env) && !is_held(node, env)
}

/// Such a voter still works, and the map counts on no stalled one for the majority that a repair needs. So it is called
/// stalled only when that has it replaced at once. Of two in one range, the one with the lower id goes first.
fn can_leave_now(copy: &State, node: ProcessId, env: &Env) -> bool {
    let mut others = copy.shape().voters.iter().map(|seat| seat.node).filter(|&other| other != node);
    copy.shape().has_voter(node)
        && others.all(|other| env.hears(other) && !(other < node && is_to_be_left(other, env)))
        && env.chain.map().replacements(copy.range(), node).iter().any(|&to| !has_bad_sector(to, env))
}

fn witnesses<'a>(replicas: &'a Replicas, env: &'a Env) -> impl Iterator<Item = &'a State> {
    let copies = replicas.all().map(|replica| &replica.state);
    copies.filter(|copy| copy.raft.is_ready() && env.map_for(copy.range()).is_some())
}

/// A voter that answers pings may still never give the consent that the removal of a healthy one needs.
fn attest_unable(replicas: &Replicas, env: &Env, statements: &mut Vec<Statement>) {
    for copy in env.chain.map().ordered().filter_map(|range| replicas.state(range)) {
        let Some((Order { task, .. }, stage)) = copy.open_order(env) else { continue };
        let (add, remove) = (task.arriving(), task.leaving());
        let is_removal_due = !remove.is_empty() && (add.is_empty() || stage >= Stage::Joint);
        if is_removal_due && copy.raft.is_ready() && copy.has_room(env) && copy.summary.disputes.is_empty() {
            // A pair that leaves must consent as well.
            let is_needed = |seat: &&_| remove.len() > 1 || (!add.contains(seat) && !remove.contains(seat));
            let others = copy.shape().voters.iter().filter(is_needed);
            let unable = others.filter(|seat| cannot_consent(copy, seat.node, env));
            statements.extend(unable.filter_map(|seat| stalled(copy, seat.node, env)));
        }
    }
}

/// During a move the map is still at the order's version.
fn stalled(copy: &State, node: ProcessId, env: &Env) -> Option<Statement> {
    let version = copy.open_order(env).map_or(copy.shape().version, |(order, _)| order.version);
    let statement = Statement::Stalled { range: copy.range(), version, seat: copy.shape().seat_of(node)? };
    env.chain.map().would_count(env.me, &statement).then_some(statement)
}
