//! Keeps one process's ledger current, and reports whatever is wrong with what it is shown.
//!
//! Each second the chain client polls every approver for its head (`freshness`), and asks one of them to push new
//! blocks. If anyone it talks to is further ahead for more than a moment, it fetches from them (`catch_up`);
//! if anyone's head differs from its own chain, they exchange seals, which may prove a fork (`cross_check`).
//! It answers the same requests for others (`serve`). It trusts no sender, only certificates and replay.

mod alibis;
mod catch_up;
mod cross_check;
mod delivery;
mod epochs;
mod freshness;
mod history;
mod links;
mod reports;
mod rivals;
mod serve;
mod storage;

use std::collections::BTreeMap;
use std::sync::Arc;

use countersign_rules::{Batch, CharterError, Map, Sketch, Verdict};
use countersign_types::block::{Block, Head, SealedBlock, Warrant};
use countersign_types::disk::{DiskError, Files};
use countersign_types::order::Order;
use countersign_types::report::{Evidence, Kind, Report};
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{
    Charter, Genesis, Identity, Millis, Now, Outbox, Peer, ProcessId, RangeId, Role, Signed,
};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use self::alibis::Alibi;
use self::catch_up::CatchUp;
use self::cross_check::{Corrections, Halt};
use self::freshness::Freshness;
use self::history::History;
use self::links::Builds;
pub use self::reports::MAX_CULPRITS_PER_KIND;
use self::reports::Reports;
use self::rivals::Rivals;
use self::serve::Service;
use self::storage::Saving;
pub use self::storage::read_saved;
use crate::warrants::Verifier;
use crate::{Certified, Draft, Ledger, Rejection, Replayed, WarrantError};

const POLL_MS: Millis = 1_000;
/// The interval between polls while the head is not known to be fresh.
const EAGER_POLL_MS: Millis = 400;
/// Past this many, [`Touched::All`] is cheaper for both sides.
const MAX_TOUCHED: usize = 1 << 16;
/// Checking a forgery costs far more than sending it. This many take about a tenth of a tick.
const PROOFS_PER_TICK: u32 = 16;

/// What every role starts from.
#[derive(Clone, Debug)]
pub struct Start {
    pub identity: Identity,
    pub genesis: Arc<Genesis>,
    /// The newest charter in the charter file, already verified. It says whom to dial until the log has
    /// caught up with it.
    pub charter: Arc<Charter>,
    pub seed: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("the genesis is not valid: {0}")]
    Genesis(#[from] CharterError),
    #[error("the charter does not list this process")]
    NotMember,
    #[error(transparent)]
    Disk(#[from] DiskError),
}

/// The ranges whose shape or order has changed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Touched {
    /// In ascending order.
    Ranges(Vec<RangeId>),
    All,
}

pub struct ChainClient {
    identity: Identity,
    role: Role,
    genesis: Arc<Genesis>,
    files: Box<dyn Files + Send>,
    random: Xoshiro256PlusPlus,

    ledger: Ledger,
    history: History,
    /// The newest charter known, which may be ahead of the map's, and its approvers other than this process.
    charter: Arc<Charter>,
    approvers: Vec<ProcessId>,
    halt: Option<Halt>,
    rivals: Rivals,
    /// Whether an epoch has made this chain void.
    stranded: bool,
    touched: Touched,
    replayed: Vec<Replayed>,
    verifier: Verifier,

    /// Picks the approver that is asked to push blocks.
    source: usize,
    polled_ms: Option<Millis>,
    freshness: Freshness,
    catch_up: CatchUp,
    service: Service,
    corrections: Corrections,
    /// How many messages with signatures to check each process has sent since the last tick.
    proofs: BTreeMap<ProcessId, u32>,
    reports: Reports,
    alibis: BTreeMap<ProcessId, Alibi>,
    /// A node that was heard from lately, which can pass reports on.
    relay: Option<Peer>,
    builds: Builds,
    saving: Saving,
    failure: Option<DiskError>,
}

