//! Starts a node from its latest checkpoint and the write-ahead log after it.

mod read_ahead;

use std::collections::BTreeSet;

use countersign_chain::{ChainClient, Start};
use countersign_kv as kv;
use countersign_raft::{Data, Environment};
use countersign_types::disk::{DiskError, Files, Progress, RunPage, Space, Store, Wal};
use countersign_types::report::{Kind, Report};
use countersign_types::sessions::Page;
use countersign_types::{Bytes, Now, RangeId, Span, codec};

use self::read_ahead::ReadAhead;
use crate::env::Env;
use crate::executor::{Executor, Services};
use crate::limits::{Options, PINNED_LOG_FACTOR};
use crate::liveness::starts::SavedStarts;
use crate::node::Node;
use crate::placement;
use crate::replica::copy::Replica;
use crate::replica::saved;
use crate::storage::blocks::LoggedBlocks;
use crate::storage::kept::Keep;
use crate::storage::locks::WithLocks;
use crate::storage::record::{
    self, BLOCKS_KEY, LogRecord, MISSED_KEY, NODE_KEY, NOTEBOOK_KEY, OBJECTIONS_KEY, PAGES_KEY, Record,
    START_KEY, STARTS_KEY, SavedCopy, SavedNode, copy_key,
};
use crate::storage::records::Records;
use crate::storage::versions::Versions;
use crate::storage::wal::{self, SharedWal};
use crate::trust::keeping;
use crate::work::scheduler::Duty;

pub struct Disks {
    pub wal: Box<dyn Wal>,
    pub store: Box<dyn Store>,
    pub files: Box<dyn Files + Send>,
    pub page: Option<Box<dyn RunPage>>,
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error(transparent)]
    Chain(#[from] countersign_chain::OpenError),
    #[error(transparent)]
    Disk(#[from] DiskError),
    #[error(
        "the node's records have good checksums but cannot be read; a newer version may have written them"
    )]
    Unreadable(#[from] codec::DecodeError),
}

