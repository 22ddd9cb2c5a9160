//! Takes beats from a [`Feeder`](countersign_feeder::Feeder), and stores them. It has a thread of its own, so that a slow
//! store never holds up the links to the nodes.
//!
//! The archive is its only state. After any trouble it reads that again, and has the feeder start again from there.

use std::cell::Cell;
use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;
use std::path::PathBuf;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use countersign_credentials::{read_text, write_private};
use countersign_feeder::{Cut, Event};
use countersign_resp::feed::EntryId;
use countersign_tools::output::SpanText;
use countersign_types::feed::{self, Beat, Gap};
use countersign_types::{Hash, Millis, PublicKey};
use futures_util::future::{select, try_join_all};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinHandle;

use super::archive::{Archive, End};
use super::limits::*;
use super::manifest::{self, Manifest, Share};
use super::pieces::Packer;
use super::signed::Signer;
use super::streams::Streams;
use super::switch::{HOSTS, Hosts};
use super::term::{Displaced, Term};
use super::work::{self, Order, Receipt};

/// What the writer tells the thread that runs the feeder.
pub enum Note {
    /// Start again from `last`, and go on until no one takes the events. A feeder that is not the first is to gather `cut`.
    Start {
        last: Option<Arc<Cut>>,
        cut: Option<Arc<Cut>>,
        is_copy: bool,
        events: mpsc::Sender<Event>,
    },
    Archived(Arc<Cut>),
    /// The archive has a gap, as these words say.
    Gap(String),
    /// Whether the writer is doing its job.
    Verdict(Result<(), &'static str>),
}

pub struct Writer {
    pub streams: Arc<Streams>,
    pub signer: Signer,
    /// The keys that the charter's feeders have now. No other may give an order, or fill one.
    pub feeders: watch::Receiver<Vec<PublicKey>>,
    /// Those that they have lost.
    pub ended_keys: watch::Receiver<Vec<PublicKey>>,
    pub hosts: watch::Receiver<Hosts>,
    pub share: feed::Share,
    pub recipients: Vec<String>,
    /// A file with the number and the hash of the last manifest that this feeder has added.
    pub reached: PathBuf,
    pub tell: Box<dyn Fn(Note) + Send>,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "nodes keep their records for another archive, which has taken them through beat {0}; give the right --to, or to go on \
     here without any that this one lacks, stop that archive's feeders and add --give-up-through {0}"
)]
struct Rival(Beat);

/// An order that is on its way to the store.
struct Posted {
    hash: Hash,
    shares: u32,
    upload: JoinHandle<Result<()>>,
}

impl Writer {
    fn archive(&self) -> &Archive {
        &self.streams.archive
    }

    /// Refuses an archive that this feeder must not add to.
    pub async fn check(&self) -> Result<()> {
        let archive = self.archive();
        let newest = archive.unchecked_end().await?;
        if let Some(cluster) = newest.as_ref().map(|it| it.cluster).filter(|it| *it != self.signer.cluster) {
            bail!("{} is of the cluster {cluster}; give each cluster an archive of its own", archive.vault);
        }
        let reached =
            self.reached.exists().then(|| anyhow::Ok(serde_json::from_str(&read_text(&self.reached)?)?));
        let reached =
            reached.transpose().with_context(|| format!("cannot use {}", self.reached.display()))?;
        // Otherwise it would give consumers' ids to other records, and let nodes drop what the real archive lacks.
        let holds = |(number, hash): (u64, Hash)| {
            newest.as_ref().is_some_and(|it| it.number > number || it.hash == hash)
        };
        ensure!(
            reached.is_none_or(holds),
            "{} lacks beats that this feeder has archived; give the right --to, or to go on without those beats, give an \
             empty --data-dir",
            archive.vault
        );
        // That one names the keys which had ended, and a forger may have added to the archive since.
        if let Some((number, _)) = reached {
            _ = archive.manifest(number).await;
        }
        ensure!(
            self.share.index > 0
                || !self.recipients.is_empty()
                || newest.is_none_or(|it| it.recipients.is_empty()),
            "{} is encrypted; give --encrypt-to",
            archive.vault
        );
        Ok(())
    }

