//! The one question that copies ask each other. It is a request for a note, a meeting and a release, as the case may be.
//! `accounts` has the rules.

use countersign_types::order::Voters;
use countersign_types::wire::history::{Answer, Ask, Claim};

use super::*;
use crate::accounts::{Account, Accounts, Odds, Question};
use crate::limits::HELD_UP_ANSWERS;

/// Why a copy has a question for another.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reason {
    /// To pass this entry, it needs a note.
    Note(Index),
    /// It needs to know how far the other has passed, perhaps to apply this entry, or has something to tell it.
    News(Index),
    /// Its log lacks a debt. That may be a mistake which its creditor no longer makes, or one which its leader shares.
    Debt,
}

impl<C: Change> Raft<C> {
    /// Asks the copies that it has a reason to. A quorum has the log through `wanted`.
    #[inline]
    pub(super) fn ask(&mut self, wanted: Index, env: &dyn Environment, out: &mut Vec<Output>) {
        let State { accounts, commit, heard_commit, .. } = &mut self.state;
        let (passed, held) = (accounts.passed.at.index, accounts.synced.min(accounts.matched));
        accounts.awaited.take_if(|(index, _)| *index <= passed);
        if accounts.awaited.is_none() && accounts.passable(wanted.max(held)) > passed {
            accounts.awaited = Some((accounts.passable(wanted.max(held)), env.deadline(Timer::Late)));
        }
        accounts.due_at = accounts.awaited.map(|(_, at)| at);
        let is_plain = |it: &Account| {
            it.is_met
                && !it.is_gone
                && it.untold == 0
                && it.debt.is_none()
                && it.question.is_none()
                && !it.is_late
                && !it.must_speak
        };
        // Nearly every call ends here.
        if accounts.others.iter().all(is_plain)
            && *heard_commit <= commit.index
            && accounts.is_voter
            && accounts.due_at.is_none_or(|at| env.now() < at)
            && accounts.would_drop.is_none()
            && accounts.odds.is_none()
            && !accounts.is_yielding
            && accounts.held_up.is_none()
        {
            return;
        }
        self.ask_each(wanted, env, out);
    }

    #[cold]
    fn ask_each(&mut self, wanted: Index, env: &dyn Environment, out: &mut Vec<Output>) {
        let now = env.now();
        let is_overdue = self.state.accounts.due_at.take_if(|at| now >= *at).is_some();
        for at in 0..self.state.accounts.others.len() {
            let reason = self.reason(&self.state.accounts.others[at], wanted, is_overdue, env);
            let due_at = match reason {
                Some(reason) => Some(self.ask_one(at, reason, env, out)),
                None => self.state.accounts.others[at].question.take().and(None),
            };
            let accounts = &mut self.state.accounts;
            accounts.due_at = accounts.due_at.into_iter().chain(due_at).min();
        }
        self.settle_odds(env, out);
        self.report_hold_up(env, out);
    }

    /// A voter that keeps this copy from passing, by a word that neither its leader nor its map bears out. An honest one
    /// claims nothing for long that the leader does not, and is gone only once the map has removed it.
    fn holder_up(&self, env: &dyn Environment) -> Option<Seat> {
        let State { accounts, log, members, me, .. } = &self.state;
        let lacks = |it: &Account| it.lacked(log).is_some();
        let leader = self.following(env).and_then(|seat| accounts.voters().find(|it| it.seat == seat));
        // A copy that has taken no entry of this term may follow one that has long ceased to lead.
        // And a leader sends no entries to a node that sits out.
        let is_led = accounts.matched > 0
            && env.hears(me.node)
            && leader.is_some_and(|it| !lacks(it) && !env.is_out(it.seat.node));
        let is_seated = |seat| env.is_seated(members.latest().range, seat);
        let is_falsely_gone =
            |it: &Account| it.is_gone && !it.is_leaving && is_seated(it.seat) && is_seated(*me);
        let holds_up =
            |it: &&Account| (is_led && lacks(it)) || ((is_led || self.leads()) && is_falsely_gone(it));
        accounts.others.iter().find(holds_up).map(|it| it.seat)
    }

