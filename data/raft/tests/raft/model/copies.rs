//! Single copies. Each distinct state of one is numbered, and the real code is run once for each input to it.
//!
//! A copy is *rested* after every input: it forgets what only decides when it sends, and to whom. That is whom it
//! follows, when it means to stand, and what it knows of its followers as leader. No behaviour is lost, since the
//! model lets a copy stand at any time, send any part of its log, and receive any acknowledgement again.

use std::rc::Rc;

use countersign_raft::{
    Appended, Data, Entry, Environment, Index, Output, Position, Raft, RaftMessage, Slice, Term, Timer, Trust,
};
use countersign_types::order::{Seat, Shape, Step, Voters};
use countersign_types::{Millis, ProcessId, RangeId, Version};
use foldhash::HashMap;
use foldhash::fast::RandomState;
use indexmap::IndexSet;

use crate::member::{Disk, Envelope, Member, decode_change, first_shape, move_order, seat};

pub type Node = u16;
pub type CopyId = u32;
pub type MessageId = u32;

/// The move replaces the first of these with the second.
pub const SOURCE: Node = 3;
pub const DESTINATION: Node = 4;

/// The term of each entry of a log, or 0 where there is none.
pub type Terms = [u8; 8];

/// Some of the nodes, a bit for each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Nodes(pub u8);

impl Nodes {
    pub fn has(self, node: Node) -> bool {
        self.0 & (1 << (node - 1)) != 0
    }

    pub fn iter(self) -> impl Iterator<Item = Node> {
        (1..=DESTINATION).filter(move |&node| self.has(node))
    }
}

impl FromIterator<Node> for Nodes {
    fn from_iter<I: IntoIterator<Item = Node>>(nodes: I) -> Self {
        Self(nodes.into_iter().fold(0, |set, node| set | 1 << (node - 1)))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Input {
    /// It starts the next term. Pre-votes only ever hold that back, so it is given them all.
    Stand,
    LearnTerm(Term),
    /// If the message holds entries, any run of them may arrive instead.
    Receive(MessageId),
    /// Each of these votes or acknowledgements arrives twice.
    Votes(Term, Nodes),
    Acknowledgements(Term, Index, Nodes),
    Put,
    /// The same, but the leader's own disk has yet to take the entry, until `Sync` or its next promise.
    PutUnsynced,
    Sync,
    /// Any step that the rules allow. Consents only ever hold one back, so only the learner's is asked for.
    Step {
        is_joint: bool,
        learner_consents: bool,
    },
    /// A recovering copy's questions.
    AskStatus,
    Fetch,
    LearnCommit(Position),
    TakeImage(CopyId),
    /// In place of that, any run of the entries that the source has committed.
    TakeCommitted(CopyId),
    /// A recovering copy goes on without those who have not answered, on operators' word.
    StopWaiting,
    Restart,
    /// It starts on what its disk holds, which may end in a clean stop. No one has recorded the start yet.
    StartUnknown {
        has_stopped: bool,
    },
    /// Such a copy learns who has, and who vouches for its stop, and finds some voters silent.
    Introduce {
        unaware: Nodes,
        vouching: Nodes,
        silent: Nodes,
    },
    /// The disk that it has started from is an old one.
    TurnOld,
}

/// What a copy becomes, and what it sends.
pub type Outcome = (CopyId, Option<MessageId>);

/// Time stands still and every timer is due, so the model decides when a copy acts.
#[derive(Default)]
struct View {
    is_deaf: bool,
    others_are_lost: bool,
    unaware: Nodes,
    vouching: Nodes,
    silent: Nodes,
}

impl Environment for View {
    fn now(&self) -> Millis {
        0
    }

    fn random(&self) -> u64 {
        0
    }

    fn hears(&self, node: ProcessId) -> bool {
        !self.is_deaf && !self.silent.has(node.0)
    }

    /// This model leaves out the guards against a liar, and so the commits and terms that a copy learns from their
    /// messages. `whole` searches their code, `verify/sim/tests/liar` their rules, and `liar` runs them at random.
    fn is_out(&self, _: ProcessId) -> bool {
        true
    }

    fn knows_of_start(&self, node: ProcessId) -> bool {
        !self.unaware.has(node.0)
    }

    fn trust(&self, _: RangeId, _: &[Seat], witnesses: &[Seat]) -> Trust {
        match witnesses.iter().any(|seat| self.vouching.has(seat.node.0)) {
            true => Trust::Proved,
            false if self.others_are_lost => Trust::Decided,
            false => Trust::Never,
        }
    }

    fn recorded_voters(&self, _: RangeId) -> Option<(Version, Voters)> {
        None
    }

    /// Giving up on catching up is the same as a restart. A leader divides by the time between notices.
    fn timeout(&self, timer: Timer) -> Millis {
        Millis::from(matches!(timer, Timer::CatchUp | Timer::Notice))
    }
}

const CALM: &View =
    &View { is_deaf: false, others_are_lost: false, unaware: Nodes(0), vouching: Nodes(0), silent: Nodes(0) };
const UNKNOWN: &View = &View { unaware: Nodes(!0), ..*CALM };

/// One state of one copy.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Local {
    member: Member,
    /// What a restart would find, if that is less than has been written.
    synced: Option<Disk>,
    wants_image: bool,
    /// Such a disk is the range's one failure, so no voter is lost until the copy has recovered. If its node
    /// notices, it refuses operators' word as well.
    is_old: bool,
    /// It is asking, and its start is on no record.
    is_unknown: bool,
    /// It had recovered before that start, and its disk has all that it promised.
    is_provable: bool,
}

impl Local {
    fn call(&mut self, env: &View, call: impl FnOnce(&mut Raft<Shape>, &mut Vec<Output>)) -> Vec<Envelope> {
        let outputs = self.member.drive(env, call);
        self.carry_out(outputs)
    }

