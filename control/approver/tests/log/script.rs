//! The verbs that the tests are written in.

use std::cmp::Reverse;
use std::sync::Arc;

use countersign_approver::Approver;
use countersign_chain::{Auditor, Finding, Ledger, check_notice};
use countersign_rules::{Batch, Command, Entry, Move};
use countersign_types::block::{Block, Certificate, CertifiedBlock, CertifiedHeader, Phase, Vote};
use countersign_types::order::Cause;
use countersign_types::report::{Alert, Kind};
use countersign_types::wire::control::{Answer, ControlMessage, Question};
use countersign_types::{Bytes, Height, Message, Millis, ProcessId, codec};
use rand::RngExt;

use crate::harness::{Cluster, Process};

pub const N0: ProcessId = ProcessId(0);

impl Cluster {
    /// Six nodes in six racks, with approvers and one router running and a first block in the log.
    pub fn without_coordinators(seed: u64) -> Self {
        let mut cluster = Self::new(6, 6, 32, seed);
        cluster.approvers.clone().into_iter().chain([cluster.routers[0]]).for_each(|id| cluster.start(id));
        cluster.within(6_000, "a first block", |cluster| cluster.map().height() > 0);
        cluster
    }

    pub fn running(seed: u64) -> Self {
        let mut cluster = Self::without_coordinators(seed);
        cluster.coordinators.clone().into_iter().for_each(|id| cluster.start(id));
        cluster.run(500);
        cluster
    }

    pub fn run(&mut self, duration_ms: Millis) {
        (self.now_ms + 1..=self.now_ms + duration_ms).for_each(|now_ms| self.advance_to(now_ms));
    }

    #[track_caller]
    pub fn within(&mut self, limit_ms: Millis, what: &str, holds: impl Fn(&Self) -> bool) {
        let deadline_ms = self.now_ms + limit_ms;
        while !holds(self) {
            assert!(
                self.now_ms < deadline_ms,
                "no {what} within {limit_ms} ms; alerts: {:#?}",
                self.summary()
            );
            self.run(10);
        }
    }

    pub fn crash(&mut self, id: ProcessId) {
        self.processes.remove(&id);
        self.disks[&id].crash(self.random.random());
    }

    pub fn separate(&mut self, one: &[ProcessId], other: &[ProcessId]) {
        self.cut.extend(one.iter().flat_map(|&a| other.iter().flat_map(move |&b| [(a, b), (b, a)])));
    }

    pub fn lose_node(&mut self, node: ProcessId) {
        self.down.insert(node, self.now_ms);
    }

    pub fn is_repaired(&self, node: ProcessId) -> bool {
        self.map().is_dead(node) && self.map().copies_on(node) == 0
    }

    pub fn approver(&self, seat: usize) -> &Approver {
        let Process::Approver(office) = &self.processes[&self.approvers[seat]] else { unreachable!() };
        &office.approver
    }

    pub fn height(&self, id: ProcessId) -> Height {
        self.chain(id).head().height
    }

    pub fn alerts_at(&self, seat: usize) -> Vec<Alert> {
        self.approver(seat).alerts(self.now(self.approvers[seat]))
    }

    pub fn alerts(&self) -> Vec<Alert> {
        let seats =
            (0..self.approvers.len()).filter(|&seat| self.processes.contains_key(&self.approvers[seat]));
        let mut alerts: Vec<_> = seats.flat_map(|seat| self.alerts_at(seat)).collect();
        alerts.sort_by_key(|alert| (alert.kind, alert.culprit.clone(), Reverse(alert.count)));
        alerts.dedup_by_key(|alert| (alert.kind, alert.culprit.clone()));
        alerts
    }

    fn summary(&self) -> Vec<String> {
        self.alerts()
            .iter()
            .map(|a| format!("{:?} {:?} x{}: {}", a.kind, a.culprit, a.count, a.detail))
            .collect()
    }

    pub fn alert(&self, kind: Kind, culprit: Option<&str>) -> Option<Alert> {
        self.alerts().into_iter().find(|alert| alert.kind == kind && alert.culprit.as_deref() == culprit)
    }

