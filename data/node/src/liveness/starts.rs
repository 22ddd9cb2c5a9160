//! This node's part in proving disks current: as the subject of its own starts, and as a witness of its peers'.
//! `countersign_types::starts` explains the proof.

use std::collections::{BTreeMap, BTreeSet};

use countersign_liveness::uncollected::Uncollected;
use countersign_raft::Trust;
use countersign_types::block::QUORUM;
use countersign_types::disk::{Lsn, Progress};
use countersign_types::order::Seat;
use countersign_types::starts::{
    Between, Format3Register, History, Pairs, Register, StartId, StartNumber, Witnessed,
};
use countersign_types::wire::health::HealthMessage;
use countersign_types::{Charter, Millis, Outbox, ProcessId, RangeId, Role};
use serde::{Deserialize, Serialize};

use crate::limits::ENOUGH_APPROVERS;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SavedStarts {
    pub history: History,
    pub has_stopped: bool,
    pub register: Register,
    /// The last start in which a copy had recovered, or 0 if it never has on this disk or is *fenced*.
    /// A proof must reach back to that.
    pub recovered_in: BTreeMap<RangeId, StartNumber>,
    /// The same for every other copy, including those that the node has yet to get.
    pub others_recovered_in: StartNumber,
}

/// Witnesses' word of another start, which has yet to have its full effect. They forget it once they record this one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Objections {
    /// The approver that alone has named such a start, with its id.
    approvers: BTreeMap<ProcessId, StartId>,
    /// The peers that have shown the disk old, until a fresh map has said which ranges that concerns.
    pub peers: BTreeSet<ProcessId>,
}

#[derive(Default)]
pub struct Starts {
    pub saved: SavedStarts,
    pub objections: Objections,
    /// What the disk has of those, or soon will.
    logged_objections: Objections,
    pub is_changed: bool,
    /// What each witness last said, and the highest rank among this start's ids that it has recorded.
    heard: BTreeMap<ProcessId, (Witnessed, Option<u64>)>,
    /// The highest rank that a quorum of approvers have recorded.
    announced: Option<u64>,
    /// The rank at which each peer was last let back.
    let_back: BTreeMap<ProcessId, u64>,
    /// The id that the disk is known to hold for each peer. Only that start's notes count.
    counted: BTreeMap<ProcessId, StartId>,
    /// By peer: this start's id as the peer has it on record, and the peer's in `counted`. Every read looks here.
    mutual: Vec<Option<(StartId, StartId)>>,
    /// The last id of another start that each witness has named.
    strangers: BTreeMap<ProcessId, StartId>,
    /// The rank that each such witness has yet to record in its place.
    displaced: BTreeMap<ProcessId, u64>,
    /// The approver that alone has named such a start, if that had displaced this one. Its record counts toward no
    /// quorum, in which a liar could hide the second objection.
    unheeded: Option<ProcessId>,
    /// The ids that two approvers last named.
    heeded: Vec<StartId>,
    /// If this start has found its disk to be old or emptied.
    pub uncollected: Option<Uncollected>,
    /// An earlier start had found that already.
    pub is_resumed: bool,
    /// The copies that are fenced only as a precaution. Either damage has spared them, or they had recovered in this very
    /// process when a peer objected. That peer's own disk may be the old one, and then it objects to every voter.
    pub intact: BTreeSet<RangeId>,
    /// The other copies that only peers' objections have fenced, each with the start in which it had recovered.
    accused: BTreeMap<RangeId, StartNumber>,
    /// Those peers, until each has dropped its records. It does that on finding that its own disk is old.
    accusers: BTreeSet<ProcessId>,
    /// A quorum of approvers know of no other start since this one.
    vouched_since: Option<StartNumber>,
    /// When each peer that is silent or shut out last sent notes all the same.
    pub noted_at: BTreeMap<ProcessId, Millis>,
    /// Messages that wait for the next record of `saved`, and for the last one to be durable. A request is kept apart
    /// from an answer to the same process.
    queued: BTreeMap<(ProcessId, bool), HealthMessage>,
    held: (Lsn, BTreeMap<(ProcessId, bool), HealthMessage>),
}

