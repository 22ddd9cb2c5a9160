//! A node's [`RunPage`], as a small file that is never synced. The kernel keeps it when the process dies.

use std::{fs, io};

use countersign_types::codec;
use countersign_types::disk::{DiskError, Progress, RunPage};

use crate::Disk;
use crate::file_system::{Access, File};

pub struct FilePage {
    file: File,
    /// Tells a page that the kernel has kept from one that a disk has, which may be older than the log.
    boot_id: String,
    found: Option<Progress>,
}

impl FilePage {
    pub fn open(disk: impl Into<Disk>, name: &str) -> io::Result<Self> {
        let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let Disk { fs, dir, .. } = disk.into();
        fs.create_dir(&dir)?;
        let (file, bytes) = (fs.open(&dir.join(name), Access::Update)?, fs.read(&dir.join(name))?);
        let found =
            codec::decode_prefix::<(String, Progress)>(&bytes, 1 << 10).ok().filter(|(id, _)| *id == boot_id);
        // This takes the space that later writes need.
        file.write_at(&[0], 255)?;
        Ok(Self { file, boot_id, found: found.map(|(_, progress)| progress) })
    }
}

impl RunPage for FilePage {
    fn read(&self) -> Option<Progress> {
        self.found
    }

    fn write(&mut self, progress: Progress) -> Result<(), DiskError> {
        let written = self.file.write_at(&codec::encode(&(&self.boot_id, progress)), 0);
        written.map_err(|error| DiskError::Failed(format!("cannot write the page in --run-dir: {error}")))
    }
}
