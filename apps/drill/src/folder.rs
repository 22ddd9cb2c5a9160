//! The folder of a test cluster: its charter, its keys, and what runs on this machine.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use countersign_credentials::{CharterFile, Manifest, load_key, read_password, save_key};
use countersign_types::SecretKey;

#[derive(Clone)]
pub struct Folder(PathBuf);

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

    /// Puts a member's new key, and the charters that name it, where its process reads them.
    pub fn replace_key(&self, name: &str, key: &SecretKey, charters: &CharterFile) -> Result<()> {
        let path = self.0.join("keys").join(format!("{name}.key"));
        std::fs::remove_file(&path)?;
        save_key(&path, key)?;
        Ok(charters.save(&self.0.join("charter"))?)
    }

    pub fn save_manifest(&self, manifest: &Manifest) -> Result<()> {
        Ok(manifest.save(&self.0)?)
    }

    pub fn password(&self) -> Result<String> {
        Ok(read_password(&self.0.join("password"))?)
    }

    pub fn manifest(&self) -> Result<Manifest> {
        Ok(Manifest::load(&self.0)?)
    }
}
