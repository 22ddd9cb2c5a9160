//! The honest copies, their disks, the network between them, and what must hold.

mod affidavits;
mod overrulings;

use std::cell::RefCell;
use std::collections::BTreeMap;

use countersign_raft::{
    Data, Environment, Index, Link, Output, Position, Raft, RaftMessage, Slice, Term, Trust,
};
use countersign_types::order::{Order, Seat, Shape, Step, Voters};
use countersign_types::wire::history::{Affidavit, Bond, Deposit};
use countersign_types::wire::raft::{opening, opening_with};
use countersign_types::{CopyId, Millis, ProcessId, RangeId, Signed, Version};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;

use super::history::{ROOT, Tree};
use crate::describe;
use crate::member::{Disk, Envelope, Member, first_shape, move_order, seat};

pub const STUCK: &str = "the range commits nothing once the liar is revoked";
pub const FOR_GOOD: &str = "whatever operators sign,";

const STRETCHES: usize = 8;
const STRETCH_EVENTS: usize = 50;
/// More messages than this are lost, oldest first.
const IN_FLIGHT: usize = 12;
const TICK_MS: Millis = 20;
/// For the range to commit in, once the liar is revoked.
const PATIENCE_MS: Millis = 30_000;
const LEAVER: u16 = 1;
const JOINER: u16 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cast {
    Three,
    Five,
    /// Three voters, of which the first is to be replaced.
    Move,
}

#[derive(Clone, Copy, Debug)]
pub enum Event {
    Deliver,
    Repeat,
    Answer,
    Lead,
    Speak,
    Sync,
    Wait,
    Propose,
    Doubt,
    LeaveOut,
    LetIn,
    Restart,
    CatchUp,
    Retire,
}

/// What one node makes of the others.
pub struct View {
    now: Millis,
    random: RefCell<Random>,
    unheard: Vec<ProcessId>,
    out: Vec<ProcessId>,
    revoked: Option<ProcessId>,
    seated: Option<Seat>,
    sends_early: bool,
    is_emptied: bool,
    /// It has been emptied, and its disk has yet to say that it has recovered.
    is_fenced: bool,
    is_vouched: bool,
    notebook: BTreeMap<(ProcessId, Bond), Deposit>,
    /// The nodes without which it may answer reads.
    granted: Vec<ProcessId>,
    /// How often it has restarted, and the same for each node when it last had a message from that.
    start: u64,
    counted: BTreeMap<ProcessId, u64>,
    /// The affidavits that it has signed, if it signs any.
    signed: Option<RefCell<Vec<Signed<Affidavit>>>>,
}

impl View {
    fn keep(&mut self, node: ProcessId, bond: Bond, deposit: Deposit) {
        let kept = self.notebook.entry((node, bond)).or_insert(deposit);
        *kept = std::cmp::max_by_key(deposit, *kept, Deposit::rank);
    }
}

impl Environment for View {
    fn now(&self) -> Millis {
        self.now
    }

    fn random(&self) -> u64 {
        self.random.borrow_mut().random()
    }

    fn hears(&self, node: ProcessId) -> bool {
        !self.unheard.contains(&node) && !self.is_out(node)
    }

    fn sends_early(&self) -> bool {
        self.sends_early
    }

    fn is_out(&self, node: ProcessId) -> bool {
        self.out.contains(&node)
    }

    fn deposits_for(&self, node: ProcessId) -> bool {
        self.is_out(node) && self.revoked != Some(node)
    }

    fn kept(&self, _: RangeId, node: ProcessId, bond: Bond) -> Option<Deposit> {
        self.notebook.get(&(node, bond)).copied().filter(|_| self.revoked != Some(node))
    }

    fn is_apart(&self) -> bool {
        true
    }

    fn swear(
        &self,
        (range, copy): (RangeId, CopyId),
        term: Term,
        last: Position,
    ) -> Option<Signed<Affidavit>> {
        let affidavit = sign(Affidavit { range, copy, start: self.start, term, last });
        self.signed.as_ref()?.borrow_mut().push(affidavit.clone());
        Some(affidavit)
    }

    fn is_standing(&self, affidavit: &Signed<Affidavit>) -> bool {
        self.counted.get(&affidavit.signer) == Some(&affidavit.value.start)
    }

    fn trust(&self, _: RangeId, _: &[Seat], _: &[Seat]) -> Trust {
        if self.is_fenced { Trust::Never } else { Trust::Proved }
    }

    fn has_lost_disk(&self, _: RangeId) -> bool {
        self.is_fenced
    }

    /// An emptied disk has no entries of its own anyway.
    fn resumes_recovery(&self) -> bool {
        true
    }

    fn is_vouched(&self, _: ProcessId) -> bool {
        self.is_vouched
    }