impl Node {
    pub fn open(start: Start, disks: Disks, options: Options, now: Now) -> Result<Self, OpenError> {
        let Disks { mut wal, store, files, page } = disks;
        let mut store: Box<dyn Store> = Box::new(WithLocks::open(store)?);
        let (mut saved_node, mut saved_start, mut missed, mut saved_copies) = (None, None, None, Vec::new());
        let (mut pages, mut starts, mut objections, mut blocks) = (None, None, None, None);
        let mut lines = None;
        store.scan(Space::Meta, &Span::default(), false, &mut |key, value| {
            match value {
                Some(value) if key == NODE_KEY => saved_node = Some(codec::decode::<SavedNode>(value)),
                Some(value) if key == START_KEY => saved_start = Some(codec::decode(value)),
                Some(value) if key == STARTS_KEY => starts = Some(codec::decode(value)),
                Some(value) if key == OBJECTIONS_KEY => objections = Some(codec::decode(value)),
                Some(value) if key == NOTEBOOK_KEY => lines = Some(codec::decode(value)),
                Some(value) if key == MISSED_KEY => missed = Some(codec::decode(value)),
                Some(value) if key == BLOCKS_KEY => blocks = Some(Bytes::copy_from_slice(value)),
                Some(value) if key == PAGES_KEY => pages = Some(codec::decode(value)),
                value => saved_copies.extend(value.map(<[u8]>::to_vec)),
            }
            true
        })?;
        let is_new = saved_node.is_none() && saved_copies.is_empty();
        let mut lines: Vec<_> = lines.transpose()?.unwrap_or_default();
        let saved = saved_node.transpose()?.unwrap_or_default();
        // What follows a checkpoint that the store lacks cannot be replayed. No copy takes entries before its first.
        let shows_later_store = |record: &Result<Record, _>| match record {
            Ok(Record::Checkpointed(replay_from)) => *replay_from > saved.replay_from,
            Ok(Record::Log(LogRecord { entries, .. })) => is_new && !entries.is_empty(),
            _ => false,
        };
        // The log may be larger than memory, so this first reading keeps only what says how the node starts.
        let (mut records, mut last, mut count, mut store_ends_at) = (Vec::new(), None, 0, None);
        let is_intact = wal.replay(saved.replay_from, &mut |bytes| {
            for (record, _) in wal::records(bytes) {
                store_ends_at = store_ends_at.or(shows_later_store(&record).then_some(count));
                count += 1;
                match &record {
                    Ok(Record::Notebook(all)) => lines.clone_from(all),
                    Ok(Record::Lines(more)) => lines.extend_from_slice(more),
                    _ => {}
                }
                records.extend(
                    last.replace(record).filter(|it| matches!(it, Ok(Record::Starts(_) | Record::Blocks(_)))),
                );
            }
        })?;
        records.extend(last);
        let reread = wal.reread(saved.replay_from);
        let (damage, keep) = (store.take_damage(), Keep::open(&mut *store, now.steady_ms)?);
        let logged = records.iter().rev().find_map(|record| match record {
            Ok(Record::Starts(starts)) => Some(starts.clone()),
            _ => None,
        });
        let starts = logged.or(starts.transpose()?);
        let is_from_format_3 = starts.is_none() && !is_new;
        let starts = match (starts, records.last()) {
            (_, Some(Ok(Record::Format3Stop { start, complete, witnessed }))) => {
                SavedStarts::of_earlier_release(Some((*start, complete, witnessed)))
            }
            _ if is_from_format_3 => SavedStarts::of_earlier_release(None),
            (starts, _) => starts.unwrap_or_else(SavedStarts::of_blank_disk),
        };

        let (genesis_ranges, seed) = (start.genesis.splits.len() + 1, start.seed);
        let mut chain = ChainClient::open(start, files)?;
        let logged =
            records.iter().filter_map(|it| if let Ok(Record::Blocks(list)) = it { Some(list) } else { None });
        let blocks = LoggedBlocks::resume(blocks.iter().chain(logged), &mut chain, now);
        let mut env = Env::new(chain, options, seed, now);
        env.local.blocks = blocks;
        (env.starts.saved, env.starts.objections) = (starts, objections.transpose()?.unwrap_or_default());
        env.local.versions = Versions::open(&mut *store, &damage)?;
        (*env.local.records.get_mut(), env.local.beats.pulse) =
            Records::open(&mut *store, &damage, options.feed_bytes)?;
        let (checkpoints, trash, intake, scheduler, background, outgoing) = Default::default();
        let (wal, missed) = (SharedWal::new(wal), missed.transpose()?.unwrap_or_default());
        let mut services = Services {
            pages: pages.transpose()?.unwrap_or_default(),
            store,
            wal,
            missed,
            checkpoints,
            trash,
            keep,
            intake,
            scheduler,
            background,
            outgoing,
        };
        services.checkpoints.replay_from = saved.replay_from;
        saved.trash.into_iter().for_each(|span| services.trash.add(span, now.steady_ms));
        let mut node = Self::new(Executor::new(env, services));
        (node.age.state, node.age.start) = (saved.disk, saved_start.transpose()?.unwrap_or_default());

        // The ranges whose logs end at an entry that has been altered.
        let (mut broken, mut skipped) = (BTreeSet::new(), BTreeSet::new());
        let mut hit = Vec::new();
        for bytes in saved_copies {
            broken.extend(restore(&mut node.executor, codec::decode(&bytes)?, (&damage, &mut hit))?);
        }
        if is_new && damage.is_empty() && store_ends_at.is_none() {
            placement::create_first_copies(&mut node.executor, genesis_ranges);
        }
        node.feed.follow_charter(&mut node.executor);
        let mut ahead = ReadAhead::default();
        let mut replay =
            |at: usize, (record, bytes): (Result<Record, codec::DecodeError>, usize)| match record? {
                Record::Log(_) | Record::Checked { .. } if store_ends_at.is_some_and(|end| at >= end) => {
                    Ok(())
                }
                record => {
                    ahead.push(record, bytes, &mut node.executor);
                    ahead.due().try_for_each(|record| node.replay(record, &mut broken, &mut skipped))
                }
            };
        let (mut at, mut replayed) = (0, Ok(()));
        reread(&mut |bytes| {
            for record in wal::records(bytes) {
                if replayed.is_ok() {
                    (replayed, at) = (replay(at, record), at + 1);
                }
            }
        })?;
        replayed?;
        node.executor.services.store.start_reads();
        ahead.rest().try_for_each(|record| node.replay(record, &mut broken, &mut skipped))?;
        let is_intact = is_intact && broken.is_empty();

        let Executor { env, replicas, services, .. } = &mut node.executor;
        env.local.is_replaying = false;
        if is_from_format_3 {
            replicas.all_mut().for_each(|it| it.state.upgraded_at_ms = Some(it.state.summary.clock.ms()));
        }
        for copy in replicas.all().map(|replica| &replica.state).filter(|copy| copy.is_whole()) {
            let disputed = (&copy.summary.disputes[..], &copy.shape().span);
            env.local.versions.mark_unmarked(disputed, &mut *services.store)?;
        }
        services.keep.visit_unreported(&mut *services.store, |kept| {
            replicas.get_mut(kept.range).into_iter().for_each(|replica| replica.recall(&kept.what))
        })?;
        // A map that is lost is this disk's fault, and not something that stolen keys could bring about on every node.
        if !node.age.start.had_long_chain
            && replicas.all().any(|replica| replica.state.raft.log().last().index > 0)
        {
            env.chain.insist_on_replay();
        }
        env.starts.resume_recovery();
        // Damage to data alone spares the other copies, but the replay may have missed a split's child.
        skipped.retain(|&range| !replicas.gone.contains_key(&range) && !env.chain.map().is_replaced(range));
        let is_damaged = !is_intact || !damage.is_empty() || store_ends_at.is_some() || !skipped.is_empty();
        hit.into_iter().chain(skipped).for_each(|range| env.starts.fence(range));
        if is_damaged {
            let copies = replicas.all().map(|replica| &replica.state);
            env.starts.disown_all_but(copies.filter(|it| it.owns_keys()).map(|it| it.range()).collect());
        }
        let (end, last) = (services.wal.end(), page.as_ref().and_then(|page| page.read()));
        let longer = last.filter(|last| last.synced > end);
        if let Some(Progress { synced, .. }) = longer {
            let detail = format!("its log ends at {end}, but had reached {synced} when its process ended");
            env.chain.report(now, Report::observed(Kind::DiskOld, env.me, None, detail));
        }
        let lacks_entries = !is_intact || store_ends_at.is_some() || longer.is_some();
        let records = || damage.iter().filter(|(space, _)| *space == Space::Meta).map(|(_, span)| span);
        if std::mem::take(&mut node.age.state.is_fenced) || lacks_entries {
            env.starts.disown();
        } else if records().next().is_some() {
            let is_spared = |&range: &RangeId| {
                !env.starts.is_fenced(range)
                    && records().all(|span| !span.contains(STARTS_KEY) && !span.contains(&copy_key(range)))
            };
            let spared = replicas.ranges().into_iter().filter(is_spared).collect();
            env.starts.disown();
            env.starts.intact = spared;
        }
        // These must be the first records, since any record hides the gap from the next start.
        if env.starts.is_changed {
            services.wal.append(&Record::Starts(env.starts.saved.clone()));
        }
        node.age.begin_test(end, &mut services.wal);
        let progress = env.starts.begin(countersign_types::starts::marked(env.random()), last, end);
        let logged_at = services.wal.append(&Record::Starts(env.starts.saved.clone()));
        env.starts.hold_until(logged_at);
        services.wal.page =
            page.map(|mut page| page.write(progress).map(|()| (page, progress))).transpose()?;
        if is_damaged {
            let log = if is_intact { "is whole" } else { "has a gap" };
            let detail = match damage.len() {
                0 if is_intact => "its store is missing, or older than its log".into(),
                spans => format!("its log {log}, and {spans} spans of its store were unreadable"),
            };
            services.checkpoints.request();
            env.chain.report(now, Report::observed(Kind::DiskDamaged, env.me, None, detail));
            // No copy recovers before a checkpoint, since until then each start would find the damage again.
            node.executor.call_all(|replica, turn| replica.state.raft.request_save(&mut turn.out.raft));
        }
        keeping::open(&mut node.executor, lines)?;
        let ranges = placement::all_ranges(&node.executor);
        placement::reconcile(&mut node.executor, &ranges);
        node.executor.fault.clone().map_or(Ok(node), |fault| Err(fault.into()))
    }

