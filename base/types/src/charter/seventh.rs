//! The settings that the seventh rules add to a charter.

use serde::{Deserialize, Serialize};

use super::Cells;

/// A field's default must mean what the sixth rules did. The derived encoding is part of the charter's bytes, so a field may
/// have `#[serde(default)]`, but is never skipped.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seventh {
    #[serde(default)]
    pub cells: Cells,
    /// Nodes refuse every change to the data, so that a standby can take over with all that they have acknowledged.
    #[serde(default)]
    pub is_fenced: bool,
}

impl Seventh {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// What a [`Change`](super::Change) may say of them. The list of cells follows from the rest.
    pub(super) fn as_changed(&self) -> Self {
        let mut settings = self.clone();
        settings.cells.list.clear();
        settings
    }
}
