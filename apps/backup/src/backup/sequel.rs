//! The part of the feed's archive that takes a backup on to a later moment.
//!
//! The backup's snapshot leaves a mark in the feed as it opens in each range. A record is in the backup if it comes before the
//! mark of its home's range, and is replayed if it comes after. So no clock decides what is replayed.
//!
//! The beats are replayed in *stretches*, each of which is folded in memory. The archive alone decides where they end, so every
//! run of one restore has the same ones. Otherwise a late step of one run could write an older value over another's.

use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use countersign_tools::output::{date, plain};
use countersign_types::feed::{BySpan, Change, Record};
use countersign_types::restore::Stage;
use countersign_types::snapshot::SnapshotId;
use countersign_types::{PublicKey, Span, keys};
use futures_util::TryStreamExt;

use super::cipher::IdentityFiles;
use super::limits::*;
use super::manifest::Manifest;
use super::standby::followed;
use super::vault::{S3, Vault};
use crate::feed::archive::{Archive, Stored};
use crate::feed::moment::{Moment, describe};

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "To a moment after the backup")]
pub struct SequelArgs {
    /// Go on to this time, such as 2027-01-08T14:02:00Z, or to beat:NUMBER, or to the archive's `end`
    #[arg(long, value_name = "TIME", requires = "feed")]
    until: Option<Moment>,
    /// The feed's archive: a folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE", requires = "until")]
    feed: Option<String>,
    /// The public key that the first feeder had at that time. May be repeated [default: that of --signed-by]
    #[arg(long, value_name = "KEY", requires = "feed")]
    feed_signed_by: Vec<PublicKey>,
    /// Keep the keys closed afterwards, for `countersign standby`
    #[arg(long, requires = "feed", conflicts_with_all = ["prefix", "start", "end", "under"])]
    standby: bool,
}

pub struct Sequel {
    archive: Archive,
    snapshot: SnapshotId,
    /// There is at least one.
    pub stretches: Vec<Stretch>,
}

pub struct Stretch {
    /// Its first manifest's number, and how many records of that come before it.
    first: u64,
    after: u64,
    /// Its last manifest, and how many records of that come before its end.
    last: Arc<Stored>,
    pub through: u64,
    has_marks: bool,
    /// Of the whole of those manifests' records.
    bytes: u64,
    /// The stages of a range before and after it.
    pub from: Stage,
    pub to: Stage,
}

/// What one stretch leaves for the reading of the next.
#[derive(Clone, Default)]
pub struct Reading {
    /// The homes whose marks have been passed.
    marks: BySpan<bool>,
    /// The last manifest's number, and how many of each share's records have been read.
    position: (u64, Vec<u64>),
    /// Whether any record so far has changed a key outside its home's tag.
    pub has_transacted: bool,
}

impl SequelArgs {
    /// Reads and checks the manifests, but not yet the records.
    pub async fn open(
        self,
        backup: &Manifest,
        signer: Option<PublicKey>,
        identities: &IdentityFiles,
        s3: &S3,
    ) -> Result<Option<Sequel>> {
        let Some((place, until)) = self.feed.zip(self.until) else { return Ok(None) };
        let signers =
            if self.feed_signed_by.is_empty() { Vec::from_iter(signer) } else { self.feed_signed_by };
        ensure!(
            !signers.is_empty(),
            "nothing shows that {place} was not altered; give --feed-signed-by the first feeder's public key"
        );
        let archive = Archive::new(Vault::open(&place, s3)?, identities.load()?);
        if until == Moment::End {
            await_backup(&archive, backup).await?;
        }
        let (oldest, newest) = archive.ends().await?;
        ensure!(newest.cluster == backup.cluster, "{place} and the backup are of different clusters");
        let snapshot = backup.terms.as_ref().context("the backup is older than any feed")?.snapshot;
        let first = first_mark(&archive, snapshot, oldest..=newest.number).await?.with_context(|| {
            let (taken, end) = (date(backup.started_ms), describe(&newest));
            format!("{place} does not cover the backup of {taken}: it begins after that, or ends before it, at {end}")
        })?;
        let [last, proof] = archive.at(until, first).await?;
        archive
            .check_signer(&proof, &signers)
            .context("give the first feeder's public key as --feed-signed-by")?;
        ensure!(last.cluster == backup.cluster, "{place} was altered while it was read");
        let mut sequel = Sequel::new(archive, snapshot, first, (&last, until), STRETCH_BYTES).await?;
        if let Some(stretch) = sequel.stretches.last_mut().filter(|_| self.standby) {
            stretch.to = Stage::Following(followed(0, &last, last.records()));
        }
        Ok(Some(sequel))
    }
}