/// What a witness's answer shows of other starts under this node's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// It holds a start that this disk does not know, and whose promises the disk lacks.
    Stranger,
    /// It holds an id that the disk may have forgotten, or has put this start's in place of another.
    Change,
}

/// What to do with a batch of notes.
#[derive(PartialEq, Eq)]
pub enum Admission {
    Read,
    /// Until its sender's start is on record here.
    Hold,
    /// It may answer what another process has said.
    Drop,
}

impl SavedStarts {
    pub fn of_blank_disk() -> Self {
        Self { history: History::of_blank_disk(), has_stopped: true, ..Self::default() }
    }

    /// Operators can vouch for any copy on such a disk. A clean stop also proves those that it names.
    pub fn of_earlier_release(stop: Option<(StartId, &Vec<RangeId>, &Format3Register)>) -> Self {
        let mut saved = Self { others_recovered_in: 1, ..Self::default() };
        saved.history.begin(0, false);
        if let Some((id, complete, witnessed)) = stop {
            saved.history.begin(id, false);
            saved.recovered_in = complete.iter().map(|&range| (range, saved.history.number)).collect();
            (saved.has_stopped, saved.register) = (true, witnessed.clone().into());
        }
        saved
    }
}

impl Starts {
    /// Begins a start on a log that reaches `end`. Takes what the page holds, and returns what to put there.
    pub fn begin(&mut self, id: StartId, page: Option<Progress>, end: Lsn) -> Progress {
        let SavedStarts { history, has_stopped, register, .. } = &mut self.saved;
        (self.counted, self.logged_objections) = (register.ids().collect(), self.objections.clone());
        let last = history.first_id();
        let is_about_last =
            |page: Progress| page.synced <= end && [Some(page.start), page.follows].contains(&Some(last));
        let is_whole = std::mem::take(has_stopped) || page.is_some_and(is_about_last);
        history.begin(id, is_whole);
        Progress { start: id, follows: is_whole.then_some(last), synced: end }
    }

    /// A witness that recorded an id which the disk then lost would vouch for none of the disk's earlier starts.
    pub fn hold_until(&mut self, logged_at: Lsn) {
        self.held.0 = logged_at;
    }

    /// The disk is old, so nothing on it proves anything.
    pub fn disown(&mut self) {
        self.saved.register = Register::default();
        self.intact.clear();
        self.accused.clear();
        self.disown_all_but(Vec::new());
    }

    /// The disk may have forgotten whole copies.
    pub fn disown_all_but(&mut self, kept: Vec<RangeId>) {
        self.uncollected.get_or_insert_default();
        self.saved.recovered_in = kept.into_iter().map(|range| (range, self.recovered_in(range))).collect();
        (self.saved.others_recovered_in, self.is_changed) = (0, true);
        self.saved.history.forget_blank();
    }

    /// An earlier start may have found the disk lost, and ended before its peers had collected its deposits.
    pub fn resume_recovery(&mut self) {
        let SavedStarts { recovered_in, others_recovered_in, history, .. } = &self.saved;
        if !history.began_blank() && recovered_in.values().chain([others_recovered_in]).any(|&it| it == 0) {
            (self.is_resumed, self.uncollected) = (true, Some(Uncollected::default()));
        }
    }

    /// The copy may have lost promises, so it must hear from every voter to recover, whatever operators say.
    pub fn fence(&mut self, range: RangeId) {
        self.saved.recovered_in.insert(range, 0);
        self.intact.remove(&range);
        self.accused.remove(&range);
        self.saved.history.forget_blank();
        self.is_changed = true;
    }

    pub fn is_fenced(&self, range: RangeId) -> bool {
        self.recovered_in(range) == 0 && !self.saved.history.began_blank()
    }

    pub fn has_lost(&self, range: RangeId) -> bool {
        let is_cleared =
            |&since| self.accusers.is_empty() && self.vouched_since.is_some_and(|it| it <= since);
        self.is_fenced(range)
            && !self.intact.contains(&range)
            && !self.accused.get(&range).is_some_and(is_cleared)
    }

