//! The node's turn: inputs, ticks, and the flush that ends each batch of them.

use std::sync::Arc;

use countersign_chain::{ChainClient, Touched};
use countersign_raft::{Environment, Index, Position, Term};
use countersign_types::block::Head;
use countersign_types::disk::{DiskError, Usage};
use countersign_types::dispute::Dispute;
use countersign_types::order::Shape;
use countersign_types::report::{Kind, Report};
use countersign_types::snapshot;
use countersign_types::wire::client::ClientMessage;
use countersign_types::wire::health::{HealthMessage, Isolation, NodeStats};
use countersign_types::wire::replica::ReplicaMessage;
use countersign_types::{
    Charter, CopyId, Height, LinkEvent, Machine, Message, Millis, Now, Outbox, Peer, ProcessId, RangeId,
    Role, Standing,
};

use crate::env::Env;
use crate::executor::Executor;
use crate::fitness::Survey;
use crate::limits::*;
use crate::liveness::heartbeats::{Heard, Heartbeats};
use crate::liveness::starts::{Admission, SavedStarts};
use crate::liveness::unrecorded::{Batch, Unrecorded};
use crate::membership::lag::Lags;
use crate::rebuild::{holdings, leftovers, origins};
use crate::replica::copy::Replica;
use crate::replica::turn::Done;
use crate::serve::Server;
use crate::statements::Teller;
use crate::storage::age::DiskAge;
use crate::storage::blocks;
use crate::storage::record::Record;
use crate::storage::wal::SharedWal;
use crate::strays::{self, Strays};
use crate::transfer::single_source;
use crate::trust::signers;
use crate::unread::Unread;
use crate::work::budget::Class;
use crate::work::scheduler::Duty;
use crate::{forgotten, inbox, inquiries, placement, restart, upkeep};

pub struct Node {
    pub(crate) executor: Executor,
    pub(crate) age: DiskAge,
    server: Server,
    unread: Unread,
    unrecorded: Unrecorded,
    heartbeats: Heartbeats,
    survey: Survey,
    lags: Lags,
    strays: Strays,
    teller: Teller,
    load_counted_at: Millis,
    copies_ticked_at: Millis,
    /// The last death, revival or amendment that the copies have been ticked for.
    layout: Height,
    keep_missed_at: Millis,
    is_drained: bool,
}

impl Machine for Node {
    fn handle_message(&mut self, now: Now, from: Peer, message: Message, _: &mut Outbox) {
        let Executor { env, services, fault, .. } = &mut self.executor;
        env.clock = now;
        let Some(role) = env.role(from.id).filter(|_| fault.is_none()) else { return };
        match (role, message) {
            (_, Message::Client(ClientMessage::Requests { .. } | ClientMessage::Writes { .. }))
                if env.peers.is_out_of_touch => {}
            (
                Role::Router | Role::Reader,
                Message::Client(ClientMessage::Requests { head, session, floor, requests }),
            ) => {
                // The router then asks others first.
                if env.local.isolation.on_probation {
                    self.heartbeats.pong(from, 0, env, &mut services.outgoing.out);
                }
                self.note_head(from, head);
                self.server.handle(&mut self.executor, from, (session, floor), &requests);
            }
            (Role::Router | Role::Reader, Message::Client(ClientMessage::Writes { head, writes })) => {
                self.note_head(from, head);
                self.server.handle_writes(&mut self.executor, from, &writes);
            }
            (Role::Router | Role::Reader, Message::Client(ClientMessage::Unreachable(node))) => {
                if env.role(node) == Some(Role::Node) {
                    env.peers.suspect(node);
                }
            }
            (Role::Router | Role::Reader, Message::Client(ClientMessage::CutRequest(id, request))) => {
                upkeep::cut(&mut self.executor, from, id, request)
            }
            (Role::Router | Role::Reader, Message::Client(ClientMessage::Inquiry { id, inquiry })) => {
                inquiries::handle(&mut self.executor, from, id, *inquiry)
            }
            (
                Role::Router | Role::Reader,
                Message::Client(ClientMessage::Renounce { session, number, key }),
            ) => forgotten::renounce(&mut self.executor, from, (session, number), &key),
            (Role::Node, Message::Replica(message)) => self.handle_replica(from, message),
            (Role::Coordinator, _) => self.refuse_role(from, "a message to a node"),
            (Role::Observer | Role::Reader, Message::Health(HealthMessage::AskHoldings { below })) => {
                let page = holdings::page(&self.executor.replicas, below);
                self.executor.services.outgoing.out.send(from, page);
            }
            (Role::Node, Message::Health(HealthMessage::AskOrigin(range))) => {
                origins::tell(&mut self.executor, from, range)
            }
            (Role::Node, Message::Health(HealthMessage::Origin(range, origin))) => {
                origins::handle(&mut self.executor, from.id, range, origin)
            }
            (Role::Node, Message::Health(HealthMessage::AskDispute(question))) => {
                strays::answer(&mut self.executor, from, question.0, &question.1)
            }
            (Role::Node, Message::Health(HealthMessage::DisputeEnded(dispute))) => {
                self.strays.handle_end(&mut self.executor, from.id, &dispute)
            }
            (_, Message::Health(message)) => self.handle_health(from, message),
            (_, Message::Chain(message)) => {
                env.chain.handle_message(now, from, message, &mut services.outgoing.out);
                self.follow_map();
            }
            _ => self.refuse_role(from, "a message for another role"),
        }
    }

