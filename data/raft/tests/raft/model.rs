//! Explores every state that real copies can reach within small bounds.
//!
//! When no message is on its way, anything may happen: a timeout, a proposal, a step of a move, a restart, or a
//! restart from an old disk. Each message that follows is then delivered, lost, or put aside to arrive at any
//! later time. Time stands still and every timer is always due, so the model decides when a copy acts.

use std::collections::{BTreeSet, VecDeque};

use countersign_raft::{Data, Environment, Output, RaftMessage, Term, Timer};
use countersign_types::order::{Cause, Order, Step, Task, Voters};
use countersign_types::{Millis, ProcessId, RangeId, Version};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::member::{Disk, Envelope, Member, first_shape, seat};

type Node = u16;

/// The only copy whose disk can turn old. Any may lead, so this loses no case.
const FRAGILE: Node = 2;
/// The move replaces the first of these with the second.
const MOVED: (Node, Node) = (3, 4);

#[derive(Clone, Copy, Debug, Default)]
struct Bounds {
    terms: Term,
    puts: u8,
    restarts: u8,
    old_disks: u8,
    /// The messages that may arrive late, in a whole run.
    delays: u8,
    moves: bool,
}

struct View {
    /// It differs in each life of a copy, as a real nonce does.
    nonce: u64,
    unheard: Option<Node>,
    is_patient: bool,
}

impl Environment for View {
    fn now(&self) -> Millis {
        0
    }

    fn random(&self) -> u64 {
        self.nonce
    }

    fn hears(&self, node: ProcessId) -> bool {
        self.unheard != Some(node.0)
    }

    fn is_lost(&self, _: ProcessId) -> bool {
        !self.is_patient
    }

    fn disk_has_passed(&self) -> bool {
        true
    }

    fn recorded_voters(&self, _: RangeId) -> Option<(Version, Voters)> {
        None
    }

    /// Giving up on catching up is the same as a restart.
    fn timeout(&self, timer: Timer) -> Millis {
        Millis::from(timer == Timer::CatchUp)
    }
}

#[derive(Clone, Debug, PartialEq, Hash)]
enum Traffic {
    Message(Envelope),
    Snapshot { source: Node, to: Node },
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    members: Vec<Member>,
    lives: [u8; 5],
    in_flight: VecDeque<Traffic>,
    delayed: Vec<Traffic>,
    backup: Option<Disk>,
    /// What has been used of the bounds.
    puts: u8,
    restarts: u8,
    old_disks: u8,
    delays: u8,

    /// The term of each entry that any copy has taken for committed, and the term in which the last one was.
    committed: Vec<Term>,
    committed_in: Term,
    elected: BTreeSet<Term>,
    has_two_leaders: bool,
    has_two_histories: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Deliver,
    Lose,
    Delay,
    Release(usize),
    /// With no leader heard. A recovering copy may take the silent voters for lost.
    Tick {
        node: Node,
        is_patient: bool,
    },
    Put(Node),
    /// The leader sends an entry, and dies before its own disk has it.
    PutAndCrash(Node),
    Step(Node, Step),
    Restart(Node),
    BackUp,
    /// From the backup, or else from an empty disk. `is_noticed` raises the fence.
    Restore {
        is_noticed: bool,
    },
}

fn empty_disk(node: Node) -> Disk {
    Disk::empty(first_shape(3), if node == MOVED.1 { Data::Absent } else { Data::Whole })
}

fn order() -> Order {
    let (remove, add) = (Some(seat(MOVED.0)), Some(seat(MOVED.1)));
    let task = Task::Move { add, remove, cause: Cause::Drain, relies_on: Default::default() };
    Order { range: RangeId(0), version: 0, task }
}

