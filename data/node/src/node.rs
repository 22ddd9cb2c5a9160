//! The node's turn: inputs, ticks, and the flush that ends each batch of them.

mod health;
mod stats;
pub mod stop;
pub mod view;

use std::sync::Arc;

use countersign_chain::Touched;
use countersign_raft::Environment;
use countersign_types::block::Head;
use countersign_types::disk::DiskError;
use countersign_types::report::{Kind, Report};
use countersign_types::snapshot::{CutRequest, is_large};
use countersign_types::wire::client::ClientMessage;
use countersign_types::wire::health::HealthMessage;
use countersign_types::wire::replica::ReplicaMessage;
use countersign_types::wire::transactions::TransactionMessage;
use countersign_types::{
    Charter, Feature, Height, LinkEvent, Machine, Message, Millis, Now, Outbox, Peer, ProcessId, RangeId,
    Role, Standing,
};

use crate::executor::Executor;
use crate::feed::Feed;
use crate::fitness::Survey;
use crate::limits::*;
use crate::liveness::heartbeats::Heartbeats;
use crate::liveness::starts::Admission;
use crate::liveness::unrecorded::{Batch, Unrecorded};
use crate::membership::lag::Lags;
use crate::rebuild::{holdings, leftovers, origins};
use crate::replica::turn::Done;
use crate::serve::Server;
use crate::statements::Teller;
use crate::storage::age::DiskAge;
use crate::storage::blocks;
use crate::strays::{self, Strays};
use crate::trust::pardons::{Owing, Pardons};
use crate::trust::{depositing, keeping};
use crate::unread::Unread;
use crate::work::budget::Class;
use crate::work::scheduler::Duty;
use crate::{inbox, inquiries, placement, restart, upkeep};

/// While a node has rivals: whether it can serve, and whom it does not hear.
type Rivalry = Option<(bool, Vec<ProcessId>)>;

