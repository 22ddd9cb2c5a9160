//! Follows each batch that a coordinator has signed to one of two ends: a verdict in the log, or a report.
//!
//! An attacker can keep its batch out of the log: by a number that is taken or out of reach, by a head that is
//! about to lapse, by replacing it, or by sending it while there is no quorum. So a batch waits here until a block
//! holds it, and otherwise leaves only through [`Waiting::report`]. That judges it alone, at the head that it names.
//! Only a faultless batch that a stalled log has left waiting is let go in silence.

use std::collections::{BTreeMap, VecDeque};

use countersign_chain::{ChainClient, Denial, Excuse, Handled, Replayed};
use countersign_rules::{Batch, Entry, Refusal};
use countersign_types::block::Head;
use countersign_types::report::{Evidence, Kind, Report};
use countersign_types::{Bytes, Height, Millis, Now, ProcessId, Signature, Signed, codec};

use crate::limits::{
    MAX_BATCHES_AHEAD, MAX_LOGGED_BATCHES, MAX_WAITING_BATCHES, RACE_MS, SLOW_LINK_MS, STUCK_MS, UNLOGGED_MS,
};
use crate::quota::Quota;
use crate::{intake, outcomes, pool};

const NEVER_LOGGED: &str = "was never logged: it was replaced, out of order or too late";

#[must_use = "a batch must be logged or reported"]
struct Waiting {
    /// Still encoded, which takes a fraction of the memory.
    bytes: Bytes,
    signer: ProcessId,
    signature: Signature,
    number: u64,
    head: Head,
    /// When it came, and this approver's height then.
    since_ms: Millis,
    since_height: Height,
    /// Whether the block after its head had long been here by then.
    is_outdated: bool,
    is_judged: bool,
    is_empty: bool,
    /// The guilt that is known so far. Some commands need no judging, as they are illegal at any head.
    charges: Vec<Report>,
}

impl Waiting {
    fn new(now: Now, batch: &Signed<Batch>, bytes: Bytes, since_height: Height, settled: Height) -> Self {
        let Signed { signer, signature, value: Batch { number, head, .. } } = *batch;
        let charges = outcomes::of_verdict(batch, &outcomes::at_any_head(batch));
        Self {
            bytes,
            signer,
            signature,
            number,
            head,
            since_ms: now.steady_ms,
            since_height,
            is_outdated: head.height < settled,
            is_judged: false,
            is_empty: batch.value.commands.is_empty(),
            charges,
        }
    }

    /// Whether this approver is catching up, so that the batch may be in a block which it has yet to see.
    fn may_be_logged_ahead(&self, now: Now, chain: &ChainClient) -> bool {
        !chain.is_fresh(now) && chain.head().height > self.since_height
    }

    /// Whether the batch was legal, timely and next in turn, and the log has all but stood still since it came.
    fn is_held_up_by_log(&self, chain: &ChainClient) -> bool {
        let is_harmless = self.is_judged && self.charges.is_empty() && !self.is_empty && !self.is_outdated;
        is_harmless
            && self.number == chain.map().last_batch(self.signer) + 1
            && chain.head().height <= self.since_height + 1
    }

    /// Whether the log lacks its head, although the others have confirmed this chain well after the batch came.
    fn has_false_head(&self, now: Now, chain: &ChainClient) -> bool {
        let is_confirmed = |age_ms| now.steady_ms >= self.since_ms + STUCK_MS + age_ms;
        !self.is_judged
            && chain.ledger().distance(self.head).is_none()
            && chain.head_age_ms(now).is_some_and(is_confirmed)
    }

    /// Does nothing unless the head that the batch names is remembered.
    fn judge(&mut self, chain: &mut ChainClient) {
        if let Ok(batch) = codec::decode(&self.bytes)
            && let Some(verdict) = chain.judge(&batch)
        {
            (self.is_judged, self.charges) = (true, outcomes::of_verdict(&batch, &verdict));
        }
    }