    fn handle_link_event(&mut self, now: Now, peer: Peer, event: LinkEvent) {
        self.executor.env.chain.handle_link_event(now, peer, event);
    }

    fn handle_link_down(&mut self, now: Now, peer: Peer, _: &mut Outbox) {
        let Executor { env, services, .. } = &mut self.executor;
        env.clock = now;
        env.chain.handle_link_down(now, peer, &mut services.outgoing.out);
        if peer.guest == 0 && env.role(peer.id) == Some(Role::Node) {
            env.peers.lose(peer.id, now.steady_ms);
        }
    }

    fn handle_tick(&mut self, now: Now, _: &mut Outbox) {
        self.begin(now);
        let Executor { env, services, .. } = &mut self.executor;
        env.chain.handle_tick(now, &mut services.outgoing.out);
        self.follow_map();
        self.tick_health();

        let executor = &mut self.executor;
        let replaced = Vec::from_iter(executor.env.local.partners.replaced.take());
        placement::reconcile(executor, &replaced);
        upkeep::watch_space(executor);
        forgotten::review(executor);
        let is_new_second = now.steady_ms - self.load_counted_at >= 1000;
        if is_new_second {
            upkeep::count_load(
                executor,
                now.steady_ms - std::mem::replace(&mut self.load_counted_at, now.steady_ms),
            );
            self.strays.ask(executor);
        }
        if now.steady_ms >= self.keep_missed_at {
            self.keep_missed_at = now.steady_ms + KEEP_MISSED_MS;
            upkeep::keep_missed(executor, false);
        }
        use Duty::*;
        if now.steady_ms - self.copies_ticked_at >= executor.env.peers.congestion_ms() / CONGESTED_TICKS {
            self.copies_ticked_at = now.steady_ms;
            upkeep::tick_copies(executor);
        }
        upkeep::admit_moves(executor, is_new_second.into());
        for duty in [HandOver, StartMove, Scrub, Survey, CheckExpiry, ConsiderMerge, Gauge] {
            executor.run(duty, |_| true);
        }
        self.teller.news.extend(std::iter::from_fn(|| executor.next(Tell)));
        let Executor { env, replicas, services, actions, .. } = executor;
        actions.acts.drain(..).for_each(|act| self.teller.acts.note(act, env));
        self.teller.tick(
            replicas,
            |node| self.heartbeats.approvers_hear(node),
            env,
            &mut services.outgoing.out,
        );
    }

