//! One copy of a range that has one row and one session, as `data/node/src/range` treats them.

use crate::{Bounds, Guard};

pub const MOST_ENTRIES: usize = 6;
pub const FIRST_VALUE: u8 = 1;
const SET_VALUE: u8 = 7;

/// A set of copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Copies(pub u8);

impl Copies {
    pub fn has(self, copy: usize) -> bool {
        self.0 & 1 << copy != 0
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Job {
    #[default]
    Open,
    /// A plain `SET`. It also says that the router is done with the payment.
    Set,
    Add,
    /// An `Add` whose attempts all have one ticket.
    Pay,
    Repeat,
    Read,
    Inspect,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Session {
    #[default]
    New,
    Applied(u8),
    Settled,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Data {
    pub value: u8,
    pub session: Session,
}

/// A job's reply, and its effect on the row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Outcome {
    pub reply: Option<u8>,
    pub effect: Option<u8>,
}

impl Data {
    pub const FIRST: Self = Self { value: FIRST_VALUE, session: Session::New };

    pub fn evaluate(self, job: Job) -> Outcome {
        let (reply, effect) = match (job, self.session) {
            (Job::Pay | Job::Repeat, Session::Applied(reply)) => (Some(reply), None),
            (Job::Add, _) | (Job::Pay, Session::New) => (Some(self.value + 1), Some(self.value + 1)),
            (Job::Set, _) => (Some(0), Some(SET_VALUE)),
            (Job::Read, _) => (Some(self.value), None),
            (Job::Open | Job::Inspect | Job::Pay | Job::Repeat, _) => (None, None),
        };
        Outcome { reply, effect }
    }

    pub fn after(self, job: Job, Outcome { reply, effect }: Outcome) -> Self {
        let session = match (job, reply) {
            (Job::Set, _) => Session::Settled,
            (Job::Pay, Some(reply)) if self.session != Session::Settled => Session::Applied(reply),
            _ => self.session,
        };
        Self { value: effect.unwrap_or(self.value), session }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Entry {
    pub term: u8,
    pub job: Job,
    pub claimed: Outcome,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Log {
    entries: [Entry; MOST_ENTRIES],
    pub last: u8,
}

impl Log {
    pub fn at(&self, index: u8) -> Entry {
        index.checked_sub(1).map_or_else(Entry::default, |at| self.entries[usize::from(at)])
    }

    pub fn end(&self) -> (u8, u8) {
        (self.at(self.last).term, self.last)
    }

    /// Whether it has the other's entries through `index`.
    pub fn holds(&self, other: &Self, index: u8) -> bool {
        index <= self.last && self.at(index).term == other.at(index).term
    }

    pub fn through(mut self, last: u8) -> Self {
        self.entries[usize::from(last)..].fill(Entry::default());
        Self { last, ..self }
    }

    /// What a copy that was never altered holds after the entry at `index`.
    pub fn truth(&self, index: u8) -> Data {
        (1..=index)
            .map(|at| self.at(at).job)
            .fold(Data::FIRST, |data, job| data.after(job, data.evaluate(job)))
    }
}

/// What a copy made of one entry: all its data at an inspection, or a result that is not the leader's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Finding {
    Data(Data),
    Result(Outcome),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Digest {
    pub index: u8,
    pub finding: Finding,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Replica {
    pub term: u8,
    pub leads: bool,
    pub is_recovering: bool,
    pub has_given_up: bool,
    pub log: Log,
    pub applied: u8,
    pub data: Data,
    /// Its own results for the entries after the applied one.
    ahead: [Outcome; MOST_ENTRIES],
    pub matched_after: u8,
    /// The latest that it has sent.
    pub digest: Option<Digest>,
}

impl Replica {
    pub fn new() -> Self {
        let mut copy = Self { term: 1, data: Data::FIRST, ..Self::default() };
        copy.propose(Job::Open);
        copy.apply(1);
        Self { matched_after: 1, ..copy }
    }

    pub fn serves(&self) -> bool {
        self.leads && self.log.at(self.applied).term == self.term
    }

    /// Whether its log so far is that of its term's leader.
    pub fn is_in_step(&self) -> bool {
        self.log.end().0 == self.term
    }

    fn outcome(&self, index: u8) -> Outcome {
        self.ahead[usize::from(index - 1)]
    }

    pub fn newest(&self) -> Data {
        self.as_of(self.log.last)
    }

    /// Its data at this entry, or at the one that it has applied if that is later.
    pub fn as_of(&self, index: u8) -> Data {
        let unapplied = self.applied + 1..=index;
        unapplied.fold(self.data, |data, index| data.after(self.log.at(index).job, self.outcome(index)))
    }

    /// Its writes to the row that it has not applied.
    pub fn written_ahead(&self) -> impl Iterator<Item = u8> {
        (self.applied + 1..=self.log.last).filter(|&index| self.outcome(index).effect.is_some())
    }

    fn push(&mut self, entry: Entry, outcome: Outcome) {
        let at = usize::from(self.log.last);
        (self.log.entries[at], self.ahead[at]) = (entry, outcome);
        self.log.last += 1;
    }

    pub fn propose(&mut self, job: Job) {
        let claimed = self.newest().evaluate(job);
        self.push(Entry { term: self.term, job, claimed }, claimed);
    }

    fn check(&mut self, entry: Entry, bounds: &Bounds) {
        let (mut data, index) = (self.newest(), self.log.last + 1);
        if data.session == Session::Settled && !bounds.has(Guard::FollowersKnowWhatIsSettled) {
            data.session = Session::New;
        }
        let own = data.evaluate(entry.job);
        let is_excused =
            entry.job == Job::Repeat && own.reply.is_none() && !bounds.has(Guard::RepeatsAreChecked);
        if own != entry.claimed && !is_excused {
            self.matched_after = index;
            self.digest = Some(Digest { index, finding: Finding::Result(own) });
        }
        self.push(entry, if bounds.has(Guard::CopiesStoreTheirOwn) { own } else { entry.claimed });
    }

    /// Takes on a log that has all that this copy has applied, unless it holds all of it already.
    pub fn accept(&mut self, log: &Log, bounds: &Bounds) {
        if self.log.holds(log, log.last) {
            return;
        }
        if !log.holds(&self.log, self.log.last) {
            self.cut_back(self.applied);
            self.matched_after = self.applied;
        }
        (self.log.last + 1..=log.last).for_each(|index| self.check(log.at(index), bounds));
    }

    fn cut_back(&mut self, last: u8) {
        self.log = self.log.through(last);
        self.ahead[usize::from(last)..].fill(Outcome::default());
    }

    pub fn apply(&mut self, through: u8) {
        for index in self.applied + 1..=through {
            let (job, outcome) =
                (self.log.at(index).job, std::mem::take(&mut self.ahead[usize::from(index - 1)]));
            (self.applied, self.data) = (index, self.data.after(job, outcome));
            if job == Job::Inspect {
                self.digest = Some(Digest { index, finding: Finding::Data(self.data) });
            }
        }
    }

    /// It starts from a checkpoint of all that it had applied, and works out the rest again in silence.
    pub fn restart(&mut self, bounds: &Bounds) {
        let (log, digest) = (self.log, self.digest);
        self.cut_back(self.applied);
        self.matched_after = if bounds.has(Guard::RestartsVouchForNothingApplied) { self.applied } else { 0 };
        self.accept(&log, bounds);
        (self.leads, self.digest) = (false, digest);
    }

    pub fn copy_from(&mut self, source: &Self, bounds: &Bounds) {
        let (log, applied) = (self.log, source.applied);
        *self = Self {
            term: source.term,
            is_recovering: self.is_recovering,
            log: source.log.through(applied),
            applied,
            data: source.data,
            matched_after: applied,
            ..Self::default()
        };
        if log.holds(&source.log, applied) {
            self.accept(&log, bounds);
        }
    }
}
