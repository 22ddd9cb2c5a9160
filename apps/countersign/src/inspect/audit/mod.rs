//! `countersign audit`: replays the whole command log from the genesis, trusting only the charter file.

mod export;
mod exposure;
pub mod records;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use countersign_chain::{Auditor, Replayed};
use countersign_rules::Map;
use countersign_types::block::{Head, SealedBlock};
use countersign_types::wire::control::{Answer, Question};
use countersign_types::{Charter, Genesis, Hash, ProcessId};
use serde::Serialize;

use self::exposure::{Exposure, Watch};
use self::records::{Filter, Record};
use super::{Access, Panel};
use crate::output::{note, plain, say, say_json};

const PROGRESS_EVERY: Duration = Duration::from_secs(5);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// Report how many ranges these nodes hold, could come to hold and have ever held
    #[arg(long, value_name = "NODE,...", value_delimiter = ',')]
    exposure: Vec<String>,
    /// Also save the log in this file
    #[arg(long, value_name = "FILE")]
    export: Option<PathBuf>,
    /// Audit an exported log instead, with nothing but the charter file
    #[arg(long, value_name = "FILE", conflicts_with = "export")]
    verify: Option<PathBuf>,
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
    pub commands: u64,
    pub violations: usize,
    pub violation_details: Vec<String>,
    /// The hash of the last block. An export that ends early has another than the cluster has at its height.
    pub head: Hash,
    /// The height of the block that `--extends` names.
    #[serde(skip_serializing_if = "Option::is_none")]
    extends_height: Option<usize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    records: Option<Vec<Record>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    exposure: Option<Exposure>,
}

/// Audits a running cluster's log, and keeps only the totals.
pub fn summarise(panel: &mut Panel) -> Result<Summary> {
    let mut ignore = |_: &Auditor, _: &Replayed| Ok(());
    let mut audit = Audit::new(&panel.charters().genesis, &mut ignore)?;
    audit.fetch(panel)?;
    Ok(audit.summary())
}

pub fn run(args: Args) -> Result<()> {
    let mut panel = args.verify.is_none().then(|| args.access.connect()).transpose()?;
    let charters = match &mut panel {
        Some(panel) => panel.learn_charters().map(|()| panel.charters().clone())?,
        None => args.access.charters()?,
    };
    let mut watch = match args.exposure.is_empty() {
        true => None,
        false => Some(Watch::new(args.exposure.clone(), &Map::genesis(&charters.genesis)?)),
    };
    let mut records =
        args.filter.is_wanted().then(|| Vec::from_iter(args.filter.founding(&charters.genesis.charter)));
    let mut export = args.export.as_deref().map(export::Writer::create).transpose()?;
    let mut visit = |auditor: &Auditor, block: &Replayed| {
        if let Some(records) = &mut records {
            records
                .extend(records::of(auditor, block).into_iter().filter(|record| args.filter.admits(record)));
        }
        if let Some(watch) = &mut watch {
            watch.follow(auditor.ledger().map(), block.applied.touched.iter().copied());
        }
        export.as_mut().map_or(Ok(()), |export| export.push(&block.block))
    };

    let mut audit = Audit::new(&charters.genesis, &mut visit)?;
    if let Some(panel) = &mut panel {
        audit.fetch(panel)?;
    } else if let Some(path) = &args.verify {
        audit.read(path).with_context(|| format!("cannot read {}", path.display()))?;
    }
    let extends_height = args.extends.and_then(|earlier| audit.find(earlier));
    let (mut summary, auditor) = (Summary { extends_height, ..audit.summary() }, audit.auditor);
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
        .filter(|name| !is_operator(name))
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
    Ok(())
}

/// Any member that the charter has had, retired or not.
fn member_named(charter: &Charter, name: &str) -> Result<ProcessId> {
    let position = charter.members.iter().rposition(|member| member.name == name);
    let position =
        position.with_context(|| format!("the charter names no {name:?}; see `countersign status`"))?;
    Ok(ProcessId(position as u16))
}

fn show(
    Summary { blocks, commands, violations, violation_details, head, extends_height, records, exposure }: &Summary,
) {
    records.as_deref().inspect(|records| records::show(records));
    exposure.as_ref().inspect(|exposure| exposure.show());
    violation_details.iter().for_each(|detail| say(format_args!("VIOLATION: {}", plain(detail))));
    extends_height.inspect(|height| say(format_args!("the log extends that head, which is block {height}")));
    say(format_args!("{blocks} blocks, {commands} commands, {violations} violations; the head is {head}"));
}

