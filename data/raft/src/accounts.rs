//! What a copy knows of each other copy's history, so that a node which lies cannot make two honest copies part.
//!
//! Raft believes its leader. But a leader that lies can give its followers different logs, and a follower that lies can
//! deny what it has acknowledged. So a copy backs no answer, by confirming, committing or offering an entry, until it has
//! *passed* the entry. For that, every other voter must be accounted for, in one of three ways:
//!
//! - It has synced and *promised* the same log, hash and all. Followers promise each other directly, and an acknowledgment is a
//!   promise to the leader. A follower needs no promise from its leader, the only copy that gets its confirmations.
//! - It has *noted* the position without the entries. A copy asks for that when a promise is late, so a voter that lags
//!   costs a round trip and stops nothing.
//! - It is *out*: this node has found it silent for itself. Approvers hold a *deposit* in place of its note, and it is told what it has missed when it returns.
//!
//! A copy never drops what it has passed. It drops what it has promised only when the other releases it, by saying in a
//! later term how far it has passed. What another copy has passed, or asked it to note, is a *debt*: while its log lacks
//! one, it passes nothing and answers no read. It applies only entries that the creditor has *shown* to be its own, by
//! their hash. What is applied cannot be taken back, and a split, a merge or a move would carry it out of the debt's reach.
//!
//! The owner keeps what the log lacks of this through a restart. After a start a copy *meets* each other copy, by the same question that asks for a note.
//! Until then it passes nothing without that copy, and drops none of its log that the other has not denied in an *affidavit*. If the other has
//! noted more for it than its disk still has, it *recalls* that as a debt of its own.
//!
//! So two honest copies back one history, whichever of them fails when.
//! With no liar, none of this stops an election: a follower promises only what its leader's disk has, and a copy passes or asks
//! for only what a quorum has synced, so every debt is in every later leader's log.

use countersign_types::order::Seat;
use countersign_types::wire::history::{Claim, Deposit};
use countersign_types::wire::raft::{Index, Link, Position, Term};
use countersign_types::{Millis, ProcessId};
use smallvec::SmallVec;

use crate::log::Log;

/// What another copy has claimed beyond all that this one has passed.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Debt {
    pub passed: Link,
    /// No less than that.
    pub link: Link,
    /// What it has passed and synced. A crash would leave it bound by none of the rest.
    synced: Link,
    /// The term in which it said so.
    said_in: Term,
}

/// The latest question to another copy.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Question {
    pub nonce: u64,
    /// The index that this copy wanted to reach.
    pub about: Index,
    /// The index of the entry that it would drop, or 0.
    pub to_drop: Index,
    pub asked_at: Millis,
    pub unanswered_since: Option<Millis>,
    /// How often it has been asked about that index.
    pub repeats: u32,
    /// The debt has not risen since the nonce was drawn, so the answer is the latest word on it.
    pub is_latest: bool,
    pub has_probed: bool,
}

/// Another copy has shown a log that cannot be the same as this one's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Odds {
    pub other: ProcessId,
    /// The copy begins a new term then, unless the difference has ended and was not proved.
    pub until: Millis,
    /// Honest copies could not have come to it.
    pub is_proved: bool,
}

/// What stands in for the other copy's answers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Apart {
    /// It is out, and may return.
    pub is_awaited: bool,
    /// How far this copy has made deposits for it in this term, and how far approvers hold them.
    pub depositing: Index,
    pub deposited: Index,
    /// The last term of which they have held any.
    pub held_in: Term,
    /// The latest deposit, while that does not show that this copy has passed an entry of its term.
    pub opening: Option<Link>,
    /// The latest debt that the owner has handed in.
    pub taken: Option<Deposit>,
    /// What an earlier start had deposited for it, until the two meet.
    pub claim: Option<Link>,
}

