//! Where things are in a cluster's folder.
//!
//! ```text
//! charter          the genesis and later charters
//! keys/NAME.key    each member's secret key; `observer` is for status, alerts, locate and audit
//! keys/NAME.disk-key  the key of its data folder
//! keys/identity    opens the backups and the archive of a cluster that `dev` has made
//! encrypt-to       the keys to which those are encrypted, unless a command names others
//! users.toml       the routers' users
//! password         of the user `default`
//! console-password of the console's user
//! blueprint.json   the options that the cluster was made with
//! hosts.toml       which machine runs what, if there are several
//! cluster.json     the running processes
//! data/NAME/       each process's data
//! feed/            the change feed's archive, if there are feeders
//! logs/NAME.log    each process's log, as JSON lines
//! ```

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

pub const DEFAULT_DIR: &str = "countersign-dev";
pub const OBSERVER: &str = "observer";

#[derive(Clone, Debug)]
pub struct Folder(PathBuf);

impl Folder {
    /// Its paths are absolute, so that a process's arguments work from any directory.
    pub fn new(root: &Path) -> Result<Self> {
        std::path::absolute(root).map(Self).with_context(|| format!("{root:?} is not a usable folder"))
    }

    pub fn root(&self) -> &Path {
        &self.0
    }

    pub fn charter(&self) -> PathBuf {
        self.0.join("charter")
    }

    pub fn keys(&self) -> PathBuf {
        self.0.join("keys")
    }

    pub fn key(&self, name: &str) -> PathBuf {
        self.keys().join(format!("{name}.key"))
    }

    pub fn disk_key(&self, name: &str) -> PathBuf {
        countersign_credentials::usual_disk_key(&self.key(name), name)
    }

    pub fn identity(&self) -> PathBuf {
        self.keys().join("identity")
    }

    pub fn users(&self) -> PathBuf {
        self.0.join("users.toml")
    }

    pub fn password(&self) -> PathBuf {
        self.0.join("password")
    }

    pub fn console_password(&self) -> PathBuf {
        self.0.join("console-password")
    }

    pub fn blueprint(&self) -> PathBuf {
        self.0.join("blueprint.json")
    }

    pub fn hosts(&self) -> PathBuf {
        self.0.join("hosts.toml")
    }

    pub fn data(&self, name: &str) -> PathBuf {
        self.0.join("data").join(name)
    }

    pub fn feed(&self) -> PathBuf {
        self.0.join("feed")
    }

    pub fn logs(&self) -> PathBuf {
        self.0.join("logs")
    }

    pub fn log(&self, name: &str) -> PathBuf {
        self.logs().join(format!("{name}.log"))
    }
}

/// Makes a folder, and its missing parents, durably and for its owner only. An empty path is the current folder.
pub fn create_private(path: &Path) -> Result<()> {
    let created =
        std::path::absolute(Path::new(".").join(path)).and_then(|path| countersign_disk::create_dir(&path));
    created.with_context(|| format!("cannot make the folder {}", path.display()))
}
