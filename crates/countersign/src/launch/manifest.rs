//! `cluster.json`: what runs on this machine, for scripts and tests.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result};
use countersign_types::Role;
use serde::{Deserialize, Serialize};

use crate::folder::Folder;

#[derive(Default, Serialize, Deserialize)]
pub struct Manifest {
    /// Of the user `default`, if the folder holds it.
    pub password: Option<String>,
    pub routers: Vec<SocketAddr>,
    pub processes: Vec<Process>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Process {
    pub name: String,
    pub role: Role,
    pub rack: String,
    pub pid: u32,
    /// Running this starts the process again.
    pub argv: Vec<String>,
    pub data_dir: PathBuf,
    pub log: PathBuf,
    /// Where it listens. Coordinators do not.
    pub address: Option<SocketAddr>,
}

impl Manifest {
    pub fn load(folder: &Folder) -> Result<Self> {
        let path = folder.manifest();
        let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(&path)?)?);
        read().with_context(|| format!("cannot read {}, which `countersign dev` writes", path.display()))
    }

    pub fn save(&self, folder: &Folder) -> Result<()> {
        Ok(countersign_credentials::write_private(&folder.manifest(), &serde_json::to_vec_pretty(self)?)?)
    }
}
