//! The manifest as versions before 0.3.0 wrote it. Its digest and its signature are of this encoding.
//!
//! Each range of such a backup is of a moment of its own, and a part's later items may replace or delete earlier ones.

use countersign_types::{ClusterId, Hash, Millis, Signable, Span};
use serde::{Deserialize, Serialize};

use super::manifest::{self, Object};

pub const HEADING: &[u8] = b"countersign backup 1\n";

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    cluster: ClusterId,
    started_ms: Millis,
    finished_ms: Millis,
    parts: Vec<Part>,
}

#[derive(Serialize, Deserialize)]
struct Part {
    number: u64,
    span: Span,
    bytes: u64,
    hash: Hash,
}

impl Signable for Manifest {
    const PURPOSE: &'static str = "backup-manifest";
}

impl Manifest {
    pub fn digest(&self) -> Hash {
        Hash::of("backup", self)
    }

    pub fn upgraded(&self) -> manifest::Manifest {
        let part = |Part { number, span, bytes, hash }: &Part| manifest::Part {
            span: span.clone(),
            items: Object { name: format!("parts/{number:08}"), bytes: *bytes, hash: *hash },
            fingerprints: None,
        };
        let Self { cluster, started_ms, finished_ms, .. } = *self;
        manifest::Manifest {
            cluster,
            started_ms,
            finished_ms,
            terms: None,
            parts: self.parts.iter().map(part).collect(),
        }
    }
}