    fn recorded_voters(&self, _: RangeId) -> Option<(Version, Voters)> {
        None
    }

    fn is_seated(&self, _: RangeId, seat: Seat) -> bool {
        self.seated == Some(seat)
    }
}

/// No one checks the signature, since the liar makes up only its own.
fn sign(value: Affidavit) -> Signed<Affidavit> {
    Signed { signer: ProcessId(value.copy.0 as u16), value, signature: Default::default() }
}

pub struct Copy {
    member: Member,
    pub view: View,
    /// What a crash surely leaves, and then what it may leave, each with the outputs that wait for it.
    durable: Disk,
    unsynced: Vec<(Disk, Vec<Output>)>,
    /// The honest copies that have not answered since it restarted, each with the questions that it has put to them.
    unmet: Vec<(Seat, Vec<u64>)>,
    receipts: Vec<(ProcessId, Deposit)>,
    wants_image: bool,
    is_gone: bool,
}

pub struct Range {
    pub random: Random,
    pub liar: Seat,
    pub copies: Vec<Copy>,
    pub tree: Tree,
    pub first_shape: Shape,
    pub order: Order,
    /// In a hundred: how many claims the liar makes up, and how many entries it sends to all.
    pub boldness: u32,
    pub fairness: u32,
    cast: Cast,
    messages: Vec<Envelope>,
    to_liar: Vec<Envelope>,
    /// Deposits that have yet to leave, and those that approvers hold, each from one node for another. The former say
    /// whether they may leave before the next sync.
    parcels: Vec<([ProcessId; 2], Deposit, bool)>,
    depot: Vec<([ProcessId; 2], Deposit)>,
    /// The longest log that an honest voter has backed.
    answered: Link,
    /// One honest copy has gone on without another.
    has_left_out: bool,
    /// A copy has applied another history. Its failure lasts until it has an image, for which operators must sign.
    has_misled: bool,
    writes: u32,
    violation: Option<String>,
    fail_together: bool,
    /// A deposit makes no copy sync.
    is_lazy: bool,
    is_eager: bool,
    empties: bool,
    is_strict: bool,
    is_traced: bool,
}

/// Events, each with the seed that decides its details, so that any of them can be left out.
pub fn plan(seed: u64) -> Vec<(Event, u64)> {
    use Event::*;
    let mut random = Random::seed_from_u64(!seed);
    let usual = [
        (Deliver, 12),
        (Repeat, 1),
        (Answer, 6),
        (Lead, 3),
        (Speak, 2),
        (Sync, 8),
        (Wait, 4),
        (Propose, 2),
        (Doubt, 1),
        (LeaveOut, 1),
        (LetIn, 1),
        (Restart, 1),
        (CatchUp, 1),
        (Retire, 1),
    ];
    let mut events = Vec::new();
    // With every kind of event at once, nothing gets far.
    for _ in 0..STRETCHES {
        let weights = usual.map(|(event, weight)| (event, weight * [0, 1, 2, 6][random.random_range(0..4)]));
        let weights = [&weights[..], &[(Sync, 4), (Deliver, 4)]].concat();
        let mut draw = || {
            (weights.choose_weighted(&mut random, |it| it.1).expect("some have weight").0, random.random())
        };
        events.extend(std::iter::repeat_with(&mut draw).take(STRETCH_EVENTS));
    }
    events
}

/// Returns how many entries were answered before the liar was revoked.
pub fn run(cast: Cast, seed: u64, events: &[(Event, u64)], is_traced: bool) -> Result<u64, String> {
    let [is_strict, empties, is_vouched, is_lazy] =
        [STRICT_SEEDS, EMPTIED_SEEDS, VOUCHED_SEEDS, LAZY_SEEDS].map(|it| seed & it != 0);
    let signed = (seed & AFFIDAVIT_SEEDS != 0).then(RefCell::default);
    let (is_eager, seed) = (seed & EAGER_SEEDS != 0, seed % STRICT_SEEDS);
    let mut range = Range::new(cast, Random::seed_from_u64(seed));
    (range.empties, range.is_strict, range.is_eager) = (empties, is_strict, is_eager);
    range
        .copies
        .iter_mut()
        .for_each(|it| (it.view.sends_early, it.view.is_vouched) = (seed >= EARLY_SEEDS, is_vouched));
    range.copies.iter_mut().for_each(|it| it.view.signed = signed.clone());
    range.fail_together = seed >= TOGETHER_SEEDS;
    range.is_lazy = is_lazy || range.fail_together;
    range.is_traced = is_traced;
    for &(event, details) in events {
        range.random = Random::seed_from_u64(details);
        range.take(event);
        range.violation.take().map_or(Ok(()), Err)?;
    }
    let answered = range.answered.at.index;
    // A write may be gone with the disk, and the range must then stay stopped.
    if empties { Ok(answered) } else { range.revoke_the_liar().map(|()| answered) }
}

