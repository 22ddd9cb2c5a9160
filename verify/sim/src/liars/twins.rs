//! A lying node that runs its program twice, and shows each side of the cluster a different twin.
//!
//! The twins start from one disk and one seed, so they pass for one start of one node. Each then tells its own side
//! what an honest node would. Between them they give followers different logs, vote twice, deny what they have
//! acknowledged, and make promises that they break, in whatever messages the protocol has.

use std::collections::BTreeMap;

use countersign_types::report::Kind;
use countersign_types::{Message, Peer, ProcessId, Role};
use rand::RngExt;

use crate::Verdict;
use crate::process::{Input, Process};
use crate::scenario::pick;
use crate::world::World;

/// Sets the second twin's lives apart from the first's, so that each gets only its own timers and disk work.
const SECOND_LIVES: u32 = 1 << 16;

pub struct Twins {
    /// The twin that is not in the liar's place among the processes.
    resting: Process,
    is_swapped: bool,
    /// Whether each twin talks with a process. Both talk with one that is not listed.
    sides: BTreeMap<ProcessId, [bool; 2]>,
}

impl World<'_> {
    pub(super) fn begin_twins(&mut self, liar: ProcessId) -> Verdict {
        self.note("lie: twins", format_args!("{}", liar.0));
        // Their logs differ in length, which is also the sign of a disk that was put back.
        self.harm.true_reports.insert((Kind::DiskOld, liar));
        self.stop_cleanly(liar)?;
        let mut resting = Process::new(liar, Role::Node, self.scenario.checkpoint_bytes);
        resting.disk.restore(&self.process(liar).disk.image());
        resting.charter_file = self.process(liar).charter_file.clone();
        self.lies.twins_begun += 1;
        resting.life = self.lies.twins_begun * SECOND_LIVES;
        self.lies.twins = Some(Twins { resting, is_swapped: false, sides: BTreeMap::new() });
        let start = self.credentials(liar);
        self.start_with(liar, start.clone())?;
        self.as_second_twin(|world| world.start_with(liar, start))
    }

    /// One of the two goes on as the liar.
    pub(super) fn end_twins(&mut self) {
        if self.lies.twins.is_some() && self.random.random() {
            self.swap_twins();
        }
        self.lies.twins = None;
    }

    /// Approvers hear both, since a twin that hears none of them soon serves no one.
    pub(super) fn divide_between_twins(&mut self) {
        let others = [Role::Node, Role::Router].map(|role| self.scenario.with_role(role)).concat();
        let choices = [[true, false], [true, false], [false, true], [false, true], [true, true]];
        let sides = BTreeMap::from_iter(others.into_iter().map(|id| (id, pick(&mut self.random, &choices))));
        if self.lies.twins.is_some() {
            self.note("lie: sides", format_args!("{sides:?}"));
        }
        self.lies.twins.iter_mut().for_each(|twins| twins.sides = sides.clone());
    }

    fn swap_twins(&mut self) {
        let twins = self.lies.twins.as_mut().expect("there are twins");
        std::mem::swap(&mut self.processes[usize::from(twins.resting.id.0)], &mut twins.resting);
        twins.is_swapped ^= true;
    }

    pub fn as_second_twin(&mut self, act: impl FnOnce(&mut Self) -> Verdict) -> Verdict {
        self.swap_twins();
        self.trace(format_args!("the second twin:"));
        let verdict = act(self);
        let twin = self.scenario.lying_node.and_then(|liar| self.processes[usize::from(liar.0)].node());
        twin.into_iter().for_each(|twin| self.ranges.note_reached(twin));
        self.swap_twins();
        verdict
    }

    pub fn is_second_twin(&self, id: ProcessId, life: u32) -> bool {
        let mut resting = self.lies.twins.iter().map(|twins| &twins.resting);
        resting.any(|twin| twin.id == id && twin.life == life && twin.program.is_some())
    }

    /// Whether the program that is now in the liar's place talks with `other`.
    pub(super) fn is_on_its_side(&self, other: ProcessId) -> bool {
        let twins = self.lies.twins.as_ref();
        twins.and_then(|it| Some(it.sides.get(&other)?[usize::from(it.is_swapped)])).unwrap_or(true)
    }

    /// Gives a message to the process, or to each twin on its sender's side.
    pub fn receive(&mut self, from: Peer, to: ProcessId, message: Box<Message>) -> Verdict {
        if self.lies.twins.as_ref().is_none_or(|twins| twins.resting.id != to) {
            return self.feed(to, Input::Message(from, message));
        }
        let feed = |world: &mut Self| match world.is_on_its_side(from.id) {
            true => world.feed(to, Input::Message(from, message.clone())),
            false => Ok(()),
        };
        feed(self)?;
        self.as_second_twin(feed)
    }
}
