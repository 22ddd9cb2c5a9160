//! Routes messages, ticks and new blocks to the approver's jobs, and their results to each other.

use std::sync::Arc;

use countersign_chain::{ChainClient, Denial, Handled, OpenError, Start};
use countersign_rules::{Dismissal, Entry, Event, Overfill, Pairing};
use countersign_types::disk::{DiskError, Files};
use countersign_types::report::{Alert, Kind, Report};
use countersign_types::status::{RangeAtRisk, Status};
use countersign_types::wire::chain::ChainMessage;
use countersign_types::wire::control::{Answer, ControlMessage, Hints, Question};
use countersign_types::wire::health::HealthMessage;
use countersign_types::{
    Charter, Height, Message, Millis, Now, Outbox, Peer, ProcessId, RangeId, Role, codec,
};

use crate::alerts::Alerts;
use crate::batches::Batches;
use crate::budget::Budget;
use crate::claims::LONG_FILE;
use crate::clock::LogClock;
use crate::decisions::{Decisions, Submission};
use crate::depot_log::{PARCELS_FILE, START_FILE};
use crate::draw::Draw;
use crate::hearing::{self, Hearing};
use crate::limits::{HEARD_MS, PAUSE_MS, REVIEW_MS};
use crate::neglect::Neglect;
use crate::pool::Pool;
use crate::post::{Errand, News, Terms};
use crate::quota::Quota;
use crate::rolls::Rolls;
use crate::routers::RouterReports;
use crate::starts::Starts;
use crate::statements::Senders;
use crate::status::{Progress, View};
use crate::testimony::Testifier;
use crate::voting::{Context, Voting};
use crate::watch::Watch;
use crate::{destinations, intake, outcomes};

pub struct Approver {
    chain: ChainClient,
    clock: LogClock,
    voting: Voting,
    pool: Pool,
    budget: Budget,
    quota: Quota,
    batches: Batches,
    senders: Senders,
    decisions: Decisions,
    watch: Watch,
    starts: Starts,
    testifier: Testifier,
    hearing: Hearing,
    neglect: Neglect,
    draw: Draw,
    overfill: Overfill,
    pairing: Pairing,
    routers: RouterReports,
    rolls: Rolls,
    progress: Progress,
    alerts: Alerts,
    /// When it last knew that it had replayed the whole log.
    current_ms: Option<Millis>,
    ticked_ms: Millis,
    review_at_ms: Millis,
    news: Vec<News>,
    /// The height at which the desk was last told of the nodes' copies, and the charters that it knows.
    told: (Height, [Arc<Charter>; 2]),
    fault: Option<DiskError>,
}

impl Approver {
    pub fn open(start: Start, files: Box<dyn Files + Send>, now: Now) -> Result<Self, OpenError> {
        let seed = start.seed;
        let mut chain = ChainClient::open(start, files)?;
        let starts = Starts::open(seed, chain.files())?;
        let alerts = Alerts::open(chain.files());
        Ok(Self {
            clock: LogClock::new(now, chain.map().time_ms()),
            voting: Voting::open(&mut chain),
            pool: Pool::default(),
            budget: Budget::new(chain.map(), alerts.logged().collect()),
            quota: Quota::default(),
            batches: Batches::new(chain.head().height),
            senders: Senders::default(),
            decisions: Decisions::default(),
            watch: Watch::open(chain.identity().id, chain.files()),
            testifier: Testifier::default(),
            hearing: Hearing::default(),
            neglect: Neglect::default(),
            draw: Draw::default(),
            overfill: Overfill::default(),
            pairing: Pairing::default(),
            routers: RouterReports::default(),
            rolls: Rolls::default(),
            progress: Progress::new(now),
            current_ms: None,
            ticked_ms: now.steady_ms,
            review_at_ms: now.steady_ms,
            starts,
            news: Vec::new(),
            told: (0, [chain.charter().clone(), chain.map().charter().clone()]),
            fault: None,
            alerts,
            chain,
        })
    }

