//! Searches for one order of the calls, in which each takes effect at once between its start and its end.

use std::collections::HashSet;

use countersign_types::Bytes;
use countersign_types::command::{Command, Reply};

use crate::table::Table;

#[derive(Clone, Debug)]
pub enum Kind {
    Run(Command),
    /// With the call that it guards.
    Watch(Bytes, usize),
    Snapshot(Table),
}

#[derive(Clone, Debug, PartialEq)]
pub enum Ending {
    /// It may take effect at any later time, or never.
    Unknown,
    /// It must have no effect.
    Refused,
    Replied(Reply, u64),
}

#[derive(Clone, Debug)]
pub struct Call {
    pub kind: Kind,
    pub began: u64,
    pub ending: Ending,
}

/// Each has a bit for each call: those that have their place, and those whose watch still holds.
#[derive(Clone, PartialEq, Eq, Hash)]
struct State {
    placed: u32,
    watching: u32,
    table: Table,
}

pub fn explains(calls: &[Call], first: Table, last: &Table) -> bool {
    search(calls, State { placed: 0, watching: 0, table: first }, last, &mut HashSet::new())
}

fn search(calls: &[Call], state: State, last: &Table, tried: &mut HashSet<State>) -> bool {
    let open =
        || (0..calls.len()).filter(|&at| state.placed >> at & 1 == 0 && calls[at].ending != Ending::Refused);
    let end = |at: usize| if let Ending::Replied(_, end) = calls[at].ending { Some(end) } else { None };
    let first_end = open().filter_map(end).min();
    if first_end.is_none() && state.table == *last {
        return true;
    }
    tried.insert(state.clone())
        && open()
            .filter(|&at| first_end.is_none_or(|end| calls[at].began <= end))
            .any(|at| place(calls, at, state.clone()).is_some_and(|next| search(calls, next, last, tried)))
}

/// `None` if the call could not have had its reply here.
fn place(calls: &[Call], at: usize, mut state: State) -> Option<State> {
    state.placed |= 1 << at;
    match (&calls[at].kind, &calls[at].ending) {
        (Kind::Snapshot(shown), _) => return (*shown == state.table).then_some(state),
        (Kind::Watch(_, guarded), _) => state.watching |= 1 << guarded,
        // A watch may always stop its transaction.
        (Kind::Run(command), Ending::Replied(Reply::Aborted, _)) if !command.watches().is_empty() => {}
        (Kind::Run(command), ending) => {
            let (own, written) = state.table.run_whole(command);
            let is_guarded = command.watches().is_empty() || state.watching >> at & 1 == 1;
            if !is_guarded || matches!(ending, Ending::Replied(reply, _) if *reply != own) {
                return None;
            }
            for call in calls {
                if let Kind::Watch(key, guarded) = &call.kind
                    && written.contains(key)
                {
                    state.watching &= !(1 << guarded);
                }
            }
        }
    }
    Some(state)
}
