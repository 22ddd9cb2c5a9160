//! A feeder's key that operators have revoked, replaced or retired stops counting at one place in the archive.
//!
//! Its earlier manifests must stay good, and nothing shows when one was signed. So a feeder names the ended keys in every
//! manifest, and none of them may sign a later one. A reader needs no charter for that.

use std::collections::BTreeMap;
use std::sync::Mutex;

use anyhow::{Result, ensure};
use countersign_types::PublicKey;

use super::manifest::Manifest;

/// For each key, the number of the first manifest that this reader has seen to end it.
#[derive(Default)]
pub struct Ends(Mutex<BTreeMap<PublicKey, u64>>);

impl Ends {
    /// Refuses a manifest whose signer an earlier one has ended, and notes the keys that it ends itself.
    pub fn admit(&self, manifest: &Manifest, signer: PublicKey) -> Result<()> {
        let (mut ends, number) = (self.0.lock().expect("no thread panics with the lock"), manifest.number);
        if let Some(&end) = ends.get(&signer) {
            ensure!(
                number <= end,
                "manifest {number} is forged: operators had ended its key, {signer}, by manifest {end}. Take away its \
                 writer's access to the archive, and delete the manifests from {number} on"
            );
        }
        for &key in &manifest.ended_keys {
            ends.entry(key).and_modify(|end| *end = number.min(*end)).or_insert(number);
        }
        Ok(())
    }
}
