//! `countersign ceremony`: operators endorse an inventory and, by doing so, draw the cluster's seed.
//!
//! The seed decides which nodes each range may use, so whoever could choose it could favour some. Each
//! operator's share is a verifiable random function of the whole inventory. A key has exactly one share, so no
//! one can try several, and the seed is unknown until every operator has given theirs. Any change to the
//! inventory voids all shares.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use countersign_credentials::{CharterFile, load_key, read_toml, write_private};
use countersign_types::{Genesis, Hash, PublicKey, beacon};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::inventory::{Inventory, OperatorEntry};
use super::slips::{Allowed, Assessment};
use crate::decide::charter;
use crate::export_file::write_new;
use crate::output::{note, say, say_json};

const SHARE_FORMAT: u32 = 1;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    allowed: Allowed,
    #[command(subcommand)]
    step: Step,
}

#[derive(Debug, clap::Subcommand)]
enum Step {
    /// Check an inventory, and show the cluster that it describes
    Check { inventory: PathBuf },
    /// Endorse an inventory with one operator's share of the seed, offline
    Endorse {
        inventory: PathBuf,
        /// The operator's secret key
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        /// Where to write the share
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Make the charter file from every operator's share. Anyone who repeats this gets the same file
    Finish {
        inventory: PathBuf,
        #[arg(required = true)]
        shares: Vec<PathBuf>,
        /// Where to write the charter file
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Share {
    format: u32,
    inventory: Hash,
    operator: PublicKey,
    #[serde(with = "hex")]
    proof: Vec<u8>,
}

struct Plan {
    inventory: Inventory,
    genesis: Genesis,
    /// Covers what the inventory means, not how it is laid out.
    fingerprint: Hash,
}

pub fn run(Args { json, allowed, step }: Args) -> Result<()> {
    match step {
        Step::Check { inventory } => Plan::load(&inventory)?.review(&allowed, json)?,
        Step::Endorse { inventory, key, out } => {
            let plan = Plan::load(&inventory)?;
            let share = plan.endorse(&key)?;
            plan.review(&allowed, json)?;
            write_new(&out, || Ok(write_private(&out, toml::to_string(&share)?.as_bytes())?))?;
            note(format_args!("wrote {}; give it to whoever runs `ceremony finish`", out.display()));
        }
        Step::Finish { inventory, shares, out } => {
            let plan = Plan::load(&inventory)?;
            let file = CharterFile::new(Genesis { seed: plan.seed(&shares)?, ..plan.genesis })?;
            write_new(&out, || Ok(file.save(&out)?))?;
            let cluster = file.lineage.cluster();
            if json {
                say_json(&json!({ "cluster": cluster, "seed": file.genesis.seed }));
            } else {
                say(format_args!("cluster {cluster}"));
            }
            note(format_args!("wrote {}; copy it to every host and every operator", out.display()));
        }
    }
    Ok(())
}

impl Plan {
    fn load(path: &Path) -> Result<Self> {
        let (inventory, genesis) = Inventory::load(path)?;
        Ok(Self { fingerprint: Hash::of("inventory", &(&inventory.name, &genesis)), inventory, genesis })
    }

    /// Shows the cluster, and stops at a likely slip.
    fn review(&self, allowed: &Allowed, json: bool) -> Result<()> {
        let Self { inventory: Inventory { name, .. }, genesis: Genesis { charter, splits, .. }, fingerprint } =
            self;
        let (ranges, mut assessment) = (splits.len() + 1, Assessment::default());
        assessment.add(None, charter, countersign_net::now().unix_ms);
        let Assessment { consequences, warnings, slips } = &assessment;
        if json {
            say_json(&json!({
                "name": name, "inventory": fingerprint, "ranges": ranges, "charter": charter,
                "consequences": consequences, "warnings": warnings, "slips": slips,
            }));
        } else {
            say(format_args!("inventory {fingerprint}\n{name}, with {ranges} ranges"));
            charter::show(charter);
            say("");
            assessment.show();
        }
        allowed.check(slips)
    }

    fn endorse(&self, key_path: &Path) -> Result<Share> {
        let key = load_key(key_path)?;
        ensure!(
            self.genesis.charter.operators.contains(&key.public()),
            "the inventory lists no operator with the key in {}; add the entry that `enrol operator` prints",
            key_path.display()
        );
        let proof = beacon::prove(&key, self.fingerprint).into();
        Ok(Share { format: SHARE_FORMAT, inventory: self.fingerprint, operator: key.public(), proof })
    }

    fn seed(&self, paths: &[PathBuf]) -> Result<Hash> {
        let outputs: Vec<_> = paths.iter().map(|path| self.open_share(path)).collect::<Result<_>>()?;
        let output_of = |OperatorEntry { name, key }: &OperatorEntry| {
            let output = outputs.iter().find(|(operator, _)| operator == key).map(|(_, output)| *output);
            output.with_context(|| {
                format!("{name:?} has given no share; every operator runs `ceremony endorse`")
            })
        };
        let in_order: Vec<Hash> = self.inventory.operators.iter().map(output_of).collect::<Result<_>>()?;
        Ok(Hash::of("ceremony-seed", &in_order))
    }

    fn open_share(&self, path: &Path) -> Result<(PublicKey, Hash)> {
        let (Share { format, inventory, operator, proof }, path) = (read_toml(path)?, path.display());
        ensure!(format == SHARE_FORMAT, "{path} is in format {format}; use the version that wrote it");
        ensure!(
            inventory == self.fingerprint,
            "{path} endorses another inventory or other split keys; find out who changed them, and endorse again"
        );
        let output = beacon::output(&operator, self.fingerprint, &proof);
        Ok((operator, output.with_context(|| format!("{path} is damaged or forged; ask for it again"))?))
    }
}
