//! A node's [`RunPage`], as two small files that are never synced. The kernel keeps them when the process dies.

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
    disk: Disk,
    /// The file of jottings, its name and its length, and what it held at first.
    jottings: (File, String, u64),
    found_jottings: Vec<u8>,
}

impl FilePage {
    pub fn open(disk: impl Into<Disk>, name: &str) -> io::Result<Self> {
        let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let disk: Disk = disk.into();
        let Disk { fs, dir, .. } = &disk;
        fs.create_dir(dir)?;
        let (file, bytes) = (fs.open(&dir.join(name), Access::Update)?, fs.read(&dir.join(name))?);
        let found =
            codec::decode_prefix::<(String, Progress)>(&bytes, 1 << 10).ok().filter(|(id, _)| *id == boot_id);
        // This takes the space that later writes need.
        file.write_at(&[0], 255)?;
        let (found, name) = (found.map(|(_, progress)| progress), format!("{name}.jottings"));
        let jottings = fs.open(&dir.join(&name), Access::Update)?;
        if found.is_none() {
            jottings.set_length(0)?;
        }
        let found_jottings = fs.read(&dir.join(&name))?;
        let jottings = (jottings, name, found_jottings.len() as u64);
        Ok(Self { file, boot_id, found, disk, jottings, found_jottings })
    }
}

fn failed(error: io::Error) -> DiskError {
    DiskError::Failed(format!("cannot write the page in --run-dir: {error}"))
}

impl RunPage for FilePage {
    fn read(&self) -> Option<Progress> {
        self.found
    }

    fn write(&mut self, progress: Progress) -> Result<(), DiskError> {
        self.file.write_at(&codec::encode(&(&self.boot_id, progress)), 0).map_err(failed)
    }

    fn jottings(&self) -> Vec<u8> {
        self.found_jottings.clone()
    }

    fn jot(&mut self, bytes: &[u8]) -> Result<(), DiskError> {
        let (file, _, length) = &mut self.jottings;
        file.write_at(bytes, *length).map_err(failed)?;
        *length += bytes.len() as u64;
        Ok(())
    }

    fn jot_anew(&mut self, bytes: &[u8]) -> Result<(), DiskError> {
        let (Disk { fs, dir, .. }, (file, name, length)) = (&self.disk, &mut self.jottings);
        let path = dir.join(format!("{name}.new"));
        let new = fs.open(&path, Access::Update).map_err(failed)?;
        new.write_at(bytes, 0).and_then(|()| new.set_length(bytes.len() as u64)).map_err(failed)?;
        fs.rename(&path, &dir.join(name)).map_err(failed)?;
        (*file, *length, self.found_jottings) = (new, bytes.len() as u64, Vec::new());
        Ok(())
    }
}
