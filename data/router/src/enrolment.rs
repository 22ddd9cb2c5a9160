//! A session's part in an [attempt](countersign_types::attempt) at a snapshot.
//!
//! ```text
//! invited ──> Joining ──> Marking ──> Paused ──> Out
//! ```
//!
//! It never goes back, and is free to leave at any time: an unmarked request can only cost the attempt. That bounds what a
//! driver that is slow, dead or hostile can make clients wait.

use std::collections::BTreeSet;

use countersign_types::attempt::{Attempt, Marking, Moment};
use countersign_types::wire::attempts::{
    Entrant, LONGEST_PAUSE_MS, Letter, REST_PER_PAUSE, Terms, ToNode, ToSession, Word,
};
use countersign_types::wire::client::ClientMessage;
use countersign_types::{Millis, Now, Outbox, ProcessId};

use crate::Router;
use crate::limits::{JOIN_AGAIN_MS, MARKING_MS, MAX_HOPS, TELLING_MS};
use crate::table::Stage;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    Joining,
    Marking,
    Paused,
    Out,
}

struct Part {
    attempt: Attempt,
    terms: Terms,
    entrant: Entrant,
    step: Step,
    /// When it leaves, if it is still at this step.
    until_ms: Millis,
    asked_ms: Millis,
    /// Since when requests have waited for the attempt.
    held_ms: Option<Millis>,
    /// The driver has written to it, so the attempt is no node's invention.
    is_genuine: bool,
}

/// How an attempt has ended, which each node hears ahead of the session's next request. One that did not know of the moment would
/// log a write before the opening, and one that stayed armed would vouch for no read.
struct Telling {
    news: (Attempt, ToNode),
    until_ms: Millis,
    told: BTreeSet<ProcessId>,
}

#[derive(Default)]
pub struct Enrolment {
    /// What its requests are sent with now.
    pub marking: Option<Marking>,
    pub is_paused: bool,
    part: Option<Part>,
    enrolments: u64,
    /// The last moment that it has learnt of.
    passed: Option<(Attempt, Moment)>,
    telling: Option<Telling>,
    /// By then it has made up for all its waits.
    rested_ms: Millis,
}

impl Enrolment {
    fn enter(&mut self, step: Step, until_ms: Millis, now_ms: Millis) {
        let Some(part) = &mut self.part else { return };
        if let Some(held_ms) = part.held_ms.take_if(|_| step != Step::Paused) {
            self.rested_ms = self.rested_ms.max(now_ms) + REST_PER_PAUSE * (now_ms - held_ms);
        }
        (part.step, part.until_ms) = (step, until_ms);
        self.marking = (step == Step::Marking).then(|| part.attempt.marking());
        self.is_paused = step == Step::Paused;
    }

    /// Requests wait from now on, if they do not already. Returns until when they may.
    fn hold(&mut self, now_ms: Millis) -> Millis {
        let Some(part) = &mut self.part else { return now_ms };
        let owed_ms = self.rested_ms.saturating_sub(now_ms) / REST_PER_PAUSE;
        let most_ms = part.terms.pause_ms.min(LONGEST_PAUSE_MS.saturating_sub(owed_ms));
        *part.held_ms.get_or_insert(now_ms) + most_ms
    }

    fn step_in(&self, attempt: Attempt) -> Option<Step> {
        self.part.as_ref().filter(|it| it.attempt == attempt).map(|it| it.step)
    }

    /// For opinions, whose challenge has only to carry the marking.
    #[inline]
    pub fn plain_challenge(&self) -> u64 {
        self.marking.map_or(0, |it| it.challenge(0))
    }

    #[inline]
    pub fn is_telling(&self) -> bool {
        self.telling.is_some()
    }

    /// For a node that is about to have a part in a request.
    #[inline]
    pub fn tell(&mut self, node: ProcessId, out: &mut Outbox) {
        if let Some(Telling { news, told, .. }) = &mut self.telling
            && told.insert(node)
        {
            out.send(node, ClientMessage::AttemptToNode(news.clone().into()));
        }
    }

    fn leave(&mut self, news: ToNode, now_ms: Millis) {
        self.enter(Step::Out, Millis::MAX, now_ms);
        let (until_ms, told) = (now_ms + TELLING_MS, BTreeSet::new());
        self.telling = self.part.as_ref().map(|it| Telling { news: (it.attempt, news), until_ms, told });
    }
}

impl Router {
    pub(crate) fn handle_attempt(&mut self, now: Now, (attempt, message): (Attempt, ToSession)) {
        let (now_ms, it) = (now.steady_ms, &mut self.enrolment);
        match (message, it.step_in(attempt)) {
            (ToSession::Invitation(terms), _) => self.enrol(attempt, terms, now_ms),
            (_, None) | (ToSession::Ended, Some(Step::Out)) => {}
            (ToSession::Delivered(letter), _) => self.read_letter(attempt, letter, now_ms),
            (ToSession::Passed(moment), _)
                if it.passed != Some((attempt, moment)) && moment.attempt() == attempt =>
            {
                it.passed = Some((attempt, moment));
                it.leave(ToNode::Passed(moment), now_ms);
                it.telling.take_if(|_| it.part.as_ref().is_none_or(|it| !it.is_genuine));
            }
            (ToSession::Passed(_), _) => {}
            (ToSession::Ended, _) => it.leave(ToNode::Defy, now_ms),
        }
    }

