//! What a copy may know of its node. A copy only reads this: to change anything, it returns an action.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use countersign_chain::ChainClient;
use countersign_liveness::Peers;
use countersign_raft::{self as raft, Environment, Timer, Trust};
use countersign_rules::Map;
use countersign_types::disk::{Lsn, Queue, Store};
use countersign_types::order::{Seat, Voters};
use countersign_types::seal::{Key, Keys};
use countersign_types::wire::health::Isolation;
use countersign_types::wire::history::{Affidavit, Bond, Deposit};
use countersign_types::wire::raft::{Position, Term};
use countersign_types::{
    CopyId, Feature, Limits, Millis, Now, ProcessId, RangeId, Role, Signed, Span, Standing, Version,
};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::attempts::Attempts;
use crate::beats::Beats;
use crate::cuts::Cuts;
use crate::limits::*;
use crate::liveness::starts::Starts;
use crate::memory::{Memory, Room};
use crate::partners::Partners;
use crate::permit::Permit;
use crate::presence::Presence;
use crate::storage::blocks::LoggedBlocks;
use crate::storage::records::Records;
use crate::storage::versions::Versions;
use crate::trust::deposits::Depositor;
use crate::trust::lapse::Lapse;
use crate::trust::notebook::Notebook;
use crate::trust::recency::Recency;
use crate::trust::untold::Untold;
use crate::work::budget::Budgets;

pub struct Env {
    pub me: ProcessId,
    pub clock: Now,
    pub options: Options,
    pub chain: ChainClient,
    pub peers: Peers,
    pub starts: Starts,
    pub local: Local,
    pub budgets: Budgets,
    keys: RefCell<Keys>,
    random: RefCell<Xoshiro256PlusPlus>,
}

/// The condition of this node.
#[derive(Default)]
pub struct Local {
    /// The write-ahead log is being replayed, so nothing is added to it.
    pub is_replaying: bool,
    pub started_at: Millis,
    pub is_stopping: bool,
    pub isolation: Isolation,
    pub attempts: Attempts,
    pub cuts: Cuts,
    pub beats: Beats,
    /// Copies add to these as they apply entries.
    pub records: RefCell<Records>,
    pub lapse: Lapse,
    pub untold: Untold,
    pub recency: Recency,
    pub depositor: Depositor,
    pub notebook: Notebook,

    pub disk_full: bool,
    /// When it last was.
    pub disk_full_at: Option<Millis>,
    /// While it is, how much it may log between two checkpoints, and whether it has done so.
    pub log_allowance: Option<Lsn>,
    pub has_spent_allowance: bool,
    pub disk_has_passed: bool,
    pub unsynced_bytes: Lsn,
    /// Since when the log's syncs, and the store's reads and writes, have been waiting with no progress.
    pub sync_waiting_since: Option<Millis>,
    pub reads_waiting_since: Option<Millis>,
    pub store_waiting_since: Option<Millis>,
    pub background_reads: [usize; Queue::COUNT],

    pub memory: Memory,
    /// Some copies have entries that an earlier turn had no room to apply.
    pub has_unapplied: bool,
    /// The size of the pieces of images to ask for now.
    pub piece_bytes: usize,
    /// The steps of moves that it may consent to before the next tick.
    pub steps_left: Cell<usize>,
    /// Each frozen view holds a clone, so this counts them.
    pub views: Arc<()>,
    pub small_views: Arc<()>,
    /// The spans that copies here had before an image took them past a split, which left the child empty.
    pub skipped: Vec<Span>,
    pub permit: Permit,
    pub presence: Presence,
    pub partners: Partners,
    pub versions: Versions,
    pub blocks: LoggedBlocks,
}

impl Env {
    /// A liar must not use up a range's terms, nor take one copy where the others cannot follow. So a term may leap only
    /// to a bound that the log's time raises for all, and far faster than small steps could add up to.
    #[inline]
    pub fn is_within_reach(&self, term: Term, own: Term) -> bool {
        const STEP: Term = 64;
        const TERMS_PER_MS: Term = 1 << 20;
        term <= own.saturating_add(STEP)
            || term <= self.chain.map().time_ms().saturating_mul(TERMS_PER_MS).clamp(1 << 40, Term::MAX / 2)
    }

