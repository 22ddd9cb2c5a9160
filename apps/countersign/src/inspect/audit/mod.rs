//! `countersign audit`: replays the command log from the genesis or a checkpoint, trusting only the charter file.

mod acts;
pub mod archive;
pub mod export;
mod exposure;
pub mod records;
mod replay;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use countersign_chain::{Auditor, Replayed};
use countersign_rules::Map;
use countersign_types::{Charter, Hash, Height, ProcessId};
use serde::Serialize;

use self::exposure::{Exposure, Watch};
use self::records::{Filter, Record};
use self::replay::Replay;
use super::{Access, Panel};
use crate::limits::*;
use crate::output::{plain, say, say_json};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// Report how many ranges these nodes hold, could come to hold and have ever held
    #[arg(long, value_name = "NODE,...", value_delimiter = ',')]
    exposure: Vec<String>,
    /// Also save the log in this new file
    #[arg(long, value_name = "FILE")]
    export: Option<PathBuf>,
    /// Audit an exported log instead, with nothing but the charter file
    #[arg(long, value_name = "FILE", conflicts_with = "export")]
    verify: Option<PathBuf>,
    /// Read the log's first blocks from this archive. Repeat it for each archive, oldest first
    #[arg(long, value_name = "FILE")]
    archive: Vec<PathBuf>,
    /// Fail unless the log still holds the block with this hash: the head that an earlier audit printed
    #[arg(long, value_name = "HASH")]
    extends: Option<Hash>,
    #[command(flatten)]
    filter: Filter,
    #[command(flatten)]
    access: Access,
}

#[derive(Debug, Serialize)]
pub struct Summary {
    pub blocks: u64,
    /// The checkpoint at which the replay began. Commands are counted from there.
    #[serde(skip_serializing_if = "Option::is_none")]
    checkpoint: Option<Height>,
    pub commands: u64,
    pub violations: usize,
    pub violation_details: Vec<String>,
    /// The hash of the last block. An export that ends early has another than the cluster has at its height.
    pub head: Hash,
    /// The height of the block that `--extends` names.
    #[serde(skip_serializing_if = "Option::is_none")]
    extends_height: Option<Height>,
    #[serde(skip_serializing_if = "Option::is_none")]
    records: Option<Vec<Record>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    exposure: Option<Exposure>,
}

/// Audits a running cluster's log, and keeps only the totals.
pub fn summarise(panel: &mut Panel) -> Result<Summary> {
    let mut ignore = |_: &Auditor, _: &Replayed| Ok(());
    let mut replay = Replay::new(
        Auditor::new(&panel.charters().genesis)?.with_file(&panel.charters().lineage),
        &mut ignore,
    );
    replay.fetch(panel)?;
    replay.check_charters(&panel.charters().lineage);
    Ok(Summary::of(&replay))
}

impl Summary {
    fn of(replay: &Replay) -> Self {
        Self {
            blocks: replay.height(),
            checkpoint: None,
            commands: replay.auditor.commands(),
            violations: replay.violations.len(),
            violation_details: replay.violations.clone(),
            head: replay.auditor.ledger().head().hash,
            extends_height: None,
            records: None,
            exposure: None,
        }
    }
}

