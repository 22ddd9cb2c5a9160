//! A copy that the map no longer lists asks the range whether that is true.
//!
//! It is deleted only when the receipt is in the log and a majority of the range's voters say so too.

use countersign_types::order::{Seat, Voters};
use countersign_types::wire::replica::{Account, Body};
use countersign_types::{CopyId, Millis, Version};

use super::Replica;
use crate::host::Host;

const ASK_AGAIN_MS: Millis = 500;

pub struct Leaving {
    nonce: u64,
    /// The map's version and voters.
    version: Version,
    voters: Voters,
    confirmed: Voters,
    ask_at: Millis,
}

impl Replica {
    /// Takes note of what the map now says about the range.
    pub fn handle_map(&mut self, host: &mut Host) {
        self.wake(host);
        let Some(shape) = host.chain.map().shape(self.range()) else { return };
        let seated = shape.voters.iter().any(|seat| seat.copy == self.copy);
        // A map from before this copy was added cannot speak of its removal.
        if seated || CopyId::added_at(shape.version) <= self.copy || shape.version < self.shape().version {
            self.leaving = None;
        } else if self.leaving.as_ref().is_none_or(|leaving| leaving.version != shape.version) {
            let (version, voters) = (shape.version, shape.voters);
            self.leaving = Some(Box::new(Leaving {
                nonce: host.nonce(),
                version,
                voters,
                confirmed: Voters::new(),
                ask_at: 0,
            }));
        }
    }

    pub(super) fn poll_leaving(&mut self, host: &mut Host) -> bool {
        let Some(leaving) = self.leaving.as_deref_mut() else { return false };
        if host.time() >= leaving.ask_at {
            leaving.ask_at = host.time() + ASK_AGAIN_MS;
            let nonce = leaving.nonce;
            for seat in leaving.voters.clone() {
                if seat.node == host.me {
                    // The range has come back to this node, and the new copy cannot start until this one ends.
                    continue;
                }
                self.send(host, seat, Body::Ask { nonce });
            }
        }
        true
    }

    pub(super) fn hear_verdict(&mut self, from: Seat, nonce: u64, account: &Account) {
        let Some(leaving) = self.leaving.as_deref_mut().filter(|leaving| leaving.nonce == nonce) else {
            return;
        };
        let removed =
            account.version >= leaving.version && account.voters.iter().all(|s| s.copy != self.copy);
        // A copy without data knows only what its own map says.
        let first_hand = account.whole;
        if removed && first_hand && leaving.voters.contains(&from) && !leaving.confirmed.contains(&from) {
            leaving.confirmed.push(from);
        }
    }

    pub fn is_dismissed(&self) -> bool {
        self.leaving.as_ref().is_some_and(|leaving| leaving.confirmed.len() > leaving.voters.len() / 2)
    }
}