/// All that a copy keeps about one other.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Account {
    pub seat: Seat,
    /// In any membership from the committed one on.
    pub is_voter: bool,
    pub is_met: bool,
    /// The latest membership is without it.
    pub is_leaving: bool,
    /// Its node says that the range has removed it. Unless it is leaving here too, this copy is behind, and knows too
    /// few of the voters to go on.
    pub is_gone: bool,
    /// Operators have given it up, and it has not answered since.
    pub is_forgiven: bool,
    /// It is not met, and out.
    pub is_excused: bool,
    /// Its last promise came after a note, so it is asked for the next note at once.
    pub is_late: bool,
    /// How far it has promised or noted this copy's log in this term, and how far it has that on its disk.
    pub credit: Index,
    pub synced: Index,
    /// How far it has done so in any term, or approvers have held a deposit for it.
    pub best_credit: Index,
    /// Its first and its latest promise of entries that have yet to come here.
    early: Option<Box<[Link; 2]>>,
    /// How far this copy has promised it the log, and has not been released.
    pub promised: Index,
    /// How far this copy may have passed or promised before it restarted.
    pub doubt: Index,
    /// How far an earlier start had deposited the log for it.
    pub deposited_before: Index,
    /// What it said that it had noted, when the two met. It keeps that only in memory, and the doubt raises no debt, so
    /// this copy hands it back for as long as the doubt lasts.
    pub entrusted: Option<Box<Link>>,
    /// The same, if this copy's disk had lost it. Each of the two then owes it to the other.
    pub recalled: Option<Box<Link>>,
    /// The index of that, even after the log has it again.
    pub noted_before: Index,
    /// This copy has lost its disk, and may have passed as far as this on the other's promise. That need not have been
    /// on a quorum, so it binds this copy only for as long as it binds the other.
    pub pledged: Option<Box<Link>>,
    /// The debt that operators have forgiven or vouched for. Its node may return with an empty disk, and recall that.
    pub waived: Option<Box<Link>>,
    /// How far it has shown, by their hash, that it has passed this copy's very entries.
    shown: Index,
    /// An entry that it has passed, and that the log does not hold.
    witness: Option<Box<Link>>,
    /// How far this copy has passed without it, unless it has learned of that since.
    pub untold: Index,
    /// It has said that it went on without the entry at this index, or 0.
    pub overruled: Index,
    /// The last term in which it has claimed all that it has passed.
    pub spoke_in: Term,
    /// This copy overrules nothing until it has done so in the present one.
    pub must_speak: bool,
    pub apart: Option<Box<Apart>>,
    pub debt: Option<Box<Debt>>,
    pub question: Option<Box<Question>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Accounts {
    pub others: SmallVec<[Account; 2]>,
    pub passed: Link,
    /// How far it has asked for notes in this term.
    pub asked: Index,
    /// The entry of this term that it passes as soon as its leader has, or 0. See `openings`.
    pub prepared: Index,
    /// How far its own disk has the log.
    pub synced: Index,
    /// The one copy that it follows in this term, and the last entry of this term that their logs share.
    pub leader: Option<Seat>,
    pub matched: Index,
    /// How far that leader has itself said that it has committed.
    pub leader_commit: Index,
    /// The last entry that came early in this term. It has asked for that to be synced.
    pub early: Index,
    /// The last entry that came from its disk or from a copy other than its leader, unless the leader is known to hold it.
    pub foreign: Index,
    /// It is a voter in the committed membership, and in the latest unless it leads. Only then does it back answers.
    pub is_voter: bool,
    /// From this entry on it only follows what two other voters have passed. That is the one that removes it, or the very
    /// first for a learner: no voter owes a learner word of what it has passed, so notes would not keep a liar from misleading it.
    pub turning_point: Option<Index>,
    /// Its log is as it was at its start through here, which is the doubt of each new account.
    pub inherited: Index,
    /// No affidavit ends a doubt through here. An earlier start had relied on these entries, or promised later ones.
    pub relied_on: Index,
    /// The term in which operators last revoked a member, or let the range go on without what a disk has lost.
    pub pardoned_in: Option<Term>,
    /// Operators have given up whatever it may have passed before it lost its disk.
    pub is_waived: bool,
    /// It has long lacked a debt that its log contradicts, or its leader lacks too.
    /// It does not stand, so that the creditor can be elected.
    pub is_yielding: bool,
    /// It waits to pass this entry, and takes the promises that it lacks for late from this time on.
    pub awaited: Option<(Index, Millis)>,
    /// The entry that it last acknowledged while it could take no more, and when it may do so again.
    pub repeated: Option<(Index, Millis)>,
    /// It is to drop its log from this entry on, and may not yet.
    pub would_drop: Option<Link>,
    /// How far back it has dropped its log in this term, because the leader's opening named another hash.
    pub dropped_to: Option<Index>,
    pub odds: Option<Odds>,
    /// While another follower holds it up: how many answers have borne that out, and from when the next counts.
    pub held_up: Option<(u8, Millis)>,
    /// When it next has a question to ask, or a wait to end.
    pub due_at: Option<Millis>,
}

