//! What becomes of the blocks and checkpoints that others send.

use std::sync::Arc;

use countersign_types::block::CertifiedBlock;
use countersign_types::report::{Kind, Report};
use countersign_types::{Millis, Now, Outbox, Role};

use super::ChainClient;
use super::catch_up::Lead;
use super::confirming::{Fetched, Held};
use super::forks::Exchange;
use crate::ledger::check_entries;
use crate::limits::REPLY_BYTES;
use crate::volumes::weight;
use crate::{CheckpointError, Claim, Confirmation, Denial, Excuse, Handled, Ledger, Rejection};

impl ChainClient {
    /// `lead` is the sender, and the head that it names.
    pub(super) fn receive_blocks(
        &mut self,
        now_ms: Millis,
        lead: Lead,
        blocks: Vec<Arc<CertifiedBlock>>,
        out: &mut Outbox,
    ) -> Handled {
        let (from, store) = (lead.peer, &mut self.store);
        let is_reply = blocks.len() < 2 || blocks.iter().map(|b| weight(b)).sum::<usize>() <= REPLY_BYTES;
        if !is_reply
            || !blocks.is_sorted_by(|a, b| b.certified.header.parent_head() == a.certified.header.head())
        {
            let detail = "sent blocks that do not follow each other, or more than one reply holds";
            return Err(Denial::of(Kind::UncertifiedChain, from.id, detail));
        }
        if self.backfill.awaits(from.id, &blocks) {
            let Err((block, why)) = self.backfill.receive_blocks(now_ms, &blocks, store) else {
                return Ok(());
            };
            return self.forks.examine(
                &mut Exchange { now_ms, peer: from, store, out },
                &block.certified,
                &why,
            );
        }
        self.scrubber.iter_mut().for_each(|scrubber| scrubber.repair(store, &blocks));

        let (was_asked, before) = (self.catch_up.note_blocks(from), store.head().height);
        if blocks.iter().any(|block| block.certified.header.height == before + 1)
            && store.is_behind_approvers()
        {
            let headers: Vec<_> = blocks.iter().map(|block| &block.certified).collect();
            match Confirmation::for_blocks(&store.charter, store.lineage(), &headers) {
                Some(confirmation) if was_asked => {
                    self.confirming.hold(now_ms, lead, Fetched::Blocks(blocks), confirmation);
                    return Ok(());
                }
                Some(_) => {
                    self.catch_up.queue(lead, store);
                    return Err(Excuse::CannotJudge.into());
                }
                None => {}
            }
        }
        let handled = self.add_blocks(now_ms, lead, &blocks, out);
        if was_asked {
            let reached = self.head().height;
            self.catch_up.finish(now_ms, from.id);
            if lead.height <= reached {
                if reached > before && self.catch_up.has_arrived {
                    // The push was late. If the source is to blame, this finds a better one.
                    self.freshness.change_source();
                }
            } else if blocks.is_empty() && self.catch_up.may_skip_to(lead, &self.store) {
                self.catch_up.request_checkpoint(now_ms, lead, out);
            } else if reached == before {
                self.catch_up.give_up(now_ms, lead);
            }
        }
        handled
    }

    fn add_blocks(
        &mut self,
        now_ms: Millis,
        lead: Lead,
        blocks: &[Arc<CertifiedBlock>],
        out: &mut Outbox,
    ) -> Handled {
        let (before, store) = (self.head().height, &mut self.store);
        // Comparing an old block may mean reading it from disk, and the last of them stands for the rest.
        let last_old = blocks.iter().rposition(|block| block.certified.header.height <= before).unwrap_or(0);
        let added = blocks[last_old..]
            .iter()
            .try_for_each(|b| store.add(b.clone()).map_err(|why| (&b.certified, why)));
        let is_gap = blocks.first().is_some_and(|block| block.certified.header.height > before + 1);
        if lead.height > store.head().height && !blocks.is_empty() && (added.is_ok() || is_gap) {
            self.catch_up.queue(lead, store);
        }
        match &added {
            Ok(()) => Ok(()),
            Err((_, Rejection::Detached)) if is_gap => {
                let faulty = blocks.iter().find_map(|it| Some((&it.certified, check_entries(it).err()?)));
                let (certified, why) = faulty.ok_or(Excuse::CannotJudge)?;
                self.forks.examine(&mut Exchange { now_ms, peer: lead.peer, store, out }, certified, &why)
            }
            Err((certified, why)) => {
                self.forks.examine(&mut Exchange { now_ms, peer: lead.peer, store, out }, certified, why)
            }
        }
    }