impl State {
    /// The first voters have recovered, and have no leader.
    fn new(copies: Node) -> Self {
        let mut state = Self {
            members: (1..=copies).map(|node| Member::start(seat(node), empty_disk(node))).collect(),
            lives: [0; 5],
            in_flight: VecDeque::new(),
            delayed: Vec::new(),
            backup: None,
            puts: 0,
            restarts: 0,
            old_disks: 0,
            delays: 0,
            committed: Vec::new(),
            committed_in: 0,
            elected: BTreeSet::new(),
            has_two_leaders: false,
            has_two_histories: false,
        };
        for node in 1..=3 {
            state.tick(node, None, true);
            state.deliver_all(None);
        }
        state
    }

    fn member(&self, node: Node) -> &Member {
        &self.members[usize::from(node - 1)]
    }

    fn nodes(&self) -> std::ops::RangeInclusive<Node> {
        1..=self.members.len() as Node
    }

    fn view(&self, node: Node, unheard: Option<Node>, is_patient: bool) -> View {
        View { nonce: self.lives[usize::from(node)].into(), unheard, is_patient }
    }

    fn with(&mut self, node: Node, env: &View, call: impl FnOnce(&mut Member) -> Vec<Output>) {
        let member = &mut self.members[usize::from(node - 1)];
        let led = member.raft.leads().then(|| member.raft.term());
        let outputs = call(member);
        self.absorb(node, env, led, outputs);
    }

    /// Notes what a copy has come to, and sends its messages. `led` is the term that it led before, if any.
    fn absorb(&mut self, node: Node, env: &View, led: Option<Term>, outputs: Vec<Output>) {
        let raft = &self.members[usize::from(node - 1)].raft;
        let commit = raft.commit();
        self.has_two_leaders |= raft.leads() && led != Some(raft.term()) && !self.elected.insert(raft.term());
        for index in raft.log().base().index.max(1)..=commit.index {
            let term = raft.log().term_at(index).expect("it lies in the log");
            if index as usize > self.committed.len() {
                self.committed.push(term);
                self.committed_in = raft.term();
            }
            self.has_two_histories |= self.committed.get(index as usize - 1) != Some(&term);
        }
        for output in outputs {
            match output {
                Output::Send { to, term, message, .. } => {
                    let envelope = Envelope { from: seat(node), to, term, message };
                    if to == seat(node) {
                        let outputs = self.members[usize::from(node - 1)].receive(envelope, env);
                        self.absorb(node, env, Some(term), outputs);
                    } else {
                        self.in_flight.push_back(Traffic::Message(envelope));
                    }
                }
                Output::FetchSnapshot(seat) => {
                    self.in_flight.push_back(Traffic::Snapshot { source: seat.node.0, to: node })
                }
                Output::Shun(other) => panic!("the honest copy {} is shunned", other.0),
                Output::Probe(_) | Output::Suspect(_) | Output::Progress | Output::Save => {}
            }
        }
    }

    fn tick(&mut self, node: Node, unheard: Option<Node>, is_patient: bool) {
        let env = self.view(node, unheard, is_patient);
        self.with(node, &env, |member| member.drive(&env, |raft, out| raft.tick(&env, out)));
    }

    fn leader_of(&self, node: Node) -> Option<Node> {
        self.member(node).raft.following(&self.view(node, None, true)).map(|seat| seat.node.0)
    }

    fn deliver(&mut self, traffic: Traffic, is_lost: bool) {
        match traffic {
            Traffic::Message(_) if is_lost => {}
            Traffic::Message(envelope) => {
                let node = envelope.to.node.0;
                // A voter that still hears its leader only refuses, which is the same as a lost message.
                let is_pre_vote = matches!(envelope.message, RaftMessage::RequestVote { pre_vote: true, .. });
                let env = self.view(node, self.leader_of(node).filter(|_| is_pre_vote), true);
                self.with(node, &env, |member| member.receive(envelope, &env));
            }
            Traffic::Snapshot { source, to } => {
                let (env, needed) = (self.view(to, None, true), self.member(to).raft.commit());
                let mut snapshot = None;
                if !is_lost {
                    self.with(source, &env, |member| {
                        let outputs;
                        (snapshot, outputs) = member.give_snapshot(needed, &env);
                        outputs
                    });
                }
                self.with(to, &env, |member| member.take_snapshot(snapshot, &env));
            }
        }
    }

