//! The charter file: the genesis, and every later charter with its operators' signatures. It holds no
//! secret, but it is the root of trust, so it must reach each host by a path that operators trust.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use countersign_chain::Lineage;
use countersign_rules::{CharterError, check_genesis};
use countersign_types::block::Succession;
use countersign_types::{ClusterId, Genesis, codec};

use crate::FileError;

/// The rest is binary: with 180,000 split keys, text would slow every start and every command.
const HEADING: &[u8] = b"countersign charter file 1\n";

#[derive(Clone, Debug)]
pub struct CharterFile {
    pub genesis: Arc<Genesis>,
    /// Add a charter with [`Lineage::admit`], which checks it.
    pub lineage: Lineage,
}

impl CharterFile {
    /// As [`Self::save`], but for a path that may have been mistyped: only a charter file, or an empty one, is replaced.
    pub fn update(&self, path: &Path) -> Result<(), FileError> {
        if std::fs::read(path).map_or(path.exists(), |old| !old.is_empty() && !old.starts_with(HEADING)) {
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
        let body =
            bytes.strip_prefix(HEADING).ok_or("it is not a charter file that this version can read")?;
        let (cluster, genesis, later): (ClusterId, Genesis, Vec<Succession>) = codec::decode(body)?;
        let mut file = Self::new(genesis)?;
        if file.lineage.cluster() != cluster {
            return Err("it is damaged; copy it again from another host".into());
        }
        later.into_iter().try_for_each(|step| file.lineage.admit(step))?;
        file.lineage.newest().rules.check_known()?;
        Ok(file)
    }

    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        let mut bytes = HEADING.to_vec();
        let later: Vec<_> = self.lineage.successions().collect();
        codec::encode_into(&(self.lineage.cluster(), &self.genesis, later), &mut bytes);
        crate::write_private(path, &bytes)
    }
}