    pub(super) fn receive_checkpoint(&mut self, now: Now, lead: Lead, checkpoint: &[u8]) -> Handled {
        let (now_ms, store, source) = (now.steady_ms, &mut self.store, lead.peer.id);
        let opened = Ledger::from_checkpoint(store.todays_lineage(), checkpoint).map(|mut ledger| {
            // The sender may not know of the latest epoch.
            ledger.learn_epoch(&store.lineage().revisions()).is_ok().then_some(ledger)
        });
        let handled = match opened {
            Ok(Some(ledger)) if ledger.has_lapsed_epoch(store.lineage(), now.unix_ms) => {
                Err(Excuse::CannotJudge.into())
            }
            Ok(Some(ledger)) => {
                // Only these check old signatures. A router can do without, and so starts while approvers are down.
                let all_charters = matches!(store.role, Role::Node | Role::Approver)
                    && !store.todays_lineage().includes(ledger.lineage());
                if let Some(confirmation) =
                    Confirmation::for_checkpoint(&store.charter, &ledger, all_charters)
                {
                    self.confirming.hold(now_ms, lead, Fetched::Map(Box::new(ledger)), confirmation);
                    return Ok(());
                }
                return self.offer_map(now_ms, lead, Box::new(ledger));
            }
            Ok(None) | Err(CheckpointError::Superseded) => Err(Excuse::Late.into()),
            Err(CheckpointError::UnknownRules(lineage)) => {
                let charter = Fetched::Charter(Arc::new(lineage.newest().clone()));
                self.confirming.hold(now_ms, lead, charter, Confirmation::for_charters(&lineage));
                return Ok(());
            }
            Err(error) => Err(Denial::of(
                Kind::UncertifiedChain,
                source,
                format!("sent a checkpoint of the map, but {error}"),
            )),
        };
        self.catch_up.finish(now_ms, source);
        handled
    }

    /// For a checkpoint that today's approvers stand behind. One that serves clients asks the nodes as well, and
    /// replays blocks meanwhile, since they may be slow to answer. After an epoch it has no blocks to go on with.
    fn offer_map(&mut self, now_ms: Millis, lead: Lead, ledger: Box<Ledger>) -> Handled {
        let store = &mut self.store;
        if matches!(store.role, Role::Router | Role::Reader) && !store.stranded {
            let confirmation = Confirmation::by_nodes(&store.charter, &ledger);
            self.confirming.hold(now_ms, lead, Fetched::Map(ledger), confirmation);
            self.catch_up.replay_meanwhile(now_ms, lead, store);
            return Ok(());
        }
        let handled = self.catch_up.install(lead, *ledger, store);
        self.catch_up.finish(now_ms, lead.peer.id);
        handled
    }

    /// Acts on what approvers have said of something that was held, or on their silence.
    pub(super) fn release(&mut self, now_ms: Millis, held: Held, out: &mut Outbox) -> Handled {
        let Held { lead, fetched, confirmation, .. } = held;
        let report = Report::observed(Kind::UncertifiedChain, lead.peer.id, None, confirmation.accusation());
        let Some(fetched) = fetched else {
            let is_false = confirmation.verdict() == Some(false);
            return if is_false { Err(Report { kind: Kind::ReplacedKey, ..report }.into()) } else { Ok(()) };
        };
        let handled = match (confirmation.verdict(), fetched) {
            (verdict, Fetched::Map(ledger)) if confirmation.judges == Role::Node => {
                if verdict.is_none() && confirmation.is_opposed() {
                    return Err(Excuse::CannotJudge.into());
                }
                return self.catch_up.install(lead, *ledger, &mut self.store);
            }
            (Some(true), Fetched::Blocks(blocks)) => self.add_blocks(now_ms, lead, &blocks, out),
            (Some(true), Fetched::Map(ledger)) => return self.offer_map(now_ms, lead, ledger),
            (Some(true), Fetched::Charter(charter)) => {
                self.store.charter = charter;
                Ok(())
            }
            (Some(false), _) => Err(report.into()),
            // The others may have keys that it can learn of only from the blocks.
            (None, Fetched::Map(_)) if self.store.role == Role::Approver && !self.store.stranded => {
                self.catch_up.replay_meanwhile(now_ms, lead, &self.store);
                Err(unconfirmed(&confirmation, report))
            }
            (None, _) => Err(unconfirmed(&confirmation, report)),
        };
        self.catch_up.finish(now_ms, lead.peer.id);
        handled
    }
}

fn unconfirmed(confirmation: &Confirmation, report: Report) -> Denial {
    match confirmation.assertion.charters {
        Some((number, _)) => Denial::unless(Claim::Charter(number), report),
        None => Excuse::CannotJudge.into(),
    }
}
