//! `countersign ceremony`: operators endorse an inventory and, by doing so, draw the cluster's seed.
//!
//! The seed decides which nodes each range may use, so whoever could choose it could favour some. Each
//! operator's share is a verifiable random function of the whole inventory. A key has exactly one share, so no
//! one can try several, and the seed is unknown until every operator has given theirs. Any change to the
//! inventory voids all shares.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use countersign_credentials::{CharterFile, load_key, read_toml, write_private};
use countersign_types::{Charter, Genesis, Hash, PublicKey, Role, Standing, beacon};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::inventory::{Inventory, OperatorEntry};
use crate::decide::charter;
use crate::export_file::write_new;
use crate::output::{note, say, say_json};

const SHARE_FORMAT: u32 = 1;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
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

pub fn run(Args { json, step }: Args) -> Result<()> {
    match step {
        Step::Check { inventory } => Plan::load(&inventory)?.show(json),
        Step::Endorse { inventory, key, out } => {
            let plan = Plan::load(&inventory)?;
            let share = plan.endorse(&key)?;
            write_new(&out, || Ok(write_private(&out, toml::to_string(&share)?.as_bytes())?))?;
            plan.show(json);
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

    fn show(&self, json: bool) {
        let Self { inventory: Inventory { name, .. }, genesis: Genesis { charter, splits, .. }, fingerprint } =
            self;
        let (ranges, warnings) = (splits.len() + 1, weaknesses(charter));
        if json {
            return say_json(&json!({
                "name": name, "inventory": fingerprint, "ranges": ranges, "warnings": warnings, "charter": charter,
            }));
        }
        say(format_args!("inventory {fingerprint}\n{}, with {ranges} ranges", name));
        charter::show(charter);
        warnings.iter().for_each(|warning| say(format_args!("warning: {warning}")));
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

/// What the rules allow, but would make one failure or one person count for too much.
pub fn weaknesses(charter: &Charter) -> Vec<&'static str> {
    let racks = |role| {
        let members = charter.serving().map(|(_, member)| member);
        let active = members.filter(|m| m.role == role && m.standing == Standing::Active);
        active.map(|member| &member.rack).collect::<BTreeSet<_>>().len()
    };
    let (needed, count) = (usize::from(charter.operators_needed), |role| charter.with_role(role).count());
    let checks = [
        (needed == 1, "one operator alone can change anything"),
        (needed == charter.operators.len(), "if one operator's key is lost, the charter can never change"),
        (
            racks(Role::Approver) < count(Role::Approver),
            "two approvers share a rack, whose loss stops repair",
        ),
        (racks(Role::Node) < charter.limits.copies.into(), "there are fewer racks than copies"),
        (count(Role::Coordinator) == 1, "there is no standby coordinator"),
    ];
    checks.into_iter().filter_map(|(applies, warning)| applies.then_some(warning)).collect()
}
