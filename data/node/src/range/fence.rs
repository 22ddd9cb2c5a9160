//! While the charter says that the cluster is fenced, a leader logs nothing that could make a record of the change feed.
//!
//! Reads, snapshots and the ends of decided transactions go on. The first feeder shows when every leader knows of the fence.

use countersign_types::command::{Command, Op};
use countersign_types::wire::client::Outcome;

use crate::env::Env;

#[inline]
pub fn refusal(command: &Command, env: &Env) -> Option<Outcome> {
    let charter = env.chain.charter();
    // A crash can take the newest charter, but not the pulse that names it. A feeder may have counted on that charter's fence.
    let may_have_forgotten = || {
        env.local.beats.pulse.as_ref().is_some_and(|it| it.value.charter > charter.number)
            && !charter.feeders.is_empty()
    };
    let refusal = match charter.seventh.is_fenced {
        true => Outcome::Fenced,
        false if may_have_forgotten() => Outcome::Overloaded,
        false => return None,
    };
    may_make_record(command).then_some(refusal)
}

fn may_make_record(command: &Command) -> bool {
    match command {
        Command::One(_) | Command::Atomic { .. } => command.ops().iter().any(Op::writes),
        Command::Across(step) => step.decisions().iter().any(|it| it.ops.iter().any(Op::writes)),
        _ => command.changes_data(),
    }
}