    /// Reports its guilt, or else why it was refused. Returns its signer if that is guilty.
    fn report(self, now: Now, kind: Kind, why: &str, chain: &mut ChainClient) -> Option<ProcessId> {
        let guilty = (!self.charges.is_empty()).then_some(self.signer);
        self.charges.into_iter().for_each(|charge| chain.report(now, charge));
        if guilty.is_none() || kind.is_accusation() {
            let report = Report::observed(kind, self.signer, None, format!("batch {} {why}", self.number));
            chain.report(now, Report { evidence: Evidence::Batch(self.bytes), ..report });
        }
        guilty
    }
}

struct Logged {
    number: u64,
    signature: Signature,
    height: Height,
    logged_ms: Millis,
    /// Until when the coordinator's own copy may still be on its way here.
    awaited_until_ms: Option<Millis>,
}

#[derive(Default)]
pub struct Batches {
    waiting: BTreeMap<ProcessId, Vec<Waiting>>,
    /// Each coordinator's latest batches in the log.
    logged: BTreeMap<ProcessId, VecDeque<Logged>>,
    /// The head at the start, at or below which lie the batches of a coordinator that is missing there.
    opened_at: Height,
    /// Coordinators that have been found guilty outside the log since the last review.
    guilty: Vec<ProcessId>,
    /// When each block of the last [`RACE_MS`] came, and the height before those.
    recent: VecDeque<(Millis, Height)>,
    settled: Height,
}

impl Batches {
    pub fn new(opened_at: Height) -> Self {
        Self { opened_at, ..Self::default() }
    }

    /// A checkpoint has skipped the blocks up to this one.
    pub fn note_skipped(&mut self, height: Height) {
        self.opened_at = self.opened_at.max(height);
    }

    /// Takes charge of a batch, which came with its sender's head. Returns it if a block may take it.
    pub fn receive(
        &mut self,
        now: Now,
        time_ms: Millis,
        (batch, bytes): (Signed<Batch>, Bytes),
        sender_head: Head,
        chain: &mut ChainClient,
        quota: &mut Quota,
    ) -> Handled<Option<Entry>> {
        let (from, number, entry) = (batch.signer, batch.value.number, Entry::Batch(batch.clone()));
        let refusal = chain.map().admit(time_ms, &entry).err().filter(|refusal| !pool::is_early(refusal));
        let is_in_reach = number <= chain.map().last_batch(from) + MAX_BATCHES_AHEAD;
        let is_affordable = intake::is_affordable(&batch.value, chain.charter());
        let objection = match &refusal {
            Some(refusal) => Some((
                self.kind_of(now, &batch, sender_head, refusal, chain)?,
                format!("was refused: {refusal}"),
            )),
            None if is_affordable => None,
            None => Some((Kind::Malformed, "has too many deaths or amendments to be examined".to_owned())),
        };
        let others = self.waiting.entry(from).or_default();
        if objection.is_none() && others.iter().any(|other| other.signature == batch.signature) {
            // An honest coordinator gets here only by planning the same again, after seconds without a verdict.
            let report = Report::observed(Kind::LateBatch, from, None, format!("batch {number} came twice"));
            return Err(Report { evidence: Evidence::Batch(bytes), ..report }.into());
        }

        // An honest batch is alone and names a recent head. Judging it is left to the block that will take it.
        let mut waiting = Waiting::new(now, &batch, bytes, chain.head().height, self.settled);
        let is_usual =
            objection.is_none() && others.is_empty() && waiting.head.height + 1 >= chain.head().height;
        let is_new = !matches!(objection, Some((Kind::Replay, _)));
        if let Some(distance) =
            chain.ledger().distance(waiting.head).filter(|_| !is_usual && is_affordable && is_new)
            && quota
                .charge_hindsight(now.steady_ms, from, std::slice::from_ref(&waiting.bytes), distance)
                .is_ok()
        {
            waiting.judge(chain);
        }
        let is_full = others.len() >= MAX_WAITING_BATCHES;
        if is_full && waiting.charges.is_empty() && others[0].may_be_logged_ahead(now, chain) {
            return Err(Excuse::CannotJudge.into());
        }
        match objection.or(is_full.then(|| (Kind::Flood, "is one more than the log could hold".to_owned()))) {
            Some((kind, why)) => {
                self.guilty.extend(waiting.report(now, kind, &why, chain));
                self.guilty.dedup();
                Ok(None)
            }
            None => {
                others.push(waiting);
                Ok(is_in_reach.then_some(entry))
            }
        }
    }