type Visit<'a> = &'a mut dyn FnMut(&Auditor, &Replayed) -> Result<()>;

struct Audit<'a> {
    auditor: Auditor,
    /// By height.
    hashes: Vec<Hash>,
    violations: Vec<String>,
    visit: Visit<'a>,
    last_progress: Instant,
}

impl<'a> Audit<'a> {
    fn new(genesis: &Genesis, visit: Visit<'a>) -> Result<Self> {
        let auditor = Auditor::new(genesis)?;
        let hashes = vec![auditor.ledger().head().hash];
        Ok(Self { auditor, hashes, violations: Vec::new(), visit, last_progress: Instant::now() })
    }

    fn height(&self) -> u64 {
        self.auditor.ledger().head().height
    }

    /// Returns whether the block was good, so that the next can be checked.
    fn replay(&mut self, source: &str, block: Arc<SealedBlock>) -> Result<bool> {
        match self.auditor.replay(block) {
            Ok(replayed) => (self.visit)(&self.auditor, &replayed)?,
            Err(violation) => {
                self.violations.push(format!("{source} gave {violation}"));
                return Ok(false);
            }
        }
        self.hashes.push(self.auditor.ledger().head().hash);
        if self.last_progress.elapsed() > PROGRESS_EVERY {
            self.last_progress = Instant::now();
            note(format_args!("replayed {} blocks", self.height()));
        }
        Ok(true)
    }

    fn read(&mut self, path: &Path) -> Result<()> {
        let mut reader = export::Reader::open(path)?;
        while let Some(block) = reader.next_block()?
            && self.replay("the file", block)?
        {}
        Ok(())
    }

    /// Reads each approver's log in turn up to the head that it first named, so that none can end the log early or
    /// have lost a block unnoticed, and checks that all their heads lie on the one chain.
    fn fetch(&mut self, panel: &mut Panel) -> Result<()> {
        let (mut heard, mut finished) = (0, 0);
        for (approver, first) in panel.ask_all(Question::Blocks { after: 0 })? {
            let Answer::Blocks { head, .. } = first else { continue };
            let name = panel.charter().name(approver).to_owned();
            self.fetch_from(panel, approver, head)?;
            heard += 1;
            match self.hashes.get(head.height as usize) {
                Some(hash) if *hash == head.hash => finished += 1,
                Some(_) => self.violations.push(format!("{name} has another block {}: a fork", head.height)),
                None => note(format_args!("{name} did not give the blocks up to its head, {}", head.height)),
            }
        }
        // Of two that finish one is honest, so the log cannot have been cut short by a single liar.
        let complete = finished > 0 && finished >= heard.min(2);
        ensure!(complete || !self.violations.is_empty(), "too few approvers gave their whole log; try again");
        Ok(())
    }

    /// Reads an approver's blocks until its head, its silence or a violation, and replays those that are new.
    fn fetch_from(&mut self, panel: &mut Panel, approver: ProcessId, head: Head) -> Result<()> {
        let (name, mut read) = (panel.charter().name(approver).to_owned(), 0);
        while read < head.height
            && let Ok(Answer::Blocks { blocks, .. }) =
                panel.ask_one(approver, Question::Blocks { after: read })
        {
            if blocks.is_empty() {
                self.violations.push(format!(
                    "{name} cannot read its block {}; it fetches that again unaided, but check its disk",
                    read + 1
                ));
                break;
            }
            for block in blocks {
                read += 1;
                match self.hashes.get(read as usize).copied() {
                    Some(hash) if hash == block.seal.header.hash() => {}
                    // If its head differs too, that is reported as a fork.
                    Some(_) if self.hashes.get(head.height as usize) != Some(&head.hash) => return Ok(()),
                    Some(_) => self.violations.push(format!("{name} has an altered block {read}")),
                    None if self.replay(&name, block)? => {}
                    None => return Ok(()),
                }
            }
        }
        Ok(())
    }

    /// The height of an earlier head. Each block holds its parent's hash, so all before that one is unchanged too.
    fn find(&mut self, earlier: Hash) -> Option<usize> {
        let height = self.hashes.iter().position(|hash| *hash == earlier);
        if height.is_none() {
            self.violations.push(format!("no block has the hash {earlier}: this log was rewritten or cut short since, or is another cluster's"));
        }
        height
    }

    fn summary(&self) -> Summary {
        Summary {
            blocks: self.height(),
            commands: self.auditor.commands(),
            violations: self.violations.len(),
            violation_details: self.violations.clone(),
            head: self.auditor.ledger().head().hash,
            extends_height: None,
            records: None,
            exposure: None,
        }
    }
}