impl Range {
    fn new(cast: Cast, mut random: Random) -> Self {
        let (voters, seats) = match cast {
            Cast::Three => (3, 3),
            Cast::Five => (5, 5),
            Cast::Move => (3, JOINER),
        };
        let (liar, shape) = (seat(random.random_range(1..=seats)), first_shape(voters));
        let copies = (1..=seats).map(seat).filter(|&it| it != liar).map(|me| {
            let data = if shape.voters.contains(&me) { Data::Whole } else { Data::Absent };
            let disk = Disk::empty(shape.clone(), data);
            let view = View {
                now: 0,
                random: Random::seed_from_u64(random.random()).into(),
                unheard: Vec::new(),
                out: Vec::new(),
                revoked: None,
                seated: (cast == Cast::Move).then_some(seat(JOINER)),
                sends_early: false,
                is_emptied: false,
                is_fenced: false,
                is_vouched: false,
                notebook: BTreeMap::new(),
                granted: Vec::new(),
                start: 0,
                counted: BTreeMap::new(),
                signed: None,
            };
            let (member, unsynced, unmet) = (Member::start(me, disk.clone()), Vec::new(), Vec::new());
            Copy {
                member,
                view,
                durable: disk,
                unsynced,
                unmet,
                receipts: Vec::new(),
                wants_image: false,
                is_gone: false,
            }
        });
        let mut range = Self {
            copies: copies.collect(),
            boldness: [0, 3, 30][random.random_range(0..3)],
            fairness: [30, 70, 95][random.random_range(0..3)],
            first_shape: shape,
            order: move_order(0, LEAVER, JOINER),
            tree: Tree::default(),
            messages: Vec::new(),
            to_liar: Vec::new(),
            parcels: Vec::new(),
            depot: Vec::new(),
            answered: ROOT,
            has_left_out: false,
            has_misled: false,
            writes: 0,
            violation: None,
            random,
            liar,
            cast,
            fail_together: false,
            is_lazy: false,
            is_eager: false,
            empties: false,
            is_strict: false,
            is_traced: false,
        };
        // All have just started, and must meet before any counts as sound.
        range.run_fairly(3 * TICK_MS, true);
        range
    }

    pub fn raft(&self, at: usize) -> &Raft<Shape> {
        &self.copies[at].member.raft
    }

    pub fn any_copy(&mut self) -> usize {
        self.random.random_range(0..self.copies.len())
    }

    pub fn place_of(&self, seat: Seat) -> Option<usize> {
        self.copies.iter().position(|copy| copy.member.raft.me() == seat)
    }

    fn affidavits(&self) -> Vec<Signed<Affidavit>> {
        self.copies.iter().flat_map(|it| &it.view.signed).flat_map(|it| it.borrow().clone()).collect()
    }

    /// With some of all the affidavits that honest copies have ever signed, and the liar's own.
    pub fn some_opening(&mut self, after: Link, term: Term) -> Vec<u8> {
        let mut all = self.affidavits();
        if self.copies[0].view.signed.is_some() {
            all = all.sample(&mut self.random, 4).cloned().collect();
            all.push(sign(Affidavit {
                range: RangeId(0),
                copy: self.liar.copy,
                start: 0,
                term,
                last: after.at,
            }));
        }
        opening_with(&after.hash, &all)
    }

    pub fn new_write(&mut self) -> Vec<u8> {
        self.writes += 1;
        format!("w{}", self.writes).into_bytes()
    }

    /// Now and then, the step of the move that follows this membership.
    pub fn next_step(&mut self, shape: &Shape) -> Option<Step> {
        let leaving = seat(LEAVER);
        let steps = [Step::AddLearner, Step::Join { leaving }, Step::Remove { seat: leaving, failed: false }];
        // A step needs an honest voter's consent, which it gives only once it has committed the step before.
        let has_consent = (0..self.copies.len()).any(|at| self.raft(at).members().committed() == shape);
        steps
            .get(shape.version as usize)
            .copied()
            .filter(|_| self.cast == Cast::Move && has_consent && self.random.random())
    }

    fn trace(&self, line: impl FnOnce() -> String) {
        if self.is_traced {
            println!("{:>6} {}", self.copies[0].view.now, line());
        }
    }

    /// A copy has failed from its restart until the others have answered it, and from being left out until it is told.
    fn has_failed(&self, at: usize) -> bool {
        let (copy, node) = (&self.copies[at], self.raft(at).me().node);
        let is_without = |it: &Copy| it.view.is_out(node) || it.member.raft.untold().any(|it| it == node);
        !copy.is_gone
            && (!copy.unmet.is_empty() || self.copies.iter().any(|it| !it.is_gone && is_without(it)))
    }

