//! Finding a copy whose data is wrong although its checksums are valid.
//!
//! There is one way to tell: a `comparison` of the voters' manifests of one index, as for an image. A leader begins
//! one when `results` differ, and now and then without a cause. Where it shows no copy to be wrong, a `search` finds the
//! rows that differ, and those become `disputes` for operators to settle.

pub mod comparison;
pub mod disputes;
pub mod results;
pub mod search;
pub mod versions;