impl ChainClient {
    /// Resumes from what `files` holds. Whatever is missing or damaged there is fetched again.
    pub fn open(start: Start, mut files: Box<dyn Files + Send>) -> Result<Self, OpenError> {
        let Start { identity, genesis, charter, seed } = start;
        let role = charter.member(identity.id).ok_or(OpenError::NotMember)?.role;
        let history = History::new(role == Role::Approver);
        let mut chain = Self {
            ledger: storage::open_ledger(&genesis, &mut *files, &history)?,
            halt: read_saved(&mut *files, storage::HALT),
            reports: Reports::open(&mut *files),
            source: usize::from(identity.id.0),
            freshness: Freshness::new(role == Role::Approver),
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            approvers: Vec::new(),
            stranded: false,
            touched: Touched::All,
            replayed: Vec::new(),
            verifier: Verifier::default(),
            polled_ms: None,
            catch_up: CatchUp::default(),
            service: Service::default(),
            rivals: Rivals::default(),
            corrections: Corrections::default(),
            proofs: BTreeMap::new(),
            alibis: BTreeMap::new(),
            relay: None,
            builds: Builds::default(),
            saving: Saving::default(),
            failure: None,
            identity,
            role,
            genesis,
            files,
            history,
            charter,
        };
        chain.resume_archive();
        chain.follow_lineage();
        chain.check_disk()?;
        Ok(chain)
    }

    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub fn map(&self) -> &Map {
        self.ledger.map()
    }

