//! `dev` chooses how its cluster's backups and archive are encrypted, as it chooses every other key.
//!
//! All of one user's clusters share the key, which lies outside their folders. So a backup of one goes into another with no
//! option, even once the first is deleted.

use anyhow::{Context, Result};
use countersign_backup::backup::cipher::{Identities, dev_identity_path};
use countersign_backup::backup::secrecy::{PLAIN, standing_path};
use countersign_credentials::{read_text, write_private};

use crate::folder::Folder;
use crate::output::note;

/// Leaves a choice that the folder has as it is, unless `is_plain`.
pub fn provide(folder: &Folder, is_plain: bool) -> Result<()> {
    let (standing, own) = (standing_path(&folder.charter()), folder.identity());
    let choice = match is_plain {
        true => PLAIN.to_owned(),
        false if standing.exists() => return Ok(()),
        false => {
            let shared = dev_identity_path().context("this user has no home");
            match shared.and_then(|path| Identities::provide(&path).map(|_| path)) {
                Ok(shared) => write_private(&own, read_text(&shared)?.as_bytes())?,
                Err(error) => note(format_args!("only {own:?} will open this cluster's backups: {error:#}")),
            }
            Identities::provide(&own)?.public_keys().join("\n")
        }
    };
    std::fs::write(&standing, choice + "\n").with_context(|| format!("cannot write {}", standing.display()))
}
