//! What only operators can decide, in four steps: [`draft`] asks the cluster and writes a proposal, operators
//! review and [`sign`] it offline, and [`submit`] puts it in the log.
//!
//! Whoever drafts is not trusted. A proposal holds the decisions and a certified map, and no words: each
//! signer's own program works out what it means.

mod amend;
mod apply;
pub mod charter;
pub mod diff;
pub mod draft;
mod epoch;
pub mod maintenance;
mod price;
mod proposal;
mod rebase;
mod rebuild;
mod retirement;
mod review;
mod rotation;
pub mod sign;
pub mod submit;
mod upgrade;
mod waits;
