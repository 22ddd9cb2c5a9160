//! The copies, one router and one alteration: what may happen next, and what must always hold.
//!
//! Raft is taken as sound, so an election is one step. A message is late, or lost, when the step that reads it comes
//! late or never. The router's tally and the verdict are the real code.

use countersign_node::agreement;
use countersign_router::{Count, Tally};
use countersign_types::command::{Reply, Value};
use countersign_types::order::Seat;
use countersign_types::wire::client::{Basis, Fingerprint};
use countersign_types::wire::image::{Manifest, Offer};
use countersign_types::{CopyId, Hash, ProcessId, RangeId};

use crate::copy::{Copies, Data, Digest, FIRST_VALUE, Finding, Job, Log, Replica, Session};
use crate::{Bounds, Guard};

pub const RIGHT_ANSWERS: &str = "a leader gives only right answers";
pub const RIGHT_READS: &str = "a read gives a committed value that is no older than the read";
pub const NO_SPREAD: &str = "a copy is wrong only if it was altered";
pub const ONE_SOUND: &str = "a sound copy holds all that is committed";
pub const NO_BLAME: &str = "no sound copy is blamed";
pub const NO_ALARM: &str = "copies differ only after an alteration";

/// What a leader last heard from a follower.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Word {
    after: u8,
    through: u8,
}

/// A claim or an opinion.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Testimony {
    is_claim: bool,
    term: u8,
    /// Each with its value, the entry that it rests on, and its index.
    versions: [Option<(u8, u8, u8)>; 3],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State<const N: usize> {
    copies: [Replica; N],
    /// For each leader, from each follower.
    heard: [[Word; N]; N],
    committed: Log,
    /// What was committed when the read was sent, and what each copy has said to it.
    read: Option<(u8, [Option<Testimony>; N])>,
    altered: Option<u8>,
    proposals: u8,
    restarts: u8,
    images: u8,
    broken: Option<&'static str>,
}

