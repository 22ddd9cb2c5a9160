//! The holders of a disputed row keep each other's versions too, so that none is lost with one disk.
//!
//! They are no part of the range's state. Each is only its sender's word, and only operators ever see it.

use std::collections::BTreeSet;

use countersign_raft::Environment;
use countersign_types::disk::Queue;
use countersign_types::dispute::{Dispute, GivenUp};
use countersign_types::order::Seat;
use countersign_types::wire::replica::Body;
use countersign_types::{Bytes, Millis, ProcessId};

use crate::action::Actions;
use crate::env::Env;
use crate::limits::*;
use crate::range::state::State;
use crate::work::background::Task;
use crate::work::scheduler::Duty;

/// With `None` if the sender has no version, or its version is that there is no such row.
pub type Version = (Dispute, Option<Bytes>);

#[derive(Default)]
pub struct Exchange {
    /// The answers that it has had since its node started.
    answered: BTreeSet<(ProcessId, Dispute)>,
    ask_at: Millis,
}

impl Exchange {
    fn lacking<'a>(&self, copy: &'a State, node: ProcessId, env: &Env) -> Option<&'a Dispute> {
        let mut held = copy.summary.disputes.iter().filter(|dispute| env.local.versions.has(dispute));
        held.find(|&dispute| node != env.me && !self.answered.contains(&(node, dispute.clone())))
    }

    fn ask(&self, copy: &State, voter: Seat, env: &Env, out: &mut Actions) {
        if let Some(dispute) = self.lacking(copy, voter.node, env).filter(|_| env.hears(voter.node)) {
            out.send(voter, Body::AskVersion(dispute.clone().into()));
        }
    }

    pub fn tick(&mut self, copy: &State, env: &Env, out: &mut Actions) {
        let open = &copy.summary.disputes;
        if open.is_empty() {
            return self.answered.clear();
        }
        out.need(Duty::TickLater);
        if env.now() >= self.ask_at {
            self.ask_at = env.now() + PULL_AGAIN_MS;
            self.answered.retain(|(_, dispute)| open.contains(dispute));
            copy.latest().voters.iter().for_each(|&voter| self.ask(copy, voter, env, out));
        }
    }

    /// Keeps a voter's answer, and asks for its next version.
    pub fn handle(
        &mut self,
        copy: &State,
        from: Seat,
        (dispute, value): Version,
        env: &Env,
        out: &mut Actions,
    ) {
        if copy.latest().voters.contains(&from) && self.lacking(copy, from.node, env) == Some(&dispute) {
            out.given_up.extend(value.map(|value| GivenUp::Version(from.node, dispute.row.clone(), value)));
            out.need(Duty::Save);
            self.answered.insert((from.node, dispute));
            self.ask(copy, from, env, out);
        }
    }
}

/// Reads this node's version. A copy that has yet to apply the dispute gives no answer.
pub fn read(copy: &State, dispute: Dispute, env: &Env) -> Option<Task<Version>> {
    let has_version = env.local.versions.has(&dispute);
    (copy.summary.disputes.contains(&dispute) && env.has_room_to_read(Queue::Walk)).then(|| {
        Task::new(Queue::Walk, move |rows| {
            let value = has_version.then(|| rows.get(dispute.row.space, &dispute.row.key)).transpose()?;
            Ok((dispute, value.flatten()))
        })
    })
}
