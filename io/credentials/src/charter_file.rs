//! The charter file: the genesis, and every later charter with its operators' signatures. It holds no
//! secret, but it is the root of trust, so it must reach each host by a path that operators trust.

use std::fs;
use std::io::Read;
use std::path::Path;
use std::sync::Arc;

use countersign_chain::Lineage;
use countersign_rules::{CharterError, check_genesis};
use countersign_types::revision::Revision;
use countersign_types::{ClusterId, Genesis, codec};
use serde::de::DeserializeOwned;

use crate::FileError;

/// The rest is binary: with 180,000 split keys, text would slow every start and every command.
const HEADING: &[u8] = b"countersign charter file 2\n";
/// This form has each later charter whole, and not as its difference from the one before.
const FIRST_HEADING: &[u8] = b"countersign charter file 1\n";

#[derive(Clone, Debug)]
pub struct CharterFile {
    pub genesis: Arc<Genesis>,
    /// Add a charter with [`Lineage::admit`], which checks it.
    pub lineage: Lineage,
}

impl CharterFile {
    /// As [`Self::save`], but for a path that may have been mistyped: only a charter file, or an empty one, is replaced.
    pub fn update(&self, path: &Path) -> Result<(), FileError> {
        let mut old = Vec::new();
        let read = fs::File::open(path).and_then(|it| it.take(HEADING.len() as u64).read_to_end(&mut old));
        if read.map_or(path.exists(), |_| ![HEADING, FIRST_HEADING, &[]].contains(&&old[..])) {
            return Err(FileError::new(path, "it is not a charter file, and is left as it is"));
        }
        self.save(path)
    }

    pub fn new(genesis: Genesis) -> Result<Self, CharterError> {
        check_genesis(&genesis)?;
        Ok(Self { lineage: Lineage::new(&genesis), genesis: Arc::new(genesis) })
    }

    /// Reads the file, and checks each charter against the one before it.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let bytes = fs::read(path).map_err(|error| FileError::new(path, error))?;
        Self::parse(&bytes).map_err(|reason| FileError::new(path, reason))
    }

    fn parse(bytes: &[u8]) -> Result<Self, Box<dyn std::error::Error>> {
        let body = bytes.strip_prefix(HEADING).or(bytes.strip_prefix(FIRST_HEADING));
        let mut rest = body.ok_or("it is not a charter file that this version can read")?;
        let (cluster, genesis, later): (ClusterId, Genesis, usize) = take(&mut rest)?;
        let mut file = Self::new(genesis)?;
        if file.lineage.cluster() != cluster {
            return Err("it is damaged; copy it again from another host".into());
        }
        for _ in 0..later {
            file.lineage.admit(if bytes.starts_with(FIRST_HEADING) {
                take(&mut rest)?
            } else {
                let (revision, mut charter) = (take::<Revision>(&mut rest)?, file.lineage.newest().clone());
                revision.apply(&mut charter);
                revision.succession(charter)
            })?;
        }
        codec::decode::<()>(rest)?;
        file.lineage.newest().rules.check_known()?;
        Ok(file)
    }

    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        let later = self.lineage.revisions();
        // Until the first amendment both forms are the same, and every release can read the file.
        let mut bytes = if later.is_empty() { FIRST_HEADING } else { HEADING }.to_vec();
        codec::encode_into(&(self.lineage.cluster(), &self.genesis, later), &mut bytes);
        crate::write_private(path, &bytes)
    }
}

fn take<T: DeserializeOwned>(rest: &mut &[u8]) -> Result<T, codec::DecodeError> {
    let value;
    (value, *rest) = codec::decode_first(rest, usize::MAX)?;
    Ok(value)
}