    fn tick(&mut self, env: &View) -> Vec<Envelope> {
        let env = if self.is_unknown { UNKNOWN } else { env };
        self.call(env, |raft, out| raft.tick(env, out))
    }

    fn receive(&mut self, from: Node, term: Term, message: RaftMessage) -> Vec<Envelope> {
        let envelope = Envelope { from: seat(from), to: self.member.raft.me(), term, message };
        let outputs = self.member.receive(envelope, if self.is_unknown { UNKNOWN } else { CALM });
        self.carry_out(outputs)
    }

    fn receive_twice(&mut self, senders: Nodes, term: Term, message: RaftMessage) -> Vec<Envelope> {
        let senders = senders.iter().flat_map(|node| [node, node]);
        senders.flat_map(|node| self.receive(node, term, message.clone())).collect()
    }

    fn restart(&mut self) {
        let disk = self.synced.take().unwrap_or_else(|| self.member.disk.clone());
        (self.member, self.wants_image) = (Member::start(self.member.raft.me(), disk), false);
    }

    /// Returns the messages for other copies.
    fn carry_out(&mut self, outputs: Vec<Output>) -> Vec<Envelope> {
        let (from, mut sent) = (self.member.raft.me(), Vec::new());
        for output in outputs {
            self.synced
                .take_if(|_| matches!(output, Output::Sync(..) | Output::Send { after_sync: true, .. }));
            match output {
                Output::Deposit(..) => unreachable!("its environment wants none"),
                Output::Sync(term, link) => {
                    sent.extend(self.call(CALM, |raft, out| raft.synced(term, link, CALM, out)))
                }
                Output::Send { to, term, message, .. } => sent.push(Envelope { from, to, term, message }),
                Output::FetchImage(_) => self.wants_image = true,
                Output::Shun(other) => panic!("the honest copy {} is shunned", other.0),
                Output::Altered(_) => unreachable!("the model alters no entry"),
                Output::Parted(_) | Output::Shortened => {}
                Output::AtOdds(_) | Output::DroppedPassed => panic!("honest copies have different histories"),
                Output::Probe(_)
                | Output::Unanswered(_)
                | Output::Suspect(_)
                | Output::Progress
                | Output::RecoveredAlone
                | Output::Save => {}
            }
        }
        sent
    }

    /// A learner applies only what two voters have passed, and this model carries no word of that. So they vouch for all
    /// that it has heard to be committed, short of the step that seats it, which would add half as many states again.
    fn hear_witnesses(&mut self) {
        let raft = &self.member.raft;
        let is_no_voter = |&index: &Index| !raft.members().as_of(index).voters.contains(&raft.me());
        let heard = (raft.commit().index..=raft.heard_commit()).take_while(is_no_voter).skip(1).last();
        let Some(link) = heard.and_then(|index| raft.log().link_at(index)) else { return };
        for &voter in raft.members().committed().voters.clone().iter() {
            self.call(CALM, |raft, out| raft.witness(voter, link, CALM, out));
        }
    }

