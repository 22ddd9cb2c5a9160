//! Drives the real [`countersign_raft::Raft`] in two ways: through scripts that can be read, and through every
//! state that it can reach within small bounds.

mod describe;
mod liar;
mod member;
mod model;
mod scripts;
