//! A list that only grows, kept in an unnamed temporary file so that years of history take little memory.

use std::fs::File;
use std::marker::PhantomData;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result};
use countersign_types::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub struct Spool<T> {
    file: File,
    /// Where each item ends.
    ends: Vec<u64>,
    items: PhantomData<T>,
}

impl<T: Serialize + DeserializeOwned> Spool<T> {
    pub fn new() -> Result<Self> {
        let file = tempfile::tempfile().context("cannot make a temporary file; check TMPDIR")?;
        Ok(Self { file, ends: Vec::new(), items: PhantomData })
    }

    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn push(&mut self, item: &T) -> Result<()> {
        let (bytes, start) = (codec::encode(item), self.start_of(self.len()));
        self.file.write_all_at(&bytes, start).context("cannot write to a temporary file; check TMPDIR")?;
        self.ends.push(start + bytes.len() as u64);
        Ok(())
    }

    pub fn get(&self, index: usize) -> Result<Option<T>> {
        let Some(&end) = self.ends.get(index) else { return Ok(None) };
        let start = self.start_of(index);
        let mut bytes = vec![0; (end - start) as usize];
        self.file.read_exact_at(&mut bytes, start).context("cannot read a temporary file")?;
        Ok(Some(codec::decode(&bytes)?))
    }

    fn start_of(&self, index: usize) -> u64 {
        index.checked_sub(1).map_or(0, |before| self.ends[before])
    }
}