    /// Returns what it sends, if it leads, to a follower that has nothing.
    fn rest(&mut self, has_lone_candidates: bool) -> Option<Envelope> {
        self.member.disk.forget_commit();
        let raft = &self.member.raft;
        let (term, last) = (raft.term(), raft.log().last().index);
        self.is_old &= !raft.is_ready();
        if raft.leads() {
            let rejections = (1..=DESTINATION).flat_map(|node| (0..=last).map(move |after| (node, after)));
            let reject = |(node, after)| self.receive(node, term, RaftMessage::Rejected { after, hint: 0 });
            return rejections.flat_map(reject).last();
        }
        if let Some(leader) = raft.following(CALM) {
            // With no rival to refuse, it makes no difference whether the copy voted for its leader.
            let request =
                RaftMessage::RequestVote { last: Position { term, index: Index::MAX }, pre_vote: false };
            self.receive(
                leader.node.0,
                term,
                if has_lone_candidates { request } else { RaftMessage::Resign },
            );
        }
        if self.member.raft.is_ready() && !self.member.raft.is_candidate() {
            self.tick(&View { is_deaf: true, ..*CALM });
        }
        None
    }
}

/// What the model needs to know of a copy.
#[derive(Clone, Copy, Debug)]
pub struct Facts {
    pub term: Term,
    pub terms: Terms,
    pub base: Index,
    pub last: Position,
    pub commit: Position,
    pub voters: Nodes,
    /// Whether an entry of its log is about the removal of a voter that is no end of the move.
    pub has_named_another: bool,
    pub is_ready: bool,
    pub is_unknown: bool,
    pub is_learner: bool,
    /// It has committed a membership in which the destination has taken the place of the source.
    pub has_ended_move: bool,
    pub wants_image: bool,
    /// Its whole log as a message, if it leads.
    pub leads_with: Option<MessageId>,
}

#[derive(Default)]
pub struct Copies {
    /// No term has two candidates.
    has_lone_candidates: bool,
    states: IndexSet<Local, RandomState>,
    facts: Vec<Facts>,
    messages: IndexSet<Envelope, RandomState>,
    outcomes: HashMap<(CopyId, Input), Rc<[Outcome]>>,
}

impl Copies {
    pub fn new(has_lone_candidates: bool) -> Self {
        Self { has_lone_candidates, ..Self::default() }
    }

    pub fn facts(&self, id: CopyId) -> &Facts {
        &self.facts[id as usize]
    }

    pub fn message(&self, id: MessageId) -> &Envelope {
        &self.messages[id as usize]
    }

    pub fn raft(&self, id: CopyId) -> &Raft<Shape> {
        &self.states[id as usize].member.raft
    }

    /// A copy that has started on an empty disk. The destination is as if it had taken an image of that.
    pub fn empty(&mut self, node: Node) -> CopyId {
        let member = Member::start(seat(node), Disk::empty(first_shape(3), Data::Whole));
        let mut copy = Local {
            member,
            synced: None,
            wants_image: false,
            is_old: false,
            is_unknown: false,
            is_provable: false,
        };
        copy.tick(CALM);
        self.number(copy)
    }

    pub fn outcomes(&mut self, id: CopyId, input: Input) -> Rc<[Outcome]> {
        if let Some(known) = self.outcomes.get(&(id, input)) {
            return known.clone();
        }
        let mut outcomes = Vec::new();
        for (copy, sent) in self.run(&self.states[id as usize], input) {
            let sent = sent.into_iter().find_map(essence).map(|envelope| self.number_message(envelope));
            outcomes.push((self.number(copy), sent));
        }
        outcomes.sort_unstable();
        outcomes.dedup();
        self.outcomes.entry((id, input)).or_insert(outcomes.into()).clone()
    }

