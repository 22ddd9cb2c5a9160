//! A process is started on a folder that is not its own. It must refuse, and leave the folder as it was.

use std::sync::Arc;

use countersign_chain::ownership::{self, ClaimError};
use countersign_memory::MemoryDisk;
use countersign_types::folder::{DataFolder, Part};
use countersign_types::{Genesis, Hash, ProcessId, Role};
use rand::RngExt;

use crate::Verdict;
use crate::world::World;

impl World<'_> {
    /// Shows `id` a copy of `owner`'s folder, with or without stamps, and in this cluster or in a twin that has
    /// the same members and keys.
    pub(super) fn mix_up_folders(&mut self, id: ProcessId, owner: ProcessId) -> Verdict {
        let (is_twin, is_stamped): (bool, bool) = (self.random.random(), self.random.random());
        self.note(
            "fault: mixed-up folder",
            format_args!("{} on {}'s, {is_twin} {is_stamped}", id.0, owner.0),
        );
        let mut folder = MemoryDisk::default();
        folder.restore(&self.process(owner).disk.image());
        if !is_stamped {
            folder.remove_stamps();
        }
        let mut start = self.credentials(id);
        if is_twin {
            start.genesis = Arc::new(Genesis { seed: Hash([7; 32]), ..Genesis::clone(&start.genesis) });
            start.identity.cluster = start.genesis.cluster();
        }

        let stamps =
            |folder: &MemoryDisk| [Part::Wal, Part::Store, Part::Files].map(|part| folder.stamp_on(part));
        let before = stamps(&folder);
        let verdict = ownership::claim(&mut folder, &start);
        ensure!(verdict.is_ok() || stamps(&folder) == before, "{} changed a folder that it refused", id.0);
        if id == owner && !is_twin {
            let is_fair = verdict.is_ok() || (!is_stamped && matches!(verdict, Err(ClaimError::Unproven(_))));
            ensure!(is_fair, "{} took its own folder for another's: {verdict:?}", id.0);
        } else {
            // Without stamps, only copies tell the members of one cluster apart. All else is certified.
            let holds_copies =
                folder.meta().iter().any(|(key, value)| key.starts_with(b"r") && value[0] != 1);
            let is_bound = is_stamped || holds_copies;
            let can_harm = is_bound
                || (is_twin && (self.process(id).role == Role::Node || folder.file("ledger").is_some()));
            ensure!(
                verdict.is_err() || !can_harm,
                "{} took a folder of {}'s that is not its own",
                id.0,
                owner.0
            );
        }
        Ok(())
    }
}
