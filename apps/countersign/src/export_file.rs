//! The files that an operator names for a command's result.

use std::fs::{self, File};
use std::io::{self, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tempfile::{NamedTempFile, TempPath};

/// Keys, charter files, proposals, manifests and exports all begin with this word.
const OUR_HEADINGS: &[u8] = b"countersign";

/// Has `write` fill a file that did not exist. Of two commands that name one file, one is refused.
pub fn write_new(path: &Path, write: impl FnOnce() -> Result<()>) -> Result<()> {
    let claimed = File::create_new(path);
    let exists = claimed.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::AlreadyExists);
    ensure!(!exists, "{} exists; remove it, or choose another --out", path.display());
    claimed.with_context(|| cannot_write(path))?;
    write().inspect_err(|_| drop(fs::remove_file(path)))
}

/// A file for its owner only, which takes the place of an earlier one once it is whole.
pub struct ExportFile {
    path: PathBuf,
    writer: BufWriter<File>,
    /// A pipe or a terminal has none, and is written directly.
    draft: Option<TempPath>,
}

impl ExportFile {
    /// `heading` marks files of this kind. A file of any other of our kinds is never replaced.
    pub fn create(path: &Path, heading: &[u8]) -> Result<Self> {
        Self::open(path, heading).with_context(|| cannot_write(path))
    }

    fn open(path: &Path, heading: &[u8]) -> Result<Self> {
        if fs::metadata(path).is_ok_and(|found| !found.is_file()) {
            let writer = BufWriter::new(File::options().write(true).open(path)?);
            return Ok(Self { path: path.to_owned(), writer, draft: None });
        }
        let mut start = Vec::new();
        if path.exists() {
            File::open(path)?.take(heading.len() as u64).read_to_end(&mut start)?;
        }
        ensure!(
            start == heading || !start.starts_with(OUR_HEADINGS),
            "it is a key, a charter or another of the cluster's files; choose a new name"
        );
        let path = fs::canonicalize(path).or_else(|_| std::path::absolute(path))?;
        let (file, draft) = NamedTempFile::new_in(path.parent().unwrap_or(&path))?.into_parts();
        Ok(Self { path, writer: BufWriter::new(file), draft: Some(draft) })
    }

    pub fn push(&mut self, bytes: &[u8]) -> Result<()> {
        self.writer.write_all(bytes).with_context(|| cannot_write(&self.path))
    }

    pub fn finish(self) -> Result<()> {
        let Self { path, mut writer, draft } = self;
        let publish = || -> io::Result<()> {
            writer.flush()?;
            let Some(draft) = draft else { return Ok(()) };
            writer.get_ref().sync_all()?;
            draft.persist(&path)?;
            File::open(path.parent().unwrap_or(&path))?.sync_all()
        };
        publish().with_context(|| cannot_write(&path))
    }

    pub fn write(path: &Path, heading: &[u8], contents: &[u8]) -> Result<()> {
        let mut file = Self::create(path, heading)?;
        file.push(contents)?;
        file.finish()
    }
}

fn cannot_write(path: &Path) -> String {
    format!("cannot write {}", path.display())
}
