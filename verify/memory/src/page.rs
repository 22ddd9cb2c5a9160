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

    fn jottings(&self) -> Vec<u8> {
        self.0.state().jottings.clone()
    }

    fn jot(&mut self, bytes: &[u8]) -> Result<(), DiskError> {
        self.0.state().jottings.extend_from_slice(bytes);
        Ok(())
    }

    fn jot_anew(&mut self, bytes: &[u8]) -> Result<(), DiskError> {
        self.0.state().jottings = bytes.to_vec();
        Ok(())
    }
}