    fn flush(&mut self, now: Now, out: &mut Outbox) -> Result<(), DiskError> {
        self.begin(now);
        let executor = &mut self.executor;
        self.unread.read(|from, notes, room| inbox::handle_notes(executor, from, notes, room));
        if let Some(took_ms) = executor.services.wal.poll(now.steady_ms)? {
            self.heartbeats.cost.note_sync(now.steady_ms, took_ms);
        }
        restart::flush_starts(executor);
        for (from, batch) in self.unrecorded.release(&executor.env.starts) {
            self.take_notes(from, batch);
        }
        let executor = &mut self.executor;
        executor.env.local.unsynced_bytes = executor.services.wal.end() - executor.services.wal.synced;
        executor.release_promises();
        executor.run(Duty::Apply, |env| env.budgets.allows(Class::Apply) || env.budgets.allows(Class::Check));
        self.finish_tasks()?;

        let executor = &mut self.executor;
        self.server.serve_backlog(executor);
        upkeep::start_walks(executor);
        while executor.services.scheduler.waiting(Duty::Flush) > 0 {
            executor.run(Duty::Flush, |_| true);
        }
        executor.services.wal.submit(now.steady_ms);
        executor.trim_logs();
        upkeep::checkpoint(executor, &self.age)?;

        restart::flush_starts(executor);
        let Executor { env, services, fault, .. } = executor;
        services.wal.submit(now.steady_ms);
        env.local.sync_waiting_since = services.wal.waiting_since;
        services.store.start_reads();
        self.heartbeats.cost.note_lookups(now.steady_ms, services.background.lookups);
        env.budgets.end_turn();
        fault.clone().map_or(Ok(()), Err)?;
        services.outgoing.drain_into(|peer| env.starts.between(peer), out);
        Ok(())
    }

    fn charter(&self) -> &Arc<Charter> {
        self.executor.env.chain.charter()
    }
}

impl Node {
    pub(crate) fn new(mut executor: Executor) -> Self {
        let (age, heartbeats, server) = Default::default();
        let teller = Teller::open(executor.env.chain.files());
        Self {
            executor,
            age,
            server,
            unread: Unread::default(),
            unrecorded: Unrecorded::default(),
            heartbeats,
            survey: Survey::default(),
            lags: Lags::default(),
            strays: Strays::default(),
            teller,
            load_counted_at: 0,
            copies_ticked_at: 0,
            layout: 0,
            keep_missed_at: 0,
            is_drained: false,
        }
    }

    fn begin(&mut self, now: Now) {
        let Executor { env, services, .. } = &mut self.executor;
        env.clock = now;
        services.scheduler.begin_turn(
            now.steady_ms,
            self.heartbeats.cost.late_ms,
            env.chain.map().serving_members(),
        );
        env.local.piece_bytes = services.scheduler.piece_bytes(env.options.piece_bytes);
    }

    fn finish_tasks(&mut self) -> Result<(), DiskError> {
        let Executor { env, services, .. } = &mut self.executor;
        services.background.collect(&mut *services.store, env.now())?;
        env.local.reads_waiting_since = services.background.waiting_since;
        let executor = &mut self.executor;
        while let Some(done) = executor.services.background.pop(executor.env.budgets.allows(Class::Upkeep)) {
            executor.env.local.background_reads = executor.services.background.counts;
            match done {
                Done::Replica(range, copy, finished) => {
                    if executor.replicas.state(range).is_some_and(|it| it.raft.me().copy == copy) {
                        executor.call(range, |replica, turn| replica.finish(finished, turn));
                    }
                }
                Done::Fetched(range, call) => self.server.handle_fetched(executor, range, call),
                Done::Disclosed(to, id, disclosure) => inquiries::disclose(executor, to, id, disclosure),
                Done::SetAside(piece) => leftovers::handle_piece(executor, piece),
                Done::Read(call, response) => self.server.handle_read(executor, call, &response),
            }
        }
        Ok(())
    }

    fn handle_replica(&mut self, from: Peer, message: ReplicaMessage) {
        match message {
            ReplicaMessage::Notes { head, starts, notes } => {
                self.note_head(from, head);
                self.take_notes(from.id, Batch { starts, height: head.height, notes });
            }
            ReplicaMessage::Piece(piece) => inbox::handle_piece(&mut self.executor, from.id, *piece),
        }
    }