    /// Operators must know whom to revoke. A new term would not help, so it only reports.
    ///
    /// It goes by answers and not by time. A copy that was paused or cut off has only old word from its leader.
    fn report_hold_up(&mut self, env: &dyn Environment, out: &mut Vec<Output>) {
        let Some(holder) = self.holder_up(env) else { return self.state.accounts.held_up = None };
        let (asked, accounts) = (self.following(env).unwrap_or(holder), &mut self.state.accounts);
        let question = accounts.of(asked).and_then(|it| it.question.as_deref());
        let answered = question.filter(|it| it.unanswered_since.is_none()).map(|it| it.asked_at);
        let (answers, from) = accounts.held_up.get_or_insert((0, env.now()));
        if answered >= Some(*from) {
            (*answers, *from) = (*answers + 1, env.deadline(Timer::Odds));
        }
        if accounts.held_up.take_if(|(answers, _)| *answers >= HELD_UP_ANSWERS).is_some() {
            let lacks = accounts.lacked(&self.state.log).next().is_some();
            accounts.is_yielding |= lacks;
            out.push(Output::AtOdds(holder.node));
        }
    }

    fn reason(
        &self,
        account: &Account,
        wanted: Index,
        is_overdue: bool,
        env: &dyn Environment,
    ) -> Option<Reason> {
        let State { accounts, log, commit, heard_commit, data, .. } = &self.state;
        let (node, passed) = (account.seat.node, accounts.passed.at.index);
        // One that is out for leaving questions unanswered stays out only while they go on.
        let is_unanswered = account.question.as_ref().is_some_and(|it| it.unanswered_since.is_some());
        // A copy that is joining or leaving needs voters to witness that, even if they sit out. One that is behind needs one.
        // One that has lost its disk must meet each voter that it has not excused.
        let is_needed = || {
            !accounts.is_voter
                || (!account.is_met && !account.is_excused && self.state.is_lost(env))
                || (!self.may_answer() && accounts.voters().all(|it| env.is_out(it.seat.node)))
        };
        if self.is_retiring || (env.is_out(node) && !(env.hears(node) && (is_unanswered || is_needed()))) {
            return None;
        }
        if !account.is_voter {
            let is_learner = self.state.members.includes(account.seat) && env.hears(node);
            let debt = account.lacked(log);
            return (is_learner && !account.is_met).then_some(Reason::News(0)).or(debt.map(|_| Reason::Debt));
        }
        // It is asked again in case its map was wrong.
        if account.is_gone {
            return Some(Reason::Debt);
        }
        let (passable, credit, is_sure) =
            (accounts.passable(wanted), self.credit(account), self.may_answer());
        let has_passed = self.passed_by(account);
        // Only a creditor's own hash lets this copy apply anything, and not its note.
        let is_ahead = |index| {
            account.lacked(log).is_some()
                || account.debt.as_ref().is_some_and(|debt| debt.passed.at.index >= index)
        };
        // A promise that was sent at all has usually come by the time of the commit.
        let is_late = is_overdue || account.is_late || *heard_commit > credit || !env.hears(node);
        let to_note = match is_sure {
            true => passable,
            // The answer in a meeting must show only what the other had noted before.
            false if accounts.voters().any(|it| !it.is_met && !it.is_excused && !it.is_gone) => 0,
            false if *data != Data::Whole || accounts.contradicted_by(log).is_some() => 0,
            false => Some(passable.min(*heard_commit))
                .filter(|&it| it > commit.index && !is_ahead(it))
                .unwrap_or(0),
        };
        // A leader that is still joining commits only behind two voters, who may know of no quorum unless it tells them.
        if self.leads() && is_sure && wanted > passable.max(accounts.asked) {
            return Some(Reason::Note(wanted));
        }
        // Its disk is about to have the term's opening. After a crash before that, a note would bind it to an older tail.
        // With more than three voters a quorum need not wait for this disk, so neither does the note.
        let is_opening = self.has_three_voters()
            && to_note <= accounts.matched
            && accounts.synced > passed
            && log.term_at(accounts.synced).is_some_and(|term| term < self.state.term);
        if to_note > credit.max(passed) && is_late && !is_opening {
            return Some(Reason::Note(to_note));
        }
        let is_leader = accounts.leader == Some(account.seat);
        // Its leader says unasked how far it has committed, if it has not been deposed.
        let is_led = is_leader && credit >= wanted && *heard_commit <= has_passed;
        let lacks_witness = wanted > has_passed.max(commit.index) && !is_led;
        let lacks_quorum =
            is_overdue && is_leader && accounts.awaited.is_some_and(|(index, _)| index > wanted);
        let is_lock = accounts.may_not_drop(log);
        let may_be_released = account.pledged.as_ref().is_some_and(|link| log.contradicts(link));
        let is_barred = || {
            accounts.voters().any(|it| {
                (env.is_out(it.seat.node) || !env.hears(it.seat.node)) && !self.does_without(it, env)
            })
        };
        if (lacks_witness && (passable < wanted || !is_sure || is_barred()) && *data == Data::Whole)
            || lacks_quorum
        {
            Some(Reason::News(wanted))
        } else if !account.is_met
            || account.untold > 0
            || account.must_speak
            || is_lock
            || accounts.odds.is_some()
            || may_be_released
        {
            Some(Reason::News(0))
        } else if is_leader && self.holder_up(env).is_some() {
            Some(Reason::Debt)
        } else {
            account.lacked(log).map(|_| Reason::Debt)
        }
    }