    /// Adds the record's range to `skipped` if it has to leave entries out.
    fn replay(
        &mut self,
        record: Record,
        broken: &mut BTreeSet<RangeId>,
        skipped: &mut BTreeSet<RangeId>,
    ) -> Result<(), OpenError> {
        let (range, copy, log) = match record {
            Record::Disk(state) => {
                self.age.state = state;
                return Ok(());
            }
            Record::Kept(kept) => {
                let Executor { env, services, .. } = &mut self.executor;
                services.keep.add(&kept, &mut *services.store, env);
                return Ok(());
            }
            Record::Pulse(pulse) => {
                self.executor.env.local.beats.pulse = Some(pulse);
                return Ok(());
            }
            Record::Released(through) => {
                let Executor { env, services, .. } = &mut self.executor;
                env.local.records.get_mut().release(env.local.beats.open(), through, &mut *services.store);
                return Ok(());
            }
            Record::Listed(beat) => {
                self.executor.env.local.records.get_mut().past.note_listed(beat);
                return Ok(());
            }
            Record::Start(start) => {
                self.age.start = start;
                return Ok(());
            }
            Record::Objections(objections) => {
                self.executor.env.starts.objections = objections;
                return Ok(());
            }
            Record::Format3Stop { .. }
            | Record::Starts(_)
            | Record::Checkpointed(_)
            | Record::Blocks(_)
            | Record::Notebook(_)
            | Record::Lines(_) => {
                return Ok(());
            }
            Record::Accused { range, copy, index } => {
                self.executor.call(range, |Replica { state, .. }, turn| {
                    if state.raft.me().copy == copy {
                        state.accused_at = state.accused_at.max(index);
                        turn.out.need(Duty::Save);
                    }
                });
                return Ok(());
            }
            Record::Doubt { range, copy, since } => {
                self.executor.call(range, |replica, turn| {
                    if replica.state.raft.me().copy == copy {
                        replica.recall_doubt(since);
                        turn.out.need(Duty::Save);
                    }
                });
                return Ok(());
            }
            Record::Checked { range, copy } => (range, copy, None),
            Record::Log(LogRecord { range, copy, term, commit, first, entries }) => {
                (range, copy, Some(((term, commit, first.saturating_sub(1)), entries)))
            }
            Record::UnsealedLog(LogRecord { range, copy, term, commit, first, entries }) => {
                let after = first.saturating_sub(1);
                (range, copy, Some(((term, commit, after), record::upgrade(after, entries))))
            }
        };
        let is_its = |it: &&mut Replica| it.state.raft.me().copy == copy && !broken.contains(&range);
        let replica = self.executor.replicas.get_mut(range).filter(is_its);
        if let Some(((.., after), entries)) = &log
            && !entries.is_empty()
            && !replica.as_ref().is_some_and(|it| it.state.raft.can_replay_after(*after))
        {
            skipped.insert(range);
        }
        let Some(replica) = replica else { return Ok(()) };
        match log {
            Some((head, entries)) => {
                broken.extend((!saved::replay(&mut replica.state, head, &entries)?).then_some(range))
            }
            None => replica.state.is_unchecked = false,
        }
        self.executor.call(range, |_, turn| turn.out.need(Duty::Save));
        // The last run may have had more memory, and so a longer log.
        if self.executor.env.local.memory.log > PINNED_LOG_FACTOR * self.executor.env.options.log_bytes {
            self.executor.trim_logs();
        }
        Ok(self.executor.services.store.spill()?)
    }
}