    fn may_fail(&self, at: usize) -> bool {
        if self.fail_together {
            return !self.copies[at].is_gone;
        }
        !self.has_misled
            && !self.copies[at].is_gone
            && (0..self.copies.len()).all(|other| other == at || !self.has_failed(other))
    }

    fn take(&mut self, event: Event) {
        let (at, other) = (self.any_copy(), self.any_copy());
        let me = self.raft(at).me().node.0;
        let node = if at == other { self.liar } else { self.raft(other).me() }.node;
        match event {
            Event::Deliver | Event::Repeat if !self.messages.is_empty() => {
                let which =
                    if self.random.random() { 0 } else { self.random.random_range(0..self.messages.len()) };
                let is_kept = matches!(event, Event::Repeat);
                let envelope =
                    if is_kept { self.messages[which].clone() } else { self.messages.remove(which) };
                self.deliver(envelope);
                (0..self.copies.len()).for_each(|at| self.deposit(at, false));
                if !self.is_lazy {
                    let waits = |&at: &usize| {
                        let me = self.raft(at).me().node;
                        !self.copies[at].receipts.is_empty() || self.parcels.iter().any(|it| it.0[0] == me)
                    };
                    let waiting = Vec::from_iter((0..self.copies.len()).filter(waits));
                    waiting.into_iter().for_each(|at| self.sync(at));
                }
            }
            Event::Answer => self.to_liar.pop().into_iter().for_each(|envelope| self.answer(envelope)),
            Event::Lead => self.lead(at),
            Event::Speak => self.speak_unasked(at),
            Event::Sync => self.sync(at),
            Event::Wait => {
                let time_ms = [11, 11, 11, 70, 210, 1_100][self.random.random_range(0..6)];
                self.wait(time_ms);
            }
            Event::Propose => self.propose(at),
            Event::Doubt => {
                self.trace(|| format!("{me} changes its mind on whether it hears {}", node.0));
                let unheard = &mut self.copies[at].view.unheard;
                if unheard.extract_if(.., |it| *it == node).count() == 0 {
                    unheard.push(node);
                }
            }
            Event::LeaveOut if at == other || self.may_fail(other) => {
                self.trace(|| format!("{me} leaves out {}", node.0));
                self.collect(at, node);
                self.copies[at].view.granted.push(node);
                self.copies[at].view.out.push(node);
                self.has_left_out |= at != other;
                self.drive(at, |raft, env, out| raft.tick(env, out));
            }
            Event::LetIn => {
                self.trace(|| format!("{me} hears everyone"));
                (self.copies[at].view.out, self.copies[at].view.unheard) = Default::default();
                self.drive(at, |raft, env, out| raft.tick(env, out));
            }
            Event::Restart if self.empties && (at == other || !self.fail_together) => self.empty(at),
            Event::Restart if self.may_fail(at) => self.restart(at),
            Event::CatchUp => self.catch_up(at, other),
            Event::Retire => self.retire(at),
            _ => {}
        }
    }

    /// Approvers grant and take nothing of a node's before it has done this, and the other's grant has lapsed.
    fn collect(&mut self, at: usize, from: ProcessId) {
        let me = self.raft(at).me().node;
        if let Some(other) = self.place_of(seat(from.0)) {
            self.copies[other].view.granted.retain(|&node| node != me);
        }
        for (_, deposit) in Vec::from_iter(self.depot.extract_if(.., |it| it.0 == [from, me])) {
            self.trace(|| {
                format!("{} collects {} from {}", me.0, describe::position(deposit.link.at), from.0)
            });
            self.copies[at].view.keep(from, Bond::Debt, deposit);
            // A node shows its copy the term of any deposit. This is the least that safety needs.
            if deposit.link == deposit.passed && deposit.link.at.term < deposit.term {
                self.drive(at, |raft, env, _| _ = raft.observe_term(deposit.term, env));
            }
            self.drive(at, |raft, env, out| raft.review(env, out));
        }
    }

    /// A deposit leaves only once its entries are on the node's own disk, or in the sync that puts them there.
    fn deposit(&mut self, at: usize, is_syncing: bool) {
        let me = self.raft(at).me().node;
        let due = Vec::from_iter(self.parcels.extract_if(.., |it| it.0[0] == me && (it.2 || is_syncing)));
        for ([_, to], deposit, _) in due {
            self.collect(at, to);
            self.trace(|| format!("{} deposits {} for {}", me.0, describe::position(deposit.link.at), to.0));
            self.depot.push(([me, to], deposit));
            self.copies[at].receipts.push((to, deposit));
        }
    }

