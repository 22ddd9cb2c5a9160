//! Keeps one sender from taking over the event loop. Each message is charged the work that it is expected to
//! cause, and a sender's messages are refused unread while it cannot pay.

use std::collections::BTreeMap;

use countersign_chain::{Denial, Handled};
use countersign_rules::Map;
use countersign_types::rate::Bucket;
use countersign_types::report::Kind;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::wire::control::{ControlMessage, Question};
use countersign_types::wire::health::HealthMessage;
use countersign_types::{Bytes, Message, Millis, ProcessId, codec};

use crate::limits::{
    BYTES_PER_US, DEPOSITING_US, DEPOSITS_PER_US, JUDGED_BYTES_PER_US, RANGE_REVISITED_US, SIGN_OF_LIFE_US,
    SIGNATURE_US, WORK,
};

/// Each sender has all, so that a busy process is never taken for a dead one, and no other traffic hides a batch.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Account {
    Work,
    Batches,
    SignsOfLife,
    Hindsight,
    Deposits,
}

#[derive(Default)]
pub struct Quota(BTreeMap<(ProcessId, Account), Bucket>);

impl Quota {
    pub fn charge(&mut self, now_ms: Millis, from: ProcessId, message: &Message, map: &Map) -> Handled {
        let (account, cost_us) = match (message, work_us(message, map)) {
            (_, None) => (Account::SignsOfLife, SIGN_OF_LIFE_US),
            (Message::Control(ControlMessage::Batch { .. }), Some(us)) => (Account::Batches, us),
            (_, Some(us)) => (Account::Work, us),
        };
        self.take(now_ms, from, account, cost_us)
    }

    /// The desk keeps accounts of its own.
    pub fn charge_at_desk(&mut self, now_ms: Millis, from: ProcessId, message: &HealthMessage) -> Handled {
        let HealthMessage::Deposit(parcels, _) = message else {
            return self.take(now_ms, from, Account::SignsOfLife, SIGN_OF_LIFE_US);
        };
        let deposits: usize = parcels.iter().map(|it| 1 + it.value.deposits.len()).sum();
        self.take(now_ms, from, Account::Deposits, DEPOSITING_US + deposits as u64 / DEPOSITS_PER_US)
    }

    /// Charges for judging entries at a head since which `distance` ranges have changed.
    pub fn charge_hindsight(
        &mut self,
        now_ms: Millis,
        from: ProcessId,
        entries: &[Bytes],
        distance: usize,
    ) -> Handled {
        let judging_us = |entry: &Bytes| SIGNATURE_US + entry.len() as u64 / JUDGED_BYTES_PER_US;
        let cost_us = entries.iter().map(judging_us).sum::<u64>() + distance as u64 * RANGE_REVISITED_US;
        self.take(now_ms, from, Account::Hindsight, SIGNATURE_US + cost_us)
    }

    /// A sender that has spent nothing can afford any one thing.
    fn take(&mut self, now_ms: Millis, from: ProcessId, account: Account, cost_us: u64) -> Handled {
        let is_paid = self.0.entry((from, account)).or_default().take(now_ms, WORK, cost_us.min(WORK.burst));
        let flood = || Denial::of(Kind::Flood, from, "sent more than an approver reads from one process");
        is_paid.then_some(()).ok_or_else(flood)
    }
}

/// `None` for heartbeats, polls, proposals and whatever else must get through.
fn work_us(message: &Message, map: &Map) -> Option<u64> {
    let signatures = |count: usize| count as u64 * SIGNATURE_US;
    let reading = |bytes: usize| bytes as u64 / BYTES_PER_US;
    Some(match message {
        Message::Control(message) => match message {
            ControlMessage::Batch { batch: bytes, .. } | ControlMessage::Testimony(bytes) => {
                signatures(2) + reading(bytes.len())
            }
            ControlMessage::Statements(statements) => signatures(1) + statements.value.0.len() as u64,
            ControlMessage::DatedStatements(dated) => signatures(1) + dated.value.statements.len() as u64,
            ControlMessage::Votes(votes) => signatures(votes.len()),
            ControlMessage::AskAlerts => 20_000,
            ControlMessage::HeldAlerts(bytes) => reading(bytes.len()),
            ControlMessage::Share { .. } => signatures(4),
            ControlMessage::Query { question, .. } => match question {
                // These look at every range.
                Question::Status | Question::Endangered { .. } => 1_000 + map.range_count() as u64 / 20,
                Question::Alerts { .. }
                | Question::Ended
                | Question::Charters { .. }
                | Question::Checkpoints => 1_000,
                Question::Submit(bytes) => signatures(3) + reading(bytes.len()),
                Question::Blocks { .. } => signatures(3),
                Question::Locate(_)
                | Question::WithoutRules(_)
                | Question::Roll(_)
                | Question::Running
                | Question::Waits => signatures(1),
            },
            _ => return None,
        },
        Message::Chain(message) => match message {
            ChainMessage::Poll { .. } | ChainMessage::Fresh { .. } => return None,
            ChainMessage::Notices(notices) => signatures(4 * notices.len()) + reading(codec::size(notices)),
            ChainMessage::FetchMap { .. } | ChainMessage::FetchCheckpoint { .. } => 2_000,
            _ => signatures(6),
        },
        _ => return None,
    })
}
