//! The operator, who drains nodes, changes weights and the copy count and keys, splits ranges, lets them merge and reads alerts.

use std::collections::BTreeMap;

use countersign_node::CopyView;
use countersign_rules::{Entry, OperatorSplit, Unpin};
use countersign_types::charter::Endorsed;
use countersign_types::command::Route;
use countersign_types::order::Shape;
use countersign_types::report::{Alert, Kind};
use countersign_types::wire::control::{Answer, ControlMessage, Question};
use countersign_types::{
    Bytes, Charter, ClusterId, Message, ProcessId, RangeId, Role, SecretKey, Signable, Standing, codec,
};
use rand::RngExt;

use crate::rotations::Rotation;
use crate::scenario::pick;
use crate::world::{Event, World};
use crate::{MS, Mode, SECOND, Verdict, workload};

#[derive(Default)]
pub struct Operator {
    emptied_liar: Option<ProcessId>,
    /// The decision that it repeats until it is settled, and the charter that it holds.
    pending: Option<(Bytes, Option<Charter>)>,
    decisions: u64,
    /// Each approver's latest answer about the latest decision, and its latest alerts.
    answers: BTreeMap<ProcessId, Answer>,
    pub alerts: BTreeMap<ProcessId, Vec<Alert>>,
    /// In rows.
    pub largest_settlement: usize,
    pub rotation: Option<Rotation>,
    /// Its own keys after the first.
    pub later_keys: Vec<SecretKey>,
}

impl Operator {
    pub fn hear(&mut self, from: ProcessId, message: Message) {
        let Message::Control(ControlMessage::Answer { id, answer }) = message else { return };
        match *answer {
            Answer::Alerts(alerts) => drop(self.alerts.insert(from, alerts)),
            answer if id == self.decisions => drop(self.answers.insert(from, answer)),
            _ => {}
        }
    }

    pub fn begin_decision(&mut self) {
        self.decisions += 1;
        self.answers.clear();
    }

    pub fn is_idle(&self) -> bool {
        self.pending.is_none() && self.rotation.is_none()
    }

    pub fn pending_charter(&self) -> Option<&Charter> {
        self.pending.as_ref()?.1.as_ref()
    }
}

