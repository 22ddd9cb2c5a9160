//! The folder of a test cluster: its charter, its keys, and what runs on this machine.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use countersign_credentials::{CharterFile, load_key};
use countersign_types::SecretKey;
use serde::Deserialize;

#[derive(Clone)]
pub struct Folder(PathBuf);

/// `cluster.json`.
#[derive(Deserialize)]
pub struct Manifest {
    pub routers: Vec<SocketAddr>,
    pub processes: Vec<Process>,
}

#[derive(Deserialize)]
pub struct Process {
    pub name: String,
    pub pid: i32,
    pub argv: Vec<String>,
}

impl Folder {
    /// Only `dev` and `testbed` write a blueprint, so a cluster that holds real data is refused.
    pub fn open(root: &Path) -> Result<Self> {
        ensure!(
            root.join("blueprint.json").is_file(),
            "{} was not made by `countersign dev` or `countersign testbed`; drills are for test clusters only",
            root.display()
        );
        Ok(Self(root.to_owned()))
    }

    pub fn charters(&self) -> Result<CharterFile> {
        Ok(CharterFile::load(&self.0.join("charter"))?)
    }

    pub fn key(&self, name: &str) -> Result<SecretKey> {
        Ok(load_key(&self.0.join("keys").join(format!("{name}.key")))?)
    }

    pub fn password(&self) -> Result<String> {
        Ok(self.read("password")?.trim().to_owned())
    }

    pub fn manifest(&self) -> Result<Manifest> {
        serde_json::from_str(&self.read("cluster.json")?).context("cluster.json is damaged")
    }

    fn read(&self, name: &str) -> Result<String> {
        let path = self.0.join(name);
        fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))
    }
}
