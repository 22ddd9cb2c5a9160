//! The lying coordinator. It sends illegal commands, replays, and as many legal moves as it can find.

use countersign_rules::{Batch, Command, Map, Move};
use countersign_types::charter::Endorsed;
use countersign_types::order::Cause;
use countersign_types::report::{Evidence, Report};
use countersign_types::wire::control::ControlMessage;
use countersign_types::{Bytes, Charter, Hash, Message, ProcessId, RangeId, Role, Signed, codec};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::scenario::pick;
use crate::world::World;
use crate::{MS, Random, SECOND, Verdict, workload};

const CAUSES: [Cause; 5] = [Cause::Repair, Cause::Drain, Cause::Resize, Cause::Stray, Cause::Balance];

/// A move of the right form, which the rules may or may not allow.
fn any_move(random: &mut Random, map: &Map) -> Move {
    let range = pick(random, &map.ranges().collect::<Vec<_>>());
    let nodes: Vec<_> = map.charter().with_role(Role::Node).collect();
    let (from, to) = (pick(random, &map.voters(range)).node, pick(random, &nodes));
    Move::new(range, map.version(range).unwrap_or_default(), from, to, pick(random, &CAUSES))
}

fn legal_move(random: &mut Random, map: &Map) -> Option<Move> {
    (0..50).map(|_| any_move(random, map)).find(|request| map.check_move(request).is_ok())
}

/// A command that is illegal on a map with nothing amiss. Most are one flaw away from a legal move, so that
/// a single rule stands in their way.
fn illegal_command(random: &mut Random, map: &Map) -> Command {
    let mut request = legal_move(random, map).unwrap_or_else(|| any_move(random, map));
    match random.random_range(0..10) {
        0 | 1 => (request.add, request.cause) = (Default::default(), Cause::Resize),
        2 => request.remove.extend(map.voters(request.range).iter().map(|seat| seat.node)),
        3 => request.version += 1,
        4 => request.version = request.version.wrapping_sub(1),
        5 => request.range = RangeId(u32::MAX),
        6 => return Command::DeclareDead(map.incarnation(request.remove[0])),
        7 => return Command::DeleteRange(request.range),
        8 => {
            let voters = map.voters(request.range).iter().map(|seat| seat.node).collect();
            return Command::CreateRange { start: workload::any_boundary(random), voters };
        }
        _ => {
            let value = Charter { number: map.charter().number + 1, ..Charter::clone(map.charter()) };
            return Command::Amend(Box::new(Endorsed { value, signatures: Vec::new() }));
        }
    }
    Command::Move(request)
}

impl World<'_> {
    pub(super) fn twist_as_coordinator(&mut self, liar: ProcessId, message: Message) -> Option<Message> {
        if self.random.random_ratio(1, 12) {
            // Legal moves come most often, since the first illegal command costs it its turn.
            let batch = match self.random.random_range(0..10) {
                0 => self.lies.batches.choose(&mut self.random).cloned(),
                1 => self.sign_batch(liar, |random, map| vec![illegal_command(random, map)]),
                2 => self.sign_batch(liar, |random, map| {
                    (0..4).map(|_| Command::Move(any_move(random, map))).collect()
                }),
                _ => self.sign_batch(liar, |random, map| {
                    legal_move(random, map).map(Command::Move).into_iter().collect()
                }),
            };
            let audience = pick(&mut self.random, &[1, 2, 4, 4, 4]);
            batch.into_iter().for_each(|batch| self.send_batch(liar, &batch, audience));
        }
        let withheld =
            matches!(message, Message::Control(ControlMessage::Batch { .. })) && self.random.random();
        (!withheld).then_some(message)
    }

    fn sign_batch(
        &mut self,
        liar: ProcessId,
        plan: impl FnOnce(&mut Random, &Map) -> Vec<Command>,
    ) -> Option<Bytes> {
        let chain = self.processes[usize::from(liar.0)].program.as_ref()?.chain();
        let (map, head) = (chain.map(), chain.head());
        let commands = Some(plan(&mut self.random, map)).filter(|commands| !commands.is_empty())?;
        let batch = Batch { cluster: map.cluster(), number: map.last_batch(liar) + 1, head, commands };
        self.note("lie: batch", format_args!("{batch:?}"));
        Some(codec::encode(&self.scenario.identity(liar).sign(batch)).into())
    }

    fn send_batch(&mut self, liar: ProcessId, batch: &Bytes, audience: usize) {
        let approvers = self.scenario.with_role(Role::Approver);
        let head =
            self.process(liar).program.as_ref().map(|program| program.chain().head()).unwrap_or_default();
        for approver in approvers.sample(&mut self.random, audience).copied().collect::<Vec<_>>() {
            let message = ControlMessage::Batch { batch: batch.clone(), head };
            self.send(self.process(liar).peer(), approver.into(), message.into());
        }
    }

    /// In a storm a lie may be lost on its way, so the time to a report is checked in the calm at the end.
    pub fn expect_a_lie_reported(&mut self) -> Verdict {
        self.expect_a_stray_proposal_reported()?;
        let Some(liar) = self.scenario.lying_coordinator else { return Ok(()) };
        let illegal = |world: &mut Self| {
            let batch = world.sign_batch(liar, |random, map| vec![illegal_command(random, map)]);
            batch.ok_or("the lying coordinator is down")
        };
        let batch = illegal(self)?;
        self.send_batch(liar, &batch, 4);
        self.expect_report("an illegal command", liar, |report| {
            report.kind.is_accusation() && report.evidence == Evidence::Batch(batch.clone())
        })?;

        // The log must never get the chance to judge this one, or only just.
        let mut batch: Signed<Batch> = codec::decode(&illegal(self)?).map_err(|error| error.to_string())?;
        batch.value.number += pick(&mut self.random, &[0, 1, 9]);
        match self.random.random_range(0..4) {
            0 => batch.value.head.hash = Hash::default(),
            1 => batch.value.head.height += 1_000,
            _ => {
                let wait = self.random.random_range(0..16 * SECOND);
                self.run_for(wait)?
            }
        }
        let batch = codec::encode(&self.scenario.identity(liar).sign(batch.value)).into();
        let audience = pick(&mut self.random, &[2, 4]);
        self.send_batch(liar, &batch, audience);
        let has_batch = |report: &Report| report.evidence == Evidence::Batch(batch.clone());
        self.expect_report("a disguised batch", liar, has_batch)?;
        self.expect_a_repeat_reported(liar)
    }

    /// A harmless batch comes again as soon as the log holds it, from a sender that claims not to know that.
    fn expect_a_repeat_reported(&mut self, liar: ProcessId) -> Verdict {
        let chain = self.process(liar).program.as_ref().ok_or("the lying coordinator is down")?.chain();
        let (cluster, number, head) = (chain.map().cluster(), chain.map().last_batch(liar) + 1, chain.head());
        let batch = self.scenario.identity(liar).sign(Batch { cluster, number, head, commands: Vec::new() });
        let batch = Bytes::from(codec::encode(&batch));
        for _ in 0..2 {
            for approver in self.scenario.with_role(Role::Approver) {
                let message = ControlMessage::Batch { batch: batch.clone(), head };
                self.send(self.process(liar).peer(), approver.into(), message.into());
            }
            self.run_until(SECOND, |world| world.log.map.last_batch(liar) >= number)?;
            self.run_for(500 * MS)?;
        }
        self.expect_report("a repeated batch", liar, |report| {
            report.evidence == Evidence::Batch(batch.clone())
        })
    }
}
