//! A copy that the map no longer lists asks the range whether that is true.
//!
//! It is deleted only when the receipt is in the log and a majority of the range's voters say so too. A newer
//! seat on its own node counts as one of them, since that can start only once this copy has gone. If this copy has no entry,
//! it gives way to such a seat at the first answer.

use countersign_raft::{Environment, RaftMessage, Status};
use countersign_types::order::{Seat, Voters};
use countersign_types::wire::replica::Body;
use countersign_types::{CopyId, Millis, ProcessId, Version};

use crate::action::Actions;
use crate::env::Env;
use crate::limits::*;
use crate::range::state::State;
use crate::work::scheduler::Duty;

#[derive(Default)]
pub struct Removal(Option<Box<Question>>);

struct Question {
    asker: ProcessId,
    nonce: u64,
    /// The map's version and voters.
    version: Version,
    voters: Voters,
    confirmed: Voters,
    is_in_the_way: bool,
    ask_at: Millis,
}

impl Removal {
    /// Takes note of what the map now says about the range. Returns whether it says that the copy is removed.
    pub fn follow_map(&mut self, copy: &State, env: &Env) -> bool {
        if let Some((version, voters)) = env.recorded_voters(copy.range()) {
            // A move that an epoch has discarded may have given the same copy id to another node.
            let me = copy.raft.me();
            // A map from before this copy was added cannot speak of its removal.
            let is_later = CopyId::added_at(version) > me.copy && version >= copy.shape().version;
            if !is_later || voters.contains(&me) {
                self.0 = None;
            } else if self.0.as_ref().is_none_or(|question| question.version != version) {
                let nonce = env.random();
                let confirmed: Voters = voters.iter().copied().filter(|seat| seat.node == env.me).collect();
                let is_in_the_way = copy.raft.log().last().index == 0 && !confirmed.is_empty();
                self.0 = Some(Box::new(Question {
                    asker: me.node,
                    nonce,
                    version,
                    voters,
                    confirmed,
                    is_in_the_way,
                    ask_at: 0,
                }));
            }
        }
        self.0.is_some()
    }

    pub fn tick(&mut self, env: &Env, out: &mut Actions) {
        let Some(question) = &mut self.0 else { return };
        out.need(Duty::Tick);
        if env.now() >= question.ask_at {
            question.ask_at = env.now() + ASK_REMOVAL_MS;
            // If the range has come back to this node, the new copy cannot start until this one ends.
            for &seat in question.voters.iter().filter(|seat| seat.node != env.me) {
                out.send(seat, Body::Raft(RaftMessage::AskStatus { nonce: question.nonce }));
            }
        }
    }

    pub fn handle_status(&mut self, me: CopyId, from: Seat, nonce: u64, status: &Status) {
        let Some(question) = self.0.as_mut().filter(|question| question.nonce == nonce) else { return };
        let me = Seat { node: question.asker, copy: me };
        let is_removed = status.version >= question.version && !status.voters.contains(&me);
        // A copy without data knows only what its own map says.
        if is_removed
            && status.whole
            && question.voters.contains(&from)
            && !question.confirmed.contains(&from)
        {
            question.confirmed.push(from);
        }
    }

    pub fn is_confirmed(&self) -> bool {
        self.0.as_ref().is_some_and(|it| it.is_in_the_way || it.confirmed.len() > it.voters.len() / 2)
    }
}