    /// Asks, unless it has done so too lately. Returns when to look again.
    fn ask_one(&mut self, at: usize, reason: Reason, env: &dyn Environment, out: &mut Vec<Output>) -> Millis {
        let (now, is_led) = (env.now(), self.leads() || self.following(env).is_some());
        let State { accounts, log, commit, .. } = &mut self.state;
        let is_raised = matches!(reason, Reason::Note(index) if index > accounts.asked);
        let about = match reason {
            Reason::Note(index) => {
                (accounts.asked, accounts.others[at].is_late) = (accounts.asked.max(index), true);
                index
            }
            Reason::News(index) => index,
            Reason::Debt => 0,
        };
        let to_drop = accounts.would_drop.map_or(0, |link| link.at.index);
        let account = &mut accounts.others[at];
        let wait_ms = |question: &Question| match reason {
            _ if question.unanswered_since.is_some() => env.timeout(Timer::Resend),
            Reason::Debt => env.timeout(Timer::Odds),
            _ => (env.timeout(Timer::Late) << question.repeats.min(8)).min(env.timeout(Timer::Odds)),
        };
        let is_due = account.question.as_ref().map_or(reason != Reason::Debt, |question| {
            let is_new = about > question.about
                && (question.unanswered_since.is_none() || reason == Reason::Note(about));
            let is_new = is_new || (to_drop > 0 && to_drop != question.to_drop);
            is_new || is_raised || now >= question.asked_at + wait_ms(question)
        });
        let question = account.question.get_or_insert_with(|| {
            Box::new(Question {
                nonce: 0,
                about,
                to_drop,
                asked_at: now,
                unanswered_since: None,
                repeats: 0,
                is_latest: false,
                has_probed: false,
            })
        });
        let (seat, mut ask) = (account.seat, None);
        if is_due {
            if question.unanswered_since.is_none() {
                (question.nonce, question.unanswered_since, question.is_latest) =
                    (env.random(), Some(now), true);
                question.has_probed = false;
            }
            question.repeats = if about > question.about { 0 } else { question.repeats.saturating_add(1) };
            (question.about, question.to_drop, question.asked_at) = (about, to_drop, now);
            ask = Some(question.nonce);
        }
        let mut due_at = question.asked_at + wait_ms(question);
        if let Some(since) = question.unanswered_since {
            let probe_at = since + env.timeout(Timer::Late);
            if now < probe_at {
                due_at = due_at.min(probe_at);
            } else if !std::mem::replace(&mut question.has_probed, true) || is_due {
                out.push(Output::Probe(seat.node));
            }
            // A copy that has no leader may have been removed, and then no one owes it an answer.
            if is_due && is_led && account.is_voter && now - since >= env.timeout(Timer::Unanswered) {
                out.push(Output::Unanswered(seat.node));
            }
        }
        if let Some(nonce) = ask {
            let claim = accounts.claim_to(&accounts.others[at], env.is_vouched(seat.node), commit.index, log);
            let ask = Ask {
                nonce,
                claim,
                would_drop: accounts.would_drop,
                to_witness: if about > 0 { about } else { log.last().index },
            };
            self.state.send(seat, RaftMessage::Ask(Box::new(ask)), out);
        }
        due_at
    }