impl Account {
    pub fn new(seat: Seat, doubt: Index) -> Self {
        Self {
            seat,
            is_voter: false,
            is_met: false,
            is_leaving: false,
            is_gone: false,
            is_forgiven: false,
            is_excused: false,
            is_late: false,
            credit: 0,
            synced: 0,
            best_credit: 0,
            early: None,
            promised: 0,
            doubt,
            deposited_before: 0,
            entrusted: None,
            recalled: None,
            noted_before: 0,
            pledged: None,
            waived: None,
            shown: 0,
            witness: None,
            untold: 0,
            overruled: 0,
            spoke_in: 0,
            must_speak: false,
            apart: None,
            debt: None,
            question: None,
        }
    }

    /// Whether the two have met, and nothing that it has said is still open. That is so for nearly every write.
    #[inline]
    pub fn is_square(&self) -> bool {
        let Self { is_met, is_excused, is_gone, early, witness, recalled, pledged, debt, .. } = self;
        is_met
            & !is_excused
            & !is_gone
            & early.is_none()
            & witness.is_none()
            & recalled.is_none()
            & pledged.is_none()
            & debt.is_none()
    }

    /// Takes a promise of the present term.
    #[inline]
    pub fn take_promise(&mut self, link: Link, log: &Log) {
        if link.at.index > log.last().index {
            // The first is kept too, or a copy that is always a step behind would reach none.
            self.early.get_or_insert_with(|| Box::new([link; 2]))[1] = link;
        } else if log.holds_link(&link) {
            self.raise_credit(link.at.index);
            self.synced = self.synced.max(link.at.index);
        }
    }

    #[inline]
    pub fn raise_credit(&mut self, index: Index) {
        (self.credit, self.best_credit) = (self.credit.max(index), self.best_credit.max(index));
        if self.credit >= self.untold {
            self.untold = 0;
        }
    }

    /// Its promises and notes so far no longer count.
    pub fn void_credit(&mut self) {
        (self.credit, self.synced, self.early) = (0, 0, None);
        self.void_deposits();
    }

    pub fn void_deposits(&mut self) {
        self.apart.iter_mut().for_each(|it| (it.depositing, it.deposited) = (0, 0));
    }

    /// Compares what it has said with a log that may have grown since.
    #[inline]
    pub fn catch_up(&mut self, passed: Position, commit: Index, log: &Log) {
        if let Some(early) = self.early.take_if(|early| early[0].at.index <= log.last().index) {
            early.into_iter().for_each(|link| self.take_promise(link, log));
        }
        if let Some(link) = self.witness.take_if(|link| link.at.index <= commit || log.holds_link(link)) {
            self.shown = self.shown.max(link.at.index);
        }
        // If this copy has passed a later term without it, the range has gone on, and the other must give way.
        let is_paid =
            |link: &Link| link.at.term < passed.term || (link.at.index <= passed.index && log.includes(link));
        self.recalled.take_if(|link| is_paid(link));
        self.pledged.take_if(|link| is_paid(link));
        let Some(Debt { synced, link, .. }) = self.debt.as_deref().cloned() else { return };
        if log.holds_link(&synced) {
            self.raise_credit(synced.at.index);
        }
        if is_paid(&link) {
            self.debt = None;
        }
    }