/// The states that can follow one, each with what led to it and at which copy.
pub type Next<const N: usize> = Vec<(&'static str, usize, State<N>)>;

fn seat(copy: usize) -> Seat {
    Seat { node: ProcessId(copy as u16), copy: CopyId(copy as u32) }
}

fn hash(finding: Finding) -> Hash {
    let mut hash = Hash::default();
    let seed = std::hash::BuildHasher::hash_one(&foldhash::quality::FixedState::default(), finding);
    hash.0[..8].copy_from_slice(&seed.to_le_bytes());
    hash
}

impl<const N: usize> State<N> {
    const MAJORITY: usize = N / 2 + 1;

    /// The first copy leads the first term.
    pub fn first() -> Self {
        let mut copies = [Replica::new(); N];
        copies[0].leads = true;
        let (read, altered, proposals, restarts, images, broken) = Default::default();
        let (heard, committed) = ([[Word::default(); N]; N], copies[0].log);
        Self { copies, heard, committed, read, altered, proposals, restarts, images, broken }
    }

    fn others(of: usize) -> impl Iterator<Item = usize> + Clone {
        (0..N).filter(move |&other| other != of)
    }

    pub fn successors(&self, bounds: &Bounds, next: &mut Next<N>) {
        let mut step = |what, at, change: &dyn Fn(&mut Self)| {
            let mut state = *self;
            change(&mut state);
            // A copy that does not lead remembers nothing of its followers.
            (0..N)
                .filter(|&at| !state.copies[at].leads)
                .for_each(|at| state.heard[at] = [Word::default(); N]);
            next.extend((state != *self).then_some((what, at, state)));
        };
        if bounds.reads && self.read.is_none() {
            step("a read is sent", 0, &|it| it.read = Some((it.committed.last, [None; N])));
        }
        for at in 0..N {
            self.fail(at, bounds, &mut step);
            self.stand(at, bounds, &mut step);
            step("speaks to the read", at, &|it| it.testify(at, bounds));
            if self.copies[at].leads {
                self.lead(at, bounds, &mut step);
                self.settle(at, bounds, &mut step);
            }
        }
    }

    fn fail(
        &self,
        at: usize,
        bounds: &Bounds,
        step: &mut impl FnMut(&'static str, usize, &dyn Fn(&mut Self)),
    ) {
        let Replica { data, log, is_recovering, .. } = self.copies[at];
        if self.altered.is_none() {
            // What it once was, and what the next write would make it.
            let rows = [FIRST_VALUE, data.value + 1].map(|value| Data { value, ..data });
            let sessions =
                [Session::New, Session::Applied(0), Session::Settled].map(|session| Data { session, ..data });
            let sessions = sessions.into_iter().filter(|_| bounds.jobs[0].contains(&Job::Pay));
            for altered in rows.into_iter().chain(sessions).filter(|altered| *altered != data) {
                step("is altered", at, &|it| (it.copies[at].data, it.altered) = (altered, Some(at as u8)));
            }
        }
        if self.restarts < bounds.restarts {
            step("restarts, and may have forgotten its term", at, &|it| {
                it.copies[at].restart(bounds);
                (it.copies[at].term, it.copies[at].is_recovering) = (log.end().0, true);
                it.restarts += 1;
            });
        }
        if self.restarts < bounds.restarts && self.altered.is_none() {
            step("goes back to its first disk, which is the one alteration", at, &|it| {
                (it.copies[at], it.altered) = (Replica::new(), Some(at as u8));
                (it.copies[at].is_recovering, it.restarts) = (true, it.restarts + 1);
            });
        }
        if is_recovering {
            let term = self.copies.iter().map(|copy| copy.term).max().unwrap_or(0);
            let best = self.copies.iter().map(|copy| copy.log).max_by_key(Log::end).unwrap_or(log);
            step("recovers", at, &|it| {
                it.copies[at].accept(&best, bounds);
                (it.copies[at].term, it.copies[at].is_recovering) = (term, false);
            });
        }
    }

    fn stand(
        &self,
        at: usize,
        bounds: &Bounds,
        step: &mut impl FnMut(&'static str, usize, &dyn Fn(&mut Self)),
    ) {
        let (candidate, term) =
            (&self.copies[at], 1 + self.copies.iter().map(|copy| copy.term).max().unwrap_or(0));
        let would_vote = |copy: &Replica| !copy.is_recovering && copy.log.end() <= candidate.log.end();
        if term > bounds.terms || candidate.has_given_up {
            return;
        }
        let majorities = (0..1 << N)
            .map(Copies)
            .filter(|set| set.has(at) && set.0.count_ones() as usize == Self::MAJORITY);
        for voters in
            majorities.filter(|set| (0..N).all(|voter| !set.has(voter) || would_vote(&self.copies[voter])))
        {
            step("is elected", at, &|it| {
                for voter in (0..N).filter(|&voter| voters.has(voter)) {
                    (it.copies[voter].term, it.copies[voter].leads) = (term, voter == at);
                }
                it.heard[at] = [Word::default(); N];
                it.copies[at].propose(Job::Open);
            });
        }
    }

    fn lead(
        &self,
        at: usize,
        bounds: &Bounds,
        step: &mut impl FnMut(&'static str, usize, &dyn Fn(&mut Self)),
    ) {
        let leader = &self.copies[at];
        for &job in bounds
            .jobs
            .get(usize::from(self.proposals))
            .filter(|_| leader.serves())
            .copied()
            .unwrap_or_default()
        {
            let job = match (job, leader.newest().session) {
                (Job::Pay, Session::Settled) => continue,
                (Job::Pay, Session::Applied(_)) => Job::Repeat,
                _ => job,
            };
            step("proposes", at, &|it| {
                it.copies[at].propose(job);
                it.proposals += 1;
            });
        }
        for to in Self::others(at)
            .filter(|&to| self.copies[to].term <= leader.term && !self.copies[to].is_recovering)
        {
            let follower = &self.copies[to];
            step("learns of the term", to, &|it| {
                (it.copies[to].term, it.copies[to].leads) = (leader.term, false)
            });
            if !follower.has_given_up {
                step("takes its leader's entries", to, &|it| {
                    (it.copies[to].term, it.copies[to].leads) = (leader.term, false);
                    it.copies[to].accept(&leader.log, bounds);
                    it.copies[to].apply(leader.applied);
                });
            }
            if follower.term == leader.term && follower.is_in_step() && !follower.has_given_up {
                let word = Word { after: follower.matched_after, through: follower.log.last };
                step("is heard by its leader", to, &|it| it.heard[at][to] = word);
            }
            // The leader may have trimmed all that it has applied.
            let is_behind = follower.has_given_up || !follower.log.holds(&leader.log, leader.applied);
            let is_same =
                |it: &Replica| !it.has_given_up && (it.applied, it.data) == (leader.applied, leader.data);
            let is_agreed = Self::others(at).any(|other| other != to && is_same(&self.copies[other]))
                || !bounds.has(Guard::ImagesNeedTwoCopies);
            if is_behind && is_agreed && leader.applied >= follower.applied && self.images < bounds.images {
                step("takes an image", to, &|it| {
                    it.copies[to].copy_from(leader, bounds);
                    it.images += 1;
                });
            }
        }
        for index in (leader.applied + 1..=leader.log.last).filter(|&index| self.may_commit(at, index)) {
            step("commits", at, &|it| {
                it.copies[at].apply(index);
                if index > it.committed.last {
                    it.committed = leader.log.through(index);
                }
            });
        }
    }

    fn may_commit(&self, at: usize, index: u8) -> bool {
        let (leader, followers) = (&self.copies[at], Self::others(at));
        leader.log.at(index).term == leader.term
            && 1 + followers.filter(|&other| self.heard[at][other].through >= index).count() >= Self::MAJORITY
    }

    /// The followers that the leader has heard got its result for the entry.
    fn matching(&self, at: usize, index: u8) -> impl Iterator<Item = usize> {
        let covers = move |Word { after, through }| after < index && index <= through;
        Self::others(at).filter(move |&other| covers(self.heard[at][other]))
    }

    /// Any one copy judges itself by any of the manifests of one entry.
    fn settle(
        &self,
        at: usize,
        bounds: &Bounds,
        step: &mut impl FnMut(&'static str, usize, &dyn Fn(&mut Self)),
    ) {
        let leader = &self.copies[at];
        for index in
            (1..=leader.log.last).filter(|&index| bounds.verdicts && leader.log.at(index).term == leader.term)
        {
            let sent =
                |copy: &Replica| copy.digest.filter(|it| it.index == index && copy.term == leader.term);
            let digests = self
                .copies
                .each_ref()
                .map(sent)
                .map(|it| it.filter(|it| matches!(it.finding, Finding::Data(_))));
            if digests.iter().all(Option::is_none) {
                continue;
            }
            let truth = Finding::Data(leader.log.truth(index - 1));
            for arrived in (0..1 << N)
                .map(Copies)
                .filter(|set| (0..N).all(|copy| !set.has(copy) || digests[copy].is_some()))
            {
                let polled =
                    (0..N).filter(|&copy| arrived.has(copy)).filter_map(|copy| Some((copy, digests[copy]?)));
                let manifest =
                    |finding| Manifest { at: index.into(), hash: hash(finding), bytes: 0, is_checked: true };
                let offers = polled.clone().map(|(_, it)| Offer::Manifest(manifest(it.finding)));
                let words: Vec<_> = offers.map(|offer| agreement::Word { offer, is_awaited: true }).collect();
                for (copy, Digest { finding, .. }) in
                    polled.filter(|(copy, _)| self.copies[*copy].term == leader.term)
                {
                    if agreement::is_sound(manifest(finding), &words, [Offer::Waiting].into_iter())
                        == Some(false)
                    {
                        step("gives up its data", copy, &|it| {
                            (it.copies[copy].has_given_up, it.copies[copy].leads) = (true, false);
                            it.broken = (finding == truth).then_some(NO_BLAME);
                        });
                    }
                }
            }
        }
    }

    fn testimony(&self, at: usize, bounds: &Bounds) -> Option<Testimony> {
        let copy = &self.copies[at];
        if copy.leads {
            let is_fit = copy.serves();
            let changes = |&index: &u8| {
                let entry = copy.log.at(index);
                entry.job == Job::Open || entry.claimed.effect.is_some()
            };
            let index = (1..=copy.applied).rfind(changes).unwrap_or(0);
            let versions = [Some((copy.data.value, 0, index)), None, None];
            return is_fit.then_some(Testimony { is_claim: true, term: copy.term, versions });
        }
        let is_fit = !copy.has_given_up
            && (!copy.is_recovering || !bounds.has(Guard::OpinionsWaitForRecovery))
            && (copy.is_in_step() || !bounds.has(Guard::OpinionsWaitForTheLeadersLog));
        is_fit.then(|| {
            let (mut versions, mut ends) = ([None; 3], copy.written_ahead().map(|index| index - 1));
            for (at, rests_on) in [0].into_iter().chain(copy.written_ahead()).enumerate() {
                let value = copy.as_of(rests_on).value;
                let end = ends.next().filter(|_| bounds.has(Guard::VersionsEndAtTheNextWrite));
                versions[at] = Some((value, rests_on, end.unwrap_or(copy.log.last)));
            }
            Testimony { is_claim: false, term: copy.term, versions }
        })
    }

    /// A read that has a majority's words is counted, and leaves no trace unless it is wrong.
    fn testify(&mut self, at: usize, bounds: &Bounds) {
        let Some((sent_at, mut said)) = self.read.filter(|(_, said)| said[at].is_none()) else { return };
        said[at] = self.testimony(at, bounds);
        if said.iter().flatten().count() < Self::MAJORITY {
            self.read = Some((sent_at, said));
            return;
        }
        let mut tally = Tally::default();
        let claimed = said.iter().flatten().find(|it| it.is_claim).and_then(|it| it.versions[0]);
        let claimed = claimed.map(|(value, ..)| Reply::One(Value::Integer(value.into())));
        let leader = (0..N).rfind(|&copy| said[copy].is_some_and(|it| it.is_claim)).unwrap_or(0);
        let crew = countersign_types::wire::client::Crew::of(seat(leader).node);
        for (copy, it) in (0..N).filter_map(|copy| Some((copy, said[copy]?))) {
            let is_blind = |guard| !it.is_claim && !bounds.has(guard);
            let version = |(value, rests_on, index): (u8, u8, u8)| {
                let basis = Basis {
                    range: RangeId(0),
                    term: if bounds.has(Guard::OpinionsAreOfTheSameTerm) { it.term.into() } else { 0 },
                    version: 0,
                    index: if is_blind(Guard::OpinionsAreNewEnough) { u64::MAX } else { index.into() },
                    rests_on: if is_blind(Guard::OpinionsRestOnCommits) { 0 } else { rests_on.into() },
                    owes: 0,
                    point: 0,
                    has_changed: false,
                    crew,
                    votes: if it.is_claim { 2 * (Self::MAJORITY as u8 - 1) } else { 2 },
                    pairs: countersign_types::starts::Pairs(1),
                };
                (Reply::One(Value::Integer(value.into())), basis)
            };
            let (node, mut versions) =
                (seat(copy).node, Vec::from_iter(it.versions.into_iter().flatten().map(version)));
            if it.is_claim {
                let (reply, basis) = versions.remove(0);
                tally.note_claim(node, reply.into(), basis);
            } else if tally.ask(node) {
                // Any of them may be the one that the router compares, if their entries overlap.
                versions.sort_by_key(|(reply, _)| Some(reply) != claimed.as_ref());
                let hashed =
                    versions.iter().map(|(reply, basis)| (Fingerprint::of(Some(reply), &[]), *basis));
                tally.note_opinion(node, hashed.collect());
            }
        }
        if let Count::Agreed(_) =
            tally.count(N, |_, reply| Some(Fingerprint::of(reply.decode().as_ref(), &[])))
            && let Some(Reply::One(Value::Integer(value))) = tally.claimed().and_then(|reply| reply.decode())
        {
            let mut values = (sent_at..=self.committed.last).map(|index| self.committed.truth(index).value);
            self.broken = (!values.any(|right| value == right.into())).then_some(RIGHT_READS);
        }
    }

    fn would_answer(&self, at: usize, index: u8, bounds: &Bounds) -> bool {
        !bounds.has(Guard::AnswersWaitForMatches) || 1 + self.matching(at, index).count() >= Self::MAJORITY
    }

    /// The first property that the state breaks.
    pub fn check(&self, bounds: &Bounds) -> Result<(), &'static str> {
        let require = |holds: bool, property| if holds { Ok(()) } else { Err(property) };
        self.broken.map_or(Ok(()), Err)?;
        let is_sound = |copy: &Replica| {
            copy.data == copy.log.truth(copy.applied) && copy.newest() == copy.log.truth(copy.log.last)
        };
        for (at, copy) in self.copies.iter().enumerate() {
            let is_wrong = |&index: &u8| {
                let entry = copy.log.at(index);
                entry.term == copy.term
                    && entry.claimed.reply != copy.log.truth(index - 1).evaluate(entry.job).reply
            };
            let mut wrong = (1..=copy.applied).filter(|_| copy.leads).filter(is_wrong);
            require(!wrong.any(|index| self.would_answer(at, index, bounds)), RIGHT_ANSWERS)?;
            let has_excuse = self.altered == Some(at as u8);
            require(has_excuse || is_sound(copy), NO_SPREAD)?;
            let dissents = matches!(copy.digest, Some(Digest { finding: Finding::Result(_), .. }));
            require(self.altered.is_some() || !dissents, NO_ALARM)?;
        }
        let is_keeper = |copy: &Replica| {
            !copy.has_given_up && copy.log.holds(&self.committed, self.committed.last) && is_sound(copy)
        };
        require(self.copies.iter().any(is_keeper), ONE_SOUND)
    }

    pub fn describe(&self) -> String {
        let describe = |(at, copy): (usize, &Replica)| {
            let Replica { term, leads, applied, data, matched_after, .. } = copy;
            let jobs: Vec<_> = (1..=copy.log.last).map(|index| copy.log.at(index).job).collect();
            format!(
                "    {at}@{term} leads={leads} {jobs:?} applied={applied} {data:?} matched_after={matched_after}\n"
            )
        };
        self.copies.iter().enumerate().map(describe).collect()
    }
}
