//! The approver as a witness of nodes' starts.
//!
//! One that has no record of a node takes over the start that all the others hold, if they agree. A start
//! that a quorum has recorded is known to two of those, and one of the two is honest.
//!
//! Having no record does not show that a node is new: the approver's own disk may have been emptied, or put back. So it
//! vouches for a blank disk only if it has run since the log's first block, or none of the others knows an earlier one.

use std::collections::{BTreeMap, BTreeSet};

use countersign_chain::read_saved;
use countersign_types::disk::{DiskError, Files};
use countersign_types::starts::{Format3Register, NewStart, Register, StartId, Witnessed};
use countersign_types::wire::health::HealthMessage;
use countersign_types::{Charter, Height, Millis, Outbox, ProcessId, Role, codec};

const FILE: &str = "witnessed";
/// Release 0.3.0 left its records here at a clean stop.
const FORMAT_3_FILE: &str = "starts";
const ASK_EVERY_MS: Millis = 500;

#[derive(Default)]
pub struct Starts {
    own: StartId,
    register: Register,
    is_changed: bool,
    /// The other approvers' answers since it last asked.
    told: BTreeMap<ProcessId, BTreeMap<ProcessId, Witnessed>>,
    ask_at: Millis,
    /// This process has decided the log's first block.
    pub is_founder: bool,
    /// The ids of the blank disks whose requests have had to wait.
    awaited: BTreeMap<ProcessId, StartId>,
    /// The nodes of which no other approver had a record.
    unknown_to_all: BTreeSet<ProcessId>,
    /// The blank disks that it recorded before it knew that, and so not as new.
    doubted: BTreeSet<ProcessId>,
}

impl Starts {
    /// An approver that has lost its records vouches for no earlier start.
    pub fn open(own: StartId, files: &mut dyn Files) -> Result<Self, DiskError> {
        let old = files.read(FORMAT_3_FILE).ok().flatten().filter(|bytes| !bytes.is_empty());
        if let Some(old) = old.and_then(|bytes| codec::decode::<Format3Register>(&bytes).ok()) {
            files.replace(FILE, &codec::encode(&Register::from(old)))?;
            files.replace(FORMAT_3_FILE, &[])?;
        }
        let register = read_saved(files, FILE).unwrap_or_default();
        Ok(Self { own, register, ..Self::default() })
    }

    pub fn of(&self, node: ProcessId) -> Witnessed {
        self.on_record(node, self.is_cleared(node))
    }

    /// `is_new` takes a doubted disk for new.
    fn on_record(&self, node: ProcessId, is_new: bool) -> Witnessed {
        let held = self.register.of(node, self.own);
        Witnessed { since: if is_new && self.doubted.contains(&node) { 0 } else { held.since }, ..held }
    }

    /// Whether its doubt about the node's disk has ended, of which the node may not have heard.
    pub fn is_cleared(&self, node: ProcessId) -> bool {
        self.doubted.contains(&node) && self.unknown_to_all.contains(&node)
    }

    pub fn is_awaited(&self) -> bool {
        !self.awaited.is_empty()
    }

    /// Takes a node's request. Until there is a block, a blank disk's waits for that or for the others' answers.
    pub fn answer(&mut self, node: ProcessId, mut start: NewStart, height: Height) -> Option<Witnessed> {
        if start.since == Some(0) && !self.is_founder && !self.unknown_to_all.contains(&node) {
            if height == 0 {
                self.awaited.insert(node, start.id);
                return None;
            }
            start.since = Some(1);
            self.doubted.extend(self.of(node).id().is_none().then_some(node));
        } else if start.since.is_some() && start.replaces == self.of(node).latest {
            self.doubted.remove(&node);
        }
        Some(self.record(node, start))
    }

    fn record(&mut self, node: ProcessId, start: NewStart) -> Witnessed {
        self.is_changed |= self.register.record(node, start, self.own);
        self.of(node)
    }

    fn unsettled(&self, charter: &Charter) -> Vec<ProcessId> {
        let is_open = |node: &ProcessId| {
            (self.of(*node).id().is_none() || self.doubted.contains(node))
                && !self.unknown_to_all.contains(node)
        };
        charter.with_role(Role::Node).filter(is_open).collect()
    }

    pub fn ask(&mut self, now: Millis, me: ProcessId, charter: &Charter, out: &mut Outbox) {
        let nodes = if now >= self.ask_at { self.unsettled(charter) } else { Vec::new() };
        if !nodes.is_empty() {
            (self.ask_at, self.told) = (now + ASK_EVERY_MS, BTreeMap::new());
            let others = charter.with_role(Role::Approver).filter(|&id| id != me);
            others.for_each(|other| out.send(other, HealthMessage::AskStarts(nodes.clone())));
        }
    }

    pub fn tell(&self, to: ProcessId, mut nodes: Vec<ProcessId>, out: &mut Outbox) {
        nodes.sort_unstable();
        nodes.dedup();
        let records = nodes.into_iter().map(|node| (node, self.on_record(node, true)));
        out.send(to, HealthMessage::Starts(records.collect()));
    }

