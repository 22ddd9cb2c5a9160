use countersign_types::disk::{DiskError, Progress, RunPage};

use crate::MemoryDisk;

/// It belongs to the machine, so it outlasts a crash and a change of disk, but not [`MemoryDisk::reboot`].
pub struct MemoryPage(pub(crate) MemoryDisk);

impl RunPage for MemoryPage {
    fn read(&self) -> Option<Progress> {
        self.0.state().page
    }

    fn write(&mut self, progress: Progress) -> Result<(), DiskError> {
        self.0.state().page = Some(progress);
        Ok(())
    }
}