    pub fn chain(&self) -> &ChainClient {
        &self.chain
    }

    pub(crate) fn chain_mut(&mut self) -> &mut ChainClient {
        &mut self.chain
    }

    pub fn alerts(&self, now: Now) -> Vec<Alert> {
        self.alerts.list(now, now.unix_ms, self.chain.charter())
    }

    /// Call it before a clean stop.
    pub fn save(&mut self) -> Result<(), DiskError> {
        self.chain.save();
        self.alerts.save(self.chain.files())
    }

    pub fn status(&self, now: Now) -> Status {
        self.view().status(now)
    }

    /// See [`Question::Endangered`].
    pub fn endangered(&self, now: Now, from: RangeId) -> Vec<RangeAtRisk> {
        self.view().endangered(now, from)
    }

    fn view(&self) -> View<'_> {
        let Self { chain, clock, watch, routers, progress, neglect, .. } = self;
        View { chain, clock, watch, routers, progress, backlog: &neglect.backlog }
    }

    fn voting(&mut self, now: Now) -> (&mut Voting, Context<'_>) {
        let Self { voting, chain, clock, pool, budget, quota, watch, neglect, .. } = self;
        let checks_destinations = neglect.is_recent();
        (voting, Context { now, chain, clock: *clock, pool, budget, quota, watch, checks_destinations })
    }

    /// The one way in for a message, and the one way out for its refusal.
    fn handle(&mut self, now: Now, from: Peer, role: Role, message: Message, out: &mut Outbox) {
        if let Err(denial) = self.dispatch(now, from, role, message, out) {
            self.chain.refuse(now, from.id, denial);
        }
    }

    fn dispatch(&mut self, now: Now, from: Peer, role: Role, message: Message, out: &mut Outbox) -> Handled {
        use ControlMessage::{
            AskAlerts, Batch, DatedStatements, HeldAlerts, Proposal, Query, Share, Statements, Testimony,
            Votes, WantHints,
        };
        let (chain, time_ms) = (&mut self.chain, self.clock.estimate(now));
        match (role, message) {
            (_, Message::Chain(ChainMessage::Notices(notices))) => {
                self.alerts.receive(now, from, notices, chain)?
            }
            (_, Message::Chain(message)) => {
                if let ChainMessage::Poll { head, .. } = message {
                    self.watch.note_height(from.id, head.height);
                }
                chain.handle_message(now, from, message, out);
            }
            (Role::Node, Message::Health(HealthMessage::Heartbeat(heartbeat))) => {
                let (nonce, head) = (heartbeat.nonce, chain.head());
                chain.note_head(now, from, heartbeat.head, out);
                let your_mark = self.watch.note_heartbeat(now, from.id, *heartbeat, chain.ledger().lineage());
                let suspects = self.watch.suspects().to_vec();
                out.send(from, HealthMessage::HeartbeatAck { nonce, head, your_mark, suspects });
                let held = Some(self.starts.of(from.id))
                    .filter(|held| held.latest != nonce || self.starts.is_cleared(from.id));
                out.send_any(from, held.map(HealthMessage::Witnessed));
            }
            (Role::Node, Message::Health(HealthMessage::NewStart(start))) => {
                let held = self.starts.answer(from.id, start, chain.head().height);
                out.send_any(from, held.map(HealthMessage::Witnessed));
            }
            (Role::Approver, Message::Health(HealthMessage::AskStarts(nodes))) => {
                self.starts.tell(from.id, nodes, out)
            }
            (Role::Approver, Message::Health(HealthMessage::Starts(told))) => {
                self.starts.take_over(self.watch.me(), from.id, told, chain.charter())
            }
            (Role::Router | Role::Reader, Message::Health(HealthMessage::RouterReport(report))) => {
                if self.routers.has_rival(now, from) {
                    let detail = "two routers serve clients with its key at once".to_owned();
                    chain.report(now, Report::observed(Kind::KeyShared, from.id, None, detail));
                }
                self.routers.note(now, from, &report);
                out.send(from, HealthMessage::KeyCount(self.progress.keys));
            }
            (Role::Router | Role::Reader, Message::Health(HealthMessage::Waits(waits))) => {
                self.routers.note_waits(now, from.id, waits)
            }
            (Role::Router, Message::Health(HealthMessage::AskKeyCount)) => {
                out.send(from, HealthMessage::KeyCount(self.progress.keys))
            }
            (_, Message::Health(HealthMessage::Running(running))) => {
                self.rolls.note_running(now.steady_ms, from.id, running)
            }
            (Role::Node, Message::Control(Statements(signed))) => {
                let entry = intake::statements(chain, time_ms, from.id, signed)?;
                self.offer(now, from.id, entry)?
            }
            (Role::Node | Role::Router | Role::Reader, Message::Control(DatedStatements(signed))) => {
                let entry = self.senders.receive(now, time_ms, from.id, signed, chain)?;
                self.offer(now, from.id, entry)?
            }
            (Role::Coordinator, Message::Control(Batch { batch, head })) => {
                let batch = intake::batch(chain, from.id, batch)?;
                if let Some(entry) =
                    self.batches.receive(now, time_ms, batch, head, chain, &mut self.quota)?
                {
                    self.offer(now, from.id, entry)?
                }
            }
            (Role::Coordinator, Message::Control(WantHints(asked_ms))) => {
                let charter = chain.map().charter();
                let suspects =
                    charter.with_role(Role::Node).filter(|&node| !self.watch.is_healthy(now, node));
                let (suspects, members) = (suspects.collect(), charter.members.len() as u16);
                let last_batch = self.pool.last_batch(from.id).max(chain.map().last_batch(from.id));
                out.send(from, ControlMessage::Hints(Hints { suspects, members, asked_ms, last_batch }));
            }
            (Role::Observer | Role::Reader, Message::Control(Query { id, question })) => {
                let answer = Box::new(self.answer(now, from.id, question));
                out.send(from, ControlMessage::Answer { id, answer });
            }
            (Role::Approver, Message::Control(Proposal { round, block })) => {
                chain.note_head(now, from, block.header.parent_head(), out);
                let (voting, mut context) = self.voting(now);
                voting.receive_proposal(&mut context, from.id, round, block)?
            }
            (Role::Approver, Message::Control(AskAlerts)) => out.send(from, self.alerts.offer(now)),
            (Role::Approver, Message::Control(HeldAlerts(held))) => {
                self.alerts.take_over(now, from.id, &held, chain)?;
                self.budget.note_logged(self.alerts.logged());
            }
            (Role::Approver, Message::Control(Votes(votes))) => {
                self.voting.receive_votes(now, from.id, votes, chain, out)?
            }
            (Role::Approver, Message::Control(Testimony(bytes))) => {
                self.hearing.check_new(from.id, &bytes)?;
                let entry = intake::testimony(chain, now, time_ms, from.id, &bytes)?;
                hearing::dispute(now, &entry, &self.watch, chain.map())
                    .into_iter()
                    .for_each(|it| chain.report(now, it));
                self.offer(now, from.id, entry)?
            }
            (Role::Approver, Message::Control(Share { round, share })) => {
                let (me, draw) =
                    (chain.identity().id, self.draw.receive(now, chain, from.id, (round, share))?);
                draw.into_iter().for_each(|entry| self.pool.add(now.steady_ms, me, entry));
            }
            _ => Err(Denial::of(
                Kind::WrongRole,
                from.id,
                format!("sent an approver what no {role:?} may send"),
            ))?,
        }
        Ok(())
    }

    /// Pools another process's entry, unless voters would object to it.
    fn offer(&mut self, now: Now, from: ProcessId, entry: Entry) -> Handled {
        let time_ms = self.clock.estimate(now);
        if !self.budget.wants(time_ms, &entry)
            || self.budget.is_uncalled_for(time_ms, &entry, self.chain.map())
        {
            return Err(Denial::of(Kind::Flood, from, "sent more than the log takes from one process"));
        }
        if self.neglect.is_recent()
            && let Some(report) = destinations::object(now, &entry, &self.watch, &mut self.chain)
        {
            return Err(report.into());
        }
        self.pool.add(now.steady_ms, from, entry);
        Ok(())
    }

    fn answer(&mut self, now: Now, from: ProcessId, question: Question) -> Answer {
        match question {
            Question::Status | Question::Endangered { .. } if self.view().is_listening(now) => {
                Answer::Listening
            }
            Question::Status => match (Box::new(self.status(now)), self.chain.map().dial()) {
                (status, Some(dial)) => Answer::StatusAndDial(status, dial),
                (status, None) => Answer::Status(status),
            },
            Question::Endangered { from } => Answer::Endangered(self.endangered(now, from)),
            Question::Alerts { date_ms } => {
                Answer::Alerts(self.alerts.list(now, date_ms, self.chain.charter()))
            }
            Question::Roll(request) => Answer::Roll(self.rolls.handle(now.steady_ms, from, request)),
            Question::Running => Answer::Running(self.rolls.running(now.steady_ms)),
            Question::Waits => Answer::Waits(self.routers.waits(now)),
            Question::Ended => Answer::Ended(self.alerts.ended()),
            Question::WithoutRules(rules) => Answer::Members(self.chain.members_without(rules).collect()),
            Question::Locate(key) => Answer::Location(self.view().locate(now, &key)),
            Question::Blocks { after } => Answer::Blocks {
                blocks: self.chain.blocks_for_audit(now, from, after),
                head: self.chain.head(),
            },
            Question::Checkpoints => {
                Answer::Checkpoints { held: self.chain.checkpoints().to_vec(), head: self.chain.head() }
            }
            Question::Charters { known } => Answer::Charters(self.chain.ledger().lineage().page_after(known)),
            Question::Submit(bytes) => {
                match self.decisions.submit(now, self.clock.estimate(now), from, &bytes, &mut self.chain) {
                    Ok(Submission::Logged(height)) => Answer::Logged(height),
                    Ok(Submission::Announced) => Answer::Pending,
                    Ok(Submission::Valid(entry)) => {
                        self.pool.add(now.steady_ms, from, *entry);
                        Answer::Pending
                    }
                    Err(why) => Answer::Refused(why),
                }
            }
        }
    }

    /// Must follow anything that may have moved the chain.
    fn follow_head(&mut self, now: Now, out: &mut Outbox) {
        let early = self.voting.follow_head(&self.chain).inspect(|_| self.absorb_blocks(now));
        if self.chain.is_fresh(now) {
            self.current_ms = Some(now.steady_ms);
        }
        for (from, message) in early.into_iter().flatten() {
            self.handle(now, from.into(), Role::Approver, message.into(), out);
        }
    }

    fn absorb_blocks(&mut self, now: Now) {
        let chain = &mut self.chain;
        self.clock = LogClock::new(now, chain.map().time_ms());
        self.neglect.note_touched(chain.take_touched());
        self.batches.note_skipped(chain.skipped_to());
        let was_current = self.current_ms.is_some_and(|ms| now.steady_ms < ms + HEARD_MS);
        let blocks = chain.take_replayed();
        self.pool.remove_logged(blocks.iter().flat_map(|replayed| &replayed.block.entries));
        self.budget.charge(&blocks, chain.map());
        for replayed in &blocks {
            let events = &replayed.applied.events;
            // What an approver replays as it catches up is no news, and those who certified it have reported it.
            let signatures = &replayed.block.certified.certificate.signatures;
            let has_signed = signatures.iter().any(|(id, _)| *id == chain.identity().id);
            let is_live = was_current || (has_signed && self.current_ms.is_some());
            self.alerts.note_block(now, replayed, is_live, chain);
            self.decisions.note_block(replayed);
            self.neglect.note_orders(
                &replayed.applied.orders,
                self.batches.logging_ms(now, replayed),
                chain.map(),
            );
            let has_turned = events.iter().any(|event| matches!(event, Event::Turned { .. }));
            for guilty in self.batches.note_block(now, replayed, is_live, chain) {
                if !has_turned && chain.is_fresh(now) {
                    self.testifier.convict(guilty, chain.map());
                }
            }
            if let Some(report) =
                outcomes::of_pairing(&mut self.pairing, chain.map(), &replayed.applied.orders)
            {
                chain.report(now, report);
            }
            for event in events {
                if let Event::Turned { to, why: Dismissal::Idle, .. } = *event
                    && self.neglect.has_log_crawled(now.steady_ms)
                {
                    tracing::warn!(to = chain.charter().name(to), "the log is slow, and the turn has passed");
                    continue;
                }
                let has_convicted = |coordinator| self.testifier.has_convicted(coordinator, chain.map());
                if let Some(report) =
                    outcomes::of_event(event, chain.charter(), has_convicted).filter(|_| is_live)
                {
                    chain.report(now, report);
                }
            }
        }
    }

    fn review(&mut self, now: Now, out: &mut Outbox) {
        let (chain, me) = (&mut self.chain, self.watch.me());
        self.watch.review(now, chain.map());
        if !self.starts.is_founder && (chain.head().height > 0 || self.starts.is_awaited()) {
            self.starts.ask(now.steady_ms, me, chain.charter(), out);
        }
        self.progress.sample(now, chain.map(), &self.watch);
        self.pool.expire(now.steady_ms, self.clock.elapsed_ms(now));
        for guilty in self.batches.review(now, chain) {
            self.testifier.convict(guilty, chain.map());
        }
        if let Some(report) = self.clock.report_if_ahead(now, me) {
            chain.report(now, report);
        }
        self.neglect.backlog.excuse(|node| !self.watch.is_healthy(now, node), chain.map());
        if self.voting.is_seated() && !chain.forked() {
            let (time_ms, is_idle) = (self.clock.estimate(now), self.neglect.is_overdue(chain.map()));
            let testimony = self.testifier.testify(now, time_ms, is_idle, &self.watch, chain, out);
            for entry in testimony.into_iter().chain(self.draw.share_if_due(now, chain, out)) {
                self.pool.add(now.steady_ms, me, entry);
            }
            self.alerts
                .unlogged()
                .for_each(|(reporter, entry)| self.pool.add(now.steady_ms, reporter, entry));
        }
        self.watch.save_if_due(now, chain.files());
        if std::mem::replace(&mut self.told.0, chain.head().height) != chain.head().height {
            self.news.push(News::Terms(Terms::of(chain)));
        }
        self.alerts.ask_if_due(now, chain, out);
        self.alerts.save_if_due(now, chain.files());
    }
}