    pub fn take_over(
        &mut self,
        me: ProcessId,
        from: ProcessId,
        told: Vec<(ProcessId, Witnessed)>,
        charter: &Charter,
    ) {
        self.told.insert(from, told.into_iter().collect());
        for node in self.unsettled(charter) {
            let others = charter.with_role(Role::Approver).filter(|&id| id != me);
            let records: Option<Vec<_>> = others.map(|id| self.told.get(&id)?.get(&node).copied()).collect();
            let Some(records @ [first, ..]) = records.as_deref() else { continue };
            let own = self.of(node).id();
            // Others may have been quicker to record the same blank disk.
            let blank = own.or(self.awaited.get(&node).copied());
            if records.iter().all(|it| it.id().is_none() || (it.id() == blank && it.since == 0)) {
                self.unknown_to_all.insert(node);
                // It then holds that id too, or a later blank disk would pass for the first.
                if let Some(id) = records.iter().find_map(|it| it.id()).filter(|_| own.is_none()) {
                    self.record(node, NewStart { id, replaces: self.own, since: Some(0) });
                }
            } else if own.is_none() && records.iter().all(|it| it.id() == Some(first.latest)) {
                let since = records.iter().map(|it| it.since).max();
                self.record(node, NewStart { id: first.latest, replaces: self.own, since });
            }
        }
    }

    /// Must come before the turn's messages leave.
    pub fn save(&mut self, files: &mut dyn Files) -> Result<(), DiskError> {
        if std::mem::take(&mut self.is_changed) {
            files.replace(FILE, &codec::encode(&self.register))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use countersign_memory::MemoryDisk;
    use countersign_types::Message;

    use super::*;

    /// What a new approver holds once it has asked three that hold these ids, or none.
    fn taken_over(held: [Option<StartId>; 3]) -> Option<Witnessed> {
        let charter = countersign_testbed::genesis(3, 3, 1).charter;
        let (node, mut approvers) = (charter.by_name("n1").unwrap(), charter.with_role(Role::Approver));
        let (me, mut asked) = (approvers.next().unwrap(), Outbox::default());
        let open = |own| Starts::open(own, &mut MemoryDisk::default().files()).unwrap();
        let mut new = open(1);
        new.ask(0, me, &charter, &mut asked);
        for (since, ((to, question), id)) in (1..).zip(asked.messages.into_iter().zip(held)) {
            let (mut other, mut answer) = (open(2), Outbox::default());
            id.map(|id| other.record(node, NewStart { id, replaces: 2, since: Some(since) }));
            let Message::Health(HealthMessage::AskStarts(nodes)) = question else { panic!("{question:?}") };
            other.tell(me, nodes, &mut answer);
            let Some((_, Message::Health(HealthMessage::Starts(told)))) = answer.messages.pop() else {
                panic!()
            };
            new.take_over(me, to.id, told, &charter);
        }
        new.of(node).id().map(|_| new.of(node))
    }

    /// What an approver holds before the first block, once a blank disk has asked for id 7 and the others have answered.
    fn after_a_blank_request(held: [Option<(StartId, u32)>; 3]) -> Option<Witnessed> {
        let charter = countersign_testbed::genesis(3, 3, 1).charter;
        let (node, mut approvers) = (charter.by_name("n1").unwrap(), charter.with_role(Role::Approver));
        let me = approvers.next().unwrap();
        let mut late = Starts::open(1, &mut MemoryDisk::default().files()).unwrap();
        assert_eq!(late.answer(node, NewStart { id: 7, replaces: 1, since: Some(0) }, 0), None);
        for (other, held) in approvers.zip(held) {
            let none = Register::default().of(node, 2);
            let told = held.map_or(none, |(latest, since)| Witnessed { latest, since });
            late.take_over(me, other, vec![(node, told)], &charter);
        }
        late.of(node).id().map(|_| late.of(node))
    }

    #[test]
    fn a_blank_disk_that_other_approvers_were_quicker_to_record_waits_for_no_block() {
        let new = Some(Witnessed { latest: 7, since: 0 });
        assert_eq!(after_a_blank_request([Some((7, 0)), None, None]), new);
        assert_eq!(after_a_blank_request([Some((7, 0)), Some((7, 0)), None]), new);
        assert_eq!(after_a_blank_request([Some((7, 0)), Some((6, 0)), None]), None, "an earlier disk");
        assert_eq!(after_a_blank_request([Some((7, 0)), Some((7, 1)), None]), None, "one has seen it");
    }

    #[test]
    fn a_new_approver_takes_over_a_start_only_if_all_the_others_hold_it() {
        assert_eq!(taken_over([Some(7); 3]), Some(Witnessed { latest: 7, since: 3 }));
        assert_eq!(taken_over([Some(7), Some(7), Some(8)]), None);
        assert_eq!(taken_over([Some(7), None, Some(7)]), None);
    }
}