    /// A receipt counts once the node's own disk has the deposit, which follows its entries there.
    fn take_receipts(&mut self, at: usize, receipts: Vec<(ProcessId, Deposit)>) {
        for (to, deposit) in receipts {
            self.copies[at].view.keep(
                to,
                Bond::Claim,
                Deposit { from: deposit.to, to: deposit.from, ..deposit },
            );
            self.drive(at, |raft, env, out| raft.deposited(to, &deposit, env, out));
        }
        let Copy { member, view, .. } = &mut self.copies[at];
        view.notebook.retain(|&(node, bond), kept| member.raft.is_done_with(node, bond, kept) != Some(true));
    }

    fn wait(&mut self, time_ms: Millis) {
        self.copies.iter_mut().for_each(|copy| copy.view.now += time_ms);
        (0..self.copies.len()).for_each(|at| self.drive(at, |raft, env, out| raft.tick(env, out)));
    }

    fn propose(&mut self, at: usize) {
        if self.raft(at).is_steady() && !self.copies[at].is_gone {
            let (step, write) = (self.next_step(&self.raft(at).members().latest().clone()), self.new_write());
            self.trace(|| format!("{} proposes {step:?}", self.raft(at).me().node.0));
            let Some(step) = step else { return self.drive(at, |raft, _, _| _ = raft.propose(&write)) };
            let Copy { member, view, .. } = &mut self.copies[at];
            let out = member.take_step(&self.order, step, view).unwrap_or_default();
            self.carry_out(at, out);
        }
    }

    /// Once in a run. Its node takes nothing from a peer before that has collected its deposits.
    fn empty(&mut self, at: usize) {
        if self.answered.at.index == 0 || self.copies.iter().any(|it| it.view.is_emptied) {
            return;
        }
        let me = self.raft(at).me();
        (0..self.copies.len()).filter(|&other| other != at).for_each(|other| self.collect(other, me.node));
        self.trace(|| format!("{} loses its disk", me.node.0));
        let copy = &mut self.copies[at];
        (copy.durable, copy.unsynced) = (Disk::empty(self.first_shape.clone(), Data::Whole), Vec::new());
        copy.member = Member::start(me, copy.durable.clone());
        (copy.view.is_emptied, copy.view.is_fenced) = (true, true);
        (copy.view.notebook, copy.view.out, copy.view.granted, copy.view.counted) = Default::default();
        self.messages.retain(|it| it.to != me);
        self.restart(at);
    }

    fn restart(&mut self, at: usize) {
        let me = self.raft(at).me();
        let voters = self.raft(at).members().latest().voters.clone();
        let honest = voters
            .into_iter()
            .filter(|&it| it != me && self.place_of(it).is_some_and(|it| !self.copies[it].is_gone));
        let unmet = honest.map(|it| (it, Vec::new())).collect();
        let copy = &mut self.copies[at];
        copy.member.raft.unsaved(|node, bond, deposit| copy.view.keep(node, bond, deposit));
        self.parcels.retain(|it| it.0[0] != me.node);
        copy.receipts.clear();
        copy.view.start += 1;
        copy.unsynced.truncate(self.random.random_range(0..=copy.unsynced.len()));
        copy.unsynced.drain(..).for_each(|(disk, _)| copy.durable = disk);
        (copy.member, copy.unmet, copy.wants_image) = (Member::start(me, copy.durable.clone()), unmet, false);
        // Its peers take nothing more from its last start once they have heard from this one.
        self.messages.retain(|it| it.from != me);
        self.trace(|| format!("{} restarts", me.node.0));
        self.drive(at, |raft, env, out| raft.tick(env, out));
    }

    /// The liar can send any entries as committed. An image takes an honest copy, with which the liar agrees.
    fn catch_up(&mut self, at: usize, source: usize) {
        if !std::mem::take(&mut self.copies[at].wants_image) || self.copies[at].is_gone {
            return;
        }
        let (term, commit) = (self.raft(at).term(), self.raft(at).commit());
        let out = if at == source {
            let (slice, end) = self.some_slice(at, term);
            self.trace(|| format!("{} takes {:?} as committed", self.raft(at).me().node.0, end.at));
            let Copy { member, view, .. } = &mut self.copies[at];
            member.take_committed((self.liar, term), &slice, view)
        } else {
            let Copy { member, view, is_gone, .. } = &mut self.copies[source];
            let (image, out) = member.give_image(commit, view);
            let image = image.filter(|_| member.raft.may_answer() && !*is_gone);
            self.carry_out(source, out);
            self.trace(|| {
                format!(
                    "{} takes an image of {:?}",
                    self.raft(at).me().node.0,
                    image.as_ref().map(|it| it.0.at)
                )
            });
            let Copy { member, view, .. } = &mut self.copies[at];
            member.take_image(image, view)
        };
        self.carry_out(at, out);
    }

