//! `countersign backup create`.

use std::cell::Cell;

use anyhow::{Context, Result, bail};
use countersign_types::command::Export;
use countersign_types::wire::replica::Cursor;
use countersign_types::{Role, Span};
use futures_util::TryStreamExt;

use super::claim::claim;
use super::cluster::{Cluster, DataAccess};
use super::manifest::{Manifest, Part};
use super::progress::Progress;
use super::vault::Vault;
use super::{Common, origin, part};
use crate::output::SpanText;

/// A range is begun again when it splits or outruns the backup, but no more often than this.
const MAX_ATTEMPTS: usize = 20;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// A new or empty folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    to: String,
    #[command(flatten)]
    common: Common,
    #[command(flatten)]
    access: DataAccess,
}

pub async fn run(Args { to, common, access }: Args) -> Result<()> {
    let vault = Vault::create(&to, &common.s3)?;
    let cluster = access.connect(&[Role::Reader, Role::Router])?;
    claim(&vault).await?;
    let (started_ms, progress) =
        (countersign_net::now().unix_ms, Progress::new("backing up", cluster.ranges));
    let job = Job { cluster, vault, progress, next_number: Cell::new(0) };
    let copies = job.cluster.spans().map_ok(|span| job.copy_span(span));
    let parts = copies.try_buffer_unordered(common.parallel.into()).try_concat().await;
    let mut parts =
        parts.with_context(|| format!("the backup failed; remove what is in {to}, and try again"))?;
    parts.sort_by(|one, other| one.span.start.cmp(&other.span.start));

    // Only now is there a backup: a crash before this line leaves parts that nothing will take for one.
    let finished_ms = countersign_net::now().unix_ms;
    let manifest = Manifest { cluster: job.cluster.id, started_ms, finished_ms, parts };
    origin::sign(&job.vault, &manifest, &job.cluster.key).await?;
    manifest.save(&job.vault).await?;
    manifest.show("backed up", common.json);
    Ok(())
}

struct Job {
    cluster: Cluster,
    vault: Vault,
    progress: Progress,
    next_number: Cell<u64>,
}

impl Job {
    /// Gives several parts if the range has split since it was found.
    async fn copy_span(&self, mut span: Span) -> Result<Vec<Part>> {
        let mut parts = Vec::new();
        loop {
            let part = self.copy_first_range(&span).await?;
            let rest = part.span.end.clone().filter(|end| span.ends_after(end));
            parts.push(part);
            self.progress.add_range();
            let Some(start) = rest else { return Ok(parts) };
            span.start = start;
        }
    }

    async fn copy_first_range(&self, span: &Span) -> Result<Part> {
        let number = self.next_number.replace(self.next_number.get() + 1);
        for _ in 0..MAX_ATTEMPTS {
            let mut writer = part::Writer::new(&self.vault, number);
            let mut export = Export { span: span.clone(), from: Some(Cursor::START), since: None };
            while let Some(piece) = self.cluster.export(export).await? {
                self.progress.add_bytes(writer.push(&piece.items).await?);
                if piece.next.is_none() {
                    return writer.finish(piece.span).await;
                }
                export = Export { span: piece.span, from: piece.next, since: Some(piece.mark) };
            }
            writer.abandon().await?;
        }
        bail!("the keys {} change faster than they are copied; lower --parallel", SpanText::from(span))
    }
}
