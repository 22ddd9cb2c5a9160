//! The write-ahead log, the ordered store and small files.

pub mod memory;