    /// Takes its claim, made in `term`. Returns how much of that now binds this copy.
    ///
    /// A claim that `is_current` is the other's latest, so it may also lower the debt. This copy has itself claimed its log
    /// through `relied_on`, so no honest range has other entries there, of any term.
    pub fn take_claim(
        &mut self,
        claim: &Claim,
        term: Term,
        is_current: bool,
        (log, relied_on): (&Log, Index),
    ) -> Link {
        // Were it to note what contradicts its log, one copy's fault would stop them both.
        let link = match claim.asked.filter(|asked| asked.at > claim.passed.at) {
            Some(asked)
                if !log.contradicts(&asked) && (asked.at.index > relied_on || log.includes(&asked)) =>
            {
                asked
            }
            _ => claim.passed,
        };
        let is_refused = claim.asked.is_some_and(|asked| asked != link);
        let link = claim.entrusted.filter(|entrusted| entrusted.at > link.at).unwrap_or(link);
        let synced = if claim.is_synced { claim.passed } else { Link::default() };
        let new = Debt { passed: claim.passed, link, synced, said_in: term };
        let Some(old) = self.debt.as_deref_mut() else {
            self.debt = Some(Box::new(new));
            self.question.iter_mut().for_each(|question| question.is_latest = false);
            return link;
        };
        // A crash may have taken the entry that it had asked for, and a liar given it another in the same term.
        let is_fork = |old: &Link| link.at.term == old.at.term && log.includes(old) && !log.includes(&link);
        old.synced = if synced.at > old.synced.at { synced } else { old.synced };
        // A copy that has restarted says all that it may have relied on only once the two have met.
        if !claim.has_forgotten && (term > old.said_in || (is_current && !is_refused)) {
            *old = new;
        } else if link.at > old.link.at || is_fork(&old.link) {
            let passed = if claim.passed.at > old.passed.at { claim.passed } else { old.passed };
            *old = Debt { passed, link, synced: old.synced, said_in: term.max(old.said_in) };
        } else {
            old.passed = if claim.passed.at > old.passed.at { claim.passed } else { old.passed };
            return old.link;
        }
        self.question.iter_mut().for_each(|question| question.is_latest = false);
        link
    }

    /// Takes what it has deposited, or what an earlier start had noted for it.
    pub fn take_kept(&mut self, Deposit { term, passed, link, .. }: Deposit, log: &Log) {
        if term < self.spoke_in {
            return;
        }
        // It may be from a copy that has restarted, so it lowers no debt.
        self.take_claim(
            &Claim { passed, entrusted: Some(link), has_forgotten: true, ..Claim::default() },
            term,
            false,
            (log, 0),
        );
        // No word that it sent before that may lower the debt.
        self.debt.iter_mut().for_each(|debt| debt.said_in = debt.said_in.max(term));
        self.question.iter_mut().for_each(|question| question.is_latest = false);
    }

    /// The last position that the other may have passed on this copy's word, if its log ends no later than `doubt`.
    pub fn owed(&self, doubt: Position, log: &Log) -> Position {
        let index = self.promised.max(self.doubt).min(log.last_within(doubt));
        let held = Position { term: log.term_at(index).unwrap_or(log.base().term), index };
        let noted = self.debt.iter().map(|debt| debt.link).chain(self.pledged.as_deref().copied());
        noted.fold(held, |most, Link { at, .. }| Position {
            term: most.term.max(at.term),
            index: most.index.max(at.index),
        })
    }

    /// The two meet, and it says that it has noted this. An honest range has committed that, so it may be a debt again.
    pub fn entrust(&mut self, noted: Link, log: &Log) {
        let is_own = log.contradicts(&noted) || (noted.at > log.last() && noted.at.term == log.last().term);
        let link = if is_own { log.link_at(self.doubt) } else { Some(noted) };
        self.entrusted = link.filter(|_| self.doubt > 0).map(Box::new);
    }

    /// How far this copy may have passed on a deposit before it restarted, in a term after `term`. The other need not have
    /// known of that when it spoke.
    fn deposited_after(&self, term: Term, log: &Log) -> Index {
        Some(self.deposited_before.min(self.doubt)).filter(|&it| log.term_at(it) > Some(term)).unwrap_or(0)
    }