    pub fn new(chain: ChainClient, options: Options, seed: u64, clock: Now) -> Self {
        let random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let (me, lapse) =
            (chain.identity().id, Lapse::new(chain.map().charter().number, chain.charter().number));
        Self {
            me,
            clock,
            options,
            chain,
            peers: Peers::new(me, options.least_nodes),
            starts: Starts::default(),
            local: Local { is_replaying: true, started_at: clock.steady_ms, lapse, ..Local::default() },
            budgets: Budgets::new(options.turn_work),
            keys: RefCell::default(),
            random: random.into(),
        }
    }

    pub fn limits(&self) -> &Limits {
        &self.chain.charter().limits
    }

    #[inline]
    pub fn keeps_records(&self) -> bool {
        self.local.records.borrow().is_on()
    }

    pub fn role(&self, id: ProcessId) -> Option<Role> {
        self.chain.charter().role(id)
    }

    /// The oldest charter before today's whose keys and rights have yet to lapse.
    pub fn oldest_charter(&self) -> Option<u32> {
        self.local.lapse.oldest(self.now())
    }

    /// The key that this node shares with a router.
    pub fn key_with(&self, peer: ProcessId) -> Option<Key> {
        self.keys.borrow_mut().with(peer, self.chain.identity(), self.chain.charter())
    }

    /// A node that this one's charter has yet to list is not retired.
    #[inline]
    pub fn is_retired(&self, node: ProcessId) -> bool {
        self.chain.charter().member(node).is_some() && self.role(node).is_none()
    }

    /// Whether each of these voters would still list this node for routers, had it gone on without it.
    #[inline]
    pub fn has_recent_map(&self, voters: &[Seat]) -> bool {
        self.local.recency.is_confirmed(self.now()) || voters.iter().all(|it| self.is_level_with(it.node))
    }

    /// Approvers grant nothing to a node that has yet to collect the other's deposits. After a start, a copy has needed either
    /// such a grant or the other's own word.
    #[cold]
    fn is_level_with(&self, node: ProcessId) -> bool {
        node == self.me
            || self.now() < self.local.started_at + RECENT_MS
            || self.local.recency.is_level_with(node, self.now())
            || self.peers.alone.claims.is_granted_for_a_lease(node, self.now())
            || self.is_retired(node)
    }

    pub fn is_dead(&self, node: ProcessId) -> bool {
        self.chain.map().is_dead(node)
    }

    pub fn is_healthy(&self) -> bool {
        self.is_sound() && !self.peers.is_out_of_touch
    }

    /// Whether nothing is wrong with the node itself. Approvers judge its links for themselves.
    pub fn is_sound(&self) -> bool {
        let stall_ms = self.peers.patience(DISK_STALL_MS) + self.lag_ms(self.me);
        let is_recent = |since: Option<Millis>| since.is_none_or(|since| self.now() - since < stall_ms);
        let local = &self.local;
        let waits = [local.sync_waiting_since, local.reads_waiting_since, local.store_waiting_since];
        !local.is_stopping && waits.into_iter().all(is_recent)
    }

    /// Whether approvers have long held none of its deposits, so that it backs nothing beside a voter that is out.
    pub fn lacks_receipts(&self) -> bool {
        let is_late = |since| self.now() - since >= self.peers.patience(NO_RECEIPT_MS);
        self.local.depositor.unheld().any(|(peer, since)| self.is_out(peer) && is_late(since))
    }

    /// Whether another node is silent here, or has been retired.
    pub fn has_failed(&self, node: ProcessId) -> bool {
        node != self.me && (!self.hears(node) || self.role(node).is_none())
    }

    /// Whether a voter on `node` cannot be expected to take entries before it is replaced.
    pub fn is_absent(&self, node: ProcessId) -> bool {
        let has_stayed_full = |since| self.now() - since >= self.limits().dead_after_ms;
        // Operators have given such a disk up, and its drain needs images.
        let has_failed = self.peers.full_since(node).is_some_and(has_stayed_full)
            || (self.peers.has_no_room_to_log(node)
                && self.silent_for(node) >= UNDO_AFTER_MS
                && self.is_draining(node));
        let is_lost = (self.is_dead(node) && !self.hears(node))
            || self.role(node) != Some(Role::Node)
            || self.silent_for(node) >= self.limits().dead_after_ms;
        node != self.me && (is_lost || has_failed)
    }