/// What a runtime calls, as it would a [`Machine`](countersign_types::Machine). All input comes through the desk.
impl Approver {
    pub fn run_errand(&mut self, now: Now, errand: Errand, out: &mut Outbox) {
        match errand {
            Errand::Message(from, message) => self.receive(now, from, message, out),
            Errand::Link(peer, event) => self.chain.handle_link_event(now, peer, event),
            Errand::LinkDown(peer) => {
                self.watch.note_link_down(now, peer);
                self.chain.handle_link_down(now, peer, out);
            }
            Errand::Refused(from, denial) => self.chain.refuse(now, from, denial),
            Errand::Mark(node, mark) => self.watch.note_mark(node, *mark),
            Errand::MarkLongGrants(true) => self.record(LONG_FILE, &[1], News::LongGrantsMarked),
            Errand::MarkLongGrants(false) => self.chain.files().replace_later(LONG_FILE, Vec::new()),
            Errand::Trim(start, marks) => match self.watch.save_marks(marks, self.chain.files()) {
                Ok(()) => self.record(START_FILE, &codec::encode(&start), News::Trimmed(start)),
                Err(error) => self.fault = Some(error),
            },
            Errand::SaveParcels(parcels) => self.chain.files().replace_later(PARCELS_FILE, parcels),
            Errand::FindVoid(copies) => {
                let is_removed = |&(_, range, copy): &_| self.chain.map().has_removed(range, copy);
                let void = copies.chunk_by(|a, b| a.0 == b.0).filter(|parcel| parcel.iter().all(is_removed));
                self.news.push(News::Void(void.map(|parcel| parcel[0].0).collect()));
            }
        }
    }

