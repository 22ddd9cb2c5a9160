//! What a leader says to a command that has met a transaction across tags. Neither outcome means that its range is in
//! trouble, so neither holds up the range's other commands.

use countersign_types::command::Reply;
use countersign_types::encoded::Form;
use countersign_types::wire::client::Outcome;
use countersign_types::{Failure, Now, ProcessId};

use crate::Router;
use crate::limits::{OVERLOAD_WAIT_MS, REST_MS};
use crate::table::Stage;

impl Router {
    /// One node's word is enough, since its reader only has to try again.
    pub(crate) fn handle_unseen(&mut self, now: Now, leader: ProcessId, number: u64) {
        if self.table.get(number).is_some_and(|pending| pending.command.form == Form::Look) {
            self.succeed(now, number, leader, Reply::Aborted.into());
        } else {
            self.handle_refusal(now, leader, number, Outcome::Interrupted);
        }
    }

    /// The command goes on waiting, for as long as that leaves time to cancel it after one more wait.
    pub(crate) fn handle_locked(&mut self, now: Now, leader: ProcessId, number: u64) {
        let Some(pending) = self.table.get_mut(number) else { return };
        let range = pending.range;
        if now.steady_ms + OVERLOAD_WAIT_MS >= pending.deadline_ms {
            self.refuse(now, leader, number, Failure::Contended);
        } else if now.steady_ms < pending.sent_ms + REST_MS {
            // The leader has had no room for it to wait.
            self.table.enter(number, Stage::Resting(leader), now.steady_ms, REST_MS);
        } else {
            // A refusal does not say which attempt it is for, so from now on none shows that the leader has lied.
            pending.trouble_mut().is_scattered |= pending.is_sealed;
            self.dispatch(now, number, 0);
        }
        self.found_leader(now, range, leader);
    }
}