    fn take_notes(&mut self, from: ProcessId, batch: Batch) {
        let env = &mut self.executor.env;
        match env.starts.admission(from, batch.starts) {
            // The answer to a ping says what the sender has on record.
            Admission::Drop => env.peers.probe(from),
            Admission::Hold => {
                env.starts.answer(from);
                self.unrecorded.hold(from, batch);
            }
            Admission::Read => {
                self.unread.take(from, batch.height, batch.notes, |notes, room| {
                    inbox::handle_notes(&mut self.executor, (from, batch.height), notes, room)
                });
            }
        }
    }

    fn handle_health(&mut self, from: Peer, message: HealthMessage) {
        let Executor { env, services, .. } = &mut self.executor;
        let is_witness = matches!(env.role(from.id), Some(Role::Node | Role::Approver));
        if is_witness && let Some(finding) = env.starts.handle(from.id, &message, env.chain.charter()) {
            return restart::heed(&mut self.executor, from.id, finding);
        }
        if is_witness && matches!(message, HealthMessage::NewStart(_) | HealthMessage::Witnessed(_)) {
            return;
        }
        let Some(Heard { head, remembered }) =
            self.heartbeats.handle(from, message, env, &mut services.outgoing.out)
        else {
            return self.refuse_role(from, "a liveness message");
        };
        if remembered.is_some_and(|mark| self.age.compare(from.id, mark, services.wal.synced, env)) {
            // The proofs must be gone from the disk before it says that its test is over.
            env.starts.disown();
            services.wal.append(&Record::Starts(env.starts.saved.clone()));
            self.age.log(&mut services.wal);
            // This very process may have been put back, with its machine's memory.
            restart::recover_all_anew(&mut self.executor);
        }
        head.into_iter().for_each(|head| self.note_head(from, head));
    }

    fn tick_health(&mut self) {
        let now = self.executor.env.now();
        let stats = self.heartbeats.is_due(now).then(|| self.stats());
        restart::note_recoveries(&mut self.executor, stats.is_some());
        restart::shut_out_the_silent(&mut self.executor, self.heartbeats.answered_at());
        let Executor { env, replicas, services, .. } = &mut self.executor;
        if stats.is_some() {
            env.local.isolation.lagging = self.lags.review(|range| replicas.state(range), env);
        }
        self.age.tick(&mut services.wal, env);
        self.heartbeats.tick(env, &mut services.outgoing.out);
        if let Some(stats) = stats {
            self.heartbeats.beat(
                self.age.mark(services.wal.synced, env),
                &stats,
                env,
                &mut services.outgoing.out,
            );
        }
        env.local.disk_has_passed = self.age.has_passed();
        env.local.presence.follow(&env.chain, env.clock);
    }

    fn follow_map(&mut self) {
        let Executor { env, services, .. } = &mut self.executor;
        let (vouched, start) =
            (env.chain.charter().vouched_starts.get(&env.me), env.starts.saved.history.first_id());
        env.local.permit.follow(vouched.copied(), start, env.clock.steady_ms - env.local.started_at);
        services.outgoing.head = env.chain.head();
        let layout = env.chain.map().layout_changed_at();
        env.peers.has_changed |= std::mem::replace(&mut self.layout, layout) != layout;
        // A retired node can fetch no more blocks, and only its saved map shows that it may erase its disk.
        let (map, me) = (env.chain.map(), env.me);
        let is_drained = map.load(me).held == 0
            && map.charter().member(me).is_some_and(|it| it.standing == Standing::Draining);
        if !std::mem::replace(&mut self.is_drained, is_drained) && is_drained {
            env.chain.save();
        }
        let earlier = env.local.lapse.follow(env.chain.charter().number, env.now());
        let ranges = match env.chain.take_touched() {
            Touched::All => placement::all_ranges(&self.executor),
            Touched::Ranges(ranges) => ranges,
        };
        placement::reconcile(&mut self.executor, &ranges);
        let Executor { env, replicas, services, .. } = &mut self.executor;
        let is_concerned =
            |&range: &RangeId| blocks::is_needed_for(range, env.chain.map()) && replicas.get(range).is_some();
        if !env.local.disk_full && ranges.iter().any(is_concerned) {
            env.local.blocks.log(&mut env.chain, &mut services.wal);
        }
        // A copy that is recovering may wait for a log or a voter that a liar has made up.
        if let Some(earlier) = earlier {
            self.executor.call_all(|Replica { state, .. }, turn| {
                if state
                    .latest()
                    .members()
                    .any(|seat| signers::is_revoked_since(earlier, seat.node, turn.env))
                {
                    state.raft.ask_anew();
                }
            });
        }
    }