    /// Waits a second at most for an alert, and checks its evidence offline.
    #[track_caller]
    pub fn expect_alert(&mut self, kind: Kind, culprit: &str) -> Finding {
        self.within(1_000, &format!("{kind:?} alert"), |cluster| {
            cluster.alert(kind, Some(culprit)).is_some()
        });
        let evidence = self.alert(kind, Some(culprit)).unwrap().evidence;
        check_notice(self.chain(self.routers[0]).ledger().lineage(), &evidence).unwrap()
    }

    #[track_caller]
    pub fn assert_no_accusation(&self) {
        assert!(self.alerts().iter().all(|alert| !alert.accusation), "{:#?}", self.summary());
    }

    pub fn ask(&mut self, approver: ProcessId, question: Question) -> Answer {
        self.send(self.observer, approver, ControlMessage::Query { id: 1, question });
        self.run(2 * self.max_delay_ms + 2);
        match self.answers.pop() {
            Some(Message::Control(ControlMessage::Answer { id: 1, answer })) => *answer,
            other => panic!("expected an answer, and got {other:?}"),
        }
    }

    pub fn log_of(&mut self, approver: ProcessId) -> Vec<Arc<CertifiedBlock>> {
        let mut log = Vec::new();
        loop {
            match self.ask(approver, Question::Blocks { after: log.len() as Height }) {
                Answer::Blocks { blocks, .. } if !blocks.is_empty() => log.extend(blocks),
                _ => return log,
            }
        }
    }

    pub fn audit(&mut self, approver: ProcessId) -> Auditor {
        let mut auditor = Auditor::new(&self.genesis).unwrap();
        self.log_of(approver).into_iter().for_each(|block| _ = auditor.replay(block).unwrap());
        auditor
    }

    /// Allows balance moves, and returns one, such as an honest coordinator might plan.
    pub fn harmless(&mut self) -> Vec<Command> {
        let budget = self.keys.amendment(|charter| charter.limits.balance_moves_per_minute = 6_000);
        crate::old_keys::amend(self, budget);
        self.run(100);
        let map = self.map();
        let moves = map.ranges().flat_map(|range| {
            let (version, remove) = (map.version(range).unwrap(), [map.voters(range)[0].node]);
            let to = move |to| Move {
                range,
                version,
                add: [to][..].into(),
                remove: remove[..].into(),
                cause: Cause::Balance,
            };
            map.window(range).into_iter().map(to)
        });
        moves.filter(|request| map.check_move(request).is_ok()).take(1).map(Command::Move).collect()
    }

    /// The next batch of the first coordinator's key.
    pub fn batch(&self, commands: Vec<Command>) -> Bytes {
        let (chain, signer) = (self.chain(self.routers[0]), self.keys.identity(self.coordinators[0]));
        let number = chain.map().last_batch(signer.id) + 1;
        codec::encode(&signer.sign(Batch { cluster: signer.cluster, number, head: chain.head(), commands }))
            .into()
    }

    pub fn send_batch(&mut self, batch: Bytes) {
        let head = self.chain(self.routers[0]).head();
        self.tell_approvers(self.coordinators[0], ControlMessage::Batch { batch, head });
    }

    pub fn ledger(&self) -> Ledger {
        self.chain(self.routers[0]).ledger().clone()
    }

    /// Signs a block with stolen keys.
    pub fn certify(&self, Block { header, entries }: Block, signers: &[ProcessId]) -> Arc<CertifiedBlock> {
        let (charter, height, block) = (header.charter, header.height, Some(header.hash()));
        let vote = Vote { charter, height, round: 0, phase: Phase::Precommit, block };
        let signatures =
            signers.iter().map(|&id| (id, self.keys.identity(id).sign(vote).signature)).collect();
        Arc::new(CertifiedBlock {
            certified: CertifiedHeader { header, certificate: Certificate { round: 0, signatures } },
            entries,
        })
    }
}

/// The ledger's next block, `later_ms` after its last.
pub fn next_block(ledger: &mut Ledger, later_ms: Millis, entries: &[Entry]) -> Block {
    let mut draft = ledger.draft(ledger.map().time_ms() + later_ms).unwrap();
    entries.iter().for_each(|entry| draft.push(entry, codec::encode(entry).into()).unwrap());
    draft.finish()
}