    /// For planning. Whatever is done to the sketch is undone when it is dropped.
    pub fn sketch(&mut self) -> Sketch<'_> {
        self.ledger.sketch()
    }

    pub fn head(&self) -> Head {
        self.ledger.head()
    }

    /// The newest charter known: the source of keys, roles and addresses.
    pub fn charter(&self) -> &Arc<Charter> {
        &self.charter
    }

    /// Whether approvers have certified a fork or an illegal block. If so, no move may start.
    pub fn forked(&self) -> bool {
        self.halt.is_some() || self.stranded
    }

    /// Whether this chain includes the heads that three approvers had a few seconds ago at most.
    pub fn is_fresh(&self, now: Now) -> bool {
        self.freshness.is_fresh(now.steady_ms)
    }

    /// The time since the head was last known to be current, if it ever was.
    pub fn head_age_ms(&self, now: Now) -> Option<Millis> {
        self.freshness.confirmed_ms().map(|at_ms| now.steady_ms - at_ms)
    }

    /// What has changed since the last call. The first call says [`Touched::All`].
    pub fn take_touched(&mut self) -> Touched {
        let mut touched = std::mem::replace(&mut self.touched, Touched::Ranges(Vec::new()));
        if let Touched::Ranges(ranges) = &mut touched {
            ranges.sort_unstable();
            ranges.dedup();
        }
        touched
    }

    /// The blocks added since the last call. They are kept only for approvers and coordinators, which must
    /// take them. Blocks that a snapshot skipped are not among them.
    pub fn take_replayed(&mut self) -> Vec<Replayed> {
        std::mem::take(&mut self.replayed)
    }

    /// The warrant for the range's open order.
    pub fn warrant(&self, range: RangeId) -> Option<Arc<Warrant>> {
        self.ledger.warrant(range).map(Arc::new)
    }

    /// Checks a warrant against the charters alone, so that a copy whose log lags gives the same answer.
    pub fn verify_warrant<'a>(&mut self, warrant: &'a Warrant) -> Result<Certified<'a, Order>, WarrantError> {
        self.verifier.verify(self.ledger.lineage(), warrant)
    }

    /// Saves a report, and sends it to every approver from the next tick on until each has it.
    pub fn report(&mut self, now: Now, report: Report) {
        let culprit = report.culprit.map_or("none", |id| self.charter.name(id));
        self.reports.add(now, report, culprit);
    }

    pub fn handle_message(&mut self, now: Now, from: Peer, message: ChainMessage, out: &mut Outbox) {
        match message {
            ChainMessage::Blocks { .. }
            | ChainMessage::Compare(_)
            | ChainMessage::Fork(_)
            | ChainMessage::Charters(_)
                if !self.may_check_proof(from.id) => {}
            ChainMessage::Poll { nonce, head, charter, subscribe } => {
                self.answer_poll(now, from, nonce, subscribe, out);
                self.offer_epoch(now, from, charter, out);
                self.note_head(now, from, head, out);
            }
            ChainMessage::Fresh { nonce, head } if self.approvers.contains(&from.id) => {
                self.freshness.answered(from.id, nonce, head);
                self.confirm_freshness();
                self.note_head(now, from, head, out);
            }
            // A coordinator has approvers to ask, and gets no work out of a node.
            ChainMessage::Fetch { .. } | ChainMessage::FetchSnapshot { .. } | ChainMessage::Notices(_)
                if self.role != Role::Approver && self.charter.role(from.id) == Some(Role::Coordinator) => {}
            ChainMessage::Fetch { after } => self.serve_blocks(from, after, out),
            ChainMessage::Blocks { blocks, head } => self.receive_blocks(now, from, blocks, head, out),
            ChainMessage::FetchSnapshot { height, offset } => {
                self.serve_snapshot(now, from, height, offset, out)
            }
            ChainMessage::Snapshot { height, total_bytes, offset, part } => {
                self.receive_snapshot(now, from, (height, total_bytes), offset, &part, out);
            }
            ChainMessage::Compare(seal) => self.compare(now, from, &seal, out),
            ChainMessage::Fork(fork) => self.receive_fork(now, from, fork, out),
            ChainMessage::Charters(steps) => self.receive_charters(now, from, &steps),
            ChainMessage::Notices(notices) => self.pass_on(from, notices, out),
            ChainMessage::Noted(counts) if self.approvers.contains(&from.id) => {
                for (kind, culprit, count) in counts {
                    self.reports.noted(from.id, kind, culprit, count);
                }
            }
            // The sender may be an approver under a charter that has not arrived yet.
            ChainMessage::Fresh { .. } | ChainMessage::Noted(_) => {}
        }
    }

    /// Approvers are not held back, since a process catches up at the pace of their blocks.
    fn may_check_proof(&mut self, from: ProcessId) -> bool {
        let count = self.proofs.entry(from).or_default();
        *count = count.saturating_add(1);
        *count <= PROOFS_PER_TICK || self.approvers.contains(&from)
    }

    pub fn handle_link_down(&mut self, now: Now, peer: Peer, out: &mut Outbox) {
        self.builds.forget(peer);
        self.service.forget(peer);
        self.catch_up.forget(peer);
        let was_pushing = |polled_ms| self.freshness.has_answered(peer.id, polled_ms);
        if peer.guest == 0 && self.source() == Some(peer.id) && self.polled_ms.is_some_and(was_pushing) {
            self.source += 1;
            self.poll(now, out);
        }
    }

    pub fn handle_tick(&mut self, now: Now, out: &mut Outbox) {
        self.proofs.clear();
        let interval_ms = if self.is_fresh(now) { POLL_MS } else { EAGER_POLL_MS };
        if self.polled_ms.is_none_or(|polled_ms| now.steady_ms >= polled_ms + interval_ms) {
            let silent =
                self.source().zip(self.polled_ms).filter(|&(id, ms)| !self.freshness.has_answered(id, ms));
            self.source += usize::from(silent.is_some());
            self.poll(now, out);
        }
        self.catch_up.has_arrived |= self.is_fresh(now);
        if self.freshness.poll_stale(now.steady_ms) {
            let detail = format!(
                "{} is at block {}, which only {} approvers have confirmed lately",
                self.charter.name(self.identity.id),
                self.head().height,
                self.freshness.witness_count(now.steady_ms),
            );
            let evidence = Evidence::Observed;
            self.report(now, Report { kind: Kind::StaleHead, culprit: None, range: None, detail, evidence });
        }
        self.fetch_if_behind(now, out);
        self.check_alibis(now);
        self.deliver_reports(now, out);
        self.service.expire(now.steady_ms);
        self.save_if_due(now);
    }

    fn source(&self) -> Option<ProcessId> {
        self.approvers.get(self.source.checked_rem(self.approvers.len())?).copied()
    }

    fn poll(&mut self, now: Now, out: &mut Outbox) {
        let (nonce, head, charter) =
            (self.random.random(), self.head(), self.ledger.lineage().newest().number);
        self.polled_ms = Some(now.steady_ms);
        self.freshness.polled(now.steady_ms, nonce);
        for &approver in &self.approvers {
            // Approvers have their blocks from each other's proposals.
            let subscribe = self.source() == Some(approver) && self.role != Role::Approver;
            out.send(approver, ChainMessage::Poll { nonce, head, charter, subscribe });
        }
    }

    fn confirm_freshness(&mut self) {
        let (own, history, files) = (self.ledger.head(), &self.history, &mut *self.files);
        self.freshness.confirm(|head| {
            // A head from just before a snapshot cannot be compared. One from long before vouches for nothing:
            // the snapshot may be a false one, of a height that the true log will not reach for years.
            let is_near = || own.height - head.height <= catch_up::SKIP_BLOCKS;
            let agrees = |hash| hash == head.hash;
            head == own
                || (head.height < own.height && history.hash(files, head.height).map_or_else(is_near, agrees))
        });
    }

    /// Adds the next block, and pushes it to subscribers.
    pub fn extend(&mut self, block: Arc<SealedBlock>, out: &mut Outbox) -> Result<(), Rejection> {
        let charters = |ledger: &Ledger| (ledger.lineage().newest().number, ledger.map().charter().number);
        let before = charters(&self.ledger);
        let outcome = self.ledger.extend(block.clone()).map(|replayed| {
            let pushed = self.history.push(&mut *self.files, self.ledger.head().hash, block.clone());
            self.failure = self.failure.take().or(pushed.err());
            self.service.push(&block, self.ledger.head(), out);
            self.note_replayed(replayed);
            self.confirm_freshness();
        });
        if charters(&self.ledger) != before {
            self.follow_lineage();
            self.saving.hasten();
        }
        outcome
    }

    fn note_replayed(&mut self, replayed: Replayed) {
        self.saving.note(&replayed);
        match &mut self.touched {
            Touched::Ranges(ranges) if ranges.len() < MAX_TOUCHED => ranges.extend(&replayed.applied.touched),
            touched => *touched = Touched::All,
        }
        if matches!(self.role, Role::Approver | Role::Coordinator) {
            self.replayed.push(replayed);
        }
    }
}

/// What only an approver needs.
impl ChainClient {
    pub fn draft(&mut self, time_ms: Millis) -> Result<Draft<'_>, countersign_rules::Refusal> {
        self.ledger.draft(time_ms)
    }

    /// See [`Ledger::check`].
    pub fn check(&mut self, block: &Block) -> Result<Vec<countersign_rules::Entry>, Rejection> {
        self.ledger.check(block)
    }

    /// See [`Ledger::judge`].
    pub fn judge(&mut self, batch: &Signed<Batch>) -> Option<Verdict> {
        self.ledger.judge(batch)
    }

    pub fn files(&mut self) -> &mut dyn Files {
        &mut *self.files
    }

    /// Fails if a block could not be stored, after which the process must stop.
    pub fn check_disk(&self) -> Result<(), DiskError> {
        self.failure.clone().map_or(Ok(()), Err)
    }
}
