//! Puts questions to the approvers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use countersign_chain::{INCIDENT_MS, Lineage};
use countersign_credentials::{CharterFile, Credentials};
use countersign_net::{Heard, LinkError, Observer};
use countersign_types::block::QUORUM;
use countersign_types::rate::Bucket;
use countersign_types::report::{Kind, Notice, Report};
use countersign_types::wire::chain::ChainMessage;
use countersign_types::wire::control::{Answer, ControlMessage, Question};
use countersign_types::{Charter, Hash, Identity, Message, Millis, ProcessId, Role};

use crate::limits::*;
use crate::output::note;

/// With what became of the question to each.
#[derive(Debug, thiserror::Error)]
#[error("no approver answered; is the cluster running? {0}")]
pub struct NoAnswer(String);

/// The approvers of the newest charter that can be verified from the charter file.
pub struct Panel {
    observer: Observer,
    /// The member whose key asks.
    identity: Identity,
    charters: CharterFile,
    last_query: u64,
    patience: Duration,
    /// Approvers that let the whole wait pass or their link fall silent, and have sent nothing since.
    hung: BTreeSet<ProcessId>,
    /// What was heard while something else was awaited.
    put_aside: VecDeque<Heard>,
    /// What each approver has spent of [`STRAGGLING_MS`].
    straggling: BTreeMap<ProcessId, Bucket>,
    /// When each report was last made.
    reported_ms: BTreeMap<(Kind, ProcessId), Millis>,
    /// Charters that one approver alone has shown, by their digests.
    pub(super) examined: BTreeSet<(ProcessId, Option<Hash>)>,
}

impl Panel {
    pub fn new(Credentials { identity, charters }: Credentials) -> Result<Self> {
        let observer = Observer::new(identity.clone(), Arc::new(charters.lineage.newest().clone()));
        Ok(Self {
            observer: observer.context("cannot start the event loop")?,
            identity,
            charters,
            last_query: 0,
            patience: ANSWER_WITHIN,
            hung: BTreeSet::new(),
            put_aside: VecDeque::new(),
            straggling: BTreeMap::new(),
            reported_ms: BTreeMap::new(),
            examined: BTreeSet::new(),
        })
    }

    /// Changes how long a question waits for its answers.
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    pub fn asker(&self) -> ProcessId {
        self.identity.id
    }

    /// The charter file, with whatever newer charters the approvers have shown.
    pub fn charters(&self) -> &CharterFile {
        &self.charters
    }

    pub fn charter(&self) -> &Arc<Charter> {
        self.observer.charter()
    }

    pub fn approvers(&self) -> Vec<ProcessId> {
        self.charter().with_role(Role::Approver).collect()
    }

    /// Takes the newer charters of a lineage that is known to be the log's.
    pub(super) fn adopt(&mut self, proven: &Lineage) -> Result<()> {
        if proven.newest().number > self.charter().number {
            self.charters.lineage.admit_newer(&proven.revisions())?;
            self.observer.adopt(Arc::new(self.charters.lineage.newest().clone()));
        }
        Ok(self.charter().rules.check_known()?)
    }

    /// Takes another line of charters, if it ends in the same one.
    pub fn correct_earlier_charters(&mut self, lineage: Lineage) {
        if lineage.newest() == self.charters.lineage.newest() {
            self.charters.lineage = lineage;
        }
    }

    /// Asks every approver of the newest charter. Fails only if none answers.
    pub fn ask_all(&mut self, question: Question) -> Result<BTreeMap<ProcessId, Answer>> {
        self.learn_charters()?;
        self.ask_these(&self.approvers(), question, STRAGGLER_GRACE)
    }

    pub fn ask_some(
        &mut self,
        approvers: &[ProcessId],
        question: Question,
    ) -> Result<BTreeMap<ProcessId, Answer>> {
        self.ask_these(approvers, question, STRAGGLER_GRACE)
    }

