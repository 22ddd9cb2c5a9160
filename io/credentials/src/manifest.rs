//! `cluster.json`: what `dev` or `host` runs on this machine and how to log in, for tools, scripts and tests.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use countersign_types::Role;
use serde::{Deserialize, Serialize};

use crate::{FileError, read_text, redact, write_private};

#[derive(Default, Serialize, Deserialize)]
pub struct Manifest {
    /// Of the user `default`, if the folder holds it.
    pub password: Option<String>,
    pub routers: Vec<SocketAddr>,
    /// Where the first feeder answers `XREAD`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub feed: Option<SocketAddr>,
    pub processes: Vec<Process>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Process {
    pub name: String,
    #[serde(with = "Job")]
    pub role: Role,
    pub rack: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site: Option<String>,
    pub pid: u32,
    /// Running this starts the process again.
    pub argv: Vec<String>,
    pub data_dir: PathBuf,
    pub log: PathBuf,
    /// Where it listens. Coordinators do not.
    pub address: Option<SocketAddr>,
}

/// Names each role by the command that runs it.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Role", rename_all = "lowercase")]
enum Job {
    Node,
    Approver,
    Coordinator,
    Router,
    Observer,
    #[serde(rename = "feeder")]
    Reader,
}

impl Manifest {
    pub fn path(folder: &Path) -> PathBuf {
        folder.join("cluster.json")
    }

    pub fn load(folder: &Path) -> Result<Self, FileError> {
        let path = Self::path(folder);
        serde_json::from_str(&read_text(&path)?)
            .map_err(|error| FileError::new(&path, redact::complaint(&error.to_string())))
    }

    pub fn save(&self, folder: &Path) -> Result<(), FileError> {
        let path = Self::path(folder);
        write_private(&path, &serde_json::to_vec_pretty(self).map_err(|error| FileError::new(&path, error))?)
    }
}