    fn deliver_all(&mut self, down: Option<Node>) {
        while let Some(traffic) = self.in_flight.pop_front() {
            let ends = match &traffic {
                Traffic::Message(envelope) => [envelope.from.node.0, envelope.to.node.0],
                Traffic::Snapshot { source, to } => [*source, *to],
            };
            self.deliver(traffic, down.is_some_and(|down| ends.contains(&down)));
        }
    }

    /// Pre-votes only ever hold a campaign back, so the model gives them all, and has far fewer states.
    fn grant_pre_votes(&mut self, node: Node) {
        let is_request = |traffic: &Traffic| {
            matches!(
                traffic,
                Traffic::Message(Envelope { message: RaftMessage::RequestVote { pre_vote: true, .. }, .. })
            )
        };
        while let Some(Traffic::Message(Envelope { to, term, .. })) =
            self.in_flight.pop_front_if(|it| is_request(it))
        {
            let message = RaftMessage::Vote { pre_vote: true };
            self.deliver(Traffic::Message(Envelope { from: to, to: seat(node), term, message }), false);
        }
    }

    fn put(&mut self, node: Node) {
        let env = self.view(node, None, true);
        self.puts += 1;
        self.with(node, &env, |member| member.drive(&env, |raft, _| _ = raft.propose(b"x")));
    }

    fn restart(&mut self, node: Node, disk: Disk) {
        self.members[usize::from(node - 1)] = Member::start(seat(node), disk);
        self.lives[usize::from(node)] += 1;
    }

    /// Whether the others come to serve with no further fault, while this copy is down.
    fn can_serve_without(&self, down: Node) -> bool {
        let mut state = self.clone();
        let live = || self.nodes().filter(move |&node| node != down);
        live().cycle().take(6 * self.members.len()).any(|node| {
            state.tick(node, Some(down), true);
            state.deliver_all(Some(down));
            state.member(node).raft.serves() && {
                state.put(node);
                state.deliver_all(Some(down));
                let raft = &state.member(node).raft;
                raft.serves() && raft.commit() == raft.log().last()
            }
        })
    }
}

