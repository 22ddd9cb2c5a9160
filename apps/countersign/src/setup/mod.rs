//! From nothing to a charter, without any machine seeing another's secret key.
//!
//! Each host and each operator makes a key and prints an entry ([`enrol`]). The entries, joined, are the
//! [`inventory`]. Every operator endorses it with a share of the seed, and the shares make the charter
//! ([`ceremony`]). [`summary`] and [`slips`] judge the first charter, and each amendment too.

pub mod ceremony;
pub mod disk_key;
pub mod enrol;
pub mod inventory;
pub mod limits;
pub mod slips;
pub mod summary;
