//! What all the connections of one router share.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use countersign_types::Bytes;
use foldhash::quality::FixedState;

use crate::cursors::Cursors;
use crate::user::User;

/// The Redis version that clients are told, from which they decide what to send. Valkey gives the same.
pub(crate) const COMPATIBLE_VERSION: &str = "7.2.4";

/// Each thread that serves clients has a clone. Clones share their cursors and their numbering of connections.
#[derive(Clone, Debug)]
pub struct Service {
    users: Vec<Arc<User>>,
    /// Counts changes to `users`.
    pub(crate) users_edition: u64,
    info: String,
    pub(crate) cursors: Cursors,
    pub(crate) hasher: FixedState,
    connections: Arc<AtomicI64>,
    pub(crate) refused: u64,
}

impl Service {
    /// `seed` must be drawn afresh for each start of each router.
    pub fn new(users: Vec<User>, seed: u64) -> Self {
        let hasher = FixedState::with_seed(seed);
        let cursors = Cursors::new(hasher.hash_one("cursors"));
        let users = users.into_iter().map(Arc::new).collect();
        Self {
            users,
            users_edition: 0,
            info: String::new(),
            cursors,
            hasher,
            connections: Arc::default(),
            refused: 0,
        }
    }

    /// Connections whose user is now different or gone must authenticate again.
    pub fn set_users(&mut self, users: Vec<User>) {
        self.users = users.into_iter().map(Arc::new).collect();
        self.users_edition += 1;
    }

    /// How many requests have been refused without reaching the router.
    pub fn refused(&self) -> u64 {
        self.refused
    }

    /// Adds sections to `INFO`: each is a line `# Title`, then lines of `name:value`.
    pub fn set_info(&mut self, sections: String) {
        self.info = sections;
    }

    /// The reply to `INFO`. Clients read the fixed sections to decide whether the server is ready.
    pub(crate) fn info(&self, wanted: &[Bytes]) -> String {
        let all = format!(
            "# Server\nredis_version:{COMPATIBLE_VERSION}\nredis_mode:standalone\nserver_name:countersign\n\
             countersign_version:{}\n# Persistence\nloading:0\n# Replication\nrole:master\n\
             # Cluster\ncluster_enabled:0\n{}",
            env!("CARGO_PKG_VERSION"),
            self.info
        );
        let asked = |title: &str| wanted.iter().any(|word| word.eq_ignore_ascii_case(title.as_bytes()));
        let everything = wanted.is_empty() || ["all", "default", "everything"].into_iter().any(asked);
        let mut text = String::new();
        let mut shown = false;
        for line in all.lines().filter(|line| !line.is_empty()) {
            if let Some(title) = line.strip_prefix("# ") {
                shown = everything || asked(title);
                if shown && !text.is_empty() {
                    text.push_str("\r\n");
                }
            }
            if shown {
                text.extend([line, "\r\n"]);
            }
        }
        text
    }

    pub(crate) fn has_user(&self, user: &User) -> bool {
        self.users.iter().any(|known| **known == *user)
    }

    pub(crate) fn authenticate(&self, name: &[u8], password: &[u8]) -> Option<Arc<User>> {
        self.users.iter().find(|user| user.name.as_bytes() == name && user.has_password(password)).cloned()
    }

    pub(crate) fn next_connection_id(&mut self) -> i64 {
        self.connections.fetch_add(1, Ordering::Relaxed) + 1
    }
}