    /// The kind of report for a batch that no block may take, if its sender signed it.
    fn kind_of(
        &mut self,
        now: Now,
        batch: &Signed<Batch>,
        sender_head: Head,
        refusal: &Refusal,
        chain: &ChainClient,
    ) -> Handled<Kind> {
        let (from, number) = (batch.signer, batch.value.number);
        let latest = self.logged.entry(from).or_default();
        let logged = latest.iter_mut().find(|logged| logged.number >= number);
        let has_seen_verdict = number <= chain.map().last_batch(from)
            && sender_head.height >= logged.as_ref().map_or(self.opened_at, |logged| logged.height);
        match refusal {
            Refusal::AlreadyLogged | Refusal::ReplayedBatch if has_seen_verdict => Ok(Kind::Replay),
            // A coordinator sends each batch once, but the others may have logged it before it came here.
            Refusal::AlreadyLogged | Refusal::ReplayedBatch => {
                let same = logged.filter(|logged| logged.signature == batch.signature);
                let is_first =
                    same.and_then(|same| same.awaited_until_ms.take()).is_some_and(|ms| now.steady_ms < ms);
                if is_first { Err(Excuse::Repeated.into()) } else { Ok(Kind::LateBatch) }
            }
            Refusal::OverQuota => Ok(Kind::Flood),
            Refusal::BadSignature | Refusal::WrongSigner if intake::is_behind_charter(chain) => {
                Err(Excuse::CannotJudge.into())
            }
            // An amendment may have replaced the key while the batch was on its way.
            Refusal::BadSignature if chain.ledger().lineage().was_signed(batch) => Err(Denial::of(
                Kind::LateBatch,
                from,
                format!("batch {number} bears a key that has been replaced"),
            )),
            Refusal::BatchTooLarge if chain.ledger().lineage().was_signed(batch) => Ok(Kind::Malformed),
            _ => Err(Denial::of(refusal.kind(), from, format!("batch {number} was refused: {refusal}"))),
        }
    }

    /// How long the log took over the block's batch, from when that was here and next in turn. Ask before
    /// [`Self::note_block`].
    pub fn logging_ms(&self, now: Now, replayed: &Replayed) -> Millis {
        let waited_ms = |entry: &Entry| {
            let Entry::Batch(Signed { signer, signature, .. }) = entry else { return None };
            let came_ms = self.waiting.get(signer)?.iter().find(|it| it.signature == *signature)?.since_ms;
            let turn_ms = self.logged.get(signer).and_then(VecDeque::back).map_or(0, |last| last.logged_ms);
            Some(now.steady_ms - came_ms.max(turn_ms))
        };
        replayed.entries.iter().filter_map(waited_ms).min().unwrap_or(0)
    }

