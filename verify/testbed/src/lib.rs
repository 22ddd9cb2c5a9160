//! A command log with no network: it holds every key, and signs whatever a test or a model asks for.
//!
//! The entries are real, signatures included, and go through a [`PendingBlock`](countersign_rules::PendingBlock). Only the agreement among
//! approvers and the copying of data are left out. Helpers that return no `Result` panic on a refusal.

pub mod volley;

use std::collections::BTreeMap;

use countersign_types::beacon::Share;
use countersign_types::block::{Epoch, Head, QUORUM};
use countersign_types::charter::{Change, Endorsed};
use countersign_types::order::{DatedStatements, Ending, Order, Shape, Statement, Statements, Task};
use countersign_types::{
    Charter, ClusterId, Genesis, Hash, Identity, Limits, Member, Millis, ProcessId, RangeId, Role,
    RulesVersion, SecretKey, Signable, Signed,
};

use countersign_rules::bounds::APPROVERS;
use countersign_rules::{
    Applied, Batch, BlockContext, Command, Entry, Incarnation, Map, Rebuild, Refusal, Testimony, UndoLog,
    reconsider,
};
use std::cell::Cell;

const START_MS: Millis = 1_800_000_000_000;
const BLOCK_MS: Millis = 10;
const OPERATORS: [&str; 3] = ["o1", "o2", "o3"];

pub fn key(name: &str) -> SecretKey {
    SecretKey::from_seed(Hash::of("testbed-key", name).0)
}

/// A member's key after that many rotations.
fn nth_key(name: &str, rotations: usize) -> SecretKey {
    key(&format!("{name}{}", "+".repeat(rotations)))
}

fn endorse_for<T: Signable>(scope: ClusterId, value: T) -> Endorsed<T> {
    let sign = |operator: SecretKey| (operator.public(), operator.sign(&scope, &value));
    Endorsed { signatures: OPERATORS[..2].iter().copied().map(key).map(sign).collect(), value }
}

/// An epoch that does not lapse, if its rules let it name a date.
pub fn dated_epoch(parent: Head, charter: Charter) -> Epoch {
    let lapses_ms = (charter.rules >= RulesVersion::V4).then_some(Millis::MAX);
    Epoch { parent, charter: Charter { lapses_ms, ..charter } }
}

/// The amendment that a signed change makes of `was`.
pub fn applied(change: &Endorsed<Change>, was: &Charter) -> Endorsed<Charter> {
    Endorsed {
        value: change.value.applied_to(was).expect("nothing conflicts"),
        signatures: change.signatures.clone(),
    }
}

pub fn member(name: String, role: Role, rack: String) -> Member {
    let (public, address) = (key(&name).public(), format!("{name}.test:7000"));
    Member { address, rack, ..Member::new(name, role, public) }
}

/// Node `i` has id `i` and stands in rack `i % racks`. Four approvers and two coordinators follow the nodes.
/// Range `i` begins at the key `k` followed by `i` in nine digits.
pub fn genesis(nodes: usize, racks: usize, ranges: usize) -> Genesis {
    let nodes = (0..nodes).map(|i| member(format!("n{i}"), Role::Node, format!("r{}", i % racks)));
    let approvers = (0..APPROVERS).map(|i| member(format!("a{i}"), Role::Approver, String::new()));
    let coordinators = (0..2).map(|i| member(format!("c{i}"), Role::Coordinator, String::new()));
    let operators = OPERATORS.iter().map(|name| key(name).public()).collect();
    let members = nodes.chain(approvers).chain(coordinators).collect();
    let charter = Charter::new(operators, 2, members, Limits::default());
    Genesis {
        charter,
        seed: Hash::default(),
        splits: (1..ranges).map(|i| format!("k{i:09}").into()).collect(),
    }
}

/// Deals the nodes' racks out to the sites `s0`, `s1` and so on, in the order in which they first appear.
pub fn give_sites(charter: &mut Charter, sites: usize) {
    let mut racks = BTreeMap::new();
    for node in Vec::from_iter(charter.with_role(Role::Node)) {
        let next = racks.len();
        let rack = *racks.entry(charter.members[usize::from(node.0)].rack.clone()).or_insert(next);
        charter.set_site(node, rack.checked_rem(sites).map(|site| format!("s{site}")).as_deref());
    }
}

#[derive(Clone)]
pub struct Testbed {
    pub map: Map,
    /// The time of the next block.
    pub time_ms: Millis,
    /// If set, verdicts are an approver's.
    pub undo_log: Option<UndoLog>,
    pub head: Head,
    parts: Cell<u32>,
}

impl Testbed {
    pub fn new(nodes: usize, racks: usize, ranges: usize) -> Self {
        Self::from_genesis(&genesis(nodes, racks, ranges))
    }

    pub fn from_genesis(genesis: &Genesis) -> Self {
        let map = Map::genesis(genesis).expect("the genesis is valid");
        let mut testbed = Self {
            head: Head { height: 0, hash: map.cluster() },
            time_ms: START_MS,
            undo_log: None,
            map,
            parts: Cell::new(0),
        };
        testbed.wait(0);
        testbed
    }

