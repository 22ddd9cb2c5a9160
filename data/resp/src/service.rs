//! What all the connections of one router share.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};

use countersign_types::command::{Command, Reply};
use countersign_types::rate::Bucket;
use countersign_types::snapshot::{Manage, Managed, SnapshotId};
use countersign_types::spent::Spent;
use countersign_types::{Hash, Millis};
use foldhash::fast::FixedState;

use crate::access::{AccessLog, Record};
use crate::counts::{CommandCount, CommandCounts};
use crate::cursors::Cursors;
use crate::info::Info;
use crate::insight::{Insight, Tally};
use crate::lanes::Outcome;
use crate::limits::SMALL_RESULT_BYTES;
use crate::session::room::Room;
use crate::user::User;

/// Each thread that serves clients has a clone. Clones share their cursors, their published counts and their
/// numbering of connections.
#[derive(Clone, Debug)]
pub struct Service {
    users: Vec<Arc<User>>,
    /// Counts changes to `users`.
    pub(crate) users_edition: u64,
    /// The time of the caller's present turn.
    pub now_ms: Millis,
    /// How late its ticks have recently been.
    pub lag_ms: Millis,
    /// Where the time has gone of the command whose result is being handled, if the caller knows.
    pub spent: Option<Spent>,
    pub(crate) room: Room,
    pub info: Arc<Info>,
    pub access: AccessLog,
    pub purgers: Option<Arc<crate::Purgers>>,
    pub(crate) counts: CommandCounts,
    pub(crate) insight: Insight,
    /// By user.
    pub(crate) looks: BTreeMap<String, Bucket>,
    pub(crate) cursors: Cursors,
    pub(crate) hasher: FixedState,
    connections: Arc<AtomicI64>,
    /// Counts on from the seed.
    secrets: Arc<AtomicU64>,
    pub(crate) refused: u64,
    pub(crate) spare_buffers: Vec<Vec<u8>>,
    /// Snapshots that were made too late for any client to get their tokens.
    unclaimed: Vec<SnapshotId>,
}

impl Service {
    /// `seed` must be drawn afresh for each start of each router.
    pub fn new(users: Vec<User>, seed: u64) -> Self {
        let hasher = FixedState::with_seed(seed);
        Self {
            users: users.into_iter().map(Arc::new).collect(),
            users_edition: 0,
            now_ms: 0,
            lag_ms: 0,
            room: Room::default(),
            info: Arc::default(),
            access: AccessLog::default(),
            purgers: None,
            spent: None,
            insight: Insight::default(),
            looks: BTreeMap::new(),
            counts: CommandCounts::new(),
            cursors: Cursors::new(hasher.hash_one("cursors")),
            hasher,
            connections: Arc::default(),
            secrets: Arc::new(seed.into()),
            refused: 0,
            spare_buffers: Vec::new(),
            unclaimed: Vec::new(),
        }
    }

    /// Connections take on their users' new rights. Those whose password no longer holds must authenticate again.
    pub fn set_users(&mut self, users: Vec<User>) {
        self.users = users.into_iter().map(Arc::new).collect();
        self.users_edition += 1;
    }

    /// For a result that no client will get.
    #[cold]
    pub(crate) fn note_unclaimed(&mut self, result: &Outcome) {
        if let Ok(reply) = result
            && reply.len() < SMALL_RESULT_BYTES
            && let Some(Reply::Snapshots(managed)) = reply.decode()
            && let Managed::Created(id, _) = *managed
        {
            self.unclaimed.push(id);
        }
    }

    /// The next command that belongs to no connection. Its result is of no use.
    #[inline]
    pub fn poll_command(&mut self) -> Option<Command> {
        self.unclaimed.pop().map(|id| Command::Snapshots(Manage::Drop(id).into()))
    }

    /// Says what the connections of all threads hold together.
    pub fn set_buffered_bytes(&mut self, bytes: usize) {
        self.room = Room::beside(bytes);
    }

    /// Whether a connection may hold less than usual.
    pub fn is_short_of_memory(&self) -> bool {
        self.room.is_short()
    }

    /// How many requests have been refused without reaching the router.
    pub fn refused(&self) -> u64 {
        self.refused
    }

    /// Adds this clone's recent calls to [`Self::command_counts`].
    pub fn publish_counts(&mut self) {
        self.counts.publish();
        self.insight.publish(self.now_ms);
    }

    /// How long the requests have taken that all clones have published.
    pub fn waits(&self) -> Tally {
        self.insight.waits.published()
    }

    /// What all clones have published, for each command that has been used.
    pub fn command_counts(&self) -> Vec<(&'static str, CommandCount)> {
        self.counts.published()
    }

    pub(crate) fn log(&mut self, record: Record) {
        self.access.push(self.now_ms, record);
    }

    pub(crate) fn has_name(&self, name: &[u8]) -> bool {
        self.users.iter().any(|user| user.name.as_bytes() == name)
    }

    pub(crate) fn authenticate(&self, name: &[u8], password: &[u8]) -> Option<Arc<User>> {
        self.users.iter().find(|user| user.name.as_bytes() == name && user.has_password(password)).cloned()
    }

    pub(crate) fn next_secret(&self) -> Hash {
        Hash::of("secret of a service", &self.secrets.fetch_add(1, Ordering::Relaxed))
    }

    pub(crate) fn next_connection_id(&mut self) -> i64 {
        self.connections.fetch_add(1, Ordering::Relaxed) + 1
    }
}