/// The archive lags by a second or two, so it may not yet have the marks of a backup that has just been taken.
async fn await_backup(archive: &Archive, backup: &Manifest) -> Result<()> {
    while countersign_net::now().unix_ms.abs_diff(backup.finished_ms) < MARKS_ARCHIVED_WITHIN_MS
        && archive.ends().await?.1.closed_ms <= backup.finished_ms
    {
        tokio::time::sleep(REST).await;
    }
    Ok(())
}

/// The first of these manifests that has a mark of the snapshot. It goes back from the last until the marks cover all keys.
pub async fn first_mark(
    archive: &Archive,
    snapshot: SnapshotId,
    numbers: RangeInclusive<u64>,
) -> Result<Option<u64>> {
    let (mut manifests, mut marks, mut first) =
        (pin!(archive.scan(numbers.rev())), BySpan::default(), Ok(None));
    while !covers_all(&marks)
        && let Some(manifest) = manifests.try_next().await?
    {
        match manifest {
            Ok(manifest) if manifest.has_marks_of(snapshot) => {
                let mut records = archive.records(&manifest, &[]);
                while let Some(record) = records.next().await? {
                    if let [Change::Snapshot { id, span }] = &record.changes[..]
                        && *id == snapshot
                    {
                        marks.set(span, true);
                    }
                }
                first = Ok(Some(manifest.number));
            }
            Ok(_) => {}
            // It matters here only if a mark is missing.
            Err(damage) => first = Err(damage),
        }
    }
    first
}

fn covers_all(marks: &BySpan<bool>) -> bool {
    marks.parts(&Span::default()).all(|(_, is_passed)| is_passed)
}

/// From the first manifest that has a mark of the snapshot, through `last`.
async fn stretches(
    archive: &Archive,
    snapshot: SnapshotId,
    first: u64,
    (last, until): (&Stored, Moment),
    max_bytes: u64,
) -> Result<Vec<Stretch>> {
    let (mut manifests, mut stretches) = (pin!(archive.walk(first, last)), Vec::<Stretch>::new());
    while let Some(last) = manifests.try_next().await? {
        // The search believed whatever the store gave. Only these are known to be the feeder's.
        ensure!(!until.is_passed_by(&last), "{} was altered while it was read", archive.vault);
        let has_marks = last.has_marks_of(snapshot);
        if stretches.is_empty() && !has_marks {
            continue;
        } else if let Some(gap) = last.gap() {
            bail!(
                "{} has a gap at {}, since {}; give an earlier time, or a later backup",
                archive.vault,
                describe(&last),
                plain(gap)
            );
        }
        extend(&mut stretches, &last, has_marks, max_bytes);
    }
    stretches.last_mut().into_iter().for_each(|last| last.to = Stage::Replayed);
    Ok(stretches)
}

fn extend(stretches: &mut Vec<Stretch>, last: &Arc<Stored>, has_marks: bool, max_bytes: u64) {
    let bytes = last.plain_bytes();
    // The beat that follows hours without a feeder takes many stretches.
    let (parts, beat, records) = (bytes.div_ceil(max_bytes).max(1), last.beat, last.records());
    for part in 1..=parts.min(records).max(1) {
        let (last, through) = (last.clone(), (part * records).div_ceil(parts.min(records).max(1)));
        let to = Stage::Replaying { beat, records: through };
        match stretches.last_mut() {
            Some(open) if open.bytes + bytes <= max_bytes => {
                *open = Stretch {
                    last,
                    through,
                    has_marks: open.has_marks || has_marks,
                    bytes: open.bytes + bytes,
                    to,
                    ..*open
                }
            }
            before => {
                let (from, after) =
                    before.map_or((LOADED, 0), |it| (it.to, if part > 1 { it.through } else { 0 }));
                stretches.push(Stretch {
                    first: last.number,
                    after,
                    last,
                    through,
                    has_marks,
                    bytes,
                    from,
                    to,
                });
            }
        }
    }
}

