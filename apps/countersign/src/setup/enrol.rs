//! `countersign key` and `countersign enrol`, which run on the machine that will keep the key.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use countersign_backup::backup::cipher::Identities;
use countersign_credentials::{
    generate_key, load_disk_keys, load_key, require_disk_key, save_key, usual_disk_key,
};
use countersign_rules::check_name;
use countersign_types::{PublicKey, Role};
use serde_json::json;

use super::inventory::{Entries, MemberEntry, OperatorEntry};
use super::slips::check_address;
use crate::folder::create_private;
use crate::output::{say, say_json};

#[derive(Debug, clap::Args)]
pub struct KeyArgs {
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    action: KeyAction,
}

#[derive(Debug, clap::Subcommand)]
enum KeyAction {
    /// Make a secret key in a new file, and print its public key
    New { file: PathBuf },
    /// Print the public key of a secret key
    Show { file: PathBuf },
    /// Print the public key of a file that opens backups, for --encrypt-to. The file is made if it is missing
    Identity { file: PathBuf },
}

pub fn run_key(KeyArgs { json, action }: KeyArgs) -> Result<()> {
    let key = match action {
        KeyAction::New { file } => {
            let key = make_key(&file)?;
            // It is to replace a member's key, and must ask for the disk key as that one did.
            lies_beside_disk_key(&file).then(|| require_disk_key(&file)).transpose()?;
            key.to_string()
        }
        KeyAction::Show { file } => load_key(&file)?.public().to_string(),
        KeyAction::Identity { file } => Identities::provide(&file)?.public_keys().join("\n"),
    };
    if json {
        say_json(&json!({ "key": key }));
    } else {
        say(key);
    }
    Ok(())
}

fn lies_beside_disk_key(file: &Path) -> bool {
    let folder = std::path::absolute(file).and_then(|file| file.with_file_name("").read_dir());
    folder.into_iter().flatten().flatten().any(|it| it.path().extension().is_some_and(|it| it == "disk-key"))
}

fn make_key(path: &Path) -> Result<PublicKey> {
    ensure!(!path.exists(), "{} exists, and a key is never replaced; choose another file", path.display());
    path.parent().map(create_private).transpose()?;
    let key = generate_key();
    save_key(path, &key)?;
    Ok(key.public())
}

#[derive(Debug, clap::Args)]
pub struct Args {
    role: Part,
    /// Its name in the cluster
    name: String,
    /// The secret key's file; made if it is missing
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The key that will encrypt its data folder; made if it is missing [default: NAME.disk-key beside --key]
    #[arg(long, value_name = "FILE")]
    disk_key: Option<PathBuf>,
    /// Its failure domain
    #[arg(long, required_if_eq_any = LISTENERS)]
    rack: Option<String>,
    /// The site of that rack. A range's copies go to different sites
    #[arg(long)]
    site: Option<String>,
    /// Where other processes reach it
    #[arg(long, value_name = "HOST:PORT", required_if_eq_any = LISTENERS)]
    address: Option<String>,
    /// A node's share of copies, relative to other nodes [default: 1]
    #[arg(long)]
    weight: Option<u32>,
    /// Let this router delete whole spans with DELRANGE
    #[arg(long)]
    may_purge: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

const LISTENERS: [(&str, &str); 2] = [("role", "node"), ("role", "approver")];

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Part {
    Node,
    Approver,
    Coordinator,
    /// A router, or a program that embeds the client
    Router,
    /// May see the cluster, and submit what operators have signed
    Observer,
    /// An observer that may also read every key, as a backup does
    Reader,
    /// A person who signs changes, offline
    Operator,
}

pub fn run(
    Args { role, name, key, disk_key, rack, site, address, weight, may_purge, json }: Args,
) -> Result<()> {
    let role = match role {
        Part::Node => Some(Role::Node),
        Part::Approver => Some(Role::Approver),
        Part::Coordinator => Some(Role::Coordinator),
        Part::Router => Some(Role::Router),
        Part::Observer => Some(Role::Observer),
        Part::Reader => Some(Role::Reader),
        Part::Operator => None,
    };
    let listens = matches!(role, Some(Role::Node | Role::Approver));
    ensure!(
        listens || role == Some(Role::Router) || address.is_none(),
        "only nodes, approvers and routers are dialled; leave out --address"
    );
    ensure!(role == Some(Role::Node) || weight.is_none(), "only nodes hold copies; leave out --weight");
    ensure!(role == Some(Role::Router) || !may_purge, "only routers purge; leave out --may-purge");
    ensure!(role.is_some() || rack.is_none(), "an operator is in no rack; leave out --rack");
    ensure!(role.is_some() || site.is_none(), "an operator is in no site; leave out --site");
    let stores_data = role.is_some_and(|role| role != Role::Observer);
    ensure!(stores_data || disk_key.is_none(), "it has no data folder; leave out --disk-key");
    [&name].into_iter().chain(&rack).chain(&site).try_for_each(|name| check_name(name))?;
    address.iter().try_for_each(|address| check_address(&name, address))?;

    let disk_key = stores_data.then(|| disk_key.unwrap_or_else(|| usual_disk_key(&key, &name)));
    ensure!(disk_key.as_ref() != Some(&key), "--key and --disk-key name the same file; give each its own");
    let kept = disk_key.as_deref().filter(|path| path.exists()).map(load_disk_keys).transpose()?;
    let usual = usual_disk_key(&key, &name);
    let (key_file, key) = (&key, if key.exists() { load_key(&key)?.public() } else { make_key(&key)? });
    disk_key.as_deref().filter(|_| kept.is_none()).map(super::disk_key::make).transpose()?;
    stores_data.then(|| require_disk_key(key_file)).transpose()?;
    // A process that is started without --disk-key must find a key that is kept elsewhere, or stop for want of it.
    if let Some(elsewhere) = disk_key.filter(|_| usual.symlink_metadata().is_err()) {
        let linked = std::path::absolute(elsewhere).and_then(|it| std::os::unix::fs::symlink(it, &usual));
        linked.with_context(|| format!("cannot make the link {}", usual.display()))?;
    }
    let mut entries = Entries::default();
    match role {
        Some(role) => entries.members.push(MemberEntry {
            name,
            role,
            site,
            rack,
            address,
            weight,
            may_purge,
            feeds: false,
            key,
        }),
        None => entries.operators.push(OperatorEntry { name, key }),
    }
    if json {
        say_json(&entries);
    } else {
        say(toml::to_string(&entries)?);
    }
    Ok(())
}