pub fn run(args: Args) -> Result<()> {
    let mut panel = args.verify.is_none().then(|| args.access.connect()).transpose()?;
    let (is_confirmed, charters) = match &mut panel {
        Some(panel) => (panel.learn_charters()?, panel.charters().clone()),
        None => (true, args.access.charters()?),
    };
    let mut watch = match args.exposure.is_empty() {
        true => None,
        false => Some(Watch::new(args.exposure.clone(), &Map::genesis(&charters.genesis)?)),
    };
    let mut records =
        args.filter.is_wanted().then(|| Vec::from_iter(args.filter.founding(&charters.genesis.charter)));
    let mut export = args.export.as_deref().map(export::Writer::create).transpose()?;
    // An export and an exposure are of the whole log.
    let since = args.filter.since.filter(|_| export.is_none() && watch.is_none());
    let checkpoint = match (since, &mut panel) {
        (Some(since), Some(panel)) => panel.checkpoint_before(since.saturating_sub(LEAD_IN_MS))?,
        _ => None,
    };
    let auditor = checkpoint.map(Auditor::after).map_or_else(|| Auditor::new(&charters.genesis), Ok)?;
    let first = auditor.ledger().head();
    let mut extends_height = (args.extends == Some(first.hash)).then_some(first.height);
    let mut visit = |auditor: &Auditor, block: &Replayed| {
        // Each block holds its parent's hash, so all before that one is unchanged too.
        let head = auditor.ledger().head();
        extends_height = extends_height.or((args.extends == Some(head.hash)).then_some(head.height));
        if let Some(records) = &mut records {
            let admitted =
                records::of(auditor, block).into_iter().filter(|record| args.filter.admits(record));
            admitted.for_each(|record| acts::list(records, record));
        }
        if let Some(watch) = &mut watch {
            watch.follow(auditor.ledger().map(), block.applied.touched.iter().copied());
        }
        export.as_mut().map_or(Ok(()), |export| export.push(&block.block))
    };

    let (mut replay, mut is_sound) = (Replay::new(auditor.with_file(&charters.lineage), &mut visit), true);
    for path in args.archive.iter().filter(|_| first.height == 0).chain(&args.verify) {
        is_sound = is_sound && replay.read(path)?;
    }
    if let Some(panel) = panel.as_mut().filter(|_| is_sound) {
        replay.fetch(panel)?;
    }
    replay.check_charters(&charters.lineage);
    let (mut summary, auditor) = (Summary::of(&replay), replay.auditor);
    (summary.checkpoint, summary.extends_height) =
        ((first.height > 0).then_some(first.height), extends_height);
    if let (Some(earlier), None) = (args.extends, extends_height) {
        let or_older = if first.height > 0 { ", or that head is older than --since" } else { "" };
        summary.violations += 1;
        summary.violation_details.push(format!(
            "no block has the hash {earlier}: this log was rewritten or cut short since, or is another cluster's{or_older}"
        ));
    }
    export.map(export::Writer::finish).transpose()?;
    let map = auditor.ledger().map();
    let is_operator = |name: &&String| {
        let names_them =
            |charter: &Charter| charter.operator_names.values().any(|operator| operator == *name);
        names_them(&charters.genesis.charter)
            || auditor.ledger().lineage().successions().any(|step| names_them(step.charter()))
    };
    args.filter
        .names()
        .filter(|name| !is_operator(name) && !name.starts_with(records::USER))
        .try_for_each(|name| member_named(map.charter(), name).map(drop))?;
    (summary.records, summary.exposure) = (records, watch.map(|watch| watch.measure(map)).transpose()?);

    if args.json {
        say_json(&summary)
    } else {
        show(&summary)
    }
    ensure!(
        summary.violations == 0,
        "the log has {} violations; see `countersign alerts`",
        summary.violations
    );
    ensure!(
        is_confirmed,
        "only one approver answered, and its log may be old, or one that replaced keys signed; start another"
    );
    Ok(())
}

/// Any member that the charter has had, retired or not.
fn member_named(charter: &Charter, name: &str) -> Result<ProcessId> {
    let position = charter.members.iter().rposition(|member| member.name == name);
    let position =
        position.with_context(|| format!("the charter names no {name:?}; see `countersign status`"))?;
    Ok(ProcessId(position as u16))
}

fn show(summary: &Summary) {
    let Summary {
        blocks,
        checkpoint,
        commands,
        violations,
        violation_details,
        head,
        extends_height,
        records,
        exposure,
    } = summary;
    records.as_deref().inspect(|records| records::show(records));
    exposure.as_ref().inspect(|exposure| exposure.show());
    violation_details.iter().for_each(|detail| say(format_args!("VIOLATION: {}", plain(detail))));
    extends_height.inspect(|height| say(format_args!("the log extends that head, which is block {height}")));
    checkpoint.inspect(|height| say(format_args!("began at the certified checkpoint of block {height}")));
    say(format_args!("{blocks} blocks, {commands} commands, {violations} violations; the head is {head}"));
}