    fn run(&self, before: &Local, input: Input) -> Vec<(Local, Vec<Envelope>)> {
        let (mut copy, raft) = (before.clone(), &before.member.raft);
        let (me, term) = (raft.me().node.0, raft.term());
        let other = me % DESTINATION + 1;
        let sent = match input {
            Input::Stand => {
                copy.call(CALM, |raft, out| raft.resign(CALM, out));
                copy.tick(CALM);
                copy.receive_twice(Nodes(!0), term, RaftMessage::Vote { pre_vote: true })
            }
            Input::LearnTerm(term) => copy.receive(other, term, RaftMessage::StaleTerm),
            Input::Receive(id) => {
                let Envelope { from, term, message, .. } = self.message(id);
                let receive = |message| {
                    let mut copy = before.clone();
                    let sent = copy.receive(from.node.0, *term, message);
                    (copy, sent)
                };
                return parts_of(message).into_iter().map(receive).collect();
            }
            Input::Votes(term, voters) => {
                copy.receive_twice(voters, term, RaftMessage::Vote { pre_vote: false })
            }
            Input::Acknowledgements(term, index, senders) => {
                let hash = raft.log().hash_at(index).unwrap_or_default();
                copy.receive_twice(
                    senders,
                    term,
                    RaftMessage::Appended(Appended { index, hash, ..Appended::default() }),
                )
            }
            Input::Put if raft.serves() => copy.call(CALM, |raft, _| _ = raft.propose(b"x")),
            Input::PutUnsynced if raft.serves() => {
                copy.synced.get_or_insert_with(|| before.member.disk.clone());
                copy.member.drive(CALM, |raft, _| _ = raft.propose(b"x"));
                Vec::new()
            }
            Input::Sync if raft.leads() && copy.synced.take().is_some() => {
                copy.call(CALM, |raft, out| raft.synced(term, raft.log().last_link(), CALM, out))
            }
            Input::Step { is_joint, learner_consents } if raft.is_steady() => {
                let take = |step| {
                    let mut copy = before.clone();
                    let outputs =
                        copy.member.take_step(&move_order(0, SOURCE, DESTINATION), step, CALM).ok()?;
                    let sent = copy.carry_out(outputs);
                    Some((copy, sent))
                };
                return steps(raft, is_joint, learner_consents).into_iter().filter_map(take).collect();
            }
            Input::AskStatus => copy.receive(other, 0, RaftMessage::AskStatus { nonce: 0 }),
            Input::Fetch => copy.receive(other, 0, RaftMessage::Fetch { after: 0 }),
            Input::LearnCommit(position) => {
                copy.call(CALM, |raft, out| raft.learn_commit(position, CALM, out))
            }
            Input::TakeImage(source) => {
                let mut source = self.states[source as usize].member.clone();
                copy.wants_image = false;
                let outputs = copy.member.take_image(source.give_image(raft.commit(), CALM).0, CALM);
                copy.carry_out(outputs)
            }
            Input::TakeCommitted(source) => {
                let source = self.raft(source);
                let take = |slice| {
                    let mut copy = Local { wants_image: false, ..before.clone() };
                    let outputs = copy.member.take_committed((source.me(), source.term()), &slice, CALM);
                    let sent = copy.carry_out(outputs);
                    (copy, sent)
                };
                return runs_of(
                    &source.log().slice(0, source.commit().index, usize::MAX, source.commit().index).0,
                )
                .map(take)
                .collect();
            }
            Input::StopWaiting if !copy.is_old && !copy.is_unknown => {
                copy.tick(&View { others_are_lost: true, silent: Nodes(!0), ..*CALM })
            }
            Input::Restart => {
                copy.restart();
                copy.tick(CALM)
            }
            Input::StartUnknown { has_stopped } => {
                copy.restart();
                (copy.is_unknown, copy.is_provable) =
                    (true, has_stopped && (raft.is_ready() || copy.is_provable));
                copy.tick(UNKNOWN)
            }
            Input::Introduce { unaware, vouching, silent } => {
                copy.is_unknown = false;
                let vouching = if std::mem::take(&mut copy.is_provable) { vouching } else { Nodes(0) };
                let sent = copy.tick(&View { unaware, vouching, silent, ..*CALM });
                if copy.member.raft.is_asking() {
                    return Vec::new();
                }
                sent
            }
            Input::TurnOld => {
                copy.is_old = true;
                copy.tick(CALM)
            }
            Input::Put | Input::PutUnsynced | Input::Sync | Input::Step { .. } | Input::StopWaiting => {
                return Vec::new();
            }
        };
        vec![(copy, sent)]
    }

    fn number_message(&mut self, envelope: Envelope) -> MessageId {
        self.messages.insert_full(envelope).0 as MessageId
    }