    pub(super) fn handle_ask(
        &mut self,
        (from, term): (Seat, Term),
        ask: &Ask,
        env: &dyn Environment,
        out: &mut Vec<Output>,
    ) {
        self.review_members(env);
        let accounts = &mut self.state.accounts;
        // It is about to pass a term's opening without the asker, as its peer may have already. An older claim that came
        // between the two would bind only this copy, and for good.
        if accounts.of(from).is_some_and(|it| it.awaits_opening()) && env.deposits_for(from.node) {
            return;
        }
        // A copy that is behind does not know every voter yet.
        if accounts.of(from).is_none() {
            accounts.others.push(Account::new(from, accounts.inherited));
        }
        accounts.of(from).filter(|_| ask.claim.has_forgotten).into_iter().for_each(Account::void_credit);
        if env.is_apart() {
            self.take_kept(env);
        }
        let noted = self.take_claim((from, term), &ask.claim, false, env);
        let State { accounts, log, .. } = &self.state;
        let denied =
            ask.would_drop.filter(|link| log.contradicts(link) && accounts.is_voter && self.may_answer());
        let overruled = denied.filter(|_| self.has_heard_all_but(from, env, out));
        let State { accounts, log, .. } = &self.state;
        let account = accounts.others.iter().find(|it| it.seat == from).expect("it has an account");
        let is_lost = self.state.is_lost(env) && !self.recovery.is_done();
        let owed = ask.claim.doubt.map(|doubt| if is_lost { doubt } else { account.owed(doubt, log) });
        let (passed, base) = (accounts.passed.at.index, log.base().index);
        let witness = log.link_at(ask.to_witness.min(passed).max(base)).filter(|_| passed >= base);
        // It can no longer compare an entry that it has trimmed, so its note of one would prove nothing.
        let asked = ask.claim.asked.filter(|it| term == self.state.term && it.at.index >= base);
        let claimed = asked.unwrap_or(ask.claim.passed).at.index;
        let claim = accounts.claim_to(account, env.is_vouched(from.node), self.state.commit.index, log);
        // While it is only joining, the older voters have promised or noted all that anyone has passed.
        let members = &self.state.members;
        let votes = members.committed().voters.contains(&self.state.me) || members.current().count() > 2;
        let doubted =
            if ask.claim.has_forgotten { Some(log.last()) } else { ask.claim.doubt }.filter(|_| votes);
        let promised = doubted.map(|end| account.promised.max(account.doubt).min(log.last_within(end)));
        // If its log lacks the note, that may be a liar's other history.
        let promised =
            promised.filter(|&it| it > passed && log.includes(&noted)).and_then(|it| log.link_at(it));
        let answer = RaftMessage::Answer(Box::new(Answer {
            nonce: ask.nonce,
            claim,
            noted,
            promised,
            claimed,
            owed: owed.unwrap_or_default(),
            overruled,
            waived: account.waived.as_deref().copied(),
            witness: witness.unwrap_or_default(),
        }));
        // From now on the asker counts on this copy to remember what it has promised and passed, even through a restart.
        let relied_on = passed.max(if ask.claim.has_forgotten { account.promised } else { 0 });
        if ask.claim.doubt.is_some() && relied_on > accounts.synced {
            self.state.promise(from, answer, out);
        } else {
            self.state.send(from, answer, out);
        }
    }

    /// Whether its word against an entry may release the asker from what that has promised the other voters.
    ///
    /// One of them may have left this copy out, and a deposit for it. So each must have spoken in this term, or be sure to
    /// learn of the term before it deposits anything. That is seen to before the asker asks again.
    fn has_heard_all_but(&mut self, asker: Seat, env: &dyn Environment, out: &mut Vec<Output>) -> bool {
        let State { accounts, term, .. } = &self.state;
        // Among three voters, only operators can second its word against the third.
        let is_of_use =
            !self.has_three_voters() || accounts.pardoned_in.is_some() || env.is_vouched(asker.node);
        let is_unheard = |it: &Account| {
            let is_given_up = env.is_out(it.seat.node) && !env.deposits_for(it.seat.node);
            let is_warned = it.apart.as_ref().is_some_and(|it| it.held_in == *term);
            it.seat != asker && it.spoke_in < *term && !(it.is_gone || is_given_up || is_warned)
        };
        let unheard = Voters::from_iter(accounts.voters().filter(|it| is_unheard(it)).map(|it| it.seat));
        for &seat in unheard.iter().filter(|_| is_of_use) {
            self.state.accounts.of(seat).into_iter().for_each(|it| it.must_speak = true);
            self.deposit_term(seat, env, out);
        }
        unheard.is_empty()
    }