    /// It has passed another history, so this copy has passed nothing on its word. But that history may be what this copy
    /// sent as a leader, and dropped unanswered before it went on alone.
    pub fn end_doubt(&mut self, passed: Link, log: &Log) {
        self.doubt = self.deposited_after(passed.at.term, log);
    }

    /// It has passed the entries that lead to this link.
    pub fn take_witness(&mut self, link: Link, log: &Log) {
        if log.holds_link(&link) {
            self.shown = self.shown.max(link.at.index);
        } else if self.differing_witness(log).is_none() {
            self.witness = Some(Box::new(link));
        }
    }

    /// An honest log may hold another term's entry in a witness's place, but no other entry of the same term.
    fn differing_witness(&self, log: &Log) -> Option<Link> {
        self.witness.as_deref().copied().filter(|link| log.holds(link.at) && !log.holds_link(link))
    }

    /// How far it has passed this copy's own entries.
    pub fn witnessed(&self, log: &Log) -> Index {
        let passed = self.debt.as_ref().map(|debt| debt.passed).filter(|link| log.holds_link(link));
        self.shown.max(passed.map_or(0, |link| link.at.index))
    }

    /// The first entry that this copy owes it and lacks, among those that it has named.
    #[inline]
    pub fn lacked(&self, log: &Log) -> Option<&Link> {
        let debt = self.debt.as_deref().filter(|debt| !log.includes(&debt.link));
        let first = debt.map(|debt| if log.includes(&debt.passed) { &debt.link } else { &debt.passed });
        first.or_else(|| self.forgotten().find(|link| !log.includes(link)))
    }

    /// What this copy may have passed, by the other's word alone.
    #[inline]
    pub fn forgotten(&self) -> impl Iterator<Item = &Link> {
        self.recalled.iter().chain(&self.pledged).map(|link| &**link)
    }

    /// Whether approvers have yet to hold the first deposit of a term for it.
    pub fn awaits_opening(&self) -> bool {
        self.apart.as_ref().is_some_and(|it| it.opening.is_some() && it.depositing > it.deposited)
    }

    #[inline]
    pub fn earlier_claim(&self) -> Option<Link> {
        self.apart.as_ref().filter(|_| !self.is_met)?.claim
    }

    /// All the entries that it has named and that this copy must keep.
    pub fn claimed(&self) -> impl Iterator<Item = Link> {
        self.debt.iter().flat_map(|debt| [debt.link, debt.passed]).chain(self.forgotten().copied())
    }

    /// The entry that it has gone on without, or 0. It may have said so before it learned of a deposit for that entry.
    fn overrules(&self, log: &Log) -> Index {
        let passed = self.debt.as_ref().map_or(0, |debt| debt.passed.at.term);
        if self.deposited_after(passed, log) >= self.overruled { 0 } else { self.overruled }
    }

    /// The entries through this one may not be dropped on its account. No promise holds beyond `standing`, nor for an
    /// entry that the other itself has gone on without.
    fn lock(&self, standing: Index, log: &Log) -> Index {
        // Nor does one to a voter that operators have given up, while that stays out.
        let standing = if self.is_forgiven && self.is_excused {
            0
        } else {
            standing.min(self.overrules(log).wrapping_sub(1))
        };
        let debt =
            self.claimed().filter(|link| log.holds_link(link)).fold(0, |most, it| most.max(it.at.index));
        let is_given_up = self.is_excused && !self.apart.as_ref().is_some_and(|it| it.is_awaited);
        debt.max(self.promised.max(if is_given_up { 0 } else { self.doubt }).min(standing))
    }
}

impl Accounts {
    /// For a log that ends at `base`, which is committed.
    pub fn after(base: Link) -> Self {
        Self { passed: base, synced: base.at.index, ..Self::default() }
    }

