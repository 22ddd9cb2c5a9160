//! What each client command reads and writes.