    fn note_head(&mut self, from: Peer, head: Head) {
        let Executor { env, services, .. } = &mut self.executor;
        env.chain.note_head(env.clock, from, head, &mut services.outgoing.out);
    }

    fn refuse_role(&mut self, from: Peer, what: &str) {
        let env = &mut self.executor.env;
        env.chain
            .report(env.clock, Report::observed(Kind::WrongRole, from.id, None, format!("it sent {what}")));
    }

    fn stats(&mut self) -> NodeStats {
        let mut counted = self.executor.stats().clone();
        let Executor { env, replicas, services, .. } = &self.executor;
        let Usage { stored_bytes, free_bytes, row_bytes, keys } = services.store.usage();
        let mut estimated_bytes = 0_u64;
        let last = std::mem::take(&mut self.survey);
        let mut waits = Vec::new();
        // One pass, since each copy is a miss in the processor's cache.
        for replica in replicas.all() {
            let copy = &replica.state;
            counted.copies += 1;
            if copy.raft.awaits_silent_voter(env) {
                counted.unproved.get_or_insert((env.starts.saved.history.first_id(), 0)).1 += 1;
            }
            waits.extend(replica.unsigned_wait(env));
            counted.short_of_sources += u32::from(replica.lacks_a_source(env));
            counted.short_of_witnesses +=
                u32::from(env.starts.awaits_witnesses(env.me, &copy.latest().voters));
            counted.leaders += u32::from(copy.serves());
            counted.snapshots.extend(replica.open_snapshots());
            counted.restoring += u32::from(copy.serves() && !copy.summary.closed.is_empty());
            self.survey.add(replica, &last, env, &mut counted);
            if env.chain.map().orders().len() > 0 {
                counted.bytes_to_copy = counted.bytes_to_copy.saturating_add(replica.bytes_to_copy(env));
                estimated_bytes = estimated_bytes.saturating_add(copy.estimated_bytes());
            }
        }
        // The copies' estimates count overwrites as growth, and the store knows what all of them come to.
        if estimated_bytes > row_bytes {
            let scaled = u128::from(counted.bytes_to_copy) * u128::from(row_bytes);
            counted.bytes_to_copy = scaled.div_ceil(estimated_bytes.into()) as u64;
        }
        counted.snapshots = snapshot::gather(counted.snapshots);
        counted.snapshots.truncate(2 * snapshot::MAX_OPEN);
        let (cost, now) = (&self.heartbeats.cost, env.now());
        NodeStats {
            disk_full: env.local.disk_full,
            keeps_dropped_writes: services.keep.has_pinned(),
            disputed_versions: env.local.versions.all().count() as u32,
            single_source: single_source::ticket(waits.into_iter(), env),
            lacks_page: services.wal.page.is_none(),
            stored_bytes,
            free_bytes,
            keys,
            sync_ms: cost.recent_sync_ms(now).max(services.wal.waiting_since.map_or(0, |since| now - since)),
            paused_percent: cost.paused_percent(),
            ..counted
        }
    }
}

/// All that is left of a node that has stopped. A crash before its log is durable costs only time.
pub struct Stopping(SharedWal);

impl Stopping {
    pub fn is_durable(&mut self) -> Result<bool, DiskError> {
        self.0.is_durable()
    }
}

/// One copy as an outside check sees it.
#[derive(Clone, Copy, Debug)]
pub struct CopyView<'a> {
    pub copy: CopyId,
    /// The applied shape.
    pub shape: &'a Shape,
    pub term: Term,
    pub applied: Position,
    pub last: Position,
    pub leads: bool,
    /// It has recovered, and holds all its data.
    pub ready: bool,
    /// It is at the first step of its recovery.
    pub is_asking: bool,
    /// It is behind its leader's log, and asks for missed entries or an image.
    pub is_pulling: bool,
    /// It waits for a silent voter, or for operators to vouch for the node's start.
    pub is_unproved: bool,
    /// The store holds exactly the state at `applied`.
    pub consistent: bool,
    /// Its data is known to share no other copy's fault.
    pub checked: bool,
    /// The index of its latest image, or of its latest comparison with the other voters' images.
    pub imaged_at: Index,
    pub disputes: &'a [Dispute],
    /// The epoch under which it keeps old values.
    pub keeping: Option<u64>,
}

