//! What operators' commands share: their questions to a cluster, their output and files, and their sockets.

pub mod connections;
pub mod escapes;
pub mod export_file;
pub mod folder;
pub mod http;
pub mod inspect;
pub mod limits;
pub mod output;
pub mod slips;
pub mod split_keys;
