//! A client's connection, a router and three nodes in one thread, with the real store and the real encoding of
//! messages. Only sockets, TLS and the log's file are left out. Counts taken here do not depend on the machine's load.

mod cluster;
mod traffic;

pub use cluster::Cluster;
pub use traffic::{Pipeline, Traffic, Workload};
