//! While most of a range's disks are full, deletes go no faster than its slowest voter takes them.
//!
//! Each node logs by its own free space. One that fell behind would have no room for an image, and the others none to keep
//! what it missed, so the loss of either of them would stop the range.

use countersign_raft::{Environment, Index};
use countersign_types::Millis;

use super::state::State;
use crate::env::Env;
use crate::limits::*;

/// The end of the shortest log that can still catch up from the leader's, and since when it has ended there.
#[derive(Default)]
pub struct Straggler(Option<(Index, Millis)>);

impl Straggler {
    /// A voter that has stopped taking entries holds nothing back, since it may need the deletes itself.
    pub fn holds_back(&mut self, copy: &State, env: &Env) -> bool {
        let (log, commit) = (copy.raft.log(), copy.raft.commit().index);
        let heard = copy.latest().voters.iter().filter(|it| it.node != env.me && env.hears(it.node));
        let ends = heard.filter_map(|it| copy.raft.follower_end(it.node));
        let Some(end) = ends.filter(|end| (log.base().index..commit).contains(end)).min() else {
            self.0 = None;
            return false;
        };
        self.0.take_if(|(earlier, _)| *earlier != end);
        let (_, since) = *self.0.get_or_insert((end, env.now()));
        let mut bytes = 0;
        env.now() - since < FULL_LOG_WAIT_MS
            && log.encoded(end, commit).any(|part| {
                bytes += part.len() as u64;
                bytes > LEAST_FULL_LOG_BYTES
            })
    }
}
