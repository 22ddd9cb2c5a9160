//! The write-ahead log, the ordered store and small files.
