//! Carries the record of nodes' starts across a clean stop, so that a whole cluster can restart beside a dead node.

use countersign_types::codec;
use countersign_types::disk::{DiskError, Files};
use countersign_types::starts::{Register, StartId};

const FILE: &str = "starts";

/// The file is emptied before anything is confirmed. So a start that follows a crash finds nothing, and vouches for none.
pub fn open(own: StartId, files: &mut dyn Files) -> Result<Register, DiskError> {
    let saved = match files.read(FILE) {
        Err(DiskError::Damaged(_)) => None,
        other => other?.filter(|bytes| !bytes.is_empty()),
    };
    if saved.is_some() {
        files.replace(FILE, &[])?;
    }
    Ok(Register::new(own, saved.and_then(|bytes| codec::decode(&bytes).ok()).unwrap_or_default()))
}

pub fn save(register: Register, files: &mut dyn Files) -> Result<(), DiskError> {
    files.replace(FILE, &codec::encode(&register.into_records()))
}