    pub fn head(&self) -> Head {
        self.head
    }

    pub fn with_role(&self, role: Role) -> Vec<ProcessId> {
        self.map.charter().with_role(role).collect()
    }

    pub fn identity(&self, id: ProcessId) -> Identity {
        let member = self.map.charter().member(id);
        let rotated = member
            .map(|it| nth_key(&it.name, it.former_keys.len()))
            .filter(|it| member.is_some_and(|m| m.key == it.public()));
        Identity {
            cluster: self.map.cluster(),
            id,
            key: rotated.unwrap_or_else(|| key(self.map.charter().name(id))),
        }
    }

    /// An amendment that gives a member its next key.
    pub fn rotation(&self, id: ProcessId) -> Endorsed<Charter> {
        self.amendment(|charter| {
            let member = &mut charter.members[usize::from(id.0)];
            member.former_keys.push(member.key);
            member.key = nth_key(&member.name, member.former_keys.len()).public();
        })
    }

    pub fn endorse<T: Signable>(&self, value: T) -> Endorsed<T> {
        endorse_for(self.map.cluster(), value)
    }

    /// Signs a waiver, split or merge that is drafted on this charter.
    pub fn decision<T: Signable>(&self, charter: &Charter, value: T) -> Endorsed<T> {
        endorse_for(charter.decision_scope(self.map.cluster()), value)
    }

    /// One that can be logged while this charter is in force.
    pub fn rebuild(&self, charter: &Charter, ranges: Vec<(RangeId, ProcessId)>) -> Entry {
        Entry::Rebuild(endorse_for(Rebuild::scope(self.map.cluster(), charter), Rebuild { ranges }))
    }

    pub fn next_block(&self) -> BlockContext {
        BlockContext { height: self.head.height + 1, time_ms: self.time_ms, parent: self.head.hash }
    }

    pub fn block(&mut self, entries: &[Entry]) -> Result<Applied, Refusal> {
        self.extend(entries, Err)
    }

    /// Leaves out entries that say nothing new, as a proposer would.
    pub fn log(&mut self, entries: &[Entry]) -> Applied {
        let unless_old = |refusal| if refusal == Refusal::NothingNew { Ok(()) } else { Err(refusal) };
        self.extend(entries, unless_old).expect("the entries are admitted")
    }

    fn extend(
        &mut self,
        entries: &[Entry],
        refused: impl Fn(Refusal) -> Result<(), Refusal>,
    ) -> Result<Applied, Refusal> {
        let mut block = self.map.begin_block(self.next_block())?;
        entries.iter().try_for_each(|entry| block.push(entry).or_else(&refused))?;
        let mut applied = block.commit(self.undo_log.as_mut());
        self.undo_log.iter_mut().for_each(|log| reconsider(log, &mut self.map, entries, &mut applied));
        self.head = Head { height: self.head.height + 1, hash: applied.digest };
        self.time_ms += BLOCK_MS;
        Ok(applied)
    }

    /// Lets time pass, and logs an empty block.
    pub fn wait(&mut self, duration_ms: Millis) -> Applied {
        self.time_ms += duration_ms;
        self.log(&[])
    }

    /// A coordinator's next batch, planned on the present head.
    pub fn batch_by(&self, coordinator: ProcessId, commands: Vec<Command>) -> Signed<Batch> {
        let number = self.map.last_batch(coordinator) + 1;
        self.identity(coordinator).sign(Batch {
            cluster: self.map.cluster(),
            number,
            head: self.head,
            commands,
        })
    }

    /// Logs a batch from the active coordinator.
    pub fn propose(&mut self, commands: Vec<Command>) -> Applied {
        self.log(&[Entry::Batch(self.batch_by(self.map.coordinator(), commands))])
    }

    /// Logs this testimony from the first `approvers` approvers.
    pub fn testify(&mut self, approvers: usize, testimony: Testimony) -> Applied {
        let testimony = Testimony { time_ms: self.time_ms, ..testimony };
        let witnesses = self.with_role(Role::Approver).into_iter().take(approvers);
        let signed =
            witnesses.map(|approver| Entry::Testimony(self.identity(approver).sign(testimony.clone())));
        self.log(&signed.collect::<Vec<_>>())
    }

    pub fn incarnations(&self, nodes: &[ProcessId]) -> Vec<Incarnation> {
        nodes.iter().map(|&node| self.map.incarnation(node)).collect()
    }

    pub fn find_silent(&mut self, nodes: &[ProcessId]) -> Applied {
        self.testify(QUORUM, Testimony { silent: self.incarnations(nodes), ..Testimony::default() })
    }

    pub fn kill(&mut self, nodes: &[ProcessId]) -> Applied {
        self.find_silent(nodes);
        self.propose(self.incarnations(nodes).into_iter().map(Command::DeclareDead).collect())
    }

    pub fn revive(&mut self, nodes: &[ProcessId]) -> Applied {
        self.testify(QUORUM, Testimony { heard: self.incarnations(nodes), ..Testimony::default() })
    }