    /// The same, but never on this node's own silence alone: a voter that is only cut off from here still has its copy.
    /// Three approvers' testimony counts like a death, so that no coordinator and no limit on deaths can hold this up.
    pub fn is_lost_as_source(&self, node: ProcessId) -> bool {
        let map = self.chain.map();
        let is_given_up = self.peers.has_no_room_to_log(node) && self.is_draining(node);
        self.is_absent(node)
            && (self.hears(node)
                || self.role(node).is_none()
                || is_given_up
                || map.is_dead(node)
                || map.is_silent(node))
    }

    fn is_draining(&self, node: ProcessId) -> bool {
        self.chain.charter().member(node).is_some_and(|it| it.standing == Standing::Draining)
    }

    /// Whether `node` has been heard ever since this one had been running for that long.
    pub fn has_heard_since(&self, node: ProcessId, running_ms: Millis) -> bool {
        let now = self.now();
        self.hears(node) && self.peers.steady_for(node, now) >= now - self.local.started_at - running_ms
    }

    pub fn silent_for(&self, node: ProcessId) -> Millis {
        self.peers.silent_for(node, self.now())
    }

    pub fn is_full(&self, node: ProcessId) -> bool {
        if node == self.me { self.local.disk_full } else { self.peers.is_full(node) }
    }

    pub fn isolation(&self, node: ProcessId) -> Option<&Isolation> {
        if node == self.me { Some(&self.local.isolation) } else { self.peers.isolation(node) }
    }

    /// For a range that `leader` leads. There is none while the disk is behind.
    pub fn room(&self, leader: ProcessId, store: &dyn Store) -> Room {
        if self.is_swamped(store) || self.local.has_spent_allowance {
            Room::default()
        } else {
            self.local.memory.room(leader, self.me, &self.options)
        }
    }

    pub fn is_swamped(&self, store: &dyn Store) -> bool {
        self.local.unsynced_bytes > self.options.unsynced_bytes() || store.is_stalled()
    }

    /// Whether a range that this node leads, and that holds `own` bytes, may take `more`.
    pub fn may_hold(&self, own: usize, more: usize) -> bool {
        own + more <= LEAST_RANGE_BYTES
            || self.local.memory.room(self.me, self.me, &self.options).fits(own, more)
    }

    /// The same for a nearly full disk. Even a delete takes space, in the log and in each checkpoint until it is applied.
    pub fn may_log(&self, own: usize, more: usize) -> bool {
        let has_room = |allowance| !self.local.has_spent_allowance && (own as Lsn) < allowance;
        self.local.log_allowance.is_none_or(has_room) || own + more <= LEAST_RANGE_BYTES
    }

    pub fn has_room_to_read(&self, queue: Queue) -> bool {
        self.local.background_reads[queue as usize] < max_reads(queue)
    }

    pub fn learner_patience_ms(&self) -> Millis {
        self.limits().dead_after_ms.max(LEAST_PATIENCE_MS)
    }

    /// The certified map, to look up this node's copy in. There is none if the map has given the id to another range.
    pub fn map_for(&self, range: RangeId) -> Option<&Map> {
        let start = self.local.partners.first_keys.get(&range);
        Some(self.chain.map()).filter(|map| start.is_none_or(|start| !map.is_namesake(range, start)))
    }

    /// Whether the certified map gives the range this seat, as a voter or as an open move's destination.
    pub fn map_seats(&self, range: RangeId, seat: Seat) -> bool {
        self.map_for(range).is_some_and(|map| map.arriving(range).contains(&seat))
            || self.recorded_voters(range).is_some_and(|(_, voters)| voters.contains(&seat))
    }
}

impl Environment for Env {
    fn now(&self) -> Millis {
        self.clock.steady_ms
    }

    fn random(&self) -> u64 {
        self.random.borrow_mut().next_u64()
    }

    fn hears(&self, node: ProcessId) -> bool {
        if node == self.me { self.is_healthy() } else { self.peers.hears(node) }
    }

    fn expects(&self, node: ProcessId) -> bool {
        self.hears(node) || self.peers.is_fitful(node, self.now())
    }

    #[inline]
    fn sends_early(&self) -> bool {
        self.chain.map().serving_members() <= self.options.early_members
    }

    fn is_out(&self, node: ProcessId) -> bool {
        self.peers.alone.is_out(node) || self.is_retired(node)
    }

    fn deposits_for(&self, node: ProcessId) -> bool {
        self.peers.alone.is_out(node) && !self.chain.charter().has_given_up(node)
    }

    fn kept(&self, range: RangeId, node: ProcessId, bond: Bond) -> Option<Deposit> {
        self.local.notebook.get(range, node, bond)
    }

