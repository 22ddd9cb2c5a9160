//! Three copies with nothing left out: they keep their accounts and timers, and get only what another has really sent.
//!
//! That takes far more states for each event than `group` does, so less may happen. Each link delivers in order, and time
//! passes only when no message can arrive and no disk is behind. Within that, every order of deliveries, syncs, writes and
//! faults is tried.

use std::rc::Rc;

use countersign_raft::{Data, Environment, Index, Link, Output, Raft, Term, Timer, Trust};
use countersign_types::machine::TICK_MS;
use countersign_types::order::{Seat, Shape, Voters};
use countersign_types::{Millis, ProcessId, RangeId, Version};
use foldhash::HashMap;
use foldhash::fast::RandomState;
use indexmap::IndexSet;

use super::Model;
use super::copies::{CopyId, MessageId, Node, Nodes, Terms};
use super::group::{NOTHING_LOST, ONE_HISTORY};
use crate::member::{Disk, Envelope, Member, first_shape, seat};

const ACCOUNTED: &str =
    "a copy that may answer owes all that another backs, unless that one has yet to tell it";
const GOES_ON: &str = "copies that hear each other come to back their whole log";

const NODES: [Node; 3] = [1, 2, 3];
const LINKS: [(Node, Node); 6] = [(1, 2), (1, 3), (2, 1), (2, 3), (3, 1), (3, 2)];

/// No fault may stop the range for longer.
const SETTLES_MS: Millis = 2_000;
/// A slow link holds its messages for long enough that a promise is late, and no longer.
const SLOW_MS: Millis = TICK_MS;

