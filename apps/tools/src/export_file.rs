//! The files that an operator names for a command's result.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tempfile::{NamedTempFile, TempPath};

/// Has `write` fill a file that did not exist. Of two commands that name one file, one is refused.
pub fn write_new(path: &Path, write: impl FnOnce() -> Result<()>) -> Result<()> {
    let claimed = File::create_new(path);
    let exists = claimed.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::AlreadyExists);
    ensure!(!exists, "{} exists; remove it, or choose another --out", path.display());
    claimed.with_context(|| cannot_write(path))?;
    write().inspect_err(|_| drop(fs::remove_file(path)))
}

/// A file for its owner only, which gets its name once it is whole. It replaces none but an empty file.
pub struct ExportFile {
    path: PathBuf,
    writer: BufWriter<File>,
    /// A pipe or a terminal has none, and is written directly.
    draft: Option<TempPath>,
}

impl ExportFile {
    pub fn create(path: &Path) -> Result<Self> {
        check_free(path)?;
        Self::open(path).with_context(|| cannot_write(path))
    }

    fn open(path: &Path) -> Result<Self> {
        if fs::metadata(path).is_ok_and(|found| !found.is_file()) {
            let writer = BufWriter::new(File::options().write(true).open(path)?);
            return Ok(Self { path: path.to_owned(), writer, draft: None });
        }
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
            // Another command may have taken the name meanwhile.
            let is_empty = fs::metadata(&path).is_ok_and(|found| found.len() == 0);
            if is_empty { draft.persist(&path) } else { draft.persist_noclobber(&path) }?;
            File::open(path.parent().unwrap_or(&path))?.sync_all()
        };
        publish().with_context(|| cannot_write(&path))
    }

    pub fn write(path: &Path, contents: &[u8]) -> Result<()> {
        let mut file = Self::create(path)?;
        file.push(contents)?;
        file.finish()
    }
}

/// Lets a long command refuse its file's name before it begins.
pub fn check_free(path: &Path) -> Result<()> {
    let is_taken = fs::metadata(path).is_ok_and(|found| found.is_file() && found.len() > 0);
    ensure!(!is_taken, "{} exists; remove it, or choose a new name", path.display());
    Ok(())
}

fn cannot_write(path: &Path) -> String {
    format!("cannot write {}", path.display())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn of_two_exports_to_one_name_the_first_to_end_is_kept() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("export");
        let mut slow = ExportFile::create(&path).unwrap();
        slow.push(b"slow").unwrap();
        ExportFile::write(&path, b"quick").unwrap();
        assert!(slow.finish().is_err());
        assert_eq!(fs::read(&path).unwrap(), b"quick");
    }
}
