//! `countersign disk-key`, which runs on the machine whose data folder the key encrypts.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use countersign_credentials::units::parse_time;
use countersign_credentials::{add_disk_key, create_disk_key, load_disk_keys, replace_disk_keys};
use countersign_disk::{Disk, KeysInUse, keys_in_use, read_set_aside};
use countersign_types::encryption::{DiskKeyId, DiskKeys};
use serde_json::json;

use crate::folder::create_private;
use crate::limits::*;
use crate::output::{note, say, say_json};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    action: Action,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Make a disk key in a new file. From its next start, the process encrypts its folder while it serves
    New { file: PathBuf },
    /// Add a key to the file. From its next start, the process rewrites its folder under that key while it serves
    Rotate { file: PathBuf },
    /// Say whether all of a folder is under the file's newest key, and fail if not. The process may be running
    Status {
        #[command(flatten)]
        of: KeyedFolder,
        /// Wait up to this long for that
        #[arg(long, value_name = "TIME", value_parser = parse_time)]
        wait: Option<Duration>,
    },
    /// Move the older keys to FILE.pruned, once the folder no longer needs them
    Prune(KeyedFolder),
    /// Decrypt what is sound in a file from a node's folder `damaged`, to standard output
    Read { file: PathBuf, damaged_file: PathBuf },
}

#[derive(Debug, clap::Args)]
struct KeyedFolder {
    /// The process's disk key
    file: PathBuf,
    /// The process's data folder
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
}

/// How a folder stands to its key file.
struct Standing {
    keys: DiskKeys,
    in_use: KeysInUse,
}

impl KeyedFolder {
    fn standing(&self) -> Result<Standing> {
        let (keys, shown) = (load_disk_keys(&self.file)?, self.data_dir.display());
        ensure!(self.data_dir.join("files").is_dir(), "{shown} is not a process's data folder");
        Disk::from(&self.data_dir).with_keys(keys.clone()).check_keys()?;
        let in_use = keys_in_use(&self.data_dir).with_context(|| format!("cannot read {shown}"))?;
        Ok(Standing { keys, in_use })
    }
}

impl Standing {
    fn is_done(&self) -> bool {
        self.in_use == [self.keys.newest_id()].into()
    }

    fn check_done(&self) -> Result<()> {
        let newest = self.keys.newest_id();
        let name =
            |key: &Option<DiskKeyId>| key.map_or("plain".into(), |id| format!("under the older key {id}"));
        let others: Vec<_> = self.in_use.iter().filter(|key| **key != newest).map(name).collect();
        ensure!(
            self.in_use.contains(&newest),
            "the folder does not use the newest key yet; restart its process"
        );
        ensure!(
            self.is_done(),
            "some of the folder's files are still {}; its process rewrites them while it runs, and its log says if \
             it cannot",
            others.join(" or ")
        );
        Ok(())
    }
}

pub fn run(Args { json, action }: Args) -> Result<()> {
    let report = |key: Option<DiskKeyId>, text: &str| match key.filter(|_| !json) {
        Some(key) => say(format_args!("{text} {key}")),
        None => say_json(&json!({ "key": key })),
    };
    match action {
        Action::New { file } => report(Some(make(&file)?), "made disk key"),
        Action::Rotate { file } => report(Some(add_disk_key(&file)?), "restart the process, to use disk key"),
        Action::Status { of, wait } => {
            let (started, mut standing) = (Instant::now(), of.standing()?);
            while !standing.is_done() && wait.is_some_and(|wait| started.elapsed() < wait) {
                std::thread::sleep(LOOK_EVERY);
                standing = of.standing()?;
            }
            let (key, done) = (standing.keys.newest_id(), standing.is_done());
            if json {
                say_json(&json!({ "key": key, "done": done, "keys_in_use": standing.in_use }));
            } else if done {
                report(key, "every file is encrypted under disk key");
            }
            standing.check_done()?;
        }
        Action::Read { file, damaged_file } => {
            let (keys, name) = (load_disk_keys(&file)?, damaged_file.file_name().unwrap_or_default());
            let contents =
                fs::read(&damaged_file).and_then(|it| read_set_aside(&keys, &name.to_string_lossy(), it));
            let contents = contents.with_context(|| format!("cannot read {}", damaged_file.display()))?;
            std::io::stdout().write_all(&contents).and_then(|()| std::io::stdout().flush())?;
        }
        Action::Prune(of) => {
            let standing = of.standing()?;
            standing.check_done().context("no key was removed")?;
            let (newest, older) = standing.keys.keys.split_last().expect("a file has a key");
            // Another folder may share the file, or a copy of this one may be put back.
            let pruned = of.file.with_added_extension("pruned");
            if !older.is_empty() {
                let earlier = pruned.exists().then(|| load_disk_keys(&pruned)).transpose()?;
                replace_disk_keys(&pruned, &[&earlier.unwrap_or_default().keys, older].concat())?;
                replace_disk_keys(&of.file, std::slice::from_ref(newest))?;
                note(format_args!(
                    "the older keys are in {}; delete that once nothing else needs them",
                    pruned.display()
                ));
            }
            report(Some(newest.id()), "the file now holds only disk key");
        }
    }
    Ok(())
}

pub fn make(path: &Path) -> Result<DiskKeyId> {
    let shown = path.display();
    ensure!(
        !path.exists(),
        "{shown} exists, and a disk key is never replaced; `disk-key rotate` adds one to it"
    );
    path.parent().map(create_private).transpose()?;
    Ok(create_disk_key(path)?)
}