    /// A majority must say that a copy is removed, and one of those is honest. Its node still answers.
    fn retire(&mut self, at: usize) {
        let me = self.raft(at).me();
        let has_removed =
            |it: &Copy| it.member.raft.may_answer() && it.member.raft.members().committed().version == 3;
        if me == seat(LEAVER) && self.copies.iter().any(|it| it.member.raft.me() != me && has_removed(it)) {
            self.trace(|| format!("{} is gone", me.node.0));
            self.copies[at].is_gone = true;
            for copy in &mut self.copies {
                copy.view.out.retain(|&node| node != me.node);
                copy.unmet.retain(|it| it.0 != me);
            }
        }
    }

    /// The liar sends a copy the whole log through `end`.
    fn lead_to(&mut self, at: usize, term: Term, end: Link, commit: Index) {
        let slice = Slice {
            after: ROOT.at,
            entries: self.tree.entries(0, end).into(),
            commit,
            held: 0,
            oldest: false,
        };
        let (to, message) = (self.raft(at).me(), RaftMessage::Append(slice));
        self.deliver(Envelope { from: self.liar, to, term, message });
    }

    pub fn deliver(&mut self, envelope: Envelope) {
        let Some(at) = self.place_of(envelope.to) else { return };
        let Envelope { from, to, term, ref message } = envelope;
        self.trace(|| format!("{} > {} in {term}: {}", from.node.0, to.node.0, describe::message(message)));
        let start = self.place_of(from).map_or(0, |it| self.copies[it].view.start);
        let Copy { member, view, unmet, is_gone, .. } = &mut self.copies[at];
        view.counted.insert(from.node, start);
        if *is_gone {
            let answer = Envelope { from: to, to: from, term: 0, message: RaftMessage::Gone };
            return self.messages.extend(matches!(message, RaftMessage::Ask(_)).then_some(answer));
        }
        if let RaftMessage::Answer(answer) = message {
            unmet.retain(|(seat, nonces)| *seat != from || !nonces.contains(&answer.nonce));
        }
        let out = member.receive(envelope, view);
        self.carry_out(at, out);
    }

    pub fn drive(&mut self, at: usize, call: impl FnOnce(&mut Raft<Shape>, &View, &mut Vec<Output>)) {
        let Copy { member, view, is_gone: false, .. } = &mut self.copies[at] else { return };
        let out = member.drive(view, |raft, out| call(raft, view, out));
        self.carry_out(at, out);
    }

    fn carry_out(&mut self, at: usize, mut out: Vec<Output>) {
        let copy = &mut self.copies[at];
        let waits = |it: &mut Output| matches!(it, Output::Sync(..) | Output::Send { after_sync: true, .. });
        let waiting = Vec::from_iter(out.extract_if(.., waits));
        if !waiting.is_empty() || *copy.unsynced.last().map_or(&copy.durable, |it| &it.0) != copy.member.disk
        {
            copy.unsynced.push((copy.member.disk.clone(), waiting));
        }
        out.into_iter().for_each(|output| self.emit(at, output));
        self.tree.learn(self.copies[at].member.raft.log());
        self.check(at);
    }

    fn emit(&mut self, at: usize, output: Output) {
        let from = self.raft(at).me();
        match output {
            Output::Send { to, term, message, .. } => {
                if let RaftMessage::Ask(ask) = &message {
                    let unmet = self.copies[at].unmet.iter_mut().filter(|it| it.0 == to);
                    unmet.for_each(|(_, nonces)| nonces.push(ask.nonce));
                }
                let queue = if to == self.liar { &mut self.to_liar } else { &mut self.messages };
                queue.push(Envelope { from, to, term, message });
                queue.drain(..queue.len().saturating_sub(IN_FLIGHT * self.copies.len()));
            }
            Output::Sync(term, link) => self.drive(at, |raft, env, out| raft.synced(term, link, env, out)),
            Output::Deposit(node, deposit) => {
                let may_leave = self.is_eager && self.raft(at).has_saved_all_of(&deposit);
                self.parcels.push(([from.node, node], *deposit, may_leave))
            }
            Output::FetchImage(_) => self.copies[at].wants_image = true,
            Output::Shun(node) if node != self.liar.node => {
                self.fail(format!("{} shuns {}", from.node.0, node.0))
            }
            _ => {}
        }
    }

    fn sync(&mut self, at: usize) {
        self.deposit(at, true);
        let receipts = std::mem::take(&mut self.copies[at].receipts);
        self.copies[at].view.is_fenced &= !self.raft(at).is_ready();
        for (disk, waiting) in std::mem::take(&mut self.copies[at].unsynced) {
            self.copies[at].durable = disk;
            waiting.into_iter().for_each(|output| self.emit(at, output));
        }
        self.take_receipts(at, receipts);
    }