    pub fn ask_one(&mut self, approver: ProcessId, question: Question) -> Result<Answer> {
        let answers = self.ask_these(&[approver], question, Duration::ZERO)?;
        answers.into_values().next().context("no answer came")
    }

    /// Puts a series of questions to each of several approvers, side by side. `next` takes an answer, and gives that
    /// approver's next question. Returns those that were given up, for silence or for falling far behind the others.
    pub fn ask_each(
        &mut self,
        first: Vec<(ProcessId, Question)>,
        mut next: impl FnMut(ProcessId, Answer) -> Option<Question>,
    ) -> BTreeSet<ProcessId> {
        self.forget_earlier();
        // One that finishes at once may be the liar, so the others are hurried only when a second has too.
        let mut to_finish = ENOUGH_APPROVERS.min(first.len().saturating_sub(1)).max(1);
        let mut open: BTreeMap<_, _> =
            first.into_iter().map(|(id, it)| (id, (self.query(id, it), Instant::now()))).collect();
        let (mut given_up, mut hurried) = (BTreeSet::new(), None::<Instant>);
        loop {
            let now_ms = countersign_net::now().steady_ms;
            let deadline = |(id, (_, asked)): (&ProcessId, &(u64, Instant))| {
                let left_ms =
                    self.straggling.get(id).copied().unwrap_or_default().available(now_ms, STRAGGLING_MS);
                let silent_at = *asked + self.patience;
                (
                    hurried.map_or(silent_at, |since| silent_at.min(since + Duration::from_millis(left_ms))),
                    *id,
                )
            };
            let Some((deadline, soonest)) = open.iter().map(deadline).min() else { return given_up };
            let ended = match self.hear(deadline) {
                Some(Heard::Message(from, Message::Control(ControlMessage::Answer { id, answer }))) => {
                    let Some(&(_, asked)) = open.get(&from).filter(|(awaited, _)| *awaited == id) else {
                        continue;
                    };
                    if let Some(question) = next(from, *answer) {
                        std::thread::sleep(QUESTION_SPACING.saturating_sub(asked.elapsed()));
                        open.insert(from, (self.query(from, question), Instant::now()));
                        continue;
                    }
                    to_finish = to_finish.saturating_sub(1);
                    from
                }
                Some(Heard::LinkDown(from, _)) if open.contains_key(&from) => {
                    given_up.insert(from);
                    from
                }
                Some(_) => continue,
                None => {
                    given_up.insert(soonest);
                    soonest
                }
            };
            open.remove(&ended);
            let waited_ms = hurried.map_or(0, |since| since.elapsed().as_millis() as u64);
            self.straggling.entry(ended).or_default().charge(now_ms, STRAGGLING_MS, waited_ms);
            hurried = hurried.or((to_finish == 0).then(Instant::now));
        }
    }

    fn query(&mut self, approver: ProcessId, question: Question) -> u64 {
        self.last_query += 1;
        self.observer.send(approver, ControlMessage::Query { id: self.last_query, question });
        self.last_query
    }

    /// Tells the operator and the approvers what one of them has done, once for each incident.
    pub(super) fn report(&mut self, kind: Kind, culprit: ProcessId, detail: String) {
        let now_ms = countersign_net::now().unix_ms;
        if self.reported_ms.get(&(kind, culprit)).is_some_and(|&last_ms| now_ms < last_ms + INCIDENT_MS) {
            return;
        }
        self.reported_ms.insert((kind, culprit), now_ms);
        note(format_args!("{} {detail}", self.charter().name(culprit)));
        let report = Report::observed(kind, culprit, None, detail);
        let notice =
            self.identity.sign(Notice { report, count: 1, first_seen_ms: now_ms, last_seen_ms: now_ms });
        let mut awaited: BTreeSet<_> = self.approvers().into_iter().filter(|&id| id != culprit).collect();
        awaited.iter().for_each(|&id| self.send(id, ChainMessage::Notices(vec![notice.clone()])));
        self.hear_aside(STRAGGLER_GRACE, |heard| {
            if let Heard::Message(from, Message::Chain(ChainMessage::Noted(_))) | Heard::LinkDown(from, _) =
                heard
            {
                awaited.remove(from);
            }
            awaited.is_empty()
        });
    }

