//! Answers to observers, and the operators' decisions that they bring.

use std::collections::VecDeque;

use countersign_rules::{Entry, Refusal, check_succession};
use countersign_types::block::{Epoch, Succession};
use countersign_types::charter::Endorsed;
use countersign_types::report::Kind;
use countersign_types::wire::control::{Answer, Question};
use countersign_types::{Hash, Height, Now, ProcessId, codec};

use crate::Approver;

const REMEMBERED_DECISIONS: usize = 1_024;

/// Where operators' latest decisions are in the log, so that asking again is answered and not refused.
#[derive(Default)]
pub struct Decisions(VecDeque<(Hash, Height)>);

impl Decisions {
    pub fn note(&mut self, encoded: &[u8], height: Height) {
        self.0.truncate(REMEMBERED_DECISIONS - 1);
        self.0.push_front((Hash::of("decision", encoded), height));
    }

    fn height_of(&self, entry: &Entry) -> Option<Height> {
        let hash = Hash::of("decision", &codec::encode(entry)[..]);
        self.0.iter().find(|(logged, _)| *logged == hash).map(|&(_, height)| height)
    }
}

pub fn is_decision(entry: &Entry) -> bool {
    matches!(
        entry,
        Entry::Amendment(_) | Entry::Epoch(_) | Entry::Waiver(_) | Entry::Rebuild(_) | Entry::Split(_)
    )
}

impl Approver {
    pub(crate) fn answer(&mut self, now: Now, from: ProcessId, question: Question) -> Answer {
        match question {
            Question::Status | Question::Endangered { .. } if self.is_listening(now) => Answer::Listening,
            Question::Status => Answer::Status(Box::new(self.status(now))),
            Question::Endangered { from } => Answer::Endangered(self.endangered(now, from)),
            Question::WithoutRules(rules) => Answer::Members(self.chain.members_without(rules).collect()),
            Question::Alerts => Answer::Alerts(self.alerts()),
            Question::Locate(key) => Answer::Location(self.locate(now, &key)),
            Question::Blocks { after } => {
                Answer::Blocks { blocks: self.chain.blocks_after(after), head: self.chain.head() }
            }
            Question::Charters { known } => {
                let lineage = self.chain.ledger().lineage();
                Answer::Charters(if lineage.newest().number > known {
                    lineage.revisions()
                } else {
                    Vec::new()
                })
            }
            Question::Submit(bytes) => match codec::decode(&bytes) {
                Ok(entry) if is_decision(&entry) => self.submit(now, from, entry),
                Ok(_) => Answer::Refused(
                    "only an amendment, epoch, waiver, rebuild or split can be submitted".into(),
                ),
                Err(error) => Answer::Refused(error.to_string()),
            },
        }
    }

    fn submit(&mut self, now: Now, from: ProcessId, entry: Entry) -> Answer {
        if let Some(height) = self.decisions.height_of(&entry) {
            return Answer::Logged(height);
        }
        if let Entry::Epoch(epoch) = entry {
            return self.submit_epoch(now, epoch).unwrap_or_else(Answer::Refused);
        }
        let map = self.chain.map();
        let Err(refusal) = map.admit(self.clock.estimate(now), &entry) else {
            self.pool.add(now.steady_ms, from, entry);
            return Answer::Pending;
        };
        if matches!(&entry, Entry::Amendment(amendment) if amendment.value == **map.charter()) {
            return Answer::Refused("this charter is in force already".into());
        }
        let kind = match refusal.kind() {
            Kind::Unendorsed => Some(Kind::Unendorsed),
            // An honest operator's message can be held up, or overtaken by a move or another decision.
            Kind::Replay if refusal != Refusal::WrongLife => Some(Kind::LateDecision),
            _ => None,
        };
        if let Some(kind) = kind.filter(|_| self.chain.is_fresh(now)) {
            self.refuse(now, kind, from, format!("submitted a decision that was refused: {refusal}"));
        }
        Answer::Refused(refusal.to_string())
    }

    /// An epoch does not wait in the pool: it takes effect on operators' word, and spreads from here.
    fn submit_epoch(&mut self, now: Now, epoch: Endorsed<Epoch>) -> Result<Answer, String> {
        let (ledger, number) = (self.chain.ledger(), epoch.value.charter.number);
        if ledger.lineage().epochs_after(0).any(|known| known.value == epoch.value) {
            let is_logged = ledger.map().charter().number >= number;
            return Ok(if is_logged {
                Answer::Logged(epoch.value.parent.height + 1)
            } else {
                Answer::Pending
            });
        }
        let newest = ledger.lineage().newest().number;
        if number <= newest {
            return Err(format!(
                "an epoch's charter needs a number above {newest}, and this one has {number}"
            ));
        }
        check_succession(ledger.map().charter(), &epoch.value.charter).map_err(|error| error.to_string())?;
        let revisions = ledger.lineage().revisions_to([Succession::Epoch(epoch)]);
        self.chain.learn_epoch(now, &revisions).map_err(|error| error.to_string())?;
        Ok(Answer::Pending)
    }
}
