//! The approver as a witness of nodes' starts.

use countersign_chain::read_saved;
use countersign_types::disk::{DiskError, Files};
use countersign_types::starts::{Format3Register, NewStart, Register, StartId, Witnessed};
use countersign_types::{ProcessId, codec};

const FILE: &str = "witnessed";
/// Release 0.3.0 left its records here at a clean stop.
const FORMAT_3_FILE: &str = "starts";

pub struct Starts {
    own: StartId,
    register: Register,
    is_changed: bool,
}

impl Starts {
    /// An approver that has lost its records vouches for no earlier start.
    pub fn open(own: StartId, files: &mut dyn Files) -> Result<Self, DiskError> {
        let old = files.read(FORMAT_3_FILE).ok().flatten().filter(|bytes| !bytes.is_empty());
        if let Some(old) = old.and_then(|bytes| codec::decode::<Format3Register>(&bytes).ok()) {
            files.replace(FILE, &codec::encode(&Register::from(old)))?;
            files.replace(FORMAT_3_FILE, &[])?;
        }
        Ok(Self { own, register: read_saved(files, FILE).unwrap_or_default(), is_changed: false })
    }

    pub fn of(&self, node: ProcessId) -> Witnessed {
        self.register.of(node, self.own)
    }

    pub fn record(&mut self, node: ProcessId, start: NewStart) -> Witnessed {
        self.is_changed |= self.register.record(node, start, self.own);
        self.of(node)
    }

    /// Must come before the turn's messages leave.
    pub fn save(&mut self, files: &mut dyn Files) -> Result<(), DiskError> {
        if std::mem::take(&mut self.is_changed) {
            files.replace(FILE, &codec::encode(&self.register))?;
        }
        Ok(())
    }
}