impl Model for Bounds {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(if self.moves { 4 } else { 3 })]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if let Some(next) = state.in_flight.front() {
            actions.extend([Action::Deliver, Action::Lose]);
            let may_delay = state.delays < self.delays && matches!(next, Traffic::Message(_));
            return actions.extend(may_delay.then_some(Action::Delay));
        }
        actions.extend((0..state.delayed.len()).map(Action::Release));
        let may_restart = state.restarts < self.restarts;
        for node in state.nodes() {
            let raft = &state.member(node).raft;
            actions.push(Action::Tick { node, is_patient: true });
            // An old disk that passes its node's test while a voter is lost is two failures.
            let is_believable = node != FRAGILE || state.old_disks == 0 || raft.fence().is_up;
            actions.extend(
                (!raft.is_ready() && is_believable).then_some(Action::Tick { node, is_patient: false }),
            );
            actions.extend(may_restart.then_some(Action::Restart(node)));
            if raft.serves() && state.puts < self.puts {
                actions.push(Action::Put(node));
                actions.extend(may_restart.then_some(Action::PutAndCrash(node)));
            }
            if self.moves && raft.is_steady() {
                // Consents only ever hold a step back, so any step may be taken. No leader removes itself.
                let others = state.nodes().filter(|&other| other != node);
                let removals = others.map(|other| Step::Remove { seat: seat(other), failed: true });
                let steps = [Step::AddLearner, Step::Promote, Step::Abandon { stalled: false }];
                actions.extend(steps.into_iter().chain(removals).map(|step| Action::Step(node, step)));
            }
        }
        if state.old_disks < self.old_disks {
            actions.extend([false, true].map(|is_noticed| Action::Restore { is_noticed }));
            actions.extend((state.backup.is_none() && !self.moves).then_some(Action::BackUp));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Deliver | Action::Lose => {
                let traffic = state.in_flight.pop_front()?;
                state.deliver(traffic, action == Action::Lose);
            }
            Action::Delay => {
                state.delayed.extend(state.in_flight.pop_front());
                state.delays += 1;
            }
            Action::Release(at) => {
                let traffic = state.delayed.remove(at);
                state.deliver(traffic, false);
            }
            Action::Tick { node, is_patient } => {
                let is_recovering = !state.member(node).raft.is_ready();
                state.tick(node, state.leader_of(node).filter(|_| !is_recovering), is_patient);
                state.grant_pre_votes(node);
            }
            Action::Put(node) => state.put(node),
            Action::PutAndCrash(node) => {
                state.put(node);
                state.restart(node, before.member(node).disk.clone());
                state.restarts += 1;
            }
            Action::Step(node, step) => {
                let env = state.view(node, None, true);
                let outputs = state.members[usize::from(node - 1)].take_step(&order(), step, &env).ok()?;
                state.with(node, &env, |_| outputs);
            }
            Action::Restart(node) => {
                state.restart(node, before.member(node).disk.clone());
                state.restarts += 1;
            }
            Action::BackUp => state.backup = Some(state.member(FRAGILE).disk.clone()),
            Action::Restore { is_noticed } => {
                let disk = state.backup.take().unwrap_or_else(|| empty_disk(FRAGILE));
                state.restart(FRAGILE, disk);
                state.old_disks += 1;
                if is_noticed {
                    let member = &mut state.members[usize::from(FRAGILE - 1)];
                    member.raft.raise_fence();
                    member.save();
                }
            }
        }
        Some(state)
    }

    fn within_boundary(&self, state: &State) -> bool {
        state.members.iter().all(|member| member.raft.term() <= self.terms)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a term has one leader", |_, state: &State| !state.has_two_leaders),
            Property::always("an index has one committed entry", |_, state: &State| !state.has_two_histories),
            Property::always("a leader holds all that earlier terms committed", |_, state: &State| {
                let rafts = state.members.iter().map(|member| &member.raft);
                let (index, term) = (state.committed.len() as u64, state.committed.last().copied());
                rafts.filter(|raft| raft.leads() && raft.term() >= state.committed_in).all(|raft| {
                    raft.log().base().index > index || raft.log().term_at(index) == Some(term.unwrap_or(0))
                })
            }),
            Property::always("no membership has fewer than three voters", |_, state: &State| {
                state.members.iter().all(|member| member.raft.members().latest().voters.len() >= 3)
            }),
            Property::always("whichever copy is down, the others come to serve", |_, state: &State| {
                let is_member = |node: Node| {
                    state.members.iter().any(|it| it.raft.members().latest().has_voter(ProcessId(node)))
                };
                let has_recovered = |node: Node| state.member(node).raft.is_ready() || !is_member(node);
                // A copy that is recovering is the one failure.
                !state.in_flight.is_empty()
                    || !state.nodes().all(has_recovered)
                    || state.nodes().all(|down| state.can_serve_without(down))
            }),
        ]
    }
}

fn check(bounds: Bounds) {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let checker = bounds.checker().threads(threads).finish_when(HasDiscoveries::Any).spawn_dfs().join();
    println!("{bounds:?}: {} states", checker.unique_state_count());
    if let Some((property, path)) = checker.discoveries().into_iter().next() {
        let steps =
            path.into_vec().into_iter().map(|(state, action)| (action, state.in_flight.front().cloned()));
        steps.for_each(|(action, traffic)| {
            println!("{action:?} {}", traffic.map_or(String::new(), |it| format!("{it:?}")))
        });
        panic!("it is not true that {property}");
    }
}

#[test]
fn elections_keep_every_commit() {
    check(Bounds { terms: 2, ..Bounds::default() });
}

#[test]
fn an_old_disk_costs_no_commit_and_elects_no_second_leader() {
    check(Bounds { terms: 1, old_disks: 1, ..Bounds::default() });
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn a_move_loses_nothing_and_survives_any_one_copy() {
    check(Bounds { terms: 1, moves: true, ..Bounds::default() });
}
