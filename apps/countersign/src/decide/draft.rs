//! `countersign draft`.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use countersign_chain::Ledger;
use countersign_rules::bounds::DRAW_INTERVAL_MS;
use countersign_rules::{Entry, Map, OperatorMerge, OperatorSplit, Refusal, Unpin, Waiver};
use countersign_types::command::Route;
use countersign_types::{Bytes, Charter, PublicKey, Role, RulesVersion};

use super::amend::Amendment;
use super::proposal::{Proposal, charter_in, unsigned};
use super::review::Review;
use super::{apply, epoch, maintenance, price, rebuild, retirement, rotation, upgrade};
use crate::disputes::settle;
use crate::export_file::write_new;
use crate::inspect::{Access, Overview};
use crate::output::note;
use crate::setup::slips::{Allowed, Assessment};
use crate::upkeep::selection::{Selection, serving};

#[derive(Debug, clap::Args)]
#[command(mut_arg("dir", |arg| arg.global(true)))]
#[command(mut_arg("charter", |arg| arg.global(true)), mut_arg("observer_key", |arg| arg.global(true)))]
pub struct Args {
    #[command(subcommand)]
    change: Change,
    /// Write the proposal to this new file. Without it, this is a dry run
    #[arg(long, global = true, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    allowed: Allowed,
    #[command(flatten)]
    access: Access,
}

#[derive(Debug, clap::Subcommand)]
enum Change {
    /// Make the cluster what an inventory describes. Nodes that it leaves out are drained, and then retired
    Apply { inventory: PathBuf },
    #[command(flatten)]
    Amend(Amendment),
    /// Give a process a new key, or many in steps. An old key opens nothing from then on
    Rotate {
        #[arg(required_unless_present = "keys", requires = "to")]
        name: Option<String>,
        /// The public key that `key new` printed
        #[arg(long, value_name = "KEY", requires = "name")]
        to: Option<PublicKey>,
        /// Instead, a file with a name and a new public key on each line
        #[arg(long, value_name = "FILE", conflicts_with_all = ["name", "to"])]
        keys: Option<PathBuf>,
    },
    /// Let `roll --window` hold one rack after another, so that a reboot copies nothing
    Maintenance(maintenance::Args),
    /// Start a new range at each of these keys
    Split {
        #[arg(required = true, value_name = "KEY")]
        keys: Vec<OsString>,
    },
    /// Have ranges merge once they are small and cold, though operators divided them or `status` says that they cannot
    Merge {
        /// The boundary to give up, or the first of several
        key: OsString,
        /// Give up every boundary from KEY through this one
        #[arg(long, value_name = "KEY")]
        through: Option<OsString>,
    },
    /// Decide what disputed rows hold
    Settle(settle::Args),
    /// Let the copies that `status` shows as WAITING go on: on disks that may have lost their last writes, or with
    /// data from one source
    Vouch,
    /// Let these nodes be declared dead, although too many are dead already
    Waiver(Selection),
    /// Retire these dead nodes, and rebuild each range that lost its majority from its best surviving copy
    Rebuild(Selection),
    /// Go on with other approvers after a fork, or when two or more are lost
    Epoch(epoch::Args),
}

pub fn run(Args { change, out, json, allowed, access }: Args) -> Result<()> {
    let mut panel = access.connect()?;
    match change {
        // It is the way on when approvers are lost.
        Change::Epoch(_) => _ = panel.learn_charters()?,
        _ => panel.confirm_charters()?,
    }
    let mut base = match &change {
        Change::Epoch(epoch::Args { branch: Some(name), .. }) => {
            panel.branch_of(serving(panel.charter(), name)?)?
        }
        _ => panel.ledger()?,
    };
    let copy_bytes = match change {
        Change::Amend(Amendment::Cells { .. }) => price::copy_bytes(&Overview::ask(&mut panel)?.merged),
        _ => None,
    };
    let mut findings = Assessment::default();
    let decisions = match change {
        Change::Vouch => vec![vouch(&Overview::ask(&mut panel)?, base.map().charter())?],
        Change::Rebuild(ref nodes) => {
            let overview = Overview::ask(&mut panel)?;
            let lost = nodes.lost_nodes(base.map(), |name| overview.running().any(|it| it.name == name))?;
            rebuild::draft(&access, &mut panel, &mut base, (&lost, &allowed), &mut findings)?
        }
        _ => change.decisions(&base)?,
    };
    upgrade::check(&mut panel, base.map().charter(), &decisions)?;
    findings.slips.extend(retirement::slips(&mut panel, &decisions)?);
    // Whatever gives up copies counts only on the very charter that its review saw.
    let map = base.map();
    let drops_copies = |next: &Charter| {
        map.charter()
            .with_role(Role::Node)
            .any(|it| next.role(it).is_none() && map.is_dead(it) && map.load(it).held > 0)
    };
    let whole = match change {
        Change::Rebuild(_) => true,
        Change::Apply { .. } => false,
        _ => decisions.iter().filter_map(charter_in).any(drops_copies),
    };
    let mut proposal = Proposal::new(&base, decisions, whole);
    if let Change::Epoch(args) = &change {
        (proposal, findings.slips) = epoch::draft(args, &mut panel, &base)?;
    }
    if let Change::Settle(args) = &change {
        proposal.settlement = Some(unsigned(args.draft(&access, &panel, base.map().charter())?));
    }
    let mut review = Review::measured(&mut proposal, &mut base, copy_bytes)?;
    review.assessment.warnings.extend(findings.warnings);
    review.assessment.slips.extend(findings.slips);
    review.show(json);
    allowed.check(&review.assessment.slips)?;
    match out {
        Some(path) => {
            write_new(&path, || proposal.save(&path))?;
            note(format_args!("wrote {}; operators now `review` and `sign` it", path.display()));
        }
        None => note("this was a dry run; add --out FILE to write a proposal"),
    }
    Ok(())
}