    /// The peer's objection is about to fence these copies.
    pub fn note_accuser(&mut self, peer: ProcessId, ranges: &[RangeId]) {
        let since = Vec::from_iter(ranges.iter().map(|&range| (range, self.recovered_in(range))));
        self.accused.extend(since.into_iter().filter(|&(_, since)| since > 0));
        self.accusers.insert(peer);
    }

    fn review_accusers(&mut self, from: ProcessId, held: Witnessed, charter: &Charter) {
        self.accusers.retain(|&peer| peer != from || held.id().is_some());
        let records = charter.with_role(Role::Approver).filter_map(|id| Some(self.heard.get(&id)?.0));
        let own = records.filter(|held| self.saved.history.rank(held.latest).is_some());
        let mut since = Vec::from_iter(own.map(|held| held.since));
        since.sort_unstable();
        self.vouched_since = since.get(QUORUM - 1).copied();
    }

    pub fn is_recorded_by(&self, witness: ProcessId) -> bool {
        self.heard.get(&witness).is_some_and(|(_, recorded)| recorded.is_some())
    }

    pub fn id(&self) -> StartId {
        self.saved.history.id()
    }

    pub fn is_announced(&self) -> bool {
        self.announced.is_some()
    }

    /// Whether `node`, or else a quorum of approvers, has recorded an id of this start of at least that rank.
    pub fn is_known_to(&self, node: ProcessId, rank: u64) -> bool {
        self.announced.max(self.heard.get(&node).and_then(|&(_, recorded)| recorded)) >= Some(rank)
    }

    /// The rank that witnesses must have recorded before a copy takes a note from `peer`, if that is not settled.
    pub fn rank_to_admit(&mut self, peer: ProcessId, charter: &Charter) -> Option<u64> {
        if self.saved.history.is_shut_out(peer) {
            self.let_back.insert(peer, self.saved.history.let_back(peer));
            self.is_changed = true;
            charter.with_role(Role::Approver).for_each(|approver| self.ask(approver));
        }
        self.let_back.get(&peer).copied()
    }

    /// Those of a range's `voters` that have yet to record that rank, at which this node has let the peer back.
    pub fn unaware(
        &self,
        rank: u64,
        [me, peer]: [ProcessId; 2],
        voters: &[Seat],
    ) -> impl Iterator<Item = ProcessId> {
        let voters = voters.iter().map(|seat| seat.node).chain([peer]);
        voters.filter(move |&voter| voter != me && !self.is_known_to(voter, rank))
    }

    /// Whether one of these voters has been let back, and is not heard until more witnesses have recorded that.
    pub fn awaits_witnesses(&self, me: ProcessId, voters: &[Seat]) -> bool {
        voters.iter().any(|seat| self.is_awaited([me, seat.node], voters))
    }

    #[inline]
    fn is_awaited(&self, [me, peer]: [ProcessId; 2], voters: &[Seat]) -> bool {
        self.let_back.get(&peer).is_some_and(|&rank| self.unaware(rank, [me, peer], voters).next().is_some())
    }

    /// For an answer to a read. It leaves out a peer that is shut out, since a clone of this disk could go on without that.
    #[inline]
    pub fn pairs(&self, me: ProcessId, leader: ProcessId, voters: &[Seat]) -> Pairs {
        let with = |peer: ProcessId| {
            let is_out = self.saved.history.is_shut_out(peer) || self.is_awaited([me, peer], voters);
            self.mutual.get(usize::from(peer.0))?.filter(|_| !is_out)
        };
        let followers = || voters.iter().map(|seat| seat.node).filter(|&node| node != leader);
        let (count, mut pairs) = (followers().count(), Pairs::default());
        for (place, follower) in followers().enumerate() {
            if me == leader
                && let Some((own, theirs)) = with(follower)
            {
                pairs.add(place, count, own, theirs);
            } else if me == follower
                && let Some((own, theirs)) = with(leader)
            {
                pairs.add(place, count, theirs, own);
            }
        }
        pairs
    }

