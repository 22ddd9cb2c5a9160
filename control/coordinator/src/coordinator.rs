//! The coordinator as a process: follow the log, and while it is one's turn, keep one batch in flight.
//!
//! A standby does everything but propose, so it has its backlog ready when the turn passes to it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use countersign_chain::{ChainClient, OpenError, Start, Touched};
use countersign_rules::Batch;
use countersign_types::disk::{DiskError, Files};
use countersign_types::wire::control::{ControlMessage, Hints};
use countersign_types::{
    Charter, Height, LinkEvent, Machine, Message, Millis, Now, Outbox, Peer, ProcessId, Role, codec,
};

use crate::limits::*;
use crate::{Outlook, Planner};

pub struct Coordinator {
    chain: ChainClient,
    planner: Planner,
    in_flight: Option<InFlight>,
    /// A block has come in this turn, and the next batch does not wait for a tick.
    has_news: bool,
    /// Each approver's hints, and when it gave them.
    hints: BTreeMap<ProcessId, (Millis, Hints)>,
    /// The layout that was last seen, and until when to be patient with it.
    layout: Height,
    patient_until_ms: Millis,
    planned_on: Height,
    plan_at_ms: Millis,
    balance_at_ms: Millis,
    hints_at_ms: Millis,
}

struct InFlight {
    number: u64,
    sent_ms: Millis,
}

impl InFlight {
    /// Whether two approvers, and so an honest one, lacked the batch well after it was sent. While they hold it or do not
    /// answer, the log is only slow, and they would report a second batch of that number.
    fn is_lost<'a>(&self, hints: impl Iterator<Item = &'a Hints>) -> bool {
        let is_late = |hints: &&Hints| hints.asked_ms.saturating_add(HINTS_MS) >= self.sent_ms + REPLAN_MS;
        hints.filter(is_late).filter(|hints| hints.last_batch < self.number).count() >= 2
    }
}

impl Coordinator {
    pub fn open(start: Start, files: Box<dyn Files + Send>) -> Result<Self, OpenError> {
        Ok(Self {
            chain: ChainClient::open(start, files)?,
            planner: Planner::default(),
            in_flight: None,
            has_news: false,
            hints: BTreeMap::new(),
            layout: 0,
            patient_until_ms: 0,
            planned_on: 0,
            plan_at_ms: 0,
            balance_at_ms: 0,
            hints_at_ms: 0,
        })
    }

    pub fn chain(&self) -> &ChainClient {
        &self.chain
    }

    /// Saves the map, so that the next start need not fetch it.
    pub fn save(&mut self) {
        self.chain.save();
    }

    pub fn is_active(&self) -> bool {
        self.chain.map().coordinator() == self.chain.identity().id
    }

    /// The nodes that at least two approvers suspect, so that no lying approver can steer copies by itself.
    fn suspects(&self, now: Now) -> BTreeSet<ProcessId> {
        let recent = self.hints.values().filter(|(heard_ms, _)| now.steady_ms < heard_ms + HINTS_LIFETIME_MS);
        let is_suspect = |node: &ProcessId| {
            let doubts =
                |hints: &Hints| node.0 >= hints.members || hints.suspects.binary_search(node).is_ok();
            recent.clone().filter(|(_, hints)| doubts(hints)).count() >= 2
        };
        self.chain.map().charter().with_role(Role::Node).filter(is_suspect).collect()
    }

    fn catch_up(&mut self, now: Now) {
        // The map shows all that a coordinator needs of the blocks themselves.
        self.chain.take_replayed();
        match self.chain.take_touched() {
            Touched::Ranges(ranges) => self.planner.backlog.note(&ranges),
            Touched::All => self.planner.backlog.note_all(),
        }
        let map = self.chain.map();
        self.planner.backlog.refresh(map);
        if std::mem::replace(&mut self.layout, map.layout_changed_at()) != self.layout {
            self.patient_until_ms = now.steady_ms + PATIENCE_MS;
        }
        let judged = map.last_batch(self.chain.identity().id);
        let hints = self.hints.values().map(|(_, hints)| hints);
        self.in_flight.take_if(|batch| batch.number <= judged || batch.is_lost(hints));
    }

    fn act(&mut self, now: Now, out: &mut Outbox) {
        self.has_news = false;
        self.catch_up(now);
        if self.in_flight.is_none() && self.is_active() && self.chain.is_fresh(now) && !self.chain.forked() {
            self.in_flight = self.propose(now, out);
        }
    }

    fn propose(&mut self, now: Now, out: &mut Outbox) -> Option<InFlight> {
        let head = self.chain.head();
        if head.height == self.planned_on && now.steady_ms < self.plan_at_ms {
            return None;
        }
        (self.planned_on, self.plan_at_ms) = (head.height, now.steady_ms + IDLE_MS);
        let outlook = Outlook {
            suspects: self.suspects(now),
            patient: now.steady_ms < self.patient_until_ms,
            balance: now.steady_ms >= self.balance_at_ms,
        };
        if outlook.balance {
            self.balance_at_ms = now.steady_ms + BALANCE_MS;
        }
        let commands = self.planner.plan(self.chain.dry_run(), &outlook);
        if commands.is_empty() {
            return None;
        }
        let identity = self.chain.identity();
        let number = self.chain.map().last_batch(identity.id) + 1;
        let batch = identity.sign(Batch { cluster: identity.cluster, number, head, commands });
        self.chain.tell_approvers(ControlMessage::Batch { batch: codec::encode(&batch).into(), head }, out);
        Some(InFlight { number, sent_ms: now.steady_ms })
    }
}

impl Machine for Coordinator {
    fn handle_message(&mut self, now: Now, from: Peer, message: Message, out: &mut Outbox) {
        let charter = self.chain.charter();
        match message {
            // A retired approver is heard too, as it may bring the news of its own replacement.
            Message::Chain(message)
                if charter.member(from.id).is_some_and(|member| member.role == Role::Approver) =>
            {
                let head = self.chain.head();
                self.chain.handle_message(now, from, message, out);
                self.has_news |= head != self.chain.head();
            }
            Message::Control(ControlMessage::Hints(mut hints))
                if charter.role(from.id) == Some(Role::Approver) =>
            {
                hints.suspects.sort_unstable();
                self.hints.insert(from.id, (now.steady_ms, hints));
            }
            _ => {}
        }
    }

    fn handle_link_event(&mut self, now: Now, peer: Peer, event: LinkEvent) {
        self.chain.handle_link_event(now, peer, event);
    }

    fn handle_link_down(&mut self, now: Now, peer: Peer, out: &mut Outbox) {
        self.chain.handle_link_down(now, peer, out);
    }

    fn handle_tick(&mut self, now: Now, out: &mut Outbox) {
        self.chain.handle_tick(now, out);
        if now.steady_ms >= self.hints_at_ms {
            self.hints_at_ms = now.steady_ms + HINTS_MS;
            self.chain.tell_approvers(ControlMessage::WantHints(now.steady_ms), out);
        }
        self.act(now, out);
    }

    fn flush(&mut self, now: Now, out: &mut Outbox) -> Result<(), DiskError> {
        if self.has_news {
            self.act(now, out);
        }
        self.chain.check_disk()
    }

    fn charter(&self) -> &Arc<Charter> {
        self.chain.charter()
    }
}
