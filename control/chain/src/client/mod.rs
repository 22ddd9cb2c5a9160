//! The log's client: keeps one process's ledger current, and reports whatever is wrong with what it is shown.
//! It trusts no sender, only certificates and replay. This file routes messages and ticks to the jobs:
//!
//! | Job | Owns |
//! |---|---|
//! | `store`, `history` | The ledger, its blocks and their files. The other jobs are lent it |
//! | `freshness` | Polls of the approvers, which show whether the head is current |
//! | `catch_up` | Requests to whoever is ahead |
//! | `receiving`, `confirming` | Their answers, and those of them that wait for today's approvers to confirm them |
//! | `serve` | Subscribers, and the checkpoint on offer |
//! | `forks` | Certified headers that differ from this chain's, and the proof that halts it |
//! | `epochs` | Announcements of epochs that have lapsed |
//! | `screen` | The checks of every message, even one that has no effect |
//! | `standing` | Whether an approver's log may be older than the cluster's |
//! | `scrub` | An approver's pass over its old blocks |
//! | `backfill` | A new approver's replay of the blocks that it skipped |
//! | `links` | The builds that peers run |
//! | `claims`, `reports` | Reports that wait for the log, and those on their way to the approvers |

mod backfill;
mod catch_up;
mod claims;
mod confirming;
mod epochs;
mod forks;
mod freshness;
mod history;
mod links;
mod receiving;
mod reports;
mod screen;
mod scrub;
mod serve;
mod standing;
mod store;

use std::collections::BTreeMap;
use std::sync::Arc;

use countersign_rules::{Batch, CharterError, DryRun, Entry, Map, Refusal, Verdict};
use countersign_types::block::{Block, CertifiedBlock, Checkpoint, Head, Warrant};
use countersign_types::charter::RulesVersion;
use countersign_types::disk::{DiskError, Files};
use countersign_types::order::Order;
use countersign_types::rate::Bucket;
use countersign_types::report::{Kind, Notice, Report};
use countersign_types::revision::Revision;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{
    Build, Charter, Genesis, Height, Identity, LinkEvent, Message, Millis, Now, Outbox, Peer, ProcessId,
    RangeId, Role, Signed,
};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use self::backfill::Backfill;
use self::catch_up::{CatchUp, Lead};
use self::claims::Claims;
use self::confirming::Confirming;
use self::epochs::Announcements;
use self::forks::{Exchange, Forks};
use self::freshness::Freshness;
use self::links::Builds;
use self::reports::Reports;
use self::screen::Questions;
use self::scrub::Scrubber;
use self::serve::Server;
use self::standing::Standing;
use self::store::Store;
pub use self::store::Touched;
use crate::evidence::fits;
use crate::limits::{NOTICES_PER_MESSAGE, PROOFS, REACHABLE_MS, REPLY_BYTES};
use crate::warrants::Verifier;
use crate::{
    Certified, Claim, Denial, Draft, Excuse, Handled, Ledger, Lineage, Rejection, Replayed, SuccessionError,
    WarrantError,
};

/// What every role starts from.
#[derive(Clone, Debug)]
pub struct Start {
    pub identity: Identity,
    pub genesis: Arc<Genesis>,
    /// The newest charter in the charter file, already verified. It says whom to dial until the log has
    /// caught up with it.
    pub charter: Arc<Charter>,
    /// The file's charters up to that one. No line of charters that contradicts them is believed.
    pub lineage: Arc<Lineage>,
    pub seed: u64,
}

impl Start {
    /// With a charter file that holds only the genesis.
    pub fn at_genesis(identity: Identity, genesis: &Arc<Genesis>, seed: u64) -> Self {
        let (charter, lineage) = (genesis.charter.clone().into(), Lineage::new(genesis).into());
        Self { identity, genesis: genesis.clone(), charter, lineage, seed }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("the genesis is not valid: {0}")]
    Genesis(#[from] CharterError),
    #[error("the charter does not list this process")]
    NotMember,
    #[error(
        "the log in the data folder does not fit the charter file: {0}; keep the folder. If the log has forked, \
         start with the file that this process had, and give it the new one once operators have submitted an epoch"
    )]
    RivalLog(SuccessionError),
    #[error(transparent)]
    Disk(#[from] DiskError),
}

