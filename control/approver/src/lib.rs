//! The approver: gathers evidence, orders the command log with three others, stores it and serves it.
//!
//! A coordinator's batch takes this path:
//!
//! ```text
//! intake ──> pool ──> voting (ballot_box, consensus) ──> the chain client's log ──> outcomes ──> alerts
//!        └─> docket, which judges it alone if no block takes it ─────────────────────┘
//! ```
//!
//! A death takes another: heartbeats reach `watch`, `testimony` signs what it shows, and once three approvers'
//! testimony is in the log a coordinator may declare the death. Storing, serving and cross-checking blocks is
//! the work of the embedded [`ChainClient`], as in every other role.

mod alerts;
mod ballot_box;
mod clock;
pub mod consensus;
mod docket;
mod intake;
mod outcomes;
mod past_votes;
mod pool;
mod queries;
mod quota;
mod recovering;
mod routers;
mod status;
mod symptoms;
mod testimony;
mod voting;
mod watch;

use std::sync::Arc;

use countersign_chain::{ChainClient, OpenError, Start, read_saved};
use countersign_rules::{Backlog, Overfill};
use countersign_types::block::Head;
use countersign_types::disk::{DiskError, Files};
use countersign_types::report::{Alert, Kind};
use countersign_types::wire::chain::ChainMessage;
use countersign_types::wire::control::{ControlMessage, Hints};
use countersign_types::wire::health::HealthMessage;
use countersign_types::{Charter, LinkEvent, Machine, Message, Millis, Now, Outbox, Peer, ProcessId, Role};

use crate::alerts::Alerts;
use crate::ballot_box::{BallotBox, Saved};
use crate::clock::LogClock;
use crate::docket::Docket;
use crate::intake::Settlements;
use crate::past_votes::PastVotes;
use crate::pool::Pool;
use crate::queries::Decisions;
use crate::quota::Quota;
use crate::routers::RouterReports;
use crate::status::Progress;
use crate::testimony::Witness;
use crate::voting::{Pace, VOTES_FILE};
use crate::watch::Watch;

/// How often liveness and due work are looked at.
const REVIEW_MS: Millis = 100;
/// A gap between ticks of this length means that the process was paused.
const PAUSE_MS: Millis = 500;

pub struct Approver {
    chain: ChainClient,
    clock: LogClock,

    /// The head and charter that `ballots` is for.
    contest: (Head, u32),
    /// `None` while this process has no seat.
    ballots: Option<BallotBox>,
    past_votes: PastVotes,
    pace: Pace,
    early: Vec<(ProcessId, ControlMessage)>,
    saved_votes: Option<Saved>,
    /// When it first heard from two others since it started. Until then it signs nothing.
    arrived_ms: Option<Millis>,

    pool: Pool,
    docket: Docket,
    quota: Quota,
    settlements: Settlements,
    decisions: Decisions,

    watch: Watch,
    routers: RouterReports,
    witness: Witness,
    backlog: Backlog,
    overfill: Overfill,
    progress: Progress,
    alerts: Alerts,
    ticked_ms: Millis,
    review_at_ms: Millis,
}

impl Approver {
    pub fn open(start: Start, files: Box<dyn Files + Send>, now: Now) -> Result<Self, OpenError> {
        let mut chain = ChainClient::open(start, files)?;
        let (me, head, charter) = (chain.identity().id, chain.head(), chain.ledger().next_charter());
        let mut approver = Self {
            clock: LogClock::new(now, chain.map().time_ms()),
            contest: (head, charter.number),
            ballots: BallotBox::new(chain.identity(), charter, head.height + 1),
            past_votes: PastVotes::default(),
            pace: Pace::default(),
            early: Vec::new(),
            saved_votes: read_saved(chain.files(), VOTES_FILE),
            arrived_ms: None,
            pool: Pool::default(),
            docket: Docket::default(),
            quota: Quota::default(),
            settlements: Settlements::new(head.height),
            decisions: Decisions::default(),
            watch: Watch::open(me, chain.files()),
            routers: RouterReports::default(),
            witness: Witness::default(),
            backlog: Backlog::default(),
            overfill: Overfill::default(),
            progress: Progress::new(now),
            alerts: Alerts::open(chain.files()),
            ticked_ms: now.steady_ms,
            review_at_ms: now.steady_ms,
            chain,
        };
        approver.recall_votes();
        Ok(approver)
    }

    pub fn chain(&self) -> &ChainClient {
        &self.chain
    }

    pub fn alerts(&self) -> Vec<Alert> {
        self.alerts.list(self.chain.charter())
    }