#[derive(Clone, Copy, Debug, Default)]
pub struct Events {
    pub puts: u8,
    /// Each loses what the copy has not synced, and the messages on their way to it.
    pub restarts: u8,
    pub troubles: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Trouble {
    #[default]
    None,
    /// Its messages are lost both ways. It is out at the others, and they are out at it.
    CutOff(Node),
    /// The same, between the two nodes that are not this one.
    CutBeside(Node),
    Slow(Node, Node),
}

impl Trouble {
    fn cuts(self, one: Node, other: Node) -> bool {
        match self {
            Self::CutOff(node) => one != other && [one, other].contains(&node),
            Self::CutBeside(node) => one != other && ![one, other].contains(&node),
            Self::None | Self::Slow(..) => false,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    copies: [CopyId; 3],
    /// The number of each link's queue.
    queues: [u32; 6],
    trouble: Trouble,
    now: Millis,
    /// When the last write or fault began, or the last trouble ended.
    disturbed_at: Millis,
    puts: u8,
    restarts: u8,
    troubles: u8,
    /// The longest log that any copy has backed or committed.
    backed: Terms,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct View {
    me: Node,
    now: Millis,
    silent: Nodes,
    sends_early: bool,
}

impl Environment for View {
    fn now(&self) -> Millis {
        self.now
    }

    fn random(&self) -> u64 {
        self.now * 1_000 + 50 * u64::from(self.me)
    }

    fn hears(&self, node: ProcessId) -> bool {
        !self.silent.has(node.0)
    }

    fn is_out(&self, node: ProcessId) -> bool {
        self.silent.has(node.0)
    }

    fn sends_early(&self) -> bool {
        self.sends_early
    }

    fn trust(&self, _: RangeId, _: &[Seat], _: &[Seat]) -> Trust {
        Trust::Proved
    }

    fn recorded_voters(&self, _: RangeId) -> Option<(Version, Voters)> {
        None
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Input {
    Receive(MessageId),
    Sync,
    Tick,
    Put,
    Restart,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Local {
    member: Member,
    /// What a restart would find.
    synced: Disk,
    /// What waits for the disk.
    syncs: Vec<(Term, Link)>,
    promises: Vec<Envelope>,
}

impl Local {
    fn awaits_disk(&self) -> bool {
        !self.syncs.is_empty() || !self.promises.is_empty()
    }
}

/// What a copy becomes, and what it sends.
type Outcome = (CopyId, Rc<[MessageId]>);

#[derive(Default)]
pub struct Whole {
    most: Events,
    sends_early: bool,
    copies: IndexSet<Local, RandomState>,
    messages: IndexSet<Envelope, RandomState>,
    queues: IndexSet<Vec<MessageId>, RandomState>,
    outcomes: HashMap<(CopyId, View, Input), Outcome>,
}

impl Whole {
    /// Returns the state in which the first leader serves, and all is quiet.
    pub fn new(most: Events, sends_early: bool) -> (Self, State) {
        let mut model = Self::default();
        model.queues.insert(Vec::new());
        let copies = NODES.map(|node| {
            let synced = Disk::empty(first_shape(3), Data::Whole);
            let member = Member::start(seat(node), synced.clone());
            let copy = Local { member, synced, syncs: Vec::new(), promises: Vec::new() };
            model.copies.insert_full(copy).0 as CopyId
        });
        let mut next = vec![State { copies, ..State::default() }];
        loop {
            let state = std::mem::take(&mut next)[0];
            model.successors(&state, &mut next);
            if next.is_empty() {
                return (Self { most, sends_early, ..model }, state);
            }
        }
    }

    fn local(&self, state: &State, node: Node) -> &Local {
        &self.copies[state.copies[usize::from(node - 1)] as usize]
    }

    fn raft(&self, state: &State, node: Node) -> &Raft<Shape> {
        &self.local(state, node).member.raft
    }

    fn run(&mut self, id: CopyId, env: &View, input: Input) -> Outcome {
        let (mut copy, mut sent) = (self.copies[id as usize].clone(), Vec::new());
        let Local { member, synced, syncs, promises } = &mut copy;
        if input == Input::Restart {
            (*member, *syncs, *promises) =
                (Member::start(seat(env.me), synced.clone()), Vec::new(), Vec::new());
        }
        let outputs = match input {
            Input::Receive(message) => member.receive(self.messages[message as usize].clone(), env),
            Input::Tick | Input::Restart => member.drive(env, |raft, out| raft.tick(env, out)),
            Input::Put => member.drive(env, |raft, _| _ = raft.propose(b"x")),
            Input::Sync => {
                (*synced, sent) = (member.disk.clone(), std::mem::take(promises));
                member.drive(env, |raft, out| {
                    syncs.drain(..).for_each(|(term, link)| raft.synced(term, link, env, out))
                })
            }
        };
        for output in outputs {
            match output {
                Output::Sync(term, link) => syncs.push((term, link)),
                Output::Send { to, term, message, after_sync } => {
                    let list = if after_sync { &mut *promises } else { &mut sent };
                    list.push(Envelope { from: seat(env.me), to, term, message })
                }
                Output::Probe(_) | Output::Suspect(_) | Output::Unanswered(_) | Output::Progress => {}
                Output::Shortened => {}
                other => panic!("honest copies with whole logs have no cause for {other:?}"),
            }
        }
        let sent = sent.into_iter().map(|it| self.messages.insert_full(it).0 as MessageId).collect();
        (self.copies.insert_full(copy).0 as CopyId, sent)
    }

    fn change_queue(
        &mut self,
        state: &mut State,
        link: (Node, Node),
        change: impl FnOnce(&mut Vec<MessageId>),
    ) {
        let number = &mut state.queues[LINKS.iter().position(|&it| it == link).expect("it is a link")];
        let mut queue = self.queues[*number as usize].clone();
        change(&mut queue);
        *number = self.queues.insert_full(queue).0 as u32;
    }

    fn give(&mut self, mut state: State, me: Node, input: Input) -> State {
        let silent = NODES.into_iter().filter(|&other| state.trouble.cuts(me, other)).collect();
        let key @ (id, view, _) = (
            state.copies[usize::from(me - 1)],
            View { me, now: state.now, silent, sends_early: self.sends_early },
            input,
        );
        if !self.outcomes.contains_key(&key) {
            let outcome = self.run(id, &view, input);
            self.outcomes.insert(key, outcome);
        }
        let (id, sent) = self.outcomes[&key].clone();
        state.copies[usize::from(me - 1)] = id;
        for &message in sent.iter() {
            let to = self.messages[message as usize].to.node.0;
            if !silent.has(to) {
                self.change_queue(&mut state, (me, to), |queue| queue.push(message));
            }
        }
        state
    }

    fn tick_all(&mut self, state: State) -> State {
        NODES.into_iter().fold(state, |state, node| self.give(state, node, Input::Tick))
    }

    /// Whether a leader backs its whole log, and so does every copy that hears it, of which there is at least one.
    fn is_settled(&self, state: &State) -> bool {
        NODES.into_iter().any(|leader| {
            let last = self.raft(state, leader).log().last();
            let near = NODES.into_iter().filter(|&node| !state.trouble.cuts(leader, node));
            let backs_all = |raft: &Raft<_>| {
                raft.log().last() == last
                    && raft.passed() == last.index
                    && raft.may_answer()
                    && raft.is_ready()
            };
            self.raft(state, leader).serves()
                && near.clone().count() > 1
                && near.map(|node| self.raft(state, node)).all(backs_all)
        })
    }

    /// Notes what its copies have come to back.
    fn with_backed(&self, mut state: State) -> State {
        for raft in NODES.map(|node| self.raft(&state, node)) {
            for (index, term) in (1..=backed_by(raft)).zip(&mut state.backed).filter(|(_, term)| **term == 0)
            {
                *term = raft.log().term_at(index).expect("nothing is trimmed") as u8;
            }
        }
        state
    }

    fn disturb(&mut self, state: &State, next: &mut Vec<State>) {
        let state = State { disturbed_at: state.now, ..*state };
        for node in NODES {
            if state.puts < self.most.puts && self.raft(&state, node).serves() {
                next.push(self.give(State { puts: state.puts + 1, ..state }, node, Input::Put));
            }
            if state.restarts < self.most.restarts {
                // A start draws other nonces than the last.
                let mut state = State { restarts: state.restarts + 1, now: state.now + 1, ..state };
                for link in LINKS.into_iter().filter(|link| link.1 == node) {
                    self.change_queue(&mut state, link, Vec::clear);
                }
                next.push(self.give(state, node, Input::Restart));
            }
        }
        if state.troubles < self.most.troubles && state.trouble == Trouble::None {
            let cuts = NODES.into_iter().flat_map(|node| [Trouble::CutOff(node), Trouble::CutBeside(node)]);
            for trouble in cuts.chain(LINKS.map(|(from, to)| Trouble::Slow(from, to))) {
                let mut state = State { trouble, troubles: state.troubles + 1, ..state };
                for link in LINKS.into_iter().filter(|&(from, to)| trouble.cuts(from, to)) {
                    self.change_queue(&mut state, link, Vec::clear);
                }
                next.push(self.tick_all(state));
            }
        }
    }
}

fn backed_by(raft: &Raft<Shape>) -> Index {
    raft.passed().max(raft.commit().index)
}

impl Model for Whole {
    type State = State;

    fn successors(&mut self, state: &State, next: &mut Vec<State>) {
        for (link @ (from, to), queue) in LINKS.into_iter().zip(state.queues) {
            if let Some(&message) = self.queues[queue as usize].first()
                && state.trouble != Trouble::Slow(from, to)
            {
                let mut state = *state;
                self.change_queue(&mut state, link, |queue| _ = queue.remove(0));
                next.push(self.give(state, to, Input::Receive(message)));
            }
        }
        for node in NODES {
            if self.local(state, node).awaits_disk() {
                next.push(self.give(*state, node, Input::Sync));
            }
        }
        if next.is_empty() {
            let must_end =
                matches!(state.trouble, Trouble::Slow(..)) && state.now >= state.disturbed_at + SLOW_MS;
            if !must_end && !self.is_settled(state) {
                next.push(self.tick_all(State { now: state.now + TICK_MS, ..*state }));
            }
            if state.trouble != Trouble::None {
                next.push(self.tick_all(State { trouble: Trouble::None, disturbed_at: state.now, ..*state }));
            }
        }
        self.disturb(state, next);
        next.iter_mut().for_each(|state| *state = self.with_backed(*state));
    }

    fn check(&mut self, state: &State) -> Result<(), &'static str> {
        let require = |holds: bool, property| if holds { Ok(()) } else { Err(property) };
        let backed = state.backed.into_iter().take_while(|&term| term != 0).map(Term::from);
        let rafts = NODES.map(|node| self.raft(state, node));
        for raft in rafts {
            let agrees = |through| {
                (1..=through).zip(backed.clone()).all(|(at, term)| raft.log().term_at(at) == Some(term))
            };
            require(agrees(backed_by(raft)), ONE_HISTORY)?;
            let is_current_leader = raft.leads() && backed.clone().all(|term| term <= raft.term());
            require(!is_current_leader || agrees(Index::MAX), NOTHING_LOST)?;
            // An honest leader owes only what it has passed, since no write is answered but through it.
            let owes = |other: &&Raft<_>| {
                !other.may_answer()
                    || other.owed().max(if other.leads() { other.log().last().index } else { 0 })
                        >= raft.passed()
                    || raft.untold().any(|node| node == other.me().node)
                    // It has forgotten its promise, and its node's lease says that it goes on without this copy.
                    || (state.restarts > 0 && state.trouble.cuts(raft.me().node.0, other.me().node.0))
            };
            require(!raft.may_answer() || rafts.iter().all(owes), ACCOUNTED)?;
        }
        // A copy that restarts waits this long for a write that only a voter which has since been cut off told it of.
        let has_had_all = state.puts > 0 && state.restarts > 0 && state.troubles > 0;
        let catching_up_ms = if has_had_all { Timer::CatchUp.usual_ms() } else { 0 };
        require(state.now < state.disturbed_at + SETTLES_MS + catching_up_ms, GOES_ON)
    }

    fn describe(&self, state: &State) -> String {
        let describe = |node| {
            let raft = self.raft(state, node);
            let (copy, account) = (crate::describe::copy(raft, None), crate::describe::account(raft));
            format!("    n{node}@{} {copy}; {account}\n", raft.term())
        };
        format!("  at {} ms, {:?}\n{}", state.now, state.trouble, NODES.map(describe).concat())
    }
}