    pub(super) fn handle_answer(
        &mut self,
        (from, term): (Seat, Term),
        answer: &Answer,
        env: &dyn Environment,
    ) {
        let has_lost_disk = self.state.is_lost(env) && !self.recovery.is_done();
        let State { accounts, log, term: own_term, .. } = &mut self.state;
        let may_recall = accounts.pardoned_in.is_none();
        // It may have been given those entries again already, and nothing else would keep it from dropping them.
        let is_lost = may_recall && (has_lost_disk || !log.includes(&answer.noted));
        let (passed, claimed) = (accounts.passed, accounts.passed.at.index.max(accounts.asked));
        let Some(account) = accounts.of(from) else { return };
        let mut is_current = false;
        if let Some(question) = &mut account.question
            && question.nonce == answer.nonce
            && question.unanswered_since.take().is_some()
        {
            account.doubt = account.doubt.min(log.last_within(answer.owed));
            (is_current, account.is_gone, account.is_forgiven) = (question.is_latest, false, false);
            account.take_witness(answer.witness, log);
            // The same as for a claim that its log contradicts. Only a hash can show that of a longer log.
            let own = log.link_at(answer.witness.at.index).filter(|own| own.at.index > 0);
            if own.is_some_and(|own| own != answer.witness) {
                account.end_doubt(answer.claim.passed, log);
            }
            if !std::mem::replace(&mut account.is_met, true) {
                account.entrust(answer.noted, log);
                account.noted_before = if is_lost { answer.noted.at.index } else { 0 };
                account.recalled = is_lost.then(|| answer.noted.into());
                // A disk that is kept still has whatever this copy passed on a promise.
                account.pledged = answer.promised.filter(|_| has_lost_disk).map(Box::new);
            } else if account.pledged.is_some() {
                account.pledged = answer.promised.map(Box::new);
            }
        }
        account.recalled.take_if(|link| answer.waived == Some(**link));
        if account
            .entrusted
            .as_deref()
            .is_some_and(|link| answer.waived == Some(*link) && !log.includes(link))
        {
            account.entrusted = log.link_at(account.doubt).map(Box::new);
        }
        // Unless it spoke in a later term than this whole log, it may since have noted entries that rest on that one.
        if let Some(link) = answer.overruled.filter(|link| log.holds_link(link) && log.last().term < term) {
            account.overruled = link.at.index;
        }
        if term == *own_term && (answer.noted == passed || log.includes(&answer.noted)) {
            account.raise_credit(answer.noted.at.index.min(answer.claimed).min(claimed));
        }
        self.take_claim((from, term), &answer.claim, is_current, env);
    }

    pub(super) fn handle_gone(&mut self, from: Seat) {
        if let Some(account) = self.state.accounts.of(from) {
            account.is_gone = true;
            account.question.iter_mut().for_each(|question| question.unanswered_since = None);
        }
    }

    /// Returns how much of the claim now binds this copy.
    fn take_claim(
        &mut self,
        (from, term): (Seat, Term),
        claim: &Claim,
        is_current: bool,
        env: &dyn Environment,
    ) -> Link {
        let State { accounts, log, term: own_term, .. } = &mut self.state;
        // A note of an earlier term would not count. What has been passed stays passed.
        let is_timely = term == *own_term;
        let claim = &Claim { asked: claim.asked.filter(|_| is_timely), ..claim.clone() };
        let relied_on = accounts.passed.at.index.max(accounts.asked);
        let floor = accounts.passed_by_two();
        let Some(account) = accounts.of(from) else { return Link::default() };
        let earlier = account.earlier_claim().into_iter().chain(account.entrusted.as_deref().copied());
        let relied_on =
            earlier.filter(|it| log.holds_link(it)).fold(relied_on, |most, it| most.max(it.at.index));
        // Once two others have gone on without those entries, they need its notes to agree on an image for it.
        let is_overtaken = log.term_at(relied_on).is_some_and(|term| term < floor.term);
        let relied_on = if is_overtaken { 0 } else { relied_on };
        account.spoke_in = account.spoke_in.max(if claim.has_forgotten { 0 } else { term });
        account.must_speak &= account.spoke_in < *own_term;
        let noted = account.take_claim(
            claim,
            if is_timely { term } else { 0 },
            is_current && is_timely,
            (log, relied_on),
        );
        // One that has yet to meet this copy may have lost its disk, and so not know what it has passed.
        if !claim.has_forgotten && log.term_at(account.promised).is_none_or(|promised_in| promised_in < term)
        {
            account.promised = account.promised.min(claim.doubt.map_or(0, |doubt| log.last_within(doubt)));
        }
        if log.contradicts(&claim.passed) {
            account.end_doubt(claim.passed, log);
        }
        if account.is_voter && claim.asked.is_some_and(|asked| log.contradicts(&asked)) {
            self.note_odds(from, env);
        }
        noted
    }