impl World<'_> {
    pub fn act_as_operator(&mut self) {
        self.schedule(300 * MS, Event::Operator);
        self.settle_disputes();
        let settles = |(&approver, answer): (&ProcessId, &Answer)| {
            !self.scenario.lies(approver) && matches!(answer, Answer::Logged(_) | Answer::Refused(_))
        };
        // An approver that lags refuses a charter that the others will take, so only the log settles one.
        let is_settled = match self.operator.pending_charter() {
            Some(charter) => self.log.map.charter().number >= charter.number,
            None => self.operator.answers.iter().any(settles),
        };
        if is_settled {
            self.operator.pending = None;
        }
        if self.mode != Mode::Outages && self.operator.is_idle() && !self.harm.lost.is_empty() {
            self.vouch();
        }
        if self.mode != Mode::Outages && self.operator.is_idle() {
            self.sign_for_single_sources();
        }
        let is_stormy = !self.workload.closing && !self.harm.has_isolated;
        if self.scenario.churns && is_stormy && self.operator.is_idle() {
            self.operator.begin_decision();
            if self.operator.decisions.is_multiple_of(2) { self.order_split() } else { self.allow_merges() }
        }
        if let Some((entry, _)) = self.operator.pending.clone() {
            self.ask_approvers(&Question::Submit(entry));
        }
    }

    pub fn ask_approvers(&mut self, question: &Question) {
        let from = self.process(self.scenario.with_role(Role::Observer)[0]).peer();
        for approver in self.scenario.with_role(Role::Approver) {
            let query = ControlMessage::Query { id: self.operator.decisions, question: question.clone() };
            self.send(from, approver.into(), query.into());
        }
    }

    /// Signs and submits something that moves or splits ranges, unless a decision is still pending.
    pub fn decide(&mut self) {
        if self.operator.is_idle() {
            self.operator.begin_decision();
            match self.random.random_range(0..6) {
                0 => self.order_split(),
                1 => self.allow_merges(),
                2 if self.mode == Mode::Dial => self.steer_dial(),
                2 | 3 => self.rotate_any_key(),
                _ => self.amend(),
            }
        }
        if let Some((entry, _)) = self.operator.pending.clone() {
            self.ask_approvers(&Question::Submit(entry));
        }
    }

    /// Ends the wait for nodes that are lost for good. It knows which disk has failed, and vouches for any other.
    fn vouch(&mut self) {
        let (mut charter, wounded) = (self.next_charter(), self.harm.wounded());
        for process in self.processes.iter().filter(|process| Some(process.id) != wounded) {
            let Some(node) = process.node() else { continue };
            let is_lost = |shape: &Shape| shape.members().any(|seat| self.harm.lost.contains(&seat.node));
            let mut waiting = node.copies().filter(|copy| copy.is_unproved);
            if waiting
                .any(|copy| is_lost(copy.shape) || self.ranges.newest(copy.shape.range).is_some_and(is_lost))
            {
                charter.vouched_starts.insert(process.id, node.start_id());
            }
        }
        if charter.vouched_starts != self.log.map.charter().vouched_starts {
            self.note("operator: vouch", format_args!("{:?}", charter.vouched_starts));
            self.operator.begin_decision();
            self.submit_charter(charter);
        }
    }

    /// Each node whose copies wait for a second source, with its ticket and whether all those sources are sound.
    pub fn single_sources(&self) -> impl Iterator<Item = (ProcessId, u64, bool)> {
        self.processes.iter().filter_map(|process| {
            let (node, (ticket, sources)) = (process.node()?, process.node()?.single_sources()?);
            let is_sound = |&(range, source): &(RangeId, ProcessId)| {
                // A liar can give no other copy false data, and the clients' histories would show if it had.
                self.scenario.lying_node.is_some_and(|liar| liar != source)
                    || node
                        .copy(range)
                        .is_some_and(|copy| !self.soundness.is_tainted(source, &copy.shape.span))
            };
            Some((process.id, ticket, sources.iter().all(is_sound)))
        })
    }

    /// It knows which copies may have been altered, and signs for any other source.
    fn sign_for_single_sources(&mut self) {
        let sound = self.single_sources().filter(|&(.., is_sound)| is_sound);
        // A liar that keeps its key looks like an honest node that has lost its disk, so its claims stand until this.
        // Any other range that waits does so by mistake. It is left to wait, and the run then fails.
        let is_the_liars = |copy: CopyView<'_>| {
            self.operator.emptied_liar.is_some_and(|liar| self.ranges.has_seated(liar, &copy.shape.span))
        };
        let owing = self
            .processes
            .iter()
            .filter(|it| it.node().is_some_and(|node| node.owing_copies().all(is_the_liars)));
        let owing = owing.filter_map(|process| Some((process.id, process.node()?.owing()?.0)));
        let tickets: BTreeMap<_, _> = owing.chain(sound.map(|(node, ticket, _)| (node, ticket))).collect();
        if tickets.iter().any(|(node, it)| self.log.map.charter().vouched_starts.get(node) != Some(it)) {
            self.note("operator: single sources", format_args!("{tickets:?}"));
            let mut charter = self.next_charter();
            charter.vouched_starts.extend(tickets);
            self.operator.begin_decision();
            self.submit_charter(charter);
        }
    }

    fn order_split(&mut self) {
        let at = workload::any_boundary(&mut self.random);
        let range = self.log.map.route(Route::At(&at));
        let split = OperatorSplit { range, version: self.log.map.version(range).unwrap_or_default(), at };
        self.note("operator: split", format_args!("{split:?}"));
        self.operator.pending = Some((codec::encode(&Entry::Split(self.decision(split))).into(), None));
    }

    pub fn allow_merges(&mut self) {
        let unpin = Unpin { ranges: self.log.map.ranges().collect() };
        self.note("operator: merges", format_args!("{unpin:?}"));
        self.operator.pending = Some((codec::encode(&Entry::Unpin(self.decision(unpin))).into(), None));
    }

    pub fn next_charter(&self) -> Charter {
        Charter { number: self.log.map.charter().number + 1, ..Charter::clone(self.log.map.charter()) }
    }

    pub fn submit_charter(&mut self, mut charter: Charter) {
        charter.follow_cells(self.log.map.charter());
        if charter.cells() != self.log.map.charter().cells() {
            self.note("operator: cells change", format_args!("{:?}", charter.cells()));
        }
        let entry = Entry::Amendment(self.endorse(charter.clone()));
        self.operator.pending = Some((codec::encode(&entry).into(), Some(charter)));
    }

    fn amend(&mut self) {
        let mut charter = self.next_charter();
        let node = pick(&mut self.random, &self.scenario.with_role(Role::Node));
        let member = &mut charter.members[usize::from(node.0)];
        let what = match self.random.random_range(0..6) {
            0 => {
                charter.limits.copies = if charter.limits.copies == 3 { 5 } else { 3 };
                "operator: copy count"
            }
            1 => {
                member.weight = pick(&mut self.random, &[1, 4, 20]);
                "operator: weight"
            }
            _ if member.standing == Standing::Draining => {
                member.standing = Standing::Active;
                "operator: end of a drain"
            }
            _ => {
                member.standing = Standing::Draining;
                "operator: drain"
            }
        };
        if has_room(&charter, &self.harm.lost) {
            self.note(what, format_args!("node {}, {} copies", node.0, charter.limits.copies));
            self.submit_charter(charter);
        }
    }

    /// Revokes the node's key. Where no other could take its copies, it comes back honest, with an empty disk.
    pub fn retire(&mut self, node: ProcessId) -> Verdict {
        self.workload.closing = true;
        ensure!(self.run_until(60 * SECOND, |world| world.operator.is_idle())?, "a decision is not settled");
        self.stop(node, true)?;
        self.harm.deaths_possible = true;
        let mut charter = self.next_charter();
        charter.members[usize::from(node.0)].standing = Standing::Retired;
        if !has_room(&charter, &[]) {
            self.note("operator: new disk for a liar", format_args!("{}", node.0));
            self.harm.true_reports.insert((Kind::DiskOld, node));
            self.process(node).disk.wipe();
            self.operator.emptied_liar = Some(node);
            return self.start(node);
        }
        self.note("operator: liar retired", format_args!("{}", node.0));
        self.harm.lost.push(node);
        self.operator.begin_decision();
        self.submit_charter(charter);
        Ok(())
    }

    pub fn endorse<T: Signable>(&self, value: T) -> Endorsed<T> {
        self.endorse_for(self.log.map.cluster(), value)
    }

    fn decision<T: Signable>(&self, value: T) -> Endorsed<T> {
        self.endorse_for(self.log.map.charter().decision_scope(self.log.map.cluster()), value)
    }

    fn endorse_for<T: Signable>(&self, scope: ClusterId, value: T) -> Endorsed<T> {
        let is_in_force = |key: &&SecretKey| self.log.map.charter().operators.contains(&key.public());
        let key = self.operator.later_keys.iter().find(is_in_force).unwrap_or(&self.scenario.operator_key);
        Endorsed { signatures: vec![(key.public(), key.sign(&scope, &value))], value }
    }
}

/// Whether every range can have all its copies without the `lost` nodes.
pub fn has_room(charter: &Charter, lost: &[ProcessId]) -> bool {
    let active = charter.serving().filter(|(_, m)| m.role == Role::Node && m.standing == Standing::Active);
    active.filter(|(id, _)| !lost.contains(id)).count() >= usize::from(charter.limits.copies)
}
