//! Resumes a `dev` cluster that 0.1.0 or 0.2.0 stopped so young that nothing in its nodes' folders names it. One
//! node alone could not tell its own from another cluster's, but `dev` sees them all.

use anyhow::Result;
use countersign_chain::ownership::{self, ClaimError};
use countersign_credentials::{CharterFile, Credentials, find_disk_keys};
use countersign_disk::{DataDir, Disk};
use countersign_types::Role;

use crate::folder::Folder;

/// If the folders do not all belong together, each node is left to refuse its own and say why.
pub(super) fn adopt_young_nodes(folder: &Folder, charters: &CharterFile) -> Result<()> {
    let (charter, mut histories, mut unproven) = (charters.lineage.newest(), Vec::new(), Vec::new());
    let names = charter.with_role(Role::Node).map(|id| charter.name(id));
    let names: Vec<_> =
        names.filter(|name| folder.key(name).exists() && folder.data(name).exists()).collect();
    let lock = |name| -> Result<DataDir> {
        Ok(DataDir::lock(Disk::from(folder.data(name)).with_keys(find_disk_keys(
            &folder.key(name),
            name,
            None,
        )?))?)
    };
    for name in &names {
        let start = Credentials::with_charters(&folder.key(name), charters.clone())?.start();
        match ownership::check(&lock(name)?, &start) {
            Ok(()) => {}
            Err(ClaimError::Unproven(_)) => unproven.push((name, start)),
            Err(_) => return Ok(()),
        }
    }
    if unproven.is_empty() {
        return Ok(());
    }
    for name in &names {
        histories.push(ownership::histories(&lock(name)?));
    }
    if ownership::vouch_for_each_other(&histories) {
        for (name, start) in &unproven {
            ownership::adopt(&mut lock(name)?, start)?;
        }
    }
    Ok(())
}