pub struct ChainClient {
    identity: Identity,
    random: Xoshiro256PlusPlus,
    store: Store,
    replayed: Vec<Replayed>,
    verifier: Verifier,
    /// What each sender has spent of [`PROOFS`].
    proofs: BTreeMap<ProcessId, Bucket>,
    freshness: Freshness,
    catch_up: CatchUp,
    confirming: Confirming,
    server: Server,
    forks: Forks,
    announcements: Announcements,
    scrubber: Option<Scrubber>,
    backfill: Backfill,
    builds: Builds,
    claims: Claims,
    questions: Questions,
    /// The last height that each peer has claimed while that was beyond the head here.
    ahead: BTreeMap<ProcessId, Height>,
    /// Only an approver has one.
    standing: Option<Standing>,
    reports: Reports,
}

impl ChainClient {
    /// Resumes from what `files` holds. Whatever is missing or damaged there is fetched again.
    pub fn open(start: Start, files: Box<dyn Files + Send>) -> Result<Self, OpenError> {
        let mut store = Store::open(&start, files)?;
        let (Start { identity, seed, .. }, role) = (start, store.role);
        let mut client = Self {
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            replayed: Vec::new(),
            verifier: Verifier::default(),
            proofs: BTreeMap::new(),
            freshness: Freshness::new(&store),
            catch_up: CatchUp::default(),
            confirming: Confirming::default(),
            server: Server::default(),
            forks: Forks::open(&mut store),
            announcements: Announcements::default(),
            scrubber: store.history.is_on_disk().then(Scrubber::default),
            backfill: Backfill::default(),
            builds: Builds::default(),
            claims: Claims::default(),
            questions: Questions::default(),
            ahead: BTreeMap::new(),
            standing: (role == Role::Approver).then(Standing::default),
            reports: Reports::open(&mut *store.files),
            identity,
            store,
        };
        client.catch_up.must_replay = matches!(role, Role::Node | Role::Approver) && client.head().height > 0;
        client.follow_store(0, &mut Outbox::default());
        client.check_disk()?;
        Ok(client)
    }

    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    pub fn ledger(&self) -> &Ledger {
        &self.store.ledger
    }

    pub fn map(&self) -> &Map {
        self.store.ledger.map()
    }