    pub async fn run(self) -> ! {
        loop {
            let Err(error) = if self.share.index == 0 { self.lead().await } else { self.help().await };
            if error.is::<Displaced>() {
                tracing::warn!("{Displaced}; this one takes over if that stops");
                (self.tell)(Note::Verdict(Ok(())));
                select(pin!(self.await_standstill()), pin!(self.streams.follow())).await;
            } else {
                tracing::error!(
                    error = format!("{error:#}"),
                    "cannot add to the archive, and will try again"
                );
                (self.tell)(Note::Verdict(Err("it cannot add to the archive")));
                tokio::time::sleep(START_AGAIN_AFTER).await;
            }
        }
    }

    /// Returns once the archive has shown no sign of a first feeder at work for a while.
    pub(super) async fn await_standstill(&self) {
        let (mut seen, mut since) = (None, Instant::now());
        while since.elapsed() < TAKE_OVER_AFTER {
            let number = self.streams.newest.borrow().as_ref().map_or(0, |it| it.number + 1);
            let busy = self.archive().sign_of_work(number).await;
            if seen.replace((number, busy.clone())) != Some((number, busy)) {
                since = Instant::now();
            }
            tokio::time::sleep(LOOK_AT_OTHERS_EVERY).await;
        }
    }

    /// It never ends. While it waits for the nodes it shows nothing, since a spare might reach them.
    pub(super) async fn show_busy<T>(&self, number: u64, waits_since: &Cell<Option<Instant>>) -> T {
        loop {
            tokio::time::sleep(SHOW_BUSY_EVERY).await;
            if waits_since.get().is_none_or(|it| it.elapsed() < SHOW_BUSY_EVERY) {
                self.archive().show_work(number).await;
            }
        }
    }

    fn start(&self, last: Option<Arc<Cut>>, cut: Option<Arc<Cut>>, is_copy: bool) -> Events {
        let (events, receiver) = mpsc::channel(EVENTS_QUEUED);
        (self.tell)(Note::Start { last, cut, is_copy, events });
        Events { receiver, cuts: VecDeque::new(), waits_since: Rc::default() }
    }

    /// The first feeder's part.
    async fn lead(&self) -> Result<Infallible> {
        self.check().await?;
        let mut term = Term::claim(self.archive()).await?;
        let Err(error) = self.add_beats(&mut term).await;
        // A feeder that has displaced this one takes the records too.
        if error.is::<Rival>() {
            term.check().await?;
        }
        Err(error)
    }

    fn report_gap(&self, term: &Term) {
        if let Some((beat, gap)) = term.newest.as_ref().and_then(|it| Some((it.beat, it.gap()?))) {
            tracing::error!(gap, beat, "the feed has a gap; take a backup");
            (self.tell)(Note::Gap(format!("the archive has a gap at beat {beat}: {gap}")));
        }
    }