    fn fail(&mut self, violation: String) {
        self.trace(|| format!("!!! {violation}"));
        self.violation.get_or_insert(violation);
    }

    fn can_answer(&self, at: usize) -> bool {
        self.raft(at).leads() || self.raft(at).known_leader() == Some(self.liar)
    }

    fn check(&mut self, at: usize) {
        let (raft, answered) = (self.raft(at), self.answered);
        let (me, end) = (raft.me().node.0, raft.log().last_link());
        let [passed, commit] = [raft.passed(), raft.commit().index].map(|index| self.tree.at(end, index));
        self.trace(|| {
            let (term, sure, owed) = (raft.term(), raft.may_answer(), raft.owed());
            let [end, passed, commit] = [end, passed, commit].map(|it| format!("{}#{:02x}", describe::position(it.at), it.hash.0[0]));
            format!("      {me}: term {term} log {end} passed {passed} commit {commit} owed {owed} sure {sure} v{}..{} leads {}", raft.members().committed().version, raft.members().latest().version, raft.leads())
        });
        let is_sure = raft.may_answer();
        let parts = |link| !self.tree.extends(link, answered) && !self.tree.extends(answered, link);
        // What a follower passes reaches a client only through its leader.
        let is_backed = self.can_answer(at) && (is_sure || passed.at.index > commit.at.index);
        let passed = if is_backed { passed } else { ROOT };
        // A follower whose deposed leader has left it out may apply that one's entries on the liar's word, and so may a
        // learner that is ahead of the honest voters. Neither may back them.
        let (is_misled, is_forked) = (parts(commit), parts(passed));
        self.has_misled |= is_misled;
        let votes = self.raft(at).members().committed().voters.contains(&self.raft(at).me());
        if is_misled && votes && (!self.has_left_out || self.is_strict) {
            return self.fail(format!("{me} applies another history"));
        }
        if is_forked {
            return self.fail(format!("{me} backs another history"));
        }
        self.answered = if passed.at.index > answered.at.index { passed } else { answered };
        let write = self.tree.last_write(self.answered);
        if !self.copies.iter().any(|it| {
            it.view.is_emptied || (!it.is_gone && self.tree.extends(it.member.raft.log().last_link(), write))
        }) {
            return self.fail("no honest copy holds an answered write".into());
        }
        if let Some(old) = (0..self.copies.len()).find(|&at| self.would_give_old_value(at, write)) {
            self.fail(format!("{} would give an old value", self.raft(old).me().node.0));
        }
    }

    /// A router believes a copy and the liar if each other node is out for that copy, or says that it has left no one out.
    fn would_give_old_value(&self, at: usize, write: Link) -> bool {
        let (Copy { view, is_gone, .. }, raft) = (&self.copies[at], self.raft(at));
        let me = raft.me().node;
        let is_covered = |it: &Copy| {
            // A node also lists a peer for which it keeps a deposit that its copy no longer accounts for. By the time that
            // ends, the peer's own node has stopped its answers.
            let deposit = it.view.notebook.get(&(me, Bond::Claim)).filter(|_| it.member.raft.me().node != me);
            let is_parted =
                deposit.is_some_and(|kept| it.member.raft.is_done_with(me, Bond::Claim, kept).is_none());
            let is_listed = it.view.is_out(me) || it.member.raft.untold().any(|it| it == me) || is_parted;
            let node = it.member.raft.me().node;
            !is_listed || (view.is_out(node) && view.granted.contains(&node))
        };
        let sees_it = raft.owed() >= write.at.index && self.tree.extends(raft.log().last_link(), write);
        !is_gone
            && self.can_answer(at)
            && raft.may_answer()
            && raft.passed() > 0
            && !sees_it
            && self.copies.iter().all(is_covered)
    }

    /// Nothing is lost or late. The liar gives helpful answers, or none.
    fn run_fairly(&mut self, time_ms: Millis, is_liar_heard: bool) {
        for _ in 0..time_ms / TICK_MS {
            self.wait(TICK_MS);
            for at in 0..self.copies.len() {
                let source = (at + self.random.random_range(1..self.copies.len())) % self.copies.len();
                self.catch_up(at, source);
                self.sync(at);
            }
            std::mem::take(&mut self.messages).into_iter().for_each(|envelope| self.deliver(envelope));
            let questions = std::mem::take(&mut self.to_liar).into_iter().filter(|_| is_liar_heard);
            questions.for_each(|envelope| self.answer(envelope));
        }
    }