fn view<'a>(replica @ Replica { state, .. }: &'a Replica, env: &Env) -> CopyView<'a> {
    CopyView {
        copy: state.raft.me().copy,
        shape: state.shape(),
        term: state.raft.term(),
        applied: state.summary.applied,
        last: state.raft.log().last(),
        leads: state.raft.leads(),
        ready: state.raft.is_ready(),
        is_asking: state.raft.is_asking(),
        is_unproved: state.raft.awaits_silent_voter(env),
        is_pulling: replica.is_pulling(),
        consistent: state.is_whole() && state.applied() >= state.consistent_at,
        checked: state.is_checked(),
        imaged_at: state.consistent_at,
        disputes: &state.summary.disputes,
        keeping: state.summary.keeping,
    }
}

/// For the runtime, and for checks.
impl Node {
    /// Hands leadership away and tells others that this node is unhealthy, so that stopping fails no request.
    pub fn begin_shutdown(&mut self) {
        self.executor.env.local.is_stopping = true;
        self.executor.env.peers.has_changed = true;
    }

    pub fn can_stop(&self) -> bool {
        let Executor { env, replicas, services, .. } = &self.executor;
        !self.has_backlog()
            && !services.background.serves_clients()
            && !replicas.all().any(|replica| replica.has_successor(env))
    }

    /// Ends the node, and records that its disk holds all that it has promised.
    pub fn stop(mut self) -> Stopping {
        let Executor { env, actions, .. } = &mut self.executor;
        actions.acts.drain(..).for_each(|act| self.teller.acts.note(act, env));
        self.teller.acts.save(env);
        restart::note_recoveries(&mut self.executor, true);
        let Executor { env, mut services, fault, .. } = self.executor;
        services
            .wal
            .append(&Record::Starts(SavedStarts { has_stopped: fault.is_none(), ..env.starts.saved }));
        services.wal.submit(env.clock.steady_ms);
        Stopping(services.wal)
    }

    /// Whether work was left for the next turn, which should therefore begin without waiting.
    pub fn has_backlog(&self) -> bool {
        let Executor { env, services, released, .. } = &self.executor;
        self.server.has_backlog()
            || !self.unread.is_empty()
            || !released.is_empty()
            || env.local.has_unapplied
            || services.background.has_results()
    }

    /// What operators name to vouch for this start.
    pub fn start_id(&self) -> u64 {
        self.executor.env.starts.saved.history.first_id()
    }

    /// What operators name to let its waiting copies take their data from one source, and each one's range and source.
    pub fn single_sources(&self) -> Option<(u64, Vec<(RangeId, ProcessId)>)> {
        let Executor { env, replicas, .. } = &self.executor;
        let waits = || replicas.all().filter_map(|it| Some((it.state.range(), it.unsigned_wait(env)?)));
        let (ticket, _) = single_source::ticket(waits().map(|(_, wait)| wait), env)?;
        Some((ticket, waits().map(|(range, wait)| (range, wait.source.node)).collect()))
    }

    /// Whether it has a version of a disputed row, which may have outlasted its copy.
    pub fn has_disputed_version(&self) -> bool {
        self.executor.env.local.versions.all().next().is_some()
    }

    pub fn isolation(&self) -> &Isolation {
        &self.executor.env.local.isolation
    }

    pub fn chain(&self) -> &ChainClient {
        &self.executor.env.chain
    }

    pub fn copies(&self) -> impl Iterator<Item = CopyView<'_>> {
        self.executor.replicas.all().map(|it| view(it, &self.executor.env))
    }

    pub fn copy(&self, range: RangeId) -> Option<CopyView<'_>> {
        self.executor.replicas.get(range).map(|it| view(it, &self.executor.env))
    }
}