    async fn add_beats(&self, term: &mut Term<'_>) -> Result<Infallible> {
        let (streams, archive) = (&self.streams, self.archive());
        self.report_gap(term);
        let mut last = match &term.newest {
            Some(newest) => Some(archive.cut_of(newest).await?),
            None => None,
        };
        // The feeder that wrote it last may move with it.
        let is_others = term.newest.as_ref().is_some_and(|it| it.signer != self.signer.key.public());
        let is_copy = is_others && archive.is_copy().await?;
        let (mut events, mut pace) = (self.start(last.clone(), None, is_copy), IdlePace::default());
        let first = events.next_cut().await;
        events.cuts.push_front(match is_copy {
            true => first
                .with_context(|| format!("{} is a copy, which no feeder has written to", archive.vault))?,
            false => first?,
        });
        archive.note_place().await?;
        let mut hosts = self.hosts.clone();
        hosts.mark_changed();
        loop {
            if hosts.has_changed()? {
                let signed = self.signer.sign(&*hosts.borrow_and_update());
                archive.vault.write(HOSTS, signed).await?;
            }
            let (cut, number) = (events.next_cut().await?, term.next_number());
            let from = last.replace(cut.clone()).unwrap_or_else(|| cut.clone());
            let busy_from = (!cut.is_idle_since(&from)).then_some(&from);
            let ended_keys = self.ended_keys.borrow().clone();
            let is_news =
                term.newest.as_ref().is_some_and(|it| (it.fence, &it.ended_keys) != (cut.fence, &ended_keys));
            let posted =
                (busy_from.is_some() || is_news || pace.is_due()).then(|| self.post(number, busy_from, &cut));
            let (packer, waits_since) =
                (Packer::new(&archive.vault, number, &self.recipients)?, events.waits_since.clone());
            let own = first_of(events.next_share(packer), self.show_busy(number, &waits_since)).await?;
            let Some(posted) = posted else {
                ensure!(own.pieces.is_empty() && own.gaps.is_empty(), "an idle beat has records");
                // One that has displaced it waits until it begins no more beats.
                term.check().await?;
                archive.show_work(number).await;
                continue;
            };
            let manifest = Manifest {
                number,
                previous: term.newest.as_ref().map_or_else(Hash::default, |it| it.hash),
                after: term.newest.as_ref().map_or(EntryId { beat: cut.beat, place: 0 }, |it| it.mark()),
                beat: cut.beat,
                opened_ms: from.closed_ms,
                closed_ms: cut.closed_ms,
                fixed_ms: cut.fixed_ms,
                closed_after: cut.closed_after,
                fence: cut.fence,
                ended_keys,
                order: posted.hash,
                recipients: self.recipients.clone(),
                shares: first_of(self.all_shares(own, posted, term), self.show_busy(number, &waits_since))
                    .await?,
            };
            term.add(manifest.signed(&self.signer)).await?;
            pace.note_manifest(manifest.is_idle());
            self.report_gap(term);
            (self.tell)(Note::Archived(cut));
            streams.announce(term.newest.clone());
            write_private(
                &self.reached,
                &serde_json::to_vec(&term.newest.as_ref().map(|it| (number, it.hash)))?,
            )?;
            // `feed prune` deletes what this leaves.
            let streams = streams.clone();
            tokio::spawn(async move { streams.archive.clear_work(number.checked_sub(1)?).await.ok() });
        }
    }

    /// Without `from` the beat is idle, and the others have nothing to do.
    fn post(&self, number: u64, from: Option<&Arc<Cut>>, cut: &Arc<Cut>) -> Posted {
        let (shares, recipients) = (from.map_or(1, |_| self.share.count), self.recipients.clone());
        let signed = Order {
            number,
            cut: cut.clone(),
            from: from.filter(|_| shares > 1).cloned(),
            shares,
            recipients,
        }
        .signed(&self.signer);
        let (vault, hash) = (self.archive().vault.clone(), manifest::hash(&signed));
        let upload = tokio::spawn(async move {
            let names = work::names_of_cut(number, hash);
            try_join_all(names.iter().map(|name| vault.write(name, signed.clone()))).await.map(drop)
        });
        Posted { hash, shares, upload }
    }

    async fn all_shares(&self, own: Share, posted: Posted, term: &Term<'_>) -> Result<Vec<Share>> {
        posted.upload.await??;
        let (mut shares, mut since) = (vec![own], Instant::now());
        while let Some(index) = (shares.len() as u32..posted.shares).next() {
            match self.archive().receipt(term.next_number(), posted.hash, index).await? {
                Some(receipt) => {
                    ensure!(
                        self.is_feeder(receipt.signer),
                        "a share is signed by {}, which is no feeder's key",
                        receipt.signer
                    );
                    shares.push(receipt.value.share)
                }
                None => tokio::time::sleep(LOOK_AT_WORK_EVERY).await,
            }
            if since.elapsed() > STALLED_AFTER {
                since = Instant::now();
                tracing::warn!("the feed waits for the feeder with --share {}/{}", index + 1, posted.shares);
                (self.tell)(Note::Verdict(Err("it waits for another feeder's share")));
                term.check().await?;
            }
        }
        Ok(shares)
    }

    fn is_feeder(&self, key: PublicKey) -> bool {
        self.feeders.borrow().contains(&key)
    }

    /// Any other feeder's part.
    async fn help(&self) -> Result<Infallible> {
        self.streams.announce(self.archive().end(End::Newest).await?);
        first_of(self.fill_orders(), async { self.streams.follow().await }).await
    }

