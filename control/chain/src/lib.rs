//! The command log: certificates, replay, cross-checks and reports.
//!
//! The layers, from the bottom:
//!
//! - [`Lineage`] holds the charters, and so knows whose signatures certify a block.
//! - [`Ledger`] is a map and the head that it belongs to. It grows only by a certified block that replays
//!   to the very header that was signed.
//! - [`ChainClient`] keeps a ledger up to date over the network, compares heads with whomever it talks to, and
//!   delivers its process's reports. Every role embeds one.
//!
//! [`Auditor`] and [`check_notice`] do the same checks offline.

mod audit;
mod client;
mod evidence;
mod ledger;
mod lineage;
mod merkle;
mod snapshot;
mod warrants;

pub use audit::{Auditor, Violation};
pub use client::{ChainClient, MAX_CULPRITS_PER_KIND, OpenError, Start, Touched, read_saved};
pub use evidence::{FalseEvidence, Finding, INCIDENT_MS, check_notice, merge_alerts, proven_at};
pub use ledger::{Draft, Ledger, MAX_BLOCK_BYTES, MAX_BLOCK_ENTRIES, Rejection, Replayed};
pub use lineage::{CertificateError, Lineage, SuccessionError};
pub use snapshot::SnapshotError;
pub use warrants::{Certified, WarrantError};