    /// Another copy has shown entries that differ from this one's under the same terms. One of them, or a leader, lies.
    pub(super) fn note_odds(&mut self, other: Seat, env: &dyn Environment) {
        self.odds_with(other, env).is_proved = true;
    }

    fn odds_with(&mut self, other: Seat, env: &dyn Environment) -> &mut Odds {
        let new = Odds { other: other.node, until: env.deadline(Timer::Odds), is_proved: false };
        self.state.accounts.odds.get_or_insert(new)
    }

    /// Only a new term can end such a difference: it releases promises, and its opening shows whose log is the leader's.
    fn settle_odds(&mut self, env: &dyn Environment, out: &mut Vec<Output>) {
        let State { accounts, log, term, .. } = &self.state;
        let (creditor, lacked) = (accounts.contradicted_by(log), accounts.lacked(log).next().map(|it| it.0));
        // An honest copy may hold the tail of a term that came to nothing, where a later leader has committed older entries.
        let is_current = log.last().term == *term;
        // So may one that has pledged it to a copy which has lost its disk.
        let is_pledged = |link: &Link| accounts.others.iter().any(|it| it.pledged.as_deref() == Some(link));
        let is_forked = |link: &Link| log.holds(link.at) || (is_current && !is_pledged(link));
        let forked = creditor.filter(|(_, link)| is_forked(link)).map(|it| it.0);
        let suspected = creditor.filter(|_| self.following(env).is_none()).map(|it| it.0);
        // No honest copy overrules an entry of the present term, or one that a quorum has.
        let is_overruled = accounts.would_drop.is_some_and(|it| is_current || it.at.index <= accounts.asked);
        let overruler = accounts.voters().next().filter(|_| is_overruled).map(|it| it.seat);
        // A leader has every honest debt in its log, so it can never make up one that it lacks.
        match (forked.or(lacked.filter(|_| self.leads())).or(overruler), suspected) {
            (Some(other), _) => self.note_odds(other, env),
            (None, Some(other)) => _ = self.odds_with(other, env),
            (None, None) => _ = self.state.accounts.odds.take_if(|odds| !odds.is_proved),
        }
        let is_stuck = creditor.is_some() || (lacked.is_some() && self.leads());
        let Accounts { odds, due_at, is_yielding, .. } = &mut self.state.accounts;
        *is_yielding &= lacked.is_some() || creditor.is_some();
        let Some(Odds { other, until, is_proved }) = *odds else { return };
        if env.now() < until {
            *due_at = Some(due_at.map_or(until, |due_at| due_at.min(until)));
            return;
        }
        (*odds, *is_yielding) = (None, *is_yielding || is_stuck);
        out.extend(is_proved.then_some(Output::AtOdds(other)));
        self.state.heard_commit = 0;
        self.observe_term(self.state.term.saturating_add(1), env);
        self.state.other_voters().for_each(|seat| self.state.promise(seat, RaftMessage::StaleTerm, out));
        // Its log must not keep the creditor from being elected.
        let lock = self.state.lock();
        let may_drop = !self.recovery.is_asking() && !self.state.awaits_save && self.state.has_log();
        // What may lead to the creditor's entry stays, or the owner would report writes as dropped that are not.
        let log = &self.state.log;
        let shared =
            creditor.and_then(|(_, link)| log.link_at(log.last_within(link.at)).filter(|it| it.at < link.at));
        let kept = lock.max(shared.map_or(0, |it| it.at.index));
        if creditor.is_some() && may_drop && kept < log.last().index {
            self.state.hand_back(kept, out);
            self.state.drop_after(kept, out);
        }
        let State { accounts, log, commit, .. } = &mut self.state;
        accounts.would_drop =
            log.link_at(lock).filter(|_| creditor.is_some() && kept == lock && lock > commit.index);
        self.state.accounts.due_at = Some(env.deadline(Timer::Late));
    }

