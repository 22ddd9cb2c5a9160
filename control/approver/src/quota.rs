//! Keeps one sender from taking over the event loop. Each message is charged the work that it is expected to
//! cause, and a sender's messages are dropped unread while it is in debt.

use std::collections::BTreeMap;

use countersign_types::sabotage::planted;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::wire::control::{ControlMessage, Question};
use countersign_types::{Message, Millis, ProcessId};

/// A sender may use a quarter of the approver's time, and two seconds' worth of that at once.
const SHARE: u64 = 4;
const BURST_US: u64 = 2_000_000;

const SIGNATURE_US: u64 = 50;
const BYTES_PER_US: u64 = 50;
const SIGN_OF_LIFE_US: u64 = 50;
/// Judging a full batch or block, and taking one range back to an earlier head and forward again.
const JUDGEMENT_US: u64 = 5_000;
const RANGE_REVISITED_US: u64 = 10;

/// Each sender has all, so that a busy process is never taken for a dead one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Account {
    Work,
    SignsOfLife,
    Hindsight,
}

/// The log space that one node's statements may take: about 2,000 receipts a second, and 30,000 at once.
const LOG_BYTES_PER_MS: u64 = 64;
const LOG_BURST_MS: Millis = (1 << 20) / LOG_BYTES_PER_MS;

#[derive(Default)]
pub struct Quota {
    /// When each sender's work so far will have been paid for, in microseconds of the steady clock.
    paid_us: BTreeMap<(ProcessId, Account), u64>,
    /// When each node will have earned back the log space that it has taken.
    log_repaid_ms: BTreeMap<ProcessId, Millis>,
}

impl Quota {
    pub fn allows(&mut self, now_ms: Millis, from: ProcessId, message: &Message) -> bool {
        let (account, cost_us) =
            work_us(message).map_or((Account::SignsOfLife, SIGN_OF_LIFE_US), |us| (Account::Work, us));
        self.charge(now_ms, from, account, cost_us)
    }

    /// Charges for judging a message at a head since which `distance` ranges have changed. A sender without debt
    /// can afford any one.
    pub fn allows_hindsight(&mut self, now_ms: Millis, from: ProcessId, distance: usize) -> bool {
        let cost_us = JUDGEMENT_US + distance as u64 * RANGE_REVISITED_US;
        self.charge(now_ms, from, Account::Hindsight, cost_us.min(BURST_US / SHARE))
    }

    fn charge(&mut self, now_ms: Millis, from: ProcessId, account: Account, cost_us: u64) -> bool {
        let (now_us, paid_us) = (now_ms * 1_000, self.paid_us.entry((from, account)).or_default());
        let after_us = (*paid_us).max(now_us) + cost_us * SHARE;
        let is_allowed = after_us <= now_us + BURST_US || planted("skip-quota");
        if is_allowed {
            *paid_us = after_us;
        }
        is_allowed
    }

    /// Charges for an entry on its way to the pool. Every process will replay it, and approvers keep it.
    pub fn allows_logging(&mut self, now_ms: Millis, from: ProcessId, bytes: usize) -> bool {
        let repaid_ms = self.log_repaid_ms.entry(from).or_default();
        let after_ms = (*repaid_ms).max(now_ms) + bytes as u64 / LOG_BYTES_PER_MS;
        let is_allowed = after_ms <= now_ms + LOG_BURST_MS || planted("skip-quota");
        if is_allowed {
            *repaid_ms = after_ms;
        }
        is_allowed
    }
}

/// `None` for heartbeats, polls, proposals and whatever else must get through.
fn work_us(message: &Message) -> Option<u64> {
    let signatures = |count: usize| count as u64 * SIGNATURE_US;
    Some(match message {
        Message::Control(message) => match message {
            ControlMessage::Batch { batch: bytes, .. } | ControlMessage::Testimony(bytes) => {
                signatures(2) + bytes.len() as u64 / BYTES_PER_US
            }
            ControlMessage::Statements(statements) => signatures(1) + statements.value.0.len() as u64,
            ControlMessage::Votes(votes) => signatures(votes.len()),
            ControlMessage::Share { .. } => signatures(4),
            ControlMessage::Query { question, .. } => match question {
                Question::Status
                | Question::Endangered { .. }
                | Question::Alerts
                | Question::Charters { .. } => 1_000,
                Question::Blocks { .. } | Question::Submit(_) => signatures(3),
                Question::Locate(_) | Question::WithoutRules(_) => signatures(1),
            },
            _ => return None,
        },
        Message::Chain(message) => match message {
            ChainMessage::Poll { .. } | ChainMessage::Fresh { .. } => return None,
            ChainMessage::Notices(notices) => signatures(4 * notices.len()),
            ChainMessage::FetchSnapshot { .. } => 2_000,
            _ => signatures(6),
        },
        _ => return None,
    })
}
