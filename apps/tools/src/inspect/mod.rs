//! Operators' questions. They go to the approvers, never to a coordinator, and to all four, so that no one
//! approver can hide anything.

mod agreement;
mod backups;
mod branches;
mod charters;
mod failures;
mod ledger;
pub mod locks;
pub mod nodes;
pub mod old_log;
mod overview;
mod panel;
mod sources;
pub mod tearing;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use countersign_chain::Lineage;
use countersign_credentials::{CharterFile, Credentials};
use countersign_types::Role;
use countersign_types::block::Succession;

pub use self::agreement::Needed;
pub use self::overview::{ApproverView, NotYetKnown, Overview};
pub use self::panel::{NoAnswer, Panel};
pub use self::sources::Wanted;
use crate::folder::{DEFAULT_DIR, Folder, OBSERVER};

/// Which cluster to ask, and with which key.
#[derive(Clone, Debug, clap::Args)]
pub struct Access {
    /// The cluster's folder, which holds `charter` and `keys/observer.key`
    #[arg(long, env = "COUNTERSIGN_DIR", default_value = DEFAULT_DIR, help_heading = "Cluster")]
    pub dir: PathBuf,
    /// The charter file, if it is elsewhere
    #[arg(long, value_name = "FILE", help_heading = "Cluster")]
    pub charter: Option<PathBuf>,
    /// An observer's or a reader's secret key, if it is elsewhere
    #[arg(long = "key", id = "observer_key", value_name = "FILE", help_heading = "Cluster")]
    pub key: Option<PathBuf>,
}

impl Access {
    pub fn charter_path(&self) -> Result<PathBuf> {
        Ok(self.charter.clone().unwrap_or(Folder::new(&self.dir)?.charter()))
    }

    pub fn key_path(&self) -> Result<PathBuf> {
        Ok(self.key.clone().unwrap_or(Folder::new(&self.dir)?.key(OBSERVER)))
    }

    /// The asking key if it has one of these roles, or else such a key in the cluster's folder.
    pub fn data_key_path(&self, panel: &Panel, roles: &[Role]) -> Result<PathBuf> {
        let (folder, charter) = (Folder::new(&self.dir)?, panel.charter());
        let asker_will_do = charter.role(panel.asker()).is_some_and(|role| roles.contains(&role));
        let asking = asker_will_do.then(|| self.key_path()).transpose()?;
        let members =
            roles.iter().flat_map(|&role| charter.with_role(role)).filter(|id| !charter.feeders.contains(id));
        let nearby = || members.map(|id| folder.key(charter.name(id))).find(|path| path.exists());
        asking.or_else(nearby).with_context(|| {
            let option = if roles.contains(&Role::Reader) { "a reader's --key" } else { "--router-key" };
            format!("{} has no key that opens the data; give {option} FILE", folder.keys().display())
        })
    }

    /// All that an offline check needs.
    pub fn charters(&self) -> Result<CharterFile> {
        let path = self.charter_path()?;
        ensure!(
            path.exists(),
            "there is no {}; name a cluster with --dir DIR or --charter FILE",
            path.display()
        );
        Ok(CharterFile::load(&path)?)
    }

    pub fn connect(&self) -> Result<Panel> {
        let key = self.key_path()?;
        let credentials = Credentials::with_charters(&key, self.charters()?)?;
        // Approvers would take a question under any other key for a sign that the key was stolen.
        let (charter, id) = (credentials.charters.lineage.newest(), credentials.identity.id);
        let (path, owner) = (key.display(), charter.name(id));
        ensure!(
            matches!(charter.role(id), Some(Role::Observer | Role::Reader)),
            "{path} belongs to {owner}; use an observer's key"
        );
        Panel::new(credentials)
    }
}

/// Checks and adds those of an exported file's charters that the charter file lacks.
pub fn extend(lineage: &mut Lineage, charters: Vec<Succession>) -> Result<()> {
    let known = lineage.newest().number;
    Ok(charters
        .into_iter()
        .filter(|step| step.charter().number > known)
        .try_for_each(|step| lineage.admit(step))?)
}