    /// It gives an attempt up only for a later one.
    fn enrol(&mut self, attempt: Attempt, terms: Terms, now_ms: Millis) {
        let is_busy =
            |it: &Part| it.attempt == attempt || (it.step != Step::Out && it.attempt.epoch >= attempt.epoch);
        if self.enrolment.part.as_ref().is_some_and(is_busy)
            || self.enrolment.passed.is_some_and(|(passed, _)| passed == attempt)
            || !terms.relays.iter().all(|&relay| self.is_node(relay))
        {
            return;
        }
        self.enrolment.enter(Step::Out, Millis::MAX, now_ms);
        self.enrolment.enrolments += 1;
        let number = self.own_key.challenge(!self.session, self.enrolment.enrolments);
        self.enrolment.part = Some(Part {
            attempt,
            terms,
            entrant: Entrant { member: self.chain.identity().id, number },
            step: Step::Joining,
            until_ms: now_ms,
            asked_ms: now_ms,
            held_ms: None,
            is_genuine: false,
        });
        // Any node that is armed already may be holding its requests up.
        let until_ms = self.enrolment.hold(now_ms);
        self.enrolment.part.iter_mut().for_each(|it| it.until_ms = until_ms);
        self.post(Word::Join);
    }

    fn read_letter(&mut self, attempt: Attempt, letter: Letter, now_ms: Millis) {
        let is_genuine = self.key_with(attempt.driver).is_some_and(|key| letter.is_genuine(&attempt, &key));
        let it = &mut self.enrolment;
        let Some(part) = it.part.as_mut().filter(|it| is_genuine && it.entrant == letter.entrant) else {
            return;
        };
        part.is_genuine = true;
        match (letter.word, part.step) {
            (Word::Mark, Step::Joining) => it.enter(Step::Marking, now_ms + MARKING_MS, now_ms),
            (Word::Pause, Step::Joining | Step::Marking) => {
                part.asked_ms = now_ms;
                let until_ms = it.hold(now_ms);
                it.enter(Step::Paused, until_ms, now_ms);
                self.post(Word::Paused);
            }
            // Each relay brings the same letter.
            (Word::Pause, _) if now_ms >= part.asked_ms + JOIN_AGAIN_MS / 2 => {
                part.asked_ms = now_ms;
                self.post(Word::Paused);
            }
            _ => {}
        }
    }

    fn post(&mut self, word: Word) {
        let Some(&Part { attempt, terms, entrant, .. }) = self.enrolment.part.as_ref() else { return };
        let Some(key) = self.key_with(attempt.driver) else { return };
        let letter = Letter::new(&attempt, entrant, word, &key);
        terms.distinct_relays().for_each(|relay| self.send_attempt(relay, attempt, ToNode::Post(letter)));
    }

    pub(crate) fn tick_enrolment(&mut self, now_ms: Millis) {
        let it = &mut self.enrolment;
        it.telling.take_if(|it| now_ms >= it.until_ms);
        let Some(part) = &mut it.part else { return };
        if now_ms >= part.until_ms {
            it.leave(ToNode::Defy, now_ms);
        } else if matches!(part.step, Step::Joining | Step::Paused) && now_ms >= part.asked_ms + JOIN_AGAIN_MS
        {
            // A relay that knows the moment answers either with that.
            part.asked_ms = now_ms;
            let word = if part.step == Step::Joining { Word::Join } else { Word::Paused };
            self.post(word);
        }
    }

    /// A node has turned a request away. It is sent again once it can be marked, or once the node needs no marking.
    pub(crate) fn handle_unmarked(
        &mut self,
        now: Now,
        (node, number): (ProcessId, u64),
        (attempt, terms): (Attempt, Terms),
    ) {
        let now_ms = now.steady_ms;
        self.enrol(attempt, terms, now_ms);
        match (self.enrolment.passed, self.enrolment.step_in(attempt)) {
            (_, Some(Step::Joining)) => return self.table.enter(number, Stage::Resting(node), now_ms, 1),
            (Some((passed, moment)), _) if passed == attempt => {
                self.send_attempt(node, attempt, ToNode::Passed(moment))
            }
            (_, Some(Step::Marking | Step::Paused)) => {}
            _ => self.send_attempt(node, attempt, ToNode::Defy),
        }
        match self.table.get(number).map(|it| it.hops) {
            Some(hops) if hops < MAX_HOPS => self.dispatch(now, number, hops + 1),
            _ => self.table.enter(number, Stage::Resting(node), now_ms, 1),
        }
    }
}
