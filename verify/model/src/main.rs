//! Experiments on placement that need no processes: the real rules, map and planner, with signed entries,
//! in simulated time. Copying data and agreeing on blocks are left out.

mod aging;
mod attacker;
mod exposure;
mod funnel;
mod gambits;
mod partners;
mod plot;
mod scale;
mod world;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser, Subcommand};
use countersign_testbed::{Testbed, genesis, give_sites};
use countersign_types::{Feature, Genesis, Hash, RulesVersion};

/// The allocator that the servers use, so that memory is measured as they would use it.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FULL_SIZE_RANGES: usize = 180_000;

#[derive(Parser)]
#[command(version, about)]
struct Arguments {
    #[command(subcommand)]
    experiment: Experiment,
    #[command(flatten)]
    size: Size,
}

#[derive(Subcommand)]
enum Experiment {
    /// Lets a hostile coordinator funnel copies toward sets of nodes, day after day.
    Funnel {
        #[command(flatten)]
        plan: funnel::Plan,
        /// Writes an SVG plot of the first seed to this file.
        #[arg(long)]
        plot: Option<PathBuf>,
    },
    /// Appends records to one range day after day, and purges the old ones.
    Aging(aging::Plan),
    /// Lets an attacker with this many nodes draw windows by splits and merges, and gather keys by merges.
    Gambits {
        #[arg(long, default_value_t = 9)]
        owned: usize,
    },
    /// Times the map, the rules and the planner through the loss of a rack.
    Scale,
    /// Compares sizes of cells, and a cluster with none: a node's partners, its repair, and what a set of nodes holds.
    Partners,
}

#[derive(Args, Clone, Copy)]
struct Size {
    #[arg(long, global = true, default_value_t = 450)]
    nodes: usize,
    #[arg(long, global = true, default_value_t = 30)]
    racks: usize,
    /// 0 for none.
    #[arg(long, global = true, default_value_t = 0, value_parser = clap::value_parser!(u8).range(0..=6))]
    sites: u8,
    /// Nodes in a cell, or 0 for no cells [default: what a new cluster gets]
    #[arg(long, global = true)]
    cell_size: Option<u16>,
    #[arg(long, global = true, default_value_t = FULL_SIZE_RANGES)]
    ranges: usize,
    /// Decides the windows and the failures.
    #[arg(long, global = true, default_value_t = 1)]
    seed: u64,
    /// The most copies that a step of the dial brings a node [default: the usual number]
    #[arg(long, global = true, default_value_t = 0, hide_default_value = true)]
    pace: u16,
    /// The version of the rules.
    #[arg(long, global = true, default_value_t = RulesVersion::NEWEST.0)]
    rules: u32,
}

impl Size {
    fn genesis(self) -> Genesis {
        let mut genesis = genesis(self.nodes, self.racks, self.ranges);
        (genesis.seed, genesis.charter.rules) = (Hash::of("model", &self.seed), RulesVersion(self.rules));
        // Draws depend on the charter's hash, and the published figures were made at this rate.
        genesis.charter.limits.repair_bytes_per_s = 200 << 20;
        give_sites(&mut genesis.charter, self.sites.into());
        if genesis.charter.has(Feature::SeventhSettings) {
            genesis.charter.seventh.cells.pace = self.pace;
            genesis.charter.deal_cells(self.cell_size.unwrap_or(genesis.charter.usual_cell_size()));
        }
        genesis
    }

    fn testbed(self) -> Testbed {
        Testbed::from_genesis(&self.genesis())
    }
}

fn main() -> Result<()> {
    let Arguments { experiment, size } = Arguments::parse();
    ensure!(size.racks >= 6, "--racks is {}; the experiments lose racks, and need at least 6", size.racks);
    ensure!(
        (size.racks..=2_000).contains(&size.nodes) && size.nodes.is_multiple_of(size.racks),
        "--nodes is {}; it must be a multiple of --racks, and at most 2000",
        size.nodes
    );
    ensure!(
        size.ranges >= size.nodes,
        "--ranges is {}; there must be at least one for each node",
        size.ranges
    );
    RulesVersion(size.rules).check_known()?;
    size.cell_size.filter(|&nodes| nodes > 0).map(countersign_rules::check_cell_size).transpose()?;
    match experiment {
        Experiment::Funnel { plan, plot } => {
            let most = size.nodes / 4;
            ensure!(
                plan.owned.iter().all(|count| (2..=most).contains(count)),
                "--owned takes sizes from 2 to {most}"
            );
            let rows = funnel::run(size, &plan);
            print!("{}", funnel::table(&rows));
            if let Some(path) = plot {
                std::fs::write(&path, plot::svg(&rows))
                    .with_context(|| format!("writing {}", path.display()))?;
            }
        }
        Experiment::Aging(plan) => aging::print(size, plan),
        Experiment::Gambits { owned } => gambits::print(size, owned.min(size.nodes)),
        Experiment::Scale => scale::run(size)?,
        Experiment::Partners => partners::run(size),
    }
    Ok(())
}