pub struct Node {
    pub(crate) executor: Executor,
    pub(crate) age: DiskAge,
    pub(crate) feed: Feed,
    server: Server,
    unread: Unread,
    unrecorded: Unrecorded,
    heartbeats: Heartbeats,
    survey: Survey,
    lags: Lags,
    rivalry: Rivalry,
    strays: Strays,
    pardons: Pardons,
    owing: Owing,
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
        if role == Role::Router {
            self.server.reminders.hear(from, now.steady_ms);
        }
        match (role, message) {
            (Role::Router, Message::Transaction(TransactionMessage::Alive)) => {}
            (Role::Router, Message::Transaction(TransactionMessage::AskDate(asked_ms))) => {
                services.outgoing.out.send(from, TransactionMessage::Date { asked_ms, unix_ms: now.unix_ms })
            }
            (_, Message::Client(ClientMessage::Requests { .. } | ClientMessage::Writes { .. }))
                if env.peers.is_out_of_touch => {}
            (
                Role::Router | Role::Reader,
                Message::Client(ClientMessage::Requests { head, session, challenge, requests }),
            ) => {
                // The router then asks others first.
                if env.local.isolation.on_probation {
                    self.heartbeats.pong(from, (0, None), env, &mut services.outgoing.out);
                }
                env.local.attempts.invite(from, &mut services.outgoing.out);
                self.note_head(from, head);
                self.server.handle(&mut self.executor, from, (session, challenge), &requests);
            }
            (Role::Router | Role::Reader, Message::Client(ClientMessage::Writes { head, writes })) => {
                env.local.attempts.invite(from, &mut services.outgoing.out);
                self.note_head(from, head);
                self.server.handle_writes(&mut self.executor, from, &writes);
            }
            (Role::Router | Role::Reader, Message::Client(ClientMessage::Unreachable(node))) => {
                if env.role(node) == Some(Role::Node) {
                    env.peers.suspect(node);
                }
            }
            (Role::Router | Role::Reader, Message::Client(ClientMessage::AttemptToNode(message))) => {
                upkeep::attempt(&mut self.executor, from, *message)
            }
            (Role::Router | Role::Reader, Message::Client(ClientMessage::CutRequest(id, request))) => {
                // The driver then has it hold first. A backup's has sent nothing else from which it could know.
                if request == CutRequest::Prepare
                    && env.local.isolation.on_probation
                    && is_large(env.chain.map().serving_members())
                {
                    self.heartbeats.pong(from, (0, None), env, &mut services.outgoing.out);
                }
                upkeep::cut(&mut self.executor, &mut self.server.drain, from, id, request)
            }
            (Role::Router | Role::Reader, Message::Client(ClientMessage::Inquiry { id, inquiry })) => {
                inquiries::handle(&mut self.executor, from, id, *inquiry)
            }
            (Role::Node, Message::Replica(message)) => self.handle_replica(from, message),
            (Role::Reader, Message::Feed(message)) => self.feed.handle(&mut self.executor, from, message),
            (Role::Coordinator, _) => self.refuse_role(from, "a message to a node"),
            (Role::Observer | Role::Reader, Message::Health(HealthMessage::AskHoldings { below })) => {
                let page = holdings::page(&self.executor.replicas, below);
                self.executor.services.outgoing.out.send(from, page);
            }
            (Role::Observer | Role::Reader, Message::Health(HealthMessage::AskTransacted)) => {
                let has_transacted = self.executor.replicas.all().any(|it| it.state.summary.has_transacted);
                self.executor.services.outgoing.out.send(from, HealthMessage::Transacted(has_transacted));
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
            (Role::Approver, Message::Health(HealthMessage::Deposited(ids))) => {
                env.local.depositor.note_receipts(from.id, &ids, true)
            }
            (Role::Approver, Message::Health(HealthMessage::Held(ids))) => {
                env.local.depositor.note_receipts(from.id, &ids, false)
            }
            (Role::Approver, Message::Health(HealthMessage::Parcels(parcels))) => {
                keeping::collect(&mut self.executor, from.id, parcels)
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
        match event {
            LinkEvent::Demanding => self.heartbeats.own.cost.note_demanding_peer(now.steady_ms),
            _ => self.executor.env.chain.handle_link_event(now, peer, event),
        }
    }

    fn handle_link_down(&mut self, now: Now, peer: Peer, _: &mut Outbox) {
        let Executor { env, services, .. } = &mut self.executor;
        env.clock = now;
        env.chain.handle_link_down(now, peer, &mut services.outgoing.out);
        self.server.reminders.lose(peer);
        env.local.attempts.lose(peer, now.steady_ms);
        env.peers.alone.claims.note_closed_link(peer.id);
        if peer.guest == 0 && env.role(peer.id) == Some(Role::Node) {
            self.heartbeats.note_closed_link(peer.id, env);
        }
    }

    fn handle_tick(&mut self, now: Now, _: &mut Outbox) {
        self.begin(now);
        let Executor { env, services, .. } = &mut self.executor;
        env.chain.handle_tick(now, &mut services.outgoing.out);
        env.local.attempts.tick(now.steady_ms);
        self.follow_map();
        self.tick_health();

        let executor = &mut self.executor;
        let replaced = Vec::from_iter(executor.env.local.partners.replaced.take());
        placement::reconcile(executor, &replaced);
        upkeep::watch_space(executor);
        if let Err(error) = self.server.reminders.tick(executor) {
            executor.fault.get_or_insert(error);
        }
        let is_new_second = now.steady_ms - self.load_counted_at >= 1000;
        if is_new_second {
            upkeep::count_load(
                executor,
                now.steady_ms - std::mem::replace(&mut self.load_counted_at, now.steady_ms),
            );
            self.strays.ask(executor);
            self.feed.tick(executor);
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
        upkeep::review_copies(executor);
        upkeep::admit_moves(executor, is_new_second.into());
        for duty in [HandOver, Scrub, Survey, CheckExpiry, ConsiderMerge, Gauge] {
            executor.run(duty, |_| true);
        }
        self.teller.news.extend(std::iter::from_fn(|| executor.next(Tell)));
        let Executor { env, replicas, services, actions, .. } = executor;
        actions.acts.drain(..).for_each(|act| self.teller.acts.note(act, env.clock, &env.chain));
        self.teller.tick(
            replicas,
            |node| self.heartbeats.suspects.approvers_hear(node),
            env,
            &mut services.outgoing.out,
        );
    }

    fn flush(&mut self, now: Now, out: &mut Outbox) -> Result<(), DiskError> {
        self.begin(now);
        let executor = &mut self.executor;
        if self.heartbeats.hasten_failover(&mut executor.env, &mut executor.services.outgoing.out) {
            upkeep::tick_copies(executor);
        }
        if !self.unread.is_empty() {
            self.heartbeats.own.cost.note_demanding_peer(now.steady_ms);
        }
        self.unread.read(|from, notes, room| inbox::handle_notes(executor, from, notes, room));
        if let Some(took_ms) = executor.services.wal.poll(now.steady_ms)? {
            self.heartbeats.own.cost.note_sync(now.steady_ms, took_ms);
        }
        restart::flush_starts(executor);
        for (from, batch) in self.unrecorded.release(&executor.env.starts) {
            self.take_notes(from, batch);
        }
        let executor = &mut self.executor;
        executor.env.local.unsynced_bytes = executor.services.wal.end() - executor.services.wal.synced;
        executor.release_promises();
        depositing::flush(executor, &self.age);
        executor.run(Duty::Apply, |env| env.budgets.allows(Class::Apply) || env.budgets.allows(Class::Check));
        self.finish_tasks()?;

        let executor = &mut self.executor;
        self.server.serve_backlog(executor);
        self.feed.flush(executor);
        upkeep::start_walks(executor);
        depositing::flush(executor, &self.age);
        executor.flush_entries();
        let has_slow_disk = executor.env.lag_ms(executor.env.me) > 0;
        executor.services.wal.submit_in_turn(now.steady_ms, has_slow_disk);
        executor.trim_logs();
        upkeep::checkpoint(executor, &self.age)?;

        restart::flush_starts(executor);
        keeping::flush_page(executor)?;
        let Executor { env, services, fault, .. } = executor;
        services.wal.submit_in_turn(now.steady_ms, has_slow_disk);
        env.local.sync_waiting_since = services.wal.waiting_since;
        services.store.start_reads();
        self.heartbeats.own.cost.note_lookups(now.steady_ms, services.background.lookups);
        env.budgets.end_turn();
        fault.clone().map_or(Ok(()), Err)?;
        services.outgoing.drain_into(|peer| (env.starts.between(peer), env.local.beats.news_for(peer)), out);
        Ok(())
    }

    fn charter(&self) -> &Arc<Charter> {
        self.executor.env.chain.charter()
    }
}

impl Node {
    pub(crate) fn new(mut executor: Executor) -> Self {
        let (age, heartbeats, server) = Default::default();
        let (teller, pardons) = (Teller::open(executor.env.chain.files()), Pardons::new(&executor.env));
        Self {
            executor,
            age,
            feed: Feed::default(),
            server,
            unread: Unread::default(),
            unrecorded: Unrecorded::default(),
            heartbeats,
            survey: Survey::default(),
            lags: Lags::default(),
            rivalry: None,
            strays: Strays::default(),
            pardons,
            owing: Owing::default(),
            teller,
            load_counted_at: 0,
            copies_ticked_at: 0,
            layout: 0,
            keep_missed_at: 0,
            is_drained: false,
        }
    }

    /// Whether work was left for the next turn, which should therefore begin without waiting.
    pub fn has_backlog(&self) -> bool {
        let Executor { env, services, released, .. } = &self.executor;
        self.server.has_backlog()
            || !self.unread.is_empty()
            || !released.is_empty()
            || env.local.has_unapplied
            || services.background.has_results()
            || services.checkpoints.is_preparing()
    }

    /// `None` unless it has nothing to do but wait for its log. Then it is whether a flush would find more of that synced.
    pub fn log_progress(&mut self) -> Option<bool> {
        if self.has_backlog() { None } else { self.executor.services.wal.progress() }
    }

    fn begin(&mut self, now: Now) {
        let Executor { env, services, .. } = &mut self.executor;
        env.clock = now;
        services.scheduler.begin_turn(now.steady_ms, self.heartbeats.own.cost.late_ms, env.peers.scale());
        // UNTIL-SIGNED: the loop itself carries the pieces, and smaller ones hold it up for less long.
        env.local.piece_bytes = match env.chain.charter().has(Feature::CarriedPieces) {
            true => env.options.piece_bytes,
            false => services.scheduler.piece_bytes(env.options.piece_bytes),
        };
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
                Done::Fed(to, page) => self.feed.send_page(executor, to, *page),
                Done::SetAside(piece) => leftovers::handle_piece(executor, piece),
                Done::Read(call, response) => self.server.handle_read(executor, call, &response),
            }
        }
        Ok(())
    }

    fn handle_replica(&mut self, from: Peer, message: ReplicaMessage) {
        match message {
            ReplicaMessage::Notes { head, starts, beat, notes } => {
                self.note_head(from, head);
                if self.feed.hear(&mut self.executor, from.id, beat) {
                    self.take_notes(from.id, Batch { starts, height: head.height, notes });
                }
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

    fn follow_map(&mut self) {
        self.feed.follow_charter(&mut self.executor);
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
        earlier
            .into_iter()
            .for_each(|earlier| self.pardons.follow(earlier, &mut self.owing, &mut self.executor));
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
}
