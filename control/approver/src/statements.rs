//! Takes in nodes' statements, and tells a replay or a flood from the repeats that honest nodes send.
//!
//! A node signs its statements anew for each repeat, and sends them to all approvers at once. So it is usual for the
//! log to hold them, or later ones, before their first copy comes here. A second copy is not usual, nor is an old one.

use std::collections::BTreeMap;

use countersign_chain::{ChainClient, Claim, Denial, Excuse, Handled};
use countersign_rules::{Entry, Refusal};
use countersign_types::order::DatedStatements;
use countersign_types::rate::Bucket;
use countersign_types::report::{Kind, Report};
use countersign_types::{Height, Millis, Now, ProcessId, Signed};

use crate::intake;
use crate::limits::{FEW_STATEMENTS, MAX_STATEMENTS, SHORT_STATEMENT_MESSAGES};

#[derive(Default)]
struct Sender {
    /// The latest date that has come from the node itself.
    latest: Option<(Height, u32)>,
    short_messages: Bucket,
}

#[derive(Default)]
pub struct Senders(BTreeMap<ProcessId, Sender>);

impl Senders {
    pub fn receive(
        &mut self,
        now: Now,
        time_ms: Millis,
        from: ProcessId,
        signed: Signed<DatedStatements>,
        chain: &ChainClient,
    ) -> Handled<Entry> {
        let (sender, dated) = (self.0.entry(from).or_default(), &signed.value);
        let (head, count) = (dated.head, dated.statements.len());
        if count > MAX_STATEMENTS {
            return Err(intake::too_many_statements(from));
        }
        let is_first = sender.latest < Some(dated.date());
        if head.height <= chain.head().height {
            sender.latest = sender.latest.max(Some(dated.date()));
        }
        // An approver that has been held up gets many at once, and cannot tell what is old.
        let can_judge = chain.is_fresh(now);
        if can_judge
            && count < FEW_STATEMENTS
            && !sender.short_messages.take(now.steady_ms, SHORT_STATEMENT_MESSAGES, 1)
        {
            return Err(Denial::of(
                Kind::Flood,
                from,
                "sent statements far more often than a node has cause to",
            ));
        }
        let late = |why: &str| match can_judge {
            true => Denial::of(
                Kind::LateStatement,
                from,
                format!("its statements of block {} {why}", head.height),
            ),
            false => Excuse::CannotJudge.into(),
        };
        // The map learns its own head's hash only from the next block.
        if head.height == chain.head().height && head != chain.head() {
            return Err(late("are from another log"));
        }
        intake::admit(chain, time_ms, from, signed, Entry::DatedStatements, |refusal| match refusal {
            Refusal::RepeatedStatements if is_first => Some(Excuse::Repeated.into()),
            Refusal::RepeatedStatements => Some(late("came again")),
            Refusal::LapsedStatements => Some(late("came too late to count")),
            Refusal::UnknownHead if head.height < chain.head().height => Some(late("are from another log")),
            Refusal::UnknownHead => {
                let detail =
                    format!("its statements name a block {} that the log does not hold", head.height);
                Some(Denial::unless(
                    Claim::Block(head),
                    Report::observed(Kind::LateStatement, from, None, detail),
                ))
            }
            _ => None,
        })
    }
}