    /// For planning. Whatever is done to the dry run is undone when it is dropped.
    pub fn dry_run(&mut self) -> DryRun<'_> {
        self.store.ledger.dry_run()
    }

    pub fn head(&self) -> Head {
        self.store.head()
    }

    /// The newest charter known: the source of keys, roles and addresses.
    pub fn charter(&self) -> &Arc<Charter> {
        &self.store.charter
    }

    /// Whether approvers have certified a fork or an illegal block. If so, no move may start.
    pub fn forked(&self) -> bool {
        self.forks.is_halted() || self.store.stranded
    }

    /// Whether this chain includes the heads that three approvers had a few seconds ago at most.
    pub fn is_fresh(&self, now: Now) -> bool {
        self.freshness.is_fresh(now.steady_ms) && !self.has_lost_log()
    }

    /// Whether an approver may sign for the height after its head, for all that others have shown it since its start.
    pub fn may_extend(&self) -> bool {
        self.standing.as_ref().is_some_and(|it| it.has_listened) && !self.has_lost_log()
    }

    /// Whether this chain is proved to lack blocks, or is empty though the log has begun. Approvers on empty disks cannot
    /// tell that from each other, but of two nodes or approvers that name a block, one is honest.
    fn has_lost_log(&self) -> bool {
        let is_witness =
            |id: &&ProcessId| matches!(self.charter().role(**id), Some(Role::Node | Role::Approver));
        let is_emptied = self.head().height == 0
            && self.ledger().due_epoch().is_none()
            && self.ahead.keys().filter(is_witness).count() >= 2;
        is_emptied || self.standing.as_ref().is_some_and(|it| it.is_behind(&self.store))
    }

    /// The time since the head was last known to be current, if it ever was.
    pub fn head_age_ms(&self, now: Now) -> Option<Millis> {
        self.freshness.confirmed_ms().map(|at_ms| now.steady_ms - at_ms)
    }

    /// Whether this process has replayed that very block, as far as it remembers.
    pub fn has_replayed(&mut self, head: Head) -> bool {
        self.store.hash_at(head.height) == Some(head.hash)
    }

    /// For a node that holds data, which a false map could make it throw away.
    pub fn insist_on_replay(&mut self) {
        self.catch_up.must_replay = true;
    }

    /// What has changed since the last call. The first call says [`Touched::All`].
    pub fn take_touched(&mut self) -> Touched {
        let mut touched = std::mem::replace(&mut self.store.touched, Touched::Ranges(Vec::new()));
        if let Touched::Ranges(ranges) = &mut touched {
            ranges.sort_unstable();
            ranges.dedup();
        }
        touched
    }

    /// For a node: the map of the branch that it has left for an epoch's, once.
    pub fn take_discarded_map(&mut self) -> Option<Map> {
        self.store.discarded.take()
    }

    /// The blocks added since the last call. They are kept only for approvers and coordinators, which must
    /// take them. Blocks that a checkpoint skipped are not among them.
    pub fn take_replayed(&mut self) -> Vec<Replayed> {
        std::mem::take(&mut self.replayed)
    }

    /// The height of the last checkpoint that this process has taken since it started, or 0.
    pub fn skipped_to(&self) -> Height {
        self.store.skipped_to
    }

    /// The warrant for the range's open order.
    pub fn warrant(&self, range: RangeId) -> Option<Arc<Warrant>> {
        self.store.ledger.warrant(range).map(Arc::new)
    }

    /// Checks a warrant against the charters alone, so that a copy whose log lags gives the same answer.
    pub fn verify_warrant<'a>(&self, warrant: &'a Warrant) -> Result<Certified<'a, Order>, WarrantError> {
        self.verifier.verify(self.store.lineage(), warrant)
    }

    /// Saves a report, and sends it to every approver from the next tick on until each has it.
    pub fn report(&mut self, now: Now, report: Report) {
        self.reports.add(now, report, &self.store.charter);
    }

    /// Where every message that is not acted on ends.
    pub fn refuse(&mut self, now: Now, from: ProcessId, denial: Denial) {
        match denial {
            Denial::Reported(report) => self.report(now, *report),
            Denial::Unless(claim, report) => {
                self.claims.add(now.steady_ms, from, claim, *report, &mut self.store)
            }
            Denial::Excused(excuse) => {
                tracing::trace!(from = self.charter().name(from), ?excuse, "passed over")
            }
        }
    }

    /// For a message that is acted on all the same. Its sender is reported unless the log bears it out.
    pub fn doubt(&mut self, now: Now, from: ProcessId, claim: Claim) {
        let detail = format!("names {claim}, which the log does not bear out");
        self.refuse(now, from, Denial::unless(claim, Report::observed(Kind::RivalHead, from, None, detail)));
    }

    /// Compares the head that a message carried with this chain. It is cheap when they are equal.
    #[inline]
    pub fn note_head(&mut self, now: Now, from: Peer, head: Head, out: &mut Outbox) {
        if self.reports.relay.is_none() && self.charter().role(from.id) == Some(Role::Node) {
            self.reports.relay = Some(from);
        }
        if let Some(standing) = self.standing.as_mut().filter(|it| !it.has_listened) {
            standing.note_height(from.id, head.height, &self.store);
        }
        if head != self.head() || self.forks.is_halted() {
            let (now_ms, store) = (now.steady_ms, &mut self.store);
            if head.height > store.head().height || store.stranded {
                if self.ahead.insert(from.id, head.height) != Some(head.height) {
                    self.claims.add_head(now_ms, from.id, head, store);
                }
                let sent = out.messages.len();
                self.catch_up.note_lead(now_ms, from, head.height, store, out);
                self.questions.note(now_ms, &out.messages[sent..]);
            }
            if let Err(denial) =
                self.forks.compare_head(&mut Exchange { now_ms, peer: from, store, out }, head)
            {
                self.refuse(now, from.id, denial);
            }
        }
    }

    /// What would excuse a signature from `peer` that fits no key here, if its log is ahead: a charter with new keys.
    pub fn charter_ahead_at(&self, peer: ProcessId) -> Option<Claim> {
        let next = self.store.lineage().newest().number.saturating_add(1);
        self.ahead.get(&peer).filter(|&&height| height > self.head().height).map(|_| Claim::Charter(next))
    }

    pub fn handle_message(&mut self, now: Now, from: Peer, message: ChainMessage, out: &mut Outbox) {
        let sent = out.messages.len();
        if let Err(denial) = self.receive_screened(now, from, message, out) {
            self.refuse(now, from.id, denial);
        }
        self.follow_sources(now, out);
        self.questions.note(now.steady_ms, &out.messages[sent..]);
    }

    fn receive_screened(&mut self, now: Now, from: Peer, message: ChainMessage, out: &mut Outbox) -> Handled {
        self.charge(now, from.id, &message)?;
        let asked =
            if self.is_fresh(now) { self.questions.check(now.steady_ms, from.id, &message) } else { Ok(()) };
        let headers = match &message {
            // These are checked by where they lead.
            ChainMessage::Blocks { blocks, .. } if self.backfill.awaits(from.id, blocks) => Vec::new(),
            message => screen::headers_in(message),
        };
        match self.receive(now, from, message, out) {
            Err(denial @ (Denial::Reported(_) | Denial::Unless(..))) => return Err(denial),
            Ok(()) | Err(Denial::Excused(_)) => {}
        }
        for header in &headers {
            if let Err(denial) = self.screen_header(now, from, header) {
                self.refuse(now, from.id, denial);
            }
        }
        asked
    }

    /// Takes what has been confirmed, asks for more, and reports what that has brought to light.
    fn follow_sources(&mut self, now: Now, out: &mut Outbox) {
        for held in self.confirming.take_over(now.steady_ms, &self.store, out) {
            let source = held.lead.peer.id;
            if let Err(denial) = self.release(now.steady_ms, held, out) {
                self.refuse(now, source, denial);
            }
        }
        self.catch_up.fetch_if_behind(now.steady_ms, &self.store, out);
        for (source, denial) in std::mem::take(&mut self.catch_up.denials) {
            self.refuse(now, source, denial);
        }
        std::mem::take(&mut self.forks.accusations).into_iter().for_each(|report| self.report(now, report));
        self.follow_store(now.steady_ms, out);
    }

    /// Approvers are not held back, since a process catches up at the pace of their blocks.
    fn charge(&mut self, now: Now, from: ProcessId, message: &ChainMessage) -> Handled {
        use ChainMessage::*;
        let is_allowed = !matches!(message, Blocks { .. } | Compare(_) | Fork(_) | Charters(_))
            || self.store.approvers.contains(&from)
            || self.proofs.entry(from).or_default().take(now.steady_ms, PROOFS, 1);
        let flood =
            || Denial::of(Kind::Flood, from, "sent more certificates than one process may have checked");
        is_allowed.then_some(()).ok_or_else(flood)
    }

    fn receive(&mut self, now: Now, from: Peer, message: ChainMessage, out: &mut Outbox) -> Handled {
        let (now_ms, role, sender) = (now.steady_ms, self.store.role, self.charter().role(from.id));
        let is_from_approver = self.store.approvers.contains(&from.id);
        let with = &mut Exchange { now_ms, peer: from, store: &mut self.store, out };
        match message {
            ChainMessage::Poll { nonce, head, charter, subscribe } => {
                if role == Role::Approver {
                    self.server.subscribe(now_ms, from, subscribe);
                    with.out.send(from, ChainMessage::Fresh { nonce, head: with.store.head() });
                }
                self.forks.offer_epoch(with, charter);
                if charter > self.store.lineage().newest().number {
                    self.doubt(now, from.id, Claim::Charter(charter));
                }
                self.note_head(now, from, head, out);
            }
            // The sender may be an approver under a charter that has not arrived yet.
            ChainMessage::Fresh { .. } | ChainMessage::Noted(_) if !is_from_approver => {
                Err(Excuse::CannotJudge)?
            }
            ChainMessage::Fresh { nonce, head } => {
                self.freshness.answered(from.id, nonce, head);
                self.freshness.confirm(with.store);
                self.note_head(now, from, head, out);
            }
            ChainMessage::Noted(counts) => {
                let is_false = |&(kind, culprit, n): &_| !self.reports.noted(from.id, kind, culprit, n);
                if counts.into_iter().filter(is_false).count() > 0 && !self.questions.has_just_started(now_ms)
                {
                    Err(Denial::of(Kind::SlowSource, from.id, "acknowledged a report that was never made"))?
                }
            }
            ChainMessage::Fetch { .. } | ChainMessage::FetchMap { .. } | ChainMessage::Notices(_)
                if role != Role::Approver && sender == Some(Role::Coordinator) =>
            {
                Err(Denial::of(Kind::WrongRole, from.id, "asked a node for what only approvers give it"))?
            }
            ChainMessage::Fetch { after } => {
                let (blocks, head) = (with.store.blocks_after(after, REPLY_BYTES), with.store.head());
                // An approver must not vote below a block that it cannot get from here, or not at once.
                let reached = blocks.last().map_or(after, |block| block.certified.header.height);
                let is_short = reached < head.height && (blocks.is_empty() || role != Role::Approver);
                let proof = with.store.ledger.certified.clone().filter(|_| is_short && is_from_approver);
                out.send_any(from, proof.map(|certified| ChainMessage::Compare(Box::new(certified))));
                out.send(from, ChainMessage::Blocks { blocks, head });
            }
            ChainMessage::FetchMap { height, offset } => {
                let part = self.server.part(now_ms, &with.store.ledger, height, offset);
                out.send(from, part.ok_or(Excuse::CannotJudge)?);
            }
            ChainMessage::Blocks { blocks, head } => self.receive_blocks(
                now_ms,
                Lead { peer: from, height: head.height, due_ms: now_ms },
                blocks,
                out,
            )?,
            ChainMessage::Confirm(assertion) => {
                let answer = confirming::answer(assertion, self.catch_up.has_arrived, with.store);
                out.send_any(from, answer);
            }
            ChainMessage::Confirmed(assertion, verdict) => {
                if verdict == Some(true) {
                    self.announcements.note_confirmed(from.id, assertion);
                }
                self.confirming.note((from.id, sender), assertion, verdict)
            }
            ChainMessage::FetchCheckpoint { below, part } => {
                let part = serve::checkpoint_part(with.store, below, part);
                out.send(from, part.ok_or(Excuse::CannotJudge)?);
            }
            ChainMessage::Checkpoint(part) => self.backfill.receive_part(from.id, part, with.store)?,
            // An approver that has a log asks for none, but may get the answer to what it asked before it restarted.
            ChainMessage::MapPart { .. }
                if (role == Role::Approver && !is_from_approver) || sender == Some(Role::Coordinator) =>
            {
                Err(Denial::of(
                    Kind::UncertifiedChain,
                    from.id,
                    "sent a map that no one could have asked it for",
                ))?
            }
            ChainMessage::MapPart { height, total_bytes, offset, part } => {
                let part = ((height, total_bytes), offset, &part[..]);
                if let Some((lead, whole)) =
                    self.catch_up.receive_part(now_ms, from, part, with.store, with.out)?
                {
                    self.receive_checkpoint(now, lead, &whole)?
                }
            }
            ChainMessage::Compare(certified) => {
                self.standing.iter_mut().for_each(|it| it.note_header(&certified, with.store));
                self.forks.compare_header(with, &certified)?
            }
            ChainMessage::Fork(fork) => self.forks.receive_fork(with, &fork)?,
            ChainMessage::Charters(steps) => match self.announcements.receive(
                with,
                (now.unix_ms, self.freshness.is_forsaken(from.id, now.steady_ms, with.store)),
                &steps,
            ) {
                Ok(newest) if newest > with.store.lineage().newest().number => {
                    let detail = format!("showed a charter {newest} that the log does not hold");
                    let report = Report::observed(Kind::UncertifiedChain, from.id, None, detail);
                    Err(Denial::unless(Claim::Charter(newest), report))?
                }
                Ok(_) if with.store.lineage().is_superseded(0) => {}
                Ok(_) => {
                    Err(Denial::of(Kind::UncertifiedChain, from.id, "announced an epoch, and showed none"))?
                }
                // Only an epoch can leave two honest processes with different numberings.
                Err(SuccessionError::OutOfOrder { .. }) if with.store.lineage().is_superseded(0) => {
                    Err(Excuse::CannotJudge)?
                }
                Err(error) => Err(Denial::of(
                    Kind::UncertifiedChain,
                    from.id,
                    format!("announced an epoch, but {error}"),
                ))?,
            },
            ChainMessage::Notices(notices) => self.pass_on(from.id, notices, out)?,
        }
        Ok(())
    }

    /// A node checks who signed the notices that it passes on to the approvers, but not their evidence.
    fn pass_on(&self, from: ProcessId, notices: Vec<Signed<Notice>>, out: &mut Outbox) -> Handled {
        let is_fit = |notice: &Signed<Notice>| notice.signer == from && fits(&notice.value.report.evidence);
        if self.store.role != Role::Node || notices.len() > NOTICES_PER_MESSAGE || !notices.iter().all(is_fit)
        {
            return Err(Denial::of(
                Kind::Flood,
                from,
                "sent reports to pass on that are too many or not its own",
            ));
        }
        notices.iter().try_for_each(|notice| self.screen(from, notice))?;
        self.store.approvers.iter().for_each(|&id| out.send(id, ChainMessage::Notices(notices.clone())));
        Ok(())
    }

    pub fn handle_link_event(&mut self, now: Now, peer: Peer, event: LinkEvent) {
        if event == LinkEvent::Upgraded {
            self.store.mark_format();
        }
        // No other role's bare word counts against a peer. Their runtimes only log it.
        if let Err(denial) = self.builds.note(peer, event)
            && matches!(self.store.role, Role::Node | Role::Approver)
        {
            self.refuse(now, peer.id, denial);
        }
    }

    /// The least build that is linked to this process under a member's key, or else the last that was. Every
    /// process that keeps a map has a link to each approver.
    pub fn build_of(&self, id: ProcessId) -> Option<Build> {
        if id == self.identity.id { Some(Build::THIS) } else { self.builds.of(id) }
    }

    /// The members that replay the log all the time, and have not told this process that they know these rules.
    pub fn members_without(&self, rules: RulesVersion) -> impl Iterator<Item = ProcessId> {
        let roles = [Role::Node, Role::Approver, Role::Coordinator, Role::Router].into_iter();
        let members = roles.flat_map(|role| self.charter().with_role(role));
        let members = members
            .chain(self.charter().with_role(Role::Reader).filter(|id| self.charter().feeders.contains(id)));
        members.filter(move |&id| self.build_of(id).is_none_or(|build| build.rules < rules))
    }

    pub fn handle_link_down(&mut self, now: Now, peer: Peer, out: &mut Outbox) {
        self.server.subscribe(now.steady_ms, peer, false);
        self.catch_up.forget(peer);
        self.builds.forget(peer);
        if self.freshness.live_source(&self.store).map(Peer::from) == Some(peer) {
            self.freshness.change_source();
            self.freshness.poll(now.steady_ms, self.random.random(), &self.store, out);
        }
    }

    pub fn handle_tick(&mut self, now: Now, out: &mut Outbox) {
        let (now_ms, is_fresh, is_forked) = (now.steady_ms, self.is_fresh(now), self.forked());
        let sent = out.messages.len();
        if self.freshness.is_poll_due(now_ms) {
            self.freshness.poll_in_turn(now_ms, self.random.random(), &self.store, out);
        }
        self.catch_up.has_arrived |= is_fresh;
        if let Some(standing) = self.standing.as_mut().filter(|it| is_fresh && !it.has_listened) {
            standing.listen(now_ms, &self.store);
        }
        self.follow_sources(now, out);
        let store = &mut self.store;
        self.server.expire(now_ms);
        if self.catch_up.has_arrived && !is_forked {
            self.backfill.tick(now_ms, store, out);
        }
        self.questions.note(now_ms, &out.messages[sent..]);

        if is_forked {
            // A sender on another branch may be telling the truth about it.
            self.claims = Claims::default();
        }
        let mut reports = if is_fresh { self.claims.take_false(now_ms, store) } else { Vec::new() };
        reports.extend(self.freshness.report_if_stale(now_ms, store));
        reports.extend(self.scrubber.as_mut().and_then(|scrubber| scrubber.tick(now_ms, store, out)));
        reports.into_iter().for_each(|report| self.reports.add(now, report, &store.charter));

        let is_reachable = |id: &_| self.freshness.has_answered(*id, now_ms.saturating_sub(REACHABLE_MS));
        let reachable = store.approvers.iter().copied().filter(is_reachable).collect();
        // An approver hands its own reports to itself, by way of the outbox.
        let own = (store.role == Role::Approver).then_some(store.me);
        self.reports.deliver(now_ms, &self.identity, (reachable, own), out);
        self.reports.notices.save_if_due(now_ms, &mut *store.files);
        store.save_if_due(now_ms, &mut self.random);
    }

    /// Must follow anything that may have changed the store.
    fn follow_store(&mut self, now_ms: Millis, out: &mut Outbox) {
        let changes = std::mem::take(&mut self.store.changes);
        if changes.is_replaced {
            self.backfill.start_over(&mut self.store);
        }
        if changes.charters {
            self.freshness.keep_only(&self.store.approvers);
            self.server.withdraw_checkpoint();
            self.forks.follow_lineage(&self.store);
            self.standing.iter_mut().for_each(|it| it.follow_lineage(&self.store));
        }
        self.catch_up.is_halted = self.forks.is_halted();
        if changes.charters || !changes.blocks.is_empty() {
            self.freshness.confirm(&mut self.store);
            self.claims.grew_ms = now_ms;
        }
        changes.blocks.iter().for_each(|replayed| self.server.push(&replayed.block, out));
        if matches!(self.store.role, Role::Approver | Role::Coordinator) {
            self.replayed.extend(changes.blocks);
        }
    }

    /// Starts to write whatever is unsaved. Call it before a clean stop.
    pub fn save(&mut self) {
        self.reports.notices.save(&mut *self.store.files);
        self.store.save();
    }

    /// The blocks above this height that the saved map may lack. `None` if some are no longer held.
    pub fn unsaved_blocks(&mut self, after: Height) -> Option<Vec<Arc<CertifiedBlock>>> {
        let after = after.max(self.store.saved[0]);
        let blocks = self.store.blocks_after(after, usize::MAX);
        (after + blocks.len() as Height >= self.head().height).then_some(blocks)
    }

    /// Replays such blocks after a start, as far as they follow from the saved map.
    pub fn resume(&mut self, now: Now, blocks: impl Iterator<Item = Arc<CertifiedBlock>>) {
        for block in blocks {
            if block.certified.header.height == self.head().height + 1 && !self.forked() {
                self.catch_up.must_replay |= self.extend(now, block, &mut Outbox::default()).is_ok();
            }
        }
    }

    /// Fails if a block could not be stored, after which the process must stop.
    pub fn check_disk(&self) -> Result<(), DiskError> {
        self.store.failure.clone().map_or(Ok(()), Err)
    }
}

