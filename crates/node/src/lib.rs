//! The storage node: one Raft group per range.