/// The stage of keys that hold the backup and nothing more.
pub const LOADED: Stage = Stage::Replaying { beat: 0, records: 0 };

/// Whether it changes a key outside its home's tag.
pub fn crosses_tags(record: &Record) -> bool {
    record.changes.iter().any(|it| {
        matches!(it, Change::Set { key, .. } | Change::Delete { key } | Change::Add { key, .. }
            if keys::group(key) != &record.home[..])
    })
}

impl Stretch {
    /// Those of one manifest by itself.
    pub fn all_of(manifest: &Arc<Stored>) -> Vec<Self> {
        let mut stretches = Vec::new();
        extend(&mut stretches, manifest, false, STRETCH_BYTES);
        stretches
    }

    /// Gives `take` each change that comes after the snapshot's mark for its home.
    async fn read(
        &self,
        archive: &Archive,
        snapshot: SnapshotId,
        Reading { marks, position, has_transacted }: &mut Reading,
        mut take: impl FnMut(&Change) -> Result<()>,
    ) -> Result<()> {
        let mut manifests = pin!(archive.walk(self.first, &self.last));
        while let Some(manifest) = manifests.try_next().await? {
            let taken = if position.0 == manifest.number { &position.1[..] } else { &[] };
            let mut records = archive.records(&manifest, taken).reading_ahead();
            let through = if manifest.number == self.last.number { self.through } else { manifest.records() };
            for place in taken.iter().sum()..through {
                let Some(record) = records.next().await?.filter(|_| place >= self.after) else { continue };
                match &record.changes[..] {
                    [Change::Snapshot { id, span }] if *id == snapshot => marks.set(span, true),
                    changes if marks.at(&record.home) => {
                        *has_transacted |= crosses_tags(record);
                        let taken = changes.iter().try_for_each(&mut take);
                        taken.with_context(|| format!("cannot replay {}", describe(&manifest)))?
                    }
                    _ => {}
                }
            }
            *position = (manifest.number, records.taken());
        }
        Ok(())
    }

    /// About how much its records take.
    pub fn bytes(&self) -> u64 {
        self.bytes.min(STRETCH_BYTES)
    }

    /// Whether later ones can be read without it.
    pub fn may_be_skipped(&self) -> bool {
        !self.has_marks
    }
}

impl Sequel {
    pub async fn new(
        archive: Archive,
        snapshot: SnapshotId,
        first: u64,
        end @ (last, _): (&Stored, Moment),
        max_bytes: u64,
    ) -> Result<Self> {
        let stretches = stretches(&archive, snapshot, first, end, max_bytes).await?;
        ensure!(
            !stretches.is_empty(),
            "{} does not cover the time from the backup to {}: that is before the backup, or the archive begins after it",
            archive.vault,
            describe(last)
        );
        Ok(Self { archive, snapshot, stretches })
    }

    pub fn is_for_standby(&self) -> bool {
        self.stretches.last().is_some_and(|last| last.to != Stage::Replayed)
    }

    /// The manifest with which it ends.
    pub fn last(&self) -> &Stored {
        &self.stretches[self.stretches.len() - 1].last
    }

    /// Gives `take` each of the stretch's changes that the backup lacks. An error may come after some have been taken.
    pub async fn read(
        &self,
        stretch: &Stretch,
        reading: &mut Reading,
        take: impl FnMut(&Change) -> Result<()>,
    ) -> Result<()> {
        stretch.read(&self.archive, self.snapshot, reading, take).await?;
        ensure!(
            stretch.to.is_among([LOADED]) || covers_all(&reading.marks),
            "{} does not cover the time from the backup to {}: the backup was only beginning then, or the archive begins after it",
            self.archive.vault,
            describe(self.last())
        );
        Ok(())
    }
}
