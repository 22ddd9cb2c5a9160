//! The exported log: a heading, then each certified block after its length, then a length of zero. Amendments
//! are in the blocks, so any charter file of the cluster is enough to check it. An archive is the same, but may
//! begin where an earlier one ends.

use std::fs::File;
use std::io::{BufReader, Read};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use countersign_chain::volumes::weight;
use countersign_types::block::CertifiedBlock;
use countersign_types::wire::MAX_MESSAGE_BYTES;
use countersign_types::{Height, codec};

use crate::export_file::ExportFile;
use crate::limits::*;

const HEADING: &[u8] = b"countersign command log 1\n";
const CUT_SHORT: &str = "it is cut short";

pub struct Writer(ExportFile);

impl Writer {
    pub fn create(path: &Path) -> Result<Self> {
        let mut file = ExportFile::create(path)?;
        file.push(HEADING)?;
        Ok(Self(file))
    }

    pub fn push(&mut self, block: &CertifiedBlock) -> Result<()> {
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

pub struct Reader {
    file: BufReader<File>,
    has_begun: bool,
    is_overlapping: bool,
    has_ended: bool,
}

impl Reader {
    pub fn open(path: &Path) -> Result<Self> {
        let (mut file, mut heading) = (BufReader::new(File::open(path)?), [0; HEADING.len()]);
        ensure!(
            file.read_exact(&mut heading).is_ok() && heading == HEADING,
            "it was not written by `audit --export` or `archive`"
        );
        Ok(Self { file, has_begun: false, is_overlapping: true, has_ended: false })
    }

    /// Some of the blocks that follow this height. Archives of different approvers overlap.
    pub fn next_run(&mut self, after: Height) -> Result<Option<Vec<Arc<CertifiedBlock>>>> {
        let (mut run, mut bytes) = (Vec::new(), 0);
        while bytes < RUN_BYTES
            && !self.has_ended
            && let Some(block) = self.next_block()?
        {
            let height = block.certified.header.height;
            ensure!(
                std::mem::replace(&mut self.has_begun, true) || height <= after + 1,
                "it begins at block {height}; name the archive of the blocks from {} on before it, with --archive",
                after + 1
            );
            self.is_overlapping &= height <= after;
            if !self.is_overlapping {
                bytes += weight(&block);
                run.push(block);
            }
        }
        Ok((!run.is_empty()).then_some(run))
    }

    fn next_block(&mut self) -> Result<Option<Arc<CertifiedBlock>>> {
        let mut length = [0; 4];
        self.file.read_exact(&mut length).context(CUT_SHORT)?;
        let length = u32::from_le_bytes(length) as usize;
        if length == 0 {
            ensure!(self.file.read(&mut [0])? == 0, "bytes follow the end of the log");
            self.has_ended = true;
            return Ok(None);
        }
        ensure!(length <= MAX_MESSAGE_BYTES, "it is damaged: no block has {length} bytes");
        let mut bytes = vec![0; length];
        self.file.read_exact(&mut bytes).context(CUT_SHORT)?;
        Ok(Some(codec::decode(&bytes)?))
    }
}