    async fn fill_orders(&self) -> Result<Infallible> {
        let (archive, mut passed, mut newest) =
            (self.archive(), BTreeSet::new(), self.streams.newest.subscribe());
        let mut feeders = self.feeders.clone();
        loop {
            let number = self.streams.look_for_newer().await?.map_or(0, |newest| newest.number + 1);
            let open = BTreeSet::from_iter(archive.open_orders(number, self.share.index).await?);
            if feeders.borrow_and_update().has_changed() {
                passed.clear();
            }
            for name in open.difference(&passed) {
                if let Some((order, hash)) = archive.order(name).await?
                    && self.share.index < order.value.shares
                    && self.is_feeder(order.signer)
                {
                    // Nodes drop the records once the beat is archived without this feeder.
                    let overtaken = async {
                        newest.wait_for(|it| it.as_ref().is_some_and(|it| it.number >= number)).await?;
                        Ok(())
                    };
                    first_of(overtaken, self.fill(order.value, hash)).await?;
                }
            }
            passed = open;
            (self.tell)(Note::Verdict(Ok(())));
            tokio::time::sleep(LOOK_AT_WORK_EVERY).await;
        }
    }

    async fn fill(&self, Order { number, cut, from, shares, recipients }: Order, order: Hash) -> Result<()> {
        let (archive, feed::Share { index, count }) = (self.archive(), self.share);
        if shares != count {
            tracing::warn!(
                "an order is for {shares} shares, and this feeder has --share {}/{count}",
                index + 1
            );
            return Ok(());
        }
        let share = self
            .start(from, Some(cut), false)
            .next_share(Packer::new(&archive.vault, number, &recipients)?)
            .await?;
        let name = work::receipt_name(&work::order_name(number, order), index);
        archive.vault.write(&name, self.signer.sign(&Receipt { order, index, share })).await
    }
}

pub(super) async fn first_of<T>(one: impl Future<Output = T>, other: impl Future<Output = T>) -> T {
    select(pin!(one), pin!(other)).await.factor_first().0
}

struct Events {
    receiver: mpsc::Receiver<Event>,
    /// Those that were fixed while an earlier beat was being gathered.
    cuts: VecDeque<Arc<Cut>>,
    waits_since: Rc<Cell<Option<Instant>>>,
}

impl Events {
    async fn next(&mut self) -> Event {
        self.waits_since.set(Some(Instant::now()));
        let event = self.receiver.recv().await;
        self.waits_since.set(None);
        match event {
            Some(event) => event,
            // The process is ending.
            None => std::future::pending().await,
        }
    }

    async fn next_cut(&mut self) -> Result<Arc<Cut>> {
        if let Some(cut) = self.cuts.pop_front() {
            return Ok(cut);
        }
        match self.next().await {
            Event::Cut(cut) => Ok(cut),
            Event::Rival(beat) => bail!(Rival(beat)),
            Event::Records(_) | Event::End { .. } => unreachable!("a beat's cut comes before its records"),
        }
    }

    async fn next_share(&mut self, mut packer: Packer) -> Result<Share> {
        let describe = |Gap { span, reason }: &Gap| {
            format!("{reason}, in the range of the keys {}", SpanText::from(span))
        };
        loop {
            match self.next().await {
                Event::Cut(cut) => self.cuts.push_back(cut),
                Event::Rival(beat) => bail!(Rival(beat)),
                Event::Records(records) => packer.add(&records).await?,
                Event::End { gaps, .. } => {
                    gaps.iter().for_each(|gap| tracing::error!(gap = describe(gap), "records are missing"));
                    return packer.finish(gaps.iter().map(|gap| gap.reason.to_string()).collect()).await;
                }
            }
        }
    }
}

/// Says which idle beats get a manifest: the first, and then ever fewer. So a cluster that is lost soon after its last
/// write can be restored to a time just before that, and one that idles for years fills no disk.
#[derive(Default)]
struct IdlePace {
    skipped: Millis,
    to_skip: Millis,
}

impl IdlePace {
    fn is_due(&mut self) -> bool {
        self.skipped += 1;
        self.skipped > self.to_skip
    }

    fn note_manifest(&mut self, is_idle: bool) {
        let to_skip = if is_idle { (self.to_skip + 1).min(MAX_IDLE_MS / BEAT_MS) } else { 0 };
        *self = Self { skipped: 0, to_skip };
    }
}

#[test]
fn an_idle_day_takes_a_manifest_a_minute_and_the_beat_after_a_write_always_has_one() {
    let mut pace = IdlePace::default();
    let manifests = (0..86_400).filter(|_| pace.is_due().then(|| pace.note_manifest(true)).is_some()).count();
    assert!((1_400..1_500).contains(&manifests), "{manifests}");
    pace.note_manifest(false);
    assert!(pace.is_due());
}