    /// Reports the guilt in a block's verdicts if the block is news, and returns the guilty.
    pub fn note_block(
        &mut self,
        now: Now,
        replayed: &Replayed,
        is_live: bool,
        chain: &mut ChainClient,
    ) -> Vec<ProcessId> {
        let batches =
            replayed.entries.iter().filter_map(|e| if let Entry::Batch(b) = e { Some(b) } else { None });
        let mut guilty = Vec::new();
        self.recent.push_back((now.steady_ms, replayed.block.certified.header.height));
        for (batch, verdict) in batches.zip(&replayed.applied.verdicts) {
            let (number, signature, height) =
                (batch.value.number, batch.signature, replayed.block.certified.header.height);
            let waiting = self.waiting.entry(batch.signer).or_default();
            let come = waiting.extract_if(.., |waiting| waiting.signature == signature).last();
            // Rivals for its number would otherwise wait in vain, and fill the list.
            let has_lost = |it: &mut Waiting| is_live && it.number <= number && (it.is_judged || it.is_empty);
            for rival in waiting.extract_if(.., has_lost).collect::<Vec<_>>() {
                self.guilty.extend(rival.report(now, Kind::LateBatch, NEVER_LOGGED, chain));
            }
            let latest = self.logged.entry(batch.signer).or_default();
            // An epoch can take the log back to lower numbers.
            latest.retain(|logged| logged.number < number && number - logged.number < MAX_LOGGED_BATCHES);
            let awaited_until_ms = come.is_none().then_some(now.steady_ms + SLOW_LINK_MS);
            latest.push_back(Logged {
                number,
                signature,
                height,
                logged_ms: now.steady_ms,
                awaited_until_ms,
            });

            if is_live && batch.value.commands.is_empty() {
                let detail = format!("batch {number} has no commands, and only makes the log longer");
                chain.report(now, Report::observed(Kind::Flood, batch.signer, None, detail));
            }
            if verdict.stale > 0 && come.is_some_and(|it| it.is_outdated) {
                let (stale, planned) = (verdict.stale, batch.value.head.height);
                let detail = format!(
                    "batch {number} came long after block {planned}, and {stale} commands were refused"
                );
                chain.report(now, Report::observed(Kind::LateBatch, batch.signer, None, detail));
            }
            if is_live {
                outcomes::of_verdict(batch, verdict).into_iter().for_each(|charge| chain.report(now, charge));
            }
            guilty.extend((verdict.guilty > 0).then_some(batch.signer));
        }
        guilty
    }

    /// Reports the batches that have waited too long, and returns those who have been found guilty. It judges
    /// one batch for each coordinator at most, which bounds its time.
    pub fn review(&mut self, now: Now, chain: &mut ChainClient) -> Vec<ProcessId> {
        while let Some((_, height)) = self.recent.pop_front_if(|(ms, _)| now.steady_ms >= *ms + RACE_MS) {
            self.settled = height;
        }
        for waiting in self.waiting.values_mut() {
            let has_waited = |batch: &Waiting, wait_ms| now.steady_ms >= batch.since_ms + wait_ms;
            let can_judge = |batch: &Waiting, chain: &ChainClient| {
                !batch.is_judged && chain.ledger().distance(batch.head).is_some()
            };
            if let Some(batch) = waiting.iter_mut().find(|b| has_waited(b, STUCK_MS) && can_judge(b, chain)) {
                batch.judge(chain);
            }
            let is_due = |batch: &mut Waiting| match batch.charges.is_empty() {
                true if batch.has_false_head(now, chain) => true,
                true => has_waited(batch, UNLOGGED_MS) && !batch.may_be_logged_ahead(now, chain),
                false => has_waited(batch, if can_judge(batch, chain) { UNLOGGED_MS } else { STUCK_MS }),
            };
            let due = waiting.extract_if(.., is_due).filter(|batch| !batch.is_held_up_by_log(chain));
            for batch in due.collect::<Vec<_>>() {
                let why = match chain.has_replayed(batch.head) {
                    true => NEVER_LOGGED.to_owned(),
                    false => format!("names a block {} that is not in this log", batch.head.height),
                };
                self.guilty.extend(batch.report(now, Kind::LateBatch, &why, chain));
            }
        }
        std::mem::take(&mut self.guilty)
    }
}