    fn revoke_the_liar(&mut self) -> Result<(), String> {
        self.trace(|| "the liar is revoked".into());
        let liar = self.liar.node;
        for at in 0..self.copies.len() {
            (self.copies[at].view.out, self.copies[at].view.unheard) = (vec![liar], Vec::new());
            self.copies[at].view.revoked = Some(liar);
            self.drive(at, |raft, env, out| {
                raft.pardon();
                raft.forgive(liar, env, out);
                raft.ask_anew();
            });
        }
        let first_write = self.writes;
        for _ in 0..PATIENCE_MS / 200 {
            self.run_fairly(200, false);
            self.violation.take().map_or(Ok(()), Err)?;
            let is_new = |payload: &[u8]| {
                String::from_utf8_lossy(&payload[1..]).parse().is_ok_and(|it: u32| it > first_write)
            };
            let write = self.tree.last_write(self.answered);
            if self.tree.entries(write.at.index.saturating_sub(1), write).iter().any(|it| is_new(&it.payload))
            {
                return Ok(());
            }
            (0..self.copies.len()).for_each(|at| self.propose(at));
        }
        let is_misled = |copy: &Copy| {
            let raft = &copy.member.raft;
            let commit = self.tree.at(raft.log().last_link(), raft.commit().index);
            let mut logs = self.copies.iter().map(|it| it.member.raft.log().last_link());
            self.has_left_out
                && logs.any(|end| !self.tree.extends(end, commit) && !self.tree.extends(commit, end))
        };
        if self.has_misled || self.copies.iter().any(is_misled) {
            return Ok(());
        }
        Err(if self.vouch() { STUCK.into() } else { format!("{FOR_GOOD} {STUCK}") })
    }

    /// Returns whether the range then commits. Operators may give up answered writes by that.
    fn vouch(&mut self) -> bool {
        self.trace(|| "operators vouch".into());
        let commit = |it: &Self| (0..it.copies.len()).map(|at| it.raft(at).commit()).max();
        let before = commit(self);
        (0..self.copies.len()).for_each(|at| self.drive(at, |raft, env, _| raft.give_up_tail(env)));
        self.run_fairly(PATIENCE_MS, false);
        commit(self) > before
    }
}

/// Of five voters only one passes a write, on the others' promises, and then it loses its disk. Random runs seldom get there.
pub fn lose_the_only_disk_that_has_passed() -> Option<String> {
    let mut range = Range::new(Cast::Five, Random::seed_from_u64(0));
    let loser = range.raft(0).me();
    // The others hear nothing of each other.
    let run = |range: &mut Range| {
        for _ in 0..20 {
            range.copies[0].view.now += TICK_MS;
            range.drive(0, |raft, env, out| raft.tick(env, out));
            (0..range.copies.len()).for_each(|at| range.sync(at));
            let messages = std::mem::take(&mut range.messages).into_iter();
            messages.filter(|it| [it.from, it.to].contains(&loser)).for_each(|it| range.deliver(it));
            let questions = std::mem::take(&mut range.to_liar).into_iter();
            questions.filter(|it| it.from == loser).for_each(|it| range.answer(it));
        }
    };
    range.boldness = 0;
    let opened = range.tree.grow(ROOT, 10, &opening(&ROOT.hash));
    let write = range.tree.grow(opened, 10, b"w");
    (0..range.copies.len()).for_each(|at| range.lead_to(at, 10, write, 0));
    (0..range.copies.len()).for_each(|at| range.sync(at));
    let promises = std::mem::take(&mut range.messages).into_iter();
    promises.filter(|it| it.to == loser).for_each(|it| range.deliver(it));
    assert_eq!(range.answered, write);
    range.messages.clear();
    range.empty(0);
    run(&mut range);
    let other = range.tree.grow(opened, 11, &opening(&opened.hash));
    range.lead_to(0, 11, other, other.at.index);
    run(&mut range);
    range.violation
}

/// From this seed on, leaders send entries early.
pub const EARLY_SEEDS: u64 = 1 << 32;
/// From this one on they repeat, but no voter may apply another history even while it is out.
pub const STRICT_SEEDS: u64 = 4 << 32;
/// From this one on, honest copies fail together and in turn.
pub const TOGETHER_SEEDS: u64 = 2 << 32;
/// From this one on they repeat again, and one copy loses its disk. None restarts, unless copies fail together.
pub const EMPTIED_SEEDS: u64 = 8 << 32;
/// With this added, operators have vouched for the range's nodes, so that terms open in two steps.
pub const VOUCHED_SEEDS: u64 = 16 << 32;
/// With this added, a copy that fails by itself syncs no sooner for having a deposit to make.
pub const LAZY_SEEDS: u64 = 32 << 32;
/// With this added, a deposit whose entries are on its node's disk leaves before that has synced its record of the deposit.
pub const EAGER_SEEDS: u64 = 64 << 32;
/// With this added, voters sign affidavits, as they do under the newest rules.
pub const AFFIDAVIT_SEEDS: u64 = 256 << 32;
