//! The way to a cluster's data: a router inside this process.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use countersign_client::{Client, Error, Options};
use countersign_credentials::load_key;
use countersign_types::command::{Command, Export, Item, Piece, Reply, Value};
use countersign_types::{Bytes, ClusterId, Failure, Role, SecretKey, Span};
use futures_util::{Stream, stream};
use tempfile::TempDir;

use crate::folder::Folder;
use crate::inspect::{Access, Overview, Panel};
use crate::output::{SpanText, plain};

/// One command is repeated for this long, which outlasts any election or restart.
const PATIENCE: Duration = Duration::from_secs(120);
const REST: Duration = Duration::from_millis(200);
/// One import holds about this much, so that a restore takes turns with the range's other work.
const IMPORT_BYTES: usize = 512 << 10;

#[derive(Debug, clap::Args)]
pub struct DataAccess {
    #[command(flatten)]
    access: Access,
    /// A router's secret key, which `restore` needs. `backup create` needs only a reader's as --key [default: one in DIR/keys]
    #[arg(long, value_name = "FILE", help_heading = "Cluster")]
    router_key: Option<PathBuf>,
}

pub struct Cluster {
    pub id: ClusterId,
    pub ranges: u64,
    /// The key that opens the data.
    pub key: SecretKey,
    client: Client,
    /// The client's copy of the map. It is removed after the client has stopped.
    _state: TempDir,
}

impl DataAccess {
    /// `roles` are those whose keys would do, the least powerful first.
    pub fn connect(&self, roles: &[Role]) -> Result<Cluster> {
        let mut panel = self.access.connect()?;
        let ranges = Overview::ask(&mut panel)?.ranges;
        let state = TempDir::with_prefix("countersign-backup-").context("cannot make a temporary folder")?;
        // The approvers may have shown a charter that is newer than the file, and the first to name this key.
        let charter = state.path().join("charter");
        panel.charters().save(&charter)?;
        let key = self.key_path(&panel, roles)?;
        let client = Client::connect(Options::new(charter, &key, state.path().join("map")))?;
        let (id, key) = (panel.charters().lineage.cluster(), load_key(&key)?);
        Ok(Cluster { id, ranges, key, client, _state: state })
    }

    fn key_path(&self, panel: &Panel, roles: &[Role]) -> Result<PathBuf> {
        let (folder, charter) = (Folder::new(&self.access.dir)?, panel.charter());
        let asker_will_do = charter.role(panel.asker()).is_some_and(|role| roles.contains(&role));
        let asking = asker_will_do.then(|| self.access.key_path()).transpose()?;
        let members = roles.iter().flat_map(|&role| charter.with_role(role));
        let nearby = || members.map(|id| folder.key(charter.name(id))).find(|path| path.exists());
        self.router_key.clone().or(asking).or_else(nearby).with_context(|| {
            let option = if roles.contains(&Role::Reader) { "a reader's --key" } else { "--router-key" };
            format!("{} has no key that opens the data; give {option} FILE", folder.keys().display())
        })
    }
}

impl Cluster {
    /// Spans that cover every key. Each was one range when it was found.
    pub fn spans(&self) -> impl Stream<Item = Result<Span>> {
        stream::try_unfold(Some(Bytes::new()), async |start| {
            let Some(start) = start else { return Ok(None) };
            let export = Export { span: Span { start, end: None }, from: None, since: None };
            let Piece { span, .. } =
                self.export(export).await?.context("a node did not say where its range ends")?;
            Ok(Some((span.clone(), span.end)))
        })
    }

    /// `None` if the range has split, or has dropped its log since the last piece.
    pub async fn export(&self, export: Export) -> Result<Option<Piece>> {
        let asked = export.span.clone();
        let fits = |span: &Span| span.start == asked.start && asked.covers(span) && !span.is_empty();
        let failed = || format!("cannot read the keys {}; see `countersign status`", SpanText::from(&asked));
        match self.insist(Command::Export(Box::new(export))).await.with_context(failed)? {
            Reply::Piece(piece) if fits(&piece.span) => Ok(Some(*piece)),
            Reply::Aborted => Ok(None),
            _ => Err(Error::Unintelligible).with_context(failed),
        }
    }

    /// Writes the items in order, whatever ranges they fall in.
    pub async fn import(&self, mut items: &[Item]) -> Result<()> {
        while let Some(first) = items.first() {
            let mut bytes = 0;
            let fits = |item: &&Item| {
                let had_room = bytes < IMPORT_BYTES;
                bytes += countersign_kv::backup::weight(item);
                had_room
            };
            let batch: Vec<_> = items.iter().take_while(fits).cloned().collect();
            let possible = 1..=batch.len() as i64;
            let reply = self.insist(Command::Import { items: batch }).await;
            match reply.with_context(|| format!("cannot write the key \"{}\"", first.key.escape_ascii()))? {
                Reply::One(Value::Integer(taken)) if possible.contains(&taken) => {
                    items = &items[taken as usize..]
                }
                _ => bail!(Error::Unintelligible),
            }
        }
        Ok(())
    }

    /// The command must be safe to repeat, as exports and imports are.
    pub async fn insist(&self, command: Command) -> Result<Reply> {
        let started = Instant::now();
        loop {
            match self.client.execute(command.clone()).await {
                Ok(reply) => return Ok(reply),
                Err(Error::Failed(failure)) if failure.is_transient() || failure == Failure::Unknown => {
                    ensure!(started.elapsed() < PATIENCE, failure);
                    tokio::time::sleep(REST).await;
                }
                Err(error) => bail!(plain(&error.to_string())),
            }
        }
    }
}