    /// Operators have given this node up, or its key. The copy is no longer bound by what it has said to the node or
    /// heard from it, and the two must meet again as after a start.
    pub fn forgive(&mut self, node: ProcessId, env: &dyn Environment, out: &mut Vec<Output>) {
        let last = self.state.log.last().index;
        self.state.heard_commit = 0;
        for account in self.state.accounts.others.iter_mut().filter(|it| it.seat.node == node) {
            let Account { seat, is_voter, untold, .. } = *account;
            let waived = account.debt.as_ref().map(|debt| Box::new(debt.link));
            let apart = std::mem::replace(account, Account::new(seat, last)).apart;
            (account.waived, account.apart) = (waived, apart);
            (account.is_voter, account.untold, account.is_forgiven) = (is_voter, untold, true);
        }
        self.review(env, out);
    }

    /// Operators let the range go on without the entries that this copy's disk has lost, if no other copy gives them.
    pub fn pardon(&mut self) {
        self.state.accounts.pardoned_in = Some(self.state.term);
        self.state.accounts.others.iter_mut().for_each(|account| account.recalled = None);
    }

    /// Operators have given up the very entries that this copy lacks. A creditor that has lost its disk may only be repeating
    /// what this copy has told it, and need not be waiting itself. So it is told that it may stop.
    pub fn waive(&mut self) {
        let State { accounts, log, .. } = &mut self.state;
        accounts.is_waived = true;
        for account in &mut accounts.others {
            account.pledged = None;
            let lacked = account.debt.as_ref().map(|debt| debt.link).filter(|link| !log.includes(link));
            account.waived = lacked.map(Box::new).or(account.waived.take());
        }
    }

    /// A liar can leave two restarted copies with different tails, either of which may have been answered. Once it is
    /// revoked, operators can let the better log stand. The owner keeps what this copy then drops.
    pub fn give_up_tail(&mut self, env: &dyn Environment) {
        let is_given_up = |it: &Account| env.is_out(it.seat.node) && !env.deposits_for(it.seat.node);
        let State { accounts, log, .. } = &self.state;
        let is_better = |it: &Account| {
            let links = it.entrusted.as_deref().zip(it.debt.as_deref().filter(|_| it.lacked(log).is_some()));
            links.is_some_and(|(own, debt)| (own.at, own.hash.0) < (debt.link.at, debt.link.hash.0))
        };
        let is_worse = !self.recovery.is_done() || accounts.others.iter().any(is_better);
        if is_worse && accounts.others.iter().any(is_given_up) {
            for account in &mut self.state.accounts.others {
                (account.doubt, account.promised, account.entrusted) = (0, 0, None);
            }
        }
    }
}

/// What a new copy takes over.
impl<C: Change> Raft<C> {
    /// For the child of a split. One that is born since the node started has made no promise yet, and needs no meeting.
    pub(super) fn inherit_accounts(&mut self, parent: &Self, env: &dyn Environment) {
        self.review_members(env);
        let (split, is_sure) = (self.state.commit.index, parent.may_answer());
        let (is_new, leader) = (self.recovery.is_done(), self.known_leader());
        let accounts = &mut self.state.accounts;
        (accounts.leader, accounts.pardoned_in) = (leader, parent.state.accounts.pardoned_in);
        if !is_sure {
            accounts.passed = Link::default();
        }
        for account in accounts.others.iter_mut().filter(|_| is_sure && is_new) {
            let Some(of_parent) = parent.state.accounts.voters().find(|it| it.seat == account.seat) else {
                continue;
            };
            // If it had the split noted before this start, its disk has lost a child that may have claimed more.
            account.is_met = of_parent.is_met && of_parent.noted_before < split;
            // A voter that has only noted the split may yet be given another, and must find that out in the child too.
            if of_parent.is_late || parent.credit(of_parent) < split {
                (account.untold, account.is_late) = (split, true);
            }
        }
    }

    /// An empty copy of its seat has taken notes in its name.
    pub(super) fn inherit_debts(&mut self, empty: &Self) {
        let accounts = &mut self.state.accounts;
        for theirs in empty.state.accounts.others.iter().filter(|it| it.debt.is_some()) {
            if accounts.of(theirs.seat).is_none() {
                accounts.others.push(Account::new(theirs.seat, 0));
            }
            accounts.of(theirs.seat).into_iter().for_each(|account| account.debt = theirs.debt.clone());
        }
    }
}