    #[inline]
    fn is_apart(&self) -> bool {
        self.peers.alone.is_any_out() || !self.local.notebook.is_empty()
    }

    fn swear(
        &self,
        (range, copy): (RangeId, CopyId),
        term: Term,
        last: Position,
    ) -> Option<Signed<Affidavit>> {
        let affidavit = Affidavit { range, copy, start: self.starts.saved.history.first_id(), term, last };
        self.chain.charter().has(Feature::Affidavits).then(|| self.chain.identity().sign(affidavit))
    }

    fn is_standing(&self, affidavit: &Signed<Affidavit>) -> bool {
        self.starts.counts(affidavit.signer, affidavit.value.start)
            && affidavit.is_authentic(&self.chain.identity().cluster, self.chain.charter())
    }

    fn knows_of_start(&self, node: ProcessId) -> bool {
        self.starts.is_known_to(node, 0)
    }

    fn trust(&self, range: RangeId, silent: &[Seat], witnesses: &[Seat]) -> Trust {
        let charter = self.chain.charter();
        let is_decided = charter.vouched_starts.get(&self.me) == Some(&self.starts.saved.history.first_id());
        match self.starts.trust(range, silent, witnesses, charter) {
            _ if !self.local.disk_has_passed || !self.starts.is_announced() => Trust::Never,
            Trust::Unproved if is_decided => Trust::Decided,
            trust => trust,
        }
    }

    fn memory(&self, range: RangeId, voters: &[Seat]) -> raft::Memory {
        let has_testified = |seat: &Seat| {
            seat.node == self.me
                || self.starts.is_recorded_by(seat.node)
                || (self.starts.is_announced() && !self.hears(seat.node))
        };
        let is_late = self.now() - self.local.started_at >= DISK_TEST_MS;
        if self.starts.has_lost(range) {
            raft::Memory::Lost
        } else if (self.local.disk_has_passed || is_late) && voters.iter().all(has_testified) {
            raft::Memory::Kept
        } else {
            raft::Memory::Untested
        }
    }

    fn has_lost_disk(&self, range: RangeId) -> bool {
        self.starts.is_fenced(range) && !self.is_written_off(range)
    }

    fn resumes_recovery(&self) -> bool {
        self.starts.is_resumed
    }

    fn is_vouched(&self, node: ProcessId) -> bool {
        self.chain.charter().vouched_starts.contains_key(&node)
    }

    fn is_written_off(&self, range: RangeId) -> bool {
        self.local.permit.last_source(range).is_some()
    }

    fn recorded_voters(&self, range: RangeId) -> Option<(Version, Voters)> {
        let map = self.map_for(range)?;
        Some((map.version(range)?, map.voters(range)))
    }

    fn is_seated(&self, range: RangeId, seat: Seat) -> bool {
        self.map_seats(range, seat)
    }

    fn slowness_ms(&self, node: ProcessId) -> Millis {
        self.peers.slowness_ms(node, self.now())
    }

    fn lag_ms(&self, node: ProcessId) -> Millis {
        self.peers.disk_lag_ms(node)
    }

    #[inline]
    fn is_overrun(&self, node: ProcessId) -> bool {
        self.peers.alone.is_any_out() && self.peers.is_overrun(node, self.now())
    }

    fn timeout(&self, timer: Timer) -> Millis {
        let usual_ms = timer.usual_ms();
        match timer {
            Timer::Late => self.peers.short_patience(usual_ms) - self.peers.haste_ms(),
            Timer::Resend | Timer::Unanswered | Timer::Odds => self.peers.patience(usual_ms),
            Timer::Question => self.peers.patience(usual_ms * self.peers.scale().thinning()),
            Timer::Notice => self.peers.scale().notice_ms(usual_ms),
            Timer::Election => {
                // Votes wait for a sync, and a slow disk must not make every attempt expire.
                let sync_ms = self.local.sync_waiting_since.map_or(0, |since| self.now() - since);
                self.peers.patience(usual_ms + sync_ms.min(DISK_STALL_MS).max(self.lag_ms(self.me)) / 2)
            }
            // Its last entries must commit first, and a leader mostly hands over because that has become slow.
            Timer::Transfer => usual_ms + self.lag_ms(self.me).max(2 * self.peers.least_round_trip_ms),
            Timer::Stagger | Timer::CheckLeader | Timer::CatchUp => usual_ms,
        }
    }
}