/// What only an approver needs.
impl ChainClient {
    pub fn draft(&mut self, time_ms: Millis) -> Result<Draft<'_>, Refusal> {
        self.store.ledger.draft(time_ms)
    }

    /// See [`Ledger::check`].
    pub fn check(&mut self, block: &Block) -> Result<Vec<Entry>, Rejection> {
        self.store.ledger.check(block)
    }

    /// See [`Ledger::judge`].
    pub fn judge(&mut self, batch: &Signed<Batch>) -> Option<Verdict> {
        self.store.ledger.judge(batch)
    }

    /// Adds the next block, and pushes it to subscribers.
    pub fn extend(
        &mut self,
        now: Now,
        block: Arc<CertifiedBlock>,
        out: &mut Outbox,
    ) -> Result<(), Rejection> {
        let added = self.store.add(block);
        self.follow_store(now.steady_ms, out);
        added
    }

    /// See [`Ledger::learn_epoch`].
    pub fn learn_epoch(&mut self, now: Now, steps: &[Arc<Revision>]) -> Result<(), SuccessionError> {
        self.store.learn_epoch(steps).map(|()| self.follow_store(now.steady_ms, &mut Outbox::default()))
    }

    /// Some of the blocks above this height, or none if they are not held.
    pub fn blocks_for_audit(&mut self, now: Now, from: ProcessId, after: Height) -> Vec<Arc<CertifiedBlock>> {
        self.server.blocks_for_audit(now.steady_ms, from, after, &mut self.store)
    }

    /// Oldest first. Every block after the first of them is held.
    pub fn checkpoints(&self) -> &[Checkpoint] {
        self.store.history.checkpoints()
    }

    /// Whether it began at a checkpoint, and has not yet fetched all the blocks before that.
    pub fn lacks_past(&self) -> bool {
        self.store.history.missing_through().is_some()
    }

    /// Sends a message to every approver but this process.
    pub fn tell_approvers(&self, message: impl Into<Message> + Clone, out: &mut Outbox) {
        self.store.approvers.iter().for_each(|&id| out.send(id, message.clone()));
    }

    pub fn files(&mut self) -> &mut dyn Files {
        &mut *self.store.files
    }
}