    fn number(&mut self, mut copy: Local) -> CopyId {
        copy.hear_witnesses();
        let whole_log = copy.rest(self.has_lone_candidates);
        copy.member.raft.forget_accounts();
        if let Some(known) = self.states.get_index_of(&copy) {
            return known as CopyId;
        }
        let raft = &copy.member.raft;
        let (log, shape, committed) = (raft.log(), raft.members().latest(), raft.members().committed());
        let voters: Nodes = shape.voters.iter().map(|seat| seat.node.0).collect();
        let leads_with =
            whole_log.map(|envelope| self.number_message(Envelope { to: envelope.from, ..envelope }));
        self.facts.push(Facts {
            term: raft.term(),
            terms: std::array::from_fn(|at| log.term_at(at as Index + 1).unwrap_or(0) as u8),
            base: log.base().index,
            last: log.last(),
            commit: raft.commit(),
            voters,
            has_named_another: log.entries_after(0).any(|entry| names_another(entry.payload)),
            is_ready: raft.is_ready(),
            is_unknown: copy.is_unknown,
            is_learner: committed.learner == Some(raft.me()),
            has_ended_move: [1, 2, DESTINATION].map(seat).iter().all(|it| committed.voters.contains(it))
                && committed.voters.len() == 3,
            wants_image: copy.wants_image,
            leads_with,
        });
        self.states.insert_full(copy).0 as CopyId
    }
}

/// The steps to try. A leader hands over rather than remove itself.
fn steps(raft: &Raft<Shape>, is_joint: bool, learner_consents: bool) -> Vec<Step> {
    let (shape, me) = (raft.members().latest(), raft.me());
    let mut steps = vec![Step::AddLearner, Step::Abandon { stalled: false }];
    let others = (1..=DESTINATION).map(seat).filter(|&other| other != me);
    steps.extend(others.map(|seat| Step::Remove { seat, failed: true }));
    // Voters 1 and 2 are alike, so one change of mind about who leaves stands for all.
    let joins = [SOURCE, 1].map(seat).into_iter();
    let joins = joins.filter(|&leaving| shape.joint.is_none_or(|joint| joint.leaving != leaving));
    match shape.version {
        1 if !learner_consents => {}
        1 if !is_joint => steps.push(Step::Promote),
        1 | 2 if is_joint => steps.extend(joins.map(|leaving| Step::Join { leaving })),
        _ => {}
    }
    steps
}

fn names_another(payload: &[u8]) -> bool {
    let step = decode_change(payload).map(|(_, step)| step);
    matches!(step, Some(Step::Join { leaving: seat } | Step::Remove { seat, .. }) if seat.node.0 < SOURCE)
}

/// The message without what only paces a leader, if the model keeps its kind. One for all is addressed to its sender.
fn essence(Envelope { from, to, term, message }: Envelope) -> Option<Envelope> {
    let (to, message) = match message {
        RaftMessage::Appended(Appended { index, .. }) => {
            (to, RaftMessage::Appended(Appended { index, ..Appended::default() }))
        }
        RaftMessage::Vote { pre_vote: false } => (to, message),
        RaftMessage::RequestVote { pre_vote: false, .. }
        | RaftMessage::Status { .. }
        | RaftMessage::Fetched { .. } => (from, message),
        _ => return None,
    };
    Some(Envelope { from, to, term, message })
}

/// The messages that could have been sent in place of this one.
fn parts_of(message: &RaftMessage) -> Vec<RaftMessage> {
    match message {
        RaftMessage::Append(slice) => runs_of(slice).map(RaftMessage::Append).collect(),
        RaftMessage::Fetched { slice, last } => {
            runs_of(slice).map(|slice| RaftMessage::Fetched { slice, last: *last }).collect()
        }
        other => vec![other.clone()],
    }
}

fn runs_of(slice: &Slice) -> impl Iterator<Item = Slice> {
    let entries: Vec<Entry> = slice.entries.iter().collect();
    let count = entries.len();
    (0..=count).flat_map(move |start| (start..=count).map(move |end| (start, end))).map(
        move |(start, end)| {
            let term = entries[..start].last().map_or(slice.after.term, |entry| entry.term);
            Slice {
                after: Position { term, index: slice.after.index + start as Index },
                entries: entries[start..end].to_vec().into(),
                commit: slice.commit,
                held: 0,
                oldest: slice.oldest && start == 0,
            }
        },
    )
}
