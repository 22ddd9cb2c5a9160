//! The copies of a cluster's data that are kept outside it.
//!
//! | Module | Commands |
//! |---|---|
//! | [`backup`] | `backup`, `restore` and `standby` |
//! | [`feed`] | `feed`: the change feed's archive, which feeders write and serve |

pub mod backup;
pub mod feed;