    /// Every message is listed with the role that may send it.
    fn dispatch(&mut self, now: Now, from: Peer, role: Role, message: Message, out: &mut Outbox) {
        use ControlMessage::*;
        match (role, message) {
            (_, Message::Chain(ChainMessage::Notices(notices))) => {
                self.receive_notices(now, from, notices, out)
            }
            (_, Message::Chain(message)) => {
                if let ChainMessage::Poll { head, .. } = message {
                    self.watch.note_height(from.id, head.height);
                }
                self.chain.handle_message(now, from, message, out);
            }
            (Role::Node, Message::Health(HealthMessage::Heartbeat(heartbeat))) => {
                let (nonce, head) = (heartbeat.nonce, self.chain.head());
                self.chain.note_head(now, from, heartbeat.head, out);
                let your_mark = self.watch.note_heartbeat(now, from.id, *heartbeat, self.chain.charter());
                let suspects = self.watch.suspects().to_vec();
                out.send(from, HealthMessage::HeartbeatAck { nonce, head, your_mark, suspects });
            }
            (Role::Router, Message::Health(HealthMessage::RouterReport(report))) => {
                self.routers.note(now, from, &report);
                out.send(from, HealthMessage::KeyCount(self.progress.keys));
            }
            (Role::Node, Message::Control(Statements(statements))) => {
                self.receive_statements(now, from.id, statements)
            }
            (Role::Coordinator, Message::Control(Batch { batch, head })) => {
                self.receive_batch(now, from.id, batch, head)
            }
            (Role::Coordinator, Message::Control(WantHints)) => {
                out.send(from, Hints(self::Hints { suspects: self.watch.suspects().to_vec() }));
            }
            (Role::Observer | Role::Reader, Message::Control(Query { id, question })) => {
                let answer = Box::new(self.answer(now, from.id, question));
                out.send(from, Answer { id, answer });
            }
            (
                Role::Approver,
                Message::Control(message @ (Proposal { .. } | Votes(_) | Testimony(_) | Share { .. })),
            ) => {
                self.receive_from_approver(now, from.id, message, out);
            }
            _ => self.refuse(
                now,
                Kind::WrongRole,
                from.id,
                format!("sent an approver what no {role:?} may send"),
            ),
        }
    }

    fn receive_from_approver(
        &mut self,
        now: Now,
        from: ProcessId,
        message: ControlMessage,
        out: &mut Outbox,
    ) {
        match message {
            ControlMessage::Proposal { round, block } => self.receive_proposal(now, from, round, block, out),
            ControlMessage::Votes(votes) => self.receive_votes(now, from, votes, out),
            ControlMessage::Testimony(testimony) => self.receive_testimony(now, from, &testimony),
            ControlMessage::Share { round, share } => self.receive_share(now, from, round, share),
            _ => {}
        }
    }

    /// Ticks the chain client, and takes in the reports that it addresses to this approver.
    fn tick_chain(&mut self, now: Now, out: &mut Outbox) {
        let me = Peer::from(self.chain.identity().id);
        self.chain.handle_tick(now, out);
        while let Some(position) = out.messages.iter().position(|(to, _)| *to == me) {
            let (_, message) = out.messages.remove(position);
            self.dispatch(now, me, Role::Approver, message, out);
        }
    }

    fn review(&mut self, now: Now, out: &mut Outbox) {
        self.watch.review(now, self.chain.map());
        self.progress.sample(now, self.chain.map(), &self.watch);
        self.pool.expire(now.steady_ms);
        self.review_docket(now);
        if self.arrived_ms.is_some() && self.ballots.is_some() && !self.chain.forked() {
            self.testify(now, out);
            self.share_if_due(now, out);
            for (reporter, entry) in self.alerts.unlogged() {
                self.pool.add(now.steady_ms, reporter, entry);
            }
        }
        self.watch.save_if_due(now, self.chain.files());
        self.alerts.save_if_due(now, self.chain.files());
    }
}

impl Machine for Approver {
    fn handle_message(&mut self, now: Now, from: Peer, message: Message, out: &mut Outbox) {
        let Some(role) = self.chain.charter().role(from.id) else { return };
        self.watch.note_message(now, from);
        if self.quota.allows(now.steady_ms, from.id, &message) {
            self.dispatch(now, from, role, message, out);
            self.follow_head(now, out);
        } else {
            self.refuse(
                now,
                Kind::Flood,
                from.id,
                "sent more than an approver reads from one process".into(),
            );
        }
    }

    fn handle_link_event(&mut self, now: Now, peer: Peer, event: LinkEvent) {
        self.chain.handle_link_event(now, peer, event);
    }

    fn handle_link_down(&mut self, now: Now, peer: Peer, out: &mut Outbox) {
        self.watch.note_link_down(peer);
        self.chain.handle_link_down(now, peer, out);
    }

    fn handle_tick(&mut self, now: Now, out: &mut Outbox) {
        let gap_ms = now.steady_ms - std::mem::replace(&mut self.ticked_ms, now.steady_ms);
        if gap_ms >= PAUSE_MS {
            self.watch.note_pause(now, gap_ms);
            self.witness.forbear();
        }
        self.backlog.refresh(self.chain.map());
        self.report_overfill(now);
        if now.steady_ms >= self.review_at_ms {
            self.review_at_ms = now.steady_ms + REVIEW_MS;
            self.review(now, out);
        }
        self.tick_chain(now, out);
    }

    fn flush(&mut self, now: Now, out: &mut Outbox) -> Result<(), DiskError> {
        self.chain.check_disk()?;
        self.vote(now, out)
    }

    fn charter(&self) -> &Arc<Charter> {
        self.chain.charter()
    }
}
