//! Puts questions to the approvers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use countersign_credentials::{CharterFile, Credentials};
use countersign_net::{Heard, Observer};
use countersign_types::block::QUORUM;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::wire::control::{Answer, ControlMessage, Question};
use countersign_types::{Charter, Message, ProcessId, Role};

use crate::limits::*;

/// The approvers of the newest charter that can be verified from the charter file.
pub struct Panel {
    observer: Observer,
    /// The member whose key asks.
    asker: ProcessId,
    charters: CharterFile,
    last_query: u64,
    patience: Duration,
    /// Approvers that let the whole wait pass, and have sent nothing since.
    hung: BTreeSet<ProcessId>,
}

impl Panel {
    pub fn new(Credentials { identity, charters }: Credentials) -> Result<Self> {
        let asker = identity.id;
        let observer = Observer::new(identity, Arc::new(charters.lineage.newest().clone()));
        Ok(Self {
            observer: observer.context("cannot start the event loop")?,
            asker,
            charters,
            last_query: 0,
            patience: ANSWER_WITHIN,
            hung: BTreeSet::new(),
        })
    }

    /// Changes how long a question waits for its answers.
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    pub fn asker(&self) -> ProcessId {
        self.asker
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

    /// Adopts newer charters, which may name other approvers, until no approver shows another.
    pub fn learn_charters(&mut self) -> Result<()> {
        loop {
            let known = self.charter().number;
            for (_, answer) in
                self.ask_these(&self.approvers(), Question::Charters { known }, Duration::ZERO)?
            {
                let Answer::Charters(steps) = answer else { continue };
                // One that operators did not endorse is refused here, and another approver may have the true one.
                _ = self.charters.lineage.admit_newer(&steps);
            }
            let newest = self.charters.lineage.newest();
            newest.rules.check_known()?;
            if newest.number == known {
                return Ok(());
            }
            self.observer.adopt(Arc::new(newest.clone()));
        }
    }

    /// Asks every approver of the newest charter. Fails only if none answers.
    pub fn ask_all(&mut self, question: Question) -> Result<BTreeMap<ProcessId, Answer>> {
        self.learn_charters()?;
        self.ask_these(&self.approvers(), question, STRAGGLER_GRACE)
    }

    pub fn ask_one(&mut self, approver: ProcessId, question: Question) -> Result<Answer> {
        let answers = self.ask_these(&[approver], question, Duration::ZERO)?;
        answers.into_values().next().context("no answer came")
    }

    /// One approver's snapshot of its ledger, not yet checked. It has none before the first block.
    pub(super) fn snapshot(&mut self, approver: ProcessId) -> Result<Vec<u8>> {
        let (mut bytes, mut height) = (Vec::new(), 0);
        for _ in 0..MAX_SNAPSHOT_PARTS {
            let request = ChainMessage::FetchSnapshot { height, offset: bytes.len() as u64 };
            let found = self.fetch(approver, request, |message| match message {
                ChainMessage::Snapshot { height, total_bytes, offset, part } => {
                    Some((height, total_bytes, offset, part))
                }
                _ => None,
            });
            let (offered, total_bytes, offset, part) = found.context("its snapshot did not come in time")?;
            height = offered;
            // A newer snapshot starts again from its first byte.
            bytes.truncate(offset as usize);
            bytes.extend_from_slice(&part);
            if bytes.len() as u64 >= total_bytes {
                return Ok(bytes);
            }
        }
        bail!("its snapshot has no end")
    }

    /// Sends a request, and waits for the message that `answer` makes something of.
    pub(super) fn fetch<T>(
        &mut self,
        approver: ProcessId,
        request: ChainMessage,
        answer: impl Fn(ChainMessage) -> Option<T>,
    ) -> Option<T> {
        self.observer.forget_earlier();
        self.observer.send(approver, request);
        let deadline = Instant::now() + ANSWER_WITHIN;
        std::iter::from_fn(|| self.observer.hear(deadline)).find_map(|heard| match heard {
            Heard::Message(from, Message::Chain(message)) if from == approver => answer(message),
            _ => None,
        })
    }

    fn ask_these(
        &mut self,
        approvers: &[ProcessId],
        question: Question,
        grace: Duration,
    ) -> Result<BTreeMap<ProcessId, Answer>> {
        self.observer.forget_earlier();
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
            let (Heard::Message(from, _) | Heard::LinkDown(from, _)) = &heard;
            self.hung.remove(from);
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
            bail!("no approver answered; is the cluster running? {}", self.explain(approvers, &failures));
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
