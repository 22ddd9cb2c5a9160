//! Reads of a key that is written more often than two copies can be asked about it.
//!
//! Copies agree on such a key only if they answer at nearly the same moment. Once one has a queue they do not, and asking
//! again lengthens that queue. So the key's reads take the log at once, which needs no such luck, and they go in *convoys*:
//! one request is under way, and all the reads that come meanwhile [share](super::sharing) the next. The slower its
//! range is, the less the key then asks of it.

use std::collections::BTreeMap;

use countersign_types::encoded::Form;
use countersign_types::wire::client::Wanted;
use countersign_types::{Millis, Now};

use super::sharing::hash_of;
use crate::Router;
use crate::limits::{CONVOY_WAIT_MS, LOGGED_KEY_MS, MAX_CONVOYS};
use crate::table::Stage;

struct Convoy {
    /// The request that is under way, and the one that waits for it.
    ahead: u64,
    behind: Option<u64>,
    /// Until then its requests take the log. The first one after that finds out whether they still must.
    logged_until_ms: Millis,
    is_on_trial: bool,
}

/// By the hashes of their keys.
#[derive(Default)]
pub struct Convoys(BTreeMap<u64, Convoy>);

impl Convoys {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The request that a read of the key may share.
    #[inline]
    pub fn waiting(&self, hash: u64) -> Option<u64> {
        self.0.get(&hash)?.behind
    }
}

impl Router {
    /// Writes have come between the copies' answers to this read, more than once, and it has taken long.
    pub(crate) fn begin_convoy(&mut self, now: Now, number: u64) {
        let Some(pending) = self.table.get(number).filter(|it| it.command.form == Form::Get) else { return };
        let (hash, logged_until_ms) = (hash_of(&pending.command), now.steady_ms + LOGGED_KEY_MS);
        let convoys = &mut self.convoys.0;
        if let Some(convoy) = convoys.get_mut(&hash) {
            convoy.logged_until_ms = logged_until_ms;
        } else if convoys.len() < MAX_CONVOYS {
            convoys.insert(hash, Convoy { ahead: number, behind: None, logged_until_ms, is_on_trial: false });
        }
    }

    /// Returns whether a new request has become the next of its key's convoy. If the next was full, that one leaves.
    pub(crate) fn wait_in_convoy(&mut self, now: Now, number: u64) -> bool {
        let Some(pending) = self.table.get(number).filter(|it| it.command.form == Form::Get) else {
            return false;
        };
        let Some(convoy) = self.convoys.0.get_mut(&hash_of(&pending.command)) else { return false };
        let full = convoy.behind.replace(number);
        self.table.enter(number, Stage::Parked, now.steady_ms, Millis::MAX);
        full.into_iter().for_each(|full| self.send_convoy(now, full, Wanted::Agreed));
        true
    }

    pub(crate) fn move_convoys(&mut self, now: Now) {
        let (table, mut leaving) = (&self.table, Vec::new());
        self.convoys.0.retain(|_, convoy| {
            let (is_back, is_logged) =
                (table.get(convoy.ahead).is_none(), now.steady_ms < convoy.logged_until_ms);
            let has_waited =
                |number| table.get(number).is_none_or(|it| now.steady_ms >= it.submitted_ms + CONVOY_WAIT_MS);
            let Some(next) = convoy.behind.take_if(|next| is_back || has_waited(*next)) else {
                return !is_back || is_logged;
            };
            leaving.push((next, if is_logged { Wanted::Agreed } else { Wanted::Claim }));
            convoy.ahead = next;
            let has_passed = std::mem::replace(&mut convoy.is_on_trial, !is_logged) && is_back;
            is_logged || !has_passed
        });
        leaving.into_iter().for_each(|(number, wanted)| self.send_convoy(now, number, wanted));
    }

    fn send_convoy(&mut self, now: Now, number: u64, wanted: Wanted) {
        let Some(pending) = self.table.get_mut(number) else { return };
        pending.wanted = wanted;
        if wanted == Wanted::Agreed {
            self.counters.reads_through_log += 1 + pending.sharers.len() as u64;
        }
        self.dispatch(now, number, 0);
    }
}