    /// The desk hears once that is durable.
    fn record(&mut self, name: &str, contents: &[u8], news: News) {
        match self.chain.files().replace(name, contents) {
            Ok(()) => self.news.push(news),
            Err(error) => self.fault = Some(error),
        }
    }

    /// The desk must have these before any message that was made with them leaves.
    pub fn take_news(&mut self) -> Vec<News> {
        let charters = [self.chain.charter(), self.chain.map().charter()];
        if !charters.iter().zip(&self.told.1).all(|(charter, told)| Arc::ptr_eq(charter, told)) {
            self.told.1 = charters.map(Arc::clone);
            self.news.push(News::Terms(Terms::of(&self.chain)));
        }
        std::mem::take(&mut self.news)
    }

    fn receive(&mut self, now: Now, from: Peer, message: Message, out: &mut Outbox) {
        // A member that has just been retired has no one to be reported as.
        let Some(role) = self.chain.charter().role(from.id) else { return };
        self.watch.note_message(now, from);
        match self.quota.charge(now.steady_ms, from.id, &message, self.chain.map()) {
            Ok(()) => self.handle(now, from, role, message, out),
            Err(denial) => self.chain.refuse(now, from.id, denial),
        }
        self.follow_head(now, out);
    }

    pub fn tick(&mut self, now: Now, out: &mut Outbox) {
        let gap_ms = now.steady_ms - std::mem::replace(&mut self.ticked_ms, now.steady_ms);
        if gap_ms >= PAUSE_MS {
            self.watch.note_pause(now, gap_ms);
        }
        let is_log_moving = self.chain.is_fresh(now) && !self.clock.has_stopped(now);
        self.neglect.tick(gap_ms, is_log_moving, self.chain.map());
        let has_work = self.pool.has_work(self.chain.map(), &self.budget, self.clock.estimate(now));
        self.neglect.note_pace(now.steady_ms, (is_log_moving && has_work).then(|| self.chain.head().height));
        if let Some(report) = outcomes::of_overfill(&mut self.overfill, self.chain.map()) {
            self.chain.report(now, report);
        }
        if now.steady_ms >= self.review_at_ms {
            self.review_at_ms = now.steady_ms + REVIEW_MS;
            self.review(now, out);
        }
        self.chain.handle_tick(now, out);
        // Its own reports come to it as anyone's do.
        let me = Peer::from(self.watch.me());
        for (_, message) in out.messages.extract_if(.., |(to, _)| *to == me).collect::<Vec<_>>() {
            self.handle(now, me, Role::Approver, message, out);
        }
    }

    pub fn flush(&mut self, now: Now, out: &mut Outbox) -> Result<(), DiskError> {
        self.fault.take().map_or(Ok(()), Err)?;
        self.chain.check_disk()?;
        self.starts.save(self.chain.files())?;
        while let (voting, mut context) = self.voting(now)
            && voting.vote(&mut context, out)?
        {
            self.starts.is_founder |= self.chain.head().height == 1;
            self.follow_head(now, out);
        }
        self.alerts.flush(now, self.chain.files(), out)
    }
}