impl Change {
    fn decisions(&self, base: &Ledger) -> Result<Vec<Entry>> {
        let (map, charter) = (base.map(), base.map().charter());
        Ok(match self {
            Self::Amend(drain @ Amendment::Drain(nodes)) => {
                // A move that was open when a site went down may wait until its nodes are let die. The waiver goes first,
                // since a node that the drain has emptied dies at once, and that would make it void.
                let lives = nodes.nodes(charter)?.into_iter().map(|node| map.incarnation(node));
                let nodes: Vec<_> =
                    lives.filter(|&life| map.check_death(life) == Err(Refusal::SiteDown)).collect();
                let waiver = (!nodes.is_empty()).then(|| Entry::Waiver(unsigned(Waiver { nodes })));
                match (drain.applied_to(charter), waiver) {
                    // It was drained before approvers had found it down.
                    (Err(_), Some(waiver)) => vec![waiver],
                    (next, waiver) => waiver.into_iter().chain([Entry::Amendment(unsigned(next?))]).collect(),
                }
            }
            Self::Amend(amendment) => vec![Entry::Amendment(unsigned(amendment.applied_to(charter)?))],
            Self::Rotate { name, to, keys } => {
                let mut keys = keys
                    .as_ref()
                    .map(|path| rotation::read_keys(path, charter))
                    .transpose()?
                    .unwrap_or_default();
                if let Some((name, to)) = name.as_ref().zip(*to) {
                    keys.insert(serving(charter, name)?, to);
                }
                let wanted = keys
                    .into_iter()
                    .filter_map(|(id, key)| Some((id, rotation::with_key(charter.member(id)?, key))));
                amendments(rotation::steps(map, charter, &wanted.collect()))?
            }
            Self::Apply { inventory } => amendments(apply::steps(base, inventory)?)?,
            Self::Maintenance(window) => amendments(window.steps(charter)?)?,
            Self::Split { keys } => splits(map, keys)?,
            Self::Settle(_) | Self::Vouch | Self::Rebuild(_) | Self::Epoch(_) => Vec::new(),
            Self::Merge { key, through } => vec![merge(map, key, through.as_ref().unwrap_or(key))?],
            Self::Waiver(nodes) => {
                let living = nodes.nodes(charter)?.into_iter().filter(|&node| !map.is_dead(node));
                let nodes: Vec<_> = living.map(|node| map.incarnation(node)).collect();
                ensure!(!nodes.is_empty(), "those nodes are dead already, and need no waiver");
                vec![Entry::Waiver(unsigned(Waiver { nodes }))]
            }
        })
    }
}

fn amendments(steps: Vec<Charter>) -> Result<Vec<Entry>> {
    ensure!(!steps.is_empty(), "that would change nothing; see `countersign charter --fetch`");
    Ok(steps.into_iter().map(|step| Entry::Amendment(unsigned(step))).collect())
}

/// No start's id or ticket comes twice, so the decision says nothing of any later wait. A charter names one for each
/// node. The start goes first, since a copy asks for no image before it has recovered.
fn vouch(overview: &Overview, charter: &Charter) -> Result<Entry> {
    let waiting = overview.owing().chain(overview.single_sources()).chain(overview.unproved());
    let waiting = waiting.filter_map(|(name, vouched, _)| Some((charter.by_name(name)?, vouched)));
    let next = Charter { number: charter.number + 1, vouched_starts: waiting.collect(), ..charter.clone() };
    ensure!(
        !next.vouched_starts.is_empty(),
        "no range waits for that decision; a copy on an empty, old or damaged disk waits for every voter. If \
         one is lost for good, see which copies wait in `countersign status`, {}",
        rebuild::GIVE_UP
    );
    ensure!(
        charter.rules >= RulesVersion::V3,
        "the rules in force have no such decision; sign `draft upgrade` first"
    );
    Ok(Entry::Amendment(unsigned(next)))
}

fn splits(map: &Map, keys: &[OsString]) -> Result<Vec<Entry>> {
    let mut ranges = BTreeSet::new();
    let split = |key: &OsString| {
        let range = map.route(Route::At(key.as_bytes()));
        ensure!(
            ranges.insert(range),
            "range {range} can be split only once at a time; leave {key:?} for later"
        );
        let (version, at) = (map.version(range).unwrap_or_default(), Bytes::copy_from_slice(key.as_bytes()));
        Ok(Entry::Split(unsigned(OperatorSplit { range, version, at })))
    };
    keys.iter().map(split).collect()
}

fn merge(map: &Map, first: &OsString, last: &OsString) -> Result<Entry> {
    let keys = first.as_bytes()..=last.as_bytes();
    let is_named =
        |range| map.span(range).is_some_and(|span| !span.start.is_empty() && keys.contains(&&span.start[..]));
    let mut ranges: Vec<_> = map.ranges().filter(|&range| is_named(range)).collect();
    ensure!(!ranges.is_empty(), "no range begins there; `countersign locate KEY` shows where one does");
    if map.charter().rules >= RulesVersion::V3 {
        // By then each of them has earned a draw of its own.
        let until_ms = map.time_ms().max(countersign_net::now().unix_ms) + DRAW_INTERVAL_MS;
        return Ok(Entry::Merge(unsigned(OperatorMerge { ranges, until_ms })));
    }
    ranges.retain(|&range| map.is_pinned(range));
    ensure!(
        !ranges.is_empty(),
        "operators have put no boundary there; to order any other merge, `draft upgrade` first"
    );
    Ok(Entry::Unpin(unsigned(Unpin { ranges })))
}
