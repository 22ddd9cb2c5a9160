//! What all the connections of one router share.

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::quality::FixedState;

use crate::cursors::Cursors;
use crate::user::User;

#[derive(Debug)]
pub struct Service {
    users: Vec<Arc<User>>,
    pub(crate) cursors: Cursors,
    pub(crate) hasher: FixedState,
    connections: i64,
}

impl Service {
    /// `seed` must be drawn afresh for each start of each router.
    pub fn new(users: Vec<User>, seed: u64) -> Self {
        let hasher = FixedState::with_seed(seed);
        let cursors = Cursors::new(hasher.hash_one("cursors"));
        Self { users: users.into_iter().map(Arc::new).collect(), cursors, hasher, connections: 0 }
    }

    pub(crate) fn authenticate(&self, name: &[u8], password: &[u8]) -> Option<Arc<User>> {
        self.users.iter().find(|user| user.name.as_bytes() == name && user.has_password(password)).cloned()
    }

    pub(crate) fn next_connection_id(&mut self) -> i64 {
        self.connections += 1;
        self.connections
    }
}
