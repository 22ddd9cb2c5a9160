//! The exported log: a heading, then each sealed block after its length, then a length of zero. Amendments
//! are in the blocks, so any charter file of the cluster is enough to check it.

use std::fs::File;
use std::io::{BufReader, Read};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use countersign_types::block::SealedBlock;
use countersign_types::codec;
use countersign_types::wire::MAX_MESSAGE_BYTES;

use crate::export_file::ExportFile;

const HEADING: &[u8] = b"countersign command log 1\n";
const CUT_SHORT: &str = "it is cut short";

pub struct Writer(ExportFile);

impl Writer {
    pub fn create(path: &Path) -> Result<Self> {
        let mut file = ExportFile::create(path, HEADING)?;
        file.push(HEADING)?;
        Ok(Self(file))
    }

    pub fn push(&mut self, block: &SealedBlock) -> Result<()> {
        self.write(&codec::encode(block))
    }

    pub fn finish(mut self) -> Result<()> {
        self.write(&[])?;
        self.0.finish()
    }

    fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.0.push(&u32::try_from(bytes.len())?.to_le_bytes())?;
        self.0.push(bytes)
    }
}

pub struct Reader(BufReader<File>);

impl Reader {
    pub fn open(path: &Path) -> Result<Self> {
        let (mut file, mut heading) = (BufReader::new(File::open(path)?), [0; HEADING.len()]);
        ensure!(
            file.read_exact(&mut heading).is_ok() && heading == HEADING,
            "it was not written by `audit --export`"
        );
        Ok(Self(file))
    }

    pub fn next_block(&mut self) -> Result<Option<Arc<SealedBlock>>> {
        let mut length = [0; 4];
        self.0.read_exact(&mut length).context(CUT_SHORT)?;
        let length = u32::from_le_bytes(length) as usize;
        if length == 0 {
            ensure!(self.0.read(&mut [0])? == 0, "bytes follow the end of the log");
            return Ok(None);
        }
        ensure!(length <= MAX_MESSAGE_BYTES, "it is damaged: no block has {length} bytes");
        let mut bytes = vec![0; length];
        self.0.read_exact(&mut bytes).context(CUT_SHORT)?;
        Ok(Some(codec::decode(&bytes)?))
    }
}
