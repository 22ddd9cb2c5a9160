//! `countersign archive`: moves an approver's old blocks to a file. It is done on that approver's machine, so no key
//! that is held elsewhere can make evidence disappear.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use countersign_chain::volumes::{Volumes, weight};
use countersign_chain::{Auditor, Lineage, Replayed};
use countersign_credentials::Credentials;
use countersign_disk::DirFiles;
use countersign_types::block::{CertifiedBlock, Checkpoint};
use countersign_types::{Height, Millis, Role, codec};

use super::export;
use super::records::parse_time;
use super::replay::Replay;
use crate::export_file::write_new;
use crate::inspect::old_log;
use crate::limits::*;
use crate::output::{date, say};
use crate::roles::ownership::FolderArgs;

const DAY_MS: Millis = 86_400_000;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    folder: FolderArgs,
    /// Archive up to the last checkpoint before this: a UTC time, or an age of 30d or more
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    before: Millis,
    /// The new file
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

pub fn run(Args { folder, before, out }: Args) -> Result<()> {
    let FolderArgs { key, charter, data_dir, .. } = &folder;
    let start = Credentials::load(key, charter)?.start();
    ensure!(
        start.charter.role(start.identity.id) == Some(Role::Approver),
        "{} is no approver's key",
        key.display()
    );
    ensure!(data_dir.join("files").is_dir(), "{} is not an approver's folder", data_dir.display());
    ensure!(
        before.saturating_add(KEPT_DAYS * DAY_MS) <= countersign_net::now().unix_ms,
        "--before is {}, but the last {KEPT_DAYS} days stay, for processes that have been away",
        date(before)
    );
    let (mut files, lineage) = (DirFiles::open(folder.claim(&start)?)?, Lineage::new(&start.genesis));
    let mut volumes = Volumes::open(&mut files, &lineage);
    let first = volumes.oldest();
    let last = volumes.checkpoints()[1..].iter().copied().rfind(|checkpoint| checkpoint.time_ms < before);
    let last = last.with_context(|| format!("no whole volume of this log ends before {}", date(before)))?;

    let mut open = |checkpoint: Checkpoint| match checkpoint.head.height {
        0 => Ok(Auditor::new(&start.genesis)?),
        height => Volumes::ledger(&mut files, checkpoint, &lineage).map(Auditor::after).with_context(|| {
            format!(
                "the checkpoint of block {height} is damaged; give another --before, or use another approver"
            )
        }),
    };
    // What stays must be able to begin at the last.
    let (auditor, _) = (open(first)?.with_file(&start.lineage), open(last)?);
    write_new(&out, || {
        write(&out, auditor, last, &mut |height| {
            let record = volumes.record(&mut files, height)?.context("it is missing")?;
            Ok(codec::decode(&record)?)
        })
    })?;
    volumes.prune(&mut files, last.head.height)?;
    let (from, through, until) = (first.head.height + 1, last.head.height, date(last.time_ms));
    say(format_args!("moved blocks {from} to {through}, which is of {until}, to {}", out.display()));
    Ok(())
}

/// Replays the blocks as it writes them, so that none is deleted for an archive that would fail an audit.
fn write(
    out: &Path,
    auditor: Auditor,
    last: Checkpoint,
    read: &mut dyn FnMut(Height) -> Result<Arc<CertifiedBlock>>,
) -> Result<()> {
    const ADVICE: &str =
        "nothing was deleted. Start the approver, which mends its log unaided, and try again later";
    let mut writer = export::Writer::create(out)?;
    let mut visit = |_: &Auditor, replayed: &Replayed| writer.push(&replayed.block);
    let mut replay = Replay::new(auditor, &mut visit);
    while replay.height() < last.head.height {
        let (mut run, mut bytes) = (Vec::new(), 0);
        for height in replay.height() + 1..=last.head.height {
            let block = read(height).with_context(|| format!("cannot read block {height}; {ADVICE}"))?;
            bytes += weight(&block);
            run.push(block);
            if bytes >= RUN_BYTES {
                break;
            }
        }
        let blocks = old_log::prepare(&replay.auditor, &run);
        ensure!(replay.add("the folder", blocks)?, "{}; {ADVICE}", replay.violations.join("; "));
    }
    ensure!(
        replay.auditor.ledger().head() == last.head,
        "the blocks do not lead to their checkpoint; {ADVICE}"
    );
    writer.finish()
}
