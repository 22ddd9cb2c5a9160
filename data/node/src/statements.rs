//! Tells the command log what this node's ranges did or want, and repeats it until the map shows it.

use std::collections::BTreeSet;

use countersign_raft::Environment;
use countersign_types::order::{Shape, Statement, Statements, Task};
use countersign_types::wire::control::ControlMessage;
use countersign_types::{Millis, Outbox, ProcessId, RangeId, Role};

use crate::env::Env;
use crate::limits::*;
use crate::replicas::Replicas;

#[derive(Default)]
pub struct Teller {
    /// Ranges that may have something new to say.
    pub news: BTreeSet<RangeId>,
    /// Ranges that have said something that the map may not show yet.
    unheard: BTreeSet<RangeId>,
    send_at: Millis,
    gather_until: Millis,
    repeat_at: Millis,
}

impl Teller {
    pub fn tick(
        &mut self,
        replicas: &Replicas,
        approvers_hear: impl Fn(ProcessId) -> bool,
        env: &Env,
        out: &mut Outbox,
    ) {
        let now = env.now();
        if now < self.send_at {
            return;
        }
        let is_moving = || replicas.all().any(|replica| replica.state.open_order(env).is_some());
        if now < self.gather_until && !self.news.is_empty() && is_moving() {
            self.send_at = self.gather_until.min(now + STATEMENT_SPACING_MS);
            return;
        }
        let members = env.chain.charter().members.len() as Millis;
        let spacing_ms = STATEMENT_SPACING_MS.max(members * SPACING_MS_PER_MEMBER);
        self.gather_until = env.after_about(members * GATHER_MS_PER_MEMBER);
        let (mut due, mut statements) = (std::mem::take(&mut self.news), Vec::new());
        if now >= self.repeat_at {
            self.repeat_at = env.after_about(SPACINGS_PER_REPEAT * spacing_ms);
            due.append(&mut self.unheard);
            let silent = env.peers.silent().filter(|&node| approvers_hear(node));
            silent.for_each(|node| attest_stalled(node, replicas, env, &mut statements));
        }
        for range in due {
            if let Some(statement) = replicas.get(range).and_then(|replica| replica.statement(env)) {
                self.unheard.insert(range);
                statements.push(statement);
            }
        }
        for batch in statements.chunks(STATEMENTS_PER_BATCH) {
            self.send_at = now + spacing_ms;
            let signed = env.chain.identity().sign(Statements(batch.to_vec()));
            for approver in env.chain.charter().with_role(Role::Approver) {
                out.send(approver, ControlMessage::Statements(signed.clone()));
            }
        }
    }
}

/// A node that approvers hear never dies, so only its ranges can say that they cannot work with it.
fn attest_stalled(node: ProcessId, replicas: &Replicas, env: &Env, statements: &mut Vec<Statement>) {
    if env.silent_for(node) < 2 * env.limits().dead_after_ms || env.is_dead(node) {
        return;
    }
    for copy in replicas.all().map(|replica| &replica.state).filter(|copy| copy.raft.is_ready()) {
        let Shape { range, version, .. } = *copy.shape();
        let is_moving =
            env.chain.map().order(range).is_some_and(|order| matches!(order.task, Task::Move { .. }));
        if let Some(seat) = copy.shape().seat_of(node).filter(|_| !is_moving) {
            statements.push(Statement::Stalled { range, version, seat });
        }
    }
}
