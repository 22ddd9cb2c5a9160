//! Small files whose loss is survivable.

use std::ops::Deref;

use countersign_types::disk::{DiskError, Files};
use countersign_types::{Millis, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::limits::SAVE_MS;

/// Damage is logged, and counts as absence.
pub fn read_saved<T: DeserializeOwned>(files: &mut dyn Files, name: &str) -> Option<T> {
    let bytes = read_bytes(files, name)?;
    codec::decode(&bytes).inspect_err(|error| tracing::warn!(name, %error, "ignoring a saved file")).ok()
}

pub(crate) fn read_bytes(files: &mut dyn Files, name: &str) -> Option<Vec<u8>> {
    files.read(name).inspect_err(|error| tracing::warn!(name, %error, "ignoring a saved file")).ok()?
}

/// A value that is written to its file, in the background, within a second of each change.
pub struct Saved<T> {
    value: T,
    name: &'static str,
    is_changed: bool,
    save_at_ms: Millis,
}

impl<T: Serialize + DeserializeOwned + Default> Saved<T> {
    pub fn open(files: &mut dyn Files, name: &'static str) -> Self {
        Self { value: read_saved(files, name).unwrap_or_default(), name, is_changed: false, save_at_ms: 0 }
    }

    pub fn change(&mut self) -> &mut T {
        self.is_changed = true;
        &mut self.value
    }

    pub fn save_if_due(&mut self, now_ms: Millis, files: &mut dyn Files) {
        if self.is_changed && now_ms >= self.save_at_ms {
            self.save_at_ms = now_ms + SAVE_MS;
            self.save(files);
        }
    }

    /// Waits until the value is durable.
    pub fn save_now(&mut self, files: &mut dyn Files) -> Result<(), DiskError> {
        self.is_changed = false;
        files.replace(self.name, &codec::encode(&self.value))
    }

    /// Whether the value is durable as it is. If not, it is being written.
    pub fn is_durable(&mut self, files: &mut dyn Files) -> bool {
        self.save(files);
        !files.is_replacing(self.name)
    }

    pub fn save(&mut self, files: &mut dyn Files) {
        if std::mem::take(&mut self.is_changed) {
            files.replace_later(self.name, codec::encode(&self.value));
        }
    }
}

impl<T> Deref for Saved<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}