    /// Whether each of the two has a start of the other on record.
    pub fn is_mutual(&self, peer: ProcessId) -> bool {
        self.mutual.get(usize::from(peer.0)).is_some_and(Option::is_some)
    }

    fn note_mutual(&mut self, peer: ProcessId) {
        let (at, own) = (usize::from(peer.0), self.heard.get(&peer).map(|(held, _)| held.latest));
        self.mutual.resize(self.mutual.len().max(at + 1), None);
        self.mutual[at] =
            own.filter(|&id| self.saved.history.rank(id).is_some()).zip(self.counted.get(&peer).copied());
    }

    pub fn shut_out(&mut self, peer: ProcessId) {
        self.is_changed |= !self.saved.history.is_shut_out(peer);
        self.saved.history.shut_out(peer);
    }

    pub fn recovered_in(&self, range: RangeId) -> StartNumber {
        *self.saved.recovered_in.get(&range).unwrap_or(&self.saved.others_recovered_in)
    }

    /// As `Environment::trust`, for a disk that has passed its test.
    pub fn trust(&self, range: RangeId, silent: &[Seat], witnesses: &[Seat], charter: &Charter) -> Trust {
        let (history, since) = (&self.saved.history, self.recovered_in(range));
        let vouches =
            |id| self.heard.get(&id).is_some_and(|&(held, _)| history.is_vouched_since(since, held));
        let has_kept = silent.iter().all(|seat| history.has_kept_since(since, seat.node));
        let is_witnessed = witnesses.iter().any(|seat| vouches(seat.node));
        let is_vouched =
            is_witnessed && charter.with_role(Role::Approver).filter(|&id| vouches(id)).count() >= QUORUM;
        match since {
            // Approvers that came late cannot tell whether a blank disk is new, but operators can.
            0 if self.is_fenced(range) || !is_witnessed => Trust::Never,
            _ if (is_vouched && has_kept) || since == history.number => Trust::Proved,
            _ => Trust::Unproved,
        }
    }

    /// Asks a witness to record this start's latest id, unless it has.
    pub fn ask(&mut self, witness: ProcessId) {
        let held = self.heard.get(&witness).map(|&(held, _)| held);
        if held.is_none_or(|held| held.latest != self.id()) {
            let request =
                self.saved.history.request(held.unwrap_or(Witnessed { latest: self.id(), since: 0 }));
            self.queued.insert((witness, true), HealthMessage::NewStart(request));
        }
    }

    /// Tells a peer what is on record for it, so that it can ask to be recorded.
    pub fn answer(&mut self, peer: ProcessId) {
        let held = self.saved.register.of(peer, self.saved.history.first_id());
        self.queued.insert((peer, false), HealthMessage::Witnessed(held));
    }

    pub fn between(&self, peer: ProcessId) -> Between {
        Between { from: self.saved.history.first_id(), to: self.counted.get(&peer).copied() }
    }

    /// Whether the start with this first id is the one whose notes are read.
    #[inline]
    pub fn counts(&self, peer: ProcessId, from: StartId) -> bool {
        self.counted.get(&peer).is_some_and(|&id| Between { from, to: None }.is_from(id))
    }

    pub fn admission(&self, peer: ProcessId, starts: Between) -> Admission {
        if self.displaced.contains_key(&peer) || starts.to.is_some_and(|id| !self.saved.history.knows(id)) {
            Admission::Drop
        } else if self.counts(peer, starts.from) {
            Admission::Read
        } else {
            Admission::Hold
        }
    }

    /// Whether this approver is the second to name a start that nothing has been done about.
    pub fn is_second_to_object(&mut self, approver: ProcessId) -> bool {
        let stranger = self.strangers[&approver];
        if self.heeded.contains(&stranger) {
            return false;
        }
        let had_recorded = self.is_recorded_by(approver);
        self.objections.approvers.insert(approver, stranger);
        let is_second = self.objections.approvers.len() >= ENOUGH_APPROVERS;
        self.unheeded = (had_recorded && !is_second).then_some(approver);
        if is_second {
            self.heeded = std::mem::take(&mut self.objections.approvers).into_values().collect();
        }
        is_second
    }

