//! The way to a cluster's data: a router inside this process.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use countersign_client::{Client, Error, Options};
use countersign_credentials::load_key;
use countersign_tools::inspect::{Access, Overview, Panel, tearing};
use countersign_tools::output::{SpanText, note, plain};
use countersign_tools::slips::Slip;
use countersign_types::command::{Command, Export, Fault, Piece, Reply, Value};
use countersign_types::restore::RestoreStep;
use countersign_types::snapshot::{
    LEASE_MS, MAX_OPEN, Manage, Managed, Owner, Phase, RangeStep, Refusal, SnapshotId,
};
use countersign_types::wire::replica::Cursor;
use countersign_types::{ClusterId, Failure, Role, RulesVersion, SecretKey, Span};
use futures_util::{Stream, stream};
use tempfile::TempDir;

use super::limits::*;
use super::trail::Ranges;
use super::turns::Turns;

#[derive(Debug, clap::Args)]
pub struct DataAccess {
    #[command(flatten)]
    access: Access,
    /// A router's secret key, which `restore` needs. `backup create` needs only a reader's as --key [default: one in DIR/keys]
    #[arg(long, value_name = "FILE", help_heading = "Cluster")]
    router_key: Option<PathBuf>,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "the backup's snapshot is gone: it was dropped, or the backup had stopped for too long, or a disk ran out"
)]
pub struct SnapshotGone;

#[derive(Debug, thiserror::Error)]
#[error("{0}; see `countersign status`")]
pub struct Unavailable(pub Failure);

pub struct Cluster {
    pub id: ClusterId,
    /// The key that opens the data.
    pub key: SecretKey,
    /// Those that were in force when the command began.
    pub rules: RulesVersion,
    client: Client,
    turns: Turns,
    /// Their bounds when the command began, in order.
    ranges: Vec<Span>,
    /// The client's copy of the map. It is removed after the client has stopped.
    _state: TempDir,
}

impl DataAccess {
    /// `roles` are those whose keys would do, the least powerful first.
    pub async fn connect(&self, roles: &[Role]) -> Result<Cluster> {
        let mut panel = self.access.connect()?;
        let log_height = Overview::ask(&mut panel)?.log_height;
        let state = TempDir::with_prefix("countersign-backup-").context("cannot make a temporary folder")?;
        // The approvers may have shown a charter that is newer than the file, and the first to name this key.
        let charter = state.path().join("charter");
        panel.charters().save(&charter)?;
        let key = self.key_path(&panel, roles)?;
        let client = Client::connect_tool(Options::new(charter, &key, state.path().join("map")))?;
        let deadline = Instant::now() + MAP_WITHIN;
        while client.log_height() < log_height && Instant::now() < deadline {
            std::thread::sleep(LOOK_AT_MAP_EVERY);
        }
        let (id, key) = (panel.charters().lineage.cluster(), load_key(&key)?);
        let mut ranges = client.ranges().await;
        ranges.sort_unstable_by(|one, other| one.start.cmp(&other.start));
        Ok(Cluster {
            id,
            key,
            rules: panel.charter().rules,
            client,
            turns: Turns::default(),
            ranges,
            _state: state,
        })
    }

    pub fn charter_path(&self) -> Result<PathBuf> {
        self.access.charter_path()
    }

    /// A slip with this reason, if the cluster runs transactions across tags.
    pub fn tearing(&self, reason: &str) -> Result<Option<Slip>> {
        let mut panel = self.access.connect()?;
        let overview = Overview::ask(&mut panel)?;
        let live = overview.running().filter_map(|node| panel.charter().by_name(&node.name));
        tearing::slip(&self.access, &panel, live, reason)
    }

    /// Only copies know that they are a standby's, until their nodes' heartbeats have told the approvers. A rebuild
    /// after the loss of them all goes by that.
    pub fn await_known_standby(&self) -> Result<()> {
        let (mut panel, started) = (self.access.connect()?, Instant::now());
        while !Overview::ask(&mut panel)?.knows_standby() {
            ensure!(
                started.elapsed() < PATIENCE,
                "the approvers have not heard of it; see `countersign status`"
            );
            std::thread::sleep(REST);
        }
        Ok(())
    }

    fn key_path(&self, panel: &Panel, roles: &[Role]) -> Result<PathBuf> {
        self.router_key.clone().map_or_else(|| self.access.data_key_path(panel, roles), Ok)
    }
}

impl Ranges for Cluster {
    async fn send(&self, step: RestoreStep) -> Result<Reply> {
        self.insist(Command::Restore(Box::new(step))).await
    }

    fn list(&self, span: Span) -> impl Stream<Item = Result<Piece>> {
        self.export(span, None)
    }
}

