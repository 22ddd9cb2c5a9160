//! A range's copies and the network between them: what may happen next, and what must always hold.

use std::rc::Rc;

use countersign_raft::{Appended, Index, RaftMessage, Term};
use foldhash::fast::RandomState;
use foldhash::{HashMap, HashSet};
use indexmap::IndexSet;

use super::Model;
use super::copies::{Copies, CopyId, DESTINATION, Facts, Input, MessageId, Node, Nodes, SOURCE, Terms};

pub const ONE_LEADER: &str = "a term has one leader";
pub const ONE_HISTORY: &str = "an index has one committed entry";
pub const NOTHING_LOST: &str = "a leader holds all that earlier terms committed";
pub const THREE_VOTERS: &str = "no membership has fewer than three voters";
pub const ELECTABLE: &str = "whichever copy is down, the others can elect a leader";
pub const OUTLASTS_RACK: &str = "the others can elect a leader while both ends of the move are down";
const MOVE_ENDS: &str = "some state has a finished move";

/// The copy that has a backup. Without a move the copies are alike, so this loses no case.
const FRAGILE: Node = 1;
/// The voter that it shuts out.
const SHUT_OUT: Node = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Move {
    #[default]
    None,
    Joint,
    /// The learner is promoted to a fourth voter, as under the first rules.
    Plain,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Bounds {
    pub terms: Term,
    /// Entries besides those that open a term or change the members.
    pub puts: u8,
    pub restarts: u8,
    /// With late messages, the fragile copy returns to any earlier state. Without, any copy loses its disk.
    pub old_disk: bool,
    /// Every request for votes, vote and entry may arrive at any later time, and again. Without this only
    /// acknowledgements are late, and an election or a recovery is one step.
    pub late_messages: bool,
    /// The fragile copy stops cleanly and starts again, on that disk or an empty one. Later the disk of the stop is
    /// restored, and no one notices. Any voter may be silent to either start, and none is lost.
    pub restored_stop: bool,
    /// All the copies, or all but one, stop cleanly at once and start again. Any voter may be silent to each.
    pub whole_stop: bool,
    /// The fragile copy shuts a voter out, later loses all that it has written since, and goes on without that voter.
    /// A leader's own disk may be the last to take an entry.
    pub shut_out: bool,
    pub moves: Move,
    pub outlasts_rack: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    copies: [CopyId; 4],
    /// The number of the set of messages that can still arrive.
    network: u32,
    backup: Option<CopyId>,
    puts: u8,
    restarts: u8,
    had_old_disk: bool,
    had_whole_stop: bool,
    /// The nodes that have recorded a start after the stop, and whether a quorum of approvers have.
    witnesses: Nodes,
    is_stop_spent: bool,
    /// The longest log that any copy has taken for committed.
    committed: Terms,
    /// A bit for each term that has had a leader, and whether one has had two.
    elected: u8,
    has_two_leaders: bool,
}

impl State {
    fn copy(&self, node: Node) -> CopyId {
        self.copies[usize::from(node - 1)]
    }
}

/// The commit index of each term's leader, while it has one.
type Commits = [Option<u8>; 4];

pub struct Group {
    bounds: Bounds,
    copies: Copies,
    /// Each copy as it starts on an empty disk.
    empty: [CopyId; 4],
    networks: IndexSet<Rc<[MessageId]>, RandomState>,
    sendings: HashMap<(u32, MessageId), u32>,
    prunings: HashMap<(u32, Commits), u32>,
    /// The copies that have been tried for elections. The network makes no difference to those.
    electable: HashSet<[CopyId; 4]>,
    has_ended_move: bool,
}

/// The network.
impl Group {
    fn number(&mut self, mut messages: Vec<MessageId>) -> u32 {
        messages.sort_unstable();
        self.networks.insert_full(messages.into()).0 as u32
    }

    /// Whether all that the second message can do, the first can do too.
    fn covers(&self, one: MessageId, other: MessageId) -> bool {
        let (one, other) = (self.copies.message(one), self.copies.message(other));
        (one.from, one.to, one.term) == (other.from, other.to, other.term)
            && match (&one.message, &other.message) {
                (
                    RaftMessage::Appended(Appended { index, .. }),
                    RaftMessage::Appended(Appended { index: less, .. }),
                ) => index >= less,
                (RaftMessage::Append(slice), RaftMessage::Append(less)) => {
                    slice.commit >= less.commit && slice.entries.bytes().starts_with(less.entries.bytes())
                }
                (one, other) => one == other,
            }
    }

    fn send(&mut self, network: u32, message: MessageId) -> u32 {
        if let Some(&known) = self.sendings.get(&(network, message)) {
            return known;
        }
        let mut messages = self.networks[network as usize].to_vec();
        let is_idle =
            matches!(self.copies.message(message).message, RaftMessage::Appended(Appended { index: 0, .. }));
        if !is_idle && !messages.iter().any(|&sent| self.covers(sent, message)) {
            messages.retain(|&sent| !self.covers(message, sent));
            messages.push(message);
        }
        let number = self.number(messages);
        *self.sendings.entry((network, message)).or_insert(number)
    }

    /// Keeps only the logs of present leaders, and the acknowledgements that they have yet to commit.
    fn prune(&mut self, state: &State) -> u32 {
        let mut commits = Commits::default();
        for leader in self.all(state).filter(|facts| facts.leads_with.is_some()) {
            commits[leader.term as usize] = Some(leader.commit.index as u8);
        }
        if let Some(&known) = self.prunings.get(&(state.network, commits)) {
            return known;
        }
        let mut messages = self.networks[state.network as usize].to_vec();
        messages.retain(|&id| {
            let sent = self.copies.message(id);
            commits[sent.term as usize].is_some_and(
                |commit| !matches!(sent.message, RaftMessage::Appended(Appended { index, .. }) if index <= commit.into()),
            )
        });
        let number = self.number(messages);
        *self.prunings.entry((state.network, commits)).or_insert(number)
    }

    /// Who has sent this copy such a message in this term.
    fn senders(&self, state: &State, to: Node, term: Term, is_such: impl Fn(&RaftMessage) -> bool) -> Nodes {
        let sent = self.networks[state.network as usize].iter().map(|&id| self.copies.message(id));
        let such = sent.filter(|sent| (sent.to.node.0, sent.term) == (to, term) && is_such(&sent.message));
        such.map(|sent| sent.from.node.0).filter(|&from| self.listens(state, to, from)).collect()
    }

    fn listens(&self, state: &State, node: Node, from: Node) -> bool {
        !(self.bounds.shut_out && state.backup.is_some() && (node, from) == (FRAGILE, SHUT_OUT))
    }
}

/// What may happen.
impl Group {
    /// Returns the state in which every copy has recovered, and none leads.
    pub fn new(bounds: Bounds) -> (Self, State) {
        let (networks, sendings, prunings, electable) = Default::default();
        let mut copies = Copies::new(!bounds.late_messages);
        let empty = [1, 2, 3, 4].map(|node| copies.empty(node));
        let mut group =
            Self { bounds, copies, empty, networks, sendings, prunings, electable, has_ended_move: false };
        let state = State { copies: empty, network: group.number(Vec::new()), ..State::default() };
        let state = group.nodes().fold(state, |state, node| group.recover(state, node));
        (group, state)
    }

    fn nodes(&self) -> impl Iterator<Item = Node> + Clone + use<> {
        1..=if self.bounds.moves == Move::None { 3 } else { DESTINATION }
    }

    fn others(&self, node: Node) -> impl Iterator<Item = Node> + Clone + use<> {
        self.nodes().filter(move |&other| other != node)
    }

    fn facts(&self, state: &State, node: Node) -> &Facts {
        self.copies.facts(state.copy(node))
    }

    fn all(&self, state: &State) -> impl Iterator<Item = &Facts> + Clone {
        self.nodes().map(|node| self.facts(state, node))
    }

    /// Puts a copy in another state, and takes note of what it has come to.
    fn replace(&mut self, mut state: State, node: Node, copy: CopyId) -> State {
        let (before, after) = (self.facts(&state, node), self.copies.facts(copy));
        if after.leads_with.is_some() && (before.leads_with.is_none() || before.term != after.term) {
            state.has_two_leaders |= state.elected & 1 << after.term != 0;
            state.elected |= 1 << after.term;
        }
        for at in 0..after.commit.index as usize {
            if state.committed[at] == 0 {
                state.committed[at] = after.terms[at];
            }
        }
        if let Some(log) = after.leads_with {
            state.network = self.send(state.network, log);
        }
        state.copies[usize::from(node - 1)] = copy;
        state
    }

    /// Adds the states that an input to one copy can lead to.
    fn give(&mut self, state: &State, node: Node, input: Input, next: &mut Vec<State>) {
        for &(copy, sent) in self.copies.outcomes(state.copy(node), input).iter() {
            let mut state = if copy == state.copy(node) { *state } else { self.replace(*state, node, copy) };
            state.network = sent.map_or(state.network, |sent| self.send(state.network, sent));
            next.push(state);
        }
    }

    /// For an input with one outcome. What the copy sends is returned, and does not enter the network.
    fn call(&mut self, state: &mut State, node: Node, input: Input) -> Option<MessageId> {
        let (copy, sent) = self.copies.outcomes(state.copy(node), input)[0];
        *state = self.replace(*state, node, copy);
        sent
    }

    /// A nonce makes an answer describe some moment since the asker started, so it may as well arrive at once.
    fn ask(&mut self, state: &State, node: Node, other: Node, question: Input, next: &mut Vec<State>) {
        let answer = self.copies.outcomes(state.copy(other), question)[0].1.expect("every copy answers");
        self.give(state, node, Input::Receive(answer), next);
    }

    /// A whole recovery, in which every copy answers. The first of the best logs is fetched first.
    fn recover(&mut self, mut state: State, node: Node) -> State {
        let mut sources: Vec<_> = self.others(node).collect();
        sources.sort_by_key(|&other| std::cmp::Reverse(self.facts(&state, other).last));
        let questions =
            self.others(node).cycle().take(2 * sources.len()).map(|other| (other, Input::AskStatus));
        for (other, question) in questions.chain(sources.iter().map(|&other| (other, Input::Fetch))) {
            if !self.facts(&state, node).is_ready {
                let mut next = Vec::new();
                self.ask(&state, node, other, question, &mut next);
                let progress = |state: &State| (self.facts(state, node).last, self.facts(state, node).commit);
                state = next.into_iter().max_by_key(progress).expect("an answer has an outcome");
            }
        }
        assert!(self.facts(&state, node).is_ready, "a copy recovers when every other answers");
        state
    }

    /// A whole election, in a term that is new to these voters. `None` unless all of them vote, and that wins it.
    fn elect(&mut self, mut state: State, node: Node, voters: Nodes, last_term: Term) -> Option<State> {
        let term = voters.iter().chain([node]).map(|voter| self.facts(&state, voter).term).max()?;
        let are_linked = |voter| self.listens(&state, node, voter) && self.listens(&state, voter, node);
        let is_asked =
            voters.iter().all(|voter| self.facts(&state, node).voters.has(voter) && are_linked(voter));
        (is_asked && term < last_term).then_some(())?;
        self.call(&mut state, node, Input::LearnTerm(term));
        let request = self.call(&mut state, node, Input::Stand)?;
        for voter in voters.iter() {
            self.call(&mut state, voter, Input::Receive(request))?;
        }
        self.call(&mut state, node, Input::Votes(term + 1, voters));
        self.facts(&state, node).leads_with.map(|_| state)
    }

    fn electorates(&self, node: Node, down: Nodes) -> impl Iterator<Item = Nodes> + use<> {
        let others: Nodes = self.others(node).filter(|&other| !down.has(other)).collect();
        (1..=others.0).filter(move |set| set & !others.0 == 0).map(Nodes)
    }

    fn receive(&mut self, state: &State, node: Node, next: &mut Vec<State>) {
        for &id in self.networks[state.network as usize].clone().iter() {
            let sent = self.copies.message(id);
            if sent.to == sent.from && sent.from.node.0 != node && self.listens(state, node, sent.from.node.0)
            {
                self.give(state, node, Input::Receive(id), next);
            }
        }
    }

    /// All that makes a leader or lengthens its log, and all that it commits.
    fn lead(&mut self, state: &State, node: Node, next: &mut Vec<State>) {
        let (Facts { last, commit, is_ready, leads_with, .. }, first) =
            (*self.facts(state, node), next.len());
        if !self.bounds.late_messages {
            let terms = self.bounds.terms;
            next.extend(
                self.electorates(node, Nodes(0)).filter_map(|voters| self.elect(*state, node, voters, terms)),
            );
        }
        for term in 1..=self.bounds.terms {
            let voters = self.senders(state, node, term, |it| matches!(it, RaftMessage::Vote { .. }));
            if voters != Nodes(0) {
                self.give(state, node, Input::Votes(term, voters), next);
            }
        }
        if state.puts < self.bounds.puts {
            let put = if self.bounds.shut_out { Input::PutUnsynced } else { Input::Put };
            self.give(&State { puts: state.puts + 1, ..*state }, node, put, next);
        }
        if self.bounds.moves != Move::None && leads_with.is_some() {
            let (is_joint, learner_consents) =
                (self.bounds.moves == Move::Joint, self.facts(state, DESTINATION).is_learner);
            self.give(state, node, Input::Step { is_joint, learner_consents }, next);
        }
        // A leader sends an entry while its own disk takes it, and may die in between.
        for at in first..next.len() {
            let facts = self.facts(state, node);
            if self.may_restart(state, node) && self.facts(&next[at], node).term == facts.term {
                let mut crashed = State { restarts: state.restarts + 1, ..next[at] };
                crashed.copies[usize::from(node - 1)] = state.copy(node);
                self.call(&mut crashed, node, Input::Restart);
                next.push(crashed);
            }
        }
        self.give(state, node, Input::Sync, next);
        if self.bounds.late_messages && is_ready {
            self.give(state, node, Input::Stand, next);
        }
        for term in (1..=self.bounds.terms).filter(|_| leads_with.is_some()) {
            for index in commit.index + 1..=last.index {
                let reaches = |it: &_| matches!(*it, RaftMessage::Appended(Appended { index: held, .. }) if held >= index);
                let senders = self.senders(state, node, term, reaches);
                self.give(state, node, Input::Acknowledgements(term, index, senders), next);
            }
        }
    }

    fn catch_up(&mut self, state: &State, node: Node, next: &mut Vec<State>) {
        let Facts { is_ready, wants_image, commit, .. } = *self.facts(state, node);
        for other in self.others(node) {
            if !is_ready {
                self.ask(state, node, other, Input::AskStatus, next);
                self.ask(state, node, other, Input::Fetch, next);
            }
            if wants_image {
                self.give(state, node, Input::TakeCommitted(state.copy(other)), next);
                let mut state = *state;
                self.call(&mut state, other, Input::LearnCommit(commit));
                self.give(&state, node, Input::TakeImage(state.copy(other)), next);
            }
        }
        if !is_ready {
            self.give(state, node, Input::StopWaiting, next);
        }
    }

    /// `tests/starts.rs` of the types shows that a witness which has recorded a start vouches for no earlier stop.
    /// Any two quorums of approvers share an honest one, so the same goes for them.
    fn stop_and_restore(&mut self, state: &State, next: &mut Vec<State>) {
        let is_unknown = self.facts(state, FRAGILE).is_unknown;
        let mut start =
            |copy, has_stopped| self.copies.outcomes(copy, Input::StartUnknown { has_stopped })[0].0;
        match state.backup {
            _ if state.had_old_disk => {}
            // With a move there would be too many states, so the stop comes before the first election.
            None if self.bounds.moves != Move::None && state.elected != 0 => {}
            None => {
                let [stopped, emptied] =
                    [start(state.copy(FRAGILE), true), start(self.empty[usize::from(FRAGILE - 1)], false)];
                let state = State { backup: Some(stopped), ..*state };
                next.extend([stopped, emptied].map(|copy| self.replace(state, FRAGILE, copy)));
            }
            Some(_) if self.bounds.moves != Move::None && is_unknown => {}
            Some(disk) => {
                next.push(self.replace(State { backup: None, had_old_disk: true, ..*state }, FRAGILE, disk))
            }
        }
        if !is_unknown {
            return;
        }
        let vouching = if state.is_stop_spent { Nodes(0) } else { Nodes(!state.witnesses.0) };
        for silent in self.others(FRAGILE).map(|node| Nodes::from_iter([node])).chain([Nodes(0)]) {
            let announced = State { is_stop_spent: true, witnesses: Nodes(0), ..*state };
            self.give(&announced, FRAGILE, Input::Introduce { unaware: Nodes(0), vouching, silent }, next);
        }
        // Once the disk has been restored, it no longer matters who records the start.
        for witnesses in self.electorates(FRAGILE, Nodes(0)).chain([Nodes(0)]).filter(|_| !state.had_old_disk)
        {
            let input =
                Input::Introduce { unaware: Nodes(!witnesses.0), vouching: Nodes(0), silent: Nodes(0) };
            self.give(&State { witnesses, ..*state }, FRAGILE, input, next);
        }
    }

    /// With a restored stop as well, the fragile copy's own stops and starts are left to that.
    fn stop_all(&mut self, state: &State, next: &mut Vec<State>) {
        let nodes = self.nodes().skip(usize::from(self.bounds.restored_stop));
        for spared in nodes.clone().chain([0]).filter(|_| !state.had_whole_stop) {
            let mut state = State { had_whole_stop: true, ..*state };
            for node in nodes.clone().filter(|&node| node != spared) {
                self.call(&mut state, node, Input::StartUnknown { has_stopped: true });
            }
            next.push(state);
        }
        for node in nodes {
            for silent in self.others(node).map(|node| Nodes::from_iter([node])).chain([Nodes(0)]) {
                if self.facts(state, node).is_unknown {
                    self.give(
                        state,
                        node,
                        Input::Introduce { unaware: Nodes(0), vouching: Nodes(!0), silent },
                        next,
                    );
                }
            }
        }
    }

    /// The disk goes back to its record of shutting the voter out, which is a proof against that voter alone.
    fn shut_out_and_forget(&mut self, state: &State, next: &mut Vec<State>) {
        if let Some(disk) = state.backup {
            next.push(self.replace(State { backup: None, had_old_disk: true, ..*state }, FRAGILE, disk));
        } else if !state.had_old_disk {
            let disk =
                self.copies.outcomes(state.copy(FRAGILE), Input::StartUnknown { has_stopped: true })[0].0;
            next.push(State { backup: Some(disk), ..*state });
        } else if self.facts(state, FRAGILE).is_unknown {
            for silent in [Nodes::from_iter([SHUT_OUT]), Nodes(0)] {
                self.give(
                    state,
                    FRAGILE,
                    Input::Introduce { unaware: Nodes(0), vouching: Nodes(!0), silent },
                    next,
                );
            }
        }
    }

    /// Witnesses would know of a start that came after the shutting out.
    fn may_restart(&self, state: &State, node: Node) -> bool {
        state.restarts < self.bounds.restarts && !(self.bounds.shut_out && node == FRAGILE)
    }

    fn fail(&mut self, state: &State, node: Node, next: &mut Vec<State>) {
        if self.may_restart(state, node) {
            self.give(&State { restarts: state.restarts + 1, ..*state }, node, Input::Restart, next);
        }
        if !self.bounds.old_disk || state.had_old_disk || (self.bounds.late_messages && node != FRAGILE) {
            return;
        }
        let disk = state.backup.unwrap_or(self.empty[usize::from(node - 1)]);
        let restored = self.replace(State { backup: None, had_old_disk: true, ..*state }, node, disk);
        if !self.bounds.late_messages {
            return next.push(self.recover(restored, node));
        }
        self.give(&restored, node, Input::TurnOld, next);
        if state.backup.is_none() {
            next.push(State {
                backup: Some(self.copies.outcomes(state.copy(node), Input::Restart)[0].0),
                ..*state
            });
        }
    }

    fn can_elect(&mut self, state: &State, down: Nodes) -> bool {
        let mut candidates = self.nodes().filter(|&node| !down.has(node));
        candidates.any(|node| {
            self.electorates(node, down).any(|voters| self.elect(*state, node, voters, Term::MAX).is_some())
        })
    }
}

impl Model for Group {
    type State = State;

    fn successors(&mut self, state: &State, next: &mut Vec<State>) {
        // With a move, nothing else happens while a copy that has just started asks the others.
        let is_asking = |&node: &Node| {
            let has_restarted = self.bounds.restarts > 0 && self.copies.raft(state.copy(node)).is_asking();
            self.bounds.moves != Move::None && (has_restarted || self.facts(state, node).is_unknown)
        };
        let asker = self.nodes().find(is_asking);
        if let Some(node) = asker {
            self.catch_up(state, node, next);
        }
        for node in self.nodes().filter(|_| asker.is_none()) {
            self.receive(state, node, next);
            self.lead(state, node, next);
            self.catch_up(state, node, next);
            self.fail(state, node, next);
        }
        if self.bounds.restored_stop {
            self.stop_and_restore(state, next);
        }
        if self.bounds.whole_stop {
            self.stop_all(state, next);
        }
        if self.bounds.shut_out {
            self.shut_out_and_forget(state, next);
        }
        next.retain(|next| self.all(next).all(|facts| facts.term <= self.bounds.terms));
        if !self.bounds.late_messages {
            next.iter_mut().for_each(|state| state.network = self.prune(state));
        }
        next.retain(|next| next != state);
        // A state that has only gained a message can do all that this one can, and so stands in for it.
        if let Some(&richer) = next.iter().find(|next| State { network: state.network, ..**next } == *state) {
            *next = vec![richer];
        }
    }

    fn check(&mut self, state: &State) -> Result<(), &'static str> {
        let require = |holds: bool, property| if holds { Ok(()) } else { Err(property) };
        let committed = state.committed.iter().take_while(|&&term| term != 0).count();
        let term = state.committed.iter().copied().max().unwrap_or(0).into();
        let agrees = |facts: &Facts, through: Index| {
            let known = facts.base.saturating_sub(1).min(through) as usize..through as usize;
            facts.terms[known.clone()] == state.committed[known]
        };
        self.has_ended_move |= self.nodes().any(|node| self.facts(state, node).has_ended_move);
        require(!state.has_two_leaders, ONE_LEADER)?;
        for facts in self.all(state) {
            let is_current_leader = facts.leads_with.is_some() && facts.term >= term;
            require(!is_current_leader || agrees(facts, committed as Index), NOTHING_LOST)?;
            require(agrees(facts, facts.commit.index), ONE_HISTORY)?;
            require(facts.voters.iter().count() >= 3, THREE_VOTERS)?;
        }
        // A copy that is recovering is the range's one failure, and so is one that is shut out.
        if self.all(state).any(|facts| !facts.is_ready || facts.wants_image)
            || !self.listens(state, FRAGILE, SHUT_OUT)
            || !self.electable.insert(state.copies)
        {
            return Ok(());
        }
        require(self.nodes().all(|down| self.can_elect(state, Nodes::from_iter([down]))), ELECTABLE)?;
        // Another voter is set aside only once it has died, which makes the rack a second failure.
        let is_first_failure = self.all(state).all(|facts| !facts.has_named_another);
        let is_required = self.bounds.outlasts_rack && is_first_failure;
        require(!is_required || self.can_elect(state, Nodes::from_iter([SOURCE, DESTINATION])), OUTLASTS_RACK)
    }

    fn check_reach(&self) -> Result<(), &'static str> {
        if self.bounds.moves == Move::None || self.has_ended_move { Ok(()) } else { Err(MOVE_ENDS) }
    }

    fn describe(&self, state: &State) -> String {
        let describe = |node| {
            let (raft, terms) = (self.copies.raft(state.copy(node)), self.facts(state, node).terms);
            format!("    n{node}@{} {} {terms:?}\n", raft.term(), crate::describe::copy(raft, None))
        };
        self.nodes().map(describe).collect()
    }
}