    /// Every copy has recovered, so nothing that was said of the disk before this start matters any more.
    pub fn note_all_recovered(&mut self) {
        self.saved.history.forget_blank();
        self.objections.approvers.retain(|approver, _| self.strangers.contains_key(approver));
        self.is_changed |= self.objections != self.logged_objections;
    }

    /// A start takes a new id to displace another. So a late answer cannot pass for news, to either of them.
    fn examine(&mut self, witness: ProcessId, held: Witnessed) -> Option<Finding> {
        let history = &mut self.saved.history;
        let Some(stranger) = held.id().filter(|&id| !history.knows(id)) else {
            let is_recorded = history.rank(held.latest) >= Some(*self.displaced.get(&witness)?);
            return is_recorded.then(|| self.displaced.remove(&witness)).map(|_| Finding::Change);
        };
        (self.strangers.insert(witness, stranger) != Some(stranger)).then_some(())?;
        self.displaced.insert(witness, history.renew());
        self.is_changed = true;
        Some(if self.is_recorded_by(witness) || !self.saved.history.may_have_forgotten(stranger) {
            Finding::Stranger
        } else {
            Finding::Change
        })
    }

    /// Looks at a message from a node or an approver. What is done about a finding reaches the disk before the witness
    /// is asked to forget its cause.
    pub fn handle(&mut self, from: ProcessId, message: &HealthMessage, charter: &Charter) -> Option<Finding> {
        let SavedStarts { history, register, .. } = &mut self.saved;
        match *message {
            HealthMessage::Ping { nonce, .. } if register.of(from, history.first_id()).latest != nonce => {
                self.answer(from)
            }
            HealthMessage::NewStart(start) => {
                self.is_changed |= register.record(from, start, history.first_id());
                self.answer(from);
            }
            HealthMessage::Pong { .. } | HealthMessage::HeartbeatAck { .. } => self.ask(from),
            HealthMessage::Witnessed(held) => {
                let (finding, history) = (self.examine(from, held), &self.saved.history);
                let recorded = self.heard.get(&from).and_then(|&(_, recorded)| recorded);
                self.heard.insert(from, (held, recorded.max(history.rank(held.latest))));
                let approvers = charter.with_role(Role::Approver).filter(|id| self.unheeded != Some(*id));
                let ranks = approvers.filter_map(|id| self.heard.get(&id)?.1);
                let mut ranks: Vec<_> = ranks.collect();
                ranks.sort_unstable();
                self.announced = self.announced.max(ranks.into_iter().nth_back(QUORUM - 1));
                self.let_back.retain(|_, &mut rank| Some(rank) > self.announced);
                self.review_accusers(from, held, charter);
                self.note_mutual(from);
                self.ask(from);
                return finding;
            }
            _ => {}
        }
        None
    }

    /// Whether [`Self::flush`] would log a record.
    #[inline]
    pub fn is_due(&self, synced: Lsn) -> bool {
        self.is_changed && synced >= self.held.0
    }

    /// Sends what rests only on durable records. `log` appends the next one, and then the objections if they have changed.
    pub fn flush(
        &mut self,
        synced: Lsn,
        mut log: impl FnMut(&SavedStarts, Option<&Objections>) -> Lsn,
        out: &mut Outbox,
    ) {
        while synced >= self.held.0 && (self.is_changed || self.queued.len() + self.held.1.len() > 0) {
            let mut logged_at = 0;
            if std::mem::take(&mut self.is_changed) {
                let logged = std::mem::replace(&mut self.logged_objections, self.objections.clone());
                logged_at = log(&self.saved, Some(&self.objections).filter(|&it| *it != logged));
            }
            let (_, ready) = std::mem::replace(&mut self.held, (logged_at, std::mem::take(&mut self.queued)));
            for ((to, _), message) in ready {
                if let HealthMessage::Witnessed(held) = message {
                    self.counted.remove(&to);
                    self.counted.extend(held.id().map(|id| (to, id)));
                    self.note_mutual(to);
                }
                out.send(to, message);
            }
        }
    }
}