impl Cluster {
    /// Returns it with the bounds of its ranges.
    pub async fn create_snapshot(&self) -> Result<(SnapshotId, Vec<Span>)> {
        let create = Command::Snapshots(Box::new(Manage::Create { life_ms: LEASE_MS, owner: Owner::BACKUP }));
        match self.insist(create).await.context("cannot make a snapshot")? {
            Reply::Snapshots(managed) if let Managed::Created(id, mut spans) = *managed.clone() => {
                spans.sort_unstable_by(|one, other| one.start.cmp(&other.start));
                Ok((id, spans))
            }
            _ => bail!(Error::Unintelligible),
        }
    }

    /// A range that misses this keeps old values until the snapshot's time is up.
    pub async fn drop_snapshot(&self, id: SnapshotId) {
        if let Err(error) = self.client.drop_snapshot(id).await {
            note(format_args!("{error}; the snapshot {id} ends by itself within an hour"));
        }
    }

    /// Releases or renews the snapshot in the ranges of a span. It gives up at the first trouble: a lease that is not
    /// released ends by itself, and one that is not renewed is tried again long before that.
    pub async fn tend(&self, snapshot: SnapshotId, phase: Phase, mut span: Span) {
        loop {
            let step = RangeStep { span: span.clone(), snapshot, phase };
            let Ok(Reply::Snapshot(reply)) = self.client.execute(Command::Snapshot(Box::new(step))).await
            else {
                return;
            };
            let Some(start) = reply.end.filter(|end| *end > span.start && span.ends_after(end)) else {
                return;
            };
            span.start = start;
        }
    }

    /// All that `span` holds, or held at the snapshot, however its ranges split meanwhile.
    pub fn export(&self, span: Span, at: Option<SnapshotId>) -> impl Stream<Item = Result<Piece>> {
        // The first span is being read, and the others wait.
        let unread = VecDeque::from([Export { span, from: Cursor::START }]);
        stream::try_unfold(unread, move |mut unread| async move {
            let Some(export) = unread.pop_front() else { return Ok(None) };
            let piece = self.piece(&export, at).await?;
            // After a split, the upper half goes on from where the two had come together.
            if let Some(start) = piece.span.end.clone().filter(|end| export.span.ends_after(end)) {
                unread.push_front(Export { span: Span { start, end: export.span.end }, from: export.from });
            }
            if let Some(from) = piece.next.clone() {
                unread.push_front(Export { span: piece.span.clone(), from });
            }
            Ok(Some((piece, unread)))
        })
    }

    async fn piece(&self, export: &Export, at: Option<SnapshotId>) -> Result<Piece> {
        let Export { span: asked, from } = export;
        let fits = |Piece { span, next, .. }: &Piece| {
            span.start == asked.start
                && asked.covers(span)
                && !span.is_empty()
                && next.as_ref().is_none_or(|next| next > from)
        };
        let failed = || format!("cannot read the keys {}", SpanText::from(asked));
        match self.insist(Command::Export(Box::new(export.clone())).at(at)).await.with_context(failed)? {
            Reply::Piece(piece) if fits(&piece) => Ok(*piece),
            Reply::One(Value::Fault(Fault::NoSnapshot)) => Err(SnapshotGone).with_context(failed),
            _ => Err(Error::Unintelligible).with_context(failed),
        }
    }

    /// The span in pieces, about one for each range.
    pub fn divide(&self, span: &Span) -> Vec<Span> {
        let first = self.ranges.partition_point(|range| !range.ends_after(&span.start));
        let ranges = self.ranges[first..].iter().take_while(|range| span.ends_after(&range.start));
        ranges.map(|range| range.intersection(span)).collect()
    }

    /// The command must be safe to repeat, as exports and the steps of a restore are.
    pub async fn insist(&self, command: Command) -> Result<Reply> {
        let started = Instant::now();
        loop {
            match self.turns.execute(command.clone(), |it| self.client.execute(it)).await {
                // One of the other backups gives way once it has been seen to have stopped.
                Ok(Reply::Snapshots(managed)) if *managed == Managed::Refused(Refusal::TooMany) => {
                    ensure!(started.elapsed() < WAIT_FOR_ROOM, "{MAX_OPEN} other backups are running");
                    tokio::time::sleep(RENEW_EVERY).await;
                }
                Ok(Reply::Snapshots(ref managed)) if let Managed::Refused(refusal) = &**managed => {
                    ensure!(refusal.is_transient() && started.elapsed() < PATIENCE, refusal.clone());
                    tokio::time::sleep(REST).await;
                }
                Ok(reply) => return Ok(reply),
                Err(Error::Failed(failure)) if failure.is_transient() || failure == Failure::Unknown => {
                    ensure!(started.elapsed() < PATIENCE, Unavailable(failure));
                    tokio::time::sleep(REST).await;
                }
                Err(error) => bail!(plain(&error.to_string())),
            }
        }
    }
}