    pub(super) fn send(&mut self, approver: ProcessId, message: ChainMessage) {
        self.observer.send(approver, message);
    }

    pub(super) fn hear(&mut self, deadline: Instant) -> Option<Heard> {
        self.put_aside.pop_front().or_else(|| self.observer.hear(deadline))
    }

    /// Listens until `is_done`, and keeps what it hears for the exchange that this interrupts.
    pub(super) fn hear_aside(&mut self, within: Duration, mut is_done: impl FnMut(&Heard) -> bool) {
        let deadline = Instant::now() + within;
        while let Some(heard) = self.observer.hear(deadline) {
            let is_last = is_done(&heard);
            if self.put_aside.len() < MAX_PUT_ASIDE {
                self.put_aside.push_back(heard);
            }
            if is_last {
                return;
            }
        }
    }

    pub(super) fn forget_earlier(&mut self) {
        self.put_aside.clear();
        self.observer.forget_earlier();
    }

    pub(super) fn ask_these(
        &mut self,
        approvers: &[ProcessId],
        question: Question,
        grace: Duration,
    ) -> Result<BTreeMap<ProcessId, Answer>> {
        self.forget_earlier();
        self.last_query += 1;
        for &approver in approvers {
            self.observer
                .send(approver, ControlMessage::Query { id: self.last_query, question: question.clone() });
        }
        let (mut answers, mut failures) = (BTreeMap::new(), BTreeMap::new());
        let (mut awaited, mut deadline) = (approvers.to_vec(), Instant::now() + self.patience);
        let full_wait = deadline;
        while !awaited.is_empty()
            && let Some(heard) = self.observer.hear(deadline)
        {
            match &heard {
                Heard::LinkDown(from, LinkError::Silent) => self.hung.insert(*from),
                Heard::Message(from, _) | Heard::LinkDown(from, _) => self.hung.remove(from),
            };
            match heard {
                Heard::Message(from, Message::Control(ControlMessage::Answer { id, answer }))
                    if id == self.last_query && awaited.contains(&from) =>
                {
                    match *answer {
                        Answer::Refused(reason) if !matches!(question, Question::Submit(_)) => {
                            failures.insert(from, crate::output::plain(&reason));
                        }
                        answer => drop(answers.insert(from, answer)),
                    }
                }
                Heard::LinkDown(from, error) => drop(failures.insert(from, error.to_string())),
                Heard::Message(..) => {}
            }
            awaited.retain(|id| !answers.contains_key(id) && !failures.contains_key(id));
            if answers.len() >= QUORUM {
                deadline = deadline.min(Instant::now() + grace);
            } else if !answers.is_empty() && awaited.iter().all(|id| self.hung.contains(id)) {
                // Otherwise two hung approvers would cost the whole wait at every question.
                deadline = deadline.min(Instant::now() + STRAGGLER_GRACE);
            }
        }
        if deadline == full_wait {
            self.hung.extend(awaited);
        }
        if answers.is_empty() {
            bail!(NoAnswer(self.explain(approvers, &failures)));
        }
        Ok(answers)
    }

    fn explain(&self, approvers: &[ProcessId], failures: &BTreeMap<ProcessId, String>) -> String {
        let explain = |id: &ProcessId| {
            let member = self.charter().member(*id)?;
            let reason = failures.get(id).map_or("it did not answer in time", String::as_str);
            Some(format!("{} at {}: {reason}", member.name, member.address))
        };
        approvers.iter().filter_map(explain).collect::<Vec<_>>().join("; ")
    }
}
