//! The command log: certificates, replay, cross-checks and reports.
//!
//! The layers, from the bottom:
//!
//! - [`Lineage`] holds the charters, and so knows whose signatures certify a block.
//! - [`Ledger`] is a map and the head that it belongs to. It grows only by a certified block that replays
//!   to the very header that was signed.
//! - [`ChainClient`] keeps a ledger up to date over the network, compares heads with whomever it talks to, and
//!   delivers its process's reports. Every role embeds one. A message that it, or its process, does not act on
//!   ends as a [`Denial`].
//!
//! [`Auditor`] and [`check_notice`] do the same checks offline.

mod acts;
mod audit;
mod checkpoint;
mod client;
mod confirmation;
mod denial;
mod evidence;
mod ledger;
pub mod limits;
mod lineage;
mod merkle;
pub mod ownership;
mod pace;
mod saved;
mod steps;
pub mod volumes;
mod warrants;

pub use acts::Acts;
pub use audit::{Auditor, Prepared, Violation};
pub use checkpoint::{Allowance, CheckpointError};
pub use client::{ChainClient, OpenError, Start, Touched};
pub use confirmation::Confirmation;
pub use denial::{Claim, Denial, Excuse, Handled};
pub use evidence::{FalseEvidence, Finding, check_notice, proven_at, rests_on_replaced_keys};
pub use ledger::{Draft, Ledger, Rejection, Replayed, check_size};
pub use limits::{INCIDENT_MS, MAX_BLOCK_BYTES, MAX_BLOCK_ENTRIES, MAX_CULPRITS_PER_KIND};
pub use lineage::{CertificateError, Lineage, SuccessionError};
pub use saved::{Saved, read_saved};
pub use steps::{PendingStep, StepError, VerifiedStep};
pub use warrants::{Certified, WarrantError};
