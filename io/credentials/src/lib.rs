//! The two files that let a process join a cluster: its secret key, and the charter file that says which
//! cluster that is and who else belongs to it. Its disk key encrypts its folder.
//! For a test cluster, the [`Manifest`] lets tools in too.

mod charter_file;
mod disk_key_file;
mod key_file;
mod manifest;
mod publish;
mod redact;
mod text;
pub mod units;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use countersign_chain::Start;
use countersign_types::{Identity, Standing};

pub use charter_file::CharterFile;
pub use disk_key_file::{
    add_disk_key, create_disk_key, find_disk_keys, load_disk_keys, replace_disk_keys, usual_disk_key,
};
pub use key_file::{check_private, generate_key, load_key, require_disk_key, save_key};
pub use manifest::{Manifest, Process};
pub use publish::write_private;
pub use redact::holds_secret_key;
pub use text::{decode_text, parse_toml, password_in, read_password, read_text, read_toml};

#[derive(Debug, thiserror::Error)]
#[error("cannot use {}: {reason}", path.display())]
pub struct FileError {
    pub path: PathBuf,
    pub reason: String,
}

impl FileError {
    pub fn new(path: &Path, reason: impl ToString) -> Self {
        Self { path: redact::path(path).to_owned(), reason: reason.to_string() }
    }
}

/// A member of a cluster, and what it knows of that cluster before it has spoken to anyone.
#[derive(Clone, Debug)]
pub struct Credentials {
    pub identity: Identity,
    pub charters: CharterFile,
}

impl Credentials {
    pub fn load(key: &Path, charter: &Path) -> Result<Self, FileError> {
        Self::with_charters(key, CharterFile::load(charter)?)
    }

    /// Loads a key, and finds its owner in the newest charter.
    pub fn with_charters(key_path: &Path, charters: CharterFile) -> Result<Self, FileError> {
        let (key, newest) = (load_key(key_path)?, charters.lineage.newest());
        let id = newest.by_key(&key.public()).ok_or_else(|| {
            let (public, number) = (key.public(), newest.number);
            let next = "fetch a newer charter file, or have operators admit the key";
            FileError::new(key_path, format!("its public key {public} is not in charter {number}; {next}"))
        })?;
        Ok(Self { identity: Identity { cluster: charters.lineage.cluster(), id, key }, charters })
    }

    /// For a key whose owner the newest charter has retired: what it had while it was last a member.
    pub fn of_retired(key_path: &Path, charter: &Path) -> Result<Option<Self>, FileError> {
        let (mut charters, key) = (CharterFile::load(charter)?, load_key(key_path)?.public());
        let (lineage, newest) = (&charters.lineage, charters.lineage.newest());
        let is_retired = newest.members.iter().any(|it| it.key == key && it.standing == Standing::Retired);
        let served = |number: &u32| lineage.as_of(*number).by_key(&key).is_some();
        let Some(last) = is_retired.then(|| (0..newest.number).rfind(served)).flatten() else {
            return Ok(None);
        };
        charters.lineage = lineage.through(last);
        Self::with_charters(key_path, charters).map(Some)
    }

    /// What a role is opened with. Each call draws a new seed.
    pub fn start(&self) -> Start {
        Start {
            identity: self.identity.clone(),
            genesis: self.charters.genesis.clone(),
            charter: Arc::new(self.charters.lineage.newest().clone()),
            lineage: Arc::new(self.charters.lineage.clone()),
            seed: u64::from_le_bytes(random()),
        }
    }
}

/// Bytes from the operating system's generator.
pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the operating system provides randomness");
    bytes
}
