//! Gets the most out of an old copy before it goes: applies the rest of its log, and keeps the rows that are given up.

use countersign_raft::Position;
use countersign_types::disk::{Pressure, Queue};
use countersign_types::dispute::Kept;
use countersign_types::report::{Kind, Report};
use countersign_types::{RangeId, Span};

use crate::executor::Executor;
use crate::merge::absorb;
use crate::replica::copy::Replica;
use crate::replica::turn::{Done, Turn};
use crate::storage::aside::Piece;

/// The spans whose rows are to be kept, as one pass over the rebuilds finds them.
#[derive(Default)]
pub struct Leftovers(Vec<Span>);

impl Leftovers {
    /// Keeps some more of the span's rows. Returns whether that is done.
    pub fn keep(&mut self, executor: &mut Executor, range: RangeId, span: &Span) -> bool {
        self.0.push(span.clone());
        let Executor { env, services, .. } = executor;
        if services.keep.aside.has_kept(span) {
            return true;
        }
        let has_room = env.has_room_to_read(Queue::Walk)
            && !env.local.disk_full
            && services.store.pressure() == Pressure::Low;
        if has_room && let Some(task) = services.keep.aside.read(range, span, env.budgets.step_rows()) {
            executor.spawn(task.map(Done::SetAside));
        }
        false
    }

    pub fn finish(self, executor: &mut Executor) {
        executor.services.keep.aside.retain(if executor.rebuilding.is_empty() { &[] } else { &self.0 });
    }
}

pub fn handle_piece(Executor { env, services, .. }: &mut Executor, mut piece: Piece) {
    let range = piece.range;
    if !piece.rows.is_empty() {
        services.keep.pin(range, &mut *services.store);
        let detail = "a rebuild goes on without its copy, which may have writes that the new range lacks; it \
                      keeps that copy's rows";
        env.chain
            .report(env.clock, Report::observed(Kind::WritesDropped, env.me, Some(range), detail.into()));
    }
    for what in piece.rows.drain(..) {
        services.keep.add(&Kept { range, unix_ms: env.clock.unix_ms, what }, &mut *services.store, env);
    }
    services.keep.aside.note_kept(piece);
}

/// Takes some more of the copy's log for committed, since the lost copies may have committed it. Returns whether all
/// of it that can be is applied.
pub fn apply_tail(executor: &mut Executor, range: RangeId) -> bool {
    executor.call(range, apply_step) != Some(false)
}

fn apply_step(Replica { state, .. }: &mut Replica, Turn { env, out, .. }: &mut Turn) -> bool {
    let (next, last) = (state.applied() + 1, state.raft.log().last().index);
    state.raft.resign(*env, &mut out.raft);
    // A copy that is told to absorb a range which it lacks gives up its own data.
    if !state.is_whole() || next > last || absorb::lacks_partner(state, env) {
        return true;
    }
    let most = last.min(state.applied() + env.budgets.step_rows() as u64);
    let index =
        (next..most).find(|index| state.raft.members().change_at(index + 1).is_some()).unwrap_or(most);
    let term = state.raft.log().term_at(index).unwrap_or_default();
    state.raft.learn_commit(Position { term, index }, *env, &mut out.raft);
    false
}
