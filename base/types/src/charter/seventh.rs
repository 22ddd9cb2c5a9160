//! The settings that the seventh rules add to a charter.

use serde::{Deserialize, Serialize};

/// A field's default must mean what the sixth rules did. The derived encoding is part of the charter's bytes, so a field may
/// have `#[serde(default)]`, but is never skipped.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seventh {}

impl Seventh {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}