/// Returns the copy's range if its log is broken, and adds it to `hit` if the `damage` has taken any of its rows.
fn restore(
    executor: &mut Executor,
    saved: SavedCopy<'_>,
    (damage, hit): (&[(Space, Span)], &mut Vec<RangeId>),
) -> Result<Option<RangeId>, OpenError> {
    let (accused_at, doubt) =
        if let SavedCopy::Live(.., index, doubt) = saved { (index, doubt) } else { (0, None) };
    let (mut live, sources, pages) = match saved {
        SavedCopy::Gone(tombstone) => {
            executor.replicas.gone.insert(tombstone.shape.range, tombstone);
            return Ok(None);
        }
        SavedCopy::Live(live, sources, pages, ..) => (live, sources, pages),
        SavedCopy::Format6(live, sources, pages) => (live.upgraded(|_, entries| entries), sources, pages),
        SavedCopy::Format5(live, sources, pages) => (live.upgraded(|_, entries| entries), sources, pages),
        SavedCopy::Format4(live, sources, pages) => (live.upgraded(|_, entries| entries), sources, pages),
        SavedCopy::Format3(live, sources) => (live.upgraded(|_, entries| entries), sources, Vec::new()),
        SavedCopy::Unsealed(live) => (live.upgraded(record::upgrade), Vec::new(), Vec::new()),
        SavedCopy::UnsealedUnchecked(live, sources) => (live.upgraded(record::upgrade), sources, Vec::new()),
    };
    if live.is_fenced {
        executor.env.starts.fence(live.summary.shape.range);
    }
    let is_hit = |(space, span): &(Space, Span)| match space {
        Space::Kept => pages.iter().any(|page| span.contains(&Page::key(page.row))),
        _ => kv::span_in(*space, &live.summary.shape.span).overlaps(span),
    };
    // A whole copy works out its entries as soon as it exists, which it must not do on top of a hole.
    if damage.iter().any(is_hit) {
        live.data = if live.data == Data::Whole { Data::Partial } else { live.data };
        hit.push(live.summary.shape.range);
    }
    let (mut replica, is_intact) = saved::restore(live, sources.is_empty(), &executor.env)?;
    let range = replica.state.range();
    executor.services.pages.note_used(&pages);
    (replica.state.summary.sessions.pages, replica.state.accused_at) = (pages, accused_at);
    replica.recall_doubt(doubt);
    executor.insert(replica, false);
    Ok((!is_intact).then_some(range))
}
