//! Tells an archive from a copy of it, such as a mirror.
//!
//! A current copy holds all that its original does, so no beat shows which one consumers and standbys read. An archive therefore
//! notes each place in which it has been written, and a copy lies in none of those.

use anyhow::Result;

use super::archive::Archive;

const PLACES: &str = "places";

impl Archive {
    /// An earlier release's archive has no notes, and counts as an original. A term must have been claimed in it.
    pub async fn is_copy(&self) -> Result<bool> {
        let places = self.vault.children(PLACES).await?;
        Ok(!places.is_empty() && !places.contains(&self.place()?))
    }

    pub async fn note_place(&self) -> Result<()> {
        let name = format!("{PLACES}/{}", self.place()?);
        match self.vault.has(&name).await? {
            true => Ok(()),
            false => self.vault.write(&name, Vec::new()).await,
        }
    }

    fn place(&self) -> Result<String> {
        Ok(hex::encode(self.vault.whereabouts(super::term::CLAIMS)?.0))
    }
}