    /// The log has been read from the disk through `last`. What it had committed, it had passed.
    pub fn restore(&mut self, commit: Link, last: Index) {
        (self.passed, self.synced, self.foreign, self.inherited) = (commit, last, last, last);
        self.others.iter_mut().for_each(|account| account.doubt = last);
    }

    /// As much of `wanted` as it may pass by accounting for the voters.
    #[inline]
    pub fn passable(&self, wanted: Index) -> Index {
        self.turning_point.map_or(wanted, |index| wanted.min(index - 1))
    }

    pub fn of(&mut self, seat: Seat) -> Option<&mut Account> {
        self.others.iter_mut().find(|account| account.seat == seat)
    }

    #[inline]
    pub fn voters(&self) -> impl Iterator<Item = &Account> + Clone {
        self.others.iter().filter(|account| account.is_voter)
    }

    /// The debts that the log lacks. Those to copies that it does not know as voters count too, since it may be behind.
    pub fn lacked<'a>(&'a self, log: &'a Log) -> impl Iterator<Item = (Seat, Link)> {
        self.others.iter().filter_map(|account| Some((account.seat, *account.lacked(log)?)))
    }

    /// Whether it has met every voter that is not out, and its log holds every debt.
    #[inline]
    pub fn is_sure(&self, log: &Log) -> bool {
        self.others.iter().all(|account| {
            (!account.is_voter
                || if account.is_gone { account.is_leaving } else { account.is_met || account.is_excused })
                && account.lacked(log).is_none()
        })
    }

    /// Whether it has heard from every voter what it may have passed before it lost its disk, and has that again.
    pub fn is_reminded(&self, log: &Log) -> bool {
        self.voters().all(|it| {
            (it.is_met || it.is_excused || it.is_gone) && it.forgotten().all(|link| log.includes(link))
        })
    }

    /// A debt that the log can never hold, short of dropping entries, and its creditor.
    pub fn contradicted_by(&self, log: &Log) -> Option<(Seat, Link)> {
        self.others.iter().find_map(|it| {
            let witness = it.debt.as_ref().and(it.differing_witness(log));
            Some((it.seat, it.claimed().chain(witness).find(|link| log.contradicts(link))?))
        })
    }

    /// The entries through this one may not be dropped.
    ///
    /// What two other voters have passed takes the place of any earlier lock. One of them is honest, so it holds all that
    /// the range has answered so far, and this copy is in its debt.
    ///
    /// With more than three voters, an entry that it has promised to a leader may have been on no quorum, and that leader
    /// may be silent for good. So two voters that have gone on without an entry release it from every promise. The honest
    /// one of them would have had to promise, note or collect the entry before anyone could pass it. A voter that operators have
    /// given up counts as one of the two.
    pub fn lock(&self, log: &Log) -> Index {
        // The one that they have revoked need not have been a voter.
        let is_pardoned =
            Some(log.last().term) <= self.pardoned_in && self.voters().all(|it| !it.is_forgiven);
        let overruled = self.voters().map(|it| if it.is_forgiven { 1 } else { it.overrules(log) });
        let overruled = overruled.chain([Index::from(is_pardoned)]).filter(|&it| it > 0);
        let overruled = second_highest(overruled.map(|it| Index::MAX - (it - 1)));
        let standing = Index::MAX - overruled;
        let floor = self.passed_by_two();
        let locks = self
            .voters()
            .map(|account| account.lock(standing, log))
            .chain([self.passed.at.index, self.asked]);
        let binds = |&index: &Index| log.term_at(index).is_some_and(|term| Position { term, index } > floor);
        locks.filter(binds).max().unwrap_or(0)
    }

    pub fn passed_by_two(&self) -> Position {
        second_highest(self.voters().filter_map(|it| Some(it.debt.as_ref()?.passed.at)))
    }

    /// Whether the entry that it would drop is still locked.
    pub fn may_not_drop(&self, log: &Log) -> bool {
        self.would_drop.is_some_and(|link| self.lock(log) >= link.at.index)
    }

    pub fn claim_to(&self, account: &Account, is_vouched: bool, commit: Index, log: &Log) -> Claim {
        let doubt =
            log.link_at(account.doubt).filter(|_| account.doubt > self.passed.at.index).map(|link| link.at);
        // A copy that cannot pass applies entries on a note all the same, and the note must then outlast the term.
        let applied = log
            .link_at(commit.min(account.best_credit))
            .filter(|link| account.is_met && link.at > self.passed.at);
        // A crash may have taken entries that it had had noted. If they were a liar's, no one will send them again.
        let is_lost = |link: &Link| {
            !log.includes(link) && (self.pardoned_in.is_some() || self.voters().any(|it| it.is_forgiven))
        };
        let entrusted = doubt.and(account.entrusted.as_deref().copied());
        let entrusted =
            entrusted.and_then(|link| if is_lost(&link) { log.link_at(account.doubt) } else { Some(link) });
        let asked = log.link_at(self.asked).filter(|_| self.asked > self.passed.at.index);
        // A later link of its own log would not stand for one that the log lacks.
        let recalled = account.recalled.as_deref().copied();
        // The other cannot refuse a deposit, as it can a note.
        let deposited = account.apart.as_ref().map_or(self.prepared, |it| it.depositing.max(self.prepared));
        let deposited = log.link_at(deposited).filter(|it| it.at > self.passed.at);
        // The other may have lost its promise of what binds a third. It would go on leading that one where it cannot follow.
        let elsewhere = self.voters().filter(|_| is_vouched && self.pardoned_in.is_none()).flat_map(|it| {
            [it.earlier_claim(), it.entrusted.as_deref().copied().filter(|link| link.at.index <= it.doubt)]
        });
        let elsewhere = elsewhere.flatten().filter(|link| link.at > self.passed.at && log.holds_link(link));
        let relied_on = [applied, entrusted, recalled, deposited, account.earlier_claim()]
            .into_iter()
            .flatten()
            .chain(elsewhere)
            .max_by_key(|link| link.at);
        Claim {
            passed: self.passed,
            is_synced: self.passed.at.index <= self.synced.max(log.base().index),
            asked,
            doubt: doubt.max(account.pledged.as_ref().map(|link| link.at)),
            entrusted: recalled.filter(|link| !log.includes(link)).or(relied_on),
            has_forgotten: !account.is_met,
        }
    }

    /// Promises count only in the term in which they were made, so that saying a later term releases them.
    pub fn enter_term(&mut self) {
        (self.asked, self.leader, self.matched, self.awaited, self.would_drop) = (0, None, 0, None, None);
        (self.dropped_to, self.leader_commit, self.early, self.prepared) = (None, 0, 0, 0);
        for account in &mut self.others {
            account.void_credit();
            account.must_speak = false;
            // A creditor may claim less in the new term.
            let question = account.question.as_deref_mut().filter(|it| it.unanswered_since.is_none());
            question.filter(|_| account.debt.is_some()).into_iter().for_each(|it| it.asked_at = 0);
        }
    }

    /// The log has dropped its entries after `index`.
    pub fn truncate(&mut self, index: Index) {
        let Self { asked, synced, matched, foreign, inherited, others, .. } = self;
        let of_others = others.iter_mut().flat_map(|it| {
            [
                &mut it.credit,
                &mut it.best_credit,
                &mut it.synced,
                &mut it.promised,
                &mut it.doubt,
                &mut it.deposited_before,
                &mut it.untold,
                &mut it.shown,
            ]
        });
        [asked, synced, matched, foreign, inherited]
            .into_iter()
            .chain(of_others)
            .for_each(|it| *it = index.min(*it));
        self.others.iter_mut().for_each(|account| account.overruled = 0);
        self.others.iter_mut().for_each(Account::void_deposits);
        (self.awaited, self.would_drop, self.early) = (None, None, 0);
        self.prepared = if index < self.prepared { 0 } else { self.prepared };
    }
}

pub(crate) fn second_highest<T: Ord + Default>(values: impl Iterator<Item = T>) -> T {
    let keep_two = |(first, second): (T, T), value: T| {
        if value > first { (value, first) } else { (first, second.max(value)) }
    };
    values.fold(Default::default(), keep_two).1
}
