//! What is asked of every message, even one that comes at the wrong time to have any effect.
//!
//! | It holds | An honest member's |
//! |---|---|
//! | A signature | Is by the signer's present key, or one that was replaced moments ago |
//! | A head or a header | Is in the log, or is within seconds |
//! | An answer | Follows a question |
//!
//! So a job may pass over whatever it has no use for, and need not think of how that could hide a forgery.

use std::collections::BTreeMap;

use countersign_types::block::CertifiedHeader;
use countersign_types::report::{Kind, Report};
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{Message, Millis, Now, Outbox, Peer, ProcessId, PublicKey, Signable, Signed};

use super::ChainClient;
use super::forks::Exchange;
use crate::limits::{ANSWER_WITHIN_MS, PART_TIMEOUT_MS};
use crate::{Claim, Confirmation, Denial, Excuse, Handled};

/// Blocks are not among these, since approvers also push them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Topic {
    Map,
    Checkpoint,
    Confirmation,
}

#[derive(Default)]
pub(super) struct Questions {
    asked_ms: BTreeMap<(ProcessId, Topic), Millis>,
    /// For a moment after a start, answers may come to what the process asked before it.
    started_ms: Option<Millis>,
}

impl Questions {
    pub fn note(&mut self, now_ms: Millis, sent: &[(Peer, Message)]) {
        self.started_ms.get_or_insert(now_ms);
        for (to, message) in sent {
            let topic = match message {
                Message::Chain(ChainMessage::FetchMap { .. }) => Topic::Map,
                Message::Chain(ChainMessage::FetchCheckpoint { .. }) => Topic::Checkpoint,
                Message::Chain(ChainMessage::Confirm(_)) => Topic::Confirmation,
                _ => continue,
            };
            self.asked_ms.insert((to.id, topic), now_ms);
        }
    }

    pub fn has_just_started(&self, now_ms: Millis) -> bool {
        self.started_ms.is_none_or(|ms| now_ms < ms + PART_TIMEOUT_MS)
    }

    /// Ask only while the head is fresh, since a process that was paused reads every answer late.
    pub fn check(&self, now_ms: Millis, from: ProcessId, message: &ChainMessage) -> Handled {
        let (topic, what) = match message {
            ChainMessage::MapPart { .. } => (Topic::Map, "a map"),
            ChainMessage::Checkpoint(_) => (Topic::Checkpoint, "a checkpoint"),
            ChainMessage::Confirmed(..) => (Topic::Confirmation, "its word on a block"),
            _ => return Ok(()),
        };
        if self.asked_ms.get(&(from, topic)).is_some_and(|ms| now_ms < ms + ANSWER_WITHIN_MS)
            || self.has_just_started(now_ms)
        {
            return Ok(());
        }
        Err(Denial::of(Kind::SlowSource, from, format!("sent {what} unasked, or long after it was asked")))
    }
}

/// The headers that a message offers as the log's. The last of some blocks stands for those that lead to it.
pub(super) fn headers_in(message: &ChainMessage) -> Vec<CertifiedHeader> {
    match message {
        ChainMessage::Blocks { blocks, .. } => Vec::from_iter(blocks.last().map(|it| it.certified.clone())),
        ChainMessage::Compare(certified) => vec![(**certified).clone()],
        ChainMessage::Fork(fork) => vec![fork.0.clone(), fork.1.clone()],
        _ => Vec::new(),
    }
}

impl ChainClient {
    pub fn screen<T: Signable>(&self, from: ProcessId, signed: &Signed<T>) -> Handled {
        let verifies =
            |key: &PublicKey| key.verifies(&self.identity.cluster, &signed.value, &signed.signature);
        self.screen_key(from, signed.signer, T::PURPOSE, verifies)
    }

    /// Blames `from` unless one of the keys that `signer` has lately had in force made the thing.
    pub fn screen_key(
        &self,
        from: ProcessId,
        signer: ProcessId,
        what: &str,
        verifies: impl Fn(&PublicKey) -> bool,
    ) -> Handled {
        let (lineage, member) = (self.store.lineage(), self.charter().member(signer));
        // The charter file may know of a new key before the log has brought it here.
        let today = self.charter().role(signer).and(member).map(|member| member.key);
        let lately =
            lineage.keys_since(self.map().recent_charter(), signer).filter(|&key| Some(key) != today);
        if today.into_iter().chain(lately).any(|key| verifies(&key)) {
            return Ok(());
        }
        let name = self.charter().name(signer);
        if member.is_some_and(|member| member.former_keys.iter().chain([&member.key]).any(&verifies)) {
            return Err(Denial::of(
                Kind::ReplacedKey,
                from,
                format!("sent a {what} under an old key of {name}"),
            ));
        }
        let report =
            Report::observed(Kind::Malformed, from, None, format!("sent a {what} that {name} did not sign"));
        Err(Denial::unless(Claim::Charter(lineage.newest().number.saturating_add(1)), report))
    }

    /// For a header in a message that has been dealt with, and has raised no report.
    pub(super) fn screen_header(&mut self, now: Now, peer: Peer, certified: &CertifiedHeader) -> Handled {
        let (header, is_forked, store) = (&certified.header, self.forked(), &mut self.store);
        let own = store.hash_at(header.height);
        if own == Some(header.hash()) {
            return Ok(());
        }
        // An honest process may be on the other side of a fork, or on a branch that an epoch has made void.
        if is_forked || store.lineage().is_superseded(header.charter) {
            return Err(Excuse::CannotJudge.into());
        }
        Exchange { now_ms: now.steady_ms, peer, store, out: &mut Outbox::default() }.verify(certified)?;
        let Some(confirmation) = Confirmation::for_blocks(&store.charter, store.lineage(), &[certified])
        else {
            // Today's keys signed it. It is the log's, or else heads will bring the fork to light.
            return Ok(());
        };
        let report = Report::observed(Kind::ReplacedKey, peer.id, None, confirmation.accusation());
        match own {
            Some(_) => Err(report.into()),
            None if header.height > store.head().height => {
                Err(Denial::unless(Claim::Block(header.head()), report))
            }
            None => self.confirming.doubt(now.steady_ms, peer, confirmation),
        }
    }
}