    /// The cells follow the nodes, unless the edit lists others.
    pub fn amendment(&self, edit: impl FnOnce(&mut Charter)) -> Endorsed<Charter> {
        let mut charter = self.map.charter().successor();
        edit(&mut charter);
        if charter.cells() == self.map.charter().cells() {
            charter.follow_cells(self.map.charter());
        }
        self.endorse(charter)
    }

    /// As [`Self::amendment`], but signed as a difference.
    pub fn change(&self, edit: impl FnOnce(&mut Charter)) -> Endorsed<Change> {
        let change = Change::draft(self.map.charter(), &self.amendment(edit).value);
        self.endorse(change.expect("a change can say that"))
    }

    pub fn amend(&mut self, edit: impl FnOnce(&mut Charter)) -> Applied {
        self.log(&[Entry::Amendment(self.amendment(edit))])
    }

    pub fn statements(&self, node: ProcessId, statements: Vec<Statement>) -> Entry {
        if self.map.charter().rules < RulesVersion::V3 {
            return Entry::Statements(self.identity(node).sign(Statements(statements)));
        }
        let (head, part) = (self.head, self.parts.replace(self.parts.get() + 1));
        Entry::DatedStatements(self.identity(node).sign(DatedStatements {
            head,
            part,
            statements,
            record: None,
        }))
    }

    /// What the voters say once they have carried out an open order.
    pub fn done(&self, order: &Order) -> Statement {
        let (range, ordered) = (order.range, order.version);
        let voters = order.task.outcome(&self.map.voters(range));
        let (steps, ending) = match order.task.clone() {
            Task::Split { at, child } => (1, Ending::Split { at, child }),
            Task::Absorb { upper, .. } => (1, Ending::Merged { upper: upper.range }),
            // It gives no receipt of its own, and the log passes this one over.
            Task::Freeze { .. } => (1, Ending::Moved),
            Task::Resize { grows, .. } => (if grows { 5 } else { 3 }, Ending::Moved),
            Task::Move { add, remove, .. } => {
                (2 * u32::from(add.is_some()) + u32::from(remove.is_some()), Ending::Moved)
            }
        };
        Statement::Finished { range, ordered, version: ordered + steps, voters, ending }
    }

    /// What the voters say once they have given up an open order.
    pub fn abandoned(&self, order: &Order, stalled: bool) -> Statement {
        let (range, ordered, voters) = (order.range, order.version, self.map.voters(order.range));
        Statement::Finished {
            range,
            ordered,
            version: ordered + order.task.arriving().len().max(1) as u32,
            voters,
            ending: Ending::Abandoned { stalled },
        }
    }

    /// One entry from each live node that these receipts name as a voter.
    pub fn receipts(&self, receipts: impl IntoIterator<Item = Statement>) -> Vec<Entry> {
        let mut by_node = BTreeMap::<ProcessId, Vec<Statement>>::new();
        for receipt in receipts {
            let Statement::Finished { voters, .. } = &receipt else { continue };
            for seat in voters.iter().filter(|seat| !self.map.is_dead(seat.node)).take(voters.len() / 2 + 1) {
                by_node.entry(seat.node).or_default().push(receipt.clone());
            }
        }
        by_node.into_iter().map(|(node, statements)| self.statements(node, statements)).collect()
    }

    pub fn close(&mut self, receipts: impl IntoIterator<Item = Statement>) -> Applied {
        self.log(&self.receipts(receipts))
    }

    /// Carries out every open order.
    pub fn finish_orders(&mut self) -> Applied {
        let receipts: Vec<Statement> = self.map.orders().map(|order| self.done(order)).collect();
        self.close(receipts)
    }

    /// Has every voter of some ranges call them `small`, and then has others ask to join the ones below them.
    pub fn offer_to_merge(&mut self, small: &[RangeId], joining: &[RangeId]) -> Applied {
        let mut opinions = BTreeMap::<ProcessId, Vec<Statement>>::new();
        let shapes =
            |ranges: &[RangeId]| ranges.iter().filter_map(|&range| self.map.shape(range)).collect::<Vec<_>>();
        for Shape { range, version, voters, .. } in shapes(small) {
            let opinion = Statement::Small { range, version, is_small: true };
            voters.iter().for_each(|seat| opinions.entry(seat.node).or_default().push(opinion.clone()));
        }
        let wish = |Shape { range, version, voters, .. }| {
            (voters[0].node, vec![Statement::WantMerge { range, version }])
        };
        // A pinned range is heard only once the range above it has been.
        let said = opinions.clone().into_iter().chain(opinions).chain(shapes(joining).into_iter().map(wish));
        let entries: Vec<Entry> = said.map(|(node, said)| self.statements(node, said)).collect();
        self.log(&entries)
    }

    pub fn shares(&self, round: u64) -> Vec<Share> {
        self.with_role(Role::Approver).into_iter().map(|id| Share::draw(&self.identity(id), round)).collect()
    }

    /// Settles the beacon's open round, if there is one.
    pub fn draw(&mut self) -> Applied {
        let draw = self
            .map
            .draw_due()
            .map(|round| Entry::Draw { round, shares: self.shares(round)[..QUORUM].into() });
        self.log(draw.as_slice())
    }
}
