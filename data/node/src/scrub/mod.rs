//! Comparing copies, to find one whose data is wrong although its checksums are valid.
//!
//! The leader logs an entry that names a piece of the range. As each copy applies the entry it takes a `digest`
//! of that piece, so all hash the same state. The leader gathers the digests in its `comparisons`, and a copy that
//! the `verdict` goes against is reported and told so. The same verdict settles the `results` of commands.
//! Where it finds no copy wrong, the rows that differ become `disputes` for operators to settle.

pub mod comparisons;
pub mod digest;
pub mod disputes;
mod poll;
pub mod results;
pub mod verdict;
