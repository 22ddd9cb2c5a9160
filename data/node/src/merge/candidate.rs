//! Whether a copy is small and cold, by its own count.

use countersign_raft::Environment;
use countersign_types::disk::Space;
use countersign_types::order::{Shape, Statement};
use countersign_types::{Millis, Span};

use crate::action::Actions;
use crate::env::Env;
use crate::gauge::{Gauge, Gauged};
use crate::limits::*;
use crate::range::state::State;
use crate::work::background::Task;
use crate::work::scheduler::Duty;

#[derive(Default)]
pub struct Candidate {
    /// When it was first asked. A copy that is new has seen no load yet.
    since: Option<Millis>,
    gauge: Option<Box<Gauge>>,
    /// What had been written when that began. It may not see the rest.
    gauged_bytes: u64,
    measure: Option<Box<Measure>>,
}

struct Measure {
    span: Span,
    at: Millis,
    /// Where it found too much, if it did.
    overflowed_in: Option<Space>,
    written_bytes: u64,
}

fn small_bytes(env: &Env) -> u64 {
    env.limits().range_bytes / SMALL_ONE_IN
}

fn opinion(&Shape { range, version, .. }: &Shape, is_small: bool) -> Statement {
    Statement::Small { range, version, is_small }
}

impl Candidate {
    /// Every copy comes here in turn, but measures itself only if the log has a use for the result.
    pub fn consider(&mut self, copy: &mut State, env: &Env, out: &mut Actions) {
        out.need(Duty::ConsiderMerge);
        self.since.get_or_insert(env.now());
        let is_asked = |is_small| env.chain.map().would_count(env.me, &opinion(copy.shape(), is_small));
        if !copy.raft.is_ready() || !(is_asked(true) || is_asked(false)) {
            return;
        }
        out.need(Duty::Tell);
        if self.gauge.is_none() && self.is_outdated(copy, env) {
            (copy.has_deleted, self.gauged_bytes) = (false, copy.summary.written_bytes);
            self.gauge = Some(Box::new(Gauge::new(copy.shape().span.clone(), small_bytes(env))));
        }
        if self.gauge.is_some() {
            out.need(Duty::Gauge);
        }
    }

    fn measure(&self, copy: &State) -> Option<&Measure> {
        self.measure.as_deref().filter(|measure| measure.span == copy.shape().span)
    }

    fn is_outdated(&self, copy: &State, env: &Env) -> bool {
        let Some(measure) = self.measure(copy) else { return true };
        let may_differ = match measure.overflowed_in {
            None => copy.estimated_bytes() > small_bytes(env),
            Some(Space::Data) => {
                copy.has_deleted || copy.summary.written_bytes > measure.written_bytes + small_bytes(env)
            }
            // Ids and old values go by themselves.
            Some(_) => true,
        };
        may_differ && env.now() - measure.at >= env.limits().dead_after_ms
    }

    pub fn read(&mut self, env: &Env) -> Option<Task<Gauged>> {
        self.gauge.as_mut()?.read(WALK_BYTES.min(4 * env.options.piece_bytes), env)
    }

    pub fn finish(&mut self, copy: &mut State, gauged: &Gauged, env: &Env, out: &mut Actions) {
        let Some(gauge) = self.gauge.take_if(|gauge| !gauge.finish(gauged)) else {
            return self.gauge.iter().for_each(|_| out.need(Duty::Gauge));
        };
        let (span, overflowed_in) = (gauge.span().clone(), gauge.overflowed_in());
        if overflowed_in.is_none() && span == copy.shape().span {
            let unseen_bytes = copy.summary.written_bytes.saturating_sub(self.gauged_bytes);
            (copy.summary.surveyed_bytes, copy.summary.written_bytes) = (gauge.bytes(), unseen_bytes);
        }
        let written_bytes = copy.summary.written_bytes;
        self.measure = Some(Box::new(Measure { span, at: env.now(), overflowed_in, written_bytes }));
        out.need(Duty::Tell);
    }

    /// `None` if it cannot tell yet. `busy_until` is when the last load that it has seen ceased to count.
    pub fn is_fit(&self, copy: &State, busy_until: Millis, env: &Env) -> Option<bool> {
        let (now, calm_ms) = (env.now(), env.limits().dead_after_ms);
        let is_busy = busy_until > 0 && now < busy_until + CALM_FACTOR * calm_ms;
        if is_busy || !copy.summary.disputes.is_empty() || !copy.summary.closed.is_empty() {
            return Some(false);
        }
        let is_small = self.measure(copy)?.overflowed_in.is_none();
        (!is_small || now - self.since? >= calm_ms).then_some(is_small)
    }

    /// What the command log should hear, if anything.
    pub fn statement(&self, copy: &State, busy_until: Millis, env: &Env) -> Option<Statement> {
        let (is_fit, &Shape { range, version, .. }) = (self.is_fit(copy, busy_until, env)?, copy.shape());
        let wish = (is_fit && copy.raft.leads()).then_some(Statement::WantMerge { range, version });
        let mut statements = [opinion(copy.shape(), is_fit)].into_iter().chain(wish);
        statements.find(|statement| env.chain.map().would_count(env.me, statement))
    }
}
